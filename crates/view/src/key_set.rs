//! Sets of keys that few frames ask about, and that some ask about for each of thousands of objects or events.

use std::cell::OnceCell;

use meridian_index::{Eye, Mask};

use crate::Key;

/// It is listed when it is first asked about.
#[derive(Default)]
pub(crate) struct KeySet(OnceCell<Mask>);

impl KeySet {
    /// `all` must list the same keys at each call.
    #[inline]
    pub fn has<I: Iterator<Item = Key>>(&self, key: Key, all: impl FnOnce() -> I) -> bool {
        self.0.get_or_init(|| mask_of(all())).contains(key as usize)
    }
}

/// What an eye sees, which is what its client holds under handles.
pub(crate) struct Handles<'a>(&'a Eye, KeySet);

impl<'a> Handles<'a> {
    pub fn of(eye: &'a Eye) -> Self {
        Self(eye, KeySet::default())
    }

    pub fn has(&self, key: Key) -> bool {
        let Self(eye, keys) = self;
        keys.has(key, || eye.seen().iter().map(|slot| eye.key(slot)))
    }
}

pub(crate) fn mask_of(keys: impl Iterator<Item = Key>) -> Mask {
    let mut mask = Mask::default();
    keys.for_each(|key| mask.insert(key as usize));
    mask
}
