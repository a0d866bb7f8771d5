//! When the latest steps were taken.
//!
//! A server takes extra steps for viewers that are in a hurry. So a wait that is promised in seconds can't go by their count alone.

use std::collections::VecDeque;

use crate::Step;

/// Twice the longest wait.
const KEPT: usize = 300;

#[derive(Debug, Default)]
pub(crate) struct StepTimes {
    now: Step,
    /// In usual steps, the newest first.
    times: VecDeque<f64>,
}

impl StepTimes {
    /// The step `now` is taken at `time_ms`.
    pub fn note(&mut self, now: Step, time_ms: u64, step_ms: u32) {
        self.now = now;
        self.times.truncate(KEPT - 1);
        self.times.push_front(time_ms as f64 / f64::from(step_ms));
    }

    /// How many steps have been taken since `then`, but no more than usually fit in that time.
    pub fn steps_since(&self, then: Step) -> Step {
        let taken = self.now.saturating_sub(then);
        let ends = self.times.front().zip(self.times.get(taken as usize));
        ends.map_or(taken, |(now, then)| taken.min((now - then) as Step))
    }
}
