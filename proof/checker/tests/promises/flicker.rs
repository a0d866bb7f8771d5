//! A leave needs a cause. Every story here is wholly excused, to no avail.

use meridian_checker::{Excuse, Fault, Promise::*, Scope};
use meridian_world::{Edit, ObjectId, RegionId, Version};

use crate::story::*;

const CART: u64 = 2;
const GUEST: u64 = 3;

/// A cart is in view, and at version 2 from 3 s on.
fn street() -> Story {
    let mut story = Story::new();
    story.run.excuses.push(Excuse { from: ms(0), until: ms(14_000), scope: Scope::Everything });
    story.write(500, CART, create(110_000));
    story.write(3000, CART, move_to(120_000));
    story
}

/// The cart leaves in the frame of 5.1 s, and is back in the next at its newest version.
fn blink(story: Story) -> Story {
    let mut story = story.serve_as_of(|id, now_ms| match (id, now_ms) {
        (CART, 5000..5200) => 4000,
        _ => now_ms - 50,
    });
    let newest = story.versions[&CART].iter().rfind(|(at_ms, _)| *at_ms < 5150).unwrap().1.clone();
    story.frame(5100).events.push(Event::Leave(ObjectId(CART)));
    story.frame(5200).events.retain(|event| match event {
        Event::Enter(it) | Event::Update(it) => it.id.0 != CART,
        other => !matches!(other, Event::Leave(ObjectId(CART))),
    });
    story.frame(5200).events.push(Event::Enter(newest.unwrap()));
    story
}

#[test]
fn no_fault_or_stopped_region_excuses_a_leave_without_a_cause() {
    let mut story = blink(street());
    story.run.faults.push(Fault { at: ms(4000), what: "kill servers 1 and 2".into() });
    let scope = Scope::Regions(vec![RegionId(0)]);
    story.run.excuses.push(Excuse { from: ms(4000), until: ms(9000), scope });
    story.run.timed_from = ms(10_000);
    assert_eq!(story.check(&[Flicker]).violations[&Flicker], 1);
}

#[test]
fn a_newer_version_is_a_cause_only_if_it_is_deleted_or_out_of_sight() {
    for (there, back, broken) in [
        (move_to(150_000), move_to(121_000), &[][..]),
        (move_to(149_999), move_to(121_000), &[Flicker]),
        (Edit::Delete, create(121_000), &[]),
    ] {
        let mut story = street();
        story.write(5010, CART, there);
        story.write(5020, CART, back);
        blink(story).check(broken);
    }
}

#[test]
fn a_version_that_is_older_than_the_one_held_or_not_yet_written_is_no_cause() {
    for away_ms in [4000, 6000] {
        let mut story = street();
        story.write(away_ms - 500, CART, move_to(200_000));
        story.write(away_ms, CART, move_to(121_000));
        blink(story).check(&[Flicker]);
    }
}

#[test]
fn only_the_avatar_version_that_the_frame_names_counts() {
    for (named, broken) in [(1, &[Flicker][..]), (2, &[]), (3, &[Flicker])] {
        let mut story = street();
        story.write(5010, AVATAR, move_to(60_000));
        story.write(5020, AVATAR, move_to(100_000));
        let mut story = blink(story);
        let leave = Frame {
            at_ms: 5050,
            avatar_version: Version(named),
            events: story.frame(5100).events.pop().into_iter().collect(),
        };
        story.frames.push(leave);
        story.frames.sort_by_key(|frame| frame.at_ms);
        story.check(broken);
    }
}

#[test]
fn an_unanswered_change_is_a_cause_only_if_it_may_have_hidden_the_object() {
    for (there, back, broken) in [
        (move_to(200_000), move_to(121_000), &[][..]),
        (move_to(130_000), move_to(121_000), &[Flicker]),
        (Edit::Delete, create(121_000), &[]),
    ] {
        let mut story = street();
        let unanswered = story.write(5010, CART, there);
        (unanswered.session, unanswered.answer) = (9, None);
        story.quits.push((9, 5015));
        story.write(5020, CART, back);
        blink(story).check(broken);
    }
}

#[test]
fn an_avatar_that_expires_leaves_with_a_cause() {
    let mut story = street();
    story.run.excuses.clear();
    story.write(2000, GUEST, login(110_000));
    story.quits.push((GUEST, 5000));
    story.happen(9000, GUEST, &Edit::Delete);
    story.serve().check(&[]);
}
