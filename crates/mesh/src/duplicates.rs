//! Which of one server's packets have come before.
//!
//! A gateway that is told "not here" concludes that its batch did nothing, and may then refuse the
//! changes in it for good. That is true only if no batch is ever delivered twice.

use std::collections::VecDeque;

/// How far a packet may be overtaken and still be delivered.
const REMEMBERED_PACKETS: usize = 64;
/// A dead process's packets may still be on their way among its successor's.
const REMEMBERED_PROCESSES: usize = 8;

/// How a packet stands to those that came before it.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It is the newest so far.
    InOrder,
    /// It is new, but a later one has come already.
    Overtaken,
    /// It came before, or is too old to tell.
    Repeat,
}

/// For each incarnation, the highest numbers delivered, in order. The last one heard is in front.
#[derive(Default)]
pub struct DuplicateFilter(VecDeque<(u64, VecDeque<u64>)>);

impl DuplicateFilter {
    /// Notes the arrival of a process's packet with this sequence number.
    pub fn note(&mut self, incarnation: u64, number: u64) -> Arrival {
        // Nearly every packet is the newest, and a search would read all the numbers, which are cold.
        if let Some((_, numbers)) = self.0.front_mut().filter(|(it, _)| *it == incarnation)
            && numbers.len() == REMEMBERED_PACKETS
            && numbers.back().is_some_and(|&newest| newest < number)
        {
            numbers.pop_front();
            numbers.push_back(number);
            return Arrival::InOrder;
        }
        let known = self.0.iter().position(|(it, _)| *it == incarnation);
        let (_, mut numbers) = known.and_then(|at| self.0.remove(at)).unwrap_or_default();
        let arrival = match numbers.binary_search(&number) {
            Ok(_) => Arrival::Repeat,
            Err(0) if numbers.len() == REMEMBERED_PACKETS => Arrival::Repeat,
            Err(at) => {
                let is_newest = at == numbers.len();
                numbers.insert(at, number);
                if is_newest { Arrival::InOrder } else { Arrival::Overtaken }
            }
        };
        if numbers.len() > REMEMBERED_PACKETS {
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
    fn no_packet_is_delivered_twice() {
        let mut filter = DuplicateFilter::default();
        for (incarnation, number, arrival) in
            [(7, 5, InOrder), (7, 3, Overtaken), (7, 3, Repeat), (6, 5, InOrder), (7, 5, Repeat)]
        {
            assert_eq!(filter.note(incarnation, number), arrival);
        }
        (6..100).for_each(|number| assert_eq!(filter.note(7, number), InOrder));
        assert_eq!(filter.note(7, 5), Repeat);
    }
}
