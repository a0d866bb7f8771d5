//! A copy of a region that another server owns is read by nobody, so it needn't be up to date.
//!
//! Applied as they come, entries find every record cold. Many at a time, they find it in the cache.
//!
//! The newest entries are always left unapplied. If the owner fails, some mirrors will have missed
//! them, and a follower that takes over can publish them only as it applies them.

use std::time::Duration;

use bytes::Bytes;
use meridian_region::{Region, Unheard};
use meridian_world::Moment;

/// A few milliseconds of work, which is what this adds to a change of owner.
const BATCH_BYTES: usize = 384 << 10;
/// An owner publishes an entry before it tells its followers of the commit. So a mirror is seldom
/// behind them at all, and this is a margin.
const KEPT_BYTES: usize = 128 << 10;
/// The election of a new owner commits all that the old one had left open. Mirrors have none of that,
/// but for more than this a snapshot is no dearer.
const KEPT_BYTES_WHEN_ELECTED: usize = 4 << 20;
/// Or the copy of a quiet region would put its collections off for days.
const MAX_AGE: Duration = Duration::from_secs(20);

/// Committed entries that a follower has yet to apply. The log has the same bytes.
#[derive(Default)]
pub(crate) struct Unapplied {
    entries: Vec<Bytes>,
    size_bytes: usize,
    /// When the first of them came.
    since: Option<Moment>,
}

impl Unapplied {
    /// Adds an entry. If it is time to apply the older ones, removes and returns those.
    pub fn push(&mut self, now: Moment, entry: Bytes, is_elected: bool) -> Option<Self> {
        self.size_bytes += size_of_entry(&entry);
        self.entries.push(entry);
        let kept_bytes = if is_elected { KEPT_BYTES_WHEN_ELECTED } else { KEPT_BYTES };
        let is_old = now - *self.since.get_or_insert(now) > MAX_AGE && !is_elected;
        if self.size_bytes >= BATCH_BYTES + kept_bytes {
            Some(self.take_older(now, kept_bytes))
        } else {
            is_old.then(|| self.take_older(now, 1))
        }
    }

    /// Removes all but the fewest entries that make up `kept_bytes`.
    fn take_older(&mut self, now: Moment, kept_bytes: usize) -> Self {
        let (mut count, mut size_bytes) = (0, 0);
        for next_bytes in self.entries.iter().map(size_of_entry) {
            if self.size_bytes - size_bytes - next_bytes < kept_bytes {
                break;
            }
            (count, size_bytes) = (count + 1, size_bytes + next_bytes);
        }
        self.size_bytes -= size_bytes;
        let entries = self.entries.drain(..count).collect();
        Self { entries, size_bytes, since: self.since.replace(now) }
    }

    /// Oldest first.
    pub fn entries(&self) -> &[Bytes] {
        &self.entries
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn apply_to(self, region: &mut Region) {
        self.entries.iter().for_each(|entry| region.apply(entry, &mut Unheard));
    }
}

fn size_of_entry(entry: &Bytes) -> usize {
    size_of::<Bytes>() + entry.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many entries are left unapplied after each of ten, which have 100 kB each.
    fn backlogs(is_elected: bool) -> Vec<usize> {
        let mut unapplied = Unapplied::default();
        let push = |_| {
            unapplied.push(Moment(0), vec![0; 100_000].into(), is_elected);
            unapplied.entries().len()
        };
        (0..10).map(push).collect()
    }

    #[test]
    fn a_follower_applies_entries_in_batches_but_never_the_newest() {
        assert_eq!(backlogs(false), [1, 2, 3, 4, 5, 2, 3, 4, 5, 2]);
    }

    #[test]
    fn what_its_own_election_commits_does_not_push_those_out() {
        assert_eq!(backlogs(true), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
    }
}
