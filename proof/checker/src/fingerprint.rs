//! A state in four bytes, which is what keeps a crowd's history small.

use std::sync::LazyLock;

use crc32fast::Hasher;
use meridian_world::{Object, Pose};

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

/// The same with a layer and control, unless the object is public and has none. Who the holder is
/// counts for nothing, since other viewers aren't told.
pub(crate) fn with_rights(plain: u32, layer: u32, [is_claimable, is_held]: [bool; 2]) -> u32 {
    let control = u32::from(is_claimable) + 2 * u32::from(is_held);
    if layer == 0 && control == 0 {
        return plain;
    }
    crc([plain, layer, control].map(u32::to_le_bytes).as_flattened())
}

pub(crate) fn of(object: &Object) -> u32 {
    let (plain, extras) = (of_parts(&object.pose, crc(&object.data)), object.data.extras());
    with_rights(
        plain,
        extras.layer.0,
        [extras.control.is_claimable, extras.control.holder.is_some()],
    )
}
