//! Where a view belongs, as of the last heartbeat. Sessions and views both go by this, on their own threads.

use std::{cmp::Reverse, collections::BTreeMap};

use meridian_mesh::{Health, Load, Presence, Room};
use meridian_placement::Map;
use meridian_world::{Land, Place, RegionId, ServerId};
use smallvec::SmallVec;

use crate::{
    Margins,
    busy::{HELPERS_ROOM, NOISE, TARGET},
    teams::Teams,
};

/// The weight of the member that has the most room. One that has a whole target's less has none.
const BEST_WEIGHT: u64 = (TARGET as u64).pow(2);

/// What each server that can be reached last said, this one included.
pub(crate) type Heard = BTreeMap<ServerId, Presence>;

/// For each region, the servers that compute its views.
#[derive(Debug)]
pub struct Routes {
    me: ServerId,
    land: Land,
    margins: Margins,
    /// The server that gets the region's viewers, unless they are a crowd.
    usual: Vec<Option<ServerId>>,
    /// Every server that lists the region, helpers included.
    offers: Vec<SmallVec<[ServerId; 2]>>,
    /// For each crowded region, its usual server and those of its helpers that are ready.
    crowds: BTreeMap<RegionId, Vec<Member>>,
    reachable: Vec<ServerId>,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    server: ServerId,
    room: Room,
    is_behind: bool,
    /// Its chance of being drawn for a view, against the others'.
    weight: u64,
}

/// Whether a view should stay on this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is here on account of this region.
    Belongs(RegionId),
    /// It should move to that server.
    Elsewhere(ServerId),
    /// No server offers its region, so it may as well stay while it can.
    Nowhere,
}

impl Routes {
    /// Those of a server that has heard from nobody yet.
    pub fn none(me: ServerId, map: &Map) -> Self {
        Self::new(me, map, &Heard::new(), &mut Teams::default())
    }

    /// Works out the routes from what was `heard`, and brings `teams` up to date with that too.
    ///
    /// A region's usual server is the healthiest, then one that is ready, and then the earliest in the map.
    pub(crate) fn new(me: ServerId, map: &Map, heard: &Heard, teams: &mut Teams) -> Self {
        let land = map.world.land;
        let count = land.region_count();
        let (mut best, mut offers) = (vec![None; count], vec![SmallVec::new(); count]);
        for (&server, said) in heard {
            for (regions, is_ready) in [(&said.ready, true), (&said.loading, false)] {
                for &region in regions {
                    let rank =
                        map.viewer_servers_of(region).position(|it| it == server).map(Reverse);
                    let offer = Some((said.health, is_ready, rank, Reverse(server)));
                    best[region.index()] = offer.max(best[region.index()]);
                    offers[region.index()].push(server);
                }
            }
            said.helping.iter().for_each(|(region, _)| offers[region.index()].push(server));
        }
        let usual = Vec::from_iter(best.into_iter().map(|it| it.map(|(.., Reverse(id))| id)));
        teams.follow(me, &usual, heard);
        let crowds = teams.iter().map(|(region, helpers)| {
            (region, members(region, usual[region.index()], helpers, heard))
        });
        let crowds = crowds.filter(|(_, members)| !members.is_empty()).collect();
        let (margins, reachable) = (Margins::new(land), heard.keys().copied().collect());
        Self { me, land, margins, usual, offers, crowds, reachable }
    }

    /// For each region, the usual server for its views.
    pub fn usual(&self) -> &[Option<ServerId>] {
        &self.usual
    }

    /// Where to open a view at `place`. Among a crowd's servers, `lot` helps to choose.
    pub fn server_for(&self, place: Place, lot: u64) -> Option<ServerId> {
        let region = self.land.region_at(place);
        let Some(members) = self.crowds.get(&region) else { return self.usual[region.index()] };
        // A view that runs beside its session saves the client a move of its connection.
        let is_drawn = |it: &Member| (lot >> 24) % BEST_WEIGHT < it.weight;
        Some(self.own_part(region).filter(is_drawn).unwrap_or_else(|| draw(members, lot)).server)
    }

    /// Whether one of this server's views, at `place`, should stay.
    pub fn judge(&self, place: Place, lot: u64) -> Verdict {
        let is_mine = |&region: &RegionId| match self.crowds.contains_key(&region) {
            true => self.own_part(region).is_some(),
            false => self.usual[region.index()] == Some(self.me),
        };
        match self.margins.keeping(place).find(is_mine) {
            Some(region) => Verdict::Belongs(region),
            None => self.server_for(place, lot).map_or(Verdict::Nowhere, Verdict::Elsewhere),
        }
    }

    /// Another of `region`'s servers, if `lot` finds one that has clearly more room than this one.
    ///
    /// When few have, few lots find one. So those few are not sent everybody's views at once.
    pub fn roomier(&self, region: RegionId, lot: u64) -> Option<ServerId> {
        let (own, other) = (self.own_part(region)?, draw(self.crowds.get(&region)?, lot));
        // Moving a view is work for both. If servers that have no room passed views among themselves,
        // that work would keep them full. So the less room the other has, the greater the gap must be.
        let least = own.room.0.max(own.room.0.max(-TARGET) / 2) + 2 * NOISE;
        (other.room.0 > least && !other.is_behind).then_some(other.server)
    }

    /// Another of `region`'s servers for a view that this one has had no time to begin, if this one is
    /// behind and `lot` finds one that is not.
    pub fn readier(&self, region: RegionId, lot: u64) -> Option<ServerId> {
        let (own, other) = (self.own_part(region)?, draw(self.crowds.get(&region)?, lot));
        (own.is_behind && !other.is_behind).then_some(other.server)
    }

    fn own_part(&self, region: RegionId) -> Option<Member> {
        self.crowds.get(&region)?.iter().copied().find(|it| it.server == self.me)
    }

    /// Whether `server` says that it mirrors all that is seen from `place`.
    pub fn covers(&self, server: ServerId, place: Place) -> bool {
        self.margins.covering(place).any(|region| self.offers[region.index()].contains(&server))
    }

    /// Whether `server` can be reached.
    pub fn reaches(&self, server: ServerId) -> bool {
        self.reachable.binary_search(&server).is_ok()
    }
}

/// Those of a crowded region's servers that can take views now.
fn members(
    region: RegionId,
    usual: Option<ServerId>,
    helpers: &[ServerId],
    heard: &Heard,
) -> Vec<Member> {
    let member = |server| {
        let said = heard.get(&server).filter(|it| it.health >= Health::OnProbation)?;
        let (room, is_behind) = (said.room, said.load >= Load::FULL || said.refuses_logins);
        let is_ready = Some(server) == usual || said.help_with(region).is_some();
        is_ready.then_some(Member { server, room, is_behind, weight: 0 })
    };
    let servers = helpers.iter().copied().filter(|&it| Some(it) != usual).chain(usual);
    let mut members = Vec::from_iter(servers.filter_map(member));
    // The usual server is also the owner, so it keeps its time for the changes that all the views wait for.
    // One that is behind would keep a view waiting, so it is the last resort.
    let offer = |it: &Member| {
        let reserve = i16::from(Some(it.server) == usual) * HELPERS_ROOM;
        if it.is_behind { i16::MIN } else { it.room.0.saturating_sub(reserve) }
    };
    let best = members.iter().map(offer).max().unwrap_or(0);
    for member in &mut members {
        let closeness = TARGET - best.saturating_sub(offer(member)).min(TARGET);
        member.weight = (closeness as u64).pow(2);
    }
    members
}

/// One of the members, by `lot`. All servers choose from the same old news, so always choosing the
/// roomiest would swamp it.
fn draw(members: &[Member], lot: u64) -> Member {
    let (drawn, mut sum) = (lot % members.iter().map(|it| it.weight).sum::<u64>(), 0);
    let is_drawn = |it: &&Member| {
        sum += it.weight;
        drawn < sum
    };
    *members.iter().find(is_drawn).expect("the weights add up to more than is drawn")
}
