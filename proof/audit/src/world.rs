//! The land, and the states of objects.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::BuildHasher;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use foldhash::fast::FixedState;
use prost::encoding::encode_varint;
use serde::{Deserialize, Serialize};

use crate::wire::{self, Change, Control, Garment, Offset, Place, Property, Refusal, Rotation};
use crate::wire::{change::Verb, control_change};

pub const MAX_ID: u64 = (1 << 53) - 1;
pub const MAX_HEIGHT_MM: u32 = 4_096_000;
pub const MAX_SIZE_MM: u32 = 500_000;
pub const MAX_DATA_BYTES: usize = 1024;
pub const MAX_PROPERTY: u32 = 63;
pub const SLOTS: u32 = 40;

/// A numerator and a denominator.
pub type Ratio = (u64, u64);

/// An object at one version.
#[derive(Clone, Default, PartialEq)]
pub struct State {
    pub version: u64,
    /// With a parent, this is the offset in two's complement.
    pub place: Place,
    pub size_mm: u32,
    pub parent: u64,
    pub layer: u32,
    pub is_avatar: bool,
    pub control: Option<Control>,
    pub rotation: Rotation,
    pub properties: Properties,
    /// By slot, each garment as a frame writes it.
    pub outfit: Properties,
    pub data: Bytes,
}

impl State {
    /// This state, with the fields that `change` sets.
    pub fn after(&self, change: &Change, version: u64) -> Self {
        let is_claimable = self.control.is_some_and(|it| it.is_claimable);
        let begin = |holder, is_claimable| new_term(holder, is_claimable, version);
        let control = change.control.map_or(self.control, |it| match it.verb() {
            control_change::Verb::Set => begin(it.avatar, it.is_claimable),
            control_change::Verb::Claim => begin(it.avatar, is_claimable),
            control_change::Verb::Release => begin(None, is_claimable),
            control_change::Verb::Use => self.control,
        });
        Self {
            version,
            place: change.place.or(change.offset.map(as_place)).unwrap_or(self.place),
            size_mm: change.size_mm.unwrap_or(self.size_mm),
            parent: change.parent.unwrap_or(self.parent),
            layer: change.layer.unwrap_or(self.layer),
            is_avatar: self.is_avatar || change.verb() == Verb::Login,
            control,
            rotation: change.rotation.unwrap_or(self.rotation),
            properties: self.properties.with(&change.properties),
            outfit: self.outfit.with(&as_properties(&change.outfit)),
            data: change.data.as_ref().unwrap_or(&self.data).clone(),
        }
    }

    pub fn offset(&self) -> [i64; 3] {
        [self.place.x, self.place.y, self.place.z].map(|it| i64::from(it as i32))
    }

    /// Its x, y, z, yaw, pitch and roll.
    pub fn fields(&self) -> [i64; 6] {
        let ([x, y, z], Rotation { yaw, pitch, roll }) = (self.offset(), self.rotation);
        [x, y, z, yaw.into(), pitch.into(), roll.into()]
    }

    /// Keeps the low 32 bits of each coordinate, and the low 16 of each angle.
    pub fn set_fields(&mut self, [x, y, z, angles @ ..]: [i64; 6]) {
        let [yaw, pitch, roll] = angles.map(|it| u32::from(it as u16));
        self.place = Place { x: x as u32, y: y as u32, z: z as u32 };
        self.rotation = Rotation { yaw, pitch, roll };
    }

    pub fn holder(&self) -> Option<u64> {
        self.control?.holder
    }

    /// Whether the term that `change` names is this one, and allows it.
    pub fn admits(&self, change: &Change) -> bool {
        let Some(named) = change.control.filter(|_| change.names_term()) else { return true };
        self.control.is_some_and(|it| {
            let is_free = it.is_claimable && it.holder.is_none();
            let is_claim = named.verb() == control_change::Verb::Claim;
            it.term == named.term && if is_claim { is_free } else { it.holder == named.avatar }
        })
    }

    /// A viewer is told of no holder but itself.
    pub fn as_told_to(&self, avatar: u64) -> Cow<'_, Self> {
        if self.holder().is_none_or(|it| it == avatar) {
            return Cow::Borrowed(self);
        }
        let control = self.control.map(|it| Control { holder: Some(0), ..it });
        Cow::Owned(Self { control, ..self.clone() })
    }
}

/// Brief, so that two fit on a line of evidence. The properties, outfit and data are given as a hash.
impl fmt::Debug for State {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { version, size_mm, parent, layer, is_avatar, control, .. } = self;
        let (place, Rotation { yaw, pitch, roll }) = (self.offset(), self.rotation);
        let hash =
            FixedState::default().hash_one((&self.properties.0, &self.outfit.0, &self.data)) as u16;
        write!(out, "[version {version} at {place:?} on {parent}, turned {yaw} {pitch} {roll}, ")?;
        write!(out, "size {size_mm}, layer {layer}, avatar {is_avatar}, {control:?}, #{hash:x}]")
    }
}

impl From<&wire::Object> for State {
    fn from(object: &wire::Object) -> Self {
        Self {
            version: object.version,
            place: object.place.or(object.offset.map(as_place)).unwrap_or_default(),
            size_mm: object.size_mm,
            parent: object.parent,
            layer: object.layer,
            is_avatar: object.is_avatar,
            control: object.control,
            rotation: object.rotation.unwrap_or_default(),
            properties: Properties::default().with(&object.properties),
            outfit: Properties::default().with(&as_properties(&object.outfit)),
            data: object.data.clone(),
        }
    }
}

/// An object with no holder that can't be claimed has no control at all.
pub fn new_term(holder: Option<u64>, is_claimable: bool, term: u64) -> Option<Control> {
    (holder.is_some() || is_claimable).then_some(Control { holder, is_claimable, term })
}

fn as_place(Offset { x, y, z }: Offset) -> Place {
    Place { x: x as u32, y: y as u32, z: z as u32 }
}

/// A garment with nothing but a slot is taken off, as a property with no value is cleared.
fn as_properties(garments: &[Garment]) -> Vec<Property> {
    let write = |garment: &Garment| {
        let Offset { x, y, z } = garment.offset.unwrap_or_default();
        let [x, y, z] = [x, y, z].map(|it| ((it << 1) ^ (it >> 31)) as u32);
        let Rotation { yaw, pitch, roll } = garment.rotation.unwrap_or_default();
        let mut value = Vec::new();
        if garment.size_mm != 0 {
            for number in [garment.size_mm, x, y, z, yaw, pitch, roll] {
                encode_varint(number.into(), &mut value);
            }
            value.extend(&garment.data);
        }
        Property { number: garment.slot, value: value.into() }
    };
    garments.iter().map(write).collect()
}

/// Most objects have none, and most versions share them with the one before.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Properties(Option<Arc<BTreeMap<u32, Bytes>>>);

impl Properties {
    pub fn with(&self, changed: &[Property]) -> Self {
        if changed.is_empty() {
            return self.clone();
        }
        let mut all = self.0.as_deref().cloned().unwrap_or_default();
        all.extend(changed.iter().map(|it| (it.number, it.value.clone())));
        all.retain(|_, value| !value.is_empty());
        Self((!all.is_empty()).then(|| Arc::new(all)))
    }
}

/// The `sub` of a player's token.
pub fn account_of(player: u64) -> String {
    format!("p{player}")
}

/// Reads an exact decimal. An empty one is `None`.
pub fn parse_ratio(decimal: &str) -> Option<Ratio> {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    Some((format!("{whole}{fraction}").parse().ok()?, 10u64.checked_pow(fraction.len() as u32)?))
}

/// What a Welcome says of the world.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct World {
    pub columns: u32,
    pub rows: u32,
    pub side_mm: u32,
    pub threshold: Ratio,
    pub grace_us: u64,
}

impl World {
    pub fn parse(world: &wire::World) -> Result<Self> {
        Ok(Self {
            columns: world.columns,
            rows: world.rows,
            side_mm: world.region_side_mm,
            threshold: parse_ratio(&world.threshold).context("reading the threshold")?,
            grace_us: u64::from(world.avatar_grace_ms) * 1000,
        })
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
        } else if change.properties.iter().any(|it| it.number > MAX_PROPERTY) {
            Some(Refusal::BadProperty)
        } else {
            None
        }
    }
}

pub fn distance_squared(a: Place, b: Place) -> u128 {
    let square = |a: u32, b: u32| u128::from(u64::from(a.abs_diff(b)).pow(2));
    square(a.x, b.x) + square(a.y, b.y) + square(a.z, b.z)
}
