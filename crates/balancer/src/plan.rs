//! The one planner for crowds: from counted [seats](crate::seats) to a team and its [patches](crate::patches).
//!
//! - **It measures** a crowd's headcount, where its viewers stand, and each server's other work.
//! - **It moves** helpers in and out of the team, and the cuts between their patches.
//! - **It stops** by itself. Neither a move nor a new helper changes a headcount, so no decision here can be the cause
//!   of the next. Whatever else happens, a team is for its headcount and a fixed margin, or for one rush.

use std::cmp::Reverse;

use meridian_mesh::{Division, Health, Load};
use meridian_world::{Moment, RegionId, ServerId, timing};

use crate::{
    demand::{Taken, Trend},
    patches,
    routes::Heard,
    seats::{self, Account},
};

/// A team grows once it lacks this part of its decider's seats. A mirror costs more than a few views do.
const LEAST_LACK: f32 = 0.25;
/// A server that has cores to spare bears this part more than its seats, on threads that it borrows, before it founds one.
const LEAST_LACK_WITH_SPARE_CORES: f32 = 0.6;
/// One that has run short bears only this part more.
const LEAST_LACK_WHEN_SHORT: f32 = 0.1;
/// One server can bear so many times its seats for a while.
const BORNE_ALONE: f32 = 1.5;
/// A larger crowd may grow or jump, so its team has seats to spare for these parts of the excess.
/// It grows below the first, up to the second, and shrinks down to the third. Each step moves many views, so there are few.
const LEAST_MARGIN: f32 = 0.1;
const MARGIN: f32 = 0.3;
const MOST_MARGIN: f32 = 0.5;
/// A server is asked to help only if other views leave this part of its seats free, or if the crowd is so many times those.
const LEAST_FREE: f32 = 0.25;
const CROWD_OVER_OWN: f32 = 5.0;
/// For a server that has run short, any other is asked whose load is under this.
const NEARLY_FULL: Load = Load(85);
/// A booked viewer is taken to be like a fan at the concert.
const SEATS_FOR_A_FAN: f32 = 1.5;

/// Who serves one region's crowd.
#[derive(Clone, Debug, Default)]
pub(crate) struct Plan {
    /// They don't include the decider.
    pub helpers: Vec<ServerId>,
    pub division: Division,
}

/// What a region's decider remembers from one plan to the next.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Planner {
    trend: Trend,
    /// Since when the team has had a helper to spare.
    roomy_since: Option<Moment>,
    /// Until then the views of a lost member are on their way back, and are in no count.
    recovers_until: Moment,
}

/// The counts that one plan is made from.
pub(crate) struct Census<'a> {
    pub region: RegionId,
    pub decider: ServerId,
    /// Whether its machine has cores beyond those that its seats stand for.
    pub has_spare_cores: bool,
    /// The seats of the decider's views that its other teams are taking off it, or could if this crowd has none yet.
    pub relief: f32,
    /// The server that would stand in for it, and so mirrors most of this land already.
    pub standby: Option<ServerId>,
    /// How many viewers an operator expects.
    pub booked: u32,
    pub heard: &'a Heard,
}

impl Planner {
    /// The plan that follows the `last`.
    pub fn next(&mut self, now: Moment, last: Plan, census: &Census) -> Plan {
        let Plan { mut helpers, division } = last;
        let Census { region, decider, booked, heard, .. } = *census;
        helpers.retain(|it| *it != decider && census.is_healthy(*it));
        let demand = self.trend.demand(now, census.taken(), census.one_server());
        let demand = demand.max(SEATS_FOR_A_FAN * booked as f32);
        if census.needs_help(&helpers, demand) {
            census.recruit(&mut helpers, demand);
        }
        let needed = census.trimmed(&helpers, demand);
        self.roomy_since = (needed.len() < helpers.len()).then(|| self.roomy_since.unwrap_or(now));
        if self.roomy_since.take_if(|since| now - *since >= timing::HELPER_CALM).is_some() {
            helpers.retain(|it| needed.contains(it));
        }

        if division.pieces.iter().any(|it| !heard.contains_key(&it.server)) {
            self.recovers_until = now + timing::RECOVERY;
        }
        let ready = helpers.iter().copied().filter(|it| heard[it].helping.contains(&region));
        let team = Vec::from_iter(ready.chain([decider]).map(|it| census.account(it)));
        let may_cut = now >= self.recovers_until;
        Plan { helpers, division: patches::divide(&division.pieces, &team, may_cut, census) }
    }
}

impl Census<'_> {
    fn is_healthy(&self, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|it| it.health == Health::Healthy)
    }

    fn account(&self, server: ServerId) -> Account {
        let account = Account::of(server, &self.heard[&server], self.region);
        let relief = if server == self.decider { self.relief } else { 0.0 };
        Account { other_views: (account.other_views - relief).max(0.0), ..account }
    }

    /// The seats of a server like the decider, with all of its CPU.
    fn one_server(&self) -> f32 {
        let own = self.heard[&self.decider].occupancy;
        own.rated.max(own.seats) as f32
    }

    /// By the crowd's views on all servers, of which some may be leaving the team.
    pub fn taken(&self) -> Taken {
        let parts = || self.heard.values().filter_map(|it| it.part_of(self.region));
        // In a large cluster, most servers' counts are too old to show that they are filling too.
        let recent = || self.heard.iter().filter(|(_, said)| !said.is_old);
        let others: f32 = recent().map(|(it, _)| self.account(*it).other_views).sum();
        let elsewhere = others / recent().count() as f32;
        let all: f32 = parts().map(|it| it.seats.count()).sum();
        let each = all / parts().map(|it| it.views as f32).sum::<f32>().max(1.0);
        let avatars = parts().filter_map(|it| it.avatars).max();
        let beside = self.account(self.decider).other_views;
        Taken { all, each, avatars, elsewhere, beside }
    }

    /// A helper will have about the decider's mirror, whether or not it has loaded that yet.
    fn joined(&self, server: ServerId) -> Account {
        let (account, mirror) = (self.account(server), self.heard[&self.decider].occupancy.mirror);
        Account { mirror: account.mirror.max(mirror.count()), ..account }
    }

    fn offer(&self, server: ServerId) -> f32 {
        self.joined(server).offer()
    }

    /// How many seats the decider and its `helpers` lack for a `demand`, with this `margin`, and for the death of the
    /// largest of them. A crowd that one server could bear needs no more slack than any other viewers have.
    fn lack(&self, helpers: &[ServerId], demand: f32, margin: f32) -> f32 {
        let offers = helpers.iter().chain([&self.decider]).map(|it| self.offer(*it));
        let (supply, largest) = offers.fold((0.0, 0.0), |(sum, most), it| (sum + it, it.max(most)));
        let excess = (demand - BORNE_ALONE * self.one_server()).max(0.0);
        demand + margin * excess + largest.min(excess) - supply
    }

    /// Whether the team lacks so much that more mirrors are worth their price.
    fn needs_help(&self, helpers: &[ServerId], demand: f32) -> bool {
        let own = self.account(self.decider);
        if !helpers.is_empty() {
            let least_lack = if own.is_short() { LEAST_LACK_WHEN_SHORT } else { LEAST_LACK };
            return self.lack(helpers, demand, LEAST_MARGIN) > least_lack * own.all;
        }
        // A robbed server that keeps up founds no team that it would not have founded anyway.
        let (all, least_lack) = match (own.is_short(), self.has_spare_cores) {
            (true, _) => (own.all, LEAST_LACK_WHEN_SHORT),
            (_, true) => (self.one_server(), LEAST_LACK_WITH_SPARE_CORES),
            _ => (self.one_server(), LEAST_LACK),
        };
        demand - Account { all, ..own }.offer() > least_lack * all
    }

    /// Whether an outsider could take a part of a `demand`.
    fn is_fit(&self, server: ServerId, demand: f32) -> bool {
        let (said, Account { all, other_views, .. }) = (&self.heard[&server], self.account(server));
        let is_crowd = demand > self.one_server();
        let has_room = match self.account(self.decider).is_short() && !is_crowd {
            // A count can't say who is better off than a server that has run out of time.
            true => said.load < NEARLY_FULL && !said.occupancy.is_short() && !said.is_starved,
            // In a city that is short of cores every server is full, and one more mirror would relieve none.
            false => {
                other_views < (1.0 - LEAST_FREE) * all || demand > CROWD_OVER_OWN * other_views
            }
        };
        // One that is behind would be sent no views, and yet count as supply.
        self.is_healthy(server) && said.load < Load::BEHIND && has_room
    }

    /// The outsiders that are fit for a `demand`, the best first.
    fn candidates(&self, helpers: &[ServerId], demand: f32) -> Vec<ServerId> {
        let outsiders =
            self.heard.keys().filter(|it| **it != self.decider && !helpers.contains(it));
        let mut fit = Vec::from_iter(outsiders.copied().filter(|it| self.is_fit(*it, demand)));
        fit.sort_by_cached_key(|&it| {
            // Deciders that choose at the same moment should choose different servers.
            let lot = (u64::from(self.region.0) << 32 | u64::from(it.0))
                .wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let said = &self.heard[&it];
            // An empty server may be one that keeps losing its CPU, and every decider would choose that.
            let is_short_of_time = said.load >= Load::FULL || said.is_starved;
            let is_at_hand = self.standby == Some(it)
                && said.occupancy.shortfall.is_none()
                && self.joined(it).free() >= 2.0 * demand;
            let eighths = (8.0 * self.offer(it) / self.one_server()) as u32;
            (is_short_of_time, said.helping.len(), !is_at_hand, Reverse(eighths), lot)
        });
        fit
    }

    /// Adds the best outsiders to the `helpers`, as many as it takes to meet the `demand`.
    fn recruit(&self, helpers: &mut Vec<ServerId>, demand: f32) {
        for server in self.candidates(helpers, demand) {
            if self.lack(helpers, demand, MARGIN) <= 0.0 {
                return;
            }
            let team = helpers.iter().chain([&self.decider]).map(|it| self.joined(*it));
            // One that is fuller than the team will be gets none of the crowd, and its own viewers would pay for the mirror.
            if self.joined(server).fullness() < seats::level(&Vec::from_iter(team), demand) {
                helpers.push(server);
            }
        }
    }

    /// The `helpers` without those that the team could do without. The smallest go first, and all do if the decider has room.
    fn trimmed(&self, helpers: &[ServerId], demand: f32) -> Vec<ServerId> {
        let own = self.account(self.decider);
        // One that has run short would do so again if its views came back to its last seat.
        let room = if own.is_short() { own.free() - LEAST_LACK * own.all } else { own.offer() };
        if demand <= room {
            return Vec::new();
        }
        let mut largest_first = helpers.to_vec();
        largest_first.sort_by(|one, other| self.offer(*other).total_cmp(&self.offer(*one)));
        // A helper that goes saves only a mirror, and its views must all move.
        let suffices = |count: &usize| {
            self.lack(&largest_first[..*count], demand, MOST_MARGIN)
                <= -LEAST_LACK * demand.min(self.one_server())
        };
        largest_first.truncate((1..helpers.len()).find(suffices).unwrap_or(helpers.len()));
        largest_first
    }
}
