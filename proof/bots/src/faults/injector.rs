//! Carrying a fault plan out, and noting exactly what it excuses.

use std::{
    collections::VecDeque,
    fs,
    io::{self, ErrorKind},
    num::NonZeroUsize,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use meridian_checker::{Excuse, Fault, Scope};
use meridian_launcher::LocalCluster;
use meridian_placement::Map;
use meridian_world::{Moment, RegionId, ServerId};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::{
    FaultPlan, Fleet, Injected,
    hiccups::Hiccups,
    operator::Operator,
    plan::{Harm, Step, Target},
    proxy::{Hindrance, Proxy, Way},
    throttle::{Ration, Throttle},
};
use crate::{
    clock::Clock,
    cores::Cores,
    link::{Order, Pulse},
    preload::DiskSpeed,
    usage_log::UsageLog,
};

const CHORE_INTERVAL: Duration = Duration::from_millis(200);
/// When all clients lose their connections, they have 10 s to be back: this, and the usual 5 s.
const RECONNECTING: Duration = Duration::from_secs(5);
/// Longer than any run.
const UNHEALED: Duration = Duration::from_secs(365 * 24 * 3600);

/// A fault that has not been healed.
struct Outage {
    step: Step,
    server: usize,
    until: Option<Moment>,
    ways: Vec<(Way, Hindrance)>,
}

/// Some servers that have only so many cores between them.
struct Quota {
    servers: Vec<usize>,
    ration: Ration,
    until: Option<Moment>,
}

pub struct FaultInjector {
    clock: Clock,
    proxy: Option<Proxy>,
    steps: VecDeque<(Moment, Step)>,
    domains: Option<NonZeroUsize>,
    outages: Vec<Outage>,
    quotas: Vec<Quota>,
    throttles: Vec<Throttle>,
    hiccups: Option<Hiccups>,
    operator: Operator,
    worked_at: Moment,
    /// When to start the directory again.
    directory_back: Option<Moment>,
    /// The last that the directory gave.
    map: Option<Map>,
    last_targets: Vec<usize>,
    busiest_region: RegionId,
    rng: StdRng,
    /// The regions that have no majority, and since when.
    stopped: Option<(Moment, Scope)>,
    injected: Injected,
}

impl FaultInjector {
    pub fn new(clock: Clock, proxy: Option<Proxy>, busiest_region: RegionId, seed: u64) -> Self {
        Self {
            clock,
            proxy,
            steps: VecDeque::new(),
            domains: None,
            outages: Vec::new(),
            quotas: Vec::new(),
            throttles: Vec::new(),
            hiccups: None,
            operator: Operator::default(),
            worked_at: Moment::default(),
            directory_back: None,
            map: None,
            last_targets: Vec::new(),
            busiest_region,
            rng: StdRng::seed_from_u64(seed),
            stopped: None,
            injected: Injected::default(),
        }
    }

    pub fn schedule(
        &mut self,
        plan: &FaultPlan,
        timed: &Range<Moment>,
        cluster: Option<&LocalCluster>,
    ) {
        self.domains = plan.domains;
        self.hiccups =
            plan.hiccups.then(|| Hiccups::start(self.clock, timed.clone(), self.rng.random()));
        cluster.inspect(|cluster| self.aim_hiccups(cluster));
        let steps = plan.steps_within(timed.end - timed.start).into_iter();
        self.steps = steps.map(|(at, step)| (timed.start + at, step)).collect();
    }

    /// When there is next something to do or to undo.
    pub fn next_moment(&self) -> Option<Moment> {
        let healings = self.outages.iter().filter_map(|outage| outage.until);
        let healings = healings.chain(self.quotas.iter().filter_map(|quota| quota.until));
        let chores = self.operator.unfinished().map(|_| self.worked_at + CHORE_INTERVAL);
        let next_step = self.steps.front().map(|(at, _)| *at);
        healings.chain(chores).chain(self.directory_back).chain(next_step).min()
    }

    /// Does and undoes whatever is due. Returns what the workers must then be told.
    pub fn act(
        &mut self,
        fleet: &mut Fleet,
        pulse: &Pulse,
        usage: &UsageLog,
    ) -> Result<Vec<Order>> {
        let now = self.clock.now();
        let map = fleet.map().or_else(|error| self.map.clone().ok_or(error))?;
        self.map = Some(map.clone());
        // A throttle would wake a server that is paused next, and miss one that is restarted.
        self.throttles.clear();
        self.hiccups.iter().for_each(|hiccups| hiccups.aim_at([]));
        self.quotas.retain(|quota| quota.until.is_none_or(|until| until > now));
        if self.directory_back.take_if(|back| *back <= now).is_some() {
            fleet.local()?.directory().restart_all()?;
        }
        for outage in self.outages.extract_if(.., |it| it.until.is_some_and(|until| until <= now)) {
            match outage.step.harm {
                Harm::Kill | Harm::Wipe | Harm::Rollback => fleet.restart(outage.server)?,
                Harm::Pause => fleet.resume(outage.server),
                Harm::SlowDisk => {
                    DiskSpeed::of(fleet.local()?.folder(), outage.server).restore()?
                }
                _ => {}
            }
        }
        let mut orders = Vec::new();
        while let Some((_, step)) = self.steps.pop_front_if(|(at, _)| *at <= now) {
            self.last_targets = self.aim(&step.to, fleet, &map, pulse);
            match step.harm {
                Harm::Join => self.operator.join(self.last_targets.len()),
                Harm::Restart => self.operator.restart(&self.last_targets),
                Harm::Retire => self.operator.retire(&self.last_targets),
                Harm::StopDirectory => {
                    fleet.local()?.directory().kill_all();
                    self.directory_back = Some(now + step.length());
                }
                Harm::Squeeze => self.overwhelm(&step, step.length(), Scope::Overload),
                Harm::Reconnect => {
                    self.overwhelm(&step, RECONNECTING, Scope::Everything);
                    let urls = fleet.urls();
                    orders.push(Order::HangUp(
                        self.last_targets.iter().map(|&it| urls[it].clone()).collect(),
                    ));
                }
                _ => self.strike(&step, fleet, &map)?,
            }
            if let Some(fraction) = step.fraction {
                let servers = self.last_targets.clone();
                let used =
                    usage.real_cores(&UsageLog::just_before(now), |it| servers.contains(&it));
                let until = step.for_s.map(|span| now + span.0);
                let ration = match step.harm {
                    Harm::Steal => Ration::OfEachCore(fraction),
                    _ => Ration::Cores(fraction * used),
                };
                self.quotas.push(Quota { servers, ration, until });
            }
        }
        let ways = Vec::from_iter(self.outages.iter().flat_map(|outage| outage.ways.clone()));
        match fleet {
            Fleet::Local(cluster) => self.tend_local(cluster, &ways)?,
            Fleet::Rig(rig) => rig.cut(ways.iter().map(|(way, _)| *way)),
        }
        self.note_stopped_regions(now, &map);
        let urls = fleet.urls();
        let without_clients = self.outages.iter().filter(|outage| outage.step.clients);
        orders.push(Order::CutOff(without_clients.map(|it| urls[it.server].clone()).collect()));
        Ok(orders)
    }

    fn tend_local(&mut self, cluster: &mut LocalCluster, ways: &[(Way, Hindrance)]) -> Result<()> {
        self.throttles = self.quotas.iter().map(|quota| self.enforce(quota, cluster)).collect();
        self.operator.work(cluster)?;
        self.aim_hiccups(cluster);
        self.worked_at = self.clock.now();
        self.proxy.as_mut().map_or(Ok(()), |proxy| proxy.hinder(ways))
    }

    /// The end of a hiccup would wake a server that another fault has stopped.
    fn aim_hiccups(&self, cluster: &LocalCluster) {
        let Some(hiccups) = &self.hiccups else { return };
        let is_well = |server: usize| {
            self.outages.iter().all(|it| it.server != server)
                && self.quotas.iter().all(|it| !it.servers.contains(&server))
        };
        let running =
            cluster.pids().into_iter().enumerate().filter_map(|(it, pid)| Some((it, pid?)));
        hiccups.aim_at(running.filter(|&(server, _)| is_well(server)));
    }

    fn aim(&mut self, target: &Target, fleet: &Fleet, map: &Map, pulse: &Pulse) -> Vec<usize> {
        let urls = fleet.urls();
        let is_healthy = |server: &usize| self.outages.iter().all(|it| it.server != *server);
        let all = 0..urls.len();
        let one = match target {
            Target::All => return all.collect(),
            Target::Same => return self.last_targets.clone(),
            Target::Servers(servers) => return servers.clone(),
            Target::Third => {
                let mut third = all.filter(is_healthy).sample(&mut self.rng, urls.len() / 3);
                third.sort_unstable();
                return third;
            }
            Target::Domain => {
                let count = self.domains.map_or(urls.len(), NonZeroUsize::get);
                let domain = self.rng.random_range(0..count);
                return all.filter(|server| server % count == domain).collect();
            }
            Target::Any => all.filter(is_healthy).choose(&mut self.rng),
            Target::BusiestOwner => {
                // While the directory is down, or the region has no owner, the map is the best guess.
                let region = self.busiest_region;
                let owner = fleet.owner(region);
                owner.iter().chain(map.servers_of(region)).map(|id| id.0 as usize).find(is_healthy)
            }
            Target::BusiestViewServer => {
                all.filter(is_healthy).max_by_key(|&server| pulse.viewers.get(&urls[server]))
            }
        };
        one.into_iter().collect()
    }

    /// Notes a step that is more than a cluster can mask, and so excuses everything for `length`.
    fn overwhelm(&mut self, step: &Step, length: Duration, scope: Scope) {
        let from = self.clock.now();
        self.injected.faults.push(Fault { at: from, what: describe(step, &self.last_targets) });
        self.injected.excuses.push(Excuse { from, until: from + length, scope });
    }

    fn enforce(&self, quota: &Quota, cluster: &mut LocalCluster) -> Throttle {
        let is_paused = |server: usize| {
            self.outages.iter().any(|it| it.server == server && it.step.harm == Harm::Pause)
        };
        let (pids, awake) = (cluster.pids(), quota.servers.iter().filter(|&&it| !is_paused(it)));
        let usual = Cores::available().first(cluster.plan_mut(0).cores.unwrap_or(usize::MAX));
        Throttle::start(awake.filter_map(|&server| pids[server]).collect(), quota.ration, usual)
    }

    fn strike(&mut self, step: &Step, fleet: &mut Fleet, map: &Map) -> Result<()> {
        if let Some(chore) = self.operator.unfinished() {
            bail!("a fault is due, but the plan's operations have come only as far as {chore}");
        }
        let (at, servers) = (self.clock.now(), self.last_targets.clone());
        if step.harm == Harm::Copy {
            let cluster = fleet.local()?;
            let copy = |&server| copy_afresh(cluster.data_dir(server), &copy_of(cluster, server));
            return servers.iter().try_for_each(copy).context("can't copy a server's disk");
        }
        self.injected.faults.push(Fault { at, what: describe(step, &servers) });
        for &server in &servers {
            match step.harm {
                Harm::Kill | Harm::Wipe | Harm::Rollback => fleet.kill(server),
                Harm::Pause => fleet.pause(server),
                _ => {}
            }
            if let Some(operations_per_s) = step.operations_per_s {
                DiskSpeed::of(fleet.local()?.folder(), server)
                    .limit(operations_per_s.get().into())?;
            }
            let ways = ways_to_hinder(step, server, &servers, map);
            let until = step.for_s.map(|span| at + span.0);
            let split = (at, until.unwrap_or(at + UNHEALED));
            self.injected
                .splits
                .extend((step.harm.is_partition() && !ways.is_empty()).then_some(split));
            self.outages.push(Outage { step: step.clone(), server, until, ways });
        }
        let Fleet::Local(cluster) = fleet else { return Ok(()) };
        for &server in &servers {
            let disk = cluster.data_dir(server);
            match step.harm {
                Harm::Wipe => fs::remove_dir_all(disk),
                Harm::Rollback => copy_afresh(&copy_of(cluster, server), disk),
                _ => Ok(()),
            }
            .with_context(|| format!("can't replace the disk of server {server}"))?;
        }
        Ok(())
    }

    /// A fault excuses 5 s. Only a region without a majority is excused for longer.
    fn note_stopped_regions(&mut self, now: Moment, map: &Map) {
        let is_out = |id: &&ServerId| {
            self.outages.iter().any(|it| it.server == id.0 as usize && it.step.peers.is_none())
        };
        let has_no_majority = |region: &RegionId| {
            let servers = map.servers_of(*region);
            2 * servers.iter().filter(is_out).count() >= servers.len()
        };
        let regions: Vec<_> = map.world.land.regions().filter(has_no_majority).collect();
        self.end_excuse(self.clock.now());
        self.stopped = match regions.len() {
            0 => None,
            count if count == map.placement.len() => Some((now, Scope::Everything)),
            _ => Some((now, Scope::Regions(regions))),
        };
    }

    fn end_excuse(&mut self, until: Moment) {
        let excuse = self.stopped.take().map(|(from, scope)| Excuse { from, until, scope });
        self.injected.excuses.extend(excuse);
    }

    pub fn faults(&self) -> &[Fault] {
        &self.injected.faults
    }

    /// The servers reach each other through it, so it must last as long as they are needed.
    pub fn take_proxy(&mut self) -> Option<Proxy> {
        self.proxy.take()
    }

    pub fn finish(mut self) -> Result<Injected> {
        if let Some(chore) = self.operator.unfinished() {
            bail!("the run ended before the plan's operations did, at {chore}");
        }
        self.end_excuse(self.clock.now());
        self.injected.hiccups = self.hiccups.map(Hiccups::finish).unwrap_or_default();
        Ok(self.injected)
    }
}

/// A partial partition takes the peers that hold the most regions in common with `server`.
fn ways_to_hinder(
    step: &Step,
    server: usize,
    same_side: &[usize],
    map: &Map,
) -> Vec<(Way, Hindrance)> {
    let mut peers: Vec<_> = (0..map.members.len()).filter(|it| !same_side.contains(it)).collect();
    peers.sort_by_cached_key(|&peer| {
        let pair = [server, peer].map(|position| ServerId(position as u32));
        map.placement.iter().filter(|servers| !pair.iter().all(|id| servers.contains(id))).count()
    });
    peers.truncate(step.peers.unwrap_or(usize::MAX));
    let ways = peers.into_iter().flat_map(|peer| match step.harm {
        Harm::Cut | Harm::SlowNetwork => vec![(server, peer), (peer, server)],
        Harm::Deafen => vec![(peer, server)],
        Harm::Mute => vec![(server, peer)],
        _ => Vec::new(),
    });
    let delay = step.delay_ms.map(|ms| Duration::from_millis(ms.get().into()));
    ways.map(|way| (way, delay.map_or(Hindrance::Cut, Hindrance::Delay))).collect()
}

fn describe(step: &Step, servers: &[usize]) -> String {
    let servers: Vec<_> = servers.iter().map(usize::to_string).collect();
    let harm = match step.harm {
        Harm::SlowDisk => "slow the disk of".to_owned(),
        Harm::SlowNetwork => "slow the links of".to_owned(),
        Harm::Steal => "rob".to_owned(),
        other => format!("{other:?}").to_lowercase(),
    };
    let mut what = format!("{harm} server {}", servers.join(", "));
    what.extend(step.fraction.map(|fraction| format!(" to {fraction} of its CPU")));
    what.extend(step.operations_per_s.map(|rate| format!(" to {rate} operations a second")));
    what.extend(step.delay_ms.map(|delay_ms| format!(" by {delay_ms} ms")));
    if step.harm == Harm::Reconnect {
        return format!("break the clients' connections to server {}", servers.join(", "));
    }
    what.extend(step.peers.map(|peers| format!(" from {peers} of its peers")));
    what.extend(step.clients.then_some(" and its clients"));
    what + &step.for_s.map_or(" for good".to_owned(), |span| format!(" for {:?}", span.0))
}

fn copy_of(cluster: &LocalCluster, server: usize) -> PathBuf {
    cluster.data_dir(server).with_extension("copy")
}

/// Makes `to` a copy of the folder `from`, file by file, as a careless backup would.
fn copy_afresh(from: &Path, to: &Path) -> io::Result<()> {
    let entries = fs::read_dir(from)?;
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    for entry in entries {
        let (from, to) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        let copied =
            if from.is_dir() { copy_afresh(&from, &to) } else { fs::copy(from, to).map(drop) };
        // A running server may delete a file at any moment.
        if copied.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound) {
            return copied;
        }
    }
    Ok(())
}
