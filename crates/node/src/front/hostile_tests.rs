//! Players who try to make a server work for them.

use meridian_access::{Grant, Role};
use meridian_client::{Event, Session};
use meridian_gateway::ConnectionId;
use meridian_protocol::{
    PROTOCOL,
    frame::Set,
    split_message,
    wire::{self, close::Reason, request::Kind},
};
use meridian_world::{
    Change, ControlChange, Data, Edit, ExtrasPatch, Layer, ObjectId, Patch, Place, Pose, Refusal,
    Tenure, Version,
};
use prost::Message;

use super::script::{SERVICE, create_on, grant_of, move_to, on_layer};
use crate::town::{Pipe, Town, pose, token};

const EVE: ObjectId = ObjectId(500);
const PEBBLES: [ObjectId; 4] = [ObjectId(11), ObjectId(12), ObjectId(13), ObjectId(14)];

pub(super) fn say(town: &mut Town, (server, id): (usize, ConnectionId), kind: Kind) {
    let request = wire::Request { kind: Some(kind) }.encode_to_vec();
    town.fronts[server].handle_message(town.now, id, &request);
}

fn greet(town: &mut Town, server: usize, near: Place) -> (usize, ConnectionId) {
    greet_with(town, server, near, None)
}

/// With a `ticket`, the connection is one more of that session's.
fn greet_with(
    town: &mut Town,
    server: usize,
    near: Place,
    ticket: Option<Vec<u8>>,
) -> (usize, ConnectionId) {
    let token = token(Grant { avatar: Some(EVE), ..Grant::new("eve", Role::Player) });
    let line = (server, town.fronts[server].handle_connect(town.now, Pipe::default()));
    let ticket = ticket.unwrap_or_else(|| notices(town, line).remove(0).greeting.unwrap().ticket);
    let (avatar, near) = (EVE.0, Some(near.into()));
    let hello = wire::Hello { protocol: PROTOCOL, token, ticket, avatar, near, ..<_>::default() };
    say(town, line, Kind::Hello(hello));
    line
}

/// All that has been said on a connection that is still open.
pub(super) fn notices(town: &mut Town, (server, id): (usize, ConnectionId)) -> Vec<wire::Notice> {
    town.fronts[server].outlet_mut(id).expect("it was closed").notices().collect()
}

fn submit(town: &mut Town, line: (usize, ConnectionId), sequence: u64, edit: Edit) {
    let changes = vec![wire::Change::new(sequence, &Change { id: EVE, edit, expected: None })];
    let timestamp = notices(town, line).remove(0).timestamp;
    say(town, line, Kind::Submit(wire::Submit { changes, timestamp, ..Default::default() }));
}

/// A town with a pebble in each corner and no clients, a corner that its first server serves, and
/// one that this server doesn't mirror.
fn empty_town() -> (Town, Place, Place) {
    let mut town = Town::with(|settings| settings.caps.speed_mm_per_s = None);
    let corners = [(1, 1), (199, 1), (1, 199), (199, 199)].map(|(x, y)| pose(x, y, 1));
    for (pebble, id) in corners.into_iter().zip(PEBBLES) {
        let edit = Edit::Create(pebble, <_>::default());
        town.guests[0].session.submit(Change { id, edit, expected: None }).unwrap();
    }
    (0..20).for_each(|_| town.step());
    (0..2).for_each(|guest| town.hang_up(guest));
    town.guests.clear();
    (0..150).for_each(|_| town.step());
    let places = corners.map(|pebble| pebble.place);
    let find = |is_mirrored| places.into_iter().find(|&it| mirrors(&town, it) == is_mirrored);
    let (here, there) = (find(true).unwrap(), find(false).unwrap());
    (town, here, there)
}

/// Whether the first server has the pebble at `place`.
fn mirrors(town: &Town, place: Place) -> bool {
    let mut pebbles = PEBBLES.into_iter().filter_map(|id| town.views[0].server().view().get(id));
    pebbles.any(|pebble| pebble.pose.place == place)
}

#[test]
fn no_teleport_enlarges_the_mirror_of_a_server_that_the_player_will_not_leave() {
    let (mut town, here, there) = empty_town();
    let line = greet(&mut town, 0, here);
    say(&mut town, line, Kind::Watch(wire::Watch::default()));
    let body = Pose { place: here, ..pose(0, 0, 1800) };
    submit(&mut town, line, 1, Edit::Login(body, <_>::default()));
    for sequence in 2..50 {
        submit(&mut town, line, sequence, move_to(there));
        town.step();
        assert!(!mirrors(&town, there));
    }
    assert!(town.views[1].counters().views.relayed_frame_bytes > 0);
}

#[test]
fn a_watch_may_take_as_long_as_it_keeps_coming_and_no_longer() {
    let (mut town, here, _) = empty_town();
    let (server, id) = greet(&mut town, 0, here);
    let mut is_open_after = |seconds, has_more_come: bool| {
        if has_more_come {
            town.fronts[server].handle_part(town.now, id);
        }
        (0..50 * seconds).for_each(|_| town.step());
        town.fronts[server].outlet_mut(id).is_some()
    };
    assert!((0..3).all(|_| is_open_after(8, true)));
    assert!(!is_open_after(3, false));
}

#[test]
fn no_hello_enlarges_a_mirror() {
    let (mut town, _, there) = empty_town();
    let line = greet(&mut town, 0, there);
    say(&mut town, line, Kind::Watch(wire::Watch::default()));
    for _ in 0..50 {
        town.step();
        assert!(!mirrors(&town, there));
    }
    assert_eq!(town.views[1].counters().views.views, 1);
}

#[test]
fn hellos_count_against_the_rate_even_if_each_connection_is_closed_at_once() {
    let (mut town, _, there) = empty_town();
    town.farewells.clear();
    for _ in 0..100 {
        let (_, id) = greet(&mut town, 0, there);
        town.fronts[0].handle_disconnect(town.now, id);
    }
    town.step();
    let closes = town.farewells.iter().filter_map(|pipe| pipe.last_notice()?.close);
    let refused = closes.filter(|close| close.reason() == Reason::Busy).count();
    assert!((50..80).contains(&refused), "{refused} of 100 were refused");
}

#[test]
fn a_player_cannot_read_an_object_that_has_left_its_sight_though_its_view_has_yet_to_hear() {
    let (cart, far) = (ObjectId(2), pose(1, 1, 1).place);
    let found = [0, 1, 2, 3, 4].map(|steps_since_the_move| {
        let mut town = Town::new();
        (0..50).for_each(|_| town.step());
        let change = Change { id: cart, edit: move_to(far), expected: None };
        town.guests[0].session.submit(change).unwrap();
        (0..steps_since_the_move).for_each(|_| town.step());
        town.guests[1].session.read(cart).unwrap();
        (0..50).for_each(|_| town.step());
        let events = std::iter::from_fn(|| town.guests[1].session.poll_event());
        let readings = events.filter_map(|event| match event {
            Event::Read { result, .. } => Some(result.map(|object| object.pose.place)),
            _ => None,
        });
        readings.last().unwrap()
    });
    assert!(!found.contains(&Ok(far)) && found[4] == Err(Refusal::Forbidden), "{found:?}");
}

#[test]
fn what_a_player_spends_on_one_server_is_held_against_it_on_another() {
    let (mut town, here, there) = empty_town();
    let quiet = greet(&mut town, 1, there);
    (0..300).for_each(|_| _ = greet(&mut town, 0, here));
    say(&mut town, quiet, Kind::Watch(wire::Watch::default()));
    for _ in 0..150 {
        say(&mut town, quiet, Kind::SetBudget(wire::SetBudget::default()));
        town.step();
    }
    assert!(!town.fronts[1].wants_input(quiet.1));
}

/// What becomes of an object that a player has seen, before the player replays its Watch.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Deleted,
    Hidden,
    HiddenAt([u64; 2]),
}

const GEM: ObjectId = ObjectId(50);

/// A town in which the player has seen a gem, which may hang from a stand. Returns its ticket, what an
/// honest Watch of its would say, and its set.
fn town_with_a_gem(has_a_parent: bool) -> (Town, Vec<u8>, wire::Watch, Set) {
    let (mut town, stand) = (Town::quiet(), ObjectId(51));
    let loose = Edit::Create(pose(10, 10, 500), Data::default());
    town.submit(SERVICE, stand, loose.clone());
    town.submit(SERVICE, GEM, if has_a_parent { create_on(stand) } else { loose });
    let guest = town.invite(Grant { avatar: Some(EVE), ..Grant::new("eve", Role::Player) });
    town.submit(guest, EVE, Edit::Login(pose(11, 10, 1800), Data::default()));
    town.run(100);
    let heard = town.guests[guest].heard.iter().map(|(.., it)| split_message(it).unwrap().0);
    let (tickets, floors): (Vec<_>, Vec<_>) = heard.map(|it| (it.welcome, it.floor)).unzip();
    let ticket = tickets.into_iter().flatten().last().unwrap().ticket;
    let floor = floors.into_iter().rfind(|floor| !floor.is_empty()).unwrap();
    let mut set = town.guests[guest].session.set().clone();
    let (held_ids, held_versions) = set.renumber();
    let held_parents = set.parents_of(&held_ids);
    (town, ticket, wire::Watch { floor, held_ids, held_versions, held_parents }, set)
}

/// The reason for which the first server has just closed a connection, if it has.
fn last_close(town: &mut Town) -> Option<Reason> {
    town.farewells.clear();
    town.step();
    town.farewells.iter().find_map(|pipe| Some(pipe.last_notice()?.close?.reason()))
}

#[test]
fn a_watch_may_not_invent_alter_or_leave_out_a_parent() {
    for (has_a_parent, claimed) in [(false, 51), (true, EVE.0), (true, 0), (true, 51)] {
        let (mut town, ticket, mut watch, _) = town_with_a_gem(has_a_parent);
        let claim = |&id: &u64| if id == GEM.0 { claimed } else { 0 };
        watch.held_parents = watch.held_ids.iter().map(claim).collect();
        let line = greet_with(&mut town, 0, pose(11, 10, 1).place, Some(ticket));
        say(&mut town, line, Kind::Watch(watch));
        let is_a_lie = (has_a_parent, claimed) != (true, 51);
        assert_eq!(last_close(&mut town), is_a_lie.then_some(Reason::BadTicket));
    }
}

#[test]
fn a_transfer_that_no_server_has_offered_is_refused() {
    let (mut town, ticket, ..) = town_with_a_gem(false);
    let token = token(Grant { avatar: Some(EVE), ..Grant::new("eve", Role::Player) });
    // View 1 of the first server, which is to be offered in the far future.
    let transfer = vec![0, 0, 1, 0xFF, 0xFF, 0xFF, 0xFF, 0x7F];
    let hello = wire::Hello {
        protocol: PROTOCOL,
        token,
        ticket,
        avatar: EVE.0,
        transfer,
        ..<_>::default()
    };
    let line = (0, town.fronts[0].handle_connect(town.now, Pipe::default()));
    say(&mut town, line, Kind::Hello(hello));
    assert_eq!(last_close(&mut town), Some(Reason::Malformed));
}

/// For how many steps a Watch keeps the gem, if it is replayed so many steps `later`.
fn steps_until_dropped(fate: Fate, has_a_parent: bool, later: usize) -> usize {
    let (mut town, ticket, watch, mut set) = town_with_a_gem(has_a_parent);
    town.submit(SERVICE, GEM, Edit::Update(Patch::detach()));
    let hide = Patch::from(ExtrasPatch { layer: Some(Layer(7)), ..ExtrasPatch::default() });
    let edit = match fate {
        Fate::Deleted => Edit::Delete,
        Fate::Hidden => Edit::Update(hide),
        Fate::HiddenAt([x, y]) => Edit::Update(Patch { place: Some(pose(x, y, 1).place), ..hide }),
    };
    town.submit(SERVICE, GEM, edit);
    town.run(later);

    let line = greet_with(&mut town, 0, pose(11, 10, 1).place, Some(ticket));
    say(&mut town, line, Kind::Watch(watch));
    let is_dropped = |_: &usize| {
        town.step();
        for message in town.fronts[0].outlet_mut(line.1).unwrap().take() {
            let (notice, frame) = split_message(&message).unwrap();
            notice.renumber.then(|| set.renumber());
            (!frame.is_empty()).then(|| set.apply(frame, |_| {}).unwrap());
        }
        set.get(GEM).is_none()
    };
    (1..13).find(is_dropped).expect("it must be dropped within the deadline")
}

#[test]
fn a_replayed_watch_drops_a_hidden_object_just_when_it_would_drop_a_deleted_one() {
    let elsewhere = [[190, 10], [10, 190], [190, 190]].map(Fate::HiddenAt);
    for (has_a_parent, later) in
        [5, 100, 200, 400].into_iter().flat_map(|it| [(false, it), (true, it)])
    {
        let usual = steps_until_dropped(Fate::Deleted, has_a_parent, later);
        for fate in [Fate::Hidden].into_iter().chain(elsewhere) {
            assert_eq!(steps_until_dropped(fate, has_a_parent, later), usual, "{fate:?}");
        }
    }
}

#[test]
fn what_has_gone_just_before_a_reconnection_is_dropped_in_the_first_frame() {
    assert_eq!(steps_until_dropped(Fate::Deleted, false, 5), 1);
}

/// A town in which the player has logged in, and then so many more connections of its session on
/// each server, oldest first. Each has a view.
fn town_with_clones(counts: [usize; 2]) -> (Town, Vec<(usize, ConnectionId)>) {
    let (mut town, here) = (Town::quiet(), pose(10, 10, 1800));
    let first = greet(&mut town, 0, here.place);
    say(&mut town, first, Kind::Watch(wire::Watch::default()));
    submit(&mut town, first, 1, Edit::Login(here, Data::default()));
    let ticket = notices(&mut town, first).remove(1).welcome.unwrap().ticket;
    let mut lines = vec![first];
    for server in [0, 1].into_iter().flat_map(|server| vec![server; counts[server]]) {
        town.run(5);
        lines.push(greet_with(&mut town, server, here.place, Some(ticket.clone())));
        say(&mut town, lines[lines.len() - 1], Kind::Watch(wire::Watch::default()));
    }
    town.run(150);
    (town, lines)
}

#[test]
fn a_player_keeps_only_its_eight_newest_connections_and_views_in_the_whole_cluster() {
    let (mut town, lines) = town_with_clones([6, 7]);
    let is_open = |&(server, id): &(usize, _)| town.fronts[server].outlet_mut(id).is_some();
    assert_eq!(Vec::from_iter(lines.iter().copied().filter(is_open)), lines[6..]);
    assert_eq!(town.views.iter().map(|views| views.counters().views.views).sum::<usize>(), 8);
}

#[test]
fn a_change_of_threshold_is_charged_for_each_view_that_it_refills() {
    for (clones, is_read) in [(0, true), (7, false)] {
        let (mut town, lines) = town_with_clones([0, clones]);
        for (sequence, threshold) in (2..).zip([Some("0.5".parse().unwrap()), None]) {
            let extras = ExtrasPatch { threshold: Some(threshold), ..ExtrasPatch::default() };
            submit(&mut town, lines[0], sequence, Edit::Update(extras.into()));
        }
        assert_eq!(town.fronts[0].wants_input(lines[0].1), is_read);
    }
}

/// What a player is told about the gem, and after how many steps. If there is a gem, it is hidden there.
fn probe(gem_at: Option<[u64; 2]>, ask: fn(&mut Session, ObjectId)) -> (Event, usize) {
    let (mut town, gem) = (Town::quiet(), ObjectId(50));
    if let Some([x_m, y_m]) = gem_at {
        town.submit(SERVICE, gem, Edit::Create(pose(x_m, y_m, 500), on_layer(Layer(7))));
    }
    town.run(20);
    let guest = town.invite(grant_of(EVE));
    town.submit(guest, EVE, Edit::Login(pose(11, 10, 1800), Data::default()));
    town.run(100);
    town.answers(guest);
    ask(&mut town.guests[guest].session, gem);
    let told = (1..50).find_map(|steps| {
        town.step();
        Some((town.guests[guest].session.poll_event()?, steps))
    });
    told.expect("it must be answered")
}

#[test]
fn a_read_a_boarding_or_a_claim_is_refused_alike_and_as_soon_for_a_hidden_object_as_for_none() {
    fn send(session: &mut Session, id: ObjectId, patch: Patch) {
        session.submit(Change { id, edit: Edit::Update(patch), expected: None }).unwrap();
    }
    let asks: [fn(&mut Session, ObjectId); 3] = [
        |session, gem| _ = session.read(gem),
        |session, gem| send(session, EVE, Patch::attach(gem)),
        |session, gem| {
            let control = Some(ControlChange::Claim(Tenure { avatar: EVE, term: Version(1) }));
            send(session, gem, ExtrasPatch { control, ..ExtrasPatch::default() }.into());
        },
    ];
    for ask in asks {
        for place in [[10, 10], [190, 10], [10, 190], [190, 190]] {
            assert_eq!(probe(Some(place), ask), probe(None, ask), "at {place:?}");
        }
    }
}

/// After how many steps a claim is refused to a session that has sent no Watch, and so has no view.
fn steps_until_a_blind_claim_is_refused(gem_at: Option<[u64; 2]>) -> Option<usize> {
    let (mut town, here) = (Town::quiet(), pose(10, 10, 1800));
    if let Some([x_m, y_m]) = gem_at {
        town.submit(SERVICE, GEM, Edit::Create(pose(x_m, y_m, 500), on_layer(Layer(7))));
    }
    let line = greet(&mut town, 0, here.place);
    submit(&mut town, line, 1, Edit::Login(here, Data::default()));
    town.run(20);
    let control = Some(ControlChange::Claim(Tenure { avatar: EVE, term: Version(1) }));
    let edit = Edit::Update(ExtrasPatch { control, ..ExtrasPatch::default() }.into());
    let changes = vec![wire::Change::new(2, &Change { id: GEM, edit, expected: None })];
    let read = |town: &mut Town| town.fronts[0].outlet_mut(line.1).unwrap().take();
    read(&mut town);
    say(&mut town, line, Kind::Submit(wire::Submit { changes, ..Default::default() }));
    (0..150).find(|_| {
        town.step();
        let mut notices = read(&mut town).into_iter().map(|it| split_message(&it).unwrap().0);
        notices.any(|it| it.answers().any(|answer| answer == Ok((2, Err(Refusal::Unavailable)))))
    })
}

#[test]
fn and_so_is_a_claim_from_a_session_that_has_no_view() {
    let usual = steps_until_a_blind_claim_is_refused(None).expect("it must be refused");
    for place in [[10, 10], [190, 10], [10, 190], [190, 190]] {
        assert_eq!(steps_until_a_blind_claim_is_refused(Some(place)), Some(usual), "at {place:?}");
    }
}

#[test]
fn naming_a_term_for_one_id_after_another_soon_uses_up_a_players_rate() {
    for (ids, is_pushed_back) in [(1, false), (40, true)] {
        let mut town = Town::quiet();
        let eve = town.invite(grant_of(EVE));
        town.run(10);
        let control = Some(ControlChange::Use(Tenure { avatar: EVE, term: Version(1) }));
        for n in 0..40 {
            let patch = ExtrasPatch { control, ..ExtrasPatch::default() };
            town.submit(eve, ObjectId(9000 + n % ids), Edit::Update(patch.into()));
        }
        town.run(2);
        let line = town.guests[eve].lines.values().last().unwrap();
        assert_eq!(town.fronts[line.server].wants_input(line.end), !is_pushed_back);
    }
}

/// After how many steps a session is closed that has no avatar, and names a term of the gem's.
fn steps_until_closed(gem_at: Option<[u64; 2]>) -> Option<usize> {
    let (mut town, here) = (Town::quiet(), pose(10, 10, 1800).place);
    if let Some([x_m, y_m]) = gem_at {
        town.submit(SERVICE, GEM, Edit::Create(pose(x_m, y_m, 500), on_layer(Layer(7))));
    }
    let line = greet(&mut town, 0, here);
    say(&mut town, line, Kind::Watch(wire::Watch::default()));
    town.run(20);
    submit(&mut town, line, 1, move_to(here));
    let control = Some(ControlChange::Use(Tenure { avatar: EVE, term: Version(1) }));
    let edit = Edit::Update(ExtrasPatch { control, ..ExtrasPatch::default() }.into());
    let changes = vec![wire::Change::new(2, &Change { id: GEM, edit, expected: None })];
    say(&mut town, line, Kind::Submit(wire::Submit { changes, ..Default::default() }));
    (0..100).find(|_| last_close(&mut town) == Some(Reason::AvatarGone))
}

#[test]
fn nor_does_the_end_of_a_session_show_when_its_last_refusal_came() {
    let usual = steps_until_closed(None).expect("it must be closed");
    for place in [[10, 10], [190, 10], [10, 190], [190, 190]] {
        assert_eq!(steps_until_closed(Some(place)), Some(usual), "at {place:?}");
    }
}

#[test]
fn a_writer_is_told_when_it_is_not_read_because_each_steps_intake_is_used_up() {
    let mut town = Town::quiet();
    town.run(20);
    let line = (0, town.fronts[0].handle_connect(town.now, Pipe::default()));
    let ticket = notices(&mut town, line).remove(0).greeting.unwrap().ticket;
    let token = token(Grant::new("loader", Role::Service));
    let hello = wire::Hello { protocol: PROTOCOL, token, ticket, ..<_>::default() };
    say(&mut town, line, Kind::Hello(hello));
    let (timestamp, mut sent, mut steps_unread) =
        (notices(&mut town, line).remove(0).timestamp, 0, 0);
    let edit = Edit::Update(Patch { place: Some(Default::default()), ..Patch::default() });
    let a_move = |n| Change { id: ObjectId(1000 + n), edit: edit.clone(), expected: None };
    for _step in 0..20 {
        let answers_read =
            notices(&mut town, line).iter().flat_map(|it| it.answers()).count() as u64;
        while town.fronts[0].wants_input(line.1) && sent < answers_read + 31_000 {
            let changes = (sent + 1..=sent + 1000).map(|n| wire::Change::new(n, &a_move(n)));
            let (changes, timestamp) = (changes.collect(), timestamp.clone());
            let submit = wire::Submit { changes, timestamp, answers_read, ..Default::default() };
            say(&mut town, line, Kind::Submit(submit));
            sent += 1000;
        }
        steps_unread += usize::from(!town.fronts[0].wants_input(line.1));
        town.step();
    }
    assert!(steps_unread > 1, "it was never held up");
    let is_told = notices(&mut town, line).iter().any(|it| it.pushed_back == Some(true));
    assert!(is_told, "it was left unread in {steps_unread} steps, and not told");
}
