//! Which of replication's events a turn handles, if it has no room for them all.
//!
//! A census, or a burst of handoffs, commits entries in a thousand regions faster than they can be applied. In the order
//! of their commits, a client's change would wait for seconds behind those. So half of a turn is kept for the regions
//! that somebody is waiting for, and the rest goes to those that have waited longest.

use std::collections::BTreeMap;

use meridian_replication::Event;
use meridian_world::{RegionId, limits};

use super::Host;

#[derive(Default)]
pub(super) struct Agenda {
    /// Whether the last turn had no room for some events.
    is_behind: bool,
    /// Whether any turn since the last heartbeat has had effort to spare.
    has_had_room: bool,
    /// For each copy that has come to lead, and has yet to catch up: the event that says so.
    catching_up: BTreeMap<RegionId, Event>,
}

impl Agenda {
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Whether every turn since the last call has used up its effort.
    pub fn take_has_backlog(&mut self) -> bool {
        !std::mem::take(&mut self.has_had_room)
    }
}

impl Host {
    /// A turn begins.
    pub(super) fn renew_effort(&mut self) {
        self.agenda.has_had_room |= self.has_effort_left();
        self.agenda.is_behind = !self.has_effort_left() && self.oldest_with_events().is_some();
        (self.effort, self.long_jobs.effort) = (0, 0);
    }

    /// Handles as many events as this turn has room for.
    pub(super) fn handle_events(&mut self) {
        let has_room = |host: &Self| 2 * host.effort < limits::EFFORT_PER_TURN;
        if self.agenda.is_behind && has_room(self) {
            let regions = self.replicas.regions_with_events();
            for region in Vec::from_iter(regions.filter(|&it| self.is_awaited(it))) {
                while has_room(self) && self.is_awaited(region) && self.handle_event_of(region) {}
            }
        }
        // While others wait, a copy that is far behind gets no more than that half.
        while self.cut_participant.may_apply(self.now) && self.has_effort_left() {
            let oldest = self.oldest_with_events();
            let leading = self.agenda.catching_up.keys().copied();
            let leading = leading.clone().find(|&it| self.successions.has(it)).or(leading.min());
            match (leading.filter(|_| has_room(self) || oldest.is_none()), oldest) {
                (Some(region), _) => self.catch_up_to_lead(region),
                (None, Some(region)) => _ = self.handle_event_of(region),
                (None, None) => return,
            }
        }
    }

    /// Whether a client waits for one of the region's entries, or the region for its new owner. An old owner passes on
    /// what clients have sent only once it has come to the event that deposes it.
    fn is_awaited(&self, region: RegionId) -> bool {
        match self.owned.get(&region) {
            Some(ownership) => ownership.is_taking_over() || ownership.drafts.has_client(),
            None => self.replicas.leader(region) == Some(self.settings.me),
        }
    }

    fn oldest_with_events(&self) -> Option<RegionId> {
        self.replicas.regions_with_events().find(|&it| !self.is_held_back(it))
    }

    fn is_held_back(&self, region: RegionId) -> bool {
        self.restorations.contains_key(&region) || self.agenda.catching_up.contains_key(&region)
    }

    /// Returns whether there was one that could be handled.
    fn handle_event_of(&mut self, region: RegionId) -> bool {
        if self.is_held_back(region) || !self.cut_participant.may_apply(self.now) {
            return false;
        }
        let Some(event) = self.replicas.poll_event_of(region) else { return false };
        if let Event::Leading { was_handed_over, lineage, .. } = event
            && let Some(unapplied) = self.unapplied.get_mut(&region)
        {
            // Mirrors have all that an owner committed before it handed over, and can't carry on
            // across a forced recovery. In any other case they may need the last entries.
            match was_handed_over || lineage > self.regions[&region].lineage() {
                true => unapplied.release_all(),
                false => unapplied.release_all_but_recent(self.now),
            }
            self.agenda.catching_up.insert(region, event);
            self.catch_up_to_lead(region);
        } else {
            self.handle_replication(event);
        }
        true
    }

    /// Takes one step. A copy may be seconds of work behind when it comes to lead, and in one turn that would cost it the lead again.
    fn catch_up_to_lead(&mut self, region: RegionId) {
        self.take_due_step(region);
        if !self.unapplied[&region].has_due()
            && let Some(leading) = self.agenda.catching_up.remove(&region)
        {
            self.handle_replication(leading);
        }
    }
}
