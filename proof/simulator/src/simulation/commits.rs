//! What regions commit, as the history records it.
//!
//! A follower puts off applying its entries, and an owner may die before it has told anyone of one. So
//! each replica has a shadow here, which applies every entry as soon as the replica knows it committed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use meridian_checker::StateLog;
use meridian_region::{
    Admission, Affected, Answer, Effects, Emitted, Emitter, Region, Transition, Unheard,
};
use meridian_replication::Event;
use meridian_world::{
    HashMap, Hashing, Land, Moment, Object, ObjectId, RegionId, ServerId, Version,
};

/// Real servers list their tables in different orders, and must still agree.
const FOLLOWERS_SECRET: u64 = 0x5EED;

pub(super) struct Commits {
    /// By server and region. The first applies entries as an owner does, and the second as a follower.
    shadows: BTreeMap<(usize, RegionId), [Region; 2]>,
    pub stock: Stock,
    /// A recovery has been forced.
    pub is_recovering: bool,
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<meridian_region::Bug>,
}

/// Every version that has been committed so far.
pub(super) struct Stock {
    log: StateLog,
    land: Land,
    versions: HashMap<(ObjectId, Version), Option<Object>>,
    /// Each id's highest version, and the region that has it or is about to.
    newest: HashMap<ObjectId, (Version, RegionId)>,
    /// Since when each loose object has been in that region, unless it is still on its way there.
    arrived: HashMap<ObjectId, Moment>,
    /// In order of version.
    visits: HashMap<ObjectId, Vec<Visit>>,
    /// When the last version was committed.
    pub changed_at: Moment,
    /// Each home and epoch whose census has ended, and when.
    censuses: BTreeMap<(RegionId, u64), Moment>,
    restored: BTreeSet<(ObjectId, Version)>,
}

/// A region has had one version of an object, or has been sent it.
struct Visit {
    version: Version,
    region: RegionId,
    at: Moment,
}

impl Commits {
    pub fn new(log: StateLog, land: Land) -> Self {
        let (versions, newest, arrived, visits, changed_at, censuses, restored) =
            Default::default();
        Self {
            shadows: BTreeMap::new(),
            is_recovering: false,
            stock: Stock {
                log,
                land,
                versions,
                newest,
                arrived,
                visits,
                changed_at,
                censuses,
                restored,
            },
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
                let outdated = self.stock.outdated_in(self.is_recovering.then_some(owner));
                let (stock, has_ended_census) = (&mut self.stock, false);
                let mut listener = Listener { now, region, stock, outdated, has_ended_census };
                owner.apply(&entry, &mut listener);
                if listener.has_ended_census {
                    self.stock.note_census(now, owner);
                }
            }
            _ => {}
        }
    }
}

impl Stock {
    fn note(&mut self, now: Moment, (id, version): (ObjectId, Version), object: Option<Object>) {
        if self.versions.get(&(id, version)) != Some(&object) {
            self.log.commit(now, id, version, object.as_ref());
            self.versions.insert((id, version), object);
            self.changed_at = now;
        }
    }

    /// The versions of those records in a `region` that are known to have had later ones.
    fn outdated_in(&self, region: Option<&Region>) -> HashMap<ObjectId, Version> {
        let records = region.into_iter().flat_map(Region::owned).map(|it| (it.id, it.version));
        records.filter(|(id, own)| self.newest.get(id).is_some_and(|it| it.0 > *own)).collect()
    }

    /// Records the ids that are lost, as a census ends in their `home`.
    fn note_census(&mut self, now: Moment, home: &Region) {
        if *self.censuses.entry((home.id(), home.epoch())).or_insert(now) < now {
            return;
        }
        // The same entry may have begun a new record, for a request that was waiting.
        let is_known = |it: &Transition| self.versions.contains_key(&(it.id, it.version));
        let owned = home.owned().filter(is_known).map(|it| it.id);
        let kept = BTreeSet::from_iter(owned.chain(home.affected().restored.iter().copied()));
        for id in BTreeSet::from_iter(self.newest.keys().copied()).difference(&kept) {
            if self.land.home_of(*id) == home.id() && home.trail(*id).is_none() {
                self.log.lost(now, *id);
            }
        }
    }

    /// Whether a census has ended in every home within `span`.
    pub fn was_reconciled_in(&self, span: Range<Moment>) -> bool {
        let ended = self.censuses.iter().filter(|(_, at)| span.contains(at));
        BTreeSet::from_iter(ended.map(|((home, _), _)| home)).len() == self.land.region_count()
    }

    /// When the last census ended, if there was any.
    pub fn reconciled_at(&self) -> Option<Moment> {
        self.censuses.values().copied().max()
    }

    pub fn object(&self, id: ObjectId) -> Option<&Object> {
        self.versions[&(id, self.newest.get(&id)?.0)].as_ref()
    }

    /// Each region that may have had the record of `id` from `since` on.
    pub fn regions_since(&self, id: ObjectId, since: Moment) -> Vec<RegionId> {
        if self.arrived.get(&id).is_some_and(|&at| at < since) {
            return Vec::from_iter(self.region_of(id));
        }
        let visits = self.visits.get(&id).map_or(&[][..], Vec::as_slice);
        let then = visits.iter().filter(|it| it.at < since).map(|it| it.version).max();
        visits.iter().filter(|it| Some(it.version) >= then).map(|it| it.region).collect()
    }

    fn note_visit(&mut self, id: ObjectId, visit: Visit) {
        let visits = self.visits.entry(id).or_default();
        let mut alike = visits.iter().rev().take_while(|it| it.version == visit.version);
        if alike.all(|it| it.region != visit.region) {
            visits.push(visit);
        }
    }

    pub fn region_of(&self, id: ObjectId) -> Option<RegionId> {
        self.newest.get(&id).map(|&(_, region)| region)
    }
}

struct Listener<'a> {
    now: Moment,
    region: RegionId,
    stock: &'a mut Stock,
    /// The versions, before this entry, of those records that are known to have had later ones.
    outdated: HashMap<ObjectId, Version>,
    has_ended_census: bool,
}

impl Effects for Listener<'_> {
    fn changed(&mut self, Transition { id, version, after, departure, .. }: Transition<'_>) {
        let (stock, region) = (&mut *self.stock, departure.map_or(self.region, |it| it.target));
        let object = after.map(|(pose, data)| Object { id, version, pose, data: data.clone() });
        if stock.newest.get(&id).is_none_or(|newest| version >= newest.0) {
            for region in [self.region, region] {
                stock.note_visit(id, Visit { version, region, at: self.now });
            }
        }
        if version == Version(0) {
            return;
        }
        // A replica that lags only repeats what is known.
        let is_behind = stock.newest.get(&id).is_some_and(|newest| version < newest.0);
        if let Some(before) = self.outdated.get(&id).or(is_behind.then_some(&Version(0)))
            && !stock.versions.contains_key(&(id, version))
        {
            stock.log.forked(self.now, id, before.next());
        }
        stock.note(self.now, (id, version), object);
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

    fn census_ended(&mut self, _: &Affected) {
        self.has_ended_census = true;
    }

    fn restored(&mut self, id: ObjectId, version: Version) {
        // A record that has lost nothing may already be above the floor, and then it doesn't leap.
        if !self.stock.versions.contains_key(&(id, version))
            && self.stock.restored.insert((id, version))
        {
            self.stock.log.restored(self.now, id, version);
        }
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}

    fn received(&mut self, _: RegionId, _: Admission) {}
}
