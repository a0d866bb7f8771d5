//! The directory's word on the cluster.

use std::{cmp::Ordering, collections::BTreeMap};

use meridian_world::{RegionId, ServerId, World};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{History, Site, plan, standbys};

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
    /// For each region in order, the server that takes its viewers when its owner is gone.
    #[serde(default)]
    pub standbys: Vec<Option<ServerId>>,
    /// The very processes, by their random incarnation, that start the world with empty regions.
    /// Any later process with an empty disk has lost its data, and must not do so.
    pub founders: BTreeMap<ServerId, u64>,
    /// The data folder that each server runs on, as far as is known.
    #[serde(default)]
    pub folders: BTreeMap<ServerId, DataFolder>,
    /// The cluster's identity, and its forced recoveries.
    #[serde(default)]
    pub history: History,
    /// Whether the directory of the server that holds this map stands behind it.
    #[serde(default)]
    pub contact: Contact,
    /// While some regions have yet to get the copies that are planned, how many all of them have reached.
    #[serde(default)]
    pub copies_so_far: Option<usize>,
    /// How many viewers an operator expects in some regions. Their teams are kept ready for so many.
    #[serde(default)]
    pub bookings: BTreeMap<RegionId, u32>,
}

/// What one process has heard from its directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Contact {
    /// The directory lists it.
    #[default]
    Confirmed,
    /// The directory has listed it, but is now down or has lost its ledger.
    Lost,
    /// Nothing yet, so it goes by its data folder, which may be of any age.
    Unanswered,
    /// Only that the directory is empty. It goes by its data folder too.
    Empty,
}

impl Contact {
    /// Whether the directory has ever listed this process.
    pub fn was_confirmed(self) -> bool {
        matches!(self, Self::Confirmed | Self::Lost)
    }
}

/// Tells a server's data folder from those that had its name before, or have it afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFolder {
    /// Drawn at random when the folder was empty.
    pub id: u64,
    /// Higher for each successor, and at least the revision at which it was given the name.
    pub since: u64,
}

/// One server, as the others know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// `host:port`, for other servers.
    pub peer_address: String,
    /// `ws://…` or `wss://…`, for clients. Empty if its last one may lead to another cluster.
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
    /// Others have its regions and viewers until it is back. It keeps its copies, and their votes.
    Restarting,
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
        let standbys = standbys(world.land, &members, &placement);
        let (folders, history, contact) = Default::default();
        Self {
            revision: 1,
            cluster,
            world,
            members,
            placement,
            standbys,
            founders,
            folders,
            history,
            contact,
            copies_so_far: None,
            bookings: BTreeMap::new(),
        }
    }

    /// Where `region`'s replicas belong.
    pub fn servers_of(&self, region: RegionId) -> &[ServerId] {
        &self.placement[region.index()]
    }

    /// The servers that may serve `region`'s viewers, in order: its owner, its standby, and its followers.
    pub fn viewer_servers_of(&self, region: RegionId) -> impl Iterator<Item = ServerId> {
        let mut servers = self.servers_of(region).iter().copied();
        let (owner, standby) =
            (servers.next(), self.standbys.get(region.index()).copied().flatten());
        let standby = standby.filter(|&it| Some(it) != owner);
        owner.into_iter().chain(standby).chain(servers.filter(move |&it| Some(it) != standby))
    }

    /// How the servers that are `is_among` some group compare with half of the cluster.
    ///
    /// Each failure domain has an equal weight, which its servers share. So the loss of one large domain
    /// leaves a majority, and the two sides of a split never both have one. Servers that were drained
    /// or lost have no weight.
    pub fn compare_to_half(&self, is_among: impl Fn(ServerId) -> bool) -> Ordering {
        /// Every number up to 16 divides it, so most shares are exact. The others are rounded down.
        const WEIGHT: u64 = 720_720;
        let mut domains = BTreeMap::<&str, (u64, u64)>::new();
        for (&id, member) in self.members.iter().filter(|(_, it)| it.standing == Standing::Serving)
        {
            let (among, all) = domains.entry(&member.domain).or_default();
            (*among, *all) = (*among + u64::from(is_among(id)), *all + 1);
        }
        let weight = domains.values().map(|(among, all)| WEIGHT * among / all).sum::<u64>();
        (2 * weight).cmp(&(WEIGHT * domains.len() as u64))
    }

    /// The copies that every region has reached, and that an acknowledgement so stands for.
    pub fn copies(&self) -> usize {
        self.planned_copies().min(self.copies_so_far.unwrap_or(usize::MAX))
    }

    /// The fewest copies that any region is meant to have.
    pub fn planned_copies(&self) -> usize {
        self.placement.iter().map(Servers::len).min().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The servers are in these domains, and those with the given ids are on one side of a split.
    fn sides(domains: &str, side: &[u32]) -> [Ordering; 2] {
        let member = |domain: char| Member {
            peer_address: String::new(),
            client_url: String::new(),
            domain: domain.into(),
            standing: Standing::Serving,
        };
        let members = (0..).map(ServerId).zip(domains.chars().map(member)).collect();
        let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
        let map = Map::found(7, World::from_toml(world).unwrap(), members, BTreeMap::new());
        [true, false].map(|is_in| map.compare_to_half(|id| side.contains(&id.0) == is_in))
    }

    #[test]
    fn only_one_side_of_a_split_is_a_majority_though_both_have_servers_in_most_domains() {
        assert_eq!(sides("aaabbbccc", &[0, 3]), [Ordering::Less, Ordering::Greater]);
    }

    #[test]
    fn a_large_domain_counts_for_no_more_than_a_small_one() {
        assert_eq!(sides("aaaaabc", &[5, 6]), [Ordering::Greater, Ordering::Less]);
        assert_eq!(sides("aaabb", &[3, 4]), [Ordering::Equal; 2]);
    }
}
