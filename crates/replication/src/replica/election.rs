//! A follower's watch over its leader, and when it stands for election.

use std::time::Duration;

use meridian_world::{Moment, ServerId, timing};
use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};

use super::Replica;
use crate::{context::Context, voters::ReplicaId};

/// Elections that fail double the wait up to this many times, so that slow disks get to vote.
const MAX_DOUBLINGS: u32 = 3;

pub(super) struct ElectionTimer {
    /// The last leader heard, and when.
    heard: Option<(ServerId, Moment)>,
    /// The first choice to succeed it, as of then. Once it is silent, there is no work to judge by.
    chosen: Option<ServerId>,
    /// When the wait for the next election began. None: don't wait.
    waiting_since: Option<Moment>,
    jitter: Duration,
    failed_elections: u32,
    /// Set once the leader's server has fallen silent, and until a leader is heard or a vote is cast.
    vacancy: Option<Vacancy>,
}

/// A follower that knows its leader to be lost doesn't wait out the timeout. It asks at every tick whether
/// it would be elected, since the other follower may find that out a little later.
#[derive(Clone, Copy)]
struct Vacancy {
    next_bid: Moment,
    /// From then on the usual timer has it.
    ends: Moment,
}

impl ElectionTimer {
    pub fn new(cx: &mut Context) -> Self {
        let jitter = cx.up_to(cx.config.heartbeat);
        Self {
            heard: None,
            chosen: None,
            waiting_since: Some(cx.now),
            jitter,
            failed_elections: 0,
            vacancy: None,
        }
    }

    /// A new region has no leader to wait for, so the server that should lead stands at once.
    pub fn expect_first_election(&mut self, cx: &Context, should_lead: bool) {
        self.waiting_since = (!should_lead).then_some(cx.now);
    }
}

impl Replica {
    pub fn leader(&self, cx: &Context) -> Option<ReplicaId> {
        let ElectionTimer { heard, vacancy, .. } = self.election_timer;
        let is_fresh =
            vacancy.is_none() && heard.is_some_and(|(_, at)| cx.now - at < cx.config.lease());
        let leader = self.raft.leader_id;
        (leader != raft::INVALID_ID && (is_fresh || self.leader_state.is_some()))
            .then_some(ReplicaId(leader))
    }

    /// The other servers whose silence would stop this region, or its commits.
    pub fn watched_servers(&self, cx: &Context) -> impl Iterator<Item = ServerId> {
        let followers =
            self.leader_state.iter().flat_map(|it| &it.peers).map(|peer| peer.id.server());
        let is_followed = |&(_, at): &(ServerId, Moment)| {
            self.leader_state.is_none() && cx.now - at < cx.config.patience()
        };
        followers.chain(self.election_timer.heard.filter(is_followed).map(|(server, _)| server))
    }

    pub fn handle_silence(&mut self, cx: &Context, server: ServerId) {
        let has_led = self.leader(cx).is_some_and(|leader| leader.server() == server);
        // Two slow servers, which hear their leader late, would elect one of themselves.
        if has_led && !cx.slow_together.has(cx.config.me) {
            // A leader with a slow disk would only have to hand over.
            let rank = u32::from(!self.is_standby(cx)) + 2 * u32::from(cx.is_disk_slow);
            let deference = cx.config.heartbeat * rank;
            self.election_timer.vacancy =
                Some(Vacancy { next_bid: cx.now + deference, ends: cx.now + cx.config.lease() });
        }
    }

    /// Another follower asks whether it would be elected. If both stood, the votes would split.
    pub(super) fn make_way_or_stand(&mut self, cx: &Context, bid: &eraftpb::Message) {
        let could_win = self.raft.raft_log.is_up_to_date(bid.index, bid.log_term);
        if let Some(vacancy) = &mut self.election_timer.vacancy {
            vacancy.next_bid = if could_win { cx.now + cx.config.heartbeat } else { cx.now };
        }
    }

    /// Notes a message of the current term, which the library has just taken as a follower.
    pub(super) fn note_word_from(&mut self, cx: &Context, from: ReplicaId, kind: MessageType) {
        if from.0 == self.raft.leader_id && !cx.gives_up_on(from.server()) {
            self.election_timer.heard = Some((from.server(), cx.now));
            self.election_timer.chosen =
                cx.first_choices_of(self.region).find(|it| **it != from.server()).copied();
            self.wait_for_election(cx);
            self.election_timer.failed_elections = 0;
            self.search.end();
        } else if kind == MessageType::MsgRequestVote && from.0 == self.raft.vote {
            self.wait_for_election(cx);
        }
    }

    pub(super) fn wait_for_election(&mut self, cx: &Context) {
        (self.election_timer.waiting_since, self.election_timer.vacancy) = (Some(cx.now), None);
    }

    pub(super) fn stand_when_due(&mut self, cx: &mut Context) {
        if !self.may_stand(cx) {
            return;
        }
        if self.raft.state == StateRole::Candidate && self.election_timer.vacancy.is_some() {
            self.wait_for_election(cx);
        }
        if self.is_free_to_elect(cx)
            && let Some(vacancy) = &mut self.election_timer.vacancy
            && (vacancy.next_bid..vacancy.ends).contains(&cx.now)
        {
            vacancy.next_bid = cx.now + timing::STEP / 2;
            return self.command(MessageType::MsgHup, self.id());
        }
        match self.election_timer.waiting_since {
            Some(since) if cx.now - since < self.patience(cx) => return,
            None if !self.unsaved.is_empty() => return,
            // Another election would void the votes that they are saving.
            _ if self.raft.state == StateRole::Candidate && self.survey(cx).awaits_disks() => {
                return;
            }
            _ => self.wait_for_election(cx),
        }
        // With a write in flight, the last election may be waiting for this very disk.
        if self.is_free_to_elect(cx) {
            self.election_timer.failed_elections +=
                u32::from(self.raft.state == StateRole::Candidate);
            self.election_timer.jitter = cx.up_to(cx.config.heartbeat);
            self.command(MessageType::MsgHup, self.id());
        }
    }

    fn may_stand(&self, cx: &Context) -> bool {
        // A domain with a majority of the votes could elect a leader that can commit nothing.
        let is_hopeless = || {
            cx.roster.domains.has_neighbour(self.id(), self.voters())
                && !self.hears_enough_domains(cx)
        };
        self.is_voter()
            && !self.is_being_dropped(self.id())
            && !self.is_leaving_lone_voter()
            && !is_hopeless()
    }

    /// Whether the log leaves another server as the only voter. From then on, that server alone
    /// writes the log, so that its disk is never behind any other.
    pub(super) fn is_leaving_lone_voter(&self) -> bool {
        self.lone_voter().is_some_and(|server| server != self.id().server())
    }

    /// The next choice of leader stands first and the others later, so votes rarely split.
    fn is_standby(&self, cx: &Context) -> bool {
        let lost = self.election_timer.heard.map(|(server, _)| server);
        let next = self.placement.iter().find(|server| Some(**server) != lost);
        self.election_timer.chosen.as_ref().or(next) == Some(&cx.config.me)
    }

    fn patience(&self, cx: &Context) -> Duration {
        let deference = if self.is_standby(cx) { 0 } else { 2 };
        let wait = cx.config.election_timeout
            + cx.config.heartbeat * deference
            + self.election_timer.jitter;
        // One split vote is bad luck, not a sign of slow disks.
        let doublings = self.election_timer.failed_elections.saturating_sub(1).min(MAX_DOUBLINGS);
        // A candidate that starts again throws away the slow votes that are on their way. And two
        // slow servers, which hear their leader late, would elect one of themselves.
        let is_patient =
            self.raft.state == StateRole::Candidate || cx.slow_together.has(cx.config.me);
        let least = if is_patient { self.time_to_elect(cx, wait) } else { wait };
        least.max(wait * (1 << doublings))
    }
}
