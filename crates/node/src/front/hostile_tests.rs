//! Players who try to make a server work for them.

use meridian_access::{Grant, Role};
use meridian_protocol::{
    PROTOCOL,
    wire::{self, close::Reason, request::Kind},
};
use meridian_world::{Change, Edit, ObjectId, Patch, Place};
use prost::Message;

use super::ConnectionId;
use crate::town::{Pipe, Town, pose, token};

const EVE: ObjectId = ObjectId(500);

fn say(town: &mut Town, (server, id): (usize, ConnectionId), kind: Kind) {
    let request = wire::Request { kind: Some(kind) }.encode_to_vec();
    town.fronts[server].handle_message(town.now, id, &request);
}

fn greet(town: &mut Town, server: usize, near: Place, detours: u32) -> (usize, ConnectionId) {
    let token = token(Grant { avatar: Some(EVE), ..Grant::new("eve", Role::Player) });
    let (avatar, near) = (EVE.0, Some(near.into()));
    let hello = wire::Hello { protocol: PROTOCOL, token, avatar, near, detours, ..<_>::default() };
    let line = (server, town.fronts[server].handle_connect(town.now, Pipe::default()));
    say(town, line, Kind::Hello(hello));
    line
}

fn submit(town: &mut Town, line: (usize, ConnectionId), sequence: u64, edit: Edit) {
    let changes = vec![wire::Change::new(sequence, &Change { id: EVE, edit, expected: None })];
    say(town, line, Kind::Submit(wire::Submit { changes, ..Default::default() }));
}

/// An empty town, a place that its first server serves, and one that this server doesn't mirror.
fn empty_town() -> (Town, Place, Place) {
    let mut town = Town::new();
    town.guests.clear();
    (0..150).for_each(|_| town.step());
    let corners = [(1, 1), (199, 1), (1, 199), (199, 199)].map(|(x, y)| pose(x, y, 1).place);
    let find = |is_mirrored| corners.into_iter().find(|&it| mirrors(&town, it) == is_mirrored);
    let (here, there) = (find(true).unwrap(), find(false).unwrap());
    (town, here, there)
}

fn mirrors(town: &Town, place: Place) -> bool {
    town.fronts[0].seating.revision_covering(place).is_some()
}

#[test]
fn no_teleport_enlarges_the_mirror_of_a_server_that_the_player_will_not_leave() {
    let (mut town, here, there) = empty_town();
    let line = greet(&mut town, 0, here, 0);
    say(&mut town, line, Kind::Watch(wire::Watch::default()));
    let body = meridian_world::Pose { place: here, ..pose(0, 0, 1800) };
    submit(&mut town, line, 1, Edit::Login(body, <_>::default()));
    for sequence in 2..50 {
        let place = Some(there);
        submit(&mut town, line, sequence, Edit::Update(Patch { place, ..Patch::default() }));
        town.step();
        assert!(!mirrors(&town, there));
    }
}

#[test]
fn no_hello_enlarges_a_mirror_whatever_detours_it_claims() {
    for detours in [2, 3, 30] {
        let (mut town, _, there) = empty_town();
        let line = greet(&mut town, 0, there, detours);
        say(&mut town, line, Kind::Watch(wire::Watch::default()));
        (0..10).for_each(|_| town.step());
        assert!(!mirrors(&town, there), "after {detours} detours");
    }
}

#[test]
fn hellos_count_against_the_rate_even_if_they_are_only_redirected() {
    let (mut town, _, there) = empty_town();
    town.farewells.clear();
    (0..100).for_each(|_| _ = greet(&mut town, 0, there, 0));
    town.step();
    let closes = town.farewells.iter().filter_map(|pipe| pipe.last_notice()?.close);
    let refused = closes.filter(|close| close.reason() == Reason::Busy).count();
    assert!((50..80).contains(&refused), "{refused} of 100 were refused");
}

#[test]
fn what_a_player_spends_on_one_server_is_held_against_it_on_another() {
    let (mut town, here, there) = empty_town();
    let quiet = greet(&mut town, 1, there, 0);
    (0..300).for_each(|_| _ = greet(&mut town, 0, here, 0));
    say(&mut town, quiet, Kind::Watch(wire::Watch::default()));
    for _ in 0..150 {
        say(&mut town, quiet, Kind::SetBudget(wire::SetBudget::default()));
        town.step();
    }
    assert!(!town.fronts[1].wants_input(quiet.1));
}
