//! The groups that a client has brought from another view.
//!
//! A brought child stays as it is until there is news of it, and so it goes on needing its parent.
//! That parent is *pinned*: it stays until the child has news, or is [lost](super::lost_children).

use std::iter::successors;

use meridian_world::{HashMap, HashSet, MAX_GROUP_DEPTH, ObjectId};

use crate::{HeldSet, Step};

#[derive(Debug, Default)]
pub(super) struct HeldGroups {
    /// As the client has them, for the children that no frame has named yet.
    parents: HashMap<ObjectId, ObjectId>,
    /// How long some of those had waited in earlier views.
    waits: HashMap<ObjectId, Step>,
    /// When a read last found each of those in sight.
    pub found_at: HashMap<ObjectId, Step>,
    /// When a read of each of their parents was first answered.
    pub answered_at: HashMap<ObjectId, Step>,
}

impl HeldGroups {
    pub fn new(held: &HeldSet) -> Option<Box<Self>> {
        let parents = HashMap::from_iter(held.parents.iter().copied());
        let waits = HashMap::from_iter(held.waits.iter().copied());
        (!parents.is_empty()).then(|| Box::new(Self { parents, waits, ..Self::default() }))
    }

    /// Each child, with its parent.
    pub fn parents(&self) -> impl Iterator<Item = (ObjectId, ObjectId)> {
        self.parents.iter().map(|(&child, &parent)| (child, parent))
    }

    fn parent_of(&self, child: ObjectId) -> Option<ObjectId> {
        self.parents.get(&child).copied()
    }

    /// A child's ancestors, up to the first that a frame has named.
    pub fn above(&self, child: ObjectId) -> impl Iterator<Item = ObjectId> {
        successors(self.parent_of(child), |&it| self.parent_of(it)).take(MAX_GROUP_DEPTH)
    }

    pub fn earlier_wait(&self, child: ObjectId) -> Step {
        self.waits.get(&child).copied().unwrap_or(0)
    }

    /// All that the `waiting` children hang from. The line ends at a parent that `is_rebound`, since
    /// the index keeps the ancestors of that one.
    pub fn pinned_by(
        &self,
        waiting: impl IntoIterator<Item = ObjectId>,
        is_rebound: impl Fn(ObjectId) -> bool,
    ) -> HashSet<ObjectId> {
        let mut pinned = HashSet::default();
        for mut child in waiting {
            while let Some(&parent) = self.parents.get(&child)
                && pinned.insert(parent)
                && !is_rebound(parent)
            {
                child = parent;
            }
        }
        pinned
    }

    /// Forgets the children that a frame has named, and returns each with its parent.
    pub fn forget(&mut self, is_named: impl Fn(ObjectId) -> bool) -> Vec<(ObjectId, ObjectId)> {
        self.parents.extract_if(|&child, _| is_named(child)).collect()
    }

    /// The children that hang from something that `is_meant`.
    pub fn hanging_from(&self, is_meant: impl Fn(ObjectId) -> bool) -> Vec<ObjectId> {
        self.parents.keys().copied().filter(|&child| self.above(child).any(&is_meant)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.parents.is_empty()
    }
}
