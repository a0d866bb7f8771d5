//! How readily a step borrows other threads.
//!
//! Work is reckoned in bytes, and one machine may take four times as long over them as another. So
//! while its steps overrun, a server takes its work to be heavier. But if they overrun because it is
//! waiting for a CPU, there are no idle cores to borrow, and trying would only make work.

use std::time::Duration;

/// Borrowed threads cost a fifth more. At these rates, about one step in eight may overrun.
const GROWTH_AFTER_AN_OVERRUN: f32 = 1.15;
const GROWTH_OTHERWISE: f32 = 0.98;
const GROWTH_WHILE_STARVED: f32 = 0.5;
const MIN_WEIGHT: f32 = 0.125;
const MAX_WEIGHT: f32 = 8.0;

/// How much heavier than its bytes work is taken to be, in deciding how many threads share it.
pub struct Threading {
    step: Duration,
    weight: f32,
}

impl Threading {
    /// For a server whose steps should take no longer than `step`.
    pub fn new(step: Duration) -> Self {
        Self { step, weight: 1.0 }
    }

    /// A step has ended. It `took` so long, and its thread `worked` for so much of that.
    pub fn note_step(&mut self, took: Duration, worked: Duration) {
        self.weight = match (took > self.step, worked > took / 2) {
            (true, true) => MAX_WEIGHT.min(self.weight * GROWTH_AFTER_AN_OVERRUN),
            (true, false) => MIN_WEIGHT.max(self.weight * GROWTH_WHILE_STARVED),
            (false, _) => (self.weight * GROWTH_OTHERWISE).max(1.0),
        };
    }

    /// What a part of one step counts for.
    pub fn weigh(&self, work: usize) -> usize {
        (work as f32 * self.weight) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 10 comes to, after runs of steps as (count, milliseconds taken, and worked).
    fn after(runs: &[(u64, u64, u64)]) -> usize {
        let (mut threading, ms) =
            (Threading::new(Duration::from_millis(20)), Duration::from_millis);
        for &(count, took, worked) in runs {
            (0..count).for_each(|_| threading.note_step(ms(took), ms(worked)));
        }
        threading.weigh(10)
    }

    #[test]
    fn threads_are_borrowed_while_steps_overrun() {
        assert_eq!(after(&[(1000, 19, 19)]), 10);
        assert_eq!(after(&[(20, 30, 30)]), 80);
        assert_eq!(after(&[(500, 30, 30), (500, 5, 5)]), 10);
    }

    #[test]
    fn a_server_that_is_short_of_cores_borrows_fewer() {
        assert_eq!(after(&[(20, 30, 30), (10, 30, 5)]), 1);
        assert_eq!(after(&[(20, 30, 5), (1, 5, 5)]), 10);
    }
}
