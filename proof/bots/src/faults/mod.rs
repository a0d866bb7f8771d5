//! Faults: those that a plan injects into the bench's own servers, and those that someone else did.

mod crashes;
mod fleet;
mod hiccups;
mod injector;
mod operator;
mod plan;
pub mod proxy;
mod throttle;

use std::{
    fs,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use meridian_checker::{Excuse, Fault, Scope};
use meridian_world::Moment;

pub use self::{fleet::Fleet, hiccups::Hiccup, injector::FaultInjector, plan::FaultPlan};
use crate::clock::Clock;

/// What was done to a cluster, as the checker must be told.
#[derive(Debug, Default)]
pub struct Injected {
    pub faults: Vec<Fault>,
    pub excuses: Vec<Excuse>,
    /// From when until when each partition lasted.
    pub splits: Vec<(Moment, Moment)>,
    /// The checker is not told of these.
    pub hiccups: Vec<Hiccup>,
}

impl Injected {
    /// Reads a log of faults that were injected from outside. Each line is a Unix time in seconds,
    /// or `FROM..UNTIL` for the loss of a majority, and then what was done.
    pub fn read(path: &Path, clock: &Clock) -> Result<Self> {
        let context = || format!("can't read the fault log {}", path.display());
        let text = fs::read_to_string(path).with_context(context)?;
        Self::parse(&text, |since_epoch| clock.at(UNIX_EPOCH + since_epoch)).with_context(context)
    }

    fn parse(text: &str, moment_at: impl Fn(Duration) -> Moment) -> Result<Self> {
        let mut injected = Self::default();
        let lines = (1..).zip(text.lines().map(str::trim));
        for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
            let moment = |word: &str| {
                let seconds = word.parse().ok().filter(|seconds| (0.0..1e11).contains(seconds));
                let since_epoch = seconds.map(Duration::from_secs_f64);
                since_epoch
                    .map(&moment_at)
                    .with_context(|| format!("line {number}: `{word}` is no Unix time"))
            };
            let (times, what) = line.split_once(' ').unwrap_or((line, "a fault"));
            let (from, until) = times.split_once("..").map_or((times, None), |(a, b)| (a, Some(b)));
            let from = moment(from)?;
            injected.faults.push(Fault { at: from, what: what.to_owned() });
            if let Some(until) = until {
                injected.excuses.push(Excuse {
                    from,
                    until: moment(until)?,
                    scope: Scope::Everything,
                });
            }
        }
        injected.faults.sort_by_key(|fault| fault.at);
        Ok(injected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_log_gives_faults_and_excuses_only_the_spans_that_it_names() {
        let parse = |text| Injected::parse(text, |time| Moment(0) + time);
        let injected = parse("# by hand\n20..22.5 blackout\n\n7.25 power loss on one\n").unwrap();
        assert_eq!(injected.faults.len(), 2);
        assert_eq!(
            injected.faults[0],
            Fault { at: Moment(7_250_000), what: "power loss on one".into() }
        );
        let (from, until) = (Moment(20_000_000), Moment(22_500_000));
        assert_eq!(injected.excuses, [Excuse { from, until, scope: Scope::Everything }]);
        assert_eq!(parse("1 a\nnoon b").unwrap_err().to_string(), "line 2: `noon` is no Unix time");
    }
}
