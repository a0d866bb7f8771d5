//! How long a leader can be sure that it has no successor.
//!
//! A follower backs no other for a while after it has heard its leader. An answer may take any time to
//! come back, so that while must be counted from when the leader spoke. Each heartbeat and each sign of
//! life therefore carries the leader's clock, which the answer echoes.

use bytes::Bytes;
use meridian_world::Moment;

use super::{Replica, leader::Peer};
use crate::{context::Context, voters::is_majority};

/// What a leader sends `now`, to be echoed.
pub(super) fn probe(now: Moment) -> Bytes {
    Bytes::copy_from_slice(&now.0.to_le_bytes())
}

impl Peer {
    pub fn note_echo(&mut self, echo: &[u8]) {
        if let Ok(sent) = echo.try_into().map(u64::from_le_bytes) {
            self.reached_at = self.reached_at.max(Moment(sent));
        }
    }
}

impl Replica {
    /// Whether it has reached a majority so lately that no other leader can have been elected.
    pub fn holds_lease(&self, cx: &Context) -> bool {
        let Some(leader_state) = &self.leader_state else { return false };
        let reached = leader_state.voters().filter(|it| cx.now - it.reached_at < cx.config.lease());
        is_majority(1 + reached.count(), 1 + leader_state.voters().count())
    }
}
