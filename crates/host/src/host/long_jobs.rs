//! The jobs that go through a whole region, and that somebody waits for. Each is done a part at a time.
//!
//! They share one allowance in each turn. Entries have another, so that neither can starve the other.

use meridian_world::limits;

use super::Host;

/// Does the next part of the oldest job of one kind, if there is any, and returns its effort.
type Kind = fn(&mut Host) -> Option<usize>;

const KINDS: [Kind; 3] =
    [Host::continue_restoration, Host::serve_subscription, Host::continue_scan];

#[derive(Default)]
pub(super) struct LongJobs {
    /// What they have taken in this turn.
    pub effort: usize,
    /// The kinds take turns, and this one is next.
    next_kind: usize,
}

impl Host {
    pub(super) fn has_long_job(&self) -> bool {
        !self.restorations.is_empty()
            || self.subscriptions.waiting() > 0
            || self.scans.next_region().is_some()
    }

    pub(super) fn continue_long_jobs(&mut self) {
        while self.long_jobs.effort < limits::EFFORT_PER_TURN && self.has_long_job() {
            let kind = self.long_jobs.next_kind;
            self.long_jobs.next_kind = (kind + 1) % KINDS.len();
            self.long_jobs.effort += KINDS[kind](self).unwrap_or(0);
        }
    }

    fn continue_scan(&mut self) -> Option<usize> {
        let region = self.regions.get_mut(&self.scans.next_region()?);
        let region = region.expect("a scan is abandoned before its region goes");
        self.scans.make_part(self.now, region);
        Some(region.take_effort())
    }
}
