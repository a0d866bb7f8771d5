//! One server's part in all calls and messages.

use std::collections::{BTreeMap, VecDeque};

use meridian_gateway::ConnectionId;
use meridian_protocol::{
    MAX_TALK_BYTES, TALK_WINDOW,
    wire::{self, Failure, talk::Kind},
};
use meridian_world::{Moment, ServerId};

use crate::{
    Addressee, Caller, Letter, Lines,
    calls::{Call, Calls},
    desk::Desk,
    letter::{Content, RequestId},
    mail::Mail,
    players::Players,
    sends::{Message, Sends},
};

/// Carries calls and messages between this server's clients and any server's.
///
/// After any `handle_` method, call [`Exchange::flush`], and then drain [`Exchange::poll_letter`].
pub struct Exchange {
    me: ServerId,
    /// All that can be reached, this one included.
    running: Vec<ServerId>,
    calls: Calls,
    desk: Desk,
    sends: Sends,
    players: Players,
    /// How many calls and sends each connection awaits, if any.
    awaited: BTreeMap<ConnectionId, usize>,
    mail: Mail,
    outgoing: VecDeque<(ServerId, Letter)>,
}

impl Exchange {
    /// `seed` is random for each process.
    pub fn new(me: ServerId, seed: u64) -> Self {
        Self {
            me,
            running: vec![me],
            calls: Calls::default(),
            desk: Desk::default(),
            sends: Sends::default(),
            players: Players::default(),
            awaited: BTreeMap::new(),
            mail: Mail::new(seed),
            outgoing: VecDeque::new(),
        }
    }

    /// These are all the other servers that can be reached.
    pub fn set_peers(&mut self, peers: impl Iterator<Item = ServerId>) {
        self.running.truncate(1);
        self.running.extend(peers);
    }

    /// A client has been welcomed, and is sent messages under these `names`.
    pub fn handle_welcome(&mut self, now: Moment, id: ConnectionId, names: Vec<Addressee>) {
        self.players.add(now, id, names);
    }

    /// A client has gone.
    pub fn handle_disconnect(&mut self, id: ConnectionId) {
        self.players.remove(id);
        self.desk.handle_disconnect(id, &mut self.mail);
    }

    /// Whether a service has calls to answer on this connection.
    pub fn has_open_calls(&self, id: ConnectionId) -> bool {
        self.desk.has_open_calls(id)
    }

    /// Whether any call or send of this connection has no outcome yet.
    pub fn awaits_outcomes(&self, id: ConnectionId) -> bool {
        self.awaited.contains_key(&id)
    }

    /// A client makes a call. There is no `caller` if it may not.
    pub fn handle_call(
        &mut self,
        now: Moment,
        (from, caller): (ConnectionId, Option<Caller>),
        wire::Call { request, payload }: wire::Call,
    ) {
        let id = (from, request);
        if let Some(caller) = self.admit(id, &payload, caller) {
            self.calls.place(Call { id, made_at: now, caller, payload }, &mut self.mail);
        }
    }

    /// A client sends a message. It is `to` nobody if the client may not send.
    pub fn handle_send(
        &mut self,
        now: Moment,
        id: RequestId,
        to: Option<Addressee>,
        payload: Vec<u8>,
    ) {
        if let Some(to) = self.admit(id, &payload, to) {
            self.sends.push(now, to, Message { id, sent_at: now, payload }, &mut self.mail);
        }
    }

    /// A service says whether it takes new calls.
    pub fn handle_offer(&mut self, from: ConnectionId, offer: wire::Offer) {
        self.desk.handle_offer(from, offer.takes_calls);
        if let Some(last_call) = offer.last_call {
            self.desk.handle_farewell(from, last_call, &mut self.mail);
        }
    }

    /// A service has sent something, or this server keeps what it sends waiting.
    pub fn note_life(&mut self, of: ConnectionId) {
        self.desk.note_life(of);
    }

    /// A service answers a call.
    pub fn handle_reply(&mut self, from: ConnectionId, reply: wire::Reply) {
        let payload = reply.payload.filter(|it| it.len() <= MAX_TALK_BYTES);
        let result = payload.ok_or(Failure::Interrupted);
        self.desk.handle_reply((from, reply.call), result, &mut self.mail);
    }

    /// A letter has come from a server.
    pub fn handle_letter(
        &mut self,
        now: Moment,
        (from, Letter(content)): (ServerId, Letter),
        lines: &mut impl Lines,
    ) {
        let Self { calls, desk, sends, players, mail, .. } = self;
        match content {
            Content::Services(services) => calls.handle_list(now, (from, services), mail),
            Content::Call { service, number, caller, payload } => {
                let ends = ((from, number), service);
                if let Err(failure) = desk.handle_call(now, ends, (caller, payload), lines, mail) {
                    mail.post(from, Content::Reply { number, result: Err(failure) });
                }
            }
            Content::Returned(number) => calls.handle_return(now, number, mail),
            Content::Reply { number, result } => calls.handle_reply(number, result, mail),
            Content::Seek { search, players: sought } => {
                let players = sought.into_iter().filter_map(|it| players.find(now, it)).collect();
                mail.post(from, Content::Found { search, players });
            }
            Content::Found { search, players } => {
                sends.handle_found(now, (from, search), players, mail)
            }
            Content::Deliver { to: (of, id), parcel, messages } => {
                let result = players.deliver((&of, id), messages, lines);
                mail.post(from, Content::Receipt { of, parcel, result });
            }
            Content::Receipt { of, parcel, result } => {
                sends.handle_receipt(now, (of, parcel), result, mail)
            }
        }
    }

    /// Lets time pass. Call it once a step.
    pub fn handle_step(&mut self, now: Moment, lines: &mut impl Lines) {
        self.calls.tick(now, &self.running, &mut self.mail);
        self.desk.tick(now, &self.running, lines, &mut self.mail);
        self.sends.tick(now, &self.running, &mut self.mail);
    }

    /// Passes on all that needn't leave this server.
    #[inline]
    pub fn flush(&mut self, now: Moment, lines: &mut impl Lines) {
        while let Some((to, content)) = self.mail.letters.pop_front() {
            if to == self.me {
                self.handle_letter(now, (to, Letter(content)), lines);
            } else {
                self.outgoing.push_back((to, Letter(content)));
            }
        }
        while let Some((to, outcome)) = self.mail.outcomes.pop_front() {
            let count = self.awaited.remove(&to).expect("each request is settled once");
            self.awaited.extend((count > 1).then(|| (to, count - 1)));
            lines.tell(to, Kind::Outcome(outcome));
        }
    }

    /// The next letter for another server.
    pub fn poll_letter(&mut self) -> Option<(ServerId, Letter)> {
        self.outgoing.pop_front()
    }

    /// Counts a request, and refuses it unless it is `allowed` and within the limits.
    fn admit<T>(&mut self, id: RequestId, payload: &[u8], allowed: Option<T>) -> Option<T> {
        let count = self.awaited.entry(id.0).or_default();
        *count += 1;
        let failure = match allowed {
            None => Failure::NotAllowed,
            Some(_) if payload.len() > MAX_TALK_BYTES => Failure::TooLong,
            Some(_) if *count > TALK_WINDOW => Failure::Congested,
            Some(_) => return allowed,
        };
        self.mail.settle(id, Err(failure));
        None
    }
}
