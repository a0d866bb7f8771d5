//! Stories of a cluster's life, in virtual time, with servers that do at once what the map says.

use meridian_placement::{Map, Standing};
use meridian_world::{RegionId, World};

use super::*;
use crate::{Health, Owned, Profile};

pub(crate) fn town() -> World {
    World::from_toml("name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02")
        .unwrap()
}

pub(crate) fn profile(server: usize) -> Profile {
    let name = format!("s{server}");
    Profile {
        peer_address: format!("{name}:1"),
        client_url: format!("ws://{name}:2"),
        admin_url: format!("http://{name}:3"),
        domain: name.clone(),
        kernel: None,
        name,
    }
}

struct Cluster {
    now: Moment,
    coordinator: Coordinator,
    ledger: Ledger,
    reports: Vec<(Report, Revision)>,
    stopped: Vec<usize>,
    loads: [u64; 16],
    seats: [u32; 4],
    voters_of_last_region: usize,
}

impl Cluster {
    fn new(servers: usize) -> Self {
        let founders: Vec<_> = (0..servers).map(|n| Report::new(profile(n), n as u64)).collect();
        let mut cluster = Self {
            now: Moment::default(),
            coordinator: Coordinator::default(),
            ledger: Ledger::found(7, town(), &founders),
            reports: founders.into_iter().map(|report| (report, Revision(1))).collect(),
            stopped: Vec::new(),
            loads: [5000; 16],
            seats: [0; 4],
            voters_of_last_region: 3,
        };
        assert_eq!(cluster.run(5), 0);
        cluster
    }

    /// Lets time pass, and returns how often the ledger was edited.
    fn run(&mut self, seconds: u64) -> u64 {
        let before = self.ledger.revision;
        for _ in 0..2 * seconds {
            self.now = self.now + Duration::from_millis(500);
            let map = self.ledger.map();
            let running =
                self.reports.iter_mut().enumerate().filter(|(n, _)| !self.stopped.contains(n));
            for (server, (report, revision)) in running {
                let owned = (0..16).map(RegionId).filter_map(|region| {
                    let mut voters = Servers::from(map.servers_of(region));
                    if region == RegionId(15) {
                        voters.truncate(self.voters_of_last_region);
                    }
                    let load = Some(self.loads[region.index()]);
                    (voters[0].0 as usize == server).then_some(Owned {
                        region,
                        load,
                        voters,
                        ..Owned::default()
                    })
                });
                let is_ready = map.members.contains_key(&ServerId(server as u32));
                let seats = self.seats.get(server).copied().unwrap_or(0);
                report.health =
                    Health { is_ready, seats, owned: owned.collect(), ..Health::default() };
                revision.0 += 1;
            }
            if let Some(next) = self.coordinator.review(self.now, &self.ledger, &self.reports) {
                self.ledger = next;
            }
        }
        self.ledger.revision - before
    }

    fn start(&mut self, server: usize) {
        self.reports.push((Report::new(profile(server), 99), Revision(1)));
    }

    /// How many regions `server` owns, and how many it holds a copy of.
    fn share(&self, server: u32) -> (usize, usize) {
        let Map { placement, .. } = self.ledger.map();
        let ranks = || placement.iter().filter_map(|s| s.iter().position(|id| id.0 == server));
        (ranks().filter(|&rank| rank == 0).count(), ranks().count())
    }
}

#[test]
fn servers_that_join_together_get_their_shares_in_two_edits() {
    let mut cluster = Cluster::new(4);
    (4..8).for_each(|server| cluster.start(server));
    assert_eq!(cluster.run(600), 2);
    assert!((0..8).all(|server| cluster.share(server) == (2, 6)));
}

#[test]
fn followers_that_an_older_release_spread_are_gathered_once_all_is_well_and_no_owner_changes() {
    let mut cluster = Cluster::new(8);
    let mut stored = serde_json::to_value(&cluster.ledger).unwrap();
    let owners = |ledger: &Ledger| Vec::from_iter(ledger.plan().iter().map(|it| it[0].0));
    let before = owners(&cluster.ledger);
    let spread =
        before.iter().zip(0..).map(|(it, n)| [0, 1 + n % 3, 4 + n % 3].map(|k| (it + k) % 8));
    stored["plan"] = serde_json::json!(Vec::from_iter(spread));
    cluster.stopped.push(2);
    cluster.run(5);
    cluster.ledger = serde_json::from_value(stored).unwrap();
    assert_eq!(cluster.run(15), 0);
    cluster.stopped.clear();
    assert_eq!(cluster.run(600), 1);
    assert!(meridian_placement::are_followers_shared(cluster.ledger.plan()));
    assert_eq!(owners(&cluster.ledger), before);
}

#[test]
fn a_crash_and_a_quick_restart_edit_nothing() {
    let mut cluster = Cluster::new(4);
    cluster.stopped.push(2);
    assert_eq!(cluster.run(25), 0);
    cluster.stopped.clear();
    assert_eq!(cluster.run(60), 0);
}

#[test]
fn a_lost_server_is_replaced_and_gets_a_share_if_it_returns() {
    let mut cluster = Cluster::new(4);
    cluster.stopped.push(2);
    assert_eq!((cluster.run(35), cluster.share(2)), (1, (0, 0)));
    cluster.stopped.clear();
    cluster.run(5);
    assert_eq!(cluster.share(2), (4, 12));
}

#[test]
fn changes_of_coordinator_do_not_put_a_rebuild_off() {
    let mut cluster = Cluster::new(4);
    cluster.stopped.push(2);
    for _ in 0..4 {
        cluster.run(9);
        cluster.coordinator =
            Coordinator::succeeding(cluster.coordinator.silences(), Restarts::default());
    }
    assert_eq!(cluster.share(2), (0, 0));
}

#[test]
fn a_server_that_is_asked_to_stop_lends_its_regions_and_keeps_its_copies() {
    let mut cluster = Cluster::new(4);
    let before = cluster.ledger.map().placement;
    cluster.reports[1].0.is_leaving = true;
    cluster.run(2);
    assert_eq!(cluster.share(1), (0, 12));
    assert_eq!(cluster.ledger.map().members[&ServerId(1)].standing, Standing::Restarting);
    cluster.reports[1].0.is_leaving = false;
    cluster.run(2);
    assert_eq!(cluster.ledger.map().placement, before);
}

#[test]
fn a_drained_server_is_emptied_and_then_forgotten_with_its_id() {
    let mut cluster = Cluster::new(4);
    cluster.ledger.drain("s3").unwrap();
    cluster.run(60);
    assert_eq!((cluster.share(3), cluster.ledger.listings.len()), ((0, 0), 4));
    assert!(cluster.ledger.drain("2").unwrap_err().to_string().contains("add a server first"));
    cluster.stopped.push(3);
    cluster.run(35);
    assert_eq!(cluster.ledger.id_of("s3"), None);
    assert_eq!(cluster.coordinator.litter(cluster.now, &cluster.ledger).len(), 1);
    cluster.start(4);
    cluster.run(2);
    assert_eq!(cluster.ledger.id_of("s4"), Some(ServerId(4)));
}

#[test]
fn silence_counts_for_nothing_while_the_directory_is_down_or_most_are_silent() {
    let mut cluster = Cluster::new(5);
    cluster.stopped.push(0);
    cluster.run(20);
    cluster.now = cluster.now + Duration::from_secs(100);
    assert_eq!(cluster.run(20), 0);
    cluster.stopped.extend([1, 2]);
    cluster.run(5);
    assert_eq!(cluster.run(100), 0);
}

#[test]
fn placement_follows_a_lasting_crowd_once_and_ignores_a_passing_one() {
    let mut cluster = Cluster::new(4);
    let block = [0, 1, 4, 5];
    for _ in 0..10 {
        block.iter().for_each(|&region| cluster.loads[region] = 50_000);
        assert_eq!(cluster.run(10), 0);
        cluster.loads = [5000; 16];
        assert_eq!(cluster.run(50), 0);
    }
    block.iter().for_each(|&region| cluster.loads[region] = 50_000);
    assert_eq!(cluster.run(3600), 1);
    let placement = cluster.ledger.map().placement;
    assert!(block.iter().any(|&region| placement[region][0] != placement[0][0]));
}

#[test]
fn only_a_busy_server_gives_up_regions() {
    let mut cluster = Cluster::new(4);
    let before = cluster.ledger.map().placement;
    let [busy, uneven] = [[0, 1, 4, 5], [10, 11, 14, 15]];
    uneven.iter().for_each(|&region| cluster.loads[region] = 35_000);
    assert_eq!(cluster.run(600), 0);
    busy.iter().for_each(|&region| cluster.loads[region] = 60_000);
    assert_eq!(cluster.run(600), 1);
    let after = cluster.ledger.map().placement;
    assert!((0..16).all(|region| after[region] == before[region] || busy.contains(&region)));
}

#[test]
fn a_server_keeps_what_it_has_the_seats_for_and_is_given_no_more_than_that() {
    let edits = [[4000; 4], [2000; 4], [2000, 4000, 4000, 4000]].map(|seats| {
        let mut cluster = Cluster::new(4);
        (cluster.seats, cluster.loads) = (seats, [30_000; 16]);
        [0, 1, 4, 5].into_iter().for_each(|region| cluster.loads[region] = 75_000);
        cluster.run(600)
    });
    assert_eq!(edits, [0, 0, 1]);
}

#[test]
fn a_growing_world_claims_only_the_copies_that_every_region_has_reached() {
    let mut cluster = Cluster::new(1);
    (1..3).for_each(|server| cluster.start(server));
    for voters in 1..=3 {
        cluster.voters_of_last_region = voters;
        cluster.run(60);
        assert!(cluster.ledger.plan().iter().all(|servers| servers.len() == 3));
        assert_eq!(cluster.ledger.map().copies(), voters);
    }
}

#[test]
fn so_does_a_world_that_was_recovered_from_one_copy() {
    let mut cluster = Cluster::new(3);
    cluster.ledger.record_recovery(&[], ServerId(0), 9);
    assert_eq!(cluster.ledger.map().copies(), 1);
    cluster.run(1);
    assert_eq!(cluster.ledger.map().copies(), 3);
}

#[test]
fn drains_that_together_would_cost_a_copy_are_refused_in_any_order() {
    let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 0.02";
    let founders = Vec::from_iter((0..5).map(|server| Report::new(profile(server), 0)));
    for first in 0..5 {
        let mut ledger =
            Ledger::found(7, meridian_world::World::from_toml(world).unwrap(), &founders);
        let outcomes = [0, 1, 2].map(|it| ledger.drain(&profile((first + it) % 5).name).is_ok());
        assert_eq!(outcomes, [true, true, false]);
    }
}

#[test]
fn a_newcomer_is_held_back_until_the_copies_of_a_stopped_server_are_rebuilt() {
    let mut cluster = Cluster::new(3);
    cluster.reports[0].0.is_leaving = true;
    cluster.start(3);
    cluster.run(10);
    assert_eq!(cluster.ledger.newcomers, [ServerId(3)].into());
    cluster.stopped.push(0);
    cluster.run(25);
    assert_eq!(cluster.ledger.newcomers, [ServerId(3)].into());
    cluster.run(10);
    assert_eq!((cluster.share(0).1, cluster.ledger.newcomers.len()), (0, 0));
}

#[test]
fn a_newcomer_is_not_held_back_once_no_other_server_takes_clients() {
    let mut cluster = Cluster::new(3);
    cluster.voters_of_last_region = 2;
    cluster.start(3);
    cluster.run(60);
    assert_eq!(cluster.ledger.newcomers, [ServerId(3)].into());
    cluster.stopped.extend(0..3);
    cluster.run(5);
    assert!(cluster.ledger.newcomers.is_empty());
}

#[test]
fn a_newcomer_takes_no_copy_from_a_live_server_while_a_stopped_one_still_counts() {
    for is_orderly in [true, false] {
        let mut cluster = Cluster::new(3);
        cluster.reports[0].0.is_leaving = is_orderly;
        cluster.run(1);
        cluster.stopped.push(0);
        cluster.run(5);
        cluster.start(3);
        for _ in 0..40 {
            cluster.run(1);
            assert_eq!([1, 2].map(|it| cluster.share(it).1), [16, 16]);
        }
        assert_eq!(cluster.share(3).1, 16);
    }
}
