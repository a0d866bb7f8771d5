//! Remembering that an avatar carries nothing but things, which are all here.
//!
//! A player's move is judged by all that hangs from its avatar. Ten things in its hands are ten cold records, and
//! nearly always have nothing to say. So the avatar remembers that, until its group changes.

use std::hash::{Hash, Hasher};

use meridian_world::{MAX_GROUP_DEPTH, ObjectId};

use crate::{forest::Forest, record::Record};

/// What was last found to hang from a root. It follows from the records, so it is no part of the
/// region's state: it isn't stored, and replicas that differ in it are the same.
#[derive(Clone, Copy, Debug, Default)]
pub enum Cargo {
    #[default]
    Unknown,
    OnlyThings,
    /// There is a rider, a thing with a top speed or a lock on its place, or a child that is away.
    MoreThanThings,
}

impl Record {
    /// Whether it is known to be a root with nothing under it but such things.
    pub(crate) fn carries_only_things(&self) -> bool {
        self.links.as_ref().is_some_and(|links| matches!(links.cargo, Cargo::OnlyThings))
    }
}

impl Forest {
    /// Finds out what hangs from `id`, if it is a root that is here, and that isn't known.
    pub(crate) fn inspect_cargo(&mut self, id: ObjectId) {
        let is_due = |it: &Record| {
            it.links.as_ref().is_some_and(|it| matches!(it.cargo, Cargo::Unknown)) && it.is_root()
        };
        if self.get(id).is_some_and(is_due) {
            let has_only_things = self.has_only_things(id);
            self[id].links_mut().cargo =
                if has_only_things { Cargo::OnlyThings } else { Cargo::MoreThanThings };
        }
    }

    /// Something has been hung on `id` or taken off it, or it has itself been.
    pub(crate) fn forget_cargo(&mut self, mut id: ObjectId) {
        for _ in 0..=MAX_GROUP_DEPTH {
            let Some(record) = self.get_mut(id) else { return };
            record.links.iter_mut().for_each(|links| links.cargo = Cargo::Unknown);
            let Some(parent) = record.parent_here() else { return };
            id = parent;
        }
    }

    pub(crate) fn has_only_things(&self, root: ObjectId) -> bool {
        self.downward(root).all(|it| {
            (it.depth == 0 || (!it.record.is_avatar() && !it.record.rules().limit_moves()))
                && it.record.absences().next().is_none()
        })
    }
}

impl PartialEq for Cargo {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Cargo {}

impl Hash for Cargo {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
