//! Who has each name and id, and what a server makes of its own folder.

use std::fs;

use meridian_placement::Standing;
use meridian_world::ServerId;

use super::cluster::{Cluster, in_any_order};
use crate::{Error, Health, IfMissing, Order, Phase, document, store::Store};

/// Starts `server` afresh on another `machine`, while its own hangs.
fn replace_hung(cluster: &mut Cluster, server: usize, machine: usize) {
    cluster.process(server).is_paused = true;
    cluster.start_as(machine, server);
    cluster.run(10);
    assert_eq!(cluster.id_on(machine), Some(server as u32));
}

#[test]
fn a_hung_server_that_wakes_gives_way_to_its_replacement() {
    in_any_order(|cluster| {
        replace_hung(cluster, 1, 11);
        cluster.process(1).is_paused = false;
        cluster.run(10);
        assert!(matches!(cluster.exits[&1], Error::Replaced { .. }));
        cluster.start(1);
        cluster.run(10);
        assert!(matches!(cluster.exits[&1], Error::NameTaken { .. }));
        assert_eq!(cluster.id_on(11), Some(1));
    });
}

#[test]
fn so_it_does_if_the_directory_has_forgotten_the_replacement() {
    in_any_order(|cluster| {
        let backup = cluster.back_directory_up();
        replace_hung(cluster, 1, 11);
        cluster.restore_directory(backup);
        cluster.process(1).is_paused = false;
        cluster.run(10);
        assert!(matches!(cluster.exits[&1], Error::Replaced { .. }));
        assert_eq!(cluster.id_on(11), Some(1));
    });
}

#[test]
fn or_if_it_is_the_first_to_report_to_an_empty_directory() {
    in_any_order(|cluster| {
        replace_hung(cluster, 1, 11);
        cluster.set_directory_down(true);
        cluster.process(1).is_paused = false;
        // Its peers give it no link.
        cluster.process(1).health.is_ready = false;
        cluster.run(5);
        cluster.restore_directory(Default::default());
        cluster.set_directory_down(false);
        cluster.run(10);
        assert_eq!(cluster.id_on(11), Some(1));
        assert!(matches!(cluster.exits[&1], Error::NameTaken { .. }));
    });
}

#[test]
fn or_if_the_replacement_runs_on_a_copy_of_its_folder() {
    in_any_order(|cluster| {
        fs::create_dir(cluster.data(11)).unwrap();
        fs::copy(cluster.cache_file(1), cluster.cache_file(11)).unwrap();
        replace_hung(cluster, 1, 11);
        cluster.process(1).is_paused = false;
        cluster.run(10);
        assert!(matches!(cluster.exits[&1], Error::NameTaken { .. }));
        // Nor can it get back in by starting again.
        cluster.start(1);
        cluster.run(10);
        assert!(matches!(cluster.exits[&1], Error::NameTaken { .. }));
        assert_eq!(cluster.id_on(11), Some(1));
    });
}

#[test]
fn only_one_replaced_folder_at_a_time_takes_its_name_back() {
    in_any_order(|cluster| {
        replace_hung(cluster, 1, 11);
        replace_hung(cluster, 2, 12);
        cluster.kill(&[1, 2, 11, 12]);
        cluster.start(1);
        cluster.process(1).health.is_ready = false;
        cluster.run(5);
        cluster.start(2);
        cluster.run(5);
        assert!(matches!(cluster.exits[&2], Error::SecondOutdatedFolder { .. }));
        assert!(cluster.status().unwrap().doubts[0].contains("s1 runs on a data folder"));
        cluster.force_recovery(1, &[2]);
        assert!(cluster.status().unwrap().doubts[0].contains("s1 runs on a data folder"));

        cluster.process(1).health.is_ready = true;
        cluster.run(5);
        cluster.start(2);
        cluster.run(5);
        assert_eq!([1, 2].map(|machine| cluster.id_on(machine)), [Some(1), Some(2)]);
    });
}

#[test]
fn folders_that_were_only_left_unmounted_all_take_their_names_back() {
    in_any_order(|cluster| {
        for (machines, copies) in [([10, 11, 12], 0), ([0, 1, 2], 1)] {
            cluster.processes.clear();
            for (server, machine) in machines.into_iter().enumerate() {
                cluster.start_as(machine, server);
                cluster.process(machine).health = Health { copies, ..Health::default() };
            }
            cluster.run(10);
            assert_eq!(machines.map(|machine| cluster.id_on(machine)), [0, 1, 2].map(Some));
        }
    });
}

#[test]
fn so_do_two_whose_successors_got_copies_unless_both_got_the_same_region() {
    for is_shared_region_held in [false, true] {
        let cluster = &mut Cluster::found(1, 6);
        let map = cluster.ledger().map();
        let pair = [0, 1].map(|it| map.placement[0][it]);
        let is_shared = |it: &_| pair.iter().all(|id| map.servers_of(*it).contains(id));
        let shared = map.world.land.regions().filter(is_shared);
        let lacking = Vec::from_iter(shared.skip(is_shared_region_held.into()));
        let servers = pair.map(|id| id.0 as usize);
        cluster.kill(&servers);
        for server in servers {
            cluster.start_as(10 + server, server);
            cluster.process(10 + server).health.lacking.clone_from(&lacking);
        }
        cluster.run(15);
        cluster.kill(&servers.map(|server| 10 + server));
        for server in servers {
            cluster.start(server);
            cluster.process(server).health.is_ready = false;
        }
        cluster.run(10);
        assert_eq!(cluster.exits.len(), usize::from(is_shared_region_held));
    }
}

#[test]
fn a_dead_predecessors_late_report_turns_nobody_out() {
    // An earlier release wrote some of its reports without a guard.
    for (delay, is_guarded) in [(0, true), (1, true), (0, false), (1, false), (2, false)] {
        in_any_order(|cluster| {
            cluster.set_directory_down(true);
            cluster.run(10);
            let mut late = std::mem::take(&mut cluster.store.faults.lock().held_up);
            assert_eq!(late.len(), 3);
            late.iter_mut().for_each(|commit| commit.guards.retain(|_| is_guarded));
            (0..3).for_each(|server| cluster.start(server));
            cluster.set_directory_down(false);
            cluster.run(delay);
            late.into_iter().for_each(|commit| drop(cluster.store.commit(commit)));
            cluster.run(10);
            assert!(cluster.exits.is_empty(), "{:?}", cluster.exits);
        });
    }
}

#[test]
fn an_old_ledger_gives_no_newcomer_the_id_of_a_server_that_is_off() {
    for is_restored in [false, true] {
        in_any_order(|cluster| {
            let backup = is_restored.then(|| cluster.back_directory_up());
            cluster.kill(&[2]);
            cluster.start(3);
            cluster.run(10);
            cluster.processes.clear();
            cluster.restore_directory(backup.unwrap_or_default());
            [2, 4].into_iter().for_each(|server| cluster.start(server));
            assert_eq!(cluster.restore(IfMissing::Proceed).is_err(), is_restored);
            cluster.run(20);
            let problems = cluster.status().unwrap().problems;
            assert!(problems.iter().any(|it| it.starts_with("s4 waits to be admitted")));
            cluster.start(0);
            cluster.run(10);
            [1, 3].into_iter().for_each(|server| cluster.start(server));
            cluster.run(10);
            assert_eq!([3, 4].map(|machine| cluster.id_on(machine)), [Some(3), Some(4)]);
        });
    }
}

#[test]
fn a_drained_server_that_was_forgotten_comes_back_draining() {
    let mut cluster = Cluster::found(1, 4);
    cluster.directory.give(&Order::Drain(vec!["s3".into()])).unwrap();
    let voters = [0, 1, 2].map(ServerId);
    let owned = |region| crate::Owned { region, voters: voters.into(), ..Default::default() };
    cluster.process(0).health.owned = cluster.ledger().world.land.regions().map(owned).collect();
    for is_restarted in [false, true] {
        cluster.process(3).is_paused = true;
        cluster.run(40);
        assert_eq!(cluster.ledger().id_of("s3"), None);
        cluster.process(3).is_paused = false;
        if is_restarted {
            cluster.start(3);
            // Its own copy of the ledger may be of any age.
            assert!(cluster.process(3).member.next_map(Default::default()).unwrap().is_none());
        }
        cluster.run(20);
        assert_eq!((cluster.phase(3), cluster.id_on(3)), (Phase::Draining, Some(3)));
    }
}

#[test]
fn servers_that_were_stopped_in_order_take_work_with_the_directory_down() {
    in_any_order(|cluster| {
        (0..3).for_each(|server| cluster.process(server).member.leave());
        cluster.run(2);
        assert_eq!(cluster.phase(0), Phase::Restarting);
        cluster.set_directory_down(true);
        (0..3).for_each(|server| cluster.start(server));
        cluster.run(1);
        for process in cluster.processes.values() {
            let (_, map) = process.map.as_ref().unwrap();
            assert!(map.members.values().all(|member| member.standing == Standing::Serving));
        }
    });
}

#[test]
fn a_server_that_keeps_starting_and_never_works_is_lost_until_it_stays_up() {
    let mut cluster = Cluster::found(1, 4);
    let mut edits = Vec::new();
    for _ in 0..30 {
        cluster.start(3);
        cluster.process(3).health.is_ready = cluster.phase(3) == Phase::Lost;
        cluster.run(1);
        cluster.kill(&[3]);
        cluster.run(2);
        edits.push(cluster.ledger().revision);
    }
    assert_eq!((cluster.phase(3), edits[15]), (Phase::Lost, edits[29]));
    cluster.start(3);
    cluster.run(20);
    assert_eq!(cluster.phase(3), Phase::Serving);
}

#[test]
fn a_flipped_bit_in_one_servers_ledger_changes_nobodys_world() {
    in_any_order(|cluster| {
        let world = cluster.ledger().world;
        cluster.processes.clear();
        cluster.restore_directory(Default::default());
        let text = fs::read_to_string(cluster.cache_file(0)).unwrap();
        fs::write(cluster.cache_file(0), text.replace("\"0.02\"", "\"0.03\"")).unwrap();
        (0..3).for_each(|server| cluster.start(server));
        cluster.restore(IfMissing::Proceed).unwrap();
        cluster.run(10);
        assert!(cluster.processes.values().all(|it| it.map.as_ref().unwrap().1.world == world));
    });
}

#[test]
fn nor_is_a_ledger_with_a_good_checksum_and_another_config_adopted() {
    let mut cluster = Cluster::found(1, 3);
    let (mut ledger, world) = (cluster.ledger(), cluster.ledger().world);
    (ledger.world.avatar_grace_ms, ledger.revision) = (1234, 99);
    let mut entries = cluster.back_directory_up();
    entries.get_mut("ledger").unwrap().value = document::encode(&ledger);
    entries.get_mut("ledger").unwrap().revision.0 += 1000;
    cluster.restore_directory(entries);
    cluster.start(0);
    cluster.run(5);
    assert!(matches!(cluster.exits[&0], Error::OtherConfig(_)));
    assert_eq!(cluster.process(1).map.as_ref().unwrap().1.world, world);
}

#[test]
fn newcomers_do_not_make_up_the_majority_that_would_admit_them() {
    let mut cluster = Cluster::found(1, 3);
    cluster.kill(&[0, 1]);
    cluster.run(5);
    (3..6).for_each(|server| cluster.start(server));
    cluster.run(60);
    assert_eq!(cluster.ledger().listings.len(), 3);

    // A world that runs is proof enough, as when its largest domain has died.
    cluster.own_all_regions(2);
    cluster.run(5);
    assert_eq!(cluster.ledger().listings.len(), 6);
}

#[test]
fn a_world_that_was_put_back_to_one_server_gives_way_however_often_it_was_edited() {
    let mut cluster = Cluster::found(1, 1);
    let backups = (cluster.back_directory_up(), fs::read(cluster.cache_file(0)).unwrap());
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    cluster.run(10);
    let grown = cluster.ledger();
    cluster.processes.clear();
    cluster.restore_directory(backups.0);
    fs::write(cluster.cache_file(0), backups.1).unwrap();
    while cluster.ledger().revision <= grown.revision {
        cluster.directory.give(&Order::Undrain(Vec::new())).unwrap();
    }
    (0..3).for_each(|server| cluster.start(server));
    cluster.run(5);
    assert_eq!(
        (cluster.ledger().map().planned_copies(), cluster.ledger().listings),
        (3, grown.listings)
    );
}

#[test]
fn one_that_has_grown_again_gives_no_id_twice_and_either_side_can_be_kept() {
    for is_of_format_1 in [false, true] {
        let mut cluster = Cluster::found(1, 1);
        is_of_format_1.then(|| cluster.upgrade_from_format_1());
        let backups = (cluster.back_directory_up(), fs::read(cluster.cache_file(0)).unwrap());
        cluster.own_all_regions(0);
        [1, 2].into_iter().for_each(|server| cluster.start(server));
        cluster.run(10);
        is_of_format_1.then(|| cluster.upgrade_from_format_1());
        cluster.processes.clear();
        cluster.restore_directory(backups.0);
        fs::write(cluster.cache_file(0), backups.1).unwrap();
        for servers in [[0, 3], [1, 2]] {
            servers.into_iter().for_each(|server| cluster.start(server));
            cluster.own_all_regions(0);
            cluster.run(10);
        }
        assert_eq!([0, 1, 3].map(|it| cluster.id_on(it)), [Some(0), None, Some(1)]);
        for (servers, ids) in [([1, 2], [1, 2]), ([0, 3], [0, 1])] {
            cluster.start_over(Default::default(), &servers[..1]);
            cluster.restore(IfMissing::Proceed).unwrap();
            cluster.start(servers[1]);
            cluster.run(5);
            assert_eq!(servers.map(|it| cluster.id_on(it)), ids.map(Some));
        }
    }
}

#[test]
fn a_backup_from_before_folders_had_ids_is_the_same_folder() {
    let mut cluster = Cluster::found(1, 3);
    cluster.upgrade_from_format_1();
    fs::copy(cluster.cache_file(0).with_extension("old"), cluster.cache_file(0)).unwrap();
    let folders = cluster.ledger().map().folders;
    cluster.set_directory_down(true);
    cluster.start(0);
    cluster.run(1);
    assert_eq!(cluster.process(0).map.as_ref().unwrap().1.folders, folders);
}

/// Servers 0 and 1 have taken in server 5 while 2, 3 and 4 were off. After a power cut those three
/// start first, with a newcomer, and with a directory that is empty or as old as they are.
#[test]
fn a_stale_majority_that_runs_no_region_costs_no_server_its_id() {
    for is_restored in [false, true] {
        let mut cluster = Cluster::found(1, 5);
        let backup = is_restored.then(|| cluster.back_directory_up());
        cluster.kill(&[2, 3, 4]);
        cluster.own_all_regions(0);
        cluster.start(5);
        cluster.run(10);
        cluster.processes.clear();
        cluster.restore_directory(backup.unwrap_or_default());
        for servers in [&[2, 3, 4, 6][..], &[0, 1, 5]] {
            for &server in servers {
                cluster.start(server);
                cluster.process(server).health.is_ready = false;
            }
            _ = cluster.restore(IfMissing::Proceed);
            cluster.run(60);
        }
        assert_eq!([0, 1, 5, 6].map(|it| cluster.id_on(it)), [0, 1, 5, 6].map(Some));
    }
}

/// The same, but those three were frozen. For a moment after waking they say what they did before.
#[test]
fn nor_does_one_that_was_frozen() {
    for (seed, did_own_all) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::found(seed, 5);
        did_own_all.then(|| cluster.own_all_regions(2));
        cluster.run(10);
        let backup = cluster.back_directory_up();
        (2..5).for_each(|server| cluster.process(server).is_paused = true);
        cluster.own_all_regions(0);
        cluster.start(5);
        cluster.run(10);
        cluster.kill(&[0, 1, 5]);
        cluster.restore_directory(backup);
        (2..5).for_each(|server| cluster.process(server).is_paused = false);
        cluster.start(6);
        cluster.run(2);
        (2..5).for_each(|server| cluster.process(server).health = Default::default());
        cluster.run(60);
        [0, 1, 5].into_iter().for_each(|server| cluster.start(server));
        cluster.run(60);
        assert_eq!([5, 6].map(|it| cluster.id_on(it)), [5, 6].map(Some), "seed {seed}");
    }
}

/// Drains server 3, lets it be forgotten, and starts machine 13 under its name.
fn reuse_a_name(cluster: &mut Cluster) {
    cluster.own_all_regions(0);
    cluster.directory.give(&Order::Drain(vec!["s3".into()])).unwrap();
    cluster.kill(&[3]);
    cluster.run(40);
    cluster.start_as(13, 3);
    cluster.run(5);
    assert_eq!(cluster.id_on(13), Some(4));
}

#[test]
fn an_old_directory_takes_back_a_server_whose_name_it_gives_to_one_that_was_drained_since() {
    for seed in 0..20 {
        let cluster = &mut Cluster::found(seed, 4);
        let backup = cluster.back_directory_up();
        reuse_a_name(cluster);
        cluster.start_over(backup, &[]);
        cluster.start_as(13, 3);
        (0..3).for_each(|server| cluster.start(server));
        cluster.run(20);
        assert_eq!((cluster.id_on(13), cluster.ledger().listings.len()), (Some(4), 4));
        cluster.start(3);
        cluster.run(10);
        assert_eq!([3, 13].map(|machine| cluster.id_on(machine)), [None, Some(4)]);
    }
}

#[test]
fn but_not_if_only_that_server_remembers_the_drain() {
    let cluster = &mut Cluster::found(1, 4);
    let backup = cluster.back_directory_up();
    let folders = [0, 1, 2].map(|it| (it, fs::read(cluster.cache_file(it)).unwrap()));
    reuse_a_name(cluster);
    for (machine, folder) in folders {
        fs::write(cluster.cache_file(machine), folder).unwrap();
    }
    cluster.start_over(backup, &[0, 1, 2]);
    for machine in [13, 3] {
        cluster.start_as(machine, 3);
        cluster.run(10);
    }
    assert_eq!([3, 13].map(|machine| cluster.id_on(machine)), [Some(3), None]);
}
