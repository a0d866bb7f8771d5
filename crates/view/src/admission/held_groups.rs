//! The groups that a client has brought from another view.
//!
//! A brought object stays as it is until there is news of it, and so it goes on needing its parent.
//! That parent is *pinned*: it is neither dropped nor given a handle, under which it could leave.

use meridian_world::{HashMap, HashSet, MAX_GROUP_DEPTH, ObjectId};

/// Pinning a parent holds back its other children, which pins their old parents in turn. Only a
/// client that lies about its set can make that go on for longer.
const MAX_PASSES: usize = 2 * MAX_GROUP_DEPTH;

#[derive(Debug, Default)]
pub(super) struct HeldGroups {
    /// As the client has them, for the children that no frame has named yet.
    parents: HashMap<ObjectId, ObjectId>,
    pinned: HashSet<ObjectId>,
}

impl HeldGroups {
    pub fn new(parents: &[(ObjectId, ObjectId)]) -> Option<Box<Self>> {
        let parents = HashMap::from_iter(parents.iter().copied());
        (!parents.is_empty()).then(|| Box::new(Self { parents, pinned: HashSet::default() }))
    }

    /// Each child, with its parent.
    pub fn parents(&self) -> impl Iterator<Item = (ObjectId, ObjectId)> {
        self.parents.iter().map(|(&child, &parent)| (child, parent))
    }

    pub fn is_child(&self, id: ObjectId) -> bool {
        self.parents.contains_key(&id)
    }

    pub fn is_pinned(&self, id: ObjectId) -> bool {
        self.pinned.contains(&id)
    }

    /// Works out what is pinned in this frame. `has_news` says whether a child could be rebound or
    /// dropped, given what is pinned so far. It is asked last about what is pinned in the end.
    pub fn pin(&mut self, mut has_news: impl FnMut(ObjectId, &Self) -> bool) {
        self.pinned.clear();
        for _ in 0..MAX_PASSES {
            let is_waiting = |&(child, parent): &(ObjectId, ObjectId)| {
                (self.is_pinned(child) || !has_news(child, self)) && !self.is_pinned(parent)
            };
            let needed = Vec::from_iter(self.parents().filter(is_waiting).map(|(_, it)| it));
            if needed.is_empty() {
                return;
            }
            self.pinned.extend(needed);
        }
        self.pinned.extend(self.parents.values());
    }

    /// Forgets the children that a frame has named. Returns whether any are left.
    pub fn keep(&mut self, is_unnamed: impl Fn(ObjectId) -> bool) -> bool {
        self.parents.retain(|&child, _| is_unnamed(child));
        !self.parents.is_empty()
    }
}
