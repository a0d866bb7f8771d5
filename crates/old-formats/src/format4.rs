//! What only snapshots and entries of format 4 need. See [`format`](crate::format).

use meridian_world::{Object, ObjectId, Stamp, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format::{Rules, converting};

/// Stands where format 4 has the last 5 s of a record's former children. No upgrade is so quick that
/// they are still of use, and no change has ever depended on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RetiredNews;

#[derive(Serialize, Deserialize)]
enum Fate {
    Deleted(ObjectId, Version),
    Detached(Vec<Object>),
}

type News = Vec<(Stamp, Fate)>;

impl Serialize for RetiredNews {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if converting() != Rules::Format4 { to.serialize_unit() } else { News::new().serialize(to) }
    }
}

impl<'de> Deserialize<'de> for RetiredNews {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if converting() != Rules::Format4 {
            Ok(Self)
        } else {
            News::deserialize(from).map(|_| Self)
        }
    }
}
