//! Backs up and restores a live world, as an ordinary client. `docs/operations.md` has the format.

mod export;
mod file;
#[cfg(test)]
mod fuzz;
mod import;

use std::{collections::BTreeMap, time::Duration};

pub use export::export;
pub use file::FileError;
pub use import::{ImportError, Imported, import};
use meridian_client::Error;
use meridian_world::{
    Control, Extras, HashMap, HashSet, Land, Layer, Layers, MAX_GROUP_DEPTH, Object, ObjectId,
    Pose, Refusal, Version, ViewSettings, world_pose,
};

/// A world's objects, each once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backup {
    /// In order of id.
    pub items: BTreeMap<ObjectId, Item>,
    /// The layers that are revoked for each avatar, whether or not it is logged in.
    pub revoked: BTreeMap<ObjectId, Layers>,
}

impl Backup {
    /// Adds an item, unless there is one of the same object that is as new.
    pub fn keep_newest(&mut self, item: Item) {
        let Object { id, version, .. } = item.object;
        if self.items.get(&id).is_none_or(|seen| seen.object.version < version) {
            self.items.insert(id, item);
        }
    }

    /// How many ancestors an import gives an object. It leaves avatars out. And two objects may be from
    /// different moments, so a parent may be missing, or hang from its own child.
    fn depth_of(&self, object: &Object) -> usize {
        let parent_of = |below: &&Object| {
            let parent = self.items.get(&below.data.parent()?)?;
            (!parent.is_avatar).then_some(&parent.object)
        };
        let upward = std::iter::successors(Some(object), parent_of).skip(1);
        Some(upward.take(MAX_GROUP_DEPTH + 1).count())
            .filter(|&it| it <= MAX_GROUP_DEPTH)
            .unwrap_or(0)
    }
}

/// One object in a backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// Its state.
    pub object: Object,
    /// Avatars belong to their clients, so an import leaves them out.
    pub is_avatar: bool,
    /// Where it was in the world, which is its own pose unless it has a parent.
    pub world: Pose,
    /// The layer that it would be on if it were detached: its group's, if that is private.
    pub layer: Layer,
}

impl Item {
    /// Each of `objects`, which are whole groups from one moment. What ends with a player's session
    /// is left out: its control, and its settings.
    pub fn of_groups<'a>(objects: &'a [Object], land: &'a Land) -> impl Iterator<Item = Self> + 'a {
        let parents = HashSet::from_iter(objects.iter().filter_map(|it| it.data.parent()));
        let parents = objects.iter().filter(|it| parents.contains(&it.id)).map(|it| (it.id, it));
        let parents = HashMap::from_iter(parents);
        objects.iter().filter_map(move |object| {
            let world = world_pose(object, land, |id| parents.get(&id).copied())?;
            let parent_of = |it: &&Object| parents.get(&it.data.parent()?).copied();
            let root = std::iter::successors(Some(object), parent_of).last()?;
            let (&Extras { is_avatar, layer, .. }, shared) =
                (object.data.extras(), root.data.extras().layer);
            let layer = if shared.is_private() && !is_avatar { shared } else { layer };
            let mut object = object.clone();
            object.data.edit_extras(|extras| {
                extras.control = Control::new(None, extras.control.is_claimable, Version(0));
                extras.settings = ViewSettings::NONE;
            });
            Some(Self { object, is_avatar, world, layer })
        })
    }

    /// The same object with no parent, where it was in the world.
    fn detached(&self) -> Object {
        let mut data = self.object.data.clone();
        data.edit_extras(|extras| (extras.parent, extras.layer) = (None, self.layer));
        Object { pose: self.world, data, ..self.object.clone() }
    }
}

/// Repeats a request for half a minute while its region is stopped. A refused one did nothing.
async fn patiently<T>(request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..30 {
        match request().await {
            Err(Error::Refused(Refusal::Unavailable)) => {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            outcome => return outcome,
        }
    }
    request().await
}
