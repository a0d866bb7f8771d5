//! Keeps the outboxes of all of a server's regions moving.
//!
//! A thousand regions have a million lanes between them, so nothing here walks them all. A lane is looked at when an entry
//! changes it, when its turn comes, or when its confirmation is overdue. It takes its turn in a [window](window) to its
//! target's owner, which confirmations refill. A lane whose target has no owner is in no window's line, and costs no time.
//!
//! A handoff is sent again after a known loss, or to a new owner. A target that is only slow is left in peace until
//! [`timing::HANDOFF_PATIENCE`] is up, and then for longer. (`journal/handoff-windows.md`)

mod flight;
mod line;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use meridian_region::{Region, Shipment};
use meridian_routing::{RegionState, RoutingTable};
use meridian_world::{Land, Moment, RegionId, ServerId, Stamp, timing};

use self::{
    flight::{Flight, Progress},
    line::Sources,
    window::Windows,
};

#[derive(Clone, Copy)]
struct Lane {
    source: RegionId,
    target: RegionId,
}

/// Each has a window of its own, so that none waits for another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// A record has only just set out, or a request is waiting for one.
    Prompt,
    /// Notes, and records that have waited for a stopped region.
    Backlog,
    /// Its last shipments were never confirmed, and nothing says why.
    Repeat,
}

impl Class {
    const ALL: [Self; 3] = [Self::Prompt, Self::Backlog, Self::Repeat];
}

/// This server's lanes to one region.
#[derive(Default)]
struct Target {
    owner: Option<ServerId>,
    has_stopped: bool,
    /// By source. There are none while it has no owner.
    flights: BTreeMap<RegionId, Flight>,
    /// The lanes that have more to send, each in one class.
    waiting: [Sources; Class::ALL.len()],
}

/// What has been sent of the outboxes. A region's new owner has sent nothing, so it resends all.
pub(crate) struct Courier {
    targets: Vec<Target>,
    windows: Windows,
    /// The owners for which something may be ready to go.
    stirred: BTreeSet<ServerId>,
    /// No flight is due before this.
    next_due: Option<Moment>,
    /// How many times a lane has been looked at.
    visits: u64,
}

impl Courier {
    pub fn new(land: &Land) -> Self {
        let targets = land.regions().map(|_| Target::default()).collect();
        let (windows, stirred, next_due, visits) = Default::default();
        Self { targets, windows, stirred, next_due, visits }
    }

    /// The lane from `region` to `target` has changed, or is new to this server.
    pub fn note_lane(&mut self, (now, clock): (Moment, Stamp), region: &Region, target: RegionId) {
        let is_recent =
            |it: Stamp| clock.0.saturating_sub(it.0) < timing::RECOVERY.as_micros() as u64;
        let is_prompt = !self.targets[target.index()].has_stopped
            && region.last_departure_to(target).is_some_and(is_recent);
        self.review(now, region, target, if is_prompt { Class::Prompt } else { Class::Backlog });
    }

    /// A request is following a record along that lane.
    pub fn hasten(&mut self, now: Moment, region: &Region, target: RegionId) {
        self.review(now, region, target, Class::Prompt);
    }

    /// Takes note of what has been confirmed, and has the lane wait for its turn if it has more to send.
    fn review(&mut self, now: Moment, region: &Region, target: RegionId, class: Class) {
        let (lane, confirmed) = (Lane { source: region.id(), target }, region.confirmed_by(target));
        let mut unsent = confirmed;
        if let Some(mut flight) = self.take_flight(lane) {
            flight.confirm(now, confirmed);
            unsent = flight.end();
            self.put_flight(lane, flight);
        }
        let earlier = self.withdraw(lane).filter(|(_, it)| it.confirmed == confirmed);
        if region.next_volume_for(target, unsent).is_some() {
            match earlier {
                Some((Class::Repeat, progress)) => self.queue(lane, Class::Repeat, progress),
                Some((earlier, progress)) => self.queue(lane, class.min(earlier), progress),
                None => self.queue(lane, class, Progress::new(confirmed)),
            }
        }
    }

    /// This server no longer owns `source`.
    pub fn forget(&mut self, source: RegionId) {
        for target in (0..self.targets.len() as u32).map(RegionId) {
            self.take_flight(Lane { source, target });
            self.withdraw(Lane { source, target });
        }
    }

    /// Regions have gained or lost owners since the `older` table. A new owner has been sent nothing.
    pub fn follow_routes(&mut self, table: &RoutingTable, older: &RoutingTable) {
        for (region, _) in table.new_owners(older) {
            self.park(region);
        }
        for region in (0..self.targets.len() as u32).map(RegionId) {
            self.targets[region.index()].has_stopped = table.state(region) == RegionState::Stopped;
            if self.targets[region.index()].owner != table.owner(region) {
                self.park(region);
                if let Some(owner) = table.owner(region) {
                    self.reopen(region, owner);
                }
            }
        }
        let owners = BTreeSet::from_iter(table.owners().map(|(_, owner)| owner));
        self.windows.keep_only(|server| owners.contains(&server));
    }

    fn park(&mut self, target: RegionId) {
        let Some(owner) = self.targets[target.index()].owner else { return };
        for source in Vec::from_iter(self.targets[target.index()].flights.keys().copied()) {
            let lane = Lane { source, target };
            let flight = self.take_flight(lane).expect("it was just listed");
            let class = self.withdraw(lane).map_or(flight.class, |it| it.0.min(flight.class));
            self.queue(lane, class, Progress::new(flight.progress().confirmed));
        }
        let Target { waiting, owner: its_owner, .. } = &mut self.targets[target.index()];
        *its_owner = None;
        for (sources, class) in waiting.iter_mut().zip(Class::ALL) {
            sources.leave(target, self.windows.line(owner, class));
        }
    }

    fn reopen(&mut self, target: RegionId, owner: ServerId) {
        let Target { waiting, owner: its_owner, .. } = &mut self.targets[target.index()];
        *its_owner = Some(owner);
        for (sources, class) in waiting.iter_mut().zip(Class::ALL) {
            sources.join(target, self.windows.line(owner, class));
        }
        self.stirred.insert(owner);
    }

    /// Handoffs for `server` may have been lost, or their confirmations.
    pub fn handle_loss(&mut self, server: ServerId) {
        let targets = self.targets.iter_mut().filter(|it| it.owner == Some(server));
        for flight in targets.flat_map(|it| it.flights.values_mut()) {
            flight.note_loss();
            self.next_due = earliest(self.next_due, flight.due());
        }
    }

    /// Has the lanes that are overdue wait for another turn. The windows bound how many it looks at.
    pub fn handle_tick(&mut self, now: Moment) {
        if self.next_due.take_if(|due| now >= *due).is_none() {
            return;
        }
        let mut overdue = Vec::new();
        for (target, Target { flights, .. }) in (0..).map(RegionId).zip(&self.targets) {
            self.visits += flights.len() as u64;
            for (&source, flight) in flights {
                match flight.due() {
                    due if now >= due => overdue.push(Lane { source, target }),
                    due => self.next_due = earliest(self.next_due, due),
                }
            }
        }
        for lane in overdue {
            let flight = self.take_flight(lane).expect("it was just listed");
            let (class, progress) = (flight.class, flight.give_up());
            self.withdraw(lane);
            self.queue(
                lane,
                if progress.has_timed_out() { Class::Repeat } else { class },
                progress,
            );
        }
    }

    /// The next shipment that there is room for, with its target. `open` gives each region that may send.
    pub fn poll_shipment<'a>(
        &mut self,
        now: Moment,
        open: impl Fn(RegionId) -> Option<&'a Region>,
    ) -> Option<(RegionId, Shipment)> {
        while let Some(&owner) = self.stirred.first() {
            let next =
                Class::ALL.into_iter().find_map(|it| Some((it, self.next_in_line(owner, it)?)));
            let Some((class, (lane, progress))) = next else {
                self.stirred.pop_first();
                continue;
            };
            // Its next census will have something for every lane.
            let region =
                open(lane.source).filter(|it| class == Class::Prompt || !it.is_census_overtaken());
            let fresh = Flight::new(now, class, progress);
            if let Some(shipment) = region.and_then(|it| self.ship(it, (owner, lane), fresh)) {
                return Some((lane.target, shipment));
            }
        }
        None
    }

    fn next_in_line(&mut self, owner: ServerId, class: Class) -> Option<(Lane, Progress)> {
        if !self.windows.is_open(owner, class) {
            return None;
        }
        let line = self.windows.line(owner, class);
        loop {
            let target = line.first_target()?;
            if let Some((source, progress)) =
                line.pop(&mut self.targets[target.index()].waiting[class as usize])
            {
                self.visits += 1;
                return Some((Lane { source, target }, progress));
            }
        }
    }

    /// It is `lane`'s turn. What it sends goes in a `fresh` flight, unless it has one.
    fn ship(
        &mut self,
        region: &Region,
        (owner, lane): (ServerId, Lane),
        fresh: Flight,
    ) -> Option<Shipment> {
        let class = fresh.class;
        let mut flight = self.take_flight(lane).unwrap_or(fresh);
        let next = region.next_volume_for(lane.target, flight.end());
        if class == Class::Prompt && next.is_some_and(|it| self.windows.is_too_bulky(owner, it)) {
            self.queue(lane, Class::Backlog, flight.progress());
            self.put_flight(lane, flight);
            return None;
        }
        flight.class = class;
        let room = self.windows.room_for(owner, &flight);
        let shipment = region.ship_within(lane.target, flight.end(), room);
        if let Some(shipment) = &shipment {
            flight.add(shipment.end(), shipment.volume());
            // A lane that is out of room waits for its own confirmation instead.
            if region.next_volume_for(lane.target, shipment.end()).is_some() {
                self.queue(lane, class, flight.progress());
            }
        }
        self.put_flight(lane, flight);
        shipment
    }

    fn take_flight(&mut self, Lane { source, target }: Lane) -> Option<Flight> {
        let target = &mut self.targets[target.index()];
        let (owner, flight) = (target.owner?, target.flights.remove(&source)?);
        self.windows.remove(owner, &flight);
        self.stirred.insert(owner);
        Some(flight)
    }

    fn put_flight(&mut self, Lane { source, target }: Lane, flight: Flight) {
        let target = &mut self.targets[target.index()];
        if let Some(owner) = target.owner.filter(|_| !flight.is_empty()) {
            self.windows.add(owner, &flight);
            self.next_due = earliest(self.next_due, flight.due());
            target.flights.insert(source, flight);
        }
    }

    fn queue(&mut self, lane: Lane, class: Class, progress: Progress) {
        let Target { owner, waiting, .. } = &mut self.targets[lane.target.index()];
        waiting[class as usize].insert(
            lane,
            progress,
            owner.map(|it| self.windows.line(it, class)),
        );
        self.stirred.extend(*owner);
        self.visits += 1;
    }

    fn withdraw(&mut self, Lane { source, target }: Lane) -> Option<(Class, Progress)> {
        let Target { owner, waiting, .. } = &mut self.targets[target.index()];
        let class = Class::ALL.into_iter().find(|&it| waiting[it as usize].contains(source))?;
        let line = owner.map(|it| self.windows.line(it, class));
        Some((class, waiting[class as usize].remove(source, line)?))
    }

    /// Whether `target` has stopped, or has confirmed nothing from `source` for so long that it may have.
    pub fn is_overdue(&self, source: RegionId, target: RegionId) -> bool {
        let Target { has_stopped, flights, waiting, .. } = &self.targets[target.index()];
        *has_stopped
            || flights.get(&source).is_some_and(|it| it.progress().is_overdue())
            || waiting[Class::Repeat as usize].contains(source)
    }

    /// The server to which handoffs for `target` go.
    pub fn owner_of(&self, target: RegionId) -> Option<ServerId> {
        self.targets[target.index()].owner
    }

    /// Whether a new handoff to `owner` would wait for over a round trip, behind so many more lanes that are `booked`.
    pub fn is_crowded(&self, owner: ServerId, booked: usize) -> bool {
        self.windows.is_crowded(owner, booked)
    }

    /// How many times it has looked at a lane.
    pub fn visits(&self) -> u64 {
        self.visits
    }
}

fn earliest(so_far: Option<Moment>, due: Moment) -> Option<Moment> {
    Some(so_far.map_or(due, |it| it.min(due)))
}
