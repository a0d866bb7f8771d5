//! The one planner for crowds: from counted views and [seats](crate::seats) to a team and its [patches](crate::patches).
//!
//! It measures a crowd's headcount, and moves helpers and cuts. Neither a move nor a new helper changes a
//! headcount or a number of seats, so no decision here can be the cause of the next.

use std::{cmp::Reverse, time::Duration};

use meridian_mesh::{Health, Patch};
use meridian_world::{Moment, RegionId, ServerId, timing};

use crate::{
    patches,
    routes::Heard,
    seats::{self, Seats},
};

/// A team has seats for those who will come within this time, which is what a helper needs to load its mirror.
const LEAD: Duration = Duration::from_millis(1500);
/// A crowd's growth is its average over about this time.
const GROWTH_MEMORY: Duration = Duration::from_secs(1);
/// A team grows once it lacks this part of its decider's seats. A mirror costs more than a few views do.
const LEAST_LACK: f32 = 0.15;
/// A server is asked to help only if this part of its seats is free, or if the crowd is so many times its own views.
const LEAST_FREE: f32 = 0.25;
const CROWD_OVER_OWN: f32 = 5.0;
/// A helper is spare if the others have so many seats for each that the crowd takes.
const ROOMY: f32 = 1.25;

/// Who serves one region's crowd, and what its decider remembers of the headcount.
#[derive(Clone, Debug, Default)]
pub(crate) struct Plan {
    /// They don't include the decider.
    pub helpers: Vec<ServerId>,
    pub patches: Vec<Patch>,
    pub trend: Trend,
}

/// How a crowd's headcount has lately changed, in seats.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trend {
    /// The highest of late, and when it was brought up to date. Views that are between two servers
    /// don't lower it, so they are no growth when they land.
    peak: Option<(f32, Moment)>,
    growth_per_s: f32,
    /// Since when the team has had a helper to spare.
    roomy_since: Option<Moment>,
}

impl Plan {
    /// The plan that follows this one, for a `region` whose decider is `me`.
    pub fn next(self, now: Moment, (me, region): (ServerId, RegionId), heard: &Heard) -> Self {
        let Self { mut helpers, patches, mut trend } = self;
        let is_healthy =
            |it: &ServerId| heard.get(it).is_some_and(|it| it.health == Health::Healthy);
        helpers.retain(|it| *it != me && is_healthy(it));
        // A helper will have about the decider's mirror, whether or not it has loaded that yet.
        let mirror = seats::of_mirror(&heard[&me]);
        let seats = |server: &ServerId| Seats::of(&heard[server], region);
        let offer = |it: &ServerId| seats(it).offer(if *it == me { 0.0 } else { mirror });
        let demand = trend.demand(now, heard.keys().map(|it| seats(it).crowds).sum());
        let mut supply: f32 = helpers.iter().chain([&me]).map(offer).sum();

        // In a city that is short of cores every server is full, and one more mirror would relieve none.
        if demand > supply + LEAST_LACK * seats(&me).all {
            let is_free = |it: &ServerId| {
                let its = seats(it);
                its.free() > LEAST_FREE * its.all || demand > CROWD_OVER_OWN * its.others
            };
            let is_outsider = |it: &ServerId| *it != me && !helpers.contains(it) && is_healthy(it);
            let mut outsiders =
                Vec::from_iter(heard.keys().copied().filter(is_outsider).filter(is_free));
            outsiders.sort_by_cached_key(|it| {
                // Deciders that choose at the same moment should choose different servers.
                let lot = (u64::from(region.0) << 32 | u64::from(it.0))
                    .wrapping_mul(0x9E37_79B9_7F4A_7C15);
                let eighths = (8.0 * seats(it).free() / seats(&me).all) as i32;
                (heard[it].helping.len(), Reverse(eighths), lot)
            });
            for server in outsiders {
                if supply < demand {
                    supply += offer(&server);
                    helpers.push(server);
                }
            }
        }

        let mut smallest_first = helpers.clone();
        smallest_first.sort_by(|one, other| offer(one).total_cmp(&offer(other)));
        let is_spare = |it: &ServerId| {
            supply -= offer(it);
            supply >= ROOMY * demand
        };
        let spare = Vec::from_iter(smallest_first.into_iter().take_while(is_spare));
        trend.roomy_since = (!spare.is_empty()).then(|| trend.roomy_since.unwrap_or(now));
        if trend.roomy_since.take_if(|since| now - *since >= timing::HELPER_CALM).is_some() {
            helpers.retain(|it| !spare.contains(it));
        }

        let ready = helpers.iter().copied().filter(|it| heard[it].helping.contains(&region));
        let patches = patches::cut(patches, region, &Vec::from_iter(ready.chain([me])), heard);
        Self { helpers, patches, trend }
    }
}

impl Trend {
    /// Returns how many seats a crowd that has `taken` so many is about to need.
    fn demand(&mut self, now: Moment, taken: f32) -> f32 {
        let (peak, then) = self.peak.unwrap_or((taken, now));
        let kept = |memory| 1.0 - (now - then).div_duration_f32(memory).min(1.0);
        let grown = (taken - peak).max(0.0) / GROWTH_MEMORY.as_secs_f32();
        self.growth_per_s = self.growth_per_s * kept(GROWTH_MEMORY) + grown;
        self.peak = Some((taken.max(peak * kept(timing::RECOVERY)), now));
        // A few who come together are no rush.
        taken + (self.growth_per_s * LEAD.as_secs_f32()).min(taken)
    }
}
