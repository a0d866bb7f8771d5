//! Which server takes a region's viewers when its owner is gone.
//!
//! A view needs a mirror and no copy, so a standby need not be a follower. Standbys are near, since
//! they mirror a part of the region already. A block has several, so that a dead server's viewers scatter.

use std::collections::BTreeMap;

use meridian_world::{Land, ServerId};

use crate::{Member, Servers, Standing, blocks::Blocks};

/// How many standbys share a block, where there are as many.
const STANDBYS: usize = 4;

/// For each region, a serving member in another domain than its owner's, if there is one.
pub fn standbys(
    land: Land,
    members: &BTreeMap<ServerId, Member>,
    placement: &[Servers],
) -> Vec<Option<ServerId>> {
    let members = Vec::from_iter(members);
    let position = |id: &ServerId| members.binary_search_by_key(&id, |(id, _)| id).ok();
    let owners = placement.iter().map(|servers| position(servers.first()?));
    let Some(owners) = owners.collect::<Option<Vec<_>>>() else { return Vec::new() };
    let loads = vec![1; owners.len()];
    let blocks = Blocks::with_owners(land, &loads, members.len(), &owners);
    let nearest = |owner: usize| {
        let is_apart = |&server: &usize| {
            let member = members[server].1;
            member.standing == Standing::Serving && member.domain != members[owner].1.domain
        };
        // Servers with no block are all equally near. Each owner begins with the next after itself.
        let others = (owner..members.len()).chain(0..owner).filter(is_apart).enumerate();
        let mut others = Vec::from_iter(others.map(|(turn, it)| (blocks.gap(owner, it), turn, it)));
        if others.len() > STANDBYS {
            others.select_nth_unstable(STANDBYS);
            others.truncate(STANDBYS);
        }
        others.sort_unstable();
        Vec::from_iter(others.into_iter().map(|(.., server)| (server, 0)))
    };
    // For each owner, its standbys, and how many of its regions each has been given.
    let mut shares = BTreeMap::new();
    let choose = |(region, &owner): (usize, &usize)| {
        let shares = shares.entry(owner).or_insert_with(|| nearest(owner));
        let portion = (blocks.size(owner) / shares.len().max(1)).max(1);
        let (standby, taken) = shares
            .iter_mut()
            .min_by_key(|(server, taken)| (*taken / portion, blocks.distance(region, *server)))?;
        *taken += 1;
        Some(*members[*standby].0)
    };
    owners.iter().enumerate().map(choose).collect()
}
