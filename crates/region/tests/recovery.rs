//! A census that waits for a stopped region, while the rest of the world goes on.

mod kit;

use kit::*;
use meridian_region::{Answer, Command, Entry, Operation, Region, Unheard};
use meridian_world::{Edit, ObjectId, RegionId, Stamp, Version};

fn ship(world: &mut [Region], from: RegionId, to: RegionId) {
    let shipment = world[from.index()].ship(to, 0).unwrap();
    commit(&mut world[to.index()], &Command::Admit(shipment));
}

/// Has a region hear of the home's recovery, and act on it.
fn announce(world: &mut [Region], to: RegionId) {
    ship(world, HOME, to);
    commit(&mut world[to.index()], &Command::Report);
    ship(world, HOME, to);
}

fn ask(world: &mut [Region], region: RegionId, operation: Operation) -> Answer {
    commit(&mut world[region.index()], &batch(1, [operation])).answers.remove(0)
}

/// The cup is in A. Its home is recovered from a copy that still holds it, and B has stopped.
fn recovered_home() -> Vec<Region> {
    let mut world = regions();
    serve(&mut world, 1, change(1, create_in(HOME)));
    let old_copy = world[HOME.index()].clone();
    serve(&mut world, 1, change(2, move_to(A)));
    world[HOME.index()] = old_copy;
    commit(&mut world[HOME.index()], &Command::Recover { lineage: 1 << 32 });
    announce(&mut world, A);
    world
}

#[test]
fn a_home_that_cant_tell_yet_sends_requests_to_the_region_that_it_waits_for() {
    let world = &mut recovered_home();
    assert_eq!(ask(world, HOME, Operation::Scan), Answer::Unavailable);
    assert_eq!(ask(world, HOME, change(3, create_in(HOME))), Answer::Elsewhere(A));
    assert_eq!(ask(world, A, change(3, move_to(A))), Answer::Changed(Ok(Version(3)), A));

    ship(world, A, HOME);
    assert_eq!(ask(world, HOME, Operation::Read(CUP)), Answer::Elsewhere(A));
    let unknown = (4..).map(ObjectId).find(|&id| LAND.home_of(id) == HOME);
    assert_eq!(ask(world, HOME, Operation::Read(unknown.unwrap())), Answer::Elsewhere(B));
}

#[test]
fn a_deletion_is_not_collected_while_an_old_record_could_still_undo_it() {
    let world = &mut recovered_home();
    assert_eq!(ask(world, A, change(3, Edit::Delete)), Answer::Changed(Ok(Version(3)), HOME));
    ship(world, A, HOME);
    for half_minutes in 1..100 {
        let entry = Entry::encode(Stamp(half_minutes * 30_000_000), &Command::Collect.encode());
        world[HOME.index()].apply(&entry, &mut Unheard);
    }
    announce(world, B);
    ship(world, B, HOME);
    assert_eq!(world[HOME.index()].affected().superseded, [CUP]);
    assert_eq!(ask(world, HOME, Operation::Read(CUP)), Answer::Read(None));
}

/// The old copy may end with entries that were never committed, whose versions other changes then took.
#[test]
fn a_retry_is_not_told_a_version_that_the_lost_end_of_the_log_may_have_made() {
    let world = &mut regions();
    serve(world, 1, change(1, create_in(HOME)));
    let before = world[HOME.index()].clone();
    assert_eq!(serve(world, 1, change(2, move_to(HOME))), Answer::Changed(Ok(Version(2)), HOME));
    world[HOME.index()] = before;
    serve(world, 2, change(1, move_to(HOME)));
    commit(&mut world[HOME.index()], &Command::Recover { lineage: 1 << 32 });
    for region in [A, B] {
        announce(world, region);
        ship(world, region, HOME);
    }
    let restored = Answer::Changed(Ok(Version((1 << 32) + 2)), HOME);
    assert_eq!(serve(world, 2, change(1, move_to(HOME))), restored);
}

#[test]
fn a_copy_that_is_set_aside_during_a_census_can_be_salvaged() {
    let contents = recovered_home().remove(HOME.index()).into_contents();
    assert!(contents.departed.iter().any(|object| object.id == CUP));
}
