//! Works out where a change leaves an object that hangs, or is to hang, and whether it may.

use meridian_world::{
    Attachment, Change, Edit, Land, Layer, MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS, MAX_GROUP_RADIUS_MM,
    ObjectId, Offset, Place, Refusal, Rotation, Transform,
};

use crate::{PlayerLimits, group::Forest};

/// How an object hangs after a change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Placement {
    pub parent: Option<ObjectId>,
    /// Relative to the parent, if there is one.
    pub place: Place,
    pub rotation: Rotation,
    /// Where that is in the world.
    pub world: Place,
}

impl Placement {
    /// That of any change but a deletion. The object must be in `forest`, and so must any parent.
    pub fn of(change: &Change, forest: Forest, land: &Land) -> Result<Self, Refusal> {
        let record = &forest.0[&change.id];
        let Attachment { parent, offset } = change.edit.attachment();
        let (parent, rotation) = match &change.edit {
            Edit::Update(patch) => (parent.unwrap_or(record.parent()), patch.rotation),
            Edit::Create(pose, _) | Edit::Login(pose, _) => (parent.flatten(), Some(pose.rotation)),
            Edit::Delete | Edit::DeleteWithChildren | Edit::Emit(_) => {
                unreachable!("it has no placement")
            }
        };
        // It would be seen, on its group's layer.
        let layer = if let Edit::Update(_) = change.edit {
            Some(record.layer())
        } else {
            change.edit.layer()
        };
        if parent.is_some() && layer == Some(Layer::CAMERA) {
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
        let world = above.map_or(place, |above| above.place_at(place.into(), land));
        Ok(Self { parent, place, rotation, world })
    }

    /// Checks that the object `id`, with all that hangs from it, may hang so.
    pub fn check(
        &self,
        id: ObjectId,
        forest: Forest,
        player: Option<&PlayerLimits>,
    ) -> Result<(), Refusal> {
        let Some(parent) = self.parent else { return Ok(()) };
        if forest.upward(parent).any(|it| it.id == id) {
            return Err(Refusal::Cycle);
        }
        let (root, own_mm) = (forest.root_of(parent), Offset::from(self.place).length_mm());
        let fits = |depth: usize, path_mm: u32| {
            root.depth + 1 + depth <= MAX_GROUP_DEPTH
                && own_mm.saturating_add(root.path_mm + path_mm) <= MAX_GROUP_RADIUS_MM
        };
        if !forest.downward(id).all(|it| fits(it.depth, it.path_mm)) {
            return Err(Refusal::GroupTooLarge);
        } else if forest.0[&id].parent() == Some(parent) {
            return Ok(());
        }
        let count_with = |top: ObjectId| {
            let is_under = forest.upward(id).any(|it| it.id == top);
            forest.downward(top).count() + if is_under { 0 } else { forest.downward(id).count() }
        };
        if count_with(root.id) > MAX_GROUP_OBJECTS {
            return Err(Refusal::GroupTooLarge);
        }
        let Some(player) = player else { return Ok(()) };
        let carrier = if forest.0[&id].is_avatar() {
            if forest.upward(parent).any(|it| it.record.is_avatar()) {
                // The other player would have no way to be rid of it.
                return Err(Refusal::Forbidden);
            }
            // Only an avatar can bring a player's objects into somebody else's group.
            forest.downward(id).count()
        } else {
            let own =
                forest.upward(parent).filter(|it| it.record.is_avatar() || player.owns(it.id));
            own.last().map_or(0, |it| count_with(it.id))
        };
        if player.most_carried.is_some_and(|most| carrier > 1 + most as usize) {
            Err(Refusal::OverLimit)
        } else {
            Ok(())
        }
    }
}

/// The place and rotation, under a new parent or none, that leave an object as it is in the world.
fn kept(object: &Transform, above: Option<Transform>, land: &Land) -> (Place, Rotation) {
    match above {
        None => (object.place(land), object.rotation()),
        Some(above) => (above.offset_of(object.place(land)).into(), above.rotation_of(object)),
    }
}
