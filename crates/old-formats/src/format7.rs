//! What only snapshots and entries of formats 5 to 7 need. See [`format`](crate::format).
//!
//! In those, an object kept news of its former children, for views to read. No change has ever depended on it.

use std::marker::PhantomData;

use meridian_world::{Layer, ObjectId, Pose, Stamp, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Line, format::converting};

/// Stands where earlier formats than 8 have a `T` that is no longer needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Retired<T>(PhantomData<T>);

pub(crate) type FormerChildren = (Vec<FormerChild>, Stamp);
type FormerChild = (ObjectId, Stamp, Version, Option<(Pose, Layer)>, Line, bool);

impl<T: Default + Serialize> Serialize for Retired<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if converting().are_since_8() { to.serialize_unit() } else { T::default().serialize(to) }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Retired<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !converting().are_since_8() {
            T::deserialize(from)?;
        }
        Ok(Self(PhantomData))
    }
}
