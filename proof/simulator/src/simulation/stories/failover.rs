//! A busy region's owner fails, and the servers that mirror the region carry on with the next one.

use std::time::Duration;

use meridian_node::Views;
use meridian_world::RegionId;
use rayon::prelude::*;

use super::{Blow, Simulation, after_opening, assert_kept, spot};
use crate::{Scenario, scenario::workload::Role};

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
