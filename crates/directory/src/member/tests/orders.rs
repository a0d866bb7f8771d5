//! Orders to recover, and the list of those that were carried out.

use meridian_world::{Moment, ServerId};

use super::cluster::{Cluster, REGION, in_any_order};
use crate::{Error, IfMissing, Owned, coordinator::Coordinator};

#[test]
fn an_order_is_carried_out_once_however_often_it_comes() {
    in_any_order(|cluster| {
        cluster.kill(&[1, 2]);
        let order = cluster.offer(0, &[1, 2]).unwrap();
        cluster.directory.give(&order).unwrap();
        let backup = cluster.back_directory_up();
        cluster.run(2);
        cluster.directory.give(&order).unwrap();
        cluster.run(2);
        cluster.restore_directory(backup);
        cluster.restore_as_told(IfMissing::Proceed).unwrap();
        cluster.run(60);
        assert_eq!(cluster.permits.len(), 1);
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), cluster.permits[0].1.number);
    });
}

#[test]
fn an_order_is_carried_out_though_the_answer_to_its_claim_is_lost() {
    in_any_order(|cluster| {
        cluster.kill(&[1, 2]);
        let order = cluster.offer(0, &[1, 2]).unwrap();
        cluster.directory.give(&order).unwrap();
        cluster.store.faults.lock().loses_an_answer = true;
        cluster.run(3);
        assert_eq!(cluster.permits.len(), 1);
    });
}

/// Server 0 hangs for so long, just as it is ordered to recover. `meanwhile` comes at the start of that.
fn check_that_it_never_is(seconds: u64, meanwhile: fn(&mut Cluster)) {
    in_any_order(|cluster| {
        cluster.kill(&[1]);
        let order = cluster.offer(0, &[1]).unwrap();
        cluster.process(0).is_paused = true;
        cluster.directory.give(&order).unwrap();
        meanwhile(cluster);
        cluster.run(seconds);
        cluster.process(0).is_paused = false;
        cluster.run(10);
        assert!(cluster.permits.is_empty());
        // So the region's copies are as good as before.
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), 0);
    });
}

#[test]
fn an_order_lapses() {
    check_that_it_never_is(10, |_| ());
}

#[test]
fn an_order_ends_when_a_missing_server_comes_back() {
    check_that_it_never_is(1, |cluster| cluster.start(1));
}

#[test]
fn an_order_ends_when_the_region_is_found_running() {
    check_that_it_never_is(2, |cluster| {
        cluster.process(2).health.owned = vec![Owned { region: REGION, ..Owned::default() }];
    });
}

#[test]
fn of_two_orders_that_answer_one_status_only_the_first_is_carried_out() {
    in_any_order(|cluster| {
        for order in [0, 1].map(|machine| cluster.offer(machine, &[2]).unwrap()) {
            cluster.directory.give(&order).unwrap();
            cluster.run(2);
        }
        assert_eq!(cluster.permits.len(), 1);
    });
}

#[test]
fn a_recovery_stays_in_the_map_after_its_old_copies_are_dropped() {
    in_any_order(|cluster| {
        cluster.kill(&[1, 2]);
        cluster.force_recovery(0, &[1, 2]);
        cluster.directory.give(&crate::Order::DropCopies(Vec::new())).unwrap();
        cluster.kill(&[0]);
        cluster.start(1);
        cluster.run(1);
        let number = cluster.permits[0].1.number;
        assert_eq!(
            cluster.process(1).map.as_ref().unwrap().1.history.last_recovery_of(REGION),
            number
        );
    });
}

/// Recovery is forced on server 0. That and the directory are then lost, and it is forced on server 1.
fn force_twice(cluster: &mut Cluster) {
    cluster.kill(&[1, 2]);
    cluster.force_recovery(0, &[1, 2]);
    cluster.kill(&[0]);
    cluster.restore_directory(Default::default());
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    cluster.restore(IfMissing::Proceed).unwrap();
    let doubts = cluster.status().unwrap().doubts;
    assert!(doubts.len() == 1 && doubts[0].starts_with("s0 has been silent since"), "{doubts:?}");
    cluster.force_recovery(1, &[0]);
}

#[test]
fn of_two_recoveries_that_knew_nothing_of_each_other_the_later_stands() {
    for is_directory_lost_again in [false, true] {
        in_any_order(|cluster| {
            force_twice(cluster);
            let later = cluster.ledger().history;
            if is_directory_lost_again {
                cluster.restore_directory(Default::default());
                cluster.restore(IfMissing::Refuse).unwrap();
            }
            cluster.start(0);
            cluster.run(5);
            assert_eq!([0, 1, 2].map(|machine| cluster.id_on(machine)), [None, Some(1), Some(2)]);
            assert!(cluster.ledger().history.recoveries().eq(later.recoveries()));
            assert!(cluster.status().unwrap().problems[0].starts_with("s0 has halted"));
        });
    }
}

#[test]
fn a_lost_directory_is_in_doubt_only_until_every_server_has_reported() {
    in_any_order(|cluster| {
        cluster.restore_directory(Default::default());
        cluster.restore(IfMissing::Refuse).unwrap();
        cluster.kill(&[0]);
        assert_eq!(cluster.status().unwrap().doubts, [""; 0]);
    });
}

#[test]
fn new_servers_are_admitted_after_a_recovery_on_a_minority() {
    in_any_order(|cluster| {
        cluster.kill(&[1, 2]);
        cluster.run(5);
        cluster.force_recovery(0, &[1, 2]);
        cluster.start(3);
        cluster.run(10);
        assert_eq!(cluster.id_on(3), Some(3));
    });
}

#[test]
fn an_order_that_format_1_left_behind_is_never_carried_out_but_casts_doubt_on_older_copies() {
    let mut cluster = Cluster::found(1, 3);
    let order = cluster.offer(1, &[0]).unwrap();
    cluster.directory.give(&order).unwrap();
    cluster.upgrade_from_format_1();
    cluster.offer(1, &[0]);
    let doubts = cluster.status().unwrap().doubts;
    assert!(cluster.permits.is_empty() && doubts[0].starts_with("s1 has copies from before"));
}

#[test]
fn a_recovery_that_only_a_regions_own_log_knows_of_gets_into_the_history() {
    let mut cluster = Cluster::found(1, 3);
    cluster.upgrade_from_format_1();
    cluster.process(0).health.owned =
        vec![Owned { region: REGION, last_recovery: 9, ..Owned::default() }];
    cluster.run(5);
    assert_eq!(cluster.process(2).map.as_ref().unwrap().1.history.last_recovery_of(REGION), 9);
}

/// Recovery is forced on server 0, which is then lost with the directory. The others `go_on` with no order.
fn check_that_it_is_void(go_on: fn(&mut Cluster)) {
    in_any_order(|cluster| {
        cluster.kill(&[1, 2]);
        cluster.force_recovery(0, &[1, 2]);
        cluster.kill(&[0]);
        cluster.restore_directory(Default::default());
        [1, 2].into_iter().for_each(|server| cluster.start(server));
        cluster.restore(IfMissing::Proceed).unwrap();
        go_on(cluster);
        cluster.run(10);
        cluster.kill(&[10]);
        cluster.start(0);
        cluster.run(10);
        assert!(cluster.process(0).member.halted().is_some());
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), 0);
    });
}

#[test]
fn a_recovery_that_only_a_replaced_folder_knows_of_is_void() {
    check_that_it_is_void(|cluster| cluster.start_as(10, 0));
}

#[test]
fn so_is_one_that_every_region_has_gone_on_without() {
    check_that_it_is_void(|cluster| cluster.own_all_regions(1));
}

#[test]
fn but_not_one_that_the_others_have_merely_waited_for() {
    in_any_order(|cluster| {
        cluster.kill(&[1, 2]);
        cluster.force_recovery(0, &[1, 2]);
        cluster.kill(&[0]);
        cluster.restore_directory(Default::default());
        [1, 2].into_iter().for_each(|server| cluster.start(server));
        cluster.run(60);
        cluster.restore(IfMissing::Refuse).unwrap_err();
        cluster.kill(&[1, 2]);
        cluster.start(0);
        cluster.restore(IfMissing::Proceed).unwrap();
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), cluster.permits[0].1.number);
    });
}

#[test]
fn nor_one_that_was_ordered_after_they_had_gone_on() {
    in_any_order(|cluster| {
        cluster.kill(&[0]);
        cluster.own_all_regions(1);
        cluster.restore_directory(Default::default());
        cluster.run(10);
        cluster.kill(&[1, 2]);
        cluster.restore_directory(Default::default());
        cluster.start(0);
        cluster.restore(IfMissing::Proceed).unwrap();
        cluster.force_recovery(0, &[1, 2]);
        cluster.start(1);
        cluster.run(5);
        assert_eq!([0, 1].map(|machine| cluster.id_on(machine)), [Some(0), Some(1)]);
        assert_eq!(cluster.ledger().history.last_recovery_of(REGION), cluster.permits[0].1.number);
    });
}

#[test]
fn the_last_reports_of_a_side_that_was_overruled_leave_no_mark_on_the_history() {
    let cluster = &mut Cluster::found(1, 3);
    force_twice(cluster);
    let standing = cluster.ledger();
    cluster.kill(&[1, 2]);
    cluster.restore_directory(Default::default());
    cluster.start(0);
    cluster.run(5);
    let (mut reports, mut coordinator) =
        (cluster.directory.read_reports().unwrap(), Coordinator::default());
    reports[0].0.health.owned =
        vec![Owned { region: REGION, last_recovery: 99, ..Owned::default() }];
    for round in 0..5 {
        reports[0].1.0 += 1;
        assert_eq!(coordinator.review(Moment(round), &standing, &reports), None);
    }
}

#[test]
fn a_folder_keeps_its_name_if_recovery_was_forced_on_it_after_it_was_replaced() {
    in_any_order(|cluster| {
        cluster.kill(&[0]);
        cluster.start_as(10, 0);
        cluster.run(10);
        cluster.processes.clear();
        cluster.restore_directory(Default::default());
        cluster.start(0);
        cluster.restore(IfMissing::Proceed).unwrap();
        cluster.force_recovery(0, &[1, 2]);
        cluster.start(1);
        cluster.start_as(10, 0);
        cluster.run(10);
        assert_eq!([0, 1].map(|machine| cluster.id_on(machine)), [Some(0), Some(1)]);
        assert!(matches!(cluster.exits[&10], Error::NameTaken { .. }));

        cluster.kill(&[0]);
        cluster.start_as(20, 0);
        cluster.run(10);
        cluster.start(0);
        cluster.run(10);
        assert_eq!(cluster.id_on(20), Some(0));
    });
}

/// Recovery is forced on server 0, and the power fails before its log shows that. `meanwhile` comes
/// next. Returns whether server 1 then restarts the region unasked, having `heard` these servers.
fn restarts_unasked(heard: Option<&[u32]>, meanwhile: fn(&mut Cluster)) -> bool {
    let cluster = &mut Cluster::found(1, 3);
    cluster.kill(&[1, 2]);
    std::fs::copy(cluster.cache_file(0), cluster.data(0).join("backup")).unwrap();
    cluster.force_recovery(0, &[1, 2]);
    meanwhile(cluster);
    cluster.start_over(cluster.back_directory_up(), &[0, 1, 2]);
    cluster.run(5);
    cluster.offer(1, &[]);
    let offered = &mut cluster.process(1).health.stopped[0];
    offered.could_restart_with = heard.map(|it| it.iter().copied().map(ServerId).collect());
    cluster.run(5);
    assert!(cluster.permits.len() <= 2);
    cluster.permits.len() == 2
}

#[test]
fn a_recovery_that_came_to_nothing_holds_no_restart_up() {
    assert!(restarts_unasked(Some(&[0, 1, 2]), |_| ()));
}

#[test]
fn but_it_does_while_a_copy_or_its_server_is_unheard() {
    assert!(!restarts_unasked(None, |_| ()));
    assert!(!restarts_unasked(Some(&[1, 2]), |_| ()));
}

#[test]
fn or_if_it_may_have_taken_a_change() {
    assert!(!restarts_unasked(Some(&[0, 1, 2]), |cluster| {
        cluster.own_all_regions(0);
        cluster.run(5);
    }));
    assert!(!restarts_unasked(Some(&[0, 1, 2]), |cluster| {
        std::fs::rename(cluster.data(0).join("backup"), cluster.cache_file(0)).unwrap();
    }));
    let replace_its_folder =
        |cluster: &mut Cluster| std::fs::remove_dir_all(cluster.data(0)).unwrap();
    assert!(!restarts_unasked(Some(&[0, 1, 2]), replace_its_folder));
}
