//! A list of numbered values: all of an object's, or those that an update changes.
//!
//! The numbers below 64 are its properties. A client that takes packed frames is also sent its garments and any
//! unacknowledged move, under higher numbers.

use meridian_world::{Extras, Garment, MAX_GARMENTS, MAX_PROPERTIES, Offset, Rotation, Version};
use prost::encoding::encoded_len_varint;

use super::{
    bits::{unzigzag, zigzag},
    bytes::{Pack, Packer, Problem, Reader},
};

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
        let count_at = frame.len();
        frame.push(0);
        for (number, value) in extras.properties.iter() {
            append_value(number, &[], value, frame);
            frame[count_at] += 1;
        }
        if self == Self::OnlyProperties {
            return;
        }
        for (slot, garment) in extras.outfit.iter() {
            append_garment(slot, garment, frame);
            frame[count_at] += 1;
        }
        if let Some(version) = extras.rules.unacknowledged_move {
            append_value(UNACKNOWLEDGED_MOVE, &[version.0], &[], frame);
            frame[count_at] += 1;
        }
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
            if number < FIRST_GARMENT {
                append_value(number, &[], extras.properties.get(number), frame);
            } else if let Some(garment) = extras.outfit.get(number - FIRST_GARMENT) {
                append_garment(number - FIRST_GARMENT, garment, frame);
            } else {
                let moved =
                    extras.rules.unacknowledged_move.filter(|_| number == UNACKNOWLEDGED_MOVE);
                append_value(number, moved.map(|version| version.0).as_slice(), &[], frame);
            }
        }
    }
}

fn append_garment(slot: u8, garment: &Garment, frame: &mut Vec<u8>) {
    let (Offset { x, y, z }, Rotation { yaw, pitch, roll }) = (garment.offset, garment.rotation);
    let numbers =
        [garment.size_mm, zigzag(x), zigzag(y), zigzag(z), yaw.into(), pitch.into(), roll.into()];
    append_value(FIRST_GARMENT + slot, &numbers.map(u64::from), &garment.data, frame);
}

/// Appends a value that is some `varints`, and then some `bytes`.
#[inline(always)]
fn append_value(number: u8, varints: &[u64], bytes: &[u8], frame: &mut Vec<u8>) {
    let length = varints.iter().copied().map(encoded_len_varint).sum::<usize>() + bytes.len();
    Packer::append(frame, |packer| {
        packer.fixed(number, 1);
        packer.varint(length as u64);
        varints.iter().for_each(|&varint| packer.varint(varint));
    });
    frame.extend_from_slice(bytes);
}

/// A list that has been checked, and is still in its frame.
#[derive(Clone, Copy)]
pub(super) struct Listed<'a>(&'a [u8]);

enum Value<'a> {
    Property(u8, &'a [u8]),
    /// Its slot, its seven numbers and its data.
    Garment(u8, [u32; 7], &'a [u8]),
    UnacknowledgedMove(Option<Version>),
}

impl<'a> Listed<'a> {
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Problem> {
        let listed = Self(reader.0);
        read_each(reader, |_| {}).map(|()| listed)
    }

    pub fn apply_to(self, extras: &mut Extras) {
        let (mut properties, mut garments) = (Vec::new(), Vec::new());
        let take = |value| match value {
            Value::Property(number, bytes) => properties.push((number, bytes)),
            Value::Garment(slot, numbers, data) => garments.push((slot, garment(numbers, data))),
            Value::UnacknowledgedMove(version) => {
                extras.rules.edit(|rules| rules.unacknowledged_move = version);
            }
        };
        read_each(&mut Reader(self.0), take).expect("the list has been read once");
        extras.properties.apply(&properties.into_iter().collect());
        extras.outfit.apply(&garments.into_iter().collect());
    }
}

fn read_each<'a>(reader: &mut Reader<'a>, mut take: impl FnMut(Value<'a>)) -> Result<(), Problem> {
    for _ in 0..reader.u8()? {
        let (number, length) = (reader.u8()?, reader.varint32()?);
        let mut value = Reader(reader.take(length as usize)?);
        take(match number {
            ..FIRST_GARMENT => Value::Property(number, value.0),
            FIRST_GARMENT..=LAST_GARMENT => {
                let mut numbers = [0; 7];
                for number in numbers.iter_mut().filter(|_| length > 0) {
                    *number = value.varint32()?;
                }
                Value::Garment(number - FIRST_GARMENT, numbers, value.0)
            }
            UNACKNOWLEDGED_MOVE => Value::UnacknowledgedMove(
                (length > 0).then(|| value.varint()).transpose()?.map(Version),
            ),
            _ => return Err("a value in a frame has an unknown number"),
        });
    }
    Ok(())
}

fn garment([size_mm, x, y, z, yaw, pitch, roll]: [u32; 7], data: &[u8]) -> Garment {
    let [x, y, z] = [x, y, z].map(unzigzag);
    let [yaw, pitch, roll] = [yaw, pitch, roll].map(|angle| angle as u16);
    let (offset, rotation) = (Offset { x, y, z }, Rotation { yaw, pitch, roll });
    Garment { offset, rotation, size_mm, data: data.into() }
}
