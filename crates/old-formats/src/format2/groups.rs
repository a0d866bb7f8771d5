//! A region's table of records in format 2, seen as groups.

use meridian_world::{
    Attachment, Change, Edit, HashMap, Land, Layer, ObjectId, Offset, Place, Refusal, Rotation,
    Transform, Version,
};
use serde::{Deserialize, Serialize};

use super::{
    command::PlayerLimits,
    record::{Former, Record},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Table(
    #[serde(deserialize_with = "crate::encoding::bounded_map")] pub HashMap<ObjectId, Record>,
);

/// One object of a group, and how it hangs from the one at which a walk began.
#[derive(Clone, Copy)]
pub(super) struct Member {
    pub id: ObjectId,
    depth: u32,
    path_mm: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Placement {
    pub parent: Option<ObjectId>,
    pub place: Place,
    pub rotation: Rotation,
    pub world: Place,
}

impl Member {
    pub fn radius_mm(self) -> u32 {
        self.path_mm + 4 * self.depth
    }
}

impl Table {
    pub fn get(&mut self, id: ObjectId) -> &mut Record {
        self.0.get_mut(&id).expect("a group is all in one region")
    }

    fn offset_mm(&self, id: ObjectId) -> u32 {
        self.0[&id].pose().map_or(0, |pose| Offset::from(pose.place).length_mm())
    }

    fn upward(&self, id: ObjectId) -> impl Iterator<Item = Member> {
        std::iter::successors(Some(Member { id, depth: 0, path_mm: 0 }), |below| {
            let id = self.0[&below.id].parent()?;
            let path_mm = below.path_mm + self.offset_mm(below.id);
            Some(Member { id, depth: below.depth + 1, path_mm })
        })
    }

    pub fn root_of(&self, id: ObjectId) -> Member {
        self.upward(id).last().expect("it begins with the object itself")
    }

    pub fn downward(&self, id: ObjectId) -> impl Iterator<Item = Member> {
        let mut stack = vec![Member { id, depth: 0, path_mm: 0 }];
        std::iter::from_fn(move || {
            let above = stack.pop()?;
            stack.extend(self.0[&above.id].children().iter().rev().map(|&id| Member {
                id,
                depth: above.depth + 1,
                path_mm: above.path_mm + self.offset_mm(id),
            }));
            Some(above)
        })
    }

    /// The ids of the whole group that `id` is in.
    pub fn group_of(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        self.downward(self.root_of(id).id).map(|it| it.id)
    }

    pub fn transform(&self, id: ObjectId) -> Option<Transform> {
        let pose = self.0[&id].pose()?;
        match self.0[&id].parent() {
            None => Some(Transform::of_root(&pose)),
            Some(parent) => Some(self.transform(parent)?.of_child(&pose)),
        }
    }

    pub fn placement(&self, change: &Change, land: &Land) -> Result<Placement, Refusal> {
        let record = &self.0[&change.id];
        let Attachment { parent, offset } = change.edit.attachment();
        let (parent, rotation, layer) = match &change.edit {
            Edit::Update(patch) => {
                (parent.unwrap_or(record.parent()), patch.rotation, Some(record.layer()))
            }
            Edit::Create(pose, _) | Edit::Login(pose, _) => {
                (parent.flatten(), Some(pose.rotation), change.edit.layer())
            }
            _ => unreachable!("it has no placement"),
        };
        if parent.is_some() && layer == Some(Layer::CAMERA) {
            return Err(Refusal::WrongKind);
        }
        let place = match (parent, change.edit.place(), offset) {
            (Some(_), Some(_), _) | (None, _, Some(_)) => return Err(Refusal::WrongParent),
            (_, place, offset) => place.or(offset.map(Place::from)),
        };
        let above =
            parent.map(|it| self.transform(it).ok_or(Refusal::UnknownParent)).transpose()?;
        let kept = |it: Transform| match above {
            None => (it.place(land), it.rotation()),
            Some(above) => (above.offset_of(it.place(land)).into(), above.rotation_of(&it)),
        };
        let (kept_place, kept_rotation) = match record.pose() {
            Some(pose) if parent == record.parent() => (pose.place, pose.rotation),
            _ => self.transform(change.id).map(kept).unwrap_or_default(),
        };
        let (place, rotation) = (place.unwrap_or(kept_place), rotation.unwrap_or(kept_rotation));
        let world = above.map_or(place, |above| above.place_at(place.into(), land));
        Ok(Placement { parent, place, rotation, world })
    }

    pub fn check(
        &self,
        id: ObjectId,
        placement: Placement,
        player: Option<PlayerLimits>,
    ) -> Result<(), Refusal> {
        let Some(parent) = placement.parent else { return Ok(()) };
        if self.upward(parent).any(|it| it.id == id) {
            return Err(Refusal::Cycle);
        }
        let (root, own_mm) = (self.root_of(parent), Offset::from(placement.place).length_mm());
        let fits = |it: Member| {
            root.depth + it.depth < 8 && own_mm.saturating_add(root.path_mm + it.path_mm) <= 500_000
        };
        if !self.downward(id).all(fits) {
            return Err(Refusal::GroupTooLarge);
        } else if self.0[&id].parent() == Some(parent) {
            return Ok(());
        }
        let count_with = |top: ObjectId| {
            let is_under = self.upward(id).any(|it| it.id == top);
            self.downward(top).count() + if is_under { 0 } else { self.downward(id).count() }
        };
        if count_with(root.id) > 256 {
            return Err(Refusal::GroupTooLarge);
        }
        let Some(player) = player else { return Ok(()) };
        let is_avatar = |it: &Member| self.0[&it.id].is_avatar();
        let carrier = if self.0[&id].is_avatar() {
            if self.upward(parent).any(|it| is_avatar(&it)) {
                return Err(Refusal::Forbidden);
            }
            self.downward(id).count()
        } else {
            let own = self.upward(parent).filter(|it| is_avatar(it) || player.owns(it.id));
            own.last().map_or(0, |it| count_with(it.id))
        };
        let is_over = player.most_carried.is_some_and(|most| carrier > 1 + most as usize);
        if is_over { Err(Refusal::OverLimit) } else { Ok(()) }
    }

    pub fn delete_tree(
        &mut self,
        id: ObjectId,
        may_delete: &dyn Fn(ObjectId) -> bool,
        land: &Land,
    ) -> Version {
        for child in self.0[&id].children().to_vec() {
            if may_delete(child) && !self.0[&child].is_avatar() {
                self.delete_tree(child, may_delete, land);
            } else {
                self.detach(child, land);
                self.get(child).version.0 += 1;
            }
        }
        self.detach(id, land);
        self.get(id).delete()
    }

    fn detach(&mut self, id: ObjectId, land: &Land) {
        if let Some((parent, transform)) = self.0[&id].parent().zip(self.transform(id)) {
            let layer = self.0[&self.root_of(id).id].layer();
            self.get(id).hang(None, transform.place(land), transform.rotation());
            self.get(id).inherit(layer);
            self.relink(id, Some(parent), None);
        }
    }

    pub fn relink(&mut self, id: ObjectId, from: Option<ObjectId>, to: Option<ObjectId>) {
        if from == to {
            return;
        }
        from.into_iter().for_each(|it| self.get(it).links_mut().children.retain(|&it| it != id));
        if let Some(parent) = to {
            let children = &mut self.get(parent).links_mut().children;
            children.insert(children.partition_point(|&it| it < id), id);
        }
    }

    pub fn measure(&mut self, id: ObjectId) {
        let below = || self.downward(id).skip(1);
        let sizes = below().filter_map(|it| Some(self.0[&it.id].pose()?.size_mm));
        let bounds = (sizes.max().unwrap_or(0), below().map(Member::radius_mm).max().unwrap_or(0));
        self.get(id).links.iter_mut().for_each(|it| (it.size_mm, it.radius_mm) = bounds);
    }

    /// Widens its group's bounds for an attached object that has kept its parent.
    pub fn widen_for(&mut self, id: ObjectId) {
        let (root, size_mm) = (self.root_of(id), self.0[&id].pose().map_or(0, |it| it.size_mm));
        let below_mm = self.downward(id).map(Member::radius_mm).max().unwrap_or(0);
        let links = self.get(root.id).links_mut();
        links.size_mm = links.size_mm.max(size_mm);
        links.radius_mm = links.radius_mm.max(root.radius_mm() + below_mm);
    }

    pub fn take_group(&mut self, root: ObjectId) -> Vec<(ObjectId, Record)> {
        let ids = Vec::from_iter(self.downward(root).map(|it| it.id));
        ids.into_iter().filter_map(|id| self.0.remove_entry(&id)).collect()
    }
}

/// Takes every object of a group off its parent, as a census did.
pub(super) fn dissolve(mut group: Vec<(ObjectId, Record)>, land: &Land) -> Vec<(ObjectId, Record)> {
    let Some(root) = group[0].1.pose() else { return group };
    let (layer, area) = (group[0].1.layer(), land.area_of(land.region_at(root.place)));
    let whole = Table(group.iter().cloned().collect());
    for (id, record) in &mut group {
        record.links_mut().children.clear();
        let Some((parent, pose)) = record.parent().zip(record.pose()) else { continue };
        let (offset, rotation) = (pose.place.into(), pose.rotation);
        let version = record.version.0 as u32;
        let former = Former { parent, offset, rotation, layer: record.layer(), version };
        let Some(transform) = whole.transform(*id) else { continue };
        let Place { x, y, z } = transform.place(land);
        let [x, y] = [(x, 0), (y, 1)].map(|(at, n)| at.clamp(area.min[n], area.max[n]));
        record.hang(None, Place { x, y, z }, transform.rotation());
        record.inherit(layer);
        record.links_mut().former = Some(former);
    }
    group
}
