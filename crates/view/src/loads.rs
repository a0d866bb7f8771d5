//! What each root carries, if that is nothing but things.
//!
//! Every mirror of a dressed crowd places ten things at each step of each fan. This list has only what that takes, is
//! found by the root's key, and is kept until the group changes in any other way. It follows from [the groups](crate::groups).

use meridian_index::{Index, prefetch};
use meridian_world::{Land, Offset, Pose, Transform};

use crate::Key;

/// A child that is tied to its root, has no children, and is no avatar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Thing {
    pub key: Key,
    pub offset: Offset,
}

/// By the root's key. A root that carries more than things has an empty list.
#[derive(Debug, Default)]
pub(crate) struct Loads(Vec<Option<Box<[Thing]>>>);

impl Loads {
    /// `None` if it is not known.
    #[inline]
    pub fn of(&self, root: Key) -> Option<&[Thing]> {
        self.0.get(root as usize)?.as_deref()
    }

    pub fn set(&mut self, root: Key, things: Box<[Thing]>) {
        self.0.resize_with(self.0.len().max(root as usize + 1), || None);
        self.0[root as usize] = Some(things);
    }

    pub fn forget(&mut self, root: Key) {
        self.0.get_mut(root as usize).map(Option::take);
    }

    /// A hint that this object's load will soon be asked for.
    #[inline]
    pub fn expect(&self, key: Key) {
        self.0.get(key as usize).into_iter().for_each(prefetch);
    }
}

/// Places the `things` of a root that has this `pose`.
#[inline]
pub(crate) fn carry(things: &[Thing], pose: &Pose, land: &Land, index: &mut Index) {
    things.iter().for_each(|thing| index.expect_place(thing.key));
    let transform = Transform::of_root(pose);
    things.iter().for_each(|thing| index.shift(thing.key, transform.place_at(thing.offset, land)));
}
