//! Beginning and ending the scenario's faults, and asking which are in force.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use meridian_checker::{Excuse, Scope};
use meridian_placement::{Map, Site, Standing, plan};
use meridian_replication::MemoryDisk;
use meridian_world::{Moment, ServerId};

use super::{Simulation, agenda::Event, servers::Input};
use crate::{
    Scenario,
    scenario::{
        faults::{Fault, Lie},
        workload::Role,
    },
};

/// For this long after a restart, a leader may still take the old process's word for the new one's.
const SUSPICION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Mischief {
    /// Positions in the scenario.
    active: Vec<usize>,
    backups: BTreeMap<usize, MemoryDisk>,
    /// The server whose disk lied last.
    liar: Option<usize>,
    /// The clients that dialled a server which only clients can't reach, or that hung up themselves.
    pub isolations: Vec<Excuse>,
}

impl Mischief {
    /// Excuses one client, and all that it writes.
    pub fn isolate(&mut self, role: &Role, now: Moment) {
        self.isolations.push(Excuse { from: now, until: now, scope: Scope::Objects(role.ids()) });
    }

    pub fn active<'a>(
        &self,
        scenario: &'a Scenario,
    ) -> impl Iterator<Item = &'a (Range<Moment>, Fault)> {
        self.active.iter().map(|&index| &scenario.faults[index])
    }
}

impl Simulation<'_> {
    pub(super) fn schedule_faults(&mut self) {
        for (index, (span, fault)) in self.scenario.faults.iter().enumerate() {
            if let Fault::Crash { lie: Some(Lie::Old(age)), .. } = fault {
                let then = Moment(span.start.0.saturating_sub(age.as_micros() as u64));
                self.agenda.at(then, Event::Backup(index));
            }
            self.agenda.at(span.start, Event::Begin(index));
            self.agenda.at(span.end, Event::End(index));
        }
    }

    pub(super) fn back_up(&mut self, index: usize) {
        if let Fault::Crash { servers, .. } = &self.scenario.faults[index].1 {
            self.mischief.backups.insert(index, self.servers[servers[0]].disk.clone());
        }
    }

    pub(super) fn begin(&mut self, index: usize) {
        let fault = &self.scenario.faults[index].1;
        tracing::debug!(?fault, "begins");
        self.count(fault.name(), 1);
        self.mischief.active.push(index);
        match fault {
            Fault::Crash { servers, is_power_loss, lie } => {
                self.forgive_liar();
                let is_abrupt = *is_power_loss || matches!(lie, Some(Lie::EarlierStop));
                if self.scenario.stops_in_order && !is_abrupt {
                    servers.iter().for_each(|&server| self.leave_seats(server));
                }
                servers.iter().for_each(|&server| self.stop(server));
            }
            Fault::ClockJump { server, by_us } => self.servers[*server].clock_offset_us += by_us,
            Fault::ForcedRecovery { wiped } => self.call_operator(wiped),
            Fault::Resets { percent } => self.reset_pipes(*percent),
            Fault::Replan { .. } => self.replan(),
            Fault::Throttle { .. } => self.allot_cpu(),
            #[cfg(test)]
            Fault::Steal { servers, percent } => self.set_top_speed(servers, *percent),
            _ => {}
        }
    }

    pub(super) fn end(&mut self, index: usize) {
        let fault = &self.scenario.faults[index].1;
        tracing::debug!(?fault, "ends");
        self.mischief.active.retain(|&active| active != index);
        match fault {
            Fault::Crash { servers, lie, .. } => {
                lie.iter().for_each(|&lie| self.tell_lie(index, servers[0], lie));
                servers.iter().for_each(|&server| self.supervise(server));
            }
            Fault::Throttle { .. } => self.allot_cpu(),
            #[cfg(test)]
            Fault::Steal { servers, .. } => self.set_top_speed(servers, 100),
            Fault::FailingDisk { server } => self.supervise(*server),
            Fault::ClockJump { server, by_us } => self.servers[*server].clock_offset_us -= by_us,
            Fault::Replan { .. } => self.replan(),
            _ => {}
        }
    }

    /// Starts `server`, unless it runs or a fault keeps it down.
    pub(super) fn supervise(&mut self, server: usize) {
        let is_down = self.until(
            |fault| matches!(fault, Fault::Crash { servers, .. } if servers.contains(&server)),
        );
        if self.servers[server].process.is_none() && is_down.is_none() {
            let incarnation = self.dice.any();
            self.start(server, incarnation);
        }
    }

    /// Nothing is promised once two of a region's disks lie, or the only one does.
    fn tell_lie(&mut self, index: usize, server: usize, lie: Lie) {
        if self.map.copies() == 1 || self.mischief.liar.is_some_and(|liar| liar != server) {
            return;
        }
        tracing::debug!(server, ?lie, "its disk lies");
        self.mischief.liar = Some(server);
        self.servers[server].disk = match lie {
            Lie::EarlierStop => self.servers[server].last_stop.backup(),
            Lie::Empty | Lie::Old(_) => self.mischief.backups.remove(&index).unwrap_or_default(),
        };
        self.count(
            if matches!(lie, Lie::Empty) { "disks: emptied" } else { "disks: rolled back" },
            1,
        );
    }

    /// A disk has stopped lying once every region is whole again.
    fn forgive_liar(&mut self) {
        let process = self.mischief.liar.and_then(|liar| self.servers[liar].process.as_ref());
        if process.is_some_and(|it| self.agenda.now - it.started_at > SUSPICION)
            && self.unsettled_regions().is_empty()
        {
            self.mischief.liar = None;
        }
    }

    fn replan(&mut self) {
        let mut map = Map::clone(&self.map);
        let draining = self.mischief.active(self.scenario).filter_map(|(_, fault)| match fault {
            Fault::Replan { draining } => draining.map(|server| ServerId(server as u32)),
            _ => None,
        });
        let draining = Vec::from_iter(draining);
        let sites: Vec<_> = self
            .map
            .members
            .iter()
            .map(|(&id, member)| Site {
                id,
                domain: &member.domain,
                is_available: !draining.contains(&id),
            })
            .collect();
        let loads: Vec<u64> =
            map.placement.iter().map(|_| self.dice.scale(1..=100).into()).collect();
        map.placement = plan(map.world.land, &sites, &loads, &map.placement);
        for (id, member) in &mut map.members {
            member.standing =
                if draining.contains(id) { Standing::Draining } else { Standing::Serving };
        }
        self.publish(map);
    }

    /// Makes `map` the next revision. The directory's news reaches each server in its own time.
    pub(super) fn publish(&mut self, mut map: Map) {
        map.revision += 1;
        map.standbys = meridian_placement::standbys(map.world.land, &map.members, &map.placement);
        tracing::debug!(placement = ?map.placement, "the map changes");
        self.map = Arc::new(map);
        for server in 0..self.servers.len() {
            let news = Event::Server { server, incarnation: None, input: Input::Map };
            self.agenda.after(self.dice.millis(0..500), news);
        }
    }

    /// A server that only clients can't reach looks well to the cluster, so each client that is
    /// sent there has to find out for itself. That excuses this client, and nobody else.
    pub(super) fn note_dial(&mut self, role: &Role, server: usize) {
        let is_hidden = self.until(
            |fault| matches!(fault, Fault::CutFromClients { servers } if servers.contains(&server)),
        );
        if is_hidden.is_some() && self.until(|fault| matches!(fault, Fault::Cut { .. })).is_none() {
            self.mischief.isolate(role, self.agenda.now);
        }
    }

    /// When the last of the active faults that `is_meant` ends.
    pub(super) fn until(&self, is_meant: impl Fn(&Fault) -> bool) -> Option<Moment> {
        let meant = self.mischief.active(self.scenario).filter(|(_, fault)| is_meant(fault));
        meant.map(|(span, _)| span.end).max()
    }

    pub(super) fn host_wakes_at(&self, server: usize) -> Option<Moment> {
        self.until(|fault| matches!(fault, Fault::Pause { servers } if servers.contains(&server)))
    }

    pub(super) fn front_wakes_at(&self, server: usize) -> Option<Moment> {
        let stall = self
            .until(|fault| matches!(fault, Fault::StalledFront { server: it } if *it == server));
        stall.max(self.host_wakes_at(server))
    }

    pub(super) fn views_wake_at(&self, server: usize) -> Option<Moment> {
        let stall = self
            .until(|fault| matches!(fault, Fault::StalledViews { server: it } if *it == server));
        stall.max(self.front_wakes_at(server))
    }

    pub(super) fn is_disk_failing(&self, server: usize) -> bool {
        self.until(|fault| matches!(fault, Fault::FailingDisk { server: it } if *it == server))
            .is_some()
    }
}
