//! A list of numbered values: all of an object's, or those that an update changes.
//!
//! The numbers below 64 are its properties. A client that takes packed frames is also sent its garments and any
//! unacknowledged move, under higher numbers.

use std::borrow::Cow;

use meridian_world::{
    Extras, Garment, MAX_GARMENTS, MAX_PROPERTIES, Offset, Outfit, Properties, Rotation, Version,
};
use prost::encoding::encode_varint;

use super::bytes::{Problem, Reader};

/// In place of an update's first byte, this says that changed values come before it.
pub(super) const PREFIX: u8 = 0x83;

const FIRST_GARMENT: u8 = MAX_PROPERTIES;
const LAST_GARMENT: u8 = FIRST_GARMENT + MAX_GARMENTS - 1;
const UNACKNOWLEDGED_MOVE: u8 = 127;

/// The numbered values that a client understands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Values {
    /// As a client of release 0.1.0 does.
    OnlyProperties,
    /// As any client does that takes packed frames.
    All,
}

impl Values {
    /// The numbers at which two states of an object have different values.
    pub fn differences<'a>(old: &'a Extras, new: &'a Extras) -> impl Iterator<Item = u8> {
        let garments = old.outfit.differences(&new.outfit).map(|slot| FIRST_GARMENT + slot);
        let is_moved = old.rules.unacknowledged_move != new.rules.unacknowledged_move;
        let properties = old.properties.differences(&new.properties);
        properties.chain(garments).chain(is_moved.then_some(UNACKNOWLEDGED_MOVE))
    }

    #[inline]
    pub(super) fn are_in(self, extras: &Extras) -> bool {
        let has_others = || !extras.outfit.is_empty() || extras.rules.unacknowledged_move.is_some();
        !extras.properties.is_empty() || (self == Self::All && has_others())
    }

    pub(super) fn append_all(self, extras: &Extras, frame: &mut Vec<u8>) {
        let properties = extras.properties.iter().map(|(number, _)| number);
        let garments = extras.outfit.iter().map(|(slot, _)| FIRST_GARMENT + slot);
        let moved = extras.rules.unacknowledged_move.map(|_| UNACKNOWLEDGED_MOVE);
        self.append(extras, properties.chain(garments).chain(moved), frame);
    }

    /// A value that `extras` lacks is empty, which clears it.
    pub(super) fn append(
        self,
        extras: &Extras,
        numbers: impl Iterator<Item = u8> + Clone,
        frame: &mut Vec<u8>,
    ) {
        let numbers = numbers.filter(|&number| self == Self::All || number < MAX_PROPERTIES);
        frame.push(numbers.clone().count() as u8);
        for number in numbers {
            let value = value(extras, number);
            frame.push(number);
            encode_varint(value.len() as u64, frame);
            frame.extend_from_slice(&value);
        }
    }
}

fn value(extras: &Extras, number: u8) -> Cow<'_, [u8]> {
    let mut bytes = Vec::new();
    if number < FIRST_GARMENT {
        return extras.properties.get(number).into();
    } else if let Some(garment) = extras.outfit.get(number - FIRST_GARMENT) {
        let (Offset { x, y, z }, Rotation { yaw, pitch, roll }) =
            (garment.offset, garment.rotation);
        let offset = [x, y, z].map(|mm| (mm << 1 ^ mm >> 31).cast_unsigned());
        bytes.reserve(20 + garment.data.len());
        for number in
            [garment.size_mm].into_iter().chain(offset).chain([yaw, pitch, roll].map(u32::from))
        {
            encode_varint(number.into(), &mut bytes);
        }
        bytes.extend_from_slice(&garment.data);
    } else if let (UNACKNOWLEDGED_MOVE, Some(version)) = (number, extras.rules.unacknowledged_move)
    {
        encode_varint(version.0, &mut bytes);
    }
    bytes.into()
}

/// A list as it was read.
pub(super) struct Listed {
    properties: Properties,
    outfit: Outfit,
    unacknowledged_move: Option<Option<Version>>,
}

impl Listed {
    pub fn apply_to(&self, extras: &mut Extras) {
        extras.properties.apply(&self.properties);
        extras.outfit.apply(&self.outfit);
        if let Some(version) = self.unacknowledged_move {
            extras.rules.edit(|rules| rules.unacknowledged_move = version);
        }
    }
}

pub(super) fn read(reader: &mut Reader) -> Result<Listed, Problem> {
    let (mut properties, mut garments, mut unacknowledged_move) = (Vec::new(), Vec::new(), None);
    for _ in 0..reader.u8()? {
        let (number, length) = (reader.u8()?, reader.varint32()?);
        match (number, reader.take(length as usize)?) {
            (..FIRST_GARMENT, value) => properties.push((number, value)),
            (..=LAST_GARMENT, value) => garments.push((number - FIRST_GARMENT, garment(value)?)),
            (UNACKNOWLEDGED_MOVE, []) => unacknowledged_move = Some(None),
            (UNACKNOWLEDGED_MOVE, value) => {
                unacknowledged_move = Some(Some(Version(Reader(value).varint()?)));
            }
            _ => return Err("a value in a frame has an unknown number"),
        }
    }
    let (properties, outfit) = (properties.into_iter().collect(), garments.into_iter().collect());
    Ok(Listed { properties, outfit, unacknowledged_move })
}

fn garment(value: &[u8]) -> Result<Garment, Problem> {
    let (mut reader, mut numbers) = (Reader(value), [0; 7]);
    for number in numbers.iter_mut().filter(|_| !value.is_empty()) {
        *number = reader.varint32()?;
    }
    let [size_mm, x, y, z, yaw, pitch, roll] = numbers;
    let [x, y, z] = [x, y, z].map(|it| (it >> 1).cast_signed() ^ -(it & 1).cast_signed());
    let [yaw, pitch, roll] = [yaw, pitch, roll].map(|angle| angle as u16);
    let (offset, rotation) = (Offset { x, y, z }, Rotation { yaw, pitch, roll });
    Ok(Garment { offset, rotation, size_mm, data: reader.0.into() })
}
