//! Guesses at where a scene keeps its moving objects.
//!
//! A search of a hash map waits for memory twice, and in a crowd that was a quarter of the library's
//! time. A guess is one read, which can be sent for while earlier moves are applied.

use meridian_world::{ObjectId, prefetch};

const WAYS: usize = 4;
/// A hint is an index, and above it some bits of its id's hash.
const INDEX: u32 = (1 << 22) - 1;

/// An index for each id. Ids share buckets, and nothing is ever removed, so a guess must be checked.
pub struct Hints(Vec<[u32; WAYS]>);

impl Hints {
    pub fn new() -> Self {
        Self(vec![[0; WAYS]; 2])
    }

    /// Makes room for so many objects, and forgets all if that takes more.
    pub fn fit(&mut self, count: usize) {
        if self.0.len() < count / 2 {
            self.0 = vec![[0; WAYS]; (count / 2).next_power_of_two()];
        }
    }

    /// The id's bucket, and the high bits of its hint.
    #[inline]
    fn place(&self, id: ObjectId) -> (usize, u32) {
        let hash = id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        ((hash >> (u64::BITS - self.0.len().ilog2())) as usize, (hash >> 8) as u32 & !INDEX)
    }

    #[inline]
    pub fn prefetch(&self, id: ObjectId) {
        prefetch(&self.0[self.place(id).0][0]);
    }

    #[inline]
    pub fn get(&self, id: ObjectId) -> Option<usize> {
        let (bucket, tag) = self.place(id);
        let newest = self.0[bucket].iter().rfold(!tag, |found, &hint| {
            std::hint::select_unpredictable(hint & !INDEX == tag, hint, found)
        });
        (newest & !INDEX == tag).then_some((newest & INDEX) as usize)
    }

    #[inline]
    pub fn set(&mut self, id: ObjectId, index: usize) {
        let (bucket, tag) = self.place(id);
        let [first, second, third, _] = self.0[bucket];
        self.0[bucket] = [tag | index as u32 & INDEX, first, second, third];
    }
}
