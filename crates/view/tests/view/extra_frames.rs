//! A short-lived child is heard whatever else its group does within the tick, and each extra frame is a right set.

use meridian_feed::Scene;
use meridian_region::Emitted;
use meridian_world::{ObjectId, RegionId, Stamp};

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
#[test]
fn a_shot_hangs_from_the_bus_that_the_client_has_if_a_held_child_was_on_its_way_just_then() {
    for is_in_sight in [true, false] {
        let (mut stage, mut client) = scene(false);
        stage.parted.insert(CRATE);
        stage.put(BUS, east(-20));
        hang(&mut stage, SHOT, BUS, if is_in_sight { 80_000 } else { 100_000 });
        emit(&mut stage, SHOT);
        stage.remove(SHOT);
        stage.put(BUS, east(2));
        hang(&mut stage, OTHER, BUS, 0);
        hang(&mut stage, CRATE, OTHER, 0);
        let told = frames(&mut stage, &mut client);
        match is_in_sight {
            true => assert!(told[0] == "+2v1" && told[1].ends_with("!2"), "{told:?}"),
            false => assert!(!told.join(" ").contains("+2"), "{told:?}"),
        }
    }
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
