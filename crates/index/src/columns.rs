//! Candidates' places and sights, laid out for SIMD.

use bytemuck::{Pod, Zeroable, cast_slice_mut};
use meridian_world::Place;

use crate::{
    Slot,
    lanes::{Floats, Lanes, prefetch},
    mask::WORD,
};

/// A place relative to its cell's corner. It is exact for the cell's viewers.
pub(crate) type Offset = [f32; 3];

#[inline(always)]
pub(crate) fn offset(place: Place, origin: Place) -> Offset {
    let along = |to: u32, from: u32| to.wrapping_sub(from).cast_signed() as f32;
    [along(place.x, origin.x), along(place.y, origin.y), along(place.z, origin.z)]
}

/// A bound, with room to spare, on the relative error of a squared distance and a sight together.
///
/// An offset is rounded only beyond 2^24 mm, four cells away at least, so a distance along one
/// axis is out by under 4 × 2^-24. Squaring doubles that, and the ten other roundings add 2^-24
/// each at worst: under 1.1 × 10^-6 in all.
pub(crate) const DOUBT: f32 = 2e-6;

/// Nothing is near enough for this sight.
pub(crate) const NO_SIGHT: f32 = -1.0;

/// One column's numbers for one word of a mask.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Strip(pub [f32; WORD]);

/// Columns of x, y, z and sight. They may be longer than what is in use.
#[derive(Debug, Default)]
pub(crate) struct Columns {
    columns: [Vec<Strip>; 4],
    words: usize,
}

/// One register's worth of candidates.
#[derive(Clone, Copy)]
pub(crate) struct Row<L: Lanes> {
    pub place: [Floats<L>; 3],
    pub sight: Floats<L>,
}

/// The candidates behind one word of a mask.
#[derive(Clone, Copy)]
pub(crate) struct Block<'a>([&'a Strip; 4]);

impl Block<'_> {
    #[inline(always)]
    pub fn row<L: Lanes>(self, lanes: L, at: usize) -> Row<L> {
        let [x, y, z, sight] = self.0;
        let place = [lanes.load(&x.0, at), lanes.load(&y.0, at), lanes.load(&z.0, at)];
        Row { place, sight: lanes.load(&sight.0, at) }
    }

    /// One candidate's place and sight.
    #[inline(always)]
    pub fn candidate(self, bit: usize) -> (Offset, f32) {
        let ([x, y, z, sight], bit) = (self.0, bit % WORD);
        ([x.0[bit], y.0[bit], z.0[bit]], sight.0[bit])
    }
}

/// The same, to be written to.
pub(crate) struct BlockMut<'a>([&'a mut Strip; 4]);

impl BlockMut<'_> {
    #[inline(always)]
    pub fn set(&mut self, bit: usize, [x, y, z]: Offset, sight: f32) {
        for (strip, number) in self.0.iter_mut().zip([x, y, z, sight]) {
            strip.0[bit % WORD] = number;
        }
    }
}

impl<L: Lanes> Row<L> {
    #[inline(always)]
    pub fn distances_squared(self, lanes: L, [x, y, z]: Offset) -> Floats<L> {
        let [xs, ys, zs] = self.place;
        length_squared([xs - lanes.splat(x), ys - lanes.splat(y), zs - lanes.splat(z)])
    }
}

#[inline(always)]
pub(crate) fn length_squared<L: Lanes>([x, y, z]: [Floats<L>; 3]) -> Floats<L> {
    x.mul_add(x, y.mul_add(y, z * z))
}

impl Columns {
    /// How many words of a mask they fill.
    pub fn words(&self) -> usize {
        self.words
    }

    #[inline(always)]
    pub fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        let [x, y, z, sight] = &self.columns;
        let strips = x[..self.words].iter().zip(y).zip(z).zip(sight);
        strips.map(|(((x, y), z), sight)| Block([x, y, z, sight]))
    }

    /// Makes room for `slots`, and gives the columns to write to. Until [`Columns::end_at`],
    /// what is new holds anything.
    #[inline(always)]
    pub fn open(&mut self, slots: usize) -> [&mut [f32]; 4] {
        let words = slots.div_ceil(WORD);
        self.columns.each_mut().map(|column| {
            if column.len() < words {
                column.reserve_exact(words + words / 16 - column.len());
                column.resize(column.capacity(), Strip([NO_SIGHT; WORD]));
            }
            cast_slice_mut(&mut column[..words])
        })
    }

    #[inline(always)]
    pub fn prefetch(&self, word: usize) {
        self.columns.iter().for_each(|column| prefetch(&column[word]));
    }

    /// Says that the first `slots` are in use, and hides the rest of their last word.
    pub fn end_at(&mut self, slots: usize) {
        self.words = slots.div_ceil(WORD);
        let [.., sights] = self.open(slots);
        sights[slots..].fill(NO_SIGHT);
    }

    #[inline(always)]
    pub fn set(&mut self, slot: Slot, place: Offset, sight: f32) {
        self.block_mut(slot / WORD).set(slot % WORD, place, sight);
    }

    #[inline(always)]
    pub fn block_mut(&mut self, word: usize) -> BlockMut<'_> {
        let [x, y, z, sight] = &mut self.columns;
        BlockMut([&mut x[word], &mut y[word], &mut z[word], &mut sight[word]])
    }
}
