//! The censuses that follow forced recoveries. Every replica goes through each, and only the first counts.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use meridian_region::Region;
use meridian_world::{Land, Moment, ObjectId, RegionId, Version};

pub(super) struct Censuses {
    pub land: Land,
    /// By home and epoch.
    ended_at: BTreeMap<(RegionId, u64), Moment>,
    /// When each region had had the verdicts of all other homes too.
    settled_at: BTreeMap<(RegionId, u64), Moment>,
    restored: BTreeSet<(ObjectId, Version)>,
}

impl Censuses {
    pub fn new(land: Land) -> Self {
        let (ended_at, settled_at, restored) = Default::default();
        Self { land, ended_at, settled_at, restored }
    }

    /// Returns whether that is news.
    pub fn note_end(&mut self, now: Moment, home: &Region) -> bool {
        *self.ended_at.entry((home.id(), home.epoch())).or_insert(now) == now
    }

    /// Returns whether that is news.
    pub fn note_restored(&mut self, id: ObjectId, version: Version) -> bool {
        self.restored.insert((id, version))
    }

    /// Takes a `region` as it is after an entry.
    pub fn note_entry(&mut self, now: Moment, region: &Region) {
        let key = (region.id(), region.epoch());
        if self.ended_at.contains_key(&key) && region.awaited_regions().next().is_none() {
            self.settled_at.entry(key).or_insert(now);
        }
    }

    /// When the first census of this `home`'s epoch ended, in any home.
    pub fn first_end(&self, home: &Region) -> Option<Moment> {
        self.ended_at.iter().filter(|((_, epoch), _)| *epoch == home.epoch()).map(|it| *it.1).min()
    }

    /// Whether every region has heard the last of one within `span`. Until then its doubtful records wait.
    pub fn have_settled_in(&self, span: Range<Moment>) -> bool {
        let settled = self.settled_at.iter().filter(|(_, at)| span.contains(at));
        BTreeSet::from_iter(settled.map(|((it, _), _)| it)).len() == self.land.region_count()
    }

    pub fn last_end(&self) -> Option<Moment> {
        self.ended_at.values().copied().max()
    }
}
