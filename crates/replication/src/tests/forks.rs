//! Whole sites are restored from backups, go on, and meet servers that weren't restored.
//!
//! Nothing can keep such logs from forking. But no copy may then be taken for a match, overwritten
//! or dismissed by the other side, and the fork must be reported. The other random faults show that
//! none is reported while only one disk lies.
//! `SEEDS=5000..9000 cargo test -p meridian-replication restored_sites` runs other seeds.

use std::collections::BTreeMap;

use meridian_world::RegionId;
use rand::{RngExt, seq::IndexedRandom};

use super::{
    cluster::{Cluster, IN_PARTS, USUAL, ids},
    faults::{Trial, check_seeds, wait_at_random},
    seats::stop_in_order,
    tree::Tree,
};
use crate::MemoryDisk;

const ROUNDS: usize = 8;
const FAULTS_A_ROUND: usize = 8;
/// Seeds outside the usual range that have failed before.
const REGRESSIONS: &[u64] = &[5694];

fn disks(cluster: &Cluster) -> Vec<MemoryDisk> {
    cluster.servers.iter().map(|server| server.disk.clone()).collect()
}

fn is_fork_reported(cluster: &Cluster) -> bool {
    cluster.processes().any(|process| process.replicas.fork().is_some())
}

/// Whether two running servers have forked copies of the first region.
fn has_fork(cluster: &Cluster) -> bool {
    let states = || cluster.processes().filter_map(|it| it.states.get(&RegionId(0)));
    let tree = cluster.tree.as_ref().unwrap();
    states().any(|one| states().any(|other| tree.have_forked(*one, *other)))
}

/// Servers 0 to 2 are backed up, the region moves to `later`, and the world restarts `restarts`
/// times. Then the three are restored, and go on alone.
fn restored_after(later: &[usize], restarts: usize, restored_for_ms: u64) -> Cluster {
    let mut cluster = Cluster::found(1, 6, &[&[0, 1, 2]], USUAL);
    cluster.tree = Some(Tree::default());
    cluster.run(2_000);
    let backups = disks(&cluster);
    move_to(&mut cluster, later);
    for _ in 0..restarts {
        (0..6).for_each(|server| cluster.restart(server));
        cluster.run(4_000);
    }
    cluster.run(3_000);
    (0..6).for_each(|server| cluster.kill(server));

    cluster.placement = vec![ids(&[0, 1, 2])];
    (0..3).zip(backups).for_each(|(server, disk)| cluster.restart_with(server, disk));
    cluster.run(restored_for_ms);
    assert!(cluster.is_settled());
    cluster
}

fn move_to(cluster: &mut Cluster, servers: &[usize]) {
    cluster.placement = vec![ids(servers)];
    (0..6).for_each(|server| cluster.tell_placement(server));
    cluster.run(8_000);
}

#[test]
fn a_later_server_keeps_its_copy_and_gets_no_vote_in_a_restored_site() {
    for (later, restarts) in
        [&[0, 1, 3], &[3, 4, 5]].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        // The restored log is the shorter, or the longer and compacted far beyond the fork.
        for (restored_for_ms, placement) in [(3_000, later), (40_000, later), (40_000, &[0, 1, 2])]
        {
            let mut cluster = restored_after(later, restarts, restored_for_ms);
            (3..6).for_each(|server| cluster.start(server));
            move_to(&mut cluster, placement);
            assert!(is_fork_reported(&cluster) && has_fork(&cluster));
            assert!((0..3).all(|server| {
                cluster.status(server, 0).is_none_or(|it| !it.voters.contains(&ids(&[3])[0]))
            }));
        }
    }
}

/// Puts back all the disks from one moment, or most of them, or some from other moments too.
fn restore(cluster: &mut Cluster, backups: &[Vec<MemoryDisk>]) {
    let site = backups.choose(&mut cluster.rng).unwrap();
    let share = *[0.3, 0.7, 1.0].choose(&mut cluster.rng).unwrap();
    for server in 0..cluster.servers.len() {
        let rng = &mut cluster.rng;
        let site = if rng.random_bool(0.8) { site } else { backups.choose(rng).unwrap() };
        if rng.random_bool(share) {
            cluster.restart_with(server, site[server].clone());
        }
    }
}

fn run(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial::new(seed, if seed.is_multiple_of(8) { IN_PARTS } else { USUAL });
    trial.cluster.tree = Some(Tree::default());
    let mut backups = Vec::new();
    for round in 0..ROUNDS {
        for _ in 0..FAULTS_A_ROUND {
            wait_at_random(&mut trial.cluster);
            trial.inject();
            backups.push(disks(&trial.cluster));
        }
        trial.move_region();
        trial.heal();
        wait_at_random(&mut trial.cluster);
        if round > 0 {
            restore(&mut trial.cluster, &backups);
        }
    }
    trial.cluster.run(10_000);
    let has_fork = has_fork(&trial.cluster);
    assert!(!has_fork || is_fork_reported(&trial.cluster), "a fork went unreported");
    [("runs that ended in a fork", has_fork.into())].into()
}

#[test]
fn restored_sites_harm_no_copy_that_has_forked_from_theirs() {
    check_seeds(REGRESSIONS, run);
}

/// The same, but the directory is backed up and restored too, with the seats that it then has.
fn run_with_seats(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial::new(seed, USUAL);
    trial.cluster.tree = Some(Tree::default());
    let (mut backups, count) = (Vec::new(), trial.cluster.servers.len());
    for _ in 0..ROUNDS {
        for _ in 0..FAULTS_A_ROUND {
            wait_at_random(&mut trial.cluster);
            match trial.cluster.rng.random_range(0..2 * count) {
                server if server < count => stop_in_order(&mut trial.cluster, server),
                _ => trial.inject(),
            }
            let seats = Vec::from_iter(trial.cluster.servers.iter().map(|it| it.seats.clone()));
            backups.push((disks(&trial.cluster), seats));
        }
        trial.move_region();
        trial.heal();
        wait_at_random(&mut trial.cluster);
        let cluster = &mut trial.cluster;
        let (disks, seats) = backups.choose(&mut cluster.rng).unwrap().clone();
        let share = *[0.7, 1.0].choose(&mut cluster.rng).unwrap();
        (0..count).for_each(|server| cluster.kill(server));
        for (server, (disk, seats)) in disks.into_iter().zip(seats).enumerate() {
            cluster.servers[server].seats = seats;
            if cluster.rng.random_bool(share) {
                cluster.servers[server].disk = disk;
            }
            cluster.start(server);
        }
    }
    trial.cluster.run(10_000);
    let has_fork = has_fork(&trial.cluster);
    assert!(!has_fork || is_fork_reported(&trial.cluster), "a fork went unreported");
    trial.cluster.totals()
}

#[test]
fn nor_do_they_with_the_seats_of_a_restored_directory() {
    check_seeds(&[], run_with_seats);
}

/// Server 3 had the region for a while, and has only the first world's term left of it.
#[test]
fn a_restored_site_takes_up_no_term_that_the_first_world_has_used() {
    let mut cluster = Cluster::found(1, 6, &[&[0, 1, 2]], USUAL);
    cluster.tree = Some(Tree::default());
    cluster.run(2_000);
    let backups = disks(&cluster);
    for _ in 0..5 {
        (0..6).for_each(|server| cluster.restart(server));
        cluster.run(4_000);
    }
    move_to(&mut cluster, &[0, 1, 3]);
    move_to(&mut cluster, &[0, 1, 4]);
    move_to(&mut cluster, &[1, 0, 4]);
    let term_of = |cluster: &Cluster, server| cluster.status(server, 0).unwrap().term;
    let first_worlds_term = term_of(&cluster, 4);
    (0..6).for_each(|server| cluster.kill(server));

    cluster.placement = vec![ids(&[0, 1, 2])];
    (0..3).zip(backups).for_each(|(server, disk)| cluster.restart_with(server, disk));
    cluster.run(3_000);
    assert!(term_of(&cluster, 0) < first_worlds_term);
    cluster.start(3);
    move_to(&mut cluster, &[0, 1, 3]);
    assert!(cluster.is_settled());
    assert!(term_of(&cluster, 0) > first_worlds_term + 1_000);
}

#[test]
fn of_two_recoveries_with_one_number_neither_overrules_the_other() {
    let mut cluster = Cluster::found(1, 3, &[&[0, 1, 2]], USUAL);
    (cluster.tree, cluster.checks_disks) = (Some(Tree::default()), false);
    cluster.run(2_000);
    for server in 0..2 {
        (0..3).for_each(|it| cluster.kill(it));
        cluster.run(1_000);
        cluster.restart(server);
        cluster.run(3_000);
        cluster.replicas(server).force_recovery(RegionId(0), 1, Default::default()).unwrap();
        cluster.run(2_000);
    }
    cluster.restart(0);
    cluster.run(3_000);
    assert_eq!(cluster.processes().flat_map(|it| it.replicas.kept_copies()).count(), 0);
    assert!(is_fork_reported(&cluster));
}
