//! The rules that a game sets on one object. Only a service sets them, and they bind only players.

mod stored;

use std::{ops::Deref, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Account, Patch, Properties, Version};

/// The fields of an object that only services may set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "stored::StoredReserved", into = "stored::StoredReserved")]
pub struct Reserved {
    /// Its opaque bytes.
    pub data: bool,
    /// Its size.
    pub size: bool,
    /// What it wears, if it is an avatar.
    pub outfit: bool,
    /// Bit `n` stands for the property with the number `n`.
    pub properties: u64,
    /// A lock: no player deletes it, by itself or with an ancestor.
    pub deletion: bool,
    /// A lock: no player moves it, turns it or changes its parent, or moves what it hangs from.
    pub place: bool,
    /// A lock: no player takes it to another layer, by itself or with its group.
    pub layer: bool,
}

impl Reserved {
    /// Nothing is reserved.
    pub const NONE: Self = Self {
        data: false,
        size: false,
        outfit: false,
        properties: 0,
        deletion: false,
        place: false,
        layer: false,
    };

    /// Whether it has any of the locks, which no avatar may have.
    pub fn has_locks(self) -> bool {
        self.deletion || self.place || self.layer
    }

    /// Whether the property with this number is.
    pub fn has_property(self, number: u8) -> bool {
        self.properties.checked_shr(number.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// Whether `patch` names any of them, even to leave it as it is.
    #[inline]
    pub fn is_named_by(self, patch: &Patch) -> bool {
        self.data && patch.data.is_some()
            || self.size && patch.size_mm.is_some()
            || self.place && patch.sets_place()
            || patch.extras.as_ref().is_some_and(|extras| {
                self.outfit && !extras.outfit.is_empty()
                    || self.layer && extras.layer.is_some()
                    || extras.properties.iter().any(|(number, _)| self.has_property(number))
            })
    }
}

/// How players may move an avatar or a vehicle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Movement {
    /// Takes the place of the cluster's cap on speed. Any faster move is a teleport.
    pub top_speed_mm_per_s: Option<u32>,
    /// Whether such a move is always refused. With a top speed of zero it is, in any case.
    pub forbids_teleports: bool,
}

impl Movement {
    /// Only the cluster's caps hold.
    pub const NONE: Self = Self { top_speed_mm_per_s: None, forbids_teleports: false };

    /// Whether no player may move it at all.
    #[inline]
    pub fn is_halted(self) -> bool {
        self.top_speed_mm_per_s == Some(0)
    }

    /// Whether it may teleport as often as the cluster's caps allow.
    #[inline]
    pub fn may_teleport(self) -> bool {
        !self.forbids_teleports && !self.is_halted()
    }
}

/// All of one object's rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "stored::StoredRules", into = "stored::StoredRules")]
pub struct ObjectRules {
    /// Whose it is. With no owner, it is the player's whose token has its id.
    pub owner: Option<Account>,
    /// What only services may set.
    pub reserved: Reserved,
    /// How players may move it.
    pub movement: Movement,
    /// For an avatar: the version at which a service moved it, until its client has acknowledged that.
    pub unacknowledged_move: Option<Version>,
    /// Its [private properties](crate::Private). A region keeps those apart, so only a creation, a read, a scan and
    /// a cut have them here.
    pub private: Properties,
}

impl ObjectRules {
    /// Those of nearly every object.
    pub const NONE: Self = Self {
        owner: None,
        reserved: Reserved::NONE,
        movement: Movement::NONE,
        unacknowledged_move: None,
        private: Properties::NONE,
    };

    /// Whether they bind a player that carries the object, or drives what it is on.
    #[inline]
    pub fn limit_moves(&self) -> bool {
        self.movement != Movement::NONE || self.reserved.place
    }
}

/// [`ObjectRules`] as an object holds them: in one pointer, which is null if there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SharedRules(Option<Arc<ObjectRules>>);

impl SharedRules {
    /// None at all.
    pub const NONE: Self = Self(None);

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Alters its own copy of them.
    pub fn edit(&mut self, edit: impl FnOnce(&mut ObjectRules)) {
        let mut rules = ObjectRules::clone(self);
        edit(&mut rules);
        if rules != **self {
            *self = rules.into();
        }
    }
}

impl From<ObjectRules> for SharedRules {
    fn from(rules: ObjectRules) -> Self {
        Self((rules != ObjectRules::NONE).then(|| Arc::new(rules)))
    }
}

impl Deref for SharedRules {
    type Target = ObjectRules;

    #[inline]
    fn deref(&self) -> &ObjectRules {
        self.0.as_deref().unwrap_or(const { &ObjectRules::NONE })
    }
}

/// The rules that a service's update sets. It keeps the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "stored::StoredPatch", into = "stored::StoredPatch")]
pub struct RulesPatch {
    /// Another owner, or with `Some(None)` none.
    pub owner: Option<Option<Account>>,
    /// All that is reserved from now on.
    pub reserved: Option<Reserved>,
    /// How it may move from now on.
    pub movement: Option<Movement>,
    /// The id is an avatar's. If that is logged out, the update is made to [what is saved of it](crate::SavedAvatar).
    pub is_for_avatar: bool,
    /// The [private properties](crate::Private) to set. An empty value clears one. A region applies them.
    pub private: Properties,
}

impl RulesPatch {
    pub(crate) fn apply_to(&self, rules: &mut ObjectRules) {
        if let Some(owner) = &self.owner {
            rules.owner.clone_from(owner);
        }
        rules.reserved = self.reserved.unwrap_or(rules.reserved);
        rules.movement = self.movement.unwrap_or(rules.movement);
    }
}

impl From<&ObjectRules> for RulesPatch {
    /// The patch that gives these `rules` to an object that has none.
    fn from(rules: &ObjectRules) -> Self {
        Self {
            owner: rules.owner.clone().map(Some),
            reserved: Some(rules.reserved).filter(|&it| it != Reserved::NONE),
            movement: Some(rules.movement).filter(|&it| it != Movement::NONE),
            is_for_avatar: false,
            private: rules.private.clone(),
        }
    }
}
