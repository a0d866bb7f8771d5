//! Many regions' pages, merged so that no object ever goes backward.
//!
//! An object's events carry rising stamps from region to region, so the newest wins whichever feed
//! brings it. That needs a memory of each object, and memory must end. What takes its place is the
//! *floor*: a stamp above everything that has been forgotten. A stranger from a feed that is still
//! below the floor may be a ghost, and is withheld until its feed catches up.
//!
//! An object is removed only on evidence that it was deleted, or can't be seen from the interest. One
//! that its region has lost with no such word is an *orphan*. It stays until another region tells of
//! it, or until it has been read by id.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use meridian_region::{Emitted, Found, IdTable, WriterId};
use meridian_world::{
    Bounds, Data, HashMap, HashSet, Land, Moment, Object, ObjectId, Pose, Private, RegionId, Stamp,
    Version, World,
};

use crate::{
    Ask, Hanging, Interest, Observation,
    handoffs::{Handoff, Handoffs},
    interest::Ruler,
    message::{Details, Event, Page, PageKind},
    withheld::{Newcomer, Wait, Withheld},
};

/// Long enough that a healthy feed is never below the floor.
const GRAVE_LIFE: Duration = Duration::from_secs(5);
/// Room for so many graves isn't worth giving back.
const SPARE_GRAVES: usize = 1024;
/// A handoff that takes longer is asked about.
const HANDOFF_PATIENCE: Duration = Duration::from_millis(100);

/// So many events are decoded at a time, and their objects sent for.
const LOOKAHEAD: usize = 16;

/// Where a mirror puts what it learns.
pub trait Scene {
    /// The scene's name for an object.
    type Key: Copy;

    /// An object can be seen from the interest.
    fn insert(&mut self, object: Object, source: Source) -> Self::Key;
    /// A hint that it is about to be updated.
    fn expect(&self, _key: Self::Key) {}
    /// A later hint of the same, by when all that the first has sent for is there.
    fn expect_soon(&self, _key: Self::Key) {}
    /// It has the same version or a newer one. Without `data`, that is unchanged.
    fn update(
        &mut self,
        key: Self::Key,
        to: Version,
        pose: &Pose,
        data: Option<Data>,
        from: Source,
    );
    /// The data just given is of an object that was created at this version, and that has these `children`.
    fn set_details(&mut self, _key: Self::Key, _created: Version, _children: &[ObjectId]) {}
    /// The version just given has a parent.
    fn set_hanging(&mut self, _key: Self::Key, _hanging: Hanging) {}
    /// Its region no longer has it, so nothing is known of it beyond its source's stamp.
    fn orphan(&mut self, _key: Self::Key) {}
    /// As of `stamp`, it was deleted or out of reach at the version `last`.
    fn remove(&mut self, key: Self::Key, last: Observation, stamp: Stamp);
    /// The same for an object that has been removed already. Returns whether that is news to the scene.
    fn remove_again(&mut self, _id: ObjectId, _last: Observation, _stamp: Stamp) -> bool {
        false
    }
    /// A read has found it so, at some stamp that is no higher than `by`.
    fn remove_as_read(&mut self, key: Self::Key, last: Observation, by: Stamp) {
        self.remove(key, last, by);
    }
    /// It emitted `event`, which the scene may have heard of. A repeat came with a handoff or
    /// a snapshot.
    fn hear(&mut self, _id: ObjectId, _event: Emitted, _is_repeat: bool) {}
    /// It has just emitted `event`, which may lack the states that it came from. The scene has then been given
    /// those, at these `versions`, from the object's own up to its root's.
    fn hear_from_versions(&mut self, id: ObjectId, event: Emitted, _versions: &[Version]) {
        self.hear(id, event, false);
    }
    /// It has just come off its parent, and stood as the origin of this event with no payload says.
    fn note_landing(&mut self, _id: ObjectId, _landing: Emitted) {}
    /// The scene has everything that `region` did up to `stamp`.
    fn set_passed(&mut self, region: RegionId, stamp: Stamp);
}

/// How far an object is known to be current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    /// The owner whose feed would tell of a newer version. In mid-handoff there is none.
    pub region: Option<RegionId>,
    /// Any newer version has a higher stamp than this, or for an orphan perhaps the same one.
    pub stamp: Stamp,
}

/// Avatars' private properties, each with a version that its avatar had.
pub type Privates = HashMap<ObjectId, (Version, Arc<Private>)>;

/// An object, with the region that it has come to and its version then, or `None` if it has left the mirror.
pub type Move = (ObjectId, Option<(RegionId, Version)>);

/// A mirrored object whose fate no feed is going to tell, so that it must be read by id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Orphan {
    /// The object.
    pub id: ObjectId,
    /// The stamp of the last news of it. A read says nothing about any later news.
    stamp: Stamp,
}

/// What is remembered for a while of an object that is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Grave {
    /// It went at this stamp, so older news of it is a ghost.
    At(Stamp),
    /// It went no later than this stamp, so older news may be a ghost or may be its return.
    By(Stamp),
}

#[derive(Debug)]
pub(crate) struct Merge<K> {
    land: Land,
    ruler: Ruler,
    /// The newest interest. A page may have been made for an older one.
    pub interest: Interest,
    objects: IdTable<Mirrored<K>>,
    regions: Vec<Progress>,
    orphans: BTreeSet<ObjectId>,
    graves: HashMap<ObjectId, Grave>,
    grave_order: VecDeque<(Moment, ObjectId, Grave)>,
    floor: Stamp,
    /// The highest stamp of any page so far.
    pub horizon: Stamp,
    /// Strangers from below the floor, each with the floor as it was when they came.
    pub withheld: Withheld,
    handoffs: Handoffs,
    /// The session that is logged in as each avatar, as of the data that the scene has.
    pub sessions: HashMap<ObjectId, WriterId>,
    /// The private properties of each avatar that has ever had any, with the version at which they were told.
    pub private: Privates,
    /// Objects that have come, changed region or gone, since this was last taken.
    pub moves: Vec<Move>,
}

/// With its id and a key of 32 bits, this takes half a cache line.
#[derive(Debug)]
struct Mirrored<K> {
    /// `None` while it is withheld.
    key: Option<K>,
    /// The region that last told of it.
    teller: RegionId,
    stamp: Stamp,
    /// Which of the teller's snapshots it is known to belong to.
    snapshot: u16,
    is_departing: bool,
    is_orphan: bool,
}

impl<K: Copy> Mirrored<K> {
    /// Whether it has had every change from that region's feed. Once a region has given an object up,
    /// its feed may pass over some.
    fn follows(&self, region: RegionId) -> bool {
        self.teller == region && !self.is_orphan && !self.is_departing
    }

    /// Whether the `next` news can build on it. A copy from before a snapshot may have missed anything.
    fn leads_to(&self, next: &Self) -> bool {
        self.follows(next.teller) && self.snapshot == next.snapshot
    }

    fn show(&mut self, newcomer: Newcomer, source: Source, scene: &mut impl Scene<Key = K>) {
        let key = *self.key.insert(scene.insert(newcomer.object, source));
        scene.set_details(key, newcomer.created, &newcomer.children);
        if let Some(hanging) = newcomer.hanging {
            scene.set_hanging(key, hanging);
        }
    }
}

/// Tells a scene the rest of the state that it has just been given.
#[inline(always)]
fn describe<K: Copy>(
    key: K,
    details: Option<&Details>,
    hanging: Option<Hanging>,
    scene: &mut impl Scene<Key = K>,
) {
    if let Some(details) = details {
        scene.set_details(key, details.created, details.children());
    }
    if let Some(hanging) = hanging {
        scene.set_hanging(key, hanging);
    }
}

#[derive(Clone, Debug, Default)]
struct Progress {
    passed: Stamp,
    /// How many have begun. It may wrap.
    snapshots: u16,
    /// Whether some of the newest snapshot is still to come.
    is_in_snapshot: bool,
    /// The objects whose teller it is, so that a snapshot costs its own size and not the mirror's.
    told: HashSet<ObjectId>,
    /// How many of those have sessions.
    avatars: usize,
}

impl<K: Copy> Merge<K> {
    pub fn new(world: &World) -> Self {
        let land = world.land;
        let regions = vec![Progress::default(); land.region_count()];
        Self {
            land,
            ruler: Ruler::new(world.threshold),
            interest: Interest::default(),
            objects: IdTable::default(),
            regions,
            orphans: BTreeSet::new(),
            graves: HashMap::default(),
            grave_order: VecDeque::new(),
            floor: Stamp(0),
            horizon: Stamp(0),
            withheld: Withheld::default(),
            handoffs: Handoffs::default(),
            sessions: HashMap::default(),
            private: HashMap::default(),
            moves: Vec::new(),
        }
    }

    pub fn passed(&self, region: RegionId) -> Stamp {
        self.regions[region.index()].passed
    }

    /// The regions that must speak before every object here is current as of `stamp`: those that have objects
    /// and have not passed it, and those that were being handed one by then. One may come twice.
    pub fn regions_behind(&self, stamp: Stamp) -> impl Iterator<Item = RegionId> {
        let is_behind = move |it: &Progress| it.passed < stamp && !it.told.is_empty();
        let tellers = self.regions.iter().zip(0..).filter(move |(it, _)| is_behind(it));
        tellers.map(|(_, at)| RegionId(at)).chain(self.targets_of_handoffs(stamp))
    }

    pub fn targets_of_handoffs(&self, by: Stamp) -> impl Iterator<Item = RegionId> {
        self.handoffs.targets_by(by)
    }

    /// The region whose feed will tell of an object's next change, if any will.
    pub fn next_teller(&self, id: ObjectId) -> Option<RegionId> {
        let known = self.objects.get(id).filter(|it| !it.is_orphan)?;
        // Until its slice of a snapshot comes, it may be as old as the gap before that.
        let is_current = self.regions[known.teller.index()].snapshots == known.snapshot;
        self.handoffs.target_of(id).or(is_current.then_some(known.teller))
    }

    /// The region that last told of an object, unless it has given the object up.
    pub fn teller(&self, id: ObjectId) -> Option<RegionId> {
        self.objects.get(id).filter(|it| it.follows(it.teller)).map(|it| it.teller)
    }

    pub fn told_by(&self, region: RegionId) -> impl Iterator<Item = ObjectId> {
        self.regions[region.index()].told.iter().copied()
    }

    pub fn avatars_in(&self, region: RegionId) -> usize {
        self.regions[region.index()].avatars
    }

    pub fn len(&self) -> usize {
        self.objects.count()
    }

    /// Whether some of `region`'s last snapshot is still to come, so that the scene may have old states.
    pub fn is_in_snapshot(&self, region: RegionId) -> bool {
        self.regions[region.index()].is_in_snapshot
    }

    /// Takes in a snapshot, or the page that follows the region's last one. Returns whether
    /// all of it made sense.
    pub fn apply(&mut self, now: Moment, page: &Page, scene: &mut impl Scene<Key = K>) -> bool {
        self.horizon = self.horizon.max(page.stamp);
        let is_snapshot = matches!(page.kind, PageKind::Snapshot { .. });
        let progress = &mut self.regions[page.region.index()];
        progress.snapshots = progress.snapshots.wrapping_add(is_snapshot.into());
        let is_of_snapshot = is_snapshot || progress.is_in_snapshot;
        progress.is_in_snapshot = is_of_snapshot && page.is_partial;
        if !self.take_events(now, page, scene) {
            return false;
        }
        if is_of_snapshot && !page.is_partial {
            self.orphan(self.left_out(page.region), page.stamp, scene);
        }
        self.orphan(self.admitted_unseen(page), page.stamp, scene);
        self.regions[page.region.index()].passed = page.stamp;
        self.release(page, scene);
        // Until a snapshot ends, the scene may have objects that are older than its first page.
        if !self.regions[page.region.index()].is_in_snapshot {
            scene.set_passed(page.region, page.stamp);
        }
        true
    }

    /// Each object is cold, and so is the entry that says where it is. So one batch of events is taken while the
    /// objects of the next are on their way, and the entries of the one after that.
    fn take_events(&mut self, now: Moment, page: &Page, scene: &mut impl Scene<Key = K>) -> bool {
        let (mut reader, mut batches) = (page.reader(self.land), <[Vec<Event>; 3]>::default());
        loop {
            let [ready, next, later] = &mut batches;
            if !reader.read(LOOKAHEAD, later, |id| self.objects.prefetch(id)) {
                return false;
            } else if ready.len() + next.len() + later.len() == 0 {
                return true;
            }
            for at in 0..ready.len().max(next.len()) {
                if let Some(key) = next.get(at).and_then(|event| self.key_of(event)) {
                    scene.expect(key);
                }
                let ahead = at + LOOKAHEAD / 2;
                let soon = ready.get(ahead).or_else(|| next.get(ahead.checked_sub(LOOKAHEAD)?));
                if let Some(key) = soon.and_then(|event| self.key_of(event)) {
                    scene.expect_soon(key);
                }
                if let Some(event) = ready.get(at) {
                    self.take_event(now, page, event, scene);
                }
            }
            ready.clear();
            batches.rotate_left(1);
        }
    }

    #[inline]
    fn key_of(&self, event: &Event) -> Option<K> {
        self.objects.get(event.id())?.key
    }

    fn take_event(&mut self, now: Moment, page: &Page, e: &Event, scene: &mut impl Scene<Key = K>) {
        match *e {
            Event::Present { .. } => self.take_state(now, page, e, scene),
            Event::Gone(id, last, bounds) => {
                self.take_gone(now, (id, last, bounds), page.stamp, scene)
            }
            Event::Emitted(id, ref event, ref versions) => {
                scene.hear_from_versions(id, Emitted::clone(event), versions)
            }
            Event::Repeated(_, ref event) if event.has_expired(page.stamp) => {}
            Event::Repeated(id, ref event) => scene.hear(id, Emitted::clone(event), true),
            Event::Landed(id, ref landing) => scene.note_landing(id, Emitted::clone(landing)),
        }
    }

    #[inline(always)]
    fn take_state(&mut self, now: Moment, page: &Page, e: &Event, scene: &mut impl Scene<Key = K>) {
        let Event::Present { id, version, ref pose, ref details, ref departure, hanging } = *e
        else {
            return;
        };
        let (details, departure) = (details.as_ref(), departure.as_ref());
        let stamp = departure.map_or(page.stamp, |departure| departure.stamp);
        let source = Source { region: departure.is_none().then_some(page.region), stamp };
        let wait =
            |floor| Wait { teller: page.region, target: departure.map(|it| it.target), floor };
        let mut told = Mirrored {
            key: None,
            teller: page.region,
            stamp,
            snapshot: self.regions[page.region.index()].snapshots,
            is_departing: departure.is_some(),
            is_orphan: false,
        };
        let object = |data| Object { id, version, pose: *pose, data };
        let newcomer = |it: &Details| Newcomer::new(object(Data::clone(&it.data)), it, hanging);
        let arrival = (id, Some((departure.map_or(page.region, |it| it.target), version)));
        if let Some(known) = self.objects.get_mut(id) {
            // An event without details builds on an earlier one of its feed, which must have counted.
            if stamp < known.stamp || (details.is_none() && !known.leads_to(&told)) {
                return;
            }
            if let Some(key) = known.key {
                scene.update(key, version, pose, details.map(|it| Data::clone(&it.data)), source);
                describe(key, details, hanging, scene);
            } else if let Some((old, Wait { floor, .. })) = self.withheld.remove(id) {
                let moved = || Newcomer { object: object(old.object.data), hanging, ..old };
                self.withheld.insert(details.map_or_else(moved, newcomer), wait(floor));
            }
            if known.is_departing {
                self.handoffs.remove(id);
            }
            if known.is_orphan {
                self.orphans.remove(&id);
            }
            if known.teller != page.region {
                self.regions[known.teller.index()].told.remove(&id);
                self.regions[page.region.index()].told.insert(id);
                let is_avatar = usize::from(self.sessions.contains_key(&id));
                self.regions[known.teller.index()].avatars -= is_avatar;
                self.regions[page.region.index()].avatars += is_avatar;
            }
            if known.teller != page.region || known.is_departing || told.is_departing {
                self.moves.push(arrival);
            }
            *known = Mirrored { key: known.key, ..told };
        } else {
            let Some(details) = details else { return };
            let floor = match self.graves.get(&id) {
                Some(&Grave::At(gone)) if stamp < gone => return,
                Some(&Grave::By(gone)) => self.floor.max(gone),
                _ => self.floor,
            };
            if stamp >= floor {
                told.show(newcomer(details), source, scene);
            } else {
                self.withheld.insert(newcomer(details), wait(floor));
            }
            self.objects.insert(id, told);
            self.moves.push(arrival);
            self.regions[page.region.index()].told.insert(id);
        }
        if let Some(&departure) = departure {
            self.handoffs.insert(id, Handoff { source: page.region, departure, since: now });
        }
        details.inspect(|it| self.note_login(page.region, id, version, it));
    }

    fn note_login(&mut self, teller: RegionId, id: ObjectId, version: Version, details: &Details) {
        match &details.private {
            Some(private) => self.private.insert(id, (version, private.clone())),
            None => self.private.remove(&id),
        };
        let before = match details.session {
            Some(session) => self.sessions.insert(id, session),
            None => self.sessions.remove(&id),
        };
        let avatars = &mut self.regions[teller.index()].avatars;
        *avatars =
            *avatars + usize::from(details.session.is_some()) - usize::from(before.is_some());
    }

    fn take_gone(
        &mut self,
        now: Moment,
        (id, last, bounds): (ObjectId, Observation, Option<Bounds>),
        stamp: Stamp,
        scene: &mut impl Scene<Key = K>,
    ) {
        let Some(known) = self.objects.get(id) else {
            // It may have come back and gone again unpublished, and an event may have shown it there.
            let is_later = !matches!(self.graves.get(&id), Some(&Grave::At(gone)) if gone > stamp);
            if is_later && !self.is_in_reach(bounds) && scene.remove_again(id, last, stamp) {
                self.bury(now, (id, last), Grave::At(stamp), scene);
            }
            return;
        };
        if known.stamp > stamp {
            return;
        }
        if self.is_in_reach(bounds) {
            // The interest has grown since the page was made.
            self.orphan(vec![id], stamp, scene);
        } else {
            self.bury(now, (id, last), Grave::At(stamp), scene);
        }
    }

    fn is_in_reach(&self, bounds: Option<Bounds>) -> bool {
        self.interest.is_reached_by(bounds.map(|it| self.ruler.reach(it)))
    }

    fn bury(
        &mut self,
        now: Moment,
        (id, last): (ObjectId, Observation),
        grave: Grave,
        scene: &mut impl Scene<Key = K>,
    ) {
        let (Grave::At(stamp) | Grave::By(stamp)) = grave;
        self.horizon = self.horizon.max(stamp);
        match (self.forget(id), grave) {
            (Some(key), Grave::At(_)) => scene.remove(key, last, stamp),
            (Some(key), Grave::By(_)) => scene.remove_as_read(key, last, stamp),
            (None, _) => {}
        }
        // A lagging feed may tell of an earlier end than the one that a read has found.
        if !matches!(self.graves.get(&id), Some(&Grave::By(read)) if read > stamp) {
            self.graves.insert(id, grave);
            self.grave_order.push_back((now, id, grave));
        }
    }

    /// What the region's newest snapshot didn't have.
    fn left_out(&self, region: RegionId) -> Vec<ObjectId> {
        let Progress { snapshots, told, .. } = &self.regions[region.index()];
        let is_left_out = |it: &Mirrored<K>| it.snapshot != *snapshots && !it.is_departing;
        told.iter().copied().filter(|id| is_left_out(&self.objects[*id])).collect()
    }

    /// A target that has admitted an object and told nothing of it has nothing to show: the object
    /// has since been deleted, or has gone on.
    fn admitted_unseen(&self, page: &Page) -> Vec<ObjectId> {
        let settled = |&(source, admitted): &_| self.handoffs.before(source, page.region, admitted);
        page.admitted.iter().flat_map(settled).collect()
    }

    fn orphan(&mut self, ids: Vec<ObjectId>, gone_by: Stamp, scene: &mut impl Scene<Key = K>) {
        for id in ids {
            let Some(known) = self.objects.get_mut(id) else { continue };
            if let Some(key) = known.key {
                known.is_orphan = true;
                scene.orphan(key);
                self.orphans.insert(id);
                self.handoffs.remove(id);
            } else {
                // Nobody was shown it. It gets no grave, since it may live on in another region.
                self.forget(id);
                self.floor = self.floor.max(gone_by);
            }
        }
    }

    pub fn orphans(&self) -> impl Iterator<Item = Orphan> {
        self.orphans.iter().map(|&id| Orphan { id, stamp: self.objects[id].stamp })
    }

    pub fn resolve(
        &mut self,
        now: Moment,
        Orphan { id, stamp }: Orphan,
        (found, clock): (Option<&Found>, Stamp),
        scene: &mut impl Scene<Key = K>,
    ) {
        let is_same = |known: &Mirrored<K>| known.is_orphan && known.stamp == stamp;
        if self.objects.get(id).is_some_and(is_same) && !self.is_in_reach(found.map(|it| it.bounds))
        {
            self.bury(now, (id, Observation::of_read(found)), Grave::By(clock), scene);
        }
    }

    /// Returns the object's key, if the scene has it.
    fn forget(&mut self, id: ObjectId) -> Option<K> {
        let was_avatar = self.sessions.remove(&id).is_some();
        self.private.remove(&id);
        self.withheld.remove(id);
        self.handoffs.remove(id);
        self.orphans.remove(&id);
        let known = self.objects.remove(id)?;
        self.moves.push((id, None));
        self.regions[known.teller.index()].told.remove(&id);
        self.regions[known.teller.index()].avatars -= usize::from(was_avatar);
        known.key
    }

    fn release(&mut self, page: &Page, scene: &mut impl Scene<Key = K>) {
        let snapshots = self.regions[page.region.index()].snapshots;
        let due = self.withheld.due(page.region, page.stamp);
        let current: Vec<_> = due.filter(|&id| self.objects[id].snapshot == snapshots).collect();
        for id in current {
            let Some((newcomer, _)) = self.withheld.remove(id) else { continue };
            let source = Source { region: Some(page.region), stamp: page.stamp };
            if let Some(known) = self.objects.get_mut(id) {
                known.show(newcomer, source, scene);
            }
        }
    }

    pub fn forget_old_graves(&mut self, now: Moment) {
        while let Some((_, id, grave)) = self.grave_order.pop_front_if(|g| now - g.0 > GRAVE_LIFE) {
            let (Grave::At(stamp) | Grave::By(stamp)) = grave;
            self.floor = self.floor.max(stamp);
            if self.graves.get(&id) == Some(&grave) {
                self.graves.remove(&id);
            }
        }
        if self.grave_order.capacity() > SPARE_GRAVES + 4 * self.grave_order.len() {
            self.shrink();
        }
    }

    /// Gives back the memory that a wave of deletions has left unused.
    fn shrink(&mut self) {
        self.grave_order.shrink_to(2 * self.grave_order.len());
        self.graves.shrink_to(2 * self.graves.len());
        self.objects.shrink();
        self.sessions.shrink_to(2 * self.sessions.len());
        self.private.shrink_to(2 * self.private.len());
        self.regions.iter_mut().for_each(|it| it.told.shrink_to(2 * it.told.len()));
    }

    /// Panics unless its tables agree on each object.
    pub fn check_invariants(&self) {
        let mut count = 0;
        for (progress, region) in self.regions.iter().zip(self.land.regions()) {
            for &id in &progress.told {
                let known = &self.objects[id];
                assert_eq!(known.teller, region, "{id} is listed under another region");
                assert_eq!(known.key.is_none(), self.withheld.has(id), "{id} is shown or withheld");
                assert_eq!(known.is_orphan, self.orphans.contains(&id), "orphan {id} is listed");
                assert!(!known.is_orphan || known.key.is_some(), "orphan {id} was never shown");
                let is_awaited = known.is_departing && !known.is_orphan;
                assert_eq!(is_awaited, self.handoffs.target_of(id).is_some(), "{id} is awaited");
                assert!(known.stamp <= self.horizon, "{id} is from beyond the horizon");
                count += 1;
            }
            let avatars = progress.told.iter().filter(|id| self.sessions.contains_key(id));
            assert_eq!(avatars.count(), progress.avatars, "the avatars of {region} are counted");
        }
        assert_eq!(count, self.objects.count(), "each object is listed under a region");
        let mut listed = self.orphans.iter().chain(self.handoffs.ids()).chain(self.sessions.keys());
        assert!(listed.all(|&id| self.objects.get(id).is_some()), "a forgotten object is listed");
        assert!(self.graves.len() <= self.grave_order.len(), "a grave would never be forgotten");
    }

    /// What regions must say before withheld objects and slow handoffs are settled.
    pub fn questions(&mut self, now: Moment) -> impl Iterator<Item = (RegionId, Ask)> {
        let floors = self.withheld.floors().map(|(it, past)| (it, Ask { past, ..Ask::default() }));
        let slow = self.handoffs.next_overdue(|since| now - since > HANDOFF_PATIENCE).into_iter();
        floors.chain(slow.map(|(target, sources)| (target, Ask { sources, ..Ask::default() })))
    }
}
