//! Work that is done a little at a time: snapshots, and applying the entries of regions that others own.
//!
//! This thread also carries its own server's changes and feeds, and they would wait for any long job.

use meridian_world::RegionId;

use super::Host;
use crate::follower::Unapplied;

impl Host {
    /// Takes the next part of each snapshot that is under way, and works off any backlog of entries.
    pub(super) fn tend_copies(&mut self) {
        if self.is_handing_over() {
            return;
        }
        for region in Vec::from_iter(self.unapplied.keys().copied()) {
            self.apply_batch(region);
        }
        for region in Vec::from_iter(self.snapshotting.iter().copied()) {
            self.continue_snapshot(region);
        }
    }

    /// Applies some entries if they are due.
    pub(super) fn apply_batch(&mut self, region: RegionId) {
        let is_elected = self.replicas.leader(region) == Some(self.settings.me);
        let unapplied = self.unapplied.get_mut(&region);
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

    pub(super) fn begin_snapshot(&mut self, id: RegionId) {
        self.bring_up_to_date(id);
        let region = self.regions.get_mut(&id).expect("a region is restored before its entries");
        self.snapshot_ids.insert(id, region.id_count());
        match region.begin_snapshot() {
            Some(whole) => self.replicas.handle_snapshot(id, whole.into()),
            None => _ = self.snapshotting.insert(id),
        }
    }

    /// The copy is about to be replaced or removed, so a snapshot that is under way can't wait.
    pub(super) fn finish_snapshot(&mut self, region: RegionId) {
        while self.snapshotting.contains(&region) {
            self.continue_snapshot(region);
        }
    }

    fn continue_snapshot(&mut self, id: RegionId) {
        let region = self.regions.get_mut(&id).expect("its snapshot is finished before it goes");
        if let Some(snapshot) = region.continue_snapshot() {
            self.snapshotting.remove(&id);
            self.replicas.handle_snapshot(id, snapshot.into());
        }
    }
}
