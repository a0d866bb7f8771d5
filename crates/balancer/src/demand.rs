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
/// If the decider's other regions are filling too, so may the whole world be. The other servers' counts take this long to show it.
const NEWS_TIME: Duration = timing::HEARTBEAT.saturating_mul(3);
/// Less than this is no growth, in seats.
const LEAST_GROWTH_PER_S: f32 = 0.1;
/// A rush is planned for as if it went on for so long. Its logins are dear, each later helper would move views, and one
/// server lets in only about 300 a second, so that the count shows only a part of those who are waiting.
const RUSH: Duration = Duration::from_secs(30);
/// It may end at any moment, so it is given no more than so many times its decider's seats.
const MOST_FOR_A_RUSH: f32 = 8.0;

/// The seats that views take.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Taken {
    /// By a crowd's.
    pub all: f32,
    /// By one of those, on average.
    pub each: f32,
    /// How many avatars its region has, with or without views, if that is known.
    pub avatars: Option<u32>,
    /// By all other views, on the mean server.
    pub elsewhere: f32,
    /// The same on the decider.
    pub beside: f32,
}

/// How a crowd's headcount has lately changed, and that of the rest of the world.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trend {
    crowd: Growth,
    avatars: Growth,
    elsewhere: Growth,
    beside: Growth,
    /// Since when the crowd has seemed to outgrow the rest.
    ahead_since: Option<Moment>,
}

impl Trend {
    /// Takes a new count, and returns the demand. The decider has so many `seats`.
    pub fn demand(&mut self, now: Moment, taken: Taken, seats: f32) -> f32 {
        let usual_per_s = VENUE_OVER_SERVER * self.elsewhere.per_s(now, taken.elsewhere);
        let growth_per_s = self.crowd.per_s(now, taken.all);
        let rush_of = |per_s: f32| (per_s - usual_per_s - FRIENDS).max(0.0);
        self.ahead_since = (rush_of(growth_per_s) > 0.0).then(|| self.ahead_since.unwrap_or(now));
        let fills_alone = self.beside.per_s(now, taken.beside) < LEAST_GROWTH_PER_S;
        let is_rush = fills_alone || self.ahead_since.is_some_and(|then| now - then >= NEWS_TIME);
        let rush_per_s = if is_rush { rush_of(growth_per_s) } else { 0.0 };
        // Views also come from other servers, and grow dearer. Only new avatars can go on coming.
        let avatars = taken.avatars.map(|it| (it as f32, self.avatars.per_s(now, it as f32)));
        let [present, coming_per_s] =
            <[f32; 2]>::from(avatars.unwrap_or_default()).map(|it| it * taken.each);
        let most_after = |span: Duration| present + rush_of(coming_per_s) * span.as_secs_f32();
        let for_a_rush =
            (rush_per_s * RUSH.as_secs_f32()).min(most_after(RUSH)).min(MOST_FOR_A_RUSH * seats);
        let soon = (taken.all + rush_per_s * LEAD.as_secs_f32()).min(most_after(LEAD));
        for_a_rush.max(taken.all).max(soon)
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
