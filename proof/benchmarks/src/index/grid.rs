//! A point grid for each size class, rebuilt by a counting sort (Sowell et al., VLDB 2013).
//!
//! Objects that have lately moved are sorted again at every tick, and the others only now and then.

use std::ops::Range;

use meridian_index::Key;
use smallvec::SmallVec;

use super::{
    Trace,
    motions::{Finder, Motions},
    shells::{Probe, Shell, Shells},
};

/// How often objects that have stopped moving are laid to rest.
const REST_TICKS: u32 = 20;
/// A row's cells lie side by side in memory, so narrow ones cost a search nothing.
const COLUMNS_PER_REACH: f32 = 4.0;
/// A class with few objects gets coarser cells, or its table would cost more than its objects.
const CELLS_PER_OBJECT: f32 = 2.0;
const MOVING: u32 = u32::MAX;

pub struct Grid {
    shape: Shape,
    tick: u32,
    resting: Layer,
    moving: Layer,
    moving_keys: Vec<Key>,
    /// By key: its position among the resting, or `MOVING`; and the tick of its last change.
    rests: Vec<(u32, u32)>,
}

#[derive(Clone, Copy)]
struct Shape {
    land_mm: [f32; 2],
    /// An object's class is the bits of its outer radius, shifted by this: its exponent, or half.
    class_shift: u32,
    rows_per_reach: f32,
}

/// Objects sorted by class, row and column.
#[derive(Default)]
struct Layer {
    classes: Vec<Class>,
    /// By cell, where its objects start.
    starts: Vec<u32>,
    shells: Shells,
}

/// The grid for objects whose outer radius is at most `reach_mm`.
#[derive(Clone, Copy, Default)]
struct Class {
    count: u32,
    reach_mm: f32,
    cells_per_mm: [f32; 2],
    last: [u32; 2],
    first_cell: u32,
}

impl Grid {
    pub fn new(trace: &Trace, class_ratio: u32, rows_per_reach: u32) -> Self {
        let shape = Shape {
            land_mm: trace.world.land.area().max.map(|mm| mm as f32),
            class_shift: f32::MANTISSA_DIGITS - 2 + class_ratio.ilog2(),
            rows_per_reach: rows_per_reach as f32,
        };
        let rests = vec![(MOVING, 0); trace.key_count];
        Self {
            shape,
            tick: 0,
            resting: Layer::default(),
            moving: Layer::default(),
            moving_keys: Vec::new(),
            rests,
        }
    }

    fn lay_to_rest(&mut self, motions: &Motions) {
        let has_moved = |&key: &Key| self.tick - self.rests[key as usize].1 < REST_TICKS / 2;
        let resting_keys: Vec<Key>;
        (self.moving_keys, resting_keys) = (0..self.rests.len() as Key).partition(has_moved);
        self.resting.rebuild(self.shape, motions, &resting_keys);
        self.moving_keys.iter().for_each(|&key| self.rests[key as usize].0 = MOVING);
        for (&key, at) in self.resting.shells.keys().iter().zip(0..) {
            self.rests[key as usize].0 = at;
        }
    }
}

impl Finder for Grid {
    fn update(&mut self, motions: &Motions) {
        for &key in &motions.changed {
            let (at, _) = std::mem::replace(&mut self.rests[key as usize], (MOVING, self.tick));
            if at != MOVING {
                self.resting.shells.hide(at as usize);
                self.moving_keys.push(key);
            }
        }
        if self.tick.is_multiple_of(REST_TICKS) {
            self.lay_to_rest(motions);
        }
        self.moving.rebuild(self.shape, motions, &self.moving_keys);
        self.tick += 1;
    }

    fn find(&self, _: &Motions, probe: &Probe, found: &mut Shells) {
        self.moving.find(probe, found);
        if probe.finds_all || probe.radius_mm > 0.0 {
            self.resting.find(probe, found);
        }
    }
}

impl Layer {
    fn rebuild(&mut self, shape: Shape, motions: &Motions, keys: &[Key]) {
        // Objects that are seen from under 16 m share a class: there are few near any viewer.
        let class_of = |shell: &Shell| shell.outer_mm.max(16e3).to_bits() >> shape.class_shift;
        let shells: Vec<Shell> = keys.iter().map(|&key| motions.shell(key)).collect();
        let mut classes = [Class::default(); 256];
        for shell in &shells {
            let class = &mut classes[class_of(shell) as usize];
            (class.count, class.reach_mm) = (class.count + 1, class.reach_mm.max(shell.outer_mm));
        }
        let mut cell_count = 0;
        self.classes.clear();
        for class in classes.iter_mut().filter(|class| class.count > 0) {
            cell_count += class.lay_out(shape, cell_count);
            self.classes.push(*class);
        }

        let cell_of = |shell: &Shell| {
            let class = &classes[class_of(shell) as usize];
            class.cell(class.along(0, shell.centre[0]), class.along(1, shell.centre[1]))
        };
        let cells: Vec<usize> = shells.iter().map(cell_of).collect();
        self.starts.clear();
        self.starts.resize(cell_count as usize + 1, 0);
        cells.iter().for_each(|&cell| self.starts[cell] += 1);
        let mut end = 0;
        for start in &mut self.starts {
            end += *start;
            *start = end;
        }
        self.shells.resize(keys.len());
        for ((&key, shell), cell) in keys.iter().zip(&shells).zip(cells) {
            self.starts[cell] -= 1;
            self.shells.set(self.starts[cell] as usize, key, shell);
        }
    }

    fn find(&self, probe: &Probe, found: &mut Shells) {
        let [x, y, _] = probe.centre;
        let mut ranges = SmallVec::<[_; 64]>::new();
        for class in &self.classes {
            let reach_mm = class.reach_mm + probe.radius_mm;
            let (left, right) = (class.along(0, x - reach_mm), class.along(0, x + reach_mm));
            for row in class.along(1, y - reach_mm)..class.along(1, y + reach_mm) + 1 {
                let cells = class.cell(left, row)..class.cell(right, row) + 1;
                ranges.push(self.objects_in(cells));
            }
        }
        self.shells.select(&ranges, probe, found);
    }

    #[inline]
    fn objects_in(&self, cells: Range<usize>) -> Range<usize> {
        self.starts[cells.start] as usize..self.starts[cells.end] as usize
    }
}

impl Class {
    /// Chooses this class's cells, and says how many there are.
    fn lay_out(&mut self, shape: Shape, first_cell: u32) -> u32 {
        let wanted = [COLUMNS_PER_REACH, shape.rows_per_reach].map(|cells| cells / self.reach_mm);
        let cell_count = wanted[0] * shape.land_mm[0] * wanted[1] * shape.land_mm[1];
        let thinning = (self.count as f32 * CELLS_PER_OBJECT / cell_count).min(1.0).sqrt();
        self.cells_per_mm = wanted.map(|cells| cells * thinning);
        self.last = [0, 1].map(|axis| (shape.land_mm[axis] * self.cells_per_mm[axis]) as u32);
        self.first_cell = first_cell;
        (self.last[0] + 1) * (self.last[1] + 1)
    }

    /// The column or row that holds a coordinate, or is nearest to it.
    #[inline]
    fn along(&self, axis: usize, mm: f32) -> u32 {
        ((mm * self.cells_per_mm[axis]) as u32).min(self.last[axis])
    }

    #[inline]
    fn cell(&self, column: u32, row: u32) -> usize {
        (self.first_cell + row * (self.last[0] + 1) + column) as usize
    }
}
