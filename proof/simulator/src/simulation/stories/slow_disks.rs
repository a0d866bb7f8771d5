//! A disk that crawls must not add to what the next failure costs.

use meridian_checker::{Excuse, Scope};
use meridian_node::Host;
use meridian_world::ServerId;
use rayon::prelude::*;

use super::*;

const SERVERS: usize = 5;
const STAGE: RegionId = RegionId(0);
/// Writes take from a quarter of this to all of it, and so 1.5 s on average.
const MOST_FSYNC_MS: u32 = 2400;
const SLOW_FROM_MS: u64 = 6000;
const END_MS: u64 = 36_000;

/// Each region has a viewer, and the first so many have an object that keeps moving.
pub(super) fn town(busy_regions: usize, luck: u64) -> Scenario {
    town_on(Scenario::strip(SERVERS as u32, SERVERS, luck), busy_regions)
}

fn town_on(mut scenario: Scenario, busy_regions: usize) -> Scenario {
    (scenario.healed, scenario.quiet) = (after_opening(END_MS), after_opening(END_MS));
    for region in scenario.world.land.regions() {
        let ids = Vec::from_iter(scenario.ids_of(region).take(2));
        scenario.roles.push(Role::viewer(after_opening(0), ids[0], spot(region, 0)));
        let mut driver = Role::default();
        driver.create(after_opening(0), ids[1], spot(region, 0), 1800);
        for step in (1..END_MS / 50).filter(|_| region.index() < busy_regions) {
            driver.move_to(after_opening(50 * step), ids[1], spot(region, step as u32));
        }
        scenario.roles.push(driver);
    }
    scenario
}

fn slow_down(scenario: &mut Scenario, servers: &[usize]) {
    let fault = Fault::SlowDisk { servers: servers.to_vec(), most_fsync_ms: MOST_FSYNC_MS };
    scenario.faults.push((after_opening(SLOW_FROM_MS)..scenario.healed, fault));
}

/// The last so many of the stage's disks are slow, and its owner is killed so much later.
fn crash_beside(slow_disks: usize, later_ms: u64, luck: u64) -> Scenario {
    let mut scenario = town(SERVERS, luck);
    let servers = scenario.placement().swap_remove(STAGE.index());
    slow_down(&mut scenario, &servers[3 - slow_disks..]);
    let from = after_opening(SLOW_FROM_MS + later_ms);
    scenario.strike(Blow::Kill, &servers[..1], from, scenario.healed - from);
    scenario
}

fn assert_on_time(scenario: &Scenario) {
    let verdict = scenario.run();
    assert!(verdict.is_clean(), "{scenario}{verdict}");
}

#[test]
fn deadlines_hold_within_5_s_of_a_crash_beside_a_disk_of_a_second_and_a_half() {
    (0..8).into_par_iter().for_each(|luck| assert_on_time(&crash_beside(1, 5000, luck)));
}

#[test]
fn and_beside_two_such_disks() {
    (0..8).into_par_iter().for_each(|luck| {
        let scenario = crash_beside(2, 20_000, luck);
        // Until its copies have moved, the stage has no sound majority.
        let (from, until) = (after_opening(SLOW_FROM_MS), after_opening(SLOW_FROM_MS + 15_000));
        let verdict = scenario.run();
        let mut history = verdict.history.unwrap();
        history.run.excuses.push(Excuse { from, until, scope: Scope::Everything });
        assert_kept(&history, &verdict.complaints, &scenario.to_string());
    });
}

/// Their regions' copies move with their help, and meanwhile all that is sent shares their writes.
#[test]
fn a_region_stands_still_for_no_more_than_5_s_as_two_of_its_disks_turn_slow() {
    (0..8).into_par_iter().for_each(|luck| {
        let mut scenario = town(1, luck);
        let servers = scenario.placement().swap_remove(STAGE.index());
        let servers = servers[luck as usize % 2..][..2].to_vec();
        let fault = Fault::SlowDisk { servers, most_fsync_ms: 2000 };
        scenario.faults.push((after_opening(SLOW_FROM_MS)..scenario.healed, fault));
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        let mut served = Vec::from_iter((SLOW_FROM_MS..END_MS).step_by(100).map(|ms| {
            simulation.play_until(after_opening(ms));
            let processes = simulation.servers.iter().flat_map(|it| &it.process);
            let regions = processes.flat_map(|it| it.host.owned_regions());
            let object = scenario.ids_of(STAGE).nth(1).unwrap();
            (ms, regions.flat_map(|it| it.roots()).find(|(id, _)| *id == object))
        }));
        served.retain(|(_, state)| state.is_some());
        served.dedup_by_key(|(_, state)| *state);
        let times = Vec::from_iter(served.iter().map(|(ms, _)| *ms).chain([END_MS]));
        let longest_ms = times.windows(2).map(|it| it[1] - it[0]).max().unwrap();
        assert!(longest_ms <= 5000, "{luck}: {longest_ms} ms");
    });
}

#[test]
fn the_copies_come_back_once_the_disk_is_well_and_not_before() {
    let mut scenario = town(SERVERS, 0);
    let slow = scenario.placement()[STAGE.index()][2];
    // Long after its last write, and after a slow server's first rest would have ended.
    scenario.healed = after_opening(80_000);
    slow_down(&mut scenario, &[slow]);
    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    let votes = (15..120).map(|second| {
        simulation.play_until(after_opening(1000 * second));
        let host = &simulation.servers[slow].process.as_ref().unwrap().host;
        let has_vote =
            host.replicas().status().any(|it| it.voters.contains(&ServerId(slow as u32)));
        (second, has_vote)
    });
    let mut changes = Vec::from_iter(votes);
    changes.dedup_by_key(|(_, has_vote)| *has_vote);
    assert!(matches!(changes[..], [(15, false), (105..110, true)]), "{changes:?}");
}

/// Its copies and its views once came back together, and it was then found slow for want of CPU.
#[test]
fn a_busy_server_is_not_overloaded_by_the_return_of_its_copies() {
    assert_on_time(&Scenario::with_overload(7_300_262));
}

/// Whether any server ever takes its own disk for a crawling one.
fn finds_a_crawling_disk(scenario: &Scenario) -> bool {
    let mut simulation = Simulation::new(scenario);
    simulation.open();
    (0..END_MS).step_by(100).any(|ms| {
        simulation.play_until(after_opening(ms));
        let mut processes = simulation.servers.iter().flat_map(|server| &server.process);
        processes.any(|process| process.host.is_disk_crawling())
    })
}

#[test]
fn no_disk_is_given_up_while_all_are_slow_even_if_some_are_idle() {
    (0..8).into_par_iter().for_each(|luck| {
        for (slow, is_found) in [(&[0][..], true), (&[0, 1, 2, 3, 4], false)] {
            let mut scenario = town([1, SERVERS][luck as usize % 2], luck);
            slow_down(&mut scenario, slow);
            assert_eq!(finds_a_crawling_disk(&scenario), is_found, "{scenario}");
        }
    });
}

/// A server that is found slow takes no new subscriptions while it hands its regions over.
#[test]
fn a_server_that_was_slow_for_a_moment_feeds_every_mirror_once_it_has_its_regions_back() {
    (0..8).into_par_iter().for_each(|luck| {
        let mut scenario = town(SERVERS, luck);
        let servers = scenario.placement().swap_remove(STAGE.index());
        let (tower, mut builder) = (scenario.ids_of(STAGE).nth(2).unwrap(), Role::default());
        builder.create(after_opening(0), tower, spot(STAGE, 0), 100_000);
        for step in 1..200 {
            builder.move_to(after_opening(100 * step), tower, spot(STAGE, step as u32));
        }
        scenario.roles.push(builder);
        let hiccup = Fault::SlowDisk { servers: vec![servers[0]], most_fsync_ms: 300 };
        scenario.faults.push((after_opening(6000)..after_opening(6500), hiccup));
        // It is called back from its rest, since all the others have become slow too.
        let others = Vec::from_iter((0..SERVERS).filter(|&it| it != servers[0]));
        let hiccup = Fault::SlowDisk { servers: others, most_fsync_ms: 300 };
        scenario.faults.push((after_opening(6500)..after_opening(7500), hiccup));
        // The stage's owner gives up on a mirror that it can't reach, which must then subscribe again.
        let other = (0..SERVERS).find(|it| !servers.contains(it)).unwrap();
        scenario.strike(Blow::Cut, &[other], after_opening(9500), Duration::from_millis(600));
        assert_on_time(&scenario);
    });
}

/// The longest that the hosts' `count` stands still after the crash of the stage's owner, with no server to take a copy.
fn longest_pause_among_three_ms(slow: &[usize], count: fn(&Host) -> u64) -> u64 {
    const CRASH_MS: u64 = 20_000;
    let pause_ms = |luck| {
        let mut scenario = town_on(Scenario::strip(1, 3, luck), 1);
        let placement = scenario.placement().swap_remove(STAGE.index());
        let servers = slow.iter().map(|&it| placement[it]).collect();
        let fault = Fault::SlowDisk { servers, most_fsync_ms: 1800 };
        scenario.faults.push((after_opening(SLOW_FROM_MS)..scenario.healed, fault));
        let from = after_opening(CRASH_MS);
        scenario.strike(Blow::Kill, &placement[..1], from, scenario.healed - from);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        let mut count_after = |ms| {
            simulation.play_until(after_opening(CRASH_MS + ms));
            let processes = simulation.servers.iter().flat_map(|it| &it.process);
            processes.map(|it| count(&it.host)).sum::<u64>()
        };
        let before = count_after(1);
        (100..END_MS - CRASH_MS).step_by(100).find(|&ms| count_after(ms) > before).unwrap()
    };
    (0..8).into_par_iter().map(pause_ms).max().unwrap()
}

#[test]
fn three_servers_go_on_within_5_s_of_a_crash_beside_slow_disks() {
    let pauses_ms = [&[1][..], &[2], &[1, 2]]
        .map(|slow| longest_pause_among_three_ms(slow, |it| it.counters().entries));
    assert!(pauses_ms.iter().all(|&it| it <= 5000), "{pauses_ms:?}");
}

/// That takes the write that is under way, the one that opens the region, and the change's own.
#[test]
fn and_serve_their_next_change_by_then() {
    let pauses_ms = [&[1][..], &[2], &[1, 2]]
        .map(|slow| longest_pause_among_three_ms(slow, |it| it.counters().requests));
    assert!(pauses_ms.iter().all(|&it| it <= 5000), "{pauses_ms:?}");
}

/// The deadlines that three servers miss beside a disk of 25 to 100 ms, if the stage's owner `is_killed` or not.
fn misses_among_three(is_killed: bool) -> u64 {
    let mut scenario = town_on(Scenario::strip(3, 3, 0), 3);
    let servers = scenario.placement().swap_remove(STAGE.index());
    let fault = Fault::SlowDisk { servers: vec![servers[2]], most_fsync_ms: 100 };
    scenario.faults.push((after_opening(SLOW_FROM_MS)..scenario.healed, fault));
    if is_killed {
        let from = after_opening(20_000);
        scenario.strike(Blow::Kill, &servers[..1], from, scenario.healed - from);
    }
    let verdict = scenario.run();
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
    verdict.report.unwrap().violations.values().sum()
}

#[test]
#[should_panic(expected = "known issue H22")]
fn three_servers_keep_their_deadlines_after_a_crash_beside_a_disk_of_60_ms() {
    assert_eq!(misses_among_three(false), 0, "the disk alone makes nobody late");
    assert_eq!(misses_among_three(true), 0, "known issue H22");
}
