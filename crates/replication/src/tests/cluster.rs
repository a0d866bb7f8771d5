//! Servers, disks and a network in virtual time, with a writer proposing to every leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::ledger::{Chain, Ledger};
use crate::{
    Config, Counters, Event, MemoryDisk, Message, Replicas, Role, Status, Write, entry::Payload,
    message::Body, voters::ReplicaId,
};

const TICK_MS: u64 = 20;

/// Adjusts each process's config.
pub type Tune = fn(Config) -> Config;

pub const USUAL: Tune = |config| config;
/// Makes a slow disk reach its bound within a second.
pub const CRAMPED: Tune = |config| Config { max_unsaved_bytes: 4_000, ..config };

pub struct Cluster {
    pub now_ms: u64,
    pub rng: SmallRng,
    pub servers: Vec<Server>,
    pub network: Network,
    pub placement: Vec<Vec<ServerId>>,
    pub ledgers: Vec<Ledger>,
    /// The chance that a leader is given an entry at each tick.
    pub load: f64,
    /// Whether to insist that each entry is on two disks when it is first committed.
    pub checks_disks: bool,
    /// The longest that any region has gone without a commit, since the test last zeroed this.
    pub longest_pause_ms: u64,
    /// The counters of all processes so far, by name.
    totals: BTreeMap<&'static str, u64>,
    committed_at_ms: Vec<u64>,
    /// The term of the fence that each bidder has sent. A bidder takes a new id for each bid.
    fence_terms: BTreeMap<(RegionId, u64), u64>,
    tune: Tune,
    proposals: u64,
}

#[derive(Default)]
pub struct Server {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    pub fsync_ms: u64,
    pub paused_until_ms: u64,
}

pub struct Process {
    pub replicas: Replicas,
    pub states: BTreeMap<RegionId, Chain>,
    leading: BTreeSet<RegionId>,
    /// The write that the disk is busy with, and when it will be done.
    writing: Option<(Write, u64)>,
}

#[derive(Default)]
pub struct Network {
    /// Directions, from and to, in which everything is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The chance of each mishap to a message: loss, a duplicate, a short delay, a long one.
    pub mishaps: f64,
    pub sent: u64,
    pub sent_payload_bytes: usize,
    pub sent_snapshots: usize,
    /// By time of arrival.
    in_flight: BTreeMap<(u64, u64), (usize, usize, Message)>,
}

pub fn ids(servers: &[usize]) -> Vec<ServerId> {
    servers.iter().map(|server| ServerId(*server as u32)).collect()
}

impl Cluster {
    /// Starts `servers` founders. Nothing has been sent or saved yet.
    pub fn found(seed: u64, servers: usize, placement: &[&[usize]], tune: Tune) -> Self {
        let mut cluster = Self {
            now_ms: 0,
            rng: SmallRng::seed_from_u64(seed),
            servers: (0..servers).map(|_| Server { fsync_ms: 3, ..Server::default() }).collect(),
            network: Network::default(),
            placement: placement.iter().map(|servers| ids(servers)).collect(),
            ledgers: placement.iter().map(|_| Ledger::default()).collect(),
            load: 1.0,
            checks_disks: placement.iter().all(|servers| servers.len() > 1),
            longest_pause_ms: 0,
            totals: BTreeMap::new(),
            committed_at_ms: vec![0; placement.len()],
            fence_terms: BTreeMap::new(),
            tune,
            proposals: 0,
        };
        for server in 0..servers {
            cluster.start(server);
            for (region, servers) in (0..).map(RegionId).zip(cluster.placement.clone()) {
                cluster.replicas(server).found(region, &servers, Chain::default().encode());
            }
        }
        cluster
    }

    pub fn start(&mut self, server: usize) {
        if self.servers[server].process.is_some() {
            return;
        }
        let defaults = Config::new(ServerId(server as u32), self.rng.random());
        let config = (self.tune)(Config { min_log_bytes: 2_000, ..defaults });
        let replicas = Replicas::new(config, self.servers[server].disk.stored(), self.now());
        self.servers[server].process = Some(Process {
            replicas,
            states: BTreeMap::new(),
            leading: BTreeSet::new(),
            writing: None,
        });
        self.tell_placement(server);
    }

    /// Cuts the power. The write in progress may or may not have reached the disk.
    pub fn kill(&mut self, server: usize) {
        let Server { process, disk, paused_until_ms, .. } = &mut self.servers[server];
        let Some(process) = process.take() else { return };
        *paused_until_ms = 0;
        disk.write(
            process.writing.map(|(write, _)| write).filter(|_| self.rng.random()).as_slice(),
        );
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

    pub fn tell_placement(&mut self, server: usize) {
        let everyone = (0..self.servers.len() as u32).map(ServerId);
        let Some(process) = &mut self.servers[server].process else { return };
        process.replicas.set_servers(everyone);
        for (region, servers) in (0..).map(RegionId).zip(&self.placement) {
            process.replicas.set_placement(region, servers);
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
        let lengths = |cluster: &Self| -> Vec<_> {
            cluster.ledgers.iter().map(|ledger| ledger.head().length).collect()
        };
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

    fn processes(&self) -> impl Iterator<Item = &Process> {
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
            } else if let Some(process) = &mut server.process {
                process.replicas.handle_message(now, ServerId(from as u32), message);
            }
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

    fn drive(&mut self, server: usize, process: &mut Process) {
        if let Some((write, _)) = process.writing.take_if(|(_, due_ms)| *due_ms <= self.now_ms) {
            process.replicas.handle_saved(self.servers[server].disk.write(&[write]));
        }
        if (self.now_ms + server as u64 * 7).is_multiple_of(TICK_MS) {
            process.replicas.handle_timeout(self.now());
            for region in &process.leading {
                if self.rng.random_bool(self.load) {
                    self.proposals += 1;
                    let entry = Bytes::copy_from_slice(&self.proposals.to_le_bytes());
                    process.replicas.propose(*region, entry).ok();
                }
            }
        }
        while let Some(event) = process.replicas.poll_event() {
            self.handle_event(process, event);
        }
        if process.writing.is_none() {
            let fsync_ms = self.servers[server].fsync_ms;
            let timed =
                |write| (write, self.now_ms + self.rng.random_range(fsync_ms / 2..=fsync_ms));
            process.writing = process.replicas.poll_write().map(timed);
        }
        while let Some((to, message)) = process.replicas.poll_message() {
            self.send(server, to.0 as usize, message);
        }
    }

    fn handle_event(&mut self, process: &mut Process, event: Event) {
        match event {
            Event::Restored { region, state } => {
                let is_new = self.ledgers[region.index()].witness(Chain::decode(&state));
                assert!(!is_new, "a snapshot holds what was never committed");
                process.states.insert(region, Chain::decode(&state));
            }
            Event::Committed { region, entry } => {
                let state = process.states.get_mut(&region).expect("it was restored");
                *state = state.then(&entry);
                if self.ledgers[region.index()].witness(*state) {
                    let last_ms =
                        std::mem::replace(&mut self.committed_at_ms[region.index()], self.now_ms);
                    self.longest_pause_ms = self.longest_pause_ms.max(self.now_ms - last_ms);
                    let is_safe = !self.checks_disks || self.disks_holding(region, &entry) >= 2;
                    assert!(is_safe, "an entry was committed before it was on two disks");
                }
            }
            Event::WantSnapshot { region } => {
                process.replicas.handle_snapshot(region, process.states[&region].encode());
            }
            Event::Leading { region, .. } => assert!(process.leading.insert(region)),
            Event::Deposed { region } => assert!(process.leading.remove(&region)),
            Event::Removed { region } => {
                assert!(process.states.remove(&region).is_some());
                assert!(!process.leading.contains(&region));
            }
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
            let mut delay_ms = 1;
            for (chance, limit_ms) in [(network.mishaps, 50), (network.mishaps / 4.0, 5_000)] {
                delay_ms += if rng.random_bool(chance) { rng.random_range(0..limit_ms) } else { 0 };
            }
            network.sent += 1;
            network.sent_snapshots += usize::from(message.is_snapshot());
            network.sent_payload_bytes += message.payload_bytes();
            let message = postcard::from_bytes(&wire).unwrap();
            network.in_flight.insert((self.now_ms + delay_ms, network.sent), (from, to, message));
        }
    }
}
