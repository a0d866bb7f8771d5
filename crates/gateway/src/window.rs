//! How much may be on its way to each owner, in bytes and in work.
//!
//! Whatever a gateway sends waits its turn on a link, and then again on the links to the region's
//! followers. A backlog that is sent all at once takes so long that it is given up for lost, and sent
//! again behind itself. So the rest waits here, and goes as answers make room.
//!
//! An owner that has too much to do sends batches back, and it costs that owner much to read them. If they all came
//! again at every step, it would do little else. So the window of work then shrinks, and grows again as work is done.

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
#[derive(Clone, Default)]
pub(crate) struct Window {
    by_owner: BTreeMap<ServerId, Cost>,
    by_region: BTreeMap<RegionId, Cost>,
    /// How much work may be on its way to each owner for which that is less than usual.
    narrowed: BTreeMap<ServerId, usize>,
}

impl Window {
    /// Forgets the batches, so that those on their way can be added again.
    pub fn clear(&mut self) {
        (self.by_owner, self.by_region) = Default::default();
    }

    /// An `owner` had no room for a batch.
    pub fn narrow(&mut self, owner: ServerId) {
        let work = self.narrowed.entry(owner).or_insert(WINDOW.work);
        *work = limits::FULL_ENTRY_WORK.max(*work / 2);
    }

    /// It has served one that had this `cost`.
    pub fn widen(&mut self, owner: ServerId, cost: Cost) {
        let Some(work) = self.narrowed.get_mut(&owner) else { return };
        *work += cost.work;
        if *work >= WINDOW.work {
            self.narrowed.remove(&owner);
        }
    }

    pub fn add(&mut self, region: RegionId, owner: ServerId, cost: Cost) {
        if cost != Cost::default() {
            *self.by_owner.entry(owner).or_default() += cost;
            *self.by_region.entry(region).or_default() += cost;
        }
    }

    pub fn room(&self, region: RegionId, owner: ServerId) -> Room {
        Room {
            whole: Cost { work: self.narrowed.get(&owner).map_or(WINDOW.work, |it| *it), ..WINDOW },
            to_owner: self.by_owner.get(&owner).copied().unwrap_or_default(),
            to_region: self.by_region.get(&region).copied().unwrap_or_default(),
            taken: Cost::default(),
        }
    }
}

/// What one batch may carry. Writers with little waiting have more room, so that no backlog delays them.
pub(crate) struct Room {
    whole: Cost,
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
                || part(self.to_owner) + part(self.taken) < windows * part(self.whole)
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
