//! Works out where a change leaves an object that hangs, or is to hang, and whether it fits there.

use meridian_world::{
    Attachment, Change, Edit, Land, Layer, MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS, MAX_GROUP_RADIUS_MM,
    ObjectId, Offset, Place, Pose, Refusal, Rotation, Transform,
};

use crate::{Player, forest::Forest};

/// How an object hangs after a change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Placement {
    pub parent: Option<ObjectId>,
    /// Relative to the parent, if there is one.
    pub place: Place,
    pub rotation: Rotation,
}

impl Placement {
    /// That of a creation, a login or an update. The object must be in `forest`, and so must any parent.
    pub(crate) fn of(change: &Change, forest: &Forest, land: &Land) -> Result<Self, Refusal> {
        let record = &forest[change.id];
        let Attachment { parent, offset } = change.edit.attachment();
        let (parent, rotation, layer) = match &change.edit {
            Edit::Create(pose, data) | Edit::Login(pose, data) => {
                (parent.flatten(), Some(pose.rotation), data.extras().layer)
            }
            Edit::Update(patch) => {
                (parent.unwrap_or(record.parent()), patch.rotation, record.layer())
            }
            _ => unreachable!("it has no placement"),
        };
        // A camera would be seen, on its group's layer.
        if parent.is_some() && layer == Layer::CAMERA {
            return Err(Refusal::WrongKind);
        }
        // A writer that is wrong about whether the object hangs would send it somewhere absurd.
        let place = match (parent, change.edit.place(), offset) {
            (Some(_), Some(_), _) | (None, _, Some(_)) => return Err(Refusal::WrongParent),
            (_, place, offset) => place.or(offset.map(Place::from)),
        };
        let above = parent.map(|it| forest.transform(it).ok_or(Refusal::UnknownParent));
        let above = above.transpose()?;
        let (kept_place, kept_rotation) = match record.pose() {
            Some(pose) if parent == record.parent() => (pose.place, pose.rotation),
            _ => forest.transform(change.id).map(|it| kept(&it, above, land)).unwrap_or_default(),
        };
        let (place, rotation) = (place.unwrap_or(kept_place), rotation.unwrap_or(kept_rotation));
        Ok(Self { parent, place, rotation })
    }

    /// Where that is in the world, and which way it faces there.
    pub(crate) fn transform(self, forest: &Forest) -> Transform {
        let pose = Pose { place: self.place, rotation: self.rotation, size_mm: 0 };
        let above = self.parent.and_then(|parent| forest.transform(parent));
        above.map_or_else(|| Transform::of_root(&pose), |above| above.of_child(&pose))
    }

    /// The same place and rotation in the world, with no parent.
    pub(crate) fn detached(self, forest: &Forest, land: &Land) -> Self {
        let (place, rotation) = kept(&self.transform(forest), None, land);
        Self { parent: None, place, rotation }
    }

    /// Checks that the object `id`, with all that hangs from it, makes a legal group there. Returns
    /// the [guests](Forest::downward_with_guests) of its `driver` that must be left behind for that.
    pub(crate) fn check(
        self,
        id: ObjectId,
        forest: &Forest,
        driver: Option<&Player>,
    ) -> Result<Vec<ObjectId>, Refusal> {
        let Some(parent) = self.parent else { return Ok(Vec::new()) };
        if forest.upward(parent).any(|it| it.id == id) {
            return Err(Refusal::Cycle);
        }
        let (root, own_mm) = (forest.root_of(parent), Offset::from(self.place).length_mm());
        let fits = |depth: usize, path_mm: u32| {
            root.depth + 1 + depth <= MAX_GROUP_DEPTH
                && own_mm.saturating_add(root.path_mm + path_mm) <= MAX_GROUP_RADIUS_MM
        };
        let is_new = forest[id].parent() != Some(parent);
        if is_new && count_with(forest, root.id, id) > MAX_GROUP_OBJECTS {
            return Err(Refusal::GroupTooLarge);
        }
        let members = forest.downward_with_guests(id, driver);
        let misfits = members.filter(|(it, _)| !fits(it.depth, it.path_mm));
        misfits.map(|(_, guest)| guest.ok_or(Refusal::GroupTooLarge)).collect()
    }
}

/// How many objects `top` and its descendants come to, once `newcomer` hangs somewhere under it.
fn count_with(forest: &Forest, top: ObjectId, newcomer: ObjectId) -> usize {
    let is_under = forest.upward(newcomer).any(|it| it.id == top);
    forest.downward(top).count() + if is_under { 0 } else { forest.downward(newcomer).count() }
}

/// The place and rotation, under a new parent or none, that leave an object as it is in the world.
fn kept(object: &Transform, above: Option<Transform>, land: &Land) -> (Place, Rotation) {
    match above {
        None => (object.place(land), object.rotation()),
        Some(above) => (above.offset_of(object.place(land)).into(), above.rotation_of(object)),
    }
}
