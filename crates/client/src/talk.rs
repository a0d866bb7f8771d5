//! A session's calls and sends. Unlike a change, none is ever put on a second connection.

use std::{collections::VecDeque, mem, time::Duration};

use meridian_protocol::{
    MAX_TALK_BYTES, TALK_WINDOW,
    wire::{self, Failure, say::Kind, send::To},
};
use meridian_world::{Moment, ObjectId};

use crate::{
    ConnectionId, Error,
    dealings::{Dealings, Former},
    names::check_name,
};

/// A call waits this long for earlier ones during a move, as it does on a server. Their replies may be waiting for it.
const LONGEST_HOLD: Duration = Duration::from_secs(5);

/// A player's call, as a service gets it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// What to name in the reply.
    pub id: u64,
    /// The `sub` of the caller's token. It is empty in a world without tokens.
    pub account: String,
    /// The avatar that the caller views from.
    pub avatar: Option<ObjectId>,
    /// What it says.
    pub payload: Vec<u8>,
}

/// Whom a message is for. An account's name or an avatar's id converts to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Addressee(To);

impl From<&str> for Addressee {
    fn from(account: &str) -> Self {
        Self(To::Account(account.into()))
    }
}

impl From<ObjectId> for Addressee {
    fn from(avatar: ObjectId) -> Self {
        Self(To::Avatar(avatar.0))
    }
}

#[derive(Default)]
pub(crate) struct Talk {
    last_request: u64,
    unsent: VecDeque<(u64, Kind)>,
    pub current: Dealings,
    pub former: Vec<Former>,
    /// Whether it takes new calls, once it has said.
    offer: Option<bool>,
    /// A move that waits until nothing is in flight, since the answers come on this connection.
    deferred: Option<wire::Redirect>,
    held_since: Option<Moment>,
    /// Requests up to this one have waited long enough.
    last_released: u64,
}

impl Talk {
    pub fn len(&self) -> usize {
        self.unsent.len() + self.current.in_flight() + self.in_flight_elsewhere()
    }

    fn in_flight_elsewhere(&self) -> usize {
        self.former.iter().map(|it| it.dealings.in_flight()).sum()
    }

    /// Queues a message for somebody, or else a call, and returns its number.
    pub fn push(&mut self, to: Option<Addressee>, payload: &[u8]) -> Result<u64, Error> {
        if let Some(Addressee(To::Account(name))) = &to {
            check_name(name)?;
        }
        let (payload, request) = (checked(payload)?, self.last_request + 1);
        let kind = match to {
            Some(Addressee(to)) => Kind::Send(wire::Send { request, payload, to: Some(to) }),
            None => Kind::Call(wire::Call { request, payload }),
        };
        self.unsent.push_back((request, kind));
        self.last_request = request;
        Ok(request)
    }

    pub fn set_offer(&mut self, takes_calls: bool) {
        self.offer = Some(takes_calls);
    }

    /// What to say on each new connection, and to each probe.
    pub fn offer(&self) -> Option<Kind> {
        self.offer.map(|takes_calls| Kind::Offer(wire::Offer { takes_calls, last_call: None }))
    }

    /// Whether a new one could overtake an earlier one, or keep the session on a server that is leaving.
    fn is_holding(&self) -> bool {
        self.former.iter().any(|it| it.dealings.in_flight() > 0 && !it.is_overdue)
            || self.deferred.as_ref().is_some_and(|it| it.leaving)
    }

    fn review_hold(&mut self, now: Moment) {
        if !self.is_holding() {
            self.held_since = None;
        } else if now - *self.held_since.get_or_insert(now) >= LONGEST_HOLD {
            (self.held_since, self.last_released) = (Some(now), self.last_request);
            self.former.iter_mut().for_each(|it| it.is_overdue = true);
        }
    }

    pub fn poll_request(&mut self) -> Option<Kind> {
        let last = if self.is_holding() { self.last_released } else { self.last_request };
        let has_room = self.current.in_flight() < TALK_WINDOW;
        let (request, kind) = self.unsent.pop_front_if(|(it, _)| has_room && *it <= last)?;
        self.current.note_request(request);
        Some(kind)
    }

    /// Returns the connection that a call came on, unless that is the current one.
    pub fn note_reply(&mut self, call: u64) -> Option<ConnectionId> {
        self.current.note_reply(call);
        self.former.iter_mut().find_map(|it| it.dealings.note_reply(call).then_some(it.id))
    }

    /// The session leaves its connection. Returns what is open there.
    pub fn leave(&mut self) -> Dealings {
        self.deferred = None;
        mem::take(&mut self.current)
    }

    /// The Redirect that is to be followed now, which may be an earlier one. A transfer waits for
    /// the outcomes, since it silences the old connection. It is called for every message, so four times a second at least.
    pub fn due_redirect(
        &mut self,
        now: Moment,
        fresh: Option<wire::Redirect>,
    ) -> Option<wire::Redirect> {
        self.deferred = fresh.or(self.deferred.take());
        let due =
            self.deferred.take_if(|it| self.current.in_flight() == 0 || it.transfer.is_empty());
        self.review_hold(now);
        due
    }
}

/// One that is far too long would cost the session, and not only be refused.
pub(crate) fn checked(payload: &[u8]) -> Result<Vec<u8>, Error> {
    if payload.len() > MAX_TALK_BYTES { Err(Failure::TooLong.into()) } else { Ok(payload.into()) }
}
