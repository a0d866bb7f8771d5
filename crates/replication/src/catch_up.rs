//! The pace at which followers that are behind are sent what was committed without them.
//!
//! The library sends each up to 16 MB at its first answer, which takes a host 50 ms. And a server that returns is behind in
//! hundreds of regions. So all of a server's logs share one allowance. Snapshots have [their own](crate::parts).

use std::{cell::Cell, collections::VecDeque, mem, time::Duration};

use meridian_world::{Moment, RegionId, timing};

/// A few milliseconds of work to encode and send, and 100 MB a second.
pub(crate) const BYTES_A_ROUND: usize = 2 << 20;
/// Ticks are not exactly a step apart, and each is to begin a round.
const ROUND: Duration = timing::STEP.checked_div(2).expect("2 is not 0");

#[derive(Default)]
pub(crate) struct CatchUp {
    round_began: Moment,
    sent_bytes: usize,
    /// The regions that have more to send, in turn.
    waiting: VecDeque<RegionId>,
}

/// What one log may give the library to send, while that deals with one input.
#[derive(Clone, Debug, Default)]
pub(crate) struct Loan {
    /// Later entries are new, and are sent at once.
    committed: u64,
    room_bytes: usize,
    sent_bytes: Cell<usize>,
    is_short: Cell<bool>,
}

impl CatchUp {
    /// For a log that is `committed` so far.
    pub fn lend(&self, committed: u64) -> Loan {
        let room_bytes = BYTES_A_ROUND.saturating_sub(self.sent_bytes);
        Loan { committed, room_bytes, ..Loan::default() }
    }

    /// Ends the `loan` of a `region`'s log, which then has no room.
    pub fn settle(&mut self, region: RegionId, loan: &mut Loan, committed: u64) {
        let ended = mem::replace(loan, Loan { committed, ..Loan::default() });
        self.sent_bytes += ended.sent_bytes.get();
        if ended.is_short.get() && !self.waiting.contains(&region) {
            self.waiting.push_back(region);
        }
    }

    pub fn handle_tick(&mut self, now: Moment) {
        if now - self.round_began >= ROUND {
            (self.round_began, self.sent_bytes) = (now, 0);
        }
    }

    /// The next region that may go on.
    pub fn poll_region(&mut self) -> Option<RegionId> {
        self.waiting.pop_front_if(|_| self.sent_bytes < BYTES_A_ROUND)
    }
}

impl Loan {
    /// Whether entries may be sent from this `index` on. If not, its region will wait for its turn.
    pub fn admits(&self, index: u64) -> bool {
        let is_admitted = index > self.committed || self.sent_bytes.get() < self.room_bytes;
        self.is_short.set(self.is_short.get() || !is_admitted);
        is_admitted
    }

    /// So many `bytes` are sent from there on.
    pub fn note_sent(&self, index: u64, bytes: usize) {
        if index <= self.committed {
            self.sent_bytes.set(self.sent_bytes.get() + bytes);
        }
    }
}
