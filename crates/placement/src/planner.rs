//! Decides where every region's replicas belong.

use meridian_world::{Land, ServerId};

use crate::{Servers, blocks::Blocks, copies::Copies};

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
/// domain. The regions of one block have different servers in second place, so that a dead
/// server's work scatters.
pub fn plan(land: Land, sites: &[Site], loads: &[u64], previous: &[Servers]) -> Vec<Servers> {
    assert_eq!(loads.len(), land.region_count());
    let available: Vec<Site> = sites.iter().copied().filter(|site| site.is_available).collect();
    if available.is_empty() {
        return previous.to_vec();
    }
    // From here on a server is its position in `available`.
    let position = |id: &ServerId| available.iter().position(|site| site.id == *id);
    let mut held: Vec<Vec<usize>> =
        previous.iter().map(|servers| servers.iter().filter_map(position).collect()).collect();
    held.resize(loads.len(), Vec::new());

    let blocks = Blocks::choose(land, loads, available.len(), &held);
    let mut placement = Copies::place(&blocks, &available, &held);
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
