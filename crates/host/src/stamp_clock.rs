//! What makes stamps pass as time does.
//!
//! Events, holds and transfers last for so many microseconds of stamps. Stamps never go back, so if they only
//! followed the wall clock, they would stand still for as long as any wall clock had ever been ahead.

use meridian_world::{Moment, Stamp};

/// Runs on from the highest stamp that it has been shown, at the pace of this process's steady clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct StampClock {
    /// A stamp, and a moment by which it had been reached.
    anchor: (Stamp, Moment),
}

impl StampClock {
    /// What it reads `now`.
    pub fn at(self, now: Moment) -> Stamp {
        let (stamp, then) = self.anchor;
        Stamp(stamp.0.saturating_add_signed(now.0.wrapping_sub(then.0) as i64))
    }

    /// Takes a stamp that was known before `now` was read. With any other the clock would gain, and
    /// the cluster's clocks would keep overtaking each other.
    pub(crate) fn catch_up(&mut self, stamp: Stamp, now: Moment) {
        if stamp > self.at(now) {
            self.anchor = (stamp, now);
        }
    }
}
