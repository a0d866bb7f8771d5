//! How long a leader can be sure that it has no successor.
//!
//! A follower backs no other for a while after it has heard its leader. An answer may take any time to
//! come back, so that while must be counted from when the leader spoke. Each heartbeat and each sign of
//! life therefore carries the leader's clock, which the answer echoes.

use std::time::Duration;

use bytes::Bytes;
use meridian_world::Moment;

use super::{Replica, leader::Peer};
use crate::{context::Context, voters::is_majority};

/// The time that leases go by. Followers don't wait for a leader that has stalled.
pub(super) fn clock(cx: &Context) -> Moment {
    cx.now + cx.stalled
}

/// What a leader sends now, to be echoed.
pub(super) fn probe(cx: &Context) -> Bytes {
    Bytes::copy_from_slice(&clock(cx).0.to_le_bytes())
}

impl Peer {
    pub fn note_echo(&mut self, echo: &[u8]) {
        if let Ok(sent) = echo.try_into().map(u64::from_le_bytes) {
            self.reached_at = self.reached_at.max(Moment(sent));
        }
    }
}

impl Replica {
    /// Whether it has reached a majority so lately that no other leader can have been elected,
    /// even so much `later` than the context's time.
    pub fn holds_lease(&self, cx: &Context, later: Duration) -> bool {
        let Some(leader_state) = &self.leader_state else { return false };
        if leader_state.summons_index.is_some_and(|it| self.committed() <= it) {
            // A successor that has been told to stand waits for nothing, and can win until a majority has a longer log.
            return false;
        }
        let now = clock(cx) + later;
        let reached = leader_state.voters().filter(|it| now - it.reached_at < cx.config.lease());
        is_majority(1 + reached.count(), 1 + leader_state.voters().count())
    }
}
