//! Seeded random faults in a cluster that changes. It grows from a few servers or from one, its
//! servers share failure domains, maps come late or not at all, replaced processes wake, and an
//! operator forces recoveries that may be repeated or given up.
//!
//! No committed entry may be lost or forked. Once a region has had copies in two domains, no entry
//! may be committed in one. Healing must end in convergence, with no operator, unless
//! the last recovery that was ordered never reached a disk.
//! `SEEDS=5000..9000 cargo test -p meridian-replication changing_cluster` runs other seeds.

use std::{collections::BTreeMap, mem};

use meridian_world::{RegionId, ServerId};
use rand::{
    RngExt, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    cluster::{AS_A_SERVER, Cluster, IN_PARTS, Server, USUAL, ids},
    faults::{check_seeds, wait_at_random},
    ledger::Chain,
    map::Map,
    seats,
};
use crate::{ForceError, MemoryDisk, Risk, Role, entry::Payload};

const FAULTS_A_RUN: usize = 70;
/// Each server's failure domain. Servers join in this order.
const LAYOUTS: [&str; 8] = ["abc", "abcd", "abcde", "abca", "abcab", "abcabc", "aabc", "abab"];
/// Seeds outside the usual range that have failed before.
const REGRESSIONS: &[u64] =
    &[4447, 5779, 9476, 31_565, 128_643, 220_614, 242_291, 250_468, 261_985, 309_158, 702_446];

struct Trial {
    cluster: Cluster,
    /// For each server, the copies that were made of its data folder.
    backups: Vec<Vec<(MemoryDisk, Map)>>,
    /// For each server, the maps that its folder has had. A failed save leaves an old one there.
    old_maps: Vec<Vec<Map>>,
    /// The server whose disk lied, until it has caught up. Only one may at a time.
    liar: Option<usize>,
    /// A process of that server which hung and was replaced, or the replacement while it has woken.
    double: Option<Server>,
    /// Whether no recovery has been forced since all servers were last up and in agreement.
    is_one_lineage: bool,
    reached: BTreeMap<&'static str, u64>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let layout = *LAYOUTS.choose(&mut rng).unwrap();
        let founders = *[1, 1, 2, 3, layout.len()].choose(&mut rng).unwrap();
        // Some worlds begin on one rack, and their servers are spread out later.
        let domains = if rng.random_bool(0.2) { "a".repeat(layout.len()) } else { layout.into() };
        let mut map = Map {
            revision: 1,
            servers: ids(&Vec::from_iter(0..founders)),
            domains,
            ..Map::default()
        };
        map.placement = (0..rng.random_range(1..=2)).map(|_| draw(&map, &[], &mut rng)).collect();
        let tune = if rng.random() { USUAL } else { AS_A_SERVER };
        let tune = if seed.is_multiple_of(8) { IN_PARTS } else { tune };
        let mut cluster = Cluster::found_with_map(rng.random(), layout, map, tune);
        cluster.load = *[0.02, 0.3, 1.0].choose(&mut rng).unwrap();
        cluster.run(200);
        let mut trial = Self {
            cluster,
            backups: vec![vec![]; layout.len()],
            old_maps: vec![vec![]; layout.len()],
            liar: None,
            double: None,
            is_one_lineage: true,
            reached: BTreeMap::new(),
        };
        (0..founders).for_each(|server| trial.back_up(server));
        trial
    }

    fn run(mut self, inject: fn(&mut Self)) -> BTreeMap<&'static str, u64> {
        for _ in 0..FAULTS_A_RUN {
            wait_at_random(&mut self.cluster);
            self.review();
            inject(&mut self);
        }
        while self.cluster.map().servers.len() < self.servers().len() {
            self.admit();
        }
        self.heal();
        self.finish_last_recovery();
        self.cluster.converge(30_000);
        self.cluster.totals().into_iter().chain(self.reached).collect()
    }

    fn servers(&self) -> std::ops::Range<usize> {
        0..self.cluster.servers.len()
    }

    /// Notes what the cluster has come through, and so may be put through again.
    fn review(&mut self) {
        let cluster = &mut self.cluster;
        let regions = 0..cluster.placement.len();
        let is_whole = cluster.is_settled()
            && (cluster.servers.iter().enumerate()).all(|(server, it)| {
                let is_current =
                    it.map.as_ref().is_some_and(|it| it.revision == cluster.map.revision);
                !cluster.map.lists(server) || (it.process.is_some() && is_current)
            });
        let is_head_current =
            cluster.ledgers[0].head().lineage >> 32 == u64::from(cluster.map.last_recovery);
        if is_whole && self.double.is_none() && is_head_current {
            self.is_one_lineage = true;
            cluster.is_redundant = cluster.placement.iter().all(|servers| servers.len() > 1);
        }
        let has_caught_up = |liar: &mut usize| {
            regions.clone().all(|region| match cluster.status(*liar, region) {
                Some(status) => status.role != Role::Learner && status.voters.len() > 1,
                None => is_whole && cluster.map.lists(*liar),
            })
        };
        if self.double.is_none()
            && let Some(liar) = self.liar.take_if(has_caught_up)
        {
            cluster.servers[liar].is_astray = false;
        }
    }

    fn inject(&mut self) {
        let all = self.servers();
        let cluster = &mut self.cluster;
        let rng = &mut cluster.rng;
        let (server, other) = (rng.random_range(all.clone()), rng.random_range(all.clone()));
        let fault = rng.random_range(0..42);
        match fault {
            0..2 => cluster.kill(server),
            2..4 => self.restart(server),
            4 => all.for_each(|server| self.restart(server)),
            5 => cluster.neighbours_of(server).into_iter().for_each(|it| cluster.kill(it)),
            6 => self.stop_in_order(server),
            7..11 => self.lie(server),
            11 => self.lie(0),
            12..14 => self.back_up(server),
            14 => self.restart_on_old_map(server),
            15 => cluster.isolate(server),
            16 => drop(cluster.network.cuts.insert((server, other))),
            17 => cluster.split_off(&[cluster.neighbours_of(server), vec![other]].concat()),
            18 => cluster.network.mishaps = *[0.0, 0.02, 0.2].choose(rng).unwrap(),
            19 => cluster.servers[server].fsync_ms = *[3, 50, 800].choose(rng).unwrap(),
            20 => {
                cluster.servers[server].paused_until_ms =
                    cluster.now_ms + rng.random_range(0..8_000)
            }
            21 => self.replace_or_wake(server),
            22..25 => self.admit(),
            25..28 => {
                self.edit_map(|map, rng| map.placement[0] = draw(map, &map.placement[0], rng))
            }
            28 => self.toggle_duty(server),
            29 => self.forget(server),
            30 => self.spread_out(),
            31..33 => self.force(),
            33 => all.for_each(|server| self.tell(server)),
            34..36 => cluster.network.cuts.clear(),
            36..38 => all.for_each(|server| self.start(server)),
            _ => self.heal(),
        }
        self.cluster.trace(format_args!("fault {fault} on {server}, liar {:?}", self.liar));
    }

    /// Half of these faults are steps of planned restarts, which leave seats.
    fn inject_among_restarts(&mut self) {
        let server = self.cluster.rng.random_range(0..self.cluster.servers.len());
        match self.cluster.rng.random_range(0..12) {
            // A replaced process can't reach the directory.
            0..3 if self.double.is_none() || self.liar != Some(server) => {
                self.leave_seats(server);
                self.back_up(server);
            }
            3..5 => self.servers().for_each(|server| self.start(server)),
            5 => {
                let seats = mem::take(&mut self.cluster.servers[server].seats);
                self.cluster.start_on_saved_map(server);
                self.cluster.servers[server].seats = seats;
            }
            _ => self.inject(),
        }
    }

    fn leave_seats(&mut self, server: usize) {
        let Some(process) = &mut self.cluster.servers[server].process else { return };
        if self.cluster.rng.random() {
            process.replicas.prepare_to_stop();
            wait_at_random(&mut self.cluster);
        }
        seats::stop_in_order(&mut self.cluster, server);
    }

    fn note(&mut self, what: &'static str) {
        *self.reached.entry(what).or_default() += 1;
    }

    /// Gives `server` the present map. One that the map leaves out waits to be admitted.
    fn tell(&mut self, server: usize) {
        if self.cluster.map.lists(server) {
            self.old_maps[server].extend(self.cluster.servers[server].map.take());
            self.cluster.tell_placement(server);
        }
    }

    /// The directory may be down. Then a server goes by its folder's map, or waits if it has none.
    fn start(&mut self, server: usize) {
        if self.cluster.rng.random() {
            self.tell(server);
        }
        self.cluster.start_on_saved_map(server);
    }

    fn restart(&mut self, server: usize) {
        self.cluster.kill(server);
        self.start(server);
    }

    fn restart_on_old_map(&mut self, server: usize) {
        // With an old disk about, nobody might be left who knows that the cluster has grown.
        if self.liar.is_none()
            && let Some(map) = self.old_maps[server].choose(&mut self.cluster.rng)
        {
            self.cluster.kill(server);
            self.cluster.servers[server].map = Some(map.clone());
            self.cluster.start_on_saved_map(server);
        }
    }

    fn stop_in_order(&mut self, server: usize) {
        let Some(process) = &mut self.cluster.servers[server].process else { return };
        process.replicas.prepare_to_stop();
        let span_ms = self.cluster.rng.random_range(0..2_000);
        self.cluster.run(span_ms);
        self.restart(server);
    }

    fn back_up(&mut self, server: usize) {
        let Server { disk, map, .. } = &self.cluster.servers[server];
        if self.liar != Some(server) {
            self.backups[server].extend(map.clone().map(|map| (disk.clone(), map)));
        }
    }

    fn may_lie(&self, server: usize) -> bool {
        self.cluster.is_redundant
            && self.is_one_lineage
            && self.double.is_none()
            && self.liar.is_none_or(|liar| liar == server)
    }

    /// Brings `server` back with an old or empty folder, perhaps in a blackout.
    fn lie(&mut self, server: usize) {
        if !self.may_lie(server) {
            return;
        }
        let rng = &mut self.cluster.rng;
        let backup = self.backups[server].choose(rng).filter(|_| rng.random_bool(0.8)).cloned();
        let (disk, map) = backup.unzip();
        self.cluster.kill(server);
        self.old_maps[server].clear();
        self.liar = Some(server);
        let folder = &mut self.cluster.servers[server];
        // Nothing can keep a server that knows of no other from serving, until it meets one.
        folder.is_astray = map.as_ref().is_some_and(|map| map.servers.len() == 1);
        (folder.disk, folder.map) = (disk.unwrap_or_default(), map);
        if folder.is_astray {
            self.note("old folders of a one-server world");
        } else if folder.disk.0.regions.values().any(|(_, log)| votes_alone(log)) {
            // Nor can anything help, if all the servers that it knows of are as ignorant as it is.
            self.inform_others_than(server);
        }
        self.start(server);
        for other in self.servers() {
            if self.cluster.rng.random_bool(0.3) {
                self.restart(other);
            }
        }
    }

    fn inform_others_than(&mut self, liar: usize) {
        for server in self.servers().filter(|server| *server != liar) {
            self.tell(server);
            if !self.cluster.map.lists(server) {
                self.cluster.kill(server);
                self.cluster.servers[server].map = None;
            }
        }
    }

    /// Replaces a hung process by one with an empty folder. Later, each of the two gets the links in turn.
    fn replace_or_wake(&mut self, server: usize) {
        if let (Some(double), Some(liar)) = (&mut self.double, self.liar) {
            mem::swap(double, &mut self.cluster.servers[liar]);
            self.note("replaced processes woken, or put back to sleep");
        } else if self.may_lie(server) && self.liar.is_none() {
            self.double = Some(mem::replace(&mut self.cluster.servers[server], Server::new()));
            self.old_maps[server].clear();
            self.liar = Some(server);
            self.start(server);
        }
    }

    /// Edits the map, and tells only some of the servers.
    fn edit_map(&mut self, edit: impl FnOnce(&mut Map, &mut SmallRng)) {
        let mut map = self.cluster.map();
        edit(&mut map, &mut self.cluster.rng);
        map.revision += 1;
        (self.cluster.placement, self.cluster.map) = (map.placement.clone(), map);
        for server in self.servers() {
            if self.cluster.rng.random_bool(0.8) {
                self.tell(server);
            }
        }
    }

    fn admit(&mut self) {
        let Some(server) = self.servers().find(|it| !self.cluster.map.lists(*it)) else { return };
        let id = ServerId(server as u32);
        self.edit_map(|map, _| {
            map.servers.push(id);
            map.servers.sort_unstable();
            map.off_duty.push(id);
        });
        self.start(server);
        let joining_ms = self.cluster.rng.random_range(0..50);
        self.cluster.run(joining_ms);
        self.edit_map(|map, rng| {
            map.off_duty.retain(|it| *it != id);
            replan(map, rng);
        });
    }

    /// Gives the servers of a world that began on one rack their own domains.
    fn spread_out(&mut self) {
        let domains = self.cluster.true_domains.to_owned();
        self.edit_map(|map, rng| {
            map.domains = domains;
            replan(map, rng);
        });
    }

    fn toggle_duty(&mut self, server: usize) {
        let id = ServerId(server as u32);
        self.edit_map(|map, _| {
            if map.off_duty.extract_if(.., |it| *it == id).count() == 0 {
                map.off_duty.push(id);
            }
        });
    }

    /// Takes a server that no region needs out of the map. It may run on, or start again.
    fn forget(&mut self, server: usize) {
        let (cluster, id) = (&self.cluster, ServerId(server as u32));
        let is_spare = cluster.is_settled() && !cluster.placement.iter().any(|it| it.contains(&id));
        if is_spare && self.is_one_lineage && cluster.map.lists(server) {
            self.edit_map(|map, _| map.servers.retain(|it| *it != id));
            self.note("servers forgotten");
        }
    }

    /// A server that offers to restart the first region from its copy, and what it says is at risk.
    fn offer(&mut self) -> Option<(usize, Risk)> {
        let offer = |server| Some((server, self.cluster.status(server, 0)?.risk?));
        let is_awake = |it: &usize| self.cluster.servers[*it].paused_until_ms < self.cluster.now_ms;
        let listed = self.servers().filter(|it| self.cluster.map.lists(*it));
        let offers: Vec<_> = listed.filter(is_awake).filter_map(offer).collect();
        offers.choose(&mut self.cluster.rng).copied()
    }

    /// Has an operator look at the first region, and force its recovery if some server offers that.
    fn force(&mut self) {
        let head = self.cluster.ledgers[0].head();
        self.cluster.network.mishaps = 0.0;
        self.cluster.run(1_500);
        let Some((server, risk)) = self.offer().filter(|_| self.liar.is_none()) else { return };
        let last_recovery = self.cluster.map.last_recovery;
        let is_informed = self.cluster.status(server, 0).unwrap().last_recovery == last_recovery;
        let is_head = head == self.cluster.ledgers[0].head()
            && head.lineage >> 32 == u64::from(last_recovery);
        if risk == Risk::MinorityAbsent && is_informed && is_head {
            let log = self.cluster.states_in_log(server);
            assert!(log.contains(&head), "a recovery that would lose an entry was called safe");
            self.note("recoveries called safe");
        }
        self.cluster.is_redundant &= self.cluster.has_partner(server);
        self.order(server);
        let span_ms = self.cluster.rng.random_range(0..20);
        self.cluster.run(span_ms);
        match self.cluster.rng.random_range(0..4) {
            0 => self.cluster.kill(server),
            1 => assert_eq!(self.obey(server), Err(ForceError::Overtaken)),
            _ => {}
        }
    }

    /// Records a recovery in the map, and forces it.
    fn order(&mut self, server: usize) {
        let log = self.cluster.states_in_log(server);
        self.cluster.ledgers[0].revive(log);
        self.is_one_lineage = false;
        self.cluster.map.last_recovery += 1;
        self.obey(server).unwrap();
        self.edit_map(|_, _| {});
    }

    fn obey(&mut self, server: usize) -> Result<(), ForceError> {
        let (order, genesis) = (self.cluster.map.last_recovery, Chain::default().encode());
        self.cluster.replicas(server).force_recovery(RegionId(0), order, genesis)
    }

    /// An order that is recorded and then cut short leaves every copy passed over.
    fn finish_last_recovery(&mut self) {
        let order = u64::from(self.cluster.map.last_recovery);
        let is_saved =
            |cluster: &Cluster| order == 0 || cluster.lineages().any(|it| it >> 32 == order);
        if !self.cluster.run_until(10_000, is_saved) {
            self.note("recoveries ordered again");
            let (server, _) = self.offer().expect("some server offers its copy");
            self.order(server);
            self.heal();
        }
    }

    fn heal(&mut self) {
        self.cluster.network.cuts.clear();
        self.cluster.network.mishaps = 0.0;
        if let (Some(_), Some(liar)) = (self.double.take(), self.liar) {
            // It may be the one that hung, and take itself for a voter that has caught up.
            self.cluster.kill(liar);
        }
        for server in self.servers() {
            self.cluster.servers[server].fsync_ms = 3;
            self.tell(server);
            self.cluster.start_on_saved_map(server);
        }
    }
}

fn votes_alone(log: &crate::log::Log) -> bool {
    log.voters_at(log.last().index).len() == 1
}

/// Gives more copies to the regions that can now have them, and moves some of the others.
fn replan(map: &mut Map, rng: &mut SmallRng) {
    for region in 0..map.placement.len() {
        map.placement[region] = draw(map, &map.placement[region], rng);
    }
}

/// A placement with one copy in each of up to three domains, which keeps some of `old`.
fn draw(map: &Map, old: &[ServerId], rng: &mut SmallRng) -> Vec<ServerId> {
    let mut others = map.servers.clone();
    others.shuffle(rng);
    let mut placement: Vec<ServerId> = Vec::new();
    for server in old.iter().copied().filter(|_| rng.random()).chain(others) {
        let domain = |id: &ServerId| map.domain_of(id.0 as usize);
        if placement.len() < 3 && placement.iter().all(|it| domain(it) != domain(&server)) {
            placement.push(server);
        }
    }
    placement.shuffle(rng);
    placement
}

impl Cluster {
    /// The states that the first region passes through, by the whole of the log that `server` has.
    pub fn states_in_log(&mut self, server: usize) -> Vec<Chain> {
        let log = self.replicas(server).log(RegionId(0));
        let Some(snapshot) = log.latest_snapshot() else { return Vec::new() };
        let mut states = vec![Chain::decode(&snapshot.state)];
        for entry in log.after(snapshot.position.index) {
            if let Payload::Data(data) = &entry.payload {
                states.push(states[states.len() - 1].then(data));
            }
        }
        states
    }

    /// The lineage of the first region, on each disk that knows of it.
    fn lineages(&self) -> impl Iterator<Item = u64> {
        let copies = self.servers.iter().filter_map(|it| it.disk.0.regions.get(&RegionId(0)));
        copies.map(|(header, _)| header.lineage)
    }

    /// Whether `server` has just heard from one that its own map would have keep a second copy.
    fn has_partner(&self, server: usize) -> bool {
        let Server { process, map, fsync_ms, .. } = &self.servers[server];
        let (process, map) = (process.as_ref().unwrap(), map.as_ref().unwrap());
        let mut placed = map.placement[0].iter().map(|id| id.0 as usize);
        let is_heard =
            |other| process.heard_at_ms.get(&other).is_some_and(|at| self.now_ms - at < 200);
        *fsync_ms < 100
            && map.placement[0].len() > 1
            && placed.any(|other| map.domain_of(other) != map.domain_of(server) && is_heard(other))
    }
}

#[test]
fn random_faults_in_a_changing_cluster_lose_nothing_and_heal() {
    check_seeds(REGRESSIONS, |seed| Trial::new(seed).run(Trial::inject));
}

#[test]
fn so_do_they_among_planned_restarts() {
    check_seeds(&[7296], |seed| Trial::new(seed).run(Trial::inject_among_restarts));
}
