//! Hosts under faults that the simulator lacks. Their links have an express lane, as real ones do.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    sync::Arc,
};

use bytes::Bytes;
use meridian_feed::{Interest, ToPublisher};
use meridian_mesh::{CpuUse, Health, LinkEvent, Load, Pacemaker, Presence};
use meridian_placement::{Map, Member, Standing};
use meridian_region::{
    Answer, Batch, Command, Entry, Operation, Region, Request, Submission, Unheard, WriterId,
};
use meridian_replication::{Event, MemoryDisk};
use meridian_world::{
    Area, Cause, Change, Data, Edit, Moment, ObjectId, Patch, Pose, RegionId, ServerId, Stamp,
    TimeOfDay, World, limits, timing,
};

use super::Host;
use crate::{Config, ForFront, Instruction, News, ToHost};

const REGION: RegionId = RegionId(0);
pub(super) const SERVERS: u32 = 5;
/// A narrow link takes so long over each packet.
const PACKET_US: u64 = 500_000;

/// A sender and a receiver.
type Link = (u32, u32);

impl Config {
    pub(super) fn for_test(me: ServerId, incarnation: u64) -> Self {
        Self {
            me,
            incarnation,
            slot: timing::SLOT,
            collection_interval: meridian_region::COLLECTION_INTERVAL,
            keeps_commits: false,
            replication: meridian_replication::Config::new(me, incarnation),
            feed: meridian_feed::Config::default(),
            #[cfg(feature = "planted-bugs")]
            bug: None,
        }
    }
}

pub(super) struct Cluster {
    pub hosts: Vec<(Host, MemoryDisk)>,
    pub now: Moment,
    /// The batches that have been sent back, by their numbers.
    pub returned: Vec<u64>,
    /// The narrow links, each with what waits on it.
    narrow: BTreeMap<Link, VecDeque<Bytes>>,
    /// How many deliveries have had an echo.
    echoes: usize,
    /// All the answers but quotes.
    pub answers: Vec<Answer>,
}

impl Cluster {
    /// The region is on the first three servers.
    pub fn running() -> Self {
        let mut cluster = Self::new(1);
        cluster.run(6000);
        cluster
    }

    /// Each of so many regions by so many is on the server that its number names, and on the next two.
    pub fn new(side: u32) -> Self {
        let world = &format!(
            "name = 'town'\nregions = [{side}, {side}]\nregion_side_m = 100\nthreshold = 0.02"
        );
        let member = |id: u32| {
            let (peer_address, client_url) = Default::default();
            Member { peer_address, client_url, domain: id.to_string(), standing: Standing::Serving }
        };
        let members = (0..SERVERS).map(|id| (ServerId(id), member(id))).collect();
        let founders = (0..SERVERS).map(|id| (ServerId(id), id.into())).collect();
        let map = Map::found(7, World::from_toml(world).unwrap(), members, founders);
        let servers = |first: u32| (first..first + 3).map(|it| ServerId(it % SERVERS)).collect();
        let map = Arc::new(Map { placement: (0..side * side).map(servers).collect(), ..map });
        let start = |id: u32| {
            let (config, disk) = (Config::for_test(ServerId(id), id.into()), MemoryDisk::default());
            (Host::new(&config, map.clone(), disk.stored(), Moment(0)), disk)
        };
        let hosts = (0..SERVERS).map(start).collect();
        let (returned, narrow, echoes, answers) = Default::default();
        Self { hosts, now: Moment(0), returned, narrow, echoes, answers }
    }

    fn narrowed(is_narrow: fn(&Link) -> bool) -> Self {
        let links = (0..SERVERS).flat_map(|from| (0..SERVERS).map(move |to| (from, to)));
        let narrow = links.filter(is_narrow).map(|link| (link, VecDeque::new())).collect();
        Self { narrow, ..Self::running() }
    }

    /// Gives the region an entry at each step, and returns how many it commits.
    fn run(&mut self, ms: u64) -> u64 {
        let entries = |it: &Self| it.hosts.iter().map(|it| it.0.counters.entries).sum::<u64>();
        let before = entries(self);
        for _ in 0..ms / timing::STEP.as_millis() as u64 {
            self.now = self.now + timing::STEP;
            let owners = self.hosts.iter_mut().filter(|it| !it.0.owned.is_empty());
            owners.for_each(|(host, _)| host.enqueue(REGION, &[], false));
            (0..SERVERS).for_each(|id| self.turn(id));
        }
        entries(self) - before
    }

    pub fn turn(&mut self, id: u32) {
        let (now, (host, disk)) = (self.now, &mut self.hosts[id as usize]);
        let incoming = self.narrow.iter_mut().filter(|(link, it)| link.1 == id && !it.is_empty());
        for (&(from, _), waiting) in incoming {
            match waiting.pop_front_if(|_| now.0.is_multiple_of(PACKET_US)) {
                Some(packet) => host.handle_packet(now, ServerId(from), packet),
                None => host.handle_link(now, LinkEvent::Receiving(ServerId(from))),
            }
        }
        let presence = Presence { health: Health::Healthy, ..Presence::default() };
        let instruction = Instruction::Announce(Box::new(presence), Load(0));
        host.handle_front(now, ToHost { clock: host.clock, instruction });
        // The kernel has room for all that waits.
        host.set_congested(&[]);
        host.handle_timeout(now, TimeOfDay(now.0));
        while let Some(write) = host.poll_write() {
            host.handle_saved(now, disk.write(&[write]));
        }
        while let Some(letter) = host.poll_front() {
            match letter.news {
                News::Message(_, _, ForFront::Feed(it)) => {
                    self.echoes += usize::from(it.has_echo())
                }
                News::Message(_, _, ForFront::Answers { batch, answers, .. })
                    if matches!(answers[..], [Answer::Quote(_), ..]) =>
                {
                    self.returned.push(batch)
                }
                News::Message(_, _, ForFront::Answers { answers, .. }) => {
                    self.answers.extend(answers)
                }
                _ => {}
            }
        }
        let packets = Vec::from_iter(iter::from_fn(|| host.poll_packet()));
        let copies = Vec::from_iter(iter::from_fn(|| host.poll_express_packet()));
        for (to, packet) in packets {
            match self.narrow.get_mut(&(id, to.0)) {
                Some(waiting) => waiting.push_back(packet),
                None => self.hosts[to.0 as usize].0.handle_packet(now, ServerId(id), packet),
            }
        }
        for (to, copy) in copies {
            self.hosts[to.0 as usize].0.handle_packet(now, ServerId(id), copy);
        }
    }

    fn map_for_a_handover(&self) -> Arc<Map> {
        let placement = vec![[1, 0, 2].map(ServerId).into_iter().collect()];
        Arc::new(Map { placement, ..Map::clone(&self.hosts[0].0.map) })
    }

    fn causes(&self) -> Vec<Option<Cause>> {
        self.hosts.iter().map(|(host, _)| host.counters().slow_for).collect()
    }
}

#[test]
fn a_server_whose_network_is_full_either_way_gives_its_region_away() {
    let cards: [fn(&Link) -> bool; 3] = [|it| it.0 == 0, |it| it.1 == 0, |it| it.0 * it.1 == 0];
    for (case, is_narrow) in cards.into_iter().enumerate() {
        let mut cluster = Cluster::narrowed(is_narrow);
        cluster.run(4500);
        assert!(cluster.run(1000) > 40, "case {case}");
        assert_eq!(cluster.causes(), [Some(Cause::Network), None, None, None, None], "case {case}");
    }
}

#[test]
fn an_owner_gives_no_echo_until_a_majority_has_said_since_that_it_has_no_successor() {
    for is_cut_off in [false, true] {
        let mut cluster = Cluster::running();
        let owner = &mut cluster.hosts[0].0;
        let interest = Interest::new([owner.map.world.land.area_of(REGION)]);
        let subscription = ToPublisher::Subscribe { subscription: 1, revision: 1, interest };
        owner.serve_mirror(ServerId(0), subscription);
        cluster.run(100);
        if is_cut_off {
            let links = (1..SERVERS).flat_map(|other| [(0, other), (other, 0)]);
            cluster.narrow = links.map(|link| (link, VecDeque::new())).collect();
        }
        let question = ToPublisher::Echo { regions: vec![REGION], asked_at: cluster.now };
        cluster.hosts[0].0.serve_mirror(ServerId(0), question);
        cluster.run(100);
        assert_eq!(cluster.echoes, usize::from(!is_cut_off));
    }
}

#[test]
fn one_full_link_is_gone_round_and_is_tried_again_later() {
    let mut cluster = Cluster::narrowed(|link| *link == (0, 1));
    let first_hop = |it: &Cluster| it.hosts[0].0.mesh.reachable().next().map(|(_, hop, _)| hop.0);
    cluster.run(3000);
    assert!(first_hop(&cluster) > Some(1));
    cluster.run(25_000);
    assert!(first_hop(&cluster) > Some(1));
    assert_eq!(cluster.causes(), [None; SERVERS as usize]);
    cluster.narrow.clear();
    cluster.run(6000);
    assert_eq!(first_hop(&cluster), Some(1));
}

#[test]
fn no_server_is_blamed_while_all_links_are_full() {
    let mut cluster = Cluster::narrowed(|_| true);
    for _ in 0..20 {
        cluster.run(1000);
        assert_eq!(cluster.causes(), [None; SERVERS as usize]);
    }
}

#[test]
fn a_handover_just_after_a_pause_of_all_servers_counts_none_of_it_against_the_grace() {
    let mut cluster = Cluster::running();
    let map = cluster.map_for_a_handover();
    for step in 0..100 {
        cluster.now = cluster.now + timing::STEP;
        if step == 20 {
            cluster.now = cluster.now + timing::RECOVERY;
            cluster.hosts.iter_mut().for_each(|it| it.0.handle_map(cluster.now, map.clone()));
        }
        (0..SERVERS).for_each(|id| cluster.turn(id));
        let successor = &mut cluster.hosts[1].0;
        while successor.poll_front().is_some() {}
        if let Some(ownership) = successor.owned.get_mut(&REGION) {
            let counted = ownership.stopwatch.elapsed(successor.now);
            return assert!(matches!(counted, Command::Elapse { ms, .. } if ms <= 20 * step));
        }
    }
    panic!("there was no handover");
}

#[test]
fn a_copy_that_is_far_behind_when_it_is_handed_the_lead_catches_up_in_short_turns() {
    let mut cluster = Cluster::running();
    let edit = Edit::Update(Patch { data: Some([7; 1024][..].into()), ..Patch::default() });
    let change = Submission::new(Change { id: ObjectId(1), edit, expected: None }, 1);
    let requests = vec![Request::new(WriterId(2), Operation::Change(change)); 256];
    let batch = Batch { gateway: ServerId(0), number: 1, sent: Stamp(1), requests };
    let entry = Bytes::from(Entry::encode(Stamp(1), &Command::Serve(batch).encode()));
    let (map, unapplied) = (cluster.map_for_a_handover(), &mut cluster.hosts[1].0.unapplied);
    (0..100).for_each(|_| unapplied.entry(REGION).or_default().push(cluster.now, entry.clone(), 0));
    cluster.hosts.iter_mut().for_each(|it| it.0.handle_map(cluster.now, map.clone()));
    for _ in 0..200 {
        cluster.run(20);
        assert!(cluster.hosts[1].0.effort < 3 * limits::EFFORT_PER_TURN);
    }
    assert_eq!(cluster.hosts[1].0.owned_regions().count(), 1);
}

#[test]
fn a_starved_host_finds_itself_slow_as_its_next_turn_begins_and_proposes_nothing_in_it() {
    let (mut cluster, mut pacemaker) = (Cluster::running(), Pacemaker::default());
    cluster.hosts[0].0.reset_pacemaker(cluster.now, &mut pacemaker);
    for step in 1..=25 {
        cluster.now = cluster.now + timing::STEP;
        let used = timing::STEP * step / 50;
        pacemaker.poll_pulses(cluster.now, CpuUse { process: used, host: used });
    }
    let host = &mut cluster.hosts[0].0;
    host.hear_pacemaker(&pacemaker);
    host.enqueue(REGION, &[], false);
    cluster.turn(0);
    assert_eq!(cluster.causes()[0], Some(Cause::Cpu));
    assert!(cluster.hosts[0].0.owned[&REGION].proposed_at.is_empty());
}

/// Creates an object for each of so many `ids` whose home it is.
pub(super) fn crowd(region: &mut Region, ids: u64) {
    let create = |id| {
        let edit = Edit::Create(Pose { size_mm: 1, ..Pose::default() }, Data::default());
        let change = Submission::new(Change { id: ObjectId(id), edit, expected: None }, id);
        Request::new(WriterId(2), Operation::Change(change))
    };
    let requests = (1..ids).map(create).collect();
    let batch = Batch { gateway: ServerId(0), number: 1, sent: Stamp(1), requests };
    region.apply(&Entry::encode(Stamp(1), &Command::Serve(batch).encode()), &mut Unheard);
}

#[test]
fn an_owner_goes_through_a_crowd_for_only_one_subscription_in_a_turn() {
    let mut cluster = Cluster::running();
    let (now, host) = (cluster.now, &mut cluster.hosts[0].0);
    crowd(host.regions.get_mut(&REGION).unwrap(), 50_000);
    for server in (1..SERVERS).chain(3..SERVERS).map(ServerId) {
        let interest = Interest::new([Area { min: [0; 2], max: [1000; 2] }]);
        host.serve_mirror(
            server,
            ToPublisher::Subscribe { subscription: 1, revision: 1, interest },
        );
    }
    for waiting in [3, 2, 1] {
        assert_eq!((host.subscriptions.waiting(), host.next_timeout()), (waiting, now));
        host.handle_timeout(now, TimeOfDay(now.0));
    }
    let uninvited = host.publisher.invitations(now, (1..SERVERS).map(ServerId));
    assert_eq!((host.subscriptions.waiting(), uninvited), (0, Vec::new()));
}

#[test]
fn a_host_commits_for_its_own_region_while_it_restores_a_large_copy_of_another() {
    let mut cluster = Cluster::new(2);
    let take_turns = |cluster: &mut Cluster| {
        cluster.now = cluster.now + timing::STEP;
        cluster.hosts[1].0.enqueue(RegionId(1), &[], false);
        (0..SERVERS).for_each(|id| cluster.turn(id));
    };
    (0..300).for_each(|_| take_turns(&mut cluster));
    let mut large = cluster.hosts[1].0.regions[&REGION].clone();
    crowd(&mut large, 200_000);
    let restored = Event::Restored { region: REGION, state: large.snapshot().into() };
    cluster.hosts[1].0.handle_replication(restored);
    let entries = cluster.hosts[1].0.counters.entries;
    (0..4).for_each(|_| take_turns(&mut cluster));
    assert!(cluster.hosts[1].0.counters.entries > entries);
    assert_eq!(cluster.hosts[1].0.regions[&REGION].id_count(), 0);
    (0..4).for_each(|_| take_turns(&mut cluster));
    assert!(cluster.hosts[1].0.regions[&REGION] == large);
}

#[test]
fn an_owner_that_is_deposed_before_its_first_entry_passes_on_only_what_its_successor_will_take() {
    let mut cluster = Cluster::running();
    let host = &mut cluster.hosts[1].0;
    let leading = Event::Leading { region: REGION, was_handed_over: false, lineage: 0 };
    let batch = Batch { gateway: ServerId(0), number: 1, sent: Stamp(1), requests: Vec::new() };
    let batch = Command::Serve(batch).encode();
    host.handle_replication(leading);
    host.enqueue(REGION, &batch, false);
    host.handle_replication(Event::Deposed { region: REGION });
    assert_eq!(host.successions.take(REGION), Some(batch));
}
