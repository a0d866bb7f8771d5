//! Finds out whether a budget is needed at all.
//!
//! A budget settles where a frame takes most of a tick. A game that needs that long for any frame looks just the
//! same, at whatever budget a hitch has left it. So the budget is doubled for a few frames, and that is kept
//! unless they take longer.

/// So many larger frames are enough to judge by.
const LARGER_FRAMES: usize = 3;
/// If they haven't come after so many reports, the view doesn't use its budget.
const MOST_REPORTS: usize = 8;
/// A frame counts as larger, or as slower, by this factor.
const MORE: f32 = 1.5;
/// The same for the mean time, which is less noisy.
const MORE_IN_THE_MEAN: f32 = 1.15;

pub(super) struct Trial {
    /// The budget, and a frame's size and time, from before.
    pub old_budget: f32,
    old: (f32, f32),
    reports: usize,
    larger_frames: usize,
    busy_s: f32,
}

impl Trial {
    pub fn new(old_budget: f32, old: (f32, f32)) -> Self {
        Self { old_budget, old, reports: 0, larger_frames: 0, busy_s: 0.0 }
    }

    /// Takes a frame's size and time. Once that is known, returns whether larger frames are as quick.
    pub fn judge(&mut self, (bytes, busy_s): (f32, f32)) -> Option<bool> {
        if busy_s > MORE * self.old.1 {
            return Some(false);
        }
        (self.reports, self.busy_s) = (self.reports + 1, self.busy_s + busy_s);
        self.larger_frames += usize::from(bytes >= MORE * self.old.0);
        (self.larger_frames == LARGER_FRAMES || self.reports == MOST_REPORTS)
            .then_some(self.busy_s <= MORE_IN_THE_MEAN * self.old.1 * self.reports as f32)
    }
}
