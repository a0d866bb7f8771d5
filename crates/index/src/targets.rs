//! Candidates that must be measured from each eye of a party, copied out of the columns with no gaps.

use crate::{
    columns::Block,
    lanes::{Floats, Lanes},
    mask::WORD,
};

#[derive(Debug, Default)]
pub(crate) struct Targets {
    /// x, y, z and sight. A block's worth of any numbers follows the first so many.
    columns: [Vec<f32>; 4],
    count: usize,
}

impl Targets {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn clear(&mut self) {
        self.count = 0;
    }

    /// Appends the candidates in these `slots` of a block.
    #[inline(always)]
    pub fn add(&mut self, lanes: impl Lanes, block: Block, slots: u64) {
        let start = self.count;
        if self.columns[0].len() < start + 2 * WORD {
            self.grow();
        }
        for (column, strip) in self.columns.iter_mut().zip(block.strips()) {
            let room = column[start..].first_chunk_mut().expect("there is room");
            lanes.pick_floats(slots, &strip.0, room);
        }
        self.count += slots.count_ones() as usize;
    }

    #[cold]
    fn grow(&mut self) {
        self.columns.iter_mut().for_each(|column| column.resize(2 * (self.count + WORD), 0.0));
    }

    /// A register's worth of places and sights, from `at` on.
    #[inline(always)]
    pub fn load<L: Lanes>(&self, lanes: L, at: usize) -> ([Floats<L>; 3], Floats<L>) {
        let [x, y, z, sight] = &self.columns;
        ([lanes.load(x, at), lanes.load(y, at), lanes.load(z, at)], lanes.load(sight, at))
    }
}
