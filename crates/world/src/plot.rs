//! The name of a parcel.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Area, Layer};

/// An area on one layer, or on all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
#[allow(missing_docs, reason = "each field is as in a parcel")]
pub struct Plot {
    pub area: Area,
    pub only_layer: Option<Layer>,
}

/// Up to format 12 this was an area alone. Numbers of any width are stored alike, so the first also holds one more than any layer.
#[derive(Serialize, Deserialize)]
struct Stored(u128, u32, [u32; 2]);

impl From<Plot> for Stored {
    fn from(Plot { area: Area { min, max }, only_layer }: Plot) -> Self {
        let mark = only_layer.map_or(0, |it| u128::from(it.0) + 1);
        Self(mark << u32::BITS | u128::from(min[0]), min[1], max)
    }
}

impl From<Stored> for Plot {
    fn from(Stored(first, min_y, max): Stored) -> Self {
        let only_layer = (first >> u32::BITS).checked_sub(1).map(|it| Layer(it as u32));
        Self { area: Area { min: [first as u32, min_y], max }, only_layer }
    }
}

impl fmt::Debug for Plot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.area.fmt(f)?;
        self.only_layer.iter().try_for_each(|layer| write!(f, " on layer {layer}"))
    }
}
