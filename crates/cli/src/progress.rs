//! The line that shows how a run of bots stands.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use meridian_bots::{Progress, Stage, Tally, short};

use crate::signals::StopRequest;

const STEPS: f64 = 1000.0;
const RATES_EVERY: Duration = Duration::from_secs(2);
const LINE_EVERY: Duration = Duration::from_secs(5);

/// A bar on a terminal. Anywhere else, a line for each stage and fault, and for the load now and then.
pub struct ProgressLine {
    bar: ProgressBar,
    stop: StopRequest,
    rates: Rates,
    stage: Option<Stage>,
    fault: Option<String>,
    last_line: Instant,
}

impl ProgressLine {
    pub fn new() -> Result<Self> {
        let style = ProgressStyle::with_template("{spinner} {prefix:20} {bar:24} {wide_msg}")?;
        let bar = ProgressBar::new(STEPS as u64).with_style(style);
        bar.enable_steady_tick(Duration::from_millis(200));
        Ok(Self {
            bar,
            stop: StopRequest::listen()?,
            rates: Rates::new(),
            stage: None,
            fault: None,
            last_line: Instant::now(),
        })
    }

    /// Fails after Ctrl-C, so that the run ends and tidies up.
    pub fn show(&mut self, progress: &Progress) -> Result<()> {
        ensure!(!self.stop.is_made(), "interrupted");
        if self.stage.replace(progress.stage) != Some(progress.stage) {
            self.bar.set_prefix(name(progress.stage));
            if self.bar.is_hidden() {
                eprintln!("{:5.1} s  {}", self.bar.elapsed().as_secs_f64(), name(progress.stage));
            }
        }
        if let Some(fault) = progress.fault.as_ref().filter(|_| self.fault != progress.fault) {
            let elapsed_s = self.bar.elapsed().as_secs_f64();
            self.bar.suspend(|| eprintln!("{elapsed_s:5.1} s  fault: {fault}"));
            self.fault = Some(fault.clone());
        }
        if let Some(measured) = &progress.measured {
            self.bar.suspend(|| eprintln!("{measured}"));
        }
        self.bar.set_position((progress.done * STEPS) as u64);
        if let Some(rates) = self.rates.describe(progress) {
            if self.bar.is_hidden()
                && progress.stage != Stage::Checking
                && self.last_line.elapsed() >= LINE_EVERY
            {
                let (elapsed_s, percent) =
                    (self.bar.elapsed().as_secs_f64(), 100.0 * progress.done);
                eprintln!("{elapsed_s:5.1} s  {percent:.0}%: {rates}");
                self.last_line = Instant::now();
            }
            self.bar.set_message(rates);
        }
        Ok(())
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn name(stage: Stage) -> &'static str {
    match stage {
        Stage::AwaitingMachines => "waiting for machines",
        Stage::Probing => "probing machines",
        Stage::StartingServers => "starting servers",
        Stage::AwaitingWorkers => "waiting for workers",
        Stage::SettingUp => "setting up",
        Stage::WarmingUp => "warming up",
        Stage::Timed => "measuring",
        Stage::Settling => "settling",
        Stage::Scanning => "reading the world",
        Stage::Collecting => "collecting logs",
        Stage::Checking => "checking",
    }
}

/// Turns the bots' running counts into rates.
pub struct Rates {
    since: Instant,
    tally: Tally,
}

impl Rates {
    pub fn new() -> Self {
        Self { since: Instant::now(), tally: Tally::default() }
    }

    /// The load since the last description, once that is long enough ago.
    pub fn describe(&mut self, Progress { pulse, stage, .. }: &Progress) -> Option<String> {
        let elapsed = self.since.elapsed();
        if *stage == Stage::Checking {
            return Some(String::new());
        } else if elapsed < RATES_EVERY {
            return None;
        }
        let Tally { accepted, updates, bytes, .. } = pulse.tally - self.tally;
        *self = Self { since: Instant::now(), tally: pulse.tally };
        let [changes, updates, bytes] =
            [accepted, updates, bytes].map(|n| n as f64 / elapsed.as_secs_f64());
        Some(format!(
            "{} viewers, {} changes/s in, {} updates/s out ({:.1} MB/s)",
            pulse.viewers.values().sum::<u64>(),
            short(changes),
            short(updates),
            bytes / 1e6,
        ))
    }
}
