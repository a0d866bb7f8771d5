//! Whether a viewer moves so fast that it needs a shorter tick.
//!
//! A rider and what rides with it change at the same moments, but those changes arrive a step or two apart. Frames that
//! kept the changes' own beat could fall between them for seconds on end, and a cup would be a whole stride from its
//! holder in each.

use meridian_world::{Place, Version, timing};

use crate::{Config, Step};

/// An avatar that moves this far in one change is riding. It counts as such for a while, since each
/// change of tick is a change of neighbourhood.
const RIDING_MM: u64 = 600;
const RIDING_MS: u32 = 2_000;

/// Where an avatar was seen from, at which version and at what time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sighting {
    pub place: Place,
    pub version: Version,
    pub time_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Riding {
    last: Option<Sighting>,
    until: Step,
}

impl Riding {
    /// Notes where the frame of step `now` is seen from. Returns whether the viewer counts as riding.
    pub fn note(&mut self, here: Sighting, now: Step, config: &Config) -> bool {
        // A walker's changes may come in a bunch, and on a late server they may have been merged.
        let is_long = |last: Sighting| {
            let ticks = here.time_ms.saturating_sub(last.time_ms) / timing::TICK.as_millis() as u64;
            let changes = here.version.0.saturating_sub(last.version.0).max(ticks);
            let stride_mm = RIDING_MM * changes.clamp(1, u32::MAX.into());
            last.place.distance_squared(here.place) >= stride_mm.saturating_pow(2)
        };
        if self.last.replace(here).is_some_and(is_long) {
            self.until = now + config.steps_in(RIDING_MS);
        }
        now < self.until
    }
}
