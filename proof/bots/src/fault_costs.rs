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
    pub usual: Option<Throughput>,
    pub overloaded: Option<Throughput>,
    pub usual_rss_mb: Option<f64>,
    pub peak_rss_mb: Option<f64>,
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
        let usage = Some(usage).filter(|it| !it.is_empty());
        let rss_mb = |span| usage.map(|it| it.peak_rss_bytes(span) as f64 / 1e6);
        Some(Self {
            usual: usage.map(|usage| Throughput::during(&before, usage)),
            overloaded: overload
                .zip(usage)
                .map(|(it, usage)| Throughput::during(&(it.from..it.until), usage)),
            usual_rss_mb: rss_mb(&before),
            peak_rss_mb: rss_mb(&after),
            usual_largest_mirror: usual.mirrors.max,
            peak_largest_mirror: since.mirrors.max,
            views_displaced: since.views_displaced,
            regions_moved: since.regions_moved,
        })
    }
}

impl fmt::Display for FaultCosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (Some(usual), Some(overloaded)) = (self.usual, self.overloaded) {
            writeln!(
                f,
                "  overload {:.2} cores (usually {:.2}); {} changes a second for each (usually {})",
                overloaded.cores,
                usual.cores,
                short(overloaded.changes_per_core_s),
                short(usual.changes_per_core_s),
            )?;
        }
        write!(f, "  peaks    ")?;
        if let (Some(peak), Some(usual)) = (self.peak_rss_mb, self.usual_rss_mb) {
            write!(f, "{peak:.0} MB (usually {usual:.0}); ")?;
        }
        writeln!(
            f,
            "a mirror of {} objects (usually {})",
            self.peak_largest_mirror, self.usual_largest_mirror,
        )?;
        writeln!(
            f,
            "  moved    {} views whose avatars had not, and {} regions",
            self.views_displaced, self.regions_moved
        )
    }
}
