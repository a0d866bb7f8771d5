//! Two groups of servers have each acknowledged changes without the other, and meet.

use std::{collections::BTreeMap, fs};

use rand::RngExt;
use serde_json::{Value, json};

use super::cluster::{Cluster, REGION, in_any_order};
use crate::{Error, document, store::Entry};

pub fn serving<const N: usize>(cluster: &mut Cluster, machines: [usize; N]) -> [bool; N] {
    machines.map(|machine| cluster.id_on(machine).is_some())
}

/// Recovery is forced on server 0, which takes a change. Returns the directory as it then is.
fn recover_on_the_first(cluster: &mut Cluster) -> BTreeMap<String, Entry> {
    cluster.kill(&[1, 2]);
    cluster.force_recovery(0, &[1, 2]);
    cluster.acknowledge(0, 1);
    cluster.back_directory_up()
}

/// Server 0 and the directory are lost. Recovery is forced on server 1, which takes a change.
fn recover_on_the_second(cluster: &mut Cluster) {
    cluster.start_over(BTreeMap::new(), &[1, 2]);
    cluster.force_recovery(1, &[0]);
    cluster.acknowledge(1, 1);
    cluster.run(2);
}

/// All have halted, the status names both sides, and the operator can keep either.
pub fn check_dispute(cluster: &mut Cluster) {
    cluster.run(5);
    assert_eq!(serving(cluster, [0, 1, 2]), [false; 3]);
    let said = &cluster.status().unwrap().problems[0];
    let sides = Vec::from_iter(
        said.lines()
            .skip(1)
            .take(2)
            .map(|side| ["s0 at", "s1 at"].map(|server| side.contains(server))),
    );
    assert!(sides.contains(&[true, false]) && sides.contains(&[false, true]), "{said}");

    // It outlasts restarts, and the other side's silence.
    cluster.start_over(cluster.back_directory_up(), &[1, 2]);
    assert_eq!(serving(cluster, [1, 2]), [false; 2]);

    cluster.start_over(BTreeMap::new(), &[0]);
    assert_eq!(serving(cluster, [0]), [true]);
    cluster.start_over(BTreeMap::new(), &[1, 2]);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start(0);
    cluster.run(10);
    assert_eq!(serving(cluster, [0, 1, 2]), [true; 3]);
}

#[test]
fn old_servers_that_restarted_with_a_directory_from_before_a_recovery_are_not_passed_over() {
    in_any_order(|cluster| {
        let backup = cluster.back_directory_up();
        recover_on_the_first(cluster);
        cluster.start_over(backup, &[1, 2]);
        cluster.acknowledge(1, 1);
        cluster.start(0);
        check_dispute(cluster);
    });
}

#[test]
fn nor_if_the_other_side_had_noted_as_many_restarts() {
    let cluster = &mut Cluster::found(1, 3);
    let backups =
        (cluster.back_directory_up(), [1, 2].map(|it| fs::read(cluster.cache_file(it)).unwrap()));
    cluster.acknowledge(0, 1);
    recover_on_the_first(cluster);
    (1..).zip(backups.1).for_each(|(it, file)| fs::write(cluster.cache_file(it), file).unwrap());
    cluster.start_over(backups.0, &[1, 2]);
    cluster.acknowledge(1, 1);
    cluster.start(0);
    check_dispute(cluster);
}

#[test]
fn nor_are_those_that_ran_on_while_the_directory_was_lost_or_a_folder_was_replaced() {
    for is_replaced in [false, true] {
        let cluster = &mut Cluster::found(1, 3);
        let backup = is_replaced.then(|| cluster.back_directory_up());
        recover_on_the_first(cluster);
        cluster.start_over(backup.unwrap_or_default(), &[1, 2]);
        is_replaced.then(|| cluster.start_as(10, 0));
        cluster.run(10);
        cluster.acknowledge(1, 0);
        cluster.kill(&[10]);
        cluster.start(0);
        check_dispute(cluster);
    }
}

#[test]
fn if_they_acknowledged_nothing_they_are() {
    in_any_order(|cluster| {
        recover_on_the_first(cluster);
        cluster.start_over(BTreeMap::new(), &[1, 2]);
        cluster.own_all_regions(1);
        cluster.run(10);
        cluster.start(0);
        cluster.run(5);
        assert_eq!(serving(cluster, [0, 1, 2]), [true; 3]);
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), cluster.permits[0].1.number);
    });
}

#[test]
fn a_server_that_the_operator_was_warned_of_and_gave_up_stops_nobody() {
    in_any_order(|cluster| {
        recover_on_the_first(cluster);
        cluster.run(2);
        let given_up = cluster.ledger().history;
        recover_on_the_second(cluster);
        if cluster.rng.random() {
            cluster.process(2).member.hear(&given_up).unwrap();
        }
        cluster.start(0);
        cluster.run(5);
        assert_eq!(serving(cluster, [0, 1, 2]), [false, true, true]);
        assert!(cluster.status().unwrap().problems[0].starts_with("s0 has halted"));

        // The choice outlasts the directory, now that it has been put to the test.
        cluster.restore_directory(BTreeMap::new());
        cluster.run(5);
        assert_eq!(serving(cluster, [0, 1, 2]), [false, true, true]);
        cluster.start_over(BTreeMap::new(), &[0, 1, 2]);
        assert_eq!(serving(cluster, [0, 1, 2]), [false, true, true]);
    });
}

#[test]
fn but_until_then_that_order_counts_only_in_the_directory_that_it_was_given_to() {
    for first in [&[0][..], &[1, 2]] {
        in_any_order(|cluster| {
            recover_on_the_first(cluster);
            recover_on_the_second(cluster);
            cluster.start_over(BTreeMap::new(), first);
            (0..3).for_each(|server| cluster.start(server));
            check_dispute(cluster);
        });
    }
}

#[test]
fn nor_does_an_order_that_came_with_no_warning() {
    let cluster = &mut Cluster::found(1, 3);
    let backup = cluster.back_directory_up();
    recover_on_the_first(cluster);
    cluster.start_over(backup, &[1, 2]);
    cluster.force_recovery(1, &[0]);
    cluster.acknowledge(1, 1);
    cluster.run(2);
    cluster.start(0);
    check_dispute(cluster);
}

#[test]
fn and_not_against_a_side_that_was_ordered_to_give_this_one_up() {
    let cluster = &mut Cluster::found(1, 3);
    cluster.start_over(BTreeMap::new(), &[0]);
    let first_directory = recover_on_the_first(cluster);
    recover_on_the_second(cluster);
    cluster.start_over(first_directory, &[0, 1, 2]);
    check_dispute(cluster);
}

#[test]
fn nor_does_a_folder_that_only_remembers_such_an_order_give_anyone_up() {
    let cluster = &mut Cluster::found(1, 3);
    let backup = cluster.back_directory_up();
    cluster.start_over(BTreeMap::new(), &[0]);
    recover_on_the_first(cluster);
    // This is the later recovery, and the directory that took the earlier one is gone.
    cluster.start_over(backup, &[1, 2]);
    cluster.force_recovery(1, &[0]);
    cluster.acknowledge(1, 1);
    cluster.run(2);
    let later = cluster.ledger().history;
    cluster.set_directory_down(true);
    cluster.start(0);
    cluster.process(0).member.hear(&later).unwrap();
    cluster.set_directory_down(false);
    check_dispute(cluster);
}

#[test]
fn servers_that_meet_while_the_directory_is_down_halt_and_tell_it_later() {
    in_any_order(|cluster| {
        let backup = cluster.back_directory_up();
        recover_on_the_first(cluster);
        cluster.run(2);
        let forced = cluster.ledger().history;
        cluster.start_over(backup, &[1, 2]);
        cluster.set_directory_down(true);
        cluster.acknowledge(1, 1);
        assert!(matches!(cluster.process(1).member.hear(&forced), Err(Error::Disputed)));
        cluster.set_directory_down(false);
        cluster.run(5);
        assert_eq!(serving(cluster, [1, 2]), [false; 2]);
    });
}

#[test]
fn no_change_is_acknowledged_unless_its_note_is_saved() {
    let cluster = &mut Cluster::found(1, 3);
    let mut history = cluster.ledger().history;
    history.note_change(REGION, meridian_placement::Run { lineage: 0, restarts: 1 }, 9);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    assert!(matches!(cluster.process(0).member.record(&history), Err(Error::HistoryUnsaved(_))));
}

#[test]
fn nor_is_a_note_lost_to_a_ledger_that_was_read_before_it_was_made() {
    let cluster = &mut Cluster::found(1, 3);
    let ledger = cluster.ledger();
    cluster.acknowledge(0, 1);
    cluster.process(0).member.adopt(&ledger).unwrap();
    cluster.kill(&[1, 2]);
    cluster.run(2);
    assert_ne!(cluster.ledger().history, ledger.history);
}

/// Leaves the machine's ledger as the last release would have, which had gone on without `left_behind`.
fn put_in_format_2(cluster: &Cluster, machine: usize, left_behind: Value) {
    let text = fs::read_to_string(cluster.cache_file(machine)).unwrap();
    let mut body: Value = document::decode("", &text).unwrap();
    let history = &mut body["ledger"]["history"];
    let list = |key: &str| history[key].as_array().unwrap().iter();
    let recoveries = Vec::from_iter(list("recoveries").map(|it| {
        let (id, number, server) = (&it["id"], &it["number"], &it["server"]);
        json!([{"id": id, "number": number, "at_ms": 9, "server": server, "regions": [0]}, 0])
    }));
    let admissions = Vec::from_iter(
        list("admissions").map(|it| json!({"folder": it["folder"], "was_world_running": false})),
    );
    *history = json!({
        "recoveries": recoveries, "unlisted": {}, "admissions": admissions, "left_behind": left_behind,
    });
    let checksum = crc32fast::hash(body.to_string().as_bytes());
    let text = json!({"format": 2, "checksum": checksum, "body": body}).to_string();
    fs::write(cluster.cache_file(machine), text).unwrap();
}

#[test]
fn ledgers_of_format_2_are_read_as_if_both_sides_had_taken_changes() {
    for has_gone_on in [false, true] {
        let cluster = &mut Cluster::found(1, 3);
        cluster.kill(&[1, 2]);
        cluster.force_recovery(0, &[1, 2]);
        put_in_format_2(cluster, 0, json!({}));
        let left_behind = if has_gone_on { json!({"0": [1, 10]}) } else { json!({}) };
        (1..3).for_each(|machine| put_in_format_2(cluster, machine, left_behind.clone()));
        cluster.start_over(BTreeMap::new(), &[0, 1, 2]);
        assert_eq!(serving(cluster, [0, 1, 2]), [!has_gone_on; 3]);
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), cluster.permits[0].1.number);
    }
}
