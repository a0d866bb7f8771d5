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
/// After a forced recovery, a region may know nothing of a
/// session that has lost its avatar. A server can't tell that from a login that is on its way, and
/// gives a new connection this long before it closes it.
const LOGIN_PATIENCE: Duration = Duration::from_secs(10);
/// A census ends within this time, once every region can run.
const CENSUS_TIME: Duration = Duration::from_secs(10);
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
        self.play_until(self.agenda.now + self.settling_time());
    }

    /// How long the last change may take to show. A lowered budget stretches that.
    fn settling_time(&self) -> Duration {
        let stretch = Run::DEFAULT_BUDGET_BYTES_PER_S.div_ceil(self.clients.lowest_budget());
        (3 + stretch) * GLANCE + self.scenario.links.longest_round_trip()
    }

    pub(super) fn read_back(&mut self) {
        self.scan_until_still();
        self.clients.record_scans(&self.recorder);
    }

    /// An abandoned avatar may expire at any time. So the world is read back until nothing has changed
    /// meanwhile, nor for as long before as a change may take to show.
    pub(super) fn scan_until_still(&mut self) {
        loop {
            let began = self.agenda.now;
            self.scan_all_regions();
            let complaints = self.complaints.len();
            self.await_answers("the world could not be read back");
            self.play_until(self.agenda.now + 2 * GLANCE);
            let changed_at = self.commits.stock.changed_at;
            let is_still =
                changed_at < began && changed_at + self.settling_time() <= self.agenda.now;
            if is_still || self.complaints.len() > complaints {
                if self.scenario.has_economy && self.complaints.len() == complaints {
                    self.audit_private_properties(began);
                }
                return;
            }
        }
    }

    pub(super) fn await_answers(&mut self, complaint: &str) {
        self.wait_for(complaint, |simulation| {
            Some(simulation.clients.waiting())
                .filter(|clients| !clients.is_empty())
                .map(|clients| format!("clients {clients:?}"))
        });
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

    /// A recovered region's objects wait for the census, so that counts too, unless it takes too long.
    fn end_of_storm(&self) -> Moment {
        let healed = self.scenario.healed;
        let Some(forced) = &self.operator.forced else { return healed };
        let ended = self.commits.stock.censuses.last_end().unwrap_or(healed);
        ended.clamp(healed, healed.max(*forced.end()) + CENSUS_TIME)
    }

    /// What the checker is told of the faults.
    pub(super) fn account(&self) -> Run {
        let mut run = Run::new(self.scenario.world.clone(), OPENING, self.agenda.now);
        run.founded_at = Some(Moment(0));
        let caps = &self.scenario.caps;
        run.caps = meridian_checker::Caps {
            size_mm: caps.size_mm,
            objects: caps.objects,
            carried: caps.carried,
            property_bytes: caps.property_bytes,
            ..Default::default()
        };
        if let Some(stop) = &self.scenario.long_stop {
            run.retry_limit_ms = stop.retry_limit.as_millis() as u32;
        }
        let failures =
            self.scenario.faults.iter().filter(|(_, fault)| !matches!(fault, Fault::Replan { .. }));
        run.faults = failures
            .map(|(span, fault)| meridian_checker::Fault {
                at: span.start,
                what: format!("{fault:?}"),
            })
            .collect();
        let cuts = self.scenario.faults.iter().filter(|(_, it)| matches!(it, Fault::Cut { .. }));
        run.splits = cuts.map(|(span, _)| (span.start, span.end)).collect();
        for (span, fault) in &self.scenario.faults {
            let (Fault::Crash { servers, .. } | Fault::Pause { servers }) = fault else { continue };
            let machine = |server: &usize| self.scenario.machines[*server];
            if servers.iter().map(machine).min() != servers.iter().map(machine).max() {
                run.stops.push((span.start, span.end));
            }
        }
        run.vacancies = Some(self.clients.outages.vacancies.clone());
        run.failed_owners = Some(self.clients.outages.failed_owners.clone());
        if let (Weather::Storm, Some(first)) = (self.scenario.weather, run.faults.first()) {
            run.excuses.push(Excuse {
                from: first.at,
                until: self.end_of_storm(),
                scope: Scope::Everything,
            });
        }
        run.excuses.extend(self.scenario.overload.iter().flat_map(|it| it.excuses.clone()));
        run.excuses.extend(self.mischief.isolations.iter().cloned());
        run
    }
}
