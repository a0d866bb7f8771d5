//! How many seats a crowd is about to need.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// A team has seats for those who will come within this time, which is what a helper needs to load its mirror.
const LEAD: Duration = Duration::from_millis(1500);
/// Growth is an average over about this time.
const GROWTH_MEMORY: Duration = Duration::from_secs(1);
/// While the whole world fills, its busiest region gains up to so many times what a server does. That is no rush.
const VENUE_OVER_SERVER: f32 = 4.0;
/// Nor are a few friends who come together.
const FRIENDS: f32 = 4.0;
/// A rush is planned for as if it went on for so long. Its logins are dear, each later helper would move views, and one
/// server lets in only about 300 a second, so that the count shows only a part of those who are waiting.
const RUSH: Duration = Duration::from_secs(30);
/// It may end at any moment, so it is given no more than so many times its decider's seats.
const MOST_FOR_A_RUSH: f32 = 8.0;
/// If logins queue while a crowd grows by less than this part of itself in a second, its seats are dearer than their
/// price. The count would never rise to show that, so it is doubled.
const STUCK_PER_S: f32 = 0.03;

/// The seats that views take, and the logins that wait for some.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Taken {
    /// By a crowd's.
    pub all: f32,
    /// How many of its views are logins that have queued for long.
    pub queueing: f32,
    /// By all other views, on the mean server.
    pub elsewhere: f32,
}

/// How a crowd's headcount has lately changed, and that of the rest of the world.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trend {
    crowd: Growth,
    elsewhere: Growth,
}

impl Trend {
    /// Takes a new count, and returns the demand. The decider has so many `seats`.
    pub fn demand(&mut self, now: Moment, taken: Taken, seats: f32) -> f32 {
        let usual_per_s = VENUE_OVER_SERVER * self.elsewhere.per_s(now, taken.elsewhere);
        let growth_per_s = self.crowd.per_s(now, taken.all);
        let rush_per_s = (growth_per_s - usual_per_s - FRIENDS).max(0.0);
        let for_a_rush = (rush_per_s * RUSH.as_secs_f32()).min(MOST_FOR_A_RUSH * seats);
        let is_stuck = taken.queueing > FRIENDS && growth_per_s < STUCK_PER_S * taken.all;
        let unseen = if is_stuck { taken.all } else { rush_per_s * LEAD.as_secs_f32() };
        for_a_rush.max(taken.all + unseen)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Growth {
    counted_at: Option<Moment>,
    /// The highest of late, and when that was. So views that have lost their server are no growth when they come back.
    peak: (f32, Moment),
    per_s: f32,
}

impl Growth {
    fn per_s(&mut self, now: Moment, count: f32) -> f32 {
        let then = self.counted_at.replace(now);
        if let Some(then) = then {
            let kept = 1.0 - (now - then).div_duration_f32(GROWTH_MEMORY).min(1.0);
            let grown = (count - self.peak.0).max(0.0);
            self.per_s = self.per_s * kept + grown / GROWTH_MEMORY.as_secs_f32();
        }
        if then.is_none() || count >= self.peak.0 || now - self.peak.1 > timing::RECOVERY {
            self.peak = (count, now);
        }
        self.per_s
    }
}
