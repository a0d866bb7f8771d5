//! Restores of the directory, and copies of folders that meet the live world.

use std::{collections::BTreeMap, fs, path::Path};

use meridian_placement::{Contact, Halt};
use meridian_world::Moment;
use rand::{RngExt, seq::IndexedRandom};

use super::{
    cluster::{Cluster, REGION, in_any_order},
    store::seeds_of_play,
};
use crate::{Error, IfMissing};

const ALL: [usize; 3] = [0, 1, 2];

fn contacts(cluster: &mut Cluster) -> [Option<Contact>; 3] {
    ALL.map(|machine| cluster.process(machine).map.as_ref().map(|(_, map)| map.contact))
}

fn folder(cluster: &Cluster, machine: usize) -> Vec<u8> {
    fs::read(cluster.cache_file(machine)).unwrap()
}

fn put_folder(cluster: &Cluster, machine: usize, folder: &[u8]) {
    fs::create_dir_all(cluster.data(machine)).unwrap();
    fs::write(cluster.cache_file(machine), folder).unwrap();
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// Starts copies of these servers at other addresses, with an empty directory or a copy of the live one.
fn drill_of(live: &mut Cluster, servers: &[usize], has_directory: bool) -> Cluster {
    let mut drill = Cluster::new(live.rng.random());
    drill.site = "drill";
    if has_directory {
        drill.restore_directory(live.back_directory_up());
    }
    for &server in servers {
        copy_files(&live.data(server), &drill.data(server));
        drill.start(server);
    }
    drill.run(10);
    drill
}

#[test]
fn the_directory_counts_as_down_only_once_reports_have_failed_for_seconds() {
    in_any_order(|cluster| {
        cluster.set_directory_down(true);
        for (seconds, is_down) in [(2, false), (4, true)] {
            cluster.run(seconds);
            let (now, process) = (cluster.now, cluster.process(0));
            assert!(!process.member.is_directory_reachable());
            assert_eq!(
                process.member.is_directory_down(Moment(0) + (now - process.started)),
                is_down
            );
        }
    });
}

#[test]
fn servers_run_on_without_a_lost_directory_and_fill_it_only_on_command() {
    in_any_order(|cluster| {
        let before = cluster.ledger();
        cluster.restore_directory(BTreeMap::new());
        cluster.run(5);
        cluster.start(2);
        cluster.run(20);
        assert!(matches!(cluster.directory.ledger(), Err(Error::NoWorld)));
        assert_eq!(contacts(cluster), [Contact::Lost, Contact::Lost, Contact::Empty].map(Some));
        assert!(!cluster.process(0).member.is_directory_reachable());

        let after = cluster.restore(IfMissing::Refuse).unwrap();
        assert_eq!(contacts(cluster), [Some(Contact::Confirmed); 3]);
        assert_eq!(after.listings, before.listings);
        assert_ne!(after.history.identity(), before.history.identity());
        assert!(matches!(cluster.restore(IfMissing::Refuse), Err(Error::NotEmpty(_))));
    });
}

#[test]
fn the_command_takes_the_newest_ledger_that_any_server_has() {
    in_any_order(|cluster| {
        cluster.kill(&[2]);
        cluster.start(3);
        cluster.run(10);
        let newcomer = cluster.ledger().id_of("s3").expect("it has joined");
        cluster.start_over(BTreeMap::new(), &ALL);
        assert_eq!(cluster.restore(IfMissing::Proceed).unwrap().id_of("s3"), Some(newcomer));
    });
}

#[test]
fn the_command_picks_no_side_and_leaves_no_server_out_unasked() {
    let live = &mut Cluster::found(1, 3);
    let mut drill = drill_of(live, &[0], false);
    drill.restore(IfMissing::Proceed).unwrap();
    put_folder(live, 0, &folder(&drill, 0));
    live.start_over(BTreeMap::new(), &ALL);
    assert!(matches!(live.restore(IfMissing::Proceed), Err(Error::SeveralClusters(_))));
    live.kill(&[0]);
    assert!(
        matches!(live.restore(IfMissing::Refuse), Err(Error::ServersMissing(it)) if it == ["s0"])
    );
    live.restore(IfMissing::Proceed).unwrap();
    live.start(0);
    live.run(2);
    assert_eq!(live.process(0).member.halted(), Some(Halt::Stray));
    assert!(live.status().unwrap().problems[0].starts_with("s0 has halted"));
    assert!(matches!(live.restore(IfMissing::Proceed), Err(Error::NotEmpty(_))));
    assert!(matches!(live.restore_as_told(IfMissing::Proceed), Err(Error::SeveralClusters(_))));
}

#[test]
fn a_directory_from_before_a_recovery_counts_as_lost() {
    for is_power_cut in [false, true] {
        in_any_order(|cluster| {
            let backup = cluster.back_directory_up();
            cluster.force_recovery(0, &[]);
            cluster.restore_directory(backup.clone());
            if is_power_cut {
                cluster.start_over(backup, &ALL);
            }
            cluster.run(10);
            assert_eq!(contacts(cluster), [(!is_power_cut).then_some(Contact::Lost); 3]);
            assert!(cluster.status().unwrap().problems[0].contains("restore-directory"));

            assert!(matches!(cluster.restore(IfMissing::Refuse), Err(Error::NotEmpty(_))));
            let restored = cluster.restore_as_told(IfMissing::Refuse).unwrap();
            assert_eq!(restored.history.last_recovery_of(REGION), cluster.permits[0].1.number);
            assert_eq!(contacts(cluster), [Some(Contact::Confirmed); 3]);
        });
    }
}

#[test]
fn the_reports_in_a_directory_from_before_a_move_move_nobody_back() {
    in_any_order(|cluster| {
        let backup = cluster.back_directory_up();
        cluster.site = "new";
        cluster.start(1);
        cluster.run(10);
        let moved = cluster.ledger().listings;
        cluster.restore_directory(backup);
        cluster.run(10);
        assert_eq!(contacts(cluster), [Some(Contact::Confirmed); 3]);
        assert_eq!(cluster.ledger().listings, moved);
    });
}

#[test]
fn a_copy_that_is_pointed_at_the_live_directory_takes_no_running_servers_name() {
    in_any_order(|cluster| {
        let before = cluster.ledger();
        put_folder(cluster, 11, &folder(cluster, 1));
        cluster.site = "drill";
        cluster.start_as(11, 1);
        assert!(cluster.process(11).member.next_map(Default::default()).unwrap().is_none());
        cluster.run(10);
        assert!(matches!(cluster.exits[&11], Error::NameTaken { .. }));
        assert_eq!(cluster.ledger(), before);
    });
}

/// Copies all of a machine's folder to another machine, and lets the original run on.
fn take_snapshot(cluster: &mut Cluster, from: usize, to: usize) {
    copy_files(&cluster.data(from), &cluster.data(to));
    cluster.run(2);
}

#[test]
fn nor_that_of_a_silent_one_whose_own_folder_may_still_move() {
    in_any_order(|cluster| {
        let before = cluster.ledger();
        take_snapshot(cluster, 1, 11);
        cluster.start(1);
        cluster.run(1);
        cluster.kill(&[1]);
        cluster.site = "elsewhere";
        cluster.start_as(11, 1);
        cluster.run(10);
        assert_eq!(cluster.ledger(), before);
        assert!(cluster.exits[&11].to_string().contains("an older copy"));

        take_snapshot(cluster, 1, 12);
        cluster.start_as(12, 1);
        cluster.run(10);
        assert_eq!(cluster.id_on(12), Some(1));
    });
}

#[test]
fn a_clone_that_claims_its_originals_address_gives_way_when_that_wakes_or_restarts() {
    for does_restart in [false, true] {
        in_any_order(|cluster| {
            take_snapshot(cluster, 1, 11);
            cluster.process(1).is_paused = true;
            cluster.start_as(11, 1);
            // It gets no link, and the original needs a while to catch up.
            cluster.process(11).health.is_ready = false;
            cluster.run(8);
            if does_restart {
                cluster.start(1);
            }
            cluster.process(1).is_paused = false;
            for is_ready in [false, true] {
                cluster.process(1).health.is_ready = is_ready;
                cluster.run(5);
            }
            assert_eq!(cluster.id_on(1), Some(1));
            assert!(matches!(cluster.exits[&11], Error::NameTaken { .. }));
        });
    }
}

#[test]
fn a_drill_has_its_own_identity_and_sends_no_client_to_a_live_server() {
    for has_directory in [false, true] {
        in_any_order(|live| {
            let drill = &mut drill_of(live, &[0, 1], has_directory);
            let check_urls = |drill: &mut Cluster| {
                let members = drill.process(0).map.as_ref().unwrap().1.members.values();
                assert!(members.into_iter().all(|it| !it.client_url.contains("live")));
            };
            check_urls(drill);
            assert_eq!(drill.restore(IfMissing::Proceed).is_err(), has_directory);
            check_urls(drill);
            assert!(!live.ledger().history.includes(drill.ledger().history.identity()));
        });
    }
}

/// The live world goes through recoveries and lost directories, while drills of it do the same, and
/// folders from either are started in it. Only the play knows where each folder has been.
fn play(seed: u64) {
    let live = &mut Cluster::found(seed, 3);
    let mut backups = vec![BTreeMap::new()];
    // Each with its server, and whether it has been part of another cluster.
    let mut shelf = Vec::<(usize, Vec<u8>, bool)>::new();
    for _ in 0..12 {
        let server = live.rng.random_range(0..3);
        match live.rng.random_range(0..7) {
            0 => {
                backups.push(live.back_directory_up());
                shelf.push((server, folder(live, server), false));
            }
            1 => live.force_recovery(server, &[]),
            2 => {
                let backup = backups.choose(&mut live.rng).unwrap().clone();
                live.restore_directory(backup.clone());
                if live.rng.random() {
                    live.start_over(backup, &ALL);
                }
                live.run(5);
                let outcome = live.restore_as_told(IfMissing::Refuse);
                assert!(
                    matches!(outcome, Ok(_) | Err(Error::NotEmpty(_))),
                    "seed {seed}: {outcome:?}"
                );
            }
            3 | 4 => {
                let has_directory = live.rng.random();
                let mut drill = drill_of(live, &ALL[..=server], has_directory);
                _ = drill.restore(IfMissing::Proceed);
                for _ in 0..live.rng.random_range(0..3) {
                    drill.force_recovery(server, &[]);
                }
                shelf.push((server, folder(&drill, server), true));
            }
            _ => {
                let Some((server, old, is_stray)) = shelf.choose(&mut live.rng) else { continue };
                start_and_take_out(live, *server, old, *is_stray);
            }
        }
        assert_eq!(contacts(live), [Some(Contact::Confirmed); 3], "seed {seed}");
        let last = live.permits.last().map_or(0, |(_, permit)| permit.number);
        for machine in ALL {
            let history = &live.process(machine).map.as_ref().unwrap().1.history;
            assert_eq!(history.last_recovery_of(REGION), last, "seed {seed}");
        }
    }
}

fn start_and_take_out(live: &mut Cluster, server: usize, old: &[u8], is_stray: bool) {
    let (own, history) = (folder(live, server), live.ledger().history);
    put_folder(live, server, old);
    let (is_down, is_power_cut) = live.rng.random();
    live.set_directory_down(is_down);
    for machine in ALL.into_iter().filter(|&it| is_power_cut || it == server) {
        live.start(machine);
    }
    live.run(5);
    live.set_directory_down(false);
    live.run(5);
    let halts = ALL.map(|machine| live.process(machine).member.halted().is_some());
    assert_eq!(halts, ALL.map(|machine| is_stray && machine == server));
    assert!(!is_stray || folder(live, server) == old, "a stray folder was written to");
    assert_eq!(live.ledger().history, history);
    put_folder(live, server, &own);
    live.start(server);
    live.run(2);
}

/// `SEEDS=10000` plays more of them.
#[test]
fn whatever_drills_do_only_their_folders_halt_and_only_the_live_recoveries_count() {
    seeds_of_play().for_each(play);
}

#[test]
fn a_server_that_a_recovery_passed_over_waits_for_a_directory_that_lists_the_recovery() {
    in_any_order(|cluster| {
        let mut elsewhere = drill_of(cluster, &[0], true);
        elsewhere.force_recovery(0, &[1, 2]);
        let identity = elsewhere.ledger().history.identity();
        let halt = Halt::PassedOver { server: meridian_world::ServerId(0), identity };
        cluster.kill(&[0, 2]);
        cluster.process(1).member.halt(halt.clone());
        cluster.run(10);
        assert_eq!(cluster.process(1).member.halted(), Some(halt.clone()));
        for is_down in [true, false] {
            cluster.set_directory_down(is_down);
            cluster.start(1);
            cluster.run(5);
            assert_eq!(cluster.process(1).member.halted(), Some(halt.clone()));
        }
        cluster.restore_directory(elsewhere.back_directory_up());
        cluster.run(10);
        assert_eq!(cluster.process(1).member.halted(), None);
    });
}

/// An old directory turns the true servers away just as the true one does a drill's.
#[test]
fn or_for_an_operator_even_if_it_was_restarted_in_doubt_and_its_directory_turns_that_peer_away() {
    let cluster = &mut Cluster::found(1, 3);
    let mut elsewhere = drill_of(cluster, &[0], true);
    elsewhere.force_recovery(0, &[1, 2]);
    let identity = elsewhere.ledger().history.identity();
    cluster.process(1).member.remember_recovery(meridian_world::ServerId(0), identity);
    std::fs::copy(elsewhere.cache_file(0), cluster.cache_file(0)).unwrap();
    (0..2).for_each(|server| cluster.start(server));
    cluster.run(10);
    assert_eq!(cluster.id_on(1), None);
    std::fs::remove_file(cluster.data(1).join("passed-over")).unwrap();
    cluster.start(1);
    cluster.run(5);
    assert_eq!(cluster.id_on(1), Some(1));
}

/// Server 0 is off, and its folder has been through a recovery elsewhere. It has told server 1 of that,
/// before it had reached any directory.
fn tell_of_an_unjudged_recovery(cluster: &mut Cluster) -> Halt {
    let mut elsewhere = drill_of(cluster, &[0], true);
    elsewhere.force_recovery(0, &[1, 2]);
    let identity = elsewhere.ledger().history.identity();
    let halt = Halt::UnjudgedPeer { server: meridian_world::ServerId(0), identity };
    cluster.kill(&[0]);
    put_folder(cluster, 0, &folder(&elsewhere, 0));
    cluster.process(1).member.halt(halt.clone());
    halt
}

#[test]
fn an_unjudged_peers_word_outlasts_restarts_and_ends_once_the_directory_hears_from_that_server() {
    for is_folder_moved_aside in [false, true] {
        in_any_order(|cluster| {
            let halt = tell_of_an_unjudged_recovery(cluster);
            for is_down in [true, false] {
                cluster.set_directory_down(is_down);
                cluster.start(1);
                cluster.run(10);
                assert_eq!(cluster.process(1).member.halted(), Some(halt.clone()));
            }
            if is_folder_moved_aside {
                fs::remove_dir_all(cluster.data(0)).unwrap();
            }
            cluster.start(0);
            cluster.run(10);
            assert_eq!(cluster.id_on(1), Some(1));
            assert_eq!(cluster.process(0).member.halted().is_none(), is_folder_moved_aside);
        });
    }
}

#[test]
fn an_unjudged_peers_word_does_not_take_the_place_of_a_confirmed_ones() {
    let cluster = &mut Cluster::found(1, 3);
    let halt = tell_of_an_unjudged_recovery(cluster);
    let Halt::UnjudgedPeer { server, identity } = halt else { unreachable!() };
    cluster.process(1).member.remember_recovery(server, identity);
    cluster.process(1).member.halt(halt);
    (0..2).for_each(|server| cluster.start(server));
    cluster.run(10);
    assert_eq!(cluster.process(1).member.halted(), Some(Halt::PassedOver { server, identity }));
}

/// A drill of these servers, which has heard from server 2 of a recovery that was forced after the copy.
fn drill_that_met_a_later_recovery(servers: &[usize], has_directory: bool) -> Cluster {
    let live = &mut Cluster::found(1, 3);
    let mut drill = drill_of(live, servers, has_directory);
    live.force_recovery(2, &[]);
    let identity = live.ledger().history.identity();
    for &server in servers {
        let halt = Halt::PassedOver { server: meridian_world::ServerId(2), identity };
        drill.process(server).member.halt(halt);
    }
    drill.run(5);
    drill
}

#[test]
fn a_restore_at_other_addresses_frees_a_drill_from_the_live_worlds_recoveries() {
    for servers in [&ALL[..], &ALL[..2]] {
        let drill = &mut drill_that_met_a_later_recovery(servers, false);
        let ledger = drill.restore(IfMissing::Proceed).unwrap();
        assert_eq!(drill.process(0).member.halted(), None);
        assert!(ledger.listings.values().all(|it| !it.profile.peer_address.contains("live")));
        ALL.into_iter().for_each(|server| drill.start(server));
        drill.run(10);
        assert_eq!(contacts(drill), [Some(Contact::Confirmed); 3]);
    }
}

#[test]
fn a_restore_that_leaves_any_server_at_its_address_frees_none() {
    let drill = &mut drill_that_met_a_later_recovery(&[0, 1], false);
    drill.site = "live";
    drill.start(1);
    drill.run(5);
    drill.restore(IfMissing::Proceed).unwrap();
    for server in [0, 1] {
        assert!(matches!(drill.process(server).member.halted(), Some(Halt::PassedOver { .. })));
    }
}

#[test]
#[should_panic(expected = "known issue L33")]
fn a_drill_with_a_copy_of_the_directory_runs_though_it_has_met_a_later_recovery() {
    let drill = &mut drill_that_met_a_later_recovery(&[0, 1], true);
    assert_eq!(drill.process(0).member.halted(), None, "known issue L33");
}

/// Runs a drill, and later starts its folders again with what the live directory then holds.
fn drill_repeated_at(live: &mut Cluster, drill_s: u64) -> Cluster {
    let mut drill = drill_of(live, &ALL, false);
    drill.restore(IfMissing::Refuse).unwrap();
    drill.run(drill_s);
    live.run(60);
    drill.start_over(live.back_directory_up(), &ALL);
    drill
}

#[test]
fn a_directory_that_has_a_ledger_is_not_restored_from_a_drill_however_long_that_has_run() {
    for drill_s in [0, 120] {
        let live = &mut Cluster::found(1, 3);
        let mut drill = drill_repeated_at(live, drill_s);
        assert!(matches!(drill.restore(IfMissing::Proceed), Err(Error::NotEmpty(_))));
        assert_eq!(drill.ledger(), live.ledger());
    }
}

#[test]
fn a_copy_that_has_halted_is_not_taken_for_the_server_whose_name_it_has() {
    let problems = drill_repeated_at(&mut Cluster::found(1, 3), 0).status().unwrap().problems;
    assert!(problems[0].starts_with("not the server at live-0, but"), "{problems:?}");
    assert!(problems[0].contains("at drill-0"));
}
