//! Servers, disks and a network in virtual time, with a writer proposing to every leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId, timing};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{
    ledger::{ASTRAY, Chain, Ledger},
    map::Map,
    tree::Tree,
};
use crate::{
    Config, Counters, Event, MemoryDisk, Message, Probe, Replicas, Role, Saved, Seat, Status,
    Write, entry::Payload, message::Body, voters::ReplicaId,
};

const TICK_MS: u64 = 20;
const BEAT_MS: u64 = 100;

/// Adjusts each process's config.
pub type Tune = fn(Config) -> Config;

pub const USUAL: Tune = |config| config;
/// Waits before its first restart of a region, as a real server does.
pub const AS_A_SERVER: Tune =
    |config| Config { first_restart_after: timing::FIRST_RESTART, ..config };
/// Makes even these tiny snapshots cross in parts, and lets few records share a write.
pub const IN_PARTS: Tune = |config| Config { part_bytes: 2, max_write_bytes: 4_000, ..config };
/// Makes a slow disk reach its bound within a second.
pub const CRAMPED: Tune = |config| Config { max_unsaved_bytes: 4_000, ..config };

pub struct Cluster {
    pub now_ms: u64,
    pub rng: SmallRng,
    pub servers: Vec<Server>,
    pub network: Network,
    pub placement: Vec<Vec<ServerId>>,
    /// The directory's map, but for the placement.
    pub map: Map,
    /// A letter for the failure domain that each server is really in. If there are any, the servers
    /// are linked as real ones are: they send heartbeats, and talk only with those in their maps.
    pub true_domains: &'static str,
    /// Whether to insist that the entries proposed from now on are in two of those domains when
    /// they are first committed.
    pub is_redundant: bool,
    pub ledgers: Vec<Ledger>,
    /// Takes the place of the ledgers, in a run in which so many disks lie that logs may fork.
    pub tree: Option<Tree>,
    /// The chance that a leader is given an entry at each tick.
    pub load: f64,
    /// How many bytes each snapshot has after its state.
    pub padding_bytes: usize,
    /// The same for each entry.
    pub entry_padding_bytes: usize,
    /// Whether to insist that each entry is on two disks when it is first committed.
    pub checks_disks: bool,
    /// Whether leaders keep probing, and must have all that was committed before each probe that they confirm.
    pub checks_probes: bool,
    /// The longest that any region has gone without a commit, since the test last zeroed this.
    pub longest_pause_ms: u64,
    /// The counters of all processes so far, by name.
    totals: BTreeMap<&'static str, u64>,
    committed_at_ms: Vec<u64>,
    /// The term of the fence that each bidder has sent. A bidder takes a new id for each bid.
    fence_terms: BTreeMap<(RegionId, u64), u64>,
    tune: Tune,
    /// By their numbers, which start at 1.
    proposals: Vec<Proposal>,
}

struct Proposal {
    needs_two_domains: bool,
    /// The servers whose disks have ever had it, a bit for each.
    savers: u32,
}

#[derive(Default)]
pub struct Server {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    /// All that the disk was given, if a test wants that.
    pub writes: Option<Vec<Write>>,
    /// The last map that it had, which its data folder keeps.
    pub map: Option<Map>,
    /// Whether it is forgiven for what it commits by itself, as long as no other server takes that.
    pub is_astray: bool,
    /// What the directory has for its next process.
    pub seats: Vec<Seat>,
    pub fsync_ms: u64,
    pub paused_until_ms: u64,
}

impl Server {
    pub fn new() -> Self {
        Self { fsync_ms: 3, ..Self::default() }
    }
}

pub struct Process {
    pub replicas: Replicas,
    pub states: BTreeMap<RegionId, Chain>,
    /// When the last heartbeat came from each server.
    pub heard_at_ms: BTreeMap<usize, u64>,
    /// The regions that it leads, and the lineage to mark their entries with.
    pub leading: BTreeMap<RegionId, u64>,
    /// Each region's open probe, and how many entries had been committed when it was drawn.
    probes: BTreeMap<RegionId, (Probe, usize)>,
    /// The states of the leaders that have dismissed it from any region.
    dismissed_from: Vec<Chain>,
    /// The write that the disk is busy with, and when it will be done.
    pub writing: Option<(Write, u64)>,
}

#[derive(Default)]
pub struct Network {
    /// Directions, from and to, in which everything is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Directions in which all but urgent messages are held up, and until when.
    pub congested_until_ms: BTreeMap<(usize, usize), u64>,
    /// Directions in which every message is read late, and by how much.
    pub lags_ms: BTreeMap<(usize, usize), u64>,
    /// The chance of each mishap to a message: loss, a duplicate, a short delay, a long one.
    pub mishaps: f64,
    /// How many bytes of entries and snapshots each link carries in a millisecond, if that is limited.
    pub bytes_per_ms: Option<usize>,
    /// When each link will have carried all that it was given, in microseconds.
    busy_until_us: BTreeMap<(usize, usize), u64>,
    pub sent: u64,
    pub sent_payload_bytes: usize,
    pub sent_snapshots: usize,
    /// By time of arrival.
    in_flight: BTreeMap<(u64, u64), (usize, usize, Message)>,
}

impl Network {
    /// Returns how many milliseconds it takes for `link` to be done with these bytes.
    fn queue(&mut self, now_ms: u64, link: (usize, usize), size_bytes: usize) -> u64 {
        let Some(bytes_per_ms) = self.bytes_per_ms else { return 0 };
        let busy_until_us = self.busy_until_us.entry(link).or_default();
        *busy_until_us =
            (*busy_until_us).max(now_ms * 1000) + (size_bytes * 1000 / bytes_per_ms) as u64;
        *busy_until_us / 1000 - now_ms
    }
}

pub fn ids(servers: &[usize]) -> Vec<ServerId> {
    servers.iter().map(|server| ServerId(*server as u32)).collect()
}

/// Bytes in which any part that is out of place shows.
fn padding(size_bytes: usize) -> Vec<u8> {
    (0..size_bytes).map(|at| (at % 251) as u8).collect()
}

impl Cluster {
    /// Starts `servers` founders. Nothing has been sent or saved yet.
    pub fn found(seed: u64, servers: usize, placement: &[&[usize]], tune: Tune) -> Self {
        let map = Map {
            servers: ids(&Vec::from_iter(0..servers)),
            placement: placement.iter().map(|servers| ids(servers)).collect(),
            ..Map::default()
        };
        let checks_disks = placement.iter().all(|servers| servers.len() > 1);
        Self { checks_disks, ..Self::new(seed, servers, map, tune) }
    }

    /// Has a server for each letter of `true_domains`, and starts those that are in `map`.
    pub fn found_with_map(seed: u64, true_domains: &'static str, map: Map, tune: Tune) -> Self {
        Self { true_domains, ..Self::new(seed, true_domains.len(), map, tune) }
    }

    fn new(seed: u64, servers: usize, map: Map, tune: Tune) -> Self {
        let mut cluster = Self {
            now_ms: 0,
            rng: SmallRng::seed_from_u64(seed),
            servers: (0..servers).map(|_| Server::new()).collect(),
            network: Network::default(),
            placement: map.placement.clone(),
            true_domains: "",
            is_redundant: false,
            ledgers: map.placement.iter().map(|_| Ledger::default()).collect(),
            tree: None,
            load: 1.0,
            padding_bytes: 0,
            entry_padding_bytes: 0,
            checks_disks: false,
            checks_probes: false,
            longest_pause_ms: 0,
            totals: BTreeMap::new(),
            committed_at_ms: vec![0; map.placement.len()],
            fence_terms: BTreeMap::new(),
            tune,
            proposals: Vec::new(),
            map,
        };
        for server in cluster.map.servers.clone().into_iter().map(|id| id.0 as usize) {
            cluster.start(server);
            for (region, servers) in (0..).map(RegionId).zip(cluster.placement.clone()) {
                cluster.replicas(server).found(region, &servers, Chain::default().encode());
            }
        }
        cluster
    }

    /// Starts `server` with the present map, unless it is running.
    pub fn start(&mut self, server: usize) {
        if self.servers[server].process.is_none() {
            self.tell_placement(server);
            self.start_on_saved_map(server);
        }
    }

    /// Starts `server` as if the directory were down. With no map, it can't start.
    pub fn start_on_saved_map(&mut self, server: usize) {
        let now = self.now();
        let Server { process: None, map: Some(map), disk, seats, .. } = &mut self.servers[server]
        else {
            return;
        };
        let defaults = Config::new(ServerId(server as u32), self.rng.random());
        let config = (self.tune)(Config { min_log_bytes: 2_000, ..defaults });
        let stored = disk.stored().with_seats(std::mem::take(seats));
        let mut replicas = Replicas::new(config, stored, now);
        map.give_to(&mut replicas);
        self.servers[server].process = Some(Process {
            replicas,
            states: BTreeMap::new(),
            heard_at_ms: BTreeMap::new(),
            leading: BTreeMap::new(),
            probes: BTreeMap::new(),
            dismissed_from: Vec::new(),
            writing: None,
        });
    }

    /// Cuts the power. The write in progress may or may not have reached the disk.
    pub fn kill(&mut self, server: usize) {
        let Server { process, paused_until_ms, .. } = &mut self.servers[server];
        let Some(process) = process.take() else { return };
        *paused_until_ms = 0;
        if let Some((write, _)) = process.writing.filter(|_| self.rng.random()) {
            self.save(server, write);
        }
        for (name, count) in process.replicas.counters().named() {
            *self.totals.entry(name).or_default() += count;
        }
    }

    pub fn restart(&mut self, server: usize) {
        self.kill(server);
        self.start(server);
    }

    pub fn restart_with(&mut self, server: usize, disk: MemoryDisk) {
        self.kill(server);
        self.servers[server].disk = disk;
        self.start(server);
    }

    /// Changes whenever a replica takes a step in an election, a recovery or a change of voters.
    pub fn rare_steps(&self) -> u64 {
        let counters = self.processes().map(|process| process.replicas.counters());
        let steps = |c: Counters| {
            c.leaderships + c.transfers + c.recoveries_begun + c.voters_added + c.voters_removed
        };
        counters.map(steps).sum()
    }

    pub fn map(&self) -> Map {
        Map { placement: self.placement.clone(), ..self.map.clone() }
    }

    pub fn tell_placement(&mut self, server: usize) {
        let map = self.map();
        let Server { process, map: saved, .. } = &mut self.servers[server];
        process.iter_mut().for_each(|process| map.give_to(&mut process.replicas));
        *saved = Some(map);
    }

    /// The servers of the same true domain, with `server` itself.
    pub fn neighbours_of(&self, server: usize) -> Vec<usize> {
        let domains = self.true_domains.as_bytes();
        (0..domains.len()).filter(|other| domains[*other] == domains[server]).collect()
    }

    /// Cuts every link between `side` and the rest.
    pub fn split_off(&mut self, side: &[usize]) {
        for other in (0..self.servers.len()).filter(|other| !side.contains(other)) {
            self.network.cuts.extend(side.iter().flat_map(|&it| [(it, other), (other, it)]));
        }
    }

    pub fn isolate(&mut self, server: usize) {
        let others = 0..self.servers.len();
        self.network.cuts.extend(others.flat_map(|other| [(server, other), (other, server)]));
    }

    pub fn replicas(&mut self, server: usize) -> &mut Replicas {
        &mut self.servers[server].process.as_mut().expect("it is running").replicas
    }

    pub fn status(&self, server: usize, region: usize) -> Option<Status> {
        let mut all = self.servers[server].process.as_ref()?.replicas.status();
        all.find(|status| status.region.index() == region)
    }

    pub fn totals(&self) -> BTreeMap<&'static str, u64> {
        let mut totals = self.totals.clone();
        for (name, count) in self.processes().flat_map(|p| p.replicas.counters().named()) {
            *totals.entry(name).or_default() += count;
        }
        totals
    }

    /// Whether every region is led from its first server, with its voters in place.
    pub fn is_settled(&self) -> bool {
        self.placement.iter().enumerate().all(|(region, servers)| {
            let status = |server: &ServerId| self.status(server.0 as usize, region);
            status(&servers[0]).is_some_and(|s| s.is_settled && s.voters.len() == servers.len())
                && servers.iter().all(|id| status(id).is_some_and(|s| s.role != Role::Learner))
        })
    }

    pub fn run(&mut self, span_ms: u64) {
        self.run_until(span_ms, |_| false);
    }

    /// Returns whether `is_done` came true in time.
    pub fn run_until(&mut self, limit_ms: u64, is_done: impl Fn(&Self) -> bool) -> bool {
        (0..limit_ms).any(|_| {
            self.step();
            is_done(self)
        })
    }

    /// Demands that within `limit_ms` all is in place, and that then writes commit, every copy
    /// holds all that was ever committed, and no other server holds anything.
    #[track_caller]
    pub fn converge(&mut self, limit_ms: u64) {
        let lengths =
            |cluster: &Self| -> Vec<_> { cluster.ledgers.iter().map(Ledger::head).collect() };
        let before = lengths(self);
        let load = std::mem::replace(&mut self.load, 1.0);
        let is_writable = self.run_until(limit_ms, |cluster| {
            cluster.is_settled() && lengths(cluster).iter().zip(&before).all(|(now, was)| now > was)
        });
        assert!(is_writable, "not settled: {:#?}", self.statuses());
        let pause_ms = self.longest_pause_ms;
        self.load = 0.0;
        assert!(self.run_until(limit_ms, Self::agrees), "copies differ: {:#?}", self.statuses());
        (self.load, self.longest_pause_ms) = (load, pause_ms);
        self.committed_at_ms.fill(self.now_ms);
    }

    fn agrees(&self) -> bool {
        self.servers.iter().zip((0..).map(ServerId)).all(|(server, id)| {
            let Some(process) = &server.process else { return true };
            (0..).map(RegionId).zip(&self.placement).all(|(region, servers)| {
                let wanted = servers.contains(&id).then(|| self.ledgers[region.index()].head());
                process.states.get(&region).copied() == wanted
            })
        })
    }

    fn statuses(&self) -> Vec<String> {
        let statuses = (0..self.placement.len())
            .flat_map(|region| (0..self.servers.len()).map(move |server| (server, region)));
        let lines =
            statuses.map(|(server, region)| format!("{server}: {:?}", self.status(server, region)));
        lines.chain([format!("{:?}", self.placement)]).collect()
    }

    /// With `TRACE=1`, tells the story of a run.
    pub fn trace(&self, what: fmt::Arguments) {
        if std::env::var_os("TRACE").is_some() {
            println!("{} ms: {what}\n{}", self.now_ms, self.statuses().join("\n"));
        }
    }

    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.servers.iter().filter_map(|server| server.process.as_ref())
    }

    fn now(&self) -> Moment {
        Moment(self.now_ms * 1000)
    }

    fn step(&mut self) {
        self.now_ms += 1;
        while let Some(next) = self.network.in_flight.first_entry()
            && next.key().0 <= self.now_ms
        {
            let ((_, number), (from, to, message)) = next.remove_entry();
            let (now, server) = (self.now(), &mut self.servers[to]);
            if server.paused_until_ms > self.now_ms {
                self.network
                    .in_flight
                    .insert((server.paused_until_ms, number), (from, to, message));
            } else if let Some(process) = &mut server.process
                && server.map.as_ref().is_some_and(|map| map.lists(from))
            {
                process.replicas.handle_message(now, ServerId(from as u32), message);
            }
        }
        if !self.true_domains.is_empty() && self.now_ms.is_multiple_of(BEAT_MS) {
            (0..self.servers.len()).for_each(|server| self.beat(server));
        }
        for server in 0..self.servers.len() {
            if self.servers[server].paused_until_ms <= self.now_ms
                && let Some(mut process) = self.servers[server].process.take()
            {
                self.drive(server, &mut process);
                self.servers[server].process = Some(process);
            }
        }
    }

    /// Sends a heartbeat to each server in the map that `from` has.
    fn beat(&mut self, from: usize) {
        let is_awake = |it: &Server| it.process.is_some() && it.paused_until_ms <= self.now_ms;
        let sender = &self.servers[from];
        let Some(map) = sender.map.clone().filter(|_| is_awake(sender)) else { return };
        for to in (0..self.servers.len()).filter(|to| *to != from && map.lists(*to)) {
            let server = &mut self.servers[to];
            if !is_awake(server) || self.network.cuts.contains(&(from, to)) {
                continue;
            }
            let (process, id) = (server.process.as_mut().unwrap(), ServerId(from as u32));
            if server.map.as_ref().is_some_and(|map| map.lists(from)) {
                process.replicas.handle_reachable([id]);
                process.heard_at_ms.insert(from, self.now_ms);
            } else {
                process.replicas.handle_unlisted(id, map.revision);
            }
        }
    }

    fn save(&mut self, server: usize, write: Write) -> Saved {
        for entry in write.records.iter().flat_map(|record| &record.entries) {
            if let Payload::Data(data) = &entry.payload
                && let Some(proposal) = self.proposal(data)
            {
                proposal.savers |= 1 << server;
            }
        }
        if let Some(writes) = &mut self.servers[server].writes {
            writes.push(write.clone());
        }
        self.servers[server].disk.write(&[write])
    }

    fn propose(&mut self, replicas: &mut Replicas, region: RegionId, lineage: u64) {
        self.proposals.push(Proposal { needs_two_domains: self.is_redundant, savers: 0 });
        let mut entry = (self.proposals.len() as u64).to_le_bytes().to_vec();
        if !self.true_domains.is_empty() {
            entry.extend(lineage.to_le_bytes());
        }
        entry.resize(entry.len() + self.entry_padding_bytes, 0);
        replicas.propose(region, entry.into()).ok();
    }

    fn proposal(&mut self, entry: &[u8]) -> Option<&mut Proposal> {
        let number = u64::from_le_bytes(*entry.first_chunk()?) as usize;
        self.proposals.get_mut(number.checked_sub(1)?)
    }

    fn drive(&mut self, server: usize, process: &mut Process) {
        if let Some((write, _)) = process.writing.take_if(|(_, due_ms)| *due_ms <= self.now_ms) {
            process.replicas.handle_saved(self.save(server, write));
        }
        if (self.now_ms + server as u64 * 7).is_multiple_of(TICK_MS) {
            process.replicas.handle_timeout(self.now());
            for (&region, &lineage) in &process.leading {
                if self.rng.random_bool(self.load) {
                    self.propose(&mut process.replicas, region, lineage);
                }
            }
        }
        while let Some(event) = process.replicas.poll_event() {
            self.handle_event(server, process, event);
        }
        if self.checks_probes {
            self.check_probes(process);
        }
        if process.writing.is_none() {
            let fsync_ms = self.servers[server].fsync_ms;
            let timed =
                |write| (write, self.now_ms + self.rng.random_range(fsync_ms / 2..=fsync_ms));
            process.writing = process.replicas.poll_write().map(timed);
        }
        let is_true = self.tree.is_some() || process.replicas.fork().is_none();
        assert!(is_true, "a committed entry was lost or forked, or so a server says");
        let is_trusted = self.tree.is_some() || process.replicas.forgotten_restart().is_none();
        assert!(is_trusted, "a true disk was taken for one from a test");
        while let Some((to, message)) = process.replicas.poll_message() {
            if let (Body::Dismissal(_), Some(dismissed)) =
                (&message.body, &mut self.servers[to.0 as usize].process)
            {
                dismissed.dismissed_from.extend(process.states.get(&message.region));
            }
            self.send(server, to.0 as usize, message);
        }
    }

    fn check_probes(&mut self, Process { replicas, states, leading, probes, .. }: &mut Process) {
        for &region in leading.keys() {
            if let Some(&(probe, length)) = probes.get(&region) {
                if !replicas.is_confirmed(region, probe) {
                    continue;
                }
                assert!(states[&region].length >= length, "a deposed leader confirmed a probe");
                *self.totals.entry("probes confirmed").or_default() += 1;
            }
            let length = self.ledgers[region.index()].head().length;
            probes.insert(region, (replicas.probe(region).expect("it leads"), length));
        }
    }

    fn handle_event(&mut self, server: usize, process: &mut Process, event: Event) {
        match event {
            Event::Restored { region, state } => {
                let (bytes, state) = (state.clone(), Chain::decode(&state));
                let rest = &bytes[state.encode().len()..];
                assert!(rest == padding(rest.len()), "a snapshot was garbled");
                let before = process.states.insert(region, state).unwrap_or_default();
                if let Some(tree) = &self.tree {
                    return assert!(tree.extends(state, before), "a copy was overwritten");
                }
                let is_known =
                    self.is_astray(server, state) || self.ledgers[region.index()].has(state);
                assert!(
                    is_known,
                    "a snapshot holds what was never committed, or was lost or forked"
                );
            }
            Event::Committed { region, entry } => {
                let state = process.states.get_mut(&region).expect("it was restored");
                let before = std::mem::replace(state, state.then(&entry));
                if let Some(tree) = &mut self.tree {
                    tree.witness(before, &entry);
                } else if !self.is_astray(server, *state)
                    && self.ledgers[region.index()].witness(before, *state)
                {
                    self.check_commit(region, &entry);
                }
            }
            Event::WantSnapshot { region } => {
                let state = process.states[&region].encode();
                process.replicas.handle_snapshot(
                    region,
                    [&state[..], &padding(self.padding_bytes)].concat().into(),
                );
            }
            Event::Leading { region, lineage, .. } => {
                let mut statuses = process.replicas.status();
                let is_alone = statuses.any(|it| it.region == region && it.voters.len() == 1);
                let is_astray = is_alone && self.servers[server].is_astray;
                let mark = if is_astray { ASTRAY } else { lineage };
                assert!(process.leading.insert(region, mark).is_none());
            }
            Event::Deposed { region } => assert!(process.leading.remove(&region).is_some()),
            Event::Removed { region } => {
                let state = process.states.remove(&region).expect("it had a copy");
                if let Some(tree) = &self.tree {
                    let is_kept = process.replicas.kept_copies().any(|it| it.region == region);
                    let is_spare = process.dismissed_from.iter().any(|it| tree.extends(*it, state));
                    assert!(is_kept || is_spare, "a copy was dismissed by its rival");
                }
                assert!(!process.leading.contains_key(&region));
            }
        }
    }

    fn is_astray(&self, server: usize, state: Chain) -> bool {
        let is_forgiven = state.lineage != ASTRAY || self.servers[server].is_astray;
        assert!(is_forgiven, "a committed entry was lost or forked: an old disk's log has spread");
        state.lineage == ASTRAY
    }

    /// Checks an entry that has just been committed for the first time.
    fn check_commit(&mut self, region: RegionId, entry: &Bytes) {
        let last_ms = std::mem::replace(&mut self.committed_at_ms[region.index()], self.now_ms);
        self.longest_pause_ms = self.longest_pause_ms.max(self.now_ms - last_ms);
        let is_safe = !self.checks_disks || self.disks_holding(region, entry) >= 2;
        assert!(is_safe, "an entry was committed before it was on two disks");
        if let Some(&mut Proposal { needs_two_domains: true, savers }) = self.proposal(entry) {
            assert!(savers.count_ones() > 1, "an entry was committed on one disk");
            let domains = self.true_domains.chars().enumerate();
            let saving = domains.filter(|(server, _)| savers >> server & 1 == 1).map(|it| it.1);
            assert!(BTreeSet::from_iter(saving).len() > 1, "an entry was committed in one domain");
        }
    }

    fn disks_holding(&self, region: RegionId, data: &Bytes) -> usize {
        let holds = |server: &&Server| {
            server.disk.0.regions.get(&region).is_some_and(|(_, log)| {
                let mut entries = log.after(log.snapshot_index());
                entries.any(|entry| matches!(&entry.payload, Payload::Data(held) if held == data))
            })
        };
        self.servers.iter().filter(holds).count()
    }

    /// A server that forgot its promise in a crash could go on to help an older leader.
    fn check_promise_is_saved(&mut self, sender: usize, message: &Message) {
        let Message { region, from: ReplicaId(from), to: ReplicaId(to), .. } = *message;
        match message.body {
            Body::Fence(fence) => _ = self.fence_terms.insert((region, from), fence.term),
            Body::Promise(_) => {
                let saved = self.servers[sender].disk.0.regions.get(&region);
                let is_saved = saved.is_some_and(|it| it.0.term >= self.fence_terms[&(region, to)]);
                assert!(is_saved, "a fence was promised before its term was saved");
            }
            _ => {}
        }
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        self.check_promise_is_saved(from, &message);
        let (network, rng) = (&mut self.network, &mut self.rng);
        if network.cuts.contains(&(from, to)) || rng.random_bool(network.mishaps) {
            return;
        }
        let wire = postcard::to_stdvec(&message).unwrap();
        for _ in 0..=usize::from(rng.random_bool(network.mishaps)) {
            let mut delay_ms = 1 + network.queue(self.now_ms, (from, to), message.payload_bytes());
            for (chance, limit_ms) in [(network.mishaps, 50), (network.mishaps / 4.0, 5_000)] {
                delay_ms += if rng.random_bool(chance) { rng.random_range(0..limit_ms) } else { 0 };
            }
            let clears_at =
                network.congested_until_ms.get(&(from, to)).filter(|_| !message.is_urgent());
            delay_ms += clears_at.map_or(0, |at| at.saturating_sub(self.now_ms));
            delay_ms += network.lags_ms.get(&(from, to)).unwrap_or(&0);
            network.sent += 1;
            network.sent_snapshots += usize::from(message.is_snapshot());
            network.sent_payload_bytes += message.payload_bytes();
            let message = postcard::from_bytes(&wire).unwrap();
            network.in_flight.insert((self.now_ms + delay_ms, network.sent), (from, to, message));
        }
    }
}
