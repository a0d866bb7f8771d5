//! Numbers as decimal text, which is most of what a history holds.
//!
//! A library gives digits of any length, and copying those costs more than making them. These are
//! made in a register, and always stored as eight bytes.

const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);
/// A space, and the 20 digits of the largest number.
const ROOM_BYTES: usize = 21;

/// Appends each number after a space.
#[inline]
pub(crate) fn append<const N: usize>(numbers: [u64; N], text: &mut Vec<u8>) {
    let mut end = text.len();
    text.resize(end + N * ROOM_BYTES, b' ');
    let room = &mut text[..];
    for number in numbers {
        room[end] = b' ';
        end += 1 + write(number, &mut room[end + 1..]);
    }
    text.truncate(end);
}

/// Returns how many digits it wrote.
#[inline(always)]
fn write(number: u64, room: &mut [u8]) -> usize {
    if number >= EIGHT_DIGITS {
        return write_long(number, room);
    }
    let digits = eight_digits(number);
    let leading_zeros = (digits.trailing_zeros() / 8).min(7);
    room[..8].copy_from_slice(&((digits + ZEROS) >> (8 * leading_zeros)).to_le_bytes());
    8 - leading_zeros as usize
}

#[inline(never)]
fn write_long(number: u64, room: &mut [u8]) -> usize {
    let head = write(number / EIGHT_DIGITS, room);
    room[head..][..8].copy_from_slice(&(eight_digits(number % EIGHT_DIGITS) + ZEROS).to_le_bytes());
    head + 8
}

/// One digit in each byte, with the first in the lowest. Each step halves all the parts at once, and
/// divides by multiplying: 10,486 is 2^20 / 100, and 103 is 2^10 / 10, both rounded up.
#[inline]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007F_0000_007F;
    let twos = hundreds | ((fours - hundreds * 100) << 16);
    let tens = ((twos * 103) >> 10) & 0x000F_000F_000F_000F;
    tens | ((twos - tens * 10) << 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_written_as_usual() {
        let powers = (0..20).map(|power| 10u64.pow(power)).flat_map(|it| [it - 1, it, it + 1]);
        let halves = (0..10_000).flat_map(|it| [it, it * 10_001, it * 9_999]);
        for number in powers.chain(halves).chain([u64::MAX]) {
            let mut text = b"x".to_vec();
            append([number, number], &mut text);
            assert_eq!(String::from_utf8(text).unwrap(), format!("x {number} {number}"));
        }
    }
}
