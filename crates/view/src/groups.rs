//! Places attached objects in the index, by the newest state of each of their ancestors.
//!
//! Feeds lag one another, so the mirror may have a child and lack its parent. Such an object is
//! *unplaced*: it is left out of the index until the parent comes, and so is in nobody's set.
//!
//! The mirror may also have an old child under a newer parent, though the two never were together.
//! So each object keeps the layer that its own version was on, and is shown only to viewers who may
//! see both that and its parent's. When a root changes layer, its region tells of each of its group.

use std::collections::VecDeque;

use meridian_index::{Index, prefetch};
use meridian_world::{
    HashMap, Land, Layer, MAX_GROUP_DEPTH, Object, ObjectId, Offset, Place, Pose, Threshold,
    Transform,
};

use crate::{
    Key, Step,
    objects::{LINGER, Objects},
};

/// Rounding can put a child this much farther from its parent than its offset is long.
const ROUNDING_MM: u32 = 4;

#[derive(Debug)]
pub(crate) struct Groups {
    land: Land,
    threshold: Threshold,
    /// By the parent, which need not be in the mirror.
    children: HashMap<ObjectId, Vec<Child>>,
    /// The layer that each object's version is known to have been on, unless that is public.
    private: HashMap<Key, Layer>,
    /// Each recent change of parent, with the parent before it.
    reparented: VecDeque<(Step, Key, Option<ObjectId>)>,
    /// The square of the longest way that an avatar has been carried in one change, of late.
    longest_ride: u64,
}

/// All that is needed to carry a child along, so that its entry isn't fetched.
#[derive(Clone, Copy, Debug)]
struct Child {
    key: Key,
    id: ObjectId,
    pose: Pose,
    layer: Layer,
    /// From how far from the parent it, or anything that hangs from it, may be seen.
    cover_mm: u32,
    has_children: bool,
    is_avatar: bool,
}

impl Groups {
    pub fn new(land: Land, threshold: Threshold) -> Self {
        let (children, private, reparented) = Default::default();
        Self { land, threshold, children, private, reparented, longest_ride: 0 }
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
    pub fn visit_descendants(&self, id: ObjectId, levels: usize, visit: &mut impl FnMut(Key)) {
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
        let (Object { pose, data, .. }, layer) = (&objects.entry(key).object, self.layer_of(key));
        let Some(parent) = data.parent() else { return Some((*pose, layer)) };
        let (parent, above, _) = transform_of(parent, MAX_GROUP_DEPTH, objects)?;
        let place = above.place_at(pose.place.into(), &self.land);
        Some((Pose { place, ..*pose }, narrower(layer, index.layer(parent))))
    }

    fn layer_of(&self, key: Key) -> Layer {
        self.private.get(&key).copied().unwrap_or(Layer::PUBLIC)
    }

    /// Notes the layer that an object's version is on. Returns whether it must be placed again.
    pub fn set_layer(&mut self, key: Key, layer: Layer) -> bool {
        if self.layer_of(key) == layer {
            return false;
        } else if layer == Layer::PUBLIC {
            self.private.remove(&key);
        } else {
            self.private.insert(key, layer);
        }
        true
    }

    /// `key` stands for a new object now.
    pub fn forget_layer(&mut self, key: Key) {
        self.private.remove(&key);
    }

    /// An object that is in the mirror has stopped hanging from `old`, or started to hang.
    pub fn note_new_parent(&mut self, key: Key, old: Option<ObjectId>, now: Step) {
        self.reparented.push_back((now, key, old));
        self.longest_ride = u64::MAX;
    }

    /// A parent is on another layer, or is gone. Until its descendants are told of too, it is as if each
    /// had a new parent.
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
            Some(parent) => match transform_of(parent, MAX_GROUP_DEPTH, objects) {
                None => return self.unplace(key, id, MAX_GROUP_DEPTH, index),
                found => found,
            },
        };
        let place =
            above.map_or(pose.place, |(_, it, _)| it.place_at(pose.place.into(), &self.land));
        index.carry(key, above.map(|(parent, ..)| parent), place, pose.size_mm);
        above.into_iter().for_each(|(parent, ..)| {
            index.set_layer(key, narrower(self.layer_of(key), index.layer(parent)))
        });
        if self.children.contains_key(&id) {
            let (own, room) = match above {
                None => (Transform::of_root(&pose), MAX_GROUP_DEPTH),
                Some((_, transform, room)) => (transform.of_child(&pose), room),
            };
            self.prefetch_children(id, room, index);
            let ride = self.carry_children((key, id), &own, room, index);
            self.longest_ride = self.longest_ride.max(ride);
        }
    }

    /// Takes an object out of the index, and its descendants so many levels down.
    pub fn unplace(&mut self, key: Key, id: ObjectId, levels: usize, index: &mut Index) {
        self.longest_ride = u64::MAX;
        self.remove_tree(key, id, levels, index);
    }

    fn remove_tree(&self, key: Key, id: ObjectId, levels: usize, index: &mut Index) {
        index.remove(key);
        for child in self.children.get(&id).into_iter().flatten().filter(|_| levels > 0) {
            self.remove_tree(child.key, child.id, levels - 1, index);
        }
    }

    /// Sends for all that carrying an object's descendants will need, so many `levels` down.
    fn prefetch_children(&self, id: ObjectId, levels: usize, index: &Index) {
        let Some(children) = self.children.get(&id).filter(|_| levels > 0) else { return };
        let parents = || children.iter().filter(|child| child.has_children);
        // A level at a time, so that one list's cache misses overlap with the next one's.
        parents().filter_map(|it| self.children.get(&it.id)?.first()).for_each(prefetch);
        children.iter().for_each(|child| index.prefetch(child.key));
        parents().for_each(|child| self.prefetch_children(child.id, levels - 1, index));
    }

    /// Places the children of an object below which there is `room` for so many levels. Returns the
    /// square of the longest way that an avatar was carried.
    fn carry_children(
        &self,
        (parent, id): (Key, ObjectId),
        transform: &Transform,
        room: usize,
        index: &mut Index,
    ) -> u64 {
        let (children, layer, mut ride) = (&self.children[&id], index.layer(parent), 0);
        for child in children {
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
            index.set_layer(child.key, narrower(child.layer, layer));
            if child.has_children && self.children.contains_key(&child.id) {
                let own = transform.of_child(&child.pose);
                ride = ride.max(self.carry_children((child.key, child.id), &own, room - 1, index));
            }
        }
        ride
    }

    /// Brings an object's line in its parent's list up to date, and so on upward. A parent must be a
    /// candidate wherever anything that hangs from it can be seen.
    fn list(&mut self, mut key: Key, objects: &Objects, index: &mut Index) {
        for _ in 0..=MAX_GROUP_DEPTH {
            let Object { id, pose, ref data, .. } = objects.entry(key).object;
            let below = self.children.get(&id).and_then(|it| it.iter().map(|it| it.cover_mm).max());
            index.set_cover(key, below.unwrap_or(0));
            let Some(parent) = data.parent() else { return };
            let sight_mm = self.threshold.sight(pose.size_mm).radius_mm().max(below.unwrap_or(0));
            let cover_mm =
                sight_mm.saturating_add(Offset::from(pose.place).length_mm() + ROUNDING_MM);
            let (has_children, is_avatar) = (below.is_some(), data.extras().is_avatar);
            let child = Child {
                key,
                id,
                pose,
                layer: self.layer_of(key),
                cover_mm,
                has_children,
                is_avatar,
            };
            let siblings = self.children.entry(parent).or_default();
            match siblings.iter_mut().find(|it| it.key == key) {
                Some(line) => *line = child,
                None => siblings.push(child),
            }
            let Some(next) = objects.find(parent, None) else { return };
            key = next;
        }
    }
}

/// A layer whose viewers may all see both of these. Nobody may see the cameras'.
fn narrower(a: Layer, b: Layer) -> Layer {
    match (a, b) {
        (Layer::PUBLIC, other) | (other, Layer::PUBLIC) => other,
        _ if a == b => a,
        _ => Layer::CAMERA,
    }
}

/// An object's key and transform, and how many levels may hang below its children. It has none if an
/// ancestor is missing, or if it has `levels` of them or more.
fn transform_of(id: ObjectId, levels: usize, objects: &Objects) -> Option<(Key, Transform, usize)> {
    let (key, levels) = (objects.find(id, None)?, levels.checked_sub(1)?);
    let Object { pose, data, .. } = &objects.entry(key).object;
    let Some(parent) = data.parent() else { return Some((key, Transform::of_root(pose), levels)) };
    let (_, above, room) = transform_of(parent, levels, objects)?;
    Some((key, above.of_child(pose), room))
}
