//! The codes of a packed frame, under "Bits" in `docs/reference/frames.md`.

use anyhow::{Result, ensure};

pub struct Bits<'a> {
    bytes: &'a [u8],
    read: usize,
}

impl<'a> Bits<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, read: 0 }
    }

    pub fn count_left(&self) -> usize {
        8 * self.bytes.len() - self.read
    }

    /// Reads the zeros up to the end of the byte, and gives the bytes after it.
    pub fn finish(mut self) -> Result<&'a [u8]> {
        ensure!(self.bits(self.count_left() as i64 % 8)? == 0, "the padding is not zeros");
        Ok(&self.bytes[self.read / 8..])
    }

    pub fn bits(&mut self, count: i64) -> Result<i64> {
        ensure!(count as usize <= self.count_left(), "its bits end early");
        let (first, skipped) = (self.read / 8, self.read % 8);
        self.read += count as usize;
        let bytes = self.bytes[first..self.read.div_ceil(8)].iter().rev();
        let all = bytes.fold(0, |high, &byte| high << 8 | u128::from(byte));
        let value = all >> skipped & ((1 << count) - 1);
        ensure!(value < 1 << 53, "a number of over 53 bits");
        Ok(value as i64)
    }

    pub fn flag(&mut self) -> Result<bool> {
        Ok(self.bits(1)? == 1)
    }

    pub fn unary(&mut self, most: i64) -> Result<i64> {
        let mut zeros = 0;
        while zeros < most && !self.flag()? {
            zeros += 1;
        }
        Ok(zeros)
    }

    pub fn rice(&mut self, k: i64, steps: i64) -> Result<i64> {
        let zeros = self.unary(36)?;
        let taken = zeros.min(steps);
        let count = k + zeros - taken;
        let value = self.bits(count)? + (1 << count) + ((taken - 1) << k);
        ensure!(value < 1 << 32, "a rice of {value}");
        Ok(value)
    }

    pub fn number(&mut self, k: i64) -> Result<i64> {
        self.rice(k, 3)
    }

    pub fn signed(&mut self, k: i64) -> Result<i64> {
        self.number(k).map(unzigzag)
    }

    pub fn long(&mut self, least: i64) -> Result<u64> {
        let count = least + 4 * self.unary((64 - least) / 4)?;
        Ok(self.bits(count)? as u64)
    }
}

pub fn unzigzag(number: i64) -> i64 {
    if number % 2 == 0 { number / 2 } else { -(number + 1) / 2 }
}

pub fn width(number: i64) -> i64 {
    (64 - number.leading_zeros()).into()
}
