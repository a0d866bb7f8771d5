//! "Bits" in `docs/reference/frames.md`.

use anyhow::{Context, Result, ensure};

pub(super) struct Bits<'a> {
    bytes: &'a [u8],
    read: usize,
}

impl<'a> Bits<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, read: 0 }
    }

    pub fn left(&self) -> usize {
        self.bytes.len() * 8 - self.read
    }

    /// Reads zeros to the end of the byte, and returns the bytes that follow.
    pub fn finish(mut self) -> Result<&'a [u8]> {
        ensure!(self.bits(self.left() as i64 % 8)? == 0, "a byte is not filled up with zeros");
        Ok(&self.bytes[self.read / 8..])
    }

    pub fn flag(&mut self) -> Result<bool> {
        let byte = self.bytes.get(self.read / 8).context("its bits end early")?;
        self.read += 1;
        Ok(byte >> ((self.read - 1) % 8) & 1 == 1)
    }

    pub fn bits(&mut self, count: i64) -> Result<i64> {
        let mut value = 0;
        for place in 0..count {
            if self.flag()? {
                ensure!(place < 53, "a code has over 53 bits");
                value |= 1 << place;
            }
        }
        Ok(value)
    }

    pub fn unary(&mut self, most: i64) -> Result<i64> {
        let mut zeros = 0;
        while zeros < most && !self.flag()? {
            zeros += 1;
        }
        Ok(zeros)
    }

    pub fn number(&mut self, k: i64) -> Result<i64> {
        let zeros = self.unary(36)?;
        let taken = zeros.min(3);
        let count = k + zeros - taken;
        let value = self.bits(count)? + (1 << count) + ((taken - 1) << k);
        ensure!(value < 1 << 32, "a number has over 32 bits");
        Ok(value)
    }

    pub fn signed(&mut self, k: i64) -> Result<i64> {
        self.number(k).map(unzigzag)
    }

    pub fn long(&mut self, least: i64) -> Result<i64> {
        let nibbles = self.unary((64 - least) / 4)?;
        self.bits(least + 4 * nibbles)
    }

    pub fn angles(&mut self, has_yaw: bool, has_tilt: bool, fields: &mut [i64; 6]) -> Result<()> {
        for (angle, is_there) in fields[3..].iter_mut().zip([has_yaw, has_tilt, has_tilt]) {
            if is_there {
                *angle = self.bits(16)?;
            }
        }
        Ok(())
    }
}

pub(super) fn unzigzag(code: i64) -> i64 {
    if code % 2 == 0 { code / 2 } else { -(code + 1) / 2 }
}

pub(super) fn width(value: i64) -> i64 {
    (i64::BITS - value.leading_zeros()).into()
}

pub(super) fn wrap(value: i64, bits: i64) -> i64 {
    value << (64 - bits) >> (64 - bits)
}

pub(super) fn nearest(held: i64, low: i64, bits: i64) -> i64 {
    held + wrap(low - held, bits)
}

/// The first version from the one held on that has these low bits.
pub(super) fn next_version(held: i64, low: i64, bits: i64) -> i64 {
    held + (low - held).rem_euclid(1 << bits)
}
