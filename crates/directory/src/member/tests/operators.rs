//! Random series of the guide's actions. Afterwards an operator who does only what the status says
//! must get a whole cluster, and must need no forced recovery unless a disk was destroyed.
//!
//! Regions are a model of replication at its most cautious: one that has lost its majority restarts
//! only once every server in the map runs.

use std::{collections::BTreeSet, fs};

use meridian_placement::Servers;
use meridian_world::{RegionId, ServerId};
use rand::RngExt;

use super::{cluster::Cluster, store::seeds_of_play};
use crate::{Health, IfMissing, Order, Owned, Phase, Recovery, Risk, Status, Stopped};

const MACHINES: usize = 7;

struct Play {
    cluster: Cluster,
    regions: Vec<Region>,
    /// The machines that were switched off with their disks.
    off: BTreeSet<usize>,
    may_need_recovery: bool,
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
        Self { cluster, regions, off: BTreeSet::new(), may_need_recovery: false }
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
                self.cluster.restore(IfMissing::Proceed).unwrap();
            }
            _ => {}
        }
        let seconds = [1, 1, 3, 10, 40][self.cluster.rng.random_range(0..5)];
        self.run(seconds);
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
