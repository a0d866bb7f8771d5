//! How many seats a crowd is about to need.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// A team has seats for those who will come within this time, which is what a helper needs to load its mirror.
const LEAD: Duration = Duration::from_millis(1500);
/// A crowd's growth is its average over about this time.
const GROWTH_MEMORY: Duration = Duration::from_secs(1);
/// An object that enters a set takes as much of a server's spare time as one that stays takes of its seats in this time.
/// So 1,000 fans a second need ten servers from the first, and a city's small sets need none.
const ENTER: Duration = Duration::from_secs(90);
/// A rush may end at any moment, so it is given no more than so many times its decider's seats.
const MOST_FOR_A_RUSH: f32 = 7.0;

/// The seats that a crowd's views take.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Taken {
    pub all: f32,
    /// Those of them that are for the objects in their sets.
    pub by_sets: f32,
}

/// How a crowd's headcount has lately changed, in seats.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trend {
    counted_at: Option<Moment>,
    /// The highest of late, and when that was. So views that have lost their server are no growth when they come back.
    peak: (f32, Moment),
    growth_per_s: f32,
}

impl Trend {
    /// Takes a new count, and returns the demand. The decider has so many `seats`.
    pub fn demand(&mut self, now: Moment, taken: Taken, seats: f32) -> f32 {
        let Some(then) = self.counted_at.replace(now) else {
            self.peak = (taken.all, now);
            return taken.all;
        };
        let kept = 1.0 - (now - then).div_duration_f32(GROWTH_MEMORY).min(1.0);
        let grown = (taken.all - self.peak.0).max(0.0);
        self.growth_per_s = self.growth_per_s * kept + grown / GROWTH_MEMORY.as_secs_f32();
        if taken.all >= self.peak.0 || now - self.peak.1 > timing::RECOVERY {
            self.peak = (taken.all, now);
        }
        // A few who come together are no rush.
        let coming = (self.growth_per_s * LEAD.as_secs_f32()).min(taken.all);
        let entering = self.growth_per_s * taken.by_sets / taken.all.max(1.0);
        (taken.all + coming).max((entering * ENTER.as_secs_f32()).min(MOST_FOR_A_RUSH * seats))
    }
}
