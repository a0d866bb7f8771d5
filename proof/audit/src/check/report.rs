//! What the check found.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::{Scope, leaps::Leaps};
use crate::record::{Fault, MS, Record, SECOND};

const EXCUSED_US: u64 = 5 * SECOND;
/// Until then news is only late, as it is in any failover.
const NEWS_LOST_US: u64 = 2500 * MS;
const EXAMPLES: usize = 6;

/// The promises, as `proof/audit/README.md` explains them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Promise {
    Lost,
    TwoOwners,
    Replayed,
    Order,
    Stream,
    WrongState,
    Flicker,
    Diverged,
    WrongAnswer,
    StaleRead,
    WrongClose,
    Unrecovered,
    Protocol,
    FalseWatch,
    Hidden,
    Orphan,
    WrongEvent,
    Exceeded,
    WrongTalk,
    Late,
    Leaked,
    Stale,
    Refused,
    Silent,
    Lingered,
    Disconnected,
    MissedEvent,
}

use Promise::*;

const ALWAYS: [Promise; 19] = [
    Lost,
    TwoOwners,
    Replayed,
    Order,
    Stream,
    WrongState,
    Flicker,
    Diverged,
    WrongAnswer,
    StaleRead,
    WrongClose,
    Unrecovered,
    Protocol,
    FalseWatch,
    Hidden,
    Orphan,
    WrongEvent,
    Exceeded,
    WrongTalk,
];
const NORMALLY: [Promise; 8] =
    [Late, Leaked, Stale, MissedEvent, Refused, Silent, Lingered, Disconnected];

#[derive(Default)]
struct Violations {
    count: u64,
    /// The first in each second of the run, and how many there were in that second.
    by_second: BTreeMap<u64, (u64, String, u64)>,
}

#[derive(Default)]
struct Findings {
    violations: BTreeMap<Promise, Violations>,
    /// For each fault, the last moment at which it excused something, and what.
    last_excused: BTreeMap<usize, (u64, String)>,
    tallies: BTreeMap<&'static str, u64>,
}

/// The result for each promise.
pub struct Report {
    pub(super) leaps: Leaps,
    scope: Scope,
    started_us: u64,
    faults: Vec<Fault>,
    late_ticks_percent: f64,
    findings: Mutex<Findings>,
}

impl Report {
    pub(super) fn new(record: &Record, scope: Scope) -> Self {
        let ticks: u64 = record.sessions.iter().map(|log| log.ticks).sum();
        let late_ticks: u64 = record.sessions.iter().map(|log| log.late_ticks).sum();
        Self {
            leaps: Leaps::new(&record.faults),
            scope,
            started_us: record.started_us,
            faults: record.faults.clone(),
            late_ticks_percent: 100.0 * late_ticks as f64 / ticks.max(1) as f64,
            findings: Mutex::default(),
        }
    }

    /// Notes that a promise didn't hold at some moment. A fault may excuse that.
    pub(super) fn broken(&self, promise: Promise, at_us: u64, evidence: impl FnOnce() -> String) {
        let mut findings = self.findings();
        if NORMALLY.contains(&promise) {
            if self.scope.safety_only {
                return;
            }
            let excuses =
                |it: &Fault| !it.is_drain && (it.start_us..it.end_us + EXCUSED_US).contains(&at_us);
            if let Some(fault) = self.faults.iter().rposition(excuses) {
                let last = findings.last_excused.entry(fault).or_default();
                if at_us > last.0 {
                    *last = (at_us, format!("{promise:?}, {}", evidence()));
                }
                return;
            }
        }
        self.note(&mut findings, promise, at_us, evidence);
    }

    /// Notes that a client needed a new connection. Only a fault of that same server excuses it.
    ///
    /// A fault's record doesn't say how long its server stayed away, so that is taken to be until
    /// the next fault.
    pub(super) fn disconnected(&self, url: &str, at_us: u64, evidence: impl FnOnce() -> String) {
        let begun = &self.faults[..self.faults.partition_point(|it| it.start_us <= at_us)];
        let is_excused = begun.iter().rev().enumerate().any(|(age, fault)| {
            let is_recent = at_us < fault.end_us + EXCUSED_US;
            if fault.victims.is_empty() {
                is_recent
            } else {
                fault.victims.iter().any(|it| it == url) && (is_recent || age == 0)
            }
        });
        if !is_excused && !self.scope.safety_only {
            self.note(&mut self.findings(), Disconnected, at_us, evidence);
        }
    }

    fn note(
        &self,
        findings: &mut Findings,
        promise: Promise,
        at_us: u64,
        evidence: impl FnOnce() -> String,
    ) {
        let violations = findings.violations.entry(promise).or_default();
        violations.count += 1;
        let second = at_us.saturating_sub(self.started_us) / SECOND;
        violations.by_second.entry(second).or_insert_with(|| (at_us, evidence(), 0)).2 += 1;
    }

    /// Whether a region may have been stopped for a while. The failure of a single machine stops none.
    pub(super) fn may_have_a_stop(&self, at_us: u64) -> bool {
        let mut wide =
            self.faults.iter().filter(|it| it.start_us < it.end_us && it.victims.is_empty());
        wide.any(|it| (it.start_us + NEWS_LOST_US..it.end_us + EXCUSED_US).contains(&at_us))
    }

    /// Whether one failure, or the recovery from it, has lasted all this while, and may have kept news from a client.
    /// A region outlives one machine, so that does only if the client `has_used` it.
    pub(super) fn has_a_failure_throughout(
        &self,
        [from_us, until_us]: [u64; 2],
        has_used: impl Fn(&String) -> bool,
    ) -> bool {
        let concerns_it = |it: &Fault| it.victims.is_empty() || it.victims.iter().any(&has_used);
        let mut faults = self.faults.iter().filter(|it| !it.is_drain && concerns_it(it));
        faults.any(|it| it.start_us <= from_us && until_us < it.end_us + EXCUSED_US)
    }

    pub(super) fn is_undisturbed(&self, from_us: u64, until_us: u64) -> bool {
        let mut faults = self.faults.iter().filter(|it| !it.is_drain);
        faults.all(|it| until_us < it.start_us || it.end_us + EXCUSED_US < from_us)
    }

    /// Counts what was checked, so that a run which tested nothing can be told from a clean one.
    pub(super) fn tally(&self, what: &'static str, count: usize) {
        if count > 0 {
            *self.findings().tallies.entry(what).or_default() += count as u64;
        }
    }

    /// How many of something were checked, by its name in the printed report.
    pub fn count_of(&self, what: &str) -> u64 {
        self.findings().tallies.get(what).copied().unwrap_or(0)
    }

    /// Whether every promise in scope was kept, in a run fit to tell.
    pub fn has_passed(&self) -> bool {
        self.broken_promises().is_empty() && (self.scope.safety_only || self.is_punctual())
    }

    /// The first violation of each promise in each second, one to a line.
    pub fn evidence(&self) -> String {
        let findings = self.findings();
        let lines = findings.violations.iter().flat_map(|(promise, violations)| {
            violations.by_second.values().map(move |(at_us, evidence, count)| {
                format!("{promise:?} {:.3} s, 1 of {count}: {evidence}\n", self.seconds(*at_us))
            })
        });
        lines.collect()
    }

    pub(super) fn broken_promises(&self) -> Vec<Promise> {
        self.findings().violations.keys().copied().collect()
    }

    fn is_punctual(&self) -> bool {
        self.late_ticks_percent <= 1.0
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn seconds(&self, at_us: u64) -> f64 {
        at_us.saturating_sub(self.started_us) as f64 / 1e6
    }

    fn write_promise(&self, out: &mut fmt::Formatter, promise: Promise) -> fmt::Result {
        let name = format!("{promise:?}");
        let findings = self.findings();
        let Some(Violations { count, by_second }) = findings.violations.get(&promise) else {
            return writeln!(out, "  {name:12} kept");
        };
        let seconds: Vec<_> =
            by_second.iter().map(|(s, it)| format!("{s}s×{}", it.2)).take(30).collect();
        writeln!(out, "  {name:12} BROKEN {count} times: {}", seconds.join(" "))?;
        for (at_us, evidence, _) in by_second.values().step_by(by_second.len().div_ceil(EXAMPLES)) {
            writeln!(out, "    {:8.3} s  {evidence:.400}", self.seconds(*at_us))?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let tallies: Vec<_> =
            self.findings().tallies.iter().map(|(what, n)| format!("{n} {what}")).collect();
        writeln!(out, "Checked {}.", tallies.join(", "))?;
        writeln!(out, "Faults, in seconds from {:.3}:", self.started_us as f64 / 1e6)?;
        for (index, Fault { start_us, end_us, what, .. }) in self.faults.iter().enumerate() {
            write!(
                out,
                "  {:8.3} to {:8.3}  {what}",
                self.seconds(*start_us),
                self.seconds(*end_us)
            )?;
            if let Some((last_us, evidence)) = self.findings().last_excused.get(&index) {
                let after_ms = last_us.saturating_sub(*end_us) / MS;
                write!(out, ": last excuse {after_ms} ms after ({evidence:.160})")?;
            }
            writeln!(out)?;
        }
        writeln!(out, "Whatever fails:")?;
        ALWAYS.into_iter().try_for_each(|promise| self.write_promise(out, promise))?;
        if !self.scope.safety_only {
            writeln!(out, "In normal operation:")?;
            NORMALLY.into_iter().try_for_each(|promise| self.write_promise(out, promise))?;
            let verdict = if self.is_punctual() { "" } else { " So those eight say NOTHING." };
            let percent = self.late_ticks_percent;
            writeln!(
                out,
                "The audit itself was over 20 ms late for {percent:.2}% of its ticks.{verdict}"
            )?;
        }
        write!(out, "{}", if self.has_passed() { "PASSED" } else { "FAILED" })
    }
}
