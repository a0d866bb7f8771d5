//! Which servers help with each crowded region.
//!
//! One server decides for each region: its usual server. It adds helpers when the team as a whole has
//! no room, and lets some go when it has had little to do for a while. It lists the
//! helpers in its heartbeats, and every other server follows the last list that it heard. So while
//! the decider is silent nothing changes, and its successor starts from the same list.

#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeMap};

use meridian_mesh::{Health, Load, Presence};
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
            let own_share = own.get(&region).copied().unwrap_or_default();
            let decider = Part::new(&heard[&me], own_share);
            let part_of = |helper: &ServerId| match heard[helper].help_with(region) {
                Some(share) => Part::new(&heard[helper], share),
                None => Part { room: HELPERS_ROOM.into(), work: 0 },
            };
            let team = helpers.iter().map(part_of).fold(decider, Part::and);
            let spare = team.spare(helpers.iter().map(|it| (*it, part_of(it))).collect());
            let new = self.recruit(region, team.room, (me, &helpers), heard);
            let retired =
                if self.has_been_calm(now, region, !spare.is_empty()) { spare } else { Vec::new() };
            self.counters.added += new.len() as u64;
            self.counters.retired += retired.len() as u64;
            helpers.retain(|it| !retired.contains(it));
            helpers.extend(new);
            if !helpers.is_empty() {
                // A standby lists itself, so that it keeps its views when the primary is back.
                helpers.push(me);
                self.helpers.insert(region, helpers);
            }
        }
    }

    /// The best outsiders, as many as a team of this server and its helpers needs if it has this `room`.
    fn recruit(
        &self,
        region: RegionId,
        room: i32,
        (me, helpers): (ServerId, &[ServerId]),
        heard: &Heard,
    ) -> Vec<ServerId> {
        // A helper must mirror the whole region, which isn't worth it for less than half of its room.
        let wanted = (i32::from(HELPERS_ROOM / 2) - room) / i32::from(HELPERS_ROOM);
        let Ok(wanted @ 1..) = usize::try_from(wanted) else { return Vec::new() };
        // In a rush every front is busy with relaying, so it may be enough to be better off than the team.
        let mean = room / (1 + helpers.len() as i32);
        let least = (mean + 3 * i32::from(NOISE)).min(NOISE.into());
        let is_fit = |(server, said): &(&ServerId, &Presence)| {
            let has_room = i32::from(said.room.0) > least && said.load < Load::FULL;
            **server != me
                && !helpers.contains(server)
                && is_healthy(said)
                && has_room
                && !said.is_starved
        };
        let mut fit = Vec::from_iter(heard.iter().filter(is_fit));
        fit.sort_by_cached_key(|&(&server, said)| {
            // Deciders that choose at the same moment should choose different servers.
            let lot = (u64::from(region.0) << 32 | u64::from(server.0))
                .wrapping_mul(0x9E37_79B9_7F4A_7C15);
            (self.helped_by(server).count(), Reverse(said.room.0 / (2 * NOISE)), lot)
        });
        fit.into_iter().take(wanted).map(|(server, _)| *server).collect()
    }

    /// Whether a team has had helpers to spare for long enough. If so, the wait begins again.
    fn has_been_calm(&mut self, now: Moment, region: RegionId, has_spare: bool) -> bool {
        let since = self.spare_since.remove(&region).unwrap_or(now);
        let is_waiting = has_spare && now - since < timing::HELPER_CALM;
        self.spare_since.extend(is_waiting.then_some((region, since)));
        has_spare && !is_waiting
    }
}

fn is_healthy(said: &Presence) -> bool {
    said.health == Health::Healthy
}

/// What some of a team's members add up to, in percent of one server's time.
#[derive(Clone, Copy)]
struct Part {
    room: i32,
    /// What the region's views take.
    work: i32,
}

impl Part {
    /// A member may be busy for other reasons, so it asks the others for no more than half of its `share`.
    fn new(said: &Presence, share: Load) -> Self {
        let work = i32::from(share.0);
        let least = if said.is_starved { 0 } else { -work / 2 };
        Self { room: i32::from(said.room.0).max(least), work }
    }

    fn and(self, other: Self) -> Self {
        Self { room: self.room + other.room, work: self.work + other.work }
    }

    /// Those of a team's `helpers` that it could do without. The slowest go first.
    fn spare(self, mut helpers: Vec<(ServerId, Part)>) -> Vec<ServerId> {
        helpers.sort_by_key(|(_, part)| part.room);
        // Moving views is work too, so a team shrinks only while its members have little to do.
        let needed = (self.work / i32::from(HELPERS_ROOM / 2)).saturating_sub(1).max(0);
        helpers.truncate(helpers.len().saturating_sub(needed as usize));
        let mut room = self.room;
        let has_room_without = |(_, part): &(ServerId, Part)| {
            // Sending the frames takes about twice as long as writing them.
            room -= part.room + 2 * part.work;
            room > 2 * i32::from(NOISE)
        };
        helpers.into_iter().take_while(has_room_without).map(|(server, _)| server).collect()
    }
}
