//! All of one worker's sockets.

use std::{borrow::Cow, io, mem, num::NonZeroU32, time::Duration};

use meridian_client::ConnectionId;
use meridian_socket::{ClientTls, Inbox, Socket};
use meridian_world::HashMap;
use mio::{Events, Poll, Registry, Token};

use super::{by_line::ByLine, records::Records};
use crate::{narrow_links::NarrowLinks, rig::Crossing};

/// As many as a process may have sockets, so that one round of reading leaves none waiting.
const EVENTS_A_POLL: usize = 20_000;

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

/// What to do with a line.
pub enum Command {
    /// A distant line only opens its TCP connection, and doesn't answer pings by itself.
    Dial {
        url: String,
        is_distant: bool,
        /// The most that it takes from the server, if it is narrow.
        bytes_per_s: Option<NonZeroU32>,
        /// The tunnel to the server's machine, if it takes one.
        crossing: Option<Crossing>,
    },
    /// Lets a distant line go on to TLS and the WebSocket upgrade.
    Upgrade,
    Send(Vec<u8>),
    Pong(Vec<u8>),
    Close,
}

/// What happened on a line.
pub enum News<'a> {
    Opened,
    Message(Cow<'a, [u8]>),
    /// Only on a distant line.
    Ping(Vec<u8>),
    Closed(String),
}

impl News<'_> {
    pub fn into_owned(self) -> News<'static> {
        match self {
            Self::Opened => News::Opened,
            Self::Message(message) => News::Message(message.into_owned().into()),
            Self::Ping(payload) => News::Ping(payload),
            Self::Closed(problem) => News::Closed(problem),
        }
    }
}

struct Line {
    url: String,
    /// None until it is dialled.
    socket: Option<Socket<Records>>,
    is_distant: bool,
    /// Its socket isn't told that it can write, and so sends nothing.
    is_held: bool,
}

impl Line {
    fn take(&mut self, socket: Socket<Records>, registry: &Registry, id: LineId) -> io::Result<()> {
        let socket = self.socket.insert(socket);
        if self.is_distant {
            socket.leave_pings();
        }
        socket.register(registry, id.token())
    }

    /// Registering the socket anew makes the kernel repeat the events that were ignored.
    fn release(&mut self, registry: &Registry, id: LineId) -> io::Result<()> {
        self.is_held = false;
        let Some(socket) = &mut self.socket else { return Ok(()) };
        socket.deregister(registry)?;
        socket.register(registry, id.token())
    }
}

/// Does what it is told at once, and can make servers seem to be behind a broken network.
pub struct Lines {
    poll: Poll,
    events: Events,
    inbox: Inbox,
    tls: Option<ClientTls>,
    narrow_links: NarrowLinks,
    lines: ByLine<Line>,
    ready: Vec<LineId>,
    /// Lines that could not even be dialled or were hung up, and why.
    failed: HashMap<LineId, String>,
    cut_off: Vec<String>,
    /// What is stuck on its way to a server that is cut off. Like TCP, it arrives late, not never.
    stuck: Vec<(LineId, Command)>,
}

impl Lines {
    pub fn new(trusted_pem: Option<&str>) -> anyhow::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_A_POLL),
            inbox: Inbox::default(),
            tls: trusted_pem.map(Records::trusting).transpose()?,
            narrow_links: NarrowLinks::default(),
            lines: ByLine::default(),
            ready: Vec::new(),
            failed: HashMap::default(),
            cut_off: Vec::new(),
            stuck: Vec::new(),
        })
    }

    /// Lets nothing pass to or from exactly these servers, in either direction.
    pub fn cut_off(&mut self, urls: Vec<String>) {
        self.cut_off = urls;
        for (id, command) in mem::take(&mut self.stuck) {
            self.obey(id, command);
        }
        self.ready.extend(self.lines.iter().map(|(id, _)| id));
    }

    /// Has every line to these servers end when it is next read.
    pub fn hang_up(&mut self, urls: &[String]) {
        for (id, _) in self.lines.iter().filter(|(_, line)| urls.contains(&line.url)) {
            self.failed.insert(id, "the fault plan broke it".to_owned());
            self.ready.push(id);
        }
    }

    pub fn obey(&mut self, id: LineId, command: Command) {
        if let Command::Dial { url, is_distant, .. } = &command {
            let (is_distant, is_held) = (*is_distant, *is_distant);
            self.lines.insert(id, Line { url: url.clone(), socket: None, is_distant, is_held });
        }
        let Some(line) = self.lines.get_mut(id) else { return };
        if self.cut_off.contains(&line.url) {
            return self.stuck.push((id, command));
        }
        let outcome = match (command, &mut line.socket) {
            (Command::Dial { bytes_per_s, crossing, .. }, _) => {
                let dial = |server| match crossing {
                    Some(crossing) => crossing.dial(server),
                    None => self.narrow_links.dial(server, bytes_per_s),
                };
                Socket::connect_with(&line.url, self.tls.as_ref(), dial)
                    .and_then(|socket| line.take(socket, self.poll.registry(), id))
            }
            (Command::Upgrade, _) => line.release(self.poll.registry(), id),
            (Command::Close, _) => return self.lines.remove(id),
            (Command::Send(message), Some(socket)) => return socket.send(&message),
            (Command::Pong(payload), Some(socket)) => return socket.send_pong(&payload),
            (_, None) => return,
        };
        if let Err(error) = outcome {
            self.failed.insert(id, error.to_string());
            self.ready.push(id);
        }
    }

    pub fn is_distant(&mut self, id: LineId) -> bool {
        self.lines.get_mut(id).is_some_and(|line| line.is_distant)
    }

    /// Finds the lines that have news, without waiting. Says whether there may be more of them.
    pub fn poll(&mut self) -> io::Result<bool> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(true),
            polled => polled?,
        }
        for event in &self.events {
            let lines = self.lines.of_bot(LineId::of(event.token()).bot);
            lines.flat_map(|line| &line.socket).for_each(Socket::prefetch_for_event);
        }
        for event in &self.events {
            let id = LineId::of(event.token());
            if let Some(Line { socket: Some(socket), is_held, .. }) = self.lines.get_mut(id)
                && (!*is_held || event.is_error() || event.is_read_closed())
            {
                socket.handle_event(event);
                self.ready.push(id);
            }
        }
        Ok(self.events.iter().count() == EVENTS_A_POLL)
    }

    /// The lines that have news, in the order in which they will be read.
    pub fn ready(&self) -> impl Iterator<Item = LineId> {
        self.ready.iter().rev().copied()
    }

    pub fn prefetch(&self, bot: usize) {
        self.lines.prefetch(bot);
    }

    pub fn next_ready(&mut self) -> Option<LineId> {
        self.ready.pop()
    }

    /// Reads a line once. If it has more, it is ready again.
    pub fn read(&mut self, id: LineId, mut tell: impl FnMut(News<'_>)) {
        if let Some(problem) = self.failed.remove(&id) {
            self.lines.remove(id);
            return tell(News::Closed(problem));
        }
        let Some(Line { url, socket: Some(socket), .. }) = self.lines.get_mut(id) else { return };
        if !socket.is_readable() || self.cut_off.contains(url) {
            return;
        }
        let was_open = socket.is_open();
        let received = socket.receive(&mut self.inbox);
        if socket.is_open() && !was_open {
            tell(News::Opened);
        }
        self.inbox.messages().for_each(|message| tell(News::Message(message.into())));
        socket.take_ping().into_iter().for_each(|payload| tell(News::Ping(payload)));
        if let Err(ended) = received {
            self.lines.remove(id);
            tell(News::Closed(ended.to_string()));
        } else if socket.is_readable() {
            self.ready.push(id);
        }
    }
}
