//! A child that is known to have left its parent is not carried on by it.

use meridian_feed::Scene;
use meridian_protocol::frame::Event;
use meridian_world::{Object, ObjectId, Offset};

use crate::{
    events::hang,
    late_children::{assert_current, watch},
    riders::size_after_a_step,
    stage::{AVATAR, Client, Stage, digest_of, east},
};

const BUS: u64 = 2;
const SEAT: u64 = 3;
const CRATE: u64 = 4;
const SHIP: u64 = 5;
const LABEL: u64 = 6;
const BELL: u64 = 7;

fn pass(stage: &mut Stage, client: &mut Client, steps: usize) {
    (0..steps).for_each(|_| _ = size_after_a_step(stage, client));
}

/// The crate has left a `parent` on the bus for good, and the bus has driven on. The crate's own news is late.
/// Also returns the bus as it was before.
fn scene(parent: u64, has_view_moved: bool) -> (Stage, Client, Object) {
    let mut stage = Stage::new();
    [AVATAR, BUS, SHIP].into_iter().for_each(|id| stage.put(id, east(0)));
    hang(&mut stage, SEAT, BUS, 0);
    hang(&mut stage, CRATE, parent, 0);
    let (mut client, bus) = (watch(&mut stage, AVATAR), stage.live[&BUS].1.clone());
    stage.tick_clock();
    stage.tell_of_trip(stage.live[&CRATE].1.clone());
    if has_view_moved {
        let floor = stage.source.stamp;
        crate::late_children::reconnect(&mut stage, &mut client, floor);
    }
    stage.tick_clock();
    stage.parted.insert(CRATE);
    stage.tell_of_ties(parent);
    pass(&mut stage, &mut client, 2);
    [BUS, SHIP].into_iter().for_each(|id| stage.put(id, east(40)));
    pass(&mut stage, &mut client, 40);
    (stage, client, bus)
}

#[test]
fn its_former_ancestors_wait_for_its_news_and_nothing_else_does() {
    for (parent, has_view_moved) in [(BUS, false), (SEAT, false), (BUS, true), (SEAT, true)] {
        let (mut stage, mut client, bus) = scene(parent, has_view_moved);
        assert_eq!((client.ids().len(), client.set.get(ObjectId(BUS))), (5, Some(&bus)));
        assert_current(&stage, &client, SHIP);

        stage.tick_clock();
        hang(&mut stage, CRATE, SHIP, 0);
        pass(&mut stage, &mut client, 1);
        [BUS, SEAT, CRATE].into_iter().for_each(|id| assert_current(&stage, &client, id));
    }
}

#[test]
fn a_child_whose_news_is_in_a_stopped_region_leaves_and_is_never_carried() {
    for (parent, has_view_moved) in [(BUS, false), (SEAT, false), (BUS, true), (SEAT, true)] {
        let (mut stage, mut client, bus) = scene(parent, has_view_moved);
        stage.view.set_cut_off(true);
        for _ in 0..10 {
            pass(&mut stage, &mut client, 1);
            assert_eq!(client.ids().contains(&CRATE), client.set.get(bus.id) == Some(&bus));
        }
        assert_eq!(client.ids(), [AVATAR, BUS, SEAT, SHIP]);
        assert_current(&stage, &client, BUS);

        stage.tick_clock();
        hang(&mut stage, CRATE, SHIP, 0);
        pass(&mut stage, &mut client, 1);
        assert_current(&stage, &client, CRATE);
    }
}

#[test]
fn a_parent_waits_for_a_childs_news_for_three_seconds_though_no_region_has_stopped() {
    let (mut stage, mut client, bus) = scene(BUS, false);
    pass(&mut stage, &mut client, 105);
    assert_eq!((client.ids().len(), client.set.get(bus.id)), (5, Some(&bus)));
    pass(&mut stage, &mut client, 5);
    assert_eq!(client.ids(), [AVATAR, BUS, SEAT, SHIP]);
    assert_current(&stage, &client, BUS);
}

#[test]
fn no_child_is_given_up_until_three_seconds_after_an_overload_of_the_cluster() {
    let (mut stage, mut client, bus) = scene(BUS, false);
    for _ in 0..60 {
        stage.view.note_overloaded_cluster();
        pass(&mut stage, &mut client, 5);
    }
    pass(&mut stage, &mut client, 130);
    assert_eq!((client.ids().len(), client.set.get(bus.id)), (5, Some(&bus)));
    pass(&mut stage, &mut client, 25);
    assert_eq!(client.ids(), [AVATAR, BUS, SEAT, SHIP]);
}

/// The crate goes to the ship and comes back to another spot. The mirror may be told only how that has ended.
fn go_and_come_back(stage: &mut Stage, is_skipped: bool) {
    if !is_skipped {
        hang(stage, CRATE, SHIP, 0);
        return hang(stage, CRATE, BUS, 5);
    }
    let (key, it) = stage.live.get_mut(&CRATE).unwrap();
    (it.version, it.pose.place) = (it.version.next().next(), Offset::new(5, 0, 0).into());
    stage.versions.insert(CRATE, it.version);
    stage.view.update(*key, it.version, &it.pose, Some(it.data.clone()), stage.source);
    stage.tell_of_ties(CRATE);
}

#[test]
fn a_parent_waits_for_a_child_that_has_left_and_is_back_but_not_for_one_that_has_only_shifted() {
    type Change = fn(&mut Stage);
    let ways: [(Change, bool); 3] = [
        (|stage| go_and_come_back(stage, false), true),
        (|stage| go_and_come_back(stage, true), true),
        (|stage| hang(stage, CRATE, BUS, 5), false),
    ];
    for (change, must_wait) in ways {
        let mut stage = Stage::new();
        [AVATAR, BUS, SHIP].into_iter().for_each(|id| stage.put(id, east(0)));
        hang(&mut stage, CRATE, BUS, 0);
        let (mut client, bus) = (watch(&mut stage, AVATAR), stage.live[&BUS].1.clone());
        change(&mut stage);
        // Only these two are known to be current as of the client's floor.
        stage.source.stamp = stage.source.stamp.next();
        [AVATAR, BUS].into_iter().for_each(|id| stage.put(id, east(40)));
        let floor = stage.source.stamp;
        crate::late_children::reconnect(&mut stage, &mut client, floor);
        pass(&mut stage, &mut client, 2);
        assert_current(&stage, &client, AVATAR);
        assert_eq!(client.set.get(bus.id) == Some(&bus), must_wait);

        stage.tick_clock();
        pass(&mut stage, &mut client, 1);
        [BUS, CRATE].into_iter().for_each(|id| assert_current(&stage, &client, id));
    }
}

#[test]
fn a_lost_child_takes_no_former_ancestor_along() {
    let (mut stage, mut client, _) = scene(SEAT, false);
    stage.view.set_cut_off(true);
    stage.tick_clock();
    stage.edit(SEAT, |it| (it.pose.place, it.data) = (east(40), it.data.clone().with_parent(None)));
    stage.remove(BUS);
    pass(&mut stage, &mut client, 20);
    assert_eq!(client.ids(), [AVATAR, SEAT, SHIP]);
}

#[test]
fn a_hidden_child_that_is_brought_is_not_carried_before_it_is_dropped() {
    let mut stage = Stage::new();
    stage.put(AVATAR, east(0));
    hang(&mut stage, SEAT, AVATAR, 0);
    hang(&mut stage, CRATE, SEAT, 0);
    let (mut client, floor) = (watch(&mut stage, AVATAR), stage.source.stamp);
    stage.edit(AVATAR, |it| it.data.edit_extras(|it| it.layer = crate::riders::ROOM));
    stage.remove(CRATE);
    stage.put(AVATAR, east(40));
    crate::late_children::reconnect(&mut stage, &mut client, floor);
    pass(&mut stage, &mut client, 3);
    let has_moved = client.set.get(ObjectId(AVATAR)).unwrap().pose.place != east(0);
    assert!(!(has_moved && client.ids().contains(&CRATE)));
}

/// The bus may have been hidden meanwhile: only the feed of its own region would say.
#[test]
fn a_new_state_under_a_child_that_is_away_is_not_shown_on_the_old_state_of_their_root() {
    for is_label_known in [false, true] {
        let mut stage = Stage::new();
        [AVATAR, BUS].into_iter().for_each(|id| stage.put(id, east(0)));
        hang(&mut stage, CRATE, BUS, 0);
        is_label_known.then(|| hang(&mut stage, LABEL, CRATE, 0));
        let mut client = watch(&mut stage, AVATAR);
        let before = client.set.get(ObjectId(LABEL)).cloned();
        stage.tell_of_trip(stage.live[&CRATE].1.clone());
        hang(&mut stage, LABEL, CRATE, 5);
        pass(&mut stage, &mut client, 3);
        assert_eq!(client.set.get(ObjectId(LABEL)), before.as_ref());
        assert!(watch(&mut stage, AVATAR).set.get(ObjectId(LABEL)).is_none());
    }
}

#[test]
fn nor_is_it_carried_in_a_frame_that_shows_a_subscriber_the_state_of_an_event() {
    assert!(!is_carried_for_a_subscriber(|stage| stage.remove(CRATE)));
    assert!(!is_carried_for_a_subscriber(|stage| {
        stage.edit(CRATE, |it| {
            (it.pose.place, it.data) = (east(0), it.data.clone().with_parent(None))
        });
    }));
}

#[test]
fn even_if_it_has_gone_straight_to_another_parent() {
    assert!(!is_carried_for_a_subscriber(|stage| hang(stage, CRATE, SHIP, 0)));
}

#[test]
fn or_to_one_that_is_new_to_the_subscriber() {
    assert!(!is_carried_for_a_subscriber(|stage| {
        stage.put(SHIP, east(9));
        hang(stage, SEAT, SHIP, 0);
        hang(stage, CRATE, SEAT, 0);
    }));
}

#[test]
fn or_has_a_child_of_its_own() {
    let ways: [fn(&mut Stage); 3] = [
        |stage| hang(stage, CRATE, SHIP, 0),
        |stage| [LABEL, CRATE].into_iter().for_each(|id| stage.remove(id)),
        |stage| {
            hang(stage, LABEL, SHIP, 0);
            stage.remove(CRATE);
        },
    ];
    for leave in ways {
        assert!(!is_carried_between(|stage| hang(stage, LABEL, CRATE, 0), leave, |_| {}).0);
    }
}

#[test]
fn or_has_emitted() {
    let ways: [fn(&mut Stage); 2] = [|it| hang(it, CRATE, SHIP, 0), |it| it.remove(CRATE)];
    for (leave, has_shifted) in ways.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let emit_and_leave = |stage: &mut Stage| {
            if has_shifted {
                hang(stage, CRATE, BUS, 5);
            }
            emit(stage, CRATE, 9);
            leave(stage);
        };
        assert_eq!(is_carried_between(|_| {}, emit_and_leave, |_| {}), (false, 2));
    }
}

#[test]
fn or_its_new_parent_has_a_later_event_whose_state_must_be_shown_too() {
    for emitter in [CRATE, SEAT] {
        let emit_and_go = |stage: &mut Stage| {
            hang(stage, emitter, SHIP, 5);
            emit(stage, emitter, 11);
            stage.remove(emitter);
            stage.put(SHIP, east(9));
        };
        let [seat, board] = [SEAT, CRATE].map(|id| move |it: &mut Stage| hang(it, id, SHIP, 0));
        assert_eq!(is_carried_between(seat, board, emit_and_go), (false, 2));
    }
}

#[test]
fn no_extra_frame_carries_a_child_when_two_groups_have_swapped_children() {
    let change_places = |stage: &mut Stage| {
        hang(stage, CRATE, SHIP, 0);
        hang(stage, LABEL, BUS, 0);
    };
    let emit_and_go = |stage: &mut Stage| {
        for (id, parent, stamp) in [(SEAT, SHIP, 11), (BELL, BUS, 12)] {
            stage.put(parent, east(50));
            hang(stage, id, parent, 5);
            emit(stage, id, stamp);
            stage.remove(id);
            stage.put(parent, east(60));
        }
    };
    let load = |stage: &mut Stage| {
        for (id, parent) in [(LABEL, SHIP), (SEAT, SHIP), (BELL, BUS)] {
            hang(stage, id, parent, 0);
        }
    };
    assert_eq!(is_carried_between(load, change_places, emit_and_go), (false, 3));
}

#[test]
fn nor_when_it_came_off_before_the_subscribers_new_mirror_knew_it() {
    let mut old = Stage::new();
    [AVATAR, BUS, SHIP].into_iter().for_each(|id| old.put(id, east(0)));
    crate::subscriptions::subscribe(&mut old, [-9, 200]);
    hang(&mut old, CRATE, BUS, 0);
    let mut client = watch(&mut old, AVATAR);
    let held = old.export(&client);
    hang(&mut old, CRATE, SHIP, 0);

    let mut new = old.twin();
    (new.versions, new.created) = (old.versions.clone(), old.created.clone());
    old.live.values().for_each(|(_, it)| new.insert(it.clone()));
    new.put(BUS, east(40));
    emit(&mut new, BUS, 10);
    new.put(BUS, east(300));
    hang(&mut new, CRATE, AVATAR, 0);
    new.open(&mut client, &held);
    assert_eq!(is_carried_in_next_turn(&mut new, &mut client), (false, 1));
}

fn emit(stage: &mut Stage, id: u64, stamp: u64) {
    stage.view.hear(ObjectId(id), stage.emission(id, stamp, None), false);
}

fn is_carried_for_a_subscriber(leave: impl FnOnce(&mut Stage)) -> bool {
    let (is_carried, heard) = is_carried_between(|_| {}, leave, |_| {});
    assert_eq!(heard, 1);
    is_carried
}

/// Within one tick the crate leaves the bus, which moves, emits, and leaves the area, and `then` more happens.
/// Also returns how many events the subscriber hears.
fn is_carried_between(
    prepare: impl FnOnce(&mut Stage),
    leave: impl FnOnce(&mut Stage),
    then: impl FnOnce(&mut Stage),
) -> (bool, usize) {
    let mut stage = Stage::new();
    [AVATAR, BUS, SHIP].into_iter().for_each(|id| stage.put(id, east(0)));
    crate::subscriptions::subscribe(&mut stage, [-9, 200]);
    hang(&mut stage, CRATE, BUS, 0);
    prepare(&mut stage);
    let mut client = watch(&mut stage, AVATAR);
    leave(&mut stage);
    stage.put(BUS, east(40));
    emit(&mut stage, BUS, 10);
    stage.put(BUS, east(300));
    then(&mut stage);
    is_carried_in_next_turn(&mut stage, &mut client)
}

fn is_carried_in_next_turn(stage: &mut Stage, client: &mut Client) -> (bool, usize) {
    let mut frames = Vec::new();
    stage.view.step(&mut [&mut client.viewer]);
    stage.view.write_frame(&mut client.viewer, &mut stage.scratch, &mut frames);
    let (mut is_carried, mut heard) = (false, 0);
    for (range, digest) in stage.scratch.frames() {
        let count = |event: Event| heard += usize::from(matches!(event, Event::Emitted(..)));
        client.set.apply(&frames[range], count).unwrap();
        assert_eq!(digest, digest_of(&client.set));
        let has_moved = client.set.get(ObjectId(BUS)).is_some_and(|it| it.pose.place != east(0));
        let parent = client.set.get(ObjectId(CRATE)).and_then(|it| it.data.parent());
        is_carried |= has_moved && parent == Some(ObjectId(BUS));
    }
    (is_carried, heard)
}
