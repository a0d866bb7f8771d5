use super::*;
use crate::{CpuUse, Starvation};

const STEP_MS: u64 = timing::STEP.as_millis() as u64;

struct Server {
    mesh: Mesh<()>,
    timeouts: TimeoutClock,
    pacemaker: Pacemaker,
    presence: Presence,
    /// What has come, and when it can be read.
    inbox: Vec<(u64, ServerId, Bytes)>,
    messages: usize,
    packets: usize,
    /// For each server that has fallen silent, when that was.
    silences: Vec<(u32, u64)>,
}

/// Servers in a ring, each a partner of the next and of the one before. All tick together.
#[derive(Default)]
struct Cluster {
    servers: Vec<Server>,
    now_ms: u64,
    cuts: Vec<(u32, u32)>,
    frozen: Option<u32>,
    /// Only its pacemaker runs.
    busy: Option<u32>,
    /// The same for these, whose hosts creep on with a fiftieth of a core.
    starved: Vec<u32>,
    /// All to and from this server takes so much longer.
    delay: Option<(u32, u64)>,
    sends_twice: bool,
    packets_between: BTreeMap<(u32, u32), usize>,
}

impl Cluster {
    fn of(count: u32) -> Self {
        let members = BTreeSet::from_iter((0..count).map(ServerId));
        let server = |id: u32| {
            let mut mesh = Mesh::new(ServerId(id), 7);
            mesh.set_members(&members);
            mesh.set_partners([id + 1, id + count - 1].map(|it| ServerId(it % count)));
            Server {
                mesh,
                timeouts: TimeoutClock::new(Moment(0)),
                pacemaker: Pacemaker::default(),
                presence: Presence { health: Health::Healthy, ..Presence::default() },
                inbox: Vec::new(),
                messages: 0,
                packets: 0,
                silences: Vec::new(),
            }
        };
        let mut cluster = Self { servers: (0..count).map(server).collect(), ..Self::default() };
        cluster.run(1000);
        cluster
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            self.now_ms += STEP_MS;
            // What is sent at a tick is read, and passed on, before the next.
            for is_tick in [true, false, false] {
                (0..self.servers.len() as u32).for_each(|id| self.turn(id, is_tick));
            }
        }
    }

    fn turn(&mut self, id: u32, is_tick: bool) {
        let (now_ms, now) = (self.now_ms, Moment(1000 * self.now_ms));
        let server = &mut self.servers[id as usize];
        if self.frozen == Some(id) {
            return;
        } else if self.busy == Some(id) || self.starved.contains(&id) {
            let used = Duration::from_millis(now_ms / 50) * self.starved.contains(&id).into();
            let pulses = server.pacemaker.poll_pulses(now, CpuUse { process: used, host: used });
            return pulses.into_iter().for_each(|(to, pulse)| self.carry(id, to, pulse));
        }
        server.timeouts.advance(now);
        server.mesh.set_time(now);
        for (_, from, packet) in server.inbox.extract_if(.., |it| it.0 <= now_ms) {
            server.messages += server.mesh.handle_packet(from, &packet).map_or(0, |it| it.2.len());
        }
        if is_tick {
            server.mesh.tick(&server.timeouts);
            server
                .silences
                .extend(std::iter::from_fn(|| server.mesh.poll_silent()).map(|it| (it.0, now_ms)));
            if now_ms % 100 == 0 {
                server.mesh.beat(server.presence.clone());
            }
            server.mesh.speak();
        }
        server.mesh.reset_pacemaker(now, true, &mut server.pacemaker);
        let packets = Vec::from_iter(std::iter::from_fn(|| server.mesh.poll_packet(Stamp(0))));
        packets.into_iter().for_each(|(to, packet)| self.carry(id, to, packet));
    }

    fn carry(&mut self, from: u32, to: ServerId, packet: Bytes) {
        self.servers[from as usize].packets += 1;
        *self.packets_between.entry((from, to.0)).or_default() += 1;
        let delay_ms = self.delay.filter(|it| [from, to.0].contains(&it.0)).map_or(0, |it| it.1);
        let copies =
            if self.cuts.contains(&(from, to.0)) { 0 } else { 1 + usize::from(self.sends_twice) };
        let arrival = (self.now_ms + delay_ms, ServerId(from), packet);
        self.servers[to.0 as usize].inbox.extend(vec![arrival; copies]);
    }

    fn reached_by(&self, id: u32) -> Vec<u32> {
        self.servers[id as usize].mesh.reachable().map(|(id, ..)| id.0).collect()
    }

    fn reaching(&self, id: u32) -> usize {
        self.servers.iter().filter(|it| it.mesh.heard_from(ServerId(id)).is_some()).count()
    }

    fn ms_until(&mut self, is_done: impl Fn(&Self) -> bool) -> u64 {
        let began_ms = self.now_ms;
        while !is_done(self) {
            assert!(self.now_ms < began_ms + 10_000, "it never happened");
            self.run(STEP_MS);
        }
        self.now_ms - began_ms
    }

    fn silences(&self) -> usize {
        self.servers.iter().map(|it| it.silences.len()).sum()
    }
}

/// Runs three servers for a while with these links down, and says whom server 0 can reach and
/// how many copies of one message from it reach server 1, on a network that sends all twice.
#[track_caller]
fn check(down: &[(u32, u32)], reachable: &[u32], copies: usize) {
    let mut cluster = Cluster { cuts: down.into(), sends_twice: true, ..Cluster::of(3) };
    cluster.run(1500);
    cluster.servers[0].mesh.send(ServerId(1), ());
    cluster.run(500);
    assert_eq!((&cluster.reached_by(0)[..], cluster.servers[1].messages), (reachable, copies));
}

#[test]
fn a_link_that_fails_in_either_direction_is_bypassed() {
    check(&[], &[1, 2], 1);
    check(&[(0, 1)], &[1, 2], 1);
    check(&[(1, 0)], &[1, 2], 1);
    check(&[(0, 1), (1, 0)], &[1, 2], 1);
}

#[test]
fn and_neither_end_is_given_up_meanwhile() {
    for (cuts, other) in
        [(vec![(0, 1)], 1), (vec![(0, 1), (1, 0)], 1), (vec![(0, 20), (20, 0)], 20)]
    {
        let mut cluster = Cluster { cuts, ..Cluster::of(40) };
        for _ in 0..100 {
            cluster.run(STEP_MS);
            assert_eq!([0, other].map(|it| cluster.reaching(it)), [39; 2]);
        }
    }
}

#[test]
fn a_server_that_nobody_hears_knows_that_it_is_alone() {
    check(&[(0, 1), (0, 2)], &[], 0);
    check(&[(0, 1), (2, 1)], &[2], 0);
}

#[test]
fn every_server_knows_of_a_freeze_as_soon_in_a_cluster_of_any_size() {
    for count in [6, 200] {
        let mut cluster = Cluster { frozen: Some(0), ..Cluster::of(count) };
        let began_ms = cluster.now_ms;
        let gone_ms = cluster.ms_until(|it| it.reaching(0) == 0);
        assert!((400..=540).contains(&gone_ms), "{gone_ms} ms on {count} servers");
        assert!(
            matches!(cluster.servers[1].silences[..], [(0, at)] if (180..=220).contains(&(at - began_ms)))
        );
        assert_eq!(cluster.silences(), count as usize - 1, "nobody else is lost");

        cluster.frozen = None;
        assert!(cluster.ms_until(|it| it.reaching(0) == count as usize - 1) <= 100);
        assert_eq!(cluster.servers[0].silences, [], "it blames nobody for its own pause");
    }
}

#[test]
fn a_server_that_is_cut_off_from_a_large_cluster_knows_as_soon() {
    let cuts = (1..200).flat_map(|other| [(0, other), (other, 0)]).collect();
    let mut cluster = Cluster { cuts, ..Cluster::of(200) };
    assert!(cluster.ms_until(|it| it.servers[0].mesh.heard().count() == 0) <= 540);
}

#[test]
fn an_idle_servers_packets_do_not_follow_the_size_of_the_cluster() {
    let [small, large] = [32, 200].map(|count| {
        let mut cluster = Cluster::of(count);
        let before = cluster.servers[9].packets;
        cluster.run(5000);
        (cluster.servers[9].packets - before) / 5
    });
    assert!(small.max(large) <= 220 && large <= small + small / 4, "{small} and {large} a second");
}

#[test]
fn an_idle_server_speaks_to_its_many_peers_a_few_at_a_time_and_leaves_none_out() {
    let mut cluster = Cluster::of(200);
    cluster.servers[9].presence.front_busy = Load(7);
    let in_a_beat = |_| {
        let before = cluster.servers[9].packets;
        cluster.run(100);
        cluster.servers[9].packets - before
    };
    let most = (0..80).map(in_a_beat).max().unwrap();
    assert!(most <= 40, "{most} in one heartbeat");
    let knows =
        |it: &Server| it.mesh.heard_from(ServerId(9)).is_none_or(|it| it.front_busy == Load(7));
    assert!(cluster.servers.iter().all(knows));
}

#[test]
fn a_change_of_health_reaches_every_server_with_the_next_heartbeat() {
    let mut cluster = Cluster::of(100);
    cluster.servers[0].presence.health = Health::Slow;
    let knows =
        |it: &Server| it.mesh.heard_from(ServerId(0)).is_none_or(|it| it.health == Health::Slow);
    assert!(cluster.ms_until(|it| it.servers.iter().all(knows)) <= 100);
}

#[test]
fn a_busy_host_keeps_its_place_but_one_that_is_stuck_does_not() {
    let mut cluster = Cluster { busy: Some(0), ..Cluster::of(40) };
    cluster.run(600);
    assert_eq!(cluster.silences(), 0);
    assert!(cluster.ms_until(|it| it.reaching(0) == 0) <= 540);
}

#[test]
fn what_is_sent_to_a_host_that_is_not_reading_is_gathered_and_none_of_it_is_lost() {
    let mut cluster = Cluster { busy: Some(0), ..Cluster::of(2) };
    for _ in 0..100 {
        cluster.servers[1].mesh.send(ServerId(0), ());
        cluster.run(STEP_MS);
    }
    assert!(cluster.servers[0].inbox.len() < 20, "{}", cluster.servers[0].inbox.len());
    cluster.busy = None;
    assert!(cluster.ms_until(|it| it.servers[0].messages == 100) <= 60);
}

#[test]
fn a_refusal_means_death_but_a_server_behind_a_firewall_is_soon_back_for_good() {
    let mut cluster = Cluster { cuts: vec![(0, 1), (1, 0)], ..Cluster::of(3) };
    cluster.servers[0].mesh.handle_link(LinkEvent::Refused(ServerId(1)));
    assert_eq!(cluster.reached_by(0), [2]);
    assert!(cluster.ms_until(|it| it.reached_by(0) == [1, 2]) <= 200);
    cluster.servers[0].mesh.handle_link(LinkEvent::Refused(ServerId(1)));
    assert_eq!(cluster.reached_by(0), [1, 2]);
}

#[test]
fn both_ends_soon_know_that_even_the_last_envelope_was_lost_and_later_forget_it() {
    let mut cluster = Cluster { cuts: vec![(0, 50)], ..Cluster::of(100) };
    cluster.servers[0].mesh.send(ServerId(50), ());
    cluster.run(STEP_MS);
    cluster.cuts.clear();
    assert!(cluster.ms_until(|it| worried(it) == 2) <= 160);
    assert!(cluster.ms_until(|it| worried(it) == 0) >= 200);
}

#[test]
fn a_distant_server_is_measured_and_is_then_given_time_to_answer() {
    let mut cluster = Cluster { delay: Some((0, 400)), ..Cluster::of(40) };
    cluster.run(3000);
    let round_trips =
        Vec::from_iter(cluster.servers[0].mesh.round_trips().map(|it| it.0.as_millis()));
    assert!(round_trips.len() >= 2 && round_trips.iter().all(|it| *it == 800), "{round_trips:?}");
    let before = cluster.silences();
    cluster.run(5000);
    assert_eq!((cluster.silences(), cluster.reaching(0)), (before, 39));
}

#[test]
fn a_server_that_comes_back_offers_nothing_until_its_next_heartbeat() {
    let mut cluster = Cluster { frozen: Some(1), ..Cluster::of(2) };
    cluster.run(1000);
    let [here, there] = &mut cluster.servers[..] else { unreachable!() };
    there.mesh.send(ServerId(0), ());
    here.mesh.handle_packet(ServerId(1), &there.mesh.poll_packet(Stamp(0)).unwrap().1);
    assert_eq!(
        Vec::from_iter(here.mesh.reachable().map(|(.., said)| said)),
        [&Presence::default()]
    );
}

/// The health with which a server is heard at each of these loads, after a silence.
fn healths_after_silence(own: Load, loads: [u16; 3]) -> [Health; 3] {
    let mut cluster = Cluster { frozen: Some(1), ..Cluster::of(2) };
    cluster.servers[0].presence.load = own;
    cluster.run(1000);
    cluster.frozen = None;
    loads.map(|load| {
        let there = &mut cluster.servers[1];
        there.presence.load = Load(load);
        there.mesh.beat(there.presence.clone());
        cluster.run(100);
        cluster.servers[0].mesh.heard_from(ServerId(1)).unwrap().health
    })
}

#[test]
fn a_server_that_comes_back_overloaded_is_unavailable_unless_this_one_is_behind_too() {
    use Health::{Healthy, Unavailable};
    assert_eq!(healths_after_silence(Load(20), [900, 20, 900]), [Unavailable, Healthy, Healthy]);
    assert_eq!(healths_after_silence(Load(900), [900; 3]), [Healthy; 3]);
}

#[test]
fn a_server_behind_a_congested_link_is_still_heard() {
    let mut cluster = Cluster { cuts: vec![(1, 0)], ..Cluster::of(2) };
    cluster.servers[1].mesh.set_congested(&[ServerId(0)]);
    for _ in 0..100 {
        cluster.run(STEP_MS);
        let [here, there] = &mut cluster.servers[..] else { unreachable!() };
        while let Some((_, packet)) = there.mesh.poll_express_packet() {
            here.mesh.handle_packet(ServerId(1), &packet);
        }
        assert_eq!(here.mesh.poll_express_packet(), None);
    }
    assert_eq!((cluster.reached_by(0), cluster.silences()), (vec![1], 0));
}

#[test]
fn a_congested_link_that_carries_nothing_is_bypassed_though_the_express_lane_works() {
    let mut cluster = Cluster { cuts: vec![(1, 0)], ..Cluster::of(3) };
    cluster.servers[1].mesh.set_congested(&[ServerId(0)]);
    for _ in 0..500 / STEP_MS {
        cluster.servers[1].mesh.send(ServerId(0), ());
        cluster.run(STEP_MS);
        while let Some((_, packet)) = cluster.servers[1].mesh.poll_express_packet() {
            cluster.servers[0].mesh.handle_packet(ServerId(1), &packet);
        }
    }
    assert!(cluster.servers[0].messages > 0);
    assert_eq!(cluster.silences(), 0);
}

/// Server 0 sends server 20 a message every 100 ms.
fn stream(cluster: &mut Cluster, messages: usize) {
    for _ in 0..messages {
        cluster.servers[0].mesh.send(ServerId(20), ());
        cluster.run(100);
    }
}

fn receipts(server: &Server) -> u64 {
    server.mesh.sent().named().find(|(kind, _)| *kind == "receipt").unwrap().1
}

fn worried(cluster: &Cluster) -> usize {
    cluster.servers.iter().flat_map(|it| it.mesh.lossy()).count()
}

#[test]
fn a_sparse_stream_is_seldom_answered_and_yet_the_loss_of_its_end_shows() {
    for length in 20..24 {
        let mut cluster = Cluster::of(40);
        let before = receipts(&cluster.servers[20]);
        stream(&mut cluster, length);
        assert!(receipts(&cluster.servers[20]) - before <= 7);
        cluster.cuts.push((0, 20));
        stream(&mut cluster, 1);
        cluster.cuts.clear();
        assert!(cluster.ms_until(|it| worried(it) == 2) <= 400);
    }
}

#[test]
fn a_link_that_fails_under_a_sparse_stream_is_bypassed_and_neither_end_is_given_up() {
    let mut cluster = Cluster::of(40);
    stream(&mut cluster, 6);
    cluster.cuts = vec![(0, 20), (20, 0)];
    stream(&mut cluster, 20);
    assert!(cluster.servers[20].messages >= 6 + 12, "{}", cluster.servers[20].messages);
    assert_eq!(cluster.silences(), 0);
}

#[test]
fn a_stream_in_a_large_cluster_is_answered_only_as_often_as_an_idle_peer_unless_it_has_a_crowd() {
    let answers = |teams: Vec<_>| {
        let mut cluster = Cluster::of(40);
        cluster.servers[0].presence.teams = teams;
        stream(&mut cluster, 10);
        let number = |it: &Cluster| it.packets_between[&(20, 0)];
        let before = number(&cluster);
        stream(&mut cluster, 80);
        number(&cluster) - before
    };
    assert!(answers(Vec::new()) <= 4);
    assert!(answers(vec![(meridian_world::RegionId(0), (0..4).map(ServerId).collect())]) >= 16);
    assert!(answers(vec![(meridian_world::RegionId(0), (0..2).map(ServerId).collect())]) <= 4);
}

#[test]
fn a_stream_gets_round_a_failed_link_as_soon_whenever_and_whichever_way_that_fails() {
    for (length, cuts) in (5..12).flat_map(|length| [(length, 1), (length, 2)]) {
        let mut cluster = Cluster::of(40);
        stream(&mut cluster, length);
        cluster.cuts = [(0, 20), (20, 0)][..cuts].to_vec();
        stream(&mut cluster, 10);
        let lost = length + 10 - cluster.servers[20].messages;
        assert!(lost <= 6 && cluster.silences() == 0, "{lost} were lost after {length}");
    }
}

#[test]
fn a_stream_hides_no_freeze_at_either_end() {
    let ms_until_all_know = |frozen, has_stream: bool| {
        let mut cluster = Cluster::of(40);
        stream(&mut cluster, 8 * usize::from(has_stream));
        cluster.frozen = Some(frozen);
        let knew = |it: &Cluster| it.reaching(frozen) == 0;
        let mut is_known = || {
            stream(&mut cluster, usize::from(has_stream));
            cluster.run(if has_stream { 0 } else { 100 });
            knew(&cluster)
        };
        100 * (1..100).find(|_| is_known()).expect("it is found out")
    };
    for frozen in [0, 20] {
        assert!(ms_until_all_know(frozen, true) <= ms_until_all_know(frozen, false));
    }
}

#[test]
fn a_reply_is_not_answered_and_yet_its_loss_shows() {
    for is_lost in [false, true] {
        let mut cluster = Cluster::of(40);
        let before = receipts(&cluster.servers[0]);
        cluster.servers[0].mesh.send(ServerId(20), ());
        cluster.run(STEP_MS);
        cluster.cuts.extend(is_lost.then_some((20, 0)));
        cluster.servers[20].mesh.send(ServerId(0), ());
        cluster.run(STEP_MS);
        cluster.cuts.clear();
        cluster.run(160);
        assert_eq!(worried(&cluster), if is_lost { 2 } else { 0 });
        assert!(is_lost || receipts(&cluster.servers[0]) == before);
    }
}

/// Whether the message can wait.
impl Payload for bool {
    fn needs_order(&self) -> bool {
        false
    }

    fn can_wait(&self) -> bool {
        *self
    }
}

#[test]
fn a_message_waits_for_less_than_a_step_and_only_if_a_packet_is_likely_to_leave() {
    let mut mesh = Mesh::new(ServerId(0), 7);
    mesh.set_members(&[0, 1].map(ServerId).into());
    let sends = [(2, true), (10, false), (22, true), (30, false), (42, true), (82, true)];
    let packets = (0..100).filter(|&ms| {
        mesh.set_time(Moment(1000 * ms));
        sends.iter().filter(|it| it.0 == ms).for_each(|it| mesh.send(ServerId(1), it.1));
        if ms % STEP_MS == 14 {
            mesh.speak();
        }
        mesh.poll_packet(Stamp(0)).is_some()
    });
    assert_eq!(Vec::from_iter(packets), [2, 10, 30, 60, 82]);
}

impl Cluster {
    fn those_that_count_as_slow(&self, id: u32) -> Vec<u32> {
        let is_slow = |it: &Presence| it.health == Health::Slow;
        let counts = |it: &Server| it.mesh.heard_from(ServerId(id)).is_some_and(is_slow);
        (0..).zip(&self.servers).filter(|(_, it)| counts(it)).map(|(id, _)| id).collect()
    }
}

#[test]
fn a_starved_host_is_found_slow_by_its_partners_before_its_turn_has_ended() {
    let mut cluster = Cluster { starved: vec![0], ..Cluster::of(5) };
    assert!(cluster.ms_until(|it| it.those_that_count_as_slow(0) == [1, 4]) <= 600);
    assert!(cluster.servers[0].mesh.stands_out_as_starved(ServerId(0)));
}

#[test]
fn a_host_that_stands_still_is_not_starved() {
    let mut cluster = Cluster { busy: Some(0), ..Cluster::of(5) };
    cluster.run(1000);
    assert_ne!(cluster.servers[0].pacemaker.finding(), Starvation::Found);
}

#[test]
fn a_starved_host_is_not_found_slow_while_most_others_are_starved_too() {
    let mut cluster = Cluster { starved: vec![0, 2], ..Cluster::of(3) };
    for _ in 0..20 {
        cluster.run(100);
        assert_eq!(cluster.those_that_count_as_slow(0), [0; 0]);
    }
    assert_eq!(cluster.servers[0].pacemaker.finding(), Starvation::Found);
}
