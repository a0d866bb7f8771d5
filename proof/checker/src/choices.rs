//! Runs plain code once for every way in which its choices can fall.

/// The first round of a search has at most so many runs, and each later one this many times more.
const FIRST_ROUND: u64 = 1 << 12;
const GROWTH: u64 = 8;

/// The choices of one run, which it makes in the same order as the run before until one differs.
///
/// One wrong choice at the start can lead to billions of ways, as when it hangs an object from a long
/// chain of others. So a search goes in rounds, and each varies only a run's first choices, more of
/// them than the round before. The last round is the one that leaves no way out.
pub(crate) struct Choices {
    /// For each choice so far, the option that is taken and how many options there are.
    made: Vec<[usize; 2]>,
    next: usize,
    /// The product of the numbers of options in this run, and how high it may get in this round.
    ways: u64,
    most_ways: u64,
    has_left_out: bool,
}

impl Choices {
    /// Whether `test` holds for some way of choosing. It stops at the first.
    pub fn any(mut test: impl FnMut(&mut Self) -> bool) -> bool {
        let mut choices = Self {
            made: Vec::new(),
            next: 0,
            ways: 1,
            most_ways: FIRST_ROUND,
            has_left_out: false,
        };
        while !test(&mut choices) {
            while choices.made.pop_if(|[taken, count]| *taken + 1 == *count).is_some() {}
            if let Some([taken, _]) = choices.made.last_mut() {
                *taken += 1;
            } else if std::mem::take(&mut choices.has_left_out) {
                choices.most_ways = choices.most_ways.saturating_mul(GROWTH);
            } else {
                return false;
            }
            (choices.next, choices.ways) = (0, 1);
        }
        true
    }

    /// One of the numbers below `count`, which is not 0. The highest is tried first.
    pub fn pick(&mut self, count: usize) -> usize {
        if count == 1 {
            return 0;
        }
        self.ways = self.ways.saturating_mul(count as u64);
        if self.ways > self.most_ways {
            self.has_left_out = true;
            return count - 1;
        } else if self.next == self.made.len() {
            self.made.push([0, count]);
        }
        self.next += 1;
        count - 1 - self.made[self.next - 1][0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_is_tried_once() {
        let mut ways = Vec::new();
        let is_found = Choices::any(|choices| {
            let first = choices.pick(3);
            ways.push([first, choices.pick(first + 1)]);
            false
        });
        assert_eq!((is_found, ways), (false, vec![[2, 2], [2, 1], [2, 0], [1, 1], [1, 0], [0, 0]]));
    }

    #[test]
    fn no_way_is_left_out_of_a_search_that_takes_several_rounds() {
        let mut ways = std::collections::BTreeSet::new();
        let is_found = Choices::any(|choices| {
            ways.insert([(); 5].map(|()| choices.pick(9)));
            false
        });
        assert_eq!((is_found, ways.len()), (false, 9_usize.pow(5)));
    }

    #[test]
    fn a_short_way_is_found_without_trying_all_the_long_ones_before_it() {
        let mut runs = 0;
        assert!(Choices::any(|choices| {
            runs += 1;
            assert!(runs <= FIRST_ROUND);
            choices.pick(2) == 0 || (0..20).any(|_| choices.pick(10) == 10)
        }));
    }
}
