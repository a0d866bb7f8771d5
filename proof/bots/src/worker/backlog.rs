//! How long a worker leaves the servers' messages unread.
//!
//! A worker submits between any two reads, so it can keep its schedule while answers and frames
//! wait in its sockets for seconds. That wait would be counted against the servers.

use std::{ops::Range, time::Duration};

use meridian_world::Moment;
use serde::{Deserialize, Serialize};

/// A worker is behind while a message may have waited this long for it. Healthy servers use about
/// 150 ms of a viewer's 250, so a longer wait would break a promise by itself.
pub const MAX_UNREAD: Duration = Duration::from_millis(100);

/// How far behind one worker was during the timed part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// The longest that a message may have waited.
    pub longest_wait: Duration,
    /// For how long in all that wait was over [`MAX_UNREAD`].
    pub time_behind: Duration,
}

/// Works out a [`Backlog`] from the times at which a worker reads.
#[derive(Default)]
pub struct BacklogTimer {
    /// All that had arrived by then has been read.
    read_up_to: Moment,
    counted_up_to: Moment,
    backlog: Backlog,
}

impl BacklogTimer {
    /// Counts one round of reading. If it emptied every socket, `is_complete`, then nothing that
    /// arrived before the round began is still waiting.
    pub fn record(&mut self, round: Range<Moment>, is_complete: bool, timed: &Range<Moment>) {
        let from = self.counted_up_to.max(timed.start);
        let until = round.end.min(timed.end);
        if from < until {
            let Backlog { longest_wait, time_behind } = &mut self.backlog;
            *longest_wait = (until - self.read_up_to).max(*longest_wait);
            *time_behind += until - from.max(self.read_up_to + MAX_UNREAD);
        }
        self.counted_up_to = round.end;
        if is_complete {
            self.read_up_to = round.start;
        }
    }

    pub fn finish(self) -> Backlog {
        self.backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The timed part is from 1,000 to 2,000 ms. Each round is its start, its end and whether it
    /// emptied the sockets.
    fn check(rounds: &[(u64, u64, bool)], longest_wait_ms: u64, time_behind_ms: u64) {
        let at = |ms| Moment(ms * 1000);
        let mut timer = BacklogTimer::default();
        for &(start_ms, end_ms, is_complete) in rounds {
            timer.record(at(start_ms)..at(end_ms), is_complete, &(at(1000)..at(2000)));
        }
        let [longest_wait, time_behind] =
            [longest_wait_ms, time_behind_ms].map(Duration::from_millis);
        assert_eq!(timer.finish(), Backlog { longest_wait, time_behind });
    }

    #[test]
    fn a_worker_that_keeps_emptying_its_sockets_is_never_behind() {
        check(&[(990, 995, true), (1030, 1040, true), (1070, 1080, true)], 50, 0);
    }

    #[test]
    fn quick_rounds_that_never_empty_the_sockets_are_a_backlog() {
        check(&[(1000, 1000, true), (1000, 1090, false), (1090, 1180, false)], 180, 80);
    }

    #[test]
    fn a_round_that_outlasts_the_timed_part_counts_for_all_of_it() {
        check(&[(500, 500, true), (500, 9000, true)], 1500, 1000);
    }

    #[test]
    fn a_backlog_outside_the_timed_part_does_not_count() {
        check(&[(0, 900, true), (990, 991, true), (1000, 1001, true)], 11, 0);
    }
}
