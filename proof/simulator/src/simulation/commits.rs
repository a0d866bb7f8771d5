//! What regions commit, as the history records it.
//!
//! A follower puts off applying its entries, and an owner may die before it has told anyone of one. So
//! each replica has a shadow here, which applies every entry as soon as the replica knows it committed.

use std::collections::{BTreeMap, BTreeSet};

use meridian_checker::StateLog;
use meridian_region::{
    Admission, Answer, Effects, Emitted, Emitter, Entry, Region, Transition, Unheard,
};
use meridian_replication::Event;
use meridian_world::{HashMap, Hashing, Moment, Object, ObjectId, RegionId, ServerId, Version};

use super::excursions::Excursions;

/// Real servers list their tables in different orders, and must still agree.
const FOLLOWERS_SECRET: u64 = 0x5EED;

pub(super) struct Commits {
    /// By server and region. The first applies entries as an owner does, and the second as a follower.
    shadows: BTreeMap<(usize, RegionId), [Region; 2]>,
    pub stock: Stock,
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<meridian_region::Bug>,
}

/// Every version that has been committed so far.
pub(super) struct Stock {
    log: StateLog,
    versions: HashMap<(ObjectId, Version), Option<Object>>,
    /// Each id's highest version, and the region that has it or is about to.
    newest: HashMap<ObjectId, (Version, RegionId)>,
    /// Since when each loose object has been in that region, unless it is still on its way there.
    arrived: HashMap<ObjectId, Moment>,
    /// When the last of them was.
    pub changed_at: Moment,
    excursions: Excursions,
}

impl Commits {
    pub fn new(log: StateLog) -> Self {
        let (versions, newest, arrived, changed_at, excursions) = Default::default();
        Self {
            shadows: BTreeMap::new(),
            stock: Stock { log, versions, newest, arrived, changed_at, excursions },
            #[cfg(feature = "planted-bugs")]
            bug: None,
        }
    }

    /// The regions that a follower would have in another state than an owner, after the same entries.
    pub fn divergent_regions(&self) -> BTreeSet<RegionId> {
        let divergent = self.shadows.iter().filter(|(_, [owner, follower])| owner != follower);
        divergent.map(|(&(_, region), _)| region).collect()
    }

    pub fn take(&mut self, now: Moment, server: usize, event: Event) {
        match event {
            Event::Restored { region, state } => {
                let restore = |secret| Hashing::with_stand_in(secret, || Region::restore(&state));
                self.shadows.insert((server, region), [0, FOLLOWERS_SECRET].map(restore));
                #[cfg(feature = "planted-bugs")]
                if let (Some(bug), Some(both)) = (self.bug, self.shadows.get_mut(&(server, region)))
                {
                    both.iter_mut().for_each(|it| it.plant(bug));
                }
            }
            Event::Committed { region, entry } => {
                let shadow = self.shadows.get_mut(&(server, region));
                let [owner, follower] = shadow.expect("a region is restored before its entries");
                Hashing::with_stand_in(FOLLOWERS_SECRET, || follower.apply(&entry, &mut Unheard));
                let stamp = Entry::stamp_after(owner.stamp(), &entry);
                self.stock.excursions.begin_entry(now, region, stamp);
                owner.apply(&entry, &mut Listener { now, region, stock: &mut self.stock });
                self.stock.excursions.end_entry();
            }
            _ => {}
        }
    }
}

impl Stock {
    fn note(&mut self, now: Moment, (id, version): (ObjectId, Version), object: Option<Object>) {
        if self.versions.get(&(id, version)) != Some(&object) {
            self.log.commit(now, id, version, object.as_ref());
            self.excursions
                .stuck_since(id)
                .into_iter()
                .for_each(|it| self.log.stuck(it, id, version));
            self.versions.insert((id, version), object);
            self.changed_at = now;
        }
    }

    pub fn object(&self, id: ObjectId) -> Option<&Object> {
        self.versions[&(id, self.newest.get(&id)?.0)].as_ref()
    }

    /// The region that has a loose object, and since when it has had it.
    pub fn at_rest(&self, id: ObjectId) -> Option<(RegionId, Moment)> {
        self.region_of(id).zip(self.arrived.get(&id).copied())
    }

    pub fn region_of(&self, id: ObjectId) -> Option<RegionId> {
        self.newest.get(&id).map(|&(_, region)| region)
    }
}

struct Listener<'a> {
    now: Moment,
    region: RegionId,
    stock: &'a mut Stock,
}

impl Effects for Listener<'_> {
    fn changed(&mut self, step: Transition<'_>) {
        let Transition { id, version, after, departure, .. } = step;
        let (stock, region) = (&mut *self.stock, departure.map_or(self.region, |it| it.target));
        let object = after.map(|(pose, data)| Object { id, version, pose, data: data.clone() });
        if version == Version(0) {
            return;
        }
        stock.note(self.now, (id, version), object);
        stock.excursions.note(&step);
        // A group changes its region with no new version, when its root moves.
        let newest = stock.newest.entry(id).or_insert((version, region));
        if version >= newest.0 {
            let is_loose = after.is_some_and(|(_, data)| data.parent().is_none());
            let has_moved = std::mem::replace(newest, (version, region)).1 != region;
            if has_moved || departure.is_some() || !is_loose {
                stock.arrived.remove(&id);
            }
            if departure.is_none() && is_loose {
                stock.arrived.entry(id).or_insert(self.now);
            }
        }
    }

    /// A subscriber may be sent this state, though the entry goes on to another.
    fn emitted(&mut self, _: Emitter<'_>, event: &Emitted) {
        if let Some(object) = event.origin.line.0.first() {
            self.stock.note(self.now, (object.id, object.version), Some(object.clone()));
        }
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}

    fn received(&mut self, _: RegionId, _: Admission) {}
}
