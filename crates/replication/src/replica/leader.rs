//! A leader's term: it takes proposals for as long as a majority answers it.

use std::mem;

use bytes::Bytes;
use meridian_world::Moment;
use raft::{
    ProgressState, StateRole,
    eraftpb::{self, MessageType},
};
use smallvec::SmallVec;

use super::{Probe, Replica, recovery::Reopening, transfer::Transfer};
use crate::{
    Bug, Event, ProposeError,
    context::Context,
    entry::Payload,
    voters::{ReplicaId, Voters, is_majority},
};

pub(super) struct LeaderState {
    term: u64,
    /// Whether an entry of this term is committed.
    pub is_established: bool,
    /// Since when it has waited for a second voter, if it restarted alone and must not serve so.
    pub awaits_second_voter: Option<Moment>,
    /// Whether it takes proposals, and the caller has been told.
    pub is_serving: bool,
    /// Whether the caller has found that the region can go on only by a forced recovery.
    pub is_halted: bool,
    /// Present if this leader came from a recovery that isn't complete.
    pub reopening: Option<Reopening>,
    pub peers: Vec<Peer>,
    uncommitted_bytes: usize,
    /// An index by which the present voters were in force.
    pub voters_since: u64,
    next_beat: Moment,
    last_index_at_beat: u64,
    pub transfer: Transfer,
    /// Whether a probe has been drawn that no heartbeat has carried yet.
    pub has_probe: bool,
    /// When the placement last had this server in it.
    pub wanted_at: Moment,
}

/// Another voter, or a learner.
pub(super) struct Peer {
    pub id: ReplicaId,
    pub heard_at: Moment,
    /// The newest probe that it has answered in this term.
    pub echoed: Probe,
    pub beats_kept_up: u32,
    has_answered_beat: bool,
    /// Whether it has been sent a snapshot since the last heartbeat.
    has_had_snapshot: bool,
    /// For a learner, where the log ended when it was enrolled. Once it holds that much, it holds
    /// all that an earlier replica on its server can have acknowledged.
    pub goal: Option<u64>,
}

impl Peer {
    pub fn new(id: ReplicaId, cx: &Context, goal: Option<u64>) -> Self {
        Self {
            id,
            heard_at: cx.now,
            echoed: Probe::default(),
            beats_kept_up: 0,
            has_answered_beat: false,
            has_had_snapshot: false,
            goal,
        }
    }

    fn is_gone(&self, cx: &Context) -> bool {
        cx.now - self.heard_at >= cx.slow_together.patience(self.id.server(), cx.config.patience())
    }
}

impl LeaderState {
    pub fn note_committed(&mut self, size_bytes: usize) {
        self.uncommitted_bytes = self.uncommitted_bytes.saturating_sub(size_bytes);
    }

    /// A follower that wakes acknowledges a long queue of old entries, and the library answers
    /// each acknowledgement with the whole snapshot.
    pub fn take_turn_for_snapshot(&mut self, to: ReplicaId) -> bool {
        let peer = self.peers.iter_mut().find(|peer| peer.id == to);
        peer.is_none_or(|peer| !mem::replace(&mut peer.has_had_snapshot, true))
    }

    /// The voters other than the leader.
    pub fn voters(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().filter(|peer| peer.goal.is_none())
    }

    pub fn learners(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.goal.is_some())
    }
}

impl Replica {
    pub fn propose(&mut self, cx: &mut Context, entry: Bytes) -> Result<(), ProposeError> {
        let is_changing_voters = self.is_adding_voter() || self.is_replacing_slow_voter(cx);
        let are_domains_in_doubt = self.are_domains_in_doubt(cx);
        let leader_state =
            self.leader_state.as_mut().filter(|leader_state| leader_state.is_serving);
        let leader_state = leader_state.ok_or(ProposeError::NotLeader)?;
        if self.raft.lead_transferee.is_some() {
            return Err(ProposeError::Transferring);
        }
        if is_changing_voters {
            return Err(ProposeError::ChangingVoters);
        }
        if are_domains_in_doubt {
            return Err(ProposeError::OldMap);
        }
        if leader_state.uncommitted_bytes >= cx.config.max_uncommitted_bytes || cx.is_disk_behind()
        {
            return Err(ProposeError::Full);
        }
        leader_state.uncommitted_bytes += entry.len();
        if cx.config.has_bug(Bug::PublishBeforeCommit) {
            cx.events.push(Event::Committed { region: self.region, entry: entry.clone() });
        }
        self.append(Payload::Data(entry));
        self.advance(cx);
        Ok(())
    }

    pub(super) fn append(&mut self, payload: Payload) {
        if matches!(payload, Payload::Voters(_)) {
            // This makes the library tell everyone as soon as the entry is committed.
            self.raft.pending_conf_index = self.raft.raft_log.last_index() + 1;
        }
        assert!(self.raft.append_entry(&mut [payload.into()]), "the library was given no limit");
        self.raft.bcast_append();
    }

    /// Starts or stops leading, if the library has changed this replica's role.
    pub(super) fn follow_role(&mut self, cx: &mut Context) {
        let is_leader = self.raft.state == StateRole::Leader;
        if self
            .leader_state
            .as_ref()
            .is_some_and(|leader_state| !is_leader || leader_state.term != self.raft.term)
        {
            self.step_down(cx);
        } else if is_leader && self.leader_state.is_none() {
            self.start_leading(cx, &Voters::from(self.voters()), None);
        }
    }

    pub(super) fn start_leading(
        &mut self,
        cx: &Context,
        voters: &[ReplicaId],
        reopening: Option<Reopening>,
    ) {
        self.search.end();
        self.wait_for_election(cx);
        self.leader_state = Some(LeaderState {
            term: self.raft.term,
            is_established: false,
            awaits_second_voter: None,
            is_serving: false,
            is_halted: false,
            reopening,
            peers: Vec::new(),
            uncommitted_bytes: 0,
            voters_since: 0,
            next_beat: cx.now,
            last_index_at_beat: self.log().last().index,
            transfer: Transfer::Resting { until: cx.now },
            has_probe: false,
            wanted_at: cx.now,
        });
        self.seat_voters(cx, voters);
    }

    /// Makes the leader's peers the given voters, and such learners as aren't among them.
    pub(super) fn seat_voters(&mut self, cx: &Context, voters: &[ReplicaId]) {
        let (me, last_index) = (self.id(), self.log().last().index);
        let Some(leader_state) = &mut self.leader_state else { return };
        leader_state.voters_since = last_index;
        leader_state.peers.retain(|peer| peer.goal.is_some() || voters.contains(&peer.id));
        for &voter in voters.iter().filter(|voter| **voter != me) {
            match leader_state.peers.iter_mut().find(|peer| peer.id == voter) {
                Some(peer) => peer.goal = None,
                None => leader_state.peers.push(Peer::new(voter, cx, None)),
            }
        }
        self.group_by_domain(cx);
    }

    /// Has the library commit an entry only once two domains hold it, unless all voters share one.
    pub(super) fn group_by_domain(&mut self, cx: &Context) {
        let peers = self.leader_state.iter().flat_map(|leader_state| &leader_state.peers);
        let group = |id: ReplicaId| (id.0, u64::from(cx.roster.domains.of(id.server()).0) + 1);
        let groups: SmallVec<[_; 8]> =
            peers.map(|it| it.id).chain([self.id()]).map(group).collect();
        self.raft.assign_commit_groups(&groups);
    }

    /// Whether the map is old, and puts three voters in one domain, as no plan does. The servers
    /// have been given other domains since, so there is no telling which two may commit.
    fn are_domains_in_doubt(&self, cx: &Context) -> bool {
        let servers = self.voters().iter().map(|voter| voter.server());
        cx.roster.is_map_old() && servers.len() > 2 && !cx.roster.domains.are_spread(servers)
    }

    pub(super) fn establish_when_committed(&mut self, cx: &mut Context) {
        let Some(leader_state) =
            self.leader_state.as_mut().filter(|leader_state| !leader_state.is_established)
        else {
            return;
        };
        if self.raft.apply_to_current_term() {
            leader_state.is_established = true;
            cx.counters.leaderships += 1;
            cx.counters.recoveries_completed += u64::from(leader_state.reopening.take().is_some());
        }
    }

    pub(super) fn serve_when_ready(&mut self, cx: &mut Context) {
        let is_due = |leader_state: &&mut LeaderState| {
            leader_state.is_established && !leader_state.is_serving
        };
        let Some(leader_state) = self.leader_state.as_mut().filter(is_due) else { return };
        let is_elsewhere =
            |peer: &Peer| !cx.roster.domains.are_neighbours(peer.id.server(), cx.config.me);
        if leader_state.awaits_second_voter.is_none() || leader_state.voters().any(is_elsewhere) {
            (leader_state.is_serving, leader_state.awaits_second_voter) = (true, None);
            let was_handed_over = self.summoned_for == self.raft.term;
            let (region, lineage) = (self.region, self.header.lineage);
            cx.events.push(Event::Leading { region, was_handed_over, lineage });
        }
    }

    pub(super) fn step_down(&mut self, cx: &mut Context) {
        if self.leader_state.as_ref().is_some_and(|leader_state| leader_state.reopening.is_some()) {
            // Its voters were never committed, so it must not stand for election among them.
            cx.counters.recoveries_abandoned += 1;
            self.save_log(cx);
            return self.retire(cx, self.raft.term);
        }
        if self.raft.state == StateRole::Leader {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        self.stop_leading(cx);
        self.wait_for_election(cx);
    }

    pub(super) fn stop_leading(&mut self, cx: &mut Context) {
        self.drop_learners(|_, _| true);
        cx.uploads.cancel_unless(self.region, |_| false);
        if self.leader_state.take().is_some_and(|leader_state| leader_state.is_serving) {
            cx.events.push(Event::Deposed { region: self.region });
        }
    }

    /// Takes a message of this leader's own term.
    pub(super) fn hear_follower(&mut self, cx: &Context, mut message: eraftpb::Message) {
        // The library would take the echo for a request to read.
        let (from, echo) = (ReplicaId(message.from), mem::take(&mut message.context));
        let mut peers =
            self.leader_state.iter_mut().flat_map(|leader_state| &mut leader_state.peers);
        if let Some(peer) = peers.find(|peer| peer.id == from) {
            peer.heard_at = cx.now;
            peer.note_echo(&echo);
            // The library sends a lagging follower up to a megabyte for each answer to a heartbeat,
            // and one that has been paused answers a long queue of them all at once.
            if message.msg_type == MessageType::MsgHeartbeatResponse
                && mem::replace(&mut peer.has_answered_beat, true)
            {
                return;
            }
        }
        let is_ack = message.msg_type == MessageType::MsgAppendResponse && !message.reject;
        let waits_for_disk =
            message.msg_type == MessageType::MsgHeartbeatResponse && message.reject;
        if let Some(progress) = self.raft.mut_prs().get_mut(from.0).filter(|_| waits_for_disk)
            && progress.state == ProgressState::Probe
        {
            // The library would take all that it has sent for lost, and send it again.
            progress.update_committed(message.commit);
            progress.recent_active = true;
        } else if !is_ack {
            self.step(message);
        } else if message.index <= self.log().last().index {
            self.count_ack(message);
        }
    }

    /// Whether the log's newest voters are two of the present three, without `voter`.
    ///
    /// A recovery may hear from those two alone, so from here on only their word counts.
    pub(super) fn is_being_dropped(&self, voter: ReplicaId) -> bool {
        let mut pending = self.log().voters_after(self.applied());
        pending.any(|next| next.len() == 2 && !next.contains(&voter))
            && self.voters().len() == 3
            && self.voters().contains(&voter)
    }

    pub(super) fn keep_leading(&mut self, cx: &mut Context) {
        let Some(leader_state) =
            self.leader_state.as_mut().filter(|leader_state| cx.now >= leader_state.next_beat)
        else {
            return self.send_probe(cx);
        };
        // All groups beat together, so that one packet to each server carries them all.
        let beat_us = cx.config.heartbeat.as_micros() as u64;
        leader_state.next_beat = Moment((cx.now.0 / beat_us + 1) * beat_us);
        if self.has_quorum(cx) {
            self.review_peers(cx);
            self.review_uploads(cx);
            self.group_by_domain(cx);
            self.invite_newcomers(cx);
            self.transfer_when_due(cx);
            self.ping(cx);
            if let Some(since) = self.leader_state.as_ref().and_then(|it| it.awaits_second_voter) {
                self.seek_second_voter(cx, since);
            }
        } else {
            cx.counters.quorums_lost += 1;
            self.step_down(cx);
        }
        self.advance(cx);
    }

    /// Sends a heartbeat out of turn, if a probe is waiting for one.
    pub fn send_probe(&mut self, cx: &mut Context) {
        if self.leader_state.as_ref().is_some_and(|leader_state| leader_state.has_probe) {
            self.ping(cx);
            self.advance(cx);
        }
    }

    fn ping(&mut self, cx: &mut Context) {
        self.raft.ping();
        self.leader_state.iter_mut().for_each(|leader_state| leader_state.has_probe = false);
        for peer in self.leader_state.iter().flat_map(|leader_state| &leader_state.peers) {
            self.give_sign_of_life_if_congested(cx, peer.id, &cx.probe.encode());
        }
    }

    fn has_quorum(&self, cx: &Context) -> bool {
        let Some(leader_state) = &self.leader_state else { return false };
        let servers = |is_counted: fn(&Peer, &Context) -> bool| {
            let counted = leader_state.voters().filter(move |peer| is_counted(peer, cx));
            counted.map(|peer| peer.id.server()).chain([cx.config.me])
        };
        let (present, all) = (servers(|peer, cx| !peer.is_gone(cx)), servers(|_, _| true));
        if leader_state.reopening.is_some() {
            return present.count() == all.count();
        }
        let domains = &cx.roster.domains;
        is_majority(present.clone().count(), all.clone().count())
            && domains.are_spread(present) == domains.are_spread(all)
    }

    /// The library sends a peer no entries while it waits for a snapshot to arrive there.
    fn review_uploads(&mut self, cx: &mut Context) {
        let peers = self.leader_state.iter().flat_map(|leader_state| &leader_state.peers);
        let is_waiting = |peer: &&Peer| {
            self.raft.prs().get(peer.id.0).is_some_and(|it| it.state == ProgressState::Snapshot)
        };
        let waiting: SmallVec<[_; 4]> =
            peers.filter(is_waiting).map(|it| (it.id, it.is_gone(cx))).collect();
        cx.uploads.cancel_unless(self.region, |to| waiting.contains(&(to, false)));
        for (id, _) in waiting {
            if !cx.uploads.has(self.region, id) {
                self.command(MessageType::MsgSnapStatus, id);
            }
        }
    }

    fn review_peers(&mut self, cx: &Context) {
        let last_index = self.log().last().index;
        let Some(leader_state) = &mut self.leader_state else { return };
        let mark = mem::replace(&mut leader_state.last_index_at_beat, last_index);
        for peer in &mut leader_state.peers {
            let matched = self.raft.prs().get(peer.id.0).map_or(0, |progress| progress.matched);
            let keeps_up = matched >= mark && cx.now - peer.heard_at < cx.config.heartbeat * 2;
            (peer.has_answered_beat, peer.has_had_snapshot) = (false, false);
            peer.beats_kept_up = if keeps_up { peer.beats_kept_up.saturating_add(1) } else { 0 };
        }
        self.drop_learners(|replica, learner| {
            learner.is_gone(cx) || !replica.wants(learner.id.server())
        });
    }
}
