//! Layers, a viewer's own threshold and control.

use meridian_checker::Promise::*;
use meridian_world::{
    Access, ControlChange, Edit, ExtrasPatch, Layer, ObjectId, Refusal, Tenure, Version,
};

use crate::story::*;

const CART: u64 = 2;
const ROOM: Layer = Layer(7);

fn update(extras: ExtrasPatch) -> Edit {
    Edit::Update(extras.into())
}

fn access(access: Access) -> Edit {
    update(ExtrasPatch { access: Some(access), ..ExtrasPatch::default() })
}

fn control(control: ControlChange) -> Edit {
    update(ExtrasPatch { control: Some(control), ..ExtrasPatch::default() })
}

fn give(holder: u64) -> Edit {
    control(ControlChange::Set { holder: Some(ObjectId(holder)), is_claimable: false })
}

fn in_term(act: fn(Tenure) -> ControlChange, avatar: u64, term: u64) -> Edit {
    control(act(Tenure { avatar: ObjectId(avatar), term: Version(term) }))
}

/// A cart stands 20 m from the witness.
fn street() -> Story {
    let mut story = Story::new();
    story.write(500, CART, create(120_000));
    story
}

/// The cart is in the room from 3 s on, and the witness may see that from 5 s until 8 s.
fn room() -> Story {
    let mut story = street();
    story.write(3000, CART, update(ExtrasPatch { layer: Some(ROOM), ..ExtrasPatch::default() }));
    story.write(5000, AVATAR, access(Access::Grant(ROOM)));
    story.write(8000, AVATAR, access(Access::Revoke(ROOM)));
    story
}

/// The witness is served as if its avatar had not changed for 400 ms after `at_ms`.
fn late_after(story: Story, at_ms: u64) -> Story {
    story.serve_as_of(|id, now_ms| match id {
        AVATAR if (at_ms..at_ms + 400).contains(&now_ms) => at_ms - 1,
        _ => now_ms - 50,
    })
}

#[test]
fn a_grant_and_a_revocation_each_have_250_ms() {
    room().serve().check(&[]);
    late_after(room(), 5000).check(&[Late, Stale]);
    late_after(room(), 8000).check(&[Leaked, Stale]);
}

#[test]
fn a_hidden_object_may_not_be_shown_even_for_one_frame() {
    let mut story = room().serve();
    let hidden = story.version(CART, 2);
    story.frame(4000).events.push(Event::Enter(hidden));
    story.frame(4100).events.push(Event::Leave(ObjectId(CART)));
    story.check(&[WrongState, Revealed, Leaked]);
}

#[test]
fn a_frame_must_name_the_settings_that_it_used() {
    let mut story = room().serve();
    story.frame(5100).events.retain(|event| !matches!(event, Event::Settings(_)));
    story.check(&[WrongState]);
}

#[test]
fn a_viewers_own_threshold_is_exact() {
    for (text, is_seen) in [("0.05", false), ("0.049999999999", true)] {
        let (mut story, threshold) = (street(), Some(text.parse().ok()));
        story.write(3000, AVATAR, update(ExtrasPatch { threshold, ..ExtrasPatch::default() }));
        let mut story = story.serve();
        story.check(&[]);
        let events = &mut story.frame(3100).events;
        events.retain(|event| !matches!(event, Event::Leave(_)));
        events.extend(is_seen.then_some(Event::Leave(ObjectId(CART))));
        story.check(if is_seen { &[Flicker, Diverged, Late] } else { &[Diverged, Leaked] });
    }
}

#[test]
fn a_change_must_be_refused_outside_its_term_and_only_then() {
    for (term, outcome, broken) in [
        (3, Ok(()), &[][..]),
        (2, Err(Refusal::NotInControl), &[]),
        (2, Ok(()), &[TwoOwners]),
        (3, Err(Refusal::NotInControl), &[Refused]),
    ] {
        let (mut story, edit) = (street(), in_term(ControlChange::Use, AVATAR, term));
        story.write(2000, CART, give(AVATAR));
        story.write(3000, CART, give(AVATAR));
        match outcome {
            Ok(()) => story.write(4000, CART, edit),
            Err(refusal) => story.submit(4000, CART, edit, Some(Err(refusal))),
        };
        story.serve().check(broken);
    }
}

#[test]
fn control_ends_by_itself_only_if_its_holder_is_gone() {
    const NOBODY: u64 = 9;
    for (holder, broken) in [(NOBODY, &[][..]), (AVATAR, &[Replayed])] {
        let mut story = street();
        story.write(2000, CART, give(holder));
        story.happen(3000, CART, &in_term(ControlChange::Release, holder, 2));
        story.write(5000, CART, move_to(121_000));
        story.serve().check(broken);
    }
}
