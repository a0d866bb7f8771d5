//! All that attackers know of the client protocol. They can't use the SDK, which behaves well.

use std::{io, time::Duration};

use meridian_protocol::{
    PROTOCOL,
    frame::Set,
    split_message,
    wire::{self, Notice, request::Kind},
};
use meridian_socket::{ClientTls, Inbox, Socket};
use meridian_world::{Change, Moment, Object, ObjectId, Outcome, Place, Refusal};
use mio::{Registry, Token, event::Event};
use prost::Message;

/// How a connection introduces itself.
#[derive(Default)]
pub struct Introduction {
    pub token: String,
    /// Empty for a new session.
    pub ticket: Vec<u8>,
    pub avatar: Option<ObjectId>,
    pub near: Place,
    pub transfer: Vec<u8>,
    /// How long after the Greeting it says Hello. With any delay it answers no ping either, so that
    /// the server goes on taking it for a distant client.
    pub delay: Duration,
    pub claim: Claim,
    pub features: u64,
    /// Whether it follows its frames. Otherwise they are thrown away.
    pub keeps_set: bool,
}

/// What a viewer's Watch says that it holds.
#[derive(Clone)]
pub enum Claim {
    /// This many objects, from id 1 up, under a floor that was signed for something else.
    MadeUp { count: usize, floor: Vec<u8> },
    /// Exactly this.
    Watch(wire::Watch),
    /// What a client held at some time.
    Kept(Box<Seen>),
}

/// A set, and the floor that was signed for it.
#[derive(Clone, Default)]
pub struct Seen {
    floor: Vec<u8>,
    set: Set,
}

impl Seen {
    /// What an honest client would say of it.
    pub fn watch(&mut self) -> wire::Watch {
        let (held_ids, held_versions) = self.set.renumber();
        let held_parents = self.set.parents_of(&held_ids);
        wire::Watch { floor: self.floor.clone(), held_ids, held_versions, held_parents }
    }
}

impl Default for Claim {
    fn default() -> Self {
        Self::Watch(wire::Watch::default())
    }
}

/// What a server said.
pub enum News {
    Welcome { ticket: Vec<u8> },
    Answer { sequence: u64, outcome: Outcome },
    Transfer(Vec<u8>),
    Reading(Result<Object, Refusal>),
}

/// A connection that follows no redirect.
pub struct Connection {
    socket: Socket,
    introduction: Introduction,
    stage: Stage,
    timestamp: Vec<u8>,
    seen: Option<Seen>,
    changes_sent: u64,
    answers_read: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Opening,
    Greeted { at: Moment },
    Introduced,
    Welcome,
    Moved,
}

impl Connection {
    pub fn open(
        (url, tls): (&str, Option<&ClientTls>),
        (registry, key): (&Registry, Token),
        introduction: Introduction,
    ) -> io::Result<Self> {
        let mut socket = Socket::connect(url, tls)?;
        socket.register(registry, key)?;
        let (stage, timestamp) = (Stage::Opening, Vec::new());
        Ok(Self {
            socket,
            seen: introduction.keeps_set.then(Seen::default),
            introduction,
            stage,
            timestamp,
            changes_sent: 0,
            answers_read: 0,
        })
    }

    /// Its set now, if it keeps that and has had a frame.
    pub fn seen(&self) -> Option<Seen> {
        self.seen.clone().filter(|seen| !seen.floor.is_empty())
    }

    pub fn holds(&self, id: ObjectId) -> bool {
        self.seen.as_ref().is_some_and(|seen| seen.set.get(id).is_some())
    }

    pub fn read(&mut self, id: ObjectId) {
        self.say(Kind::Read(wire::Read { request: id.0, id: id.0 }));
    }

    /// Sends so many WebSocket pings.
    pub fn ping(&mut self, count: usize) {
        (0..count).for_each(|_| self.socket.send_ping(&[]));
    }

    /// Whether it may submit, and has fewer than `most` changes unanswered.
    pub fn has_room(&self, most: u64) -> bool {
        self.stage == Stage::Welcome && self.changes_sent - self.answers_read < most
    }

    /// Sends changes with their sequence numbers, in one message.
    pub fn submit(&mut self, changes: &[(u64, Change)]) {
        self.changes_sent += changes.len() as u64;
        let changes =
            changes.iter().map(|(sequence, it)| wire::Change::new(*sequence, it)).collect();
        let (answers_read, timestamp) = (self.answers_read, self.timestamp.clone());
        self.say(Kind::Submit(wire::Submit {
            answers_read,
            changes,
            timestamp,
            ..Default::default()
        }));
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.socket.handle_event(event);
    }

    /// Reads all that has come, and says whether the connection is still of use.
    pub fn receive(&mut self, now: Moment, inbox: &mut Inbox, mut tell: impl FnMut(News)) -> bool {
        while self.socket.is_readable() {
            let received = self.socket.receive(inbox);
            for (notice, frame) in inbox.messages().filter_map(|it| split_message(it).ok()) {
                self.take_frame(&notice, frame);
                self.take_notice(now, notice, &mut tell);
            }
            if received.is_err() {
                return false;
            }
        }
        if matches!(self.stage, Stage::Greeted { at } if now - at >= self.introduction.delay) {
            self.say_hello();
        }
        self.stage != Stage::Moved
    }

    fn take_frame(&mut self, notice: &Notice, frame: &[u8]) {
        let Some(Seen { floor, set }) = self.seen.as_mut().filter(|_| !frame.is_empty()) else {
            return;
        };
        if notice.renumber {
            set.renumber();
        }
        floor.clone_from(&notice.floor);
        if set.apply(frame, |_| {}).is_err() {
            self.seen = None;
        }
    }

    fn take_notice(&mut self, now: Moment, notice: Notice, tell: &mut impl FnMut(News)) {
        for (sequence, outcome) in notice.answers().flatten() {
            self.answers_read += 1;
            tell(News::Answer { sequence, outcome });
        }
        for reading in notice.readings {
            let result = reading.refusal().meaning().map_or(Ok(()), Err);
            tell(News::Reading(
                result.and_then(|()| reading.object.map(Into::into).ok_or(Refusal::UnknownId)),
            ));
        }
        if let Some(greeting) = notice.greeting {
            self.stage = Stage::Greeted { at: now };
            if self.introduction.ticket.is_empty() {
                self.introduction.ticket = greeting.ticket;
            }
        }
        if !notice.timestamp.is_empty() {
            self.timestamp = notice.timestamp;
        }
        if let Some(wire::Welcome { ticket, .. }) = notice.welcome {
            self.stage = Stage::Welcome;
            self.watch();
            tell(News::Welcome { ticket });
        }
        if notice.ping != 0 && self.introduction.delay.is_zero() {
            self.say(Kind::Pong(wire::Pong { ping: notice.ping }));
        }
        if let Some(redirect) = notice.redirect.filter(|it| !it.transfer.is_empty()) {
            tell(News::Transfer(redirect.transfer));
        }
        if notice.moved {
            self.stage = Stage::Moved;
        }
    }

    fn say_hello(&mut self) {
        self.stage = Stage::Introduced;
        let Introduction { token, ticket, avatar, near, transfer, features, .. } =
            &self.introduction;
        self.say(Kind::Hello(wire::Hello {
            protocol: PROTOCOL,
            token: token.clone(),
            ticket: ticket.clone(),
            avatar: avatar.map_or(0, |id| id.0),
            near: Some((*near).into()),
            transfer: transfer.clone(),
            features: *features,
        }));
    }

    fn watch(&mut self) {
        if self.introduction.avatar.is_none() || !self.introduction.transfer.is_empty() {
            return;
        }
        let watch = match std::mem::take(&mut self.introduction.claim) {
            Claim::Watch(watch) => watch,
            Claim::Kept(seen) => self.seen.insert(*seen).watch(),
            Claim::MadeUp { count, floor } => {
                let (held_ids, held_versions) = ((1..=count as u64).collect(), vec![1; count]);
                wire::Watch { floor, held_ids, held_versions, held_parents: Vec::new() }
            }
        };
        self.say(Kind::Watch(watch));
    }

    fn say(&mut self, kind: Kind) {
        self.socket.send(&wire::Request { kind: Some(kind) }.encode_to_vec());
    }
}
