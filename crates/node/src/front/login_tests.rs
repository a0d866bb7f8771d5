//! Legal requests around a login, which must not be refused.

use meridian_access::{Grant, Role};
use meridian_client::CloseReason;
use meridian_world::{Data, Edit, Layer, ObjectId, Patch, Refusal, ServerId, Version};

use super::script::{create_on, grant_of, on_layer};
use crate::town::{Town, pose};

#[test]
fn children_wait_for_a_private_parent_that_was_sent_with_the_login() {
    // The ids decide which regions are asked, and so who wins the race.
    for first in (200..300).step_by(10) {
        let mut town = Town::quiet();
        let [avatar, desk, drawer, pen] = [0, 1, 2, 3].map(|it| ObjectId(first + it));
        let guest = town.invite(Grant { layers: vec![Layer(7)].into(), ..grant_of(avatar) });
        town.submit(guest, avatar, Edit::Login(pose(190, 190, 1800), Data::default()));
        town.submit(guest, desk, Edit::Create(pose(191, 190, 1000), on_layer(Layer(7))));
        town.submit(guest, drawer, create_on(desk));
        town.submit(guest, pen, create_on(drawer));
        // The login's view is a little slow to open.
        town.step_apart(10);
        town.run(50);
        let answers = town.answers(guest);
        assert!(answers.len() == 4 && answers.iter().all(Result::is_ok), "{answers:?}");
    }
}

#[test]
fn a_child_waits_for_the_parent_that_was_sent_just_before_it_and_not_for_the_one_that_it_replaces()
{
    for first in (200..300).step_by(10) {
        let mut town = Town::quiet();
        let [avatar, desk, drawer] = [0, 1, 2].map(|it| ObjectId(first + it));
        let guest = town.invite(grant_of(avatar));
        let desk_at = |x_m| Edit::Create(pose(x_m, 190, 1000), Data::default());
        town.submit(guest, avatar, Edit::Login(pose(190, 190, 1800), Data::default()));
        town.submit(guest, desk, desk_at(191));
        town.run(30);
        town.submit(guest, desk, Edit::Delete);
        town.submit(guest, desk, desk_at(10));
        town.submit(guest, drawer, create_on(desk));
        town.run(50);
        let answers = town.answers(guest);
        assert!(answers.len() == 5 && answers.iter().all(Result::is_ok), "{answers:?}");
        let drawer = town.guests[guest].session.set().get(drawer);
        assert!(drawer.is_none_or(|it| it.data.parent() == Some(desk)), "{drawer:?}");
    }
}

/// The client tries again once a second, so its region comes back at each point of that second.
#[test]
fn a_login_that_is_retried_through_a_long_outage_succeeds_when_its_region_returns() {
    for outage_steps in [800, 812, 825, 837] {
        let mut town = Town::quiet();
        let land = town.guests[0].session.world().unwrap().land;
        let owners = Vec::from_iter(town.fronts[0].owners().map(|(_, owner)| owner));
        let is_far = |id: &ObjectId| owners[land.home_of(*id).index()] == ServerId(1);
        let avatar = (200..).map(ObjectId).find(is_far).unwrap();
        town.step_apart(100);
        let guest = town.invite(grant_of(avatar));
        let mut answer = Some(Err(Refusal::Unavailable));
        for step in 0..outage_steps + 400 {
            if step % 50 == 0 && answer.take_if(|it| *it == Err(Refusal::Unavailable)).is_some() {
                town.submit(guest, avatar, Edit::Login(pose(10, 10, 1800), Data::default()));
            }
            if step < outage_steps {
                town.step_apart(1)
            } else {
                town.step()
            }
            answer = town.answers(guest).pop().or(answer);
            let ends = town.farewells.iter().filter_map(|pipe| pipe.last_notice()?.close);
            assert_eq!(ends.map(|close| close.message).next(), None, "at step {step}");
        }
        assert!(matches!(answer, Some(Ok(_))), "{answer:?}");
        assert!(town.guests[guest].session.set().get(avatar).is_some());
    }
}

#[test]
fn a_login_may_follow_a_refused_one_after_a_pause() {
    let (mut town, avatar) = (Town::quiet(), ObjectId(200));
    let guest = town.invite(grant_of(avatar));
    for size_mm in [1, 1800] {
        town.submit(guest, avatar, Edit::Login(pose(90, 90, size_mm), Data::default()));
        town.run(100);
    }
    assert_eq!(town.answers(guest), [Err(Refusal::OverLimit), Ok(Version(1))]);
    assert!(town.farewells.is_empty());
}

/// No lease will cover its changes to other objects, so only its end can settle them.
#[test]
fn a_session_that_no_region_knows_is_closed_though_its_view_keeps_following_another_sessions_avatar()
 {
    let (mut town, avatar) = (Town::quiet(), ObjectId(200));
    let grant = Grant { avatar: Some(avatar), ..Grant::new("actor", Role::Service) };
    let owner = town.invite(grant.clone());
    town.submit(owner, avatar, Edit::Login(pose(190, 190, 1800), Data::default()));
    town.run(50);
    town.invite(grant);
    for corner_m in [10, 190].repeat(3) {
        town.run(60);
        let place = Some(pose(corner_m, corner_m, 0).place);
        town.submit(owner, avatar, Edit::Update(Patch { place, ..Patch::default() }));
    }
    let end = town.farewells.iter().find_map(|pipe| pipe.last_notice()?.close);
    assert_eq!(end.map(|close| close.reason()), Some(CloseReason::AvatarGone));
}

#[test]
fn a_set_that_came_by_a_transfer_is_not_left_standing_if_the_avatar_is_not_the_sessions() {
    let mut town = Town::quiet();
    let avatar = ObjectId(200);
    let owner = town.invite(grant_of(avatar));
    town.submit(owner, avatar, Edit::Login(pose(190, 190, 1800), Data::default()));
    town.run(50);
    // No region knows this session, as is the case once its receipts have been forgotten.
    let guest = town.invite(grant_of(avatar));
    let is_transferred = (0..400).any(|_| {
        town.step();
        town.guests[guest].session.url() == Some("1")
    });
    assert!(is_transferred && town.guests[guest].session.set().get(avatar).is_some());
    town.run(150);
    let ends = town.farewells.iter().filter_map(|pipe| pipe.last_notice()?.close);
    assert_eq!(Vec::from_iter(ends.map(|close| close.reason())), [CloseReason::AvatarGone]);
}

#[test]
fn an_attachment_to_a_new_parent_is_not_refused_for_a_stopped_region_that_an_earlier_one_needed() {
    use meridian_world::Patch;

    use super::script::SERVICE;
    let mut town = Town::quiet();
    let land = town.guests[0].session.world().unwrap().land;
    let owners = Vec::from_iter(town.fronts[0].owners().map(|(_, owner)| owner));
    let with_home_on = |server| {
        let owners = &owners;
        (200..)
            .map(ObjectId)
            .filter(move |id| owners[land.home_of(*id).index()] == ServerId(server))
    };
    let places = [pose(10, 10, 500), pose(110, 10, 500), pose(10, 110, 500), pose(110, 110, 500)];
    let near =
        *places.iter().find(|it| owners[land.region_at(it.place).index()] == ServerId(0)).unwrap();
    let mut here = with_home_on(0);
    let ([cup, tray], lost) =
        ([(); 2].map(|()| here.next().unwrap()), with_home_on(1).next().unwrap());
    town.submit(SERVICE, cup, Edit::Create(near, Data::default()));
    town.run(30);
    town.answers(SERVICE);
    town.step_apart(100);
    town.submit(SERVICE, cup, Edit::Update(Patch::attach(lost)));
    town.step_apart(20);
    town.submit(SERVICE, tray, Edit::Create(near, Data::default()));
    town.submit(SERVICE, cup, Edit::Update(Patch::attach(tray)));
    town.step_apart(600);
    assert_eq!(town.answers(SERVICE), [Ok(Version(1)), Err(Refusal::Unavailable), Ok(Version(2))]);
}

#[test]
fn a_player_keeps_the_use_of_a_granted_layer_when_another_login_of_its_is_refused() {
    use meridian_world::{Access, ExtrasPatch, Patch};

    use super::script::SERVICE;
    // The session refuses the first of these itself, and the avatar's region refuses the second.
    let logins = [(1, Layer::PUBLIC, Refusal::OverLimit), (1800, Layer(8), Refusal::Forbidden)];
    for ((size_mm, layer, refusal), pause) in logins.into_iter().flat_map(|it| [(it, 0), (it, 20)])
    {
        let mut town = Town::quiet();
        let [avatar, desk, pen] = [200, 201, 202].map(ObjectId);
        let guest = town.invite(grant_of(avatar));
        town.submit(guest, avatar, Edit::Login(pose(190, 190, 1800), Data::default()));
        town.run(50);
        let extras = ExtrasPatch { access: Some(Access::Grant(Layer(7))), ..Default::default() };
        let grant = Patch { extras: extras.boxed(), ..Patch::default() };
        town.submit(SERVICE, avatar, Edit::Update(grant));
        // Its region doesn't have the avatar, and so goes by what the session says of the player's layers.
        town.submit(SERVICE, desk, Edit::Create(pose(10, 10, 1000), on_layer(Layer(7))));
        town.run(200);
        town.submit(guest, avatar, Edit::Login(pose(190, 190, size_mm), on_layer(layer)));
        town.run(pause);
        town.submit(guest, pen, create_on(desk));
        town.run(50);
        assert_eq!(town.answers(guest), [Ok(Version(1)), Err(refusal), Ok(Version(1))]);
    }
}

#[test]
fn a_change_that_follows_a_held_login_is_judged_by_the_layers_of_that_login() {
    for first in (200..300).step_by(10) {
        let mut town = Town::quiet();
        let [avatar, seat, desk] = [0, 1, 2].map(|it| ObjectId(first + it));
        let guest = town.invite(Grant { layers: vec![Layer(7)].into(), ..grant_of(avatar) });
        let login = |layer| Edit::Login(pose(190, 190, 1800), on_layer(layer));
        let hidden = || Edit::Create(pose(10, 10, 1000), on_layer(Layer(7)));
        let Edit::Create(offset, seated) = create_on(seat) else { unreachable!() };
        town.submit(guest, avatar, login(Layer(8)));
        // This waits until the avatar is known to be absent, and both later logins wait behind it.
        town.submit(guest, seat, hidden());
        town.submit(guest, avatar, Edit::Login(offset, seated));
        town.submit(guest, avatar, login(Layer::PUBLIC));
        town.submit(guest, desk, hidden());
        town.run(100);
        let answers = town.answers(guest);
        let accepted = answers.iter().filter(|it| it.is_ok()).count();
        assert_eq!((answers.len(), accepted), (5, 2), "{answers:?}");
        assert_eq!(answers.last(), Some(&Ok(Version(1))));
    }
}
