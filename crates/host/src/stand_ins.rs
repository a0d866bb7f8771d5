//! Where a region's copies go for a while, if most of its servers are slow, or if one's disk or network is.
//!
//! Every commit of such a region waits for a slow server, even after that has given away all its
//! other work. So slow servers make way for healthy ones, until those are a majority. Each host works
//! this out from heartbeats, and each leader acts on its own host's word, as it would on the map's.
//!
//! A server that sheds its copies makes way even if it is the only slow one (see `verdict.rs`).

use std::collections::BTreeSet;

use meridian_mesh::Health;
use meridian_placement::{Map, Servers, Standing};
use meridian_world::{RegionId, ServerId};

/// How each server last said that it was. A slow one is often out of touch, and is still slow then.
#[derive(Default)]
pub(crate) struct StandIns {
    slow: BTreeSet<ServerId>,
    /// Those that have been slow since none was. A copy that comes back is work for its server, so
    /// it doesn't come back to a slow one just because another has recovered.
    lately_slow: BTreeSet<ServerId>,
    healthy: BTreeSet<ServerId>,
    /// The slow ones that shed their copies.
    shedding: BTreeSet<ServerId>,
}

impl StandIns {
    /// Takes the health of this server and of those in reach, and which of them say that they
    /// are `shedding` their copies. Returns whether a placement may have changed.
    pub fn review(
        &mut self,
        me: ServerId,
        heard: &[(ServerId, Health)],
        shedding: &[ServerId],
    ) -> bool {
        let before = (self.slow.clone(), self.healthy.clone(), self.shedding.clone());
        // A slow server loses touch with the others through no fault of theirs.
        if !heard.contains(&(me, Health::Slow)) {
            self.healthy.retain(|server| heard.iter().any(|(it, _)| it == server));
        }
        // Servers that recover together get their copies back in one move, and not by way of new stand-ins.
        let is_another_returning =
            self.slow.iter().any(|&it| heard.contains(&(it, Health::OnProbation)));
        for &(server, health) in heard {
            if health == Health::Slow {
                self.healthy.remove(&server);
                self.slow.insert(server);
            } else if health == Health::Healthy
                && !(is_another_returning && self.slow.contains(&server))
            {
                self.slow.remove(&server);
                self.healthy.insert(server);
            }
        }
        let were_several = self.lately_slow.len() > 1;
        self.lately_slow.retain(|_| !self.slow.is_empty());
        self.lately_slow.extend(&self.slow);
        let has_just_spoken = |server: &ServerId| heard.contains(&(*server, Health::Slow));
        self.shedding.retain(|server| self.slow.contains(server) && !has_just_spoken(server));
        self.shedding.extend(shedding.iter().filter(|server| self.slow.contains(server)));
        let has_stand_ins = were_several || self.lately_slow.len() > 1 || !self.shedding.is_empty();
        before.2 != self.shedding
            || (has_stand_ins && (&before.0, &before.1) != (&self.slow, &self.healthy))
    }

    /// A slow server that has left the cluster will never say that it has recovered.
    pub fn forget_unlisted(&mut self, map: &Map) {
        for servers in [&mut self.slow, &mut self.lately_slow, &mut self.shedding] {
            servers.retain(|server| map.members.contains_key(server));
        }
    }

    /// The slow servers, but for those that are `excepted`, if there are enough to be some region's majority.
    pub fn slow_together_but_for(&self, excepted: &[ServerId]) -> Vec<ServerId> {
        let slow = Vec::from_iter(self.slow.iter().copied().filter(|it| !excepted.contains(it)));
        if slow.len() > 1 { slow } else { Vec::new() }
    }

    /// Whether the slow servers wait only for their disks or networks, which less work would make no quicker.
    pub fn do_all_shed_copies(&self) -> bool {
        self.slow == self.shedding
    }

    /// The map's placement, unless most of that is slow or a server in it sheds its copies. Then the slow servers
    /// that stay come last.
    pub fn placement(&self, map: &Map, region: RegionId) -> Servers {
        let mut servers = Servers::from(map.servers_of(region));
        let slow_count =
            |servers: &Servers| servers.iter().filter(|it| self.lately_slow.contains(it)).count();
        // With only two copies, every commit would still need the slow one that stays.
        let leavers =
            |servers: &Servers| if slow_count(servers) > 1 { &self.slow } else { &self.shedding };
        while servers.len() > 2
            && let Some((at, stand_in)) = self.next_swap(map, region, &servers, leavers(&servers))
        {
            servers.remove(at);
            servers.push(stand_in);
            servers.sort_by_key(|server| self.slow.contains(server));
        }
        servers
    }

    /// The last of the `leavers` that a healthy one can replace with no two copies in one domain.
    fn next_swap(
        &self,
        map: &Map,
        region: RegionId,
        servers: &Servers,
        leavers: &BTreeSet<ServerId>,
    ) -> Option<(usize, ServerId)> {
        // Each region's search begins at another member, which spreads the work.
        let members = map.members.iter().cycle().skip(region.index() % map.members.len());
        let candidates = members
            .take(map.members.len())
            .filter(|(id, it)| self.healthy.contains(id) && it.standing == Standing::Serving);
        (0..servers.len()).rev().filter(|at| leavers.contains(&servers[*at])).find_map(|at| {
            let staying = || servers.iter().filter(|it| **it != servers[at]);
            let is_taken = |domain| {
                staying().any(|it| map.members.get(it).map(|it| &it.domain) == Some(domain))
            };
            let (&stand_in, _) =
                candidates.clone().find(|(_, member)| !is_taken(&member.domain))?;
            Some((at, stand_in))
        })
    }
}

#[cfg(test)]
mod tests {
    use meridian_placement::Member;
    use meridian_world::World;

    use super::*;

    /// Where a region of servers 0, 1 and 2 goes, after each of `stages` in turn. Each letter is a
    /// server's domain, in capitals if it is slow. The disks of those from `X` on crawl.
    fn check(stages: &str, expected: [u32; 3]) {
        let servers = stages.split(' ').next().unwrap();
        let member = |letter: char| Member {
            peer_address: String::new(),
            client_url: String::new(),
            domain: letter.to_ascii_lowercase().into(),
            standing: Standing::Serving,
        };
        let ids = || (0..).map(ServerId);
        let world = "name = ''\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
        let members = ids().zip(servers.chars().map(member)).collect();
        let map = Map::found(1, World::from_toml(world).unwrap(), members, Default::default());
        let mut map = Map { placement: vec![ids().take(3).collect()], ..map };
        let health =
            |letter: char| if letter.is_uppercase() { Health::Slow } else { Health::Healthy };
        let mut stand_ins = StandIns::default();
        for stage in stages.split(' ') {
            map.members.retain(|id, _| (id.0 as usize) < stage.len());
            stand_ins.forget_unlisted(&map);
            let crawling = ids().zip(stage.chars()).filter(|(_, it)| ('X'..='Z').contains(it));
            let heard = Vec::from_iter(ids().zip(stage.chars().map(health)));
            stand_ins.review(ServerId(2), &heard, &Vec::from_iter(crawling.map(|(id, _)| id)));
        }
        assert_eq!(stand_ins.placement(&map, RegionId(0))[..], expected.map(ServerId), "{stages}");
    }

    #[test]
    fn slow_servers_make_way_only_while_they_are_a_majority_and_never_share_a_domain() {
        check("Abcd", [0, 1, 2]);
        check("AbcDe", [0, 1, 2]);
        check("ABc", [0, 1, 2]);
        check("ABcd", [2, 3, 0]);
        check("ABcc", [0, 1, 2]);
        check("ABca", [2, 3, 1]);
        check("ABCdef", [3, 4, 0]);
    }

    #[test]
    fn a_crawling_disk_makes_way_even_alone_but_only_for_a_healthy_server_of_a_free_domain() {
        check("Xbcd", [1, 2, 3]);
        check("Xbcx", [1, 2, 3]);
        check("XYcde", [2, 3, 4]);
        check("Xbc", [0, 1, 2]);
        check("Xbcb", [0, 1, 2]);
        check("XbcD", [0, 1, 2]);
        check("Xbcd xbcd", [0, 1, 2]);
    }

    #[test]
    fn a_slow_server_that_was_removed_makes_no_later_one_give_way() {
        check("abcdE abcd Abcd abcd aBcd", [0, 1, 2]);
    }

    #[test]
    fn a_copy_comes_back_only_to_a_server_that_has_recovered() {
        check("ABcd aBcd", [0, 2, 3]);
        check("ABcd Abcd", [1, 2, 3]);
        check("ABcd aBcd abcd", [0, 1, 2]);
        check("ABcd abcd Abcd", [0, 1, 2]);
    }
}
