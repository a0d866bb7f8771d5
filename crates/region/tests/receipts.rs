//! One player's refusals never alter the answer to another change.

mod kit;

use kit::*;
use meridian_region::{Answer, Command, Operation, Player, Region};
use meridian_world::{
    ControlChange, Edit, ExtrasPatch, ObjectId, Outcome, Refusal, Tenure, Version,
};

const ADA: ObjectId = ObjectId(100);

fn ask(world: &mut [Region], player: Option<(u64, &Player)>, sequence: u64, edit: Edit) -> Outcome {
    let Operation::Change(mut submission) = change(sequence, edit) else { unreachable!() };
    submission.asker = player.map(|(_, it)| it.clone()).into();
    match serve(world, player.map_or(2, |(writer, _)| writer), Operation::Change(submission)) {
        Answer::Changed(outcome, _) => outcome,
        answer => panic!("{answer:?}"),
    }
}

fn control(change: ControlChange) -> Edit {
    Edit::Update(ExtrasPatch { control: Some(change), ..ExtrasPatch::default() }.into())
}

fn in_term(term: Version) -> Edit {
    control(ControlChange::Use(Tenure { avatar: ADA, term }))
}

/// A world in which Ada holds the cup, with her and her term.
fn with_a_holder() -> (Vec<Region>, Player, Version) {
    let mut world = regions();
    let loan = control(ControlChange::Set { holder: Some(ADA), is_claimable: false });
    let term = ask(&mut world, None, 1, create_in(A)).and(ask(&mut world, None, 2, loan));
    (world, Player { avatar: Some(ADA), ..Player::default() }, term.unwrap())
}

#[test]
fn a_player_with_no_ids_that_reads_no_answers_loses_only_its_own() {
    for account in [Some("eve".into()), None] {
        let (mut world, ada, term) = with_a_holder();
        let eve = Player { account, ..Player::default() };
        let last = (1..=2100).map(|n| ask(&mut world, Some((5, &eve)), 2 * n, move_to(B)));
        assert_eq!(Vec::from_iter(last).pop(), Some(Err(Refusal::Forgotten)));
        assert_eq!(ask(&mut world, Some((3, &ada)), 1, in_term(term)), Ok(term.next()));
        let bob = Player { account: Some("bob".into()), ..Player::default() };
        assert_eq!(ask(&mut world, Some((7, &bob)), 1, move_to(B)), Err(Refusal::NotOwner));
    }
}

#[test]
fn a_holders_change_that_was_lost_between_two_refusals_is_not_taken_for_a_third() {
    let (mut world, ada, term) = with_a_holder();
    let answers = [(1, Version(1)), (3, Version(1)), (1, Version(1)), (2, term), (3, Version(1))]
        .map(|(sequence, term)| ask(&mut world, Some((3, &ada)), sequence, in_term(term)));
    let [refused, lost] = [Refusal::NotInControl, Refusal::Unavailable].map(Err);
    assert_eq!(answers, [refused, refused, refused, lost, refused]);
}

/// The freight of the cup's handoff, and its bytes, once so many services have each left 1,500 answers unread.
fn crossing_after(services: u64) -> (usize, usize) {
    let mut world = regions();
    ask(&mut world, None, 1, create_in(A)).unwrap();
    let region = &mut world[A.index()];
    for service in 10..10 + services {
        commit(region, &batch(service, (1..=1500).map(|sequence| change(sequence, create_in(A)))));
    }
    commit(region, &batch(2, [change(2, move_to(B))]));
    (region.freight_for(B, 0).sum(), Command::Admit(region.ship(B, 0).unwrap()).encode().len())
}

#[test]
fn a_handoff_that_services_receipts_have_made_large_counts_as_large() {
    let (freight, bytes) = crossing_after(100);
    assert!(16 * freight > bytes, "{bytes} bytes count as {freight}");
}

#[test]
#[should_panic(expected = "known issue D202")]
fn services_that_read_no_answers_leave_a_bounded_number_of_receipts() {
    let [(_, usual_bytes), (_, bytes)] = [0, 100].map(crossing_after);
    assert!(bytes <= 1000 * usual_bytes, "known issue D202: the handoff has {bytes} bytes");
}
