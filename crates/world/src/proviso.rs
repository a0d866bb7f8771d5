//! The conditions of a service's changes. All but [`Proviso::Expected`] are an import's.
//!
//! An import reads the world at one instant, and writes later. Only a region, as it commits, can tell whether
//! such a change would undo somebody else's.

use serde::{Deserialize, Serialize};

use crate::{
    Account, Blob, Edit, Expected, Lasting, MAX_DATA_BYTES, MAX_GROUP_OBJECTS, Object, ObjectId,
    Provenance, Refusal, SavedAvatar, Stamp, Version,
};

/// What must hold for a service's change to be made.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Proviso {
    /// A creation goes on with a life from a backup, unless another import has done that.
    Missing(Version, Provenance),
    /// An avatar's update is made only if that has no rules, and none have been lifted since the world was read at this
    /// stamp. It leaves the values that are saved for the next login. Of the values that it protects, only these outlast their rules.
    Unruled(Lasting, Stamp),
    /// A layer is revoked only if it hasn't been granted or withdrawn since the world was read at this stamp.
    /// An avatar is pinned only if it has no pin, and has had none ended since then.
    Ungranted(Stamp),
    /// A deletion in an area is made only if nobody rides any of some objects.
    Unridden {
        /// All that it takes along. It puts down whatever else hangs there.
        parts: Vec<ObjectId>,
        /// Those objects, which may be the deleted one or its parts.
        vehicles: Vec<ObjectId>,
    },
    /// A deletion is made only if the object is still like this.
    Alike(Likeness),
    /// The same as `Missing` for a child, which is refused as `WrongParent` unless its parent is in the last of these lives.
    MissingChild(Version, Provenance, Version),
    /// A game's own update or deletion is made only if the object has these values. Otherwise it is refused as `WrongValue`.
    Expected(Expected),
    /// An avatar's private properties are set only if it has never had any.
    NeverPrivate,
    /// Only format 13 has this, for the creations of pinned players.
    Hidden,
    /// The same as `Unridden`, if also neither the object nor any of the parts has changed owner.
    UnriddenUnsold {
        /// As in `Unridden`.
        parts: Vec<ObjectId>,
        /// The same.
        vehicles: Vec<ObjectId>,
        /// Those of them all that had one.
        owners: Vec<(ObjectId, Account)>,
    },
}

/// What makes an object the same thing, wherever it has been taken.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are as in an object")]
pub struct Likeness {
    /// Its [life](crate::Holdings::lives).
    pub life: Version,
    pub size_mm: u32,
    pub data: Blob,
    pub owner: Option<Account>,
}

impl Likeness {
    /// That of an object in this `life`.
    pub fn of(object: &Object, life: Version) -> Self {
        let (data, owner) = (object.data.bytes().clone(), object.data.extras().rules.owner.clone());
        Self { life, size_mm: object.pose.size_mm, data, owner }
    }
}

impl Proviso {
    /// Whether it is within the limits, and can go with `edit`.
    pub fn suits(&self, edit: &Edit) -> bool {
        match (self, edit) {
            (Self::MissingChild(..), _) if edit.parent().is_none() => false,
            (Self::Missing(_, it) | Self::MissingChild(_, it, _), Edit::Create(..)) => {
                it.fell_from.iter().all(|it| it.validate().is_ok())
            }
            (Self::Ungranted(_), _) => edit.lone_access().is_some() || edit.pin().is_some(),
            (Self::Unruled(..), Edit::Update(patch)) => SavedAvatar::takes(patch),
            (Self::Unridden { parts, vehicles }, Edit::DeleteInArea(_)) => {
                vehicles.len() <= 1 + parts.len() && parts.len() < MAX_GROUP_OBJECTS
            }
            (Self::UnriddenUnsold { parts, vehicles, owners }, Edit::DeleteInArea(_)) => {
                vehicles.len().max(owners.len()) <= 1 + parts.len()
                    && parts.len() < MAX_GROUP_OBJECTS
                    && owners.iter().all(|(_, it)| it.validate().is_ok())
            }
            (Self::Alike(it), Edit::Delete) => {
                it.data.len() <= MAX_DATA_BYTES && it.owner.iter().all(|it| it.validate().is_ok())
            }
            (Self::Expected(_), _) => matches!(edit, Edit::Update(_)) || edit.is_deletion(),
            (Self::NeverPrivate, Edit::Update(patch)) => patch.is_private(),
            _ => false,
        }
    }

    /// Checks the values that a game has named in it.
    pub fn validate(&self) -> Result<(), Refusal> {
        if let Self::Expected(it) = self { it.validate() } else { Ok(()) }
    }

    /// Whether it is an import's.
    pub fn is_an_imports(&self) -> bool {
        !matches!(self, Self::Expected(_) | Self::Hidden)
    }

    /// About what it adds to a change on the wire.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Missing(_, it) | Self::MissingChild(_, it, _) => {
                it.fell_from.as_ref().map_or(0, |it| it.as_str().len())
            }
            Self::Unruled(it, _) => it.carried_bytes(),
            Self::Ungranted(_) | Self::NeverPrivate | Self::Hidden => 0,
            Self::Expected(it) => it.size_bytes(),
            Self::Unridden { parts, vehicles } => {
                size_of_val(&parts[..]) + size_of_val(&vehicles[..])
            }
            Self::UnriddenUnsold { parts, vehicles, owners } => {
                let names: usize =
                    owners.iter().map(|(id, it)| size_of_val(id) + it.as_str().len()).sum();
                size_of_val(&parts[..]) + size_of_val(&vehicles[..]) + names
            }
            Self::Alike(it) => it.data.len() + it.owner.as_ref().map_or(0, |it| it.as_str().len()),
        }
    }
}
