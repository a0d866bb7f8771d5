//! All of one worker's sockets.

use std::{io, mem, time::Duration};

use meridian_client::{Action, ConnectionId};
use meridian_socket::{ClientTls, Inbox, Socket};
use meridian_world::HashMap;
use mio::{Events, Poll, Token};

const EVENTS_A_POLL: usize = 1024;

/// One connection of one bot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LineId {
    pub bot: usize,
    pub connection: ConnectionId,
}

impl LineId {
    fn token(self) -> Token {
        Token(self.bot << 32 | self.connection.0 as usize)
    }

    fn of(Token(token): Token) -> Self {
        Self { bot: token >> 32, connection: ConnectionId(token as u32) }
    }
}

/// What happened on a line.
pub enum News<'a> {
    Opened,
    Message(&'a [u8]),
    Closed(String),
}

struct Line {
    url: String,
    /// None until it is dialled.
    socket: Option<Socket>,
}

/// Does what sessions ask, and can make servers seem to be behind a broken network.
pub struct Lines {
    poll: Poll,
    events: Events,
    inbox: Inbox,
    tls: Option<ClientTls>,
    lines: HashMap<LineId, Line>,
    ready: Vec<LineId>,
    /// Lines that could not even be dialled, and why.
    failed: HashMap<LineId, String>,
    cut_off: Vec<String>,
    /// What is stuck on its way to a server that is cut off. Like TCP, it arrives late, not never.
    stuck: Vec<(usize, Action)>,
}

impl Lines {
    pub fn new(trusted_pem: Option<&str>) -> anyhow::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_A_POLL),
            inbox: Inbox::default(),
            tls: trusted_pem.map(|pem| ClientTls::from_pem(pem.as_bytes())).transpose()?,
            lines: HashMap::default(),
            ready: Vec::new(),
            failed: HashMap::default(),
            cut_off: Vec::new(),
            stuck: Vec::new(),
        })
    }

    /// Lets nothing pass to or from exactly these servers, in either direction.
    pub fn cut_off(&mut self, urls: Vec<String>) {
        self.cut_off = urls;
        for (bot, action) in mem::take(&mut self.stuck) {
            self.act(bot, action);
        }
        self.ready.extend(self.lines.keys());
    }

    pub fn act(&mut self, bot: usize, action: Action) {
        let (Action::Open(connection, _) | Action::Send(connection, _) | Action::Close(connection)) =
            action;
        let id = LineId { bot, connection };
        if let Action::Open(_, url) = &action {
            self.lines.insert(id, Line { url: url.clone(), socket: None });
        }
        let Some(line) = self.lines.get_mut(&id) else { return };
        if self.cut_off.contains(&line.url) {
            return self.stuck.push((bot, action));
        }
        match action {
            Action::Open(_, url) => match dial(&url, self.tls.as_ref(), &self.poll, id) {
                Ok(socket) => line.socket = Some(socket),
                Err(error) => {
                    self.failed.insert(id, error.to_string());
                    self.ready.push(id);
                }
            },
            Action::Send(_, message) => line.socket.iter_mut().for_each(|it| it.send(&message)),
            Action::Close(_) => drop(self.lines.remove(&id)),
        }
    }

    /// Finds the lines that have news, without waiting. Says whether there may be more of them.
    pub fn poll(&mut self) -> io::Result<bool> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(true),
            polled => polled?,
        }
        for event in &self.events {
            let id = LineId::of(event.token());
            if let Some(Line { socket: Some(socket), .. }) = self.lines.get_mut(&id) {
                socket.handle_event(event);
                self.ready.push(id);
            }
        }
        Ok(self.events.iter().count() == EVENTS_A_POLL)
    }

    pub fn next_ready(&mut self) -> Option<LineId> {
        self.ready.pop()
    }

    /// Reads a line once. If it has more, it is ready again.
    pub fn read(&mut self, id: LineId, mut tell: impl FnMut(News<'_>)) {
        if let Some(problem) = self.failed.remove(&id) {
            self.lines.remove(&id);
            return tell(News::Closed(problem));
        }
        let Some(Line { url, socket: Some(socket) }) = self.lines.get_mut(&id) else { return };
        if !socket.is_readable() || self.cut_off.contains(url) {
            return;
        }
        let was_open = socket.is_open();
        let received = socket.receive(&mut self.inbox);
        if socket.is_open() && !was_open {
            tell(News::Opened);
        }
        self.inbox.messages().for_each(|message| tell(News::Message(message)));
        if let Err(ended) = received {
            self.lines.remove(&id);
            tell(News::Closed(ended.to_string()));
        } else if socket.is_readable() {
            self.ready.push(id);
        }
    }
}

fn dial(url: &str, tls: Option<&ClientTls>, poll: &Poll, id: LineId) -> io::Result<Socket> {
    let mut socket = Socket::connect(url, tls)?;
    socket.register(poll.registry(), id.token())?;
    Ok(socket)
}
