//! What a server tells the others about the regions that it owns.

use meridian_world::{Land, RegionId, Stamp};
use serde::{Deserialize, Serialize};

/// One owner's time with a region. A later owner's is greater, so a deposed owner's claim can be told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    /// The region's last forced recovery. An earlier lineage is a dead end, however high its stamps go.
    pub lineage: u64,
    /// The stamp of the owner's first entry.
    pub began: Stamp,
}

/// All the regions that its sender owns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The sender's process, and how often its claims have changed.
    pub(crate) incarnation: u64,
    pub(crate) revision: u64,
    /// In rising order.
    pub(crate) regions: Vec<(RegionId, Tenure)>,
    /// The sender lacks the receiver's claims.
    pub(crate) wants_reply: bool,
}

impl Claims {
    /// Whether its regions are on `land`, and in order.
    pub fn fits(&self, land: &Land) -> bool {
        self.regions.iter().all(|(region, _)| land.has(*region))
            && self.regions.is_sorted_by(|one, next| one.0 < next.0)
    }
}
