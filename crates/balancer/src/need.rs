//! Whether a server that has no room would gain by help.
//!
//! Time alone can't say. A server that loses some of its CPU seems full of whatever it does, and views that
//! move add to its work, and to its network's. So help goes only to a server that has more than its share,
//! which is known by counting. A crowd keeps growing, and is helped early. A *hot spot* is only a busy part of
//! town, and is helped once its server has been full for a while.

use meridian_mesh::{Health, Load, Presence, Room};
use meridian_world::{Moment, ServerId, timing};

use crate::{
    OWN_WEIGHT,
    busy::{HELPERS_ROOM, NOISE},
    routes::Heard,
};

/// A region's views are a crowd if they weigh so many times as much as all of a typical server's own.
/// The busiest region of an ordinary city stays below this.
const CROWD_OVER_TYPICAL: u64 = 5;
/// From this size on, a crowd is helped at once, however the other servers are.
const GREAT_CROWD_OVER_TYPICAL: u64 = 8;
/// A server is a hot spot if its own views weigh this much, in percent of a typical server's.
const HOT_SPOT_PERCENT: u64 = 150;
/// A region has a rush if its views of the last second weigh one part in so many of a typical server's, and
/// more than a few friends who arrive together.
const TYPICAL_OVER_RUSH: u64 = 8;
const LEAST_RUSH: u64 = 4 * OWN_WEIGHT as u64;
/// A team may have so many helpers for each typical server's worth of its views.
const HELPERS_FOR_TYPICAL: u64 = 2;
/// It may have so many in any case, since a rush has yet to show its weight.
const HELPERS_FOR_ANY: u64 = 32;
/// A front that is this busy is as good as full.
const FULL_FRONT: Load = Load(85);

/// How one server stands among its peers.
#[derive(Default)]
pub(crate) struct Peers {
    count: usize,
    /// The weight of the median peer's views, apart from those that it helps with, and that of all the peers'.
    typical_weight: u64,
    total_weight: u64,
    own_weight: u64,
    /// About how much the typical weight has risen in the last second.
    typical_growth: u64,
    /// Until then views may be coming from a server that has failed, or back to this one.
    recovers_until: Moment,
    reviewed_at: Option<Moment>,
    /// Until then they don't count as at ease.
    uneasy_until: Moment,
    /// When this server last lacked too little room to be worth a helper.
    had_room_at: Moment,
    /// Since when its work has taken all of its time.
    full_since: Option<Moment>,
    /// How many peers rest. Their work stays with the others for half a minute or more.
    resting: usize,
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
        let resting = heard.values().filter(|it| it.health == Health::Slow).count();
        let has_one_gone_to_rest = resting > std::mem::replace(&mut self.resting, resting);
        if has_lost_one && !has_one_gone_to_rest
            || 2 * peers().filter(is_at_ease).count() < self.count
        {
            self.uneasy_until = now + timing::SETTLING_AFTER_OVERLOAD;
        }
        let own = &heard[&me];
        if own.room >= Room(-HELPERS_ROOM / 2) {
            self.had_room_at = now;
        }
        let is_full = own.load >= Load::FULL || own.front_busy >= FULL_FRONT;
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        weights.sort_unstable();
        self.note_typical(now, weights.get(self.count.saturating_sub(1) / 2).copied().unwrap_or(0));
        self.total_weight = weights.into_iter().fold(0, u64::saturating_add);
        self.own_weight = own.own_weight;
        // It is reviewed only while it is healthy.
        let is_back =
            self.reviewed_at.replace(now).is_none_or(|then| now - then >= timing::PROBATION);
        if has_lost_one || is_back && self.total_weight > 0 {
            self.recovers_until = now + timing::RECOVERY;
        }
    }

    fn note_typical(&mut self, now: Moment, weight: u64) {
        let before = std::mem::replace(&mut self.typical_weight, weight);
        let forgotten =
            self.reviewed_at.map_or(1.0, |then| (now - then).div_duration_f32(timing::SETTLING_IN));
        let growth = self.typical_growth.saturating_add(weight).saturating_sub(before);
        self.typical_growth = (growth as f32 * (1.0 - forgotten)) as u64;
    }

    /// Whether a region whose views have this `weight` is a crowd. In a small cluster it need only outweigh
    /// all the rest. A rush is about to make one, and its views have `new_weight`. While the whole
    /// world fills, every region has many new views, so a rush must bring twice as many as a typical server gains.
    pub fn is_crowd(&self, now: Moment, weight: u64, new_weight: u64) -> bool {
        let least_rush = LEAST_RUSH.max(self.typical_weight / TYPICAL_OVER_RUSH);
        let is_rush = new_weight >= least_rush.max(self.typical_growth.saturating_mul(2))
            && now >= self.recovers_until;
        weight / CROWD_OVER_TYPICAL > self.typical_weight || weight > self.total_weight || is_rush
    }

    /// The most helpers that views of this `weight` can need. Taking in a crowd's mirror uses up a new helper's
    /// room, so a team that went only by its room could enlist the whole cluster.
    pub fn most_helpers(&self, weight: u64) -> usize {
        let most = weight.saturating_mul(HELPERS_FOR_TYPICAL) / self.typical_weight.max(1);
        most.max(HELPERS_FOR_ANY) as usize
    }

    /// Whether this server has been full for longer than a busy neighbour's hiccup lasts. Beside a
    /// resting peer, being full is no hiccup.
    pub fn is_full(&self, now: Moment) -> bool {
        self.full_since.is_some_and(|since| self.resting > 0 || now - since >= timing::FULL_FOR)
    }

    /// Whether to ask them for help with a crowd that has this `weight`, and which `has_team` or not.
    pub fn would_help_crowd(&self, now: Moment, weight: u64, has_team: bool) -> bool {
        // When all run short at once, the busiest is the first to notice.
        let is_alone = has_team || now - self.had_room_at >= timing::LOAD_MEMORY;
        weight / GREAT_CROWD_OVER_TYPICAL > self.typical_weight
            || is_alone && now >= self.uneasy_until
    }

    /// Whether to ask them for help though there is no crowd.
    pub fn would_help_hot_spot(&self, now: Moment) -> bool {
        let share = self.typical_weight.saturating_mul(HOT_SPOT_PERCENT) / 100;
        self.own_weight > share && self.is_full(now) && now >= self.uneasy_until
    }
}
