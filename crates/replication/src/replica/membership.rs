//! How a leader moves voters to where the placement wants them.
//!
//! Voters change one at a time, through the log. Learners count for nothing, so their leader
//! enrols them without telling anyone. Rejoining after a restart is just a move within one server.
//! `next_voters.rs` chooses each change.

use meridian_world::ServerId;
use raft::eraftpb::ConfChangeType;

use super::{
    Replica, change_member,
    leader::{LeaderState, Peer},
};
use crate::{
    context::Context,
    entry::{Payload, Position},
    message::Body,
    survey::Report,
    voters::{ReplicaId, Voters, voter_on},
};

impl Replica {
    /// A server that has no copy of the region may not know where its leader is.
    pub(super) fn invite_newcomers(&self, cx: &mut Context) {
        let Some(leader_state) = &self.leader_state else { return };
        if self.is_provisional() {
            return self.ask_witnesses(cx);
        }
        for &server in &self.placement {
            let is_there = |peer: &Peer| peer.id.server() == server && self.is_present(cx, peer.id);
            if server != cx.config.me && !leader_state.peers.iter().any(is_there) {
                self.send(cx, ReplicaId::any_on(server), Body::Ask(self.report(cx)));
            }
        }
    }

    /// Enrols or dismisses a replica that is looking for its leader.
    pub(super) fn receive_stranger(&mut self, cx: &mut Context, report: Report) {
        let (id, server) = (report.replica, report.replica.server());
        if !self.wants(server) {
            let committed = self.log().position_at(self.applied()).expect("it is in the log");
            return self.dismiss_if_unwanted(cx, id, committed);
        }
        let is_established =
            self.leader_state.as_ref().is_some_and(|leader_state| leader_state.is_established);
        let is_in_charge = is_established && self.raft.lead_transferee.is_none();
        if !is_in_charge || self.raft.prs().get(id.0).is_some() || !cx.enrolments.take() {
            return;
        }
        if !report.has_copy {
            // Something to commit, for `may_send_snapshot`.
            self.append(Payload::Opening);
        }
        let goal = self.log().last().index;
        self.drop_learners(|_, learner| learner.id.server() == server);
        self.leader_state
            .iter_mut()
            .for_each(|leader_state| leader_state.peers.push(Peer::new(id, cx, Some(goal))));
        change_member(&mut self.raft, ConfChangeType::AddLearnerNode, id);
        self.group_by_domain(cx);
        self.raft.send_append(id.0);
    }

    /// Has a former member delete its copy, and remember that the log reached `committed`.
    pub(super) fn dismiss_if_unwanted(&self, cx: &mut Context, id: ReplicaId, committed: Position) {
        if !self.wants(id.server()) && self.is_settled(cx) {
            self.send(cx, id, Body::Dismissal(committed));
        }
    }

    /// Whether this has committed all that it had when it enrolled `to`, and so was still the leader.
    /// An empty disk that was filled by a deposed one would pass for a witness to an old log.
    pub(super) fn may_send_snapshot(&self, to: ReplicaId) -> bool {
        let mut learners = self.leader_state.iter().flat_map(LeaderState::learners);
        !learners.any(|peer| peer.id == to && peer.goal > Some(self.committed()))
    }

    pub(super) fn wants(&self, server: ServerId) -> bool {
        self.placement.contains(&server)
            || voter_on(self.voters(), server).is_some()
            || self.voters().len() < self.placement.len()
    }

    pub(super) fn drop_learners(&mut self, is_done: impl Fn(&Self, &Peer) -> bool) {
        let learners = self.leader_state.iter().flat_map(LeaderState::learners);
        let done: Voters =
            learners.filter(|peer| is_done(self, peer)).map(|peer| peer.id).collect();
        self.leader_state
            .iter_mut()
            .for_each(|leader_state| leader_state.peers.retain(|peer| !done.contains(&peer.id)));
        for id in done {
            // If a snapshot has just deposed this leader, it may have made the learner a voter.
            if self.raft.prs().conf().learners().contains(&id.0) {
                change_member(&mut self.raft, ConfChangeType::RemoveNode, id);
            }
        }
    }

    /// Proposes the next step towards the placement, if there is one, and says whether it did.
    pub(super) fn adjust_voters(&mut self, cx: &mut Context) -> bool {
        let Some(voters) = self.next_voters(cx) else { return false };
        if voters.len() > self.voters().len() {
            cx.counters.voters_added += 1;
        } else {
            cx.counters.voters_removed += 1;
        }
        let servers = || Vec::from_iter(voters.iter().map(|voter| voter.server().0));
        tracing::debug!(region = %self.region, to = ?servers(), "changing the voters");
        self.append(Payload::Voters(voters));
        true
    }

    /// Whether this leads just the voters that the placement wants, and all their disks say so.
    /// Until then a recovery may still need the disk of a server that has left.
    pub(super) fn is_settled(&self, cx: &Context) -> bool {
        let Some(leader_state) =
            self.leader_state.as_ref().filter(|leader_state| leader_state.is_established)
        else {
            return false;
        };
        let is_well = |voter: &ReplicaId| {
            self.placement.contains(&voter.server())
                && self.is_present(cx, *voter)
                && self.voters_saved_by(*voter) >= leader_state.voters_since
        };
        !self.is_changing_voters()
            && self.voters().len() == self.placement.len()
            && self.voters().iter().all(is_well)
            && leader_state
                .learners()
                .all(|peer| voter_on(self.voters(), peer.id.server()).is_none())
    }

    pub(super) fn is_changing_voters(&self) -> bool {
        self.log().voters_after(self.applied()).next().is_some()
    }

    /// Whether a voter is being added. The library would let the old voters alone commit any entry
    /// that follows, though a recovery goes by the new ones.
    pub(super) fn is_adding_voter(&self) -> bool {
        self.log().voters_after(self.applied()).any(|next| next.len() > self.voters().len())
    }

    /// The voters that answer, if this is the leader.
    pub(super) fn working_voters(&self, cx: &Context) -> Vec<ServerId> {
        let is_working =
            |voter: &&ReplicaId| self.leader_state.is_some() && self.is_present(cx, **voter);
        self.voters().iter().filter(is_working).map(|voter| voter.server()).collect()
    }

    pub(super) fn is_present(&self, cx: &Context, id: ReplicaId) -> bool {
        let mut peers = self.leader_state.iter().flat_map(|leader_state| &leader_state.peers);
        let lease = cx.slow_together.patience(id.server(), cx.config.lease());
        id == self.id() || peers.any(|peer| peer.id == id && cx.now - peer.heard_at < lease)
    }

    fn voters_saved_by(&self, id: ReplicaId) -> u64 {
        let reported = self.raft.prs().get(id.0).map_or(0, |progress| progress.committed_index);
        if id == self.id() { self.voters_saved_to() } else { reported }
    }

    pub(super) fn matched(&self, id: ReplicaId) -> u64 {
        self.raft.prs().get(id.0).map_or(0, |progress| progress.matched)
    }
}
