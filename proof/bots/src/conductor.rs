//! Taking workers through a script: set-up, the warm-up, the timed part, and the settling after it.

use std::{ops::Range, path::Path, thread, time::Duration};

use anyhow::{Result, ensure};
use meridian_launcher::LocalCluster;
use meridian_placement::Map;
use meridian_workloads::{Kind, Script, Wobble};
use meridian_world::{HashSet, Moment, ObjectId, RegionId};

use crate::{
    Credentials, Distances, Hiring, ServerCores,
    assignment::Assignment,
    clock::{Clock, after},
    cores::Cores,
    crew::Crew,
    faults::{FaultInjector, Fleet},
    link::{Phase, Pulse, Share},
    machines::ServerAddress,
    meter::{Meter, Sample},
    rig::{Crossings, Rig},
    scraper::Scraper,
    usage_log::UsageLog,
};

const TURN: Duration = Duration::from_millis(100);
/// Time for the last logins' sets to fill, and for every worker to hear when the script starts.
const LEAD: Duration = Duration::from_secs(1);
/// Set-up has failed once a hundredth of it takes this long. Servers that are full still let a few in.
const STALL: Duration = Duration::from_secs(60);
/// The world has settled once no change is waiting, and no viewer was sent anything for this long.
const QUIET: Duration = Duration::from_secs(1);
/// How long the promises give a cluster after a fault.
const RECOVERY: Duration = Duration::from_secs(5);
/// What hasn't settled by then is left for the checker to name. It runs from the last time that a
/// backlog shrank, since a world that is read while it still changes can't be checked.
const SETTLING_LIMIT: Duration = Duration::from_secs(30);
/// A region that hasn't been read back by then counts as `diverged`, and the rest is still checked.
const SCAN_LIMIT: Duration = Duration::from_secs(60);
/// Witnesses go on reading for this long after the scan, as the checker requires.
const LAST_LOOK: Duration = Duration::from_millis(600);

/// What a run is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Stage {
    AwaitingMachines,
    Probing,
    StartingServers,
    AwaitingWorkers,
    SettingUp,
    WarmingUp,
    Timed,
    Settling,
    Scanning,
    Collecting,
    Checking,
}

/// How a run stands.
#[derive(Clone, Debug)]
pub struct Progress {
    /// What it is doing.
    pub stage: Stage,
    /// How much of that is done, from 0 to 1.
    pub done: f64,
    /// What the bots say.
    pub pulse: Pulse,
    /// The last fault that was injected.
    pub fault: Option<String>,
    /// As the check of a run on several machines begins, the figures that don't wait for it.
    pub measured: Option<String>,
}

impl Progress {
    pub(crate) fn at(stage: Stage) -> Self {
        Self { stage, done: 0.0, pulse: Pulse::default(), fault: None, measured: None }
    }
}

/// Is told of a run's progress several times a second. Its error ends the run.
pub type Watcher<'a> = &'a mut dyn FnMut(Progress) -> Result<()>;

pub struct Conductor<'a> {
    pub clock: Clock,
    pub crew: Crew,
    pub watcher: Watcher<'a>,
    /// The servers, if they are this process's children.
    pub cluster: Option<&'a mut LocalCluster>,
    /// The machines, if they are a rig's.
    pub rig: Option<&'a mut Rig>,
    /// Where regions belong, if that is known.
    pub map: Option<Map>,
    pub credentials: Credentials,
    pub injector: Option<FaultInjector>,
    pub meter: Meter,
    pub scraper: Scraper,
    /// Those of servers that are not this process's children.
    pub admin_urls: Vec<String>,
    pub usage: UsageLog,
    pub server_cores: ServerCores,
    pub distances: Distances,
    pub stays: bool,
    pub gives_up: bool,
    /// Whether viewers ask for less detail at a distance.
    pub less_detail: bool,
    pub makes_calls: bool,
    pub wobble: Wobble,
}

impl<'a> Conductor<'a> {
    /// A conductor that knows nothing of its cluster, and whose bots are all nearby.
    pub fn new(clock: Clock, crew: Crew, watcher: Watcher<'a>) -> Self {
        Self {
            clock,
            crew,
            watcher,
            cluster: None,
            rig: None,
            map: None,
            credentials: Credentials::default(),
            injector: None,
            meter: Meter::default(),
            scraper: Scraper::new(clock, None),
            admin_urls: Vec::new(),
            usage: UsageLog::default(),
            server_cores: ServerCores::Shared,
            distances: Distances::default(),
            stays: false,
            gives_up: false,
            less_detail: false,
            makes_calls: false,
            wobble: Wobble::default(),
        }
    }

    /// Has it play against the servers of `rig`.
    pub fn take_rig(&mut self, rig: &'a mut Rig) -> Result<()> {
        (self.map, self.credentials) = (Some(rig.map()?), rig.credentials()?);
        self.admin_urls = rig.admin_urls();
        self.rig = Some(rig);
        Ok(())
    }

    /// Hires workers, and waits until all that spawns at 0 is in place.
    pub fn set_up(
        &mut self,
        binary: &Path,
        hiring: &Hiring,
        script: &Script,
        witnesses: &HashSet<ObjectId>,
        urls: &[String],
    ) -> Result<Pulse> {
        let assignment = Assignment::new(script, witnesses, hiring)?;
        let wanted = assignment.worker_count() + hiring.meters;
        self.crew.hire(binary, hiring, assignment.worker_count(), |hired| {
            let done = hired as f64 / wanted as f64;
            self.rig.as_deref_mut().map_or(Ok(()), Rig::check)?;
            (self.watcher)(Progress { done, ..Progress::at(Stage::AwaitingWorkers) })
        })?;
        let address = |url: &String| ServerAddress::new(url, self.map.as_ref());
        self.crew.monitor_machines(urls.iter().map(address).collect())?;
        let land = script.world.land;
        let owner = |region: RegionId| {
            let map = self.map.as_ref()?;
            let owner = map.members.get(map.placement.get(region.index())?.first()?)?;
            urls.iter().position(|url| *url == owner.client_url)
        };
        let any = |region: RegionId| region.index() * urls.len() / land.region_count();
        let entries: Vec<_> = land.regions().map(|it| owner(it).unwrap_or(any(it))).collect();
        let near = |region: RegionId| entries[region.index()];
        let mut shares = match hiring.beside_servers {
            true => self.shares_by_machine(assignment, hiring, urls, near)?,
            false => assignment.shares(urls, near),
        };
        for share in &mut shares {
            share.passes = self.credentials.passes(&share.script)?;
            share.distances = self.distances;
            share.stays = self.stays;
            share.gives_up = self.gives_up;
            share.less_detail = self.less_detail;
            share.makes_calls = self.makes_calls;
            share.wobble = self.wobble;
        }
        self.crew.deal(shares)?;

        let owned = script.tracks.iter().filter(|track| !matches!(track.kind, Kind::Rival { .. }));
        let spawns =
            owned.filter(|track| track.keys.first().is_some_and(|key| key.t_ms == 0)).count();
        let (mut answered, mut answered_at) = (0, self.clock.now());
        loop {
            let pulse = self.turn(Stage::SettingUp, answered as f64 / spawns.max(1) as f64)?;
            if pulse.phase >= Phase::InPlace {
                return Ok(pulse);
            }
            if pulse.tally.accepted + pulse.tally.refused > answered + spawns as u64 / 100 {
                (answered, answered_at) =
                    (pulse.tally.accepted + pulse.tally.refused, self.clock.now());
            }
            ensure!(
                self.clock.now() - answered_at < STALL,
                "set-up has stalled, with {answered} of {spawns} spawns answered and {} viewers let \
                 in; the servers, such as {}, are full or can't be reached",
                pulse.viewers.values().sum::<u64>(),
                urls[0]
            );
        }
    }

    fn shares_by_machine(
        &mut self,
        assignment: Assignment,
        hiring: &Hiring,
        urls: &[String],
        near: impl Fn(RegionId) -> usize + Copy,
    ) -> Result<Vec<Share>> {
        let machines = self.crew.line_up_by_machine();
        let assignments = assignment.by_machine(machines, hiring.expects_faults, near)?;
        let mut shares = Vec::new();
        for (assignment, machine) in
            assignments.into_iter().zip(machines.iter().filter(|it| it.workers > 0))
        {
            let crossings = self.rig.as_ref().map(|rig| Crossings {
                url_here: machine.servers.first().map(|&server| urls[server].clone()),
                players_delay: rig.players_delay,
            });
            let own = assignment.shares(urls, near).into_iter();
            shares.extend(own.map(|share| Share { crossings: crossings.clone(), ..share }));
        }
        Ok(shares)
    }

    /// Says when the script's time 0 is, and returns that moment.
    pub fn start(&mut self) -> Result<Moment> {
        let start = self.clock.now() + LEAD;
        self.crew.start(start)?;
        Ok(start)
    }

    /// Returns once the script, which began at `start`, has been played.
    pub fn play(&mut self, start: Moment, timed_ms: Range<u32>) -> Result<()> {
        let timed = after(start, timed_ms.start)..after(start, timed_ms.end);
        self.crew.count_traffic_during(timed.clone());
        // Early enough that the cluster has settled on its cores before anything is measured.
        let midway = after(start, timed_ms.start / 2);
        self.wait(Stage::WarmingUp, start..midway)?;
        self.divide_cores();
        self.wait(Stage::WarmingUp, midway..timed.start)?;
        self.wait(Stage::Timed, timed)?;
        self.sample(Stage::Timed)
    }

    /// Gives the servers the cores that the run allows them, and the bots the others.
    fn divide_cores(&mut self) {
        let Some(cluster) = &mut self.cluster else { return };
        let all = Cores::available();
        let servers = all.first(match self.server_cores {
            ServerCores::Shared => return,
            ServerCores::Count(count) => count,
            ServerCores::Load(load) => {
                let used =
                    self.usage.real_cores(&UsageLog::just_before(self.clock.now()), |_| true);
                (used / load).round() as usize
            }
        });
        self.server_cores = ServerCores::Count(servers.count());
        for (server, pid) in cluster.pids().into_iter().enumerate() {
            cluster.plan_mut(server).cores = Some(servers.count());
            pid.inspect(|&pid| servers.confine(pid));
        }
        all.after(servers.count()).inspect(|others| self.crew.confine(others));
    }

    /// Waits for the last answers and frames, reads the stored world, and says when the run ended,
    /// and how many changes were still unanswered when it gave up waiting. The world is not read
    /// before `idle_until`.
    pub fn settle(&mut self, idle_until: Moment) -> Result<(Moment, u64)> {
        let began = self.clock.now();
        let last_fault = self.injector.as_ref().and_then(|it| it.faults().last().map(|it| it.at));
        let earliest = last_fault.map_or(began, |at| at + RECOVERY);
        let (mut updates, mut busy_at, mut unanswered) = (0, began, 0);
        let (mut least_unanswered, mut shrank_at) = (u64::MAX, began);
        let quiet = QUIET.max(2 * self.crew.pulse_every());
        while (self.clock.now() - busy_at < quiet || self.clock.now() < earliest)
            && self.clock.now() - shrank_at < SETTLING_LIMIT
        {
            let pulse = self.turn(Stage::Settling, 0.0)?;
            unanswered = pulse.unanswered;
            if (1..least_unanswered).contains(&unanswered) {
                (least_unanswered, shrank_at) = (unanswered, self.clock.now());
            }
            if pulse.phase < Phase::Played || unanswered > 0 || pulse.tally.updates > updates {
                (updates, busy_at) = (pulse.tally.updates, self.clock.now());
            }
        }
        self.wait(Stage::Settling, self.clock.now()..idle_until)?;
        self.crew.scan()?;
        let began = self.clock.now();
        while self.crew.scanner().phase < Phase::Scanned && self.clock.now() - began < SCAN_LIMIT {
            self.turn(Stage::Scanning, 0.0)?;
        }
        let scanned = self.clock.now();
        self.wait(Stage::Scanning, scanned..scanned + LAST_LOOK)?;
        Ok((self.clock.now(), unanswered))
    }

    fn wait(&mut self, stage: Stage, span: Range<Moment>) -> Result<()> {
        while self.clock.now() < span.end {
            if stage != Stage::Scanning {
                self.sample(stage)?;
            }
            let done = (self.clock.now() - span.start).div_duration_f64(span.end - span.start);
            self.turn_until(stage, done, span.end)?;
        }
        Ok(())
    }

    fn turn(&mut self, stage: Stage, done: f64) -> Result<Pulse> {
        self.turn_until(stage, done, Moment(u64::MAX))
    }

    /// Does what is due, tells the watcher, and sleeps a little.
    fn turn_until(&mut self, stage: Stage, done: f64, latest: Moment) -> Result<Pulse> {
        let pulse = self.crew.pulse()?;
        self.scraper.sample_if_due(|| match &self.cluster {
            Some(cluster) => (0..cluster.len()).map(|server| cluster.admin_url(server)).collect(),
            None => self.admin_urls.clone(),
        });
        let mut next = latest.min(self.clock.now() + TURN);
        self.cluster.as_deref_mut().map_or(Ok(()), LocalCluster::check)?;
        if let Some(rig) = &mut self.rig {
            rig.listen();
        }
        let fleet = self.cluster.as_deref_mut().map(Fleet::Local);
        let fleet = fleet.or(self.rig.as_deref_mut().map(Fleet::Rig));
        if let (Some(injector), Some(mut fleet)) = (&mut self.injector, fleet) {
            if injector.next_moment().is_some_and(|due| due <= self.clock.now()) {
                let orders = injector.act(&mut fleet, &pulse, &self.usage)?;
                orders.iter().try_for_each(|order| self.crew.tell_all(order))?;
            }
            next = next.min(injector.next_moment().unwrap_or(next));
        }
        let fault = self.injector.as_ref().and_then(|it| Some(it.faults().last()?.what.clone()));
        (self.watcher)(Progress { stage, done, pulse: pulse.clone(), fault, measured: None })?;
        thread::sleep(next - self.clock.now());
        Ok(pulse)
    }

    fn sample(&mut self, stage: Stage) -> Result<()> {
        let Some(cluster) = &self.cluster else { return Ok(()) };
        let (now, servers) = (self.clock.now(), Sample::of_cluster(cluster));
        self.usage.record(now, &servers, self.crew.pulse()?.tally.accepted);
        if stage == Stage::Timed {
            self.meter.record_servers(now, servers);
        }
        Ok(())
    }
}
