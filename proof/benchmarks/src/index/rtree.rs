//! An R-tree of the squares from which objects may be seen, padded so that most moves cost nothing.

use std::ops::ControlFlow;

use meridian_index::Key;
use rstar::{
    AABB, Envelope, RStarInsertionStrategy, RTree, RTreeParams,
    primitives::{GeomWithData, Rectangle},
};

use super::{
    Trace,
    motions::{Finder, Motions},
    shells::{Point, Probe, Shells},
};

type Square = AABB<[f32; 2]>;
type Entry = GeomWithData<Rectangle<[f32; 2]>, Key>;

/// Wider nodes than rstar's usual six, since every search finds hundreds of entries.
struct Wide;

impl RTreeParams for Wide {
    const MIN_SIZE: usize = 8;
    const MAX_SIZE: usize = 24;
    const REINSERTION_COUNT: usize = 3;
    type DefaultInsertionStrategy = RStarInsertionStrategy;
}

pub struct Tree {
    padding_mm: f32,
    tree: RTree<Entry, Wide>,
    /// By key, its square in the tree.
    squares: Vec<Option<Square>>,
}

impl Tree {
    pub fn new(trace: &Trace, padding_m: u32) -> Self {
        let (padding_mm, squares) = (padding_m as f32 * 1000.0, vec![None; trace.key_count]);
        Self { padding_mm, tree: RTree::new_with_params(), squares }
    }
}

impl Finder for Tree {
    fn update(&mut self, motions: &Motions) {
        let mut entries = Vec::new();
        for &key in &motions.changed {
            let (shell, held) = (motions.shell(key), &mut self.squares[key as usize]);
            let padded =
                |times: f32| square(shell.centre, shell.outer_mm + times * self.padding_mm);
            if let Some(held) = *held {
                if held.contains_envelope(&padded(0.0)) && padded(3.0).contains_envelope(&held) {
                    continue;
                }
                self.tree.remove(&Entry::new(held.into(), key));
            }
            // What has never moved is likely to stay, and needs no padding.
            let padded = padded(if held.is_some() { 1.0 } else { 0.0 });
            entries.push(Entry::new((*held.insert(padded)).into(), key));
        }
        if self.tree.size() == 0 {
            self.tree = RTree::bulk_load_with_params(entries);
        } else {
            entries.into_iter().for_each(|entry| self.tree.insert(entry));
        }
    }

    fn find(&self, motions: &Motions, probe: &Probe, found: &mut Shells) {
        let area = square(probe.centre, probe.radius_mm);
        _ = self.tree.locate_in_envelope_intersecting_int(area, |entry| {
            let shell = motions.shell(entry.data);
            let (reached, touched) = probe.test(&shell);
            if reached && (touched || probe.finds_all) {
                found.push(entry.data, &shell);
            }
            ControlFlow::<()>::Continue(())
        });
    }
}

fn square([x, y, _]: Point, reach_mm: f32) -> Square {
    Square::from_corners([x - reach_mm, y - reach_mm], [x + reach_mm, y + reach_mm])
}
