//! A server that passes on a giant's changes fails or lags, and the servers behind it carry on.

use std::time::Duration;

use meridian_checker::{Excuse, Scope};
use meridian_world::RegionId;
use rayon::prelude::*;

use super::{Blow, Simulation, after_opening, assert_kept, spot};
use crate::{Scenario, scenario::workload::Role};

/// Every server sees the giant. Only the viewers of the victim's own region are excused.
fn check(blow: Blow, length: Duration, victim: usize) {
    let mut scenario = Scenario::strip(10, 10, victim as u64);
    (scenario.feed.fan_out, scenario.feed.tree_bytes) = (3, 0);
    let (placement, from) = (scenario.placement(), after_opening(3000));
    let victim = placement[victim][0];
    scenario.strike(blow, &[victim], from, length);
    scenario.quiet = scenario.healed + Duration::from_secs(6);

    // The driver has an avatar, so that its connection follows its view to the stage's server.
    let stage = RegionId(0);
    let giant = scenario.ids_of(stage).nth(9).unwrap();
    let mut driver =
        Role::viewer(after_opening(0), scenario.ids_of(stage).nth(8).unwrap(), spot(stage, 0));
    driver.create(after_opening(0), giant, spot(stage, 0), 100_000);
    let steps = (1..).map(|step| (after_opening(40 * u64::from(step)), spot(stage, step)));
    steps
        .take_while(|(at, _)| *at < scenario.quiet)
        .for_each(|(at, to)| driver.move_to(at, giant, to));
    scenario.roles.push(driver);
    let mut dependents = Vec::new();
    for region in scenario.world.land.regions().skip(1) {
        let avatar = scenario.ids_of(region).next().unwrap();
        scenario.roles.push(Role::viewer(after_opening(0), avatar, spot(region, 0)));
        dependents.extend((placement[region.index()][0] == victim).then_some(avatar));
    }

    let verdict = Simulation::new(&scenario).run();
    for path in ["feeds: deliveries passed on", "feeds: rewinds"] {
        assert!(verdict.coverage.contains_key(path), "{scenario}no {path}");
    }
    let mut history = verdict.history.unwrap();
    let scope = Scope::Objects(dependents.into_iter().collect());
    (history.run.faults, history.run.excuses) =
        (Vec::new(), vec![Excuse { from, until: from, scope }]);
    assert_kept(&history, &verdict.complaints, &scenario.to_string());
}

#[test]
fn a_giant_stays_fresh_for_everyone_else_when_a_server_that_passes_it_on_fails() {
    let cases = Vec::from_iter(Blow::ALL.into_iter().zip([3, 5, 6, 8]));
    cases.into_par_iter().for_each(|(blow, victim)| check(blow, Duration::from_secs(4), victim));
}

#[test]
fn and_when_that_server_only_lags() {
    [4, 7]
        .into_par_iter()
        .for_each(|victim| check(Blow::Pause, Duration::from_millis(280), victim));
}
