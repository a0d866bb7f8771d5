//! Whether an entry that a client has been shown is still in the world's history. See [`Pauses`].

use std::{collections::BTreeMap, time::Duration};

use meridian_region::Pauses;
use meridian_world::{Moment, RegionId, Stamp};

use crate::message::{Page, PageKind};

/// The regions of a site whose servers an operator starts one by one are heard within this of each other.
const STRAGGLING: Duration = Duration::from_secs(10);

/// What a mirror knows of an entry that has a certain stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Some region may have it.
    Stands,
    /// No region has it, or it needs proof and no region shows that it ran then.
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
    /// When this server started. The site may have been put back before that, but not since.
    pub started_at: Stamp,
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

    /// `regions` are all of them, each with whether it has stopped. The entry may be of one that has, or have been lost
    /// in a forced recovery, and viewers outlast both. But one from before this server's start stands only on a region's word,
    /// if it `is_from_watch`. Otherwise a process that still runs has shown it, and no site is put back under one.
    pub fn fate_of(
        &self,
        now: Moment,
        entry: Stamp,
        is_from_watch: bool,
        regions: impl Iterator<Item = (RegionId, bool)>,
    ) -> Fate {
        let needs_proof = is_from_watch && entry < self.started_at;
        let is_growing = self.grew_at.is_none_or(|then| now - then < STRAGGLING);
        let mut fate = Fate::Undone;
        for (region, is_stopped) in regions {
            match self.pauses.get(&region) {
                Some(pauses) if pauses.cover(entry) => {}
                None if !is_stopped || needs_proof && is_growing => fate = Fate::Unknown,
                None if needs_proof => {}
                Some(pauses) if needs_proof && pauses.are_unsure_of(entry) => {}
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
    fn a_stopped_region_is_trusted_to_have_an_entry_unless_that_is_from_before_the_servers_start() {
        let fate = |started_at, seconds: u64| {
            let past = Past { grew_at: Some(Moment(0)), started_at, ..Past::default() };
            let regions = [(RegionId(0), true)].into_iter();
            past.fate_of(Moment(seconds * 1_000_000), Stamp(50), true, regions)
        };
        assert_eq!(fate(Stamp(40), 2), Fate::Stands);
        assert_eq!([2, 20].map(|it| fate(Stamp(60), it)), [Fate::Unknown, Fate::Undone]);
    }

    #[test]
    fn an_entry_that_a_running_session_has_been_shown_needs_no_proof_on_a_newer_server() {
        let past = Past { grew_at: Some(Moment(0)), started_at: Stamp(60), ..Past::default() };
        let regions = [(RegionId(0), true)].into_iter();
        assert_eq!(past.fate_of(Moment(20_000_000), Stamp(50), false, regions), Fate::Stands);
    }
}
