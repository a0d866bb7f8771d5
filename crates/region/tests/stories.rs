//! An object's life, told one commit at a time.

mod kit;

use kit::*;
use meridian_region::{
    Admission, Answer, Command, Entry, Lead, Operation, Region, Submission, Unheard,
};
use meridian_world::{
    Change, Data, Edit, ObjectId, Offset, Outcome, Patch, Pose, Refusal, Stamp, Version,
};

fn outcome(regions: &mut [Region], writer: u64, operation: Operation) -> Outcome {
    match serve(regions, writer, operation) {
        Answer::Changed(outcome, _) => outcome,
        other => panic!("a change was answered with {other:?}"),
    }
}

fn owners(regions: &[Region]) -> Vec<u32> {
    regions.iter().filter(|r| !scan(r).owned.is_empty()).map(|r| r.id().0).collect()
}

fn login() -> Edit {
    Edit::Login(pose_in(A), Data::default())
}

#[test]
fn an_id_is_created_again_at_a_higher_version() {
    let world = &mut regions();
    assert_eq!(outcome(world, 1, change(1, create_in(A))), Ok(Version(1)));
    assert_eq!(outcome(world, 2, change(1, create_in(B))), Err(Refusal::DuplicateId));
    assert_eq!(outcome(world, 1, change(2, Edit::Delete)), Ok(Version(2)));
    assert_eq!(outcome(world, 1, change(3, move_to(B))), Err(Refusal::UnknownId));
    assert_eq!(outcome(world, 2, change(2, create_in(B))), Ok(Version(3)));
    assert_eq!(owners(world), [B.0]);
}

#[test]
fn a_retry_gets_its_first_answer_wherever_the_object_has_gone() {
    let world = &mut regions();
    let edits = [move_to(B), create_in(A), move_to(B), Edit::Delete, create_in(A)];
    let play = |world: &mut [Region]| {
        let operations = edits.iter().zip(1..).map(|(edit, n)| change(n, edit.clone()));
        operations.map(|operation| outcome(world, 1, operation)).collect::<Vec<_>>()
    };
    let first = play(world);
    assert_eq!((first[0], first[4]), (Err(Refusal::UnknownId), Ok(Version(4))));
    assert_eq!(play(world), first);
    assert_eq!(scan(&world[A.index()]).owned[0].version, Version(4));
}

#[test]
fn of_two_writers_that_expect_one_version_only_the_first_wins() {
    let world = &mut regions();
    outcome(world, 1, change(1, create_in(A))).unwrap();
    let change = Change { id: CUP, edit: move_to(B), expected: Some(Version(1)) };
    let guarded = Operation::Change(Submission::new(change, 2));
    assert_eq!(outcome(world, 1, guarded.clone()), Ok(Version(2)));
    assert_eq!(outcome(world, 2, guarded), Err(Refusal::WrongVersion));
}

#[test]
fn changes_behind_a_crossing_are_not_made_by_the_old_owner() {
    let world = &mut regions();
    outcome(world, 1, change(1, create_in(A))).unwrap();
    commit(&mut world[A.index()], &batch(1, [change(2, move_to(B))]));
    let answers = commit(&mut world[A.index()], &batch(1, [change(3, move_to(A))])).answers;
    assert_eq!(answers, [Answer::Elsewhere(B)]);
}

#[test]
fn an_object_that_leaves_and_returns_within_one_batch_is_not_handed_off() {
    let world = &mut regions();
    outcome(world, 1, change(1, create_in(A))).unwrap();
    let run = batch(1, [change(2, move_to(B)), change(3, move_to(A))]);
    assert_eq!(commit(&mut world[A.index()], &run).made, [Version(3)]);
    assert_eq!(owners(world), [A.0]);
}

#[test]
fn a_pursuit_follows_the_object_while_it_has_hops_left() {
    let world = &mut regions();
    outcome(world, 1, change(1, create_in(A))).unwrap();
    let Command::Serve(batch) = batch(2, [change(1, move_to(A))]) else { unreachable!() };
    let pursuit = |hops_left| Command::Pursue { batch: batch.clone(), hops_left };
    assert_eq!(commit(&mut world[HOME.index()], &pursuit(0)).answers, [Answer::Elsewhere(A)]);
    assert_eq!(commit(&mut world[HOME.index()], &pursuit(2)).passed_on, [(A, pursuit(1))]);
    assert_eq!(commit(&mut world[A.index()], &pursuit(1)).made, [Version(2)]);
}

#[test]
fn an_object_that_returns_mid_handoff_keeps_one_owner() {
    let world = &mut regions();
    outcome(world, 1, change(1, create_in(A))).unwrap();
    commit(&mut world[A.index()], &batch(1, [change(2, move_to(B))]));
    let there = Command::Admit(world[A.index()].ship(B, 0).unwrap());
    commit(&mut world[B.index()], &there);
    commit(&mut world[B.index()], &batch(1, [change(3, move_to(A))]));
    let back = Command::Admit(world[B.index()].ship(A, 0).unwrap());
    commit(&mut world[A.index()], &back);

    assert_eq!(commit(&mut world[B.index()], &there).admissions, [(A, Admission::Repeat)]);
    assert_eq!(owners(world), [A.0]);
}

#[test]
fn a_second_login_takes_the_avatar_over() {
    let world = &mut regions();
    assert_eq!(outcome(world, 1, change(1, login())), Ok(Version(1)));
    assert_eq!(outcome(world, 2, change(1, login())), Ok(Version(2)));
    assert_eq!(serve(world, 1, Operation::Touch(CUP)), Answer::Touched(Err(Refusal::Superseded)));
    assert_eq!(serve(world, 3, Operation::Touch(CUP)), Answer::Unmet);
    assert_eq!(outcome(world, 1, change(1, login())), Ok(Version(1)), "a late retry of the first");
    assert_eq!(serve(world, 2, Operation::Touch(CUP)), Answer::Touched(Ok(pose_in(A).place)));
}

#[test]
fn once_an_avatar_has_gone_only_a_session_that_it_was_taken_from_is_superseded() {
    let world = &mut regions();
    for (writer, sequence, edit) in [
        (1, 1, login()),
        (1, 2, Edit::Delete),
        (2, 1, login()),
        (3, 1, login()),
        (3, 2, Edit::Delete),
    ] {
        outcome(world, writer, change(sequence, edit)).unwrap();
    }
    let expected = [Refusal::UnknownId, Refusal::Superseded, Refusal::UnknownId];
    assert_eq!(
        [1, 2, 3].map(|it| serve(world, it, Operation::Touch(CUP))),
        expected.map(|it| Answer::Touched(Err(it)))
    );
}

#[test]
fn an_avatar_lasts_a_whole_grace_after_its_last_sign_of_life() {
    let world = &mut regions();
    outcome(world, 1, change(1, login())).unwrap();
    for _ in 0..2 {
        serve(world, 1, Operation::Touch(CUP));
        (0..ROLL_CALLS_PER_GRACE).for_each(|_| _ = commit(&mut world[A.index()], &absence_of(CUP)));
        assert_eq!(owners(world), [A.0]);
    }
    commit(&mut world[A.index()], &absence_of(CUP));
    settle(world);
    assert_eq!(serve(world, 1, Operation::Read(CUP)), Answer::Read(None));
    assert_eq!(outcome(world, 2, change(1, login())), Ok(Version(3)));
}

#[test]
fn a_snapshot_taken_mid_handoff_restores_everything() {
    let world = &mut regions();
    outcome(world, 1, change(1, create_in(A))).unwrap();
    commit(&mut world[A.index()], &batch(1, [change(2, move_to(B))]));
    let restored = Region::restore(&world[A.index()].snapshot());
    assert_eq!(restored, world[A.index()]);
    assert_eq!(scan(&restored).departed.len(), 1);
}

#[test]
fn a_deleted_id_is_collected_after_the_retry_limit_and_still_goes_on_at_a_higher_version() {
    let world = &mut regions();
    outcome(world, 2, change(1, create_in(A))).unwrap();
    outcome(world, 2, change(2, Edit::Delete)).unwrap();
    wait(&mut world[HOME.index()], 10);
    assert_eq!(outcome(world, 2, change(1, create_in(A))), Ok(Version(1)));

    wait(&mut world[HOME.index()], 2);
    assert!(world.iter().all(|region| region.id_count() == 0));
    let home = &mut world[HOME.index()];
    *home = Region::restore(&home.snapshot());
    assert_eq!(serve_now(home, 4, change(1, create_in(A))), Answer::Changed(Ok(Version(3)), A));
    settle(world);
    // No time has passed in A, but the record knows what its home had forgotten.
    assert_eq!(outcome(world, 2, change(2, Edit::Delete)), Err(Refusal::Forgotten));
    assert_eq!(owners(world), [A.0]);
}

#[test]
fn a_refused_change_leaves_nothing_behind_and_a_late_copy_of_it_is_not_made() {
    let world = &mut regions();
    assert_eq!(outcome(world, 2, change(1, Edit::Delete)), Err(Refusal::UnknownId));
    for _ in 0..2 {
        wait(&mut world[HOME.index()], 12);
        assert_eq!(world[HOME.index()].id_count(), 0);
        assert_eq!(outcome(world, 2, change(2, create_in(A))), Err(Refusal::Forgotten));
    }
}

#[test]
fn a_record_is_kept_until_its_home_has_forgotten_as_much_as_the_regions_that_it_was_in() {
    let world = &mut regions();
    wait(&mut world[A.index()], 30);
    outcome(world, 2, change(1, create_in(A))).unwrap();
    wait(&mut world[A.index()], 1);
    serve_now(&mut world[A.index()], 4, change(1, Edit::Delete));
    settle(world);
    wait(&mut world[HOME.index()], 12);
    assert_eq!(world[HOME.index()].id_count(), 1);
    wait(&mut world[HOME.index()], 32);
    assert_eq!(world[HOME.index()].id_count(), 0);
}

#[test]
fn a_clock_that_jumps_ahead_brings_no_collection_forward() {
    let world = &mut regions();
    outcome(world, 2, change(1, create_in(HOME))).unwrap();
    let next_year = Entry::encode(Stamp(1 << 45), &Command::Collect.encode());
    world[HOME.index()].apply(&next_year, &mut Unheard);
    wait(&mut world[HOME.index()], 10);
    assert_eq!(outcome(world, 2, change(1, create_in(HOME))), Ok(Version(1)));
}

#[test]
fn a_session_that_has_stood_still_for_an_hour_is_told_when_its_avatar_is_taken_over() {
    let world = &mut regions();
    outcome(world, 2, change(1, login())).unwrap();
    wait(&mut world[A.index()], 60);
    serve_now(&mut world[A.index()], 4, change(1, login()));
    assert_eq!(serve(world, 2, Operation::Touch(CUP)), Answer::Touched(Err(Refusal::Superseded)));
}

#[test]
fn a_follower_ends_up_like_the_owner_though_it_answers_no_scan() {
    let world = &mut regions();
    outcome(world, 2, change(1, create_in(A))).unwrap();
    let entry = batch(2, [change(2, move_to(B)), Operation::Scan, change(3, move_to(A))]);
    let mut follower = world[A.index()].clone();
    commit(&mut world[A.index()], &entry);
    follower.apply(&Entry::encode(Stamp(0), &entry.encode()), &mut Unheard);
    assert_eq!(follower, world[A.index()]);
}

const CART: ObjectId = ObjectId(8);

#[test]
fn a_childs_deletion_is_remembered_until_the_retry_limit() {
    let world = &mut regions();
    serve(world, 2, change_to(CART, 1, create_in(HOME), Lead::Unknown));
    let pose = Pose { place: Offset::default().into(), ..pose_in(A) };
    serve(world, 2, change(2, Edit::Create(pose, Data::default().with_parent(Some(CART)))));
    let home = &mut world[HOME.index()];
    wait(home, 12);
    serve_now(home, 2, change_to(CART, 3, Edit::DeleteWithChildren, Lead::Unknown));
    for (minutes, expected) in [(1, 2), (9, 2), (2, 0)] {
        wait(home, minutes);
        let change = Change { id: CUP, edit: create_in(HOME), expected: Some(Version(expected)) };
        let answer = serve_now(&mut home.clone(), 2, Operation::Change(Submission::new(change, 4)));
        assert_eq!(answer, Answer::Changed(Ok(Version(3)), HOME));
    }
}

#[test]
fn changes_that_waited_for_a_stopped_region_are_not_forgotten_by_the_next_one() {
    for first in [move_to(B), Edit::Update(Patch::attach(CART))] {
        let world = &mut regions();
        outcome(world, 2, change_to(CART, 1, create_in(B), Lead::Unknown)).unwrap();
        outcome(world, 2, change(2, create_in(A))).unwrap();
        // A is stopped meanwhile.
        wait(&mut world[B.index()], 30);
        commit(&mut world[A.index()], &batch(2, [change_to(CUP, 3, first.clone(), Lead::In(B))]));
        settle(world);
        wait(&mut world[B.index()], 10);
        assert_eq!(outcome(world, 2, change(3, first)), Ok(Version(2)));
        assert_eq!(outcome(world, 2, change(4, Edit::Update(Patch::default()))), Ok(Version(3)));
        wait(&mut world[B.index()], 2);
        assert_eq!(outcome(world, 2, change(5, Edit::Delete)), Err(Refusal::Forgotten));
    }
}

#[test]
fn a_home_is_told_where_a_record_went_only_once_it_has_got_there() {
    let world = &mut regions();
    outcome(world, 2, change(1, create_in(A))).unwrap();
    let report = |world: &mut [Region]| {
        commit(&mut world[A.index()], &Command::Report);
        if world[A.index()].ship(HOME, 0).is_some() {
            ship(world, A, HOME);
        }
        serve_now(&mut world[HOME.index()], 2, Operation::Read(CUP))
    };
    serve_now(&mut world[A.index()], 2, change(2, move_to(B)));
    // B would send the read back to the home.
    assert_eq!(report(world), Answer::Elsewhere(A));
    ship(world, A, B);
    confirm(world, A, B);
    assert_eq!(report(world), Answer::Elsewhere(B));
}

#[test]
fn a_small_handoff_and_its_confirmation_are_chores_and_a_request_is_not() {
    let mut regions = regions();
    let request = batch(2, [change(1, create_in(A))]);
    commit(&mut regions[HOME.index()], &request);
    let handoff = Command::Admit(regions[HOME.index()].ship(A, 0).unwrap());
    let confirmation = Command::Confirm(regions[A.index()].tally_for(HOME));
    let are_chores = [handoff, confirmation, request].map(|it| Command::is_chore(&it.encode()));
    assert_eq!(are_chores, [true, true, false]);
}
