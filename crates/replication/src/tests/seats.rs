//! Voters that stop in order, and whose successors take up their votes.

use std::{collections::BTreeMap, mem, panic};

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    cluster::{Cluster, USUAL},
    faults::{Trial, check_seeds, wait_at_random},
};
use crate::{MemoryDisk, Role, Seat};

pub fn stop_in_order(cluster: &mut Cluster, server: usize) {
    let Some(process) = &mut cluster.servers[server].process else { return };
    cluster.servers[server].seats = process.replicas.vacate();
    let span_ms = cluster.rng.random_range(0..20);
    cluster.run(span_ms);
    cluster.kill(server);
}

fn three_servers() -> Cluster {
    Cluster::on_domains("abc", 3, &[0, 1, 2], USUAL)
}

#[test]
fn a_crash_at_any_moment_of_a_restart_stops_the_region_only_until_that_is_over() {
    const AWAY_MS: u64 = 5_000;
    let soon_after_its_return = (AWAY_MS..AWAY_MS + 200).step_by(5);
    for crash_at_ms in [0, 50, 1_000, 4_000].into_iter().chain(soon_after_its_return) {
        for (dead, restarted) in [(0, 1), (1, 0), (1, 2)] {
            let mut cluster = three_servers();
            stop_in_order(&mut cluster, restarted);
            for now_ms in 0..AWAY_MS + 200 {
                if now_ms == AWAY_MS {
                    cluster.start(restarted);
                }
                if now_ms == crash_at_ms {
                    cluster.kill(dead);
                }
                cluster.run(1);
            }
            assert!(cluster.commits_within(3_000), "{dead} died at {crash_at_ms} ms");
            cluster.start(dead);
            cluster.converge(3_000);
        }
    }
}

/// Its process lives on until the directory has its seats.
#[test]
fn a_seat_is_kept_however_long_the_stop_takes() {
    for span_ms in [20, 40, 80, 160, 2_000] {
        let mut cluster = three_servers();
        cluster.servers[1].seats = cluster.replicas(1).vacate();
        cluster.run(span_ms);
        (0..2).for_each(|server| cluster.kill(server));
        cluster.start(1);
        assert!(cluster.commits_within(3_000), "the stop took {span_ms} ms");
    }
}

#[test]
fn a_slow_disk_can_fill_a_seat_if_the_stop_has_waited_for_it() {
    for stop_at_ms in (100..300).step_by(20) {
        let mut cluster = three_servers();
        cluster.servers[1].fsync_ms = 100;
        cluster.run(stop_at_ms);
        cluster.servers[1].seats = cluster.replicas(1).vacate();
        assert!(cluster.run_until(300, |it| {
            it.servers[1].process.as_ref().is_some_and(|it| it.replicas.has_saved_all())
        }));
        (0..2).for_each(|server| cluster.kill(server));
        cluster.start(1);
        assert!(cluster.commits_within(3_000), "it stopped at {stop_at_ms} ms");
    }
}

#[test]
fn an_old_or_empty_disk_cannot_fill_a_seat() {
    for is_empty in [false, true] {
        let mut cluster = three_servers();
        let old = if is_empty { MemoryDisk::default() } else { cluster.servers[1].disk.clone() };
        cluster.isolate(2);
        cluster.run(1_000);
        stop_in_order(&mut cluster, 1);
        cluster.kill(0);
        cluster.network.cuts.clear();
        cluster.restart_with(1, old);
        assert!(!cluster.commits_within(10_000));
        cluster.start(0);
        cluster.converge(5_000);
    }
}

/// The second process couldn't reach the directory, and has had a vote of its own.
#[test]
fn a_seat_whose_voter_has_been_replaced_does_not_make_an_old_disk_a_voter() {
    let mut cluster = three_servers();
    stop_in_order(&mut cluster, 1);
    let (seats, old) = (mem::take(&mut cluster.servers[1].seats), cluster.servers[1].disk.clone());
    cluster.start(1);
    cluster.converge(3_000);
    cluster.kill(0);
    cluster.servers[1].seats = seats;
    cluster.restart_with(1, old);
    cluster.run(5_000);
    assert_eq!(cluster.status(1, 0).unwrap().role, Role::Learner);
    cluster.start(0);
    cluster.converge(5_000);
}

/// Stops server 1 in order, and has a process that isn't given its seats replace its voter.
/// Returns the seats, and the disk as it was at the stop.
fn replace_a_seats_voter(cluster: &mut Cluster) -> (Vec<Seat>, MemoryDisk) {
    stop_in_order(cluster, 1);
    let left = (mem::take(&mut cluster.servers[1].seats), cluster.servers[1].disk.clone());
    cluster.start(1);
    assert!(cluster.run_until(3_000, Cluster::is_settled));
    left
}

#[test]
fn nor_does_a_former_partner_that_knows_nothing_of_that() {
    let mut cluster = Cluster::on_domains("abcd", 4, &[0, 1, 2], USUAL);
    cluster.isolate(2);
    cluster.move_to(&[0, 1, 3]);
    assert!(cluster.run_until(3_000, Cluster::is_settled));
    let (seats, old) = replace_a_seats_voter(&mut cluster);
    cluster.network.cuts.clear();
    cluster.split_off(&[1, 2]);
    cluster.servers[1].seats = seats;
    cluster.restart_with(1, old);
    assert!(!cluster.run_until(5_000, |it| it.role(1) == Role::Voter));
    cluster.network.cuts.clear();
    cluster.converge(5_000);
}

#[test]
fn nor_does_a_heartbeat_that_was_long_on_its_way() {
    let mut cluster = three_servers();
    cluster.network.lags_ms.insert((0, 1), 4_000);
    cluster.run(100);
    cluster.network.lags_ms.clear();
    let (seats, old) = replace_a_seats_voter(&mut cluster);
    cluster.isolate(1);
    cluster.servers[1].seats = seats;
    cluster.restart_with(1, old);
    assert!(!cluster.run_until(5_000, |it| it.role(1) == Role::Voter));
    cluster.network.cuts.clear();
    cluster.converge(5_000);
}

#[test]
fn a_restart_beside_a_leader_changes_no_voter() {
    for away_ms in (1_000..1_100).step_by(10) {
        let mut cluster = three_servers();
        stop_in_order(&mut cluster, 1);
        cluster.run(away_ms);
        cluster.start(1);
        cluster.converge(3_000);
        assert_eq!((cluster.totals()["seats_taken"], cluster.totals()["voters_removed"]), (1, 0));
    }
}

#[test]
fn after_a_stop_of_all_no_seat_is_taken() {
    let mut cluster = three_servers();
    (0..3).for_each(|server| stop_in_order(&mut cluster, server));
    cluster.run(1_000);
    (0..3).for_each(|server| cluster.start(server));
    cluster.converge(5_000);
    assert_eq!((cluster.totals()["seats_taken"], cluster.totals()["recoveries_completed"]), (0, 1));
}

/// Servers 1 and 2 both follow, so only the seat gives them anything to say to each other.
#[test]
fn a_partner_that_has_heard_from_one_successor_vouches_for_no_other() {
    for is_partner_restarted in [false, true] {
        let mut cluster = three_servers();
        stop_in_order(&mut cluster, 1);
        let (seats, old) = (cluster.servers[1].seats.clone(), cluster.servers[1].disk.clone());
        cluster.isolate(2);
        cluster.start(1);
        cluster.run(2_000);
        cluster.network.cuts.clear();
        cluster.run(2_000);
        if is_partner_restarted {
            stop_in_order(&mut cluster, 2);
            cluster.start(2);
            cluster.run(2_000);
        }
        cluster.isolate(2);
        cluster.run(500);
        cluster.kill(0);
        cluster.network.cuts.clear();
        cluster.servers[1].seats = seats;
        cluster.restart_with(1, old);
        assert!(!cluster.commits_within(5_000));
        cluster.start(0);
        cluster.converge(5_000);
    }
}

/// A machine with the directory and one server is copied during a stop of that server, and put back later.
///
/// A directory that is put back has restarted, and gives out no seat. This one gives it out all the
/// same, if the servers have had one calm spell in which to hear of the first successor, or if it `is_always_given`.
fn put_back_with_the_directory(seed: u64, is_always_given: bool) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial::new(seed, USUAL);
    let count = trial.cluster.servers.len();
    let harass = |trial: &mut Trial| {
        for _ in 0..trial.cluster.rng.random_range(0..4) {
            match trial.cluster.rng.random_range(0..2 * count) {
                server if server < count => {
                    stop_in_order(&mut trial.cluster, server);
                    wait_at_random(&mut trial.cluster);
                    trial.cluster.start(server);
                }
                _ => trial.inject(),
            }
            wait_at_random(&mut trial.cluster);
            trial.review_disks();
        }
    };
    for _ in 0..4 {
        trial.heal();
        trial.cluster.run_until(5_000, Cluster::is_settled);
        trial.review_disks();
        harass(&mut trial);
        let cluster = &mut trial.cluster;
        let [server, laggard, absent] = [(); 3].map(|()| cluster.rng.random_range(0..count));
        stop_in_order(cluster, server);
        let mut seats = cluster.servers[server].seats.clone();
        let disk = cluster.servers[server].disk.clone();
        if cluster.rng.random() {
            cluster.isolate(laggard);
        }
        cluster.start(server);
        wait_at_random(cluster);
        if cluster.rng.random_bool(0.8) {
            trial.heal();
            trial.cluster.run(4_000);
        } else if !is_always_given {
            seats.clear();
        }
        harass(&mut trial);
        trial.cluster.isolate(laggard);
        trial.cluster.run(200);
        trial.cluster.network.cuts.clear();
        trial.cluster.isolate(absent);
        trial.cluster.kill(server);
        (trial.cluster.servers[server].seats, trial.backups[server]) = (seats, vec![disk]);
        trial.lie(server);
        trial.cluster.run(1_500);
    }
    trial.heal();
    trial.cluster.converge(30_000);
    trial.cluster.totals()
}

#[test]
fn directories_and_folders_that_are_put_back_together_lose_nothing() {
    check_seeds(&[61_034_873], |seed| put_back_with_the_directory(seed, false));
}

/// The usual random faults, among orderly stops. A stopped server's disk is often backed up.
fn play(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial::new(seed, USUAL);
    let count = trial.cluster.servers.len();
    for _ in 0..80 {
        wait_at_random(&mut trial.cluster);
        trial.review_disks();
        let cluster = &mut trial.cluster;
        let server = cluster.rng.random_range(0..count);
        let step = cluster.rng.random_range(0..13);
        match step {
            0..3 => {
                stop_in_order(cluster, server);
                trial.backups[server] = vec![cluster.servers[server].disk.clone()];
            }
            3..6 => (0..count).for_each(|server| cluster.start(server)),
            6 => {
                // With the directory out of reach, the seats wait for some later process.
                let seats = mem::take(&mut cluster.servers[server].seats);
                cluster.start(server);
                cluster.servers[server].seats = seats;
            }
            7 | 8 => {
                if step == 8 {
                    // Of three copies, only the leader's and the one that is about to lie get the newest entries.
                    cluster.isolate((server + 1) % count);
                    cluster.run(200);
                    cluster.kill((server + 2) % count);
                    cluster.network.cuts.clear();
                }
                trial.lie(server);
            }
            _ => trial.inject(),
        }
        trial.cluster.trace(format_args!("step {step} on {server}"));
    }
    trial.heal();
    trial.cluster.converge(30_000);
    trial.cluster.totals()
}

#[test]
fn random_faults_among_orderly_stops_lose_nothing() {
    check_seeds(&[], play);
}

/// A voter leaves its seat at some moment of a move, which has four voters for a while, and is replaced.
/// Its old disk then claims the seat from whichever servers knew least.
fn claim_after_a_move(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut cluster = Cluster::found(seed, 5, &[&[0, 1, 2]], USUAL);
    assert!(cluster.run_until(5_000, Cluster::is_settled));
    let [sleeper, laggard, other] = [4, 5, 5].map(|count| cluster.rng.random_range(0..count));
    let moves: [&[usize]; 5] = [&[0, 1, 3], &[3, 1, 2], &[0, 3, 2], &[1, 3, 4], &[0, 1]];
    let (mut steps, mut left) = ([0, 1, 2, 3], Default::default());
    steps[1..].shuffle(&mut cluster.rng);
    for step in steps {
        match step {
            1 => {
                stop_in_order(&mut cluster, sleeper);
                let server = &mut cluster.servers[sleeper];
                left = (mem::take(&mut server.seats), server.disk.clone());
            }
            2 => cluster.split_off(&[laggard, other]),
            _ => {
                let servers = *moves.choose(&mut cluster.rng).unwrap();
                cluster.move_to(servers);
            }
        }
        wait_at_random(&mut cluster);
    }
    cluster.start(sleeper);
    (0..3).for_each(|_| wait_at_random(&mut cluster));
    cluster.network.cuts.clear();
    cluster.split_off(&[sleeper, laggard, other]);
    (cluster.servers[sleeper].seats, cluster.checks_disks) = (left.0, false);
    cluster.restart_with(sleeper, left.1);
    cluster.run(2_000);
    cluster.network.cuts.clear();
    cluster.converge(30_000);
    cluster.totals()
}

#[test]
fn old_seats_from_a_change_of_voters_lose_nothing() {
    check_seeds(&[], claim_after_a_move);
}

#[test]
fn but_do_if_a_seat_is_given_twice_behind_a_partners_back() {
    let shows_harm = |seed| {
        let failure = panic::catch_unwind(|| put_back_with_the_directory(seed, true)).err();
        let text = failure.as_ref().and_then(|it| it.downcast_ref::<String>());
        text.is_some_and(|text| text.contains("lost or forked"))
    };
    assert!((0..3_000).any(shows_harm));
}
