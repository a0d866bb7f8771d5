//! What a census keeps and what it drops, while the rest of the world goes on.

mod kit;

use kit::*;
use meridian_region::{Answer, Command, Entry, Lead, Operation, Region, Unheard};
use meridian_world::{
    ControlChange, Edit, ExtrasPatch, ObjectId, Patch, Refusal, RegionId, Stamp, Tenure, Version,
};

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
    let remains = recovered_home().remove(HOME.index()).into_remains();
    assert!(remains.groups.iter().any(|it| it.objects[0].id == CUP));
}

/// Tells a region that it was recovered, and lets the census end.
fn recover(world: &mut [Region], region: RegionId) {
    commit(&mut world[region.index()], &Command::Recover { lineage: 1 << 32 });
    deliver(world, region.index());
    end_census(world);
}

/// No handoff is delivered until every region is in the new epoch.
fn end_census(world: &mut [Region]) {
    for _ in 0..3 {
        world.iter_mut().for_each(|it| _ = commit(it, &Command::Report));
    }
    (0..3).cycle().take(30).for_each(|source| deliver(world, source));
}

#[test]
fn a_recovery_that_loses_nothing_undoes_no_deletion() {
    let world = &mut regions();
    serve(world, 2, change(1, create_in(A)));
    // A stops before it hears that its handoff was admitted.
    ask(world, A, change(2, move_to(HOME)));
    ship(world, A, HOME);
    assert_eq!(ask(world, HOME, change(3, Edit::Delete)), Answer::Changed(Ok(Version(3)), HOME));
    wait(&mut world[HOME.index()], 12);
    recover(world, HOME);
    assert_eq!(ask(world, HOME, Operation::Read(CUP)), Answer::Read(None));
}

/// The home has collected another id, at version 10.
fn with_a_forgotten_id(world: &mut [Region]) {
    let other = (4..).map(ObjectId).find(|&id| LAND.home_of(id) == HOME).unwrap();
    for sequence in 1..=10 {
        let edit = if sequence % 2 == 1 { create_in(HOME) } else { Edit::Delete };
        serve(world, 2, change_to(other, sequence, edit, Lead::Unknown));
    }
    wait(&mut world[HOME.index()], 12);
}

#[test]
fn an_object_that_is_older_than_all_that_its_home_has_forgotten_is_restored() {
    for place in [HOME, A] {
        let world = &mut regions();
        serve(world, 2, change(1, create_in(place)));
        with_a_forgotten_id(world);
        commit(&mut world[A.index()], &Command::Recover { lineage: 1 << 32 });
        deliver(world, A.index());
        recover(world, HOME);
        assert_eq!(scan(&world[place.index()]).owned.len(), 1);
    }
}

/// The recovered log may even end with a collection that was never committed.
#[test]
fn so_is_one_that_was_created_in_the_lost_end_of_its_homes_log() {
    let world = &mut regions();
    let mut deposed = regions();
    with_a_forgotten_id(&mut deposed);
    let now = Entry::encode(deposed[HOME.index()].stamp(), &[]);
    world.iter_mut().for_each(|it| it.apply(&now, &mut Unheard));
    serve(world, 2, change(1, create_in(A)));
    ask(world, A, change(2, move_to(B)));
    world[HOME.index()] = deposed.remove(HOME.index());
    recover(world, HOME);
    assert_eq!(scan(&world[B.index()]).owned.len(), 1);
}

#[test]
fn a_change_that_is_acknowledged_after_a_recovery_beats_entries_that_were_never_committed() {
    for (recovered, has_left) in [(B, false), (B, true), (HOME, false), (HOME, true)] {
        let world = &mut regions();
        serve(world, 2, change(1, create_in(recovered)));
        // An owner that is cut off has these in its log. Its successor hands the cup to A instead.
        let mut deposed = world[recovered.index()].clone();
        let to = |sequence| if sequence == 4 && has_left { A } else { recovered };
        commit(&mut deposed, &batch(4, (1..5).map(|it| change(it, move_to(to(it))))));
        serve(world, 2, change(2, move_to(A)));
        world[recovered.index()] = deposed;
        commit(&mut world[recovered.index()], &Command::Recover { lineage: 1 << 32 });
        deliver(world, recovered.index());

        let data = Some(b"afterwards"[..].into());
        let patch = Patch { place: Some(pose_in(recovered).place), data, ..Patch::default() };
        let answer = ask(world, A, change(3, Edit::Update(patch)));
        assert_eq!(answer, Answer::Changed(Ok(Version(3)), recovered));
        end_census(world);
        assert_eq!(&scan(&world[recovered.index()]).owned[0].data[..], b"afterwards");
    }
}

fn with(control: ControlChange) -> Edit {
    Edit::Update(ExtrasPatch { control: Some(control), ..ExtrasPatch::default() }.into())
}

fn tenure(term: u64) -> Tenure {
    Tenure { avatar: ObjectId(100), term: Version(term) }
}

#[test]
fn a_claim_that_is_resent_after_a_recovery_is_told_its_term() {
    let edits = [
        create_in(A),
        with(ControlChange::Set { holder: None, is_claimable: true }),
        with(ControlChange::Claim(tenure(2))),
        with(ControlChange::Use(tenure(3))),
        with(ControlChange::Use(tenure(3))),
    ];
    // One receipt stands for them all.
    for sent in 3..=5 {
        let world = &mut regions();
        let play = |world: &mut [Region]| {
            let operations = (1..=sent).zip(&edits).map(|(n, edit)| change(n, edit.clone()));
            Vec::from_iter(operations.map(|it| serve(world, 4, it).outcome().unwrap().0.unwrap().0))
        };
        play(world);
        recover(world, A);
        assert_eq!(scan(&world[A.index()]).owned[0].data.extras().control.term, Version(3));
        assert_eq!(play(world), [1, 2, 3, (1 << 32) + 4, (1 << 32) + 5][..sent as usize]);
    }
}

#[test]
fn a_recovery_that_may_have_lost_changes_gives_no_term_a_number_that_one_of_those_had() {
    let world = &mut regions();
    let answer = |world: &mut [Region], writer, sequence, edit| {
        serve(world, writer, change(sequence, edit)).outcome().unwrap().0
    };
    serve(world, 2, change(1, create_in(A)));
    serve(world, 2, change(2, with(ControlChange::Set { holder: None, is_claimable: true })));
    // An owner that is cut off has the claim in its log. Its successor makes another version 3.
    let (claim, mut deposed) = (with(ControlChange::Claim(tenure(2))), world[A.index()].clone());
    commit(&mut deposed, &batch(4, [change(1, claim.clone())]));
    assert_eq!(answer(world, 2, 3, move_to(A)), Ok(Version(3)));
    world[A.index()] = deposed;
    let losses = 1;
    commit(&mut world[A.index()], &Command::Recover { lineage: 1 << 32 | losses });
    deliver(world, A.index());
    end_census(world);

    let term = Version((1 << 32) + 3);
    assert_eq!(answer(world, 4, 1, claim), Ok(term));
    assert_eq!(scan(&world[A.index()]).owned[0].data.extras().control.term, term);
    let use_in = |term| with(ControlChange::Use(tenure(term)));
    assert_eq!(answer(world, 4, 2, use_in(3)), Err(Refusal::NotInControl));
    assert_eq!(answer(world, 4, 3, use_in(term.0)), Ok(term.next()));
}

/// The second recovery would find that record in the home's own table, and no trace of the deletion.
#[test]
fn a_deletion_is_not_collected_while_its_home_keeps_an_old_record_for_want_of_another_homes_verdict()
 {
    let world = &mut regions();
    let other = (4..).map(ObjectId).find(|&id| LAND.home_of(id) == B).unwrap();
    serve(world, 1, change(1, create_in(HOME)));
    serve(world, 1, change_to(other, 2, create_in(HOME), Lead::Unknown));
    let old_copy = world[HOME.index()].clone();
    serve(world, 1, change(3, move_to(A)));
    world[HOME.index()] = old_copy;
    commit(&mut world[HOME.index()], &Command::Recover { lineage: 1 << 32 });
    // B stops after it has made its claims, and before it has given its verdict.
    for region in [A, B] {
        announce(world, region);
        ship(world, region, HOME);
    }
    assert_eq!(ask(world, A, change(4, Edit::Delete)), Answer::Changed(Ok(Version(3)), HOME));
    deliver(world, A.index());
    wait(&mut world[HOME.index()], 12);
    commit(&mut world[HOME.index()], &Command::Recover { lineage: 2 << 32 });
    deliver(world, HOME.index());
    end_census(world);
    assert_eq!(ask(world, HOME, Operation::Read(CUP)), Answer::Read(None));
}
