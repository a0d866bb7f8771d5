//! A region gets more bytes at once than its links carry in an election timeout. Its neighbour goes on.

use meridian_world::MAX_DATA_BYTES;

use super::*;
use crate::scenario::faults::Lie;

/// 100 Mbit/s.
const LINK_BYTES_PER_S: u32 = 12_500_000;
/// Their data takes 2 s to cross a link.
const OBJECTS: usize = 2 * LINK_BYTES_PER_S as usize / MAX_DATA_BYTES;
const HEAVY: RegionId = RegionId(0);
const LIGHT: RegionId = RegionId(1);
const WIPED_MS: u64 = 12_000;

/// One service fills a region at once, and another keeps moving an object in the next.
fn warehouse() -> Scenario {
    let mut scenario = Scenario::strip(2, 3, 0);
    (scenario.link_bytes_per_s, scenario.quiet) = (Some(LINK_BYTES_PER_S), after_opening(20_000));
    let (mut filler, mut bystander) = (Role::default(), Role::default());
    let data = Data::from(&[7; MAX_DATA_BYTES][..]);
    for id in scenario.ids_of(HEAVY).take(OBJECTS) {
        filler.submit(after_opening(1000), id, Edit::Create(pose(spot(HEAVY, 0), 1), data.clone()));
    }
    let cart = scenario.ids_of(LIGHT).next().unwrap();
    bystander.create(after_opening(0), cart, spot(LIGHT, 0), 100);
    (1..200)
        .for_each(|it| bystander.move_to(after_opening(100 * it), cart, spot(LIGHT, it as u32)));
    scenario.roles = vec![filler, bystander];
    scenario
}

/// The regions' terms must not rise from `from_ms` on.
#[track_caller]
fn assert_no_election(scenario: &Scenario, from_ms: u64) {
    let mut simulation = Simulation::new(scenario);
    simulation.open();
    let [before, after] = [after_opening(from_ms), scenario.quiet].map(|until| {
        simulation.play_until(until);
        let hosts = simulation.servers.iter().flat_map(|it| &it.process).map(|it| &it.host);
        let statuses = Vec::from_iter(hosts.flat_map(|it| it.replicas().status()));
        let term_of =
            |region| statuses.iter().filter(|it| it.region == region).map(|it| it.term).max();
        [HEAVY, LIGHT].map(term_of)
    });
    assert_eq!(before, after, "{scenario}");
    assert_eq!((simulation.clients.waiting(), simulation.unsettled_regions()), (vec![], vec![]));
}

#[test]
fn a_burst_of_large_objects_sets_off_no_election() {
    assert_no_election(&warehouse(), 500);
}

#[test]
fn nor_does_the_copy_of_a_large_region_to_an_emptied_disk() {
    let mut scenario = warehouse();
    let placement = scenario.placement();
    let follower = (0..3).find(|it| placement.iter().all(|servers| servers[0] != *it)).unwrap();
    let wipe =
        Fault::Crash { servers: vec![follower], is_power_loss: false, lie: Some(Lie::Empty) };
    scenario.faults.push((after_opening(WIPED_MS)..after_opening(WIPED_MS + 100), wipe));
    assert_no_election(&scenario, WIPED_MS);
}
