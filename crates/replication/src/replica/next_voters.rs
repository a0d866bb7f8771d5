//! Which change of voters a leader makes next.
//!
//! A copy moves by adding a fourth voter and then removing one. If the newcomer shares its failure
//! domain with a voter, that very voter is the one removed, so no domain is left with two votes of
//! three. In between, `domains.rs` orders the voters so that the other two can go on without both.

use meridian_world::ServerId;

use super::{Replica, leader::LeaderState};
use crate::{
    context::Context,
    voters::{ReplicaId, Voters, is_majority, voter_on},
};

/// A learner joins three voters before one of them leaves.
const MAX_VOTERS: usize = 4;
/// The fewest voters that outlast the loss of one.
const FULL_STRENGTH: usize = 3;
/// A voter is never dropped for a silence of fewer election timeouts than this.
const TIMEOUTS_TO_DROP: u32 = 5;

#[derive(Clone, Copy)]
enum Change {
    Add(ReplicaId),
    Remove(ReplicaId),
}

/// An established leader's voters, with no change under way.
struct Group<'a> {
    replica: &'a Replica,
    leader: &'a LeaderState,
    voters: &'a [ReplicaId],
    cx: &'a Context,
}

impl Replica {
    pub(super) fn next_voters(&self, cx: &Context) -> Option<Voters> {
        let leader = self.leader_state.as_ref().filter(|leader| leader.is_established)?;
        if self.is_changing_voters() || self.raft.lead_transferee.is_some() {
            return None;
        }
        // An old map may be from when the region had fewer copies, and its servers other domains.
        if cx.roster.is_map_old() && self.placement.len() < self.voters().len().min(FULL_STRENGTH) {
            return None;
        }
        let group = Group { replica: self, leader, voters: self.voters(), cx };
        let mut voters = Voters::from(self.voters());
        match group.next_change()? {
            Change::Add(learner) => voters.push(learner),
            Change::Remove(leaver) => voters.retain(|voter| *voter != leaver),
        }
        Some(cx.roster.domains.in_order(&voters))
    }
}

impl Group<'_> {
    fn next_change(&self) -> Option<Change> {
        // Those from a new domain come first, since they make the group stronger.
        let newcomers = self.ready_learners().filter(|learner| !self.has_neighbour(*learner));
        let neighbours = self.ready_learners().filter(|learner| self.has_neighbour(*learner));
        (self.replaced_neighbour().map(Change::Remove))
            .or_else(|| newcomers.chain(neighbours).find_map(|learner| self.step_to_seat(learner)))
            .or_else(|| self.spare_voter().or_else(|| self.silent_voter()).map(Change::Remove))
    }

    /// The voter that a newcomer from its own domain has come to replace.
    fn replaced_neighbour(&self) -> Option<ReplicaId> {
        let can_shrink = self.voters.len() >= FULL_STRENGTH || self.is_confined();
        let mut doubled = self.misplaced().filter(|voter| self.has_neighbour(*voter));
        doubled.find(|voter| can_shrink && self.can_do_without(*voter))
    }

    /// The next change on the way to giving `learner` a vote.
    fn step_to_seat(&self, learner: ReplicaId) -> Option<Change> {
        let can_leave = |voter: &ReplicaId| self.voters.len() > 2 && self.can_do_without(*voter);
        if let Some(predecessor) = voter_on(self.voters, learner.server()) {
            return can_leave(&predecessor).then_some(Change::Remove(predecessor));
        }
        let (is_placed, has_neighbour) = (self.is_placed(learner), self.has_neighbour(learner));
        let makes_way = |voter: &ReplicaId| !has_neighbour || self.are_neighbours(*voter, learner);
        // A voter that is gone leaves first: beside it, a fourth would only raise the majority.
        let mut absentees = self.misplaced().filter(|voter| !self.is_present(*voter));
        if is_placed && let Some(absentee) = absentees.find(|it| makes_way(it) && can_leave(it)) {
            return Some(Change::Remove(absentee));
        }
        let is_needed = if has_neighbour {
            is_placed && self.can_replace_neighbour(learner)
        } else {
            is_placed || self.voters.len() < self.replica.placement.len()
        };
        (is_needed && self.voters.len() < MAX_VOTERS).then_some(Change::Add(learner))
    }

    /// Whether `learner` may vote beside a voter of its own domain, until that one has left.
    fn can_replace_neighbour(&self, learner: ReplicaId) -> bool {
        // Two of three would be a majority, so that may last only until the very next entry. A
        // leader can't remove itself, and hands over first.
        let would_linger = self.voters.len() == 2
            && (self.are_neighbours(self.replica.id(), learner) || self.cx.roster.is_map_old());
        if self.cx.roster.domains.are_spread(self.servers()) {
            !(would_linger || self.cx.roster.domains.is_any_shared(self.voters))
        } else {
            // If the region is to span domains, its first new vote goes to another.
            self.replica.placement.len() == 1 || self.is_confined()
        }
    }

    /// Whether the region has only one domain left. The placement still names the lost servers, in case they return.
    fn is_confined(&self) -> bool {
        let roster = &self.cx.roster;
        let on_duty = self.replica.placement.iter().filter(|it| !roster.off_duty.contains(it));
        let everyone = on_duty.clone().copied().chain(self.servers());
        on_duty.count() == 1 && !roster.domains.are_spread(everyone) && !roster.is_map_old()
    }

    /// A voter beyond those that the placement asks for.
    fn spare_voter(&self) -> Option<ReplicaId> {
        let wanted = self.replica.placement.len();
        if wanted == 0 || self.voters.len() <= wanted {
            return None;
        }
        // No planner gives up a domain's only copy, so a map that does has forgotten that copy.
        let is_spare = |voter: &ReplicaId| {
            self.voters.len() > FULL_STRENGTH
                || self.has_neighbour(*voter)
                || !self.cx.roster.domains.is_known(voter.server())
        };
        let leavers = self.misplaced().filter(|it| is_spare(it) && self.keeps_spread(*it));
        let leaver = leavers.min_by_key(|voter| self.is_present(*voter))?;
        self.can_do_without(leaver).then_some(leaver)
    }

    /// A silent voter that stands in the way of another's restart.
    ///
    /// With it, the restarted one and it might have committed entries that the third never saw, so
    /// the third must wait for it. Without it, every commit needs the third, which can then vouch
    /// for the whole log. But a voter that was only paused can no longer stand in for a dead one.
    /// So it is dropped only if the map has given up on it, or if another voter is about to stop.
    fn silent_voter(&self) -> Option<ReplicaId> {
        let Context { roster, .. } = self.cx;
        let is_stopping = |id: &ReplicaId| self.is_present(*id) && roster.is_stopping(id.server());
        let silence = self.cx.config.election_timeout * TIMEOUTS_TO_DROP;
        let silent = self.leader.voters().find(|peer| self.cx.now - peer.heard_at >= silence)?.id;
        let is_due = roster.own.is_stopping
            || self.voters.iter().any(is_stopping)
            || (roster.off_duty.contains(&silent.server()) && !roster.is_map_old());
        (is_due && self.voters.len() == FULL_STRENGTH && self.can_do_without(silent))
            .then_some(silent)
    }

    fn can_do_without(&self, leaver: ReplicaId) -> bool {
        let rest = self.voters.iter().filter(|voter| **voter != leaver);
        let present = rest.filter(|voter| self.is_present(**voter)).count();
        is_majority(present, self.voters.len() - 1) && self.keeps_spread(leaver)
    }

    /// While a domain has two votes, no other domain loses its only one.
    fn keeps_spread(&self, leaver: ReplicaId) -> bool {
        self.has_neighbour(leaver) || !self.cx.roster.domains.is_any_shared(self.voters)
    }

    /// The learners that hold all that they must, and answer.
    fn ready_learners(&self) -> impl Iterator<Item = ReplicaId> {
        let caught_up = (self.leader.learners())
            .filter(|peer| peer.goal.is_some_and(|goal| self.replica.matched(peer.id) >= goal));
        caught_up.map(|peer| peer.id).filter(|learner| self.is_present(*learner))
    }

    /// The followers that the placement doesn't want.
    fn misplaced(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().copied().filter(|id| !self.is_placed(*id) && *id != self.replica.id())
    }

    fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.voters.iter().map(|voter| voter.server())
    }

    fn is_placed(&self, id: ReplicaId) -> bool {
        self.replica.placement.contains(&id.server())
    }

    fn is_present(&self, id: ReplicaId) -> bool {
        self.replica.is_present(self.cx, id)
    }

    fn has_neighbour(&self, id: ReplicaId) -> bool {
        self.cx.roster.domains.has_neighbour(id, self.voters)
    }

    fn are_neighbours(&self, one: ReplicaId, other: ReplicaId) -> bool {
        self.cx.roster.domains.are_neighbours(one.server(), other.server())
    }
}
