//! A session's calls and sends. Unlike a change, none is ever put on a second connection.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
};

use meridian_protocol::{
    MAX_TALK_BYTES, Malformed, TALK_WINDOW,
    wire::{self, Failure, say::Kind, send::To, talk},
};
use meridian_world::ObjectId;

use crate::{Error, Event};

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

#[derive(Debug, Default)]
pub(crate) struct Talk {
    last_request: u64,
    unsent: VecDeque<(u64, Kind)>,
    /// Those that are on the current connection.
    in_flight: BTreeSet<u64>,
    /// Whether it takes new calls, once it has said.
    offer: Option<bool>,
    /// A move that waits until nothing is in flight, since the answers come on this connection.
    deferred: Option<wire::Redirect>,
}

impl Talk {
    pub fn len(&self) -> usize {
        self.unsent.len() + self.in_flight.len()
    }

    /// Queues a message for somebody, or else a call, and returns its number.
    pub fn push(&mut self, to: Option<Addressee>, payload: &[u8]) -> Result<u64, Error> {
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
        self.offer.map(|takes_calls| Kind::Offer(wire::Offer { takes_calls }))
    }

    pub fn poll_request(&mut self) -> Option<Kind> {
        let (request, kind) = self.unsent.pop_front_if(|_| self.in_flight.len() < TALK_WINDOW)?;
        self.in_flight.insert(request);
        Some(kind)
    }

    /// The connection is no longer read, so what was in flight on it gets no answer.
    pub fn interrupt(&mut self) -> impl Iterator<Item = Event> + use<> {
        self.deferred = None;
        let interrupted = |request| Event::Talked { request, result: Err(Failure::Interrupted) };
        mem::take(&mut self.in_flight).into_iter().map(interrupted)
    }

    /// The Redirect that is to be followed now, which may be an earlier one. A server that is failing
    /// can't be waited for, and one that is leaving only until it asks again.
    pub fn due_redirect(&mut self, fresh: Option<wire::Redirect>) -> Option<wire::Redirect> {
        let is_reminder =
            [&fresh, &self.deferred].iter().all(|it| it.as_ref().is_some_and(|it| it.leaving));
        self.deferred = fresh.or(self.deferred.take());
        self.deferred
            .take_if(|it| self.in_flight.is_empty() || it.transfer.is_empty() || is_reminder)
    }

    /// The news in what a server has said, which a probe has none of.
    pub fn hear(&mut self, kind: talk::Kind) -> Result<Option<Event>, Malformed> {
        Ok(match kind {
            talk::Kind::Outcome(wire::TalkOutcome { request, failure, payload }) => {
                if !self.in_flight.remove(&request) {
                    return Err("an outcome names a call or send that awaits none".into());
                }
                let result = match Failure::try_from(failure).unwrap_or(Failure::Interrupted) {
                    Failure::Delivered => Ok(payload),
                    failure => Err(failure),
                };
                Some(Event::Talked { request, result })
            }
            talk::Kind::Called(wire::Called { call: id, account, avatar, payload }) => {
                let avatar = (avatar != 0).then_some(ObjectId(avatar));
                Some(Event::Called(Box::new(Call { id, account, avatar, payload })))
            }
            talk::Kind::Message(payload) => Some(Event::Message(payload)),
            talk::Kind::Probe(_) => None,
        })
    }
}

/// One that is far too long would cost the session, and not only be refused.
pub(crate) fn checked(payload: &[u8]) -> Result<Vec<u8>, Error> {
    if payload.len() > MAX_TALK_BYTES { Err(Failure::TooLong.into()) } else { Ok(payload.into()) }
}
