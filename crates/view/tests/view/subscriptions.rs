//! A subscriber's set is all that is in its area, and nothing of it is rationed.

use meridian_protocol::frame::Set;
use meridian_world::{Area, Layer, Place};

use crate::stage::{AVATAR, Client, Stage, east};

pub fn subscribe(stage: &mut Stage, [from, to]: [i32; 2]) {
    let area = Some(Area { min: [east(from).x, 0], max: [east(to).x, 600_000] });
    stage.edit(AVATAR, |it| it.data.edit_extras(|it| (it.layer, it.area) = (Layer::CAMERA, area)));
}

fn connect(stage: &mut Stage) -> Client {
    let mut client = stage.connect(AVATAR, 0, Set::default());
    stage.step([&mut client]);
    client
}

#[test]
fn it_has_every_size_and_layer_but_no_other_camera() {
    let mut stage = Stage::new();
    subscribe(&mut stage, [100, 200]);
    let beyond = Place { x: east(200).x + 1, ..east(0) };
    let things = [
        (2, east(100), 1, Layer::PUBLIC),
        (3, Place { z: 4_000_000, ..east(200) }, 1, Layer(7)),
        (4, beyond, 500_000, Layer::PUBLIC),
        (5, east(150), 1000, Layer::CAMERA),
    ];
    for (id, place, size_mm, layer) in things {
        stage.edit(id, |it| {
            (it.pose.place, it.pose.size_mm) = (place, size_mm);
            it.data.edit_extras(|extras| extras.layer = layer);
        });
    }
    let mut client = connect(&mut stage);
    assert_eq!(client.ids(), [AVATAR, 2, 3]);
    stage.put(6, east(120));
    stage.remove(2);
    stage.step([&mut client]);
    assert_eq!(client.ids(), [AVATAR, 3, 6]);
    subscribe(&mut stage, [130, 210]);
    stage.step([&mut client]);
    assert_eq!(client.ids(), [AVATAR, 3, 4]);
}

#[test]
fn no_crowd_and_no_budget_slows_it() {
    let mut stage = Stage::new();
    subscribe(&mut stage, [0, 200]);
    let mut client = connect(&mut stage);
    client.viewer.set_budget(1000);
    for round in 0..60 {
        (2..2000).for_each(|id| stage.put(id, east(round)));
        stage.step([&mut client]);
        assert_eq!(client.written.enters + client.written.updates, 1998);
    }
    assert!(!client.viewer.is_throttled());
}
