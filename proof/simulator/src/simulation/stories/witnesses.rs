//! Every server loses power, and some stay away. A viewer's own region runs, but both that its floor names have stopped.

use std::time::Duration;

use meridian_world::RegionId;

use super::{Blow, Simulation, after_opening, spot};
use crate::{
    Scenario,
    scenario::{faults::Fault, workload::Role},
};

const FAIR: RegionId = RegionId(0);
const RACE: RegionId = RegionId(1);
const HOME: RegionId = RegionId(3);

/// Of each of those two regions, so many servers stay `away`. Returns whether the viewer gets the lamp at its home, and any complaints.
fn resume(away: usize) -> (bool, Vec<String>) {
    let mut scenario = Scenario::strip(4, 12, 1);
    let placement = scenario.placement();
    let [viewer, lamp, car] = [0, 1, 2].map(|nth| scenario.ids_of(HOME).nth(nth).unwrap());
    let (start, entrance) = (after_opening(0), Some(placement[HOME.index()][0]));
    let mut game = Role { entrance, ..Role::default() };
    game.create(start, lamp, spot(HOME, 3000), 2000);
    game.create(start, car, spot(RACE, 0), 100_000);
    for step in 0..100 {
        game.move_to(after_opening(1000 + 20 * step), car, spot(RACE, step as u32));
    }
    // The viewer hears nothing of this.
    game.move_to(after_opening(3100), viewer, spot(HOME, 0));
    let lookout = placement[FAIR.index()][0];
    let watcher = Role { entrance: Some(lookout), ..Role::viewer(start, viewer, spot(FAIR, 0)) };
    scenario.roles = vec![game, watcher];
    let others = (0..12).filter(|&it| Some(it) != entrance).collect();
    let cut = Fault::CutFromClients { servers: others };
    scenario.faults.push((after_opening(3000)..after_opening(3300), cut));
    let is_away =
        |it: &usize| [FAIR, RACE].iter().any(|of| placement[of.index()][..away].contains(it));
    let (absent, back): (Vec<_>, Vec<_>) = (0..12).partition(is_away);
    assert!(placement[HOME.index()].iter().all(|it| back.contains(it)));
    scenario.strike(Blow::PowerLoss, &back, after_opening(3250), Duration::from_secs(1));
    scenario.strike(Blow::PowerLoss, &absent, after_opening(3250), Duration::from_secs(30));
    scenario.quiet = scenario.healed;

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    simulation.play_until(after_opening(3240));
    assert!(simulation.clients.holds(1, car) && !simulation.clients.holds(1, lamp));
    simulation.play_until(after_opening(25_000));
    (simulation.clients.holds(1, lamp), simulation.complaints.clone())
}

#[test]
fn a_viewer_gets_frames_if_any_copy_of_a_stopped_region_has_what_it_last_saw() {
    assert_eq!(resume(1), (true, Vec::new()));
}

#[test]
fn a_viewer_that_no_copy_can_vouch_for_is_closed_and_not_kept_waiting() {
    let (has_the_lamp, complaints) = resume(3);
    assert!(!has_the_lamp && complaints.iter().any(|it| it.contains("put back")), "{complaints:?}");
}
