//! The timestamp of each unanswered change: the last one read before it was first sent.

use std::collections::VecDeque;

/// Each timestamp, after the first sequence number that it is for. Oldest first.
#[derive(Debug, Default)]
pub(crate) struct Timestamps(VecDeque<(u64, Vec<u8>)>);

impl Timestamps {
    /// `timestamp` is for the changes from `next_unsent` on. None before `oldest` will be sent again.
    pub fn push(&mut self, next_unsent: u64, timestamp: Vec<u8>, oldest: u64) {
        self.0.pop_back_if(|(first, _)| *first == next_unsent);
        self.0.push_back((next_unsent, timestamp));
        while self.0.get(1).is_some_and(|(first, _)| *first <= oldest) {
            self.0.pop_front();
        }
    }

    /// The timestamp of a change, and the first later sequence number that has another.
    pub fn of(&self, sequence: u64) -> (&[u8], u64) {
        let next = self.0.partition_point(|(first, _)| *first <= sequence);
        let timestamp = next.checked_sub(1).map_or(&[][..], |at| &self.0[at].1);
        (timestamp, self.0.get(next).map_or(u64::MAX, |(first, _)| *first))
    }
}
