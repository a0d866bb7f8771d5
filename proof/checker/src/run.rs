//! What the harness says about a run: its world, its times, and what it did to the cluster.

use std::collections::BTreeMap;

use meridian_world::{Moment, ObjectId, RegionId, World};
use serde::{Deserialize, Serialize};

use crate::spans::{MS, Span, Spans, Time, time};

/// The contents of `run.toml`. Times are on the run's clock, which may start anywhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    /// The end of the warm-up. What comes before is checked for safety only.
    pub timed_from: Moment,
    /// Until when the witnesses read: long enough after the last change and fault for every set
    /// to settle, and at least half a second after the stored world was read back.
    pub end: Moment,
    /// If the world was new: a time before its first change. Until the retry limit has passed from
    /// then, no id can have been collected, so every id must start at version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founded_at: Option<Moment>,
    /// For this long, servers must remember how they answered a change, and that an id was deleted.
    #[serde(default = "Run::usual_retry_limit_ms")]
    pub retry_limit_ms: u32,
    /// The budget of a viewer that has not lowered its own.
    pub default_budget_bytes_per_s: u32,
    /// By how much two parts' clocks may still differ once their offsets are added.
    pub clock_error_us: u64,
    /// What to add to each part's times to put them on the run's clock. Absent means nothing.
    pub clock_offsets_us: BTreeMap<String, i64>,
    /// The world that was played in.
    pub world: World,
    /// What no player may exceed.
    #[serde(default)]
    pub caps: Caps,
    /// Every fault that was injected.
    pub faults: Vec<Fault>,
    /// What the plan excuses beyond the 5 s after each fault.
    pub excuses: Vec<Excuse>,
    /// From when until when the cluster was split, so that a writer's server may have been unable
    /// to reach regions that ran. That uses up the retry limit, which waiting for a stopped region doesn't,
    /// and it may be why a change is refused as unavailable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<(Moment, Moment)>,
    /// From when until when several machines were down, if no excuse says which regions that stopped. It excuses no
    /// deadline, and only lets a child leave that has come off its parent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stops: Vec<(Moment, Moment)>,
    /// Every long vacancy, if the harness can tell. It only narrows what the plan excuses: a child's news then counts
    /// as lost only in one of these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vacancies: Option<Vec<Vacancy>>,
    /// Each time in which a region's owner was down, paused or on either side of a cut, if the harness can tell. It narrows
    /// the plan likewise, for a child whose news is behind a failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_owners: Option<Vec<Vacancy>>,
}

/// A time in which a region's news may not have reached some server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vacancy {
    /// The region.
    pub region: RegionId,
    /// When that was first seen.
    pub from: Moment,
    /// When it was last seen.
    pub until: Moment,
}

/// The operator's caps on players, as docs/operating/security.md describes them. By default there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "they are named as the servers' flags are")]
pub struct Caps {
    /// Whether there is a cap on speed. Moves that a fault has held up may then pass it.
    pub speed: bool,
    pub least_avatar_size_mm: Option<u32>,
    pub size_mm: Option<u32>,
    pub giant_size_mm: Option<u32>,
    pub giants: u64,
    pub objects: Option<u64>,
    pub carried: Option<u32>,
    pub property_bytes: Option<u32>,
}

/// The start of a failure. It excuses 5 s however long it lasts, and its healing excuses nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it was injected.
    pub at: Moment,
    /// For people, such as "kill server 3".
    pub what: String,
}

/// Deliberate overload, a client's own slowness or isolation, or the loss of a majority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Excuse {
    /// When it began.
    pub from: Moment,
    /// When it ended. The checker adds the 5 s.
    pub until: Moment,
    /// What it excuses.
    pub scope: Scope,
}

/// What an [`Excuse`] covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// A blackout, or more failures than a cluster can mask.
    Everything,
    /// Deliberate overload. It too covers everything, and the recovery from it is measured.
    Overload,
    /// A slow or isolated client: its avatar, and whatever else it writes.
    Objects(Vec<ObjectId>),
    /// Whatever depends on these regions, which have no majority.
    Regions(Vec<RegionId>),
}

impl Run {
    /// The default budget that Meridian promises.
    pub const DEFAULT_BUDGET_BYTES_PER_S: u32 = 200_000;

    fn usual_retry_limit_ms() -> u32 {
        600_000
    }

    pub(crate) fn retry_limit(&self) -> Time {
        Time::from(self.retry_limit_ms) * MS
    }

    /// Whether splits took up the whole retry limit of a change that was under way for this `span`.
    pub(crate) fn may_have_forgotten(&self, span: Span) -> bool {
        let splits: Spans = self.splits.iter().map(|&(from, to)| time(from)..time(to)).collect();
        let whole: Time = splits.outside(span.clone()).map(|it| it.end - it.start).sum();
        span.end - span.start - whole >= self.retry_limit()
    }

    /// A run on one clock, with no faults.
    pub fn new(world: World, timed_from: Moment, end: Moment) -> Self {
        Self {
            timed_from,
            end,
            founded_at: None,
            retry_limit_ms: Self::usual_retry_limit_ms(),
            caps: Caps::default(),
            default_budget_bytes_per_s: Self::DEFAULT_BUDGET_BYTES_PER_S,
            clock_error_us: 0,
            clock_offsets_us: BTreeMap::new(),
            world,
            faults: Vec::new(),
            excuses: Vec::new(),
            splits: Vec::new(),
            stops: Vec::new(),
            vacancies: None,
            failed_owners: None,
        }
    }
}
