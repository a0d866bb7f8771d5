//! An id has one owner, however it was created, deleted, collected and created again.

mod kit;

use kit::*;
use meridian_region::{
    Answer, COLLECTION_INTERVAL, Command, Entry, Lead, Operation, Region, Unheard,
};
use meridian_world::{
    Data, Edit, ObjectId, Offset, Patch, Pose, Refusal, RegionId, Stamp, Version,
};

const CART: ObjectId = ObjectId(8);

/// Serves a change in one region, with a timestamp from just now.
fn fresh(world: &mut [Region], at: RegionId, writer: u64, operation: Operation) -> Answer {
    let Command::Serve(mut batch) = batch(writer, [operation]) else { unreachable!() };
    batch.sent = world[HOME.index()].stamp();
    commit(&mut world[at.index()], &Command::Serve(batch)).answers.remove(0)
}

fn owners(world: &[Region]) -> Vec<RegionId> {
    let has_it = |region: &&Region| scan(region).owned.iter().any(|it| it.id == CUP);
    world.iter().filter(has_it).map(Region::id).collect()
}

fn child_of(parent: ObjectId) -> Edit {
    let pose = Pose { place: Offset::default().into(), ..pose_in(A) };
    Edit::Create(pose, Data::default().with_parent(Some(parent)))
}

/// The cup lives a while in A, leaves it by way of `last_stop`, and is deleted. A stops before it
/// has told the home of that, and stays stopped until the home has collected the id.
fn collected_while_a_report_waits(last_stop: RegionId) -> Vec<Region> {
    let mut world = regions();
    serve(&mut world, 2, change_to(CART, 1, create_in(B), Lead::Unknown));
    serve(&mut world, 2, change(2, create_in(A)));
    (3..9).for_each(|sequence| _ = serve(&mut world, 2, change(sequence, move_to(A))));
    if last_stop != A {
        fresh(&mut world, A, 2, change(9, move_to(last_stop)));
        ship(&mut world, A, last_stop);
        confirm(&mut world, A, last_stop);
    }
    fresh(&mut world, last_stop, 2, change(10, Edit::Delete));
    ship(&mut world, last_stop, HOME);
    confirm(&mut world, last_stop, HOME);
    let home = &mut world[HOME.index()];
    while home.owned_under(CUP).next().is_some() {
        let stamp = Stamp(home.stamp().0 + COLLECTION_INTERVAL.as_micros() as u64);
        home.apply(&Entry::encode(stamp, &Command::Collect.encode()), &mut Unheard);
    }
    world
}

#[test]
fn a_report_of_an_ids_last_life_does_not_free_it_once_it_is_a_child() {
    let world = &mut collected_while_a_report_waits(A);
    let creation = change_to(CUP, 1, child_of(CART), Lead::In(B));
    assert_eq!(fresh(world, HOME, 4, creation), Answer::Forwarded(B));
    ship(world, HOME, B);
    // A comes back, and says that it sent the record home.
    commit(&mut world[A.index()], &Command::Report);
    ship(world, A, HOME);

    assert_eq!(fresh(world, HOME, 6, change(1, create_in(A))), Answer::Elsewhere(B));
    let refusal = Answer::Changed(Err(Refusal::DuplicateId), B);
    assert_eq!(fresh(world, B, 6, change(1, create_in(A))), refusal);
    settle(world);
    assert_eq!(owners(world), [B]);
}

#[test]
fn nor_does_it_lead_the_home_astray() {
    let world = &mut collected_while_a_report_waits(B);
    // The cart gets to A, which has still made no report.
    fresh(world, B, 2, change_to(CART, 11, move_to(A), Lead::Unknown));
    ship(world, B, A);
    commit(&mut world[A.index()], &Command::Report);
    let old_report = Command::Admit(world[A.index()].ship(HOME, 0).unwrap());
    fresh(world, HOME, 4, change_to(CUP, 1, child_of(CART), Lead::In(A)));
    ship(world, HOME, A);
    commit(&mut world[HOME.index()], &old_report);
    assert_eq!(fresh(world, HOME, 6, Operation::Read(CUP)), Answer::Elsewhere(A));
}

#[test]
fn an_id_whose_deletion_is_forgotten_is_still_expected_at_version_0() {
    let world = &mut collected_while_a_report_waits(A);
    let mut creation = change_to(CUP, 1, child_of(CART), Lead::In(B));
    let Operation::Change(it) = &mut creation else { unreachable!() };
    it.change.expected = Some(Version(0));
    fresh(world, HOME, 4, creation.clone());
    ship(world, HOME, B);
    assert_eq!(fresh(world, B, 4, creation), Answer::Changed(Ok(Version(9)), B));
}

/// A home is put back without being told, so that it lets the cup be created a second time.
#[test]
fn of_two_records_that_meet_neither_is_dropped_and_nor_is_the_rest_of_a_group() {
    let world = &mut regions();
    let (wheel, forgetful_home) = (ObjectId(9), world[HOME.index()].clone());
    serve(world, 2, change(1, Edit::Create(pose_in(A), b"first"[..].into())));
    world[HOME.index()] = forgetful_home;
    serve(world, 2, change_to(CART, 2, create_in(B), Lead::Unknown));
    serve(world, 2, change(3, Edit::Create(pose_in(B), b"second"[..].into())));
    serve(world, 2, change_to(wheel, 4, create_in(B), Lead::Unknown));
    for (sequence, id) in [(5, CUP), (6, wheel)] {
        fresh(
            world,
            B,
            2,
            change_to(id, sequence, Edit::Update(Patch::attach(CART)), Lead::Unknown),
        );
    }
    assert_eq!(owners(world), [A, B]);

    fresh(world, B, 2, change_to(CART, 7, move_to(A), Lead::Unknown));
    ship(world, B, A);
    let region = Region::restore(&world[A.index()].snapshot());
    let mut owned = scan(&region).owned;
    owned.sort_by_key(|it| it.id);
    let owned = Vec::from_iter(owned.iter().map(|it| (it.id, it.data.parent(), &it.data[..])));
    assert_eq!(owned, [(CUP, None, &b"first"[..]), (CART, None, b""), (wheel, Some(CART), b"")]);
    let aside = Vec::from_iter(region.duplicates().map(|(id, it)| (id, it.unwrap().data.to_vec())));
    assert_eq!(aside, [(CUP, b"second".to_vec())]);
}
