//! What a local cluster used and did through a run, so that one part can be compared with another.

use std::{ops::Range, time::Duration};

use meridian_world::{HashMap, Moment};

use crate::{meter::Sample, slowdown};

/// What a cluster usually uses is its mean over this long before something is done to it.
const USUAL_SPAN: Duration = Duration::from_secs(4);

struct Entry {
    at: Moment,
    /// All that each server has used since the log began.
    cpu_ticks: Vec<u64>,
    rss_bytes: u64,
    accepted_changes: u64,
}

/// A reading for each turn of the conductor. The directory is left out, since no fault slows it.
#[derive(Default)]
pub struct UsageLog {
    entries: Vec<Entry>,
    last_ticks: HashMap<u32, u64>,
}

impl UsageLog {
    /// The time just before `now`, in which the usual figures are taken.
    pub fn just_before(now: Moment) -> Range<Moment> {
        Moment(now.0.saturating_sub(USUAL_SPAN.as_micros() as u64))..now
    }

    /// It is, unless the servers run on this machine.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// `servers` has each server's process, if it runs.
    pub fn record(&mut self, at: Moment, servers: &[Option<Sample>], accepted_changes: u64) {
        let mut cpu_ticks = self.entries.last().map(|it| it.cpu_ticks.clone()).unwrap_or_default();
        cpu_ticks.resize(servers.len(), 0);
        for (total, sample) in cpu_ticks.iter_mut().zip(servers) {
            let Some(sample) = sample else { continue };
            let before = self.last_ticks.insert(sample.pid, sample.cpu_ticks).unwrap_or(0);
            *total += sample.cpu_ticks.saturating_sub(before);
        }
        let rss_bytes = servers.iter().flatten().map(|sample| sample.rss_bytes).sum();
        self.entries.push(Entry { at, cpu_ticks, rss_bytes, accepted_changes });
    }

    /// The mean CPU use, in cores, of the servers whose numbers `is_counted` accepts.
    pub fn cores(&self, span: &Range<Moment>, is_counted: impl Fn(usize) -> bool) -> f64 {
        let ticks = |entry: &Entry| {
            let servers = entry.cpu_ticks.iter().enumerate();
            servers.filter(|(server, _)| is_counted(*server)).map(|(_, ticks)| ticks).sum()
        };
        self.rate(span, ticks) / procfs::ticks_per_second() as f64
    }

    /// How many of this machine's cores that use took. In slowed time it is fewer.
    pub fn real_cores(&self, span: &Range<Moment>, is_counted: impl Fn(usize) -> bool) -> f64 {
        self.cores(span, is_counted) / f64::from(slowdown())
    }

    /// The changes that were acknowledged, for each second.
    pub fn changes_per_s(&self, span: &Range<Moment>) -> f64 {
        self.rate(span, |entry| entry.accepted_changes)
    }

    /// The most memory that all the servers held at once.
    pub fn peak_rss_bytes(&self, span: &Range<Moment>) -> u64 {
        self.within(span).iter().map(|entry| entry.rss_bytes).max().unwrap_or(0)
    }

    fn rate(&self, span: &Range<Moment>, count: impl Fn(&Entry) -> u64) -> f64 {
        let [first, .., last] = self.within(span) else { return 0.0 };
        count(last).saturating_sub(count(first)) as f64 / (last.at - first.at).as_secs_f64()
    }

    fn within(&self, span: &Range<Moment>) -> &[Entry] {
        let [from, until] =
            [span.start, span.end].map(|at| self.entries.partition_point(|it| it.at < at));
        &self.entries[from..until.max(from)]
    }
}
