//! The rivals' floating-point filter. Whatever it can't settle goes to the exact rule.

use std::{array::from_fn, ops::Range};

use meridian_index::Key;
use meridian_world::Place;

use super::simd::{LANES, Row, Simd, with_simd};

/// A point, in millimetres.
pub type Point = [f32; 3];

/// Two spheres that an object's boundary lay between, both before a tick and after it.
#[derive(Clone, Copy, Default)]
pub struct Shell {
    pub centre: Point,
    pub inner_mm: f32,
    pub outer_mm: f32,
}

/// A ball that some viewers stood in, both before a tick and after it.
#[derive(Clone, Copy)]
pub struct Probe {
    pub centre: Point,
    pub radius_mm: f32,
    /// Whether it also finds the shells that it is wholly inside, and not only those it touches.
    pub finds_all: bool,
}

impl Probe {
    #[inline(always)]
    pub fn around(places: impl IntoIterator<Item = Place>, finds_all: bool) -> Self {
        let (mut low, mut high) = ([u32::MAX; 3], [0; 3]);
        for Place { x, y, z } in places {
            low = [low[0].min(x), low[1].min(y), low[2].min(z)];
            high = [high[0].max(x), high[1].max(y), high[2].max(z)];
        }
        let half: Point = from_fn(|axis| (high[axis] - low[axis]) as f32 / 2.0);
        let radius_mm = (half[0] * half[0] + half[1] * half[1] + half[2] * half[2]).sqrt();
        Self { centre: from_fn(|axis| low[axis] as f32 + half[axis]), radius_mm, finds_all }
    }

    /// Whether it reaches the outer sphere, and whether it is not wholly inside the inner one.
    #[inline(always)]
    pub fn test(&self, shell: &Shell) -> (bool, bool) {
        let [x, y, z] = from_fn(|axis| shell.centre[axis] - self.centre[axis]);
        let distance = x * x + y * y + z * z;
        let (near, far) = (shell.inner_mm - self.radius_mm, shell.outer_mm + self.radius_mm);
        (distance <= far * far, near * near.abs() <= distance)
    }
}

/// Shells and their keys, in columns.
#[derive(Default)]
pub struct Shells {
    /// Keys, and then the bits of x, y, z, inner and outer. All run on for a row past `len`.
    columns: [Vec<u32>; 6],
    len: usize,
    /// Whether those that are selected into here need only their keys.
    keys_only: bool,
}

impl Shells {
    pub fn keys(&self) -> &[Key] {
        &self.columns[0][..self.len]
    }

    pub fn clear(&mut self, keys_only: bool) {
        (self.len, self.keys_only) = (0, keys_only);
    }

    pub fn resize(&mut self, len: usize) {
        self.len = 0;
        self.reserve(len);
        self.len = len;
    }

    #[inline(always)]
    fn reserve(&mut self, more: usize) {
        if self.columns[0].len() < self.len + more + LANES {
            let len = (self.len + more) * 9 / 8 + LANES;
            self.columns.iter_mut().for_each(|column| column.resize(len, 0));
        }
    }

    #[inline(always)]
    pub fn set(&mut self, at: usize, key: Key, shell: &Shell) {
        let Shell { centre: [x, y, z], inner_mm, outer_mm } = *shell;
        self.columns[0][at] = key;
        for (column, value) in self.columns[1..].iter_mut().zip([x, y, z, inner_mm, outer_mm]) {
            column[at] = value.to_bits();
        }
    }

    #[inline(always)]
    pub fn push(&mut self, key: Key, shell: &Shell) {
        self.reserve(1);
        self.set(self.len, key, shell);
        self.len += 1;
    }

    /// Puts a shell where no probe finds it.
    pub fn hide(&mut self, at: usize) {
        self.columns[1][at] = f32::INFINITY.to_bits();
    }

    /// Appends to `found` those in `ranges` that `probe` finds.
    pub fn select(&self, ranges: &[Range<usize>], probe: &Probe, found: &mut Self) {
        found.reserve(ranges.iter().map(Range::len).sum());
        let (probe, untouched) = (*probe, if probe.finds_all { u16::MAX } else { 0 });
        if found.keys_only {
            with_simd!(simd => self.copy::<1>(simd, ranges, probe, untouched, found));
        } else {
            with_simd!(simd => self.copy::<6>(simd, ranges, probe, untouched, found));
        }
    }

    /// Sorts the keys into those whose shell `probe` is wholly inside, and those that it touches.
    pub fn split(&self, probe: Probe, around: &mut Self, touching: &mut Self) {
        around.resize(self.len);
        touching.resize(self.len);
        (around.len, touching.len) = with_simd!(simd => {
            let (mut around, mut touching) = (Tail::<1>::of(around, 0), Tail::<1>::of(touching, 0));
            for (rows, in_range) in self.rows(0..self.len) {
                let [_, shells @ ..] = rows;
                let (reached, touched) = simd.test(&probe, shells);
                around.append(simd, rows, in_range & reached & !touched);
                touching.append(simd, rows, in_range & reached & touched);
            }
            (around.len, touching.len)
        });
    }

    #[inline(always)]
    fn copy<const COLUMNS: usize>(
        &self,
        simd: impl Simd,
        ranges: &[Range<usize>],
        probe: Probe,
        untouched: u16,
        found: &mut Self,
    ) {
        let mut tail = Tail::<COLUMNS>::of(found, found.len);
        for range in ranges {
            for (rows, in_range) in self.rows(range.clone()) {
                let [_, shells @ ..] = rows;
                let (reached, touched) = simd.test(&probe, shells);
                tail.append(simd, rows, in_range & reached & (touched | untouched));
            }
        }
        found.len = tail.len;
    }

    /// A row of each column at a time, with a mask of the lanes that are in `range`.
    #[inline(always)]
    fn rows(&self, range: Range<usize>) -> impl Iterator<Item = ([&Row; 6], u16)> {
        let (len, count) = (range.len(), range.len().div_ceil(LANES));
        let column = |at: usize| &self.columns[at][range.start..].as_chunks().0[..count];
        let [a, b, c, d, e, f] = [column(0), column(1), column(2), column(3), column(4), column(5)];
        (0..count).map(
            #[inline(always)]
            move |i| {
                let in_range = (1u32 << (len - i * LANES).min(LANES)) - 1;
                ([&a[i], &b[i], &c[i], &d[i], &e[i], &f[i]], in_range as u16)
            },
        )
    }
}

/// The first few columns of some [`Shells`], borrowed so that a loop can keep them in registers.
struct Tail<'a, const COLUMNS: usize> {
    columns: [&'a mut [u32]; COLUMNS],
    len: usize,
}

impl<'a, const COLUMNS: usize> Tail<'a, COLUMNS> {
    #[inline(always)]
    fn of(shells: &'a mut Shells, len: usize) -> Self {
        let room = shells.columns[0].len();
        let columns = shells.columns.first_chunk_mut().expect("there are enough columns");
        Self { columns: columns.each_mut().map(|column| &mut column[..room]), len }
    }

    #[inline(always)]
    fn append(&mut self, simd: impl Simd, rows: [&Row; 6], mask: u16) {
        for (column, row) in self.columns.iter_mut().zip(rows) {
            column[self.len..][..LANES].copy_from_slice(&simd.compress(mask, row));
        }
        self.len += mask.count_ones() as usize;
    }
}
