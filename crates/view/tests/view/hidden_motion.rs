//! Predictors and records are shared, and have a memory. Yet no byte may depend on motion that its viewer could not see.

use meridian_protocol::frame::Set;
use meridian_view::{HeldSet, Viewer};
use meridian_world::{Data, Layer, Object, ObjectId, Offset, Place, Stamp};

use crate::{
    riders::ROOM,
    stage::{Stage, east},
};

/// The first always sees the room, and so keeps predictors alive. The last reads only plain frames.
const INSIDER: u64 = 2;
const OUTSIDERS: [u64; 2] = [4, 5];
const CART: u64 = 10;
const DANCER: u64 = 11;
const AT_THE_LIMIT: Turns = Turns::Rationed(20_000);
const STARVED: Turns = Turns::Rationed(4_000);
const BYSTANDERS: std::ops::Range<u64> = 100..400;
const WATCHED_FROM_M: i32 = -4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reveal {
    Itself,
    ByItsRoot,
    ByAGrant,
    /// It is deleted, and its key passes to a public object.
    ByItsKey,
}

/// What the dancer does once it can be seen.
#[derive(Clone, Copy, Debug, Default)]
enum Sequel {
    #[default]
    Walks,
    /// It stands, and changes its data twice a second.
    Chats,
    /// It walks from this tick on.
    Rests(i32),
}

/// When the outsiders get its updates.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Turns {
    #[default]
    EachTick,
    WithLessDetail,
    /// They are in a crowd, and have so many bytes a second.
    Rationed(u32),
}

/// What the wild dancer changes just before it is revealed, and the tame one long before.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Secret {
    #[default]
    None,
    Bytes,
    Property,
}

#[derive(Clone, Copy, Debug, Default)]
struct Plot {
    secret: Secret,
    sequel: Sequel,
    turns: Turns,
}

fn grant_room(avatar: &mut Object) {
    avatar.data.edit_extras(|it| it.settings.layers.set(ROOM, true));
}

fn set_layer(stage: &mut Stage, id: u64, layer: Layer) {
    stage.edit(id, |it| it.data.edit_extras(|it| it.layer = layer));
}

/// Makes the dancer's changes of one tick. It passes `start` at tick 0.
fn dance(stage: &mut Stage, plot: Plot, is_wild: bool, start: u32, tick: i32) {
    // Both dancers make equally many changes, but the tame one then rests.
    let changes = match tick {
        -20 if !is_wild => 20,
        ..0 if !is_wild => 0,
        ..0 => 1,
        _ => match plot.sequel {
            Sequel::Walks => 1,
            Sequel::Chats => 0,
            Sequel::Rests(until) => i32::from(tick >= until),
        },
    };
    let speaks = match plot.sequel {
        _ if tick < 0 => plot.secret != Secret::None && tick == if is_wild { -1 } else { -20 },
        Sequel::Walks | Sequel::Rests(_) => false,
        Sequel::Chats => tick % 5 == 1,
    };
    if speaks && plot.secret == Secret::Property {
        let change = [(u8::from(tick < 0), &tick.max(0).to_le_bytes()[..])].into_iter().collect();
        stage.edit(DANCER, |it| it.data.edit_extras(|it| it.properties.apply(&change)));
    } else if speaks {
        stage.edit(DANCER, |it| {
            it.data =
                Data::from(&tick.max(0).to_le_bytes()[..]).with_extras(it.data.extras().clone());
        });
    }
    for _ in 0..changes {
        let tick = if is_wild { tick } else { tick.max(-1) };
        let flourish = (-1 - tick).max(0);
        stage.edit(DANCER, |it| {
            it.pose.place.x = start.wrapping_add_signed(100 * tick + 7 * flourish);
            (it.pose.place.z, it.pose.rotation.yaw) = (flourish as u32, 99 * flourish as u16);
        });
    }
}

/// Each tick's bytes for the outsiders. The dancer is revealed at tick 0, in a state that doesn't depend on `is_wild`.
fn frames(reveal: Reveal, plot: Plot, is_wild: bool) -> Vec<Vec<u8>> {
    let mut stage = Stage::new();
    // The end of the hidden past then falls early in an epoch of drifts, and is remembered for long.
    (0..60).for_each(|_| stage.step([]));
    // How much of its budget a neighbour has left can shift how its row's updates are encoded, as the guide says.
    if plot.turns != AT_THE_LIMIT {
        stage.edit(INSIDER, grant_room);
    }
    [INSIDER].into_iter().chain(OUTSIDERS).for_each(|id| stage.put(id, east(WATCHED_FROM_M)));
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
    for viewer in &mut viewers {
        viewer.set_less_detail(plot.turns == Turns::WithLessDetail);
        if let Turns::Rationed(bytes_per_s) = plot.turns {
            viewer.set_budget(bytes_per_s);
        }
    }
    let play_tick = |tick: i32| {
        for id in BYSTANDERS.filter(|_| plot.turns != Turns::EachTick) {
            stage.put(
                id,
                Place { z: (id as u32 * tick.pow(2) as u32) % 97, ..east(WATCHED_FROM_M) },
            );
        }
        dance(&mut stage, plot, is_wild, start, tick);
        match reveal {
            _ if tick != 0 => {}
            Reveal::Itself => set_layer(&mut stage, DANCER, Layer::PUBLIC),
            Reveal::ByItsRoot => {
                set_layer(&mut stage, CART, Layer::PUBLIC);
                stage.tell_of_ties(DANCER);
            }
            Reveal::ByItsKey => stage.remove(DANCER),
            Reveal::ByAGrant => OUTSIDERS.into_iter().for_each(|id| stage.edit(id, grant_room)),
        }
        let mut sent = Vec::new();
        if tick == 3 {
            // A view that moved now would tell the next one how much to send.
            let held = stage.view.export(&viewers[1], Stamp(0)).unwrap();
            sent.extend(format!("{:?}", held.objects.iter().find(|it| it.0.0 == DANCER)).bytes());
            // And a client may come back with a version that it never had.
            let held = HeldSet::claimed(Stamp(0), (vec![DANCER], vec![10]));
            viewers.push(stage.view.add_viewer(ObjectId(OUTSIDERS[1]), &held));
        }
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
    (-20..120).map(play_tick).collect()
}

/// The first tick at which the outsiders can tell the two pasts apart.
fn first_difference(reveal: Reveal, plot: Plot) -> Option<i32> {
    let [tame, wild] = [false, true].map(|is_wild| frames(reveal, plot, is_wild));
    (-20..)
        .zip(tame.iter().zip(&wild))
        .find_map(|(tick, (tame, wild))| (tame != wild).then_some(tick))
}

#[track_caller]
fn check(reveal: Reveal) {
    for turns in [Turns::EachTick, Turns::WithLessDetail, AT_THE_LIMIT, STARVED] {
        for sequel in [Sequel::Walks, Sequel::Chats, Sequel::Rests(26), Sequel::Rests(70)] {
            let plot = Plot { secret: Secret::Bytes, sequel, turns };
            assert_eq!(first_difference(reveal, plot), None, "{plot:?}");
        }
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
fn nor_how_the_last_owner_of_a_key_moved() {
    check(Reveal::ByItsKey);
}

#[test]
fn nor_whether_its_data_changed_while_a_starved_viewer_waited_for_a_turn() {
    for secret in [Secret::Bytes, Secret::Property] {
        for sequel in [Sequel::Walks, Sequel::Chats] {
            let plot = Plot { secret, sequel, turns: STARVED };
            let ticks = [Reveal::ByItsRoot, Reveal::ByAGrant].map(|it| first_difference(it, plot));
            assert_eq!(ticks, [None; 2], "{plot:?}");
        }
    }
}

#[test]
fn a_few_seconds_after_a_grant_private_objects_cost_no_more_than_public_ones() {
    let last_second = |reveal| frames(reveal, Plot::default(), true)[70..80].concat().len();
    assert!(last_second(Reveal::ByAGrant) <= last_second(Reveal::Itself));
}
