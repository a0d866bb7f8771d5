//! A forced recovery makes versions leap by a multiple of 2^32, and their lower half goes on counting.
//!
//! The check counts changes. So in a run with a recovery it goes by that lower half, which holds the
//! recovery to losing nothing. In any other run, a leap breaks a promise as it is.

use foldhash::HashMap;

use crate::record::Fault;
use crate::sight::Event;
use crate::wire::{Change, Notice};
use crate::world::State;

#[derive(Clone, Copy)]
pub(super) struct Leaps {
    /// When the first recovery may have been forced.
    from_us: u64,
}

impl Leaps {
    pub fn new(faults: &[Fault]) -> Self {
        let first = faults.iter().find(|fault| fault.has_recovery);
        Self { from_us: first.map_or(u64::MAX, |fault| fault.start_us) }
    }

    pub fn are_possible(self, at_us: u64) -> bool {
        at_us >= self.from_us
    }

    /// How many changes lie behind a version that was sent at this time.
    pub fn count(self, version: u64, at_us: u64) -> u64 {
        if self.are_possible(at_us) { version % (1 << 32) } else { version }
    }

    pub fn undo_in_change(self, change: &mut Change, at_us: u64) {
        let terms = change.control.iter_mut().map(|control| &mut control.term);
        terms.chain(&mut change.expected_version).for_each(|it| *it = self.count(*it, at_us));
    }

    pub fn undo_in_notice(self, notice: &mut Notice, at_us: u64) {
        for outcome in notice.outcomes.iter_mut().filter(|outcome| **outcome > 0) {
            *outcome = self.count(outcome.unsigned_abs(), at_us) as i64;
        }
        let read = notice.readings.iter_mut().flat_map(|reading| &mut reading.object);
        let scanned =
            notice.scans.iter_mut().flat_map(|it| it.owned.iter_mut().chain(&mut it.departed));
        for object in read.chain(scanned) {
            let terms = object.control.iter_mut().map(|control| &mut control.term);
            terms.chain([&mut object.version]).for_each(|it| *it = self.count(*it, at_us));
        }
    }

    fn undo_in_state(self, state: &mut State, at_us: u64) {
        let terms = state.control.iter_mut().map(|control| &mut control.term);
        terms.chain([&mut state.version]).for_each(|it| *it = self.count(*it, at_us));
    }
}

/// A viewer's set, with the leaps taken out of its versions.
pub(super) struct CountedSet {
    pub states: HashMap<u64, State>,
    leaps: Leaps,
    /// For each id that was ever sent after a leap, the upper half of its version.
    leapt: HashMap<u64, u64>,
    /// The ids that were sent at a version from before a leap, after one from after it.
    pub gone_back: Vec<u64>,
}

impl CountedSet {
    /// How many ids it has seen leap.
    pub fn leaps_seen(&self) -> usize {
        self.leapt.len()
    }

    pub fn new(leaps: Leaps) -> Self {
        Self { states: HashMap::default(), leaps, leapt: HashMap::default(), gone_back: Vec::new() }
    }

    /// Follows the viewer's own set, and returns the event and the state as the check counts them.
    pub fn follow(&mut self, event: Event, id: u64, sent: &State, at_us: u64) -> (Event, State) {
        let mut state = sent.clone();
        self.leaps.undo_in_state(&mut state, at_us);
        if event.is_leave() {
            self.states.remove(&id);
            return (event, state);
        }
        let before = self.leapt.get(&id).copied().unwrap_or(0);
        let after = (sent.version - state.version) >> 32;
        if after < before {
            self.gone_back.push(id);
        } else if after > before {
            self.leapt.insert(id, after);
        }
        let held = self.states.insert(id, state.clone());
        let is_only_a_leap = after > before && held.is_some_and(|it| it.version == state.version);
        (if is_only_a_leap { Event::Repeat } else { event }, state)
    }
}
