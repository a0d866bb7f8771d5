//! How a session calls, answers and sends.

use meridian_protocol::{
    Malformed,
    wire::{self, request, say::Kind},
};

use super::Session;
use crate::{Addressee, Error, Holder, talk::checked};

impl<S: Holder> Session<S> {
    /// Queues a call to the game's services, and returns its request number.
    pub fn call(&mut self, payload: &[u8]) -> Result<u64, Error> {
        self.check_room()?;
        self.talk.get_or_insert_default().push(None, payload)
    }

    /// For a service: queues a message for one player, and returns its request number.
    pub fn send_message(&mut self, to: Addressee, payload: &[u8]) -> Result<u64, Error> {
        self.check_room()?;
        self.talk.get_or_insert_default().push(Some(to), payload)
    }

    /// For a service: says whether it takes new calls, on this connection and all later ones.
    pub fn set_takes_calls(&mut self, takes_calls: bool) {
        self.talk.get_or_insert_default().set_offer(takes_calls);
        self.repeat_offer();
    }

    /// Answers a call. With no `payload`, or one that is too long, the caller is told that no answer will come.
    pub fn reply(&mut self, call: u64, payload: Option<&[u8]>) -> Result<(), Error> {
        let payload = payload.map(checked).transpose();
        self.say(Kind::Reply(wire::Reply { call, payload: payload.clone().unwrap_or_default() }));
        payload.map(drop)
    }

    /// A call waits while the connection moves, since its answer would come on the old one.
    pub(super) fn poll_talk(&mut self) -> Option<request::Kind> {
        let talk = self.talk.as_mut().filter(|_| !self.dialer.is_searching())?;
        self.transfer.is_none().then(|| talk.poll_request()).flatten().map(say)
    }

    pub(super) fn take_talk(&mut self, talk: wire::Talk) -> Result<(), Malformed> {
        let Some(kind) = talk.kind else { return Ok(()) };
        match self.talk.get_or_insert_default().hear(kind)? {
            Some(event) => self.events.push_back(event),
            None => self.repeat_offer(),
        }
        Ok(())
    }

    pub(super) fn interrupt_talk(&mut self) {
        for event in self.talk.iter_mut().flat_map(|talk| talk.interrupt()) {
            self.events.push_back(event);
        }
    }

    pub(super) fn repeat_offer(&mut self) {
        self.talk.as_ref().and_then(|talk| talk.offer()).into_iter().for_each(|it| self.say(it));
    }

    fn say(&mut self, kind: Kind) {
        self.send(say(kind));
    }
}

fn say(kind: Kind) -> request::Kind {
    request::Kind::Say(wire::Say { kind: Some(kind) })
}
