//! One object as a backup has it: with what it owes to its group, so that it can do without.

use std::iter::successors;

use meridian_world::{
    Control, Data, Extras, HashMap, HashSet, Land, Layer, Object, ObjectId, Pose, Version,
    ViewSettings, world_pose,
};
use serde::{Deserialize, Serialize};

/// One object in a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Its state.
    pub object: Object,
    /// Avatars belong to their clients, so an import leaves them out.
    pub is_avatar: bool,
    /// Where it was in the world, which is its own pose unless it has a parent.
    pub world: Pose,
    /// The layer that it would be on if it were detached: its group's, unless it is an avatar.
    pub layer: Layer,
}

impl Item {
    /// Each of `objects`, which are whole groups from one moment.
    pub(crate) fn of_groups<'a>(
        objects: &'a [Object],
        land: &'a Land,
    ) -> impl Iterator<Item = Self> {
        let parents = HashSet::from_iter(objects.iter().filter_map(|it| it.data.parent()));
        let parents = objects.iter().filter(|it| parents.contains(&it.id)).map(|it| (it.id, it));
        let parents = HashMap::from_iter(parents);
        objects.iter().filter_map(move |it| Self::of(it, land, |id| parents.get(&id).copied()))
    }

    /// One object, if `find` has all its ancestors. What ends with a player's session is left out: its
    /// control, and its settings.
    pub(crate) fn of<'a>(
        object: &'a Object,
        land: &Land,
        find: impl Fn(ObjectId) -> Option<&'a Object>,
    ) -> Option<Self> {
        let mut world = world_pose(object, land, &find)?;
        let upward = || successors(Some(object), |below| find(below.data.parent()?));
        let shared = upward().map(|it| it.data.extras().layer).filter(|&it| it != Layer::CAMERA);
        let &Extras { is_avatar, layer, .. } = object.data.extras();
        let layer = shared.last().filter(|_| !is_avatar).unwrap_or(layer);
        // An import puts down what an avatar holds. That rounds its angles and brings it onto the land, which
        // moves whatever hangs from it.
        let top = upward().take_while(|it| !it.data.extras().is_avatar).skip(1).last();
        if let Some(held) = top.filter(|top| top.data.parent().is_some()) {
            let pose = world_pose(held, land, &find)?;
            let put_down = Object { pose, data: Data::default(), ..*held };
            let find = |id| if id == held.id { Some(&put_down) } else { find(id) };
            world = world_pose(object, land, find)?;
        }
        let mut object = object.clone();
        object.data.edit_extras(|extras| {
            extras.control = Control::new(None, extras.control.is_claimable, Version(0));
            extras.settings = ViewSettings::NONE;
            extras.acknowledges_moves = false;
            extras.rules.edit(|rules| rules.unacknowledged_move = None);
        });
        Some(Self { object, is_avatar, world, layer })
    }

    /// The same object with no parent, where it was in the world.
    pub(crate) fn detached(&self) -> Object {
        let mut data = self.object.data.clone();
        data.edit_extras(|extras| (extras.parent, extras.layer) = (None, self.layer));
        Object { pose: self.world, data, ..self.object.clone() }
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Extras, Offset, Place};

    use super::*;

    #[test]
    fn what_hangs_from_a_thing_that_an_avatar_holds_is_placed_as_an_import_will_place_it() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 100_000 };
        let object = |id: u64, z| {
            let parent = (id > 1).then(|| ObjectId(id - 1));
            let data =
                Data::default().with_extras(Extras { parent, is_avatar: id == 1, ..Extras::NONE });
            let pose = Pose { place: Offset::new(10, 0, z).into(), ..Pose::default() };
            Object { id: ObjectId(id), version: Version(1), pose, data }
        };
        // A spade that is pushed into the ground, with a ribbon on its handle.
        let group = [object(1, 0), object(2, -300), object(3, 1000)];
        let places = Vec::from_iter(Item::of_groups(&group, &land).map(|item| item.world.place));
        assert_eq!(places[1..], [Place::new(20, 0, 0), Place::new(30, 0, 1000)]);
    }
}
