//! What bots count as they play.

use std::ops::{AddAssign, Sub};

use serde::{Deserialize, Serialize};

/// Counts that only rise. The difference of two tallies is what happened between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Changes that were acknowledged.
    pub accepted: u64,
    /// Changes that were refused, rightly or not.
    pub refused: u64,
    /// Enters, updates and leaves that viewers were sent.
    pub updates: u64,
    /// All that viewers were sent, WebSocket's headers included.
    pub bytes: u64,
    /// Times that a session went from one server's address to another's.
    pub moves: u64,
}

impl Tally {
    fn combined(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            accepted: combine(self.accepted, other.accepted),
            refused: combine(self.refused, other.refused),
            updates: combine(self.updates, other.updates),
            bytes: combine(self.bytes, other.bytes),
            moves: combine(self.moves, other.moves),
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        *self = self.combined(other, u64::saturating_add);
    }
}

impl Sub for Tally {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combined(earlier, u64::saturating_sub)
    }
}
