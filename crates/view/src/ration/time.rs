//! How the time between two turns is counted, on a server that is short of time.
//!
//! Such a server takes fewer steps, so its turns are further apart. If each made up for all of its wait, it would cost
//! ever more, and the next would be later still. So a crowd's distant objects keep their pace only up to a point. Beyond
//! that they give way, and a turn costs the same however late it is. See journal/overdue-beats.md.

use crate::{Config, Step};

/// A failover makes a tick up to so many times as long. Distant objects that gave way then would be late for a whole
/// lap after it.
const MOST_MADE_UP: f32 = 3.0;

/// When a turn is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Time {
    pub step: Step,
    /// The same, with the steps that were [lost](crate::View::lose_steps).
    pub real: Step,
}

impl Time {
    /// The real time since an `earlier` one.
    pub fn ms_since(self, earlier: Self, config: &Config) -> f32 {
        (self.real - earlier.real) as f32 * config.step_ms as f32
    }

    /// How many times as much as usual a crowd's turn makes up for, after one at an `earlier` time.
    pub fn lateness_since(self, earlier: Self) -> f32 {
        let [real, steps] = [self.real - earlier.real, self.step - earlier.step];
        if real == steps { 1.0 } else { (real as f32 / steps as f32).min(MOST_MADE_UP) }
    }

    /// The time for which a crowd's hand moves on in that turn.
    pub fn crowd_ms_since(self, earlier: Self, config: &Config) -> f32 {
        (self.step - earlier.step) as f32 * config.step_ms as f32 * self.lateness_since(earlier)
    }
}
