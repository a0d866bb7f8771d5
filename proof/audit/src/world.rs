//! The land, the states of objects, and the rule.

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::wire::{self, Change, Place, Refusal, Rotation};

pub const MAX_ID: u64 = (1 << 53) - 1;
pub const MAX_HEIGHT_MM: u32 = 4_096_000;
pub const MAX_SIZE_MM: u32 = 500_000;
pub const MAX_DATA_BYTES: usize = 1024;

/// An object at one version.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub version: u64,
    pub place: Place,
    pub size_mm: u32,
    pub rotation: Rotation,
    pub data: Bytes,
}

impl State {
    /// This state, with the fields that `change` sets.
    pub fn after(&self, change: &Change, version: u64) -> Self {
        Self {
            version,
            place: change.place.unwrap_or(self.place),
            size_mm: change.size_mm.unwrap_or(self.size_mm),
            rotation: change.rotation.unwrap_or(self.rotation),
            data: change.data.as_ref().unwrap_or(&self.data).clone(),
        }
    }
}

impl From<&wire::Object> for State {
    fn from(object: &wire::Object) -> Self {
        Self {
            version: object.version,
            place: object.place.unwrap_or_default(),
            size_mm: object.size_mm,
            rotation: object.rotation.unwrap_or_default(),
            data: object.data.clone(),
        }
    }
}

/// What a Welcome says of the world.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct World {
    pub columns: u32,
    pub rows: u32,
    pub side_mm: u32,
    /// The numerator and the denominator.
    pub threshold: (u64, u64),
    pub grace_us: u64,
}

impl World {
    pub fn parse(world: &wire::World) -> Result<Self> {
        let (whole, fraction) = world.threshold.split_once('.').unwrap_or((&world.threshold, ""));
        let numerator = format!("{whole}{fraction}").parse().context("reading the threshold")?;
        Ok(Self {
            columns: world.columns,
            rows: world.rows,
            side_mm: world.region_side_mm,
            threshold: (numerator, 10u64.pow(fraction.len() as u32)),
            grace_us: u64::from(world.avatar_grace_ms) * 1000,
        })
    }

    /// The rule.
    pub fn is_visible(&self, object: &State, eye: Place) -> bool {
        let (n, d) = (u128::from(self.threshold.0), u128::from(self.threshold.1));
        (u128::from(object.size_mm) * d).pow(2) > distance_squared(object.place, eye) * n * n
    }

    pub fn regions(&self) -> u32 {
        self.columns * self.rows
    }

    pub fn region_under(&self, place: Place) -> u32 {
        place.y / self.side_mm * self.columns + place.x / self.side_mm
    }

    pub fn extent_mm(&self) -> (u32, u32) {
        (self.columns * self.side_mm, self.rows * self.side_mm)
    }

    /// The refusal that `change` must get whatever the world holds.
    pub fn flaw_in(&self, change: &Change) -> Option<Refusal> {
        let (width, depth) = self.extent_mm();
        if !(1..=MAX_ID).contains(&change.id) {
            Some(Refusal::BadId)
        } else if change.place.is_some_and(|p| p.x >= width || p.y >= depth || p.z > MAX_HEIGHT_MM)
        {
            Some(Refusal::OffLand)
        } else if change.size_mm.is_some_and(|size| !(1..=MAX_SIZE_MM).contains(&size)) {
            Some(Refusal::BadSize)
        } else if change.data.as_ref().is_some_and(|data| data.len() > MAX_DATA_BYTES) {
            Some(Refusal::DataTooLong)
        } else {
            None
        }
    }
}

pub fn distance_squared(a: Place, b: Place) -> u128 {
    let square = |a: u32, b: u32| u128::from(u64::from(a.abs_diff(b)).pow(2));
    square(a.x, b.x) + square(a.y, b.y) + square(a.z, b.z)
}
