//! A whole run: start the servers, play, inject, check, and count.

use std::{
    mem,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail};
use meridian_access::Caps;
use meridian_checker::{Excuse, History, Run, Scope};
use meridian_launcher::LocalCluster;
use meridian_placement::Map;
use meridian_protocol::wire;
use meridian_workloads::{Kind, Script, Wobble};
use meridian_world::{HashSet, Moment, ObjectId, Refusal};

use crate::{
    Distances, FaultCosts, Figures, Hiring, Progress, Pulse, Sizing, Stage, TargetCluster, Watcher,
    Witnesses,
    assignment::busiest_region,
    attackers::Attackers,
    calls::Pool,
    causes::Evidence,
    clock::{Clock, after},
    conductor::Conductor,
    crew::{Crew, Returns},
    faults::{FaultInjector, Injected},
    figures::Observed,
    link::FirstRefusal,
    parcels,
    rig::Rig,
    scraper::Scraper,
};

/// Views are still following the script's last moves for this long after it has ended.
const LAST_MOVES: Duration = Duration::from_secs(2);

/// One measurement, ready to be made.
pub struct Bench {
    /// The `meridian` program, for the workers.
    pub binary: PathBuf,
    /// The servers.
    pub target: TargetCluster,
    /// Their caps, to which the checker holds players.
    pub caps: Caps,
    /// The workers.
    pub hiring: Hiring,
    /// How far the avatars are from the servers.
    pub distances: Distances,
    /// Whether every client keeps its connection to the server that it first reached.
    pub stays: bool,
    /// Whether a player whose login is refused stays away, where it would otherwise try again.
    pub gives_up: bool,
    /// Whether viewers ask for less detail at a distance.
    pub less_detail: bool,
    /// Whether every player calls the game once a second.
    pub makes_calls: bool,
    /// How many parcels to spread over the land first.
    pub parcels: u32,
    /// The noise on every move.
    pub wobble: Wobble,
    /// How many avatars to check in full. Without this, the usual number.
    pub witnesses: Option<Witnesses>,
    /// Draws the witnesses, and the targets of faults.
    pub seed: u64,
    /// When the script overloads the servers on purpose.
    pub overload_ms: Option<Range<u32>>,
    /// How long the bots stay connected, and still, after the script has ended.
    pub idle: Duration,
    /// An empty folder for the history.
    pub history: PathBuf,
    /// An empty folder in which to keep every server's metrics.
    pub metrics: Option<PathBuf>,
}

/// The servers of a run, once they are ready. A joined cluster has only `urls`.
struct Opened {
    cluster: Option<LocalCluster>,
    rig: Option<Rig>,
    injector: Option<FaultInjector>,
    urls: Vec<String>,
}

impl Bench {
    /// Plays `script`, and checks all that the bots saw.
    ///
    /// A broken promise is a figure. An error means that there are no figures.
    pub fn run(&self, script: Script, watcher: Watcher) -> Result<Figures> {
        if let Some(faults) = self.target.faults() {
            let timed_ms = script.duration_ms - script.warmup_ms;
            faults.check_room(Duration::from_millis(timed_ms.into()))?;
        }
        let (mut run, observed) = self.record(script, watcher)?;
        // The run's clock starts before the bench's own servers do.
        run.founded_at = self.target.faults().map(|_| Moment(0));
        let history = History::complete(&self.history, &run)?;
        let is_elsewhere = self.hiring.listen.is_some() || self.hiring.beside_servers;
        let measured = is_elsewhere.then(|| Figures::before_the_check(self, &run, &observed));
        watcher(Progress { measured, ..Progress::at(Stage::Checking) })?;
        Ok(Figures::new(self, &run, &observed, meridian_checker::check(&history)?))
    }

    fn record(&self, script: Script, watcher: Watcher) -> Result<(Run, Observed)> {
        let clock = Clock::start();
        let Opened { mut cluster, mut rig, injector, urls } = self.open(clock, &script, watcher)?;
        let hiring = rig.as_ref().map_or_else(|| Ok(self.hiring.clone()), Rig::hiring)?;
        let mut conductor = self.conductor(clock, cluster.as_mut(), watcher)?;
        rig.iter_mut().try_for_each(|rig| conductor.take_rig(rig))?;
        conductor.injector = injector;
        parcels::lay_out(conductor.credentials.service(&urls, &script.world)?, self.parcels)?;
        let witnesses = self.choose_witnesses(&script, urls.len());
        let (viewers, timed_ms) = (mean_viewers(&script), script.warmup_ms..script.duration_ms);
        let set_up = conductor.set_up(&self.binary, &hiring, &script, &witnesses, &urls)?;
        check_set_up(&set_up)?;

        let has_subscribers = has_subscribers(&script);
        // This process's memory counts as the directory's, so the tracks must go.
        let Script { world, tracks, .. } = script;
        drop(tracks);
        let start = conductor.start()?;
        let timed = after(start, timed_ms.start)..after(start, timed_ms.end);
        self.schedule_faults(&mut conductor, &timed);
        let attackers = self.start_attackers(&conductor, &timed, has_subscribers)?;
        let service = conductor.credentials.service(&urls, &world)?;
        let pool = self.makes_calls.then(|| Pool::start(&service, clock.now(), &timed));
        conductor.play(start, timed_ms)?;
        let (attacks, attackers_excuse) = attackers.map(Attackers::finish).transpose()?.unzip();
        let (end, unsettled_changes) = conductor.settle(timed.end + self.idle)?;
        pool.map_or(Ok(()), Pool::finish)?;

        let _proxy = conductor.injector.as_mut().and_then(FaultInjector::take_proxy);
        let Conductor {
            crew, map, injector, meter, scraper, usage: usage_log, server_cores, ..
        } = conductor;
        watcher(Progress::at(Stage::Collecting))?;
        // Other machines may stop their servers as soon as their workers have finished.
        let ends = scraper.ends();
        let Returns { mut totals, machines, clock_error_us } = crew.finish()?;
        let injected = self.injected(injector, &clock, start)?;
        let casualties =
            rig.map_or_else(|| injected.casualties(self.target.names(), &ends), Rig::finish);
        let Injected { faults, mut excuses, splits, hiccups } = injected;
        excuses.extend(attackers_excuse);
        // A server that never came back would otherwise go unnoticed behind the other two copies.
        cluster.as_mut().map_or(Ok(()), LocalCluster::wait_until_ready)?;

        let (caps, run) = (crate::caps::for_checker(self.caps), Run::new(world, timed.start, end));
        let run = Run { clock_error_us, faults, excuses, splits, caps, ..run };
        let usage =
            totals.iter().filter_map(|it| it.usage).chain(meter.usage()).reduce(|a, b| a.and(b));
        let ((metrics, traces), idle) =
            (scraper.finish(), timed.end + LAST_MOVES..timed.end + self.idle);
        let evidence = Evidence {
            urls: cluster.as_ref().map_or_else(|| urls.clone(), LocalCluster::urls),
            map,
            traces,
            workers: totals.iter_mut().map(|it| mem::take(&mut it.whereabouts)).collect(),
            hiccups,
            machines,
        };
        let observed = Observed {
            servers: urls.len(),
            viewers,
            timed: timed.clone(),
            usage,
            threads: meter.threads(),
            totals,
            unsettled_changes,
            casualties,
            evidence,
            loads: metrics.loads(),
            attacks: attacks.unwrap_or_default(),
            metrics: metrics.summary(&timed),
            idle_metrics: (!idle.is_empty()).then(|| metrics.summary(&idle)).flatten(),
            server_cores,
            fault_costs: FaultCosts::new(&run, timed.end, &usage_log, &metrics),
        };
        Ok((run, observed))
    }

    fn choose_witnesses(&self, script: &Script, servers: usize) -> HashSet<ObjectId> {
        self.witnesses.unwrap_or(Witnesses::usual(servers)).choose(script, self.seed)
    }

    fn open(&self, clock: Clock, script: &Script, watcher: Watcher) -> Result<Opened> {
        let injector =
            |proxy| Some(FaultInjector::new(clock, proxy, busiest_region(script), self.seed));
        Ok(match &self.target {
            TargetCluster::Joined { urls, .. } => {
                watcher(Progress::at(Stage::StartingServers))?;
                Opened { cluster: None, rig: None, injector: None, urls: urls.clone() }
            }
            TargetCluster::Local(local) => {
                watcher(Progress::at(Stage::StartingServers))?;
                let (cluster, proxy) = local.open(&self.binary, &script.world)?;
                Opened {
                    urls: cluster.urls(),
                    cluster: Some(cluster),
                    rig: None,
                    injector: injector(proxy),
                }
            }
            TargetCluster::Rig(options) => {
                options.faults.check_for_rig()?;
                let sizing =
                    Sizing::new(script, options.servers, self.distances.links, options.limits);
                let rig = Rig::start(options, &sizing, &script.world, watcher)?;
                Opened { urls: rig.urls(), cluster: None, rig: Some(rig), injector: injector(None) }
            }
        })
    }

    fn conductor<'a>(
        &self,
        clock: Clock,
        cluster: Option<&'a mut LocalCluster>,
        watcher: Watcher<'a>,
    ) -> Result<Conductor<'a>> {
        Ok(Conductor {
            map: self.target.map(cluster.as_deref())?,
            credentials: self.target.credentials(cluster.as_deref())?,
            cluster,
            scraper: Scraper::new(clock, self.metrics.clone()),
            admin_urls: self.target.admin_urls(),
            server_cores: self.target.server_cores(),
            distances: self.distances,
            stays: self.stays,
            gives_up: self.gives_up,
            less_detail: self.less_detail,
            makes_calls: self.makes_calls,
            wobble: self.wobble,
            ..Conductor::new(clock, Crew::new(clock, Some(&self.history)), watcher)
        })
    }

    fn schedule_faults(&self, conductor: &mut Conductor, timed: &Range<Moment>) {
        if let (Some(injector), Some(faults)) = (&mut conductor.injector, self.target.faults()) {
            injector.schedule(faults, timed, conductor.cluster.as_deref());
        }
    }

    fn start_attackers(
        &self,
        conductor: &Conductor,
        timed: &Range<Moment>,
        has_subscribers: bool,
    ) -> Result<Option<Attackers>> {
        match (&self.target, conductor.cluster.as_deref()) {
            (TargetCluster::Local(local), Some(cluster)) if local.attackers > 0 => {
                let times = (conductor.clock, timed.clone());
                Attackers::start(local.attackers, has_subscribers, cluster, times, &self.history)
                    .map(Some)
            }
            _ => Ok(None),
        }
    }

    fn injected(
        &self,
        injector: Option<FaultInjector>,
        clock: &Clock,
        start: Moment,
    ) -> Result<Injected> {
        let mut injected = match &self.target {
            TargetCluster::Joined { fault_log: Some(path), .. } => Injected::read(path, clock)?,
            _ => injector.map(FaultInjector::finish).transpose()?.unwrap_or_default(),
        };
        injected.excuses.extend(self.overload_ms.as_ref().map(|span| Excuse {
            from: after(start, span.start),
            until: after(start, span.end),
            scope: Scope::Overload,
        }));
        Ok(injected)
    }
}

/// Plays `script` against the cluster that `map` describes, and neither records nor checks anything.
pub fn play(binary: &Path, script: &Script, map: &Map, watcher: Watcher) -> Result<()> {
    let urls: Vec<_> = map.members.values().map(|member| member.client_url.clone()).collect();
    let clock = Clock::start();
    let mut conductor = Conductor::new(clock, Crew::new(clock, None), watcher);
    conductor.map = Some(map.clone());
    conductor.set_up(binary, &Hiring::default(), script, &HashSet::default(), &urls)?;
    let start = conductor.start()?;
    conductor.play(start, 0..script.duration_ms)
}

fn has_subscribers(script: &Script) -> bool {
    let avatars = script.tracks.iter().filter(|track| track.kind == Kind::Avatar);
    avatars.filter_map(|it| it.changes().next()).any(|login| login.change.edit.area().is_some())
}

fn check_set_up(pulse: &Pulse) -> Result<()> {
    let Some(FirstRefusal { id, refusal, cap }) = &pulse.first_refusal else { return Ok(()) };
    let why = match (refusal, cap) {
        (Refusal::DuplicateId, _) => "the id is in use; the world must be empty".to_owned(),
        (_, Some(cap)) => format!("{cap}; start the servers with wider caps"),
        (_, None) => refusal.to_string(),
    };
    let (code, count) = (wire::Refusal::from(*refusal).as_str_name(), pulse.tally.refused);
    bail!("set-up has failed, with {count} refused. Id {id} was refused as {code}: {why}")
}

/// How many avatars are logged in, as a mean over the timed part.
fn mean_viewers(script: &Script) -> u64 {
    const SAMPLES: u32 = 10;
    let step_ms = (script.duration_ms - script.warmup_ms) / SAMPLES;
    let count_at = |sample| {
        let t_ms = script.warmup_ms + sample * step_ms + step_ms / 2;
        let avatars = script.tracks.iter().filter(|track| track.kind == Kind::Avatar);
        let present = avatars.filter(|track| track.place_at(t_ms).is_some());
        present.map(|track| track.id).collect::<HashSet<_>>().len() as u64
    };
    (0..SAMPLES).map(count_at).sum::<u64>() / u64::from(SAMPLES)
}
