//! How much of the lane to another region a handoff takes.
//!
//! A lane delivers in order, so each handoff waits for all the freight ahead of it. The unit is that of [work](crate::Cost::work).

use meridian_world::RegionId;

use crate::{Lead, Region, Submission, appraisal::BYTES_A_VISIT};

/// That of a record without its data.
const RECORD_FREIGHT: usize = 16;

pub(crate) fn freight_of(records: usize, carried_bytes: usize) -> usize {
    records * RECORD_FREIGHT + carried_bytes / BYTES_A_VISIT
}

impl Region {
    /// The freight of each handoff that `target` has yet to confirm, in order, but for the first few that are `skipped`.
    pub fn freight_for(&self, target: RegionId, skipped: usize) -> impl Iterator<Item = usize> {
        let waiting = self.outbox().waiting_for(target).skip(skipped);
        waiting.map(|it| freight_of(it.weight(), it.carried_bytes()))
    }

    /// How many handoffs `target` has confirmed, counted from a number that never goes back.
    pub fn confirmed_by(&self, target: RegionId) -> u64 {
        self.outbox().confirmed(target)
    }

    /// The other region to which a change would send its object, if it were made.
    #[inline]
    pub(crate) fn destination_of(
        &self,
        Submission { change, lead, .. }: &Submission,
    ) -> Option<RegionId> {
        let destination = match (change.edit.place(), lead) {
            (Some(place), _) => self.land().region_at(place),
            (None, _) if change.edit.is_deletion() => self.land().home_of(change.id),
            (None, &(Lead::In(region) | Lead::InOrBeyond(region))) => region,
            (None, _) => return None,
        };
        (destination != self.id()).then_some(destination)
    }
}
