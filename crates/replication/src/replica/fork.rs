//! Noticing that two copies of a region have each committed what the other lacks.
//!
//! That takes more than one old disk, as when a site is restored from a backup and then meets a
//! server that wasn't. Raft assumes that it can't happen, and would overwrite one copy with the
//! other, or take the two for a match. So every message says how far its sender has committed, and
//! none is acted on unless that position could be in the receiver's own log.
//!
//! **Healthy copies never fail the test**, since all committed positions of a region are in one log,
//! where terms rise with indexes. **Forked copies do**, at whichever has committed more: the restored
//! side has restarted, a restart leaps by a random number of terms, and a log remembers its leaps.
//! The other copy is safe meanwhile, because no replica overwrites, dismisses or fences another
//! that it hasn't heard from.

use meridian_world::{RegionId, ServerId};
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::{
    Message,
    context::Context,
    entry::{MIN_LEAP, Position},
    message::Body,
    voters::ReplicaId,
};

/// Another server's copy of a region, and this server's, have each gone on without the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// Which region.
    pub region: RegionId,
    /// The other server.
    pub server: ServerId,
}

impl Replica {
    /// The last position that it vouches for. A provisional log may be a false one (see `lone.rs`).
    pub(super) fn last_committed(&self) -> Position {
        let applied = self.log().position_at(self.applied());
        applied.filter(|_| !self.is_provisional()).unwrap_or(Position::NONE)
    }

    /// Whether the sender of `message`, which is of this lineage, has committed what this log can't hold.
    pub(super) fn has_forked_from(&self, cx: &Context, message: &Message) -> bool {
        // A leader holds all that was committed up to its term, whether it knows that yet or not.
        let is_from_follower = self.leader_state.is_some()
            && matches!(&message.body, Body::Raft(raft) if raft.term() == self.raft.term);
        let sure_to = if is_from_follower { self.log().last().index } else { self.applied() };
        let is_refuted = self.header.alone_since.is_some_and(|since| message.committed > since);
        let will_be_set_aside = is_refuted || self.is_passed_over(cx);
        !will_be_set_aside && self.log().rules_out(message.committed, sure_to)
    }

    /// Whether the sender of `message` has been through another recovery with this copy's number. No
    /// ledger gives a number twice, so the two come from different pasts, and neither overrules.
    pub(super) fn was_recovered_apart_from(&self, cx: &Context, message: &Message) -> bool {
        // The first release counted no recoveries, so its lineages may all have the number 0.
        let has_its_number =
            self.lineage_number() > 0 && message.lineage >> 32 == self.header.lineage >> 32;
        has_its_number && message.lineage != self.header.lineage && !self.is_passed_over(cx)
    }

    /// A term beyond `term` that no other group will use, even one from the same backup.
    pub(super) fn leap_from(&self, term: u64) -> u64 {
        term.saturating_add(MIN_LEAP + u64::from(self.id().tag()))
    }

    /// A learner that has leapt ahead deposes its leader. It may have its term from another group,
    /// which has used the next ones too, so the leader leaps past it.
    pub(super) fn avoid_learners_term(&self, message: &mut eraftpb::Message) {
        let is_from_learner = message.msg_type == MessageType::MsgAppendResponse
            && !self.voters().contains(&ReplicaId(message.from));
        if is_from_learner && message.term >= self.raft.term.saturating_add(MIN_LEAP) {
            message.term = self.leap_from(message.term);
        }
    }
}
