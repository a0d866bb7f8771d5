//! Random series of the guide's actions. Afterwards an operator who does only what the status says
//! must get a whole cluster, and must need no forced recovery unless a disk was destroyed.
//!
//! Regions are a model of replication at its most cautious: one that has lost its majority restarts
//! only once every server in the map runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, panic,
};

use meridian_placement::Servers;
use meridian_world::{RegionId, ServerId};
use rand::RngExt;

use super::{
    cluster::Cluster,
    store::{seeds_of_play, seeds_or},
};
use crate::{
    Error, Health, IfMissing, Order, Owned, Phase, Recovery, Risk, Status, Stopped, store::Entry,
};

const MACHINES: usize = 7;

struct Play {
    cluster: Cluster,
    regions: Vec<Region>,
    /// The machines that were switched off with their disks.
    off: BTreeSet<usize>,
    may_need_recovery: bool,
    directory_backup: BTreeMap<String, Entry>,
    folder_backups: BTreeMap<usize, Vec<u8>>,
}

struct Region {
    /// The owner is the first that runs.
    voters: Servers,
    is_running: bool,
}

impl Play {
    fn new(seed: u64) -> Self {
        let cluster = Cluster::found(seed, 1 + seed as usize % 6);
        let region = |voters: &Servers| Region { voters: voters.clone(), is_running: true };
        let regions = cluster.ledger().plan().iter().map(region).collect();
        let (directory_backup, (off, folder_backups)) =
            (cluster.back_directory_up(), Default::default());
        Self { cluster, regions, off, may_need_recovery: false, directory_backup, folder_backups }
    }

    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.move_regions();
            self.cluster.run(1);
        }
    }

    fn move_regions(&mut self) {
        let Cluster { processes, permits, .. } = &mut self.cluster;
        let maps = Vec::from_iter(processes.values().filter_map(|it| it.map.clone()));
        let running = BTreeSet::from_iter(maps.iter().map(|(id, _)| *id));
        let Some((_, map)) = maps.iter().max_by_key(|(_, map)| map.revision) else {
            return self.regions.iter_mut().for_each(|region| region.is_running = false);
        };
        for (machine, permit) in permits.drain(..) {
            let voters = Servers::from_iter(processes[&machine].map.iter().map(|(id, _)| *id));
            for region in permit.regions {
                self.regions[region.index()] = Region { voters: voters.clone(), is_running: true };
            }
        }
        let runs = |id: &ServerId| running.contains(id);
        let unreached = BTreeSet::from_iter(map.members.keys().copied().filter(|id| !runs(id)));
        for (region, placement) in self.regions.iter_mut().zip(&map.placement) {
            let present = region.voters.iter().filter(|id| runs(id)).count();
            region.is_running = match region.is_running {
                true => 2 * present > region.voters.len(),
                false => present == region.voters.len() && unreached.is_empty(),
            };
            if region.is_running
                && placement.iter().all(|id| runs(id) || region.voters.contains(id))
            {
                region.voters.clone_from(placement);
            }
        }
        let is_ready = self.regions.iter().all(|region| region.is_running);
        for process in processes.values_mut() {
            let mut health = Health { is_ready, unreached: unreached.clone(), ..Health::default() };
            let me = process.map.as_ref().map_or(ServerId(u32::MAX), |(id, _)| *id);
            for (region, Region { voters, is_running }) in
                map.world.land.regions().zip(&self.regions)
            {
                health.copies += usize::from(voters.contains(&me));
                match voters.iter().chain(map.servers_of(region)).copied().find(runs) {
                    speaker if speaker != Some(me) => {}
                    _ if *is_running => {
                        health.owned.push(Owned {
                            region,
                            voters: voters.clone(),
                            ..Owned::default()
                        });
                    }
                    _ => {
                        let last_recovery = map.history.last_recovery_of(region);
                        health.stopped.push(stopped(region, last_recovery, &unreached));
                    }
                }
            }
            process.health = health;
        }
    }

    fn stop(&mut self, machines: &[usize], is_orderly: bool) {
        for machine in machines.iter().filter(|it| self.cluster.processes.contains_key(it)) {
            self.off.insert(*machine);
            if is_orderly {
                self.cluster.processes[machine].member.leave();
            }
        }
        self.run(is_orderly.into());
        self.cluster.kill(machines);
        self.move_regions();
    }

    fn start(&mut self, machine: usize) {
        self.stop(&[machine], false);
        self.off.remove(&machine);
        self.cluster.start(machine);
        self.move_regions();
    }

    fn act(&mut self) {
        let (machine, is_orderly) =
            (self.cluster.rng.random_range(0..MACHINES), self.cluster.rng.random());
        let name = format!("s{machine}");
        match self.cluster.rng.random_range(0..13) {
            0..5 => self.start(machine),
            5 | 6 => self.stop(&[machine], is_orderly),
            7 => self.stop(&Vec::from_iter(0..MACHINES), is_orderly),
            8 | 9 if self.cluster.directory.give(&Order::Drain(vec![name.clone()])).is_ok() => {
                self.run(5);
                if self.cluster.status().unwrap().remainder(&[&name]).is_empty() {
                    self.stop(&[machine], true);
                    self.off.remove(&machine);
                }
            }
            10 if self.cluster.processes.contains_key(&machine) => {
                _ = self.cluster.directory.give(&Order::Undrain(vec![name]));
            }
            11 if self.cluster.processes.values().filter(|it| it.map.is_some()).count() > 1 => {
                self.stop(&[machine], false);
                self.off.remove(&machine);
                self.may_need_recovery |= fs::remove_dir_all(self.cluster.data(machine)).is_ok();
            }
            12 if self.cluster.processes.values().any(|it| it.map.is_some()) => {
                // A restored directory waits even for a server that was drained.
                self.may_need_recovery |= !self.cluster.ledger().empty.is_empty();
                self.cluster.restore_directory(Default::default());
                self.run(5);
                self.restore();
                assert!(self.cluster.directory.ledger().is_ok());
            }
            _ => {}
        }
        let seconds = [1, 1, 3, 10, 40][self.cluster.rng.random_range(0..5)];
        self.run(seconds);
    }

    /// The guide's rarer actions, and the faults that an operator acts among.
    fn act_boldly(&mut self) {
        let machine = self.cluster.rng.random_range(0..MACHINES);
        match self.cluster.rng.random_range(0..8) {
            0 => {
                self.directory_backup = self.cluster.back_directory_up();
                let read = |it| Some((it, fs::read(self.cluster.cache_file(it)).ok()?));
                self.folder_backups = (0..MACHINES).filter_map(read).collect();
            }
            1 | 2 => self.cluster.restore_directory(self.directory_backup.clone()),
            3 if self.folder_backups.contains_key(&machine) => {
                fs::create_dir_all(self.cluster.data(machine)).unwrap();
                fs::write(self.cluster.cache_file(machine), &self.folder_backups[&machine])
                    .unwrap();
                self.start(machine);
            }
            4 => {
                self.cluster.set_directory_down(true);
                self.start(machine);
                self.run(10);
                self.cluster.set_directory_down(false);
            }
            5 => {
                if let Some(frozen) = self.cluster.processes.remove(&machine) {
                    self.run(40);
                    self.cluster.processes.insert(machine, frozen);
                }
            }
            _ => _ = self.mend(),
        }
        self.run(2);
    }

    /// Does what the status and the servers' last words say. Returns what was wrong, if anything.
    fn mend(&mut self) -> Option<String> {
        let status = match self.cluster.status() {
            Ok(status) if is_whole(&status, self.cluster.processes.len()) => return None,
            Ok(status) => status,
            Err(error) => {
                self.restore();
                return Some(error.to_string());
            }
        };
        let says = |words: &str| status.problems.iter().any(|it| it.contains(words));
        let halted = Vec::from_iter((0..MACHINES).filter(|it| says(&format!("s{it} has halted"))));
        if says("run `meridian restore-directory`") && self.cluster.rng.random() {
            self.restore();
        } else if says("start the server with an empty one") {
            for machine in halted {
                fs::remove_dir_all(self.cluster.data(machine)).unwrap();
                self.start(machine);
            }
        } else {
            self.do_as_told(&status);
        }
        Some(format!("{:?} {:?} {:?}", status.problems, self.cluster.exits, self.cluster.ledger()))
    }

    fn restore(&mut self) {
        if let Err(Error::SeveralClusters(mut groups)) =
            self.cluster.restore_as_told(IfMissing::Proceed)
        {
            groups.pop();
            let others = Vec::from_iter(groups.concat().iter().map(|it| it[1..].parse().unwrap()));
            self.stop(&others, false);
            _ = self.cluster.restore(IfMissing::Proceed);
            others.into_iter().for_each(|machine| self.start(machine));
        }
    }

    fn do_as_told(&mut self, status: &Status) {
        let says = |words: &str| status.problems.iter().any(|it| it.contains(words));
        let (running, silent): (Vec<_>, Vec<_>) =
            status.servers.iter().partition(|it| it.health.is_some());
        let silent = Vec::from_iter(silent.iter().map(|it| it.profile.name.clone()));
        if says("run `meridian recover`") {
            assert!(self.may_need_recovery, "no disk was lost: {:?}", status.problems);
            let orders = Vec::from_iter(running.iter().flat_map(|server| {
                let stopped = server.health.iter().flat_map(|health| &health.stopped);
                stopped.map(|it| Recovery::new(server.incarnation.unwrap(), server.uptime_ms, it))
            }));
            let give = |order| _ = self.cluster.directory.give(&order).unwrap();
            if !orders.is_empty() {
                return give(Order::Recover(orders));
            }
            give(Order::Undrain(running.iter().map(|it| it.profile.name.clone()).collect()));
            return give(Order::GiveUp(silent));
        }
        for name in silent {
            let is_named = says(&format!("{name} is "));
            let is_lost = says(&format!("{name} is lost: start it, or drain it"));
            let drain = || self.cluster.directory.give(&Order::Drain(vec![name.clone()]));
            if is_named && !(is_lost && drain().is_ok()) {
                self.start(name[1..].parse().unwrap());
            }
        }
    }
}

fn stopped(region: RegionId, last_recovery: u32, unheard: &BTreeSet<ServerId>) -> Stopped {
    let unheard = Servers::from_iter(unheard.iter().copied());
    Stopped {
        region,
        last_entry: 5,
        missing: unheard.clone(),
        unheard,
        risk: Risk::MajorityAbsent,
        last_recovery,
        lineage: 0,
        could_restart_with: None,
    }
}

fn is_whole(status: &Status, processes: usize) -> bool {
    let has_its_place = |it: &&crate::ServerStatus| match it.phase {
        Phase::Draining => it.is_empty && it.health.is_some(),
        phase => phase == Phase::Serving,
    };
    status.is_settled()
        && status.problems.iter().all(|it| it.ends_with("for lack of failure domains"))
        && [status.servers.len(), status.servers.iter().filter(has_its_place).count()]
            == [processes; 2]
}

fn play(seed: u64) {
    println!("seed {seed}");
    let mut play = Play::new(seed);
    play.run(1);
    (0..20).for_each(|_| play.act());
    play.off.clone().into_iter().for_each(|machine| play.start(machine));
    for round in 0.. {
        play.run(35);
        let status = play.cluster.status().unwrap();
        if is_whole(&status, play.cluster.processes.len()) {
            break;
        }
        assert!(round < 8, "{:?} {:?}", status.problems, status.servers);
        play.do_as_told(&status);
    }
    assert!(play.cluster.exits.is_empty(), "{:?}", play.cluster.exits);
}

#[test]
fn after_any_of_the_guides_actions_the_cluster_becomes_whole_or_the_status_says_how() {
    seeds_of_play().for_each(play);
}

/// Nothing that is off is started unless the status names it.
fn play_boldly(seed: u64) {
    let mut play = Play { may_need_recovery: true, ..Play::new(seed) };
    play.run(1);
    for _ in 0..25 {
        if play.cluster.rng.random_bool(0.4) { play.act_boldly() } else { play.act() }
    }
    for round in 0.. {
        play.run(35);
        let Some(problems) = play.mend() else { break };
        assert!(round < 12, "seed {seed}: {problems}");
    }
}

#[test]
fn so_it_does_among_old_directories_old_folders_outages_and_forced_recoveries() {
    let fails = |seed: &u64| panic::catch_unwind(|| play_boldly(*seed)).is_err();
    assert_eq!(Vec::from_iter(seeds_or(10).filter(fails)), [0; 0]);
}
