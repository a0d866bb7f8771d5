//! What faults and overload cost a local cluster, compared with the time just before them.

use std::{fmt, ops::Range};

use meridian_checker::{Run, Scope};
use meridian_world::Moment;
use serde::Serialize;

use crate::{metrics::MetricsLog, short, usage_log::UsageLog};

/// proof/bots/README.md defines each figure.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct FaultCosts {
    pub usual: Throughput,
    pub overloaded: Option<Throughput>,
    pub usual_rss_mb: f64,
    pub peak_rss_mb: f64,
    pub usual_largest_mirror: u64,
    pub peak_largest_mirror: u64,
    pub views_displaced: u64,
    pub regions_moved: u64,
}

/// The work that the servers did in some part of a run.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Throughput {
    /// The CPU that they used.
    pub cores: f64,
    /// The changes that they acknowledged in a second, for each of those cores.
    pub changes_per_core_s: f64,
}

impl Throughput {
    fn during(span: &Range<Moment>, usage: &UsageLog) -> Self {
        let cores = usage.cores(span, |_| true);
        Self { cores, changes_per_core_s: usage.changes_per_s(span) / cores.max(0.001) }
    }
}

impl FaultCosts {
    /// The costs from the run's first fault or overload until its load ended.
    pub(crate) fn new(
        run: &Run,
        load_end: Moment,
        usage: &UsageLog,
        metrics: &MetricsLog,
    ) -> Option<Self> {
        let overload = run.excuses.iter().find(|excuse| excuse.scope == Scope::Overload);
        let starts = run.faults.iter().map(|fault| fault.at).chain(overload.map(|it| it.from));
        let first = starts.min()?;
        let (before, after) = (UsageLog::just_before(first), first..load_end);
        let (usual, since) = (metrics.summary(&before)?, metrics.summary(&after)?);
        Some(Self {
            usual: Throughput::during(&before, usage),
            overloaded: overload.map(|it| Throughput::during(&(it.from..it.until), usage)),
            usual_rss_mb: usage.peak_rss_bytes(&before) as f64 / 1e6,
            peak_rss_mb: usage.peak_rss_bytes(&after) as f64 / 1e6,
            usual_largest_mirror: usual.mirrors.max,
            peak_largest_mirror: since.mirrors.max,
            views_displaced: since.views_displaced,
            regions_moved: since.regions_moved,
        })
    }
}

impl fmt::Display for FaultCosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(overloaded) = self.overloaded {
            writeln!(
                f,
                "  overload {:.2} cores (usually {:.2}); {} changes a second for each (usually {})",
                overloaded.cores,
                self.usual.cores,
                short(overloaded.changes_per_core_s),
                short(self.usual.changes_per_core_s),
            )?;
        }
        writeln!(
            f,
            "  peaks    {:.0} MB (usually {:.0}); a mirror of {} objects (usually {})",
            self.peak_rss_mb,
            self.usual_rss_mb,
            self.peak_largest_mirror,
            self.usual_largest_mirror,
        )?;
        writeln!(
            f,
            "  moved    {} views whose avatars had not, and {} regions",
            self.views_displaced, self.regions_moved
        )
    }
}
