//! What an object is.

use serde::{Deserialize, Serialize};

use crate::{Data, Land, MAX_GROUP_RADIUS_MM, Offset, Place, Properties, SavedRule, number};

/// The largest legal size. The smallest is 1 mm.
pub const MAX_SIZE_MM: u32 = 500_000;

number! {
    /// An object's name, chosen by the client that creates it.
    ObjectId(u64)
}

impl ObjectId {
    /// The highest legal id, which JavaScript can still hold exactly. The lowest is 1.
    pub const MAX: Self = Self((1 << 53) - 1);

    /// Whether an object may have it.
    pub fn is_legal(self) -> bool {
        (Self(1)..=Self::MAX).contains(&self)
    }
}

number! {
    /// Counts an id's accepted changes, through deletions. A creation may skip some.
    Version(u64)
}

impl Version {
    /// The version that the next accepted change gets.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Which way an object faces, in 65,536ths of a turn about each axis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rotation {
    /// About the vertical, from +x toward +y.
    pub yaw: u16,
    /// Nose up.
    pub pitch: u16,
    /// About the nose.
    pub roll: u16,
}

/// The part of an object that changes often.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pose {
    /// Where it is. For an object with a parent, this holds an [`Offset`] from that.
    pub place: Place,
    /// How big it is, which decides from how far it is seen.
    pub size_mm: u32,
    /// Which way it faces, relative to its parent if it has one.
    pub rotation: Rotation,
}

impl Pose {
    /// Whether an object on `land` may have it.
    #[inline]
    pub fn fits(&self, land: &Land) -> bool {
        land.contains(self.place) && (1..=MAX_SIZE_MM).contains(&self.size_mm)
    }

    /// Whether an object with a parent may have it.
    pub fn fits_a_child(&self) -> bool {
        Offset::from(self.place).length_mm() <= MAX_GROUP_RADIUS_MM
            && (1..=MAX_SIZE_MM).contains(&self.size_mm)
    }

    /// Whether an object on `land` may have it together with `data`.
    #[inline]
    pub fn fits_with(&self, data: &Data, land: &Land) -> bool {
        data.fits() && if data.parent().is_some() { self.fits_a_child() } else { self.fits(land) }
    }
}

/// One version of one object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Object {
    /// Which object.
    pub id: ObjectId,
    /// Which version of it.
    pub version: Version,
    /// Its place, size and rotation.
    pub pose: Pose,
    /// Its opaque bytes and its extras.
    pub data: Data,
}

impl Object {
    /// An avatar that is logged out. It has the version 0, and only what is `saved` for its next login.
    pub fn logged_out(id: ObjectId, saved: impl IntoIterator<Item = SavedRule>) -> Self {
        let (mut pose, mut data) = (Pose { size_mm: 0, ..Pose::default() }, Data::default());
        data.edit_extras(|extras| extras.is_avatar = true);
        for rule in saved {
            match rule {
                SavedRule::Avatar(_, it) => {
                    pose.place = it.place.unwrap_or_default();
                    it.impose_on(&mut pose.size_mm, &mut data);
                    data.edit_extras(|extras| {
                        extras.rules.edit(|rules| {
                            (rules.reserved, rules.movement) = (it.reserved, it.movement)
                        })
                    });
                }
                SavedRule::Pin(_, layer) => data.edit_extras(|extras| extras.layer = layer),
                SavedRule::Private(_, it) => {
                    data.edit_extras(|extras| extras.rules.edit(|rules| rules.private = it))
                }
                _ => {}
            }
        }
        Self { id, version: Version(0), pose, data }
    }

    /// The same with its [private properties](crate::Private), for a client that may know them.
    pub fn with_private(mut self, private: &Properties) -> Self {
        if *private != self.data.extras().rules.private {
            self.data.edit_extras(|it| it.rules.edit(|rules| rules.private = private.clone()));
        }
        self
    }
}
