//! The bytes that are on a connection, and that its server may have yet to read.

use std::collections::VecDeque;

/// A link of 100 kbit/s carries these in 84 s, which is well within the retry limit.
const MOST_BYTES: usize = 1 << 20;

/// A request is dated as it is sent, so it must not then wait long in a socket. No count of requests can ensure that.
/// A server reads in order, so an answer shows that all earlier requests have been read, even if they still wait.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// Each message's first request, and its bytes.
    messages: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Backlog {
    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    pub fn note_sent(&mut self, first: u64, bytes: usize) {
        if bytes > 0 {
            self.messages.push_back((first, bytes));
            self.bytes += bytes;
        }
    }

    pub fn note_answer(&mut self, number: u64) {
        while let Some((_, bytes)) = self.messages.pop_front_if(|(first, _)| *first <= number) {
            self.bytes -= bytes;
        }
    }
}
