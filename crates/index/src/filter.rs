//! Narrows what the world's rule lets an eye see, by its own threshold and its layers.
//!
//! Edges, cells and parties know only the world's threshold, so that all eyes share them. An eye
//! that sees less makes one more pass over what they found.

use meridian_world::{Layer, Layers, Place, Threshold};

use crate::{
    Key, Mask,
    bodies::Bodies,
    cell::Cell,
    columns::{DOUBT, offset},
    lanes::{Lanes, with_lanes},
    mask::{WORD, slots},
};

/// A sight this long may have been cut off at the largest number that it can be.
const LONGEST_TRUE_SIGHT: f32 = 1e19;

/// What one eye may see.
#[derive(Clone, Debug, Default)]
pub(crate) struct Filter {
    pub threshold: Option<Threshold>,
    pub layers: Layers,
    /// It is seen on any layer.
    pub own: Option<Key>,
}

impl Filter {
    /// Takes out of `seen` what is hidden `from` there. Returns whether there was any.
    #[inline]
    pub fn apply(&self, (cell, bodies): (&Cell, &Bodies), from: Place, seen: &mut Mask) -> bool {
        let coarser = self.threshold.filter(|&own| own > bodies.threshold());
        let is_too_small = coarser.is_some_and(
            |own| with_lanes!(lanes => hide_small(lanes, (cell, bodies), (own, from), seen)),
        );
        self.hide_layers(cell, seen) || is_too_small
    }

    fn hide_layers(&self, cell: &Cell, seen: &mut Mask) -> bool {
        let mut all_hidden = 0;
        for (at, (word, private)) in seen.words.iter_mut().zip(cell.layers.private()).enumerate() {
            let is_hidden = |&slot: &usize| {
                !self.layers.contains(cell.layers.of(slot)) && Some(cell.keys[slot]) != self.own
            };
            let hidden = match self.layers.is_empty() && self.own.is_none() {
                true => *word & private,
                false => (slots(at, *word & private).filter(is_hidden))
                    .fold(0, |hidden, slot| hidden | 1 << (slot % WORD)),
            };
            *word &= !hidden;
            all_hidden |= hidden;
        }
        all_hidden != 0
    }
}

#[inline(always)]
fn hide_small<L: Lanes>(
    lanes: L,
    (cell, bodies): (&Cell, &Bodies),
    (threshold, from): (Threshold, Place),
    seen: &mut Mask,
) -> bool {
    // Sights are squared distances, so they shrink by the square of the thresholds' ratio. Each was
    // rounded down to a whole number, so the true one is less than one more.
    let shrink = (bodies.threshold().to_f64() / threshold.to_f64()).powi(2) as f32;
    let [low, high] = [1.0 - DOUBT, 1.0 + DOUBT].map(|doubt| lanes.splat(shrink * doubt));
    let (eye, mut all_hidden) = (offset(from, cell.origin), 0);
    for (at, (block, word)) in cell.columns.blocks().zip(&mut seen.words).enumerate() {
        if *word == 0 {
            continue;
        }
        let (mut surely, mut perhaps) = (0, 0);
        for lane in (0..WORD).step_by(L::F32_LANES) {
            let row = block.row(lanes, lane);
            let distances = row.distances_squared(lanes, eye);
            surely |= distances.at_most(row.sight * low) << lane;
            perhaps |= distances.at_most(row.sight.mul_add(high, high)) << lane;
            perhaps |= lanes.splat(LONGEST_TRUE_SIGHT).at_most(row.sight) << lane;
        }
        for slot in slots(at, *word & perhaps & !surely) {
            surely |=
                u64::from(bodies.is_visible_by(threshold, cell.keys[slot], from)) << (slot % WORD);
        }
        all_hidden |= *word & !surely;
        *word &= surely;
    }
    all_hidden != 0
}

/// The layers of one cell's candidates. It is empty while all are public.
#[derive(Debug, Default)]
pub(crate) struct SlotLayers {
    private: Mask,
    /// By slot, as far as the last private one.
    layers: Vec<Layer>,
}

impl SlotLayers {
    #[inline]
    pub fn set(&mut self, slot: usize, layer: Layer) {
        if layer == Layer::PUBLIC {
            return self.private.remove(slot);
        }
        self.private.insert(slot);
        self.layers.resize(self.layers.len().max(slot + 1), Layer::PUBLIC);
        self.layers[slot] = layer;
    }

    fn private(&self) -> &[u64] {
        &self.private.words
    }

    /// The layer of a slot that is private.
    fn of(&self, slot: usize) -> Layer {
        self.layers[slot]
    }
}
