//! Places attached objects in the index, by the newest state of each of their ancestors.
//!
//! Feeds lag one another, so the mirror's states of a child and of its parent may be from different times. A region
//! tells of all changes to a group in one page, and lists an object's children whenever they change. So the two
//! states were once true together if **both agree**: the child names the parent, and the parent lists the child.
//!
//! A child that sets out for another parent is told of alone, by each region that it passes through. It keeps the
//! place that it had, if any, until it, one of its ancestors or anything that it carries is at another version. Its
//! ancestors' news may be late, and a newer state must not be shown at their older place, or on their older layer.
//!
//! Any other child is *unplaced*: it is left out of the index. Whoever holds it keeps it as it is, and nobody else is sent it.

use std::collections::VecDeque;

use meridian_index::{Index, prefetch};
use meridian_world::{
    Area, Bounds, HashMap, Land, Layer, MAX_GROUP_DEPTH, Object, ObjectId, Offset, Place, Pose,
    Threshold, Transform, Version, Viewpoint,
};

use crate::{
    Key, Step,
    loads::{self, Loads, Thing},
    objects::{LINGER, Objects},
};

/// Rounding can put a child this much farther from its parent than its offset is long.
const ROUNDING_MM: u32 = 4;

#[derive(Debug)]
pub(crate) struct Groups {
    land: Land,
    threshold: Threshold,
    /// By the parent that they name, which need not be in the mirror.
    children: HashMap<ObjectId, Vec<Child>>,
    loads: Loads,
    /// The children that each object lists, in rising order.
    listed: HashMap<ObjectId, Box<[ObjectId]>>,
    /// Of each child that is away.
    trips: HashMap<Key, Trip>,
    /// Each recent change of parent, with the parent before it.
    reparented: VecDeque<(Step, Key, Option<ObjectId>)>,
    /// The square of the longest way that an avatar has been carried in one change, of late.
    longest_ride: u64,
}

/// A child's way to another parent, or back.
#[derive(Clone, Copy, Debug)]
struct Trip {
    /// When the mirror first heard of it.
    began: Step,
    keeps_its_place: bool,
}

/// All that is needed to carry a child along, so that its entry isn't fetched.
#[derive(Clone, Copy, Debug)]
struct Child {
    key: Key,
    id: ObjectId,
    pose: Pose,
    /// The last version of which a region told that also had the parent.
    told_with_parent: Option<Version>,
    /// Whether it goes where the parent does.
    is_tied: bool,
    /// From how far from the parent it, or anything that hangs from it, may be seen.
    cover_mm: u32,
    has_children: bool,
    is_avatar: bool,
}

/// Whether anything of a group with these bounds may be in sight, on a layer that the viewer may see.
pub(crate) fn may_be_in_sight(group: Bounds, from: &Viewpoint) -> bool {
    let gap_squared = match from.area {
        Some(area) => area.gap_squared(Area::under(group.place)),
        None => group.place.distance_squared(from.place),
    };
    let sight_mm = from.threshold.sight(group.size_mm).radius_mm();
    gap_squared <= u64::from(sight_mm.saturating_add(group.radius_mm)).pow(2)
}

impl Groups {
    pub fn new(land: Land, threshold: Threshold) -> Self {
        let (children, loads, listed, trips, reparented) = Default::default();
        Self { land, threshold, children, loads, listed, trips, reparented, longest_ride: 0 }
    }

    /// Whether an object's changes need [`Groups::place`].
    #[inline]
    pub fn includes(&self, object: &Object) -> bool {
        !self.children.is_empty() && self.children.contains_key(&object.id)
            || object.data.parent().is_some()
    }

    pub fn children_of(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        self.children.get(&id).into_iter().flatten().map(|child| child.id)
    }

    /// Visits all that hangs from `id`, so many `levels` down.
    fn visit_descendants(&self, id: ObjectId, levels: usize, visit: &mut impl FnMut(Key)) {
        for child in self.children.get(&id).into_iter().flatten().filter(|_| levels > 0) {
            visit(child.key);
            if child.has_children {
                self.visit_descendants(child.id, levels - 1, visit);
            }
        }
    }

    /// An object's pose with its place in the world, and the layer on which it is seen there. One that
    /// has just been deleted is where it would be if it still hung from its parent.
    pub fn last_seen(&self, key: Key, objects: &Objects, index: &Index) -> Option<(Pose, Layer)> {
        if !objects.is_removed(key) {
            return Some((objects.placed(key, index)?, index.layer(key)));
        } else if objects.observe_key(key, index).pose.is_some() {
            // It has only gone out of the mirror's reach.
            return None;
        }
        let (Object { pose, data, .. }, layer) = (&objects.entry(key).object, index.layer(key));
        let Some(parent) = data.parent() else { return Some((*pose, layer)) };
        let (parent, above, _) = self.transform_of(parent, MAX_GROUP_DEPTH, objects)?;
        let place = above.place_at(pose.place.into(), &self.land);
        (layer == index.layer(parent)).then_some((Pose { place, ..*pose }, layer))
    }

    /// Whether a child is known to have been on its `parent`, as the mirror has the two.
    fn is_tied(&self, key: Key, id: ObjectId, parent: ObjectId) -> bool {
        match self.trips.get(&key) {
            Some(trip) => trip.keeps_its_place,
            None => self.lists(parent, id),
        }
    }

    /// Whether the mirror has this `child` tied to this `parent`. A list may still have one that is away.
    pub fn carries(&self, parent: Key, child: Key, objects: &Objects, index: &Index) -> bool {
        // One that is placed is tied, which spares a search.
        index.place_of(child).is_some() && index.upward(child).nth(1) == Some(parent) || {
            let mut children =
                self.children.get(&objects.entry(parent).object.id).into_iter().flatten();
            children.any(|it| it.key == child && it.is_tied)
        }
    }

    /// Whether the last list of a `parent` has this `child`.
    fn lists(&self, parent: ObjectId, child: ObjectId) -> bool {
        self.listed.get(&parent).is_some_and(|all| all.binary_search(&child).is_ok())
    }

    /// An object if it is visible, and each that hangs from it and is.
    pub fn in_sight(
        &self,
        key: Key,
        from: &Viewpoint,
        objects: &Objects,
        index: &Index,
    ) -> Vec<Key> {
        let mut keys = vec![key];
        self.visit_descendants(objects.entry(key).object.id, MAX_GROUP_DEPTH, &mut |key| {
            keys.push(key)
        });
        keys.retain(|&key| objects.observe_key(key, index).is_visible(from));
        keys
    }

    /// Since when a child has been away, if it is.
    pub fn awaited_since(&self, key: Key) -> Option<Step> {
        self.trips.get(&key).map(|trip| trip.began)
    }

    /// Takes the list of an object's children.
    pub fn set_children(
        &mut self,
        id: ObjectId,
        listed: &[ObjectId],
        now: Step,
        objects: &Objects,
        index: &mut Index,
    ) {
        if self.listed.get(&id).map_or(&[][..], |old| old) == listed {
            return;
        }
        match listed {
            [] => self.listed.remove(&id),
            _ => self.listed.insert(id, listed.into()),
        };
        let children = self.children.get(&id).into_iter().flatten();
        let changed =
            children.filter(|child| child.is_tied != self.is_tied(child.key, child.id, id));
        for key in Vec::from_iter(changed.map(|child| child.key)) {
            self.place_again(key, now, objects, index);
        }
    }

    /// Takes whether the state of a child that has just been given is from a trip.
    pub fn set_away(
        &mut self,
        key: Key,
        is_away: bool,
        now: Step,
        objects: &Objects,
        index: &mut Index,
    ) {
        let Object { id, version, ref data, .. } = objects.entry(key).object;
        let Some(parent) = data.parent() else { return };
        let mut siblings = self.children.get_mut(&parent).into_iter().flatten();
        let Some(child) = siblings.find(|child| child.key == key) else { return };
        let (was_tied, is_new) = (child.is_tied, child.told_with_parent != Some(version));
        if is_away {
            let keeps_its_place = was_tied && !is_new;
            let began = self.trips.get(&key).map_or(now, |trip| trip.began);
            self.trips.insert(key, Trip { began, keeps_its_place });
        } else {
            child.told_with_parent = Some(version);
            self.trips.remove(&key);
        }
        if was_tied != self.is_tied(key, id, parent) {
            self.place_again(key, now, objects, index);
        }
        if is_new && !self.trips.is_empty() {
            let bearers = Vec::from_iter(index.upward(key).skip(1).take(MAX_GROUP_DEPTH));
            bearers.into_iter().for_each(|it| self.untie_if_away(it, now, objects, index));
        }
    }

    /// An object is at another version, or gone. Any child that is away from under it may have had another parent by then.
    #[inline]
    pub fn untie_the_absent(
        &mut self,
        id: ObjectId,
        now: Step,
        objects: &Objects,
        index: &mut Index,
    ) {
        if self.trips.is_empty() {
            return;
        }
        let mut absent = Vec::new();
        self.visit_descendants(id, MAX_GROUP_DEPTH, &mut |key| {
            absent.extend(self.trips.contains_key(&key).then_some(key));
        });
        absent.into_iter().for_each(|key| self.untie_if_away(key, now, objects, index));
    }

    fn untie_if_away(&mut self, key: Key, now: Step, objects: &Objects, index: &mut Index) {
        if self.trips.get_mut(&key).is_some_and(|it| std::mem::take(&mut it.keeps_its_place)) {
            self.place_again(key, now, objects, index);
        }
    }

    /// A child has been tied to its parent, or untied.
    fn place_again(&mut self, key: Key, now: Step, objects: &Objects, index: &mut Index) {
        let Object { id, ref data, .. } = objects.entry(key).object;
        // Nobody holds one that has only just come, and every viewer would go through all that a crowd brings.
        if objects.born(key) < now {
            self.reparented.push_back((now, key, data.parent()));
        }
        self.note_changed_parent(id, now);
        self.place(key, objects, index);
    }

    /// Takes out an object that has left the mirror. What still names it as a parent is unplaced.
    pub fn remove(&mut self, key: Key, now: Step, objects: &Objects, index: &mut Index) {
        let Object { id, ref data, .. } = objects.entry(key).object;
        self.trips.remove(&key);
        self.loads.forget(key);
        self.set_children(id, &[], now, objects, index);
        if !self.includes(&objects.entry(key).object) {
            return index.remove(key);
        }
        self.untie_the_absent(id, now, objects, index);
        self.unplace(key, id, index);
        if let Some(parent) = data.parent() {
            self.unlist(key, parent, objects, index);
        }
    }

    /// An object that is in the mirror has stopped hanging from `old`, or started to hang.
    pub fn note_new_parent(&mut self, key: Key, old: Option<ObjectId>, now: Step) {
        self.reparented.push_back((now, key, old));
        self.trips.remove(&key);
        self.longest_ride = u64::MAX;
    }

    /// A parent has lost its place or got one, which for its descendants is as if each had a new parent.
    pub fn note_changed_parent(&mut self, parent: ObjectId, now: Step) {
        let mut level = vec![parent];
        for _ in 0..MAX_GROUP_DEPTH {
            for parent in std::mem::take(&mut level) {
                for child in self.children.get(&parent).into_iter().flatten() {
                    self.reparented.push_back((now, child.key, Some(parent)));
                    level.push(child.id);
                }
            }
        }
    }

    /// The objects that have had another parent since step `then`.
    pub fn reparented_since(&self, then: Step) -> impl Iterator<Item = Key> {
        self.reparented.iter().rev().take_while(move |(step, ..)| *step > then).map(|it| it.1)
    }

    /// The parent that each object had in step `then`, if it has had another since.
    pub fn parents_at(&self, then: Step) -> HashMap<Key, Option<ObjectId>> {
        let since = self.reparented.iter().rev().take_while(|(step, ..)| *step > then);
        since.map(|&(_, key, old)| (key, old)).collect()
    }

    pub fn forget_old(&mut self, now: Step) {
        while self
            .reparented
            .pop_front_if(|(then, ..)| now.saturating_sub(*then) > LINGER)
            .is_some()
        {}
    }

    /// The square of the longest way that an avatar may have been carried since the last call.
    pub fn take_longest_ride(&mut self) -> u64 {
        std::mem::take(&mut self.longest_ride)
    }

    /// Takes an object off the list of the parent that it had.
    pub fn unlist(&mut self, key: Key, parent: ObjectId, objects: &Objects, index: &mut Index) {
        let Some(siblings) = self.children.get_mut(&parent) else { return };
        siblings.retain(|child| child.key != key);
        if siblings.is_empty() {
            self.children.remove(&parent);
        }
        objects.find(parent, None).into_iter().for_each(|it| self.list(it, objects, index));
    }

    /// Puts an object that has come or changed in the index, with all that hangs from it.
    pub fn place(&mut self, key: Key, objects: &Objects, index: &mut Index) {
        let Object { id, pose, ref data, .. } = objects.entry(key).object;
        self.list(key, objects, index);
        let above = match data.parent() {
            None => None,
            Some(parent) if !self.is_tied(key, id, parent) => return self.unplace(key, id, index),
            Some(parent) => match self.transform_of(parent, MAX_GROUP_DEPTH, objects) {
                None => return self.unplace(key, id, index),
                found => found,
            },
        };
        let place =
            above.map_or(pose.place, |(_, it, _)| it.place_at(pose.place.into(), &self.land));
        index.carry(key, above.map(|(parent, ..)| parent), place, pose.size_mm);
        if let Some((parent, ..)) = above {
            index.set_layer(key, index.layer(parent));
        }
        if self.children.contains_key(&id) {
            let (own, room) = match above {
                None => (Transform::of_root(&pose), MAX_GROUP_DEPTH),
                Some((_, transform, room)) => (transform.of_child(&pose), room),
            };
            self.carry_descendants((key, id), &own, room, index);
        }
    }

    /// A hint that an object will soon move.
    #[inline]
    pub fn expect_move(&self, key: Key) {
        self.loads.expect(key);
    }

    /// A later hint of the same, once its entry and its place in the index have been sent for.
    #[inline]
    pub fn expect_load(&self, key: Key, objects: &Objects) {
        match self.loads.of(key) {
            None => {}
            Some([]) => {
                let children = self.children.get(&objects.entry(key).object.id);
                children.into_iter().for_each(|children| prefetch(children.as_slice()));
            }
            Some(things) => prefetch(things),
        }
    }

    /// Does what [`Groups::place`] would for a root that has been placed with children, and has only moved or turned.
    #[inline]
    pub fn move_root(&mut self, key: Key, id: ObjectId, pose: &Pose, index: &mut Index) {
        index.carry(key, None, pose.place, pose.size_mm);
        if self.loads.of(key).is_none() {
            self.note_load(key, id, index);
        }
        match self.loads.of(key) {
            Some(things @ [_, ..]) => loads::carry(things, pose, &self.land, index),
            _ => {
                self.carry_descendants((key, id), &Transform::of_root(pose), MAX_GROUP_DEPTH, index)
            }
        }
    }

    #[cold]
    fn note_load(&mut self, key: Key, id: ObjectId, index: &mut Index) {
        let things = self.things_of(id);
        for thing in &things {
            index.tether(thing.key, key, thing.offset.length_mm() + ROUNDING_MM);
        }
        self.loads.set(key, things);
    }

    /// A root's children if they are all things, and otherwise none.
    fn things_of(&self, id: ObjectId) -> Box<[Thing]> {
        let thing = |it: &Child| {
            (it.is_tied && !it.has_children && !it.is_avatar)
                .then(|| Thing { key: it.key, offset: it.pose.place.into() })
        };
        self.children
            .get(&id)
            .into_iter()
            .flatten()
            .map(thing)
            .collect::<Option<_>>()
            .unwrap_or_default()
    }

    /// Places all that hangs from an object with this `transform`, below which there is `room` for so many levels.
    fn carry_descendants(
        &mut self,
        (key, id): (Key, ObjectId),
        transform: &Transform,
        room: usize,
        index: &mut Index,
    ) {
        if let Some(children) = self.children.get(&id) {
            self.prefetch_children(children, room, index);
            self.longest_ride =
                self.longest_ride.max(self.carry_children((key, children), transform, room, index));
        }
    }

    /// Takes an object out of the index, with its descendants.
    fn unplace(&mut self, key: Key, id: ObjectId, index: &mut Index) {
        self.longest_ride = u64::MAX;
        self.remove_tree(key, id, MAX_GROUP_DEPTH, index);
    }

    fn remove_tree(&self, key: Key, id: ObjectId, levels: usize, index: &mut Index) {
        index.remove(key);
        for child in self.children.get(&id).into_iter().flatten().filter(|_| levels > 0) {
            self.remove_tree(child.key, child.id, levels - 1, index);
        }
    }

    /// Sends for all that carrying an object's descendants will need, so many `levels` down.
    fn prefetch_children(&self, children: &[Child], levels: usize, index: &Index) {
        children.iter().for_each(|child| index.prefetch(child.key));
        let parents = children.iter().filter(|child| child.has_children && levels > 1);
        let lists = || parents.clone().filter_map(|it| self.children.get(&it.id));
        // A level at a time, so that one list's cache misses overlap with the next one's.
        lists().filter_map(|list| list.first()).for_each(prefetch);
        lists().for_each(|list| self.prefetch_children(list, levels - 1, index));
    }

    /// Places the children of an object below which there is `room` for so many levels. Returns the
    /// square of the longest way that an avatar was carried.
    fn carry_children(
        &self,
        (parent, children): (Key, &[Child]),
        transform: &Transform,
        room: usize,
        index: &mut Index,
    ) -> u64 {
        let (layer, mut ride) = (index.layer(parent), 0);
        for child in children.iter().filter(|child| child.is_tied) {
            if room == 0 {
                self.remove_tree(child.key, child.id, MAX_GROUP_DEPTH, index);
                ride = u64::MAX;
                continue;
            }
            let place = transform.place_at(child.pose.place.into(), &self.land);
            if child.is_avatar {
                let way = |from: Place| from.distance_squared(place);
                ride = ride.max(index.place_of(child.key).map_or(0, way));
            }
            index.carry(child.key, Some(parent), place, child.pose.size_mm);
            index.set_layer(child.key, layer);
            if child.has_children
                && let Some(below) = self.children.get(&child.id)
            {
                let own = transform.of_child(&child.pose);
                ride = ride.max(self.carry_children((child.key, below), &own, room - 1, index));
            }
        }
        ride
    }

    /// Brings an object's line in its parent's list up to date, and so on upward. A parent must be a
    /// candidate wherever anything that hangs from it can be seen.
    fn list(&mut self, mut key: Key, objects: &Objects, index: &mut Index) {
        for _ in 0..=MAX_GROUP_DEPTH {
            let Object { id, pose, ref data, .. } = objects.entry(key).object;
            self.loads.forget(key);
            let below = self.children.get(&id).and_then(|it| it.iter().map(|it| it.cover_mm).max());
            index.set_cover(key, below.unwrap_or(0));
            let Some(parent) = data.parent() else { return };
            let sight_mm = self.threshold.sight(pose.size_mm).radius_mm().max(below.unwrap_or(0));
            let cover_mm =
                sight_mm.saturating_add(Offset::from(pose.place).length_mm() + ROUNDING_MM);
            let (has_children, is_avatar) = (below.is_some(), data.extras().is_avatar);
            let (is_tied, told_with_parent) = (self.is_tied(key, id, parent), None);
            let child = Child {
                key,
                id,
                pose,
                told_with_parent,
                is_tied,
                cover_mm,
                has_children,
                is_avatar,
            };
            let siblings = self.children.entry(parent).or_default();
            match siblings.iter_mut().find(|it| it.key == key) {
                Some(line) => *line = Child { told_with_parent: line.told_with_parent, ..child },
                None => siblings.push(child),
            }
            let Some(next) = objects.find(parent, None) else { return };
            key = next;
        }
    }

    /// An object's key and transform, and how many levels may hang below its children. It has none if it is
    /// unplaced, or if it has `levels` ancestors or more.
    fn transform_of(
        &self,
        id: ObjectId,
        levels: usize,
        objects: &Objects,
    ) -> Option<(Key, Transform, usize)> {
        let (key, levels) = (objects.find(id, None)?, levels.checked_sub(1)?);
        let Object { pose, data, .. } = &objects.entry(key).object;
        let Some(parent) = data.parent() else {
            return Some((key, Transform::of_root(pose), levels));
        };
        let (_, above, room) = self.transform_of(parent, levels, objects)?;
        self.is_tied(key, id, parent).then(|| (key, above.of_child(pose), room))
    }

    /// Panics unless the index has just those objects whose ancestors all agree, where those put them, and on their layer.
    pub fn check_invariants(&self, objects: &Objects, index: &Index) {
        let mut child_count = 0;
        for (object, key) in objects.by_key(0).zip(0..) {
            let Some(&Object { id, pose, ref data, .. }) = object else {
                assert_eq!(index.place_of(key), None, "an object that is gone is in the index");
                continue;
            };
            let Some(parent) = data.parent() else {
                assert_eq!(index.place_of(key), Some(pose.place), "{id} is where it says");
                let load = self.loads.of(key);
                assert!(load.is_none_or(|it| *it == *self.things_of(id)), "{id} has its load");
                continue;
            };
            let is_tied = self.is_tied(key, id, parent);
            let line = self.children[&parent].iter().find(|child| child.key == key);
            assert_eq!(
                line.map(|it| (it.pose, it.is_tied)),
                Some((pose, is_tied)),
                "{parent} has {id} as it is"
            );
            let above = self.transform_of(parent, MAX_GROUP_DEPTH, objects).filter(|_| is_tied);
            let due = above.map(|(parent, it, _)| {
                (it.place_at(pose.place.into(), &self.land), index.layer(parent))
            });
            assert_eq!(
                index.place_of(key).map(|it| (it, index.layer(key))),
                due,
                "{id} is on {parent}"
            );
            child_count += 1;
        }
        assert_eq!(
            self.children.values().map(Vec::len).sum::<usize>(),
            child_count,
            "each child has one line"
        );
        assert!(
            self.listed.keys().all(|&id| objects.find(id, None).is_some()),
            "a list outlives its object"
        );
        let is_a_child = |&key: &Key| {
            !objects.is_removed(key) && objects.entry(key).object.data.parent().is_some()
        };
        assert!(self.trips.keys().all(is_a_child), "only a child can be away");
    }
}
