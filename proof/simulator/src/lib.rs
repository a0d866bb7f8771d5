//! The whole cluster and its clients in virtual time, under faults, from one seed.
//!
//! A seed draws a [`Scenario`]: a small world, what its clients do, and what goes wrong. Running it
//! plays the real servers' and clients' logic over a made-up network, disks and clocks. At the end
//! everything is healed, the cluster must settle, and the checker holds the history to every promise.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod dice;
pub mod known_failures;
mod recipe;
mod scenario;
mod simulation;

#[cfg(test)]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::RangeInclusive,
    panic::{AssertUnwindSafe, catch_unwind},
};

use meridian_checker::{History, Promise, Report};
pub use meridian_workloads::Links;
use meridian_world::{Moment, Object, ObjectId};

pub use crate::recipe::Recipe;
pub use crate::scenario::{
    Bug, FIRST_SEED_WITH_BUSY_DOCKS, FIRST_SEED_WITH_CROWDS, FIRST_SEED_WITH_DOCKS,
    FIRST_SEED_WITH_FEATURES, FIRST_SEED_WITH_FORCED_RECOVERY, FIRST_SEED_WITH_GROUPS,
    FIRST_SEED_WITH_LARGE_FEEDS, FIRST_SEED_WITH_REVOCATION, FIRST_SEED_WITH_SWARMS, Scenario,
    Weather,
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
    /// How a player could tell a world with hidden objects from the same world without them.
    pub giveaway: Option<String>,
    /// Which rare paths were taken.
    pub coverage: Coverage,
    /// A hash of every packet and message, and of when it came.
    pub digest: u64,
}

impl Scenario {
    /// Plays the scenario to its end. The same scenario always gives the same verdict.
    pub fn run(&self) -> Verdict {
        let mut verdict = catch_unwind(AssertUnwindSafe(|| {
            let mut verdict = Simulation::new(self).run();
            self.secrecy.into_iter().for_each(|seed| {
                simulation::secrecy::compare(
                    (seed, Secrets { private: self.has_economy, pins: self.has_instances }),
                    self.bug,
                    &mut verdict,
                )
            });
            verdict
        }))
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
        let unjudged = verdict.report.as_ref().map_or(0, |report| report.unjudged_leaves);
        verdict.coverage.insert("leaves that the checker could not judge", unjudged);
        verdict
    }
}

/// What a test of secrecy hides besides its hidden objects.
#[derive(Clone, Copy, Debug, Default)]
pub struct Secrets {
    /// Private properties.
    pub private: bool,
    /// A pinned player, and all that it creates.
    pub pins: bool,
}

/// Runs only the test of secrecy that `simulate SEED --hostile` has, and says how it failed if it did.
pub fn giveaway(seed: u64, secrets: Secrets, bug: Option<Bug>) -> Option<String> {
    let mut verdict = Verdict::default();
    simulation::secrecy::compare((seed, secrets), bug, &mut verdict);
    verdict.giveaway.or(verdict.complaints.pop()).map(|it| format!("seed {seed}: {it}"))
}

/// What kind of thing went wrong in a run, from the least grave to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// A promise that holds only in normal operation was broken.
    MissedDeadline,
    /// An event that was owed never came.
    LostEvent,
    /// A panic, a cluster that never came to rest, or something else that the checker can't see.
    Complaint,
    /// A refusal stated something that was never so.
    FalseRefusal,
    /// A player was told of something hidden.
    ToldSecret,
    /// A player caused what it had no right to.
    ExceededRight,
    /// A promise that holds whatever fails was broken.
    WrongAnswer,
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::MissedDeadline => "only missed a deadline",
            Self::LostEvent => "lost an event",
            Self::Complaint => "panicked, hung or read an old state",
            Self::FalseRefusal => "gave a false refusal",
            Self::ToldSecret => "told something hidden",
            Self::ExceededRight => "exceeded a right",
            Self::WrongAnswer => "broke a promise that holds whatever fails",
        })
    }
}

impl Verdict {
    /// Each kind of thing that went wrong. A missed deadline counts only if nothing else does.
    pub fn harms(&self) -> BTreeSet<Harm> {
        let mut harms = BTreeSet::new();
        if let Some(report) = &self.report {
            harms.extend(report.broken().filter_map(|promise| match promise {
                Promise::Late | Promise::Leaked | Promise::Stale | Promise::Refused => None,
                Promise::Exceeded => Some(Harm::ExceededRight),
                Promise::Revealed => Some(Harm::ToldSecret),
                _ => Some(Harm::WrongAnswer),
            }));
            harms.extend((report.false_refusals > 0).then_some(Harm::FalseRefusal));
            harms.extend((report.lost_events > 0).then_some(Harm::LostEvent));
        }
        harms.extend(self.giveaway.as_ref().map(|_| Harm::ToldSecret));
        harms.extend((!self.complaints.is_empty()).then_some(Harm::Complaint));
        if harms.is_empty() && !self.is_clean() {
            harms.insert(Harm::MissedDeadline);
        }
        harms
    }

    /// Whether nothing at all went wrong.
    pub fn is_clean(&self) -> bool {
        self.failures().is_empty()
    }

    /// What went wrong, in a word or a line each.
    pub fn failures(&self) -> Vec<&str> {
        let broken = self.report.iter().flat_map(Report::broken).map(<&str>::from);
        let has_long_pause =
            self.report.as_ref().is_some_and(|it| it.overload.complaint().is_some());
        let broken = broken.chain(has_long_pause.then_some("near_pause"));
        let is_false = self.report.as_ref().is_some_and(|it| it.false_refusals > 0);
        let broken = broken.chain(is_false.then_some("false_refusal"));
        let has_lost_event = self.report.as_ref().is_some_and(|it| it.lost_events > 0);
        let broken = broken.chain(has_lost_event.then_some("lost_event"));
        let broken = broken.chain(self.giveaway.as_ref().map(|_| "giveaway"));
        broken.chain(self.complaints.iter().map(String::as_str)).collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.iter().try_for_each(|report| report.fmt(f))?;
        let long_pause = self.report.as_ref().and_then(|report| report.overload.complaint());
        self.complaints
            .iter()
            .chain(&long_pause)
            .chain(&self.giveaway)
            .try_for_each(|complaint| writeln!(f, "FAILED: {complaint}"))
    }
}
