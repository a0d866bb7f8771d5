//! The verdict on a history.

use std::{collections::BTreeMap, fmt};

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::{Miss, MissedShare, OverloadReport, Timelines};

/// A promise that can be broken. The first ten hold whatever fails; the rest in normal operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&str")]
pub enum Promise {
    /// Nothing that was acknowledged or shown is rolled back.
    Lost,
    /// One region owns an object, and accepts each of its versions once.
    TwoOwners,
    /// A change takes effect at most once, and in the order written.
    Replayed,
    /// A client never gets an older version after a newer one, nor an update to the one it holds.
    Order,
    /// Enter, then updates, then leave.
    Stream,
    /// Every state sent is an accepted one, and visible from where the frame says the viewer is.
    WrongState,
    /// An object leaves a set only because it was deleted or is out of sight.
    Flicker,
    /// In the end every set is the rule applied to the stored world.
    Diverged,
    /// No player causes what it has no right to.
    Exceeded,
    /// No player is told of an object on a layer that it may not see.
    Revealed,
    /// What has been visible for 250 ms is in the set.
    Late,
    /// What has been invisible for 250 ms is not.
    Leaked,
    /// What is in the set is fresh.
    Stale,
    /// No legal change or login is refused or left unanswered.
    Refused,
}

impl Promise {
    /// Every promise.
    pub const ALL: [Self; 14] = {
        use Promise::*;
        [
            Lost, TwoOwners, Replayed, Order, Stream, WrongState, Flicker, Diverged, Exceeded,
            Revealed, Late, Leaked, Stale, Refused,
        ]
    };
}

/// A promise's key in reports.
impl From<Promise> for &str {
    fn from(promise: Promise) -> Self {
        match promise {
            Promise::Lost => "lost",
            Promise::TwoOwners => "two_owners",
            Promise::Replayed => "replayed",
            Promise::Order => "order",
            Promise::Stream => "stream",
            Promise::WrongState => "wrong_state",
            Promise::Flicker => "flicker",
            Promise::Diverged => "diverged",
            Promise::Exceeded => "exceeded",
            Promise::Revealed => "revealed",
            Promise::Late => "late",
            Promise::Leaked => "leaked",
            Promise::Stale => "stale",
            Promise::Refused => "refused",
        }
    }
}

/// A spread of times, in milliseconds. All are 0 if there were no samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the names are the percentiles")]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub samples: u64,
}

impl Percentiles {
    /// The spread of a histogram of times, which counts `units_per_ms` to a millisecond.
    pub fn of(histogram: &Histogram<u64>, units_per_ms: f64) -> Self {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
            .map(|quantile| histogram.value_at_quantile(quantile) as f64 / units_per_ms);
        Self { p50, p99, p999, max, samples: histogram.len() }
    }
}

/// What the checker found. The spreads of time are those of normal operation after the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// How often each promise was broken.
    pub violations: BTreeMap<Promise, u64>,
    /// The first few violations of each broken promise, in words.
    pub examples: BTreeMap<Promise, Vec<String>>,
    /// How many violations of each broken promise began in each second of the run's clock.
    pub violations_by_second: BTreeMap<Promise, BTreeMap<i64, u64>>,
    /// Short misses that are misses only if changes are paired by their scheduled times.
    pub grazing_misses: u64,
    /// Those violations of `late` and `leaked` that come only of a writer being over 120 ms away.
    pub skewed_misses: u64,
    /// The missed deadlines, out of all that were checked.
    pub missed_share: MissedShare,
    /// From a lasting change in a pair's visibility until the set agrees.
    pub sight_lag_ms: Percentiles,
    /// The same, for the witnesses that were never crowded.
    pub uncrowded_sight_lag_ms: Percentiles,
    /// From a witness's move of over 100 m until the last of its set agrees.
    pub teleport_lag_ms: Percentiles,
    /// From a witness's login until its set is full.
    pub login_ms: Percentiles,
    /// From a change to an object in a set until the set has that version or a newer one.
    pub state_age_ms: Percentiles,
    /// From a change's scheduled time until its acknowledgement is read.
    pub ack_ms: Percentiles,
    /// From an event's scheduled time until a witness that is owed it has it.
    pub event_lag_ms: Percentiles,
    /// The events that witnesses were sent.
    pub events_checked: u64,
    /// Those that witnesses were told had been dropped.
    pub events_dropped: u64,
    /// The longest time from a fault until every set was exact and every writer answered again.
    pub longest_pause_ms: f64,
    /// Who waited that long, and when.
    pub longest_pause: Option<String>,
    /// For each fault, the time until the first half second in which nothing was overdue.
    pub fault_trouble_ms: Vec<f64>,
    /// How it fared during deliberate overload, and after.
    #[serde(flatten)]
    pub overload: OverloadReport,
    /// Logins whose frames were checked.
    pub witnesses: u64,
    /// Those of them that were ever crowded.
    pub crowded_witnesses: u64,
    /// Submissions.
    pub changes_checked: u64,
    /// Enters, updates and leaves.
    pub sightings_checked: u64,
    /// Changes that were scheduled after the warm-up, and accepted.
    pub timed_changes: u64,
    /// Those of them that took an object from one region to another.
    pub timed_handoffs: u64,
    /// Objects with so many unanswered changes that their later states could not be worked out.
    pub untraced_objects: u64,
    /// Leaves that may have been caused by an untraced object, or by a pose that nobody reported.
    pub unjudged_leaves: u64,
    /// The violations of `refused` that are false answers, which no fault would excuse.
    pub false_refusals: u64,
    /// The violations of `late` that are events which were owed, never came, and were not counted as dropped.
    pub lost_events: u64,
    /// The lags again, over time.
    #[serde(skip)]
    pub timelines: Timelines,
    /// The worst few missed deadlines of each second.
    #[serde(skip)]
    pub worst_misses: Vec<Miss>,
    /// Where and when all of them were.
    #[serde(skip)]
    pub miss_counts: crate::misses::MissCounts,
}

impl Report {
    /// Whether every promise was kept.
    pub fn is_clean(&self) -> bool {
        self.broken().next().is_none()
    }

    /// The promises that were not.
    pub fn broken(&self) -> impl Iterator<Item = Promise> {
        self.violations.iter().filter(|(_, count)| **count > 0).map(|(promise, _)| *promise)
    }

    fn write_violations(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, examples) in &self.examples {
            writeln!(
                f,
                "\nBROKEN: {}, {} times",
                <&str>::from(*promise),
                self.violations[promise]
            )?;
            let seconds = Vec::from_iter(&self.violations_by_second[promise]);
            for bout in seconds.chunk_by(|one, next| one.0 + 1 == *next.0) {
                let count: u64 = bout.iter().map(|(_, count)| *count).sum();
                let (from_s, until_s) = (bout[0].0, bout[bout.len() - 1].0 + 1);
                writeln!(f, "  {count} began from {from_s} s to {until_s} s")?;
            }
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Checked {} changes, and {} sightings by {} witnesses ({} of them crowded).\n",
            self.changes_checked, self.sightings_checked, self.witnesses, self.crowded_witnesses
        )?;
        writeln!(f, "  milliseconds       p50      p99    p99.9      max      samples")?;
        for (name, Percentiles { p50, p99, p999, max, samples }) in [
            ("sight lag", self.sight_lag_ms),
            ("teleport lag", self.teleport_lag_ms),
            ("login", self.login_ms),
            ("state age", self.state_age_ms),
            ("ack", self.ack_ms),
            ("event lag", self.event_lag_ms),
        ] {
            if samples > 0 {
                writeln!(f, "  {name:13} {p50:8.1} {p99:8.1} {p999:8.1} {max:8.1} {samples:12}")?;
            }
        }
        writeln!(f, "\nGrazing misses: {}", self.grazing_misses)?;
        if self.missed_share != MissedShare::default() {
            let MissedShare { visibility, states } = self.missed_share;
            writeln!(
                f,
                "Missed: {visibility:.1e} of enters and leaves, and {states:.1e} of states. Skewed misses: {}",
                self.skewed_misses
            )?;
        }
        if self.events_checked > 0 {
            writeln!(f, "Events: {} sent, {} dropped", self.events_checked, self.events_dropped)?;
        }
        if let Some(pause) = &self.longest_pause {
            writeln!(f, "Longest pause after a fault: {:.0} ms ({pause})", self.longest_pause_ms)?;
            let each = Vec::from_iter(self.fault_trouble_ms.iter().map(|ms| format!("{ms:.0}")));
            writeln!(f, "Each fault's own trouble: {} ms", each.join(", "))?;
        }
        let OverloadReport { recovery_ms, nearest_pause_ms, nearest_age_ms, .. } = self.overload;
        if let Some(pause) = &self.overload.nearest_pause {
            writeln!(
                f,
                "During overload, near objects were up to {nearest_age_ms:.0} ms behind, and paused \
                 for up to {nearest_pause_ms:.0} ms ({pause})"
            )?;
        }
        if let Some(miss) = &self.overload.last_miss {
            writeln!(f, "Recovery from overload: {recovery_ms:.0} ms ({miss})")?;
        }
        if self.untraced_objects > 0 {
            writeln!(
                f,
                "Objects with too many unanswered changes to trace: {}",
                self.untraced_objects
            )?;
        }
        if self.unjudged_leaves > 0 {
            writeln!(f, "Leaves whose cause the history can't tell: {}", self.unjudged_leaves)?;
        }
        self.write_violations(f)?;
        if self.is_clean() {
            writeln!(f, "No promise was broken.")?;
        }
        Ok(())
    }
}
