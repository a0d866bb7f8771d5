//! What a front tells writers whom it keeps waiting, and what it counts as an overload.

use std::time::Duration;

use meridian_access::{Grant, Role};
use meridian_balancer::OverloadLevel;
use meridian_gateway::ConnectionId;
use meridian_host::{News, Peers, ToFront};
use meridian_mesh::Load;
use meridian_protocol::{
    PROTOCOL,
    wire::{self, request::Kind},
};
use meridian_world::{Change, Edit, ObjectId, RegionId, ServerId, limits};

use super::hostile_tests::{notices, say};
use crate::town::{Pipe, Town, token};

/// A service on the first server.
struct Loader {
    line: (usize, ConnectionId),
    timestamp: Vec<u8>,
    sent: u64,
}

impl Loader {
    fn new(town: &mut Town) -> Self {
        let line = (0, town.fronts[0].handle_connect(town.now, Pipe::default()));
        let ticket = notices(town, line).remove(0).greeting.unwrap().ticket;
        let token = token(Grant::new("loader", Role::Service));
        let hello = wire::Hello { protocol: PROTOCOL, token, ticket, ..<_>::default() };
        say(town, line, Kind::Hello(hello));
        Self { line, timestamp: notices(town, line).remove(0).timestamp, sent: 0 }
    }

    /// Deletes the object so many times, in changes that may have been sent before.
    fn delete(&mut self, town: &mut Town, id: ObjectId, times: u64) {
        let deletion = Change { id, edit: Edit::Delete, expected: None };
        let changes = (self.sent + 1..=self.sent + times).map(|n| wire::Change::new(n, &deletion));
        let (changes, timestamp) = (changes.collect(), self.timestamp.clone());
        let submit = wire::Submit { changes, timestamp, resent: true, ..Default::default() };
        say(town, self.line, Kind::Submit(submit));
        self.sent += times;
    }

    /// All that it has been told about being pushed back.
    fn told(&self, town: &mut Town) -> Vec<bool> {
        notices(town, self.line).iter().filter_map(|it| it.pushed_back).collect()
    }
}

fn town_with_loader() -> (Town, Loader) {
    let mut town = Town::quiet();
    town.run(20);
    let loader = Loader::new(&mut town);
    (town, loader)
}

#[test]
fn a_writer_is_told_at_once_when_the_shell_leaves_it_unread_and_again_when_that_ends() {
    let (mut town, loader) = town_with_loader();
    for _ in 0..12 {
        town.fronts[0].handle_unread(loader.line.1);
        town.step();
        assert_eq!(loader.told(&mut town), [true]);
    }
    town.run(10);
    assert_eq!(loader.told(&mut town), [true, false]);
}

#[test]
fn a_writer_is_told_for_as_long_as_its_server_is_too_slow_to_read_it_in_time() {
    let (mut town, mut loader) = town_with_loader();
    for (stride_ms, told) in [(100, &[][..]), (500, &[true]), (20, &[true, false])] {
        town.stride = Duration::from_millis(stride_ms);
        for step in 0..100 {
            (step % 20 == 0).then(|| loader.delete(&mut town, ObjectId(999), 1));
            town.step();
        }
        assert_eq!(loader.told(&mut town), told, "with steps of {stride_ms} ms");
    }
}

#[test]
fn changes_that_wait_for_a_stopped_region_are_no_overload() {
    let (mut town, _) = town_with_loader();
    let is_away = |(_, owner): &(RegionId, ServerId)| *owner == ServerId(1);
    let (region, _) = town.fronts[0].owners().find(is_away).unwrap();
    let land = town.fronts[0].parts.map.world.land;
    let id = (1000..).map(ObjectId).find(|&it| land.home_of(it) == region).unwrap();
    let mut loaders = [(); 5].map(|()| Loader::new(&mut town));
    town.step_apart(300);
    loaders.iter_mut().for_each(|loader| loader.delete(&mut town, id, 30_000));
    town.step_apart(150);
    let counters = town.fronts[0].counters();
    assert!(counters.gateway.waiting > limits::BACKLOG_REQUESTS);
    assert_eq!(counters.overload, OverloadLevel::None);
    assert!(town.fronts[0].wants_input(loaders[0].line.1));
}

/// Passes on the first server's next heartbeat so long `after` its front's last step, with this `median_load`.
fn hear_of_load(town: &mut Town, after: Duration, median_load: Load) {
    let is_heartbeat = |it: &ToFront| matches!(it.news, News::Peers(_));
    let heartbeat = loop {
        town.step();
        if let Some(it) = std::iter::from_fn(|| town.hosts[0].poll_front()).find(is_heartbeat) {
            break it;
        }
    };
    let News::Peers(peers) = heartbeat.news else { unreachable!() };
    let news = News::Peers(Peers { median_load, ..peers });
    town.now = town.now + after;
    town.fronts[0].handle_host(town.now, ToFront { news, ..heartbeat });
}

#[test]
fn a_welcome_in_an_overload_asks_for_patience_since_the_next_step_may_be_seconds_away() {
    let (mut town, _) = town_with_loader();
    hear_of_load(&mut town, Duration::ZERO, Load::MAX);
    let newcomer = Loader::new(&mut town);
    let welcome = notices(&mut town, newcomer.line).into_iter().find(|it| it.welcome.is_some());
    assert_eq!(welcome.unwrap().max_silence_ms, 6_000);
}

#[test]
fn a_step_of_two_seconds_passes_for_a_pause_only_if_the_cluster_keeps_up() {
    for (median_load, is_kept) in [(Load(0), false), (Load::MAX, true)] {
        let (mut town, mut loader) = town_with_loader();
        hear_of_load(&mut town, Duration::from_secs(2), median_load);
        loader.delete(&mut town, ObjectId(999), 1);
        assert_eq!(town.fronts[0].outlet_mut(loader.line.1).is_some(), is_kept);
    }
}

#[test]
fn a_client_follows_its_view_to_a_server_that_is_a_little_late() {
    let mut town = Town::new();
    town.run(100);
    let run_late = |town: &mut Town| {
        for _ in 0..150 {
            let took = Duration::from_millis(26);
            town.fronts.iter_mut().for_each(|it| it.handle_step_time(town.now, took, took));
            town.step();
        }
        town.guests[1].lines.values().next_back().unwrap().server
    };
    let before = run_late(&mut town);
    Town::travel(&mut town.guests[1].session);
    assert_eq!([before, run_late(&mut town)], [0, 1]);
}
