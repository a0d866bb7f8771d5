//! An object's life, told one commit at a time.

mod kit;

use kit::*;
use meridian_region::{Admission, Answer, Command, Errand, Region, SWEEPS_PER_GRACE};
use meridian_world::{Change, Data, Edit, Outcome, Refusal, Version};

fn outcome(regions: &mut [Region], writer: u64, errand: Errand) -> Outcome {
    match serve(regions, writer, errand) {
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
        let errands = edits.iter().zip(1..).map(|(edit, n)| change(n, edit.clone()));
        errands.map(|errand| outcome(world, 1, errand)).collect::<Vec<_>>()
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
    let guarded = Errand::Change {
        change,
        sequence: 2,
        retry_depth: 0,
        age_ms: 0,
        as_avatar: false,
        pace: None,
    };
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
    assert_eq!(serve(world, 1, Errand::Touch(CUP)), Answer::Touched(Err(Refusal::Superseded)));
    assert_eq!(serve(world, 3, Errand::Touch(CUP)), Answer::Unmet);
    assert_eq!(outcome(world, 1, change(1, login())), Ok(Version(1)), "a late retry of the first");
    assert_eq!(serve(world, 2, Errand::Touch(CUP)), Answer::Touched(Ok(pose_in(A).place)));
}

#[test]
fn an_avatar_lasts_a_whole_grace_after_its_last_sign_of_life() {
    let world = &mut regions();
    outcome(world, 1, change(1, login())).unwrap();
    for _ in 0..2 {
        serve(world, 1, Errand::Touch(CUP));
        (0..SWEEPS_PER_GRACE).for_each(|_| _ = commit(&mut world[A.index()], &Command::Sweep));
        assert_eq!(owners(world), [A.0]);
    }
    commit(&mut world[A.index()], &Command::Sweep);
    settle(world);
    assert_eq!(serve(world, 1, Errand::Read(CUP)), Answer::Read(None));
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
