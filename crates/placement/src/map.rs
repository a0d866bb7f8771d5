//! The directory's word on the cluster.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use meridian_world::{RegionId, ServerId, World};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Site, plan};

/// The servers of one region's replicas. The first should be its owner.
pub type Servers = SmallVec<[ServerId; 3]>;

/// What the cluster should look like.
///
/// A map is a wish, not a fact: each region's own log says where its replicas are. So a server
/// with an old map, or with no directory to ask, is slower to heal but never wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// Rises with every edit.
    pub revision: u64,
    /// Drawn at random when the world was created, to tell its disks and peers from any other's.
    pub cluster: u64,
    /// The world's config.
    pub world: World,
    /// Every server that belongs to the cluster, running or not.
    pub members: BTreeMap<ServerId, Member>,
    /// For each region in order, where its replicas belong.
    pub placement: Vec<Servers>,
    /// The very processes, by their random incarnation, that start the world with empty regions.
    /// Any later process with an empty disk has lost its data, and must not do so.
    pub founders: BTreeMap<ServerId, u64>,
}

/// One server, as the others know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// `host:port`, for other servers.
    pub peer_address: String,
    /// `ws://…` or `wss://…`, for clients.
    pub client_url: String,
    /// Servers that may fail together share a domain.
    pub domain: String,
    /// Whether it takes work.
    pub standing: Standing,
}

/// Whether a server takes work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It takes its share of regions and viewers.
    Serving,
    /// It is handing its regions and viewers to others.
    Draining,
}

impl Map {
    /// The first map of a new world, spread evenly over `members`.
    pub fn found(
        cluster: u64,
        world: World,
        members: BTreeMap<ServerId, Member>,
        founders: BTreeMap<ServerId, u64>,
    ) -> Self {
        let sites: Vec<_> = members
            .iter()
            .map(|(&id, member)| Site { id, domain: &member.domain, is_available: true })
            .collect();
        let placement = plan(world.land, &sites, &vec![1; world.land.region_count()], &[]);
        Self { revision: 1, cluster, world, members, placement, founders }
    }

    /// Where `region`'s replicas belong.
    pub fn servers_of(&self, region: RegionId) -> &[ServerId] {
        &self.placement[region.index()]
    }

    /// How the servers that are `is_among` some group compare with half of the cluster.
    ///
    /// Majorities are made of failure domains, however many servers each has. Servers that were
    /// drained or lost are no part of them.
    pub fn compare_to_half(&self, is_among: impl Fn(ServerId) -> bool) -> Ordering {
        let domains = |is_meant: &dyn Fn(ServerId) -> bool| {
            let serving = self.members.iter().filter(|(_, it)| it.standing == Standing::Serving);
            let meant = serving.filter(|(id, _)| is_meant(**id));
            meant.map(|(_, member)| &member.domain).collect::<BTreeSet<_>>().len()
        };
        (2 * domains(&is_among)).cmp(&domains(&|_| true))
    }

    /// The fewest copies that any region is meant to have.
    pub fn copies(&self) -> usize {
        self.placement.iter().map(Servers::len).min().unwrap_or(0)
    }
}
