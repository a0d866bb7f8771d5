//! `meridian recover`: restarts regions whose missing servers will never return.

mod aftermath;
mod plan;

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use meridian_directory::{ORDERS_LAPSE_AFTER, Order, Phase, Recovery, Status};
use meridian_world::RegionId;

use self::plan::Plan;
use crate::console::{self, Console};

const PATIENCE: Duration = Duration::from_secs(60);
/// A server that has just started is heard by the others within this time.
const GREETING_TIME: Duration = Duration::from_secs(5);
const OUT_OF_STEP: &str = "the regions turn out to have been put back to different moments, so all \
of them have stopped; run the command again to make them agree";

#[derive(clap::Args)]
pub struct Args {
    /// The regions [default: all that are stopped, and of which a copy is left]
    regions: Vec<u32>,
    /// Go ahead, whatever may be lost. With no flag, it only says what it would do and what is at risk.
    #[arg(long, group = "action")]
    accept_loss: bool,
    /// Go ahead, but only if nothing can be lost.
    #[arg(long, group = "action")]
    if_safe: bool,
    /// Delete for good the copies that recoveries didn't choose, on the servers that run.
    #[arg(long, group = "action", conflicts_with = "regions")]
    drop_old_copies: bool,
    #[command(flatten)]
    console: console::Args,
}

pub fn run(args: Args) -> Result<()> {
    let console = args.console.open()?;
    let status = console.status()?;
    if args.drop_old_copies {
        return drop_old_copies(&console, &status);
    }
    let is_meant = |region: &RegionId| args.regions.is_empty() || args.regions.contains(&region.0);
    let status = status_to_plan_by(status, || console.status(), is_meant)?;
    let named = Vec::from_iter(args.regions.iter().copied().map(RegionId));
    let status = match args.accept_loss && is_any_deserted(&status, &named) {
        true => status_to_plan_by(
            place_anew(&console, &status, &named)?,
            || console.status(),
            is_meant,
        )?,
        false => status,
    };
    let stopped: Vec<_> = stopped_regions(&status).filter(is_meant).collect();
    if stopped.is_empty() {
        aftermath::print(&status);
        bail!("no such region is stopped, so there is nothing to recover");
    }
    let plan = Plan::explain(&status, &stopped, !args.regions.is_empty());
    ensure!(!plan.is_empty(), "no running server has a copy to recover from");
    plan.print_verdict();
    let is_agreed = args.accept_loss || (args.if_safe && plan.is_safe());
    if !is_agreed {
        let flag = if plan.is_safe() { "--if-safe" } else { "--accept-loss" };
        bail!("nothing was changed; to go ahead, repeat the command with {flag}");
    }
    carry_out(&console, &plan, status.epoch())
}

fn is_any_deserted(status: &Status, named: &[RegionId]) -> bool {
    stopped_regions(status).any(|it| named.contains(&it) && plan::is_deserted(status, it))
}

/// A region can be started empty only on one of its own servers. This gives up the silent ones, and
/// waits until the `named` regions have been placed on others, which have looked for copies.
fn place_anew(console: &Console, status: &Status, named: &[RegionId]) -> Result<Status> {
    let (running, silent): (Vec<_>, Vec<_>) =
        status.servers.iter().partition(|server| server.health.is_some());
    ensure!(
        running.iter().any(|server| server.phase != Phase::Draining),
        "nothing was changed, since no running server takes work; start one under the name of a \
         missing one, or run `meridian drain --undo`"
    );
    console.give(&Order::GiveUp(silent.iter().map(|it| it.profile.name.clone()).collect()))?;
    let problem = "the silent servers are now lost, but no other has taken their regions; see `meridian status`";
    wait_for(console, problem, |status| {
        let is_pending = |it| named.contains(&it) && plan::may_be_electing(status, it);
        !is_any_deserted(status, named) && !stopped_regions(status).any(is_pending)
    })
}

/// This `status` or a later one, in which the servers that offer copies hear all that run and may have others.
/// It also gives elections a few seconds to end, since a region that is electing may yet stop.
fn status_to_plan_by(
    mut status: Status,
    mut next_status: impl FnMut() -> Result<Status>,
    is_meant: impl Fn(&RegionId) -> bool,
) -> Result<Status> {
    let deadline = Instant::now() + GREETING_TIME;
    loop {
        let meant = || stopped_regions(&status).filter(&is_meant);
        let is_late = Instant::now() >= deadline;
        if let Some(objection) = meant().find_map(|it| plan::objection(&status, it)) {
            ensure!(!is_late, "nothing was changed: {objection}");
        } else if is_late || !meant().any(|it| plan::may_be_electing(&status, it)) {
            return Ok(status);
        }
        status = next_status()?;
    }
}

fn carry_out(console: &Console, plan: &Plan, old_epoch: u64) -> Result<()> {
    console.give(&Order::Recover(plan.orders().iter().map(Recovery::abridged).collect()))?;
    // The census may show that the regions which were running are out of step too.
    let was_out_of_step = plan.is_for_regions_out_of_step();
    if was_out_of_step {
        repeat_lapsed_orders(console, plan)?;
    }
    let wait_for = |console, problem, is_done: &dyn Fn(&Status) -> bool| {
        let is_news = |status: &Status| status.is_out_of_step() && !was_out_of_step;
        let status = wait_for(console, problem, |status| is_done(status) || is_news(status))?;
        ensure!(!is_news(&status), OUT_OF_STEP);
        Ok(status)
    };
    let problem = "some are still stopped, and the order has lapsed; see their servers' logs, and run the command again";
    let lapses_at = Instant::now() + 2 * ORDERS_LAPSE_AFTER;
    let is_meant = |region| plan.covers(region);
    let status = wait_for(console, problem, &|status| {
        !stopped_regions(status).any(is_meant)
            || (Instant::now() >= lapses_at && offers_a_copy(status, is_meant))
    })?;
    ensure!(!stopped_regions(&status).any(is_meant), "{problem}");
    let count = plan.orders().len();
    println!("Recovered {count} regions. Each has one copy until `meridian status` shows more.");
    if plan.leaves_some_stopped() {
        println!("Their objects are unavailable until the other stopped regions run too.");
        return Ok(());
    }
    let problem = "the regions have yet to agree on their objects; see `meridian status`";
    let is_done = |status: &Status| status.epoch() > old_epoch && status.is_reconciled();
    aftermath::print(&wait_for(console, problem, &is_done)?);
    Ok(())
}

/// Whether a region that `is_meant` has no owner, and waits for an order. One that is being recovered does not.
fn offers_a_copy(status: &Status, is_meant: impl Fn(RegionId) -> bool) -> bool {
    let healths = status.servers.iter().filter_map(|server| server.health.as_ref());
    let offered = BTreeSet::from_iter(healths.flat_map(|it| &it.stopped).map(|it| it.region));
    stopped_regions(status).any(|region| is_meant(region) && offered.contains(&region))
}

/// A region that is out of step still holds elections, and an order is void once its copy has lost one.
/// The new leader has all that was acknowledged too, so the operator has agreed to the very same risk.
fn repeat_lapsed_orders(console: &Console, plan: &Plan) -> Result<()> {
    let (deadline, mut ordered_at) = (Instant::now() + PATIENCE / 2, Instant::now());
    while Instant::now() < deadline {
        let status = console.status()?;
        let stopped: Vec<_> = stopped_regions(&status).filter(|it| plan.covers(*it)).collect();
        if stopped.is_empty() {
            break;
        }
        let orders = plan::orders_for_out_of_step(&status, &stopped);
        if ordered_at.elapsed() > ORDERS_LAPSE_AFTER && !orders.is_empty() {
            console.give(&Order::Recover(orders.iter().map(Recovery::abridged).collect()))?;
            ordered_at = Instant::now();
        }
    }
    Ok(())
}

fn drop_old_copies(console: &Console, status: &Status) -> Result<()> {
    let copies: Vec<_> = status.kept_copies().collect();
    console.give(&Order::DropCopies(copies.clone()))?;
    wait_for(console, "some are still kept; see their servers' logs", |status| {
        !status.kept_copies().any(|copy| copies.contains(&copy))
    })?;
    println!("Dropped {} copies that were set aside.", copies.len());
    Ok(())
}

/// Each status takes a second or so, which paces this.
fn wait_for(console: &Console, problem: &str, is_done: impl Fn(&Status) -> bool) -> Result<Status> {
    let mut patience = Patience::default();
    loop {
        let status = console.status()?;
        if is_done(&status) {
            return Ok(status);
        }
        ensure!(patience.lasts(Instant::now(), &status), "{problem}");
    }
}

/// It begins again whenever a census gets further than it has been, since a large world's may take minutes.
#[derive(Default)]
struct Patience {
    /// The newest epoch, how many regions are in it, and how many of those have settled their ids. And since when.
    furthest: Option<((u64, usize, usize), Instant)>,
}

impl Patience {
    fn lasts(&mut self, now: Instant, status: &Status) -> bool {
        let epoch = status.epoch();
        let in_epoch = || status.regions.iter().filter(|it| it.epoch == Some(epoch));
        let progress =
            (epoch, in_epoch().count(), in_epoch().filter(|it| !it.is_reconciling).count());
        self.furthest.take_if(|(furthest, _)| progress > *furthest);
        now < self.furthest.get_or_insert((progress, now)).1 + PATIENCE
    }
}

fn stopped_regions(status: &Status) -> impl Iterator<Item = RegionId> {
    status.regions.iter().filter(|region| region.owner.is_none()).map(|region| region.region)
}

#[cfg(test)]
mod tests {
    use meridian_directory::{Health, Profile, RegionStatus, Risk, ServerStatus, Stopped};
    use meridian_world::{ServerId, World};

    use super::*;

    /// One region with no owner, on one server that runs.
    fn status(stopped: Vec<Stopped>) -> Status {
        let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
        let region = serde_json::json!({"region": 0, "placement": [0], "voters": []});
        let (name, peer_address, client_url, admin_url, domain) = Default::default();
        let server = ServerStatus {
            id: ServerId(0),
            profile: Profile { name, peer_address, client_url, admin_url, domain, kernel: None },
            phase: Phase::Serving,
            is_empty: false,
            is_starting: false,
            incarnation: Some(1),
            uptime_ms: 0,
            halted: None,
            health: Some(Health { stopped, ..Health::default() }),
        };
        Status {
            crowds: Vec::new(),
            world: World::from_toml(world).unwrap(),
            revision: 1,
            copies: 1,
            coordinator: None,
            has_recovered: false,
            problems: Vec::new(),
            doubts: Vec::new(),
            servers: vec![server],
            regions: vec![serde_json::from_value::<RegionStatus>(region).unwrap()],
        }
    }

    #[test]
    fn the_command_waits_for_as_long_as_a_census_gets_further() {
        let (mut patience, mut status) = (Patience::default(), status(Vec::new()));
        let began = Instant::now();
        let stages = [(None, false), (Some(7), true), (Some(7), false), (Some(7), false)];
        let lasts = (0..).zip(stages).map(|(nth, stage)| {
            (status.regions[0].epoch, status.regions[0].is_reconciling) = stage;
            patience.lasts(began + PATIENCE * nth, &status)
        });
        assert_eq!(Vec::from_iter(lasts), [true, true, true, false]);
    }

    #[test]
    fn a_region_with_no_owner_waits_for_an_order_only_if_a_server_offers_a_copy() {
        let stopped = serde_json::json!({"region": 0, "last_entry": 9, "missing": []});
        let offers = [Vec::new(), vec![serde_json::from_value(stopped).unwrap()]];
        assert_eq!(offers.map(|it| offers_a_copy(&status(it), |_| true)), [false, true]);
    }

    #[test]
    fn a_region_that_is_electing_as_the_command_begins_is_in_the_plan_if_it_then_stops() {
        let stopped = serde_json::json!({"region": 0, "last_entry": 9, "missing": []});
        let stopped = Stopped { risk: Risk::OutOfStep, ..serde_json::from_value(stopped).unwrap() };
        let next = || Ok(status(vec![stopped.clone()]));
        let status = status_to_plan_by(status(Vec::new()), next, |_| true).unwrap();
        assert!(Plan::explain(&status, &[RegionId(0)], false).covers(RegionId(0)));
    }
}
