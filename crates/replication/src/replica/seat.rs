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
//! - **It is taken only when a living voter speaks to its id.** After a stop of all, the folders and
//!   their seats may have been copied, so the group must restart with a leap (see `fork.rs`). And a
//!   process that wasn't given the seat may have had a vote since, which this disk knows nothing of.

use std::mem;

use meridian_world::{Moment, RegionId};
use serde::{Deserialize, Serialize};

use super::{Replica, new_raft};
use crate::{
    Message, context::Context, entry::Position, message::Body, record::Header, voters::ReplicaId,
};

/// For so long a leader that has enrolled a stranger is given to speak to that one's seat.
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

/// A seat that waits to be spoken to.
pub(super) struct HeldSeat {
    seat: Seat,
    /// The id and the log that the replica started with. Once either changes, it has gone its own way.
    started_as: (ReplicaId, Position),
    /// When a leader first spoke to that id.
    enrolled_at: Option<Moment>,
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
        self.held_seat = Some(HeldSeat { seat, started_as, enrolled_at: None });
    }

    /// Takes the seat that it holds, if `message` is the library's and is for the seat's id. Returns whether
    /// to ignore the message, since it would make this replica a learner while the seat may yet be called for.
    pub(super) fn review_seat(&mut self, cx: &mut Context, message: &Message) -> bool {
        let is_from_raft = matches!(message.body, Body::Raft(_));
        let Some(mut held) = self.held_seat.take_if(|_| is_from_raft) else { return false };
        if held.started_as != (self.id(), self.log().last()) || !self.can_fill(cx, &held.seat) {
            return false;
        } else if message.to == held.seat.id {
            self.take_seat(cx, &held.seat);
            return false;
        }
        let is_early = |at: &mut Moment| cx.now - *at < cx.config.heartbeat * HEARTBEATS_TO_WAIT;
        let waits = message.to == self.id() && is_early(held.enrolled_at.get_or_insert(cx.now));
        self.held_seat = Some(held);
        waits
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
