//! Has a frame drop a set that its view never knew of.

use prost::encoding::encode_varint;

use super::members::PACKED;

/// The first `frame` of a view that began with no set, for a client that holds `count` objects.
pub fn with_drops(frame: &[u8], count: u32) -> Vec<u8> {
    let past_varint = |at: usize| at + 1 + frame[at..].iter().take_while(|&&it| it >= 0x80).count();
    let is_packed = frame[0] == PACKED;
    let drops_at =
        if is_packed { past_varint(past_varint(1)) + size_of::<u16>() } else { past_varint(0) };
    debug_assert_eq!(frame[drops_at], 0, "it has nothing of its own to drop");
    let drops =
        if is_packed { vec![1, 0, count] } else { [count].into_iter().chain(0..count).collect() };
    let mut out = frame[..drops_at].to_vec();
    drops.into_iter().for_each(|number| encode_varint(number.into(), &mut out));
    out.extend(&frame[drops_at + 1..]);
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_frame_names_each_position_and_a_packed_one_a_run() {
        assert_eq!(with_drops(&[0x81, 1, 0, 9], 3), [0x81, 1, 3, 0, 1, 2, 9]);
        assert_eq!(with_drops(&[0, 7, 0x81, 1, 5, 0, 0, 9], 3), [0, 7, 0x81, 1, 5, 0, 1, 0, 3, 9]);
    }
}
