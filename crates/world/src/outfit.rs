//! What an avatar wears.
//!
//! An outfit is a part of its avatar, as its properties are. Garments have no ids and no records, so
//! they come and go in the avatar's own commits, and count towards no group or load.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Blob, Offset, Refusal, Rotation};

/// Slots are numbered from 0 to one less than this.
pub const MAX_GARMENTS: u8 = 40;
/// The most that the data of one avatar's garments may come to. Every viewer of the avatar is sent it.
pub const MAX_OUTFIT_BYTES: usize = 2048;
/// No garment is larger than this, or farther from its wearer.
pub const MAX_GARMENT_MM: u32 = 5000;
/// About what a garment takes on the wire, without its data.
const GARMENT_BYTES: usize = 16;

/// One thing that an avatar wears.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Garment {
    /// Where it is, relative to its wearer.
    pub offset: Offset,
    /// Which way it faces, relative to its wearer.
    pub rotation: Rotation,
    /// How large to draw it. It is seen whenever its wearer is.
    pub size_mm: u32,
    /// Opaque bytes, such as the name of its model.
    pub data: Blob,
}

impl Garment {
    /// Whether it stands for an empty slot, as the default does. A change takes a garment off so.
    pub fn is_nothing(&self) -> bool {
        (self.offset, self.rotation, self.size_mm, self.data.len()) == Default::default()
    }

    fn is_legal(&self) -> bool {
        (1..=MAX_GARMENT_MM).contains(&self.size_mm) && self.offset.length_mm() <= MAX_GARMENT_MM
    }
}

/// Garments by slot. It is one pointer, and cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Outfit(Option<Arc<BTreeMap<u8, Garment>>>);

impl Outfit {
    /// Nothing at all.
    pub const NONE: Self = Self(None);

    /// What is worn in this slot.
    pub fn get(&self, slot: u8) -> Option<&Garment> {
        self.0.as_ref()?.get(&slot)
    }

    /// Each slot that is in use, and its garment, in rising order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u8, &Garment)> + Clone {
        self.0.as_deref().map(BTreeMap::iter).unwrap_or_default().map(|(&slot, it)| (slot, it))
    }

    /// Whether no slot is in use.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// About what it takes on the wire.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.iter().map(|(_, garment)| GARMENT_BYTES + garment.data.len()).sum()
    }

    /// Puts on and takes off those that `changes` names, and keeps the rest.
    pub fn apply(&mut self, changes: &Self) {
        if !changes.is_empty() {
            let kept = self.iter().filter(|&(slot, _)| changes.get(slot).is_none());
            let worn = kept.chain(changes.iter().filter(|(_, garment)| !garment.is_nothing()));
            *self = worn.map(|(slot, garment)| (slot, garment.clone())).collect();
        }
    }

    /// The slots in which the two differ.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u8> {
        let added = other.iter().filter(|&(slot, _)| self.get(slot).is_none());
        let changed = self.iter().filter(|&(slot, garment)| other.get(slot) != Some(garment));
        changed.chain(added).map(|(slot, _)| slot)
    }

    /// Checks its slots, its garments and their length.
    pub fn validate(&self) -> Result<(), Refusal> {
        let is_legal =
            |(slot, it): (u8, &Garment)| slot < MAX_GARMENTS && (it.is_legal() || it.is_nothing());
        let bytes: usize = self.iter().map(|(_, garment)| garment.data.len()).sum();
        match self.iter().all(is_legal) && bytes <= MAX_OUTFIT_BYTES {
            true => Ok(()),
            false => Err(Refusal::BadOutfit),
        }
    }
}

/// Of two garments for one slot, the later counts.
impl FromIterator<(u8, Garment)> for Outfit {
    fn from_iter<I: IntoIterator<Item = (u8, Garment)>>(garments: I) -> Self {
        Self(Some(BTreeMap::from_iter(garments)).filter(|it| !it.is_empty()).map(Arc::new))
    }
}

impl Serialize for Outfit {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Outfit {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::<(u8, Garment)>::deserialize(from).map(Self::from_iter)
    }
}
