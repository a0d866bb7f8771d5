//! Whether an entry that a client has been shown is still in the world's history. See [`Pauses`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_region::Pauses;
use meridian_world::{Moment, RegionId, Stamp};

use crate::message::{Page, PageKind};

/// Regions that start together are all heard within this.
const STRAGGLING: Duration = Duration::from_secs(1);
/// So are those of a site whose servers an operator starts one by one.
const STRAGGLING_IN_A_RESTORE: Duration = Duration::from_secs(10);

/// What a mirror knows of an entry that has a certain stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Some region may have it.
    Stands,
    /// No region has it, or none shows that it does in a site that may have been put back.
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
    /// The regions that have been heard just after a forced recovery.
    recovered: BTreeSet<RegionId>,
    /// When this server started, if that was with an empty directory, as it is when a site is put back.
    pub restored_at: Option<Stamp>,
    /// The newest entry that any page has come from.
    pub newest_entry: Stamp,
}

impl Past {
    pub fn note(&mut self, now: Moment, page: &Page) {
        self.newest_entry = self.newest_entry.max(page.stamp);
        if page.pauses.is_just_recovered() {
            self.recovered.insert(page.region);
        }
        if matches!(page.kind, PageKind::Snapshot { .. })
            && self.pauses.insert(page.region, page.pauses.clone()).is_none()
        {
            self.grew_at = Some(now);
        }
    }

    pub fn predates_restore(&self, stamp: Stamp) -> bool {
        self.restored_at.is_some_and(|it| stamp < it)
    }

    /// `regions` are all of them, each with whether it has stopped. The entry may be of one that has, or have been lost
    /// in a forced recovery, and viewers outlast both. But one from before a restore stands only on a region's word.
    pub fn fate_of(
        &self,
        now: Moment,
        entry: Stamp,
        regions: impl Iterator<Item = (RegionId, bool)>,
    ) -> Fate {
        let needs_proof = self.predates_restore(entry);
        let straggling = if needs_proof { STRAGGLING_IN_A_RESTORE } else { STRAGGLING };
        let is_growing = self.grew_at.is_none_or(|then| now - then < straggling);
        let mut fate = Fate::Undone;
        for (region, is_stopped) in regions {
            match self.pauses.get(&region) {
                Some(pauses) if pauses.cover(entry) => {}
                None if is_growing || !is_stopped => fate = Fate::Unknown,
                None if needs_proof => {}
                Some(_) if needs_proof && self.recovered.contains(&region) => {}
                _ => return Fate::Stands,
            }
        }
        fate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_region_is_trusted_to_have_an_entry_unless_that_is_from_before_a_restore() {
        let fate = |restored_at, seconds: u64| {
            let past = Past { grew_at: Some(Moment(0)), restored_at, ..Past::default() };
            past.fate_of(Moment(seconds * 1_000_000), Stamp(50), [(RegionId(0), true)].into_iter())
        };
        assert_eq!([fate(None, 2), fate(Some(Stamp(40)), 2)], [Fate::Stands; 2]);
        assert_eq!([2, 20].map(|it| fate(Some(Stamp(60)), it)), [Fate::Unknown, Fate::Undone]);
    }
}
