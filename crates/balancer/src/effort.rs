//! What work comes to on this machine, judged by how long its steps take.
//!
//! Work is reckoned in bytes, and one machine may take four times as long over them as another. While
//! its steps overrun, a server takes its work to be heavier: at once in borrowing threads, and then
//! slowly in sharing out crowds.

use std::time::Duration;

use meridian_mesh::Work;

/// Borrowed threads cost a fifth more. At these rates, about one step in eight may overrun.
const HASTE_AFTER_AN_OVERRUN: f32 = 1.15;
const HASTE_OTHERWISE: f32 = 0.98;
const MAX_HASTE: f32 = 8.0;

/// While steps take twice their time, slowness grows by this share in a second.
const SLOWNESS_A_SECOND: f32 = 0.25;
const MAX_SLOWNESS: f32 = 4.0;
/// A pause counts for no more than a step of this length.
const LONGEST_STEP: Duration = Duration::from_millis(100);

/// How much heavier than its bytes work is to be taken.
pub struct Effort {
    step: Duration,
    haste: f32,
    slowness: f32,
}

impl Effort {
    /// For a server whose steps should take no longer than `step`.
    pub fn new(step: Duration) -> Self {
        Self { step, haste: 1.0, slowness: 1.0 }
    }

    /// A step has ended.
    pub fn note_step(&mut self, took: Duration) {
        let overrun = (took.div_duration_f32(self.step) - 1.0).min(1.0);
        let factor = if overrun > 0.0 { HASTE_AFTER_AN_OVERRUN } else { HASTE_OTHERWISE };
        self.haste = (self.haste * factor).clamp(1.0, MAX_HASTE);
        let growth =
            overrun * SLOWNESS_A_SECOND * took.min(LONGEST_STEP).max(self.step).as_secs_f32();
        self.slowness = (self.slowness * (1.0 + growth)).clamp(1.0, MAX_SLOWNESS);
    }

    /// What a part of one step counts for, in deciding how many threads share it.
    pub fn for_threads(&self, work: usize) -> usize {
        (work as f32 * self.haste) as usize
    }

    /// What a client counts for, in deciding which servers share a crowd.
    pub fn for_crowds(&self, work: Work) -> Work {
        (work as f32 * self.slowness) as Work
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 10 comes to, for threads and for crowds, after runs of steps as (count, milliseconds).
    fn after(runs: &[(u64, u64)]) -> (usize, Work) {
        let mut effort = Effort::new(Duration::from_millis(20));
        for &(count, ms) in runs {
            (0..count).for_each(|_| effort.note_step(Duration::from_millis(ms)));
        }
        (effort.for_threads(10), effort.for_crowds(10))
    }

    #[test]
    fn threads_are_borrowed_at_once_and_viewers_given_up_only_if_that_is_not_enough() {
        assert_eq!(after(&[(1000, 19)]), (10, 10));
        assert_eq!(after(&[(20, 30)]), (80, 10));
        assert_eq!(after(&[(500, 30)]), (80, 40));
    }

    #[test]
    fn short_steps_undo_both() {
        assert_eq!(after(&[(500, 30), (500, 5)]), (10, 10));
    }

    #[test]
    fn a_pause_is_not_slowness() {
        assert_eq!(after(&[(1, 60_000)]), (11, 10));
    }
}
