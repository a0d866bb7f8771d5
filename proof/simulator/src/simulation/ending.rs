//! Once all is healed, the cluster must come to rest and show what it stored.

use std::{collections::BTreeMap, time::Duration};

use meridian_checker::{Excuse, Run, Scope};
use meridian_replication::Role;
use meridian_world::{Moment, RegionId};

use super::Simulation;
use crate::{
    Weather,
    scenario::{OPENING, faults::Fault},
};

const RECOVERY: Duration = Duration::from_secs(5);
/// A cluster that has not come to rest by then never will.
const PATIENCE: Duration = Duration::from_secs(30);
/// A server can't tell an avatar that a forced recovery has lost from a login that is on its way,
/// and gives a new connection this long before it closes it.
const LOGIN_PATIENCE: Duration = Duration::from_secs(10);
const GLANCE: Duration = Duration::from_millis(250);

impl Simulation<'_> {
    pub(super) fn settle(&mut self) {
        self.play_until(self.scenario.healed + RECOVERY);
        if self.operator.forced.is_some() {
            self.play_until(self.agenda.now + LOGIN_PATIENCE);
        }
        self.wait_for("the cluster never came to rest", |simulation| {
            let is_ready = |&server: &usize| {
                simulation.servers[server].process.as_ref().is_some_and(|it| it.front.is_ready())
            };
            let unready: Vec<usize> =
                (0..simulation.servers.len()).filter(|server| !is_ready(server)).collect();
            let (regions, clients) = (simulation.unsettled_regions(), simulation.clients.waiting());
            let is_at_rest = unready.is_empty() && regions.is_empty() && clients.is_empty();
            (!is_at_rest)
                .then(|| format!("servers {unready:?}, regions {regions:?}, clients {clients:?}"))
        });
        // A lowered budget stretches the time that the last changes may take.
        let stretch = Run::DEFAULT_BUDGET_BYTES_PER_S.div_ceil(self.clients.lowest_budget());
        let round_trip = self.scenario.links.longest_round_trip();
        self.play_until(self.agenda.now + (3 + stretch) * GLANCE + round_trip);
    }

    pub(super) fn read_back(&mut self) {
        self.scan_all_regions();
        self.wait_for("the world could not be read back", |simulation| {
            Some(simulation.clients.waiting())
                .filter(|clients| !clients.is_empty())
                .map(|clients| format!("clients {clients:?}"))
        });
        // After a forced recovery the sets are compared with the regions as they are at the very
        // end. So the run can't end just as an abandoned avatar expires.
        loop {
            let objects = self.count_objects();
            self.play_until(self.agenda.now + 2 * GLANCE);
            if self.operator.forced.is_none() || self.count_objects() == objects {
                return;
            }
        }
    }

    fn count_objects(&self) -> usize {
        let hosts = self.servers.iter().flat_map(|server| &server.process).map(|it| &it.host);
        let records = hosts.flat_map(|host| host.owned_regions()).flat_map(|it| it.owned());
        records.filter(|record| record.after.is_some()).count()
    }

    /// Plays on until `missing` names nothing.
    fn wait_for(&mut self, complaint: &str, missing: impl Fn(&Self) -> Option<String>) {
        let limit = self.agenda.now + PATIENCE;
        while let Some(missing) = missing(self) {
            if self.agenda.now > limit {
                for (server, process) in self
                    .servers
                    .iter()
                    .enumerate()
                    .filter_map(|(n, it)| Some((n, it.process.as_ref()?)))
                {
                    process
                        .host
                        .replicas()
                        .status()
                        .for_each(|status| tracing::debug!(server, ?status));
                }
                return self.complaints.push(format!("{complaint}: {missing}"));
            }
            self.play_until(self.agenda.now + GLANCE);
        }
    }

    /// Those whose newest leader doesn't have all its replicas, well and in their places.
    pub(super) fn unsettled_regions(&self) -> Vec<RegionId> {
        let mut newest = BTreeMap::new();
        for (server, process) in self.servers.iter().enumerate() {
            for status in process.process.iter().flat_map(|it| it.host.replicas().status()) {
                let is_settled = status.role == Role::Leader
                    && status.is_settled
                    && self.host_wakes_at(server).is_none();
                let known = newest.entry(status.region).or_insert((0, false));
                *known = (status.term, is_settled).max(*known);
            }
        }
        let is_settled =
            |region: &RegionId| newest.get(region).is_some_and(|(_, is_settled)| *is_settled);
        self.scenario.world.land.regions().filter(|region| !is_settled(region)).collect()
    }

    /// What the checker is told of the faults.
    pub(super) fn account(&self) -> Run {
        let mut run = Run::new(self.scenario.world.clone(), OPENING, self.agenda.now);
        run.founded_at = Some(Moment(0));
        let failures =
            self.scenario.faults.iter().filter(|(_, fault)| !matches!(fault, Fault::Replan { .. }));
        run.faults = failures
            .map(|(span, fault)| meridian_checker::Fault {
                at: span.start,
                what: format!("{fault:?}"),
            })
            .collect();
        if let (Weather::Storm, Some(first)) = (self.scenario.weather, run.faults.first()) {
            run.excuses.push(Excuse {
                from: first.at,
                until: self.scenario.healed,
                scope: Scope::Everything,
            });
        }
        run.excuses.extend(self.scenario.overload.iter().flat_map(|it| it.excuses.clone()));
        run.excuses.extend(self.mischief.isolations.iter().cloned());
        run
    }
}
