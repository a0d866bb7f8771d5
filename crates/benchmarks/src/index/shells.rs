//! The rivals' floating-point filter. Whatever it can't settle goes to the exact rule.

use std::{array::from_fn, ops::Range};

use meridian_index::Key;
use meridian_world::Place;
use pulp::bytemuck::cast;

use super::simd::{LANES, Simd};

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

    /// Whether the probe finds `shell`.
    #[inline(always)]
    pub fn finds(&self, shell: &Shell) -> bool {
        let [near, distance, far] = self.squares(shell);
        (distance <= far) & (self.finds_all | (near <= distance))
    }

    /// The least distance between centres at which the two touch, the actual one, and the greatest.
    #[inline(always)]
    fn squares(&self, shell: &Shell) -> [f32; 3] {
        let [x, y, z] = from_fn(|axis| shell.centre[axis] - self.centre[axis]);
        let near = shell.inner_mm - self.radius_mm;
        let far = shell.outer_mm + self.radius_mm;
        [near * near.abs(), x * x + y * y + z * z, far * far]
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

    /// Appends to `found` those in `range` that `probe` finds.
    #[inline(always)]
    pub fn select(&self, simd: Simd, range: Range<usize>, probe: &Probe, found: &mut Self) {
        let unless_touched = if probe.finds_all { 0 } else { u16::MAX };
        found.reserve(range.len());
        for start in range.clone().step_by(LANES) {
            let (rows, reached, touched) = self.test(simd, start..range.end, probe);
            found.append(simd, &rows, reached & (touched | !unless_touched));
        }
    }

    /// Sorts all into those that `probe` is wholly inside, and those that it touches.
    #[inline(always)]
    pub fn split(&self, simd: Simd, probe: &Probe, around: &mut Self, touching: &mut Self) {
        around.reserve(self.len);
        touching.reserve(self.len);
        for start in (0..self.len).step_by(LANES) {
            let (rows, reached, touched) = self.test(simd, start..self.len, probe);
            around.append(simd, &rows, reached & !touched);
            touching.append(simd, &rows, reached & touched);
        }
    }

    /// The first row of `range`, with masks of the shells whose outer sphere `probe` reaches, and
    /// of those whose inner sphere it is not wholly inside.
    #[inline(always)]
    fn test(&self, simd: Simd, range: Range<usize>, probe: &Probe) -> (Rows, u16, u16) {
        let mut rows = [[0; LANES]; 6];
        for (row, column) in rows.iter_mut().zip(&self.columns) {
            row.copy_from_slice(&column[range.start..range.start + LANES]);
        }
        let [_, x, y, z, inner, outer]: [[f32; LANES]; 6] = cast(rows);
        let [mut near, mut distance, mut far] = [[0.0; LANES]; 3];
        for i in 0..LANES {
            let shell =
                Shell { centre: [x[i], y[i], z[i]], inner_mm: inner[i], outer_mm: outer[i] };
            [near[i], distance[i], far[i]] = probe.squares(&shell);
        }
        let in_range = ((1u32 << range.len().min(LANES)) - 1) as u16;
        (rows, simd.at_most(distance, far) & in_range, simd.at_most(near, distance))
    }

    #[inline(always)]
    fn append(&mut self, simd: Simd, rows: &Rows, mask: u16) {
        let room = self.len..self.len + LANES;
        self.columns[0][room.clone()].copy_from_slice(&simd.compress(mask, rows[0]));
        if !self.keys_only && mask != 0 {
            for (column, &row) in self.columns.iter_mut().zip(rows).skip(1) {
                column[room.clone()].copy_from_slice(&simd.compress(mask, row));
            }
        }
        self.len += mask.count_ones() as usize;
    }
}

type Rows = [[u32; LANES]; 6];
