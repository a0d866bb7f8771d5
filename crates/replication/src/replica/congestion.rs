//! Keeping a leader in office while its heartbeats are held up behind entries.
//!
//! Copies of the heartbeats themselves won't do. For each answer the library sends a follower that
//! lags another megabyte, so answers that passed the backlog would only lengthen it.

use bytes::Bytes;
use raft::{StateRole, eraftpb::MessageType};

use super::Replica;
use crate::{context::Context, message::Body, voters::ReplicaId};

/// Signs of life alone keep a leader for this many election timeouts. One whose links are slower
/// than that is better replaced, and that must fit in the time that a recovery is allowed.
const CONGESTED_TIMEOUTS: u32 = 5;

impl Replica {
    /// A leader calls it with each heartbeat, and a follower for each that it gets.
    pub(super) fn give_sign_of_life_if_congested(
        &self,
        cx: &mut Context,
        to: ReplicaId,
        probe: &Bytes,
    ) {
        if cx.congested.contains(&to.server()) {
            self.send(cx, to, Body::SignOfLife { term: self.raft.term, probe: probe.clone() });
        }
    }

    pub(super) fn handle_sign_of_life(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        term: u64,
        probe: Bytes,
    ) {
        if term != self.raft.term {
            return;
        }
        // Such a voter can help to commit nothing, so it mustn't keep its leader in office.
        let counts = !self.is_being_dropped(from);
        if let Some(leader_state) = &mut self.leader_state {
            if let Some(peer) = leader_state.peers.iter_mut().find(|it| counts && it.id == from) {
                peer.heard_at = cx.now;
                peer.note_echo(&probe);
            }
        } else if self.raft.state == StateRole::Follower
            && self.leader_is_or_may_be(from)
            && cx.now - self.raft_heard_at < cx.config.election_timeout * CONGESTED_TIMEOUTS
        {
            // Only a leader begins this exchange, and its first entry may be held up too.
            self.raft.leader_id = from.0;
            self.note_word_from(cx, from, MessageType::MsgHeartbeat);
            self.send(cx, from, Body::SignOfLife { term, probe });
        }
    }

    /// A leader that has stepped down may still get its followers' answers, which make none of them leader.
    fn leader_is_or_may_be(&self, other: ReplicaId) -> bool {
        [self.raft.leader_id, self.raft.vote].contains(&other.0)
    }
}
