//! Taking up a vote again after an orderly stop.
//!
//! A restarted replica is a stranger because its disk may be old. But a process that stops in order
//! can say exactly what each of its voters had: that is the voter's *seat*. A later process whose log
//! has all of that may bear the voter's id, and to Raft the voter has only slept. So its group needs
//! no change of voters, and can go on even if another member has died meanwhile.
//!
//! Two conditions keep that safe.
//!
//! - **A seat is given to one process at most**, which the shell sees to. A second would not know
//!   what the first had acknowledged.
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
    Message, context::Context, entry::Position, message::Body, record::Header,
    survey::could_go_on_alone, voters::ReplicaId,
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
        let Seat { id, applied, .. } = held.seat;
        let applied = applied.max(self.applied());
        for &partner in self.log().voters_at(applied) {
            if self.needs_one_of([id, partner], applied) {
                self.send(cx, partner, Body::SeatClaim(id));
            }
        }
    }

    pub(super) fn handle_seat_claim(&self, cx: &mut Context, claimant: ReplicaId, seat: ReplicaId) {
        if self.needs_one_of([seat, self.id()], self.applied()) {
            self.send(cx, claimant, Body::SeatKept(seat));
        }
    }

    /// The answer has come to this replica's own random id, so it is no older than this process.
    pub(super) fn handle_seat_kept(&mut self, cx: &mut Context, seat: ReplicaId) {
        if self.fillable_seat(cx).is_some_and(|held| held.seat.id == seat)
            && let Some(held) = self.held_seat.take()
        {
            self.take_seat(cx, &held.seat);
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
