//! The one planner for crowds: from counted [seats](crate::seats) to a team and its [patches](crate::patches).
//!
//! - **It measures** a crowd's headcount, where its viewers stand, and each server's other work.
//! - **It moves** helpers in and out of the team, and the cuts between their patches.
//! - **It stops** by itself. Neither a move nor a new helper changes a headcount or a number of seats, so no decision
//!   here can be the cause of the next. Whatever else happens, a team is for at most twice its headcount, or for one rush.

use std::cmp::Reverse;

use meridian_mesh::{Division, Health, Load, Presence, Room};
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
/// A large team must also lack this part of its own. Each step moves about a third of the views, so there are few.
const LEAST_STEP: f32 = 0.2;
/// A server is asked to help only if other views leave this part of its seats free, or if the crowd is so many times those.
const LEAST_FREE: f32 = 0.25;
const CROWD_OVER_OWN: f32 = 5.0;
/// A helper is spare if the others have so many seats for each that the crowd needs. Its views must all move, and
/// that saves only a mirror.
const ROOMY: f32 = 3.0;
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

/// How much more than its seats a decider can bear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slack {
    /// It stands in for a slow server, and has run out of time.
    None,
    Usual,
    /// Its machine has cores beyond those that its seats stand for.
    SpareCores,
}

/// The counts that one plan is made from.
pub(crate) struct Census<'a> {
    pub region: RegionId,
    pub decider: ServerId,
    pub slack: Slack,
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
        let demand = self.trend.demand(now, census.taken(), census.account(decider).all);
        let demand = demand.max(SEATS_FOR_A_FAN * booked as f32);
        helpers.extend(census.recruits(&helpers, demand));

        let spare = census.spare(&helpers, demand);
        self.roomy_since = (!spare.is_empty()).then(|| self.roomy_since.unwrap_or(now));
        if self.roomy_since.take_if(|since| now - *since >= timing::HELPER_CALM).is_some() {
            helpers.retain(|it| !spare.contains(it));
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
        Account::of(server, &self.heard[&server], self.region)
    }

    /// By the crowd's views on all servers, of which some may be leaving the team.
    pub fn taken(&self) -> Taken {
        let parts = || self.heard.values().filter_map(|it| it.part_of(self.region));
        // In a large cluster, most servers' counts are too old to show that they are filling too.
        let recent = || self.heard.iter().filter(|(_, said)| !said.is_old);
        let others: f32 = recent().map(|(it, _)| self.account(*it).other_views).sum();
        let elsewhere = others / recent().count() as f32;
        // A line at one member says only that its machine is slow. At one that has room but for its logins, it will soon end.
        let has_a_line = |it: &&Presence| it.part_of(self.region).is_some_and(|it| it.queueing > 0);
        let stuck = self.heard.values().filter(has_a_line).filter(|it| it.steady_room <= Room(0));
        let is_general = 2 * stuck.count() >= parts().count();
        let queueing = parts().filter(|_| is_general).map(|it| it.queueing as f32).sum();
        let all: f32 = parts().map(|it| it.seats.count()).sum();
        let each = all / parts().map(|it| it.views as f32).sum::<f32>().max(1.0);
        let avatars = parts().filter_map(|it| it.avatars).max();
        let beside = self.account(self.decider).other_views;
        Taken { all, each, avatars, queueing, elsewhere, beside }
    }

    /// A helper will have about the decider's mirror, whether or not it has loaded that yet.
    fn joined(&self, server: ServerId) -> Account {
        let (account, mirror) = (self.account(server), self.heard[&self.decider].occupancy.mirror);
        Account { mirror: account.mirror.max(mirror.count()), ..account }
    }

    fn offer(&self, server: ServerId) -> f32 {
        let account = self.joined(server);
        let has_no_slack = server == self.decider && self.slack == Slack::None;
        if has_no_slack { account.free() } else { account.offer() }
    }

    fn supply(&self, helpers: &[ServerId]) -> f32 {
        helpers.iter().chain([&self.decider]).map(|it| self.offer(*it)).sum()
    }

    /// The best outsiders, as many as it takes to meet the `demand`.
    fn recruits(&self, helpers: &[ServerId], demand: f32) -> Vec<ServerId> {
        let (mut supply, seats) = (self.supply(helpers), self.account(self.decider).all);
        let least_lack = match (helpers, self.slack) {
            ([], Slack::None) => 0.0,
            ([], Slack::SpareCores) => LEAST_LACK_WITH_SPARE_CORES,
            _ => LEAST_LACK,
        };
        if demand <= supply + (least_lack * seats).max(LEAST_STEP * supply) {
            return Vec::new();
        }
        // In a city that is short of cores every server is full, and one more mirror would relieve none.
        let is_fit = |&server: &ServerId| {
            let Account { all, other_views, .. } = self.account(server);
            server != self.decider
                && !helpers.contains(&server)
                && self.is_healthy(server)
                // It would be sent no views, and yet count as supply.
                && self.heard[&server].load < Load::BEHIND
                && (other_views < (1.0 - LEAST_FREE) * all || demand > CROWD_OVER_OWN * other_views)
        };
        let mut outsiders = Vec::from_iter(self.heard.keys().copied().filter(is_fit));
        outsiders.sort_by_cached_key(|&it| {
            // Deciders that choose at the same moment should choose different servers.
            let lot = (u64::from(self.region.0) << 32 | u64::from(it.0))
                .wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let said = &self.heard[&it];
            // An empty server may be one that keeps losing its CPU, and every decider would choose that.
            let is_short_of_time = said.load >= Load::FULL || said.is_starved;
            (
                is_short_of_time,
                said.helping.len(),
                Reverse((8.0 * self.offer(it) / seats) as u32),
                lot,
            )
        });
        let mut team =
            Vec::from_iter(helpers.iter().chain([&self.decider]).map(|it| self.joined(*it)));
        let is_needed = |&it: &ServerId| {
            // One that is fuller than the team will be gets none of the crowd, and its own viewers would pay for the mirror.
            let is_needed =
                supply < demand && self.joined(it).fullness() < seats::level(&team, demand);
            if is_needed {
                supply += self.offer(it);
                team.push(self.joined(it));
            }
            is_needed
        };
        outsiders.into_iter().filter(is_needed).collect()
    }

    /// Those of the `helpers` that the team could do without. The smallest go first, and all do if the decider has room.
    fn spare(&self, helpers: &[ServerId], demand: f32) -> Vec<ServerId> {
        let (mut smallest_first, mut supply) = (helpers.to_vec(), self.supply(helpers));
        if demand <= self.offer(self.decider) {
            return smallest_first;
        }
        smallest_first.sort_by(|one, other| self.offer(*one).total_cmp(&self.offer(*other)));
        let is_spare = |it: &ServerId| {
            supply -= self.offer(*it);
            supply >= ROOMY * demand
        };
        smallest_first.into_iter().take_while(is_spare).collect()
    }
}
