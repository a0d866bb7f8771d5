//! A copy of a region that another server owns is read by nobody, so it needn't be up to date.
//!
//! Applied as they come, entries find every record cold. Many at a time, they find it in the cache.

use std::time::Duration;

use bytes::Bytes;
use meridian_region::Unheard;
use meridian_world::{Moment, RegionId};

use super::Host;

/// A few milliseconds of work, which is all that this adds to a failover.
const MAX_ARREARS_BYTES: usize = 384 << 10;
/// Or the copy of a quiet region would put its collections off for days.
const MAX_ARREARS_AGE: Duration = Duration::from_secs(20);

/// Committed entries that have yet to be applied. The log has the same bytes.
#[derive(Default)]
pub(super) struct Arrears {
    entries: Vec<Bytes>,
    size_bytes: usize,
    since: Option<Moment>,
}

impl Host {
    /// Takes a committed entry of a region that isn't owned here.
    pub(super) fn follow(&mut self, region: RegionId, entry: Bytes) {
        let arrears = self.arrears.entry(region).or_default();
        arrears.size_bytes += size_of::<Bytes>() + entry.len();
        arrears.entries.push(entry);
        let age = self.now - *arrears.since.get_or_insert(self.now);
        if arrears.size_bytes >= MAX_ARREARS_BYTES || age > MAX_ARREARS_AGE {
            self.clear_arrears(region);
        }
    }

    /// Brings a copy up to date.
    pub(super) fn clear_arrears(&mut self, id: RegionId) {
        let Some(Arrears { entries, size_bytes, .. }) = self.arrears.remove(&id) else { return };
        let region = self.regions.get_mut(&id).expect("a region is restored before its entries");
        entries.iter().for_each(|entry| region.apply(entry, &mut Unheard));
        self.applied_bytes += size_bytes;
        self.notice_shrinkage(id);
    }
}
