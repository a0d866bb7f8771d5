//! Which of one server's letters have come before.
//!
//! A gateway that is told "not here" concludes that its batch did nothing, and may then refuse the
//! changes in it for good. That is true only if no batch is ever delivered twice.

use std::collections::VecDeque;

/// How far a letter may be overtaken and still be delivered.
const REMEMBERED_LETTERS: usize = 64;
/// A dead process's letters may still be on their way among its successor's.
const REMEMBERED_PROCESSES: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    InOrder,
    Overtaken,
    /// It came before, or is too old to tell.
    Repeat,
}

/// For each incarnation, the highest numbers delivered, in order. The last one heard is in front.
#[derive(Default)]
pub(crate) struct Postmarks(VecDeque<(u64, VecDeque<u64>)>);

impl Postmarks {
    pub fn note(&mut self, incarnation: u64, number: u64) -> Arrival {
        let known = self.0.iter().position(|(it, _)| *it == incarnation);
        let (_, mut numbers) = known.and_then(|at| self.0.remove(at)).unwrap_or_default();
        let arrival = match numbers.binary_search(&number) {
            Ok(_) => Arrival::Repeat,
            Err(0) if numbers.len() == REMEMBERED_LETTERS => Arrival::Repeat,
            Err(at) => {
                let is_newest = at == numbers.len();
                numbers.insert(at, number);
                if is_newest { Arrival::InOrder } else { Arrival::Overtaken }
            }
        };
        if numbers.len() > REMEMBERED_LETTERS {
            numbers.pop_front();
        }
        self.0.push_front((incarnation, numbers));
        self.0.truncate(REMEMBERED_PROCESSES);
        arrival
    }
}

#[cfg(test)]
mod tests {
    use super::{Arrival::*, *};

    #[test]
    fn no_letter_is_delivered_twice() {
        let mut postmarks = Postmarks::default();
        for (incarnation, number, arrival) in
            [(7, 5, InOrder), (7, 3, Overtaken), (7, 3, Repeat), (6, 5, InOrder), (7, 5, Repeat)]
        {
            assert_eq!(postmarks.note(incarnation, number), arrival);
        }
        (6..100).for_each(|number| assert_eq!(postmarks.note(7, number), InOrder));
        assert_eq!(postmarks.note(7, 5), Repeat);
    }
}
