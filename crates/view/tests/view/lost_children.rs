//! A stopped region has all news of a van's former rider.

use meridian_feed::{Observation, Scene};
use meridian_view::Reading;
use meridian_world::{Layer, ObjectId, Offset, Stamp};

use crate::{
    events::{hang, story_of_a_step},
    late_children::{BYSTANDER, assert_current, lose_the_friend, reconnect, watch},
    riders::{FRIEND, ROOM, VAN, ride, size_after_a_step},
    stage::{AVATAR, Client, Stage, east},
};

const FERRY: u64 = 6;
const HAT: u64 = 7;

/// A bystander holds a van on this layer, and the friend in it.
fn scene(layer: Layer) -> (Stage, Client) {
    let (mut stage, _) = ride(layer);
    stage.remove(AVATAR);
    stage.put(BYSTANDER, east(1));
    set_layers(&mut stage, vec![ROOM]);
    let client = watch(&mut stage, BYSTANDER);
    (stage, client)
}

/// The same, but the friend has set out for a parent in a region that has stopped.
fn in_doubt(layer: Layer) -> (Stage, Client) {
    let (mut stage, mut client) = scene(layer);
    stage.tick_clock();
    stage.tell_of_trip(stage.live[&FRIEND].1.clone());
    stage.view.set_cut_off(true);
    pass(&mut stage, &mut client, 30);
    stage.tick_clock();
    (stage, client)
}

fn set_layers(stage: &mut Stage, layers: Vec<Layer>) {
    stage.edit(BYSTANDER, |it| it.data.edit_extras(|it| it.settings.layers = layers.into()));
}

fn put_on_layer(stage: &mut Stage, id: u64, layer: Layer) {
    stage.edit(id, |it| it.data.edit_extras(|extras| extras.layer = layer));
}

/// Takes so many steps. Every read is answered but the friend's and its hat's.
fn pass(stage: &mut Stage, client: &mut Client, steps: usize) {
    for _ in 0..steps {
        size_after_a_step(stage, client);
        stage
            .missing()
            .into_iter()
            .filter(|it| ![FRIEND, HAT].contains(&it.0))
            .for_each(|id| stage.answer_read(id));
    }
}

fn board_the_ferry(stage: &mut Stage) {
    stage.put(FERRY, east(300));
    stage.edit(VAN, |it| {
        it.pose.place = Offset::default().into();
        it.data = it.data.clone().with_parent(Some(ObjectId(FERRY)));
    });
}

/// The van goes on where only a read can find it.
fn drive_beyond_reach(stage: &mut Stage, metres: i32) {
    stage.tick_clock();
    let (key, van) = stage.live.get_mut(&VAN).unwrap();
    (van.version, van.pose.place) = (van.version.next(), east(metres));
    stage.versions.insert(VAN, van.version);
    if stage.view.get(van.id).is_some() {
        stage.view.remove(*key, Observation::of(Some(van)), stage.source.stamp);
    }
}

/// Each takes the van out of the bystander's sight.
const DEPARTURES: [fn(&mut Stage); 3] =
    [|it| it.put(VAN, east(300)), |it| drive_beyond_reach(it, 400), board_the_ferry];

/// Each deletes a van on [`ROOM`], or hides it from the bystander.
const ENDS: [fn(&mut Stage); 3] = [
    |it| it.remove(VAN),
    |it| put_on_layer(it, VAN, Layer(8)),
    |it| {
        it.put(VAN, east(2));
        set_layers(it, vec![]);
    },
];

#[test]
fn a_parent_leaves_at_once_though_nothing_is_known_of_its_child_which_enters_again_with_its_news() {
    for (end, number) in ENDS.into_iter().zip(0..) {
        let (mut stage, mut client) = in_doubt(ROOM);
        end(&mut stage);
        pass(&mut stage, &mut client, 2);
        assert_eq!(client.ids(), [BYSTANDER], "end {number}");
        stage.tick_clock();
        stage.edit(FRIEND, |it| {
            (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None))
        });
        pass(&mut stage, &mut client, 1);
        assert_current(&stage, &client, FRIEND);
    }
}

#[test]
fn a_parent_that_goes_out_of_sight_leaves_with_its_lost_child() {
    for (depart, number) in DEPARTURES.into_iter().zip(0..) {
        let (mut stage, mut client) = in_doubt(ROOM);
        depart(&mut stage);
        pass(&mut stage, &mut client, 3);
        assert_eq!(client.ids(), [BYSTANDER], "departure {number}");
    }
}

#[test]
fn a_deleted_or_hidden_parent_waits_while_its_childs_news_may_only_be_late() {
    for end in ENDS {
        let (mut stage, mut client) = in_doubt(ROOM);
        let last_seen = stage.live[&VAN].1.clone();
        stage.view.set_cut_off(false);
        end(&mut stage);
        pass(&mut stage, &mut client, 100);
        assert_eq!((client.ids().len(), client.set.get(last_seen.id)), (3, Some(&last_seen)));
        stage.view.set_cut_off(true);
        pass(&mut stage, &mut client, 10);
        assert_eq!(client.ids(), [BYSTANDER]);
    }
}

#[test]
fn a_deleted_parent_stays_until_each_of_its_children_has_had_time_to_be_read() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    hang(&mut stage, HAT, VAN, 0);
    pass(&mut stage, &mut client, 1);
    stage.tick_clock();
    stage.view.orphan(stage.live[&HAT].0);
    stage.remove(VAN);
    pass(&mut stage, &mut client, 20);
    assert_eq!(client.ids(), [VAN, BYSTANDER, HAT]);
    pass(&mut stage, &mut client, 10);
    assert_eq!(client.ids(), [BYSTANDER]);
}

#[test]
fn what_hangs_from_the_child_goes_too_however_often_the_view_moves() {
    let (mut stage, mut client) = scene(Layer::PUBLIC);
    hang(&mut stage, HAT, FRIEND, 0);
    stage.view.set_cut_off(true);
    pass(&mut stage, &mut client, 1);
    stage.remove(VAN);
    for _ in 0..6 {
        pass(&mut stage, &mut client, 5);
        let held = stage.export(&client);
        stage.open(&mut client, &held);
    }
    assert_eq!(client.ids(), [BYSTANDER]);
}

#[test]
fn a_child_that_has_set_out_stays_until_its_parent_moves_on() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    pass(&mut stage, &mut client, 200);
    assert_current(&stage, &client, FRIEND);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 2);
    assert_eq!(client.ids(), [VAN, BYSTANDER]);
    assert_current(&stage, &client, VAN);
}

#[test]
fn a_child_stays_on_a_tiny_parent_that_is_in_the_stopped_region_too() {
    let (mut stage, mut client) = scene(Layer::PUBLIC);
    stage.edit(VAN, |van| van.pose.size_mm = 1);
    pass(&mut stage, &mut client, 1);
    let mut next = stage.twin();
    next.tick_clock();
    next.insert(stage.live[&BYSTANDER].1.clone());
    next.view.set_cut_off(true);
    let held = stage.export(&client);
    next.open(&mut client, &held);
    (0..200).for_each(|_| assert_eq!(size_after_a_step(&mut next, &mut client), 3));
}

/// Reads are answered before the feed is back, and the van's may come first. It finds the van out of sight, as it always was.
#[test]
fn nor_does_it_blink_as_that_region_comes_back() {
    let ways =
        [0, 4, 30].into_iter().flat_map(|lag| (0..4).map(move |it| (lag, it & 1 > 0, it > 1)));
    for (lag, has_reconnected, lacks_last_change) in ways {
        let (mut stage, mut client) = scene(Layer::PUBLIC);
        stage.edit(VAN, |van| van.pose.size_mm = 1);
        pass(&mut stage, &mut client, 1);
        lacks_last_change.then(|| stage.put(VAN, east(2)));
        let (mut next, floor) = (stage.twin(), stage.source.stamp);
        next.tick_clock();
        next.insert(stage.live[&BYSTANDER].1.clone());
        next.view.set_cut_off(true);
        if has_reconnected {
            reconnect(&mut next, &mut client, floor);
        } else {
            let held = stage.export(&client);
            next.open(&mut client, &held);
        }
        for step in 0..240 {
            assert_eq!(size_after_a_step(&mut next, &mut client), 3, "{has_reconnected}, {lag}");
            let is_answered = |id: &ObjectId| step >= 200 + if id.0 == VAN { 0 } else { lag };
            for id in next.missing().into_iter().filter(is_answered) {
                let found = stage.view.observe(id).unwrap();
                let (asked, clock) = (next.view.steps(), next.source.stamp);
                next.view.handle_reading(id, Reading { found, clock, ..stage.reading(id, asked) });
            }
        }
    }
}

#[test]
fn nor_because_the_mirror_has_given_up_that_land_since_the_clients_last_frame() {
    let (mut stage, mut client) = scene(Layer::PUBLIC);
    stage.edit(VAN, |van| van.pose.size_mm = 1);
    pass(&mut stage, &mut client, 1);
    let floor = stage.source.stamp;
    stage.tick_clock();
    for (id, last) in [VAN, FRIEND].map(|id| (id, stage.view.observe(ObjectId(id)).unwrap())) {
        stage.view.remove(stage.live[&id].0, last, stage.source.stamp);
    }
    reconnect(&mut stage, &mut client, floor);
    (0..200).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 3));
}

#[test]
fn a_watch_that_is_sent_again_does_not_find_out_where_a_van_has_gone() {
    let (mut stage, mut client) = scene(Layer::PUBLIC);
    let (floor, last_seen) = (stage.source.stamp, stage.live[&VAN].1.clone());
    stage.tick_clock();
    lose_the_friend(&mut stage);
    stage.put(VAN, east(300));
    reconnect(&mut stage, &mut client, floor);
    for _ in 0..30 {
        size_after_a_step(&mut stage, &mut client);
        stage.answer_reads();
        assert!(client.set.get(ObjectId(VAN)).is_none_or(|it| *it == last_seen));
    }
    assert_eq!(client.ids(), [BYSTANDER]);
}

/// The rider may have been deleted long ago, and the van may have been in sight as the Watch came.
#[test]
fn nor_does_it_if_no_read_of_the_rider_is_answered() {
    for metres in [2, 300] {
        let (mut stage, mut client) = scene(Layer::PUBLIC);
        let floor = stage.source.stamp;
        stage.tick_clock();
        lose_the_friend(&mut stage);
        stage.put(VAN, east(metres));
        reconnect(&mut stage, &mut client, floor);
        pass(&mut stage, &mut client, 30);
        stage.put(VAN, east(301));
        pass(&mut stage, &mut client, 60);
        assert!(client.set.get(ObjectId(VAN)).is_none_or(|it| it.pose.place.x < east(300).x));
    }
}

#[test]
fn a_viewer_that_has_reconnected_keeps_no_old_state_of_the_van() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    let floor = stage.source.stamp;
    reconnect(&mut stage, &mut client, floor);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    assert_current(&stage, &client, VAN);
    stage.remove(VAN);
    pass(&mut stage, &mut client, 1);
    assert_eq!(client.ids(), [BYSTANDER]);
}

#[test]
fn a_van_that_is_out_of_sight_leaves_a_viewer_that_has_reconnected() {
    for depart in DEPARTURES {
        let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
        let (floor, last_seen) = (stage.source.stamp, stage.live[&VAN].1.clone());
        depart(&mut stage);
        reconnect(&mut stage, &mut client, floor);
        for _ in 0..30 {
            pass(&mut stage, &mut client, 1);
            assert!(client.set.get(last_seen.id).is_none_or(|it| *it == last_seen));
        }
        assert_eq!(client.ids(), [BYSTANDER]);
    }
}

#[test]
fn a_lost_child_is_not_left_hanging_from_its_parents_next_life() {
    for is_cut_off in [true, false] {
        let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
        let last_seen = stage.live[&VAN].1.clone();
        stage.view.set_cut_off(is_cut_off);
        stage.parted.insert(FRIEND);
        stage.remove(VAN);
        stage.put(VAN, east(20));
        pass(&mut stage, &mut client, 3);
        if !is_cut_off {
            assert_eq!(client.set.get(last_seen.id), Some(&last_seen));
            stage.view.set_cut_off(true);
            pass(&mut stage, &mut client, 10);
        }
        assert_eq!(client.ids(), [VAN, BYSTANDER], "{is_cut_off}");
        assert_current(&stage, &client, VAN);
    }
}

#[test]
fn that_life_enters_with_the_news_of_a_child_that_was_only_late() {
    for parent in [None, Some(VAN)] {
        let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
        stage.view.set_cut_off(false);
        stage.parted.insert(FRIEND);
        stage.remove(VAN);
        stage.put(VAN, east(20));
        pass(&mut stage, &mut client, 3);
        stage.tick_clock();
        stage.parted.clear();
        stage.edit(FRIEND, |it| {
            (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None))
        });
        parent.into_iter().for_each(|parent| hang(&mut stage, FRIEND, parent, 0));
        let story = story_of_a_step(&mut stage, &mut client);
        assert_eq!(story, [(VAN, None), (FRIEND, Some(stage.versions[&FRIEND].0))]);
        assert_current(&stage, &client, VAN);
    }
}

#[test]
fn a_late_child_is_not_hung_on_the_new_life_of_the_viewers_own_vehicle() {
    for is_cut_off in [false, true] {
        let (mut stage, _) = ride(Layer::PUBLIC);
        let (mut client, floor) = (watch(&mut stage, AVATAR), stage.source.stamp);
        let first_life = stage.live[&VAN].1.clone();
        stage.tick_clock();
        lose_the_friend(&mut stage);
        stage.edit(AVATAR, |it| {
            (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None))
        });
        stage.remove(VAN);
        stage.put(VAN, east(300));
        hang(&mut stage, AVATAR, VAN, 0);
        reconnect(&mut stage, &mut client, floor);
        stage.view.set_cut_off(is_cut_off);
        for _ in 0..40 {
            pass(&mut stage, &mut client, 1);
            let is_new = client.set.get(first_life.id) != Some(&first_life);
            assert_eq!(client.ids().contains(&FRIEND), !is_new, "cut off: {is_cut_off}");
        }
        assert_eq!(client.ids().contains(&FRIEND), !is_cut_off);
        for _ in 0..12 {
            size_after_a_step(&mut stage, &mut client);
            stage.answer_reads();
        }
        assert_eq!(client.ids(), [AVATAR, VAN]);
        assert_current(&stage, &client, VAN);
    }
}

/// The van is made again, and the hat is put on it, while the friend's news is late.
fn respawn_under_the_hat(stage: &mut Stage) {
    stage.tick_clock();
    stage.edit(HAT, |it| (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None)));
    stage.remove(VAN);
    stage.put(VAN, east(20));
    hang(stage, HAT, VAN, 0);
}

#[test]
fn nor_on_a_new_life_that_a_sibling_needs_which_waits_too_and_is_not_lost() {
    for is_lost in [false, true] {
        let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
        stage.view.set_cut_off(false);
        hang(&mut stage, HAT, VAN, 0);
        pass(&mut stage, &mut client, 1);
        let first_life = stage.live[&VAN].1.clone();
        respawn_under_the_hat(&mut stage);
        (0..40).for_each(|_| assert_eq!(size_after_a_step(&mut stage, &mut client), 4));
        assert_eq!(client.set.get(first_life.id), Some(&first_life));

        stage.tick_clock();
        match is_lost {
            true => stage.view.set_cut_off(true),
            false => stage.remove(FRIEND),
        }
        for _ in 0..12 {
            pass(&mut stage, &mut client, 1);
            assert!(client.ids().contains(&HAT));
        }
        assert_eq!(client.ids(), [VAN, BYSTANDER, HAT]);
        [VAN, HAT].into_iter().for_each(|id| assert_current(&stage, &client, id));
    }
}

#[test]
fn nor_is_that_sibling_hung_on_the_new_life_of_its_own_former_parent_meanwhile() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    stage.view.set_cut_off(false);
    stage.put(FERRY, east(3));
    hang(&mut stage, HAT, FERRY, 0);
    pass(&mut stage, &mut client, 1);
    let first_lives = [VAN, FERRY].map(|id| stage.live[&id].1.clone());
    respawn_under_the_hat(&mut stage);
    stage.remove(FERRY);
    stage.put(FERRY, east(30));
    pass(&mut stage, &mut client, 40);
    first_lives.iter().for_each(|it| assert_eq!(client.set.get(it.id), Some(it)));

    stage.view.set_cut_off(true);
    pass(&mut stage, &mut client, 12);
    assert_eq!(client.ids(), [VAN, BYSTANDER, FERRY, HAT]);
    [VAN, FERRY, HAT].into_iter().for_each(|id| assert_current(&stage, &client, id));
}

/// The friend steps off the van into the stopped region. That state is from below the floor, so a new view can't use it.
#[test]
fn a_child_that_is_handed_to_a_stopped_region_is_lost_no_sooner_than_three_seconds_after_that() {
    for (age_s, is_lost) in [(0, false), (3, true)] {
        let (mut stage, mut client) = scene(Layer::PUBLIC);
        stage.view.set_cut_off(true);
        let (stamp, region) = (stage.source.stamp, stage.source.region.take());
        stage.edit(FRIEND, |it| {
            (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None))
        });
        stage.source.region = region;
        stage.tick_clock();
        stage.put(VAN, east(3));
        stage.view.set_clock(Stamp(stamp.0 + age_s * 1_000_000));
        let floor = stage.source.stamp;
        reconnect(&mut stage, &mut client, floor);
        pass(&mut stage, &mut client, 100);
        assert_eq!(!client.ids().contains(&FRIEND), is_lost);
        pass(&mut stage, &mut client, 60);
        assert_eq!(client.ids(), [VAN, BYSTANDER]);
    }
}
