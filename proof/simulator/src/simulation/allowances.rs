//! How much CPU each machine has, in a scenario where work takes time.

use std::{ops::Range, time::Duration};

use meridian_world::Moment;

use super::Simulation;
use crate::scenario::faults::Fault;

/// What the servers used while they were measured, in cores.
#[derive(Default)]
pub(super) struct Usage {
    cores: Vec<f64>,
}

impl Simulation<'_> {
    /// Plays until the end of this `span`. From then on, no machine has more than its allowance.
    pub(super) fn measure(&mut self, span: Range<Moment>) {
        if !self.usage.cores.is_empty() {
            return;
        }
        self.play_until(span.start);
        let before = self.used_so_far();
        self.play_until(span.end);
        let used = self.used_so_far().into_iter().zip(before);
        let length = span.end - span.start;
        self.usage.cores =
            used.map(|(now, before)| (now - before).div_duration_f64(length)).collect();
        tracing::debug!(cores = ?self.usage.cores, "the servers have been measured");
        self.allot_cpu();
    }

    /// Gives each machine its usual allowance, or what a fault leaves it.
    pub(super) fn allot_cpu(&mut self) {
        let Some(overload) = &self.scenario.overload else { return };
        let busiest = self.usage.cores.iter().copied().fold(0.0, f64::max);
        let mean = self.usage.cores.iter().sum::<f64>() / self.servers.len() as f64;
        for server in 0..self.usage.cores.len() {
            let percent = self.mischief.active(self.scenario).find_map(|(_, fault)| match fault {
                Fault::Throttle { servers, percent } if servers.contains(&server) => Some(*percent),
                _ => None,
            });
            // A server that happens to be idle is on a machine like the others.
            let left = |percent| self.usage.cores[server].max(mean) * f64::from(percent) / 100.0;
            let usual = busiest * 100.0 / f64::from(overload.load_percent);
            self.servers[server].cpu.set_usual_allowance(usual);
            self.servers[server].cpu.allow(self.agenda.now, percent.map_or(usual, left));
            self.flush_host(server);
        }
    }

    /// Leaves each core of these `servers` so much of its time.
    #[cfg(test)]
    pub(super) fn set_top_speed(&mut self, servers: &[usize], percent: u32) {
        for &server in servers {
            self.servers[server].cpu.set_top_speed(self.agenda.now, f64::from(percent) / 100.0);
            self.flush_host(server);
        }
    }

    fn used_so_far(&mut self) -> Vec<Duration> {
        self.servers.iter_mut().for_each(|server| server.cpu.advance(self.agenda.now));
        self.servers.iter().map(|server| server.cpu.used().process).collect()
    }
}
