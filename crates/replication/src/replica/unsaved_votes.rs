//! Electing a leader without waiting for a slow disk.
//!
//! Raft saves a vote so that its voter can't give another after a restart. Here no vote outlives its
//! process, but for a seat, which carries its own term. So only the *term* matters: a restart of the group must not use
//! it again. That leaps far beyond any log that it has surveyed, so a term just past a saved entry's is as good as saved.
//!
//! An entry still counts only where it is saved. A quick disk is still waited for, as the library expects.

use std::mem;

use raft::{StateRole, eraftpb};

use super::Replica;
use crate::{context::Context, entry::MIN_LEAP};

const MAX_UNSAVED_TERMS: u64 = MIN_LEAP / 100;

impl Replica {
    /// Whether an election needn't wait for this disk.
    pub(super) fn is_free_to_elect(&self, cx: &Context) -> bool {
        self.unsaved.is_empty() || self.outruns_disk(cx)
    }

    /// Whether `message` may go ahead of this disk. None of these vouches for an entry.
    pub(super) fn may_send_unsaved(&self, cx: &Context, message: &eraftpb::Message) -> bool {
        use eraftpb::MessageType::{MsgAppendResponse, MsgRequestVote, MsgRequestVoteResponse};
        matches!(
            (message.msg_type, message.reject),
            (MsgRequestVote | MsgRequestVoteResponse, _) | (MsgAppendResponse, true)
        ) && self.outruns_disk(cx)
    }

    /// The library takes a new leader's whole log for saved. Only what is may count towards a commit.
    pub(super) fn count_vote(&mut self, vote: eraftpb::Message) {
        let (id, last) = (self.raft.id, self.raft.raft_log.last_index());
        let saved = mem::replace(&mut self.raft.raft_log.persisted, last);
        self.step(vote);
        self.raft.raft_log.persisted = saved;
        if self.raft.state == StateRole::Leader
            && let Some(own) = self.raft.mut_prs().get_mut(id)
        {
            own.matched = saved;
        }
    }

    /// Whether it stands, votes and counts votes with writes under way.
    fn outruns_disk(&self, cx: &Context) -> bool {
        let is_near = |saved: u64| self.raft.term <= saved.saturating_add(MAX_UNSAVED_TERMS);
        cx.is_disk_slow
            && self.saved_term.is_some_and(is_near)
            && self.is_voter()
            && !self.is_alone(cx)
    }
}
