//! The whole cluster and its clients in virtual time, under faults, from one seed.
//!
//! A seed draws a [`Scenario`]: a small world, what its clients do, and what goes wrong. Running it
//! plays the real servers' and clients' logic over a made-up network, disks and clocks. At the end
//! everything is healed, the cluster must settle, and the checker holds the history to every promise.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod dice;
mod scenario;
mod simulation;

use std::{
    collections::BTreeMap,
    fmt,
    ops::RangeInclusive,
    panic::{AssertUnwindSafe, catch_unwind},
};

use meridian_checker::{History, Report};
pub use meridian_workloads::Links;
use meridian_world::{Moment, Object, ObjectId};

pub use crate::scenario::{
    Bug, FIRST_SEED_WITH_CROWDS, FIRST_SEED_WITH_FEATURES, FIRST_SEED_WITH_FORCED_RECOVERY,
    FIRST_SEED_WITH_GROUPS, FIRST_SEED_WITH_LARGE_FEEDS, Scenario, Weather,
};
use crate::simulation::Simulation;

/// How often each rare path was taken, by name.
pub type Coverage = BTreeMap<&'static str, u64>;

/// How one run went.
#[derive(Debug, Default)]
pub struct Verdict {
    /// What the clients sent and saw, unless the run was cut short.
    pub history: Option<History>,
    /// What the checker made of that.
    pub report: Option<Report>,
    /// If any recovery was forced: when the first and the last were, and all that the regions held at the end.
    pub recovered: Option<(RangeInclusive<Moment>, BTreeMap<ObjectId, Object>)>,
    /// What the checker can't see: a panic, a stale read, a cluster that never settled.
    pub complaints: Vec<String>,
    /// Which rare paths were taken.
    pub coverage: Coverage,
    /// A hash of every packet and message, and of when it came.
    pub digest: u64,
}

impl Scenario {
    /// Plays the scenario to its end. The same scenario always gives the same verdict.
    pub fn run(&self) -> Verdict {
        let mut verdict = catch_unwind(AssertUnwindSafe(|| Simulation::new(self).run()))
            .unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
                Verdict { complaints: vec![format!("panic: {text}")], ..Verdict::default() }
            });
        let check = |history| match &verdict.recovered {
            None => meridian_checker::check(history),
            Some((at, objects)) => meridian_checker::check_recovered(history, at, objects),
        };
        let report = verdict.history.as_ref().map(check).transpose();
        verdict.report = report.expect("the recorder keeps the format");
        if let (Some(_), Some(report)) = (&verdict.recovered, &verdict.report) {
            verdict.coverage.insert("recovered: changes accepted afterwards", report.timed_changes);
        }
        let long_pause = verdict.report.as_ref().and_then(|report| report.overload.complaint());
        verdict.complaints.extend(long_pause);
        let events = verdict.report.iter().flat_map(|report| {
            [
                ("events: heard", report.events_checked),
                ("events: owed", report.event_lag_ms.samples),
                ("events: dropped", report.events_dropped),
            ]
        });
        verdict.coverage.extend(events);
        let untraced = verdict.report.as_ref().map_or(0, |report| report.untraced_objects);
        verdict.coverage.insert("objects that the checker could not trace", untraced);
        verdict
    }
}

impl Verdict {
    /// Whether nothing at all went wrong.
    pub fn is_clean(&self) -> bool {
        self.failures().is_empty()
    }

    /// What went wrong, in a word or a line each.
    pub fn failures(&self) -> Vec<&str> {
        let broken = self.report.iter().flat_map(Report::broken).map(<&str>::from);
        broken.chain(self.complaints.iter().map(String::as_str)).collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.iter().try_for_each(|report| report.fmt(f))?;
        self.complaints.iter().try_for_each(|complaint| writeln!(f, "FAILED: {complaint}"))
    }
}
