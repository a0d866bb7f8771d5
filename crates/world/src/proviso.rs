//! The conditions of a service's changes. All but [`Proviso::Expected`] are an import's.
//!
//! An import reads the world at one instant, and writes later. Only a region, as it commits, can tell whether
//! such a change would undo somebody else's.

use serde::{Deserialize, Serialize};

use crate::{
    Account, Area, Blob, Edit, Expected, Lasting, MAX_DATA_BYTES, MAX_GROUP_DEPTH,
    MAX_GROUP_OBJECTS, MAX_PROPERTIES, Object, ObjectId, Provenance, Refusal, SavedAvatar, Stamp,
    Version,
};

/// What must hold for a service's change to be made.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Proviso {
    /// A creation goes on with a life from a backup, unless another import has done that.
    Missing(Version, Provenance),
    /// An avatar's update is made only if that has nothing reserved, and none of its rules have been lifted since the world was read
    /// at this stamp. It leaves any limit on its movement, and the values that are saved for the next login. Of the values that it protects, only these outlast their rules.
    Unruled(Lasting, Stamp),
    /// A layer is revoked only if it hasn't been granted or withdrawn since the world was read at this stamp, and has no pin.
    /// An avatar is pinned only on the same condition, if it has no pin, and has had none ended since then.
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
    /// An avatar's private properties are set only if none of those numbers has ever been set or cleared.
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
    /// A deletion is made only if nobody rides the object, and it and its parts are as the game had left them.
    Untraded {
        /// The object's, and some of its parts'. A deletion in an area takes just those parts along.
        stakes: Vec<(ObjectId, Stake)>,
        /// Any other deletion has this too, as in `Alike`.
        likeness: Option<Likeness>,
        /// Those of them that are to be put back. Their regions note that they are [`Claim::Owed`].
        owed: Vec<ObjectId>,
    },
    /// The same as `Missing`, or with a parent's life as `MissingChild`. It is refused as `WrongValue` if another import
    /// has created the object since its home was read at this stamp, and it has been deleted.
    MissingSince(Version, Provenance, Option<Version>, Stamp),
    /// The same as `Missing`, for a rollback. It is refused as `WrongValue` unless the claim holds, and a child
    /// as `WrongParent` unless its support does.
    Restored(Version, Provenance, Claim, Support),
}

/// Why a rollback may create a missing object. It may be repeated at any later time, so regions never forget either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Claim {
    /// The id's last deletion was a rollback's, which was to put the object back.
    Owed,
    /// It was missing when its home was read at this stamp, and no import has created it since.
    MissingSince(Stamp),
}

/// What a rollback's part is to hang from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Support {
    /// The parent's, and so on upward. The group may have lost its top, but has no other ancestor.
    pub stakes: Vec<Stake>,
    /// Where the group stands.
    pub area: Option<Area>,
}

/// A checksum of an object's life, and of all about it that only the game can set: its owner, its private properties,
/// what is reserved, and the reserved values. Regions' logs have it, so it must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stake(pub u32);

impl Stake {
    /// That of an object in this `life`, which comes with its private properties.
    pub fn of(Object { pose, data, .. }: &Object, life: Version) -> Self {
        let (extras, mut sum) = (data.extras(), crc32fast::Hasher::new());
        let mut add = |tag: u8, bytes: &[u8]| {
            sum.update(&[tag]);
            sum.update(&(bytes.len() as u32).to_le_bytes());
            sum.update(bytes);
        };
        let it = extras.rules.reserved;
        add(0, &life.0.to_le_bytes());
        add(0, extras.rules.owner.as_ref().map_or("", Account::as_str).as_bytes());
        add(0, &[it.data, it.size, it.outfit, it.deletion, it.place, it.layer].map(u8::from));
        add(0, &it.properties.to_le_bytes());
        add(0, if it.data { data } else { &[] });
        add(0, &(u32::from(it.size) * pose.size_mm).to_le_bytes());
        for (number, value) in
            extras.properties.iter().filter(|&(number, _)| it.has_property(number))
        {
            add(number, value);
        }
        for (number, value) in extras.rules.private.iter() {
            add(MAX_PROPERTIES + number, value);
        }
        Self(sum.finalize())
    }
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

    fn size_bytes(&self) -> usize {
        self.data.len() + self.owner.as_ref().map_or(0, |it| it.as_str().len())
    }
}

impl Proviso {
    /// Whether it is within the limits, and can go with `edit`.
    pub fn suits(&self, edit: &Edit) -> bool {
        match (self, edit) {
            (Self::Restored(.., support), _) if support.stakes.len() > MAX_GROUP_DEPTH + 1 => false,
            (_, Edit::Create(..)) if let Some((_, past, parent_life)) = self.creation() => {
                (parent_life.is_none() || edit.parent().is_some())
                    && past.fell_from.iter().all(|it| it.validate().is_ok())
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
            (Self::Untraded { stakes, owed, .. }, _)
                if stakes.len() > MAX_GROUP_OBJECTS || owed.len() > stakes.len() =>
            {
                false
            }
            (Self::Untraded { likeness: None, .. }, Edit::DeleteInArea(_)) => true,
            (Self::Alike(it) | Self::Untraded { likeness: Some(it), .. }, Edit::Delete) => {
                it.data.len() <= MAX_DATA_BYTES && it.owner.iter().all(|it| it.validate().is_ok())
            }
            (Self::Expected(_), _) => matches!(edit, Edit::Update(_)) || edit.is_deletion(),
            (Self::NeverPrivate, Edit::Update(patch)) => patch.is_private(),
            _ => false,
        }
    }

    /// For an import's creation: the object's life and its past, and the life that any parent must be in.
    pub fn creation(&self) -> Option<(Version, &Provenance, Option<Version>)> {
        match *self {
            Self::Missing(life, ref past) | Self::Restored(life, ref past, ..) => {
                Some((life, past, None))
            }
            Self::MissingChild(life, ref past, parent) => Some((life, past, Some(parent))),
            Self::MissingSince(life, ref past, parent, _) => Some((life, past, parent)),
            _ => None,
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
            Self::Missing(_, it) | Self::MissingChild(_, it, _) | Self::MissingSince(_, it, ..) => {
                it.fell_from.as_ref().map_or(0, |it| it.as_str().len())
            }
            Self::Restored(_, past, _, Support { stakes, .. }) => {
                size_of_val(&stakes[..]) + past.fell_from.as_ref().map_or(0, |it| it.as_str().len())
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
            Self::Alike(it) => it.size_bytes(),
            Self::Untraded { stakes, likeness, owed } => {
                size_of_val(&stakes[..])
                    + size_of_val(&owed[..])
                    + likeness.as_ref().map_or(0, Likeness::size_bytes)
            }
        }
    }
}
