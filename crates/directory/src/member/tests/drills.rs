//! A recovery is forced in a test of a backup, and its folder then meets the world that ran on.

use std::{collections::BTreeMap, fs, time::Duration};

use meridian_placement::History;

use super::{
    cluster::{Cluster, REGION, in_any_order},
    disputes::{check_dispute, serving},
};
use crate::{Error, Order, directory::LEDGER};

fn hear_region(cluster: &mut Cluster, machines: &[usize], seconds: u64) {
    machines.iter().for_each(|&machine| _ = cluster.process(machine).heard.insert(REGION));
    cluster.run(seconds);
}

fn set_paused(cluster: &mut Cluster, is_paused: bool) {
    (1..3).for_each(|machine| cluster.process(machine).is_paused = is_paused);
}

/// Recovery is forced on server 0 with a copy of the directory. The others never hear of it.
fn drill(cluster: &mut Cluster, takes_change: bool) {
    drill_with_clock(cluster, takes_change, 0);
}

fn drill_with_clock(cluster: &mut Cluster, takes_change: bool, clock_error_s: i64) {
    hear_region(cluster, &[0, 1, 2], 5);
    let live = cluster.back_directory_up();
    set_paused(cluster, true);
    cluster.start(0);
    cluster.process(0).clock_error_s = clock_error_s;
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
    assert_eq!(cluster.ledger().history.last_recovery_of(REGION), 0);
}

fn replace_disk(cluster: &mut Cluster, server: usize) {
    cluster.kill(&[server]);
    fs::remove_dir_all(cluster.data(server)).unwrap();
    cluster.start(server);
    hear_region(cluster, &[server], 15);
}

#[test]
fn and_those_of_their_heirs_and_the_directory() {
    in_any_order(|cluster| {
        drill(cluster, false);
        cluster.run(5);
        [1, 2, 1, 2].into_iter().for_each(|server| replace_disk(cluster, server));
        cluster.start_over(BTreeMap::new(), &[0, 1, 2]);
        check_only_the_first_halts(cluster);
    });
}

#[test]
fn a_server_that_is_drained_leaves_its_evidence_to_those_that_run() {
    let cluster = &mut Cluster::found(1, 7);
    let bystanders = [3, 4, 5, 6];
    let set_paused = |cluster: &mut Cluster, is_paused| {
        bystanders.into_iter().for_each(|it| cluster.process(it).is_paused = is_paused);
    };
    set_paused(cluster, true);
    drill(cluster, false);
    set_paused(cluster, false);
    cluster.run(5);
    cluster.directory.give(&Order::Drain(vec!["1".to_owned()])).unwrap();
    cluster.run(5);
    cluster.kill(&[1, 2]);
    cluster.start(0);
    cluster.run(5);
    assert_eq!(serving(cluster, [0, 3, 4]), [false, true, true]);
}

/// Server 0 runs through a true recovery, and so hears the region both before and after it.
fn recover_truly(cluster: &mut Cluster) {
    hear_region(cluster, &[0, 1, 2], 10);
    cluster.kill(&[1, 2]);
    cluster.process(0).heard.clear();
    cluster.run(5);
    cluster.force_recovery(0, &[1, 2]);
    cluster.acknowledge(0, 1);
    hear_region(cluster, &[0], 10);
}

#[test]
fn a_true_recovery_stands_whether_the_missing_return_with_empty_disks_or_their_own() {
    for emptied in [&[][..], &[1], &[1, 2]] {
        in_any_order(|cluster| {
            recover_truly(cluster);
            emptied.iter().for_each(|&it| fs::remove_dir_all(cluster.data(it)).unwrap());
            (1..3).for_each(|server| cluster.start(server));
            hear_region(cluster, &[1, 2], 10);
            check_recovery_stands(cluster);
            cluster.start_over(BTreeMap::new(), &[0, 1, 2]);
            check_recovery_stands(cluster);
        });
    }
}

#[test]
fn nothing_is_inherited_from_a_server_that_knows_of_more_recoveries() {
    in_any_order(|cluster| {
        let old = cluster.back_directory_up();
        recover_truly(cluster);
        let mut mixed = cluster.back_directory_up();
        mixed.insert(LEDGER.to_owned(), old[LEDGER].clone());
        cluster.start_over(mixed, &[1, 2]);
        cluster.start(0);
        check_recovery_stands(cluster);
    });
}

#[test]
fn inherited_lives_do_not_bridge_the_time_when_all_were_off() {
    in_any_order(|cluster| {
        drill(cluster, true);
        cluster.start_over(cluster.back_directory_up(), &[1, 2]);
        hear_region(cluster, &[1, 2], 10);
        (1..3).for_each(|server| replace_disk(cluster, server));
        cluster.start(0);
        check_recovery_stands(cluster);
    });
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

fn set_clocks(cluster: &mut Cluster, error_s: i64) {
    cluster.processes.values_mut().for_each(|it| it.clock_error_s = error_s);
}

#[test]
fn clocks_that_were_ahead_when_the_servers_started_hide_no_later_test() {
    for is_restarted in [false, true] {
        let cluster = &mut Cluster::found(1, 3);
        set_clocks(cluster, 86_400);
        hear_region(cluster, &[0, 1, 2], 10);
        if is_restarted {
            cluster.start_over(cluster.back_directory_up(), &[0, 1, 2]);
        }
        set_clocks(cluster, 0);
        drill(cluster, false);
        cluster.run(5);
        cluster.start(0);
        check_only_the_first_halts(cluster);
    }
}

/// Server 0 is off, and the others' time of day leaps by a minute just before they go off too.
/// Recovery is forced on server 0 within that minute, and then all three meet.
///
/// If their `clocks_are_wrong`, that is a true recovery. If not, their machines were suspended for
/// that minute, and ran on after a test. It also returns what each folder then knew of the time.
fn recover_within_a_leap(clocks_are_wrong: bool) -> (Cluster, Vec<Vec<u8>>) {
    let mut cluster = Cluster::found(1, 3);
    hear_region(&mut cluster, &[0, 1, 2], 10);
    cluster.kill(&[0]);
    let (left_at, directory) = (cluster.now, cluster.back_directory_up());
    if clocks_are_wrong {
        set_clocks(&mut cluster, 60);
    } else {
        let minute = Duration::from_secs(60);
        cluster.now = cluster.now + minute;
        cluster.processes.values_mut().for_each(|it| it.started = it.started + minute);
    }
    cluster.run(5);
    // The two groups never meet, so the test's part can be played last.
    cluster.now = left_at + Duration::from_secs(20);
    cluster.start_over(directory, &[0]);
    cluster.force_recovery(0, &[1, 2]);
    cluster.acknowledge(0, 1);

    let read = |it| fs::read(cluster.data(it).join("sightings.json")).unwrap();
    let mut known = Vec::from_iter((0..3).map(read));
    let history = cluster.ledger().history;
    let forced_at = history.recoveries_unknown_to(&History::default())[0].forced_at;
    known.push(forced_at.unwrap().0.to_le_bytes().into());
    cluster.now = left_at + Duration::from_secs(120);
    (1..3).for_each(|server| cluster.start(server));
    cluster.run(5);
    (cluster, known)
}

#[test]
fn a_true_recovery_after_most_clocks_were_ahead_looks_just_like_a_test_beside_a_suspended_world() {
    let (mut suspended, known) = recover_within_a_leap(false);
    assert_eq!(known, recover_within_a_leap(true).1);
    check_dispute(&mut suspended);
}

#[test]
#[should_panic(expected = "known issue L22")]
fn a_true_recovery_stands_after_most_clocks_were_ahead() {
    let (mut cluster, _) = recover_within_a_leap(true);
    assert_eq!(serving(&mut cluster, [0, 1, 2]), [true; 3], "known issue L22");
}

#[test]
fn a_test_does_not_give_up_a_recovery_of_the_world_that_ran_on_even_in_its_own_directory() {
    in_any_order(|cluster| {
        hear_region(cluster, &[0, 1, 2], 5);
        cluster.kill(&[0]);
        cluster.force_recovery(1, &[0]);
        cluster.acknowledge(1, 1);
        cluster.run(2);

        // The test begins with an empty directory, so its order warns of servers 1 and 2.
        let live = std::mem::take(&mut cluster.processes);
        cluster.start_over(BTreeMap::new(), &[0]);
        cluster.force_recovery(0, &[1, 2]);
        cluster.acknowledge(0, 1);
        cluster.run(2);
        cluster.set_directory_down(true);
        cluster.processes.extend(live);
        cluster.run(5);
        cluster.set_directory_down(false);
        check_dispute(cluster);
    });
}

#[test]
fn the_status_says_that_it_has_halted_even_if_its_name_has_gone_to_another_folder() {
    in_any_order(|cluster| {
        drill(cluster, false);
        cluster.start_as(10, 0);
        cluster.run(10);
        cluster.kill(&[10]);
        cluster.start(0);
        check_only_the_first_halts(cluster);
        let problems = cluster.status().unwrap().problems;
        assert!(problems[0].starts_with("s0 has halted"), "{problems:?}");
        assert!(problems.iter().all(|it| !it.contains("admitted")), "{problems:?}");

        // It keeps no other folder from the name.
        cluster.start_as(11, 0);
        cluster.run(10);
        assert_eq!(serving(cluster, [0, 11]), [false, true]);
        assert!(cluster.status().unwrap().servers[0].health.is_some());
    });
}

#[test]
fn a_world_that_is_running_does_not_give_way_to_a_test_whose_clock_is_behind() {
    for clock_error_s in [-40, -86_400] {
        let cluster = &mut Cluster::found(1, 3);
        hear_region(cluster, &[0, 1, 2], 60);
        drill_with_clock(cluster, false, clock_error_s);
        cluster.run(5);
        cluster.start(0);
        check_only_the_first_halts(cluster);
    }
}
