//! Every live object's newest state, as the regions would have it.

use std::iter::successors;

use meridian_world::{
    Change, Edit, HashMap, Object, ObjectId, Offset, Place, Pose, Transform, Version, Viewpoint,
    World,
};

pub struct Truth {
    world: World,
    objects: HashMap<ObjectId, Object>,
    /// Of those that have been deleted too.
    versions: HashMap<ObjectId, Version>,
    /// In rising order. They are created on their parents, and stay there.
    children: HashMap<ObjectId, Vec<ObjectId>>,
    /// From how far from each root something that hangs from it may be seen.
    covers_mm: HashMap<ObjectId, u32>,
}

impl Truth {
    pub fn new(world: &World) -> Self {
        let (objects, versions, children, covers_mm) = Default::default();
        Self { world: world.clone(), objects, versions, children, covers_mm }
    }

    pub fn get(&self, id: ObjectId) -> Option<&Object> {
        self.objects.get(&id)
    }

    /// The objects that `from` sees for their own sakes, by brute force over every group that reaches there.
    pub fn visible(&self, from: &Viewpoint) -> Vec<&Object> {
        let is_near = |root: &&Object| {
            let reach = |&cover_mm| u64::from(cover_mm).pow(2);
            let is_covered = |it| root.pose.place.distance_squared(from.place) <= reach(it);
            from.reaches(&root.pose) || self.covers_mm.get(&root.id).is_some_and(is_covered)
        };
        let roots = self.objects.values().filter(|it| it.data.parent().is_none()).filter(is_near);
        let mut open = Vec::from_iter(roots.filter(|it| from.allows(it.data.extras().layer)));
        let mut visible = Vec::new();
        while let Some(object) = open.pop() {
            open.extend(self.children_of(object.id).iter().filter_map(|&id| self.get(id)));
            visible.extend(
                self.place_of(object)
                    .is_some_and(|place| from.reaches(&Pose { place, ..object.pose }))
                    .then_some(object),
            );
        }
        visible
    }

    pub fn children_of(&self, id: ObjectId) -> &[ObjectId] {
        self.children.get(&id).map_or(&[], Vec::as_slice)
    }

    /// An object, its parent, and so on.
    pub fn upward<'a>(&'a self, object: &'a Object) -> impl Iterator<Item = &'a Object> {
        successors(Some(object), |below| self.get(below.data.parent()?))
    }

    fn place_of(&self, object: &Object) -> Option<Place> {
        let Some(parent) = object.data.parent() else { return Some(object.pose.place) };
        let above = self.transform_of(self.get(parent)?)?;
        Some(above.place_at(object.pose.place.into(), &self.world.land))
    }

    fn transform_of(&self, object: &Object) -> Option<Transform> {
        match object.data.parent() {
            None => Some(Transform::of_root(&object.pose)),
            Some(parent) => Some(self.transform_of(self.get(parent)?)?.of_child(&object.pose)),
        }
    }

    /// Where an object's root is, and from how far from there any of its group may be seen.
    pub fn reach_of(&self, object: &Object) -> Option<(Place, u32)> {
        let root = self.upward(object).last().filter(|it| it.data.parent().is_none())?;
        let own_mm = self.world.threshold.sight(root.pose.size_mm).radius_mm();
        Some((root.pose.place, own_mm.max(self.covers_mm.get(&root.id).copied().unwrap_or(0))))
    }

    /// Makes a change. Returns the object whose group is now another, if any.
    pub fn apply(&mut self, change: &Change) -> Option<ObjectId> {
        let (id, version) = (change.id, self.versions.entry(change.id).or_default());
        *version = version.next();
        let version = *version;
        match &change.edit {
            Edit::Create(pose, data) | Edit::Login(pose, data) => {
                let mut data = data.clone();
                data.edit_extras(|it| it.is_avatar = matches!(change.edit, Edit::Login(..)));
                self.objects.insert(id, Object { id, version, pose: *pose, data });
                return self.attach(id);
            }
            Edit::Update(patch) => {
                let object = self.objects.get_mut(&id)?;
                (object.version, object.pose) = (version, patch.applied_to(object.pose));
                patch.apply_to_data(&mut object.data).ok()?;
            }
            Edit::Emit(_) => {}
            Edit::Delete
            | Edit::DeleteWithChildren
            | Edit::DeleteInTerm { .. }
            | Edit::DeleteInArea(_) => self.delete(id),
        }
        None
    }

    fn attach(&mut self, id: ObjectId) -> Option<ObjectId> {
        let object = self.get(id)?;
        let (parent, root) = (object.data.parent()?, self.upward(object).last()?.id);
        let links = self.upward(object).filter(|it| it.data.parent().is_some());
        let away_mm: u32 = links.map(|it| Offset::from(it.pose.place).length_mm() + 4).sum();
        let sight_mm = self.world.threshold.sight(object.pose.size_mm).radius_mm();
        let cover_mm = self.covers_mm.entry(root).or_default();
        *cover_mm = sight_mm.saturating_add(away_mm).max(*cover_mm);
        let siblings = self.children.entry(parent).or_default();
        siblings.insert(siblings.partition_point(|&it| it < id), id);
        Some(root)
    }

    fn delete(&mut self, id: ObjectId) {
        self.objects.remove(&id);
        self.covers_mm.remove(&id);
        self.children.remove(&id).into_iter().flatten().for_each(|child| self.delete(child));
    }
}
