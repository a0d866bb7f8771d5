//! The short form of the commonest event: an object with no parent has a new pose.
//!
//! Every mirror of a crowd decodes every change. A varint's length shows only byte by byte, so here
//! two leading bytes give all the lengths, and each number takes one load and one mask.
//!
//! | field | bits or bytes |
//! | --- | --- |
//! | first byte | [`MARK`], [`TILTED`], and 3 bits each for the lengths of the version and the id |
//! | second byte | 2 bits each for the lengths of the size, z, y and x |
//! | id, version | 1 to 8 bytes each, lowest first |
//! | x, y, z, size | 1 to 4 bytes each |
//! | yaw | 2 bytes |
//! | pitch, roll | 2 bytes each, if it is tilted |

use meridian_world::{ObjectId, Place, Pose, Rotation, Version};

/// Any other event begins with the number of its kind, which is lower.
const MARK: u8 = 1 << 7;
const TILTED: u8 = 1 << 6;
/// The longest form has 40 bytes, and its last number is loaded or stored as 8.
const ROOM: usize = 48;

/// Whether the event at the start of `bytes` is in this form.
#[inline]
pub(crate) fn is_next(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|first| first & MARK != 0)
}

#[inline]
pub(crate) fn append(id: ObjectId, version: Version, pose: &Pose, events: &mut Vec<u8>) {
    let Pose { place, size_mm, rotation: Rotation { yaw, pitch, roll } } = *pose;
    let start = events.len();
    events.extend_from_slice(&[0; ROOM]);
    let (room, mut end) = (&mut events[start..start + ROOM], 2);
    // It returns the number's length less one.
    let mut put = |number: u64| {
        let extra_bytes = (number | 1).ilog2() / 8;
        room[end..end + 8].copy_from_slice(&number.to_le_bytes());
        end += 1 + extra_bytes as usize;
        extra_bytes as u8
    };
    let is_tilted = (pitch, roll) != (0, 0);
    let first = MARK | if is_tilted { TILTED } else { 0 } | put(id.0) | put(version.0) << 3;
    let mut put = |number: u32| put(number.into());
    let second = put(place.x) | put(place.y) << 2 | put(place.z) << 4 | put(size_mm) << 6;
    let angles = u64::from(yaw) | u64::from(pitch) << 16 | u64::from(roll) << 32;
    room[end..end + 8].copy_from_slice(&angles.to_le_bytes());
    (room[0], room[1]) = (first, second);
    events.truncate(start + end + if is_tilted { 6 } else { 2 });
}

/// Takes a move off the start of `bytes`, unless it is cut short.
#[inline(always)]
pub(crate) fn take(bytes: &mut &[u8]) -> Option<(ObjectId, Version, Pose)> {
    let mut padded;
    let room = match bytes.first_chunk() {
        Some(room) => room,
        None => {
            padded = [0; ROOM];
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        }
    };
    let (&[first, second, ..], mut end): (&[u8; ROOM], _) = (room, 2);
    let mut take = |extra_bytes: u8| {
        let word = room[end..].first_chunk().expect("no number begins in the last 8 bytes");
        end += 1 + usize::from(extra_bytes);
        u64::from_le_bytes(*word) & u64::MAX >> (56 - 8 * extra_bytes)
    };
    let (id, version) = (ObjectId(take(first & 7)), Version(take(first >> 3 & 7)));
    let mut length_mm = |shift: u8| take(second >> shift & 3) as u32;
    let (place, size_mm) = (Place::new(length_mm(0), length_mm(2), length_mm(4)), length_mm(6));
    let angles = take(if first & TILTED == 0 { 1 } else { 5 });
    let [yaw, pitch, roll] = [0, 16, 32].map(|shift| (angles >> shift) as u16);
    *bytes = bytes.get(end..)?;
    Some((id, version, Pose { place, size_mm, rotation: Rotation { yaw, pitch, roll } }))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn numbers_of_every_length_come_back_and_a_move_that_is_cut_short_does_not() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut any = |bits: u32| {
            random.random::<u64>().unbounded_shr(u64::BITS - random.random_range(0..=bits))
        };
        for _ in 0..10_000 {
            let [x, y, z, size_mm] = [32; 4].map(|bits| any(bits) as u32);
            let [yaw, pitch, roll] = [16, 16, 16].map(|bits| any(bits) as u16);
            let (place, rotation) = (Place::new(x, y, z), Rotation { yaw, pitch, roll });
            let moved = (ObjectId(any(64)), Version(any(64)), Pose { place, size_mm, rotation });
            let mut bytes = Vec::new();
            append(moved.0, moved.1, &moved.2, &mut bytes);
            assert!(is_next(&bytes));
            assert_eq!(take(&mut &bytes[..bytes.len() - 1]), None);
            let others = vec![0xFF; any(6) as usize];
            bytes.extend(&others);
            let mut rest = &bytes[..];
            assert_eq!((take(&mut rest), rest), (Some(moved), &others[..]));
        }
    }
}
