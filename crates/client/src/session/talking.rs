//! How a session calls, answers and sends.

use std::collections::BTreeSet;

use meridian_protocol::{
    Malformed,
    wire::{self, request, say::Kind},
};
use meridian_world::Moment;

use super::{Current, Session};
use crate::{Action, Addressee, ConnectionId, Error, Holder, dealings::Former, talk::checked};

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
        let reply = Kind::Reply(wire::Reply { call, payload: payload.clone().unwrap_or_default() });
        let former = self.talk.as_mut().and_then(|talk| talk.note_reply(call));
        self.actions.extend(former.or(self.current_id()).map(|id| super::request(id, say(reply))));
        payload.map(drop)
    }

    /// A call can't be sent twice, so it waits for the Welcome, which may never come. It also waits
    /// while the connection moves, since its answer would come on the old one.
    pub(super) fn poll_talk(&mut self) -> Option<request::Kind> {
        self.current.as_ref().filter(|it| it.is_welcomed)?;
        let talk = self.talk.as_mut().filter(|_| !self.dialer.is_searching())?;
        self.transfer.is_none().then(|| talk.poll_request()).flatten().map(say)
    }

    pub(super) fn take_talk(&mut self, now: Moment, talk: wire::Talk) -> Result<(), Malformed> {
        let Some(kind) = talk.kind else { return Ok(()) };
        match self.talk.get_or_insert_default().current.hear(now, kind)? {
            Some(event) => self.events.push_back(event),
            None => self.repeat_offer(),
        }
        Ok(())
    }

    /// Says, just before [`stop`](Self::stop), that the game has not had these newest calls. Other services then get them.
    pub fn mark_calls_unread(&mut self, calls: &BTreeSet<u64>) {
        let Some(talk) = &mut self.talk else { return };
        talk.current.mark_unread(calls);
        talk.former.iter_mut().for_each(|it| it.dealings.mark_unread(calls));
    }

    /// A service that stops lets others have the calls that are still on their way to it.
    pub(super) fn hand_back_calls(&mut self) {
        if let Some(talk) = self.talk.as_ref().filter(|it| it.offer().is_some()) {
            let former = talk.former.iter().map(|it| (it.id, &it.dealings));
            for (id, dealings) in former.chain(self.current_id().zip(Some(&talk.current))) {
                let offer =
                    wire::Offer { takes_calls: false, last_call: Some(dealings.last_call()) };
                self.actions.push_back(super::request(id, say(Kind::Offer(offer))));
            }
        }
    }

    pub(super) fn interrupt_talk(&mut self) {
        for event in self.talk.iter_mut().flat_map(|talk| talk.leave().interrupt()) {
            self.events.push_back(event);
        }
    }

    /// Closes a connection that has been left on a Redirect, as soon as nothing is open on it.
    pub(super) fn retire(&mut self, now: Moment, old: Current) {
        let Current { id, pulse, pieces, reports, .. } = old;
        let Some(talk) = &mut self.talk else { return self.actions.push_back(Action::Close(id)) };
        let mut former = Former::new(now, id, (pulse, pieces), reports, self.outbox.answers_read());
        former.dealings = talk.leave();
        if talk.offer().is_some() {
            former.await_last_calls();
        }
        self.actions.extend(former.poll_report().map(|it| super::request(id, it)));
        talk.former.push(former);
        self.close_former(|it| it.deadline() <= now);
    }

    pub(super) fn former(&self) -> &[Former] {
        self.talk.as_ref().map_or(&[], |talk| &talk.former)
    }

    /// Takes a message, if it came on a former connection.
    pub(super) fn hear_former(
        &mut self,
        now: Moment,
        id: ConnectionId,
        message: &[u8],
    ) -> Result<(), Malformed> {
        let mut all = self.talk.iter_mut().flat_map(|talk| &mut talk.former);
        let Some(former) = all.find(|it| it.id == id) else { return Ok(()) };
        let Some(notice) = former.read(now, message)? else { return Ok(()) };
        let pong =
            (notice.ping != 0).then_some(request::Kind::Pong(wire::Pong { ping: notice.ping }));
        self.actions
            .extend(pong.into_iter().chain(former.poll_report()).map(|it| super::request(id, it)));
        if let Some(kind) = notice.talk.and_then(|talk| talk.kind)
            && let Some(event) = former.dealings.hear(now, kind)?
        {
            self.events.push_back(event);
        }
        self.close_former(|it| it.id == id && (notice.close.is_some() || it.deadline() <= now));
        Ok(())
    }

    pub(super) fn close_former(&mut self, is_over: impl Fn(&Former) -> bool) {
        let Some(talk) = &mut self.talk else { return };
        for former in talk.former.extract_if(.., |it| is_over(it)) {
            self.actions.push_back(Action::Close(former.id));
            former.dealings.interrupt().for_each(|event| self.events.push_back(event));
        }
    }

    pub(super) fn send_to_former(&mut self, kind: &request::Kind) {
        let former = self.talk.iter().flat_map(|talk| &talk.former);
        self.actions.extend(former.map(|it| super::request(it.id, kind.clone())));
    }

    /// A former connection needs signs of life too, and after a transfer no probe asks for them.
    pub(super) fn repeat_offer(&mut self) {
        if let Some(offer) = self.talk.as_ref().and_then(|talk| talk.offer()) {
            self.send(say(offer));
            self.send_to_former(&say(Kind::Offer(wire::Offer {
                takes_calls: false,
                last_call: None,
            })));
        }
    }
}

fn say(kind: Kind) -> request::Kind {
    request::Kind::Say(wire::Say { kind: Some(kind) })
}
