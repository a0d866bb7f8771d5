//! Owners and their coordinator on links that delay and lose messages, a millisecond at a time.

use std::{collections::BTreeMap, ops::Range};

use meridian_world::{CutAnswer, Moment, ServerId, timing};

use super::*;

const OWNERS: usize = 4;

enum Letter {
    Order(CutId, Order),
    Reply(Reply),
}

struct Outcome {
    is_taken: bool,
    /// The milliseconds in which each owner could apply nothing.
    pauses: [Range<u64>; OWNERS],
}

/// `delay` is given the owner and the number of a message on its link, and returns `None` to lose it.
fn play(epochs: [Option<u64>; OWNERS], delay: impl FnMut(usize, u64) -> Option<u64>) -> Outcome {
    play_attempts(1, epochs, delay)
}

/// The same for a client that asks again after each failure.
fn play_attempts(
    attempts: u64,
    epochs: [Option<u64>; OWNERS],
    mut delay: impl FnMut(usize, u64) -> Option<u64>,
) -> Outcome {
    let mut coordinator = Coordinator::new(1, OWNERS);
    let mut owners = [(); OWNERS].map(|()| Participant::new(0));
    let (mut counts, mut pauses) = ([0; OWNERS], [const { 0..0 }; OWNERS]);
    let (mut cut, mut letters) = (coordinator.take(), BTreeMap::<(u64, usize, u64), _>::new());
    let mut send = |letters: &mut BTreeMap<_, _>, ms: u64, owner: usize, letter| {
        counts[owner] += 1;
        letters.extend(
            delay(owner, counts[owner]).map(|it| ((ms + it, owner, counts[owner]), letter)),
        );
    };
    let mut retries = 1..attempts;
    for ms in 1..6000 * attempts {
        let now = Moment(ms * 1000);
        if coordinator.progress(cut).is_none() && retries.next().is_some() {
            cut = coordinator.take();
        }
        while let Some(due) = letters.first_entry().filter(|it| it.key().0 <= ms) {
            match due.remove_entry() {
                ((_, at, _), Letter::Order(cut, order)) => {
                    if let Some(done) = owners[at].handle_order(now, cut, order) {
                        let regions =
                            Vec::from_iter(epochs[at].map(|it| (RegionId(at as u32), it)));
                        send(&mut letters, ms, at, Letter::Reply(Reply { cut, done, regions }));
                    }
                }
                ((_, at, _), Letter::Reply(reply)) => {
                    coordinator.handle_reply(now, ServerId(at as _), reply)
                }
            }
        }
        coordinator.handle_timeout(now, || (0..OWNERS as _).map(ServerId).collect());
        while let Some((to, cut, order)) = coordinator.poll_order() {
            send(&mut letters, ms, to.0 as usize, Letter::Order(cut, order));
        }
        for (owner, pause) in owners.iter_mut().zip(&mut pauses) {
            if !owner.may_apply(now) {
                *pause = if pause.start == 0 { ms } else { pause.start }..ms + 1;
            }
        }
    }
    assert_ne!(coordinator.progress(cut), Some(CutAnswer::Pending(cut)));
    Outcome { is_taken: coordinator.progress(cut).is_some(), pauses }
}

impl Outcome {
    fn paused_ms(&self) -> [u64; OWNERS] {
        self.pauses.clone().map(|pause| pause.end - pause.start)
    }
}

#[test]
fn an_owner_pauses_for_its_own_round_trip_however_far_away_another_is() {
    let outcome = play([Some(0); OWNERS], |owner, _| Some([1, 2, 10, 300][owner]));
    assert!(outcome.is_taken);
    assert_eq!(outcome.paused_ms(), [2, 4, 20, 600]);
}

#[test]
fn nobody_pauses_for_a_dead_owner_or_a_stopped_region_or_during_a_census() {
    for outcome in [
        play([Some(0); OWNERS], |owner, _| (owner != 2).then_some(1)),
        play([Some(0), None, Some(0), Some(0)], |_, _| Some(1)),
        play([Some(0), Some(9), Some(0), Some(0)], |_, _| Some(1)),
    ] {
        assert_eq!((outcome.is_taken, outcome.paused_ms()), (false, [0; OWNERS]));
    }
}

#[test]
fn a_pause_ends_by_itself_whenever_the_coordinator_or_an_owner_dies() {
    let longest_ms = 2 + timing::CUT_PAUSE_MARGIN.as_millis() as u64;
    for (last, dead) in (0..10).flat_map(|last| [(last, 1), (last, OWNERS)]) {
        let outcome =
            play([Some(0); OWNERS], |owner, nth| (owner >= dead || nth <= last).then_some(1));
        assert!(!outcome.is_taken && outcome.paused_ms().iter().all(|&ms| ms <= longest_ms));
    }
}

#[test]
fn a_cut_is_taken_only_if_all_owners_were_paused_together() {
    let (mut dice, mut taken) = (1_u64, 0);
    for _ in 0..500 {
        let Outcome { is_taken, pauses } = play([Some(0); OWNERS], |_, _| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            Some(1 + (dice >> 33) % if dice >> 61 == 0 { 90 } else { 5 })
        });
        let last_to_pause = pauses.iter().map(|pause| pause.start).max().unwrap();
        assert!(
            !is_taken || pauses.iter().all(|pause| pause.contains(&last_to_pause)),
            "{pauses:?}"
        );
        taken += u32::from(is_taken);
    }
    assert!((50..450).contains(&taken), "{taken}");
}

#[test]
fn a_cut_is_taken_though_an_owner_is_much_slower_than_its_quickest_reply() {
    // An attempt that fails has eleven messages, and the eighth says that the owner has paused.
    let delay = |owner, nth| Some(if owner == 3 && nth % 11 == 8 { 400 } else { 1 });
    assert!(play_attempts(7, [Some(0); OWNERS], delay).is_taken);
}

#[test]
fn a_cut_is_taken_though_a_round_trip_takes_seconds() {
    let delay = |owner, _| Some([1, 1, 1, 800][owner]);
    assert!(play_attempts(2, [Some(0); OWNERS], delay).is_taken);
}

#[test]
fn the_word_to_mark_counts_only_for_the_pause_that_was_reported() {
    let (mut owner, pause) = (Participant::new(0), Order::Pause(timing::STEP));
    let Some(Done::Paused(first)) = owner.handle_order(Moment(0), CutId(1), pause) else {
        panic!()
    };
    let later = Moment(0) + timing::TICK;
    assert!(owner.may_apply(later));
    owner.handle_order(later, CutId(1), pause);
    assert_eq!(owner.handle_order(later, CutId(1), Order::Seal(first)), Some(Done::Refused));
}
