//! Which servers help with each crowded region.
//!
//! One server decides for each region: its usual server. It adds helpers when the team as a whole has
//! no room, and lets one go when the others have had room for its viewers for a while. It lists the
//! helpers in its heartbeats, and every other server follows the last list that it heard. So while
//! the decider is silent nothing changes, and its successor starts from the same list.

#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeMap};

use meridian_mesh::{Health, Load, Presence, Room};
use meridian_world::{Moment, RegionId, ServerId, timing};

use crate::{
    busy::{HELPERS_ROOM, NOISE},
    routes::Heard,
};

/// What a server has decided about crowds.
#[derive(Clone, Copy, Debug, Default)]
pub struct TeamCounters {
    /// Helpers that it added to a team.
    pub added: u64,
    /// Helpers that it let go, since they were no longer needed.
    pub retired: u64,
}

#[derive(Default)]
pub(crate) struct Teams {
    helpers: BTreeMap<RegionId, Vec<ServerId>>,
    /// For each team that this server decides on and that has a helper to spare, since when.
    spare_since: BTreeMap<RegionId, Moment>,
    pub counters: TeamCounters,
}

impl Teams {
    /// Each crowded region, with its helpers.
    pub fn iter(&self) -> impl Iterator<Item = (RegionId, &[ServerId])> {
        self.helpers.iter().map(|(region, helpers)| (*region, &helpers[..]))
    }

    /// The regions that `server` is to help with.
    pub fn helped_by(&self, server: ServerId) -> impl Iterator<Item = RegionId> {
        self.iter().filter(move |(_, helpers)| helpers.contains(&server)).map(|(region, _)| region)
    }

    /// Takes over the lists of the other deciders. `usual` has each region's usual server.
    pub fn follow(&mut self, me: ServerId, usual: &[Option<ServerId>], heard: &Heard) {
        // One that has only just started may not know its team yet, and learns it from the helpers.
        let decider = |region: RegionId| {
            usual[region.index()].filter(|it| heard[it].health == Health::Healthy)
        };
        self.helpers.retain(|&region, _| decider(region).is_none_or(|it| it == me));
        for (&server, said) in heard.iter().filter(|(server, _)| **server != me) {
            for (region, helpers) in &said.teams {
                if decider(*region).is_none_or(|it| it == server) {
                    self.helpers.entry(*region).or_insert_with(|| helpers.clone());
                }
            }
        }
    }

    /// Decides on the teams of the regions whose usual server this is. `own` has the share of this
    /// server's time that each region's viewers take.
    pub fn decide(
        &mut self,
        now: Moment,
        me: ServerId,
        usual: &[Option<ServerId>],
        own: &BTreeMap<RegionId, Load>,
        heard: &Heard,
    ) {
        let is_mine = |region: &RegionId| usual[region.index()] == Some(me);
        self.spare_since.retain(|region, _| is_mine(region));
        // Only the heaviest region gets a new team. Once its viewers have gone, another is the heaviest.
        let heaviest = own.iter().max_by_key(|(_, share)| **share).map(|(region, _)| region);
        let mut regions = Vec::from_iter(self.helpers.keys().copied());
        regions.extend(heaviest.filter(|it| !self.helpers.contains_key(it)));
        for region in regions.into_iter().filter(is_mine) {
            let mut helpers = self.helpers.remove(&region).unwrap_or_default();
            helpers.retain(|it| *it != me && heard.get(it).is_some_and(is_healthy));
            let room_of = |helper: &ServerId| match heard[helper].help_with(region) {
                Some(share) => room_for_team(heard[helper].room, share),
                None => HELPERS_ROOM.into(),
            };
            let own_share = own.get(&region).copied().unwrap_or_default();
            let room = room_for_team(heard[&me].room, own_share)
                + helpers.iter().map(room_of).sum::<i32>();
            let share_of = |helper: &ServerId| {
                i32::from(heard[helper].help_with(region).unwrap_or_default().0)
            };
            let work = i32::from(own_share.0) + helpers.iter().map(share_of).sum::<i32>();
            // Moving views is work too, so a team shrinks only once its members have little to do.
            let is_idle = work < (1 + helpers.len() as i32) * i32::from(HELPERS_ROOM / 2);
            let spare = helpers.iter().copied().min_by_key(room_of).filter(|it| {
                // Sending the frames takes about twice as long as writing them.
                is_idle && room - room_of(it) > 2 * (share_of(it) + i32::from(NOISE))
            });
            // A helper must mirror the whole region, which isn't worth it for less than half of its room.
            let wanted = (i32::from(HELPERS_ROOM / 2) - room) / i32::from(HELPERS_ROOM);
            if let Ok(wanted @ 1..) = usize::try_from(wanted) {
                let outsiders = heard.iter().filter(|(it, _)| **it != me && !helpers.contains(it));
                // In a rush every front is busy with relaying, so it may be enough to be better off than the team.
                let mean = room / (1 + helpers.len() as i32);
                let least = (mean + 3 * i32::from(NOISE)).min(NOISE.into());
                let is_fit =
                    |said: &Presence| i32::from(said.room.0) > least && said.load < Load::FULL;
                let new = self.choose(
                    region,
                    outsiders.filter(|(_, it)| is_healthy(it) && is_fit(it)),
                    wanted,
                );
                self.counters.added += new.len() as u64;
                helpers.extend(new);
            }
            if let Some(retired) = self.retire(now, region, spare) {
                helpers.retain(|it| *it != retired);
            }
            if !helpers.is_empty() {
                // A standby lists itself, so that it keeps its views when the primary is back.
                helpers.push(me);
                self.helpers.insert(region, helpers);
            }
        }
    }

    /// The best so many of the `outsiders`, or all of them if there are fewer.
    fn choose<'a>(
        &self,
        region: RegionId,
        outsiders: impl Iterator<Item = (&'a ServerId, &'a Presence)>,
        count: usize,
    ) -> Vec<ServerId> {
        let mut fit = Vec::from_iter(outsiders);
        fit.sort_by_cached_key(|&(&server, said)| {
            // Deciders that choose at the same moment should choose different servers.
            let lot = (u64::from(region.0) << 32 | u64::from(server.0))
                .wrapping_mul(0x9E37_79B9_7F4A_7C15);
            (self.helped_by(server).count(), Reverse(said.room.0 / (2 * NOISE)), lot)
        });
        fit.into_iter().take(count).map(|(server, _)| *server).collect()
    }

    /// Returns the `spare` helper, once there has been one for long enough.
    fn retire(
        &mut self,
        now: Moment,
        region: RegionId,
        spare: Option<ServerId>,
    ) -> Option<ServerId> {
        let since = self.spare_since.remove(&region).unwrap_or(now);
        if spare.is_some() && now - since < timing::HELPER_CALM {
            self.spare_since.insert(region, since);
            return None;
        }
        spare.inspect(|_| self.counters.retired += 1)
    }
}

fn is_healthy(said: &Presence) -> bool {
    said.health == Health::Healthy
}

/// What a member adds to its team's room, given the `share` of its time that the region's views take.
/// It may be busy for other reasons, so it asks the others to take no more than half of that.
fn room_for_team(room: Room, share: Load) -> i32 {
    i32::from(room.0).max(-i32::from(share.0) / 2)
}
