//! A set that one view hands to the next, whose mirror may be behind or ahead.

use meridian_feed::Scene;
use meridian_protocol::frame::Set;
use meridian_world::{ObjectId, Place};

use crate::stage::{AVATAR, Client, Stage, east};

const THING: u64 = 2;

type Change = fn(&mut Stage);

/// Two mirrors that agree, and a client that holds an avatar and a thing from the first.
fn scene() -> (Stage, Stage, Client) {
    let mut old = Stage::new();
    let mut new = old.twin();
    for stage in [&mut old, &mut new] {
        stage.put(AVATAR, east(0));
        put(stage, east(5));
    }
    let mut client = old.connect(AVATAR, 0, Set::default());
    old.step([&mut client]);
    (old, new, client)
}

fn put(stage: &mut Stage, place: Place) {
    stage.tick_clock();
    stage.put(THING, place);
}

fn rewrite(stage: &mut Stage) {
    stage.tick_clock();
    stage.edit(THING, |thing| thing.data = b"new"[..].into());
}

fn delete(stage: &mut Stage) {
    stage.tick_clock();
    stage.remove(THING);
}

fn hand_over(old: &Stage, new: &mut Stage, client: &mut Client) {
    let held = old.export(client);
    new.open(client, &held);
    new.step([client]);
}

#[test]
fn a_set_that_is_up_to_date_is_not_sent_again() {
    let (mut old, mut new, mut client) = scene();
    put(&mut old, east(6));
    put(&mut new, east(6));
    old.step([&mut client]);
    hand_over(&old, &mut new, &mut client);
    new.assert_exact(&client);
    assert!(client.written.bytes <= 10 && client.viewer.has_arrived(), "{:?}", client.written);
}

#[test]
fn what_the_last_view_had_yet_to_send_comes_from_the_next() {
    for change in [rewrite, |stage: &mut Stage| put(stage, east(6))] {
        let (mut old, mut new, mut client) = scene();
        change(&mut old);
        change(&mut new);
        hand_over(&old, &mut new, &mut client);
        new.assert_exact(&client);
    }
}

#[test]
fn so_does_what_the_last_view_had_put_off_for_the_sake_of_the_budget() {
    let (mut old, mut new, mut client) = scene();
    client.viewer.set_budget(2_000);
    for round in 0..20 {
        for stage in [&mut old, &mut new] {
            (3..600).for_each(|id| stage.edit(id, |it| it.data = [round / 9; 8][..].into()));
        }
        old.step([&mut client]);
    }
    assert!(client.viewer.is_throttled());
    hand_over(&old, &mut new, &mut client);
    new.assert_exact(&client);
}

/// Both mirrors, with so many things that their states are shared, and two clients that hold all of those.
fn crowded_scene() -> (Stage, Stage, [Client; 2]) {
    let (mut old, mut new, first) = scene();
    for stage in [&mut old, &mut new] {
        (3..3_000).for_each(|id| stage.put(id, east(5)));
    }
    let mut clients = [first, old.connect(4, 0, Set::default())];
    old.step(&mut clients);
    (old, new, clients)
}

#[test]
fn a_state_that_was_encoded_for_one_arrival_is_not_sent_to_the_next_once_it_has_changed() {
    let changes: [Change; 4] = [
        |stage| put(stage, east(7)),
        rewrite,
        |stage| [delete, rewrite].into_iter().for_each(|change| change(stage)),
        |stage| {
            // Its key is freed, and given out again.
            delete(stage);
            (0..300).for_each(|_| stage.step([]));
            put(stage, east(7));
        },
    ];
    for change in changes {
        let (mut old, mut new, [mut first, mut second]) = crowded_scene();
        [&mut old, &mut new].into_iter().for_each(|stage| put(stage, east(6)));
        hand_over(&old, &mut new, &mut first);
        new.assert_exact(&first);
        change(&mut new);
        hand_over(&old, &mut new, &mut second);
        new.assert_exact(&second);
    }
}

#[test]
fn a_set_that_is_still_in_view_is_rebound_with_a_few_bytes_for_each_object_that_has_not_changed() {
    let (old, mut new, [mut client, _]) = crowded_scene();
    hand_over(&old, &mut new, &mut client);
    assert!(
        client.viewer.has_arrived() && client.written.bytes < 4 * 3_000,
        "{:?}",
        client.written
    );
}

#[test]
fn a_mirror_that_is_ahead_brings_the_set_up_to_date_at_once() {
    let changes: [Change; 4] =
        [rewrite, delete, |stage| put(stage, east(6)), |stage| put(stage, east(200))];
    for change in changes {
        let (old, mut new, mut client) = scene();
        change(&mut new);
        hand_over(&old, &mut new, &mut client);
        new.assert_exact(&client);
        assert_eq!(new.missing(), []);
    }
}

#[test]
fn a_mirror_that_is_behind_neither_takes_an_object_back_nor_drops_it() {
    let (mut old, mut new, mut client) = scene();
    [200, 7].into_iter().for_each(|metres| put(&mut old, east(metres)));
    old.step([&mut client]);
    hand_over(&old, &mut new, &mut client);
    for metres in [200, 7] {
        assert_eq!(client.set.get(ObjectId(THING)), Some(&old.live[&THING].1));
        assert!(!client.viewer.has_arrived());
        put(&mut new, east(metres));
        new.step([&mut client]);
    }
    assert!(client.viewer.has_arrived());
}

#[test]
fn what_the_last_view_saw_deleted_is_dropped_at_once_and_a_mirror_that_is_behind_keeps_it_out() {
    let (mut old, mut new, mut client) = scene();
    delete(&mut old);
    hand_over(&old, &mut new, &mut client);
    assert_eq!(client.left, [THING]);
    new.step([&mut client]);
    assert_eq!(client.ids(), [AVATAR]);
}

/// The client also holds object 3, of which the new mirror has not heard.
fn scene_with_a_stranger() -> (Stage, Stage, Client) {
    let (mut old, new, mut client) = scene();
    old.tick_clock();
    old.put(3, east(5));
    old.step([&mut client]);
    (old, new, client)
}

#[test]
fn after_a_teleport_the_last_views_word_is_enough_to_drop_what_the_mirror_lacks() {
    let (mut old, mut new, mut client) = scene_with_a_stranger();
    [&mut old, &mut new].into_iter().for_each(|stage| stage.put(AVATAR, east(400)));
    hand_over(&old, &mut new, &mut client);
    assert_eq!((client.ids(), new.missing()), (vec![AVATAR], vec![]));
}

#[test]
fn what_the_mirror_lacks_stays_until_a_read_finds_it_deleted_or_out_of_sight() {
    let fates: [(Change, bool); 3] = [
        (|stage| stage.remove(3), false),
        (|stage| stage.put(3, east(200)), false),
        (|stage| stage.put(3, east(6)), true),
    ];
    for (fate, stays) in fates {
        let (mut old, mut new, mut client) = scene_with_a_stranger();
        hand_over(&old, &mut new, &mut client);
        fate(&mut old);
        for _ in 0..1_000 {
            assert_eq!((client.ids().len(), new.missing()), (3, vec![ObjectId(3)]));
            new.step([&mut client]);
        }
        new.view.handle_reading(ObjectId(3), old.reading(ObjectId(3), new.view.steps()));
        new.step([&mut client]);
        assert_eq!(client.ids().contains(&3), stays);
    }
}

#[test]
fn a_read_that_began_before_the_view_did_is_no_evidence() {
    let (old, mut new, mut client) = scene_with_a_stranger();
    new.step([]);
    new.view.handle_reading(ObjectId(3), new.reading(ObjectId(3), new.view.steps()));
    hand_over(&old, &mut new, &mut client);
    assert_eq!(client.ids(), [AVATAR, THING, 3]);
}

#[test]
fn an_object_that_a_read_found_deleted_does_not_come_back_with_an_older_version() {
    let (mut old, mut new, mut client) = scene_with_a_stranger();
    hand_over(&old, &mut new, &mut client);
    old.tick_clock();
    old.remove(3);
    new.view.handle_reading(ObjectId(3), old.reading(ObjectId(3), new.view.steps()));
    new.step([&mut client]);
    new.tick_clock();
    new.put(3, east(5));
    new.step([&mut client]);
    assert_eq!(client.ids(), [AVATAR, THING]);
}

#[test]
fn nor_does_one_that_was_deleted_and_made_again_out_of_sight() {
    for is_found_by_a_read in [true, false] {
        let (mut old, mut new, mut client) = scene_with_a_stranger();
        if is_found_by_a_read {
            hand_over(&old, &mut new, &mut client);
        }
        old.tick_clock();
        old.remove(3);
        old.tick_clock();
        old.put(3, east(200));
        if is_found_by_a_read {
            new.view.handle_reading(ObjectId(3), old.reading(ObjectId(3), new.view.steps()));
            new.step([&mut client]);
        } else {
            hand_over(&old, &mut new, &mut client);
        }
        new.tick_clock();
        new.put(3, east(5));
        (0..10).for_each(|_| new.step([&mut client]));
        assert_eq!(client.ids(), [AVATAR, THING]);
    }
}

#[test]
fn what_one_view_could_not_account_for_is_handed_on_with_its_evidence() {
    let (mut old, mut new, mut client) = scene_with_a_stranger();
    hand_over(&old, &mut new, &mut client);
    old.remove(3);
    hand_over(&new, &mut old, &mut client);
    assert_eq!((client.left, old.missing()), (vec![3], vec![]));
}

#[test]
fn an_orphan_does_not_come_back_after_a_deletion_in_the_very_entry_that_last_told_of_it() {
    let (mut old, mut new, mut client) = scene();
    [&mut old, &mut new].into_iter().for_each(|stage| put(stage, east(6)));
    // The same entry goes on to delete it and make it again far away. That is out of reach of
    // the interest that the new mirror's page was made for, but not of the one that it has now.
    old.remove(THING);
    old.put(THING, east(200));
    new.view.orphan(new.live[&THING].0);
    old.step([&mut client]);
    assert_eq!(client.left, [THING]);
    hand_over(&old, &mut new, &mut client);
    assert_eq!(client.ids(), [AVATAR]);
}
