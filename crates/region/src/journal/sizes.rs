//! The sizes of journals, which [a few other regions](Ban::keepers) keep too. So a region that is started empty gets its own back.

use std::collections::BTreeMap;

use meridian_world::{Ban, Land, RegionId, Stamp};
use serde::{Deserialize, Serialize};

/// The size that one region's journal has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Size {
    pub region: RegionId,
    /// That region's lineage and stamp then.
    pub set_at: (u64, Stamp),
    pub bytes: u64,
}

/// The newest that a region knows of: its own, and if it is a keeper, the others'.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sizes(BTreeMap<RegionId, Size>);

impl Sizes {
    pub fn of(&self, region: RegionId) -> Option<Size> {
        self.0.get(&region).copied()
    }

    /// Of two from one entry, the second is the newer.
    pub fn note(&mut self, size: Size) {
        if self.of(size.region).is_none_or(|it| it.set_at <= size.set_at) {
            self.0.insert(size.region, size);
        }
    }

    /// The size of the journal `here`, for each other region that keeps it.
    pub fn for_keepers(&self, here: RegionId, land: &Land) -> Vec<(RegionId, Size)> {
        let mut keepers = Vec::from(Ban::keepers(land));
        keepers.dedup();
        let others = keepers.into_iter().filter(|&it| it != here);
        others.filter_map(|keeper| Some((keeper, self.of(here)?))).collect()
    }
}
