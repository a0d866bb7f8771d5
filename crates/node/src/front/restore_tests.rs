//! A session that outlives a restore of its directory, or of its whole site.

use meridian_placement::{Contact, Map};
use meridian_world::{Data, Edit, ObjectId, Patch};

use super::script::{SERVICE, grant_of};
use crate::town::{Town, pose};

const ADA: ObjectId = ObjectId(200);
const SIGN: ObjectId = ObjectId(50);
const PLAYER: usize = 1;

/// Each is like the last, so one can stand for another's backup.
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
#[should_panic(expected = "known issue W47")]
fn a_session_that_resumes_in_a_site_that_was_put_back_keeps_no_state_that_was_undone() {
    for is_directory_restored in [false, true] {
        let [mut live, mut backup] = [(); 2].map(|()| town_with_a_sign());
        paint(&mut live, b"undone");
        reconnect(&mut live);
        backup.run(50);
        backup.hang_up(PLAYER);
        backup.guests.pop();
        change_map(&mut backup, |map| map.contact = Contact::Empty);
        if is_directory_restored {
            change_map(&mut backup, |map| {
                map.history.branch(8);
                map.contact = Contact::Confirmed;
            });
        }
        paint(&mut backup, b"the same version");

        let mut player = live.guests.remove(PLAYER);
        for id in std::mem::take(&mut player.lines).into_keys().map(meridian_client::ConnectionId) {
            player.session.handle_closed(live.now, id, "the site is down");
        }
        backup.guests.push(player);
        backup.run(50);
        let set = backup.guests[PLAYER].session.set();
        assert_eq!(&set.get(SIGN).unwrap().data[..], b"the same version", "known issue W47");
    }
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
