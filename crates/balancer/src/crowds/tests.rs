//! Clusters of these rules alone, with no mirrors or sockets.

use std::{collections::BTreeSet, time::Duration};

use super::*;

const COMFORT: Work = 1000;

/// Servers, each the usual one for its own region, with viewers of one unit of work each.
struct Cluster {
    servers: Vec<Crowds>,
    said: Vec<Presence>,
    /// Each viewer's region and server.
    viewers: Vec<(RegionId, ServerId)>,
    now: Moment,
    moves: usize,
}

impl Cluster {
    fn new() -> Self {
        Self::of(8)
    }

    fn of(size: u32) -> Self {
        let servers = (0..size).map(|id| Crowds::new(ServerId(id), COMFORT)).collect();
        let (said, viewers) = (vec![Presence::default(); size as usize], Vec::new());
        let mut cluster = Self { servers, said, viewers, now: Moment(0), moves: 0 };
        (0..size).for_each(|region| cluster.arrive(region, 300));
        cluster
    }

    fn arrive(&mut self, region: u32, count: u64) {
        for lot in (1..=count).map(|n| n.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 8) {
            let helper = self.servers[region as usize].server_for(RegionId(region), lot);
            self.viewers.push((RegionId(region), helper.unwrap_or(ServerId(region))));
        }
    }

    fn run(&mut self, reviews: usize) {
        let usual: Vec<_> = (0..self.servers.len() as u32).map(ServerId).map(Some).collect();
        for _ in 0..reviews {
            self.now = self.now + Duration::from_millis(100);
            for (n, (region, server)) in self.viewers.iter_mut().enumerate() {
                let lot = (self.now.0 + n as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 8;
                let crowds = &mut self.servers[server.0 as usize];
                crowds.count(Some(*region), 1);
                let to = if server.0 == region.0 || crowds.is_helping(*region) {
                    crowds.shed_viewer(*region, 1, lot)
                } else {
                    crowds.server_for(*region, lot).or(Some(ServerId(region.0)))
                };
                self.moves += usize::from(to.is_some());
                *server = to.unwrap_or(*server);
            }
            for crowds in &mut self.servers {
                let peers = usual.iter().flatten().copied().zip(&self.said);
                let peers: Vec<_> = peers.filter(|(id, _)| *id != crowds.me).collect();
                crowds.review(self.now, (&peers, true), &usual, |_| true);
            }
            self.said = self.servers.iter().map(|crowds| crowds.presence()).collect();
        }
    }

    fn heaviest(&self) -> Work {
        self.said.iter().map(|said| said.work).max().unwrap()
    }
}

/// Crowds form over ten seconds. They must end up spread, stay put, and gather when they go.
fn check(crowds: &[(u32, u64)]) {
    let mut cluster = Cluster::new();
    for _ in 0..100 {
        crowds.iter().for_each(|&(region, size)| cluster.arrive(region, size / 100));
        cluster.run(1);
    }
    cluster.run(200);
    let mean = cluster.viewers.len() as Work / 8;
    assert!(cluster.heaviest() <= COMFORT.max(mean) * 3 / 2, "{:?}", cluster.said);
    assert!(cluster.moves < cluster.viewers.len(), "{} moves", cluster.moves);

    let moves = cluster.moves;
    cluster.run(600);
    assert_eq!(cluster.moves, moves, "a steady crowd keeps moving");

    let ordinary = cluster.viewers.drain(..8 * 300).collect();
    cluster.viewers = ordinary;
    cluster.run(400);
    assert!(cluster.said.iter().all(|said| said.helping.is_empty() && said.work == 300));
}

#[test]
fn a_server_with_too_many_writers_sheds_them_one_at_a_time() {
    let mut cluster = Cluster::new();
    cluster.servers[0].count(None, 3 * COMFORT);
    cluster.run(1);
    let (now, crowds) = (cluster.now, &mut cluster.servers[0]);
    assert_eq!(crowds.shed_writer(now, 3 * COMFORT, 5), None, "that would only move the problem");
    assert!(crowds.shed_writer(now, COMFORT / 2, 5).is_some_and(|to| to != ServerId(0)));
    assert_eq!(crowds.shed_writer(now, COMFORT / 2, 5), None);
}

#[test]
fn small_writers_go_quickly_only_from_a_server_far_above_the_mean() {
    let shed_in_700_ms = |others_load| {
        let (mut crowds, other) = (
            Crowds::new(ServerId(0), COMFORT),
            Presence { work: others_load, ..Presence::default() },
        );
        crowds.count(None, 100 * COMFORT);
        crowds.review(Moment(0), (&[(ServerId(1), &other)], true), &[], |_| true);
        (0..700).filter_map(|ms| crowds.shed_writer(Moment(ms * 1000), COMFORT, 5)).count()
    };
    assert_eq!((shed_in_700_ms(0), shed_in_700_ms(96 * COMFORT)), (25, 1));
}

#[test]
fn a_server_that_is_behind_is_neither_invited_nor_sent_anyone() {
    let (mut crowds, helping) = (Crowds::new(ServerId(0), COMFORT), vec![RegionId(0)]);
    let outsider = Presence { load: Load::BEHIND, ..Presence::default() };
    let helper = Presence { helping, ..outsider.clone() };
    crowds.count(Some(RegionId(0)), 9 * COMFORT);
    crowds.count(None, 9 * COMFORT);
    let peers = [(ServerId(1), &helper), (ServerId(2), &outsider)];
    crowds.review(Moment(0), (&peers, true), &[Some(ServerId(0))], |_| true);
    assert_eq!(crowds.presence().invitations, []);
    assert_eq!(crowds.shed_viewer(RegionId(0), 1, 5), None);
    assert_eq!(crowds.shed_writer(Moment(0), COMFORT, 5), None);
}

#[test]
fn help_that_is_on_its_way_counts() {
    let mut crowds = Crowds::new(ServerId(0), COMFORT);
    let (idle, preparing) = (Presence::default(), vec![RegionId(0)]);
    let coming = Presence { work: 300, preparing, ..Presence::default() };
    crowds.count(Some(RegionId(0)), 3 * COMFORT / 2);
    crowds.review(
        Moment(0),
        (&[(ServerId(1), &coming), (ServerId(2), &idle)], true),
        &[Some(ServerId(0))],
        |_| true,
    );
    assert_eq!(crowds.presence().invitations, []);
}

#[test]
fn a_server_that_is_heavy_for_one_team_sheds_nobody_within_another() {
    let (mut crowds, [crowded, quiet]) = (Crowds::new(ServerId(0), COMFORT), [0, 1].map(RegionId));
    let helper = |region, work| Presence { work, helping: vec![region], ..Presence::default() };
    let (equal, light) = (helper(crowded, 2900), helper(quiet, 300));
    crowds.count(Some(crowded), 2990);
    crowds.count(Some(quiet), 10);
    let peers = [(ServerId(1), &equal), (ServerId(2), &light)];
    crowds.review(Moment(0), (&peers, true), &[Some(ServerId(0)); 2], |_| true);
    assert_eq!(crowds.shed_viewer(crowded, 1, 5), None);
    assert_eq!(crowds.shed_viewer(quiet, 1, 5), Some(ServerId(2)));
}

#[test]
fn crowds_spread_stay_put_and_gather_again() {
    check(&[(3, 1500)]);
    check(&[(3, 4000)]);
    check(&[(3, 20_000)]);
    check(&[(0, 5000), (1, 5000), (2, 5000), (3, 5000)]);
    check(&[(0, 12_000), (5, 3000), (7, 800)]);
}

#[test]
fn a_member_that_has_lost_most_of_its_share_is_filled_again() {
    let mut cluster = Cluster::new();
    cluster.arrive(0, 20_000);
    cluster.run(300);
    let mut nth = 0;
    cluster.viewers.retain(|&(region, server)| {
        nth += 1;
        (region, server) != (RegionId(0), ServerId(5)) || nth % 3 == 0
    });
    cluster.run(1000);
    let mean = cluster.viewers.len() as Work / 8;
    assert!(cluster.said[5].work >= percent(80, mean), "{:?}", cluster.said);
}

#[test]
fn a_team_grows_past_sixteen_only_for_a_crowd_that_needs_it_and_then_stays_put() {
    for (fans, sizes) in [(16_000, 16..=20), (48_000, 21..=48)] {
        let mut cluster = Cluster::of(64);
        cluster.arrive(0, fans);
        cluster.run(600);
        cluster.moves = 0;
        cluster.run(300);
        let crowd = cluster.viewers.iter().filter(|(region, _)| *region == RegionId(0));
        let team = BTreeSet::from_iter(crowd.map(|(_, server)| *server));
        assert!(sizes.contains(&team.len()), "{fans} have {}", team.len());
        assert_eq!(cluster.moves, 0);
    }
}

#[test]
fn an_idle_server_among_many_busy_ones_helps_with_only_a_few_regions() {
    let mut cluster = Cluster::of(32);
    (0..10).for_each(|region| cluster.arrive(region, 1200));
    for _ in 0..100 {
        cluster.run(1);
        assert!(cluster.servers.iter().all(|it| it.helped_regions().count() <= MAX_HELPED_REGIONS));
    }
    assert!(cluster.heaviest() <= percent(SHED_ABOVE_TEAM, COMFORT), "{}", cluster.heaviest());
}
