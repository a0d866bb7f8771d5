//! A recovery is forced in a test of a backup, and its folder then meets the world that ran on.

use std::{collections::BTreeMap, fs, time::Duration};

use super::{
    cluster::{Cluster, REGION, in_any_order},
    disputes::{check_dispute, serving},
};
use crate::Error;

fn hear_region(cluster: &mut Cluster, machines: &[usize], seconds: u64) {
    machines.iter().for_each(|&machine| _ = cluster.process(machine).heard.insert(REGION));
    cluster.run(seconds);
}

fn set_paused(cluster: &mut Cluster, is_paused: bool) {
    (1..3).for_each(|machine| cluster.process(machine).is_paused = is_paused);
}

/// Recovery is forced on server 0 with a copy of the directory. The others never hear of it.
fn drill(cluster: &mut Cluster, takes_change: bool) {
    hear_region(cluster, &[0, 1, 2], 5);
    let live = cluster.back_directory_up();
    set_paused(cluster, true);
    cluster.start(0);
    cluster.run(5);
    cluster.force_recovery(0, &[1, 2]);
    if takes_change {
        let live = [1, 2].map(|it| (it, cluster.processes.remove(&it).unwrap()));
        cluster.acknowledge(0, 1);
        cluster.processes.extend(live);
    }
    cluster.kill(&[0]);
    cluster.restore_directory(live);
    set_paused(cluster, false);
}

fn check_only_the_first_halts(cluster: &mut Cluster) {
    cluster.run(5);
    assert_eq!(serving(cluster, [0, 1, 2]), [false, true, true]);
    assert_eq!(cluster.ledger().history.last_recovery_of(REGION), 0);
}

fn check_recovery_stands(cluster: &mut Cluster) {
    cluster.run(5);
    assert_eq!(serving(cluster, [0, 1, 2]), [true; 3]);
    assert_eq!(cluster.ledger().history.last_recovery_of(REGION), cluster.permits[0].1.number);
}

#[test]
fn it_halts_alone_if_it_took_no_change() {
    in_any_order(|cluster| {
        drill(cluster, false);
        cluster.run(5);
        cluster.start(0);
        check_only_the_first_halts(cluster);
    });
}

#[test]
fn also_if_the_world_has_restarted_since_and_lost_its_directory() {
    in_any_order(|cluster| {
        drill(cluster, false);
        cluster.run(5);
        cluster.start_over(BTreeMap::new(), &[1, 2]);
        hear_region(cluster, &[1, 2], 5);
        cluster.start_over(BTreeMap::new(), &[0, 1, 2]);
        check_only_the_first_halts(cluster);
    });
}

#[test]
fn also_if_they_meet_while_the_directory_is_down() {
    let cluster = &mut Cluster::found(1, 3);
    drill(cluster, false);
    cluster.run(5);
    cluster.set_directory_down(true);
    cluster.start(0);
    cluster.run(5);
    let history = |it: &mut Cluster, of| it.process(of).map.as_ref().unwrap().1.history.clone();
    let forced = history(cluster, 0);
    assert!(cluster.process(1).member.disproves(&forced));
    cluster.process(1).member.hear(&forced).unwrap();
    cluster.run(1);
    let live = history(cluster, 1);
    assert!(matches!(cluster.process(0).member.hear(&live), Err(Error::Overruled)));
    cluster.set_directory_down(false);
    check_only_the_first_halts(cluster);
}

#[test]
fn if_it_took_a_change_the_operator_chooses() {
    in_any_order(|cluster| {
        drill(cluster, true);
        cluster.run(5);
        cluster.start(0);
        check_dispute(cluster);
    });
}

#[test]
#[should_panic(expected = "known issue L22")]
fn the_evidence_outlasts_the_disks_of_those_who_saw_it() {
    let cluster = &mut Cluster::found(1, 3);
    drill(cluster, false);
    cluster.run(5);
    for server in 1..3 {
        cluster.kill(&[server]);
        fs::remove_dir_all(cluster.data(server)).unwrap();
        cluster.start(server);
        hear_region(cluster, &[server], 15);
    }
    assert_eq!(serving(cluster, [1, 2]), [true; 2]);
    cluster.start(0);
    cluster.run(5);
    assert_eq!(cluster.ledger().history.last_recovery_of(REGION), 0, "known issue L22");
}

#[test]
fn servers_that_have_just_woken_disprove_nothing_by_what_they_still_seem_to_hear() {
    in_any_order(|cluster| {
        drill(cluster, true);
        cluster.run(2);
        (1..3).for_each(|machine| cluster.process(machine).heard.clear());
        cluster.run(5);
        cluster.start(0);
        check_recovery_stands(cluster);
    });
}

#[test]
fn nor_do_those_whose_steady_clocks_stood_still_meanwhile() {
    let cluster = &mut Cluster::found(1, 3);
    let paused_at = cluster.now + Duration::from_secs(5);
    drill(cluster, true);
    let pause = cluster.now - paused_at;
    for machine in 1..3 {
        let process = cluster.process(machine);
        process.started = process.started + pause;
    }
    cluster.run(2);
    (1..3).for_each(|machine| cluster.process(machine).heard.clear());
    cluster.run(5);
    cluster.start(0);
    check_recovery_stands(cluster);
}

#[test]
fn nor_do_those_that_were_off_and_have_run_idle_since() {
    in_any_order(|cluster| {
        drill(cluster, true);
        cluster.start_over(BTreeMap::new(), &[1, 2]);
        hear_region(cluster, &[1, 2], 10);
        cluster.start(0);
        check_recovery_stands(cluster);
    });
}

#[test]
fn nor_does_a_damaged_record() {
    let cluster = &mut Cluster::found(1, 3);
    drill(cluster, true);
    cluster.run(5);
    (1..3).for_each(|it| fs::write(cluster.data(it).join("sightings.json"), "{").unwrap());
    cluster.start_over(BTreeMap::new(), &[0, 1, 2]);
    check_recovery_stands(cluster);
}

#[test]
fn a_true_recovery_stands_whatever_the_clock_of_its_server_says() {
    for clock_error_s in (-80..=10).step_by(2).chain([-86_400, 86_400]) {
        let cluster = &mut Cluster::found(1, 3);
        hear_region(cluster, &[0, 1, 2], 60);
        cluster.kill(&[1, 2]);
        cluster.start(0);
        cluster.process(0).clock_error_s = clock_error_s;
        cluster.run(5);
        cluster.force_recovery(0, &[1, 2]);
        (1..3).for_each(|server| cluster.start(server));
        check_recovery_stands(cluster);
    }
}
