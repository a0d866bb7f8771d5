//! How a leader passes its leadership on, so that the region hardly pauses.
//!
//! It waits for the lull after a commit, and then tells its successor to stand. The successor asks
//! for votes while it saves its new term, and leads two fsyncs later.

use std::time::Duration;

use meridian_world::{Moment, ServerId};
use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};

use super::{
    Replica,
    leader::{LeaderState, Peer},
};
use crate::{context::Context, voters::ReplicaId};

/// A voter must keep up for this many heartbeats in a row before it is given the lead.
const BEATS_TO_TRUST: u32 = 4;
/// A leader that has lost its place stays this long, rather than have the region move twice.
const WAIT_FOR_FIRST_CHOICE: Duration = Duration::from_secs(3);
/// After a transfer that failed, and so paused the region, the next waits this long.
const BACKOFF: Duration = Duration::from_secs(5);

/// How far a leader has come in passing its leadership on.
#[derive(Clone, Copy)]
pub(super) enum Transfer {
    /// None may begin before then.
    Resting { until: Moment },
    /// It begins as soon as an entry after this one leaves nothing in flight, or at the next beat.
    Intended { successor: ReplicaId, after: u64 },
    /// Proposals are refused.
    Begun { successor: ReplicaId, at: Moment },
}

impl Replica {
    /// Takes the next step, once a heartbeat.
    pub(super) fn transfer_when_due(&mut self, cx: &mut Context) {
        let Some(leader_state) =
            self.leader_state.as_mut().filter(|leader_state| leader_state.is_established)
        else {
            return;
        };
        if self.placement.contains(&cx.config.me) {
            leader_state.wanted_at = cx.now;
        }
        let next = match (leader_state.transfer, self.successor(cx)) {
            (Transfer::Begun { successor, at }, _) => self.press_transfer(cx, successor, at),
            (Transfer::Resting { until }, _) if cx.now < until => return,
            (_, None) => Transfer::Resting { until: cx.now },
            (Transfer::Intended { .. }, Some(successor)) => self.begin_transfer(cx, successor),
            (_, Some(successor)) if cx.is_unfit_to_lead() => self.begin_transfer(cx, successor),
            (_, Some(successor)) if cx.transfers.take() => {
                Transfer::Intended { successor, after: self.log().last().index }
            }
            _ => return,
        };
        self.set_transfer(next);
    }

    /// Takes that step without waiting for a heartbeat.
    pub fn hand_over_now(&mut self, cx: &mut Context) {
        self.transfer_when_due(cx);
        self.advance(cx);
    }

    /// Just after a commit, the successor has the longest before the next entry is due.
    pub(super) fn transfer_in_lull(&mut self, cx: &mut Context) {
        let Some(Transfer::Intended { successor, after }) =
            self.leader_state.as_ref().map(|it| it.transfer)
        else {
            return;
        };
        let last = self.log().last().index;
        let is_lull = last > after && self.applied() == last && self.matched(successor) == last;
        if is_lull && self.successor(cx) == Some(successor) {
            let begun = self.begin_transfer(cx, successor);
            self.set_transfer(begun);
        }
    }

    fn begin_transfer(&mut self, cx: &mut Context, successor: ReplicaId) -> Transfer {
        tracing::debug!(region = %self.region, to = %successor.server(), "passing the lead on");
        cx.counters.transfers += 1;
        self.command(MessageType::MsgTransferLeader, successor);
        Transfer::Begun { successor, at: cx.now }
    }

    /// A successor that has been told to stand may do so at any time. If the log had grown by
    /// then, it would depose this leader and lose, and the region would wait for an election.
    fn press_transfer(&mut self, cx: &mut Context, successor: ReplicaId, at: Moment) -> Transfer {
        let is_told = self.matched(successor) == self.log().last().index;
        // A slow leader's turns are long, and its region is as good as paused while it leads.
        let is_slow = cx.health.slow.contains(&cx.config.me);
        let patience = if is_slow && cx.is_slow(successor.server()) {
            Duration::ZERO
        } else if cx.slow_together.has(cx.config.me) && self.is_present(cx, successor) {
            // The successor may need this very server's vote, which is seconds away.
            cx.slow_together.patience(cx.config.me, cx.config.patience())
        } else if is_told || is_slow {
            cx.config.lease()
        } else {
            cx.config.heartbeat / 2
        };
        if cx.now - at > patience {
            tracing::warn!(region = %self.region, to = %successor.server(), "the lead wasn't taken");
            cx.counters.transfers_abandoned += 1;
            self.raft.abort_leader_transfer();
            // All that has gathered meanwhile would be proposed, and take this server many seconds.
            if let Some(next) = self.successor(cx).filter(|_| cx.is_giving_way()) {
                return self.begin_transfer(cx, next);
            }
            return Transfer::Resting { until: if is_slow { cx.now } else { cx.now + BACKOFF } };
        }
        if is_told {
            self.raft.send_timeout_now(successor.0);
        }
        Transfer::Begun { successor, at }
    }

    fn set_transfer(&mut self, transfer: Transfer) {
        self.leader_state.iter_mut().for_each(|leader_state| leader_state.transfer = transfer);
    }

    /// The servers in the order in which they should lead. Some may come twice.
    fn choices_of_leader<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a ServerId> {
        cx.first_choices_of(self.region).chain(&self.placement)
    }

    /// The placement's first choice, or any of its choices if this server shouldn't or can't go on.
    fn successor(&self, cx: &Context) -> Option<ReplicaId> {
        let LeaderState { peers, wanted_at, .. } =
            self.leader_state.as_ref().filter(|_| !self.is_changing_voters())?;
        let can_stay = cx.now - *wanted_at < WAIT_FOR_FIRST_CHOICE && !cx.is_unfit_to_lead();
        let choices = match self.choices_of_leader(cx).next() {
            Some(first) if can_stay => usize::from(!cx.health.unready.contains(first)),
            _ => usize::MAX,
        };
        // A slow leader reads its answers too late to tell who keeps up.
        let keeps_up = |peer: &Peer| {
            peer.beats_kept_up >= BEATS_TO_TRUST
                || (cx.health.slow.contains(&cx.config.me)
                    && self.is_present(cx, peer.id)
                    && self.matched(peer.id) >= self.committed())
        };
        // Two slow servers must not pass a region to and fro.
        let is_better = |server: &&ServerId| !(cx.is_slow(cx.config.me) && cx.is_slow(**server));
        let first_that = |is_fit: &dyn Fn(&Peer) -> bool| {
            let fit = || peers.iter().filter(|peer| peer.goal.is_none() && is_fit(peer));
            let mut choices = self.choices_of_leader(cx).take(choices).filter(is_better);
            choices.find_map(|server| fit().map(|peer| peer.id).find(|id| id.server() == *server))
        };
        // A busy server's answers wait behind all else that it sends, so a slow voter's may always come first.
        // A new leader counts every voter as present, even one that has died.
        let answers = |peer: &Peer| {
            cx.health.slow.contains(&cx.config.me)
                && self.is_present(cx, peer.id)
                && self.matched(peer.id) > 0
        };
        first_that(&keeps_up).or_else(|| first_that(&answers))
    }

    /// Whether this is a vote that must wait for the candidate's own disk. No leader may write in
    /// a term that a recovery could use again (see `unsaved_votes.rs`).
    pub(super) fn is_early_vote(&self, cx: &Context, message: &eraftpb::Message) -> bool {
        message.msg_type == MessageType::MsgRequestVoteResponse
            && self.raft.state == StateRole::Candidate
            && !self.is_free_to_elect(cx)
    }

    pub(super) fn count_early_votes(&mut self, cx: &mut Context) {
        if self.is_free_to_elect(cx) {
            for vote in std::mem::take(&mut self.early_votes).into_values() {
                self.handle_raft(cx, vote);
            }
        }
    }
}

/// Whether a successor is asking for votes. The library marks no other request.
pub(super) fn is_successors_request(message: &eraftpb::Message) -> bool {
    message.msg_type == MessageType::MsgRequestVote && !message.context.is_empty()
}
