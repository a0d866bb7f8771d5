//! The edge index against its rivals.
//!
//! Each gets the same changes, and must tell every viewer what entered and left its set at every
//! tick. They run one after another on one thread. The rivals are first tuned to the very workload
//! that they then run; the edge index keeps the settings that a server would use.

mod brute;
mod edge;
mod grid;
mod motions;
mod rtree;
mod setless;
mod sets;
mod shells;
mod simd;
mod trace;

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::{Context, bail};
use clap::ValueEnum;
use cpu_time::ThreadTime;
use meridian_index::Key;
use meridian_workloads::{Recipe, Script};

use self::{
    brute::Brute,
    edge::Edge,
    grid::Grid,
    rtree::Tree,
    setless::Setless,
    sets::Sets,
    trace::{Tick, Trace},
};
use crate::ALLOCATOR;

/// Each setting of a knob is tried for this many ticks.
const TRIAL_TICKS: usize = 3;

#[derive(clap::Args)]
#[command(mut_arg("workload", |arg| arg.required(false).required_unless_present("script")))]
pub struct Args {
    #[command(flatten)]
    recipe: Option<Recipe>,
    /// Play this script folder instead of a built-in workload.
    #[arg(long, value_name = "DIR", conflicts_with = "workload")]
    script: Option<PathBuf>,
    /// How many ticks of 100 ms to time, from the end of the warm-up.
    #[arg(long, default_value_t = 60)]
    ticks: u32,
    /// An index that has had this many seconds runs no more ticks.
    #[arg(long, default_value_t = 10)]
    patience_s: u64,
    /// Which to run. All are checked against the first [default: all]
    #[arg(long, value_delimiter = ',')]
    only: Vec<Name>,
    /// Don't tune the rivals: leave each knob at its likeliest value.
    #[arg(long)]
    untuned: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Name {
    /// The edge index.
    Edge,
    /// A point grid for each size class, with each viewer's set compared with its last.
    Grid,
    /// The same grid, keeping no sets: it tests only objects whose boundary is near the viewer.
    SetlessGrid,
    /// An R-tree of padded boundaries, keeping no sets either.
    RTree,
    /// The rule, for every pair.
    Brute,
}

/// A setting that changes an index's speed: its name, and the values to try, likeliest first.
type Knob = (&'static str, &'static [u32]);

impl Name {
    fn knobs(self) -> &'static [Knob] {
        const GROUP: Knob = ("group_m", &[32, 4, 8, 16, 64]);
        match self {
            Self::Edge | Self::Brute => &[],
            Self::Grid | Self::SetlessGrid => {
                &[GROUP, ("class_ratio", &[2, 4]), ("rows_per_reach", &[1, 2, 4])]
            }
            Self::RTree => &[GROUP, ("padding_m", &[24, 8, 48])],
        }
    }

    fn build(self, trace: &Trace, settings: &[u32]) -> Box<dyn Contender> {
        let grid = || Grid::new(trace, settings[1], settings[2]);
        match self {
            Self::Edge => Box::new(Edge::new(trace)),
            Self::Grid => Box::new(Sets::new(trace, grid(), settings[0])),
            Self::SetlessGrid => Box::new(Setless::new(trace, grid(), settings[0])),
            Self::RTree => {
                Box::new(Setless::new(trace, Tree::new(trace, settings[1]), settings[0]))
            }
            Self::Brute => Box::new(Brute::new(trace)),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no name is skipped").get_name())
    }
}

/// An index in the race.
trait Contender {
    /// Gets to the state after these ticks, untimed and unchecked.
    fn warm_up(&mut self, ticks: &[Tick]);
    /// Takes in a tick's changes, and fills in one answer for each of its viewers.
    fn play(&mut self, tick: &Tick, answers: &mut [Answer]);
}

/// A digest of what entered and left one viewer's set in one tick, in whatever order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Answer {
    count: u32,
    sum: u64,
}

impl Answer {
    /// Notes `key` if it was visible and no longer is, or the reverse.
    #[inline(always)]
    fn note(&mut self, key: Key, was_visible: bool, is_visible: bool) {
        let event =
            (u64::from(key) * 2 + u64::from(is_visible) + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let differs = was_visible != is_visible;
        self.count += u32::from(differs);
        self.sum = self.sum.wrapping_add((event ^ event >> 29) * u64::from(differs));
    }
}

/// What one contender did with one trace.
struct Lap {
    times: Vec<Duration>,
    memory_bytes: usize,
    answers: Vec<Vec<Answer>>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let script = match &args.script {
        Some(folder) => Script::read(folder)?,
        None => args.recipe.context("name a workload, or give --script")?.generate()?,
    };
    let trace = Trace::record(&script, args.ticks).context("there is no whole tick to time")?;
    let names = if args.only.is_empty() { Name::value_variants() } else { &args.only };
    let mut reference = None;
    println!("index           ms a tick    worst       MB  ticks  settings");
    for &name in names {
        let mut settings: Vec<u32> = name.knobs().iter().map(|(_, values)| values[0]).collect();
        if !args.untuned {
            tune(name, &trace, &mut settings);
        }
        let lap = time(name, &settings, &trace, usize::MAX, Duration::from_secs(args.patience_s));
        let reference = reference.get_or_insert_with(|| lap.answers.clone());
        compare(&lap.answers, reference, &trace)
            .with_context(|| format!("{name} and {} disagree", names[0]))?;
        print_row(name, &settings, &lap);
    }
    let ticks = reference.unwrap_or_default();
    let events: u64 = ticks.iter().flatten().map(|answer| u64::from(answer.count)).sum();
    println!("all agree, on {} enters and leaves a tick", events / ticks.len() as u64);
    Ok(())
}

/// Turns one knob at a time, and leaves each where the quickest tick was.
fn tune(name: Name, trace: &Trace, settings: &mut [u32]) {
    for (knob, (_, values)) in name.knobs().iter().enumerate() {
        let best = values.iter().min_by_key(|&&value| {
            settings[knob] = value;
            time(name, settings, trace, TRIAL_TICKS, Duration::from_secs(1)).times.into_iter().min()
        });
        settings[knob] = *best.expect("a knob has values");
    }
}

fn time(name: Name, settings: &[u32], trace: &Trace, ticks: usize, patience: Duration) -> Lap {
    let blank = |tick: &Tick| vec![Answer::default(); tick.viewers.len()];
    let mut answers: Vec<_> = trace.timed.iter().take(ticks).map(blank).collect();
    let mut times = Vec::with_capacity(answers.len());

    let bytes_before = ALLOCATOR.allocated();
    let mut contender = name.build(trace, settings);
    contender.warm_up(&trace.warmup);
    for (tick, answers) in trace.timed.iter().zip(&mut answers) {
        let start = ThreadTime::now();
        contender.play(tick, answers);
        times.push(start.elapsed());
        if times.iter().sum::<Duration>() > patience {
            break;
        }
    }
    let memory_bytes = ALLOCATOR.allocated().saturating_sub(bytes_before);
    answers.truncate(times.len());
    Lap { times, memory_bytes, answers }
}

fn compare(ours: &[Vec<Answer>], theirs: &[Vec<Answer>], trace: &Trace) -> anyhow::Result<()> {
    for ((ours, theirs), tick) in ours.iter().zip(theirs).zip(&trace.timed) {
        if let Some(at) = ours.iter().zip(theirs).position(|(ours, theirs)| ours != theirs) {
            let (place, ours, theirs) = (tick.viewers[at].after, ours[at].count, theirs[at].count);
            bail!("at {} ms, from {place:?}: {ours} enters and leaves, and {theirs}", tick.t_ms);
        }
    }
    Ok(())
}

fn print_row(name: Name, settings: &[u32], lap: &Lap) {
    let times_ms = || lap.times.iter().map(|time| time.as_secs_f64() * 1000.0);
    let (ticks, megabytes) = (lap.times.len(), lap.memory_bytes as f64 / 1e6);
    let (mean, worst) = (times_ms().sum::<f64>() / ticks as f64, times_ms().fold(0.0, f64::max));
    print!("{name:<14} {mean:>10.1} {worst:>8.1} {megabytes:>8.1} {ticks:>6} ");
    name.knobs().iter().zip(settings).for_each(|((knob, _), value)| print!(" {knob}={value}"));
    println!();
}

#[cfg(test)]
mod tests {
    use meridian_workloads::Workload;

    use super::*;

    #[test]
    fn an_answer_that_differs_in_one_key_is_caught() {
        let recipe = Recipe { scale: 0.01, ..Recipe::new(Workload::Storm) };
        let trace = Trace::record(&recipe.generate().unwrap(), 2).unwrap();
        let answers = time(Name::Brute, &[], &trace, 2, Duration::MAX).answers;
        let [ours, theirs] = [7, 8].map(|key| {
            let mut answers = answers.clone();
            answers[1][3].note(key, false, true);
            answers
        });
        assert!(compare(&ours, &ours, &trace).is_ok());
        assert!(compare(&ours, &theirs, &trace).unwrap_err().to_string().contains("10200 ms"));
    }
}
