//! A second login as the same avatar.

use std::time::Duration;

use meridian_access::{Grant, Role};
use meridian_client::CloseReason;
use meridian_world::{Area, Change, Data, Edit, Layer, ObjectId, Patch, Version};

use super::script::{SERVICE, grant_of, on_layer};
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

#[test]
fn a_superseded_session_that_never_read_its_welcome_changes_nothing_when_it_returns() {
    let (mut town, ada, cup) = (Town::quiet(), ObjectId(200), ObjectId(201));
    let login = Edit::Login(pose(90, 90, 1800), Data::default());
    let old = town.invite(grant_of(ada));
    town.submit(old, ada, login.clone());
    while town.guests[old].lines.values().all(|line| line.requests.is_empty()) {
        town.step();
    }
    town.guests[old].is_asleep = true;
    town.run(25);
    town.hang_up(old);
    let new = town.invite(grant_of(ada));
    town.submit(new, ada, login);
    town.run(200);
    assert_eq!(town.answers(new), [Ok(Version(2))]);

    let create = Edit::Create(pose(90, 90, 100), Data::default());
    town.submit(old, cup, create.clone());
    town.guests[old].is_asleep = false;
    for _ in 0..100 {
        town.guests[old].session.handle_timeout(town.now);
        town.step();
    }
    let mut closes = town.farewells.iter().filter_map(|it| it.last_notice()?.close);
    assert!(closes.any(|it| it.reason() == CloseReason::Superseded));
    town.submit(SERVICE, cup, create);
    town.run(25);
    assert_eq!(town.answers(SERVICE).pop(), Some(Ok(Version(1))));
}

#[test]
fn a_boarding_that_is_resent_after_a_takeover_does_not_wait_for_a_view() {
    let (ada, bus, town) = (ObjectId(200), ObjectId(50), &mut Town::quiet());
    town.submit(SERVICE, bus, Edit::Create(pose(10, 10, 5000), Data::default()));
    let [old, new] = [(); 2].map(|()| town.invite(grant_of(ada)));
    let login = || Edit::Login(pose(11, 10, 1800), Data::default());
    town.guests[new].is_asleep = true;
    town.submit(old, ada, login());
    town.run(50);
    town.answers(old);
    town.hang_up(old);
    (town.guests[old].is_asleep, town.guests[new].is_asleep) = (true, false);
    town.submit(new, ada, login());
    town.run(25);
    town.guests[old].is_asleep = false;
    town.submit(old, ada, Edit::Update(Patch::attach(bus)));
    let woke_at = town.now;
    town.farewells.clear();
    while town.guests[old].session.end().is_none() {
        town.guests[old].session.handle_timeout(town.now);
        town.step();
        let closes = town.farewells.iter().filter_map(|it| it.last_notice()?.close);
        if closes.into_iter().any(|it| it.reason() == CloseReason::Superseded) {
            break;
        }
        assert!(town.now - woke_at < Duration::from_millis(800), "it has yet to be told");
    }
}
