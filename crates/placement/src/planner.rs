//! Decides where every region's replicas belong.

use meridian_world::{HashMap, Land, ServerId};

use crate::{Servers, blocks::Blocks, followers::Followers};

/// How many copies a region has, given as many failure domains. With fewer it has one in each.
pub const COPIES: usize = 3;

/// A server, as far as the planner cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site<'a> {
    /// Which server.
    pub id: ServerId,
    /// Its failure domain.
    pub domain: &'a str,
    /// False for one that is lost or retiring: it keeps only the copies that can go nowhere else.
    pub is_available: bool,
}

/// Places every region, moving little from `previous`, which is empty for a new world.
///
/// Each server owns a compact block, and the blocks' `loads` are even. No two copies share a
/// domain. The regions of one block have the same followers.
pub fn plan(land: Land, sites: &[Site], loads: &[u64], previous: &[Servers]) -> Vec<Servers> {
    assert_eq!(loads.len(), land.region_count());
    let is_there = |id: &ServerId| sites.iter().any(|site| site.id == *id && site.is_available);
    let orphans = (0..previous.len()).filter(|&it| !previous[it].first().is_some_and(is_there));
    let orphans = Vec::from_iter(orphans);
    place(land, sites, previous, |servers, held| {
        Some(Blocks::choose(land, loads, servers, held, &orphans))
    })
}

/// Gives the regions of each owner the same followers, and moves no region to another owner.
///
/// It changes nothing if some region has no copy on an available server.
pub fn share_followers(land: Land, sites: &[Site], previous: &[Servers]) -> Vec<Servers> {
    let loads = vec![1; land.region_count()];
    place(land, sites, previous, |servers, held| {
        let owners: Option<Vec<_>> = held.iter().map(|it| it.first().copied()).collect();
        Some(Blocks::with_owners(land, &loads, servers, &owners?))
    })
}

/// Whether all regions that have one owner have the same followers.
pub fn are_followers_shared(placement: &[Servers]) -> bool {
    let mut first_of = HashMap::default();
    placement.iter().all(|servers| {
        let first = *first_of.entry(servers.first()).or_insert(servers);
        first.len() == servers.len() && servers.iter().all(|it| first.contains(it))
    })
}

/// `cut` makes the blocks, from the number of available servers and the copies that those hold.
fn place<'a>(
    land: Land,
    sites: &[Site],
    previous: &[Servers],
    cut: impl FnOnce(usize, &[Vec<usize>]) -> Option<Blocks<'a>>,
) -> Vec<Servers> {
    let available: Vec<Site> = sites.iter().copied().filter(|site| site.is_available).collect();
    if available.is_empty() {
        return previous.to_vec();
    }
    // From here on a server is its position in `available`.
    let position = |id: &ServerId| available.iter().position(|site| site.id == *id);
    let mut held: Vec<Vec<usize>> =
        previous.iter().map(|servers| servers.iter().filter_map(position).collect()).collect();
    held.resize(land.region_count(), Vec::new());

    let Some(blocks) = cut(available.len(), &held) else { return previous.to_vec() };
    let mut placement = Followers::place(&blocks, &available, &held);
    for (servers, before) in placement.iter_mut().zip(previous) {
        keep_irreplaceable(servers, before, sites);
    }
    placement
}

/// A copy on a server that may yet return is better than no copy.
fn keep_irreplaceable(servers: &mut Servers, before: &Servers, sites: &[Site]) {
    let domain = |id: ServerId| sites.iter().find(|site| site.id == id).map(|site| site.domain);
    for &old in before {
        if servers.len() < COPIES
            && domain(old).is_some()
            && servers.iter().all(|&kept| domain(kept) != domain(old))
        {
            servers.push(old);
        }
    }
}
