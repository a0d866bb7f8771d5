//! Owners and their coordinator on links that delay and lose messages, a millisecond at a time.

use std::collections::BTreeMap;

use meridian_world::{CutAnswer, Moment, ServerId, timing};

use super::*;

const OWNERS: usize = 4;

enum Letter {
    Order(CutId, Order),
    Reply(Reply),
}

struct Outcome {
    is_taken: bool,
    /// The longest that each owner could apply nothing. If the cut is taken, their last pauses have overlapped.
    longest_ms: [u64; OWNERS],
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
    play_at(OWNERS, attempts, epochs, |(owner, _), nth| delay(owner, nth))
}

/// The same if the client asks the server `first`, which may be an owner. `delay` is given both ends of the link, the lower first.
fn play_at(
    first: usize,
    attempts: u64,
    epochs: [Option<u64>; OWNERS],
    mut delay: impl FnMut((usize, usize), u64) -> Option<u64>,
) -> Outcome {
    let id = |server: usize| ServerId(server as _);
    let mut coordinators =
        Vec::from_iter((0..=OWNERS).map(|it| Coordinator::new(id(it), it as u64, OWNERS)));
    let mut owners = [(); OWNERS].map(|()| Participant::new(0));
    let (mut counts, mut pauses) = (BTreeMap::<_, u64>::new(), [const { 0..0 }; OWNERS]);
    let (mut cut, mut letters) =
        (coordinators[first].take(), BTreeMap::<(u64, _, u64), (usize, usize, _)>::new());
    let mut send = |letters: &mut BTreeMap<_, _>, ms: u64, (from, to): (usize, usize), letter| {
        let link = (from.min(to), from.max(to));
        let nth = *counts.entry(link).and_modify(|it| *it += 1).or_insert(1);
        letters.extend(delay(link, nth).map(|it| ((ms + it, link, nth), (from, to, letter))));
    };
    let (mut retries, mut longest_ms) = (1..attempts, [0; OWNERS]);
    for ms in 1..6000 * attempts {
        let now = Moment(ms * 1000);
        if coordinators[first].progress(cut).is_none() && retries.next().is_some() {
            cut = coordinators[first].take();
        }
        while let Some(due) = letters.first_entry().filter(|it| it.key().0 <= ms) {
            match due.remove() {
                (from, at, Letter::Order(cut, order)) => {
                    coordinators[at].handle_order(now, id(from), cut, order);
                    if let Some(done) = owners[at].handle_order(now, cut, order) {
                        let regions =
                            Vec::from_iter(epochs[at].map(|it| (RegionId(at as u32), it)));
                        send(
                            &mut letters,
                            ms,
                            (at, from),
                            Letter::Reply(Reply { cut, done, regions }),
                        );
                    }
                }
                (from, at, Letter::Reply(reply)) => {
                    coordinators[at].handle_reply(now, id(from), reply)
                }
            }
        }
        for (at, coordinator) in coordinators.iter_mut().enumerate() {
            coordinator.handle_timeout(now, || (0..OWNERS).map(id).collect());
            while let Some((to, cut, order)) = coordinator.poll_order() {
                send(&mut letters, ms, (at, to.0 as usize), Letter::Order(cut, order));
            }
        }
        for ((owner, pause), longest_ms) in owners.iter_mut().zip(&mut pauses).zip(&mut longest_ms)
        {
            if !owner.may_apply(now) {
                *pause = if pause.end == ms { pause.start } else { ms }..ms + 1;
                *longest_ms = (pause.end - pause.start).max(*longest_ms);
            }
        }
    }
    let progress = coordinators[first].progress(cut);
    assert_ne!(progress, Some(CutAnswer::Pending(cut)));
    let last_to_pause = pauses.iter().map(|pause| pause.start).max().unwrap();
    let were_together = pauses.iter().all(|pause| pause.contains(&last_to_pause));
    assert!(progress.is_none() || were_together, "{pauses:?}");
    Outcome { is_taken: progress.is_some(), longest_ms }
}

#[test]
fn an_owner_pauses_for_its_own_round_trip_however_far_away_another_is() {
    let outcome = play([Some(0); OWNERS], |owner, _| Some([1, 2, 10, 300][owner]));
    assert!(outcome.is_taken);
    assert_eq!(outcome.longest_ms, [2, 4, 20, 600]);
}

#[test]
fn nobody_pauses_for_a_dead_owner_or_a_stopped_region_or_during_a_census() {
    for outcome in [
        play([Some(0); OWNERS], |owner, _| (owner != 2).then_some(1)),
        play([Some(0), None, Some(0), Some(0)], |_, _| Some(1)),
        play([Some(0), Some(9), Some(0), Some(0)], |_, _| Some(1)),
    ] {
        assert_eq!((outcome.is_taken, outcome.longest_ms), (false, [0; OWNERS]));
    }
}

#[test]
fn a_pause_ends_by_itself_whenever_the_coordinator_or_an_owner_dies() {
    let longest_ms = 2 + timing::CUT_PAUSE_MARGIN.as_millis() as u64;
    for (last, dead) in (0..10).flat_map(|last| [(last, 1), (last, OWNERS)]) {
        let outcome =
            play([Some(0); OWNERS], |owner, nth| (owner >= dead || nth <= last).then_some(1));
        assert!(!outcome.is_taken && outcome.longest_ms.iter().all(|&ms| ms <= longest_ms));
    }
}

#[test]
fn a_cut_is_taken_only_if_all_owners_were_paused_together() {
    let (mut dice, mut taken) = (1_u64, 0);
    for _ in 0..500 {
        let Outcome { is_taken, .. } = play([Some(0); OWNERS], |_, _| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            Some(1 + (dice >> 33) % if dice >> 61 == 0 { 90 } else { 5 })
        });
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
fn no_owner_waits_for_one_that_keeps_answering_late_even_if_that_is_the_coordinator() {
    let longest_ms = 2 + timing::CUT_PAUSE_MARGIN.as_millis() as u64;
    for (luck, late) in (0..40_u64).zip([0, 3].into_iter().cycle()) {
        let (mut dice, most_ms) = (luck, [200, 700][luck as usize / 2 % 2]);
        let outcome = play_at(0, 5, [Some(0); OWNERS], |(one, other), _| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let is_late = (one == late) != (other == late);
            Some(1 + (dice >> 33) % if is_late { most_ms } else { 1 })
        });
        let mut others = (0..OWNERS).filter(|&it| it != late).map(|it| outcome.longest_ms[it]);
        assert!(outcome.is_taken, "{luck}");
        assert!(others.all(|ms| ms <= longest_ms), "{luck}: {:?}", outcome.longest_ms);
    }
}

#[test]
fn an_export_goes_on_if_a_message_to_or_from_a_deputy_is_lost() {
    for lost in 7..=15 {
        let outcome = play_at(0, 3, [Some(0); OWNERS], |link, nth| {
            (link != (0, 1) || nth != lost).then_some(if link.0 == 0 && link.1 > 0 {
                100
            } else {
                1
            })
        });
        assert!(outcome.is_taken, "{lost}");
    }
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
