//! Predictors and records are shared, and have a memory. Yet no byte may depend on motion that its viewer could not see.

use meridian_protocol::frame::Set;
use meridian_view::Viewer;
use meridian_world::{Layer, Object, ObjectId, Offset};

use crate::{
    riders::ROOM,
    stage::{Stage, east},
};

/// The first always sees the room, and so keeps predictors alive. The last reads only plain frames.
const INSIDER: u64 = 2;
const OUTSIDERS: [u64; 2] = [4, 5];
const CART: u64 = 10;
const DANCER: u64 = 11;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reveal {
    Itself,
    ByItsRoot,
    ByAGrant,
}

fn grant_room(avatar: &mut Object) {
    avatar.data.edit_extras(|it| it.settings.layers.set(ROOM, true));
}

fn set_layer(stage: &mut Stage, id: u64, layer: Layer) {
    stage.edit(id, |it| it.data.edit_extras(|it| it.layer = layer));
}

/// Each tick's bytes for the outsiders. The dancer is revealed at tick 0, in a state that doesn't depend on `is_wild`.
fn frames(reveal: Reveal, is_wild: bool) -> Vec<Vec<u8>> {
    let mut stage = Stage::new();
    stage.edit(INSIDER, grant_room);
    OUTSIDERS.into_iter().for_each(|id| stage.put(id, east(1)));
    set_layer(&mut stage, CART, ROOM);
    let start = if reveal == Reveal::ByItsRoot {
        stage.edit(DANCER, |it| {
            it.pose.place = Offset::new(0, 0, 0).into();
            it.data = it.data.clone().with_parent(Some(ObjectId(CART)));
        });
        0
    } else {
        set_layer(&mut stage, DANCER, ROOM);
        east(0).x
    };
    let ids = [INSIDER].into_iter().chain(OUTSIDERS);
    let mut viewers = Vec::from_iter(ids.map(|id| stage.connect(id, 0, Set::default()).viewer));
    let play_tick = |tick: i32| {
        // Both dancers make equally many changes, but the tame one then rests.
        let changes = match tick {
            -20 if !is_wild => 20,
            ..0 if !is_wild => 0,
            _ => 1,
        };
        for _ in 0..changes {
            let flourish = if is_wild { (-tick).max(0) } else { 0 };
            stage.edit(DANCER, |it| {
                it.pose.place.x = start.wrapping_add_signed(100 * tick + 7 * flourish);
                (it.pose.place.z, it.pose.rotation.yaw) = (flourish as u32, 99 * flourish as u16);
            });
        }
        match reveal {
            _ if tick != 0 => {}
            Reveal::Itself => set_layer(&mut stage, DANCER, Layer::PUBLIC),
            Reveal::ByItsRoot => {
                set_layer(&mut stage, CART, Layer::PUBLIC);
                stage.tell_of_ties(DANCER);
            }
            Reveal::ByAGrant => OUTSIDERS.into_iter().for_each(|id| stage.edit(id, grant_room)),
        }
        let mut sent = Vec::new();
        for _ in 0..5 {
            let mut due = Vec::from_iter(viewers.iter_mut().filter(|it| stage.view.is_due(it)));
            stage.view.step(&mut due);
            due.sort_by_key(|it| it.neighbourhood());
            let keep = |viewer: &mut &mut Viewer, _, _: &mut _, out: &mut Vec<u8>| {
                sent.extend(out.drain(..).filter(|_| viewer.avatar().0 != INSIDER));
            };
            stage.view.write_frames(&mut due, (&mut stage.scratch, &mut Vec::new()), keep);
        }
        sent
    };
    (-20..60).map(play_tick).collect()
}

#[track_caller]
fn check(reveal: Reveal) {
    let [tame, wild] = [false, true].map(|is_wild| frames(reveal, is_wild));
    for (tick, (tame, wild)) in (-20..).zip(tame.iter().zip(&wild)) {
        assert_eq!(tame, wild, "at tick {tick}");
    }
}

#[test]
fn nothing_tells_how_an_object_moved_before_it_came_off_a_private_layer() {
    check(Reveal::Itself);
}

#[test]
fn nor_how_a_child_moved_within_its_group_while_the_root_was_hidden() {
    check(Reveal::ByItsRoot);
}

#[test]
fn nor_how_anything_moved_on_a_layer_before_the_viewer_was_granted_that() {
    check(Reveal::ByAGrant);
}

#[test]
fn a_few_seconds_after_a_grant_private_objects_cost_no_more_than_public_ones() {
    let last_second = |reveal| frames(reveal, true).iter().rev().take(10).flatten().count();
    assert!(last_second(Reveal::ByAGrant) <= last_second(Reveal::Itself));
}
