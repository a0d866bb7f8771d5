//! A session that outlives a restore of its directory.

use meridian_placement::Map;
use meridian_world::{Data, Edit, ObjectId, Patch};

use super::script::{SERVICE, grant_of};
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
