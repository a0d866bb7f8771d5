//! When to drop a store's old revisions. etcd keeps them all until it is told otherwise.

use std::time::Duration;

use meridian_world::Moment;

use crate::store::Revision;

/// Revisions are kept for one or two of these.
const INTERVAL: Duration = Duration::from_secs(30);

/// Every server keeps one, so that a new coordinator needn't begin the wait afresh.
#[derive(Default)]
pub(crate) struct Compaction {
    noted: (Revision, Moment),
    due: Option<Revision>,
}

impl Compaction {
    /// Notes a revision that the store has reached.
    pub fn note(&mut self, now: Moment, revision: Revision) {
        let (earlier, then) = self.noted;
        if now - then >= INTERVAL {
            // A store that was put back has gone back in its revisions too.
            self.due = (1..revision.0).contains(&earlier.0).then_some(earlier);
            self.noted = (revision, now);
        }
    }

    /// The revision before which all may go, once an interval.
    pub fn take_due(&mut self) -> Option<Revision> {
        self.due.take()
    }
}
