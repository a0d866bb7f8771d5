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
pub struct Packed<'a>(&'a [u8]);

impl Serialize for Packed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Reads the rows of a [`Packed`] table in order.
pub struct Rows<'a, const N: usize> {
    layout: Layout<N>,
    bytes: &'a [u8],
    next_bit: usize,
}

impl<'a, const N: usize> Rows<'a, N> {
    /// `None` if it is garbled.
    pub(crate) fn open(Packed(bytes): Packed<'a>) -> Option<Self> {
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

    /// How many rows are left.
    pub(crate) fn len(&self) -> usize {
        (8 * self.bytes.len() - self.next_bit) / self.layout.row_bits()
    }

    /// There must be one left.
    pub(crate) fn take(&mut self) -> [u64; N] {
        let mut row = self.layout.least;
        for &Column { at, offset, mask, .. } in self.layout.columns() {
            row[at] = row[at].wrapping_add(bits_from(self.bytes, self.next_bit + offset) & mask);
        }
        self.next_bit += self.layout.row_bits();
        row
    }
}

/// The 64 bits from `first` on, with zeros beyond the end.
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

#[derive(Clone, Copy, Default)]
struct Column {
    at: usize,
    /// In bits.
    offset: usize,
    mask: u64,
}

impl<const N: usize> Layout<N> {
    fn of(least: [u64; N]) -> Self {
        Self { least, columns: [Column::default(); N], count: 0, used_bits: 0 }
    }

    fn add_column(&mut self, at: usize, width: u8) {
        let (width, mask) = (usize::from(width), u64::MAX >> (64 - width));
        self.columns[self.count] = Column { at, offset: self.used_bits, mask };
        (self.count, self.used_bits) = (self.count + 1, self.used_bits + width);
    }

    fn columns(&self) -> &[Column] {
        &self.columns[..self.count]
    }

    fn row_bits(&self) -> usize {
        self.used_bits.max(LEAST_ROW_BITS)
    }
}
