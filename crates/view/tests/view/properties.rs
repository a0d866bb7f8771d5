//! A viewer is sent only the properties that it lacks. The stage checks that it ends up with all.

use meridian_protocol::frame::Set;
use meridian_world::Object;

use crate::stage::{AVATAR, Client, Stage, east};

const DOOR: u64 = 2;

fn set(object: &mut Object, number: u8, value: &[u8]) {
    object.data.edit_extras(|it| it.properties.apply(&[(number, value)].into_iter().collect()));
}

/// A door with 1 kB of properties, and a client that holds it.
fn scene() -> (Stage, Client) {
    let mut stage = Stage::new();
    stage.put(AVATAR, east(0));
    stage.edit(DOOR, |door| (1..=32).for_each(|number| set(door, number, &[number; 32])));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    stage.step([&mut client]);
    assert!(client.written.bytes > 1024);
    (stage, client)
}

#[test]
fn a_flag_costs_nine_bytes_in_a_frame_of_six() {
    let (mut stage, mut client) = scene();
    for flag in 0..100 {
        stage.edit(DOOR, |door| set(door, 0, &[flag % 2]));
        stage.step([&mut client]);
        assert_eq!(client.written.bytes, 6 + 9);
    }
}

#[test]
fn a_viewer_that_has_skipped_steps_gets_each_property_that_changed_in_them() {
    let (mut stage, mut client) = scene();
    for (number, value) in [(0, &[1][..]), (5, &[]), (0, &[2])] {
        stage.edit(DOOR, |door| set(door, number, value));
        stage.step([]);
    }
    stage.step([&mut client]);
    assert_eq!(client.written.bytes, 6 + 9 + 2);
}

#[test]
fn new_bytes_are_not_lost_behind_a_later_property() {
    let (mut stage, mut client) = scene();
    stage.edit(DOOR, |door| door.data.set_bytes(b"oak"[..].into()));
    stage.step([]);
    stage.edit(DOOR, |door| set(door, 0, &[1]));
    stage.step([&mut client]);
    stage.assert_exact(&client);
    stage.edit(DOOR, |door| set(door, 0, &[0]));
    stage.step([&mut client]);
    assert_eq!(client.written.bytes, 6 + 9);
}
