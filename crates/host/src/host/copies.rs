//! The work on copies of regions that others own, which is done a little at a time.
//!
//! This thread also carries its own server's changes and feeds, and they would wait for any long job.

use meridian_world::RegionId;

use super::Host;
use crate::follower::Unapplied;

impl Host {
    /// Takes the next part of each snapshot that is under way, and works off any backlog of entries.
    pub(super) fn tend_copies(&mut self) {
        for region in Vec::from_iter(self.unapplied.keys().copied()) {
            self.apply_batch(region);
        }
        for region in Vec::from_iter(self.partial_snapshots.keys().copied()) {
            self.continue_snapshot(region);
        }
    }

    /// Applies some entries if they are due, unless the copy must stand still for a snapshot.
    pub(super) fn apply_batch(&mut self, region: RegionId) {
        let is_elected = self.replicas.leader(region) == Some(self.settings.me);
        let is_free = !self.partial_snapshots.contains_key(&region);
        let unapplied = self.unapplied.get_mut(&region).filter(|_| is_free);
        if let Some(batch) = unapplied.and_then(|it| it.take_batch(self.now, is_elected)) {
            self.paces.note_batch(region, batch.size_bytes());
            self.apply_unheard(region, batch);
        }
    }

    pub(super) fn bring_up_to_date(&mut self, region: RegionId) {
        if let Some(unapplied) = self.unapplied.remove(&region) {
            self.apply_unheard(region, unapplied);
        }
    }

    pub(super) fn apply_unheard(&mut self, id: RegionId, entries: Unapplied) {
        let region = self.regions.get_mut(&id).expect("a region is restored before its entries");
        self.applied_bytes += entries.size_bytes();
        entries.apply_to(region);
        self.notice_shrinkage(id);
    }

    /// The copy is about to change, so a snapshot that is under way can't wait.
    pub(super) fn finish_snapshot(&mut self, region: RegionId) {
        while self.partial_snapshots.contains_key(&region) {
            self.continue_snapshot(region);
        }
    }

    fn continue_snapshot(&mut self, region: RegionId) {
        let Some(partial) = self.partial_snapshots.get_mut(&region) else { return };
        if let Some(snapshot) = self.regions[&region].continue_snapshot(partial) {
            self.partial_snapshots.remove(&region);
            self.save_snapshot(region, snapshot);
        }
    }

    pub(super) fn save_snapshot(&mut self, region: RegionId, snapshot: Vec<u8>) {
        self.replicas.handle_snapshot(region, snapshot.into());
        self.snapshot_ids.insert(region, self.regions[&region].id_count());
    }
}
