//! A child whose news is late holds up nothing but itself and its former ancestors, and those not for long.

use meridian_feed::{Observation, Scene};
use meridian_protocol::frame::Set;
use meridian_view::{HeldSet, Source};
use meridian_world::{Layer, Object, ObjectId, Offset, Stamp, Version};

use crate::{
    riders::{FRIEND, ROOM, VAN, ride, size_after_a_step, step},
    stage::{AVATAR, Client, Stage, east},
};

pub const BYSTANDER: u64 = 4;
const NEWCOMER: u64 = 5;

pub fn watch(stage: &mut Stage, avatar: u64) -> Client {
    let mut client = stage.connect(avatar, 0, Set::default());
    size_after_a_step(stage, &mut client);
    client
}

/// Brings the client's set back in a Watch, which has this floor.
pub fn reconnect(stage: &mut Stage, client: &mut Client, floor: Stamp) {
    let held = watch_of(client, floor);
    stage.open(client, &held);
}

fn watch_of(client: &mut Client, floor: Stamp) -> HeldSet {
    let (ids, versions) = client.set.renumber();
    let parent_of = |&id| client.set.get(ObjectId(id))?.data.parent();
    let parents = Vec::from_iter(ids.iter().map(|id| parent_of(id).unwrap_or_default().0));
    let held = HeldSet::claimed(floor, (ids, versions)).with_parents(&parents);
    HeldSet { is_replayable: true, ..held }
}

/// The mirror loses the friend, and can't say when. No read of it is ever answered.
pub fn lose_the_friend(stage: &mut Stage) {
    let (key, _) = stage.live.remove(&FRIEND).unwrap();
    stage.view.remove_as_read(key, Observation::of(None), stage.source.stamp);
}

#[track_caller]
pub fn assert_current(stage: &Stage, client: &Client, id: u64) {
    assert_eq!(client.set.get(ObjectId(id)), Some(&stage.live[&id].1));
}

#[test]
fn a_viewer_gets_frames_while_nothing_is_known_of_its_hat_or_of_a_fellow_rider() {
    for parent in [AVATAR, VAN] {
        let (mut stage, _) = ride(Layer::PUBLIC);
        stage.edit(FRIEND, |it| it.data = it.data.clone().with_parent(Some(ObjectId(parent))));
        stage.put(BYSTANDER, east(1));
        let (mut client, floor) = (watch(&mut stage, AVATAR), stage.source.stamp);
        lose_the_friend(&mut stage);
        stage.tell_of_ties(parent);
        reconnect(&mut stage, &mut client, floor);
        stage.view.set_cut_off(true);
        (0..25).for_each(|_| _ = size_after_a_step(&mut stage, &mut client));
        for metres in 2..20 {
            [VAN, BYSTANDER].into_iter().for_each(|id| stage.put(id, east(metres)));
            step(&mut stage, &mut client.viewer, &mut client.set);
            [VAN, BYSTANDER].into_iter().for_each(|id| assert_current(&stage, &client, id));
            assert!(!client.ids().contains(&FRIEND) && !stage.view.is_overdue(&client.viewer));
        }
    }
}

#[test]
fn a_parent_stays_as_it_was_last_seen_until_its_late_child_can_go_too() {
    let hide = |stage: &mut Stage| {
        stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = ROOM));
    };
    let ways: [fn(&mut Stage); 3] = [hide, |it| it.put(VAN, east(400)), |it| it.remove(VAN)];
    for leave in ways {
        let (mut stage, _) = ride(Layer::PUBLIC);
        stage.remove(AVATAR);
        stage.put(BYSTANDER, east(1));
        let (mut client, floor) = (watch(&mut stage, BYSTANDER), stage.source.stamp);
        lose_the_friend(&mut stage);
        reconnect(&mut stage, &mut client, floor);
        size_after_a_step(&mut stage, &mut client);
        assert_current(&stage, &client, VAN);

        let last_seen = stage.live[&VAN].1.clone();
        leave(&mut stage);
        (0..20).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 3));
        assert_eq!(client.set.get(ObjectId(VAN)), Some(&last_seen));
        stage.answer_reads();
        size_after_a_step(&mut stage, &mut client);
        assert_eq!(client.ids(), [BYSTANDER]);
    }
}

#[test]
fn a_late_child_is_not_dropped_for_where_it_was_before_its_parent_moved_on() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    let mut client = watch(&mut stage, AVATAR);
    let held = stage.export(&client);
    lose_the_friend(&mut stage);
    stage.open(&mut client, &held);
    size_after_a_step(&mut stage, &mut client);
    let stop = client.set.get(ObjectId(VAN)).map(|it| it.pose.place);
    // For all that the mirror knows, the friend has got off at the next stop.
    stage.put(VAN, east(300));
    (0..20).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 3));
    assert_eq!(client.set.get(ObjectId(VAN)).map(|it| it.pose.place), stop);
}

#[test]
fn nor_is_one_that_has_set_out_for_another_parent() {
    let hide = |stage: &mut Stage| {
        stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = ROOM));
    };
    let ways: [fn(&mut Stage); 2] = [hide, |it| it.put(VAN, east(400))];
    for leave in ways {
        let (mut stage, _) = ride(Layer::PUBLIC);
        stage.remove(AVATAR);
        stage.put(BYSTANDER, east(1));
        let mut client = watch(&mut stage, BYSTANDER);
        stage.tick_clock();
        stage.tell_of_trip(stage.live[&FRIEND].1.clone());
        assert_eq!(size_after_a_step(&mut stage, &mut client), 3);
        assert!(!stage.view.is_overdue(&client.viewer));

        stage.tick_clock();
        leave(&mut stage);
        (0..5).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 3));
    }
}

/// A snapshot says that the van is leaving the region, and then ends without the friend, all in one step.
#[test]
fn nor_one_that_its_region_has_lost_just_after_its_parent_left() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    let mut client = watch(&mut stage, BYSTANDER);
    stage.tick_clock();
    stage.source = Source { region: None, ..stage.source };
    stage.parted.insert(FRIEND);
    stage.put(VAN, east(400));
    stage.view.orphan(stage.live[&FRIEND].0);
    (0..5).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 3));
}

#[test]
fn a_deleted_parent_enters_no_set_for_the_sake_of_a_late_child() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.put(NEWCOMER, east(1));
    stage.remove(VAN);
    assert_eq!(watch(&mut stage, NEWCOMER).ids(), [NEWCOMER]);
}

#[test]
fn a_client_that_was_away_drops_a_deleted_parent_whose_child_the_mirror_saw_leave() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.put(BYSTANDER, east(1));
    let (mut client, floor) = (watch(&mut stage, BYSTANDER), stage.source.stamp);
    // The riders set out for a region that has stopped, so no read of them is answered.
    stage.tick_clock();
    stage.source = Source { region: None, ..stage.source };
    for (rider, metres) in [(AVATAR, 200), (FRIEND, 400)] {
        stage.edit(rider, |it| {
            (it.pose.place, it.data) = (east(metres), it.data.clone().with_parent(None))
        });
    }
    let (key, friend) = stage.live.remove(&FRIEND).unwrap();
    stage.view.remove(key, Observation::of(Some(&friend)), stage.source.stamp);
    stage.remove(VAN);
    reconnect(&mut stage, &mut client, floor);
    (0..10).for_each(|_| _ = size_after_a_step(&mut stage, &mut client));
    assert_eq!(client.ids(), [BYSTANDER]);
}

/// The van's feed is late. It would say that the van has come near, and that a crate was put on it and sent on.
#[test]
fn a_region_that_a_child_passes_through_does_not_hang_it_on_an_older_parent() {
    const CRATE: u64 = 6;
    let on_the_van = |it: &mut Object| {
        (it.pose.place, it.data) =
            (Offset::default().into(), it.data.clone().with_parent(Some(ObjectId(VAN))));
    };
    for (is_known, was_on_the_van) in [(false, false), (true, false), (true, true)] {
        let (mut stage, _) = ride(Layer::PUBLIC);
        stage.put(BYSTANDER, east(1));
        let mut state =
            Object { id: ObjectId(CRATE), version: Version(9), ..stage.live[&VAN].1.clone() };
        on_the_van(&mut state);
        if is_known {
            stage.edit(CRATE, |it| _ = was_on_the_van.then(|| on_the_van(it)));
        }
        let mut client = watch(&mut stage, BYSTANDER);
        let held = client.set.get(state.id).cloned();
        stage.tick_clock();
        stage.tell_of_trip(state);
        (0..5).for_each(|_| _ = size_after_a_step(&mut stage, &mut client));
        assert_eq!(client.set.get(ObjectId(CRATE)), held.as_ref());
    }
}

/// Whether an object on this layer, which is deleted during a reconnection, is left after the first frame.
fn outlasts_a_reconnection(layer: Layer, has_bookmark: bool) -> bool {
    let mut stage = Stage::new();
    stage.edit(AVATAR, |it| it.data.edit_extras(|it| it.settings.layers = vec![ROOM].into()));
    stage.edit(VAN, |it| it.data.edit_extras(|it| it.layer = layer));
    let (mut client, floor) = (watch(&mut stage, AVATAR), stage.source.stamp);
    stage.tick_clock();
    stage.remove(VAN);
    let (held, frame) = (watch_of(&mut client, floor), client.viewer.bookmark().unwrap());
    let resumed = stage.view.resume(ObjectId(AVATAR), &held, frame, stage.source.stamp);
    stage.open(&mut client, &resumed.filter(|_| has_bookmark).unwrap_or(held));
    size_after_a_step(&mut stage, &mut client) > 1
}

#[test]
fn what_is_deleted_during_a_reconnection_is_dropped_at_once() {
    assert!([false, true].iter().all(|&it| !outlasts_a_reconnection(Layer::PUBLIC, it)));
}

#[test]
fn so_is_what_was_on_a_private_layer() {
    assert!(!outlasts_a_reconnection(ROOM, true));
}

#[test]
fn a_child_on_a_trip_is_not_dropped_for_where_a_lagging_feed_has_its_parent() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    let mut client = watch(&mut stage, BYSTANDER);
    stage.put(VAN, east(400));
    // The client has been shown later news than the van's feed has brought, so the van may be back.
    let floor = Stamp(stage.source.stamp.0 + 100);
    stage.source = Source { region: None, stamp: Stamp(floor.0 + 1) };
    stage.put(BYSTANDER, east(2));
    stage.tell_of_trip(stage.live[&FRIEND].1.clone());
    reconnect(&mut stage, &mut client, floor);
    let held = HeldSet { is_replayable: false, ..stage.export(&client) };
    stage.open(&mut client, &held);
    (0..5).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 3));
    assert_current(&stage, &client, BYSTANDER);
}
