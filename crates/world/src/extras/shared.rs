//! Extras as an object holds them.

use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::LazyLock,
};

use serde::{Serialize, Serializer};
use triomphe::{Arc, ArcUnion, ArcUnionBorrow};

use crate::{Extras, ObjectRules, SharedRules};

/// One pointer, which is of the second kind if they have nothing but an owner.
///
/// In some worlds every object has one. A move asks about parents and layers, and would miss the cache to hear of none.
#[derive(Clone)]
pub(crate) struct SharedExtras(ArcUnion<Extras, Extras>);

impl SharedExtras {
    /// Most avatars have no other extras. They share one copy, which is therefore always in the cache.
    pub fn new(mut extras: Extras) -> Option<Self> {
        static AVATARS: LazyLock<[Arc<Extras>; 2]> = LazyLock::new(|| {
            [false, true].map(|it| {
                Arc::new(Extras { is_avatar: true, acknowledges_moves: it, ..Extras::NONE })
            })
        });
        let avatar = &AVATARS[usize::from(extras.acknowledges_moves)];
        if extras == Extras::NONE {
            return None;
        } else if extras == **avatar {
            return Some(Self(ArcUnion::from_first(avatar.clone())));
        }
        let rules = std::mem::replace(&mut extras.rules, SharedRules::NONE);
        let is_only_owned =
            extras == Extras::NONE && ObjectRules { owner: None, ..*rules } == ObjectRules::NONE;
        let kind = if is_only_owned { ArcUnion::from_second } else { ArcUnion::from_first };
        Some(Self(kind(Arc::new(Extras { rules, ..extras }))))
    }

    #[inline]
    pub fn get(&self) -> &Extras {
        let (ArcUnionBorrow::First(extras) | ArcUnionBorrow::Second(extras)) = self.0.borrow();
        extras.get()
    }

    #[inline]
    pub fn is_only_an_owner(&self) -> bool {
        self.0.is_second()
    }
}

impl PartialEq for SharedExtras {
    fn eq(&self, other: &Self) -> bool {
        ArcUnion::ptr_eq(&self.0, &other.0) || self.get() == other.get()
    }
}

impl Eq for SharedExtras {}

impl Hash for SharedExtras {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get().hash(hasher);
    }
}

impl fmt::Debug for SharedExtras {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

impl Serialize for SharedExtras {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(to)
    }
}
