//! A client that has found a new server, whose view can't yet account for all that it holds.

use meridian_client::Event;
use meridian_world::{Data, Edit, ObjectId, Patch, Refusal, RegionId};

use super::script::{SERVICE, create_on, grant_of, move_to};
use crate::town::{Town, pose};

const AVATAR: ObjectId = ObjectId(200);

fn town_with_a_player() -> (Town, usize) {
    let mut town = Town::quiet();
    let player = town.invite(grant_of(AVATAR));
    town.submit(player, AVATAR, Edit::Login(pose(90, 90, 1800), Data::default()));
    (town, player)
}

/// The cart can't be named until there is news of the wheel that the client has on it.
#[test]
fn an_object_does_not_blink_when_it_is_hung_on_a_parent_that_is_being_held_back() {
    let [cart, wheel, cup] = [50, 51, 52].map(ObjectId);
    for delay_steps in 0..8 {
        let (mut town, player) = town_with_a_player();
        for id in [cart, cup] {
            town.submit(SERVICE, id, Edit::Create(pose(91, 90, 1000), Data::default()));
        }
        town.submit(SERVICE, wheel, create_on(cart));
        town.run(100);
        town.hang_up(player);
        town.guests[player].is_asleep = true;
        town.submit(SERVICE, wheel, Edit::Delete);
        town.run(20);
        town.guests[player].is_asleep = false;
        for step in 0..100 {
            if step == delay_steps {
                town.submit(SERVICE, cup, Edit::Update(Patch::attach(cart)));
            }
            town.step();
            assert!(town.guests[player].session.set().get(cup).is_some(), "at step {step}");
        }
        let set = town.guests[player].session.set();
        assert_eq!((set.get(cup).unwrap().data.parent(), set.get(wheel)), (Some(cart), None));
    }
}

#[test]
fn an_object_that_it_holds_is_not_refused_as_unseen_by_a_view_that_has_yet_to_hear_of_it() {
    let (mut town, player) = town_with_a_player();
    town.run(50);
    let owners = Vec::from_iter(town.fronts[0].owners().map(|(_, owner)| owner));
    let [x_m, y_m] = if owners[1] == owners[0] { [90, 105] } else { [105, 90] };
    town.submit(player, AVATAR, move_to(pose(x_m, y_m, 1).place));
    town.run(50);

    town.step_apart(50);
    let land = town.guests[player].session.world().unwrap().land;
    let cup = (50..).map(ObjectId).find(|&id| land.home_of(id) == RegionId(0)).unwrap();
    town.submit(SERVICE, cup, Edit::Create(pose(90, 90, 1500), Data::default()));
    town.step_apart(20);
    town.hang_up(player);
    town.step_apart(50);
    assert!(town.guests[player].session.set().get(cup).is_some());
    town.guests[player].session.read(cup).unwrap();
    town.step_apart(10);
    town.run(100);
    let mut events = std::iter::from_fn(|| town.guests[player].session.poll_event());
    let found = events.find_map(|event| match event {
        Event::Read { result, .. } => Some(result.map(|object| object.id)),
        _ => None,
    });
    assert_eq!(found, Some(Ok::<_, Refusal>(cup)));
}

#[test]
fn a_player_carries_on_however_many_objects_it_sees_and_though_one_is_attached() {
    for count in [41_000, 62_000] {
        let (mut town, player) = town_with_a_player();
        for id in (1000..1000 + count).map(ObjectId) {
            town.submit(SERVICE, id, Edit::Create(pose(90, 90, 1000), Data::default()));
        }
        town.submit(SERVICE, ObjectId(50), create_on(AVATAR));
        town.run(100);
        assert!(town.guests[player].session.set().len() > count as usize);
        town.hang_up(player);
        town.submit(SERVICE, ObjectId(51), create_on(AVATAR));
        town.run(100);
        assert!(town.farewells.is_empty());
        assert!(town.guests[player].session.set().get(ObjectId(51)).is_some());
    }
}

#[test]
fn a_viewer_whose_view_is_beyond_a_broken_link_between_fronts_is_sent_to_that_view() {
    let (mut town, player) = town_with_a_player();
    town.run(50);
    let far = pose(190, 190, 1000);
    town.submit(SERVICE, ObjectId(50), Edit::Create(far, Data::default()));
    town.submit(player, AVATAR, move_to(far.place));
    for _ in 0..150 {
        town.relayed.clear();
        town.step();
    }
    assert!(town.guests[player].session.set().get(ObjectId(50)).is_some());
}

#[test]
fn a_server_whose_host_is_stuck_sends_its_clients_away_and_takes_no_more() {
    let (mut town, player) = town_with_a_player();
    town.run(50);
    town.stuck_host = Some(0);
    town.run(150);
    assert_eq!(town.guests[player].session.url(), Some("1"));
    assert!(!town.fronts[0].is_open());
    town.stuck_host = None;
    town.run(300);
    assert!(town.fronts[0].is_ready());
}
