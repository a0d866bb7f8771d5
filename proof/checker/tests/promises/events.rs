//! Events and properties that come wrongly, or not at all.

use meridian_checker::{Fault, Promise::*};
use meridian_world::{Edit, Emission, ObjectId, Patch, Refusal};

use crate::story::*;

const BELL: u64 = 2;
const HORN: u64 = 3;

fn emit(payload: &[u8], radius_mm: Option<u32>) -> Edit {
    Edit::Emit(Emission { payload: payload.into(), radius_mm, tenure: None }.into())
}

fn heard(id: u64, payload: &[u8]) -> Event {
    Event::Heard(ObjectId(id), payload.to_vec())
}

/// A bell 10 m away, which emits `one` and then `two` at 5 s. The witness is sent these, and when.
fn tolling(sent: &[(u64, &str)]) -> Story {
    let mut story = Story::new();
    story.write(500, BELL, create(110_000));
    story.write(5000, BELL, emit(b"one", None));
    story.write(5000, BELL, emit(b"two", Some(10_000)));
    story.write(5000, BELL, emit(b"soft", Some(9_999)));
    story.submit(5000, BELL, emit(&[0; 1025], None), Some(Err(Refusal::DataTooLong)));
    let mut story = story.serve();
    for (at_ms, payload) in sent {
        story.frame(*at_ms).events.push(heard(BELL, payload.as_bytes()));
    }
    story
}

#[test]
fn each_event_comes_once_in_order_and_in_time() {
    assert_eq!(tolling(&[(5100, "one"), (5200, "two")]).check(&[]).event_lag_ms.samples, 2);
    tolling(&[(5100, "one"), (5100, "two"), (9000, "two")]).check(&[Order]);
    tolling(&[(5100, "two"), (5100, "one")]).check(&[Order]);
    assert_eq!(tolling(&[(5100, "one"), (5300, "two")]).check(&[Late]).lost_events, 0);
    assert_eq!(tolling(&[(5100, "two")]).check(&[Late]).lost_events, 1);
}

#[test]
fn no_event_is_invented_early_or_sent_beyond_its_radius() {
    for wrong in [(5100, "three"), (5100, "soft")] {
        tolling(&[(5100, "one"), (5100, "two"), wrong]).check(&[WrongState]);
    }
    tolling(&[(4900, "one"), (5100, "two")]).check(&[WrongState]);
}

#[test]
fn a_fault_excuses_a_missing_event_but_not_a_repeated_one() {
    for (sent, broken) in [(&[][..], &[][..]), (&[(5100, "one"), (7000, "one")], &[Order])] {
        let mut story = tolling(sent);
        story.run.faults.push(Fault { at: ms(4000), what: "kill server 1".into() });
        story.check(broken);
    }
}

#[test]
fn an_object_outside_the_set_is_not_heard_and_nor_is_one_that_comes_later() {
    for (at_ms, broken) in [(5100, &[Stream][..]), (6100, &[WrongState, Leaked])] {
        let mut story = Story::new();
        story.write(500, BELL, create(200_000));
        story.write(5000, BELL, emit(b"one", None));
        story.write(6000, BELL, move_to(110_000));
        let mut story = story.serve();
        story.frame(at_ms).events.push(heard(BELL, b"one"));
        story.check(broken);
    }
}

/// The bell and a farther horn each emit `count` kilobytes. The witness gets the first's, and is
/// told that so many more were dropped.
fn din(count: u8, (sent, dropped): (u64, u32)) -> Story {
    let mut story = Story::new();
    for (id, x_mm) in [(BELL, 110_000), (HORN, 120_000)] {
        story.write(500, id, create(x_mm));
        (0..count).for_each(|it| _ = story.write(5000, id, emit(&[it; 1000], None)));
    }
    let mut story = story.serve();
    story.frame(5100).events.extend((0..count).map(|it| heard(sent, &[it; 1000])));
    story.frame(5100).events.push(Event::Dropped(dropped));
    story
}

#[test]
fn events_are_dropped_only_over_the_budget_farthest_first_and_all_are_counted() {
    assert_eq!(din(25, (BELL, 25)).check(&[]).events_dropped, 25);
    assert_eq!(din(25, (BELL, 24)).check(&[Late]).lost_events, 1);
    din(25, (HORN, 25)).check(&[Late]);
    din(20, (BELL, 20)).check(&[Late]);
}

#[test]
fn a_dropped_event_is_as_far_as_its_own_version_though_that_was_overtaken_at_once() {
    let mut story = Story::new();
    [BELL, HORN].into_iter().for_each(|id| _ = story.write(500, id, create(110_000)));
    story.write(1500, BELL, Edit::Update(Patch::attach(ObjectId(HORN))));
    story.write(2000, BELL, Edit::Update(Patch::detach()));
    story.write(5000, BELL, move_to(120_000));
    (0..26).for_each(|it| _ = story.write(5000, BELL, emit(&[it; 1000], None)));
    story.write(4990, BELL, move_to(111_000));
    let mut story = story.serve();
    story.frame(5100).events.extend((0..25).map(|it| heard(BELL, &[it; 1000])));
    story.frame(5100).events.push(Event::Dropped(1));
    story.check(&[]);
}

#[test]
fn a_state_has_exactly_its_properties_and_says_whether_it_is_an_avatar() {
    let mut story = Story::new();
    story.write(500, BELL, create(110_000));
    story.write(3000, BELL, Edit::Update(Patch::of_properties([(0, "a"), (9, "b")])));
    story.write(4000, BELL, Edit::Update(Patch::of_properties([(0, "")])));
    let mut story = story.serve();
    story.check(&[]);

    let (cleared, mut kept) = (story.version(BELL, 3), story.version(BELL, 2));
    kept.version = cleared.version;
    story.frame(4100).events = vec![Event::Update(kept)];
    story.check(&[WrongState]);

    story.frame(4100).events = vec![Event::Update(cleared)];
    let Event::Enter(avatar) = &mut story.frame(1100).events[0] else { unreachable!() };
    avatar.data.edit_extras(|extras| extras.is_avatar = false);
    story.check(&[WrongState]);
}

#[test]
fn a_whisper_does_not_follow_its_speaker_to_a_bystander_who_has_only_strolled() {
    let mut story = Story::new();
    story.write(500, BELL, create(130_000));
    story.write(2000, AVATAR, move_to(101_000));
    story.write(5000, BELL, emit(b"psst", Some(3000)));
    story.write(5000, BELL, move_to(102_000));
    let mut story = story.serve();
    story.frame(5200).events.push(heard(BELL, b"psst"));
    story.check(&[WrongState]);
}
