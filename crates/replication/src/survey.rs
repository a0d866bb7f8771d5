//! The rules for restarting a group whose majority has died. The model check runs this same code.
//!
//! A committed entry is on two of the members' disks, and at most one disk lies. So a log that is
//! as good as *every* member's holds all that was ever committed.

use std::collections::BTreeSet;

use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use crate::{
    Obstacle, Risk,
    entry::Position,
    voters::{ReplicaId, Voters, is_majority},
};

/// What one replica says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub replica: ReplicaId,
    pub term: u64,
    /// How far its log goes, or its horizon if that is further.
    pub position: Position,
    /// Whether it holds the log up to there.
    pub has_copy: bool,
    /// Whether the placement wants it to lead, which breaks ties.
    pub is_preferred: bool,
    pub is_voter: bool,
    pub has_leader: bool,
    /// The last to have joined the cluster, as far as it knows.
    pub newest_server: ServerId,
}

/// A bid to restart the group in `term`, from a log that ends at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fence {
    pub term: u64,
    pub position: Position,
}

impl Report {
    /// Whether this replica may retire in favour of `fence`.
    pub fn admits(&self, fence: Fence) -> bool {
        !self.has_leader && fence.term > self.term && fence.position >= self.position
    }

    fn rank(&self) -> impl Ord + use<> {
        (self.position, self.is_preferred, self.replica.server())
    }
}

/// All that a replica with no leader has heard lately.
pub(crate) struct Survey<'a> {
    pub own: Report,
    pub others: Vec<Report>,
    /// Each set of voters that may be in force, by this replica's log.
    pub voter_sets: Vec<Voters>,
    pub placement: &'a [ServerId],
    /// Every server in the cluster.
    pub servers: &'a [ServerId],
    /// Nothing was ever proposed, so an empty disk is just a founder that died before it wrote.
    pub is_unused: bool,
    /// A recovery was forced on another copy, so the members of this log no longer speak for the region.
    pub is_passed_over: bool,
}

impl Survey<'_> {
    /// The servers whose disks may hold committed entries, all of which must promise.
    pub fn members(&self) -> BTreeSet<ServerId> {
        self.voter_sets.iter().flatten().map(|voter| voter.server()).collect()
    }

    /// The servers that must answer. This log may be so old that the group has moved on. Then two
    /// of its members knew that, and only one disk lies, so members that have copies are enough.
    /// But one without may have left and been wiped long ago, and then the group could be anywhere.
    pub fn must_hear(&self) -> BTreeSet<ServerId> {
        let mut servers = self.members();
        let is_lone = servers.iter().all(|server| *server == self.own.replica.server());
        let lacks_a_copy = |server: &_| self.report_of(*server).is_some_and(|it| !it.has_copy);
        if self.own.has_copy && (is_lone || servers.iter().any(lacks_a_copy)) {
            servers.extend(self.servers);
            // The list of servers may be as old as the log. Then this waits for a newer one.
            servers.extend(self.reports().map(|report| report.newest_server));
        }
        servers.extend(self.placement);
        servers
    }

    pub fn report_of(&self, server: ServerId) -> Option<&Report> {
        self.reports().find(|report| report.replica.server() == server)
    }

    pub fn has_leader(&self) -> bool {
        self.reports().any(|report| report.has_leader)
    }

    /// Whether enough voters live for an ordinary election.
    pub fn can_elect(&self) -> bool {
        let members = self.members();
        let reports = members.iter().filter_map(|server| self.report_of(*server));
        is_majority(reports.filter(|report| report.is_voter).count(), members.len())
    }

    pub fn highest_term(&self) -> u64 {
        self.reports().map(|report| report.term).fold(0, u64::max)
    }

    /// What forbids a restart from this replica's log, if anything does.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let copies = self.reports().filter(|report| report.has_copy);
        if let Some(best) = copies.max_by_key(|report| report.rank())
            && best.replica != self.own.replica
        {
            return Some(Obstacle::BetterCopy(best.replica.server()));
        }
        if self.own.position == Position::NONE {
            return Some(Obstacle::NoCopy);
        }
        if self.is_passed_over {
            return Some(Obstacle::PassedOver);
        }
        if !self.own.has_copy || self.others.iter().any(|other| other.position > self.own.position)
        {
            return Some(Obstacle::Outdated);
        }
        let needed = self.must_hear().into_iter();
        let unheard: Vec<_> = needed.filter(|server| self.report_of(*server).is_none()).collect();
        if !unheard.is_empty() {
            return Some(Obstacle::Unheard(unheard));
        }
        let is_empty =
            |server: &_| self.report_of(*server).is_some_and(|r| r.position == Position::NONE);
        self.voter_sets.iter().find_map(|voters| {
            let emptied: Vec<_> =
                voters.iter().map(|voter| voter.server()).filter(is_empty).collect();
            (is_majority(emptied.len(), voters.len()) && !self.is_unused)
                .then_some(Obstacle::Emptied(emptied))
        })
    }

    /// What a restart from this replica's log could lose, given that no other that answers is better.
    pub fn risk(&self) -> Risk {
        let is_absent = |server: &_| self.report_of(*server).is_none_or(|it| !it.has_copy);
        let could_commit = |voters: &Voters| {
            let servers = voters.iter().map(|voter| voter.server());
            is_majority(servers.filter(is_absent).count(), voters.len())
        };
        if self.voter_sets.iter().any(could_commit) {
            Risk::MajorityAbsent
        } else {
            Risk::MinorityAbsent
        }
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.others.iter().chain([&self.own])
    }
}
