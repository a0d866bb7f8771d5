//! `meridian recover`: restarts regions whose missing servers will never return.

mod aftermath;
mod plan;

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meridian_directory::{ORDERS_LAPSE_AFTER, Order, Recovery, Status};
use meridian_world::{RegionId, ServerId};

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
    let status = status_without_objection(&console, status, is_meant)?;
    let stopped: Vec<_> = stopped_regions(&status).filter(is_meant).collect();
    if stopped.is_empty() {
        aftermath::print(&status);
        bail!("no such region is stopped, so there is nothing to recover");
    }
    let plan = Plan::explain(&status, &stopped, !args.regions.is_empty());
    ensure!(!plan.orders().is_empty(), "no running server has a copy to recover from");
    plan.print_verdict();
    let is_agreed = args.accept_loss || (args.if_safe && plan.is_safe());
    if !is_agreed {
        let flag = if plan.is_safe() { "--if-safe" } else { "--accept-loss" };
        bail!("nothing was changed; to go ahead, repeat the command with {flag}");
    }
    carry_out(&console, &plan, status.epoch())
}

/// This `status` or a later one, in which the servers that offer copies hear all that run and may have others.
fn status_without_objection(
    console: &Console,
    mut status: Status,
    is_meant: impl Fn(&RegionId) -> bool,
) -> Result<Status> {
    let deadline = Instant::now() + GREETING_TIME;
    loop {
        let objection =
            stopped_regions(&status).filter(&is_meant).find_map(|it| plan::objection(&status, it));
        let Some(objection) = objection else { return Ok(status) };
        ensure!(Instant::now() < deadline, "nothing was changed: {objection}");
        status = console.status()?;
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
    wait_for(console, problem, &|status| {
        !stopped_regions(status).any(|region| plan.covers(region))
    })?;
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
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = console.status()?;
        if is_done(&status) {
            return Ok(status);
        }
        ensure!(Instant::now() < deadline, "{problem}");
    }
}

fn stopped_regions(status: &Status) -> impl Iterator<Item = RegionId> {
    status.regions.iter().filter(|region| region.owner.is_none()).map(|region| region.region)
}

fn name(status: &Status, id: ServerId) -> String {
    let server = status.servers.iter().find(|server| server.id == id);
    server.map_or_else(|| format!("server {id}"), |server| server.profile.name.clone())
}
