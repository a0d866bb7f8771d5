//! The fields of an avatar for which a value can be saved.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{MAX_GARMENTS, MAX_PROPERTIES};

/// One value of a [`SavedAvatar`](crate::SavedAvatar). Backups and the wire name it as it is displayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each stands for the field of its name")]
pub enum SavedField {
    Place,
    Size,
    Data,
    Property(u8),
    Garment(u8),
}

impl fmt::Display for SavedField {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Place => f.write_str("place"),
            Self::Size => f.write_str("size"),
            Self::Data => f.write_str("data"),
            Self::Property(number) => write!(f, "property {number}"),
            Self::Garment(slot) => write!(f, "garment {slot}"),
        }
    }
}

impl FromStr for SavedField {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let (kind, number) = name.split_once(' ').unwrap_or_default();
        match (name, kind, number.parse()) {
            ("place", ..) => Ok(Self::Place),
            ("size", ..) => Ok(Self::Size),
            ("data", ..) => Ok(Self::Data),
            (_, "property", Ok(number @ ..MAX_PROPERTIES)) => Ok(Self::Property(number)),
            (_, "garment", Ok(slot @ ..MAX_GARMENTS)) => Ok(Self::Garment(slot)),
            _ => Err("a date is for none of place, size, data, property N and garment N"),
        }
    }
}
