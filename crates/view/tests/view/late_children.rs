//! A child whose news doesn't come, as when a region has stopped, holds up nothing but itself.

use meridian_feed::{Observation, Scene};
use meridian_protocol::frame::Set;
use meridian_region::{ChildNews, FormerChild, Line};
use meridian_view::{FormerChildren, HeldSet, Source};
use meridian_world::{Layer, Object, ObjectId, Offset, Pose, Stamp, Version};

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
        reconnect(&mut stage, &mut client, floor);
        for metres in 2..20 {
            [VAN, BYSTANDER].into_iter().for_each(|id| stage.put(id, east(metres)));
            step(&mut stage, &mut client.viewer, &mut client.set);
            [VAN, BYSTANDER].into_iter().for_each(|id| assert_current(&stage, &client, id));
            assert!(client.ids().contains(&FRIEND) && !stage.view.is_overdue(&client.viewer));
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
        stage.put(VAN, east(2));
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
    // For all that the mirror knows, the friend has got off at the next stop.
    stage.put(VAN, east(300));
    assert_eq!(size_after_a_step(&mut stage, &mut client), 3);
    assert_current(&stage, &client, VAN);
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
        let (key, friend) = &stage.live[&FRIEND];
        let away = Source { region: None, ..stage.source };
        stage.view.update(*key, friend.version, &friend.pose, None, away);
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

const BARGE: u64 = 6;

/// The van's news that a rider has left it at `stamp`, and is in sight in the first of these states.
pub fn leaving(stamp: Stamp, line: Vec<Object>) -> FormerChild {
    let seen = Some((Pose { place: east(2), ..line[0].pose }, Layer::PUBLIC));
    FormerChild {
        id: line[0].id,
        stamp,
        version: line[0].version,
        seen,
        line: Line(line),
        is_players_thing: false,
    }
}

/// The next version of an object, on this parent or else on the ground.
pub fn moved(stage: &Stage, id: u64, parent: Option<u64>) -> Object {
    let old = stage.live[&id].1.clone();
    let place = if parent.is_some() { Offset::default().into() } else { east(2) };
    let data = old.data.with_parent(parent.map(ObjectId));
    Object { version: old.version.next(), pose: Pose { place, ..old.pose }, data, ..old }
}

/// Answers a read of a parent's former children.
pub fn tell(stage: &mut Stage, parent: u64, found: ChildNews) {
    let children = FormerChildren { found, asked: stage.view.steps() };
    stage.view.handle_former_children(ObjectId(parent), children);
}

/// Lets time pass. Only reads of the van's former children are answered.
fn wait_with_news(stage: &mut Stage, client: &mut Client, news: &[FormerChild]) {
    for _ in 0..100 {
        size_after_a_step(stage, client);
        if stage.scratch.drain_parents().any(|it| it.0 == VAN) {
            tell(stage, VAN, ChildNews { former: news.into(), absent: Vec::new() });
        }
    }
}

#[test]
fn a_deleted_parent_leaves_once_it_has_said_where_its_children_went() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    [BYSTANDER, BARGE].into_iter().for_each(|id| stage.put(id, east(1)));
    let mut client = watch(&mut stage, BYSTANDER);
    let [walker, sailor, barge] =
        [(AVATAR, None), (FRIEND, Some(BARGE)), (BARGE, None)].map(|it| moved(&stage, it.0, it.1));
    let stamp = stage.source.stamp.next();
    let news =
        [leaving(stamp, vec![walker.clone()]), leaving(stamp, vec![sailor.clone(), barge.clone()])];
    stage.remove(VAN);
    wait_with_news(&mut stage, &mut client, &news);
    assert_eq!(client.ids(), [AVATAR, FRIEND, BYSTANDER, BARGE]);
    [walker, sailor, barge].iter().for_each(|it| assert_eq!(client.set.get(it.id), Some(it)));
    assert_eq!(watch(&mut stage, BARGE).ids(), [BYSTANDER, BARGE], "the news is for nobody else");
}

#[test]
fn a_new_parent_enters_only_if_the_client_can_have_had_no_later_news_of_it() {
    for (stamp, is_shown) in [(Stamp(1), false), (Stamp(99), true)] {
        let (mut stage, _) = ride(Layer::PUBLIC);
        stage.remove(AVATAR);
        stage.put(BYSTANDER, east(1));
        let mut client = watch(&mut stage, BYSTANDER);
        let barge = Object { id: ObjectId(BARGE), version: Version(1), ..moved(&stage, VAN, None) };
        let news = [leaving(stamp, vec![moved(&stage, FRIEND, Some(BARGE)), barge])];
        stage.remove(VAN);
        wait_with_news(&mut stage, &mut client, &news);
        assert_eq!([BARGE, VAN].map(|id| client.ids().contains(&id)), [is_shown, !is_shown]);
    }
}

#[test]
fn nor_if_this_view_has_shown_it_and_the_mirror_has_forgotten_its_deletion() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    let mut client = watch(&mut stage, BYSTANDER);
    let barge = Object { id: ObjectId(BARGE), version: Version(1), ..moved(&stage, VAN, None) };
    let news = [leaving(Stamp(99), vec![moved(&stage, FRIEND, Some(BARGE)), barge])];
    stage.remove(VAN);
    size_after_a_step(&mut stage, &mut client);
    stage.put(BARGE, east(2));
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    stage.remove(BARGE);
    (0..300).for_each(|_| _ = size_after_a_step(&mut stage, &mut client));
    wait_with_news(&mut stage, &mut client, &news);
    assert!(!client.ids().contains(&BARGE));
}

#[test]
fn a_new_parent_that_cannot_be_shown_is_asked_whether_the_child_has_left_that_too() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    (0..5).for_each(|_| stage.tick_clock());
    let mut client = watch(&mut stage, BYSTANDER);
    let barge = Object { id: ObjectId(BARGE), version: Version(1), ..moved(&stage, VAN, None) };
    let ashore = Object { version: Version(3), ..moved(&stage, FRIEND, None) };
    let news = [
        (VAN, leaving(Stamp(3), vec![moved(&stage, FRIEND, Some(BARGE)), barge])),
        (BARGE, leaving(Stamp(4), vec![ashore.clone()])),
    ];
    stage.remove(VAN);
    for _ in 0..100 {
        size_after_a_step(&mut stage, &mut client);
        for parent in Vec::from_iter(stage.scratch.drain_parents()) {
            let former = news.iter().filter(|it| it.0 == parent.0).map(|it| it.1.clone()).collect();
            tell(&mut stage, parent.0, ChildNews { former, absent: Vec::new() });
        }
    }
    assert_eq!((client.ids(), client.set.get(ashore.id)), (vec![FRIEND, BYSTANDER], Some(&ashore)));
}

#[test]
fn a_child_that_has_left_for_a_hidden_layer_is_dropped_and_not_shown() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    let mut client = watch(&mut stage, BYSTANDER);
    let mut news = leaving(stage.source.stamp, vec![moved(&stage, FRIEND, None)]);
    news.seen = news.seen.map(|(pose, _)| (pose, ROOM));
    stage.remove(VAN);
    wait_with_news(&mut stage, &mut client, &[news]);
    assert_eq!(client.ids(), [BYSTANDER]);
}

/// No server can pass this, and keep the other promises. The journal has the proof.
#[test]
#[should_panic(expected = "known issue W3")]
fn a_deleted_parent_leaves_though_nothing_is_known_of_its_child() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.put(BYSTANDER, east(1));
    let mut client = watch(&mut stage, BYSTANDER);
    stage.remove(VAN);
    (0..300).for_each(|_| _ = size_after_a_step(&mut stage, &mut client));
    assert!(!client.ids().contains(&VAN), "known issue W3");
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

/// The friend went over to a barge that was far away then. The client has seen that barge come near since.
#[test]
fn a_child_is_not_dropped_for_where_its_new_parent_was_before_the_version_that_is_held() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BARGE, east(400));
    let barge = stage.live[&BARGE].1.clone();
    [BYSTANDER, BARGE].into_iter().for_each(|id| stage.put(id, east(1)));
    let mut client = watch(&mut stage, BYSTANDER);
    let sailor = moved(&stage, FRIEND, Some(BARGE));
    let mut news = leaving(stage.source.stamp.next(), vec![sailor.clone(), barge.clone()]);
    news.seen = Some((Pose { place: barge.pose.place, ..sailor.pose }, Layer::PUBLIC));
    stage.remove(VAN);
    wait_with_news(&mut stage, &mut client, &[news]);
    assert_eq!(client.ids(), [FRIEND, BYSTANDER, BARGE]);
    assert_eq!(client.set.get(sailor.id), Some(&sailor));
}

/// A tiny hook is held only for the friend that hangs from it. The two have changed places since.
#[test]
fn a_parent_is_not_sent_for_the_sake_of_a_child_that_its_own_news_takes_away() {
    const HOOK: u64 = 7;
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    for (id, parent) in [(HOOK, VAN), (FRIEND, HOOK)] {
        stage.edit(id, |it| {
            it.pose.place = Offset::default().into();
            it.pose.size_mm = if id == HOOK { 1 } else { it.pose.size_mm };
            it.data = it.data.clone().with_parent(Some(ObjectId(parent)));
        });
    }
    let mut client = watch(&mut stage, BYSTANDER);
    let held = client.set.get(ObjectId(HOOK)).cloned().unwrap();
    let line = vec![moved(&stage, HOOK, Some(FRIEND)), moved(&stage, FRIEND, None)];
    let news = leaving(stage.source.stamp.next(), line);
    stage.remove(VAN);
    wait_with_news(&mut stage, &mut client, &[news]);
    assert_eq!(client.set.get(held.id), Some(&held));
}
