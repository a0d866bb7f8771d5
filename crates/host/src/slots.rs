//! When a host proposes its regions' entries, and when it writes them.
//!
//! An entry costs packets to and from two followers, three fsyncs, and a delivery to each mirror, however
//! little is in it. So all regions close their slots together, once a step, just after the fronts have
//! sent their changes. A step has a second entry only if a client is waiting for something in it.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// How soon a command must be proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// Nobody is waiting for it, so it goes with the next step's changes.
    Chore,
    /// A client is waiting for it.
    Request,
    /// It has lost time already.
    Hurried,
}

/// It goes by the steady clock.
pub(crate) struct Slots {
    /// The least time between two entries of a region.
    length: Duration,
    /// Set while any command is waiting.
    closes_at: Option<Moment>,
    closed_at: Moment,
    /// While it is set, nothing goes to the disk.
    writes_at: Option<Moment>,
    hurried_until: Moment,
}

impl Slots {
    pub fn new(now: Moment, length: Duration) -> Self {
        Self { length, closes_at: None, closed_at: now, writes_at: None, hurried_until: now }
    }

    /// A command is waiting to be proposed.
    pub fn note_command(&mut self, now: Moment, urgency: Urgency) {
        let due = match urgency {
            _ if self.is_hurried(now) => {
                self.closed_at.next_beat(timing::HURRIED_SLOT, Duration::ZERO)
            }
            Urgency::Hurried => {
                now.next_beat(timing::HURRIED_SLOT, Duration::ZERO).min(self.slot_for(now))
            }
            Urgency::Request => self.slot_for(now),
            // It doesn't close a step's slot ahead of changes that are only a little late.
            Urgency::Chore => now
                .max(self.closed_at + timing::HOP)
                .next_beat(timing::STEP, timing::SLOT_PHASE + timing::HOP),
        };
        self.closes_at = Some(self.closes_at.map_or(due, |earlier| earlier.min(due)));
    }

    /// Other servers' commands are on their way too. One that has only just missed its slot still
    /// gets it, unless that has closed.
    fn slot_for(&self, now: Moment) -> Moment {
        let just_now = Moment(now.0.saturating_sub(timing::HOP.as_micros() as u64));
        just_now.max(self.closed_at).next_beat(self.length, timing::SLOT_PHASE)
    }

    /// A region is changing owner, and its writers are already waiting. For a while nothing is batched.
    pub fn hurry(&mut self, now: Moment) {
        (self.hurried_until, self.writes_at) = (now + timing::HURRY, None);
        self.closes_at = self.closes_at.map(|_| now);
    }

    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurried_until
    }

    pub fn may_write(&self) -> bool {
        self.writes_at.is_none()
    }

    pub fn next_timeout(&self) -> Option<Moment> {
        self.closes_at.into_iter().chain(self.writes_at).min()
    }

    /// Returns whether the slot has closed. Any command that is not proposed then must be noted again.
    pub fn handle_timeout(&mut self, now: Moment) -> bool {
        let is_write_due = self.writes_at.take_if(|due| now >= *due).is_some();
        if self.closes_at.take_if(|due| now >= *due).is_none() {
            return false;
        }
        self.closed_at = now;
        // A write waits only once, or slots that close on every hop would keep it from the disk.
        if !self.is_hurried(now) && !is_write_due {
            // Other servers close their slots now too, and their entries can share the fsync.
            self.writes_at.get_or_insert(now.next_beat(timing::HOP, Duration::ZERO));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::{Urgency::*, *};

    /// Commands come at these milliseconds, and slots close at those.
    fn check(commands: &[(u64, Urgency)], expected: &[u64]) {
        let mut slots = Slots::new(Moment(0), timing::SLOT);
        let closes = (1..60).filter(|ms| {
            let now = Moment(ms * 1000);
            commands.iter().filter(|it| it.0 == *ms).for_each(|it| slots.note_command(now, it.1));
            slots.handle_timeout(now)
        });
        assert_eq!(Vec::from_iter(closes), expected, "{commands:?}");
    }

    #[test]
    fn chores_go_with_the_next_steps_changes_or_just_after_they_were_due() {
        check(&[(2, Request), (5, Chore), (9, Chore), (22, Request)], &[4, 24]);
        check(&[(9, Chore), (25, Request)], &[25]);
        check(&[(9, Chore)], &[26]);
    }

    #[test]
    fn a_request_that_misses_its_slot_does_not_wait_for_the_next_step() {
        check(&[(2, Request), (5, Request)], &[4, 14]);
        check(&[(7, Chore), (8, Request)], &[14]);
        check(&[(2, Request), (7, Hurried)], &[4, 8]);
    }
}
