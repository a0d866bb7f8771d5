//! Clients that are too slow for a server, and servers that are too slow or cut off.

use std::{collections::BTreeMap, time::Duration};

use meridian_client::Event;
use meridian_protocol::{
    split_message,
    wire::{Notice, close::Reason},
};
use meridian_world::{Change, Data, Edit, ObjectId, Patch, Refusal, RegionId, ServerId, limits};

use crate::{
    Outlet,
    town::{ADA, Guest, Pipe, Town, fan, player, pose},
};

const SERVICE: usize = 0;
const PLAYER: usize = 1;
/// The cart that stands in the player's sight.
const CART: ObjectId = ObjectId(2);

/// Runs the town while the cart gets a kilobyte of new data in every step.
fn run(town: &mut Town, span_ms: u64) {
    let end = town.now + Duration::from_millis(span_ms);
    while town.now < end {
        let data = Some(town.now.0.to_le_bytes().repeat(125)[..].into());
        let edit = Edit::Update(Patch { data, ..Patch::default() });
        town.guests[SERVICE].session.submit(Change { id: CART, edit, expected: None }).unwrap();
        town.step();
    }
}

fn notices(guest: &Guest) -> impl Iterator<Item = Notice> {
    guest.heard.iter().map(|(.., message)| split_message(message).unwrap().0)
}

/// A town whose player has just read nothing for so long, and the bytes that it then found.
fn after_a_sleep(span_ms: u64) -> (Town, usize) {
    let mut town = Town::new();
    run(&mut town, 1000);
    town.guests[PLAYER].is_asleep = true;
    run(&mut town, span_ms);
    assert!(town.guests[SERVICE].session.unanswered() < 10, "the writer was held up");
    town.guests[PLAYER].is_asleep = false;
    town.guests[PLAYER].heard.clear();
    town.step();
    let found = town.guests[PLAYER].heard.iter().map(|(.., message)| message.len()).sum();
    (town, found)
}

#[test]
fn a_client_that_stops_reading_is_owed_the_newest_state_and_no_queue() {
    let (mut town, found_bytes) = after_a_sleep(12_000);
    assert!((20_000..30_000).contains(&found_bytes), "of 120,000 it found {found_bytes}");
    check_catching_up(&mut town);
}

#[test]
fn a_client_whose_socket_is_full_is_sent_no_more_until_it_wakes() {
    let mut town = Town::new();
    run(&mut town, 1000);
    town.guests[PLAYER].is_asleep = true;
    socket(&mut town).stuff(limits::MAX_CLIENT_BACKLOG_BYTES + 1);
    run(&mut town, 400);
    let full = socket(&mut town).backlog_bytes();
    run(&mut town, 4000);
    assert_eq!(socket(&mut town).backlog_bytes(), full);
    socket(&mut town).unstuff();
    town.guests[PLAYER].is_asleep = false;
    town.step();
    check_catching_up(&mut town);
}

/// The one by which the player last heard anything.
fn socket(town: &mut Town) -> &mut Pipe {
    let player = &town.guests[PLAYER];
    let line = &player.lines[&player.heard.last().unwrap().1.0];
    town.fronts[line.server].outlet_mut(line.end).unwrap()
}

/// The player has woken a step ago, and the cart has not changed since.
fn check_catching_up(town: &mut Town) {
    let last_written = town.now.0 - 40_000;
    (0..10).for_each(|_| town.step());
    let cart = town.guests[PLAYER].session.set().get(CART).unwrap();
    assert_eq!(cart.data[..8], last_written.to_le_bytes());
}

#[test]
fn a_client_that_never_reads_again_is_closed_with_the_reason() {
    let mut town = Town::new();
    run(&mut town, 1000);
    town.guests[PLAYER].is_asleep = true;
    run(&mut town, 20_000);
    let last = town.farewells.last().and_then(|pipe| pipe.last_notice()?.close);
    assert_eq!(last.map(|close| close.reason()), Some(Reason::TooSlow));
}

#[test]
fn a_server_that_falls_behind_refuses_logins_by_the_time_that_it_throttles_and_then_recovers() {
    let mut town = Town::new();
    run(&mut town, 1000);
    let usual = std::mem::replace(&mut town.stride, Duration::from_millis(150));
    let throttled =
        |town: &Town| notices(&town.guests[PLAYER]).filter_map(|it| it.throttled).last();
    let is_throttled = (0..12).any(|_| {
        town.step();
        throttled(&town) == Some(true)
    });
    assert!(is_throttled);

    town.farewells.clear();
    town.admit(player(town.now));
    run(&mut town, 600);
    let close = town.farewells[0].last_notice().unwrap().close.unwrap();
    assert!(close.reason() == Reason::Busy && close.retry_after_ms > 0);

    town.guests.pop();
    town.stride = usual;
    run(&mut town, 5000);
    assert_eq!(throttled(&town), Some(false));
    town.admit(player(town.now));
    run(&mut town, 500);
    assert!(notices(&town.guests[2]).any(|notice| notice.welcome.is_some()));
}

#[test]
fn a_server_whose_steps_are_very_slow_keeps_its_clients_and_its_regions() {
    let mut town = Town::new();
    run(&mut town, 1000);
    town.farewells.clear();
    town.stride = Duration::from_millis(500);
    for _ in 0..40 {
        run(&mut town, 500);
        assert!(town.fronts.iter().all(|front| front.is_ready()));
    }
    assert!(town.farewells.is_empty());
}

#[test]
fn a_server_that_wakes_leaves_old_backlogs_unread_and_a_client_that_stayed_sends_its_own_again() {
    let mut town = Town::new();
    run(&mut town, 1000);
    town.farewells.clear();
    town.now = town.now + Duration::from_secs(7);
    run(&mut town, 1000);
    let mut last_words = town.farewells.iter().filter_map(|pipe| pipe.last_notice());
    assert!(
        last_words.any(|notice| notice.close.is_some_and(|it| it.reason() == Reason::Unavailable))
    );
    assert!(town.guests[SERVICE].session.unanswered() < 10);
}

#[test]
fn what_only_the_last_server_could_hear_of_is_kept_until_the_next_one_hears_too() {
    let mut town = Town::new();
    run(&mut town, 1000);
    let owners: Vec<_> = town.fronts[0].owners().map(|(_, owner)| owner).collect();
    let (x_m, y_m) = if owners[1] == owners[0] { (90, 105) } else { (105, 90) };
    let patch = Patch { place: Some(pose(x_m, y_m, 1).place), ..Patch::default() };
    let step_over = Change { id: ADA, edit: Edit::Update(patch), expected: None };
    town.guests[PLAYER].session.submit(step_over).unwrap();
    run(&mut town, 1000);

    town.step_apart(50);
    let land = town.guests[PLAYER].session.world().unwrap().land;
    let id = (102..110).map(ObjectId).find(|&id| land.home_of(id) == RegionId(0)).unwrap();
    let edit = Edit::Create(pose(90, 90, 1500), Data::default());
    // Her own creation would wait for her avatar's region, which knows of any pin.
    town.guests[SERVICE].session.submit(Change { id, edit, expected: None }).unwrap();
    town.step_apart(20);
    let last_server = town.guests[PLAYER].session.url().unwrap().to_owned();
    town.hang_up(PLAYER);
    town.step_apart(50);
    assert_ne!(town.guests[PLAYER].session.url().unwrap(), last_server);
    for _ in 0..100 {
        assert!(town.guests[PLAYER].session.set().get(id).is_some());
        town.step();
    }
    let mut viewers = town.views.iter().flat_map(|views| views.server().viewers());
    assert!(viewers.next().is_some_and(|viewer| viewer.has_arrived()));
}

#[test]
fn a_scan_of_a_stopped_region_is_refused_and_never_passes_for_an_empty_one() {
    let mut town = Town::new();
    run(&mut town, 1000);
    town.step_apart(300);
    let session = &mut town.guests[SERVICE].session;
    let here = ServerId(session.url().unwrap().parse().unwrap());
    std::iter::from_fn(|| session.poll_event()).for_each(drop);
    let regions = [0, 1, 2, 3].map(RegionId);
    let requests = regions.map(|region| session.scan(region).unwrap());
    town.step_apart(600);

    let mut refusals = BTreeMap::new();
    while let Some(event) = town.guests[SERVICE].session.poll_event() {
        if let Event::Scanned { request, result } = event {
            refusals.insert(request, result.err());
        }
    }
    let is_here = |region| town.fronts[here.0 as usize].owners().any(|it| it == (region, here));
    let expected = regions.map(|region| (!is_here(region)).then_some(Refusal::Unavailable));
    assert!(expected.contains(&None) && expected.contains(&Some(Refusal::Unavailable)));
    assert_eq!(requests.map(|request| refusals[&request]), expected);
}

#[test]
fn a_viewer_that_is_shed_and_slow_to_go_is_told_only_once() {
    let mut town = Town::with(|settings| settings.seats = 33);
    town.time_of_a_view = Duration::from_micros(300);
    (200..260).for_each(|id| town.admit(fan(ObjectId(id), town.now)));
    run(&mut town, 500);
    for guest in &mut town.guests[2..] {
        (guest.is_asleep, guest.heard) = (true, Vec::new());
    }
    run(&mut town, 2400);
    town.guests.iter_mut().for_each(|guest| guest.is_asleep = false);
    town.step();
    let redirects = |guest| notices(guest).filter(|it| it.redirect.is_some()).count();
    assert_eq!(town.guests[2..].iter().map(redirects).max(), Some(1));
}
