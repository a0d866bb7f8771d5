//! What the planner promises, on any land and after any history.

use std::collections::{BTreeMap, BTreeSet};

use meridian_placement::{Member, Servers, Site, Standing, are_followers_shared, plan, standbys};
use meridian_world::{Land, ServerId};
use proptest::prelude::*;

struct Cluster {
    land: Land,
    /// Each server's domain, and whether it is available.
    servers: Vec<(String, bool)>,
    loads: Vec<u64>,
    placement: Vec<Servers>,
}

impl Cluster {
    fn new([columns, rows]: [u32; 2], domains: impl IntoIterator<Item = usize>) -> Self {
        let land = Land { columns, rows, region_side_mm: 256_000 };
        let servers = domains.into_iter().map(|domain| (domain.to_string(), true)).collect();
        let loads = vec![1; land.region_count()];
        let mut cluster = Self { land, servers, loads, placement: Vec::new() };
        cluster.replan();
        cluster
    }

    /// Plans again, and returns how many regions changed owner.
    fn replan(&mut self) -> usize {
        let sites: Vec<_> = (0..)
            .zip(&self.servers)
            .map(|(id, (domain, up))| Site { id: ServerId(id), domain, is_available: *up })
            .collect();
        let new = plan(self.land, &sites, &self.loads, &self.placement);
        let moved = new.iter().zip(&self.placement).filter(|(new, old)| new[0] != old[0]).count();
        self.placement = new;
        moved
    }

    fn join(&mut self) -> usize {
        self.servers.push((self.servers.len().to_string(), true));
        self.replan()
    }

    fn lose(&mut self, server: usize) -> usize {
        self.servers[server].1 = false;
        self.replan()
    }

    fn copies_made_by(&mut self, change: impl FnOnce(&mut Self) -> usize) -> usize {
        let before = self.placement.clone();
        change(self);
        let made =
            |(new, old): (&Servers, &Servers)| new.iter().filter(|it| !old.contains(it)).count();
        self.placement.iter().zip(&before).map(made).sum()
    }

    /// The gap between the available servers with the most and the fewest copies of these ranks.
    fn spread(&self, ranks: usize) -> usize {
        let held = |id| {
            let holds = |servers: &&Servers| servers.iter().take(ranks).any(|s| s.0 == id);
            self.placement.iter().filter(holds).count()
        };
        let counts: Vec<_> = (0..)
            .zip(&self.servers)
            .filter(|(_, server)| server.1)
            .map(|(id, _)| held(id))
            .collect();
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    /// How many sides of regions lie between two owners.
    fn border(&self) -> usize {
        let (columns, regions) = (self.land.columns as usize, self.placement.len());
        let across = (0..regions).filter(|r| (r + 1) % columns != 0).map(|r| (r, r + 1));
        let down = (columns..regions).map(|r| (r - columns, r));
        across.chain(down).filter(|&(a, b)| self.placement[a][0] != self.placement[b][0]).count()
    }

    fn check(&self) {
        let available: BTreeSet<_> = self.servers.iter().filter(|s| s.1).map(|s| &s.0).collect();
        for servers in &self.placement {
            let sites = || servers.iter().map(|id| &self.servers[id.0 as usize]);
            assert_eq!(sites().map(|site| &site.0).collect::<BTreeSet<_>>().len(), servers.len());
            assert_eq!(sites().take_while(|site| site.1).count(), available.len().min(3));
        }
        assert!(self.spread(1) <= 1, "owners are uneven");
        assert!(available.len() < 3 || are_followers_shared(&self.placement));
        for (servers, standby) in self.placement.iter().zip(self.standbys()) {
            let standby = standby.map(|id| &self.servers[id.0 as usize]);
            let domain = &self.servers[servers[0].0 as usize].0;
            assert_eq!(standby.is_some_and(|it| it.1 && it.0 != *domain), available.len() > 1);
        }
    }

    fn standbys(&self) -> Vec<Option<ServerId>> {
        let member = |(domain, is_up): &(String, bool)| Member {
            peer_address: String::new(),
            client_url: String::new(),
            domain: domain.clone(),
            standing: if *is_up { Standing::Serving } else { Standing::Draining },
        };
        let members = (0..).map(ServerId).zip(self.servers.iter().map(member)).collect();
        standbys(self.land, &members, &self.placement)
    }

    /// For each server, how many others share a region with it as its owner or its follower.
    fn partners(&self) -> Vec<usize> {
        let mut partners = vec![BTreeSet::new(); self.servers.len()];
        for servers in &self.placement {
            for follower in &servers[1..] {
                partners[servers[0].0 as usize].insert(*follower);
                partners[follower.0 as usize].insert(servers[0]);
            }
        }
        partners.iter().map(BTreeSet::len).collect()
    }
}

proptest! {
    #[test]
    fn owners_are_even_and_copies_apart_after_any_history(
        shape in [1u32..14, 1u32..14],
        domains in prop::collection::vec(0usize..6, 1..20),
        flips in prop::collection::vec(any::<prop::sample::Index>(), 0..8),
    ) {
        let mut cluster = Cluster::new(shape, domains);
        cluster.check();
        for flip in flips {
            flip.get_mut(&mut cluster.servers).1 ^= true;
            if cluster.servers.iter().any(|server| server.1) {
                cluster.replan();
                cluster.check();
            }
        }
    }
}

#[test]
fn blocks_are_square_where_they_can_be() {
    assert_eq!(Cluster::new([4, 4], 0..4).border(), 2 * 4);
    assert_eq!(Cluster::new([32, 32], 0..256).border(), 2 * 15 * 32);
    assert_eq!(Cluster::new([2, 40], 0..5).border(), 4 * 2);
}

#[test]
fn a_dead_servers_viewers_scatter_and_its_followers_share_its_regions() {
    for (shape, servers, standbys) in [([4, 4], 4, 3), ([8, 8], 16, 3), ([32, 32], 256, 3)] {
        let cluster = Cluster::new(shape, 0..servers);
        let mut standbys_of = BTreeMap::<_, BTreeSet<_>>::new();
        let mut heirs_of = standbys_of.clone();
        for (servers, standby) in cluster.placement.iter().zip(cluster.standbys()) {
            standbys_of.entry(servers[0]).or_default().insert(standby.unwrap());
            heirs_of.entry(servers[0]).or_default().insert(servers[1]);
        }
        assert!(heirs_of.values().all(|found| found.len() == 2), "{heirs_of:?}");
        assert!(standbys_of.values().all(|found| found.len() >= standbys), "{standbys_of:?}");
        assert!(cluster.spread(3) <= 1);
    }
}

#[test]
fn a_server_has_two_partners_however_many_regions_it_owns() {
    for (side, servers, domains) in [(8, 16, 16), (16, 64, 64), (32, 18, 3), (32, 256, 8)] {
        let partners = Cluster::new([side, side], (0..servers).map(|it| it % domains)).partners();
        assert!(partners.iter().all(|&it| it == 2), "{partners:?}");
    }
}

#[test]
fn a_plan_is_left_alone_until_something_changes() {
    let mut cluster = Cluster::new([9, 7], (0..13).map(|it| it % 4));
    cluster.lose(5);
    let before = cluster.placement.clone();
    cluster.replan();
    assert_eq!(cluster.placement, before);
}

#[test]
fn one_server_of_many_comes_and_goes_with_few_moves() {
    let mut cluster = Cluster::new([32, 32], 0..256);
    assert_eq!(cluster.replan(), 0);
    assert_eq!(cluster.lose(100), 4);
    assert_eq!(cluster.join(), 4);
    assert_eq!(cluster.join(), 3);
    assert!(cluster.spread(3) <= 1);
}

/// The first plan knows no loads, so by any later one the blocks are uneven.
#[test]
fn nor_does_it_set_off_other_moves_where_the_loads_are_uneven() {
    for (side, servers) in [(8, 16), (16, 64), (32, 256)] {
        for lost in (0..servers).step_by(servers / 8 + 1) {
            let mut cluster = Cluster::new([side, side], 0..servers);
            (0..).zip(&mut cluster.loads).for_each(|(at, load)| *load = 10 + at * at % 41);
            let after_loss = cluster.copies_made_by(|it| it.lose(lost));
            let after_join = cluster.copies_made_by(Cluster::join);
            println!("{servers} servers, {lost} lost: {after_loss} copies, and then {after_join}");
            assert!(after_loss < 5 * 12 && after_join < 8 * 12, "each server has 12 copies");
        }
    }
}

#[test]
fn a_lost_servers_copies_stay_until_there_is_somewhere_to_put_them() {
    let mut cluster = Cluster::new([4, 4], 0..3);
    cluster.lose(0);
    assert!(cluster.placement.iter().all(|servers| servers[2] == ServerId(0)));
    cluster.join();
    assert!(cluster.placement.iter().all(|servers| !servers.contains(&ServerId(0))));
}

#[test]
fn a_crowded_region_gets_a_server_to_itself() {
    let mut cluster = Cluster::new([4, 4], 0..4);
    cluster.loads[5] = 50;
    cluster.replan();
    let owner = cluster.placement[5][0];
    assert_eq!(cluster.placement.iter().filter(|servers| servers[0] == owner).count(), 1);
    assert_eq!(cluster.replan(), 0);
}

/// Prints the figures in `journal/placement.md`, given `--nocapture`.
#[test]
fn blocks_stay_compact_as_a_cluster_grows() {
    for (side, from, to) in [(4, 4, 8), (8, 8, 16), (32, 16, 32), (32, 240, 256)] {
        let mut cluster = Cluster::new([side, side], 0..from);
        let moves: usize = (from..to).map(|_| cluster.join()).sum();
        let (grown, fresh) = (cluster.border(), Cluster::new([side, side], 0..to).border());
        println!("side {side}, {from} to {to}: {moves} moves, border {grown}, afresh {fresh}");
        assert!(2 * grown <= 3 * fresh);
    }
}
