//! Taking up a vote again after an orderly stop.
//!
//! A restarted replica is a stranger because its disk may be old. But a process that stops in order
//! can say exactly what each of its voters had: that is the voter's *seat*. A later process whose log
//! has all of that may bear the voter's id, and to Raft the voter has only slept. So its group needs
//! no change of voters, and can go on even if another member has died meanwhile.
//!
//! Two conditions keep that safe.
//!
//! - **A seat is taken by one process at most.** A second would not know what the first had
//!   acknowledged. No disk can see to that, since any may be put back. So it takes the word of two
//!   processes that have run ever since the stop, and each gives that once. One is the directory,
//!   which the shell asks. The other is a partner, and the successor tells every partner that it came.
//! - **It is taken only on the word of a living voter, given to this very process**, and only of one
//!   without which the group could have done nothing meanwhile. A process that wasn't given the seat may
//!   have had a vote since, which this disk knows nothing of, and such a voter would have helped with that.
//!   After a stop of all there is none: the folders and their seats may have been copied, so the group
//!   must restart with a leap (see `fork.rs`).

use std::{iter, mem};

use meridian_world::{Moment, RegionId, ServerId};
use serde::{Deserialize, Serialize};

use super::{Replica, new_raft};
use crate::{
    Message,
    context::Context,
    entry::Position,
    message::Body,
    record::Header,
    survey::could_go_on_alone,
    voters::{ReplicaId, Voters},
};

/// For so long a replica that a leader has enrolled goes on waiting for an answer to its claim.
const HEARTBEATS_TO_WAIT: u32 = 3;

/// What one region's voter had when its process stopped in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    region: RegionId,
    id: ReplicaId,
    lineage: u64,
    term: u64,
    /// It has acknowledged nothing beyond this.
    saved: Position,
    /// Its voters are those at this index.
    applied: u64,
    /// Rises each time that the id is passed on.
    number: u32,
    /// The claims to its partners' seats that it had heard of.
    claims: Vec<Claim>,
}

/// One process's claim to one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    id: ReplicaId,
    number: u32,
    /// The tag of the random id that the claimant started with.
    by: u32,
}

/// What a replica knows of the seats that have been claimed in its group.
#[derive(Default)]
pub(super) struct Succession {
    /// For each partner, the first claim to its latest seat. A voter that was dropped may return under its id.
    claims: Vec<Claim>,
    /// The claim by which this process took a seat.
    own: Option<Claim>,
    /// The partners that have answered it.
    told: Voters,
    next_telling: Moment,
}

impl Seat {
    pub(crate) fn region(&self) -> RegionId {
        self.region
    }
}

/// A seat that waits for a partner's word.
pub(super) struct HeldSeat {
    seat: Seat,
    /// The id and the log that the replica started with. Once either changes, it has gone its own way.
    started_as: (ReplicaId, Position),
    /// When a leader first spoke to that id.
    enrolled_at: Option<Moment>,
    next_claim: Moment,
}

impl HeldSeat {
    fn claim(&self) -> Claim {
        Claim { id: self.seat.id, number: self.seat.number, by: self.started_as.0.tag() }
    }
}

impl Replica {
    /// Ends this replica's life. Returns its seat, if it was one of several voters.
    pub fn vacate(&mut self, cx: &mut Context) -> Option<Seat> {
        let saved = self.log().position_at(self.raft.raft_log.persisted.max(self.applied()));
        let has_seat = self.is_voter() && self.voters().len() > 1 && !self.is_provisional();
        let seat = Seat {
            region: self.region,
            id: self.id(),
            lineage: self.header.lineage,
            term: self.raft.term,
            saved: saved.filter(|_| has_seat)?,
            applied: self.applied(),
            number: self.succession.own.map_or(0, |claim| claim.number + 1),
            claims: self.succession.claims.clone(),
        };
        self.retire(cx, self.raft.term);
        Some(seat)
    }

    /// Gives a replica that has just started the seat that its server's last process left.
    pub fn hold_seat(&mut self, seat: Seat) {
        let started_as = (self.id(), self.log().last());
        self.held_seat =
            Some(HeldSeat { seat, started_as, enrolled_at: None, next_claim: Moment(0) });
    }

    /// Asks each partner that would know whether the seat's voter has been replaced.
    pub(super) fn claim_seat_when_due(&mut self, cx: &mut Context) {
        let Some(held) = self.fillable_seat(cx).filter(|held| cx.now >= held.next_claim) else {
            return;
        };
        held.next_claim = cx.now + cx.config.heartbeat;
        let (claim, applied) = (held.claim(), held.seat.applied);
        let applied = applied.max(self.applied());
        for &partner in self.log().voters_at(applied) {
            if self.needs_one_of([claim.id, partner], applied) {
                self.send(cx, partner, Body::SeatClaim(claim));
            }
        }
    }

    /// Repeats the claim to a seat that it has taken, until every partner would refuse a second.
    pub(super) fn tell_of_seat_when_due(&mut self, cx: &mut Context) {
        let is_due =
            |claim: &Claim| claim.id == self.id() && cx.now >= self.succession.next_telling;
        let Some(claim) = self.succession.own.filter(is_due) else { return };
        let mut told = mem::take(&mut self.succession.told);
        told.retain(|partner| self.voters().contains(partner));
        for &partner in self.voters().iter().filter(|id| **id != claim.id && !told.contains(id)) {
            self.send(cx, partner, Body::SeatClaim(claim));
        }
        self.succession.told = told;
        self.succession.next_telling = cx.now + cx.config.heartbeat;
    }

    pub(super) fn handle_seat_claim(&mut self, cx: &mut Context, from: ReplicaId, claim: Claim) {
        let mut claims = mem::take(&mut self.succession.claims);
        claims.retain(|it| {
            if it.id == claim.id {
                it.number >= claim.number
            } else {
                it.id.server() != claim.id.server() || self.voters().contains(&it.id)
            }
        });
        if claims.iter().all(|it| it.id != claim.id) {
            claims.push(claim);
        }
        let is_first = claims.contains(&claim);
        self.succession.claims = claims;
        if from == claim.id
            || (is_first && self.needs_one_of([claim.id, self.id()], self.applied()))
        {
            self.send(cx, from, Body::SeatKept(claim));
        }
    }

    /// The answer names this very process's claim, so it is no older than this process.
    pub(super) fn handle_seat_kept(&mut self, cx: &mut Context, from: ReplicaId, claim: Claim) {
        if self.fillable_seat(cx).is_some_and(|held| held.claim() == claim)
            && let Some(held) = self.held_seat.take()
        {
            self.take_seat(cx, &held.seat);
            let (told, next_telling) = (Voters::new(), cx.now + cx.config.heartbeat);
            self.succession =
                Succession { claims: held.seat.claims, own: Some(claim), told, next_telling };
        }
        if self.succession.own == Some(claim) && !self.succession.told.contains(&from) {
            self.succession.told.push(from);
        }
    }

    /// Whether to ignore `message`, since it would make this replica a learner while its claim may yet be answered.
    pub(super) fn puts_off_enrolment(&mut self, cx: &Context, message: &Message) -> bool {
        let is_early = |held: &mut HeldSeat| {
            cx.now - *held.enrolled_at.get_or_insert(cx.now)
                < cx.config.heartbeat * HEARTBEATS_TO_WAIT
        };
        matches!(message.body, Body::Raft(_))
            && message.to == self.id()
            && self.fillable_seat(cx).is_some_and(is_early)
    }

    /// Whether both are voters from the index `applied` on, and the others can do nothing by themselves.
    /// Then while one of them is away, every change of voters passes through the other's log.
    fn needs_one_of(&self, pair: [ReplicaId; 2], applied: u64) -> bool {
        let later = self.log().voters_after(applied).map(|voters| &voters[..]);
        let is_other = |server: &ServerId| pair.iter().all(|id| id.server() != *server);
        pair[0] != pair[1]
            && iter::once(self.log().voters_at(applied)).chain(later).all(|voters| {
                pair.iter().all(|id| voters.contains(id)) && !could_go_on_alone(voters, is_other)
            })
    }

    /// The seat that it holds. One that it can no longer fill is given up.
    fn fillable_seat(&mut self, cx: &Context) -> Option<&mut HeldSeat> {
        let held = self.held_seat.as_ref()?;
        if held.started_as != (self.id(), self.log().last()) || !self.can_fill(cx, &held.seat) {
            self.held_seat = None;
        }
        self.held_seat.as_mut()
    }

    fn take_seat(&mut self, cx: &mut Context, seat: &Seat) {
        let commit = self.committed().max(seat.applied);
        let header = Header { term: seat.term, commit, ..self.header };
        let (applied, log) = (self.applied(), mem::take(self.raft.mut_store()));
        self.raft = new_raft(seat.id, log, header);
        self.raft.raft_log.applied = applied;
        // It may have voted in this term, so it gives no other vote in it.
        self.raft.vote = seat.id.0;
        // Its whole log is on the disk, so at most a snapshot of that is being saved.
        self.unsaved.clear();
        self.search.begin_life();
        self.wait_for_election(cx);
        self.save_header(cx);
        self.advance(cx);
        cx.counters.seats_taken += 1;
    }

    /// Whether this replica has all that the seat's voter had, and has promised nothing since.
    fn can_fill(&self, cx: &Context, seat: &Seat) -> bool {
        let has_its_log = self.log().position_at(seat.saved.index) == Some(seat.saved)
            || self.log().snapshot_index() > seat.saved.index;
        has_its_log
            && seat.id.server() == cx.config.me
            && seat.lineage == self.header.lineage
            && seat.term >= self.raft.term
            && self.leader_state.is_none()
            && !self.is_passed_over(cx)
    }
}
