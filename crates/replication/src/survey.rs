//! The rules for restarting a group whose majority has died. The model check runs this same code.
//!
//! A committed entry is on two of the members' disks, and at most one disk lies. So a log that is
//! as good as *every* member's holds all that was ever committed.
//!
//! A voter that still bears its id has never restarted, so it can't be the liar. Where every
//! majority includes such a voter, fewer servers need to be heard.

use std::collections::BTreeSet;

use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use crate::{
    Obstacle, Risk,
    domains::Domains,
    entry::Position,
    voters::{ReplicaId, Voters, is_majority, lone_server},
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
    /// If it has restarted alone, and provisionally: where its log ended then.
    pub alone_since: Option<Position>,
    /// Whether it is the one that should lead, which breaks ties.
    pub is_preferred: bool,
    pub is_voter: bool,
    pub has_leader: bool,
    /// Whether it waits for its disk, as any vote that it has given does.
    pub is_saving: bool,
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

    /// Whether this knows of a past that the disk of `other` had forgotten when it restarted alone.
    pub fn refutes(&self, other: &Self) -> bool {
        other.alone_since.is_some_and(|since| self.alone_since.unwrap_or(self.position) > since)
    }

    fn rank(&self) -> impl Ord + use<> {
        (self.position, self.is_preferred, self.replica.server())
    }
}

/// All that a replica with no leader has heard lately.
pub(crate) struct Survey<'a> {
    pub own: Report,
    pub others: Vec<Report>,
    /// Those of the others that have answered no question of this replica's. What they said may
    /// have been on its way since before this disk was put back.
    pub unprompted: Vec<ServerId>,
    /// Each set of voters that may be in force, by this replica's log. The newest is last.
    pub voter_sets: Vec<Voters>,
    /// Where the log names the newest of those, if there is more than one.
    pub newest_voters_at: Position,
    pub placement: &'a [ServerId],
    /// Every server in the cluster.
    pub servers: &'a [ServerId],
    /// Those that a lone voter has already heard, for an earlier provisional restart in this process.
    pub witnesses: Vec<ServerId>,
    /// A server that has joined the cluster since that list was made.
    pub unlisted: Option<ServerId>,
    pub domains: &'a Domains,
    /// Whether all have had time to answer.
    pub has_waited: bool,
    /// Nothing was ever proposed, so an empty disk is just a founder that died before it wrote.
    pub is_unused: bool,
    /// A recovery was forced on another copy, so the members of this log no longer speak for the region.
    pub is_passed_over: bool,
}

impl Survey<'_> {
    /// The servers whose disks may hold committed entries.
    pub fn members(&self) -> BTreeSet<ServerId> {
        self.voter_sets.iter().flatten().map(|voter| voter.server()).collect()
    }

    /// The servers that must retire for a restart, and that then vote.
    pub fn must_promise(&self) -> BTreeSet<ServerId> {
        match (self.lone_voter(), self.living_half()) {
            (Some(server), _) => [server].into(),
            (_, Some(half)) => half.iter().map(|voter| voter.server()).collect(),
            _ => self.members(),
        }
    }

    /// The servers that must answer. This log may be so old that the group has moved on. Then two
    /// of its members knew that, and only one disk lies, so members that have copies are enough.
    /// But one without may have left and been wiped long ago, and then the group could be anywhere.
    pub fn must_hear(&self) -> BTreeSet<ServerId> {
        let mut servers = self.must_promise();
        if self.living_half().is_some() || self.is_pair_vouched_for() {
            return servers;
        }
        let is_lone = self.lone_voter() == Some(self.own.replica.server());
        let lacks_a_copy = |server: &_| self.report_of(*server).is_some_and(|it| !it.has_copy);
        if self.own.has_copy && (is_lone || servers.iter().any(lacks_a_copy)) {
            servers.extend(self.servers);
            // The list of servers may be as old as the log. Then this waits for a newer one.
            servers.extend(self.reports().map(|report| report.newest_server).chain(self.unlisted));
        }
        servers.extend(self.placement);
        servers
    }

    /// The servers worth asking: those that must answer, and any that may lead.
    pub fn to_ask(&self) -> BTreeSet<ServerId> {
        let mut servers = self.must_hear();
        servers.extend(self.members());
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
        let voters = reports.filter(|report| report.is_voter).map(|report| report.replica.server());
        is_majority(voters.clone().count(), members.len())
            && self.domains.are_spread(voters) == self.domains.are_spread(members.iter().copied())
    }

    /// Whether every other voter that answers is still saving this replica's term.
    pub fn awaits_disks(&self) -> bool {
        let mut voters = self.others.iter().filter(|report| report.is_voter).peekable();
        voters.peek().is_some() && voters.all(|it| it.is_saving && it.term == self.own.term)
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
        if let Some(voter) = self.lone_voter().filter(|voter| *voter != self.own.replica.server()) {
            return Some(match self.report_of(voter) {
                None => Obstacle::Unheard(vec![voter]),
                Some(report) if report.position == Position::NONE => Obstacle::Emptied(vec![voter]),
                Some(_) => Obstacle::RolledBack(voter),
            });
        }
        let unheard = self.unheard();
        if !unheard.is_empty() {
            return Some(Obstacle::Unheard(unheard));
        }
        let is_empty =
            |server: &_| self.report_of(*server).is_some_and(|r| r.position == Position::NONE);
        self.sets_that_count().iter().find_map(|voters| {
            let emptied: Vec<_> =
                voters.iter().map(|voter| voter.server()).filter(is_empty).collect();
            (could_go_on_alone(voters, is_empty) && !self.is_unused)
                .then_some(Obstacle::Emptied(emptied))
        })
    }

    /// What a restart from this replica's log could lose, given that no other that answers is better.
    pub fn risk(&self) -> Risk {
        let is_absent = |server: &_| {
            self.report_of(*server).is_none_or(|it| !it.has_copy)
                || self.unprompted.contains(server)
        };
        let could_commit = |voters: &Voters| could_go_on_alone(voters, is_absent);
        let may_have_grown = self.lone_voter().is_some() && self.unlisted.is_some();
        if may_have_grown || self.sets_that_count().iter().any(could_commit) {
            Risk::MajorityAbsent
        } else {
            Risk::MinorityAbsent
        }
    }

    /// A promise shows that a report is still true. From any other server, only an answer does.
    pub fn has_heard(&self, server: ServerId) -> bool {
        self.report_of(server).is_some()
            && (!self.unprompted.contains(&server) || self.must_promise().contains(&server))
    }

    fn unheard(&self) -> Vec<ServerId> {
        let is_unheard = |server: &_| !self.has_heard(*server) && !self.witnesses.contains(server);
        self.must_hear().into_iter().filter(is_unheard).collect()
    }

    /// A lone voter has saved all that it ever sent, so no other copy can add to its own. But it
    /// isn't alone if its last partner never got the entry that says so, and still counts on it.
    fn lone_voter(&self) -> Option<ServerId> {
        let (newest, earlier) = self.voter_sets.split_last()?;
        let has_missed_it = |partner: &ReplicaId| {
            let report = self.report_of(partner.server());
            report.is_some_and(|it| it.has_copy && it.position < self.newest_voters_at)
        };
        let is_the_lone_one = |id: &&ReplicaId| Some(id.server()) == lone_server(newest);
        let mut partners = earlier.last().into_iter().flatten().filter(|id| !is_the_lone_one(id));
        lone_server(newest)
            .filter(|_| self.own.alone_since.is_some() || !partners.any(has_missed_it))
    }

    /// The sets of voters whose disks may hold what this one lacks.
    fn sets_that_count(&self) -> &[Voters] {
        let first = if self.lone_voter().is_some() { self.voter_sets.len() - 1 } else { 0 };
        &self.voter_sets[first..]
    }

    /// The first two of four voters, if they can go on without the other two, which may have failed
    /// together in the middle of a move. Every majority includes one of the first two, and neither
    /// has restarted. Only the first two may do this, or both sides of a partition would.
    fn living_half(&self) -> Option<&[ReplicaId]> {
        let half = &self.voter_sets.iter().find(|voters| voters.len() == 4)?[..2];
        let is_in_every_majority = |voters: &Voters| match voters.len() {
            4 => voters.starts_with(half),
            count => count < 4 && half.iter().all(|id| voters.contains(id)),
        };
        let applies = self.has_waited
            && self.members().iter().any(|server| self.report_of(*server).is_none())
            && self.voter_sets.iter().all(is_in_every_majority)
            && half.iter().all(|id| self.lives(*id))
            && !self.domains.is_any_shared(half);
        applies.then_some(half)
    }

    /// Whether there are two voters and one has never restarted. Nothing was committed without it.
    fn is_pair_vouched_for(&self) -> bool {
        let is_vouched_for =
            |voters: &Voters| voters.len() == 2 && voters.iter().any(|id| self.lives(*id));
        self.voter_sets.iter().all(is_vouched_for)
    }

    /// Whether the replica with this very id answers.
    pub fn lives(&self, id: ReplicaId) -> bool {
        self.reports().any(|report| report.replica == id)
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.others.iter().chain([&self.own])
    }
}

/// Whether those of `voters` that are `is_among` some servers could have committed entries without
/// the rest: as a majority, or as the first two of four.
pub(crate) fn could_go_on_alone(
    voters: &[ReplicaId],
    is_among: impl Fn(&ServerId) -> bool,
) -> bool {
    let count = |voters: &[ReplicaId]| voters.iter().filter(|it| is_among(&it.server())).count();
    is_majority(count(voters), voters.len()) || (voters.len() == 4 && count(&voters[..2]) == 2)
}
