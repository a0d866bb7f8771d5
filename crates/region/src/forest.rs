//! The records that a region owns, seen as groups.
//!
//! All the records of a group are always in one place: one region's table, or one handoff. So a
//! walk from any record to its parent or its children never leaves the table. An object that is on a
//! [excursion](crate::excursion) counts as a group of its own, with what hangs from it.

use std::ops::{Index, IndexMut};

use meridian_world::{
    Account, Area, CutId, CutPage, Land, Layer, Layers, MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS,
    ObjectId, Place, Pose, RegionId, Stamp, Transform, Version,
};
use serde::Deserialize;
use smallvec::SmallVec;

use crate::{
    Departure, Found, Player, Transition, absence,
    anchor::Anchor,
    group::{self, Group},
    horizon::Horizon,
    pins,
    record::{Body, Record},
    record_table::{RecordTable, Records},
    rights,
    trespass::Ground,
};

/// Each level's rounding can put an object this much farther out than its offset is long.
const ROUNDING_MM: u32 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<(ObjectId, Record)>")]
pub(crate) struct Forest(RecordTable);

/// One object of a group, and how it hangs from the one at which a walk began.
#[derive(Clone, Copy)]
pub(crate) struct Member<'a> {
    pub id: ObjectId,
    pub record: &'a Record,
    pub depth: usize,
    /// The lengths of the offsets between the two, added up.
    pub path_mm: u32,
}

impl Member<'_> {
    /// How far from the top of its walk it can be.
    pub fn radius_mm(&self) -> u32 {
        self.path_mm + ROUNDING_MM * self.depth as u32
    }
}

/// Reading. Each function that takes an id, but for `get` and `has`, needs its record to be here.
impl Forest {
    #[inline]
    pub fn get(&self, id: ObjectId) -> Option<&Record> {
        self.0.get(id)
    }

    #[inline]
    pub fn has(&self, id: ObjectId) -> bool {
        self.get(id).is_some()
    }

    /// In an order that differs between replicas.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (ObjectId, &Record)> {
        self.records().iter().map(|(id, record)| (*id, record))
    }

    /// In the same order.
    pub fn records(&self) -> &Records {
        self.0.records()
    }

    pub fn table(&self) -> &RecordTable {
        &self.0
    }

    /// The object, its parent, and so on up to its root.
    pub fn upward(&self, id: ObjectId) -> impl Iterator<Item = Member<'_>> {
        let first = Member { id, record: &self[id], depth: 0, path_mm: 0 };
        std::iter::successors(Some(first), move |below| {
            let (id, path_mm) =
                (below.record.parent_here()?, below.path_mm + below.record.offset_mm());
            Some(Member { id, record: &self[id], depth: below.depth + 1, path_mm })
        })
    }

    pub fn root_of(&self, id: ObjectId) -> Member<'_> {
        self.upward(id).last().expect("it begins with the object itself")
    }

    /// The object and all that hangs from it. Each is followed at once by its own descendants.
    pub fn downward(&self, id: ObjectId) -> impl Iterator<Item = Member<'_>> {
        let mut next = Some(Member { id, record: &self[id], depth: 0, path_mm: 0 });
        // For each level, the children that are yet to come, and their parent's path.
        let mut levels = SmallVec::<[(&[ObjectId], u32); MAX_GROUP_DEPTH + 1]>::new();
        std::iter::from_fn(move || {
            let above = next.take().or_else(|| {
                while levels.last()?.0.is_empty() {
                    levels.pop();
                }
                let depth = levels.len();
                let (children, path_mm) = levels.last_mut()?;
                let id = *children.split_off_first()?;
                let record = &self[id];
                Some(Member { id, record, depth, path_mm: *path_mm + record.offset_mm() })
            })?;
            if let children @ [_, ..] = above.record.children() {
                self.0.effort().add_visits(children.len());
                levels.push((children, above.path_mm));
            }
            Some(above)
        })
    }

    /// Counts `top` and what it carries. That leaves out riders and `apart`, with all that they carry.
    pub fn load(&self, top: ObjectId, apart: ObjectId) -> usize {
        let carried =
            self[top].children().iter().filter(|&&it| it != apart && !self[it].is_avatar());
        1 + carried.map(|&it| self.load(it, apart)).sum::<usize>()
    }

    /// The same, each with the guest that it is or that carries it, if there is one.
    ///
    /// A guest is another player's avatar that has boarded by itself, which needs nobody's consent.
    /// With no `driver`, nobody counts as one.
    pub fn downward_with_guests<'a>(
        &'a self,
        id: ObjectId,
        driver: Option<&'a Player>,
    ) -> impl Iterator<Item = (Member<'a>, Option<ObjectId>)> {
        let mut above = Vec::new();
        self.downward(id).map(move |it| {
            let is_guest = driver.is_some_and(|driver| driver.avatar != Some(it.id))
                && it.depth > 0
                && it.record.is_avatar()
                && it.record.is_hung_by_player();
            above.truncate(it.depth);
            let guest = is_guest.then_some(it.id).or(above.last().copied().flatten());
            above.push(guest);
            (it, guest)
        })
    }

    /// Whether the object has a movement rule or a lock on its place, or anything that hangs from it has.
    pub fn has_movement_rule_under(&self, id: ObjectId) -> bool {
        self.downward(id).any(|it| it.record.rules().limit_moves())
    }

    /// How far from the object its descendants can be.
    pub fn reach_mm(&self, id: ObjectId) -> u32 {
        self.downward(id).map(|it| it.radius_mm()).max().unwrap_or(0)
    }

    /// Where the object is and which way it faces, unless it is deleted.
    pub fn transform(&self, id: ObjectId) -> Option<Transform> {
        let pose = self[id].pose()?;
        Some(
            self.transform_above(id)
                .map_or_else(|| Transform::of_root(&pose), |it| it.of_child(&pose)),
        )
    }

    /// That of the object's parent, if it has one.
    fn transform_above(&self, id: ObjectId) -> Option<Transform> {
        let parent = self[id].parent()?;
        self[id].anchor().map(Anchor::transform).or_else(|| self.transform(parent))
    }

    /// Where the object is in the world, unless it is deleted.
    pub fn world_place(&self, id: ObjectId, land: &Land) -> Option<Place> {
        let place = self[id].pose()?.place;
        Some(self.transform_above(id).map_or(place, |it| it.place_at(place.into(), land)))
    }

    /// The object's pose in the world, unless it is deleted.
    pub fn world_pose(&self, id: ObjectId, land: &Land) -> Option<Pose> {
        let pose = self[id].pose()?;
        if self[id].parent().is_none() {
            return Some(pose);
        }
        let transform = self.transform(id)?;
        Some(Pose { place: transform.place(land), rotation: transform.rotation(), ..pose })
    }

    /// Whether the object's root stands in `area`, with no avatar from the one up to the other.
    pub fn stands_in(&self, id: ObjectId, area: Area) -> bool {
        self.upward(id).all(|it| !it.record.is_avatar())
            && self.root_of(id).record.pose().is_some_and(|it| area.contains(it.place))
    }

    /// The answer to a read of any id.
    pub fn read(&self, id: ObjectId, land: &Land) -> Option<Found> {
        let object = self.get(id)?.object(id)?;
        let (world, root) = (self.world_pose(id, land)?, self.root_of(id).record);
        let fell_from = rights::fell_from(id, self).cloned();
        let created = self[id].created;
        Some(Found {
            object,
            created,
            world,
            bounds: root.bounds()?,
            children: self[id].children().to_vec(),
            layer: root.layer(),
            fell_from,
            private: self[id].saved.private().clone(),
        })
    }

    /// Each object under `root`, as if it had just arrived.
    pub fn arrivals(
        &self,
        root: ObjectId,
        departure: Option<Departure>,
        land: Land,
    ) -> impl Iterator<Item = Transition<'_>> {
        group::arrivals(self.downward(root).map(|it| (it.id, it.record)), departure, land)
    }

    /// Every object, as if it had just arrived. Parents precede their children.
    pub fn all_arrivals(&self, land: Land) -> impl Iterator<Item = Transition<'_>> {
        let loose = self.iter().filter(|(_, record)| !record.is_in_group());
        let roots = self.iter().filter(|(_, record)| record.is_root());
        let groups = roots.flat_map(move |(id, _)| self.arrivals(id, None, land));
        loose.map(|(id, record)| record.arrival(id, None)).chain(groups)
    }

    /// The layer on which the object is seen, which is its root's.
    pub fn seen_layer(&self, id: ObjectId) -> Layer {
        let top = self.root_of(id).record;
        top.anchor().map_or(top.layer(), |it| it.seen_layer)
    }

    /// The layer by which rights are judged, and which the object's group would have if it stood alone.
    /// Nothing can stay on a camera's layer, so what hangs from one counts as a group of its own.
    pub fn group_layer(&self, id: ObjectId) -> Layer {
        let above = self.root_of(id).record.anchor().map(|it| it.group_layer);
        let layers = self.upward(id).map(|it| it.record.layer()).chain(above);
        layers.filter(|&it| it != Layer::CAMERA).last().unwrap_or(Layer::CAMERA)
    }

    /// The same for an object that would hang from `parent`, and have this layer of its `own`.
    pub fn group_layer_under(&self, parent: Option<ObjectId>, own: Layer) -> Layer {
        parent.map(|it| self.group_layer(it)).filter(|&it| it != Layer::CAMERA).unwrap_or(own)
    }

    /// Whether a player that puts `top` on another `layer` may take all its descendants there.
    pub fn may_follow(&self, top: ObjectId, layer: Layer, player: Option<&Player>) -> bool {
        self.downward(top).skip(1).all(|it| self.may_take_along(it.id, top, layer, player))
    }

    /// The same for the one descendant `id`.
    ///
    /// An object with a holder or a lock on its layer may be hidden or revealed only by a service. Any other may be the
    /// player's own. Or a player hung it there, and so consented for what is that player's own. Or
    /// an avatar takes it to the very layer that a service gave it, if the service also put it on that avatar.
    pub fn may_take_along(
        &self,
        id: ObjectId,
        top: ObjectId,
        layer: Layer,
        player: Option<&Player>,
    ) -> bool {
        let is_worn = || {
            let mut chain = self.upward(id).take_while(|it| it.id == id || !it.record.is_avatar());
            self[top].is_avatar() && chain.all(|it| !it.record.is_hung_by_player())
        };
        let record = &self[id];
        record.tenure().is_none()
            && !record.rules().reserved.layer
            && (player.is_some_and(|it| it.owns(id, record))
                || record.is_hung_by_player()
                || (record.layer() == layer && is_worn()))
    }

    /// The layer that an attached object has once it is taken off its parent.
    ///
    /// A player can cause that in many ways, and some of them can't be refused. So it never hides or
    /// reveals anything, except that a rider goes back to its own layer if it could do so directly.
    /// Which objects are the rider's own is known only if its `player` makes the change.
    ///
    /// `granted` are the layers that a rider may see afterwards, if the same change may alter those.
    pub fn layer_once_detached(
        &self,
        id: ObjectId,
        player: Option<&Player>,
        granted: Option<&Layers>,
    ) -> Layer {
        let own = self[id].layer();
        let goes_back = match &self[id].body {
            Some(Body { login: Some(login), data, .. }) if login.is_player => {
                granted.unwrap_or(&data.extras().settings.layers).allow(own)
                    && self.may_follow(id, own, player)
            }
            _ => self[id].is_avatar(),
        };
        if goes_back { own } else { self.group_layer(id) }
    }

    /// Whether the object must come off its parent as control of it passes to `holder`, or to nobody, under this `owner`.
    /// Otherwise the player that hung it there, or that wears it, would go on moving it.
    pub fn comes_off_for(
        &self,
        id: ObjectId,
        holder: Option<ObjectId>,
        owner: &Option<Account>,
    ) -> bool {
        let record = &self[id];
        let is_worn_by_another = |it| self[it].is_avatar() && holder.is_some_and(|new| new != it);
        record.control().holder != holder
            && (record.is_hung_by_player() || record.parent().is_some_and(is_worn_by_another))
            && (holder.is_some() || !rights::would_tell_its_owner(id, owner, self))
    }
}

impl Forest {
    /// Panics unless its records make whole groups within the limits, each of which belongs `here`. That holds
    /// between entries.
    pub fn check_invariants(&self, here: RegionId, land: &Land) {
        for (id, record) in self.iter() {
            assert!(record.fits(land), "{id} is unsound");
            assert!(record.anchor().is_none(), "{id} is on an excursion, and in no handoff");
            assert!(record.created <= record.version, "{id} is older than its creation");
            assert!(
                record.children().is_sorted_by(|a, b| a < b),
                "{id}'s children are not in order"
            );
            assert!(
                !record.carries_only_things() || self.has_only_things(id),
                "{id} carries more than it remembers"
            );
            for &child in record.children() {
                assert_eq!(self[child].parent(), Some(id), "{child} names its parent");
            }
            if let Some(parent) = record.parent() {
                assert!(self[parent].children().contains(&id), "{parent} doesn't list {id}");
                assert!(self.upward(id).nth(MAX_GROUP_DEPTH + 1).is_none(), "{id} hangs too deep");
                let root = self.root_of(id);
                let radius_mm = root.record.bounds().map(|it| it.radius_mm);
                assert!(Some(root.path_mm) <= radius_mm, "{id} is outside its group's bounds");
            } else {
                assert_eq!(record.residence(id, land), Some(here), "{id} belongs here");
                assert!(
                    !record.is_root() || self.downward(id).count() <= MAX_GROUP_OBJECTS,
                    "{id}'s group is too large"
                );
            }
        }
    }
}

/// Hints, which the [`RecordTable`] explains.
impl Forest {
    #[inline]
    pub fn prefetch_position(&self, id: ObjectId) {
        self.0.prefetch_position(id);
    }

    #[inline]
    pub fn prefetch_record(&self, id: ObjectId) {
        self.0.prefetch_record(id);
    }

    #[inline]
    pub fn prefetch_parts(&self, id: ObjectId) {
        self.0.prefetch_parts(id);
    }

    #[inline]
    pub fn focus_on(&mut self, id: ObjectId) {
        self.0.focus_on(id);
    }
}

/// Altering.
impl Forest {
    #[inline]
    pub fn get_mut(&mut self, id: ObjectId) -> Option<&mut Record> {
        self.0.get_mut(id)
    }

    pub fn table_mut(&mut self) -> &mut RecordTable {
        &mut self.0
    }

    pub fn marks_mut(&mut self) -> &mut Vec<crate::cut::Mark> {
        self.0.marks_mut()
    }

    pub fn read_cut(&mut self, cut: CutId, from: u64, max_bytes: usize) -> Option<CutPage> {
        self.0.read_cut(cut, from, max_bytes)
    }

    pub fn begin_snapshot(&mut self, head: Vec<u8>, tail: crate::snapshot::Tail) {
        self.0.begin_snapshot(head, tail);
    }

    pub fn continue_snapshot(&mut self) -> Option<Vec<u8>> {
        self.0.continue_snapshot()
    }

    /// The record of an id. This is the only way in which a new one begins, and the caller must be
    /// the id's home if there is none. No earlier life of the id got beyond `floor`.
    #[inline]
    pub fn open(&mut self, id: ObjectId, floor: Version) -> &mut Record {
        let progress_on_arrival = floor.next();
        let unused = || Record { is_unused: true, progress_on_arrival, ..Record::default() };
        let record = self.0.get_or_insert_with(id, unused);
        if record.is_unused {
            record.version = record.version.max(floor);
        }
        record
    }

    /// Moves an object from one parent's list of children to another's. That ends any excursion.
    pub fn relink(&mut self, id: ObjectId, from: Option<ObjectId>, to: Option<ObjectId>) {
        if from == to {
            return;
        }
        [Some(id), from, to].into_iter().flatten().for_each(|it| self.forget_cargo(it));
        let anchor = self[id].links.as_mut().and_then(|links| links.anchor.take());
        let from = from.filter(|_| anchor.is_none());
        from.into_iter().for_each(|it| self[it].links_mut().children.retain(|&it| it != id));
        if let Some(parent) = to {
            let children = &mut self[parent].links_mut().children;
            children.insert(children.partition_point(|&it| it < id), id);
        }
    }

    /// Takes an object off its parent, if it has one, and leaves it where it is.
    pub fn detach(&mut self, id: ObjectId, ground: Ground) {
        if let Some(transform) = self[id].parent().and_then(|_| self.transform(id)) {
            self.unshiftable(id, ground).into_iter().for_each(|it| self.let_off(it, ground));
            self.detach_at(id, &transform, ground);
        }
    }

    fn detach_at(&mut self, id: ObjectId, at: &Transform, ground: Ground) {
        self.let_off_before_shift(id, at, ground);
        if let Some(passage) = self.passage_of(id, ground) {
            self[id].links_mut().passage = Some(passage);
        }
        if ground.heeds_rules() {
            rights::note_fall(id, self);
        }
        let (parent, layer) = (self[id].parent(), self.layer_once_detached(id, None, None));
        pins::riders_revealed(id, layer, self).into_iter().for_each(|it| self.let_off(it, ground));
        self[id].put_down(at.place(ground.land), at.rotation(), layer);
        self.relink(id, parent, None);
    }

    /// An object is about to be put down `at` some place. If that is off the land it is put at the edge instead,
    /// which must shift nothing onto a parcel. So such children are first put down by themselves.
    pub fn let_off_before_shift(&mut self, id: ObjectId, at: &Transform, ground: Ground) {
        for child in ground.shifted_onto_parcels(id, at, self) {
            let pose = self[child].pose().expect("a child is a live object");
            self.detach_at(child, &at.of_child(&pose), ground);
            self[child].take_version();
        }
    }

    /// Detaches an object that nobody has sent a change, so it takes a version of its own.
    pub fn let_off(&mut self, id: ObjectId, ground: Ground) {
        if self[id].parent().is_some() {
            self.detach(id, ground);
            self[id].take_version();
        }
    }

    /// Deletes an object, and in the same way those of its children that `is_doomed` picks. Avatars,
    /// pledged objects and all others are detached. Returns the deletion's version. No caller can delete a pledged object.
    pub fn delete(
        &mut self,
        id: ObjectId,
        is_doomed: &dyn Fn(ObjectId, &Record) -> bool,
        ground: Ground,
    ) -> Version {
        if self[id].is_promised() {
            return self[id].version;
        }
        for child in self[id].children().to_vec() {
            let record = &self[child];
            if is_doomed(child, record) && !record.is_avatar() {
                self.delete(child, is_doomed, ground);
            }
        }
        self.cut_loose(id, ground);
        self[id].delete()
    }

    /// What must come off an object first, if that is detached now. One that is off the land is put at the land's
    /// edge, which would be an uncounted teleport for whatever it carries that is held to a speed. The lowest come first.
    pub fn unshiftable(&self, id: ObjectId, ground: Ground) -> Vec<ObjectId> {
        if self.transform(id).is_none_or(|it| it.is_on(ground.land)) {
            return Vec::new();
        }
        self.lowest_first(id, |it| {
            self.is_a_capped_rider(it, ground)
                || it.record.rules().limit_moves() && ground.heeds_rules()
        })
    }

    /// Being put back from a parcel would be such a teleport for riders.
    pub fn let_off_capped_riders(&mut self, id: ObjectId, ground: Ground) {
        for rider in self.lowest_first(id, |it| self.is_a_capped_rider(it, ground)) {
            self.let_off(rider, ground);
        }
    }

    /// Being put back to another layer would hide them or reveal them.
    pub fn let_off_riders(&mut self, id: ObjectId, ground: Ground) {
        for rider in self.lowest_first(id, |it| it.record.is_avatar()) {
            self.let_off(rider, ground);
        }
    }

    fn is_a_capped_rider(&self, it: &Member, ground: Ground) -> bool {
        let movement = it.record.rules().movement;
        it.record.is_avatar()
            && (it.record.gait.as_ref().is_some_and(|it| !it.is_by_rule_alone)
                || !movement.may_teleport()
                || movement.top_speed_mm_per_s.is_some()
                    && (it.record.gait.is_some() || ground.heeds_rules())
                || ground.heeds_rules() && self.has_movement_rule_under(it.id))
    }

    /// Some descendants, in an order for letting them off. One may be off the land too, and carry another.
    fn lowest_first(&self, id: ObjectId, is_wanted: impl Fn(&Member) -> bool) -> Vec<ObjectId> {
        let mut ids = Vec::from_iter(self.downward(id).skip(1).filter(is_wanted).map(|it| it.id));
        ids.reverse();
        ids
    }

    /// Detaches an object's children, which take a version each, and then the object.
    fn cut_loose(&mut self, id: ObjectId, ground: Ground) {
        for child in self[id].children().to_vec() {
            self.detach(child, ground);
            self[child].take_version();
        }
        self.detach(id, ground);
    }

    /// Works out afresh the bounds of a root's group. They leave room for children that are away.
    pub fn measure(&mut self, root: ObjectId) {
        if self[root].links.is_none() {
            return;
        }
        self.forget_cargo(root);
        let (size_mm, radius_mm) = absence::with_stand_ins(self, &[root], |forest| {
            forest.downward(root).skip(1).fold((0, 0), |(size_mm, radius_mm), it| {
                let own_mm = it.record.pose().map_or(0, |pose| pose.size_mm);
                (own_mm.max(size_mm), it.radius_mm().max(radius_mm))
            })
        });
        let links = self[root].links_mut();
        (links.size_mm, links.radius_mm) = (size_mm, radius_mm);
    }

    /// Widens its group's bounds for an attached object that has moved or grown. That is cheaper
    /// than measuring the whole group for each step on a deck.
    pub fn widen_for(&mut self, id: ObjectId) {
        let (root, size_mm) = (self.root_of(id), self[id].pose().map_or(0, |it| it.size_mm));
        let (root, radius_mm) = (root.id, root.radius_mm() + self.reach_mm(id));
        let links = self[root].links_mut();
        links.size_mm = links.size_mm.max(size_mm);
        links.radius_mm = links.radius_mm.max(radius_mm);
    }

    /// Adds records, of which none is here yet. They must make whole groups.
    pub fn put(&mut self, records: impl IntoIterator<Item = (ObjectId, Record)>) {
        records.into_iter().for_each(|(id, record)| self.0.insert(id, record));
    }

    /// Takes out the record of an object that has neither parent nor children.
    pub fn take(&mut self, id: ObjectId) -> Record {
        self.0.remove(id).expect("only an owner gives a record up")
    }

    pub fn take_group(&mut self, root: ObjectId) -> Group {
        let ids = Vec::from_iter(self.downward(root).map(|it| it.id));
        Group(ids.into_iter().map(|id| (id, self.take(id))).collect())
    }

    /// Takes out every record. The order is the same on all replicas.
    pub fn take_all(&mut self) -> Vec<Group> {
        let roots = self.iter().filter(|(_, it)| it.parent_here().is_none()).map(|(id, _)| id);
        let mut roots = Vec::from_iter(roots);
        roots.sort_unstable();
        roots.into_iter().map(|root| self.take_group(root)).collect()
    }

    /// Takes some records out of a group. Returns the groups that remain, and those records.
    pub fn split(
        group: Group,
        is_taken: impl Fn(ObjectId) -> bool,
        land: &Land,
    ) -> (Vec<Group>, Vec<(ObjectId, Record)>) {
        let ids = Vec::from_iter(group.ids().filter(|&id| is_taken(id)));
        if ids.is_empty() {
            return (vec![group], Vec::new());
        }
        let mut forest = Self::from_iter(group.0);
        let take = |id| {
            forest.cut_loose(id, Ground::bare(land));
            (id, forest.take(id))
        };
        let taken = ids.into_iter().map(take).collect();
        (forest.take_all(), taken)
    }

    /// Drops the receipts that are past the retry limit, and the records that then say nothing.
    ///
    /// A record with no object is always at its id's home. So is the next creation of that id, which
    /// the horizon's stamp keeps from being an old one, and its version from starting too low.
    pub fn collect(&mut self, share: crate::Share, horizon: &mut Horizon, now: Stamp) {
        self.0.retain(share, |id, record| {
            let is_spent = record.forget_before(horizon.stamp(), now);
            if is_spent {
                horizon.cover(record.progress());
                let gait = record.gait.as_ref().filter(|it| it.has_had_a_player);
                horizon.last_places.extend(gait.and_then(|it| Some((id, it.last_place?))));
            }
            !is_spent
        });
    }
}

impl FromIterator<(ObjectId, Record)> for Forest {
    fn from_iter<I: IntoIterator<Item = (ObjectId, Record)>>(records: I) -> Self {
        let mut forest = Self::default();
        forest.put(records);
        forest
    }
}

impl From<Vec<(ObjectId, Record)>> for Forest {
    fn from(records: Vec<(ObjectId, Record)>) -> Self {
        Self::from_iter(records)
    }
}

impl Index<ObjectId> for Forest {
    type Output = Record;

    #[inline]
    fn index(&self, id: ObjectId) -> &Record {
        self.get(id).expect("a group is all in one region")
    }
}

impl IndexMut<ObjectId> for Forest {
    #[inline]
    fn index_mut(&mut self, id: ObjectId) -> &mut Record {
        self.get_mut(id).expect("a group is all in one region")
    }
}
