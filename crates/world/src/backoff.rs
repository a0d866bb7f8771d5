//! When to repeat a small question that has had no answer.

use std::time::Duration;

use crate::{Moment, timing};

/// It is first asked at once, and then after half as long as it has gone unanswered. So a server that is too busy
/// to answer isn't kept busy by hundreds of peers' repeats, and a lost question adds at most half to the wait.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    /// When it was first asked, and when last.
    asked: Option<(Moment, Moment)>,
}

impl Backoff {
    const LONGEST: Duration = Duration::from_secs(1);

    /// Whether to ask now. If so, that is taken as done.
    pub fn take_turn(&mut self, now: Moment) -> bool {
        let pause = |first: Moment, last: Moment| {
            ((last - first) / 2_u32).clamp(timing::FEED_RETRY, Self::LONGEST)
        };
        let is_due = self.asked.is_none_or(|(first, last)| now - last >= pause(first, last));
        if is_due {
            self.asked = Some((self.asked.map_or(now, |(first, _)| first), now));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_is_repeated_quickly_at_first_and_at_last_once_a_second() {
        let mut backoff = Backoff::default();
        let asked = (0..5000).step_by(50).filter(|ms| backoff.take_turn(Moment(1000 * ms)));
        assert_eq!(
            Vec::from_iter(asked),
            [0, 100, 200, 300, 450, 700, 1050, 1600, 2400, 3400, 4400]
        );
    }
}
