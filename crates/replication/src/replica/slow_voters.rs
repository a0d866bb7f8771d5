//! What replicas do while servers are slow, and above all while several are at once.
//!
//! A region with two slow voters is given a new placement by its host. To get there it needs two
//! commits, each with a slow voter's help. A server that gets more entries than it can save takes
//! longer over every turn, so for a few seconds the slow servers are sent nothing else. That
//! *relief* goes on for as long as some region has yet to get away, since a backlog would bury its votes.
//!
//! The leaders hear of that only after some of a slow server's turns. So it also drops such entries itself.

use std::time::Duration;

use meridian_world::{Moment, ServerId};

use super::Replica;
use crate::{
    Health, Message,
    context::Context,
    voters::{ReplicaId, is_majority},
};

/// For so long, a slow server's copies fall behind on purpose.
const RELIEF: Duration = Duration::from_secs(10);
/// If a region hasn't got away after so long, something else is in its way.
const LONGEST_RELIEF: Duration = Duration::from_secs(60);
/// Relief outlasts the last word of a region that is held up by so long.
const RELIEF_AFTER_WORD: Duration = Duration::from_secs(1);
/// A slow server may be silent for so many times as long as another.
const EXTRA_PATIENCE: u32 = 6;
/// A slow server that has heard of no commit for so many heartbeats takes entries again.
const BEATS_WITHOUT_PROGRESS: u32 = 2;

/// The furthest that any other replica has said that it has committed, and when.
#[derive(Default)]
pub(super) struct Progress {
    committed: u64,
    at: Moment,
}

/// The servers that are slow, if there are two or more.
#[derive(Default)]
pub(crate) struct SlowTogether {
    servers: Vec<ServerId>,
    relief_since: Moment,
    relief_until: Moment,
    /// Those that have yet to say that they keep up again.
    behind: Vec<ServerId>,
}

impl SlowTogether {
    pub fn follow(&mut self, now: Moment, health: &Health) {
        if health.slow_together.iter().any(|server| !self.has(*server)) {
            (self.relief_since, self.relief_until) = (now, now + RELIEF);
            self.behind.clone_from(&health.slow_together);
        }
        self.servers.clone_from(&health.slow_together);
        // A relief that has ended doesn't begin again for a region that is still held up.
        if health.is_any_held_up && self.servers.iter().any(|server| self.relieves(now, *server)) {
            let until = (now + RELIEF_AFTER_WORD).min(self.relief_since + LONGEST_RELIEF);
            self.relief_until = self.relief_until.max(until);
        }
        self.behind.retain(|server| !health.keeping_up.contains(server));
    }

    pub fn has(&self, server: ServerId) -> bool {
        self.servers.contains(&server)
    }

    /// How long to wait for `server`, if for any other it would be `usual`.
    pub fn patience(&self, server: ServerId, usual: Duration) -> Duration {
        if self.has(server) { usual * EXTRA_PATIENCE } else { usual }
    }

    /// Whether `server` is being sent as little as possible.
    pub fn relieves(&self, now: Moment, server: ServerId) -> bool {
        self.is_relieved(now) && self.behind.contains(&server)
    }

    fn is_relieved(&self, now: Moment) -> bool {
        now < self.relief_until && !self.servers.is_empty()
    }
}

impl Replica {
    /// Whether `peer` is to be sent no entries for now, since commits don't need it and others do.
    pub(super) fn spares(&self, cx: &Context, peer: ReplicaId) -> bool {
        cx.slow_together.relieves(cx.now, peer.server()) && self.has_fast_majority(cx)
    }

    /// Whether proposals wait, so as not to come before the changes that replace a slow voter.
    pub(super) fn is_replacing_slow_voter(&self, cx: &Context) -> bool {
        cx.slow_together.is_relieved(cx.now) && self.is_held_up(cx)
    }

    /// Whether the region has a placement that would free it from slow voters, and has yet to get there.
    pub fn is_held_up(&self, cx: &Context) -> bool {
        let is_slow = |server: &ServerId| cx.slow_together.has(*server);
        self.voters().iter().filter(|voter| is_slow(&voter.server())).count() > 1
            && self.placement.iter().filter(|server| is_slow(server)).count() <= 1
    }

    /// Notes how far the sender of `message` has committed.
    pub(super) fn note_progress(&mut self, cx: &Context, message: &Message) {
        if message.committed.index > self.progress.committed {
            self.progress = Progress { committed: message.committed.index, at: cx.now };
        }
    }

    /// Whether this slow server drops the entries that it is sent, as if they were lost, since the
    /// other voters commit without it. If their commits stop, it may be needed after all.
    pub(super) fn sheds_entries(&self, cx: &Context) -> bool {
        let fast = self.voters().iter().filter(|voter| !cx.is_slow(voter.server()));
        cx.is_giving_way()
            && is_majority(fast.count(), self.voters().len())
            && cx.now - self.progress.at < cx.config.heartbeat * BEATS_WITHOUT_PROGRESS
    }

    /// How long to wait for an election, if with quick voters it would be `usual`.
    pub(super) fn time_to_elect(&self, cx: &Context, usual: Duration) -> Duration {
        // A server rests for long after it has recovered, and votes as quickly as any meanwhile.
        let is_fast = |it| !cx.slow_together.has(it) || cx.health.keeping_up.contains(&it);
        let fast = self.voters().iter().filter(|voter| is_fast(voter.server()));
        if is_majority(fast.count(), self.voters().len()) { usual } else { usual * EXTRA_PATIENCE }
    }

    fn has_fast_majority(&self, cx: &Context) -> bool {
        let is_fast =
            |id: &&ReplicaId| !cx.slow_together.has(id.server()) && self.is_present(cx, **id);
        let fast = self.voters().iter().filter(is_fast).map(|voter| voter.server());
        is_majority(fast.clone().count(), self.voters().len()) && cx.roster.domains.are_spread(fast)
    }
}
