//! How much may be on its way to each owner, in bytes and in work.
//!
//! Whatever a gateway sends waits its turn on a link, and then again on the links to the region's
//! followers. A backlog that is sent all at once takes so long that it is given up for lost, and sent
//! again behind itself. So the rest waits here, and goes as answers make room.

use std::collections::BTreeMap;

use meridian_region::Cost;
use meridian_world::{RegionId, ServerId, limits};

const WINDOW: Cost = Cost {
    sent_bytes: limits::CHANGE_WINDOW_BYTES,
    answer_bytes: limits::ANSWER_WINDOW_BYTES,
    work: limits::WINDOW_WORK,
};
/// A region may always have this much on its way, so that no other can keep it waiting.
const REGION_SHARE: Cost =
    Cost { sent_bytes: 16 << 10, answer_bytes: 16 << 10, work: limits::LIGHT_WORK };

/// The cost of the batches that have no answer yet.
#[derive(Default)]
pub(crate) struct Window {
    by_owner: BTreeMap<ServerId, Cost>,
    by_region: BTreeMap<RegionId, Cost>,
}

impl Window {
    pub fn add(&mut self, region: RegionId, owner: ServerId, cost: Cost) {
        if cost != Cost::default() {
            *self.by_owner.entry(owner).or_default() += cost;
            *self.by_region.entry(region).or_default() += cost;
        }
    }

    pub fn room(&self, region: RegionId, owner: ServerId) -> Room {
        Room {
            to_owner: self.by_owner.get(&owner).copied().unwrap_or_default(),
            to_region: self.by_region.get(&region).copied().unwrap_or_default(),
            taken: Cost::default(),
        }
    }
}

/// What one batch may carry. Writers with little waiting have more room, so that no backlog delays them.
pub(crate) struct Room {
    to_owner: Cost,
    to_region: Cost,
    taken: Cost,
}

impl Room {
    /// Takes room for an operation of a writer that has so many `waiting`, and says whether there was any.
    #[inline]
    pub fn take(&mut self, cost: Cost, waiting: usize) -> bool {
        let windows = if waiting < limits::LIGHT_WRITER_REQUESTS { 2 } else { 1 };
        // A page for each of an owner's regions would be far too much.
        let has_share = cost.answer_bytes <= REGION_SHARE.answer_bytes;
        let fits_in = |part: fn(Cost) -> usize| {
            part(cost) == 0
                || part(self.to_owner) + part(self.taken) < windows * part(WINDOW)
                || has_share && part(self.to_region) + part(self.taken) < part(REGION_SHARE)
        };
        let fits = !self.is_batch_full()
            && fits_in(|it| it.sent_bytes)
            && fits_in(|it| it.answer_bytes)
            && fits_in(|it| it.work);
        if fits {
            self.taken += cost;
        }
        fits
    }

    /// A batch is served in one piece, so it has no more work than an entry may.
    pub fn is_batch_full(&self) -> bool {
        self.taken.work >= limits::FULL_ENTRY_WORK
    }

    pub fn taken(&self) -> Cost {
        self.taken
    }
}
