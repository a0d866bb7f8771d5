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

pub(crate) fn of(object: &Object) -> u32 {
    of_parts(&object.pose, crc(&object.data))
}
