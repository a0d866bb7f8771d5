//! What a run found, for programs and for people.

mod bots;
mod network;
mod stolen_cpu;

use std::{collections::BTreeMap, fmt, ops::Range};

use meridian_checker::{Fault, Report, Run};
use meridian_world::Moment;
use serde::Serialize;

pub use self::{bots::BotFigures, network::NetworkFigures, stolen_cpu::StolenCpu};
use crate::{
    Bench, Cause, FaultCosts, LoadSample, MirrorSizes, ServerCores, Tally, Usage, Verdict,
    attackers::AttackTallies,
    calls::CallFigures,
    causes::{Evidence, WitnessMisses},
    link::Totals,
    metrics::Summary,
    slowdown,
    thread_meter::{BusyShares, ThreadUsage},
};

const PRINTED_MISSES: usize = 8;

/// The servers that were not well after a run, and that no fault accounts for.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Casualties {
    /// Those that ended.
    pub crashes: Vec<String>,
    /// Those on other machines that still ran, and did not become ready.
    pub unready: Vec<String>,
}

/// What was counted outside the history.
pub(crate) struct Observed {
    pub servers: usize,
    pub viewers: u64,
    pub timed: Range<Moment>,
    pub totals: Vec<Totals>,
    pub usage: Option<Usage>,
    pub unsettled_changes: u64,
    pub casualties: Casualties,
    pub evidence: Evidence,
    pub loads: Vec<Vec<LoadSample>>,
    pub attacks: AttackTallies,
    pub metrics: Option<Summary>,
    pub idle_metrics: Option<Summary>,
    pub threads: Vec<ThreadUsage>,
    pub server_cores: ServerCores,
    pub fault_costs: Option<FaultCosts>,
}

impl Observed {
    fn cores_allowed(&self) -> Option<usize> {
        match self.server_cores {
            ServerCores::Count(count) => Some(count),
            ServerCores::Shared | ServerCores::Load(_) => None,
        }
    }

    fn all_threads(&self) -> Vec<ThreadUsage> {
        self.threads.iter().chain(self.totals.iter().flat_map(|it| &it.threads)).cloned().collect()
    }

    fn timed_s(&self) -> f64 {
        (self.timed.end - self.timed.start).as_secs_f64().max(0.001)
    }
}

/// A run's figures. docs/testing/benchmarking.md defines each; rates are means over the timed part.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct Figures {
    pub valid: bool,
    pub workload: String,
    pub seed: u64,
    pub servers: usize,
    pub links: String,
    pub real_round_trip_ms: f64,
    pub beside_servers: bool,
    pub stay: bool,
    pub give_up: bool,
    pub less_detail: bool,
    pub wobble_mm: u16,
    pub uneven: bool,
    pub slow_time: u16,
    pub workers: usize,
    pub timed_s: f64,
    pub viewers: u64,
    pub changes_per_s: f64,
    pub handoffs_per_s: f64,
    pub updates_per_s: f64,
    pub moves_per_s: f64,
    pub faults_injected: usize,
    pub faults: Vec<String>,
    #[serde(flatten)]
    pub casualties: Casualties,
    pub hiccups: usize,
    pub server_cores: Option<f64>,
    pub server_cores_allowed: Option<usize>,
    pub busiest_server_cores: Option<f64>,
    pub busiest_thread_cores: Option<f64>,
    pub busiest_thread: Option<String>,
    pub busy_shares: BusyShares,
    pub server_rss_mb: Option<f64>,
    pub mirrored_objects: Option<MirrorSizes>,
    pub relayed_share: Option<f64>,
    pub views_opened_per_s: Option<f64>,
    pub views_displaced: Option<u64>,
    pub helpers_added: Option<u64>,
    pub views_opened_while_idle: Option<u64>,
    pub bytes_per_update: f64,
    pub viewer_bytes_per_s: f64,
    pub viewer_bytes_per_s_max: f64,
    #[serde(flatten)]
    pub network: NetworkFigures,
    #[serde(flatten)]
    pub bots: BotFigures,
    pub clock_error_ms: f64,
    pub broken_sessions: BTreeMap<String, u64>,
    pub avatars_lost: u64,
    pub fault_costs: Option<FaultCosts>,
    pub unsettled_changes: u64,
    pub attacks: AttackTallies,
    pub calls: Option<CallFigures>,
    pub misses: Vec<Cause>,
    pub misses_by_witness: Vec<WitnessMisses>,
    pub stolen_cpu: Option<StolenCpu>,
    pub server_loads: Vec<Vec<LoadSample>>,
    #[serde(flatten)]
    pub report: Report,
    #[serde(skip)]
    pub(crate) run: Run,
}

impl Figures {
    pub(crate) fn new(bench: &Bench, run: &Run, observed: &Observed, report: Report) -> Self {
        let (bots, timed_s) = (BotFigures::new(observed, |_| true), observed.timed_s());
        let misses_by_witness = observed.evidence.misses_by_witness(&report);
        let network = NetworkFigures::new(observed, report.timed_changes);
        let Observed { ref totals, usage, metrics, .. } = *observed;
        let (distances, local) = (bench.distances, bench.target.local());
        let (tally, broken_sessions) = add_up(totals);
        let per_s = |count: u64| count as f64 / timed_s;
        let threads = observed.all_threads();
        let busiest_thread = threads.iter().max_by(|one, other| one.cores.total_cmp(&other.cores));
        let slowness = |server: &str| Some(local?.slowness(server.parse().ok()?));
        let describe = |it: &Fault| format!("{:.1} s: {}", it.at.0 as f64 / 1e6, it.what);
        Self {
            valid: bots.flaws().chain(network.flaw()).next().is_none(),
            workload: run.world.name.clone(),
            seed: bench.seed,
            servers: observed.servers,
            links: distances.profile().to_string(),
            real_round_trip_ms: distances.real_round_trip.as_secs_f64() * 1000.0,
            beside_servers: bench.hiring.beside_servers,
            stay: bench.stays,
            give_up: bench.gives_up,
            less_detail: bench.less_detail,
            wobble_mm: bench.wobble.mm,
            uneven: local.is_some_and(|it| it.is_uneven),
            slow_time: slowdown(),
            workers: network.machines.iter().map(|machine| machine.workers).sum(),
            timed_s,
            viewers: observed.viewers,
            changes_per_s: per_s(report.timed_changes),
            handoffs_per_s: per_s(report.timed_handoffs),
            updates_per_s: per_s(tally.updates),
            moves_per_s: per_s(tally.moves),
            faults_injected: run.faults.len(),
            faults: run.faults.iter().map(describe).collect(),
            casualties: observed.casualties.clone(),
            hiccups: observed.evidence.hiccups.len(),
            server_cores: usage.map(|usage| usage.cores),
            server_cores_allowed: observed.cores_allowed(),
            busiest_server_cores: usage.map(|usage| usage.busiest_cores),
            busiest_thread_cores: busiest_thread.map(|thread| thread.cores),
            busiest_thread: busiest_thread.map(|it| format!("{} of server {}", it.name, it.server)),
            busy_shares: ThreadUsage::busy_shares(&threads, |it| slowness(it).unwrap_or(1)),
            server_rss_mb: usage.map(|usage| usage.rss_bytes as f64 / 1e6),
            mirrored_objects: metrics.map(|it| it.mirrors),
            relayed_share: metrics.map(|it| it.relayed_share),
            views_opened_per_s: metrics.map(|it| it.views_opened_per_s),
            views_displaced: metrics.map(|it| it.views_displaced),
            helpers_added: metrics.map(|it| it.helpers_added),
            views_opened_while_idle: observed.idle_metrics.map(|it| it.views_opened),
            bytes_per_update: tally.bytes as f64 / tally.updates.max(1) as f64,
            viewer_bytes_per_s: per_s(tally.bytes) / observed.viewers.max(1) as f64,
            viewer_bytes_per_s_max: per_s(
                totals.iter().map(|it| it.busiest_viewer_bytes).max().unwrap_or(0),
            ),
            stolen_cpu: StolenCpu::new(observed, &network, &misses_by_witness),
            network,
            bots,
            clock_error_ms: run.clock_error_us as f64 / 1000.0,
            broken_sessions,
            avatars_lost: totals.iter().map(|worker| worker.avatars_lost).sum(),
            fault_costs: observed.fault_costs,
            unsettled_changes: observed.unsettled_changes,
            attacks: observed.attacks.clone(),
            calls: bench.makes_calls.then(|| CallFigures::new(totals.iter().map(|it| &it.calls))),
            misses: report.worst_misses.iter().map(|it| observed.evidence.explain(it)).collect(),
            misses_by_witness,
            server_loads: observed.loads.clone(),
            report,
            run: run.clone(),
        }
    }

    /// What can be told at once, in case the check never ends.
    pub(crate) fn before_the_check(bench: &Bench, run: &Run, observed: &Observed) -> String {
        let timed_changes = add_up(&observed.totals).0.accepted;
        let figures =
            Self::new(bench, run, observed, Report { timed_changes, ..Report::default() });
        fmt::from_fn(|f| figures.write_costs(f)).to_string()
    }

    /// Why the run has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        let broken: Vec<&str> = self.report.broken().map(Into::into).collect();
        let attacks = |verdict, what: &str| {
            let attacks = self.attacks.iter().filter(|(_, tally)| tally.verdict == verdict);
            let names = Vec::from_iter(attacks.map(|(attack, _)| attack.to_string()));
            (!names.is_empty()).then(|| format!("{what}: {}", names.join(", ")))
        };
        let failures = [
            (!self.casualties.crashes.is_empty()).then(|| {
                format!("servers ended that no fault names: {}", self.casualties.crashes.join(", "))
            }),
            (!self.casualties.unready.is_empty()).then(|| {
                format!(
                    "servers still run, but are not ready: {}",
                    self.casualties.unready.join(", ")
                )
            }),
            attacks(Verdict::Succeeded, "attacks succeeded"),
            attacks(Verdict::Untried, "attacks could not be tried"),
            (!broken.is_empty()).then(|| format!("promises were broken: {}", broken.join(", "))),
            (!broken.is_empty() && self.unsettled_changes > 0).then(|| {
                format!(
                    "the world was read back with {} changes still under way, which by itself can \
                     look like lost, two_owners or diverged",
                    self.unsettled_changes
                )
            }),
            self.report.overload.complaint(),
            self.calls.and_then(CallFigures::failure),
            (!self.broken_sessions.is_empty()).then(|| "sessions ended unasked".to_owned()),
        ];
        let flaws = self.bots.flaws().chain(self.network.flaw());
        let flaws = flaws.map(|flaw| format!("the run is invalid, since {flaw}"));
        failures.into_iter().flatten().chain(flaws).reduce(|first, next| format!("{first}; {next}"))
    }

    fn write_worst_misses(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut worst = Vec::from_iter(&self.misses);
        worst.sort_by(|one, other| other.overdue_ms.total_cmp(&one.overdue_ms));
        if let [first, ..] = &self.misses_by_witness[..] {
            let (count, WitnessMisses { witness, count: most, .. }) =
                (self.misses_by_witness.len(), first);
            writeln!(f, "\n{count} witnesses had misses, and {witness} the most: {most}.")?;
        }
        if !worst.is_empty() {
            writeln!(f, "\nThe worst misses. --json and --report have those of every second.")?;
        }
        worst.iter().take(PRINTED_MISSES).try_for_each(|cause| write!(f, "  {cause}"))
    }

    fn write_costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "  sent     {} updates a second, of {:.1} bytes; {:.1} kB/s a viewer, and {:.1} to the busiest",
            short(self.updates_per_s),
            self.bytes_per_update,
            self.viewer_bytes_per_s / 1000.0,
            self.viewer_bytes_per_s_max / 1000.0,
        )?;
        self.write_servers(f)?;
        self.casualties
            .crashes
            .iter()
            .try_for_each(|crash| writeln!(f, "  CRASHED  {crash}; see its log"))?;
        self.casualties.unready.iter().try_for_each(|server| writeln!(f, "  UNREADY  {server}"))?;
        write!(f, "{}", self.network)?;
        writeln!(
            f,
            "  bots     {} workers on {:.2} cores, {:.1} ms behind schedule at p99, and at most {:.0} ms behind in \
             reading; clocks agree within {:.2} ms",
            self.workers,
            self.bots.bot_cores,
            self.bots.bot_lateness_ms.p99,
            self.bots.bot_unread_ms_max,
            self.clock_error_ms,
        )
    }

    fn write_servers(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.server_cores, self.busiest_server_cores, self.server_rss_mb) {
            (Some(cores), Some(busiest), Some(rss_mb)) => writeln!(
                f,
                "  servers  {cores:.2} cores (the busiest {busiest:.2}), {rss_mb:.0} MB; {:.0} viewers a core",
                self.viewers as f64 / cores,
            )?,
            _ => writeln!(f, "  servers  not measured: see --meters")?,
        }
        if let (Some(used), Some(allowed)) = (self.server_cores, self.server_cores_allowed) {
            let percent = 100.0 * used / allowed as f64;
            writeln!(f, "  confined to {allowed} cores, of which they used {percent:.0}%")?;
        }
        if let (Some(cores), Some(name)) = (self.busiest_thread_cores, &self.busiest_thread) {
            writeln!(f, "  threads  the busiest, {name}, used {cores:.2} cores")?;
        }
        for (role, shares) in &self.busy_shares {
            let percents = || shares.values().map(|share| 100.0 * share);
            let (mean, most) =
                (percents().sum::<f64>() / shares.len() as f64, percents().fold(0.0, f64::max));
            writeln!(f, "           {role}: {mean:.0}% busy on average, and {most:.0}% at most")?;
        }
        if let Some(MirrorSizes { mean, max }) = self.mirrored_objects {
            writeln!(f, "  mirrors  {mean:.0} objects on average, and {max} at most")?;
        }
        if let (Some(opened), Some(share)) = (self.views_opened_per_s, self.relayed_share) {
            let (opened, percent) = (short(opened), share * 100.0);
            writeln!(
                f,
                "  views    {opened} opened a second; {percent:.1}% of frame bytes relayed"
            )?;
        }
        if let Some(displaced) = self.views_displaced.filter(|count| *count > 0) {
            writeln!(
                f,
                "           {displaced} changed server though their avatars kept to one region"
            )?;
        }
        if let Some(helpers) = self.helpers_added.filter(|count| *count > 0) {
            writeln!(f, "           {helpers} helpers were named for crowded regions")?;
        }
        if let Some(opened) = self.views_opened_while_idle {
            writeln!(f, "           {opened} opened after the load had stopped")?;
        }
        Ok(())
    }
}

/// All the workers' tallies, and their broken sessions by reason.
fn add_up(totals: &[Totals]) -> (Tally, BTreeMap<String, u64>) {
    let (mut tally, mut broken_sessions) = (Tally::default(), BTreeMap::new());
    for worker in totals {
        tally += worker.tally;
        for (why, count) in &worker.broken_sessions {
            *broken_sessions.entry(why.clone()).or_default() += count;
        }
    }
    (tally, broken_sessions)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, servers, seed, timed_s, viewers, links, .. } = self;
        writeln!(
            f,
            "{workload} on {servers} servers, seed {seed}, links {links}, timed for {timed_s:.0} s\n"
        )?;
        if self.slow_time > 1 {
            writeln!(
                f,
                "  TIME WAS SLOWED {} TIMES, so this is a rehearsal. Cores are what full speed would \
                 need.\n  The servers' threads were slowed too, but each fsync and the network seemed \
                 that many times faster than they are.\n",
                self.slow_time
            )?;
        }
        if self.beside_servers {
            writeln!(
                f,
                "  THE BOTS RAN BESIDE THEIR SERVERS. Most of the viewers' traffic never left a machine, so \
                 these figures don't\n  show that the network could carry it. The bots also shared the servers' cores.\n"
            )?;
        }
        writeln!(
            f,
            "  load     {viewers} viewers; {} changes, {} handoffs and {} moved connections a second",
            short(self.changes_per_s),
            short(self.handoffs_per_s),
            short(self.moves_per_s),
        )?;
        self.write_costs(f)?;
        self.faults.iter().try_for_each(|fault| writeln!(f, "  fault    at {fault}"))?;
        if self.hiccups > 0 {
            writeln!(f, "  hiccups  {} times a server was stopped for 20 ms", self.hiccups)?;
        }
        self.fault_costs.iter().try_for_each(|costs| costs.fmt(f))?;
        self.calls.iter().try_for_each(|calls| calls.fmt(f))?;
        for (attack, tally) in &self.attacks {
            writeln!(f, "  attack   {attack}: {tally}")?;
        }
        for (why, count) in &self.broken_sessions {
            writeln!(f, "  BROKEN   {count} sessions: {why}")?;
        }
        write!(f, "\n{}", self.report)?;
        self.stolen_cpu.iter().try_for_each(|it| it.fmt(f))?;
        self.write_worst_misses(f)
    }
}

/// A rate in about three digits, such as `46.2M`.
pub fn short(rate: f64) -> String {
    match rate {
        ..10_000.0 => format!("{rate:.0}"),
        ..1_000_000.0 => format!("{:.1}k", rate / 1e3),
        _ => format!("{:.1}M", rate / 1e6),
    }
}
