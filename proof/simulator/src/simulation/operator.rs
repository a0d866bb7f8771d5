//! An operator who forces the recovery of every region that stops, and what must hold afterwards.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use meridian_checker::Vacancy;
use meridian_placement::Map;
use meridian_replication::{MemoryDisk, Risk, Role, Status};
use meridian_world::{Moment, Object, ObjectId, RegionId, ServerId};

use super::{Simulation, agenda::Event};

const ROUND: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Operator {
    is_on_duty: bool,
    /// For each region, the process that was last forced to restart it.
    chosen: BTreeMap<RegionId, u64>,
    /// From the first recovery to the last.
    pub forced: Option<RangeInclusive<Moment>>,
}

impl Simulation<'_> {
    /// The operator comes, and stays to the end of the run.
    pub(super) fn call_operator(&mut self, wiped: &[usize]) {
        wiped.iter().for_each(|&server| self.servers[server].disk = MemoryDisk::default());
        self.operator.chosen.clear();
        if !std::mem::replace(&mut self.operator.is_on_duty, true) {
            self.agenda.after(ROUND, Event::Operator);
        }
    }

    pub(super) fn make_operators_round(&mut self) {
        self.agenda.after(ROUND, Event::Operator);
        let regions = self.scenario.world.land.regions();
        let mut orders: Vec<_> = regions.filter_map(|it| Some((it, self.survivor(it)?))).collect();
        // Some are left for a later order, which then falls in the middle of this one's census.
        orders.retain(|_| self.dice.chance(70));
        orders
            .into_iter()
            .for_each(|(region, (server, risk))| self.force_recovery(region, server, risk));
    }

    /// The directory lists the recovery, so that the other copies take no more part once they hear of it.
    fn force_recovery(&mut self, region: RegionId, server: usize, risk: Risk) {
        let Some(process) = &mut self.servers[server].process else { return };
        let mut map = Map::clone(&self.map);
        let number = map.history.add_recovery(map.revision, map.revision as u32 + 1, &[region]);
        if process.host.force_recovery(region, number.into()).is_ok() {
            tracing::debug!(%region, server, ?risk, "recovery is forced");
            self.operator.chosen.insert(region, process.incarnation);
            let first = self.operator.forced.take().map_or(self.agenda.now, |it| *it.start());
            self.operator.forced = Some(first..=self.agenda.now);
            self.commits.note_recovery(self.agenda.now, region, risk);
            // It has stopped, however soon the operator has come, and its census keeps its arrivals' news away for longer.
            let (from, until) = (self.agenda.now, self.agenda.now);
            self.clients.outages.vacancies.push(Vacancy { region, from, until });
            self.publish(map);
        }
    }

    /// The server with the best copy of a stopped region, and what that may lack. As the guide demands,
    /// the operator first makes sure that the region isn't running somewhere out of sight.
    fn survivor(&self, region: RegionId) -> Option<(usize, Risk)> {
        let mut replicas: Vec<(usize, Status)> = Vec::new();
        for (server, process) in self.servers.iter().enumerate() {
            let Some(process) = &process.process else { continue };
            if self.operator.chosen.get(&region) == Some(&process.incarnation) {
                return None;
            }
            let status = process.host.replicas().status().find(|it| it.region == region);
            replicas.extend(status.map(|status| (server, status)));
        }
        let voters = || replicas.iter().filter(|(_, it)| it.role != Role::Learner);
        // A copy that was left behind by a move may name other members, who would never elect it.
        let could_lead = |leader: &Status| {
            let backers = voters().filter(|(server, it)| {
                leader.voters.contains(&ServerId(*server as u32)) && it.committed <= leader.last
            });
            2 * backers.count() > leader.voters.len()
        };
        if voters().any(|(_, it)| could_lead(it)) {
            return None;
        }
        let is_awake = |server| self.host_wakes_at(server).is_none();
        let offers = replicas.iter().filter(|(server, it)| it.risk.is_some() && is_awake(*server));
        let (server, best) = offers.max_by_key(|(_, it)| it.last)?;
        // `meridian recover` refuses a copy whose server can't hear one that reports to the directory.
        let runs = |it: usize| self.servers[it].process.is_some() && is_awake(it);
        (!best.unheard.iter().any(|it| runs(it.0 as usize))).then_some((*server, best.risk?))
    }

    /// All that the regions hold. It complains of a census that hasn't ended, of any id that its home
    /// doesn't lead to, and of any that a home thinks is elsewhere and that no region has.
    pub(super) fn take_stock(&mut self) -> BTreeMap<ObjectId, Object> {
        let hosts = self.servers.iter().flat_map(|server| &server.process).map(|it| &it.host);
        let regions: BTreeMap<_, _> =
            hosts.flat_map(|host| host.owned_regions()).map(|it| (it.id(), it)).collect();
        for (id, region) in &regions {
            if let Some(awaited) = region.awaited_regions().next() {
                self.complaints.push(format!("the census in region {id} still awaits {awaited}"));
            }
        }
        let mut objects = BTreeMap::new();
        for id in self.scenario.roles.iter().flat_map(|role| role.ids()) {
            let home = self.scenario.world.land.home_of(id);
            let next = |at: &RegionId| Some(regions.get(at)?.trail(id)?.0);
            let end = std::iter::successors(Some(home), next).take(regions.len() + 1).last();
            let holder =
                regions.values().find_map(|it| Some((it.id(), it.owned().find(|it| it.id == id)?)));
            if end != Some(holder.map_or(home, |(region, _)| region))
                || (holder.is_none() && next(&home).is_some())
            {
                self.complaints.push(format!("the home of {id} leads to {end:?}, in vain"));
            }
            if let Some((_, record)) = holder
                && let Some((pose, data)) = record.after
            {
                objects
                    .insert(id, Object { id, version: record.version, pose, data: data.clone() });
            }
        }
        let affected = || regions.values().map(|home| home.affected());
        let counts = [
            ("recovered: ids gone", affected().map(|it| it.gone.len()).sum::<usize>()),
            ("recovered: ids restored", affected().map(|it| it.restored.len()).sum()),
            ("recovered: ids superseded", affected().map(|it| it.superseded.len()).sum()),
        ];
        counts.into_iter().for_each(|(path, times)| self.count(path, times as u64));
        objects
    }
}
