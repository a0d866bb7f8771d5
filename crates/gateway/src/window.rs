//! How many bytes of changes may be on their way to each owner.
//!
//! Whatever a gateway sends waits its turn on a link, and then again on the links to the region's
//! followers. A backlog that is sent all at once takes so long that it is given up for lost, and sent
//! again behind itself. So the rest waits here, and goes as answers make room.

use std::collections::BTreeMap;

use meridian_world::{RegionId, ServerId, limits};

/// A region may always have this much on its way, so that no other can keep it waiting.
const REGION_SHARE_BYTES: usize = 16 << 10;

/// The data, properties and events in batches that have no answer yet.
#[derive(Default)]
pub(crate) struct Window {
    by_owner: BTreeMap<ServerId, usize>,
    by_region: BTreeMap<RegionId, usize>,
}

impl Window {
    pub fn add(&mut self, region: RegionId, owner: ServerId, bytes: usize) {
        if bytes > 0 {
            *self.by_owner.entry(owner).or_default() += bytes;
            *self.by_region.entry(region).or_default() += bytes;
        }
    }

    pub fn room(&self, region: RegionId, owner: ServerId) -> Room {
        let used = |bytes: Option<&usize>| bytes.copied().unwrap_or(0);
        let share = REGION_SHARE_BYTES.saturating_sub(used(self.by_region.get(&region)));
        let of = |limit: usize| limit.saturating_sub(used(self.by_owner.get(&owner))).max(share);
        Room {
            heavy: of(limits::CHANGE_WINDOW_BYTES),
            light: of(2 * limits::CHANGE_WINDOW_BYTES),
            taken: 0,
        }
    }
}

/// What one batch may carry. Writers with little waiting have more room, so that no backlog delays them.
pub(crate) struct Room {
    heavy: usize,
    light: usize,
    taken: usize,
}

impl Room {
    /// Takes room for an operation of a writer that has so many `waiting`, and says whether there was any.
    pub fn take(&mut self, bytes: usize, waiting: usize) -> bool {
        let limit = if waiting < limits::LIGHT_WRITER_REQUESTS { self.light } else { self.heavy };
        let fits = bytes == 0 || self.taken < limit;
        self.taken += if fits { bytes } else { 0 };
        fits
    }

    pub fn taken(&self) -> usize {
        self.taken
    }
}
