//! However late an event comes or long it waits, its extra frame shows nothing older than what the client has had.

use meridian_feed::{Observation, Scene};
use meridian_world::{ObjectId, Pose, Stamp, Version};

use crate::{
    events::hang,
    passers::{BUS, CRATE, LABEL, SHOT, emission, frames, move_view, scene},
    stage::{Client, Stage, east},
    subscriptions::subscribe,
};

const CART: u64 = 6;

/// Has more objects leave the set in one frame than are listed by id, along with whatever `happens`.
fn amid_a_rush(stage: &mut Stage, client: &mut Client, happens: impl FnOnce(&mut Stage)) -> String {
    (100..200).for_each(|id| stage.put(id, east(5)));
    frames(stage, client);
    (100..200).for_each(|id| stage.remove(id));
    happens(stage);
    frames(stage, client).join(" ")
}

/// Tells the mirror of a shot that has come and gone, with the event that it emitted while it hung from the cart.
fn shot_from_the_cart(stage: &Stage) -> impl FnOnce(&mut Stage) + use<> {
    let mut region = stage.twin();
    region.source = stage.source;
    region.insert(stage.live[&CART].1.clone());
    hang(&mut region, SHOT, CART, 0);
    let event = emission(&mut region, SHOT);
    move |stage| {
        stage.view.hear(ObjectId(SHOT), event, false);
        let last = Observation { version: Version(2), ..Observation::of(None) };
        assert!(stage.view.remove_again(ObjectId(SHOT), last, region.source.stamp));
    }
}

#[test]
fn a_parent_that_a_new_view_has_dropped_for_a_deletion_above_the_floor_does_not_come_back() {
    let (mut stage, mut client) = scene(false);
    stage.put(CART, east(10));
    frames(&mut stage, &mut client);
    move_view(&mut stage, &mut client);
    let tell_of_the_shot = shot_from_the_cart(&stage);
    (0..2).for_each(|_| stage.tick_clock());
    stage.remove(CART);
    assert_eq!(frames(&mut stage, &mut client), ["-6"]);
    tell_of_the_shot(&mut stage);
    assert_eq!(frames(&mut stage, &mut client), ["dropped 1"]);
}

#[test]
fn nor_does_one_whose_deletion_a_read_has_found_ahead_of_every_feed() {
    let (mut stage, mut client) = scene(false);
    stage.put(CART, east(10));
    frames(&mut stage, &mut client);
    let tell_of_the_shot = shot_from_the_cart(&stage);
    let (key, _) = stage.live.remove(&CART).unwrap();
    stage.view.remove_as_read(key, Observation::of(None), Stamp(1_000));
    assert_eq!(frames(&mut stage, &mut client), ["-6"]);
    tell_of_the_shot(&mut stage);
    assert_eq!(frames(&mut stage, &mut client), ["dropped 1"]);
}

#[test]
fn an_emitter_that_the_mirror_has_forgotten_since_its_deletion_does_not_come_back() {
    let (mut stage, mut client) = scene(false);
    stage.put(SHOT, east(10));
    let event = emission(&mut stage, SHOT);
    stage.tick_clock();
    amid_a_rush(&mut stage, &mut client, |it| it.remove(SHOT));
    let last = stage.view.observe(ObjectId(SHOT)).unwrap();
    (0..300).for_each(|_| drop(frames(&mut stage, &mut client)));
    stage.view.hear(ObjectId(SHOT), event, false);
    assert!(stage.view.remove_again(ObjectId(SHOT), last, stage.source.stamp));
    assert_eq!(frames(&mut stage, &mut client), ["dropped 1"]);
}

/// Another region's feed has brought its later states, and brings one more in the step in which the event comes.
#[test]
fn an_emitter_that_is_still_moving_is_not_shown_as_it_was_before_a_state_that_the_client_has_had() {
    for is_in_a_rush in [false, true] {
        let (mut stage, mut client) = scene(false);
        stage.put(SHOT, east(10));
        let event = emission(&mut stage, SHOT);
        stage.source.stamp.0 += if is_in_a_rush { 2_000_000 } else { 1 };
        stage.put(SHOT, east(11));
        if is_in_a_rush {
            amid_a_rush(&mut stage, &mut client, |it| it.put(SHOT, east(300)));
        } else {
            frames(&mut stage, &mut client);
            stage.put(SHOT, east(300));
            frames(&mut stage, &mut client);
        }
        stage.put(SHOT, east(301));
        stage.view.hear(ObjectId(SHOT), event, false);
        assert_eq!(frames(&mut stage, &mut client), ["dropped 1"]);
    }
}

/// The mirror has had two versions of the cart since the shot. The first extra frame takes its only load off it.
#[test]
fn a_parent_that_an_extra_frame_has_let_go_does_not_come_back_in_the_next_at_an_older_version() {
    let (mut stage, mut client) = scene(false);
    stage.remove(LABEL);
    let shrink = |it: &mut meridian_world::Object| {
        it.pose = Pose { place: east(50), size_mm: 1, ..it.pose };
    };
    stage.edit(CART, shrink);
    hang(&mut stage, CRATE, CART, 0);
    stage.source.stamp = Stamp(10);
    let tell_of_the_shot = shot_from_the_cart(&stage);
    stage.source.stamp = Stamp(20);
    stage.put(CART, east(51));
    frames(&mut stage, &mut client);
    stage.source.stamp = Stamp(1);
    hang(&mut stage, CRATE, BUS, 0);
    hang(&mut stage, LABEL, CRATE, 0);
    let event = emission(&mut stage, LABEL);
    stage.view.hear(ObjectId(LABEL), event, false);
    stage.remove(LABEL);
    tell_of_the_shot(&mut stage);
    let told = frames(&mut stage, &mut client).join(" ");
    assert!(told.contains("!5") && !told.contains("6v1"), "{told}");
}

/// The first view has the shot's emitter, and not yet its event. The second is seen from far away, and the third from where the first was.
#[test]
fn an_event_is_not_counted_as_dropped_for_a_viewer_that_has_had_a_frame_from_out_of_its_range_since()
 {
    let (mut stage, mut client) = scene(true);
    stage.put(SHOT, east(10));
    frames(&mut stage, &mut client);
    let event = emission(&mut stage, SHOT);
    for metres in [[300, 400], [-9, 200]] {
        stage.tick_clock();
        subscribe(&mut stage, metres);
        move_view(&mut stage, &mut client);
        if metres[0] < 0 {
            stage.view.hear(ObjectId(SHOT), event.clone(), false);
            stage.remove(SHOT);
        }
        let told = frames(&mut stage, &mut client).join(" ");
        assert!(told.contains("3") && !told.contains("dropped"), "{told}");
    }
}
