//! Guesses at where a scene keeps its moving objects.
//!
//! A search of a hash map waits for memory twice, and in a crowd that was a quarter of the library's
//! time. A guess is one read with no branch, so the waits for a batch of moves overlap.

use meridian_index::prefetch;
use meridian_world::ObjectId;

/// An index for each id. Ids share places, and nothing is ever removed, so a guess must be checked.
pub struct Hints(Vec<u32>);

impl Hints {
    pub fn new() -> Self {
        Self(vec![0; 2])
    }

    /// Makes room for so many objects, and forgets all if that takes more.
    pub fn fit(&mut self, count: usize) {
        if self.0.len() < 4 * count {
            self.0 = vec![0; (4 * count).next_power_of_two()];
        }
    }

    #[inline]
    fn place(&self, id: ObjectId) -> usize {
        (id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - self.0.len().ilog2())) as usize
    }

    #[inline]
    pub fn prefetch(&self, id: ObjectId) {
        prefetch(&self.0[self.place(id)]);
    }

    #[inline]
    pub fn get(&self, id: ObjectId) -> usize {
        self.0[self.place(id)] as usize
    }

    #[inline]
    pub fn set(&mut self, id: ObjectId, index: usize) {
        let place = self.place(id);
        self.0[place] = index as u32;
    }
}
