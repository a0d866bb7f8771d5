//! Whether a server that has no room would gain by help.
//!
//! Time alone can't say. When all servers are short of cores, each seems full of whatever it does, and
//! views that move only add to that. So help goes to a crowd, which is known by counting, and otherwise
//! only to a server whose peers are at ease.

use meridian_mesh::{Health, Load, Presence, Room};
use meridian_world::{Moment, ServerId, timing};

use crate::{
    busy::{HELPERS_ROOM, NOISE},
    routes::Heard,
};

/// A region's views are a crowd if they weigh so many times as much as all of a typical server's own.
/// The busiest region of an ordinary city stays below this.
const CROWD_OVER_TYPICAL: u64 = 8;

/// How one server's peers stand.
#[derive(Default)]
pub(crate) struct Peers {
    count: usize,
    /// The weight of the median peer's views, apart from those that it helps with.
    typical_weight: u64,
    /// Until then they don't count as at ease.
    uneasy_until: Moment,
    /// When this server last lacked too little room to be worth a helper.
    had_room_at: Moment,
}

impl Peers {
    pub fn review(&mut self, now: Moment, me: ServerId, heard: &Heard) {
        let is_peer = |(server, said): &(&ServerId, &Presence)| {
            **server != me && said.health == Health::Healthy
        };
        let peers = || heard.iter().filter(is_peer).map(|(_, said)| said);
        let is_at_ease = |it: &&Presence| {
            it.room > Room(0) && it.overruns <= Load(NOISE as u16) && !it.is_starved
        };
        let mut weights = Vec::from_iter(peers().map(|it| it.own_weight));
        // A failed server's viewers come all at once, and that is over before any helper is ready.
        let has_lost_one = weights.len() < std::mem::replace(&mut self.count, weights.len());
        if has_lost_one || 2 * peers().filter(is_at_ease).count() < self.count {
            self.uneasy_until = now + timing::SETTLING_AFTER_OVERLOAD;
        }
        if heard[&me].room >= Room(-HELPERS_ROOM / 2) {
            self.had_room_at = now;
        }
        weights.sort_unstable();
        self.typical_weight = weights.get(self.count.saturating_sub(1) / 2).copied().unwrap_or(0);
    }

    /// Whether to ask them for help with a region whose views have this `weight`, and which `has_team` or not.
    pub fn would_help(&self, now: Moment, weight: u64, has_team: bool) -> bool {
        // When all run short at once, the busiest is the first to notice.
        let is_alone = has_team || now - self.had_room_at >= timing::LOAD_MEMORY;
        weight / CROWD_OVER_TYPICAL > self.typical_weight || is_alone && now >= self.uneasy_until
    }
}
