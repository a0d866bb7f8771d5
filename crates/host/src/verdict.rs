//! The one verdict on this server's health: whether its answers are so much later than its peers' that
//! they had better do its work, and why.
//!
//! An answer waits for a CPU, for the disk, and for the network. Each is compared with what the peers
//! say of their own, so a cause that all servers share makes none of them slow, and moves nothing.
//!
//! A slow server gives away its clients, its views and its regions. Less work can mend a want of CPU, but
//! not a disk or a network. The copies of such a server go too, since a crash elsewhere would otherwise
//! leave their regions waiting for it.
//!
//! A server that can't learn of a newcomer from the directory gives its work away too. It would never
//! answer the newcomer, or hear of the newcomer's regions.

use std::time::Duration;

use meridian_mesh::{Condition, Health, Load, Mesh, Outlier, Presence, Waiting};
use meridian_world::{Cause, Moment, timing};

use crate::{Message, disk_watch::DiskWatch, lateness::Lateness};

/// A change makes two or three round trips, and has about this much to spare for each.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A resting server's clients add to the others' packets, and may fill their networks in turn. So each that
/// rests asks as much again of the next, up to so many times.
const MOST_SLOW_ROUND_TRIPS: u32 = 3;
/// A peer is not to blame for a round trip if its usual one takes no more than one part in so many.
const FAR_QUICKER: u32 = 4;
/// For so long without a break, most peers must be slow to reach.
const TIME_TO_CONFIRM: Duration = Duration::from_millis(800);
/// The copies come back so long before the rest of the work. All at once would overload the server.
const HEAD_START: Duration = timing::RECOVERY;
/// A host that works for more of its time than this keeps packets waiting, whatever its network.
const TOO_BUSY_TO_TELL: Load = Load(75);

#[derive(Default)]
pub(crate) struct Verdict {
    outlier: Outlier,
    /// Set while it is slow.
    cause: Option<Cause>,
    sheds_copies: bool,
    /// Until then it has only just been found slow, and puts off all the work that it can.
    handing_over_until: Moment,
    /// The median of its round trips, and since when they have stood out.
    round_trip: Duration,
    far_since: Option<Moment>,
}

impl Verdict {
    /// Call it once a heartbeat. `load` is the whole machine's.
    pub fn review(
        &mut self,
        (now, load): (Moment, Load),
        (lateness, disk): (&Lateness, &mut DiskWatch),
        mesh: &Mesh<Message>,
        misses_a_newcomer: bool,
    ) {
        disk.review(mesh.close().map(|said| Duration::from_millis(said.write_ms.into())));
        let is_resting_far = |it: &&Presence| {
            it.health == Health::Slow
                && Duration::from_millis(it.round_trip_ms.into()) >= SLOW_ROUND_TRIP
        };
        let resting = if self.is_slow() { 0 } else { mesh.heard().filter(is_resting_far).count() };
        let slow = SLOW_ROUND_TRIP * MOST_SLOW_ROUND_TRIPS.min(1 + resting as u32);
        self.review_network(now, lateness, slow, &Vec::from_iter(mesh.round_trips()));
        let is_far = self.far_since.is_some_and(|since| now - since >= TIME_TO_CONFIRM);
        let backlog = mesh.wait_for_own_network();
        self.round_trip = self.round_trip.max(backlog.unwrap_or_default());
        let defect = match (disk.is_crawling(), is_far || backlog.is_some()) {
            // Its writes and its packets wait for the CPU too.
            _ if lateness.is_starved() && self.cause == Some(Cause::Cpu) => None,
            (true, _) => Some(Waiting::Disk),
            (_, true) => Some(Waiting::Network),
            _ => None,
        };
        let waiting = lateness.waiting();
        let do_most_keep_up = mesh.median_load(Load(0)) < Load::BEHIND;
        // Such a server still gets through its work, so that goes only to servers that have room for it.
        let own = match defect.filter(|_| do_most_keep_up) {
            Some(waiting) => (load.max(Load::OVERLOADED), Some(waiting)),
            // It saves all the copies that come back at once, which keeps even a sound disk busy.
            None if self.outlier.is_just_back(now) => {
                (load, waiting.filter(|it| *it != Waiting::Disk))
            }
            None => (load, waiting),
        };
        let (host_load, host_busy, supply) =
            (lateness.host_load(), lateness.busy(), lateness.cpu());
        let condition = Condition { load: own.0, host_load, host_busy, supply, waiting: own.1 };
        self.outlier.review(now, condition, mesh.heard());
        let cause = defect
            .map(Waiting::cause)
            .or(self.cause.filter(|it| *it != Cause::Directory))
            .or(own.1.map(Waiting::cause))
            .unwrap_or(Cause::Cpu);
        let old_map = (misses_a_newcomer && mesh.is_map_behind()).then_some(Cause::Directory);
        self.set_cause(now, old_map.or(self.outlier.is_slow().then_some(cause)));

        let rest_left = self.outlier.rest_left(now);
        let sheds_copies =
            (self.is_slow() && defect.is_some()) || (self.sheds_copies && rest_left > HEAD_START);
        match (std::mem::replace(&mut self.sheds_copies, sheds_copies), sheds_copies) {
            (false, true) => tracing::warn!("this server's copies go to any that can take them"),
            (true, false) => self.outlier.begin_return(),
            _ => {}
        }
    }

    /// Whether a host that is found starved just now may be found slow for that.
    pub fn heeds_starvation(&self, now: Moment) -> bool {
        self.outlier.is_settled(now)
    }

    /// Its host is starved, and most others are at ease.
    pub fn find_starved(&mut self, now: Moment) {
        self.outlier.begin_rest(now);
        self.set_cause(now, Some(Cause::Cpu));
    }

    fn review_network(
        &mut self,
        now: Moment,
        host: &Lateness,
        slow: Duration,
        peers: &[(Duration, &Presence)],
    ) {
        let mut round_trips = Vec::from_iter(peers.iter().map(|(round_trip, _)| *round_trip));
        round_trips.sort_unstable();
        // The lower of two, so that one slow peer doesn't make this server seem far.
        let median = round_trips.get(round_trips.len().saturating_sub(1) / 2);
        self.round_trip = median.copied().unwrap_or_default();
        let blames = |(round_trip, said): &&(Duration, &Presence)| {
            let usual = Duration::from_millis(said.round_trip_ms.into());
            *round_trip >= slow && usual * FAR_QUICKER <= *round_trip
        };
        let is_attentive = host.host_load() < Load::BEHIND && host.busy() <= TOO_BUSY_TO_TELL;
        let stands_out = is_attentive && 2 * peers.iter().filter(blames).count() > peers.len();
        self.far_since = stands_out.then(|| self.far_since.unwrap_or(now));
    }

    fn set_cause(&mut self, now: Moment, cause: Option<Cause>) {
        match (std::mem::replace(&mut self.cause, cause), cause) {
            (before, Some(cause)) if before != Some(cause) => {
                tracing::warn!(
                    "this server waits for {cause} far longer than its peers, so they are taking its work"
                );
                if before.is_none() {
                    self.handing_over_until = now + timing::HANDING_OVER_WHEN_SLOW;
                }
            }
            (Some(_), None) => {
                tracing::info!("this server is no longer slow, and takes its work back")
            }
            _ => {}
        }
    }

    /// Whether this server's work is to go to the others.
    pub fn is_slow(&self) -> bool {
        self.cause.is_some()
    }

    pub fn cause(&self) -> Option<Cause> {
        self.cause
    }

    pub fn sheds_copies(&self) -> bool {
        self.sheds_copies
    }

    pub fn is_handing_over(&self, now: Moment) -> bool {
        now < self.handing_over_until
    }

    /// The median round trip to the peers that it speaks with often, or 0 if there are none.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }
}
