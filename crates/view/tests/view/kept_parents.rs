//! A van that is in a set only for a rider of whom no news comes.

use meridian_feed::{Observation, Scene};
use meridian_region::ChildNews;
use meridian_view::Source;
use meridian_world::{Layer, ObjectId, Offset, RegionId};

use crate::{
    late_children::{
        BYSTANDER, assert_current, leaving, lose_the_friend, moved, reconnect, tell, watch,
    },
    riders::{FRIEND, ROOM, VAN, ride, size_after_a_step, step},
    stage::{AVATAR, Client, Stage, east},
};

const FERRY: u64 = 6;
const STONE: u64 = 7;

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
    put_the_friend_in_doubt(&mut stage, &mut client);
    (stage, client)
}

fn put_the_friend_in_doubt(stage: &mut Stage, client: &mut Client) {
    stage.tick_clock();
    let (key, friend) = &stage.live[&FRIEND];
    let away = Source { region: None, ..stage.source };
    stage.view.update(*key, friend.version, &friend.pose, None, away);
    pass(stage, client, 1);
    stage.tick_clock();
}

fn set_layers(stage: &mut Stage, layers: Vec<Layer>) {
    stage.edit(BYSTANDER, |it| it.data.edit_extras(|it| it.settings.layers = layers.into()));
}

fn put_on_layer(stage: &mut Stage, id: u64, layer: Layer) {
    stage.edit(id, |it| it.data.edit_extras(|extras| extras.layer = layer));
}

/// Takes so many steps. Every read is answered but the friend's and the stone's.
fn pass(stage: &mut Stage, client: &mut Client, steps: usize) {
    for _ in 0..steps {
        size_after_a_step(stage, client);
        stage
            .missing()
            .into_iter()
            .filter(|it| ![FRIEND, STONE].contains(&it.0))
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

#[test]
fn it_is_kept_up_to_date_in_sight_and_out_of_it_until_it_can_leave_with_the_rider() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    for metres in [300, 301, 3, 302, 303] {
        stage.put(VAN, east(metres));
        pass(&mut stage, &mut client, 1);
        assert_current(&stage, &client, VAN);
    }
    stage.edit(VAN, |van| van.data = b"dented"[..].into());
    pass(&mut stage, &mut client, 1);
    assert_current(&stage, &client, VAN);

    stage.tick_clock();
    stage.remove(FRIEND);
    size_after_a_step(&mut stage, &mut client);
    assert_eq!(client.ids(), [BYSTANDER]);
}

#[test]
fn and_so_it_is_beyond_the_mirrors_reach_and_no_mirror_then_takes_it_back() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    let (old, stamp) = (stage.live[&VAN].1.clone(), stage.source.stamp.next());
    for metres in 400..405 {
        drive_beyond_reach(&mut stage, metres);
        pass(&mut stage, &mut client, 2);
        assert_current(&stage, &client, VAN);
    }
    // A feed that lags tells of the van as it was on its way.
    let lagging = Source { region: Some(RegionId(1)), stamp };
    stage.view.insert(meridian_world::Object { version: old.version.next(), ..old }, lagging);
    pass(&mut stage, &mut client, 5);
    assert_current(&stage, &client, VAN);
}

#[test]
fn and_if_it_boards_a_ferry_that_the_viewer_has_never_seen() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    board_the_ferry(&mut stage);
    for metres in 301..305 {
        stage.put(FERRY, east(metres));
        stage.put(VAN, Offset::new(metres, 0, 0).into());
        pass(&mut stage, &mut client, 2);
        [VAN, FERRY].into_iter().for_each(|id| assert_current(&stage, &client, id));
    }
}

#[test]
fn but_not_in_the_frame_that_takes_its_last_rider_off() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    stage.put(VAN, east(300));
    pass(&mut stage, &mut client, 1);
    board_the_ferry(&mut stage);
    let former = vec![leaving(stage.source.stamp, vec![moved(&stage, FRIEND, None)])];
    tell(&mut stage, VAN, ChildNews { former, absent: Vec::new() });
    let (sent, _) = step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(Vec::from_iter(sent.iter().map(|it| it.id.0)), [FRIEND]);
    pass(&mut stage, &mut client, 1);
    assert_eq!(client.ids(), [FRIEND, BYSTANDER]);
}

#[test]
fn nothing_more_is_sent_of_it_once_it_is_hidden_or_its_layer_is_revoked() {
    let ways: [fn(&mut Stage); 2] =
        [|it| put_on_layer(it, VAN, Layer(8)), |it| set_layers(it, vec![])];
    for (hide, is_mirrored) in ways.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut stage, mut client) = in_doubt(ROOM);
        stage.put(VAN, east(2));
        pass(&mut stage, &mut client, 30);
        stage.put(VAN, east(300));
        pass(&mut stage, &mut client, 1);
        assert_current(&stage, &client, VAN);

        let last_seen = stage.live[&VAN].1.clone();
        hide(&mut stage);
        for metres in [301, 2, 302] {
            match is_mirrored {
                true => stage.put(VAN, east(metres)),
                false => drive_beyond_reach(&mut stage, metres),
            }
            pass(&mut stage, &mut client, 30);
            assert!(client.set.get(ObjectId(VAN)).is_none_or(|it| *it == last_seen));
        }
    }
}

#[test]
fn a_viewer_that_loses_the_layer_drops_both_once_the_van_has_named_that_as_the_riders_only_one() {
    let (mut stage, mut client) = in_doubt(ROOM);
    let news = ChildNews { former: Vec::new(), absent: vec![(ObjectId(FRIEND), ROOM)] };
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    for (layers, size) in [(vec![ROOM], 3), (vec![], 1)] {
        set_layers(&mut stage, layers);
        pass(&mut stage, &mut client, 2);
        tell(&mut stage, VAN, news.clone());
        assert_eq!(size_after_a_step(&mut stage, &mut client), size);
    }
}

#[test]
fn but_not_if_the_van_has_been_published_since() {
    let (mut stage, mut client) = in_doubt(ROOM);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    tell(&mut stage, VAN, ChildNews { former: Vec::new(), absent: vec![(ObjectId(FRIEND), ROOM)] });
    put_on_layer(&mut stage, VAN, Layer::PUBLIC);
    pass(&mut stage, &mut client, 1);
    set_layers(&mut stage, vec![]);
    assert_eq!(size_after_a_step(&mut stage, &mut client), 3);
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

/// The bystander has reconnected, with a stone in its set of which no news comes. A frame has since named the van and its rider.
fn reconnected(put_the_stone: impl FnOnce(&mut Stage)) -> (Stage, Client) {
    let (mut stage, mut client) = scene(Layer::PUBLIC);
    put_the_stone(&mut stage);
    size_after_a_step(&mut stage, &mut client);
    let floor = stage.source.stamp;
    stage.tick_clock();
    let (key, stone) = &stage.live[&STONE];
    stage.view.update(
        *key,
        stone.version,
        &stone.pose,
        None,
        Source { region: None, stamp: floor },
    );
    reconnect(&mut stage, &mut client, floor);
    pass(&mut stage, &mut client, 2);
    (stage, client)
}

#[test]
fn but_a_van_is_followed_for_a_rider_that_has_been_shown_since_the_watch() {
    let (mut stage, mut client) = reconnected(|stage| stage.put(STONE, east(3)));
    put_the_friend_in_doubt(&mut stage, &mut client);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    for metres in [300, 301, 3, 302] {
        stage.put(VAN, east(metres));
        pass(&mut stage, &mut client, 1);
        assert_current(&stage, &client, VAN);
    }
}

#[test]
fn though_not_once_that_rider_is_out_of_sight_and_stays_only_for_something_in_the_watch() {
    let (mut stage, mut client) = reconnected(|stage| {
        stage.edit(STONE, |it| {
            it.pose.place = Offset::default().into();
            it.data = it.data.clone().with_parent(Some(ObjectId(FRIEND)));
        });
    });
    pass(&mut stage, &mut client, 30);
    stage.put(VAN, east(300));
    pass(&mut stage, &mut client, 30);
    for metres in 400..403 {
        drive_beyond_reach(&mut stage, metres);
        let held = stage.export(&client);
        stage.open(&mut client, &held);
        pass(&mut stage, &mut client, 30);
        assert!(client.set.get(ObjectId(VAN)).is_some_and(|it| it.pose.place.x < east(400).x));
    }
}

/// No server can pass both this and `nor_does_it_if_no_read_of_the_rider_is_answered`. The journal has the proof.
#[test]
#[should_panic(expected = "known issue W3")]
fn an_honest_viewer_that_has_reconnected_still_follows_the_van() {
    let (mut stage, mut client) = in_doubt(Layer::PUBLIC);
    let floor = stage.source.stamp;
    reconnect(&mut stage, &mut client, floor);
    stage.put(VAN, east(2));
    pass(&mut stage, &mut client, 30);
    stage.put(VAN, east(300));
    pass(&mut stage, &mut client, 60);
    let is_current = |it: &_| *it == stage.live[&VAN].1;
    assert!(client.set.get(ObjectId(VAN)).is_none_or(is_current), "known issue W3");
}

#[test]
fn a_deleted_or_hidden_van_leaves_once_the_riders_last_place_is_out_of_sight() {
    let ends: [fn(&mut Stage); 2] = [|it| it.remove(VAN), |it| put_on_layer(it, VAN, Layer(8))];
    let causes: [fn(&mut Stage); 2] =
        [|it| it.put(BYSTANDER, east(300)), |it| set_layers(it, vec![])];
    for (end, cause) in ends.into_iter().flat_map(|end| causes.map(|cause| (end, cause))) {
        for (mut stage, mut client) in [scene(ROOM), in_doubt(ROOM)] {
            // Another region tells of the van, so the friend's own news is late in either case.
            stage.tick_clock();
            let source = stage.source;
            stage.source.region = Some(RegionId(1));
            end(&mut stage);
            stage.source = source;
            pass(&mut stage, &mut client, 40);
            assert_eq!(client.ids(), [VAN, FRIEND, BYSTANDER]);
            cause(&mut stage);
            pass(&mut stage, &mut client, 1);
            assert_eq!(client.ids(), [BYSTANDER]);
        }
    }
}
