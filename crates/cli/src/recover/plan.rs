//! Which copy each stopped region would restart from, and what that puts at risk.

use meridian_directory::{Recovery, Risk, ServerStatus, Status, Stopped};
use meridian_world::{RegionId, ServerId};

use super::stopped_regions;

const NO_COPY: &str = "no running server has a copy.";
const ALL_IS_LOST: &str = "It WILL LOSE all its objects.";

const NOTHING_CAN_BE_LOST: &str = "\
Nothing can be lost, as long as none of the running servers has had its disk put back to an
earlier state. Every acknowledged change was saved on a majority of its region's copies, so one
that is left has it, and the most complete of those is chosen. If the directory was put back too,
it may have forgotten a recovery that was forced on the missing servers, and nobody here can tell.";

const WHAT_MAY_BE_LOST: &str = "\
If the missing servers can be started with their disks, do that instead: then nothing is lost.

What may be lost, in the regions that are marked above:
  - every change that was acknowledged without the chosen copy. Those are the last moments before
    the failure, or more if the copy had fallen behind;
  - objects that were created in the region, or entered it, in that time.";

const WHAT_THE_BACKUPS_LACK: &str = "\
If the servers' own disks still exist, stop every server and start them all on those instead: then
nothing is lost. Otherwise keep the backups, since `meridian salvage --all` can read what goes.

An object that crossed a border between the backups' moments may be gone, or lose what has been
changed since the restore.";

const WHAT_FOLLOWS: &str = "\
Afterwards each id is in one region or gone, and the ids affected are listed. The versions of
restored objects leap. The other copies are set aside, and kept until you drop them.";

/// The orders that `recover` would give.
pub struct Plan {
    orders: Vec<Recovery>,
    leaves_some_stopped: bool,
    is_in_doubt: bool,
    /// Whether a region is to start empty that must first be placed on a running server.
    has_deserted: bool,
}

impl Plan {
    /// Finds the copy to restart each of `regions` from, and says what it found. A region is
    /// restarted empty only if it was `named`.
    pub fn explain(status: &Status, regions: &[RegionId], are_named: bool) -> Self {
        let (mut orders, mut has_deserted) = (Vec::new(), false);
        for &region in regions {
            match best_copy(status, region) {
                Some((_, order)) if order.stopped.risk == Risk::NoCopy && !are_named => {
                    println!("Region {region}: {NO_COPY} Name it to start it empty.")
                }
                None if is_deserted(status, region) && !are_named => {
                    println!("Region {region}: {NO_COPY} Name it to start it empty.");
                }
                None if is_deserted(status, region) => {
                    println!("Region {region}: {NO_COPY} {ALL_IS_LOST}");
                    has_deserted = true;
                }
                Some((survivor, order)) => {
                    println!("Region {region}: {}", describe(status, survivor, &order.stopped));
                    orders.push(order);
                }
                None => println!(
                    "Region {region}: no running server offers a copy; it may be electing."
                ),
            }
        }
        status.doubts.iter().for_each(|doubt| println!("! {doubt}."));
        let deserted = regions.iter().filter(|it| are_named && is_deserted(status, **it));
        let leaves_some_stopped = orders.len() + deserted.count() < stopped_regions(status).count();
        Self { orders, leaves_some_stopped, is_in_doubt: !status.doubts.is_empty(), has_deserted }
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty() && !self.has_deserted
    }

    pub fn print_verdict(&self) {
        let verdict = if self.is_safe() {
            NOTHING_CAN_BE_LOST
        } else if self.is_for_regions_out_of_step() {
            WHAT_THE_BACKUPS_LACK
        } else {
            WHAT_MAY_BE_LOST
        };
        println!("\n{verdict}\n\n{WHAT_FOLLOWS}\n");
        if self.leaves_some_stopped {
            println!("Other regions are stopped too, and may hold newer records of these regions'");
            println!("objects. So those objects stay unavailable until every region runs.\n");
        }
    }

    pub fn orders(&self) -> &[Recovery] {
        &self.orders
    }

    pub fn covers(&self, region: RegionId) -> bool {
        self.orders.iter().any(|order| order.stopped.region == region)
    }

    pub fn is_safe(&self) -> bool {
        !self.is_in_doubt
            && !self.has_deserted
            && self.orders.iter().all(|order| order.stopped.risk == Risk::MinorityAbsent)
    }

    pub fn is_for_regions_out_of_step(&self) -> bool {
        self.orders.iter().any(|order| order.stopped.risk == Risk::OutOfStep)
    }

    pub fn leaves_some_stopped(&self) -> bool {
        self.leaves_some_stopped
    }
}

/// Why the best copy of `region` must not be chosen yet: its server can't hear others that are running.
///
/// Those may have a better copy, and may restart the region from it at any moment. The recovery
/// would then throw away what they acknowledge, even after it was ordered.
pub fn objection(status: &Status, region: RegionId) -> Option<String> {
    let best = best_copy(status, region);
    // A server with no copy asks only those that the region is placed on.
    let starts_empty = is_deserted(status, region)
        || best.as_ref().is_some_and(|(_, order)| order.stopped.risk == Risk::NoCopy);
    if starts_empty && let Some(server) = status.cut_off_from_directory().next() {
        return Some(format!(
            "{} runs and may hold region {region}, but doesn't report. Mend its way to the \
             directory, or stop it",
            server.profile.name
        ));
    }
    let (survivor, order) = best?;
    let is_overlooked =
        |it: &&ServerStatus| it.health.is_some() && order.stopped.unheard.contains(&it.id);
    let running = status.servers.iter().filter(is_overlooked).map(|it| it.profile.name.as_str());
    let (survivor, running) = (status.name_of(survivor), Vec::from_iter(running).join(", "));
    (!running.is_empty()).then(|| {
        format!(
            "{survivor} offers a copy of region {region}, but can't hear servers that are running and \
             may have a better one: {running}. Mend the network between them, or stop one side"
        )
    })
}

/// Whether one of the servers of this ownerless `region` runs, and none has found it stopped.
pub fn may_be_electing(status: &Status, region: RegionId) -> bool {
    best_copy(status, region).is_none() && has_running_server(status, region)
}

/// Whether none of the servers of this ownerless `region` runs, and no other offers a copy.
pub fn is_deserted(status: &Status, region: RegionId) -> bool {
    !has_running_server(status, region) && best_copy(status, region).is_none()
}

fn has_running_server(status: &Status, region: RegionId) -> bool {
    let placement = &status.regions[region.index()].placement;
    status.servers.iter().any(|it| it.health.is_some() && placement.contains(&it.id))
}

/// The orders for those of `regions` whose only risk is that they are out of step.
pub fn orders_for_out_of_step(status: &Status, regions: &[RegionId]) -> Vec<Recovery> {
    let orders = regions.iter().filter_map(|&region| Some(best_copy(status, region)?.1));
    orders.filter(|order| order.stopped.risk == Risk::OutOfStep).collect()
}

fn best_copy(status: &Status, region: RegionId) -> Option<(ServerId, Recovery)> {
    let copy_on = |server: &ServerStatus| {
        let stopped = server.health.as_ref()?.stopped.iter().find(|copy| copy.region == region)?;
        let (incarnation, uptime_ms) = (server.incarnation?, server.uptime_ms);
        Some((server.id, Recovery::new(incarnation, uptime_ms, stopped)))
    };
    // A copy that was passed over may have the longer log, but it is of a past that was given up.
    let rank = |it: &Stopped| (it.risk != Risk::NoCopy, it.risk != Risk::PassedOver, it.last_entry);
    status.servers.iter().filter_map(copy_on).max_by_key(|(_, order)| rank(&order.stopped))
}

fn describe(status: &Status, survivor: ServerId, stopped: &Stopped) -> String {
    let verdict = match stopped.risk {
        Risk::MinorityAbsent if !status.doubts.is_empty() => {
            "It CAN LOSE acknowledged changes, but only for the reason given below."
        }
        Risk::MinorityAbsent => {
            "It loses nothing: too few copies are missing to have acknowledged a change by themselves."
        }
        Risk::MajorityAbsent => {
            "It CAN LOSE acknowledged changes: enough copies are missing to have saved some by themselves."
        }
        Risk::Outdated => {
            "It WILL LOSE the end of its log: a running server remembers that the log went further."
        }
        Risk::PassedOver => {
            "It CAN LOSE acknowledged changes: an earlier forced recovery chose another copy, and all that was saved there since would go."
        }
        Risk::OutOfStep => {
            "It CAN LOSE acknowledged changes: the regions were put back to different moments."
        }
        Risk::NoCopy => {
            return format!("{NO_COPY} {ALL_IS_LOST}");
        }
    };
    let missing = Vec::from_iter(stopped.missing.iter().map(|&id| status.name_of(id))).join(", ");
    let missing = if missing.is_empty() { missing } else { format!(" Missing: {missing}.") };
    let (survivor, last) = (status.name_of(survivor), stopped.last_entry);
    format!("{survivor} has its log up to entry {last}.{missing}\n  {verdict}")
}
