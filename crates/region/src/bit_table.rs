//! Rows of numbers, in which each column takes just the bits that its range needs.
//!
//! A column is stored as its least value, once, and each row's excess over that. So a column that is the
//! same in all rows takes no bits. All rows are equally long, so reading one mispredicts no branch.

use serde::{Deserialize, Serialize, Serializer};

/// Or a few bytes could stand for any number of rows.
const LEAST_ROW_BITS: usize = 8;

/// A table as it is stored: masks of the columns that are not all 0 and of those that vary, the least values
/// of the former, the widths of the latter, and then the rows.
#[derive(Deserialize)]
pub(crate) struct Packed<'a>(&'a [u8]);

impl<'a> Packed<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }
}

impl Serialize for Packed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// The bytes of a [`Packed`] table, or none if there are no rows.
pub(crate) fn pack<const N: usize>(rows: impl Iterator<Item = [u64; N]> + Clone) -> Vec<u8> {
    const { assert!(N <= u32::BITS as usize) };
    let (mut least, mut most, mut count) = ([u64::MAX; N], [0; N], 0);
    for row in rows.clone() {
        for at in 0..N {
            (least[at], most[at]) = (least[at].min(row[at]), most[at].max(row[at]));
        }
        count += 1;
    }
    if count == 0 {
        return Vec::new();
    }
    let mut layout = Layout::of(least);
    let mut bytes = Vec::new();
    let present = || (0..N).filter(|&at| most[at] > 0);
    let varying = || (0..N).filter(|&at| most[at] > least[at]);
    let masks: [u32; 2] = [present().map(|at| 1 << at).sum(), varying().map(|at| 1 << at).sum()];
    crate::append(&masks, &mut bytes);
    present().for_each(|at| crate::append(&least[at], &mut bytes));
    for at in varying() {
        let width = (most[at] - least[at]).ilog2() as u8 + 1;
        layout.add_column(at, width);
        bytes.push(width);
    }
    let row_bits = layout.row_bits();
    let len = bytes.len() + (count * row_bits).div_ceil(8);
    bytes.reserve(len + size_of::<u64>() - bytes.len());
    let (mut word, mut filled) = (0_u128, 0);
    let mut put = |number: u64, width: usize| {
        word |= u128::from(number) << filled;
        filled += width;
        if filled >= 64 {
            bytes.extend_from_slice(&(word as u64).to_le_bytes());
            (word, filled) = (word >> 64, filled - 64);
        }
    };
    for row in rows {
        for column in layout.columns() {
            put(row[column.at()] - least[column.at()], column.width.into());
        }
        put(0, row_bits - layout.used_bits);
    }
    bytes.extend_from_slice(&(word as u64).to_le_bytes());
    bytes.truncate(len);
    bytes
}

/// Reads the rows of a [`Packed`] table in order.
pub(crate) struct Rows<'a, const N: usize> {
    layout: Layout<N>,
    bytes: &'a [u8],
    next_bit: usize,
}

impl<'a, const N: usize> Rows<'a, N> {
    /// `None` if it is garbled.
    pub fn open(Packed(bytes): Packed<'a>) -> Option<Self> {
        let ([present, varying], mut bytes) = postcard::take_from_bytes::<[u32; 2]>(bytes).ok()?;
        let columns = |mask: u32| (0..u32::BITS as usize).filter(move |at| mask >> at & 1 == 1);
        let mut layout = Layout::of([0; N]);
        for at in columns(present) {
            let least;
            (least, bytes) = postcard::take_from_bytes(bytes).ok()?;
            *layout.least.get_mut(at)? = least;
        }
        for at in columns(varying) {
            let width = *bytes.split_off_first().filter(|it| (1..=64).contains(*it) && at < N)?;
            layout.add_column(at, width);
        }
        Some(Self { layout, bytes, next_bit: 0 })
    }

    /// The same rows, in which all columns but the `wanted` ones have their least value. That is quicker to read.
    pub fn only(mut self, wanted: &[usize]) -> Self {
        let Layout { columns, count, .. } = &mut self.layout;
        for next in 0..std::mem::take(count) {
            if wanted.contains(&columns[next].at()) {
                (columns[*count], *count) = (columns[next], *count + 1);
            }
        }
        self
    }

    /// How many rows are left.
    pub fn len(&self) -> usize {
        (8 * self.bytes.len() - self.next_bit) / self.layout.row_bits()
    }

    /// There must be one left.
    #[inline(always)]
    pub fn take(&mut self) -> [u64; N] {
        let mut row = self.layout.least;
        for column in self.layout.columns() {
            let bits = bits_from(self.bytes, self.next_bit + usize::from(column.offset));
            row[column.at()] = row[column.at()].wrapping_add(bits & column.mask());
        }
        self.next_bit += self.layout.row_bits();
        row
    }

    /// Each column's least value.
    pub fn least(&self) -> &[u64; N] {
        &self.layout.least
    }

    /// Takes as many as there are `rows`, a column at a time. It writes only the columns that vary.
    pub fn take_into(&mut self, rows: &mut [[u64; N]]) {
        let (bytes, row_bits) = (self.bytes, self.layout.row_bits());
        for column in self.layout.columns() {
            let (at, mask, is_narrow) = (column.at(), column.mask(), column.width <= 56);
            let (least, mut bit) =
                (self.layout.least[at], self.next_bit + usize::from(column.offset));
            for row in &mut *rows {
                let bits = match bytes.get(bit / 8..bit / 8 + 8).and_then(<[u8]>::first_chunk) {
                    Some(word) if is_narrow => u64::from_le_bytes(*word) >> (bit % 8),
                    _ => bits_from(bytes, bit),
                };
                (row[at], bit) = (least.wrapping_add(bits & mask), bit + row_bits);
            }
        }
        self.next_bit += rows.len() * row_bits;
    }
}

/// The 64 bits from `first` on, with zeros beyond the end.
#[inline(always)]
fn bits_from(bytes: &[u8], first: usize) -> u64 {
    let rest = &bytes[first / 8..];
    let word = rest.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; size_of::<u128>()];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    });
    (u128::from_le_bytes(word) >> (first % 8)) as u64
}

struct Layout<const N: usize> {
    least: [u64; N],
    /// The first `count` are those that differ between rows.
    columns: [Column; N],
    count: usize,
    used_bits: usize,
}

/// It is small, since even a batch of one move has its layout built and moved several times.
#[derive(Clone, Copy, Default)]
struct Column {
    at: u8,
    width: u8,
    /// In bits, as is the width.
    offset: u16,
}

impl Column {
    #[inline(always)]
    fn at(self) -> usize {
        self.at.into()
    }

    #[inline(always)]
    fn mask(self) -> u64 {
        u64::MAX >> (64 - self.width)
    }
}

impl<const N: usize> Layout<N> {
    fn of(least: [u64; N]) -> Self {
        Self { least, columns: [Column::default(); N], count: 0, used_bits: 0 }
    }

    fn add_column(&mut self, at: usize, width: u8) {
        self.columns[self.count] = Column { at: at as u8, width, offset: self.used_bits as u16 };
        (self.count, self.used_bits) = (self.count + 1, self.used_bits + usize::from(width));
    }

    #[inline(always)]
    fn columns(&self) -> &[Column] {
        &self.columns[..self.count]
    }

    #[inline(always)]
    fn row_bits(&self) -> usize {
        self.used_bits.max(LEAST_ROW_BITS)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{array::uniform4, collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn columns_of_every_width_come_back(
            (least, shifts) in (uniform4(any::<u64>()), uniform4(prop_oneof![0..=64_u32, 60..=64_u32])),
            noise in vec(uniform4(any::<u64>()), 1..40),
        ) {
            let row = |noise: &[u64; 4]| std::array::from_fn::<_, 4, _>(|at| {
                least[at].unbounded_shr(shifts[3 - at]) ^ noise[at].unbounded_shr(shifts[at])
            });
            let bytes = pack(noise.iter().map(row));
            let mut rows = Rows::open(Packed::new(&bytes)).unwrap();
            prop_assert_eq!(rows.len(), noise.len());
            let mut together = vec![*rows.least(); noise.len()];
            Rows::open(Packed::new(&bytes)).unwrap().take_into(&mut together);
            for (noise, taken) in noise.iter().zip(together) {
                prop_assert_eq!([rows.take(), taken], [row(noise); 2]);
            }
        }
    }
}
