//! A session that outlives a restore of its directory.

use meridian_placement::Map;
use meridian_protocol::split_message;
use meridian_world::{Data, Edit, ObjectId, Patch};

use super::script::{SERVICE, grant_of, move_to};
use crate::town::{Town, pose};

const ADA: ObjectId = ObjectId(200);
const SIGN: ObjectId = ObjectId(50);
const PLAYER: usize = 1;

fn town_with_a_sign() -> Town {
    let mut town = Town::quiet();
    town.submit(SERVICE, SIGN, Edit::Create(pose(10, 10, 1000), Data::default()));
    town.invite(grant_of(ADA));
    town.submit(PLAYER, ADA, Edit::Login(pose(11, 10, 1800), Data::default()));
    town.run(50);
    town
}

fn paint(town: &mut Town, text: &[u8]) {
    town.submit(SERVICE, SIGN, Edit::Update(Patch { data: Some(text.into()), ..Patch::default() }));
    town.run(20);
}

/// After this the player's next Watch lists the present versions, and not those at which objects entered.
fn reconnect(town: &mut Town) {
    town.hang_up(PLAYER);
    town.guests[PLAYER].heard.clear();
    town.run(50);
}

fn change_map(town: &mut Town, change: fn(&mut Map)) {
    for front in &mut town.fronts {
        let mut map = Map::clone(&front.parts.map);
        change(&mut map);
        front.handle_map(town.now, map.into());
    }
    town.run(1);
}

#[test]
fn a_server_that_has_run_through_a_restore_of_its_directory_sends_only_the_difference() {
    let mut town = town_with_a_sign();
    paint(&mut town, &[7; 1000]);
    reconnect(&mut town);
    change_map(&mut town, |map| map.history.branch(8));
    for _ in 0..2 {
        reconnect(&mut town);
        assert!(town.guests[PLAYER].heard.iter().all(|(.., message)| message.len() < 1000));
    }
    paint(&mut town, b"later");
    assert_eq!(&town.guests[PLAYER].session.set().get(SIGN).unwrap().data[..], b"later");
}

/// The regions whose entries a floor names.
fn regions_in(mut floor: &[u8]) -> Vec<u64> {
    let number = |skipped: usize, rest: &mut &[u8]| {
        *rest = &rest[skipped..];
        prost::encoding::decode_varint(rest).unwrap()
    };
    let has_bookmark = number(8, &mut floor) > 0;
    number(4 * usize::from(has_bookmark), &mut floor);
    let mut regions = Vec::new();
    for _ in 0..2 {
        regions.push(number(0, &mut floor));
        number(4, &mut floor);
    }
    regions.sort_unstable();
    regions
}

#[test]
fn the_floor_of_a_viewer_in_a_quiet_world_names_no_entry_that_is_long_outdated() {
    let (mut town, lamps) = (Town::quiet(), [(ObjectId(7), 110, 90), (ObjectId(8), 90, 110)]);
    let ada = town.invite(grant_of(ADA));
    town.submit(ada, ADA, Edit::Login(pose(90, 90, 1000), Data::default()));
    for (id, x_m, y_m) in lamps {
        town.submit(SERVICE, id, Edit::Create(pose(x_m, y_m, 5000), Data::default()));
    }
    town.run(400);
    town.guests[ada].heard.clear();
    for (id, x_m, y_m) in lamps {
        town.submit(SERVICE, id, move_to(pose(x_m + 1, y_m, 0).place));
    }
    town.run(50);
    let notices = town.guests[ada].heard.iter().map(|it| split_message(&it.2).unwrap().0);
    let floors = notices.filter(|it| !it.floor.is_empty()).map(|it| regions_in(&it.floor));
    let floors = Vec::from_iter(floors);
    assert!(floors[0] == [1, 2] && floors.len() == 2 && floors[1].contains(&0), "{floors:?}");
}
