//! `simulate`: runs many seeds on all cores, or one seed in detail.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::PathBuf,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use clap::Parser;
use indicatif::ProgressBar;
use meridian_checker::Scope;
use meridian_simulator::{Bug, Harm, Recipe, Scenario, Verdict};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the whole cluster in virtual time under faults, and checks every promise.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    recipe: Recipe,
    /// Run this many seeds, and sum them up. Without it, one seed is shown in detail;
    /// MERIDIAN_LOG=debug then tells its story.
    #[arg(long)]
    count: Option<u64>,
    /// How many cores to use. The default is all.
    #[arg(long, default_value_t = 0)]
    jobs: usize,
    /// Make the servers make this mistake. Needs `--features planted-bugs`.
    #[arg(long)]
    bug: Option<Bug>,
    /// Under each seed that fails, show the first violation of each promise.
    #[arg(long, requires = "count")]
    examples: bool,
    /// Write the one seed's history to this folder.
    #[arg(long, conflicts_with = "count")]
    record: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    anyhow::ensure!(
        args.bug.is_none() || cfg!(feature = "planted-bugs"),
        "--bug needs a build with --features planted-bugs"
    );
    rayon::ThreadPoolBuilder::new().num_threads(args.jobs).build_global()?;
    match args.count {
        Some(count) => sweep(args.recipe.seed..args.recipe.seed + count, &args),
        None => show(&args),
    }
}

fn scenario(seed: u64, args: &Args) -> Scenario {
    let mut scenario = Recipe { seed, ..args.recipe }.scenario();
    scenario.bug = args.bug;
    scenario
}

fn show(args: &Args) -> anyhow::Result<()> {
    let filter = EnvFilter::from_env("MERIDIAN_LOG");
    tracing_subscriber::fmt().with_env_filter(filter).without_time().with_target(false).init();
    let scenario = scenario(args.recipe.seed, args);
    println!("{scenario}");
    let verdict = scenario.run();
    print!("{verdict}");
    if let (Some(folder), Some(history)) = (&args.record, &verdict.history) {
        history.save(folder)?;
    }
    anyhow::ensure!(verdict.is_clean(), "seed {} failed", args.recipe.seed);
    Ok(())
}

fn sweep(seeds: Range<u64>, args: &Args) -> anyhow::Result<()> {
    let (began, count) = (Instant::now(), seeds.end - seeds.start);
    let (next, totals, bar) =
        (AtomicU64::new(seeds.start), Mutex::new(Totals::default()), ProgressBar::new(count));
    rayon::broadcast(|_| {
        while let seed = next.fetch_add(1, Relaxed)
            && seed < seeds.end
        {
            let (started, scenario) = (Instant::now(), scenario(seed, args));
            let verdict = scenario.run();
            if !verdict.is_clean() {
                bar.suspend(|| {
                    let gravest = verdict.harms().pop_last().expect("something went wrong");
                    let (weather, failures) = (scenario.weather, verdict.failures().join("; "));
                    println!("seed {seed} ({weather:?}): {failures} => {gravest}");
                    verdict
                        .giveaway
                        .iter()
                        .filter(|_| args.examples)
                        .for_each(|it| println!("  giveaway: {it}"));
                    let examples = verdict.report.iter().flat_map(|it| &it.examples);
                    for (&promise, examples) in examples.filter(|_| args.examples) {
                        println!("  {}: {}", <&str>::from(promise), examples[0]);
                    }
                });
            }
            totals.lock().expect("no holder panics").add(seed, &verdict, started.elapsed());
            bar.inc(1);
        }
    });
    bar.finish_and_clear();

    let Totals { failed, harms, changes, costs, paths, broken, pauses, recoveries, near_pauses } =
        totals.into_inner()?;
    println!("\n{:45} {:>12} {:>10}", "path", "times", "in runs");
    paths.iter().for_each(|(path, (times, runs))| println!("{path:45} {times:12} {runs:10}"));
    if !broken.is_empty() {
        println!("\n{:45} {:>12} {:>10}", "broken promise", "times", "in runs");
        broken.iter().for_each(|(key, (times, runs))| println!("{key:45} {times:12} {runs:10}"));
    }
    println!("\n{count} seeds and {changes} changes in {:.0?}.", began.elapsed());
    print_spread("Time to run and check a seed", costs);
    print_spread("Pauses after one machine's failure", pauses);
    print_spread("Recoveries from overload", recoveries);
    print_spread("Pauses of near objects during overload", near_pauses);
    for (harm, mut seeds) in harms.into_iter().rev() {
        seeds.sort_unstable();
        let more = if seeds.len() > 20 { " and more" } else { "" };
        println!("{} seeds {harm}: {:?}{more}.", seeds.len(), &seeds[..seeds.len().min(20)]);
    }
    anyhow::ensure!(failed == 0, "{failed} seeds failed; run one by itself to see why");
    Ok(())
}

/// Sums up lengths of time in milliseconds, each with its seed.
fn print_spread(what: &str, mut times: Vec<(u64, u64)>) {
    times.sort_unstable();
    if let Some((longest_ms, _)) = times.last() {
        let worst: Vec<u64> = times.iter().rev().take(10).map(|(_, seed)| *seed).collect();
        let [median_ms, p99_ms] = [50, 99].map(|percent| times[times.len() * percent / 100].0);
        println!("{what}: median {median_ms} ms, p99 {p99_ms} ms, longest {longest_ms} ms.");
        println!("The longest were in seeds {worst:?}.");
    }
}

#[derive(Default)]
struct Totals {
    failed: u64,
    /// The seeds in which each kind of thing went wrong.
    harms: BTreeMap<Harm, Vec<u64>>,
    changes: u64,
    /// How long each seed took to run and check, in milliseconds of real time.
    costs: Vec<(u64, u64)>,
    /// Each run's longest pause in milliseconds, and its seed, where machines failed one at a time.
    pauses: Vec<(u64, u64)>,
    /// The same for each run with an overload: its recovery, and its near objects' longest pause.
    recoveries: Vec<(u64, u64)>,
    near_pauses: Vec<(u64, u64)>,
    /// How often each path was taken, and in how many runs.
    paths: BTreeMap<&'static str, (u64, u64)>,
    /// How often each promise was broken, and in how many runs.
    broken: BTreeMap<&'static str, (u64, u64)>,
}

impl Totals {
    fn add(&mut self, seed: u64, verdict: &Verdict, took: Duration) {
        self.costs.push((took.as_millis() as u64, seed));
        self.failed += u64::from(!verdict.is_clean());
        verdict.harms().into_iter().for_each(|harm| self.harms.entry(harm).or_default().push(seed));
        if let (Some(history), Some(report)) = (&verdict.history, &verdict.report) {
            self.changes += report.changes_checked;
            for promise in report.broken() {
                let (total, runs) = self.broken.entry(promise.into()).or_default();
                (*total, *runs) = (*total + report.violations[&promise], *runs + 1);
            }
            if history.run.excuses.iter().any(|excuse| excuse.scope == Scope::Overload) {
                self.recoveries.push((report.overload.recovery_ms as u64, seed));
                self.near_pauses.push((report.overload.nearest_pause_ms as u64, seed));
            }
            if history.run.excuses.is_empty() && !history.run.faults.is_empty() {
                self.pauses.push((report.longest_pause_ms as u64, seed));
            }
        }
        for (path, &times) in &verdict.coverage {
            let (total, runs) = self.paths.entry(path).or_default();
            (*total, *runs) = (*total + times, *runs + u64::from(times > 0));
        }
    }
}
