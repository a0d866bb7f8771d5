//! The few candidates that may be among the best of any eye of a party, copied out of the columns.

use crate::{
    Order,
    columns::{Block, Columns},
    lanes::Lanes,
    mask::WORD,
    stance::Stance,
    targets::Targets,
};

#[derive(Debug, Default)]
pub(crate) struct Vicinity {
    /// It has all candidates that may be within this cut-off for that order.
    reach: Option<(Order, f32)>,
    /// Their slots, block by block, and in the same order their places and sights.
    blocks: Vec<u64>,
    targets: Targets,
}

impl Vicinity {
    /// Empties it. With a `reach`, every block must then be added.
    pub fn begin(&mut self, reach: Option<(Order, f32)>) {
        self.reach = reach;
        self.blocks.clear();
        self.targets.clear();
    }

    #[inline(always)]
    pub fn add(&mut self, lanes: impl Lanes, block: Block, close: u64) {
        self.blocks.push(close);
        self.targets.add(lanes, block, close);
    }

    /// Makes sure that it has all within this `cutoff`, which a look has seen to if it could foresee that.
    #[inline(always)]
    pub fn extend_to<L: Lanes>(
        &mut self,
        lanes: L,
        (order, cutoff): (Order, f32),
        columns: &Columns,
        stance: &Stance,
    ) {
        if self.reach.is_some_and(|reach| reach.0 == order && reach.1 >= cutoff) {
            return;
        }
        self.begin(Some((order, cutoff)));
        for block in columns.blocks() {
            let mut close = 0;
            for lane in (0..WORD).step_by(L::F32_LANES) {
                let row = block.row(lanes, lane);
                let [least, _] = stance.bounds_squared(lanes, row.place);
                let reach =
                    row.sight.mul_add(lanes.splat(order.per_sight() * cutoff), lanes.splat(cutoff));
                close |= least.at_most(reach) << lane;
            }
            self.add(lanes, block, close);
        }
    }

    /// For each block, its slots that are here.
    pub fn blocks(&self) -> &[u64] {
        &self.blocks
    }

    pub fn targets(&self) -> &Targets {
        &self.targets
    }
}
