//! How a leader moves voters to where the placement wants them.
//!
//! Voters change one at a time, through the log. Learners count for nothing, so their leader
//! enrols them without telling anyone. Rejoining after a restart is just a move within one server.

use meridian_world::ServerId;
use raft::eraftpb::ConfChangeType;

use super::{
    Replica, change_member,
    leader::{LeaderState, Peer},
};
use crate::{
    context::Context,
    entry::Payload,
    message::Body,
    survey::Report,
    voters::{ReplicaId, Voters, is_majority, voter_on},
};

/// A learner joins three voters before one of them leaves.
const MAX_VOTERS: usize = 4;

impl Replica {
    /// A server that has never held the region may not know where its leader is.
    pub(super) fn invite_newcomers(&self, cx: &mut Context) {
        let Some(leader_state) = &self.leader_state else { return };
        for &server in &self.placement {
            if server != cx.config.me
                && !leader_state.peers.iter().any(|peer| peer.id.server() == server)
            {
                self.send(cx, ReplicaId::any_on(server), Body::Ask(self.report(cx)));
            }
        }
    }

    /// Enrols or dismisses a replica that is looking for its leader.
    pub(super) fn receive_stranger(&mut self, cx: &mut Context, report: Report) {
        let (id, server) = (report.replica, report.replica.server());
        if !self.wants(server) {
            if self.is_settled(cx) {
                let position = self.log().position_at(self.applied()).expect("it is in the log");
                self.send(cx, id, Body::Dismissal(position));
            }
            return;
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
            .for_each(|leader_state| leader_state.peers.push(Peer::new(id, cx.now, Some(goal))));
        change_member(&mut self.raft, ConfChangeType::AddLearnerNode, id);
        self.raft.send_append(id.0);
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
        self.append(Payload::Voters(voters));
        true
    }

    fn next_voters(&self, cx: &Context) -> Option<Voters> {
        let leader_state =
            self.leader_state.as_ref().filter(|leader_state| leader_state.is_established)?;
        if self.is_changing_voters() || self.raft.lead_transferee.is_some() {
            return None;
        }
        let voters = self.voters();
        let without = |leaver| voters.iter().copied().filter(|voter| *voter != leaver).collect();
        let is_placed = |id: ReplicaId| self.placement.contains(&id.server());
        let misplaced = || voters.iter().copied().filter(|id| !is_placed(*id) && *id != self.id());
        let absentee = misplaced().find(|voter| !self.is_present(cx, *voter));

        let is_ready = |peer: &&Peer| {
            self.is_present(cx, peer.id)
                && peer.goal.is_some_and(|goal| self.matched(peer.id) >= goal)
        };
        for learner in leader_state.learners().filter(is_ready).map(|peer| peer.id) {
            // A voter that is gone leaves first: beside it, a fourth would only raise the majority.
            let predecessor = voter_on(voters, learner.server());
            match predecessor.or(absentee.filter(|_| is_placed(learner))) {
                Some(leaver) if voters.len() > 2 && self.can_do_without(cx, leaver) => {
                    return Some(without(leaver));
                }
                _ if predecessor.is_some() || voters.len() >= MAX_VOTERS => {}
                _ if is_placed(learner) || voters.len() < self.placement.len() => {
                    return Some(voters.iter().copied().chain([learner]).collect());
                }
                _ => {}
            }
        }
        let has_spare = !self.placement.is_empty() && voters.len() > self.placement.len();
        let leaver = absentee.or(misplaced().next())?;
        (has_spare && self.can_do_without(cx, leaver)).then(|| without(leaver))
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

    fn can_do_without(&self, cx: &Context, leaver: ReplicaId) -> bool {
        let rest = self.voters().iter().filter(|voter| **voter != leaver);
        let present = rest.filter(|voter| self.is_present(cx, **voter)).count();
        is_majority(present, self.voters().len() - 1)
    }

    /// The voters that answer, if this is the leader.
    pub(super) fn working_voters(&self, cx: &Context) -> Vec<ServerId> {
        let is_working =
            |voter: &&ReplicaId| self.leader_state.is_some() && self.is_present(cx, **voter);
        self.voters().iter().filter(is_working).map(|voter| voter.server()).collect()
    }

    fn is_present(&self, cx: &Context, id: ReplicaId) -> bool {
        let mut peers = self.leader_state.iter().flat_map(|leader_state| &leader_state.peers);
        id == self.id()
            || peers.any(|peer| peer.id == id && cx.now - peer.heard_at < cx.config.lease())
    }

    fn voters_saved_by(&self, id: ReplicaId) -> u64 {
        let reported = self.raft.prs().get(id.0).map_or(0, |progress| progress.committed_index);
        if id == self.id() { self.voters_saved_to() } else { reported }
    }

    pub(super) fn matched(&self, id: ReplicaId) -> u64 {
        self.raft.prs().get(id.0).map_or(0, |progress| progress.matched)
    }
}
