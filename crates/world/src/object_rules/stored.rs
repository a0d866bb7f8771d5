//! How an object's rules are stored, and sent between servers.
//!
//! Up to format 12 each of these types began with a `bool` or an `Option`, which is stored just as an enum's first
//! two kinds are. So older bytes need no conversion, and rules that use none of the newer fields take no more room.

use serde::{Deserialize, Serialize};

use crate::{Account, Movement, ObjectRules, Properties, Reserved, RulesPatch, Version};

#[derive(Serialize, Deserialize)]
pub(super) enum StoredReserved {
    WithoutData(bool, bool, u64),
    WithData(bool, bool, u64),
    WithLocks([bool; 6], u64),
}

impl From<Reserved> for StoredReserved {
    fn from(it: Reserved) -> Self {
        let Reserved { data, size, outfit, properties, deletion, place, layer } = it;
        match data {
            _ if it.has_locks() => {
                Self::WithLocks([data, size, outfit, deletion, place, layer], properties)
            }
            true => Self::WithData(size, outfit, properties),
            false => Self::WithoutData(size, outfit, properties),
        }
    }
}

impl From<StoredReserved> for Reserved {
    fn from(stored: StoredReserved) -> Self {
        match stored {
            StoredReserved::WithoutData(size, outfit, properties) => {
                Self { size, outfit, properties, ..Self::NONE }
            }
            StoredReserved::WithData(size, outfit, properties) => {
                Self { data: true, size, outfit, properties, ..Self::NONE }
            }
            StoredReserved::WithLocks([data, size, outfit, deletion, place, layer], properties) => {
                Self { data, size, outfit, properties, deletion, place, layer }
            }
        }
    }
}

/// An optional owner, the rest of the rules, and any private properties.
#[derive(Serialize, Deserialize)]
pub(super) enum Stored<O, R> {
    WithoutOwner(R),
    WithOwner(O, R),
    WithPrivate(Option<O>, R, Properties),
}

impl<O, R> Stored<O, R> {
    fn new(owner: Option<O>, rest: R, private: Properties) -> Self {
        match owner {
            _ if !private.is_empty() => Self::WithPrivate(owner, rest, private),
            Some(owner) => Self::WithOwner(owner, rest),
            None => Self::WithoutOwner(rest),
        }
    }

    fn into_parts(self) -> (Option<O>, R, Properties) {
        match self {
            Self::WithoutOwner(rest) => (None, rest, Properties::NONE),
            Self::WithOwner(owner, rest) => (Some(owner), rest, Properties::NONE),
            Self::WithPrivate(owner, rest, private) => (owner, rest, private),
        }
    }
}

pub(super) type StoredRules = Stored<Account, (Reserved, Movement, Option<Version>)>;
pub(super) type StoredPatch = Stored<Option<Account>, (Option<Reserved>, Option<Movement>, bool)>;

impl From<ObjectRules> for StoredRules {
    fn from(it: ObjectRules) -> Self {
        let ObjectRules { owner, reserved, movement, unacknowledged_move, private } = it;
        Self::new(owner, (reserved, movement, unacknowledged_move), private)
    }
}

impl From<StoredRules> for ObjectRules {
    fn from(stored: StoredRules) -> Self {
        let (owner, (reserved, movement, unacknowledged_move), private) = stored.into_parts();
        Self { owner, reserved, movement, unacknowledged_move, private }
    }
}

impl From<RulesPatch> for StoredPatch {
    fn from(RulesPatch { owner, reserved, movement, is_for_avatar, private }: RulesPatch) -> Self {
        Self::new(owner, (reserved, movement, is_for_avatar), private)
    }
}

impl From<StoredPatch> for RulesPatch {
    fn from(stored: StoredPatch) -> Self {
        let (owner, (reserved, movement, is_for_avatar), private) = stored.into_parts();
        Self { owner, reserved, movement, is_for_avatar, private }
    }
}
