//! The rules for restarting a group whose majority has died. The model check runs this same code.
//!
//! A committed entry is on two of the members' disks, and at most one disk lies. So a log that is
//! as good as *every* member's holds all that was ever committed.

use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use crate::{
    Obstacle,
    entry::Position,
    voters::{ReplicaId, is_majority},
};

/// What one replica says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub replica: ReplicaId,
    pub term: u64,
    /// How far its log goes, or went before it was deleted.
    pub position: Position,
    /// Whether it still holds the log up to there.
    pub has_copy: bool,
    /// Whether the placement wants it to lead, which breaks ties.
    pub is_preferred: bool,
    pub is_voter: bool,
    pub has_leader: bool,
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
        (self.position, self.has_copy, self.is_preferred, self.replica.server())
    }
}

/// All that a replica with no leader has heard lately.
pub(crate) struct Survey {
    pub own: Report,
    pub others: Vec<Report>,
    /// The servers of every set of voters that may be in force, by this replica's log.
    pub members: Vec<ServerId>,
    /// The placement's other servers. They needn't promise, but must be heard: this disk may be so
    /// old that its members have left and been wiped since, or that it was the only one.
    pub witnesses: Vec<ServerId>,
    /// Nothing was ever proposed, so an empty disk is just a founder that died before it wrote.
    pub is_unused: bool,
}

impl Survey {
    pub fn report_of(&self, server: ServerId) -> Option<&Report> {
        self.reports().find(|report| report.replica.server() == server)
    }

    pub fn has_leader(&self) -> bool {
        self.reports().any(|report| report.has_leader)
    }

    /// Whether enough voters live for an ordinary election.
    pub fn can_elect(&self) -> bool {
        let reports = self.members.iter().filter_map(|server| self.report_of(*server));
        is_majority(reports.filter(|report| report.is_voter).count(), self.members.len())
    }

    pub fn highest_term(&self) -> u64 {
        self.reports().map(|report| report.term).fold(0, u64::max)
    }

    /// What forbids a restart from this replica's log, if anything does.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let best = self.reports().max_by_key(|report| report.rank()).unwrap_or(&self.own);
        if best.replica != self.own.replica && best.position != Position::NONE {
            return Some(Obstacle::BetterCopy(best.replica.server()));
        }
        if !self.own.has_copy {
            return Some(Obstacle::NoCopy);
        }
        let needed = self.members.iter().chain(&self.witnesses).copied();
        let unheard: Vec<_> = needed.filter(|server| self.report_of(*server).is_none()).collect();
        if !unheard.is_empty() {
            return Some(Obstacle::Unheard(unheard));
        }
        let is_empty =
            |server: &_| self.report_of(*server).is_some_and(|r| r.position == Position::NONE);
        let emptied: Vec<_> = self.members.iter().copied().filter(is_empty).collect();
        (emptied.len() > 1 && !self.is_unused).then_some(Obstacle::Emptied(emptied))
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.others.iter().chain([&self.own])
    }
}
