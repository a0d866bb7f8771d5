//! A bounded list that forgets its oldest records.

use std::collections::VecDeque;

use meridian_world::Moment;

/// The last `N` records of one kind, each with the time at which it was added.
#[derive(Debug)]
pub struct Recent<T, const N: usize>(VecDeque<(Moment, T)>);

impl<T, const N: usize> Default for Recent<T, N> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const N: usize> Recent<T, N> {
    /// Adds a record. `now` never falls from one call to the next.
    pub fn push(&mut self, now: Moment, record: T) {
        if self.0.len() == N {
            self.0.pop_front();
        }
        self.0.push_back((now, record));
    }

    /// Those that were added at `time` or later, oldest first.
    pub fn since(&self, time: Moment) -> impl Iterator<Item = &T> {
        self.0.range(self.0.partition_point(|(added, _)| *added < time)..).map(|(_, it)| it)
    }

    /// Removes the oldest.
    pub fn pop(&mut self) -> Option<T> {
        self.0.pop_front().map(|(_, record)| record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_are_kept() {
        let mut recent = Recent::<u64, 3>::default();
        (1..=5).for_each(|number| recent.push(Moment(10 * number), number));
        assert!(recent.since(Moment(0)).eq(&[3, 4, 5]));
        assert!(recent.since(Moment(40)).eq(&[4, 5]));
    }
}
