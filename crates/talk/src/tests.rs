//! Several exchanges, joined by links that delay letters, and may lose them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meridian_gateway::ConnectionId;
use meridian_protocol::{
    MAX_TALK_BYTES, TALK_WINDOW,
    wire::{self, Failure, talk::Kind},
};
use meridian_world::{Moment, ServerId};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{Addressee, Caller, Exchange, Letter, LineState, Lines};

const SERVERS: usize = 3;
const STEP: Duration = Duration::from_millis(20);

/// A server, and one of its connections.
type End = (usize, ConnectionId);

/// What each open connection has yet to read, and whether those that are backed up are reading.
#[derive(Default)]
struct Clients(BTreeMap<ConnectionId, Vec<Kind>>, bool);

impl Lines for Clients {
    fn state(&mut self, id: ConnectionId) -> LineState {
        match self.0.get(&id) {
            Some(unread) if unread.len() > 5000 => LineState::BackedUp,
            Some(_) => LineState::Open,
            None => LineState::Gone,
        }
    }

    fn is_catching_up(&mut self, id: ConnectionId) -> bool {
        self.0.get(&id).is_some_and(|unread| unread.len() > 5000 && self.1)
    }

    fn defers_message(&mut self, _: ConnectionId) -> bool {
        false
    }

    fn tell(&mut self, id: ConnectionId, talk: Kind) {
        self.0.entry(id).and_modify(|unread| unread.push(talk));
    }
}

struct Cluster {
    now: Moment,
    servers: Vec<(Exchange, Clients)>,
    links: BTreeMap<(usize, usize), VecDeque<Letter>>,
    /// The chances that a link stalls for a step, and that it loses a letter.
    faults: (f64, f64),
    rng: StdRng,
    last_number: u64,
}

impl Cluster {
    fn new(seed: u64, faults: (f64, f64)) -> Self {
        let (rng, links) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        let mut it = Self { now: Moment(0), servers: vec![], links, faults, rng, last_number: 0 };
        it.servers = (0..SERVERS).map(|at| it.start(at)).collect();
        it
    }

    fn start(&mut self, at: usize) -> (Exchange, Clients) {
        let mut exchange = Exchange::new(ServerId(at as u32), self.rng.random());
        exchange.set_peers((0..SERVERS).filter(|&it| it != at).map(|it| ServerId(it as u32)));
        (exchange, Clients::default())
    }

    /// A restarted server gives out the same ids again.
    fn connect(&mut self, at: usize, account: &str) -> End {
        let (exchange, clients) = &mut self.servers[at];
        let mut ids = (1..).map(|index| ConnectionId::new(index, 0));
        let id = ids.find(|id| !clients.0.contains_key(id)).unwrap();
        clients.0.insert(id, Vec::new());
        exchange.handle_welcome(self.now, id, vec![Addressee::Account(account.into())]);
        (at, id)
    }

    fn offer(&mut self, (at, id): End, takes_calls: bool) {
        self.servers[at].0.handle_offer(id, wire::Offer { takes_calls, last_call: None });
    }

    fn hire(&mut self, at: usize) -> End {
        let service = self.connect(at, "");
        self.offer(service, true);
        service
    }

    fn disconnect(&mut self, (at, id): End) {
        self.servers[at].0.handle_disconnect(id);
        self.servers[at].1.0.remove(&id);
    }

    /// Its payload is its number.
    fn call(&mut self, (at, id): End, account: &str) -> u64 {
        self.last_number += 1;
        let (request, caller) =
            (self.last_number, Caller { account: account.into(), avatar: None });
        let call = wire::Call { request, payload: request.to_le_bytes().into() };
        self.servers[at].0.handle_call(self.now, (id, Some(caller)), call);
        request
    }

    fn send(&mut self, (at, id): End, account: &str) -> u64 {
        self.last_number += 1;
        let (request, to) = (self.last_number, Some(Addressee::Account(account.into())));
        self.servers[at].0.handle_send(self.now, (id, request), to, request.to_le_bytes().into());
        request
    }

    fn read(&mut self, (at, id): End) -> Vec<Kind> {
        std::mem::take(self.servers[at].1.0.get_mut(&id).unwrap())
    }

    fn failures(&mut self, end: End) -> Vec<Failure> {
        let failure = |talk| if let Kind::Outcome(it) = talk { Some(it.failure()) } else { None };
        self.read(end).into_iter().filter_map(failure).collect()
    }

    /// Has a service echo its calls and answer its probes. Returns the calls.
    fn serve(&mut self, service: End) -> Vec<wire::Called> {
        let mut calls = Vec::new();
        for talk in self.read(service) {
            let Kind::Called(it) = talk else {
                self.offer(service, true);
                continue;
            };
            let reply = wire::Reply { call: it.call, payload: Some(it.payload.clone()) };
            self.servers[service.0].0.handle_reply(service.1, reply);
            calls.push(it);
        }
        calls
    }

    fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.now = self.now + STEP;
            for (&(from, to), letters) in &mut self.links {
                let (exchange, clients) = &mut self.servers[to];
                while !self.rng.random_bool(self.faults.0)
                    && let Some(letter) = letters.pop_front()
                {
                    if !self.rng.random_bool(self.faults.1) {
                        exchange.handle_letter(self.now, (ServerId(from as u32), letter), clients);
                    }
                }
            }
            for (at, (exchange, clients)) in self.servers.iter_mut().enumerate() {
                exchange.handle_step(self.now, clients);
                exchange.flush(self.now, clients);
                while let Some((to, letter)) = exchange.poll_letter() {
                    self.links.entry((at, to.0 as usize)).or_default().push_back(letter);
                }
            }
        }
    }
}

fn calm() -> Cluster {
    Cluster::new(0, (0.0, 0.0))
}

fn number_in(payload: &[u8]) -> u64 {
    u64::from_le_bytes(payload.try_into().unwrap())
}

#[test]
fn a_call_waits_a_moment_for_a_service_and_is_then_told_that_none_listens() {
    let mut cluster = calm();
    let ada = cluster.connect(0, "ada");
    cluster.call(ada, "ada");
    cluster.run(60);
    assert_eq!(cluster.failures(ada), [Failure::NoListener]);

    cluster.call(ada, "ada");
    cluster.run(20);
    let service = cluster.hire(1);
    cluster.run(5);
    assert_eq!(cluster.serve(service).len(), 1);
    cluster.run(5);
    assert_eq!(cluster.failures(ada), [Failure::Delivered]);
}

#[test]
fn callers_are_told_within_two_seconds_however_a_service_dies() {
    let deaths: [fn(&mut Cluster, End); 4] = [
        |cluster, service| cluster.disconnect(service),
        |_, _frozen| {},
        |cluster, (at, _)| cluster.servers[at] = cluster.start(at),
        |cluster, _| cluster.faults.1 = 1.0,
    ];
    for die in deaths {
        let mut cluster = calm();
        let (ada, service) = (cluster.connect(0, "ada"), cluster.hire(1));
        cluster.call(ada, "ada");
        cluster.run(5);
        die(&mut cluster, service);
        cluster.run(100);
        assert_eq!(cluster.failures(ada), [Failure::Interrupted]);
    }
}

#[test]
fn a_servers_own_stall_interrupts_no_call_and_costs_no_service_its_place() {
    let mut cluster = calm();
    let (ada, service) = (cluster.connect(1, "ada"), cluster.hire(1));
    cluster.run(5);
    cluster.serve(service);
    cluster.now = cluster.now + Duration::from_secs(2);
    cluster.run(1);
    cluster.serve(service);
    cluster.call(ada, "ada");
    cluster.run(5);
    assert_eq!(cluster.serve(service).len(), 1);
}

#[test]
fn a_service_that_was_silent_gets_calls_again_once_it_answers_a_later_probe() {
    let mut cluster = calm();
    let (ada, service) = (cluster.connect(0, "ada"), cluster.hire(1));
    cluster.run(200);
    cluster.read(service);
    cluster.run(25);
    cluster.serve(service);
    cluster.call(ada, "ada");
    cluster.run(5);
    assert_eq!(cluster.serve(service).len(), 1);
}

#[test]
fn a_service_whose_offers_are_queued_behind_its_writes_keeps_its_calls() {
    let mut cluster = calm();
    let (ada, service) = (cluster.connect(0, "ada"), cluster.hire(1));
    cluster.call(ada, "ada");
    for _ in 0..10 {
        cluster.run(25);
        cluster.servers[1].0.note_life(service.1);
    }
    cluster.serve(service);
    cluster.run(5);
    assert_eq!(cluster.failures(ada), [Failure::Delivered]);
}

#[test]
fn a_service_that_is_working_off_a_long_answer_keeps_its_calls() {
    let mut cluster = calm();
    let (ada, service) = (cluster.connect(0, "ada"), cluster.hire(1));
    cluster.call(ada, "ada");
    cluster.run(5);
    let clients = &mut cluster.servers[1].1;
    clients.0.get_mut(&service.1).unwrap().extend(vec![Kind::Probe(true); 6000]);
    clients.1 = true;
    cluster.run(250);
    cluster.serve(service);
    cluster.run(5);
    assert_eq!(cluster.failures(ada), [Failure::Delivered]);
}

#[test]
fn a_service_that_withdraws_finishes_its_calls_and_no_other_can_answer_them() {
    let mut cluster = calm();
    let (ada, old) = (cluster.connect(0, "ada"), cluster.hire(1));
    cluster.call(ada, "ada");
    cluster.run(5);
    let new = cluster.hire(1);
    cluster.offer(old, false);
    cluster.run(5);
    (0..20).for_each(|it| _ = cluster.call(ada, &it.to_string()));
    cluster.run(5);
    let Some(Kind::Called(called)) = cluster.read(old).pop() else { panic!("it has one call") };
    assert_eq!(number_in(&called.payload), 1);
    for (from, expected) in [(new, &[][..]), (old, &[Failure::Delivered]), (old, &[])] {
        let reply = wire::Reply { call: called.call, payload: Some(Vec::new()) };
        cluster.servers[1].0.handle_reply(from.1, reply);
        cluster.run(3);
        assert_eq!(cluster.failures(ada), expected);
    }
    assert_eq!(cluster.serve(new).len(), 20);
}

#[test]
fn calls_that_just_miss_a_service_that_has_moved_follow_it_in_order() {
    let mut cluster = calm();
    let (old, ada) = (cluster.hire(0), cluster.connect(1, "ada"));
    cluster.run(5);
    cluster.servers[0].1.0.remove(&old.1);
    let made = [(); 8].map(|()| {
        cluster.run(1);
        cluster.call(ada, "ada")
    });
    let new = cluster.hire(2);
    cluster.run(15);
    assert_eq!(cluster.failures(ada), []);
    assert_eq!(Vec::from_iter(cluster.serve(new).iter().map(|it| number_in(&it.payload))), made);
}

#[test]
fn a_call_does_not_overtake_one_that_went_to_the_services_old_connection() {
    let mut cluster = calm();
    let (old, ada) = (cluster.hire(0), cluster.connect(1, "ada"));
    cluster.run(5);
    cluster.call(ada, "ada");
    cluster.offer(old, false);
    let new = cluster.hire(2);
    cluster.run(5);
    cluster.call(ada, "ada");
    cluster.run(20);
    assert_eq!([new, old].map(|it| cluster.serve(it).len()), [0, 1]);
    cluster.offer(old, false);
    cluster.run(5);
    assert_eq!(cluster.serve(new).len(), 1);
}

#[test]
fn a_service_that_closes_interrupts_only_the_calls_that_it_has_read() {
    let mut cluster = calm();
    let (old, ada) = (cluster.hire(0), cluster.connect(1, "ada"));
    cluster.run(5);
    let [_, unread] = [(); 2].map(|()| cluster.call(ada, "ada"));
    cluster.run(5);
    let is_call = |it| if let Kind::Called(it) = it { Some(it.call) } else { None };
    let last_call = cluster.read(old).into_iter().find_map(is_call);
    cluster.servers[0].0.handle_offer(old.1, wire::Offer { takes_calls: false, last_call });
    cluster.disconnect(old);
    let (new, on_its_way) = (cluster.hire(2), cluster.call(ada, "ada"));
    cluster.run(10);
    assert_eq!(cluster.failures(ada), [Failure::Interrupted]);
    assert_eq!(
        Vec::from_iter(cluster.serve(new).iter().map(|it| number_in(&it.payload))),
        [unread, on_its_way]
    );
}

#[test]
fn a_pool_shares_the_callers_and_each_keeps_to_its_service_on_any_server() {
    let mut cluster = calm();
    let services = [0, 1, 1, 2].map(|at| cluster.hire(at));
    cluster.run(3);
    for (account, at) in (0..400).flat_map(|it| [(it.to_string(), 0), (it.to_string(), 2)]) {
        let player = cluster.connect(at, &account);
        cluster.call(player, &account);
    }
    cluster.run(3);
    for service in services {
        let calls = cluster.serve(service);
        let callers = BTreeSet::from_iter(calls.iter().map(|it| &it.account)).len();
        assert!((60..140).contains(&callers) && calls.len() == 2 * callers, "{callers}");
    }
}

#[test]
fn what_is_over_a_limit_is_refused_with_the_reason() {
    let mut cluster = calm();
    let ada @ (_, id) = cluster.connect(0, "ada");
    let to = Some(Addressee::Account("ada".into()));
    cluster.servers[0].0.handle_send(cluster.now, (id, 1), None, Vec::new());
    cluster.servers[0].0.handle_send(cluster.now, (id, 2), to, vec![0; MAX_TALK_BYTES + 1]);
    cluster.run(1);
    (0..=TALK_WINDOW).for_each(|_| _ = cluster.call(ada, "ada"));
    cluster.run(1);
    assert_eq!(cluster.failures(ada), [Failure::NotAllowed, Failure::TooLong, Failure::Congested]);

    let (service, bob) = (cluster.connect(1, ""), cluster.connect(2, "bob"));
    (0..6000).for_each(|_| cluster.servers[2].1.tell(bob.1, Kind::Probe(true)));
    ["nobody", "bob"].into_iter().for_each(|to| _ = cluster.send(service, to));
    cluster.run(10);
    assert_eq!(cluster.failures(service), [Failure::NoListener, Failure::Congested]);
}

/// Players call and are sent messages while they change server. Returns each request's outcome.
fn play(seed: u64, has_faults: bool) -> BTreeMap<u64, Failure> {
    let mut cluster = Cluster::new(seed, (0.1, if has_faults { 0.02 } else { 0.0 }));
    let names = ["ada", "bob", "cy"];
    let mut players = names.map(|name| cluster.connect(0, name));
    let (sender, mut services) = (cluster.connect(0, ""), [cluster.hire(1), cluster.hire(2)]);
    let callers = names.map(|_| cluster.connect(0, ""));
    let (mut made, mut arrived, mut outcomes) = (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
    let mut newest = BTreeMap::new();
    for step in 0..2200 {
        let who = cluster.rng.random_range(0..names.len());
        match if step < 500 { cluster.rng.random_range(0..100) } else { 100 } {
            0 if has_faults => {
                cluster.servers[2] = cluster.start(2);
                for (player, name) in players.iter_mut().zip(names).rev().filter(|it| it.0.0 == 2) {
                    *player = cluster.connect(2, name);
                }
                services[1] = cluster.hire(2);
            }
            1..4 => {
                let at = cluster.rng.random_range(0..SERVERS);
                let new = cluster.connect(at, names[who]);
                cluster.disconnect(std::mem::replace(&mut players[who], new));
            }
            4..40 => _ = made.insert(cluster.call(callers[who], names[who]), names[who]),
            40..80 => _ = made.insert(cluster.send(sender, names[who]), names[who]),
            _ => {}
        }
        cluster.run(1);
        let mut arrive = |number: u64, name: &str, at: Option<usize>| {
            assert_eq!(made[&number], name, "seed {seed}");
            assert!(arrived.insert(number), "seed {seed}: {number} came twice");
            assert!(newest.insert((made[&number], at), number) < Some(number), "seed {seed}");
        };
        for (at, service) in services.into_iter().enumerate() {
            for call in cluster.serve(service) {
                arrive(number_in(&call.payload), &call.account, Some(at));
            }
        }
        let others = callers.into_iter().chain([sender]).map(|end| (end, ""));
        for (end, name) in players.into_iter().zip(names).chain(others) {
            for talk in cluster.read(end) {
                match talk {
                    Kind::Message(payload) => arrive(number_in(&payload), name, None),
                    Kind::Outcome(it) => {
                        let is_reply = end != sender && it.failure() == Failure::Delivered;
                        assert!(!is_reply || number_in(&it.payload) == it.request);
                        assert_eq!(outcomes.insert(it.request, it.failure()), None);
                    }
                    other => panic!("seed {seed}: a player was told {other:?}"),
                }
            }
        }
    }
    assert!(outcomes.keys().eq(made.keys()), "seed {seed}: a request has no answer");
    for (number, outcome) in outcomes.iter().filter(|(_, it)| **it != Failure::Interrupted) {
        assert_eq!(arrived.contains(number), *outcome == Failure::Delivered, "seed {seed}");
    }
    outcomes
}

#[test]
fn under_loss_and_restarts_all_arrives_at_most_once_in_order_and_its_sender_is_told_the_truth() {
    let outcomes = Vec::from_iter((0..200).flat_map(|seed| play(seed, true).into_values()));
    let share = |of| outcomes.iter().filter(|it| **it == of).count() * 100 / outcomes.len();
    assert!(share(Failure::Delivered) > 70 && share(Failure::Interrupted) > 0);
}

#[test]
fn without_faults_nothing_is_left_in_doubt() {
    for seed in 0..50 {
        assert!(play(seed, false).values().all(|it| *it != Failure::Interrupted), "seed {seed}");
    }
}
