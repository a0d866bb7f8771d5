//! Where a view belongs, as of the last heartbeat. Sessions and views both go by this, on their own threads.

use std::{cmp::Reverse, collections::BTreeMap};

use meridian_mesh::{Health, Presence};
use meridian_placement::Map;
use meridian_world::{Land, Place, RegionId, ServerId};
use smallvec::SmallVec;

use crate::{Margins, availability::is_leaving, crowd::Crowd, curve::Curve, teams::Teams};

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
    crowds: BTreeMap<RegionId, Crowd>,
    reachable: Vec<ServerId>,
    is_short: bool,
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
    /// One that is only leaving keeps a region until a healthy one is ready for it.
    pub(crate) fn new(me: ServerId, map: &Map, heard: &Heard, teams: &mut Teams) -> Self {
        let land = map.world.land;
        let count = land.region_count();
        let (mut best, mut offers) = (vec![None; count], vec![SmallVec::new(); count]);
        for (&server, said) in heard {
            let is_leaving = is_leaving(map, server, said);
            for (regions, is_ready) in [(&said.ready, true), (&said.loading, false)] {
                for &region in regions {
                    let rank =
                        map.viewer_servers_of(region).position(|it| it == server).map(Reverse);
                    let health = if is_leaving && is_ready { Health::Healthy } else { said.health };
                    let offer = Some((health, is_ready, said.health, rank, Reverse(server)));
                    best[region.index()] = offer.max(best[region.index()]);
                    offers[region.index()].push(server);
                }
            }
            said.helping.iter().for_each(|region| offers[region.index()].push(server));
        }
        let usual = Vec::from_iter(best.into_iter().map(|it| it.map(|(.., Reverse(id))| id)));
        teams.follow(me, &usual, heard);
        let crowd = |(region, helpers)| {
            let division = (Curve::through(&land, region), teams.division(region));
            Some((region, Crowd::new((region, usual[region.index()]), helpers, division, heard)?))
        };
        let crowds = teams.iter().filter_map(crowd).collect();
        let (margins, reachable) = (Margins::new(land), heard.keys().copied().collect());
        let is_short = heard.get(&me).is_some_and(|it| it.occupancy.is_short());
        Self { me, land, margins, usual, offers, crowds, reachable, is_short }
    }

    /// For each region, the usual server for its views.
    pub fn usual(&self) -> &[Option<ServerId>] {
        &self.usual
    }

    /// Where to open a view at `place`. Among a crowd's servers, `lot` helps to choose.
    pub fn server_for(&self, place: Place, lot: u64) -> Option<ServerId> {
        let region = self.land.region_at(place);
        match self.crowds.get(&region) {
            Some(crowd) => Some(crowd.server_for(place, lot)),
            None => self.usual[region.index()],
        }
    }

    /// Whether one of this server's views, at `place`, should stay.
    pub fn judge(&self, place: Place, lot: u64) -> Verdict {
        let is_mine = |&region: &RegionId| match self.crowds.get(&region) {
            Some(crowd) => crowd.has(self.me),
            None => self.usual[region.index()] == Some(self.me),
        };
        match self.margins.keeping(place).find(is_mine) {
            Some(region) => Verdict::Belongs(region),
            None => self.server_for(place, lot).map_or(Verdict::Nowhere, Verdict::Elsewhere),
        }
    }

    /// Whether a view at `place` could stay on this server, so that it leaves only for the sake of load.
    pub fn keeps(&self, place: Place) -> bool {
        matches!(self.judge(place, 0), Verdict::Belongs(_))
    }

    /// The crowd in `region`, if it has one.
    pub fn crowd(&self, region: RegionId) -> Option<&Crowd> {
        self.crowds.get(&region)
    }

    /// The region that has `place`.
    pub fn region_at(&self, place: Place) -> RegionId {
        self.land.region_at(place)
    }

    /// The server whose routes these are.
    pub fn me(&self) -> ServerId {
        self.me
    }

    /// Whether that server has run short of time, and has only the seats that it found then.
    pub fn is_short(&self) -> bool {
        self.is_short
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
