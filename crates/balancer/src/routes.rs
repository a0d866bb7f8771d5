//! Where a view belongs, as of the last heartbeat. Sessions and views both go by this, on their own threads.

use std::{cmp::Reverse, collections::BTreeMap};

use meridian_mesh::{Health, Load, Presence, Room};
use meridian_placement::Map;
use meridian_world::{Land, Place, RegionId, ServerId};
use smallvec::SmallVec;

use crate::{
    Margins,
    busy::{HELPERS_ROOM, NOISE},
    teams::Teams,
};

/// Every viewer of a region waits for its owner's commits. So once so many servers share its viewers,
/// the owner's machine is left to its host.
const SERVERS_OF_A_CROWD: usize = 4;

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
    /// For each crowded region, its usual server and those of its helpers that are ready, less its owner.
    crowds: BTreeMap<RegionId, Vec<Member>>,
    reachable: Vec<ServerId>,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    server: ServerId,
    room: Room,
    is_behind: bool,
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
        Self::new(me, map, &Heard::new(), &[], &mut Teams::default())
    }

    /// Works out the routes from what was `heard`, and brings `teams` up to date with that too.
    ///
    /// A region's usual server is the healthiest, then one that is ready, and then the earliest in the map.
    pub(crate) fn new(
        me: ServerId,
        map: &Map,
        heard: &Heard,
        owners: &[Option<ServerId>],
        teams: &mut Teams,
    ) -> Self {
        let land = map.world.land;
        let count = land.region_count();
        let (mut best, mut offers) = (vec![None; count], vec![SmallVec::new(); count]);
        for (&server, said) in heard {
            for (regions, is_ready) in [(&said.ready, true), (&said.loading, false)] {
                for &region in regions {
                    let rank = map.servers_of(region).iter().rev().position(|&it| it == server);
                    let offer = Some((said.health, is_ready, rank, Reverse(server)));
                    best[region.index()] = offer.max(best[region.index()]);
                    offers[region.index()].push(server);
                }
            }
            said.helping.iter().for_each(|(region, _)| offers[region.index()].push(server));
        }
        let usual = Vec::from_iter(best.into_iter().map(|it| it.map(|(.., Reverse(id))| id)));
        teams.follow(me, &usual, heard);
        let members = |region: RegionId, helpers: &[ServerId]| {
            let usual = usual[region.index()];
            let servers = helpers.iter().copied().filter(|&it| Some(it) != usual).chain(usual);
            let member = |server| {
                let said = heard.get(&server).filter(|it| it.health >= Health::OnProbation)?;
                let (room, is_behind) = (said.room, said.load >= Load::FULL || said.refuses_logins);
                let is_ready = Some(server) == usual || said.help_with(region).is_some();
                is_ready.then_some(Member { server, room, is_behind })
            };
            let mut members = Vec::from_iter(servers.filter_map(member));
            if members.len() >= SERVERS_OF_A_CROWD {
                members.retain(|it| owners.get(region.index()) != Some(&Some(it.server)));
            }
            members
        };
        let crowds = teams.iter().map(|(region, helpers)| (region, members(region, helpers)));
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
        let here = self.own_part(region).filter(|it| it.room > Room(0));
        Some(here.unwrap_or_else(|| draw(members, lot)).server)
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
        // that work would keep them full. So only one that is behind settles for a little less.
        let least = if own.is_behind { -HELPERS_ROOM / 2 } else { NOISE };
        let least = least.max(own.room.0.saturating_add(3 * NOISE));
        (other.room.0 > least && !other.is_behind).then_some(other.server)
    }

    /// Whether this server still offers the crowded region at `place`, but is to take none of its views.
    pub fn is_spared(&self, place: Place) -> bool {
        let region = self.land.region_at(place);
        self.crowds.contains_key(&region)
            && self.own_part(region).is_none()
            && self.offers[region.index()].contains(&self.me)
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

/// The roomier of two members that are drawn by `lot`. All servers choose from the same old news, so
/// always choosing the roomiest would swamp it.
fn draw(members: &[Member], lot: u64) -> Member {
    let count = members.len() as u64;
    let [one, other] = [lot, lot / count].map(|lot| members[(lot % count) as usize]);
    if other.room > one.room { other } else { one }
}
