//! A list of properties: all of an object's, or those that an update changes.

use meridian_world::{MAX_PROPERTIES, Properties};
use prost::encoding::encode_varint;

use super::bytes::{Problem, Reader};

/// In place of an update's first byte, this says that changed properties come before it.
pub(super) const PREFIX: u8 = 0x83;

pub(super) fn append<'a>(list: impl Iterator<Item = (u8, &'a [u8])> + Clone, frame: &mut Vec<u8>) {
    frame.push(list.clone().count() as u8);
    for (number, value) in list {
        frame.push(number);
        encode_varint(value.len() as u64, frame);
        frame.extend_from_slice(value);
    }
}

pub(super) fn read(reader: &mut Reader) -> Result<Properties, Problem> {
    let count = reader.u8()?;
    let property = |_| match (reader.u8()?, reader.varint32()?) {
        (MAX_PROPERTIES.., _) => Err("a property in a frame has a number over 63"),
        (number, length) => Ok((number, reader.take(length as usize)?)),
    };
    (0..count).map(property).collect()
}
