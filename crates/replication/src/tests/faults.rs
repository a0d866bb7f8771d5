//! Seeded random faults. No committed entry may be lost or forked, and healing must end in
//! convergence. `SEEDS=5000..9000 cargo test -p meridian-replication lose_nothing` runs others.

use std::{collections::BTreeMap, panic};

use rand::{
    RngExt, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use rayon::prelude::*;

use super::cluster::{CRAMPED, Cluster, Tune, USUAL, ids};
use crate::{Bug, Config, MemoryDisk, Role};

const FAULTS_A_RUN: usize = 60;
/// Seeds outside the usual range that have failed before.
const REGRESSIONS: &[u64] = &[
    1106, 1332, 1339, 1417, 1688, 1841, 2190, 2493, 2690, 2974, 13_595, 21_717, 40_197, 99_107,
    99_489, 347_670,
];

pub struct Trial {
    pub cluster: Cluster,
    copies: usize,
    pub backups: Vec<Vec<MemoryDisk>>,
    /// Whether every region has had at least two full copies, without which no disk may lie.
    is_redundant: bool,
    /// The server whose disk lied, until it has caught up. Only one may at a time.
    liar: Option<usize>,
}

impl Trial {
    pub fn new(seed: u64, tune: Tune) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let servers = rng.random_range(3..=6);
        let copies = *[1, 2, 3, 3, 3, 3].choose(&mut rng).unwrap();
        let placement: Vec<_> =
            (0..rng.random_range(1..=2)).map(|_| some_of(servers, copies, &mut rng)).collect();
        let placement: Vec<_> = placement.iter().map(Vec::as_slice).collect();
        let mut cluster = Cluster::found(rng.random(), servers, &placement, tune);
        cluster.load = *[0.02, 0.3, 1.0].choose(&mut rng).unwrap();
        // Any founder may die before it writes, but for one of each region's.
        let survivors: Vec<_> = placement.iter().map(|s| *s.choose(&mut rng).unwrap()).collect();
        for server in (0..servers).filter(|server| !survivors.contains(server)) {
            if rng.random_bool(0.2) {
                cluster.kill(server);
            }
        }
        cluster.run(5);
        Self::of(cluster)
    }

    pub fn of(cluster: Cluster) -> Self {
        let (servers, copies) = (cluster.servers.len(), cluster.placement[0].len());
        Self { cluster, copies, backups: vec![vec![]; servers], is_redundant: false, liar: None }
    }

    fn run(mut self) -> BTreeMap<&'static str, u64> {
        for _ in 0..FAULTS_A_RUN {
            wait_at_random(&mut self.cluster);
            self.review_disks();
            self.inject();
        }
        self.heal();
        self.cluster.converge(30_000);
        self.cluster.totals()
    }

    pub fn review_disks(&mut self) {
        let cluster = &self.cluster;
        let is_settled = cluster.is_settled();
        self.is_redundant |= self.copies > 1 && is_settled;
        self.liar.take_if(|liar| {
            (0..cluster.placement.len()).all(|region| match cluster.status(*liar, region) {
                Some(status) => status.role != Role::Learner,
                None => is_settled && cluster.servers[*liar].process.is_some(),
            })
        });
    }

    pub fn inject(&mut self) {
        let cluster = &mut self.cluster;
        let (count, rng) = (cluster.servers.len(), &mut cluster.rng);
        let (server, other) = (rng.random_range(0..count), rng.random_range(0..count));
        let fault = rng.random_range(0..24);
        match fault {
            0..2 => cluster.kill(server),
            2..4 => cluster.restart(server),
            4 => (0..count).for_each(|server| cluster.restart(server)),
            5..8 => self.lie(server),
            8..10 => self.backups[server].push(cluster.servers[server].disk.clone()),
            10 => cluster.isolate(server),
            11 => drop(cluster.network.cuts.insert((server, other))),
            12 => cluster.network.mishaps = *[0.0, 0.02, 0.2].choose(rng).unwrap(),
            13 => cluster.servers[server].fsync_ms = *[3, 50, 800].choose(rng).unwrap(),
            14 => {
                cluster.servers[server].paused_until_ms =
                    cluster.now_ms + rng.random_range(0..3_000)
            }
            15..17 => self.move_region(),
            17 => (0..count).for_each(|server| cluster.tell_placement(server)),
            18..20 => cluster.network.cuts.clear(),
            20..22 => (0..count).for_each(|server| cluster.start(server)),
            _ => self.heal(),
        }
        self.cluster.trace(format_args!("fault {fault} on {server}, liar {:?}", self.liar));
    }

    /// Brings `server` back with an old or empty disk, perhaps in a blackout.
    pub fn lie(&mut self, server: usize) {
        if !self.is_redundant || self.liar.is_some_and(|liar| liar != server) {
            return;
        }
        let rng = &mut self.cluster.rng;
        let backup = self.backups[server].choose(rng).filter(|_| rng.random_bool(0.7));
        let disk = backup.cloned().unwrap_or_default();
        let cluster = &mut self.cluster;
        // An acknowledgement in flight may now vouch for what its disk has forgotten.
        cluster.checks_disks = false;
        self.liar = Some(server);
        cluster.restart_with(server, disk);
        for other in 0..cluster.servers.len() {
            if cluster.rng.random_bool(0.3) {
                cluster.restart(other);
            }
        }
    }

    /// Changes a placement, and tells only some of the servers.
    pub fn move_region(&mut self) {
        let cluster = &mut self.cluster;
        let count = cluster.servers.len();
        let regions = if cluster.rng.random_bool(0.2) {
            self.copies = if self.copies == 3 { 2 } else { 3 };
            0..cluster.placement.len()
        } else {
            0..1
        };
        for region in regions {
            cluster.placement[region] = ids(&some_of(count, self.copies, &mut cluster.rng));
        }
        for server in 0..count {
            if cluster.rng.random_bool(0.8) {
                cluster.tell_placement(server);
            }
        }
    }

    pub fn heal(&mut self) {
        let cluster = &mut self.cluster;
        cluster.network.cuts.clear();
        cluster.network.mishaps = 0.0;
        for server in 0..cluster.servers.len() {
            cluster.servers[server].fsync_ms = 3;
            cluster.start(server);
            cluster.tell_placement(server);
        }
    }
}

/// Often stops just after a rare step, so that the next fault lands inside the protocol.
pub fn wait_at_random(cluster: &mut Cluster) {
    let limit_ms = *[5, 100, 1_000, 3_000].choose(&mut cluster.rng).unwrap();
    let span_ms = cluster.rng.random_range(0..limit_ms);
    if cluster.rng.random() {
        return cluster.run(span_ms);
    }
    let before = cluster.rare_steps();
    cluster.run_until(span_ms, |cluster| cluster.rare_steps() != before);
    let span_ms = cluster.rng.random_range(0..12);
    cluster.run(span_ms);
}

fn some_of(servers: usize, count: usize, rng: &mut SmallRng) -> Vec<usize> {
    let mut all: Vec<_> = (0..servers).collect();
    all.shuffle(rng);
    all[..count].to_vec()
}

fn seeds(regressions: &[u64]) -> Vec<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else {
        return (0..1_000).chain(regressions.iter().copied()).collect();
    };
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).collect()
}

fn check(tune: Tune) {
    check_seeds(REGRESSIONS, |seed| Trial::new(seed, tune).run());
}

/// Runs a trial for each seed. A trial returns how often it reached each rare path.
pub fn check_seeds(
    regressions: &[u64],
    trial: impl Fn(u64) -> BTreeMap<&'static str, u64> + Sync + panic::RefUnwindSafe,
) {
    let seeds = seeds(regressions).into_par_iter();
    let runs: Vec<_> =
        seeds.map(|seed| panic::catch_unwind(|| trial(seed)).or(Err(seed))).collect();
    let failed: Vec<_> = runs.iter().filter_map(|run| run.as_ref().err()).collect();
    let mut reached = BTreeMap::<_, u64>::new();
    for (name, count) in runs.iter().flatten().flatten() {
        *reached.entry(name).or_default() += count;
    }
    println!("{} runs reached {reached:#?}", runs.len());
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

#[test]
fn random_faults_lose_nothing_and_heal() {
    check(USUAL);
}

#[test]
fn nor_do_they_when_disks_fall_far_behind() {
    check(CRAMPED);
}

#[test]
fn a_seed_replays() {
    assert_eq!(Trial::new(7, USUAL).run(), Trial::new(7, USUAL).run());
}

#[test]
fn random_faults_catch_each_planted_bug() {
    let bugs: [Tune; 3] = [
        |config| Config { bug: Some(Bug::AckBeforeFsync), ..config },
        |config| Config { bug: Some(Bug::VoteFromOldDisk), ..config },
        |config| Config { bug: Some(Bug::PublishBeforeCommit), ..config },
    ];
    for (number, tune) in bugs.into_iter().enumerate() {
        let shows_harm = |seed| {
            let failure = panic::catch_unwind(|| Trial::new(seed, tune).run()).err();
            failure.is_some_and(|failure| {
                let formatted = failure.downcast_ref::<String>().map(String::as_str);
                let text = formatted.or(failure.downcast_ref::<&str>().copied()).unwrap_or("");
                text.contains("lost or forked") || text.contains("on two disks")
            })
        };
        assert!((0..1_000).any(shows_harm), "bug {number} went unnoticed");
    }
}
