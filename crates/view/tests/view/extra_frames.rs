//! A short-lived child is heard whatever else its group does within the tick, and each extra frame is a right set.

use meridian_feed::{Observation, Scene};
use meridian_region::Emitted;
use meridian_world::{Layer, ObjectId, RegionId, Stamp, Version};

use crate::{
    events::hang,
    passers::{BUS, CRATE, LABEL, SHOT, emission, emit, frames, move_view, scene},
    stage::{AVATAR, Stage, east},
};

const OTHER: u64 = 6;

/// A child of `parent` is created, emits and is deleted.
fn fire_from(stage: &mut Stage, parent: u64) {
    hang(stage, SHOT, parent, 0);
    emit(stage, SHOT);
    stage.remove(SHOT);
}

#[test]
fn a_rider_hears_a_shot_from_its_bus_though_its_seat_has_moved_since() {
    for has_driven in [false, true] {
        let (mut stage, mut client) = scene(false);
        hang(&mut stage, AVATAR, CRATE, 0);
        frames(&mut stage, &mut client);
        has_driven.then(|| stage.put(BUS, east(1)));
        fire_from(&mut stage, BUS);
        stage.put(BUS, east(2));
        hang(&mut stage, CRATE, BUS, 500);
        let told = frames(&mut stage, &mut client);
        assert_eq!(told[0], if has_driven { "=3v2 +2v1" } else { "+2v1" });
        assert!(told[1].ends_with("!2"), "{told:?}");
    }
}

#[test]
fn a_rider_hears_both_a_shot_from_its_bus_and_a_whisper_that_it_has_followed() {
    let (mut stage, mut client) = scene(false);
    hang(&mut stage, AVATAR, BUS, 0);
    stage.put(OTHER, east(5));
    frames(&mut stage, &mut client);
    let whisper = Emitted { radius_mm: Some(6_000), ..emission(&mut stage, OTHER) };
    stage.view.hear(ObjectId(OTHER), whisper, false);
    fire_from(&mut stage, BUS);
    stage.put(BUS, east(20));
    stage.put(OTHER, east(22));
    let told = frames(&mut stage, &mut client);
    assert!(told.len() == 2 && told[1].ends_with("!6 !2"), "{told:?}");
}

#[test]
fn a_held_child_is_shown_where_it_had_landed_by_the_time_of_the_shot() {
    let (mut stage, mut client) = scene(false);
    stage.put(BUS, east(1));
    hang(&mut stage, OTHER, BUS, 0);
    hang(&mut stage, CRATE, OTHER, 0);
    fire_from(&mut stage, BUS);
    stage.put(BUS, east(2));
    let told = frames(&mut stage, &mut client);
    assert!(told[0].contains("=3v2") && told[0].contains("=4v2"), "{told:?}");
    assert!(told[1].ends_with("!2"), "{told:?}");
}

/// The crate has come off before the shot, and lands only after the bus has gone on. So no frame can have it with that state of the bus.
fn frames_of_a_shot_while_the_crate_is_away(offset_mm: i32) -> Vec<String> {
    let (mut stage, mut client) = scene(false);
    stage.parted.insert(CRATE);
    stage.put(BUS, east(-20));
    hang(&mut stage, SHOT, BUS, offset_mm);
    emit(&mut stage, SHOT);
    stage.remove(SHOT);
    stage.put(BUS, east(2));
    hang(&mut stage, OTHER, BUS, 0);
    hang(&mut stage, CRATE, OTHER, 0);
    frames(&mut stage, &mut client)
}

#[test]
fn a_shot_hangs_from_the_bus_that_the_client_has_if_a_held_child_was_on_its_way_just_then() {
    let told = frames_of_a_shot_while_the_crate_is_away(80_000);
    assert!(told[0] == "+2v1" && told[1].ends_with("!2"), "{told:?}");
}

#[test]
#[should_panic(expected = "known issue W301")]
fn such_a_shot_is_heard_even_if_it_would_be_out_of_sight_on_that_bus() {
    let told = frames_of_a_shot_while_the_crate_is_away(100_000).join(" ");
    assert!(told.contains("!2") || told.contains("dropped 1"), "it is not even counted: {told}");
    assert!(told.contains("!2"), "known issue W301: {told}");
}

/// The last frame came after later news from another region, so its stamp says nothing of the bus.
#[test]
fn a_new_view_shows_a_shot_on_a_state_of_the_bus_that_the_last_view_had_gone_past_and_not_sent() {
    for is_lagging in [false, true] {
        let (mut stage, mut client) = scene(false);
        stage.view.set_passed(RegionId(1), Stamp(1_000));
        frames(&mut stage, &mut client);
        stage.put(BUS, east(1));
        let early = is_lagging.then(|| stage.export(&client));
        fire_from(&mut stage, BUS);
        stage.put(BUS, east(2));
        match early {
            Some(held) => _ = stage.open(&mut client, &held),
            None => move_view(&mut stage, &mut client),
        }
        let told = frames(&mut stage, &mut client);
        assert!(told[0] == "=3v2 +2v1" && told[1].ends_with("!2"), "{told:?}");
    }
}

#[test]
fn a_new_view_shows_a_shot_from_a_bus_whose_crate_has_data_that_the_client_lacks() {
    let (mut stage, mut client) = scene(false);
    stage.put(BUS, east(1));
    fire_from(&mut stage, BUS);
    stage.put(BUS, east(2));
    stage.edit(CRATE, |it| it.data.set_bytes(b"new"[..].into()));
    move_view(&mut stage, &mut client);
    let told = frames(&mut stage, &mut client);
    assert!(told[0] == "=3v2 +2v1" && told[1].ends_with("!2"), "{told:?}");
}

#[test]
fn a_rider_whose_settings_change_as_its_view_moves_hears_a_shot_from_its_bus_and_ends_with_the_new_ones()
 {
    for [before, after] in [[false, true], [true, false]] {
        let (mut stage, mut client) = scene(false);
        let grant = |stage: &mut Stage, is_granted| {
            stage.edit(AVATAR, |it| {
                it.data.edit_extras(|it| it.settings.layers.set(Layer(7), is_granted))
            })
        };
        hang(&mut stage, AVATAR, BUS, 0);
        grant(&mut stage, before);
        frames(&mut stage, &mut client);
        stage.put(BUS, east(1));
        fire_from(&mut stage, BUS);
        stage.put(BUS, east(2));
        grant(&mut stage, after);
        move_view(&mut stage, &mut client);
        let told = frames(&mut stage, &mut client);
        assert!(told[0].contains("+2v1") && told[1].contains("!2"), "{told:?}");
        assert_eq!(client.set.settings().layers.contains(Layer(7)), after);
    }
}

#[test]
fn an_event_that_has_waited_for_a_frame_is_shown_on_a_parent_that_the_client_has_not_had() {
    let (mut stage, mut client) = scene(false);
    let mut region = stage.twin();
    [&mut stage, &mut region].into_iter().for_each(|it| it.put(OTHER, east(300)));
    frames(&mut stage, &mut client);
    region.put(OTHER, east(10));
    hang(&mut region, SHOT, OTHER, 0);
    stage.view.hear(ObjectId(SHOT), emission(&mut region, SHOT), false);
    assert_eq!(frames(&mut stage, &mut client), [""; 0]);
    stage.versions.insert(OTHER, Version(2));
    stage.put(OTHER, east(300));
    let last = Observation { version: Version(2), ..Observation::of(None) };
    assert!(stage.view.remove_again(ObjectId(SHOT), last, region.source.stamp));
    let told = frames(&mut stage, &mut client);
    assert!(told[0] == "+2v1 +6v2" && told[1].ends_with("!2"), "{told:?}");
}

#[test]
fn a_parent_that_is_out_of_sight_is_not_in_an_extra_frame_in_which_it_carries_nothing() {
    for packs in [false, true] {
        let (mut stage, mut client) = scene(false);
        client.viewer.set_packs(packs);
        stage.remove(LABEL);
        stage.edit(OTHER, |it| (it.pose.place, it.pose.size_mm) = (east(50), 1));
        hang(&mut stage, CRATE, OTHER, 0);
        for tick in 0..40 {
            stage.put(OTHER, east(50 + tick % 2));
            if tick == 30 {
                hang(&mut stage, CRATE, BUS, 0);
                fire_from(&mut stage, CRATE);
                hang(&mut stage, CRATE, OTHER, 0);
            }
            (0..4).for_each(|_| stage.step([]));
            let told = frames(&mut stage, &mut client);
            let has_been_out = || told[0].contains("-6") && told[1].contains("+6");
            assert!(tick != 30 || has_been_out() && told[1].ends_with("!2"), "{told:?}");
            assert_eq!(client.set.get(ObjectId(OTHER)), Some(&stage.live[&OTHER].1));
        }
    }
}

/// The shot is in sight only of the newest avatar, and the flash that follows can be shown only on the last.
#[test]
fn an_event_that_is_passed_over_takes_nothing_of_the_budget() {
    let (mut stage, mut client) = scene(false);
    client.viewer.set_budget(40_000);
    let shout = |stage: &mut Stage, id| {
        let event = Emitted { payload: [0; 1000][..].into(), ..emission(stage, id) };
        stage.view.hear(ObjectId(id), event, false);
    };
    stage.put(SHOT, east(110));
    (0..5).for_each(|_| shout(&mut stage, SHOT));
    stage.remove(SHOT);
    hang(&mut stage, OTHER, AVATAR, 0);
    emit(&mut stage, OTHER);
    stage.remove(OTHER);
    stage.put(AVATAR, east(30));
    assert_eq!(frames(&mut stage, &mut client), ["+6v1", "-6 =1v2 !6"]);
    (0..2).for_each(|_| shout(&mut stage, BUS));
    assert_eq!(frames(&mut stage, &mut client), ["!3 !3"]);
}

#[test]
fn a_rider_that_lands_on_a_layer_hidden_from_it_hears_the_short_next_life_of_its_vehicle() {
    let (mut stage, mut client) = scene(false);
    stage.put(OTHER, east(5));
    stage.edit(AVATAR, |it| it.data.edit_extras(|it| it.layer = Layer(7)));
    hang(&mut stage, AVATAR, OTHER, 0);
    frames(&mut stage, &mut client);
    stage.emits_on = Layer(7);
    stage
        .edit(AVATAR, |it| (it.pose.place, it.data) = (east(5), it.data.clone().with_parent(None)));
    stage.emits_on = Layer::PUBLIC;
    stage.remove(OTHER);
    stage.put(OTHER, east(10));
    emit(&mut stage, OTHER);
    stage.remove(OTHER);
    assert_eq!(frames(&mut stage, &mut client), ["", "-6 =1v4 +6v3", "-6 !6"]);
}
