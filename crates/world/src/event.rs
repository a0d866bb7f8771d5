//! What an object emits: a chat line, a sound, a gesture.

use serde::{Deserialize, Serialize};

use crate::{Blob, Bounds, Land, Layer, MAX_DATA_BYTES, Place, Pose, Stamp, Tenure};

/// What a writer asks to have emitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Emission {
    /// Up to 1,024 bytes that mean something only to the game.
    pub payload: Blob,
    /// Only viewers no farther than this from the object get it.
    pub radius_mm: Option<u32>,
    /// The control under which a player emits it, unless the object is its own.
    pub tenure: Option<Tenure>,
}

/// Where an event comes among those of its object. It rises through handoffs and deletions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventOrder {
    /// The stamp of the entry that emitted it.
    pub stamp: Stamp,
    /// How many of the object's events that entry had emitted before.
    pub index: u32,
}

/// An event that a region has committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Emitted {
    /// Its place among its object's events.
    pub order: EventOrder,
    /// The object's pose in the world at that moment, which decides who gets the event.
    pub pose: Pose,
    /// The layer that it was on, which is that of its root.
    pub layer: Layer,
    /// The bounds of its group, if it has children. It is in a set while any of those is.
    pub group: Option<Bounds>,
    /// As in its [`Emission`].
    pub payload: Blob,
    /// As in its [`Emission`].
    pub radius_mm: Option<u32>,
}

impl Emitted {
    /// An event is of no more use after this many microseconds. In normal operation it has
    /// reached every viewer long before.
    const LIFE_US: u64 = 1_000_000;

    /// Whether it is too old to pass on when the cluster's clock reads `now`.
    pub fn has_expired(&self, now: Stamp) -> bool {
        now.0.saturating_sub(self.order.stamp.0) > Self::LIFE_US
    }

    /// The squared distance between two places, if that is within the radius.
    #[inline]
    pub fn carries(&self, from: Place, to: Place) -> Option<u64> {
        let distance_squared = from.distance_squared(to);
        let is_within = |radius_mm| distance_squared <= u64::from(radius_mm).pow(2);
        self.radius_mm.is_none_or(is_within).then_some(distance_squared)
    }

    /// Whether it can have happened on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        self.pose.fits(land) && self.payload.len() <= MAX_DATA_BYTES
    }
}
