//! What servers say, and are told, about forced recovery.

use meridian_placement::Servers;
use meridian_world::{ObjectId, RegionId};
use serde::{Deserialize, Serialize};

/// A region that can't go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopped {
    /// Which region.
    pub region: RegionId,
    /// The last entry in this server's copy of its log.
    pub last_entry: u64,
    /// The servers that it waits for, which are silent or came back empty.
    pub missing: Servers,
    /// What a restart from this server's copy could lose.
    #[serde(default)]
    pub risk: Risk,
}

/// Whether a forced recovery can lose acknowledged changes, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Risk {
    /// It can't: too few copies are missing to have acknowledged anything by themselves.
    MinorityAbsent,
    /// Enough copies are missing to have done so.
    #[default]
    MajorityAbsent,
    /// A server remembers that more was acknowledged than the copy holds.
    Outdated,
    /// There is no copy, so the region would start empty.
    NoCopy,
}

/// An order to restart a stopped region from one copy, and lose whatever only the others had.
///
/// It holds only for the very process, and the very state, that the operator was shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The survivor's process.
    pub incarnation: u64,
    /// What it reported.
    pub stopped: Stopped,
}

/// A copy of a region that a forced recovery didn't choose, and that its server has set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCopy {
    /// Which region.
    pub region: RegionId,
    /// Tells it from copies that other recoveries of the region passed over.
    pub lineage: u64,
    /// The last entry in its log.
    pub last_entry: u64,
}

/// What the last forced recovery did to the ids of one home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    /// The home.
    pub home: RegionId,
    /// No region has them any more.
    pub gone: Ids,
    /// They live on from a copy that may lack their last changes.
    pub restored: Ids,
    /// A recovered region's record of them was out of date, and was dropped.
    pub superseded: Ids,
}

/// A list of ids, which may have been cut short to fit into a report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ids {
    /// How long the whole list is.
    pub count: usize,
    /// Its start.
    pub first: Vec<ObjectId>,
}
