//! Asking a server which of its regions know where some records are.
//!
//! The server answers from what its regions have applied, with no commit. So the answer never makes or
//! answers a request. It only tells a gateway where to send one.

use meridian_world::{Land, ObjectId, RegionId, Version};
use serde::{Deserialize, Serialize};

/// A gateway's question to every server that owns a region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The gateway's number for it.
    pub number: u64,
    /// The ids whose records are sought.
    pub ids: Vec<ObjectId>,
}

/// One server's answer to a [`Survey`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The survey's.
    pub number: u64,
    /// The regions that it has looked in.
    pub regions: Vec<RegionId>,
    /// The newest trace of each id that has left one in those regions.
    pub traces: Vec<(ObjectId, Trace)>,
}

/// What a region knows of a record. Of two traces, the greater is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trace {
    /// The record has been handed off.
    Sent {
        /// Rises from each handoff of the record to the next.
        progress: Version,
        /// The region that it was sent to.
        to: RegionId,
        /// Whether it may have yet to arrive there.
        is_under_way: bool,
    },
    /// The record is in this region.
    Held(RegionId),
}

impl Trace {
    /// Where to look for the record.
    pub fn region(self) -> RegionId {
        let (Self::Sent { to: region, .. } | Self::Held(region)) = self;
        region
    }
}

impl Survey {
    /// The answer of a server that owns these `regions`.
    pub fn answer(&self, regions: &[&crate::Region]) -> Findings {
        let newest = |&id| Some((id, regions.iter().filter_map(|it| it.trace(id)).max()?));
        Findings {
            number: self.number,
            regions: regions.iter().map(|it| it.id()).collect(),
            traces: self.ids.iter().filter_map(newest).collect(),
        }
    }
}

impl Findings {
    /// Whether every region that it names is on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        let leads = self.traces.iter().map(|(_, trace)| trace.region());
        self.regions.iter().copied().chain(leads).all(|it| land.has(it))
    }
}
