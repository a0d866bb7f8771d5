//! The shell around the real logic: a network, disks and clocks that exist only in one loop.

mod agenda;
mod allowances;
mod censuses;
mod clients;
mod commits;
mod contacts;
mod costs;
mod cpu;
mod ending;
mod excursions;
mod finds;
mod journals;
mod mischief;
mod network;
mod operator;
mod outages;
#[cfg(test)]
mod packet_meter;
mod pipes;
mod pledges;
mod purses;
mod seats;
pub(crate) mod secrecy;
mod servers;
#[cfg(test)]
mod stories;
mod threads;
mod trading;
mod visits;

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use meridian_checker::Recorder;
use meridian_placement::Map;
use meridian_world::Moment;

use self::{
    agenda::{Agenda, Event},
    allowances::Usage,
    clients::Clients,
    commits::Commits,
    journals::Journals,
    mischief::Mischief,
    network::Network,
    operator::Operator,
    pipes::Pipes,
    servers::Server,
    trading::Trading,
};
use crate::{
    Coverage, Scenario, Verdict,
    dice::Dice,
    scenario::{founding_map, overload::Overload, url},
};

pub(crate) struct Simulation<'a> {
    scenario: &'a Scenario,
    dice: Dice,
    agenda: Agenda,
    /// What the directory would say.
    map: Arc<Map>,
    servers: Vec<Server>,
    network: Network,
    pipes: Pipes,
    clients: Clients<'a>,
    commits: Commits,
    mischief: Mischief,
    operator: Operator,
    usage: Usage,
    trading: Option<Trading>,
    journals: Journals,
    recorder: Recorder,
    complaints: Vec<String>,
    coverage: Coverage,
    digest: DefaultHasher,
}

impl<'a> Simulation<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut dice = Dice::new(scenario.luck);
        let count = scenario.machines.len();
        let map = founding_map(&scenario.world, &scenario.machines, &mut dice);
        let recorder = Recorder::in_memory();
        Self {
            scenario,
            agenda: Agenda::new(count),
            map: Arc::new(map),
            servers: (0..count).map(|_| Server::new(&mut dice)).collect(),
            network: Network::new(count),
            pipes: Pipes::default(),
            clients: Clients::new(&scenario.roles, &recorder),
            commits: Commits::new(recorder.states(), scenario.world.land),
            mischief: Mischief::default(),
            operator: Operator::default(),
            usage: Usage::default(),
            trading: scenario.market.map(Trading::new),
            journals: Journals::default(),
            recorder,
            complaints: Vec::new(),
            coverage: Coverage::new(),
            digest: DefaultHasher::new(),
            dice,
        }
    }

    pub fn run(mut self) -> Verdict {
        self.open();
        self.finish()
    }

    fn open(&mut self) {
        for (server, incarnation) in self.map.founders.clone() {
            self.start(server.0 as usize, incarnation);
        }
        self.schedule_faults();
        self.note_contacts();
        for (client, role) in self.scenario.roles.iter().enumerate() {
            self.agenda.at(role.cues[0].0, Event::Cue(client));
        }
    }

    fn finish(mut self) -> Verdict {
        if let Some(Overload { measured, .. }) = &self.scenario.overload
            && !measured.is_empty()
        {
            self.measure(measured.clone());
        }
        self.play_until(self.scenario.quiet);
        self.settle();
        self.judge_unanswered_finds();
        self.audit_market();
        self.audit_journals();
        self.read_back();
        self.record_deals();

        for region in self.commits.divergent_regions() {
            self.complaints.push(format!("a follower of region {region} differs from its owner"));
        }
        let run = self.account();
        (0..self.servers.len()).for_each(|server| self.tally(server));
        self.count("excursions", self.commits.stock.excursions.ended);
        self.count("excursions: outlasted their hold", self.commits.stock.excursions.ended_late);
        let recovered = self.operator.forced.clone().map(|at| (at, self.take_stock()));
        drop((self.clients, self.commits));
        Verdict {
            history: Some(self.recorder.into_history(run)),
            report: None,
            giveaway: None,
            recovered,
            complaints: self.complaints,
            coverage: self.coverage,
            digest: self.digest.finish(),
        }
    }

    fn play_until(&mut self, limit: Moment) {
        while let Some(event) = self.agenda.next_until(limit) {
            let _span = tracing::debug_span!("at", us = self.agenda.now.0).entered();
            match event {
                Event::Server { server, incarnation, input } => {
                    self.feed_server(server, incarnation, input)
                }
                Event::Supervise(server) => self.supervise(server),
                Event::Pipe(pipe, way) => self.pump(pipe, way),
                Event::Cue(client) => self.take_cue(client),
                Event::ClientTimeout(client) => self.wake_client(client),
                Event::Contacts => self.note_contacts(),
                Event::Operator => self.make_operators_round(),
                Event::Backup(fault) => self.back_up(fault),
                Event::Begin(fault) => self.begin(fault),
                Event::End(fault) => self.end(fault),
            }
        }
    }

    fn count(&mut self, path: &'static str, times: u64) {
        *self.coverage.entry(path).or_default() += times;
    }

    fn digest(&mut self, bytes: &[u8]) {
        (self.agenda.now, bytes).hash(&mut self.digest);
    }
}
