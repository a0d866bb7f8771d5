//! A state in four bytes, which is what keeps a crowd's history small.

use std::sync::LazyLock;

use crc32fast::Hasher;
use meridian_world::{Garment, Object, Pose};

/// Making a hasher probes the processor, which costs more than hashing a state.
static FRESH: LazyLock<Hasher> = LazyLock::new(Hasher::new);

pub(crate) fn crc(bytes: &[u8]) -> u32 {
    let mut hasher = FRESH.clone();
    hasher.update(bytes);
    hasher.finalize()
}

/// The CRC-32 of a pose and of the CRC-32 of the data that goes with it.
pub(crate) fn of_parts(pose: &Pose, data_crc: u32) -> u32 {
    let Pose { place, size_mm, rotation } = *pose;
    let [yaw, pitch, roll] = [rotation.yaw, rotation.pitch, rotation.roll].map(u32::from);
    let words = [place.x, place.y, place.z, size_mm, yaw, pitch, roll, data_crc];
    crc(words.map(u32::to_le_bytes).as_flattened())
}

/// What stands for the data's CRC in an object that has `properties`: each a number, a length and a CRC.
pub(crate) fn with_properties(data_crc: u32, properties: impl Iterator<Item = [u32; 3]>) -> u32 {
    properties.fold(data_crc, |so_far, [number, length, of_value]| {
        crc([so_far, number, length, of_value].map(u32::to_le_bytes).as_flattened())
    })
}

/// A property's number, length and CRC.
pub(crate) fn of_property((number, value): (u8, &[u8])) -> [u32; 3] {
    [number.into(), value.len() as u32, crc(value)]
}

/// The fingerprint that a garment would have as an object.
pub(crate) fn state_of_garment(&Garment { offset, rotation, size_mm, ref data }: &Garment) -> u32 {
    of_parts(&Pose { place: offset.into(), size_mm, rotation }, crc(data))
}

/// The property that stands for a garment with so many `bytes` of data. That of an empty slot is empty.
pub(crate) fn of_garment(slot: u32, bytes: u32, state: u32) -> [u32; 3] {
    let is_worn = state != of_parts(&Pose::default(), 0);
    [slot.wrapping_add(64), bytes.saturating_add(is_worn.into()), state]
}

/// The same with a layer and control, unless the object is public and has none. Who the holder is
/// counts for nothing, since other viewers aren't told.
pub(crate) fn with_rights(plain: u32, layer: u32, [is_claimable, is_held]: [bool; 2]) -> u32 {
    let control = u32::from(is_claimable) + 2 * u32::from(is_held);
    if layer == 0 && control == 0 {
        return plain;
    }
    crc([plain, layer, control].map(u32::to_le_bytes).as_flattened())
}

/// The same with a parent, unless that is 0.
pub(crate) fn with_parent(loose: u32, parent: u64) -> u32 {
    if parent == 0 {
        return loose;
    }
    crc([loose, parent as u32, (parent >> 32) as u32].map(u32::to_le_bytes).as_flattened())
}

pub(crate) fn of(object: &Object) -> u32 {
    with_parent(of_loose(object), object.data.parent().map_or(0, |it| it.0))
}

fn of_loose(object: &Object) -> u32 {
    let extras = object.data.extras();
    let garments = (extras.outfit.iter())
        .map(|(slot, it)| of_garment(slot.into(), it.data.len() as u32, state_of_garment(it)));
    let properties = extras.properties.iter().map(of_property).chain(garments);
    let plain = of_parts(&object.pose, with_properties(crc(&object.data), properties));
    with_rights(
        plain,
        extras.layer.0,
        [extras.control.is_claimable, extras.control.holder.is_some()],
    )
}
