//! A lamp hangs from a cart, in sight of the witness. A post stands nearby.

use meridian_checker::Promise::*;
use meridian_world::{
    Access, Data, Edit, ExtrasPatch, Layer, ObjectId, Offset, Patch, Place, Pose, Refusal, Rotation,
};

use crate::story::*;

pub const CART: u64 = 2;
pub const LAMP: u64 = 3;
pub const POST: u64 = 4;

pub fn child_of(parent: u64, x_mm: i32) -> Edit {
    let pose = Pose { place: Offset::new(x_mm, 0, 0).into(), ..at_x(0) };
    Edit::Create(pose, Data::default().with_parent(Some(ObjectId(parent))))
}

pub fn attach(parent: u64) -> Edit {
    Edit::Update(Patch::attach(ObjectId(parent)))
}

pub fn put_on(layer: u32) -> Edit {
    Edit::Update(ExtrasPatch { layer: Some(Layer(layer)), ..ExtrasPatch::default() }.into())
}

pub fn street() -> Story {
    let mut story = Story::new();
    story.write(500, CART, create(110_000));
    story.write(500, POST, create(120_000));
    story.write(600, LAMP, child_of(CART, 1000));
    story
}

#[test]
fn neither_a_change_of_parent_nor_a_parents_deletion_is_a_cause_for_a_leave() {
    for edit in [Some(attach(POST)), Some(Edit::Update(Patch::detach())), None] {
        let mut story = street();
        if let Some(edit) = edit {
            story.write(3000, LAMP, edit);
        } else {
            story.happen(3000, LAMP, &Edit::Update(Patch::detach()));
            story.write(3000, CART, Edit::Delete);
        }
        let mut story = story.serve();
        story.check(&[]);
        let lamp = story.version(LAMP, 2);
        let events = &mut story.frame(3100).events;
        events.retain(|it| !matches!(it, Event::Update(_)));
        events.push(Event::Leave(lamp.id));
        story.frame(3200).events.push(Event::Enter(lamp));
        story.check(&[Flicker, Late]);
    }
}

#[test]
fn a_late_child_leaves_with_a_revocation_only_if_its_version_was_never_on_another_layer() {
    let access =
        |it| Edit::Update(ExtrasPatch { access: Some(it), ..ExtrasPatch::default() }.into());
    for (published_ms, revoked, broken) in [
        (3040, 7, &[WrongState, Late][..]),
        (2900, 7, &[Flicker, Late]),
        (3040, 8, &[WrongState, Flicker, Late]),
    ] {
        let mut story = Story::new();
        story.write(500, CART, create(110_000));
        story.write(500, POST, create(120_000));
        story.write(1500, AVATAR, access(Access::Grant(Layer(7))));
        story.write(1600, AVATAR, access(Access::Grant(Layer(8))));
        story.write(2000, CART, put_on(7));
        story.write(2400, LAMP, child_of(CART, 1000));
        story.write(3000, LAMP, attach(POST));
        story.write(published_ms, CART, put_on(0));
        story.write(3140, AVATAR, access(Access::Revoke(Layer(revoked))));
        let mut story = story.serve();
        story.check(&[]);
        // The news of the lamp misses its deadline, and the witness holds the public cart by then.
        let lamp = story.version(LAMP, 2);
        let events = &mut story.frame(3100).events;
        events.retain(|it| !matches!(it, Event::Update(it) if it.id == lamp.id));
        story.frame(3200).events.push(Event::Leave(lamp.id));
        story.frame(3300).events.push(Event::Enter(lamp));
        story.check(broken);
    }
}

#[test]
fn an_object_that_is_attached_where_it_is_gets_exactly_that_offset() {
    for (x_mm, broken) in [(-9000, &[][..]), (-9001, &[WrongState])] {
        let mut story = street();
        story.write(3000, LAMP, attach(POST));
        let lamp = story.versions.get_mut(&LAMP).unwrap()[1].1.as_mut().unwrap();
        lamp.pose.place = Place::from(Offset::new(x_mm, 0, 0));
        story.serve().check(broken);
    }
}

#[test]
fn a_child_goes_only_with_a_deletion_that_takes_children() {
    for (edit, broken) in [(Edit::DeleteWithChildren, &[][..]), (Edit::Delete, &[Lost])] {
        let mut story = street();
        story.happen(3000, LAMP, &Edit::Delete);
        story.write(3000, CART, edit);
        story.serve().check(broken);
    }
}

#[test]
fn a_refusal_about_a_group_must_have_its_cause() {
    let far = |x_mm| Patch::attach_at(ObjectId(LAMP), Offset::new(x_mm, 0, 0), Rotation::default());
    for (id, edit, refusal, broken) in [
        (POST, Edit::Update(far(499_001)), Refusal::GroupTooLarge, &[][..]),
        (POST, Edit::Update(far(499_000)), Refusal::GroupTooLarge, &[Refused]),
        (POST, attach(LAMP), Refusal::GroupTooLarge, &[Refused]),
        (CART, attach(LAMP), Refusal::Cycle, &[]),
        (POST, attach(LAMP), Refusal::Cycle, &[Refused]),
        (POST, attach(99), Refusal::UnknownParent, &[]),
        (POST, attach(CART), Refusal::UnknownParent, &[Refused]),
    ] {
        let mut story = street();
        story.submit(3000, id, edit, Some(Err(refusal)));
        story.serve().check(broken);
    }
}

#[test]
fn a_child_that_was_deleted_while_hidden_may_not_come_with_its_published_parent() {
    let mut story = Story::new();
    story.write(500, CART, create(110_000));
    story.write(550, CART, put_on(7));
    story.write(600, LAMP, child_of(CART, 1000));
    story.write(3000, LAMP, Edit::Delete);
    story.write(3040, CART, put_on(0));
    let mut story = story.serve();
    story.check(&[]);
    let lamp = story.version(LAMP, 1);
    story.frame(3100).events.push(Event::Enter(lamp));
    story.frame(3200).events.push(Event::Leave(ObjectId(LAMP)));
    story.check(&[WrongState, Revealed]);
}

#[test]
fn a_moment_under_a_hidden_parent_is_a_cause_though_that_enters_in_the_same_frame() {
    for (attached_ms, published_ms, broken) in [(2955, 3000, &[][..]), (3000, 2955, &[Flicker])] {
        let mut story = street();
        story.write(700, POST, put_on(7));
        story.write(attached_ms, CART, attach(POST));
        story.write(published_ms, POST, put_on(0));
        let mut story = story.serve();
        story.check(&[]);
        let group = [story.version(CART, 2), story.version(LAMP, 1)];
        let events = &mut story.frame(3100).events;
        events.retain(|it| matches!(it, Event::Enter(post) if post.id.0 == POST));
        events.extend(group.iter().map(|it| Event::Leave(it.id)));
        story.frame(3200).events.extend(group.map(Event::Enter));
        story.check(broken);
    }
}

#[test]
fn an_orphan_is_due_when_the_life_of_its_parent_ends_that_it_hung_from() {
    for (lag_ms, broken) in [(50, &[][..]), (400, &[Leaked, Stale])] {
        let mut story = street();
        story.write(3000, POST, Edit::Delete);
        story.write(3005, POST, create(125_000));
        // It is sent before the first deletion, and made in the post's second life.
        story.write(3010, LAMP, attach(POST)).at_ms = 2995;
        story.write(3500, POST, move_to(115_000));
        story.happen(4000, LAMP, &Edit::Update(Patch::detach()));
        story.write(4000, POST, Edit::Delete);
        let lag = |now_ms| if (4000..4500).contains(&now_ms) { lag_ms } else { 50 };
        let story =
            story.serve_as_of(|_, now_ms| (now_ms - lag(now_ms)).max(now_ms.min(3950) - 50));
        story.check(broken);
    }
}

#[test]
fn a_parent_that_is_out_of_sight_is_judged_after_each_of_several_frames_that_are_read_together() {
    for (does_cart_follow, broken) in [(true, &[][..]), (false, &[Leaked])] {
        let mut story = Story::new();
        story.write(500, CART, Edit::Create(Pose { size_mm: 1, ..at_x(110_000) }, Data::default()));
        story.write(600, LAMP, child_of(CART, 1000));
        story.write(3000, LAMP, Edit::Update(Patch::detach()));
        story.write(3005, LAMP, attach(CART));
        story.write(3010, LAMP, Edit::Update(Patch::detach()));
        let mut story = story.serve();
        let (cart, avatar_version) = (story.version(CART, 1), story.frame(3100).avatar_version);
        let frames = Vec::from_iter((2..=4).map(|version| {
            let mut events = vec![Event::Update(story.version(LAMP, version))];
            events.extend((does_cart_follow || version == 4).then(|| match version % 2 {
                0 => Event::Leave(cart.id),
                _ => Event::Enter(cart.clone()),
            }));
            Frame { at_ms: 3100, avatar_version, events }
        }));
        let nth = story.frames.iter().position(|it| it.at_ms == 3100).unwrap();
        story.frames.splice(nth..=nth, frames);
        story.check(broken);
    }
}
