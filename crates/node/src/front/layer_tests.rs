//! Players who try to see a layer by an avatar that is out of date, or that another login has left.

use meridian_access::{Grant, Role};
use meridian_protocol::wire::close::Reason;
use meridian_world::{
    Access, Area, Data, Edit, ExtrasPatch, Layer, ObjectId, Patch, Refusal, RegionId, ServerId,
    timing,
};

use super::script::{SERVICE, create_on, grant_of, on_layer};
use crate::town::{Town, pose};

const EVE: ObjectId = ObjectId(500);
const SECRET: ObjectId = ObjectId(50);
const ROOM: Layer = Layer(7);

fn with_the_room() -> Grant {
    Grant { layers: vec![ROOM].into(), ..grant_of(EVE) }
}

fn sees(town: &Town, guest: usize, id: ObjectId) -> bool {
    town.guests[guest].session.set().get(id).is_some()
}

fn hide() -> Edit {
    Edit::Update(ExtrasPatch { layer: Some(ROOM), ..ExtrasPatch::default() }.into())
}

fn set_access(town: &mut Town, access: Access) {
    let patch = Patch::from(ExtrasPatch { access: Some(access), ..ExtrasPatch::default() });
    town.submit(SERVICE, EVE, Edit::Update(patch));
}

fn leave(town: &mut Town, guest: usize) {
    town.hang_up(guest);
    town.guests[guest].is_asleep = true;
}

/// A town with a secret, and with an avatar that has been logged in by `grant` and then left standing.
fn town_with_an_avatar(grant: Grant, data: Data) -> Town {
    let mut town = Town::quiet();
    town.submit(SERVICE, SECRET, Edit::Create(pose(90, 90, 500), on_layer(ROOM)));
    let guest = town.invite(grant);
    town.submit(guest, EVE, Edit::Login(pose(90, 90, 1800), data));
    town.submit(guest, ObjectId(EVE.0 + 1), Edit::Create(pose(90, 90, 500), Data::default()));
    town.run(30);
    assert!(sees(&town, guest, EVE));
    leave(&mut town, guest);
    town
}

#[test]
fn a_token_without_a_layer_neither_sees_nor_uses_what_an_earlier_login_has_left_on_the_avatar() {
    let mut town = town_with_an_avatar(with_the_room(), Data::default());
    let spy = town.invite(grant_of(EVE));
    town.guests[spy].session.read(SECRET).unwrap();
    town.submit(spy, ObjectId(EVE.0 + 1), hide());
    town.run(50);
    assert!(!sees(&town, spy, SECRET));
    assert_eq!(town.answers(spy), [Err(Refusal::Forbidden)]);
}

#[test]
fn nor_does_it_in_the_moment_before_its_own_login_is_made() {
    let mut town = town_with_an_avatar(with_the_room(), Data::default());
    let spy = town.invite(grant_of(EVE));
    town.submit(spy, EVE, Edit::Login(pose(90, 90, 1800), Data::default()));
    for _ in 0..50 {
        town.step();
        assert!(!sees(&town, spy, SECRET));
    }
    assert!(sees(&town, spy, EVE));
}

#[test]
fn a_token_without_a_camera_does_not_watch_from_one() {
    let camera = Grant { camera: true, ..grant_of(EVE) };
    let mut town = town_with_an_avatar(camera, on_layer(Layer::CAMERA));
    let spy = town.invite(grant_of(EVE));
    town.run(50);
    assert!(!sees(&town, spy, EVE));
}

#[test]
fn nor_does_a_token_with_a_camera_watch_from_a_services_subscriber() {
    let mut town = Town::quiet();
    town.submit(SERVICE, SECRET, Edit::Create(pose(90, 90, 500), on_layer(ROOM)));
    let map = town.invite(Grant { avatar: Some(EVE), ..Grant::new("map", Role::Service) });
    let mut camera = on_layer(Layer::CAMERA);
    camera.edit_extras(|it| it.area = Some(Area { min: [0; 2], max: [99_999; 2] }));
    town.submit(map, EVE, Edit::Login(pose(50, 50, 1), camera));
    town.run(30);
    assert!(sees(&town, map, SECRET));
    leave(&mut town, map);
    let spy = town.invite(Grant { camera: true, ..grant_of(EVE) });
    town.run(50);
    assert!(!sees(&town, spy, SECRET));
}

#[test]
fn a_layer_that_a_service_has_granted_is_seen_and_outlasts_a_reconnection() {
    let mut town = town_with_an_avatar(grant_of(EVE), Data::default());
    let guest = town.invite(grant_of(EVE));
    town.submit(guest, EVE, Edit::Login(pose(90, 90, 1800), Data::default()));
    town.run(10);
    set_access(&mut town, Access::Grant(ROOM));
    town.run(10);
    assert!(sees(&town, guest, SECRET));
    town.hang_up(guest);
    town.submit(SERVICE, ObjectId(51), Edit::Create(pose(90, 90, 500), on_layer(ROOM)));
    town.run(50);
    assert!(sees(&town, guest, ObjectId(51)));
}

/// A place just outside the first server's region 0, in a region of the second's.
fn over_the_border(town: &Town) -> [u64; 2] {
    let owners = Vec::from_iter(town.fronts[0].owners().map(|(_, owner)| owner));
    assert_eq!(owners[0], ServerId(0));
    if owners[1] == owners[0] { [90, 105] } else { [105, 90] }
}

/// The next id whose home is region 0.
fn at_home(town: &Town, first: u64) -> ObjectId {
    let land = town.guests[SERVICE].session.world().unwrap().land;
    (first..).map(ObjectId).find(|&id| land.home_of(id) == RegionId(0)).unwrap()
}

/// The avatar stands just over the border, in a region of the second server's. Everyone is connected to
/// the first, which can't tell whether the layer is revoked while the two are apart.
#[test]
fn a_layer_is_neither_seen_nor_used_while_nothing_is_heard_from_the_avatars_region() {
    let mut town = Town::quiet();
    let [x_m, y_m] = over_the_border(&town);
    let guest = town.invite(with_the_room());
    town.submit(guest, EVE, Edit::Login(pose(x_m, y_m, 1800), Data::default()));
    town.run(20);
    let [cup, secret] = [EVE.0 + 1, SECRET.0].map(|first| at_home(&town, first));
    town.submit(guest, cup, Edit::Create(pose(90, 90, 1500), Data::default()));
    town.run(20);
    leave(&mut town, guest);

    town.step_apart(100);
    town.submit(SERVICE, secret, Edit::Create(pose(90, 90, 1500), on_layer(ROOM)));
    let again = town.invite(with_the_room());
    town.submit(again, cup, hide());
    town.step_apart(250);
    assert!(!sees(&town, again, secret));
    assert_eq!(town.answers(again), [Err(Refusal::Unavailable)]);
    town.run(150);
    assert!(sees(&town, again, secret));
}

/// What a server hears as it wakes may have waited through the pause, whenever in a tick that began.
#[test]
fn nor_is_it_seen_just_after_the_views_server_was_paused() {
    for steps_before in 30..35 {
        let mut town = Town::quiet();
        let (guest, [x_m, y_m]) = (town.invite(with_the_room()), over_the_border(&town));
        town.submit(guest, EVE, Edit::Login(pose(90, 90, 1800), Data::default()));
        town.run(20);
        // So short a walk leaves its view on the first server.
        town.submit(guest, EVE, super::script::move_to(pose(x_m, y_m, 1).place));
        town.run(steps_before);
        let secret = at_home(&town, SECRET.0);
        town.now = town.now + 7 * timing::HEARTBEAT;
        town.submit(SERVICE, secret, Edit::Create(pose(90, 90, 1500), on_layer(ROOM)));
        town.step();
        town.step_apart(25);
        assert!(!sees(&town, guest, secret));
        town.run(150);
        assert!(sees(&town, guest, secret));
    }
}

#[test]
fn a_session_that_is_taken_over_sees_nothing_by_the_new_login_and_ends_however_busy_it_keeps() {
    let mut town = town_with_an_avatar(grant_of(EVE), Data::default());
    let thief = town.invite(grant_of(EVE));
    town.submit(thief, EVE, Edit::Login(pose(90, 90, 1800), Data::default()));
    town.run(100);
    let owner = town.invite(with_the_room());
    town.submit(owner, EVE, Edit::Login(pose(90, 90, 1800), Data::default()));
    for _ in 0..110 {
        _ = town.guests[thief].session.read(EVE);
        town.step();
        assert!(!sees(&town, thief, SECRET));
    }
    assert!(sees(&town, owner, SECRET));
    let mut closes = town.farewells.iter().filter_map(|pipe| pipe.last_notice()?.close);
    assert!(closes.any(|close| close.reason() == Reason::Superseded));
}

#[test]
fn a_token_without_a_layer_hangs_nothing_new_on_an_object_that_is_hidden_there() {
    let [chest, coin] = [1, 2].map(|it| ObjectId(EVE.0 + it));
    let mut town = town_with_an_avatar(with_the_room(), Data::default());
    town.submit(SERVICE, chest, hide());
    town.run(10);
    let spy = town.invite(grant_of(EVE));
    town.submit(spy, coin, create_on(chest));
    town.run(50);
    assert_eq!(town.answers(spy), [Err(Refusal::Forbidden)]);
}

#[test]
fn a_layer_that_has_been_granted_is_not_forbidden_across_a_border_while_the_feed_is_late() {
    for is_granted in [true, false] {
        let (mut town, cup) = (Town::quiet(), ObjectId(EVE.0 + 1));
        let guest = town.invite(grant_of(EVE));
        town.submit(guest, EVE, Edit::Login(pose(50, 50, 1800), Data::default()));
        town.submit(guest, cup, Edit::Create(pose(150, 150, 500), Data::default()));
        town.run(50);
        town.are_feeds_late = true;
        if is_granted {
            set_access(&mut town, Access::Grant(ROOM));
        }
        town.run(6);
        let hide = ExtrasPatch { layer: Some(ROOM), ..ExtrasPatch::default() };
        town.submit(guest, cup, Edit::Update(hide.into()));
        town.run(10);
        town.are_feeds_late = false;
        town.run(30);
        let refusal = town.answers(guest)[2].err();
        assert_eq!(refusal, (!is_granted).then_some(Refusal::Forbidden));
    }
}
