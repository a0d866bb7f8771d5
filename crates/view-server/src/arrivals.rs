//! How many new views begin in one step.
//!
//! A first frame costs as much as a hundred others, and any number of sessions can open a view at
//! once. A server that wrote them all in one step would seem to have stalled, and its views would
//! all be opened on the next server, which would stall in its turn. So they wait in line.

/// The first frames of one step name about this many objects in all, which takes about a step.
const OBJECTS_PER_STEP: usize = 200_000;
/// Sets count as no smaller, since the next ones may be larger than the last.
const LEAST_SET: usize = 1000;
/// A longer line would take up half of the second that a login has.
const LONGEST_WAIT_STEPS: usize = 25;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// The mean size of the sets that last arrived, which predicts the next.
    set_size: usize,
    waiting: usize,
}

impl Arrivals {
    /// Keeps those of `ready` that begin in this step, which are the lowest in `rank`.
    pub fn admit<T, R: Ord>(&mut self, ready: &mut Vec<T>, rank: impl Fn(&T) -> R) {
        let room = self.room();
        self.waiting = ready.len().saturating_sub(room);
        if self.waiting > 0 {
            ready.select_nth_unstable_by_key(room, rank);
            ready.truncate(room);
        }
    }

    /// Learns from the number of objects that each first frame named.
    pub fn note_sets(&mut self, sizes: impl ExactSizeIterator<Item = usize>) {
        let count = sizes.len();
        self.set_size = sizes.sum::<usize>().checked_div(count).unwrap_or(self.set_size);
    }

    /// Whether a view that came now would have to wait.
    pub fn has_line(&self) -> bool {
        self.waiting > 0
    }

    /// Whether a login that came now would have to wait too long.
    pub fn is_full(&self) -> bool {
        self.waiting > LONGEST_WAIT_STEPS * self.room()
    }

    fn room(&self) -> usize {
        OBJECTS_PER_STEP.div_ceil(self.set_size.max(LEAST_SET))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_larger_the_sets_the_fewer_begin_at_once_and_the_first_in_line_go_first() {
        let mut arrivals = Arrivals::default();
        let mut ready = Vec::from_iter((0..1000).rev());
        arrivals.admit(&mut ready, |&it| it);
        assert_eq!((ready.len(), arrivals.has_line(), arrivals.is_full()), (200, true, false));

        arrivals.note_sets([10_000, 30_000].into_iter());
        let mut ready = Vec::from_iter((0..1000).rev());
        arrivals.admit(&mut ready, |&it| it);
        ready.sort_unstable();
        assert_eq!((ready, arrivals.is_full()), (Vec::from_iter(0..10), true));

        arrivals.admit(&mut vec![1, 2], |&it| it);
        assert!(!arrivals.has_line());
    }
}
