//! A region's owner fails. Its players hardly pause, and the servers that mirror it carry on with the next one.

use std::time::Duration;

use meridian_node::Views;
use meridian_world::{Place, RegionId};
use rayon::prelude::*;

use super::{Blow, SIDE_MM, Simulation, after_opening, assert_kept, spot};
use crate::{Links, Scenario, scenario::workload::Role};

const STAGE: RegionId = RegionId(0);

/// Every server has a viewer who sees a giant move, until the giant's owner fails.
fn check(blow: Blow, luck: u64) {
    let mut scenario = Scenario::strip(10, 10, luck);
    let (owner, from) = (scenario.placement()[STAGE.index()][0], after_opening(3000 + 7 * luck));
    scenario.strike(blow, &[owner], from, Duration::from_secs(4));
    scenario.quiet = scenario.healed + Duration::from_secs(6);
    let (giant, mut driver) = (scenario.ids_of(STAGE).nth(9).unwrap(), Role::default());
    driver.create(after_opening(0), giant, spot(STAGE, 0), 100_000);
    let steps = (1..).map(|step| (after_opening(20 * u64::from(step)), spot(STAGE, step)));
    steps
        .take_while(|(at, _)| *at < scenario.quiet)
        .for_each(|(at, to)| driver.move_to(at, giant, to));
    scenario.roles.push(driver);
    for region in scenario.world.land.regions() {
        let avatar = scenario.ids_of(region).next().unwrap();
        scenario.roles.push(Role::viewer(after_opening(0), avatar, spot(region, 0)));
    }

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    let [before, after] = [from, from + Duration::from_secs(3)].map(|until| {
        simulation.play_until(until);
        let others = simulation.servers.iter().enumerate().filter(|(server, _)| *server != owner);
        let views = others.map(|(_, server)| &server.process.as_ref().unwrap().views);
        let has_stage = |it: &Views| it.server().mirrored_regions().any(|it| it == STAGE);
        Vec::from_iter(views.map(|it| (has_stage(it), it.counters().feed_snapshots)))
    });
    // The server that takes on the stage's viewers does need more of the region than it had.
    let same_land = Vec::from_iter(before.iter().zip(&after).filter(|(old, new)| old.0 == new.0));
    assert!(
        same_land.len() >= 8 && same_land.iter().all(|(old, new)| old == new),
        "snapshots went from {before:?} to {after:?}, with luck {luck}: {scenario}"
    );
    let verdict = simulation.finish();
    assert_kept(&verdict.history.unwrap(), &verdict.complaints, &scenario.to_string());
}

#[test]
fn mirrors_need_no_snapshot_when_an_owner_fails() {
    (0..12).into_par_iter().for_each(|luck| check(Blow::ALL[luck as usize % 4], luck));
}

/// The longest pause of any player, in milliseconds, when one server fails in a square world with a
/// region for each. The players are 40 ms away, and walk side by side in its region and the next.
fn pause_ms(blow: Blow, servers: u32, luck: u64) -> f64 {
    let side = f64::from(servers).sqrt().ceil() as u32;
    let mut scenario = Scenario::strip(side, servers as usize, luck);
    (scenario.world.land.rows, scenario.links) = (side, Links::Fixed(40));
    let from = after_opening(2000 + 17 * luck);
    let owner = scenario.placement()[STAGE.index()][0];
    scenario.strike(blow, &[owner], from, Duration::from_millis(2000));
    scenario.quiet = scenario.healed;
    for (nth, avatar) in (0..6).zip(scenario.ids_of(RegionId(0)).zip(scenario.ids_of(RegionId(1))))
    {
        let (avatar, east_mm) = [(avatar.0, SIDE_MM - 9000), (avatar.1, SIDE_MM + 1000)][nth % 2];
        let place = |step: u64| Place::new(east_mm + 100 * step as u32, SIDE_MM / 2, 0);
        let mut player = Role::viewer(after_opening(0), avatar, place(0));
        let steps = (1..).map(|step| (after_opening(100 * step + 16 * nth as u64), place(step)));
        steps
            .take_while(|(at, _)| *at < scenario.quiet)
            .for_each(|(at, to)| player.move_to(at, avatar, to));
        scenario.roles.push(player);
    }
    let verdict = scenario.run();
    assert!(verdict.is_clean(), "{scenario}{verdict}");
    let pause_ms = verdict.report.unwrap().longest_pause_ms;
    println!("{blow:?} on {servers} servers: {pause_ms:.0} ms");
    pause_ms
}

fn check_pauses(servers: u32, lucks: u64) {
    let runs = Vec::from_iter((0..lucks).flat_map(|luck| Blow::ALL.map(|blow| (blow, luck))));
    let pauses: Vec<_> =
        runs.par_iter().map(|&(blow, luck)| (blow, pause_ms(blow, servers, luck))).collect();
    let is_short =
        |&(blow, ms): &(Blow, f64)| ms <= if matches!(blow, Blow::Kill) { 600.0 } else { 1000.0 };
    assert!(pauses.iter().all(is_short), "{pauses:.0?}");
}

#[test]
fn players_pause_for_under_a_second_when_a_server_fails_and_for_less_when_it_is_killed() {
    check_pauses(6, 4);
    check_pauses(36, 1);
}

#[test]
#[ignore = "it takes minutes"]
fn and_no_longer_on_256_servers() {
    check_pauses(256, 1);
}

#[test]
#[ignore = "it takes many minutes, and gigabytes"]
fn or_on_a_thousand() {
    check_pauses(1000, 1);
}
