//! Whether a game is falling behind its frames.
//!
//! A game that merely polls seldom finds the newest state at each poll, and would only lose by being sent
//! fewer frames. One that takes too long over each frame finds more of them at every poll. Chance can make
//! the first look like the second, but fewer frames don't then bring its polls any closer together.

use std::time::Duration;

/// So many ever larger batches, with no idle poll between them, are seldom an accident of timing.
const RISES_TO_BE_BEHIND: u8 = 4;
/// So many small batches in a row that take as long as the largest are no hitch.
const SLOW_POLLS_TO_BE_SELDOM: u8 = 3;
/// A game that hasn't polled for this long is loading or paused. Its server would soon take it for dead.
pub const SET_ASIDE_AFTER: Duration = Duration::from_secs(5);

/// The polls since the last one that found no frame.
#[derive(Default)]
pub struct Lag {
    last_batch: u64,
    largest_batch: u64,
    /// The time from the poll that found the largest to the next.
    largest_took: Duration,
    rises: u8,
    slow_polls: u8,
}

impl Lag {
    /// A poll has found so many `frames`, so long after the last.
    pub fn note_poll(&mut self, frames: u64, gap: Duration) {
        let last_batch = std::mem::replace(&mut self.last_batch, frames);
        if last_batch == self.largest_batch {
            self.largest_took = gap;
        }
        let is_slow = 2 * last_batch <= self.largest_batch && 5 * gap >= 4 * self.largest_took;
        self.slow_polls = if is_slow && self.is_behind() { self.slow_polls + 1 } else { 0 };
        if frames == 0 {
            *self = Self::default();
        } else if frames > self.largest_batch {
            (self.largest_batch, self.rises) = (frames, self.rises.saturating_add(1));
        }
        if self.slow_polls == SLOW_POLLS_TO_BE_SELDOM {
            self.rises = 0;
        }
    }

    pub fn is_behind(&self) -> bool {
        self.rises >= RISES_TO_BE_BEHIND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `took` gives the milliseconds from a poll that finds so many frames to the next.
    fn is_behind_after(batches: &[u64], took: fn(u64) -> u64) -> bool {
        let (mut lag, mut gap) = (Lag::default(), Duration::ZERO);
        for &frames in batches {
            lag.note_poll(frames, gap);
            gap = Duration::from_millis(took(frames));
        }
        lag.is_behind()
    }

    #[test]
    fn only_a_game_whose_batches_grow_is_behind_and_it_stays_so_until_it_has_time_to_spare() {
        let is_behind_after = |batches: &[u64]| is_behind_after(batches, |frames| 130 * frames);
        assert!(!is_behind_after(&[1, 10, 10, 11, 9, 10, 11]));
        assert!(!is_behind_after(&[1, 0, 1, 50, 2, 0, 1]));
        assert!(is_behind_after(&[1, 1, 2, 2, 3, 4, 1, 1]));
        assert!(is_behind_after(&[1, 1, 2, 2, 3, 4, 1, 1, 2, 1, 1, 1]));
        assert!(!is_behind_after(&[1, 1, 2, 2, 3, 4, 1, 0]));
    }

    #[test]
    fn a_service_that_polls_once_a_second_is_not_behind_for_good_after_a_few_late_polls() {
        assert!(!is_behind_after(&[1, 9, 10, 11, 4, 2, 2, 2], |_| 1_000));
        assert!(!is_behind_after(&[1, 9, 10, 11, 4, 2, 2, 2, 5, 9, 10, 11, 10], |_| 1_000));
    }
}
