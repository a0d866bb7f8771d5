//! The requests and commands that leave the state alone, and must only be decoded.

use meridian_world::{Filter, RegionId};
use serde::{Deserialize, Serialize};

/// Where the next page of a scan begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The region that was scanned.
    pub region: RegionId,
    /// The number under which its owner keeps the scan.
    pub scan: u64,
    /// How many items the earlier pages had.
    pub items: usize,
}

/// What a session asks of a region about a find.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FindStep {
    /// Begin to note what leaves.
    Open(Filter),
    /// Read one page. It can be asked for again.
    Page {
        /// As its opening named it.
        find: u64,
        /// The last page's, or `u32::MAX` at first.
        below: u32,
        /// About how many records to look at.
        looks: u32,
    },
}

/// What an owner has its region do about one cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CutStep {
    /// Keep the present state, if the very next entry seals it.
    Mark,
    /// The cut has been taken, by regions that are all in this epoch.
    Seal(u64),
    /// Keep the mark for another while.
    Renew,
    /// Drop it.
    Release,
}
