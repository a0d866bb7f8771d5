//! A part comes off its cart in the yard, and the yard stops before the viewer has heard of that. The cart goes
//! on and is deleted. It must leave the set with the part, which must be back once the yard is, if it is in sight.

use std::{ops::Range, time::Duration};

use meridian_checker::{Excuse, History, Scope};
use meridian_world::{
    Data, Edit, Extras, Moment, ObjectId, Offset, Patch, Place, Properties, RegionId,
};

use super::{Blow, Simulation, after_opening, assert_kept, pose, spot};
use crate::{
    Scenario,
    scenario::{faults::Fault, workload::Role},
};

/// Nothing here can be seen from the lookout.
const DEPOT: RegionId = RegionId(0);
const YARD: RegionId = RegionId(3);
const LOOKOUT: RegionId = RegionId(4);
const SIZE_MM: u32 = 8000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Detached,
    /// It goes straight to a barge in the yard.
    Moved,
    /// It is put down in a corner of the yard, where it is too small to be seen.
    OutOfSight,
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cart {
    /// It comes to the viewer at once.
    Prompt,
    /// It waits at the depot, out of the mirror's reach, for longer than any failover takes.
    Late,
    /// It is deleted there.
    Unseen,
    /// It is deleted in the yard, while the viewer is cut off for longer than a mirror remembers.
    Missed,
}

/// As much as an object can have, so that the part and its label come to over 8 kB.
fn heavy_data(parent: ObjectId) -> Data {
    let properties = Properties::from_iter([(0, [7_u8; 4000])]);
    Data::from(&[7; 1000][..]).with_extras(Extras {
        parent: Some(parent),
        properties,
        ..Extras::NONE
    })
}

fn lose_the_yards_feed(placement: &[Vec<usize>]) -> (Range<Moment>, Fault) {
    let [from, to] = [YARD, LOOKOUT].map(|it| placement[it.index()].clone());
    let loss = Fault::Cut { from, to, is_both_ways: false, is_held: false };
    (after_opening(2000)..after_opening(2250), loss)
}

fn check(fate: Part, way: Cart) {
    let mut scenario = Scenario::strip(5, 15, 1);
    let placement = scenario.placement();
    let depot = placement[DEPOT.index()][0];
    let (yard, start) = (&placement[YARD.index()], after_opening(0));
    let [part, label, cart, barge, viewer] =
        [0, 1, 2, 3, 4].map(|nth| scenario.ids_of(DEPOT).nth(nth).unwrap());

    let mut builder = Role { entrance: Some(depot), ..Role::default() };
    [cart, barge].into_iter().for_each(|id| builder.create(start, id, spot(YARD, 0), SIZE_MM));
    for (id, parent) in [(part, cart), (label, part)] {
        builder.submit(
            start,
            id,
            Edit::Create(pose(Offset::default().into(), 6000), heavy_data(parent)),
        );
    }
    let corner = Place { x: spot(YARD, 0).x - 100_000, ..spot(YARD, 0) };
    let removal = match fate {
        Part::Detached => Edit::Update(Patch::detach()),
        Part::Moved => Edit::Update(Patch::attach(barge)),
        Part::OutOfSight => Edit::Update(Patch { place: Some(corner), ..Patch::detach() }),
        Part::Deleted => Edit::DeleteWithChildren,
    };
    builder.submit(after_opening(2000), part, removal);
    if way != Cart::Missed {
        builder.move_to(after_opening(2060), cart, spot(DEPOT, 0));
    }
    match way {
        Cart::Prompt => builder.move_to(after_opening(2140), cart, spot(LOOKOUT, 0)),
        Cart::Late => builder.move_to(after_opening(8500), cart, spot(LOOKOUT, 0)),
        Cart::Unseen | Cart::Missed => {}
    }
    builder.submit(
        after_opening(if way == Cart::Missed { 2060 } else { 9000 }),
        cart,
        Edit::Delete,
    );
    let lookout = placement[LOOKOUT.index()][0];
    let watcher = Role { entrance: Some(lookout), ..Role::viewer(start, viewer, spot(LOOKOUT, 0)) };
    scenario.roles = vec![builder, watcher];

    if way == Cart::Missed {
        scenario.strike(Blow::PowerLoss, &[lookout], after_opening(1990), Duration::from_secs(14));
        let cut = Fault::CutFromClients { servers: (0..scenario.machines.len()).collect() };
        scenario.faults.push((after_opening(2190)..after_opening(9000), cut));
    } else {
        scenario.faults.push(lose_the_yards_feed(&placement));
    }
    scenario.strike(Blow::Kill, &yard[..2], after_opening(2200), Duration::from_secs(14));
    scenario.quiet = after_opening(21_000);

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    simulation.play_until(after_opening(1900));
    assert!([cart, part, label, barge].iter().all(|&id| simulation.clients.holds(1, id)));
    simulation.play_until(after_opening(13_000));
    let held = |it: &Simulation| [cart, part, label].map(|id| it.clients.holds(1, id));
    assert_eq!(held(&simulation), [false; 3], "{fate:?}, {way:?}");
    simulation.play_until(after_opening(21_000));
    let is_back = matches!(fate, Part::Detached | Part::Moved);
    assert_eq!(held(&simulation), [false, is_back, is_back], "{fate:?}, {way:?}");
    assert_kept_but_for(vec![part, label], simulation);
}

/// These `parts` are in the yard, and are excused while it is stopped. The cart is not.
pub(super) fn assert_kept_but_for(parts: Vec<ObjectId>, simulation: Simulation) {
    let story = simulation.scenario.to_string();
    let (history, complaints) = finish_and_excuse(parts, simulation);
    assert_kept(&history, &complaints, &story);
}

fn finish_and_excuse(parts: Vec<ObjectId>, simulation: Simulation) -> (History, Vec<String>) {
    let scenario = simulation.scenario;
    let verdict = simulation.finish();
    let (mut history, scope) = (verdict.history.unwrap(), Scope::Objects(parts));
    history.run.excuses.push(Excuse { from: after_opening(2200), until: scenario.healed, scope });
    (history, verdict.complaints)
}

const FATES: [Part; 4] = [Part::Detached, Part::Moved, Part::OutOfSight, Part::Deleted];

#[test]
fn a_deleted_parent_leaves_however_large_its_child_is_and_wherever_that_has_gone() {
    FATES.into_iter().for_each(|fate| check(fate, Cart::Prompt));
}

#[test]
fn and_however_late_it_comes_into_the_mirrors_reach() {
    FATES.into_iter().for_each(|fate| check(fate, Cart::Late));
}

#[test]
fn and_if_it_never_does() {
    FATES.into_iter().for_each(|fate| check(fate, Cart::Unseen));
}

#[test]
fn and_for_a_viewer_that_comes_back_when_no_mirror_remembers_it() {
    FATES.into_iter().for_each(|fate| check(fate, Cart::Missed));
}

#[test]
fn what_has_left_a_region_just_before_that_stops_is_not_kept_where_it_was() {
    for is_deleted in [false, true] {
        let mut scenario = Scenario::strip(5, 15, 1);
        let placement = scenario.placement();
        let (yard, start) = (&placement[YARD.index()], after_opening(0));
        let [barrel, viewer, newcomer] =
            [0, 1, 2].map(|nth| scenario.ids_of(DEPOT).nth(nth).unwrap());
        let mut builder = Role { entrance: Some(placement[DEPOT.index()][0]), ..Role::default() };
        builder.create(start, barrel, spot(YARD, 0), SIZE_MM);
        match is_deleted {
            true => builder.submit(after_opening(2000), barrel, Edit::Delete),
            false => builder.move_to(after_opening(2000), barrel, spot(DEPOT, 0)),
        }
        let watch = |at, id| Role::viewer(at, id, spot(LOOKOUT, 0));
        scenario.roles = vec![builder, watch(start, viewer), watch(after_opening(9000), newcomer)];
        scenario.faults.push(lose_the_yards_feed(&placement));
        scenario.strike(Blow::Kill, &yard[..2], after_opening(2200), Duration::from_secs(14));
        scenario.quiet = scenario.healed;

        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(after_opening(1900));
        assert!(simulation.clients.holds(1, barrel));
        simulation.play_until(after_opening(11_000));
        assert_eq!([1, 2].map(|client| simulation.clients.holds(client, barrel)), [false; 2]);
        let verdict = simulation.finish();
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &scenario.to_string());
    }
}
