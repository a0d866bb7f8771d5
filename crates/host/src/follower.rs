//! A copy of a region that another server owns is read by nobody, so it needn't be up to date.
//!
//! Applied as they come, entries find every record cold. Many at a time, they find it in the cache.

use std::time::Duration;

use bytes::Bytes;
use meridian_region::{Region, Unheard};
use meridian_world::Moment;

/// A few milliseconds of work, which is all that this adds to a failover.
const MAX_BYTES: usize = 384 << 10;
/// Or the copy of a quiet region would put its collections off for days.
const MAX_AGE: Duration = Duration::from_secs(20);

/// Committed entries that a follower has yet to apply. The log has the same bytes.
#[derive(Default)]
pub(crate) struct Unapplied {
    entries: Vec<Bytes>,
    size_bytes: usize,
    since: Option<Moment>,
}

impl Unapplied {
    /// Adds an entry, and says whether it is time to apply them all.
    pub fn push(&mut self, now: Moment, entry: Bytes) -> bool {
        self.size_bytes += size_of::<Bytes>() + entry.len();
        self.entries.push(entry);
        self.size_bytes >= MAX_BYTES || now - *self.since.get_or_insert(now) > MAX_AGE
    }

    /// Brings the copy up to date, and returns the size of what it applied.
    pub fn apply_to(self, region: &mut Region) -> usize {
        self.entries.iter().for_each(|entry| region.apply(entry, &mut Unheard));
        self.size_bytes
    }
}
