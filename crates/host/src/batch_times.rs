//! When in each step the gateways' batches come, which a busy host's slots follow.
//!
//! A front with many clients takes some milliseconds to read them. Its batch would then miss the slot,
//! and reach the views a whole step later, since those step as soon as the slot's entries have come.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// Batches come steadily if there has been one in each of so many steps in a row.
const STEADY_STEPS: u32 = 16;
/// One late batch delays the slots for between so many steps and twice as many.
const REMEMBERED_STEPS: u32 = 50;
/// A host wakes a little after a slot is due, and takes its input first.
const WAKING_TIME: Duration = Duration::from_micros(300);

/// It goes by the steady clock.
#[derive(Default)]
pub(crate) struct BatchTimes {
    /// The end of the last step in which a batch came.
    step_end: Moment,
    steps_in_a_row: u32,
    /// The longest delay that a batch has needed in the last full period, and in the present one.
    needed: [Duration; 2],
}

impl BatchTimes {
    pub fn note_batch(&mut self, now: Moment) {
        let step_end = now.next_beat(timing::STEP, Duration::ZERO);
        if step_end > self.step_end + timing::STEP {
            *self = Self { step_end, ..Self::default() };
        } else if step_end > self.step_end {
            (self.step_end, self.steps_in_a_row) = (step_end, self.steps_in_a_row.wrapping_add(1));
            if self.steps_in_a_row.is_multiple_of(REMEMBERED_STEPS) {
                self.needed = [self.needed[1], Duration::ZERO];
            }
        }
        let late =
            (timing::STEP - (step_end - now)).saturating_sub(timing::SLOT_PHASE + WAKING_TIME);
        let needed = timing::HOP * late.as_micros().div_ceil(timing::HOP.as_micros()) as u32;
        if needed <= Duration::from_millis(trial("TRIAL_DELAY", 4)) {
            self.needed[1] = self.needed[1].max(needed);
        }
    }

    pub fn are_steady(&self, now: Moment) -> bool {
        self.steps_in_a_row >= STEADY_STEPS && now < self.step_end + timing::STEP
    }

    /// How much later than usual the slots must close, to take all the batches that they can.
    pub fn delay(&self, now: Moment) -> Duration {
        if self.are_steady(now) { self.needed[0].max(self.needed[1]) } else { Duration::ZERO }
    }
}

pub(crate) fn trial(name: &'static str, default: u64) -> u64 {
    static ALL: std::sync::LazyLock<Vec<(String, String)>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter(|it| it.0.starts_with("TRIAL")).collect()
    });
    ALL.iter().find(|it| it.0 == name).map_or(default, |it| it.1.parse().unwrap())
}
