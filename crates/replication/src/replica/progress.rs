//! An entry's way through a replica: to the log, to the disk, to the caller, into a snapshot.

use std::mem;

use bytes::Bytes;
use meridian_world::Moment;
use raft::eraftpb::MessageType;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{Replica, set_voters, transfer::is_successors_request};
use crate::{
    Bug, Event, Message, Thrift,
    context::Context,
    entry::{Entry, Payload, Position, Snapshot},
    log::Log,
    message::{Body, RaftMessage},
    record::{Base, Record, WriteId},
    voters::{ReplicaId, Voters},
};

/// A log grows to this many times its snapshot before the next is taken. The spread keeps
/// replicas from all taking theirs at once.
const LOG_GROWTH: std::ops::Range<f64> = 5.0..8.0;
/// A journal counts for this share of its size. It may be huge, and the log is kept in memory.
const JOURNAL_SHARE: usize = 16;
/// More messages than this waiting for one write are dropped, like any lost message.
const MAX_HELD_MESSAGES: usize = 1024;

/// A write in flight, and what waits for it.
pub(super) struct Unsaved {
    write: WriteId,
    since: Moment,
    last: Position,
    commit: u64,
    held: Vec<Message>,
}

/// Marks a message that vouches for its sender's disk. Only [`Replica::send_when_saved`] makes one,
/// so such a message can't be sent any sooner. It takes no bytes on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AfterSave(());

/// When to take the next snapshot.
#[derive(Default)]
pub(super) struct Compaction {
    /// What has been applied since the last.
    applied_bytes: usize,
    /// The size of the last, and how much of that is a journal.
    state_bytes: usize,
    journal_bytes: usize,
    /// Drawn from [`LOG_GROWTH`], or 0 if the next is wanted soon.
    growth: f64,
    /// The index for which the caller has been asked for one.
    wanted_at: Option<u64>,
    /// The write that carries the last.
    saved_by: WriteId,
}

impl Compaction {
    /// What the last snapshot cost to make, as so many bytes of objects.
    fn cost_bytes(&self) -> usize {
        let journal_bytes = self.journal_bytes.min(self.state_bytes);
        self.state_bytes - journal_bytes + journal_bytes / JOURNAL_SHARE
    }

    fn is_due(&self, min_log_bytes: usize) -> bool {
        let unit_bytes = (self.cost_bytes() as f64).max(min_log_bytes as f64 / LOG_GROWTH.start);
        self.applied_bytes >= (unit_bytes * self.growth) as usize
    }
}

impl Replica {
    /// Carries out whatever the library has decided since the last call.
    pub(super) fn advance(&mut self, cx: &mut Context) {
        self.follow_role(cx);
        self.save_log(cx);
        self.apply_committed(cx);
        self.serve_when_ready(cx);
        if self.adjust_voters(cx) {
            self.save_log(cx);
        }
        self.transfer_in_lull(cx);
        self.send_raft_messages(cx);
        let committed = self.committed();
        cx.catch_up.settle(self.region, &mut self.raft.mut_store().loan, committed);
    }

    /// It is this region's turn to send more to the followers that are [behind](crate::catch_up).
    pub fn continue_catch_up(&mut self, cx: &mut Context) {
        let peers = self.leader_state.iter().flat_map(|leader_state| &leader_state.peers);
        let is_behind =
            |id: &u64| self.raft.prs().get(*id).is_some_and(|it| it.next_idx <= self.committed());
        let behind = Vec::from_iter(peers.map(|peer| peer.id.0).filter(is_behind));
        self.raft.mut_store().loan = cx.catch_up.lend(self.committed());
        behind.into_iter().for_each(|id| self.raft.send_append(id));
        self.advance(cx);
    }

    pub fn handle_saved(&mut self, cx: &mut Context, write: WriteId) {
        while let Some(saved) = self.unsaved.pop_front_if(|unsaved| unsaved.write <= write) {
            self.raft.on_persist_entries(saved.last.index, saved.last.term);
            self.saved_commit = saved.commit;
            cx.messages.extend(saved.held);
        }
        self.count_early_votes(cx);
        self.reopen_when_promised(cx);
        self.advance(cx);
    }

    pub fn handle_snapshot(&mut self, cx: &mut Context, state: Bytes) {
        let wanted_at = self.compaction.wanted_at.take();
        // The leader's snapshot may have overtaken the request.
        let Some(index) = wanted_at.filter(|index| *index > self.log().snapshot_index()) else {
            return;
        };
        self.plan_snapshot(cx, state.len());
        let log = self.raft.mut_store();
        log.compact(log.snapshot_at(index, state), self.compaction.cost_bytes());
        self.save_whole_log(cx);
        cx.counters.snapshots_taken += 1;
    }

    /// Makes all its records on the disk garbage, with a new snapshot if anything has happened since the last.
    pub fn save_afresh(&mut self, cx: &mut Context) {
        if self.unsaved.front().is_some_and(|oldest| oldest.write <= self.compaction.saved_by) {
            return;
        }
        if self.applied() <= self.log().snapshot_index() {
            self.save_whole_log(cx);
        } else if cx.health.thrift == Thrift::None || !cx.has_ample_room() {
            self.want_snapshot(cx);
        }
    }

    fn save_whole_log(&mut self, cx: &mut Context) {
        let log = self.log();
        let base = log.latest_snapshot().cloned().map_or(Base::Nothing, Base::Snapshot);
        let rest = log.after(log.snapshot_index()).cloned().collect();
        self.save(cx, base, rest);
    }

    fn want_snapshot(&mut self, cx: &mut Context) {
        if self.compaction.wanted_at.is_none() {
            self.compaction.wanted_at = Some(self.applied());
            cx.events.push(Event::WantSnapshot { region: self.region });
        }
    }

    /// Starts the caller's state from the log's snapshot.
    pub(super) fn restore_state(&mut self, cx: &mut Context) {
        if let Some(Snapshot { position, state, .. }) = self.log().latest_snapshot().cloned() {
            self.raft.raft_log.applied = position.index;
            self.plan_snapshot(cx, state.len());
            cx.events.push(Event::Restored { region: self.region, state });
        }
    }

    pub(super) fn save(&mut self, cx: &mut Context, base: Base, entries: Vec<Entry>) {
        (self.header.term, self.header.commit) = (self.raft.term, self.committed());
        self.header.newest_revision = cx.roster.own.newest_revision;
        let is_afresh = base.records_needed().is_some();
        let record = Record { region: self.region, header: self.header, base, entries };
        let (write, last, commit) = (cx.writes.push(record), self.log().last(), self.committed());
        if is_afresh {
            self.compaction.saved_by = write;
        }
        match self.unsaved.back_mut() {
            Some(unsaved) if unsaved.write == write => {
                (unsaved.last, unsaved.commit) = (last, commit)
            }
            _ => self.unsaved.push_back(Unsaved {
                write,
                since: cx.now,
                last,
                commit,
                held: Vec::new(),
            }),
        }
    }

    pub(super) fn save_header(&mut self, cx: &mut Context) {
        let base = if self.log().is_blank() { Base::Nothing } else { Base::Earlier };
        self.save(cx, base, Vec::new());
    }

    /// An index up to which the disk knows every change of voters to be committed.
    pub(super) fn voters_saved_to(&self) -> u64 {
        if self.unsaved.is_empty() { self.committed() } else { self.saved_commit }
    }

    /// Whether its acknowledgements are late for want of a write, so that no entries need be sent again.
    fn waits_for_disk(&self, cx: &Context) -> bool {
        let is_late = |oldest: &Unsaved| cx.now - oldest.since >= cx.config.heartbeat;
        cx.is_disk_behind() || self.unsaved.front().is_some_and(is_late)
    }

    /// Sends a message that vouches for the disk, once the disk has all that this replica knows.
    pub(super) fn send_when_saved(
        &mut self,
        cx: &mut Context,
        to: ReplicaId,
        body: impl FnOnce(AfterSave) -> Body,
    ) {
        let message = self.address(cx, to, body(AfterSave(())));
        match self.unsaved.back_mut() {
            None => cx.messages.push_back(message),
            Some(unsaved) if unsaved.held.len() < MAX_HELD_MESSAGES => unsaved.held.push(message),
            Some(_) => {}
        }
    }

    pub(super) fn save_log(&mut self, cx: &mut Context) {
        if let Some(snapshot) = self.raft.snap() {
            let snapshot = Snapshot { past: mem::take(&mut self.offered_past), ..snapshot.into() };
            *self.raft.mut_store() = Log::starting_at(Some(snapshot.clone()));
            self.raft.raft_log.stable_snap(snapshot.position.index);
            self.save(cx, Base::Snapshot(snapshot), Vec::new());
            self.restore_state(cx);
            cx.counters.snapshots_installed += 1;
        }
        let entries: Vec<_> =
            self.raft.raft_log.unstable_entries().iter().map(Entry::from).collect();
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            let overwrites = first.position.index <= self.log().last().index;
            cx.counters.suffixes_overwritten += u64::from(overwrites);
            entries.iter().for_each(|entry| self.raft.mut_store().append(entry.clone()));
            self.raft.raft_log.stable_entries(last.position.index, last.position.term);
            self.save(cx, Base::Earlier, entries);
        } else if self.raft.term != self.header.term {
            self.save_header(cx);
        }
    }

    /// A committed entry is on a majority's disks, so it needn't wait for this one.
    fn apply_committed(&mut self, cx: &mut Context) {
        let (region, applied, committed) = (self.region, self.applied(), self.committed());
        if applied == committed {
            return;
        }
        let mut new_voters: Option<Voters> = None;
        let is_leading =
            self.leader_state.as_ref().is_some_and(|leader_state| leader_state.is_serving);
        let published_early = is_leading && cx.config.has_bug(Bug::PublishBeforeCommit);
        for entry in self.raft.store().after(applied).take((committed - applied) as usize) {
            self.compaction.applied_bytes += entry.size_bytes();
            match &entry.payload {
                Payload::Opening => {}
                Payload::Data(_) if published_early => {}
                Payload::Data(data) => {
                    self.leader_state
                        .iter_mut()
                        .for_each(|leader_state| leader_state.note_committed(data.len()));
                    cx.events.push(Event::Committed { region, entry: data.clone() });
                }
                Payload::Voters(voters) => new_voters = Some(voters.clone()),
            }
        }
        self.raft.raft_log.applied = committed;
        if self.compaction.is_due(cx.config.min_log_bytes) && cx.health.thrift == Thrift::None {
            self.want_snapshot(cx);
        }
        if let Some(voters) = new_voters {
            self.apply_voters(cx, &voters);
        }
        self.establish_when_committed(cx);
        // Fewer voters may mean that more is committed.
        self.apply_committed(cx);
    }

    fn apply_voters(&mut self, cx: &mut Context, voters: &[ReplicaId]) {
        if self.leader_state.is_some() && !voters.contains(&self.id()) {
            self.step_down(cx);
        }
        set_voters(&mut self.raft, voters);
        self.seat_voters(cx, voters);
        if self.header.commit < self.committed() {
            // A recovery needn't wait for a former voter if the disk knows that it was removed.
            self.save_header(cx);
        }
    }

    fn send_raft_messages(&mut self, cx: &mut Context) {
        let mut messages = mem::take(&mut self.raft.msgs);
        for mut message in messages.drain(..) {
            let (to, kind) = (ReplicaId(message.to), message.msg_type);
            if kind == MessageType::MsgSnapshot {
                (message.commit, message.commit_term) = self.raft.raft_log.commit_info();
            } else if kind == MessageType::MsgHeartbeat {
                message.context = cx.probe.encode();
            } else if kind == MessageType::MsgHeartbeatResponse {
                message.commit = self.voters_saved_to();
                message.reject = self.waits_for_disk(cx);
            } else if kind == MessageType::MsgTimeoutNow {
                message.index = self.raft.raft_log.last_index();
            }
            let is_urgent = is_successors_request(&message);
            let is_in_parts = message.get_snapshot().data.len() > cx.config.part_bytes;
            let mut message = RaftMessage::from(message);
            if kind == MessageType::MsgSnapshot {
                message.past = self.log().latest_snapshot().map(|it| it.past.clone().into());
            }
            let body = Body::Raft(message);
            match kind {
                _ if is_urgent => self.send(cx, to, body),
                MessageType::MsgAppendResponse if cx.config.has_bug(Bug::AckBeforeFsync) => {
                    self.send(cx, to, body);
                }
                MessageType::MsgAppendResponse
                | MessageType::MsgRequestVote
                | MessageType::MsgRequestVoteResponse => self.send_when_saved(cx, to, |_| body),
                // To the library they are lost, and it sends them again when the peer next answers.
                MessageType::MsgAppend | MessageType::MsgSnapshot if self.spares(cx, to) => {}
                MessageType::MsgAppend => self.send_log(cx, to, body),
                MessageType::MsgSnapshot => {
                    if self.may_send_snapshot(to)
                        && self.leader_state.as_mut().is_none_or(|it| it.take_turn_for_snapshot(to))
                    {
                        self.send_log(cx, to, body);
                    }
                    // Assume that it arrives. If not, the next probe is rejected and it goes again.
                    if !is_in_parts {
                        self.command(MessageType::MsgSnapStatus, to);
                    }
                }
                // Heartbeats and their answers never wait, so a slow disk causes no election.
                _ => self.send(cx, to, body),
            }
        }
        messages.append(&mut self.raft.msgs);
        self.raft.msgs = messages;
    }

    /// Sends entries or a snapshot. A lone voter first saves them, since it proves nothing else
    /// about its disk than that nobody has more (see `lone.rs`).
    fn send_log(&mut self, cx: &mut Context, to: ReplicaId, body: Body) {
        if self.is_alone(cx) {
            self.send_when_saved(cx, to, |_| body);
        } else {
            self.send(cx, to, body);
        }
    }

    pub fn hasten_snapshot(&mut self) {
        self.compaction.growth = 0.0;
    }

    pub fn set_journal_bytes(&mut self, bytes: usize) {
        self.compaction.journal_bytes = bytes;
    }

    fn plan_snapshot(&mut self, cx: &mut Context, state_bytes: usize) {
        let growth = cx.rng.random_range(LOG_GROWTH);
        self.compaction = Compaction { applied_bytes: 0, state_bytes, growth, ..self.compaction };
    }
}
