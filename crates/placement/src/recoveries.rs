//! The list of a world's forced recoveries, which only ever grows.
//!
//! A forced recovery restarts a region from one copy. From then on every other copy is a dead end,
//! though nothing on its own disk says so. This list does, so servers keep it and tell it to each other.

use meridian_world::RegionId;
use serde::{Deserialize, Serialize};

/// One server's forced restart of some regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// Random, which tells it from one that was forced by servers that knew nothing of it.
    pub id: u64,
    /// Higher than that of any recovery before it in the list. The regions' lineages begin with it.
    pub number: u32,
    /// By the operator's clock, since 1970. It only decides between lists that contradict each other.
    pub at_ms: u64,
    /// The regions that were restarted.
    pub regions: Vec<RegionId>,
}

/// Every forced recovery that is known, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Recoveries(Vec<ForcedRecovery>);

/// How one list of recoveries stands to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// It is the same list, or the start of the other.
    NothingNew,
    /// It has all that the other has, and more.
    Longer,
    /// Each has a recovery that the other lacks, and this one's last is the later.
    Overruling,
    /// The same, but the other's last is the later.
    Overruled,
}

impl Recoveries {
    /// Adds a recovery with at least this number and this time, and returns its number.
    pub fn push(&mut self, mut recovery: ForcedRecovery) -> u32 {
        if let Some(last) = self.0.last() {
            recovery.number = recovery.number.max(last.number.saturating_add(1));
            recovery.at_ms = recovery.at_ms.max(last.at_ms.saturating_add(1));
        }
        let number = recovery.number;
        self.0.push(recovery);
        number
    }

    /// Each region of each recovery, with the recovery's number.
    pub fn numbers(&self) -> impl Iterator<Item = (RegionId, u32)> {
        self.0.iter().flat_map(|it| it.regions.iter().map(|&region| (region, it.number)))
    }

    /// The number of the last recovery of `region`, or 0.
    pub fn last_of(&self, region: RegionId) -> u32 {
        self.0.iter().rfind(|it| it.regions.contains(&region)).map_or(0, |it| it.number)
    }

    /// How this list stands to `other`.
    pub fn compare(&self, other: &Self) -> Comparison {
        let last = |list: &Self| list.0.last().map(|it| (it.at_ms, it.id));
        if other.0.starts_with(&self.0) {
            Comparison::NothingNew
        } else if self.0.starts_with(&other.0) {
            Comparison::Longer
        } else if last(self) > last(other) {
            Comparison::Overruling
        } else {
            Comparison::Overruled
        }
    }
}
