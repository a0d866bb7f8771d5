//! The candidates that are in some run of lots.

use std::sync::Arc;

use crate::{
    Key, LOTS, Mask,
    cell::Cell,
    lanes::{Lanes, with_lanes},
};

/// A choice of lots, kept for the next eye that makes the same one.
#[derive(Debug, Default)]
pub(crate) struct Lots {
    /// The list that it was made for. No cell can change a list while this has it too.
    keys: Arc<Vec<Key>>,
    first: u8,
    count: u8,
    slots: Mask,
}

impl Lots {
    pub fn is_for(&self, cell: &Cell, first: u8, count: u8) -> bool {
        Arc::ptr_eq(&self.keys, &cell.keys) && (self.first, self.count) == (first, count)
    }

    /// The slots of `count` lots from `first` on, going round.
    pub fn choose(&mut self, cell: &Cell, first: u8, count: u8) -> &Mask {
        if !self.is_for(cell, first, count) {
            (self.keys, self.first, self.count) = (Arc::clone(&cell.keys), first, count);
            self.slots.words.resize(cell.tags.len(), 0);
            with_lanes!(lanes => for (word, &(mut tags)) in self.slots.words.iter_mut().zip(&cell.tags) {
                for tag in &mut tags {
                    *tag = (tag.wrapping_sub(first) % LOTS).wrapping_sub(count);
                }
                *word = lanes.top_bits(tags);
            });
        }
        &self.slots
    }
}
