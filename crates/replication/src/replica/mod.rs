//! One region's replica on this server.
//!
//! The Raft library decides votes, log matching and commitment. Time, the disk and membership are
//! ours: we never call its `tick`, whose timeouts come from a random source that no seed replays.

mod confirmation;
mod congestion;
mod doubt;
mod election;
mod fork;
mod leader;
mod lone;
mod membership;
mod next_voters;
mod progress;
mod recovery;
mod seat;
mod slow_voters;
mod transfer;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};
use raft::{
    Raft, StateRole,
    eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType},
};
use smallvec::SmallVec;

pub use self::confirmation::Probe;
pub use self::{doubt::ForgottenRestart, fork::Fork, seat::Seat};
use self::{
    election::ElectionTimer,
    leader::LeaderState,
    lone::Witnesses,
    progress::{Compaction, Unsaved},
    recovery::Search,
    seat::{HeldSeat, Succession},
    slow_voters::Progress,
};
pub(crate) use self::{progress::AfterSave, seat::Claim, slow_voters::SlowTogether};
use crate::{
    Bug, Event, Message, Role, Status,
    context::Context,
    entry::{Position, Snapshot},
    log::Log,
    message::Body,
    past::Past,
    record::{Base, Header},
    voters::{ReplicaId, Voters, voter_on},
};

/// Entries are sent in messages of about this size, or singly if they are larger.
const MESSAGE_BYTES: u64 = 1 << 20;
/// Few enough that a follower catching up doesn't flood the link that all regions share.
const MESSAGES_IN_FLIGHT: usize = 16;

pub(crate) struct Replica {
    region: RegionId,
    raft: Raft<Log>,
    /// As last sent to the disk.
    header: Header,
    placement: SmallVec<[ServerId; 3]>,
    unsaved: VecDeque<Unsaved>,
    /// The commit index in the last write known to be saved.
    saved_commit: u64,
    compaction: Compaction,
    election_timer: ElectionTimer,
    /// When the last of the library's messages came, other than of a pre-vote.
    raft_heard_at: Moment,
    /// By server, the answers that a candidate got before its own term was saved.
    early_votes: BTreeMap<ServerId, eraftpb::Message>,
    /// The last term for which a leader told it to stand.
    summoned_for: u64,
    progress: Progress,
    /// That of the last snapshot that it was sent, until the library has taken the snapshot.
    offered_past: Past,
    search: Search,
    witnesses: Witnesses,
    held_seat: Option<HeldSeat>,
    succession: Succession,
    /// Present while the library takes this replica for the leader.
    leader_state: Option<LeaderState>,
}

impl Replica {
    pub fn new(cx: &mut Context, region: RegionId, header: Header, log: Log) -> Self {
        cx.roster.note_revision(header.newest_revision);
        let old_id = voter_on(log.voters_at(header.commit), cx.config.me);
        let id = match old_id {
            Some(old_id) if cx.config.has_bug(Bug::VoteFromOldDisk) => old_id,
            _ => ReplicaId::fresh(cx.config.me, &mut cx.rng),
        };
        let mut replica = Self {
            region,
            raft: new_raft(id, log, header),
            header,
            placement: SmallVec::new(),
            unsaved: VecDeque::new(),
            saved_commit: 0,
            compaction: Compaction::default(),
            election_timer: ElectionTimer::new(cx),
            raft_heard_at: cx.now,
            summoned_for: 0,
            progress: Progress::default(),
            early_votes: BTreeMap::new(),
            offered_past: Past::default(),
            search: Search::default(),
            witnesses: Witnesses::default(),
            held_seat: None,
            succession: Succession::default(),
            leader_state: None,
        };
        replica.restore_state(cx);
        replica.advance(cx);
        replica
    }

    pub fn found(&mut self, cx: &mut Context, servers: &[ServerId], genesis: Bytes) {
        if self.header != Header::default() || self.is_passed_over(cx) {
            return;
        }
        let voters = servers.iter().copied().map(ReplicaId::founder).collect();
        let snapshot = Snapshot::genesis(voters, genesis);
        let Position { term, index: commit } = snapshot.position;
        let header = Header { term, commit, ..Header::default() };
        let log = Log::starting_at(Some(snapshot.clone()));
        self.raft = new_raft(ReplicaId::founder(cx.config.me), log, header);
        self.set_placement(servers);
        self.save(cx, Base::Snapshot(snapshot), Vec::new());
        self.restore_state(cx);
        self.election_timer.expect_first_election(cx, servers[0] == cx.config.me);
    }

    pub fn set_placement(&mut self, servers: &[ServerId]) {
        self.placement = servers.into();
    }

    pub fn handle_message(&mut self, cx: &mut Context, message: Message) {
        if self.was_recovered_apart_from(cx, &message) {
            cx.fork.get_or_insert(Fork { region: self.region, server: message.from.server() });
            return;
        }
        if message.lineage < self.header.lineage {
            // Whatever it said, our answer's lineage tells it that it has been overruled.
            return self.send(cx, message.from, Body::Answer(self.report(cx)));
        }
        if message.lineage > self.header.lineage {
            cx.counters.copies_overruled += u64::from(!self.log().is_blank());
            cx.kept.keep(&mut cx.writes, self.region, self.header, self.raft.store());
            self.delete_copy(cx, Header { lineage: message.lineage, ..Header::default() });
        }
        if self.has_forked_from(cx, &message) {
            cx.fork.get_or_insert(Fork { region: self.region, server: message.from.server() });
            return;
        }
        if self.puts_off_enrolment(cx, &message) {
            return;
        }
        self.note_progress(cx, &message);
        if message.payload_bytes() > 0 && (cx.is_disk_behind() || self.sheds_entries(cx)) {
            cx.counters.appends_shed += 1;
            return;
        }
        self.raft.mut_store().loan = cx.catch_up.lend(self.committed());
        let Message { from, to, body, .. } = message;
        match body {
            Body::Ask(report) => self.handle_ask(cx, report),
            Body::Answer(report) => self.handle_report(cx, report, to == self.id()),
            // Its log may be of another history, so it can follow nobody.
            _ if self.is_provisional() => {}
            _ if self.is_passed_over(cx) => {}
            Body::Fence(fence) => self.handle_fence(cx, from, to, fence),
            _ if to != self.id() => {}
            Body::Raft(mut raft) => {
                self.offered_past = raft.past.take().map(|past| *past).unwrap_or_default();
                if let Some(message) = raft.unpack(from, to) {
                    self.handle_raft(cx, message);
                }
            }
            Body::Promise(_) => self.handle_promise(cx, from),
            Body::SnapshotPart(_) | Body::PartReceipt(_) => {}
            Body::SignOfLife { term, probe } => self.handle_sign_of_life(cx, from, term, probe),
            Body::SeatClaim(claim) => self.handle_seat_claim(cx, from, claim),
            Body::SeatKept(claim) => self.handle_seat_kept(cx, from, claim),
            Body::Refusal => self.handle_refusal(cx),
            Body::Dismissal(position) => self.handle_dismissal(cx, position),
        }
        self.advance(cx);
    }

    pub fn handle_timeout(&mut self, cx: &mut Context) {
        self.tell_of_seat_when_due(cx);
        if self.is_provisional() && self.leader_state.is_some() {
            self.suspend_if_growth_was_missed(cx);
        }
        if self.leader_state.is_some() {
            self.keep_leading(cx);
        } else if self.leader(cx).is_none() && !self.is_dormant(cx) {
            self.claim_seat_when_due(cx);
            self.stand_when_due(cx);
            self.search_when_due(cx);
            self.advance(cx);
        }
    }

    pub fn status(&self, cx: &Context) -> Option<Status> {
        let role = match &self.leader_state {
            Some(leader_state) if leader_state.is_serving => Role::Leader,
            _ if self.is_voter() => Role::Voter,
            _ => Role::Learner,
        };
        (!self.is_dormant(cx)).then(|| Status {
            region: self.region,
            role,
            leader: self.leader(cx).map(ReplicaId::server),
            voters: self.voters().iter().map(|voter| voter.server()).collect(),
            working: self.working_voters(cx),
            term: self.raft.term,
            committed: self.committed(),
            last: self.log().last().index,
            is_settled: self.is_settled(cx),
            obstacle: self.obstacle(cx),
            unheard: self.unheard(cx),
            risk: self.risk(cx),
            last_recovery: self.last_recovery(cx).max(self.lineage_number()),
            lineage: self.lineage_number(),
            could_restart_with: self.could_restart_with(cx),
        })
    }

    /// Gives up its vote, its lead and any bid, if it has just learned that it was passed over.
    pub fn stop_if_passed_over(&mut self, cx: &mut Context) {
        if self.is_passed_over(cx) && !self.log().is_blank() {
            self.retire(cx, self.raft.term);
            self.advance(cx);
        }
    }

    /// Whether a recovery was forced on another copy, of which this one has had nothing. Whatever it
    /// helped to commit would be thrown away when that copy is heard of.
    fn is_passed_over(&self, cx: &Context) -> bool {
        self.lineage_number() < self.last_recovery(cx)
    }

    /// The number of the last forced recovery that this copy has been through.
    pub fn lineage_number(&self) -> u32 {
        (self.header.lineage >> 32) as u32
    }

    fn last_recovery(&self, cx: &Context) -> u32 {
        cx.last_recoveries.get(&self.region).copied().unwrap_or(0)
    }

    fn handle_raft(&mut self, cx: &mut Context, mut message: eraftpb::Message) {
        if self.leader(cx).is_none() {
            // The library refuses to vote for as long as it believes in a leader.
            self.raft.leader_id = raft::INVALID_ID;
        }
        self.avoid_learners_term(&mut message);
        let (from, kind, term) = (ReplicaId(message.from), message.msg_type, message.term);
        if !matches!(kind, MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse)
        {
            self.raft_heard_at = cx.now;
        }
        if kind == MessageType::MsgRequestPreVote {
            self.make_way_or_stand(cx, &message);
        }
        if is_response(kind) && self.is_being_dropped(from) {
            return;
        }
        if self.is_early_vote(&message) {
            self.early_votes.insert(from.server(), message);
            return;
        }
        if kind == MessageType::MsgHeartbeat {
            // The library would panic on being told to commit what it doesn't hold.
            message.commit = message.commit.min(self.log().last().index);
            if term == self.raft.term {
                self.give_sign_of_life_if_congested(cx, from, &message.context);
            }
        }
        if kind == MessageType::MsgTimeoutNow {
            // If the leader has gone on writing, this replica would depose it and then lose.
            if self.is_leaving_lone_voter() || message.index < self.raft.raft_log.last_index() {
                return;
            }
            self.summoned_for = term.saturating_add(1);
        }
        if kind == MessageType::MsgSnapshot {
            let committed = Position { term: message.commit_term, index: message.commit };
            self.header.horizon = self.header.horizon.max(committed);
        }
        if self.leader_state.is_some() && term == self.raft.term {
            self.hear_follower(cx, message);
        } else {
            self.step(message);
        }
        if term == self.raft.term && self.raft.state == StateRole::Follower {
            self.note_word_from(cx, from, kind);
        }
    }

    fn handle_dismissal(&mut self, cx: &mut Context, position: Position) {
        let is_wanted = self.placement.contains(&cx.config.me);
        if !is_wanted && !self.log().is_blank() && position >= self.report(cx).position {
            cx.counters.copies_deleted += 1;
            let term = self.raft.term.max(position.term);
            self.delete_copy(cx, Header { term, commit: 0, horizon: position, ..self.header });
        }
    }

    fn delete_copy(&mut self, cx: &mut Context, header: Header) {
        self.stop_leading(cx);
        if !self.log().is_blank() {
            let region = self.region;
            cx.events.withdraw(&Event::WantSnapshot { region });
            cx.events.push(Event::Removed { region });
        }
        self.compaction = Compaction::default();
        self.forget_witnesses();
        self.header = header;
        self.begin_life(cx, Log::default(), header);
        self.save(cx, Base::Nothing, Vec::new());
    }

    /// Ends this replica's life as a restart would, and keeps its log under a new id in `term`.
    fn retire(&mut self, cx: &mut Context, term: u64) {
        self.stop_leading(cx);
        let header = Header { term, commit: self.committed(), ..self.header };
        let (applied, log) = (self.applied(), mem::take(self.raft.mut_store()));
        self.begin_life(cx, log, header);
        self.raft.raft_log.applied = applied;
        // The new life takes its whole log for saved, so it must not speak before this write is.
        self.save_header(cx);
    }

    fn begin_life(&mut self, cx: &mut Context, log: Log, header: Header) {
        self.raft = new_raft(ReplicaId::fresh(cx.config.me, &mut cx.rng), log, header);
        self.unsaved.clear();
        self.early_votes.clear();
        self.saved_commit = 0;
        self.election_timer = ElectionTimer::new(cx);
        self.search.begin_life();
    }

    fn step(&mut self, message: eraftpb::Message) {
        self.raft.step(message).expect("only proposals are refused, and we step none");
    }

    /// Gives the library a local command about `peer`.
    fn command(&mut self, msg_type: MessageType, peer: ReplicaId) {
        self.step(eraftpb::Message { msg_type, from: peer.0, ..Default::default() });
    }

    fn send(&self, cx: &mut Context, to: ReplicaId, body: Body) {
        if !self.search.must_keep_silent() {
            cx.messages.push_back(self.address(cx, to, body));
        }
    }

    fn address(&self, cx: &Context, to: ReplicaId, body: Body) -> Message {
        let (region, lineage, sender) = (self.region, self.header.lineage, cx.roster.own);
        Message {
            region,
            lineage,
            committed: self.last_committed(),
            from: self.id(),
            to,
            sender,
            body,
        }
    }

    fn id(&self) -> ReplicaId {
        ReplicaId(self.raft.id)
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    fn applied(&self) -> u64 {
        self.raft.raft_log.applied
    }

    fn voters(&self) -> &[ReplicaId] {
        self.log().voters_at(self.applied())
    }

    fn is_voter(&self) -> bool {
        self.voters().contains(&self.id())
    }

    /// It neither holds a copy nor should, and exists only to say so.
    fn is_dormant(&self, cx: &Context) -> bool {
        self.log().is_blank() && !self.placement.contains(&cx.config.me)
    }
}

fn is_response(kind: MessageType) -> bool {
    use MessageType::*;
    matches!(
        kind,
        MsgAppendResponse
            | MsgHeartbeatResponse
            | MsgRequestVoteResponse
            | MsgRequestPreVoteResponse
    )
}

fn new_raft(id: ReplicaId, log: Log, header: Header) -> Raft<Log> {
    let config = raft::Config {
        id: id.0,
        pre_vote: true,
        check_quorum: true,
        skip_bcast_commit: true,
        max_size_per_msg: MESSAGE_BYTES,
        max_inflight_msgs: MESSAGES_IN_FLIGHT,
        ..raft::Config::default()
    };
    let voters = Voters::from(log.voters_at(header.commit));
    let silence = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, log, &silence).expect("the settings are constant and valid");
    raft.enable_group_commit(true);
    raft.term = header.term;
    raft.raft_log.commit_to(header.commit);
    set_voters(&mut raft, &voters);
    raft
}

/// The library changes one voter at a time. Only a leader acts on the steps between, and a
/// leader's voters never change by more than one.
fn set_voters(raft: &mut Raft<Log>, voters: &[ReplicaId]) {
    let mut old = raft.prs().conf().to_conf_state().voters;
    old.sort_unstable();
    for &voter in voters.iter().filter(|voter| !old.contains(&voter.0)) {
        change_member(raft, ConfChangeType::AddNode, voter);
    }
    for voter in old.into_iter().map(ReplicaId).filter(|voter| !voters.contains(voter)) {
        change_member(raft, ConfChangeType::RemoveNode, voter);
    }
}

fn change_member(raft: &mut Raft<Log>, change_type: ConfChangeType, member: ReplicaId) {
    let change = ConfChangeSingle { change_type, node_id: member.0, ..Default::default() };
    let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
    raft.apply_conf_change(&change).expect("a single change that leaves a voter is valid");
}
