//! Beside a slow disk, an owner-to-be proposes its first entry as soon as it is elected.
//!
//! That entry then shares a write with the one that confirms the election, and the region opens a whole write sooner.
//! It has only a `TakeOver`, which depends on nothing that the last owner may have committed.

use meridian_region::Entry;
use meridian_world::RegionId;

use super::Host;
use crate::ownership::take_over;

impl Host {
    pub(super) fn handle_election(&mut self, region: RegionId, term: u64, lineage: u64) {
        self.heirs.remove(&region);
        // Otherwise the first entry is of another kind, or there must be none.
        let is_usual =
            lineage <= self.regions[&region].lineage() && self.out_of_step_since.is_none();
        if is_usual && self.disk_watch.is_any_write_long() {
            let now = self.timeouts.real_now();
            self.clock = self.clock.next();
            let command = take_over(self.settings.incarnation, now).encode();
            let entry = Entry::join(self.clock, &[], &command);
            if self.replicas.propose_first(region, term, entry.into()).is_ok() {
                self.heirs.insert(region, now);
            }
        }
    }
}
