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
    restored: BTreeSet<(ObjectId, Version)>,
}

impl Censuses {
    pub fn new(land: Land) -> Self {
        Self { land, ended_at: BTreeMap::new(), restored: BTreeSet::new() }
    }

    /// Returns whether that is news.
    pub fn note_end(&mut self, now: Moment, home: &Region) -> bool {
        *self.ended_at.entry((home.id(), home.epoch())).or_insert(now) == now
    }

    /// Returns whether that is news.
    pub fn note_restored(&mut self, id: ObjectId, version: Version) -> bool {
        self.restored.insert((id, version))
    }

    /// When the first census of this `home`'s epoch ended, in any home.
    pub fn first_end(&self, home: &Region) -> Option<Moment> {
        self.ended_at.iter().filter(|((_, epoch), _)| *epoch == home.epoch()).map(|it| *it.1).min()
    }

    /// Whether one has ended in every home within `span`.
    pub fn have_ended_in(&self, span: Range<Moment>) -> bool {
        let ended = self.ended_at.iter().filter(|(_, at)| span.contains(at));
        BTreeSet::from_iter(ended.map(|((home, _), _)| home)).len() == self.land.region_count()
    }

    pub fn last_end(&self) -> Option<Moment> {
        self.ended_at.values().copied().max()
    }
}
