//! An exchange's ways out: to other servers, and to its own clients.

use std::collections::VecDeque;

use meridian_gateway::ConnectionId;
use meridian_protocol::wire::{self, Failure, talk::Kind};
use meridian_world::ServerId;

use crate::letter::{Content, RequestId};

/// Keeps a number small enough for any client to hold exactly, however long its process counts on.
const FIRST_NUMBER_BITS: u32 = 52;

/// Whether a client can be told anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineState {
    /// It can.
    Open,
    /// It has left too much unread.
    BackedUp,
    /// The connection has ended, or its session has moved to another.
    Gone,
}

/// One server's clients.
pub trait Lines {
    /// How a connection stands.
    fn state(&mut self, id: ConnectionId) -> LineState;
    /// Whether a client that is backed up is working that off.
    fn is_catching_up(&mut self, id: ConnectionId) -> bool;
    /// Whether a message must wait, since the client may drop this connection unread for another.
    fn defers_message(&mut self, id: ConnectionId) -> bool;
    /// Tells a client at once, unless it is gone.
    fn tell(&mut self, id: ConnectionId, talk: Kind);
}

/// What the parts of an exchange have yet to send.
pub(crate) struct Mail {
    pub letters: VecDeque<(ServerId, Content)>,
    pub outcomes: VecDeque<(ConnectionId, wire::TalkOutcome)>,
    last_number: u64,
}

impl Mail {
    /// `seed` is random for each process.
    pub fn new(seed: u64) -> Self {
        let last_number = seed & ((1 << FIRST_NUMBER_BITS) - 1);
        Self { letters: VecDeque::new(), outcomes: VecDeque::new(), last_number }
    }

    pub fn post(&mut self, to: ServerId, content: Content) {
        self.letters.push_back((to, content));
    }

    pub fn post_to_all(&mut self, servers: &[ServerId], content: &Content) {
        servers.iter().for_each(|&to| self.post(to, content.clone()));
    }

    /// Gives a call or a send its one answer.
    pub fn settle(&mut self, (to, request): RequestId, result: Result<Vec<u8>, Failure>) {
        let failure = result.as_ref().err().copied().unwrap_or_default().into();
        let payload = result.unwrap_or_default();
        self.outcomes.push_back((to, wire::TalkOutcome { request, failure, payload }));
    }

    /// They rise, from a random start. So a late answer to an earlier process matches nothing.
    pub fn fresh_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}
