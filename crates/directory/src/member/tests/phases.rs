//! Who gets work, who is lost, and who is forgotten.

use meridian_world::ServerId;

use super::cluster::Cluster;
use crate::{Health, Order, Phase};

fn lose_touch(cluster: &mut Cluster, machine: usize, with: &[u32]) {
    cluster.process(machine).health.unreached = with.iter().copied().map(ServerId).collect();
}

#[track_caller]
fn assert_says(cluster: &mut Cluster, words: &str) {
    let problems = cluster.status().unwrap().problems;
    assert!(problems.iter().any(|it| it.contains(words)), "{problems:?}");
}

#[test]
fn a_newcomer_that_no_peer_can_dial_gets_no_work_even_while_regions_are_stopped() {
    for (servers, do_regions_run) in [(1, false), (1, true), (3, false), (3, true)] {
        let cluster = &mut Cluster::found(1, servers);
        cluster.processes.values_mut().for_each(|it| it.health.is_ready = do_regions_run);
        let id = servers as u32;
        cluster.start(9);
        cluster.process(9).health = Health::default();
        lose_touch(cluster, 9, &Vec::from_iter(0..id));
        cluster.run(100);
        assert_eq!(cluster.phase(id), Phase::Joining);
        assert_says(cluster, "s9 gets no work until it hears s0");
        cluster.process(9).health = Health { is_ready: do_regions_run, ..Health::default() };
        cluster.run(2);
        assert_eq!(cluster.phase(id), Phase::Serving);
    }
}

#[test]
fn nor_does_one_that_hears_every_region_while_a_running_server_does_not_know_it() {
    let cluster = &mut Cluster::found(1, 4);
    cluster.process(0).is_paused = true;
    cluster.start(4);
    lose_touch(cluster, 4, &[0]);
    cluster.run(100);
    assert_eq!(cluster.phase(4), Phase::Joining);
    assert_says(cluster, "s4 gets no work until it hears s0:");
    cluster.kill(&[0]);
    (1..4).for_each(|machine| lose_touch(cluster, machine, &[0]));
    cluster.run(2);
    assert_eq!(cluster.phase(4), Phase::Serving);
}

#[test]
fn a_stopped_region_waits_for_a_draining_server_only_if_the_drain_never_ended() {
    for has_ended in [true, false] {
        let cluster = &mut Cluster::found(1, 4);
        cluster.own_all_regions(0);
        cluster.process(3).health.copies = usize::from(!has_ended);
        cluster.directory.give(&Order::Drain(vec!["s3".into()])).unwrap();
        cluster.run(2);
        cluster.kill(&[3]);
        cluster.start(0);
        cluster.run(1);
        cluster.offer(0, &[3]).unwrap();
        cluster.run(if has_ended { 10 } else { 100 });
        assert_eq!(cluster.ledger().id_of("s3").is_none(), has_ended);
    }
}

#[test]
fn it_goes_on_waiting_if_only_a_backup_says_that_the_drain_has_ended() {
    let cluster = &mut Cluster::found(1, 4);
    cluster.own_all_regions(0);
    cluster.process(3).health.copies = 0;
    cluster.directory.give(&Order::Drain(vec!["s3".into()])).unwrap();
    cluster.run(2);
    assert!(!cluster.ledger().empty.is_empty());
    let mut backup = cluster.back_directory_up();
    backup.retain(|key, _| !key.starts_with("notes/"));
    cluster.start_over(backup, &[0, 1, 2]);
    cluster.offer(0, &[3]).unwrap();
    cluster.run(100);
    assert!(cluster.ledger().id_of("s3").is_some());
}

#[test]
fn a_server_is_lost_however_long_each_of_its_tries_takes_to_fail() {
    for (reading_s, catching_up_s) in [(20, 0), (100, 0), (20, 2), (0, 20)] {
        let cluster = &mut Cluster::found(1, 4);
        for _ in 0..60_u64.div_ceil(reading_s + catching_up_s) {
            cluster.start(3);
            cluster.process(3).health.is_ready = false;
            for (is_starting, seconds) in [(true, reading_s), (false, catching_up_s)] {
                cluster.process(3).is_starting = is_starting;
                cluster.run(seconds);
            }
        }
        assert_eq!(cluster.phase(3), Phase::Lost, "{reading_s} s and {catching_up_s} s");
        cluster.start(3);
        cluster.run(20);
        assert_eq!(cluster.phase(3), Phase::Serving);
    }
}

#[test]
fn servers_that_all_take_long_to_read_their_logs_are_not_lost() {
    let cluster = &mut Cluster::found(1, 5);
    let before = cluster.ledger();
    for server in 0..5 {
        cluster.start(server);
        cluster.process(server).is_starting = true;
    }
    cluster.run(60);
    for server in 0..5 {
        cluster.process(server).is_starting = false;
        cluster.run(5);
    }
    assert_eq!(cluster.ledger(), before);
}

#[test]
fn a_minority_that_starts_first_after_an_orderly_stop_declares_nobody_lost() {
    let cluster = &mut Cluster::found(1, 7);
    let before = cluster.ledger();
    (0..7).for_each(|server| cluster.process(server).member.leave());
    cluster.run(2);
    cluster.processes.clear();
    for servers in [0..3, 3..5, 5..7] {
        let seconds = if servers.start == 0 { 100 } else { 10 };
        servers.for_each(|server| cluster.start(server));
        cluster.run(seconds);
        assert_eq!(cluster.ledger().plan(), before.plan());
    }
}

#[test]
fn those_that_are_heard_last_after_most_were_cut_off_have_their_full_time() {
    for seed in 0..10 {
        let cluster = &mut Cluster::found(seed, 7);
        let before = cluster.ledger();
        for (servers, is_cut_off, seconds) in
            [(1..7, true, 60), (1..5, false, 20), (5..6, false, 2)]
        {
            servers.for_each(|server| cluster.process(server).is_paused = is_cut_off);
            cluster.run(seconds);
        }
        assert_eq!(cluster.ledger(), before);
        cluster.run(10);
        assert_eq!([5, 6].map(|it| cluster.phase(it)), [Phase::Serving, Phase::Lost]);
    }
}

#[test]
fn the_servers_that_a_recovery_went_ahead_without_are_lost_though_they_are_most() {
    let cluster = &mut Cluster::found(1, 7);
    cluster.kill(&[3, 4, 5, 6]);
    cluster.run(10);
    cluster.force_recovery(0, &[3, 4]);
    cluster.own_all_regions(0);
    cluster.run(2);
    assert_eq!([4, 5].map(|it| cluster.phase(it)), [Phase::Lost, Phase::Serving]);
    cluster.run(35);
    assert!((3..7).all(|server| cluster.phase(server) == Phase::Lost));
}
