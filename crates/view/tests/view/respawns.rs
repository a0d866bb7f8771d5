//! An id that is deleted and created again between two frames leaves and enters.

use meridian_feed::{Observation, Scene};
use meridian_region::Emitted;
use meridian_world::{ObjectId, Stamp, Version};

use crate::{
    events::{hang, story_of_a_step},
    late_children::{assert_current, reconnect, watch},
    stage::{AVATAR, Client, Stage, east},
    subscriptions::subscribe,
};

const MONSTER: u64 = 2;
const CLUB: u64 = 3;

fn scene() -> (Stage, Client) {
    let mut stage = Stage::new();
    [AVATAR, MONSTER].into_iter().for_each(|id| stage.put(id, east(0)));
    let client = watch(&mut stage, AVATAR);
    stage.tick_clock();
    (stage, client)
}

fn respawn(stage: &mut Stage) {
    stage.remove(MONSTER);
    stage.put(MONSTER, east(40));
}

/// The client keeps its view, or that moves, or the client reconnects.
const WAYS: [fn(&mut Stage, &mut Client); 3] = [
    |_, _| {},
    |stage, client| _ = stage.open(client, &stage.export(client)),
    |stage, client| reconnect(stage, client, Stamp(1)),
];

#[test]
fn a_new_life_is_no_move_whatever_becomes_of_the_view() {
    for go_on in WAYS {
        let (mut stage, mut client) = scene();
        respawn(&mut stage);
        go_on(&mut stage, &mut client);
        assert_eq!(story_of_a_step(&mut stage, &mut client), [(MONSTER, None)]);
        assert_current(&stage, &client, MONSTER);

        stage.edit(MONSTER, |it| it.data = b"angry"[..].into());
        go_on(&mut stage, &mut client);
        assert_eq!(story_of_a_step(&mut stage, &mut client), [(MONSTER, Some(4))]);
    }
}

#[test]
fn nor_if_it_was_a_child_without_a_place_when_the_view_moved() {
    let (mut stage, mut client) = scene();
    stage.put(CLUB, east(1));
    hang(&mut stage, MONSTER, CLUB, 0);
    story_of_a_step(&mut stage, &mut client);
    let mut state = stage.live[&MONSTER].1.clone();
    state.version = state.version.next();
    stage.tell_of_trip(state);
    let held = stage.export(&client);
    stage.tick_clock();
    respawn(&mut stage);
    stage.open(&mut client, &held);
    assert_eq!(story_of_a_step(&mut stage, &mut client), [(MONSTER, None)]);
    assert_current(&stage, &client, MONSTER);
}

#[test]
fn nor_if_it_was_a_late_child_whose_parent_has_been_sent_since() {
    let (mut stage, mut client) = scene();
    stage.put(CLUB, east(1));
    hang(&mut stage, MONSTER, CLUB, 0);
    story_of_a_step(&mut stage, &mut client);
    hang(&mut stage, MONSTER, CLUB, 5);
    let held = stage.export(&client);
    let (key, _) = stage.live.remove(&MONSTER).unwrap();
    stage.view.remove_as_read(key, Observation::of(None), stage.source.stamp);
    stage.open(&mut client, &held);
    assert_eq!(story_of_a_step(&mut stage, &mut client), []);
    stage.tick_clock();
    stage.put(MONSTER, east(40));
    assert_eq!(story_of_a_step(&mut stage, &mut client), [(MONSTER, None)]);
}

#[test]
fn nor_if_the_mirror_never_hears_of_the_deletion() {
    let (mut stage, mut client) = scene();
    let (key, monster) = stage.live[&MONSTER].clone();
    stage.view.update(key, Version(3), &monster.pose, Some(monster.data), stage.source);
    stage.view.set_details(key, Version(3), &[]);
    assert_eq!(story_of_a_step(&mut stage, &mut client), [(MONSTER, None)]);
    assert_eq!(client.set.get(monster.id).map(|it| it.version), Some(Version(3)));
}

#[test]
fn a_child_that_is_put_on_the_new_life_comes_with_it_however_low_the_budget() {
    for (has_left_the_mirror, missed_steps) in [(false, 4), (true, 4), (false, 9), (true, 9)] {
        let (mut stage, mut client) = scene();
        hang(&mut stage, CLUB, MONSTER, 0);
        client.viewer.set_budget(1000);
        for tick in 0..40 {
            (10..900).for_each(|id| stage.put(id, east(tick % 2)));
            (0..4).for_each(|_| stage.step([]));
            story_of_a_step(&mut stage, &mut client);
        }
        // The mirror is sent the region afresh, so it never has the club off the monster.
        if has_left_the_mirror {
            let (key, club) = &stage.live[&CLUB];
            stage.view.remove(*key, Observation::of(Some(club)), stage.source.stamp);
        }
        stage.versions.extend([(MONSTER, Version(2)), (CLUB, Version(2))]);
        stage.put(MONSTER, east(40));
        stage.view.set_details(stage.live[&MONSTER].0, Version(3), &[ObjectId(CLUB)]);
        if has_left_the_mirror {
            stage.insert(stage.live[&CLUB].1.clone());
        }
        hang(&mut stage, CLUB, MONSTER, 5000);
        (0..missed_steps).for_each(|_| stage.step([]));
        story_of_a_step(&mut stage, &mut client);
        assert!(client.viewer.is_throttled());
        [MONSTER, CLUB].into_iter().for_each(|id| assert_current(&stage, &client, id));
    }
}

#[test]
fn a_subscriber_is_told_once_even_if_an_event_needs_the_new_life_shown_first() {
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [-9, 200]);
    stage.put(CLUB, east(1));
    story_of_a_step(&mut stage, &mut client);
    respawn(&mut stage);
    hang(&mut stage, CLUB, MONSTER, 0);
    stage.view.hear(ObjectId(CLUB), stage.emission(CLUB, 10, None), false);
    stage.remove(CLUB);
    let expected = [(MONSTER, None), (CLUB, Some(2)), (CLUB, None), (CLUB, Some(0))];
    assert_eq!(story_of_a_step(&mut stage, &mut client), expected);
    assert_current(&stage, &client, MONSTER);
}

#[test]
fn and_gets_the_event_of_a_brief_life_though_a_child_of_the_last_has_been_created_again() {
    let (mut stage, mut client) = scene();
    crate::subscriptions::subscribe(&mut stage, [-9, 200]);
    crate::events::hang(&mut stage, CLUB, MONSTER, 0);
    crate::riders::step(&mut stage, &mut client.viewer, &mut client.set);
    stage.remove(CLUB);
    respawn(&mut stage);
    stage.put(CLUB, east(1));
    stage.view.hear(ObjectId(MONSTER), stage.emission(MONSTER, 10, None), false);
    respawn(&mut stage);
    assert_eq!(crate::riders::step(&mut stage, &mut client.viewer, &mut client.set).1, 1);
}

#[test]
fn last_words_carry_from_where_they_were_said_and_not_from_the_new_life() {
    for (radius_mm, heard) in [(38_999, 0), (39_000, 1)] {
        let (mut stage, mut client) = scene();
        let cry = Emitted { radius_mm: Some(radius_mm), ..stage.emission(MONSTER, 10, None) };
        stage.view.hear(ObjectId(MONSTER), cry, false);
        respawn(&mut stage);
        stage.put(AVATAR, east(39));
        stage.step([&mut client]);
        assert_eq!(client.heard.len(), heard);
    }
}

#[test]
fn a_viewer_that_held_the_earlier_life_has_not_come_with_the_new_one() {
    for (radius_mm, heard) in [(2999, 0), (3000, 1)] {
        let (mut stage, mut client) = scene();
        respawn(&mut stage);
        let cry = Emitted { radius_mm: Some(radius_mm), ..stage.emission(MONSTER, 10, None) };
        stage.view.hear(ObjectId(MONSTER), cry, false);
        [MONSTER, AVATAR].into_iter().for_each(|id| stage.put(id, east(43)));
        stage.step([&mut client]);
        assert_eq!(client.heard.len(), heard);
    }
}

#[test]
fn a_viewer_that_has_missed_frames_is_a_latecomer_to_the_new_life_but_not_to_the_old() {
    let (mut stage, mut client) = scene();
    let cry = |stage: &mut Stage, stamp: u8| {
        let event = stage.emission(MONSTER, stamp.into(), None);
        stage.view.hear(ObjectId(MONSTER), Emitted { payload: [stamp][..].into(), ..event }, false);
    };
    cry(&mut stage, 10);
    respawn(&mut stage);
    cry(&mut stage, 11);
    (0..15).for_each(|_| stage.step([]));
    stage.step([&mut client]);
    assert_eq!(Vec::from_iter(client.heard.iter().map(|(_, payload)| payload[0])), [10]);
}

#[test]
fn an_event_from_beyond_the_mirrors_reach_does_not_carry_from_where_its_object_was_last_mirrored() {
    let (mut stage, mut client) = scene();
    let (id, mut cry) = (ObjectId(MONSTER), stage.emission(MONSTER, 10, Some(30_000)));
    (cry.pose.place, cry.origin.version) = (east(-20), Version(3));
    let news =
        |version, pose| Observation { version: Version(version), pose, ..Observation::of(None) };
    stage.put(AVATAR, east(80));
    stage.step([&mut client]);
    stage.remove(MONSTER);
    assert!(stage.view.remove_again(id, news(3, Some(cry.pose)), Stamp(10)));
    stage.view.hear(id, cry, true);
    assert!(stage.view.remove_again(id, news(4, None), Stamp(10)));
    stage.put(AVATAR, east(20));
    stage.step([&mut client]);
    assert_eq!(client.heard.len(), 0);
}
