//! A region's steps in a [census](crate::census).

use meridian_world::{ObjectId, RegionId};

use super::{Region, Unsettled};
use crate::{
    Affected, Contents, Effects, Shipment,
    census::{Doubtful, News},
    handoff::{Handoff, Inbox, Outbox},
    record::Record,
    whereabouts::Hint,
};

impl Region {
    /// Takes word that this region's own log was recovered by force.
    pub(super) fn recover(&mut self, lineage: u64, effects: &mut impl Effects) {
        if self.census.learn(self.id, lineage) {
            self.enter_newest_epoch(true, effects);
        }
    }

    /// Notes its sender's lineage, and returns whether `shipment` belongs to this region's epoch.
    pub(super) fn is_current(&mut self, shipment: &Shipment, effects: &mut impl Effects) -> bool {
        self.census.learn(shipment.source, shipment.lineage);
        if self.census.news() == News::Settled && shipment.epoch == self.census.newest_epoch() {
            // The sender has heard the same, and has waited long enough for both.
            self.enter_newest_epoch(false, effects);
        }
        shipment.epoch == self.epoch()
    }

    pub(super) fn enter_newest_epoch(
        &mut self,
        has_lost_its_past: bool,
        effects: &mut impl Effects,
    ) {
        let epoch = self.census.newest_epoch();
        self.census.begin(self.id, &self.land, has_lost_its_past);
        // An id of which nothing is known here may have had versions in the part that is lost.
        self.horizon.cover(self.census.version_floor());
        self.inbox = Inbox::starting_at(epoch);
        self.whereabouts.doubt_all(|id| self.land.home_of(id) == self.id);
        let mut doubtful =
            std::mem::replace(&mut self.outbox, Outbox::starting_at(epoch)).unpack(&self.land);
        if has_lost_its_past {
            doubtful.iter_mut().for_each(|(_, it)| it.is_from_old_copy = true);
            doubtful.extend(self.take_all_records().into_iter().map(|(id, record)| {
                (id, Doubtful { record: Box::new(record), is_from_old_copy: true })
            }));
            // The copy's log may end with changes whose versions other changes were given.
            let raise = |version| crate::census::leap(version, self.census.version_floor());
            doubtful.iter_mut().for_each(|(_, it)| it.record.receipts.raise(raise));
        }
        for (id, doubtful) in doubtful {
            match self.land.home_of(id) {
                home if home == self.id => self.census.collect(id, doubtful),
                home => self.outbox.post(home, Handoff::Doubtful(id, doubtful)),
            }
        }
        self.claim_records();
        if self.census.awaited().is_empty() {
            self.end_census(effects);
        }
    }

    /// Empties the table, and takes its groups apart.
    fn take_all_records(&mut self) -> Vec<(ObjectId, Record)> {
        let roots = self.records.iter().filter(|(_, it)| it.is_root()).map(|(id, _)| *id);
        let mut records = Vec::with_capacity(self.records.len());
        for root in Vec::from_iter(roots) {
            records.extend(self.take_group(root).dissolve(&self.land));
        }
        records.extend(self.records.drain());
        // Replicas' tables differ in order, and their outboxes must not.
        records.sort_unstable_by_key(|(id, _)| *id);
        records
    }

    /// Tells every home which of its records are here, and that this is all.
    fn claim_records(&mut self) {
        let mut claims = vec![Vec::new(); self.land.region_count()];
        for (&id, record) in &self.records {
            let hint = Hint { region: self.id, version: record.progress() };
            claims[self.land.home_of(id).index()].push((id, hint));
        }
        for (home, mut claims) in self.land.regions().zip(claims).filter(|it| it.0 != self.id) {
            claims.sort_unstable_by_key(|(id, _)| *id);
            self.outbox.post(home, Handoff::Claims(claims));
        }
    }

    /// At the home: takes word of where some records are.
    pub(super) fn hear(&mut self, hints: Vec<(ObjectId, Hint)>) {
        for (id, hint) in hints {
            let may_be_new = self.census.is_incomplete() && !self.records.contains_key(&id);
            self.whereabouts.hear(id, hint, may_be_new);
        }
    }

    pub(super) fn end_census(&mut self, effects: &mut impl Effects) {
        let unclaimed = self.whereabouts.take_unclaimed();
        let is_held = |id| self.records.contains_key(&id) || self.whereabouts.hint(id).is_some();
        for (id, record) in self.census.end(unclaimed, is_held) {
            self.records.insert(id, record);
            self.settle(Unsettled { id, before: None, sets_data: true }, effects);
            self.reunite(id, effects);
        }
        effects.census_ended(self.census.affected());
    }

    /// Where to look for a record that isn't here. This very region, if there is none anywhere.
    ///
    /// While a home can't tell, it names a region that it is waiting for. If that one has stopped,
    /// the request is then refused or kept like any other that needs a stopped region.
    pub(super) fn next_stop(&self, id: ObjectId) -> RegionId {
        let (next, awaited) = (self.whereabouts.next_stop(id, &self.land), self.census.awaited());
        let Some(&first_awaited) = awaited.first() else { return next };
        let is_unknown = match self.whereabouts.hint(id) {
            Some(hint) => hint.is_doubted() && !awaited.contains(&next),
            None => next == self.id && self.census.is_incomplete(),
        };
        if is_unknown { first_awaited } else { next }
    }

    /// All that a copy holds which a forced recovery has passed over.
    pub fn into_contents(mut self) -> Contents {
        if let Some(old) = self.format1.take() {
            self.upgrade(*old);
        }
        self.contents()
    }

    /// The lineage in which this region was last recovered by force, or 0.
    pub fn lineage(&self) -> u64 {
        self.census.lineage_of(self.id)
    }

    /// Rises with each forced recovery, of any region, once this one has acted on it.
    pub fn epoch(&self) -> u64 {
        self.inbox.epoch()
    }

    /// How many homes have yet to confirm that they have heard from this region in its epoch.
    pub fn unconfirmed_claims(&self) -> usize {
        self.outbox.unconfirmed_claims()
    }

    /// The regions that this one must still hear from, since the last forced recovery.
    pub fn awaited_regions(&self) -> impl Iterator<Item = RegionId> {
        self.census.awaited().iter().copied()
    }

    /// What the last census that has ended here did to the ids whose home this is.
    pub fn affected(&self) -> &Affected {
        self.census.affected()
    }
}
