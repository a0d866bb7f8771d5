use std::{
    hash::{BuildHasher, RandomState},
    thread,
};

use meridian_placement::{Contact, DataFolder, History, Member, Standing};
use meridian_world::RegionId;
use meridian_world::World;
use mio::{Events, Poll};

use super::*;
use crate::clock::Clock;

const SECRET: [u8; 32] = [1; 32];

fn world() -> World {
    World::from_toml("name = 'town'\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 0.02")
        .unwrap()
}

/// Two listeners, and a map that names them as servers 0 and 1 on `host`.
fn cluster(host: &str) -> ([TcpListener; 2], Map) {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let member = |listener: &TcpListener| Member {
        peer_address: format!("{host}:{}", listener.local_addr().unwrap().port()),
        client_url: String::new(),
        domain: listener.local_addr().unwrap().to_string(),
        standing: Standing::Serving,
    };
    let members = (0..).map(ServerId).zip(listeners.iter().map(member)).collect();
    (
        listeners,
        Map {
            revision: 1,
            cluster: 7,
            world: world(),
            members,
            placement: Vec::new(),
            founders: BTreeMap::new(),
            folders: BTreeMap::new(),
            history: History::default(),
            standbys: Vec::new(),
            contact: Contact::Confirmed,
            copies_so_far: None,
            bookings: Default::default(),
        },
    )
}

struct End {
    poll: Poll,
    peers: Peers,
    clock: Clock,
    other: ServerId,
    received: Vec<Bytes>,
}

impl End {
    fn new(me: usize, secret: [u8; 32], listeners: &[TcpListener; 2], map: &Map) -> Self {
        let (poll, listener) = (Poll::new().unwrap(), listeners[me].try_clone().unwrap());
        let [me, other] = [me, 1 - me].map(|id| ServerId(id as _));
        let greeting = Greeting::new(me, RandomState::new().hash_one(()), None, map);
        let peers = Peers::new(greeting, &secret, listener, BTreeMap::new(), map, poll.registry());
        Self { poll, peers: peers.unwrap(), clock: Clock::start(), other, received: Vec::new() }
    }

    /// The same server's front, which gets the links that others dial only while `self` runs.
    fn front(&mut self, map: &Map) -> Self {
        self.lane(Lane::Fronts, map)
    }

    fn lane(&mut self, lane: Lane, map: &Map) -> Self {
        let poll = Poll::new().unwrap();
        let peers = self.peers.open_lane(lane, map, poll.registry()).unwrap();
        Self { poll, peers, clock: Clock::start(), other: self.other, received: Vec::new() }
    }

    fn send(&mut self, packet: &[u8]) {
        self.peers.send(self.clock.now(), self.other, packet.to_vec().into());
    }

    /// Why it would halt, now or after waiting for its directory.
    fn halt(&mut self) -> Option<Halt> {
        let now = self.clock.now();
        self.peers.poll_halt(now).or_else(|| self.peers.poll_halt(now + gate::CATCH_UP_TIME))
    }

    fn is_refused(&self) -> bool {
        self.peers.peers[&self.other].next_dial - self.clock.now() > SLOWEST_REDIAL
    }

    fn turn(&mut self) {
        self.turn_at(self.clock.now());
    }

    fn turn_at(&mut self, now: Moment) {
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| self.peers.handle_event(event));
        self.peers.receive(now, |from, packet| {
            assert_eq!(from, self.other);
            self.received.push(packet);
        });
        self.peers.flush(now, &meridian_world::Inline);
    }
}

/// Lets both ends run until `is_done`, which may also send.
fn run(a: &mut End, b: &mut End, mut is_done: impl FnMut(&mut End, &mut End) -> bool) {
    let clock = Clock::start();
    while !is_done(a, b) {
        assert!(clock.now() < Moment(0) + Duration::from_secs(60), "it never happened");
        a.turn();
        b.turn();
        thread::sleep(Duration::from_micros(100));
    }
}

fn exchange(a: &mut End, b: &mut End, packet: &'static [u8]) {
    run(a, b, |a, b| {
        [a, b].map(|end| {
            end.send(packet);
            end.received.contains(&packet.into())
        }) == [true; 2]
    });
}

#[test]
fn servers_that_dial_each_other_at_once_by_name_pass_packets_of_any_size() {
    let (listeners, map) = cluster("localhost");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    exchange(&mut a, &mut b, b"hello");

    let snapshot: Bytes = (0..40 << 20).map(|i| (i % 251) as u8).collect();
    a.send(&snapshot);
    run(&mut a, &mut b, |_, b| b.received.contains(&snapshot));
}

#[test]
fn fronts_get_a_link_of_their_own_which_works_while_the_hosts_are_stuck() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    let (mut a_front, mut b_front) = (a.front(&map), b.front(&map));
    exchange(&mut a, &mut b, b"heartbeat");
    run(&mut a_front, &mut b_front, |a_front, b_front| {
        a_front.send(b"open");
        a.turn();
        b.turn();
        !b_front.received.is_empty()
    });

    a.send(&vec![0; 20 << 20]);
    a.turn();
    b_front.send(b"frame");
    run(&mut a_front, &mut b_front, |a_front, _| !a_front.received.is_empty());
    assert_eq!(a_front.received, ["frame"]);
    assert!(b_front.received.iter().all(|packet| packet == "open"));
    assert!(a.received.iter().chain(&b.received).all(|packet| packet == "heartbeat"));
}

#[test]
fn no_packet_is_lost_as_a_link_is_handed_to_the_front() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    let (mut a_front, mut b_front) = (a.front(&map), b.front(&map));
    let packets: Vec<Bytes> = (0..100).map(|number| vec![number; 10_000].into()).collect();
    // Written behind the welcome, before the other front has taken the link.
    run(&mut a_front, &mut b, |a_front, _| {
        a.turn();
        let is_open = !a_front.peers.peers[&a_front.other].links.is_empty();
        is_open || a_front.peers.dial(a_front.clock.now(), a_front.other).is_err()
    });
    packets.iter().for_each(|packet| a_front.send(packet));
    run(&mut a_front, &mut b_front, |_, b_front| {
        b.turn();
        b_front.received.len() >= packets.len()
    });
    assert!(b_front.received == packets && b.received.is_empty());
}

#[test]
fn a_front_that_is_seldom_free_to_read_takes_more_than_one_read_of_frames() {
    let (listeners, map) = cluster("127.0.0.1");
    socket2::SockRef::from(&listeners[1]).set_recv_buffer_size(1 << 20).unwrap();
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    let (mut a_front, mut b_front) = (a.front(&map), b.front(&map));
    run(&mut a_front, &mut b_front, |a_front, b_front| {
        a_front.send(b"open");
        a.turn();
        b.turn();
        !b_front.received.is_empty()
    });
    // The kernel may hold some of a burst back, until its window has opened.
    let burst = vec![7; 160 << 10];
    let comes_in_one_turn = |_| {
        b_front.received.clear();
        a_front.send(&burst);
        a_front.turn();
        thread::sleep(Duration::from_millis(20));
        b_front.turn();
        let has_come = |end: &End| end.received.iter().any(|it| *it == burst);
        let came_at_once = has_come(&b_front);
        run(&mut a_front, &mut b_front, |_, b_front| has_come(b_front));
        came_at_once
    };
    assert!((0..50).any(comes_in_one_turn));
}

#[test]
fn a_restarted_server_is_linked_again() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    exchange(&mut a, &mut b, b"before");
    b = End::new(1, SECRET, &listeners, &map);
    run(&mut a, &mut b, |a, b| {
        a.send(b"after");
        !b.received.is_empty()
    });
}

#[test]
fn a_peer_that_stops_reading_costs_bounded_memory() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    exchange(&mut a, &mut b, b"hello");
    let packet = vec![0; 1 << 20];
    for _ in 0..100 {
        a.send(&packet);
        a.turn();
        let backlogs = a.peers.links.iter().map(|(_, link)| link.stream.backlog_bytes());
        assert!(backlogs.sum::<usize>() < limits::MAX_PEER_BACKLOG_BYTES + 2 * packet.len());
    }
}

#[test]
fn a_peer_lags_from_when_much_waits_for_it_until_it_has_read_that_and_is_then_looked_at_no_more() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    exchange(&mut a, &mut b, b"hello");
    a.send(&vec![0; limits::MAX_PEER_BACKLOG_BYTES]);
    (0..2).for_each(|_| a.turn());
    assert_eq!(Vec::from_iter(a.peers.lagging()), [a.other]);
    run(&mut a, &mut b, |a, _| a.peers.backed_up.is_empty());
    assert_eq!(a.peers.lagging().count(), 0);
}

#[test]
fn a_stranger_or_a_server_of_another_cluster_is_neither_heard_nor_told_anything() {
    let (listeners, map) = cluster("127.0.0.1");
    let other_cluster = Map { cluster: 8, ..map.clone() };
    for (secret, their_map) in [([2; 32], &map), (SECRET, &other_cluster)] {
        let mut member = End::new(0, SECRET, &listeners, &map);
        let mut stranger = End::new(1, secret, &listeners, their_map);
        run(&mut member, &mut stranger, |member, stranger| {
            [member, stranger].map(|end| {
                end.send(b"let me in");
                end.is_refused()
            }) == [true; 2]
        });
        assert!(member.received.is_empty() && stranger.received.is_empty());
    }
}

#[test]
fn a_greeting_that_differs_is_refused_with_the_difference() {
    let ours = Greeting::new(ServerId(0), 1, None, &cluster("127.0.0.1").1);
    let theirs = Greeting { from: ServerId(1), ..ours.clone() };
    let other_world = World { avatar_grace_ms: 1234, ..world() };
    for (packet, dialled, outcome) in [
        (theirs.encode(), None, Ok((ServerId(1), Lane::Hosts))),
        (
            Greeting { lane: Lane::Fronts, ..theirs.clone() }.encode(),
            None,
            Ok((ServerId(1), Lane::Fronts)),
        ),
        (theirs.encode(), Some(ServerId(2)), Err(Mismatch::Server(ServerId(1)))),
        (ours.encode(), None, Err(Mismatch::Server(ServerId(0)))),
        (Greeting { cluster: 8, ..theirs.clone() }.encode(), None, Err(Mismatch::Cluster(8))),
        (Greeting { world: other_world, ..theirs }.encode(), None, Err(Mismatch::World)),
        (vec![99], None, Err(Mismatch::Format(99))),
        (vec![], None, Err(Mismatch::Garbled)),
    ] {
        assert_eq!(ours.check(&packet, dialled).map(|it| (it.from, it.lane)), outcome);
    }
}

/// The same map at a later revision, at which server 1's name passed to another folder.
fn with_replacement(map: &mut Map) -> Map {
    let folder = |id, since| DataFolder { id, since };
    map.folders = [(ServerId(0), folder(10, 1)), (ServerId(1), folder(11, 1))].into();
    let mut later = Map { revision: 2, ..map.clone() };
    later.folders.insert(ServerId(1), folder(12, 2));
    later
}

#[test]
fn a_server_whose_folder_was_replaced_loses_its_links_and_is_told_why() {
    let (listeners, mut map) = cluster("127.0.0.1");
    let later = with_replacement(&mut map);
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    exchange(&mut a, &mut b, b"before");
    a.peers.handle_map(&Map { contact: Contact::Lost, ..later });
    b.peers.handle_map(&Map { contact: Contact::Lost, ..map });
    run(&mut a, &mut b, |_, b| {
        b.send(b"after");
        b.halt().is_some()
    });
    a.turn();
    assert!(!a.received.contains(&"after".into()) && a.halt().is_none());
}

#[test]
fn its_replacement_is_linked_even_by_a_server_that_has_not_heard_of_it() {
    let (listeners, mut map) = cluster("127.0.0.1");
    let later = with_replacement(&mut map);
    let [mut a, mut b] =
        [(0, &map), (1, &later)].map(|(me, it)| End::new(me, SECRET, &listeners, it));
    exchange(&mut a, &mut b, b"hello");
    assert!(a.halt().is_none() && b.halt().is_none());
}

#[test]
fn a_copy_of_a_running_server_gets_no_link_even_if_it_claims_the_same_address() {
    for is_address_claimed in [false, true] {
        let ((listeners, map), (elsewhere, drill)) = (cluster("127.0.0.1"), cluster("127.0.0.1"));
        let mut copied = map.clone();
        if !is_address_claimed {
            copied.members.insert(ServerId(1), drill.members[&ServerId(1)].clone());
        }
        let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
        let mut copy = End::new(1, SECRET, &elsewhere, &copied);
        let mut a_front = a.front(&map);
        for mut end in [copy.front(&copied), copy] {
            run(&mut a, &mut b, |a, _| {
                end.send(b"delete");
                end.turn();
                a_front.turn();
                assert!(a.received.is_empty() && a_front.received.is_empty());
                end.is_refused()
            });
        }
        exchange(&mut a, &mut b, b"hello");
    }
}

fn with_recovery(map: &Map, contact: Contact) -> Map {
    let mut map = Map { contact, ..map.clone() };
    map.history.add_recovery(9, 1, &[RegionId(0)]);
    map
}

#[test]
fn a_later_recovery_gets_no_link_and_halts_a_server_that_may_have_been_off_for_it() {
    use Contact::{Confirmed, Lost, Unanswered};
    for (own, theirs, halts) in [
        (Confirmed, Confirmed, [true, false]),
        (Confirmed, Unanswered, [true, true]),
        (Lost, Unanswered, [true, true]),
        (Lost, Lost, [true, false]),
        (Unanswered, Lost, [true, false]),
        (Unanswered, Unanswered, [true, false]),
    ] {
        let (listeners, map) = cluster("127.0.0.1");
        let maps = [Map { contact: own, ..map.clone() }, with_recovery(&map, theirs)];
        let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &maps[me]));
        run(&mut a, &mut b, |a, b| {
            [a, b].map(|end| {
                end.send(b"follow me");
                end.is_refused()
            }) == [true; 2]
        });
        assert!(a.received.is_empty() && b.received.is_empty());
        assert_eq!([a.halt().is_some(), b.halt().is_some()], halts, "{own:?}, {theirs:?}");
    }
}

#[test]
fn a_tested_folder_without_a_directory_halts_alone_among_servers_that_knew_the_true_one() {
    for contact in [Contact::Confirmed, Contact::Lost] {
        let (listeners, map) = cluster("127.0.0.1");
        let map = Map { contact, ..map };
        let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
        exchange(&mut a, &mut b, b"before");
        b = End::new(1, SECRET, &listeners, &with_recovery(&map, Contact::Unanswered));
        run(&mut a, &mut b, |a, b| {
            [a, b].map(|end| {
                end.send(b"follow me");
                end.is_refused()
            }) == [true; 2]
        });
        assert!(a.halt().is_none() && !a.peers.is_in_doubt());
        assert!(b.halt().is_some() && b.received.is_empty());
    }
}

#[test]
fn only_a_peer_that_a_directory_has_confirmed_gets_a_lasting_verdict_for_its_recovery() {
    use Contact::{Confirmed, Empty, Lost, Unanswered};
    for contacts in [&[Unanswered][..], &[Empty], &[Lost], &[Unanswered, Confirmed, Unanswered]] {
        let map = cluster("127.0.0.1").1;
        let mut gate = Gate::new(Greeting::new(ServerId(0), 1, None, &map));
        for &contact in contacts {
            let theirs = Greeting::new(ServerId(1), 1, None, &with_recovery(&map, contact));
            gate.compare_identities(Moment(0), &theirs);
        }
        let is_confirmed = contacts.iter().any(|it| it.was_confirmed());
        assert_eq!(gate.unlisted_recovery().is_some(), is_confirmed, "{contacts:?}");
        assert_eq!(gate.poll_halt(Moment(0)).is_some(), !is_confirmed, "{contacts:?}");
        let halt = gate.poll_halt(Moment(0) + gate::CATCH_UP_TIME).unwrap();
        assert_eq!(matches!(halt, Halt::PassedOver { .. }), is_confirmed, "{contacts:?}");
    }
}

#[test]
fn a_later_recovery_is_noticed_whichever_end_dials_and_on_any_lane() {
    for dialler in 0..3 {
        let (listeners, map) = cluster("127.0.0.1");
        let maps = [map.clone(), with_recovery(&map, Contact::Confirmed)];
        let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &maps[me]));
        let mut front = a.front(&map);
        run(&mut a, &mut b, |a, b| {
            [&mut *a, b, &mut front][dialler].send(b"hello");
            front.turn();
            a.halt().is_some()
        });
    }
}

#[test]
fn a_recovery_under_another_directory_halts_a_server_whatever_its_own_says() {
    for contact in [Contact::Confirmed, Contact::Lost] {
        let (listeners, map) = cluster("127.0.0.1");
        let mut restored = map.clone();
        restored.history.branch(8);
        let maps = [Map { contact, ..map }, with_recovery(&restored, Contact::Confirmed)];
        let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &maps[me]));
        run(&mut a, &mut b, |a, _| {
            a.send(b"follow me");
            a.is_refused()
        });
        assert!(matches!(a.halt(), Some(Halt::PassedOver { .. })) && b.halt().is_none());
    }
}

#[test]
fn a_running_server_has_time_to_read_of_a_recovery_in_its_own_directory() {
    for does_read in [true, false] {
        let map = cluster("127.0.0.1").1;
        let later = with_recovery(&map, Contact::Confirmed);
        let greeting = |me, map| Greeting::new(ServerId(me), 1, None, map);
        let (mut gate, now) = (Gate::new(greeting(0, &map)), Moment(0) + Duration::from_secs(60));
        gate.compare_identities(Moment(0), &greeting(1, &map));
        gate.compare_identities(now, &greeting(1, &later));
        assert_eq!((gate.poll_halt(now), gate.is_in_doubt()), (None, true));
        gate.handle_map(if does_read { &later } else { &map });
        assert_eq!(gate.is_in_doubt(), !does_read);
        assert_eq!(gate.poll_halt(now + gate::CATCH_UP_TIME).is_none(), does_read);
    }
}

#[test]
fn a_drill_at_a_listed_address_halts_no_server_whose_directory_goes_down() {
    let (listeners, map) = cluster("127.0.0.1");
    let mut drill = map.clone();
    drill.history.branch(8);
    let maps = [Map { contact: Contact::Lost, ..map }, drill];
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &maps[me]));
    run(&mut a, &mut b, |a, _| {
        a.send(b"follow me");
        a.is_refused()
    });
    assert!(a.halt().is_none() && b.received.is_empty());
}

#[test]
fn a_link_outlasts_a_new_identity_only_if_both_ends_take_it() {
    for do_both in [true, false] {
        let (listeners, map) = cluster("127.0.0.1");
        let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
        run(&mut a, &mut b, |a, b| {
            a.send(b"before");
            !b.received.is_empty()
        });
        let later = with_recovery(&map, Contact::Confirmed);
        a.peers.handle_map(&later);
        if do_both {
            b.peers.handle_map(&later);
        }
        exchange(&mut a, &mut b, b"meanwhile");
        a.peers.sweep(a.clock.now() + gate::CATCH_UP_TIME);
        assert_eq!(!a.peers.peers[&a.other].links.is_empty(), do_both);
    }
}

#[test]
fn a_server_that_finds_its_directory_empty_halts_if_its_peers_have_theirs() {
    let (listeners, map) = cluster("127.0.0.1");
    let maps = [Map { contact: Contact::Empty, ..map.clone() }, map];
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &maps[me]));
    exchange(&mut a, &mut b, b"hello");
    run(&mut a, &mut b, |a, _| a.halt() == Some(Halt::OtherDirectory));
    assert_eq!(b.halt(), None);
}

#[test]
fn but_not_if_one_of_the_two_was_only_slower_to_read_the_same_directory() {
    for both in [Contact::Confirmed, Contact::Empty] {
        let map = cluster("127.0.0.1").1;
        let greeting =
            |me, contact| Greeting::new(ServerId(me), 1, None, &Map { contact, ..map.clone() });
        let mut gate = Gate::new(greeting(0, Contact::Empty));
        gate.compare_directories(Moment(0), &greeting(1, Contact::Confirmed));
        let soon = Moment(0) + Duration::from_secs(1);
        assert_eq!(gate.poll_halt(soon), None);
        gate.handle_map(&Map { contact: both, ..map.clone() });
        gate.compare_directories(soon, &greeting(1, both));
        assert_eq!(gate.poll_halt(soon + gate::CATCH_UP_TIME), None);
    }
}

#[test]
fn a_greeting_does_not_grow_with_the_cluster_and_a_new_disk_makes_nobody_repeat_it() {
    let (_, mut map) = cluster("127.0.0.1");
    let mut gate = Gate::new(Greeting::new(ServerId(0), u64::MAX, None, &map));
    map.folders.extend((0..1000).map(|id| (ServerId(id), DataFolder { id: u64::MAX, since: 9 })));
    assert!(!gate.handle_map(&map));
    for region in 0..1000 {
        map.history.add_recovery(u64::MAX, 1, &[RegionId(region)]);
    }
    assert!(gate.handle_map(&map) && gate.own().encode().len() < 128);
}

#[test]
fn idle_strangers_get_few_files_and_keep_no_peer_out() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    let files = OpenFiles(320);
    a.peers.max_strangers = files.for_strangers();
    let connect = |_| std::net::TcpStream::connect(listeners[0].local_addr().unwrap()).unwrap();
    let _strangers = Vec::from_iter((0..200).map(connect));
    run(&mut a, &mut b, |a, b| {
        assert!(files.for_clients() + a.peers.links.len() < files.0 - 100);
        b.send(b"hello");
        !a.received.is_empty()
    });
}

#[test]
fn the_express_lane_passes_a_backlog_on_the_hosts_lane() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    let [mut a_express, mut b_express] = [&mut a, &mut b].map(|it| it.lane(Lane::Express, &map));
    exchange(&mut a, &mut b, b"hello");
    assert_eq!(a.peers.congested(a.clock.now()), []);

    let (now, entry) = (a.clock.now(), Bytes::from(vec![0; 30 << 20]));
    a.peers.send(now, a.other, entry.clone());
    a.turn();
    assert_eq!(a.peers.congested(now), [a.other]);
    run(&mut a_express, &mut b_express, |a_express, b_express| {
        a_express.send(b"vote");
        b.turn();
        !b_express.received.is_empty()
    });
    assert!(!b.received.contains(&entry) && !b.received.contains(&"vote".into()));
}

#[test]
fn a_dial_that_a_hung_server_has_taken_does_not_hold_up_the_link_to_its_replacement() {
    let (listeners, map) = cluster("127.0.0.1");
    let hung = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut old_map = map.clone();
    old_map.members.get_mut(&ServerId(1)).unwrap().peer_address =
        hung.local_addr().unwrap().to_string();
    let [mut a, mut b] =
        [(0, &old_map), (1, &map)].map(|(me, it)| End::new(me, SECRET, &listeners, it));
    // The clocks stand still, so that the dial can't simply time out.
    let mut turn = |a: &mut End| {
        a.peers.send(Moment(0), a.other, "hello".into());
        a.turn_at(Moment(0));
        b.turn_at(Moment(0));
        thread::sleep(Duration::from_millis(1));
        !b.received.is_empty()
    };
    while !a.peers.links.iter().any(|(_, link)| link.is_connected) {
        turn(&mut a);
    }
    a.peers.handle_map(&map);
    assert!((0..20_000).any(|_| turn(&mut a)));
}

#[test]
fn two_servers_that_disagree_on_their_newest_link_come_to_send_on_the_same() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    [&mut a, &mut b].into_iter().for_each(|end| end.send(b"hello"));
    let links = |end: &End| end.peers.peers[&end.other].links.clone();
    run(&mut a, &mut b, |a, b| {
        links(a).len() + links(b).len() == 4 && a.received.len() + b.received.len() == 2
    });
    // Whichever link the first chooses, the second follows it.
    let chosen = [1, 2].map(|round| {
        a.peers.peers.get_mut(&a.other).unwrap().links.reverse();
        a.send(b"again");
        run(&mut a, &mut b, |_, b| b.received.len() == 1 + round);
        links(&b)[1]
    });
    assert_ne!(chosen[0], chosen[1]);
}

#[test]
fn a_peer_whose_link_ends_is_dead_only_if_a_new_one_is_refused() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    drop(listeners);
    for count in 1..=2 {
        run(&mut a, &mut b, |a, b| {
            a.send(b"hello");
            !b.received.is_empty()
        });
        assert_eq!(a.peers.take_events(), [], "after {count} links");
        if count == 1 {
            Vec::from_iter(b.peers.links.iter().map(|(key, _)| key))
                .into_iter()
                .for_each(|key| b.peers.remove(key));
            b.received.clear();
        }
    }
    drop(b);
    let (clock, refused) = (Clock::start(), LinkEvent::Refused(a.other));
    while !a.peers.take_events().contains(&refused) {
        assert!(clock.now() < Moment(0) + Duration::from_secs(60), "it never happened");
        a.turn();
    }
}

#[test]
fn handshakes_begin_a_few_at_a_time_and_frozen_peers_hold_up_the_rest_only_briefly() {
    let (listeners, mut map) = cluster("127.0.0.1");
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = frozen.local_addr().unwrap().to_string();
    let member = Member { peer_address, ..map.members[&ServerId(1)].clone() };
    let ids = Vec::from_iter((2..2 + 3 * MAX_HANDSHAKES as u32).map(ServerId));
    map.members.extend(ids.iter().map(|&id| (id, member.clone())));
    let mut end = End::new(0, SECRET, &listeners, &map);
    for round in 1..=3 {
        let now = Moment(0) + MAX_WAIT * round;
        for _ in 0..10 {
            ids.iter().for_each(|&id| end.peers.send(now, id, Bytes::from_static(b"hello")));
            end.turn_at(now);
            while end.peers.links.iter().any(|(_, link)| !link.is_connected) {
                let mut events = Events::with_capacity(16);
                end.poll.poll(&mut events, None).unwrap();
                events.iter().for_each(|event| end.peers.handle_event(event));
            }
        }
        assert_eq!(end.peers.links.len(), round as usize * MAX_HANDSHAKES);
    }
}

#[test]
fn a_refusal_at_another_address_of_a_peers_name_is_no_death_but_one_at_its_own_is() {
    let (listeners, map) = cluster("127.0.0.1");
    let [mut a, mut b] = [0, 1].map(|me| End::new(me, SECRET, &listeners, &map));
    let own = listeners[1].local_addr().unwrap();
    // Bound, so that no other test listens there.
    let deaf = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    deaf.bind(&SocketAddr::new(own.ip(), 0).into()).unwrap();
    let other = deaf.local_addr().unwrap().as_socket().unwrap();
    a.peers.peers.get_mut(&a.other).unwrap().address.pretend(&[own, other, other]);
    let is_dead = |a: &End| a.peers.events.iter().any(|it| matches!(it, LinkEvent::Refused(_)));
    for _ in 0..6 {
        exchange(&mut a, &mut b, b"hello");
        Vec::from_iter(b.peers.links.iter().map(|it| it.0))
            .into_iter()
            .for_each(|it| b.peers.remove(it));
        (a.received, b.received) = Default::default();
    }
    exchange(&mut a, &mut b, b"again");
    assert!(!is_dead(&a));
    drop((b, listeners));
    let clock = Clock::start();
    while !is_dead(&a) {
        assert!(clock.now() < Moment(0) + Duration::from_secs(60), "its death went unnoticed");
        a.turn();
    }
}
