//! The timestamp of each unanswered change: the last one read before it was first sent.

use meridian_world::Stamp;
use smallvec::SmallVec;

/// A server's signed time. Today's have 18 bytes.
pub(crate) type Timestamp = SmallVec<[u8; 24]>;

/// The reading of the logical clock that a server has signed.
pub(crate) fn stamp_in(timestamp: &[u8]) -> Option<Stamp> {
    timestamp.first_chunk().map(|&bytes| Stamp(u64::from_le_bytes(bytes)))
}

/// Each timestamp, after the first sequence number that it is for. Oldest first.
#[derive(Debug, Default)]
pub(crate) struct Timestamps(SmallVec<[(u64, Timestamp); 3]>);

impl Timestamps {
    /// `timestamp` is for the changes from `next_unsent` on. None before `oldest` will be sent again.
    pub fn push(&mut self, next_unsent: u64, timestamp: &[u8], oldest: u64) {
        if self.0.last().is_some_and(|(first, _)| *first == next_unsent) {
            self.0.pop();
        }
        self.0.push((next_unsent, Timestamp::from_slice(timestamp)));
        let outdated = self.0[1..].iter().take_while(|(first, _)| *first <= oldest).count();
        self.0.drain(..outdated);
        if self.0.len() < self.0.inline_size() {
            self.0.shrink_to_fit();
        }
    }

    pub fn newest(&self) -> &[u8] {
        self.0.last().map_or(&[], |(_, it)| it)
    }

    /// The timestamp of a change, and the first later sequence number that has another.
    pub fn of(&self, sequence: u64) -> (&[u8], u64) {
        let next = self.0.partition_point(|(first, _)| *first <= sequence);
        let timestamp = next.checked_sub(1).map_or(&[][..], |at| &self.0[at].1);
        (timestamp, self.0.get(next).map_or(u64::MAX, |(first, _)| *first))
    }
}
