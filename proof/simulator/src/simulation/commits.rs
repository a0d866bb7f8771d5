//! What regions commit, as the history records it.
//!
//! A follower puts off applying its entries, and an owner may die before it has told anyone of one. So
//! each replica has a shadow here, which applies every entry as soon as the replica knows it committed.

use std::collections::{BTreeMap, BTreeSet};

use meridian_checker::StateLog;
use meridian_region::{
    Admission, Affected, Answer, Effects, Emitted, Emitter, Entry, PledgeEvent, Region, Stint,
    Stretch, Transition, Unheard,
};
use meridian_replication::{Event, Risk};
use meridian_world::{
    HashMap, Hashing, Land, Moment, Object, ObjectId, Pledge, RegionId, ServerId, Stamp, Version,
};

use super::{censuses::Censuses, excursions::Excursions, pledges::Pledges, visits::Visits};

/// Real servers list their tables in different orders, and must still agree.
const FOLLOWERS_SECRET: u64 = 0x5EED;

pub(super) struct Commits {
    /// By server and region. The first applies entries as an owner does, and the second as a follower.
    shadows: BTreeMap<(usize, RegionId), [Region; 2]>,
    pub stock: Stock,
    /// A recovery has been forced.
    is_recovering: bool,
    /// The stamp of the last entry that each owner of each region has committed.
    stint_ends: BTreeMap<(RegionId, u32), Stamp>,
    /// The regions that are committing what their chosen copies had, in a recovery that can lose
    /// entries. Each has the time of its order.
    reviving: BTreeMap<RegionId, Moment>,
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<meridian_region::Bug>,
}

/// Every version that has been committed so far.
pub(super) struct Stock {
    log: StateLog,
    versions: BTreeMap<(ObjectId, Version), Option<Object>>,
    /// Each id's highest version, and the region that has it or is about to.
    newest: HashMap<ObjectId, (Version, RegionId)>,
    /// When the last of them was.
    pub changed_at: Moment,
    pub visits: Visits,
    pub censuses: Censuses,
    pub excursions: Excursions,
    pub pledges: Pledges,
    /// The regions that have ever had each id's record, with its home.
    pub regions: BTreeMap<ObjectId, BTreeSet<RegionId>>,
}

impl Commits {
    pub fn new(log: StateLog, land: Land) -> Self {
        let (versions, newest, changed_at, visits, excursions, pledges, regions) =
            Default::default();
        let censuses = Censuses::new(land);
        Self {
            shadows: BTreeMap::new(),
            is_recovering: false,
            stint_ends: BTreeMap::new(),
            reviving: BTreeMap::new(),
            stock: Stock {
                log,
                versions,
                newest,
                changed_at,
                visits,
                censuses,
                excursions,
                pledges,
                regions,
            },
            #[cfg(feature = "planted-bugs")]
            bug: None,
        }
    }

    pub fn note_recovery(&mut self, now: Moment, region: RegionId, risk: Risk) {
        self.is_recovering = true;
        if risk != Risk::MinorityAbsent {
            self.reviving.insert(region, now);
        }
    }

    /// That of each copy of each region.
    pub fn lineages(&self) -> impl Iterator<Item = (RegionId, u64)> {
        self.shadows.values().map(|[it, _]| (it.id(), it.lineage()))
    }

    /// Whether a forced recovery has left some region without an entry that it had committed.
    pub fn have_lost_any(&self) -> bool {
        let is_lost = |(&(region, stint), &end): (&(RegionId, u32), &Stamp)| {
            let copies = self.shadows.values().map(|[it, _]| it).filter(|it| it.id() == region);
            let newest = copies.max_by_key(|it| (it.lineage(), it.stamp()));
            newest.is_some_and(|it| it.lineage() > 0 && it.stints().at(end) != Some(Stint(stint)))
        };
        self.stint_ends.iter().any(is_lost)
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
                let stock = &mut self.stock;
                stock.excursions.begin_entry(
                    now,
                    region,
                    Entry::stamp_after(owner.stamp(), &entry),
                );
                stock.note_ancestors(now);
                let outdated = stock.outdated_in(self.is_recovering.then_some(owner));
                let is_repeat = stock.excursions.is_repeat() && !self.is_recovering;
                let revived_at = self.reviving.get(&region).copied();
                let mut listener = Listener {
                    now,
                    region,
                    stock,
                    outdated,
                    revived_at,
                    is_repeat,
                    has_ended_census: false,
                    used_again: BTreeSet::new(),
                };
                owner.apply(&entry, &mut listener);
                if let Some(Stint(stint)) = owner.stints().current() {
                    let end = self.stint_ends.entry((region, stint)).or_default();
                    *end = owner.stamp().max(*end);
                }
                if !is_repeat {
                    owner.check_invariants();
                }
                if let Listener { has_ended_census: true, used_again, .. } = listener {
                    stock.note_census(now, owner, &used_again);
                }
                stock.censuses.note_entry(now, owner);
                stock.excursions.end_entry(now, owner);
            }
            Event::Leading { region, .. } => _ = self.reviving.remove(&region),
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

    fn note_ancestors(&mut self, now: Moment) {
        let mut excursions = std::mem::take(&mut self.excursions);
        excursions.note_ancestors(now, |id| self.object(id)?.data.parent());
        self.excursions = excursions;
    }

    /// The versions of those records in a `region` that are known to have had later ones.
    fn outdated_in(&self, region: Option<&Region>) -> HashMap<ObjectId, Version> {
        let records = region.into_iter().flat_map(Region::owned).map(|it| (it.id, it.version));
        records.filter(|(id, own)| self.newest.get(id).is_some_and(|it| it.0 > *own)).collect()
    }

    /// Records the ids that are lost, as a census ends in their `home`.
    fn note_census(&mut self, now: Moment, home: &Region, used_again: &BTreeSet<ObjectId>) {
        if !self.censuses.note_end(now, home) {
            return;
        }
        // From then on its parent's id may be in use again, and a lost child doesn't hang from that.
        let since = self.censuses.first_end(home).unwrap_or(now);
        // The same entry may have begun a new record, for a request that was waiting.
        let is_known = |it: &Transition| self.versions.contains_key(&(it.id, it.version));
        let owned = home.owned().filter(is_known).map(|it| it.id);
        let kept = BTreeSet::from_iter(owned.chain(home.affected().restored.iter().copied()));
        let is_lost = |id: &ObjectId| {
            used_again.contains(id) || !kept.contains(id) && home.trail(*id).is_none()
        };
        for id in &BTreeSet::from_iter(self.newest.keys().copied()) {
            if self.censuses.land.home_of(*id) == home.id() && is_lost(id) {
                self.log.lost(since, *id);
            }
        }
    }

    pub fn object(&self, id: ObjectId) -> Option<&Object> {
        self.versions[&(id, self.newest.get(&id)?.0)].as_ref()
    }

    pub fn newest_versions(&self) -> impl Iterator<Item = (ObjectId, Version)> {
        self.newest.iter().map(|(&id, &(version, _))| (id, version))
    }

    /// What an id has been, from the `first` of these versions on.
    pub fn states_since(
        &self,
        id: ObjectId,
        first: Version,
    ) -> impl Iterator<Item = Option<&Object>> {
        let newest = self.newest[&id].0;
        let states = self.versions.range((id, first)..).take_while(move |it| *it.0 <= (id, newest));
        states.map(|(_, state)| state.as_ref())
    }

    pub fn states(&self) -> impl Iterator<Item = (&(ObjectId, Version), &Option<Object>)> {
        self.versions.iter()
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
    /// When the recovery was forced that has committed this entry, if it could lose others.
    revived_at: Option<Moment>,
    /// A replica that lags may repeat an object's newest version from before the object left with it.
    is_repeat: bool,
    has_ended_census: bool,
    /// The ids that its census has found lost, and that the same entry has created again.
    used_again: BTreeSet<ObjectId>,
}

impl Listener<'_> {
    /// A recovery may make a version again. That is a fork, whether a change or an event is the first to tell of it.
    fn note_state(&mut self, (id, version): (ObjectId, Version), object: Option<Object>) {
        let stock = &mut *self.stock;
        // A replica that lags only repeats what is known.
        let is_behind = stock.newest.get(&id).is_some_and(|newest| version < newest.0);
        let is_new = !stock.versions.contains_key(&(id, version));
        if let Some(before) = self.outdated.get(&id).or(is_behind.then_some(&Version(0)))
            && is_new
        {
            stock.log.forked(self.now, id, before.next());
        }
        stock.note(self.now, (id, version), object);
        if let Some(forced_at) = self.revived_at.filter(|_| is_new) {
            stock.log.revived(forced_at, id, version);
        }
    }
}

impl Effects for Listener<'_> {
    fn changed(&mut self, step: Transition<'_>) {
        let Transition { id, version, after, departure, .. } = step;
        let (stock, region) = (&mut *self.stock, departure.map_or(self.region, |it| it.target));
        let object = after.map(|(pose, data)| Object { id, version, pose, data: data.clone() });
        if !self.is_repeat && stock.newest.get(&id).is_none_or(|newest| version >= newest.0) {
            stock.visits.note(self.now, self.region, &step);
        }
        stock.regions.entry(id).or_default().extend([self.region, stock.censuses.land.home_of(id)]);
        if version == Version(0) {
            return;
        }
        let has_leapt = stock.newest.get(&id).is_some_and(|it| it.0.0 >> 32 < version.0 >> 32);
        let is_creation = after.is_some() && step.created == version;
        self.used_again.extend((self.has_ended_census && has_leapt && is_creation).then_some(id));
        self.note_state((id, version), object);
        let stock = &mut *self.stock;
        stock.excursions.note(&step);
        // A group changes its region with no new version, when its root moves.
        let newest = stock.newest.entry(id).or_insert((version, region));
        if version >= newest.0 {
            *newest = (version, region);
        }
    }

    /// A subscriber may be sent this state, though the entry goes on to another.
    fn emitted(&mut self, _: Emitter<'_>, event: &Emitted) {
        if let Some(object) = event.origin.line.0.first() {
            self.note_state((object.id, object.version), Some(object.clone()));
        }
    }

    fn pledged(&mut self, pledge: &Pledge, event: PledgeEvent) {
        self.stock.pledges.note(self.now, pledge, event);
    }

    fn sets_out(&mut self, id: ObjectId, stretch: Stretch) {
        self.stock.excursions.note_stretch(id, stretch);
    }

    fn census_ended(&mut self, _: &Affected) {
        self.has_ended_census = true;
    }

    fn restored(&mut self, id: ObjectId, version: Version) {
        // A record that has lost nothing may already be above the floor, and then it doesn't leap.
        if !self.stock.versions.contains_key(&(id, version))
            && self.stock.censuses.note_restored(id, version)
        {
            self.stock.log.restored(self.now, id, version);
        }
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}

    fn received(&mut self, _: RegionId, _: Admission) {}
}
