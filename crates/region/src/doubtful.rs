//! The records that a region has set apart in a [census](crate::census), until their homes say
//! whether each is the newest of its id.
//!
//! The ids of one group have many homes. So the records stay here, in their groups, and only word of
//! them travels. If nothing was lost, every home chooses the same copy of a group, and it is restored whole.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{Land, ObjectId, RegionId, Version};
use serde::{Deserialize, Serialize};

use crate::{
    census::{History, Offer, Origin, Verdict},
    forest::Forest,
    group::Group,
    leap::Leap,
    record::Record,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubtful {
    /// An id may be in several, since it may have left this region and come back.
    groups: Vec<(Group, Origin)>,
    /// The homes that have yet to give a verdict.
    awaited: BTreeSet<RegionId>,
    /// The ids that the verdicts so far have chosen, each with the index of its group.
    chosen: BTreeMap<ObjectId, u32>,
}

impl Doubtful {
    pub fn push(&mut self, group: Group, origin: Origin) {
        self.groups.push((group, origin));
    }

    /// This region has lost some of its past.
    pub fn distrust(&mut self, floor: Version, is_lossy: bool) {
        for (group, origin) in &mut self.groups {
            *origin = Origin::RecoveredOutbox.max(*origin);
            group.0.iter_mut().for_each(|(_, record)| Leap(floor).distrust(record, is_lossy));
        }
    }

    /// Forgets the verdicts of any earlier census, and returns the offers for each home.
    pub fn offer_all(&mut self, land: &Land) -> BTreeMap<RegionId, Vec<Offer>> {
        let mut offers = BTreeMap::<_, Vec<_>>::new();
        for offer in (0..self.groups.len()).flat_map(|index| self.offers_of(index)) {
            offers.entry(land.home_of(offer.id)).or_default().push(offer);
        }
        (self.awaited, self.chosen) = (offers.keys().copied().collect(), BTreeMap::new());
        offers
    }

    /// Adds a record whose id has this `home`, and returns the offer for it.
    pub fn offer_one(
        &mut self,
        (id, record): (ObjectId, Record),
        origin: Origin,
        home: RegionId,
    ) -> Vec<Offer> {
        let (index, is_live) = (self.groups.len(), record.body.is_some());
        self.push(Group::of_one(id, record), origin);
        self.awaited.insert(home);
        // Such a record has no history, since format 2 kept none.
        self.offers_of(index).map(|it| Offer { is_live, history: None, ..it }).collect()
    }

    fn offers_of(&self, index: usize) -> impl Iterator<Item = Offer> {
        let (Group(members), origin) = &self.groups[index];
        members.iter().map(move |(id, record)| Offer {
            id: *id,
            group: index as u32,
            progress: record.progress(),
            origin: *origin,
            is_live: record.body.is_some() || record.saved.has_anything_for_a_login(),
            history: Some(history(record, *origin)),
        })
    }

    pub fn hear(&mut self, home: RegionId, verdict: Verdict) {
        if self.awaited.remove(&home) {
            self.chosen.extend(verdict);
        }
    }

    pub fn groups(&self) -> impl ExactSizeIterator<Item = &Group> {
        self.groups.iter().map(|(group, _)| group)
    }

    pub fn awaited(&self) -> &BTreeSet<RegionId> {
        &self.awaited
    }

    /// Whether the id's record is one of these, and waits only for the verdicts on others.
    pub fn is_chosen(&self, id: ObjectId) -> bool {
        self.chosen.contains_key(&id)
    }

    /// Whether some of these are this region's own objects, and not just copies from its outbox.
    pub fn has_table(&self) -> bool {
        self.groups.iter().any(|(_, origin)| *origin == Origin::RecoveredTable)
    }

    /// The ids of those.
    pub fn ids_in_table(&self) -> impl Iterator<Item = ObjectId> {
        let table = self.groups.iter().filter(|(_, origin)| *origin == Origin::RecoveredTable);
        table.flat_map(|(group, _)| group.ids())
    }

    /// Once every verdict is in, returns the chosen records and drops the rest. Viewers may hold
    /// later versions with other contents, so each record leaps to `floor`.
    pub fn take_restored(&mut self, floor: Version, land: &Land) -> Vec<Group> {
        if !self.awaited.is_empty() {
            return Vec::new();
        }
        let Self { groups, chosen, .. } = std::mem::take(self);
        let mut restored = Vec::new();
        for ((group, _), index) in groups.into_iter().zip(0..) {
            restored.extend(Forest::split(group, |id| chosen.get(&id) != Some(&index), land).0);
        }
        for (_, record) in restored.iter_mut().flat_map(|group| &mut group.0) {
            Leap(floor).restore(record);
        }
        restored
    }
}

fn history(record: &Record, origin: Origin) -> History {
    let committed = match record.progress_on_arrival {
        arrived if origin != Origin::Outbox && arrived > Version(0) => arrived,
        _ => record.progress(),
    };
    History { committed, changed_by: record.receipts.newest_stamp() }
}
