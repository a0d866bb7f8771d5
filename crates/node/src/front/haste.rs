//! How readily a step borrows other threads.
//!
//! Work is reckoned in bytes, and one machine may take four times as long over them as another.

use std::time::Duration;

/// Borrowed threads cost a fifth more, so they are for steps that overrun. At these rates, about
/// one step in eight may.
const AFTER_AN_OVERRUN: f32 = 1.15;
const OTHERWISE: f32 = 0.98;
const MAX_HASTE: f32 = 8.0;

/// How many times longer work takes here than on a machine that keeps up without effort.
pub(super) struct Haste(f32);

impl Haste {
    pub const NONE: Self = Self(1.0);

    pub fn note_step(&mut self, took: Duration, step: Duration) {
        let factor = if took > step { AFTER_AN_OVERRUN } else { OTHERWISE };
        self.0 = (self.0 * factor).clamp(1.0, MAX_HASTE);
    }

    pub fn weigh(&self, work: usize) -> usize {
        (work as f32 * self.0) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_weighs_more_after_long_steps_and_as_before_after_short_ones() {
        let mut haste = Haste::NONE;
        let mut after = |steps, took_ms| {
            let [took, step] = [took_ms, 20].map(Duration::from_millis);
            (0..steps).for_each(|_| haste.note_step(took, step));
            haste.weigh(1)
        };
        assert_eq!([after(100, 19), after(20, 30), after(100, 19)], [1, 8, 1]);
    }
}
