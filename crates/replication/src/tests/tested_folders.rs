//! The world is stopped, copies of its disks are tested in its place, and one is left among the true ones.
//!
//! The other random faults show that no disk is doubted while only one lies.

use std::collections::BTreeMap;

use rand::RngExt;

use super::{
    cluster::{Cluster, USUAL, ids},
    faults::{Trial, check_seeds, wait_at_random},
    tree::Tree,
};
use crate::{ForgottenRestart, MemoryDisk};

fn doubt_of(cluster: &mut Cluster, server: usize) -> Option<ForgottenRestart> {
    cluster.replicas(server).forgotten_restart()
}

/// Runs `test` on copies, and puts all the true disks back but that of `stray`. None of the test's
/// entries may spread or be served, and the world must run once that disk is back too. Returns its doubt.
fn test_in_place(
    trial: &mut Trial,
    stray: usize,
    test: impl FnOnce(&mut Trial),
) -> Option<ForgottenRestart> {
    let cluster = &mut trial.cluster;
    let servers = 0..cluster.servers.len();
    cluster.converge(30_000);
    cluster.load = 0.0;
    cluster.run(1_000);
    servers.clone().for_each(|server| cluster.kill(server));
    let disks = Vec::from_iter(cluster.servers.iter().map(|it| it.disk.clone()));
    let heads = Vec::from_iter(cluster.ledgers.iter().map(|it| it.head()));
    let placement = cluster.placement.clone();
    (cluster.tree, cluster.load) = (Some(Tree::default()), 1.0);
    servers.clone().for_each(|server| cluster.start(server));
    test(trial);

    let cluster = &mut trial.cluster;
    servers.clone().for_each(|server| cluster.kill(server));
    // Until the test's last messages are gone.
    cluster.run(6_000);
    (cluster.placement, cluster.load) = (placement, 0.0);
    for server in servers.clone().filter(|server| *server != stray) {
        cluster.restart_with(server, disks[server].clone());
    }
    trial.heal();
    let cluster = &mut trial.cluster;
    cluster.run(5_000);
    for (server, process) in cluster.processes().enumerate() {
        for (region, state) in &process.states {
            let is_kept_out = server == stray && !process.leading.contains_key(region);
            assert!(is_kept_out || *state <= heads[region.index()], "a test has reached the world");
        }
    }
    let doubt = doubt_of(cluster, stray);
    assert!(servers.filter(|it| *it != stray).all(|it| doubt_of(cluster, it).is_none()));
    let disk = if cluster.rng.random() { disks[stray].clone() } else { MemoryDisk::default() };
    cluster.restart_with(stray, disk);
    assert!(cluster.run_until(30_000, Cluster::is_settled), "the world stays stopped");
    doubt
}

fn three_servers() -> Trial {
    Trial::of(Cluster::found(1, 3, &[&[0, 1, 2]], USUAL))
}

#[test]
fn a_restart_that_two_servers_have_forgotten_is_not_built_on() {
    // The longer test leaves its restart only in a snapshot.
    for (stray, span_ms) in [(0, 500), (1, 500), (0, 20_000), (2, 20_000)] {
        let doubt = test_in_place(&mut three_servers(), stray, |it| it.cluster.run(span_ms));
        let others = Vec::from_iter((0..3).filter(|it| *it != stray));
        assert_eq!(doubt.unwrap().servers[..], ids(&others));
    }
}

/// The first to be stopped loses its vote when the second is.
#[test]
fn nor_is_it_if_the_test_ended_with_two_voters() {
    let doubt = test_in_place(&mut three_servers(), 0, |Trial { cluster, .. }| {
        cluster.run(2_000);
        cluster.kill(2);
        cluster.replicas(1).prepare_to_stop();
        cluster.run(20_000);
        assert_eq!(cluster.status(0, 0).unwrap().voters.len(), 2);
    });
    assert!(doubt.is_some());
}

#[test]
fn nor_if_the_disk_has_only_heard_of_it_in_a_snapshot() {
    let doubt = test_in_place(&mut three_servers(), 2, |Trial { cluster, .. }| {
        cluster.run(10_000);
        cluster.restart_with(2, MemoryDisk::default());
        cluster.run(2_000);
    });
    assert!(doubt.is_some());
}

fn play(seed: u64) -> BTreeMap<&'static str, u64> {
    let count = 3 + seed as usize % 4;
    let mut trial = Trial::of(Cluster::found(seed, count, &[&[0, 1, 2]], USUAL));
    let stray = trial.cluster.rng.random_range(0..count);
    let doubt = test_in_place(&mut trial, stray, |trial| {
        for _ in 0..trial.cluster.rng.random_range(1..30) {
            wait_at_random(&mut trial.cluster);
            trial.review_disks();
            trial.inject();
        }
    });
    [("disks doubted", doubt.is_some().into())].into()
}

#[test]
fn whatever_befalls_a_test_one_of_its_disks_brings_nothing_into_the_world() {
    check_seeds(&[], play);
}
