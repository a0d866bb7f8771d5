//! A copy of a region that another server owns is read by nobody, so it needn't be up to date.
//!
//! Applied as they come, entries find every record cold. Many at a time, they find it in the cache.
//!
//! A batch of attachments can take a hundred times as long as a batch of moves. So entries only become due in
//! batches, and are applied one at a time, as the host's turns have room.
//!
//! The newest entries are always left unapplied. If the owner fails, some mirrors will have missed
//! them, and a follower that takes over can publish them only as it applies them.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use meridian_world::{Moment, timing};

/// A few milliseconds of work, which is what this adds to a change of owner.
const BATCH_BYTES: usize = 384 << 10;
/// An entry's work counts too, at so many bytes for each three units. Otherwise a batch could take seconds.
const BYTES_FOR_THREE_VISITS: usize = 4;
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
    /// The oldest steps, which are to be taken as soon as there is time.
    due: VecDeque<Step>,
    /// The later entries, each after when it came and what it counts for.
    kept: VecDeque<(Moment, usize, Bytes)>,
    kept_bytes: usize,
    /// When the newest entry came, even if that has been taken.
    last_arrival: Option<Moment>,
}

/// One thing for a follower to do to its copy.
pub(crate) enum Step {
    Apply(Bytes),
    BeginSnapshot,
}

impl Unapplied {
    pub fn push(&mut self, now: Moment, entry: Bytes, work: usize) {
        let size = size_of::<Bytes>() + entry.len() + BYTES_FOR_THREE_VISITS * work / 3;
        self.kept_bytes += size;
        self.kept.push_back((now, size, entry));
        self.last_arrival = Some(now);
    }

    pub fn last_arrival(&self) -> Option<Moment> {
        self.last_arrival
    }

    /// Makes the older entries due, if there is a batch of them or they have waited for long.
    pub fn release_batch(&mut self, now: Moment, is_elected: bool) {
        let least_bytes = if is_elected { KEPT_BYTES_WHEN_ELECTED } else { KEPT_BYTES };
        if self.kept_bytes >= BATCH_BYTES + least_bytes {
            self.release_while(|_, bytes_after| bytes_after >= least_bytes);
        } else if self.kept.front().is_some_and(|&(came, ..)| now - came > MAX_AGE) {
            self.release_all_but_recent(now);
        }
    }

    /// Makes the entries due that a new owner needn't publish again.
    pub fn release_all_but_recent(&mut self, now: Moment) {
        self.release_while(|came, _| now - came > RECENT);
    }

    pub fn release_all(&mut self) {
        self.release_while(|_, _| true);
    }

    /// Makes a snapshot due, of the state after all the entries so far.
    pub fn want_snapshot(&mut self) {
        self.release_all();
        self.due.push_back(Step::BeginSnapshot);
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn owes_snapshot(&self) -> bool {
        self.due.iter().any(|step| matches!(step, Step::BeginSnapshot))
    }

    pub fn pop_due(&mut self) -> Option<Step> {
        self.due.pop_front()
    }

    /// Oldest first. Nothing may be due.
    pub fn into_entries(self) -> Vec<Bytes> {
        assert!(self.due.is_empty(), "entries are applied in order");
        self.kept.into_iter().map(|(.., entry)| entry).collect()
    }

    /// `is_due` is given when an entry came, and the size of those after it.
    fn release_while(&mut self, is_due: impl Fn(Moment, usize) -> bool) {
        while let Some((_, size, entry)) =
            self.kept.pop_front_if(|(came, size, _)| is_due(*came, self.kept_bytes - *size))
        {
            self.kept_bytes -= size;
            self.due.push_back(Step::Apply(entry));
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_region::Entry;
    use meridian_world::{Stamp, limits};

    use super::*;

    fn empty() -> Bytes {
        Entry::encode(Stamp(1), &[]).into()
    }

    #[test]
    fn a_follower_leaves_little_work_for_the_moment_when_it_takes_over() {
        let mut unapplied = Unapplied::default();
        for _ in 0..100 {
            unapplied.push(Moment(0), empty(), limits::FULL_ENTRY_WORK);
            unapplied.release_batch(Moment(0), false);
            assert!((1..=8).contains(&unapplied.kept.len()));
        }
    }

    /// How many entries are left unapplied after each of ten, which have 100 kB each.
    fn backlogs(is_elected: bool) -> Vec<usize> {
        let mut unapplied = Unapplied::default();
        let push = |_| {
            unapplied.push(Moment(0), Entry::encode(Stamp(1), &vec![100; 100_000]).into(), 0);
            unapplied.release_batch(Moment(0), is_elected);
            unapplied.kept.len()
        };
        (0..10).map(push).collect()
    }

    #[test]
    fn a_follower_applies_entries_in_batches_but_never_the_newest() {
        assert_eq!(backlogs(false), [1, 2, 3, 4, 5, 2, 3, 4, 5, 2]);
    }

    #[test]
    fn a_snapshot_is_due_after_just_the_entries_that_came_before_it_was_wanted() {
        let mut unapplied = Unapplied::default();
        (0..2).for_each(|_| unapplied.push(Moment(0), empty(), 0));
        unapplied.want_snapshot();
        unapplied.push(Moment(0), empty(), 0);
        unapplied.release_all();
        let steps = std::iter::from_fn(|| unapplied.pop_due());
        assert!(steps.map(|it| matches!(it, Step::BeginSnapshot)).eq([false, false, true, false]));
    }

    #[test]
    fn a_new_owner_publishes_only_the_last_second_again() {
        let mut unapplied = Unapplied::default();
        (0..50).for_each(|at| unapplied.push(Moment(at * 100_000), empty(), 0));
        unapplied.release_all_but_recent(Moment(5_600_000));
        assert_eq!(unapplied.kept.len(), 4);
    }

    #[test]
    fn what_its_own_election_commits_does_not_push_those_out() {
        assert_eq!(backlogs(true), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
    }
}
