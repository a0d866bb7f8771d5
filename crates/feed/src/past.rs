//! Whether an entry that a client has been shown is still in the world's history. See [`Pauses`].

use std::{collections::BTreeMap, time::Duration};

use meridian_region::Pauses;
use meridian_world::{Moment, RegionId, Stamp};

use crate::message::{Page, PageKind};

/// Regions that start together are all heard within this.
const STRAGGLING: Duration = Duration::from_secs(1);

/// What a mirror knows of an entry that has a certain stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Some region may have it.
    Stands,
    /// No region has it.
    Undone,
    /// A region that may have it is about to be heard.
    Unknown,
}

#[derive(Debug, Default)]
pub(crate) struct Past {
    /// As of each region's last snapshot.
    pauses: BTreeMap<RegionId, Pauses>,
    /// When a region was last heard for the first time.
    grew_at: Option<Moment>,
    /// The newest entry that any page has come from.
    pub newest_entry: Stamp,
}

impl Past {
    pub fn note(&mut self, now: Moment, page: &Page) {
        self.newest_entry = self.newest_entry.max(page.stamp);
        if matches!(page.kind, PageKind::Snapshot { .. })
            && self.pauses.insert(page.region, page.pauses.clone()).is_none()
        {
            self.grew_at = Some(now);
        }
    }

    /// `regions` are all of them, each with whether it has stopped. No viewer waits for one that has.
    pub fn fate_of(
        &self,
        now: Moment,
        entry: Stamp,
        regions: impl Iterator<Item = (RegionId, bool)>,
    ) -> Fate {
        let is_growing = self.grew_at.is_none_or(|then| now - then < STRAGGLING);
        let mut fate = Fate::Undone;
        for (region, is_stopped) in regions {
            match self.pauses.get(&region) {
                Some(pauses) if pauses.cover(entry) => {}
                None if is_growing || !is_stopped => fate = Fate::Unknown,
                _ => return Fate::Stands,
            }
        }
        fate
    }
}
