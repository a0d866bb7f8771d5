//! For each region, the servers that have offered to compute its views.

use std::cmp::Reverse;

use meridian_mesh::Presence;
use meridian_placement::Map;
use meridian_world::{RegionId, ServerId};
use smallvec::SmallVec;

pub(crate) struct Routes {
    /// The server that gets the region's viewers, unless they are a crowd.
    chosen: Vec<Option<ServerId>>,
    /// Every server that lists the region, helpers included.
    offers: Vec<SmallVec<[ServerId; 2]>>,
}

impl Routes {
    /// Chooses the healthiest, then one that is ready, and then the earliest in the map.
    pub fn new<'a>(map: &Map, servers: impl Iterator<Item = (ServerId, &'a Presence)>) -> Self {
        let count = map.world.land.region_count();
        let (mut best, mut offers) = (vec![None; count], vec![SmallVec::new(); count]);
        for (server, said) in servers {
            for (regions, is_ready) in [(&said.ready, true), (&said.loading, false)] {
                for &region in regions {
                    let rank = map.servers_of(region).iter().rev().position(|&it| it == server);
                    let offer = Some((said.health, is_ready, rank, Reverse(server)));
                    best[region.index()] = offer.max(best[region.index()]);
                    offers[region.index()].push(server);
                }
            }
            said.helping.iter().for_each(|region| offers[region.index()].push(server));
        }
        let chosen = best.into_iter().map(|offer| offer.map(|(.., Reverse(server))| server));
        Self { chosen: chosen.collect(), offers }
    }

    pub fn chosen(&self) -> &[Option<ServerId>] {
        &self.chosen
    }

    pub fn is_offered_by(&self, server: ServerId, region: RegionId) -> bool {
        self.offers[region.index()].contains(&server)
    }
}
