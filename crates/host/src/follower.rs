//! A copy of a region that another server owns is read by nobody, so it needn't be up to date.
//!
//! Applied as they come, entries find every record cold. Many at a time, they find it in the cache.
//!
//! The newest entries are always left unapplied. If the owner fails, some mirrors will have missed
//! them, and a follower that takes over can publish them only as it applies them.

use std::time::Duration;

use bytes::Bytes;
use meridian_region::{Region, Unheard};
use meridian_world::{Moment, timing};

/// A few milliseconds of work, which is what this adds to a change of owner.
const BATCH_BYTES: usize = 384 << 10;
/// An owner publishes an entry before it tells its followers of the commit. So a mirror is seldom
/// behind them at all, and this is a margin.
const KEPT_BYTES: usize = 128 << 10;
/// The election of a new owner commits all that the old one had left open. Mirrors have none of that,
/// but for more than this a snapshot is no dearer.
const KEPT_BYTES_WHEN_ELECTED: usize = 4 << 20;
/// From a failure until the next owner leads, with a margin. Mirrors have had any older entry.
const RECENT: Duration =
    timing::ELECTION_TIMEOUT.saturating_add(timing::HEARTBEAT.saturating_mul(4));
/// Or the copy of a quiet region would put its collections off for days.
const MAX_AGE: Duration = Duration::from_secs(20);

/// Committed entries that a follower has yet to apply. The log has the same bytes.
#[derive(Default)]
pub(crate) struct Unapplied {
    entries: Vec<Bytes>,
    /// When each of them came.
    arrivals: Vec<Moment>,
    size_bytes: usize,
    /// When the newest entry came, even if that has been taken.
    pub last_arrival: Option<Moment>,
}

impl Unapplied {
    pub fn push(&mut self, now: Moment, entry: Bytes) {
        self.size_bytes += size_of_entry(&entry);
        self.entries.push(entry);
        self.arrivals.push(now);
        self.last_arrival = Some(now);
    }

    /// Removes some of the older entries, if it is time to apply them.
    pub fn take_batch(&mut self, now: Moment, is_elected: bool) -> Option<Self> {
        let kept_bytes = if is_elected { KEPT_BYTES_WHEN_ELECTED } else { KEPT_BYTES };
        if self.size_bytes < BATCH_BYTES + kept_bytes {
            return (now - *self.arrivals.first()? > MAX_AGE)
                .then(|| self.take_all_but_recent(now));
        }
        let mut taken_bytes = 0;
        let batch = self.entries.iter().take_while(|entry| {
            let has_room = taken_bytes < BATCH_BYTES;
            taken_bytes += size_of_entry(entry);
            has_room && self.size_bytes - taken_bytes >= kept_bytes
        });
        Some(self.take_first(batch.count()))
    }

    /// Removes the entries that a new owner needn't publish again.
    pub fn take_all_but_recent(&mut self, now: Moment) -> Self {
        self.take_first(self.arrivals.partition_point(|&came| now - came > RECENT))
    }

    fn take_first(&mut self, count: usize) -> Self {
        let entries = Vec::from_iter(self.entries.drain(..count));
        let size_bytes = entries.iter().map(size_of_entry).sum();
        self.size_bytes -= size_bytes;
        let arrivals = self.arrivals.drain(..count).collect();
        Self { entries, arrivals, size_bytes, last_arrival: None }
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
            unapplied.push(Moment(0), vec![0; 100_000].into());
            unapplied.take_batch(Moment(0), is_elected);
            unapplied.entries().len()
        };
        (0..10).map(push).collect()
    }

    #[test]
    fn a_follower_applies_entries_in_batches_but_never_the_newest() {
        assert_eq!(backlogs(false), [1, 2, 3, 4, 5, 2, 3, 4, 5, 2]);
    }

    #[test]
    fn a_backlog_is_applied_a_batch_at_a_time() {
        let mut unapplied = Unapplied::default();
        (0..12).for_each(|_| unapplied.push(Moment(0), vec![0; 100_000].into()));
        let batches = std::iter::from_fn(|| unapplied.take_batch(Moment(0), false));
        assert!(batches.map(|it| it.entries().len()).eq([4, 4]));
    }

    #[test]
    fn a_new_owner_publishes_only_the_last_second_again() {
        let mut unapplied = Unapplied::default();
        (0..50).for_each(|at| unapplied.push(Moment(at * 100_000), Bytes::new()));
        unapplied.take_all_but_recent(Moment(5_600_000));
        assert_eq!(unapplied.entries().len(), 4);
    }

    #[test]
    fn what_its_own_election_commits_does_not_push_those_out() {
        assert_eq!(backlogs(true), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
    }
}
