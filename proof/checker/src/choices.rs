//! Runs plain code once for every way in which its choices can fall.

/// The choices of one run, which it makes in the same order as the run before until one differs.
#[derive(Default)]
pub(crate) struct Choices {
    /// For each choice so far, the option that is taken and how many options there are.
    made: Vec<[usize; 2]>,
    next: usize,
}

impl Choices {
    /// Whether `test` holds for some way of choosing. It stops at the first.
    pub fn any(mut test: impl FnMut(&mut Self) -> bool) -> bool {
        let mut choices = Self::default();
        while !test(&mut choices) {
            while choices.made.pop_if(|[taken, count]| *taken + 1 == *count).is_some() {}
            let Some([taken, _]) = choices.made.last_mut() else { return false };
            (*taken, choices.next) = (*taken + 1, 0);
        }
        true
    }

    /// One of the numbers below `count`, which is not 0. The highest is tried first.
    pub fn pick(&mut self, count: usize) -> usize {
        if count == 1 {
            return 0;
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
}
