//! A second login as the same avatar.

use std::time::Duration;

use meridian_access::{Grant, Role};
use meridian_client::CloseReason;
use meridian_world::{Area, Change, Edit, Layer, ObjectId, Patch};

use super::script::on_layer;
use crate::town::{Town, pose};

const CAMERA: ObjectId = ObjectId(300);

fn subscribe(town: &mut Town) -> usize {
    let guest = town.invite(Grant { avatar: Some(CAMERA), ..Grant::new("map", Role::Service) });
    let mut camera = on_layer(Layer::CAMERA);
    camera.edit_extras(|it| it.area = Some(Area { min: [0; 2], max: [99_999; 2] }));
    town.submit(guest, CAMERA, Edit::Login(pose(50, 50, 1), camera));
    guest
}

/// Its changes are to a cart, so no answer to them says anything of its camera.
#[test]
fn a_busy_subscriber_stops_writing_and_is_closed_as_soon_as_its_view_sees_its_successor() {
    for steps_before in (50..150).step_by(17) {
        let mut town = Town::quiet();
        let old = subscribe(&mut town);
        let write_and_step = |town: &mut Town| {
            let edit = Edit::Update(Patch::default());
            _ = town.guests[old].session.submit(Change { id: ObjectId(3), edit, expected: None });
            town.step();
        };
        (0..steps_before).for_each(|_| write_and_step(&mut town));
        let new = subscribe(&mut town);
        while town.answers(new).is_empty() {
            write_and_step(&mut town);
        }
        let succeeded_at = town.now;
        while town.farewells.is_empty() {
            write_and_step(&mut town);
        }
        let open_for = town.now - succeeded_at;
        assert!(open_for <= Duration::from_millis(400), "it stayed open for {open_for:?}");
        let close = town.farewells[0].last_notice().unwrap().close.unwrap();
        assert_eq!(close.reason(), CloseReason::Superseded);

        // It was told of every change that it made.
        let mut answers = town.answers(old);
        for notice in town.farewells[0].notices() {
            answers.extend(notice.answers().map(|it| it.unwrap().1));
        }
        town.guests[old].session.stop();
        town.run(50);
        let cart =
            town.hosts.iter().flat_map(|it| it.owned_regions()).find_map(|region| {
                region.owned().find(|it| it.id == ObjectId(3)).map(|it| it.version)
            });
        assert_eq!(cart, answers.pop().unwrap().ok());
        assert_eq!(town.guests[new].session.end(), None);
    }
}
