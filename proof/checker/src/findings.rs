//! What the checks gather as they go. Each thread has its own, and they add up.

use std::collections::{BTreeMap, BTreeSet};

use hdrhistogram::Histogram;
use meridian_world::ObjectId;

use crate::{
    Miss, MissedShare, Percentiles, Promise, Report, Run, Timelines,
    misses::{MissCounts, WorstMisses},
    normal::Pause,
    overload::Worst,
    spans::{MS, NEVER, SECOND, Time, seconds, time},
    troubles::Troubles,
};

/// For each promise, the earliest violations are described. Later ones tend to be their echoes.
const EXAMPLES: usize = 5;

#[derive(Default)]
pub(crate) struct Findings {
    violations: BTreeMap<Promise, Violations>,
    /// The id, version and fingerprint of each sighting of a version whose state is in doubt.
    pub doubtful_sightings: BTreeSet<(ObjectId, u64, u32)>,
    pub grazing_misses: u64,
    pub skewed_misses: u64,
    /// The deadlines that were checked in normal operation, for enters and leaves and for states.
    pub visibility_deadlines: u64,
    pub state_deadlines: u64,
    worst_misses: WorstMisses,
    miss_counts: MissCounts,
    troubles: Troubles,
    pub sight_lag: Lags,
    pub uncrowded_sight_lag: Lags,
    pub teleport_lag: Lags,
    pub login: Lags,
    pub state_age: Lags,
    pub ack: Lags,
    pub event_lag: Lags,
    pub events_heard: u64,
    pub events_dropped: u64,
    pub timelines: Timelines,
    longest_pause: Option<Pause>,
    pub overload: Worst,
    pub witnesses: u64,
    pub crowded_witnesses: u64,
    pub changes: u64,
    pub sightings: u64,
    pub timed_changes: u64,
    pub timed_handoffs: u64,
    pub untraced_objects: u64,
    pub unjudged_leaves: u64,
    pub false_refusals: u64,
    pub lost_events: u64,
}

#[derive(Default)]
struct Violations {
    count: u64,
    examples: Vec<(Time, String)>,
    by_second: BTreeMap<i64, u64>,
}

impl Violations {
    fn offer(&mut self, at: Time, describe: impl FnOnce() -> String) {
        let rank = self.examples.partition_point(|(earlier, _)| *earlier <= at);
        if rank < EXAMPLES {
            self.examples.insert(rank, (at, describe()));
            self.examples.truncate(EXAMPLES);
        }
    }
}

impl Findings {
    /// Counts a violation. One with no time of its own is put at [`NEVER`].
    pub fn broke(&mut self, promise: Promise, at: Time, describe: impl FnOnce() -> String) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += 1;
        if at != NEVER {
            *violations.by_second.entry(at / SECOND).or_default() += 1;
        }
        violations.offer(at, describe);
    }

    /// Keeps what helps to explain a violation that has been counted.
    pub fn missed(&mut self, miss: Miss) {
        let key = (miss.viewer, miss.overdue_from.0 / SECOND as u64, miss.change.region);
        *self.miss_counts.entry(key).or_default() += 1;
        self.worst_misses.offer(miss);
    }

    pub fn paused(&mut self, pause: Option<Pause>) {
        self.longest_pause = self.longest_pause.max(pause);
        pause.into_iter().for_each(|pause| self.troubles.note(pause.trouble()));
    }

    pub fn merged(mut self, other: Self) -> Self {
        for (promise, theirs) in other.violations {
            let ours = self.violations.entry(promise).or_default();
            ours.count += theirs.count;
            for (second, count) in theirs.by_second {
                *ours.by_second.entry(second).or_default() += count;
            }
            theirs.examples.into_iter().for_each(|(at, text)| ours.offer(at, || text));
        }
        self.doubtful_sightings.extend(other.doubtful_sightings);
        self.grazing_misses += other.grazing_misses;
        self.skewed_misses += other.skewed_misses;
        self.visibility_deadlines += other.visibility_deadlines;
        self.state_deadlines += other.state_deadlines;
        other.worst_misses.into_misses().for_each(|miss| self.worst_misses.offer(miss));
        for (key, count) in other.miss_counts {
            *self.miss_counts.entry(key).or_default() += count;
        }
        self.troubles.add(other.troubles);
        self.sight_lag.add(other.sight_lag);
        self.uncrowded_sight_lag.add(other.uncrowded_sight_lag);
        self.teleport_lag.add(other.teleport_lag);
        self.login.add(other.login);
        self.state_age.add(other.state_age);
        self.ack.add(other.ack);
        self.event_lag.add(other.event_lag);
        self.events_heard += other.events_heard;
        self.events_dropped += other.events_dropped;
        self.timelines.add(other.timelines);
        self.paused(other.longest_pause);
        self.overload.add(other.overload);
        self.witnesses += other.witnesses;
        self.crowded_witnesses += other.crowded_witnesses;
        self.changes += other.changes;
        self.sightings += other.sightings;
        self.timed_changes += other.timed_changes;
        self.timed_handoffs += other.timed_handoffs;
        self.untraced_objects += other.untraced_objects;
        self.unjudged_leaves += other.unjudged_leaves;
        self.false_refusals += other.false_refusals;
        self.lost_events += other.lost_events;
        self
    }

    pub fn into_report(mut self, run: &Run) -> Report {
        let sightings = std::mem::take(&mut self.doubtful_sightings);
        for (&(id, version, _), next) in sightings.iter().zip(sightings.iter().skip(1)) {
            if (id, version) == (next.0, next.1) {
                let describe = || format!("version {version} of {id} was sent with two contents");
                self.broke(Promise::TwoOwners, NEVER, describe);
            }
        }
        let count = |promise| self.violations.get(&promise).map_or(0, |found| found.count);
        let dated = |(at, text): &(Time, String)| match *at {
            NEVER => format!("at the end: {text}"),
            at => format!("at {}: {text}", seconds(at)),
        };
        let share = |misses: u64, deadlines: u64| misses as f64 / deadlines.max(1) as f64;
        let trouble_ms = |at: Time| {
            let later = run.faults.iter().map(|it| time(it.at)).filter(|next| *next > at);
            self.troubles.length(at, later.min().unwrap_or(NEVER)) as f64 / MS as f64
        };
        Report {
            violations: Promise::ALL.into_iter().map(|promise| (promise, count(promise))).collect(),
            examples: (self.violations.iter())
                .map(|(promise, found)| (*promise, found.examples.iter().map(dated).collect()))
                .collect(),
            violations_by_second: (self.violations.iter())
                .map(|(promise, found)| (*promise, found.by_second.clone()))
                .collect(),
            grazing_misses: self.grazing_misses,
            skewed_misses: self.skewed_misses,
            missed_share: MissedShare {
                visibility: share(
                    count(Promise::Late) + count(Promise::Leaked),
                    self.visibility_deadlines,
                ),
                states: share(count(Promise::Stale), self.state_deadlines),
            },
            fault_trouble_ms: run.faults.iter().map(|fault| trouble_ms(time(fault.at))).collect(),
            sight_lag_ms: self.sight_lag.percentiles(),
            uncrowded_sight_lag_ms: self.uncrowded_sight_lag.percentiles(),
            teleport_lag_ms: self.teleport_lag.percentiles(),
            login_ms: self.login.percentiles(),
            state_age_ms: self.state_age.percentiles(),
            ack_ms: self.ack.percentiles(),
            event_lag_ms: self.event_lag.percentiles(),
            events_checked: self.events_heard,
            events_dropped: self.events_dropped,
            longest_pause_ms: self.longest_pause.map_or(0.0, Pause::length_ms),
            longest_pause: self.longest_pause.map(|pause| pause.to_string()),
            overload: self.overload.into_report(),
            witnesses: self.witnesses,
            crowded_witnesses: self.crowded_witnesses,
            changes_checked: self.changes,
            sightings_checked: self.sightings,
            timed_changes: self.timed_changes,
            timed_handoffs: self.timed_handoffs,
            untraced_objects: self.untraced_objects,
            unjudged_leaves: self.unjudged_leaves,
            false_refusals: self.false_refusals,
            lost_events: self.lost_events,
            timelines: self.timelines,
            miss_counts: self.miss_counts,
            worst_misses: self.worst_misses.into_misses().collect(),
        }
    }
}

/// Lengths of time, rounded up to tenths of a millisecond and kept to three digits.
#[derive(Clone, Default)]
pub(crate) struct Lags(Option<Histogram<u64>>);

impl Lags {
    const UNIT: Time = MS / 10;

    #[inline]
    pub fn record(&mut self, lag: Time) {
        let units = (lag.max(0) as u64).div_ceil(Self::UNIT as u64);
        let histogram =
            self.0.get_or_insert_with(|| Histogram::new(3).expect("3 digits are legal"));
        histogram.record(units).expect("the histogram grows to fit");
    }

    pub fn add(&mut self, other: Self) {
        match (&mut self.0, other.0) {
            (Some(ours), Some(theirs)) => ours.add(theirs).expect("the histogram grows to fit"),
            (None, theirs) => self.0 = theirs,
            (Some(_), None) => {}
        }
    }

    fn percentiles(&self) -> Percentiles {
        let Some(histogram) = &self.0 else { return Percentiles::default() };
        Percentiles::of(histogram, (MS / Self::UNIT) as f64)
    }
}
