//! Work that is done a little at a time: taking and restoring snapshots, and applying the entries of regions that others own.
//!
//! This thread also carries its own server's changes and feeds, and they would wait for any long job.

use bytes::Bytes;
use meridian_region::{Restoration, Unheard};
use meridian_world::{RegionId, limits};

use super::Host;
use crate::follower::{Step, Unapplied};

/// A record of about 100 bytes takes as long to decode as 32 bytes of moves take to apply.
const RESTORED_BYTES_AN_EFFORT: usize = 3;

impl Host {
    /// Takes the next part of the oldest snapshots that are under way, and looks for entries that have waited long.
    pub(super) fn tend_copies(&mut self) {
        if self.is_handing_over() {
            return;
        }
        for region in Vec::from_iter(self.unapplied.keys().copied()) {
            self.release_batch(region);
        }
        for region in Vec::from_iter(self.snapshotting.iter().copied()) {
            self.continue_snapshot(region);
            if !self.has_effort_left() {
                break;
            }
        }
    }

    /// Restores the next part of a snapshot. Until it is whole, the region keeps any copy that it had, and its events wait.
    /// Returns the part's effort.
    pub(super) fn restore(
        &mut self,
        id: RegionId,
        snapshot: Bytes,
        mut restoration: Restoration,
    ) -> usize {
        let Some(region) = restoration.advance(&snapshot) else {
            self.restorations.insert(id, (snapshot, restoration));
            return limits::EFFORT_PER_TURN;
        };
        self.unapplied.remove(&id);
        self.snapshot_ids.insert(id, region.id_count());
        self.replicas.set_journal_bytes(id, region.journal_bytes());
        self.regions.insert(id, region);
        #[cfg(feature = "planted-bugs")]
        if let Some(bug) = self.settings.bug {
            self.regions.entry(id).and_modify(|it| it.plant(bug));
        }
        limits::EFFORT_PER_TURN.min(snapshot.len() / RESTORED_BYTES_AN_EFFORT)
    }

    pub(super) fn continue_restoration(&mut self) -> Option<usize> {
        let (id, (snapshot, restoration)) = self.restorations.pop_first()?;
        Some(self.restore(id, snapshot, restoration))
    }

    pub(super) fn release_batch(&mut self, region: RegionId) {
        let is_elected = self.replicas.leader(region) == Some(self.settings.me);
        // A new owner has yet to publish those.
        let is_follower = !self.owned.contains_key(&region);
        let Some(unapplied) = self.unapplied.get_mut(&region).filter(|_| is_follower) else {
            return;
        };
        unapplied.release_batch(self.now, is_elected);
        self.has_due_steps |= unapplied.has_due();
    }

    /// Spends what is left of this turn on the copies that it follows.
    pub(super) fn follow(&mut self) {
        while self.has_due_steps && self.has_effort_left() && !self.is_handing_over() {
            let due = self.unapplied.iter().find(|(_, unapplied)| unapplied.has_due());
            self.has_due_steps = due.is_some();
            let Some((&region, _)) = due else { return };
            while self.has_effort_left() && self.take_due_step(region) {}
        }
    }

    pub(super) fn has_effort_left(&self) -> bool {
        self.effort < limits::EFFORT_PER_TURN
    }

    /// Takes all the steps that are due after `release`, however long that takes.
    fn bring_up_to_date(&mut self, region: RegionId, release: impl FnOnce(&mut Unapplied)) {
        if let Some(unapplied) = self.unapplied.get_mut(&region) {
            release(unapplied);
        }
        while self.take_due_step(region) {}
    }

    /// Returns whether anything was due.
    pub(super) fn take_due_step(&mut self, id: RegionId) -> bool {
        let Some(step) = self.unapplied.get_mut(&id).and_then(Unapplied::pop_due) else {
            return false;
        };
        let Step::Apply(entry) = step else {
            self.begin_snapshot(id);
            return true;
        };
        let region = self.regions.get_mut(&id).expect("a region is restored before its entries");
        region.apply(&entry, &mut Unheard);
        self.effort += region.take_effort();
        self.notice_shrinkage(id);
        true
    }

    /// Replication wants a snapshot of the state after all that has been committed.
    pub(super) fn want_snapshot(&mut self, region: RegionId) {
        if !self.owned.contains_key(&region)
            && let Some(unapplied) = self.unapplied.get_mut(&region)
        {
            unapplied.want_snapshot();
            self.has_due_steps = true;
        } else {
            self.bring_up_to_date(region, Unapplied::release_all);
            self.begin_snapshot(region);
        }
    }

    fn begin_snapshot(&mut self, id: RegionId) {
        let region = self.regions.get_mut(&id).expect("a region is restored before its entries");
        self.snapshot_ids.insert(id, region.id_count());
        self.replicas.set_journal_bytes(id, region.journal_bytes());
        let whole = region.begin_snapshot();
        self.effort += region.take_effort();
        match whole {
            Some(whole) => self.replicas.handle_snapshot(id, whole.into()),
            None if self.snapshotting.contains(&id) => {}
            None => self.snapshotting.push_back(id),
        }
    }

    /// The copy is about to be replaced or removed, so a snapshot that is wanted can't wait.
    pub(super) fn finish_snapshot(&mut self, region: RegionId) {
        if self.unapplied.get(&region).is_some_and(Unapplied::owes_snapshot) {
            self.bring_up_to_date(region, |_| {});
        }
        while self.snapshotting.contains(&region) {
            self.continue_snapshot(region);
        }
    }

    fn continue_snapshot(&mut self, id: RegionId) {
        let region = self.regions.get_mut(&id).expect("its snapshot is finished before it goes");
        let snapshot = region.continue_snapshot();
        self.effort += region.take_effort();
        if let Some(snapshot) = snapshot {
            self.snapshotting.retain(|&it| it != id);
            self.replicas.handle_snapshot(id, snapshot.into());
        }
    }
}
