//! One server's services that answer calls, and the calls that they have been given.

use std::{collections::BTreeMap, time::Duration};

use meridian_gateway::ConnectionId;
use meridian_protocol::{
    CALL_LIFE,
    wire::{self, Failure, talk::Kind},
};
use meridian_world::{Moment, ServerId};

use crate::{Caller, LineState, Lines, letter::Content, mail::Mail};

/// A service is asked for a sign of life, and all servers are told of it, this often.
const ROUND: Duration = Duration::from_millis(400);
/// A service whose machine has died closes no connection. Its callers are told once it has left so many probes unanswered
/// for a round each. Time in which this server stood still, and sent none, doesn't count.
const MAX_SILENT_ROUNDS: u8 = 4;
/// The most that one service may leave unanswered.
const MAX_OPEN_CALLS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Desk {
    services: BTreeMap<ConnectionId, Service>,
    /// By the rising numbers that the services know them by.
    open: BTreeMap<u64, OpenCall>,
    next_round: Moment,
    has_news: bool,
}

struct Service {
    takes_calls: bool,
    /// It has said that it reads no more.
    is_leaving: bool,
    /// The probes that it has been sent since it was last heard.
    silent_rounds: u8,
    open_calls: usize,
}

impl Service {
    /// It gets no calls then, but is still probed.
    fn is_silent(&self) -> bool {
        self.silent_rounds >= MAX_SILENT_ROUNDS
    }
}

struct OpenCall {
    service: ConnectionId,
    given_at: Moment,
    /// The caller's server, and its number for the call.
    from: (ServerId, u64),
}

impl Desk {
    /// An offer is also the answer to a probe.
    pub fn handle_offer(&mut self, id: ConnectionId, takes_calls: bool) {
        let old = self.services.get(&id);
        self.has_news |= old.is_none_or(|it| it.takes_calls != takes_calls || it.is_silent());
        let (open_calls, is_leaving) = old.map_or((0, false), |it| (it.open_calls, it.is_leaving));
        self.services.insert(id, Service { takes_calls, is_leaving, silent_rounds: 0, open_calls });
    }

    /// Anything that comes from a service shows that it is alive, since its offers may be queued behind that.
    pub fn note_life(&mut self, id: ConnectionId) {
        if let Some(service) = self.services.get_mut(&id) {
            self.has_news |= service.is_silent();
            service.silent_rounds = 0;
        }
    }

    /// A service is closing, and has read nothing after its `last_call`. So others may have the rest.
    pub fn handle_farewell(&mut self, id: ConnectionId, last_call: u64, mail: &mut Mail) {
        let Some(service) = self.services.get_mut(&id) else { return };
        service.is_leaving = true;
        for (_, call) in self.open.extract_if(.., |&call, it| it.service == id && call > last_call)
        {
            service.open_calls -= 1;
            mail.post(call.from.0, Content::Returned(call.from.1));
        }
    }

    pub fn has_open_calls(&self, id: ConnectionId) -> bool {
        self.services.get(&id).is_some_and(|it| it.open_calls > 0)
    }

    /// One that has said farewell stays listed until its silence, or the calls on their way to it would be taken for lost.
    pub fn handle_disconnect(&mut self, id: ConnectionId, mail: &mut Mail) {
        self.interrupt(id, mail);
        let leaving = self.services.remove(&id).filter(|it| it.is_leaving && !it.is_silent());
        self.services.extend(leaving.map(|it| (id, Service { takes_calls: false, ..it })));
    }

    fn interrupt(&mut self, id: ConnectionId, mail: &mut Mail) {
        if let Some(service) = self.services.get_mut(&id) {
            (service.open_calls, self.has_news) = (0, true);
            for (_, call) in self.open.extract_if(.., |_, it| it.service == id) {
                call.answer(Err(Failure::Interrupted), mail);
            }
        }
    }

    /// A service that has just stopped taking calls still gets those that were on their way.
    pub fn handle_call(
        &mut self,
        now: Moment,
        (from, id): ((ServerId, u64), ConnectionId),
        (Caller { account, avatar }, payload): (Caller, Vec<u8>),
        lines: &mut impl Lines,
        mail: &mut Mail,
    ) -> Result<(), Failure> {
        let service = self.services.get_mut(&id).filter(|it| !it.is_silent());
        let is_leaving = service.as_ref().is_some_and(|it| it.is_leaving);
        match (service, if is_leaving { LineState::Gone } else { lines.state(id) }) {
            (service, LineState::Gone) => {
                self.has_news |= service.is_some_and(|it| std::mem::take(&mut it.takes_calls));
                mail.post(from.0, Content::Returned(from.1));
                return Ok(());
            }
            (None, _) => return Err(Failure::NoListener),
            (Some(it), LineState::Open) if it.open_calls < MAX_OPEN_CALLS => it.open_calls += 1,
            (Some(_), _) => return Err(Failure::Congested),
        }
        let (call, avatar) = (mail.fresh_number(), avatar.unwrap_or_default().0);
        self.open.insert(call, OpenCall { service: id, given_at: now, from });
        lines.tell(id, Kind::Called(wire::Called { call, account, avatar, payload }));
        Ok(())
    }

    /// A reply to a call that is over, or is another service's, is ignored.
    pub fn handle_reply(
        &mut self,
        (id, call): (ConnectionId, u64),
        result: Result<Vec<u8>, Failure>,
        mail: &mut Mail,
    ) {
        self.note_life(id);
        if self.open.get(&call).is_some_and(|it| it.service == id) {
            self.close(call, result, mail);
        }
    }

    pub fn tick(
        &mut self,
        now: Moment,
        running: &[ServerId],
        lines: &mut impl Lines,
        mail: &mut Mail,
    ) {
        while let Some((&call, oldest)) = self.open.first_key_value()
            && now - oldest.given_at > CALL_LIFE
        {
            self.close(call, Err(Failure::Interrupted), mail);
        }
        let is_due = now >= self.next_round && !self.services.is_empty();
        if is_due {
            self.next_round = now + ROUND;
            self.probe(lines, mail);
        }
        if std::mem::take(&mut self.has_news) || is_due {
            let list = self.services.iter().filter(|(_, it)| !it.is_silent());
            let list = list.map(|(id, it)| (*id, it.takes_calls)).collect();
            mail.post_to_all(running, &Content::Services(list));
        }
    }

    fn probe(&mut self, lines: &mut impl Lines, mail: &mut Mail) {
        let mut fallen_silent = Vec::new();
        for (&id, service) in &mut self.services {
            // One that reads nothing would find them all when it wakes.
            if lines.state(id) == LineState::Open {
                lines.tell(id, Kind::Probe(true));
            }
            if !service.is_silent() && !lines.is_catching_up(id) {
                service.silent_rounds += 1;
                fallen_silent.extend(service.is_silent().then_some(id));
            }
        }
        fallen_silent.into_iter().for_each(|id| self.interrupt(id, mail));
        self.services.retain(|_, it| !(it.is_leaving && it.is_silent()));
    }

    fn close(&mut self, call: u64, result: Result<Vec<u8>, Failure>, mail: &mut Mail) {
        let call = self.open.remove(&call).expect("it is open");
        self.services.get_mut(&call.service).expect("its calls go with it").open_calls -= 1;
        call.answer(result, mail);
    }
}

impl OpenCall {
    fn answer(self, result: Result<Vec<u8>, Failure>, mail: &mut Mail) {
        mail.post(self.from.0, Content::Reply { number: self.from.1, result });
    }
}
