//! Dropping what no retry can need any more, so that memory follows the live world.

use super::Region;

impl Region {
    /// Drops the receipts that are past the retry limit, and the records that then say nothing.
    ///
    /// A record with no object is always at its id's home. So is the next creation of that id, which
    /// the horizon's stamp keeps from being an old one, and its version from starting too low.
    pub(super) fn collect(&mut self) {
        if self.census.is_incomplete() {
            // An old record of a deleted id may yet come, and only its deletion would overrule it.
            return;
        }
        let Self { records, horizon, stamp, .. } = self;
        horizon.advance(*stamp);
        records.retain(|_, record| {
            let is_spent = record.forget_before(horizon.stamp(), *stamp);
            if is_spent {
                horizon.cover(record.progress());
            }
            !is_spent
        });
        records.shrink_to(2 * records.len());
        self.whereabouts.shrink();
        let strays = std::mem::take(&mut self.strays).into_iter();
        self.strays = strays.filter(|&(_, id)| self.former_of(id).is_some()).collect();
    }

    /// How many records it has, and pointers to records that are elsewhere.
    pub fn id_count(&self) -> usize {
        let old = self.format1.as_ref().map(|old| old.records.len() + old.whereabouts.away.len());
        old.unwrap_or(self.records.len() + self.whereabouts.len())
    }
}
