//! All that attackers know of the client protocol. They can't use the SDK, which behaves well.

use std::io;

use meridian_protocol::{
    PROTOCOL, split_message,
    wire::{self, request::Kind},
};
use meridian_socket::{ClientTls, Inbox, Socket};
use meridian_world::{Change, ObjectId, Outcome, Place};
use mio::{Registry, Token, event::Event};
use prost::Message;

/// Enough for any server to keep the client, if it believed them.
const DETOURS: u32 = 30;

/// How a connection introduces itself.
pub struct Greeting<'a> {
    pub token: &'a str,
    /// Empty for a new session.
    pub ticket: &'a [u8],
    pub avatar: Option<ObjectId>,
    pub near: Place,
    /// How many objects it pretends to hold.
    pub held: usize,
}

/// What a server said.
pub enum News {
    Welcome { ticket: Vec<u8> },
    Answer { sequence: u64, outcome: Outcome },
}

/// A connection that follows no redirect, and throws its frames away.
pub struct Connection {
    socket: Socket,
    held: usize,
    is_welcome: bool,
    changes_sent: u64,
    answers_read: u64,
    /// The last that the server sent.
    timestamp: Vec<u8>,
}

impl Connection {
    pub fn open(
        (url, tls): (&str, Option<&ClientTls>),
        (registry, key): (&Registry, Token),
        greeting: &Greeting,
    ) -> io::Result<Self> {
        let (mut socket, held) = (Socket::connect(url, tls)?, greeting.held);
        socket.register(registry, key)?;
        let mut connection = Self {
            socket,
            held,
            is_welcome: false,
            changes_sent: 0,
            answers_read: 0,
            timestamp: Vec::new(),
        };
        connection.say(Kind::Hello(wire::Hello {
            protocol: PROTOCOL,
            token: greeting.token.to_owned(),
            ticket: greeting.ticket.to_vec(),
            avatar: greeting.avatar.map_or(0, |id| id.0),
            near: Some(greeting.near.into()),
            ..Default::default()
        }));
        Ok(connection)
    }

    /// Whether it may submit, and has fewer than `most` changes unanswered.
    pub fn has_room(&self, most: u64) -> bool {
        self.is_welcome && self.changes_sent - self.answers_read < most
    }

    /// Sends changes with their sequence numbers, in one message.
    pub fn submit(&mut self, changes: &[(u64, Change)]) {
        self.changes_sent += changes.len() as u64;
        let changes =
            changes.iter().map(|(sequence, it)| wire::Change::new(*sequence, it)).collect();
        let (answers_read, timestamp) = (self.answers_read, self.timestamp.clone());
        self.say(Kind::Submit(wire::Submit { answers_read, changes, timestamp }));
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.socket.handle_event(event);
    }

    /// Reads all that has come, and says whether the connection is still open.
    pub fn receive(&mut self, inbox: &mut Inbox, mut tell: impl FnMut(News)) -> bool {
        while self.socket.is_readable() {
            let received = self.socket.receive(inbox);
            for (notice, _) in inbox.messages().filter_map(|message| split_message(message).ok()) {
                for (sequence, outcome) in notice.answers().flatten() {
                    self.answers_read += 1;
                    tell(News::Answer { sequence, outcome });
                }
                if !notice.timestamp.is_empty() {
                    self.timestamp = notice.timestamp;
                }
                if let Some(wire::Welcome { ticket, .. }) = notice.welcome {
                    self.watch();
                    tell(News::Welcome { ticket });
                }
            }
            if received.is_err() {
                return false;
            }
        }
        true
    }

    fn watch(&mut self) {
        self.is_welcome = true;
        let (held_ids, held_versions) = ((1..=self.held as u64).collect(), vec![1; self.held]);
        self.say(Kind::Watch(wire::Watch { held_ids, held_versions, ..Default::default() }));
    }

    fn say(&mut self, kind: Kind) {
        self.socket.send(&wire::Request { kind: Some(kind) }.encode_to_vec());
    }
}
