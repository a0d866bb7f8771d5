//! A table's positions in the order of their ids, sorted a little at a time.
//!
//! Each copy of a region holds its records in an order of its own, but all agree on the order of the ids.
//! A crowd's take tens of milliseconds to sort, and its commits can't wait so long. A heapsort can stop anywhere.

use std::{cmp::Reverse, collections::BinaryHeap};

use meridian_world::ObjectId;

#[derive(Clone, Debug, Default)]
pub(crate) struct IdOrder {
    /// Every position is put in here before the first is taken out.
    heap: BinaryHeap<Reverse<(ObjectId, u32)>>,
    sorted: Vec<u32>,
}

impl IdOrder {
    /// Takes up to `steps` of the twice `count` steps that sort the positions below `count`. `id_at` is asked once for each.
    pub fn advance(
        &mut self,
        count: usize,
        steps: usize,
        mut id_at: impl FnMut(usize) -> ObjectId,
    ) {
        let seen = self.heap.len() + self.sorted.len();
        let unseen = seen..count.min(seen.saturating_add(steps));
        self.heap.reserve_exact(count - seen);
        for position in unseen.clone() {
            self.heap.push(Reverse((id_at(position), position as u32)));
        }
        let lowest = std::iter::from_fn(|| self.heap.pop()).take(steps - unseen.len());
        self.sorted.extend(lowest.map(|Reverse((_, position))| position));
        if self.heap.is_empty() {
            self.heap.shrink_to_fit();
        }
    }

    /// The positions of the lowest ids, as far as they are known yet.
    pub fn sorted(&self) -> &[u32] {
        &self.sorted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_call_does_more_than_its_steps_and_all_ends_up_in_order() {
        let ids = Vec::from_iter((0..100).map(|nth| ObjectId(nth * 37 % 101)));
        let (mut order, mut asked) = (IdOrder::default(), 0);
        for calls in 1..=30 {
            order.advance(ids.len(), 7, |position| {
                asked += 1;
                ids[position]
            });
            assert_eq!(asked + order.sorted().len(), (7 * calls).min(2 * ids.len()));
        }
        assert!(order.sorted().is_sorted_by(|&a, &b| ids[a as usize] < ids[b as usize]));
    }
}
