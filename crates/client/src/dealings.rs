//! The calls and sends that are open on one connection. Their answers can take no other.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_protocol::{
    CALL_LIFE, Malformed, split_message,
    wire::{self, Failure, Notice, Part, request::Kind, talk},
};
use meridian_world::{Moment, ObjectId};

use crate::{Call, ConnectionId, Event, pieces::Pieces, pulse::Pulse, reports::Reports};

/// Calls that were on their way when a service withdrew its offer have all come after this long.
const LAST_CALLS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Dealings {
    /// The session's own calls and sends.
    in_flight: BTreeSet<u64>,
    /// The calls that it has yet to answer, by their rising numbers, and when each came.
    owed: BTreeMap<u64, Moment>,
    last_call: u64,
}

impl Dealings {
    /// The number of the last call that has come, or 0.
    pub fn last_call(&self) -> u64 {
        self.last_call
    }

    /// Takes the last call to be the one before any of these.
    pub fn mark_unread(&mut self, calls: &BTreeSet<u64>) {
        if let Some(first) = calls.iter().find(|call| self.owed.contains_key(call)) {
            self.last_call = first.saturating_sub(1);
        }
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub fn note_request(&mut self, request: u64) {
        self.in_flight.insert(request);
    }

    /// Returns whether that call came on this connection.
    pub fn note_reply(&mut self, call: u64) -> bool {
        self.owed.remove(&call).is_some()
    }

    /// The connection is no longer read, so what was in flight on it gets no answer.
    pub fn interrupt(self) -> impl Iterator<Item = Event> {
        let interrupted = |request| Event::Talked { request, result: Err(Failure::Interrupted) };
        self.in_flight.into_iter().map(interrupted)
    }

    /// The news in what a server has said, which a probe has none of.
    pub fn hear(&mut self, now: Moment, kind: talk::Kind) -> Result<Option<Event>, Malformed> {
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
                self.owed.insert(id, now);
                self.last_call = id;
                let avatar = (avatar != 0).then_some(ObjectId(avatar));
                Some(Event::Called(Box::new(Call { id, account, avatar, payload })))
            }
            talk::Kind::Message(payload) => Some(Event::Message(payload)),
            talk::Kind::Probe(_) => {
                self.owed.retain(|_, came_at| now - *came_at <= CALL_LIFE);
                None
            }
        })
    }
}

/// A connection that the session has left on a Redirect. It is read only for its dealings, until they are over.
pub(crate) struct Former {
    pub id: ConnectionId,
    pub dealings: Dealings,
    /// Whether new calls and sends have waited long enough for those that are in flight here.
    pub is_overdue: bool,
    pulse: Pulse,
    pieces: Pieces,
    reports: Reports,
    /// What every Submit on it must say.
    answers_read: u64,
    /// Until then, further calls may come.
    called_until: Moment,
}

impl Former {
    pub fn new(
        now: Moment,
        id: ConnectionId,
        (pulse, pieces): (Pulse, Pieces),
        reports: Reports,
        answers_read: u64,
    ) -> Self {
        let (dealings, is_overdue, called_until) = (Dealings::default(), false, now);
        Self { id, dealings, is_overdue, pulse, pieces, reports, answers_read, called_until }
    }

    /// Its frames are no longer used. But a server that waits in vain for their report closes the connection.
    pub fn poll_report(&mut self) -> Option<Kind> {
        let frames_taken = self.reports.is_due(0).then(|| self.reports.take(0))?;
        let answers_read = self.answers_read;
        Some(Kind::Submit(wire::Submit { answers_read, frames_taken, ..<_>::default() }))
    }

    pub fn await_last_calls(&mut self) {
        self.called_until = self.called_until + LAST_CALLS;
    }

    /// When to close it.
    pub fn deadline(&self) -> Moment {
        if self.dealings.in_flight() > 0 {
            return self.pulse.deadline();
        }
        let newest = self.dealings.owed.last_key_value();
        newest.map_or(self.called_until, |(_, &came_at)| self.called_until.max(came_at + CALL_LIFE))
    }

    /// The notice of a message, once that is whole.
    pub fn read(&mut self, now: Moment, message: &[u8]) -> Result<Option<Notice>, Malformed> {
        let (notice, rest) = split_message(message)?;
        self.pulse.hear(now);
        self.pulse.allow_silence(notice.max_silence_ms);
        if notice.part() == Part::Whole {
            self.reports.note_message(&notice, rest);
            return Ok(Some(notice));
        }
        let Some(whole) = self.pieces.add_part(notice.part(), rest) else { return Ok(None) };
        let (notice, frame) = split_message(&whole)?;
        self.reports.note_message(&notice, frame);
        Ok(Some(notice))
    }
}
