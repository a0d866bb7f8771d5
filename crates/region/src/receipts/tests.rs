use super::*;

const SERVICE: WriterId = WriterId::new(7, false);
const FORGOTTEN: Option<Outcome> = Some(Err(Refusal::Forgotten));

fn made(writer: WriterId, sequence: u64, stamp: u64) -> Receipt {
    Receipt::new(writer, sequence, Ok(Version(sequence)), Stamp(stamp))
}

#[test]
fn a_writer_keeps_only_what_it_may_retry() {
    let mut receipts = Receipts::default();
    (2..=100).step_by(2).for_each(|n| receipts.keep(made(SERVICE, n, n), n - 2));
    assert_eq!(receipts.len(), 2);
    assert_eq!(receipts.recall(SERVICE, 98, Stamp(0)), Some(Ok(Version(98))));
    assert_eq!(receipts.recall(SERVICE, 99, Stamp(0)), Some(Err(Refusal::Unavailable)));
    assert_eq!(receipts.recall(SERVICE, 101, Stamp(0)), None);
}

#[test]
fn a_backlog_takes_one_receipt_for_each_break_in_it_and_every_answer_is_recalled() {
    let outcome = |sequence| match sequence {
        ..400 => Ok(Version(sequence + 10)),
        400 => Err(Refusal::WrongVersion),
        401..700 => Ok(Version(sequence + 9)),
        // Someone else has changed the object.
        700.. => Ok(Version(sequence + 20)),
    };
    let mut receipts = Receipts::default();
    (5..=1000).for_each(|n| receipts.keep(Receipt::new(SERVICE, n, outcome(n), Stamp(n)), 5));
    assert_eq!(receipts.len(), 4);
    for n in 5..=1000 {
        assert_eq!(receipts.recall(SERVICE, n, Stamp(0)), Some(outcome(n)));
    }
    assert_eq!(receipts.recall(SERVICE, 4, Stamp(0)), Some(Err(Refusal::Unavailable)));
}

#[test]
fn a_rush_of_services_is_all_remembered_until_the_horizon_passes_it() {
    let (mut receipts, writer) = (Receipts::default(), |n| WriterId::new(n << 1, false));
    for sequence in [1, 3] {
        (1..=5000).for_each(|n| receipts.keep(made(writer(n), sequence, n), 1));
    }
    receipts.forget_before(Stamp(4001));
    assert_eq!(
        postcard::from_bytes(&postcard::to_stdvec(&receipts).unwrap()).as_ref(),
        Ok(&receipts)
    );
    for n in 1..=5000 {
        let expected = if n > 4000 { Some(Ok(Version(1))) } else { FORGOTTEN };
        assert_eq!(receipts.recall(writer(n), 1, Stamp(n - 1)), expected);
    }
    assert_eq!(receipts.recall(writer(1), 4, Stamp(4001)), None);
    assert!(!receipts.are_covered_by(Stamp(5001)));
    receipts.forget_before(Stamp(5001));
    assert!(receipts.are_covered_by(Stamp(5001)) && !receipts.are_covered_by(Stamp(5000)));
}

#[test]
fn a_writer_that_comes_back_is_not_told_that_a_forgotten_change_was_never_made() {
    let mut receipts = Receipts::default();
    receipts.keep(made(SERVICE, 1, 10), 1);
    receipts.forget_before(Stamp(20));
    receipts.keep(made(SERVICE, 2, 30), 1);
    assert_eq!(receipts.recall(SERVICE, 1, Stamp(9)), FORGOTTEN);
}

#[test]
fn a_player_that_piles_receipts_up_loses_its_own_and_no_service_loses_any() {
    let (mut receipts, session) = (Receipts::default(), |n| WriterId::new(n << 1, true));
    receipts.keep(made(SERVICE, 1, 1), 1);
    for n in 1..=300 {
        (1..=1024).for_each(|sequence| receipts.keep(made(session(n), 2 * sequence, n), 1));
        assert!(receipts.len() <= MAX_PLAYER_RECEIPTS + 1);
        if n <= 2 {
            assert_eq!(receipts.recall(session(1), 2, Stamp(0)), Some(Ok(Version(2))));
        }
    }
    assert_eq!(receipts.recall(session(1), 2, Stamp(0)), FORGOTTEN);
    assert_eq!(receipts.recall(session(301), 1, Stamp(300)), None);
    assert_eq!(receipts.recall(SERVICE, 1, Stamp(0)), Some(Ok(Version(1))));
    assert_eq!(receipts.recall(SERVICE, 2, Stamp(0)), None);
}

#[test]
fn a_player_that_reads_its_answers_never_has_too_many_receipts() {
    let (mut receipts, player) = (Receipts::default(), WriterId::new(8, true));
    (1..=10_000).for_each(|n| receipts.keep(made(player, 2 * n, n), 2 * n.saturating_sub(1024)));
    assert_eq!(receipts.recall(player, 18_000, Stamp(0)), Some(Ok(Version(18_000))));
}

#[test]
fn a_crowd_that_piles_receipts_up_costs_no_player_that_has_fewer() {
    let author = |n| Author { writer: WriterId::new(n << 1, true), player: ObjectId(n) };
    let (mut receipts, mut now) = (Receipts::default(), 0);
    for (player, count) in [(1, 1024)].into_iter().chain((2..40).map(|it| (it, 2000))) {
        for sequence in (1..=count).map(|it| 2 * it) {
            now += 1;
            receipts.keep(Receipt::new(author(player), sequence, Ok(Version(1)), Stamp(now)), 1);
            assert!(receipts.len() <= MAX_RECEIPTS_OF_ALL_PLAYERS + FEW_RECEIPTS);
        }
    }
    assert_eq!(receipts.recall(author(1), 2, Stamp(0)), Some(Ok(Version(1))));
    assert_eq!(receipts.recall(author(1), 5000, Stamp(0)), None);
    assert!((2..40).any(|it| receipts.recall(author(it), 2, Stamp(0)) == FORGOTTEN));
    receipts.forget_before(Stamp(now + 1));
    assert!(receipts.are_covered_by(Stamp(now + 1)) && receipts.forgotten_of_named.is_none());
}

#[test]
fn a_session_that_is_refused_for_want_of_control_leaves_one_receipt_however_often() {
    let stranger = Author { writer: WriterId::new(8, true), player: ObjectId(5) };
    let (mut receipts, refusal) = (Receipts::default(), Err(Refusal::NotInControl));
    for n in 1..=5000 {
        receipts.keep(Receipt::new(stranger, n, refusal, Stamp(n)), 0);
    }
    assert_eq!(receipts.len(), 1);
    let recalled = [1, 100, 5000, 5001].map(|n| receipts.recall(stranger, n, Stamp(0)));
    assert_eq!(recalled, [Some(refusal), Some(refusal), Some(refusal), None]);
}
