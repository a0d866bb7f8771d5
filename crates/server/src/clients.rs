//! Clients' sockets, from their first byte to their last.
//!
//! A socket is registered with one of two polls. The thread sleeps on the *prompt* one, which has
//! the listener and whoever is still arriving. Everyone else is on the *batched* one, which is
//! asked once a step and never slept on, so their messages wake nobody. Nothing is lost by that:
//! a change would have waited for the step anyway.

use std::{collections::BTreeMap, io, mem, net::TcpListener, time::Duration};

use meridian_node::{ConnectionId, Front, Outlet};
use meridian_protocol::{
    join_notice,
    wire::{Close, Notice, close::Reason},
};
use meridian_socket::{Ended, Inbox, ServerTls, Socket};
use meridian_world::{Moment, limits};
use mio::{Events, Poll, Registry, Token, net::TcpStream};
use rustix::process::{Resource, getrlimit};
use slab::Slab;

use crate::{
    clock::wait,
    listener::{Listener, give_up_after},
    pool::Pool,
};

/// Sockets take the tokens from 0 up.
const LISTENER: Token = Token(usize::MAX);
const MAX_HELLO_BYTES: usize = 16 << 10;
/// Room for a Watch that lists 250,000 objects.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// A client whose machine has acknowledged nothing for this long is gone, and its avatar's grace
/// must begin. TCP alone would keep trying for a quarter of an hour.
const VANISHED_AFTER: Duration = Duration::from_secs(20);
/// For TLS and the upgrade together, and again for a goodbye.
const DOORWAY_TIME: Duration = Duration::from_secs(5);
/// With this many in the doorway or yet to say Hello, newcomers wait in the kernel and idlers get less time.
const DOORWAY_ROOM: usize = 4096;
const CROWDED_DOORWAY_TIME: Duration = Duration::from_secs(1);
/// Bounds the handshakes by which a step can be late.
const PROMPT_BATCH: usize = 128;
const MIN_SPARE_FILES: usize = 256;
const READS_A_TURN: usize = 8;
const LOOKAHEAD: usize = 16;

/// The socket of a client that the front serves.
pub struct Client {
    socket: Socket,
    key: usize,
}

impl Outlet for Client {
    fn send(&mut self, message: [&[u8]; 2]) {
        let length = message[0].len() + message[1].len();
        if length <= limits::SEND_BUFFER_BYTES {
            return self.socket.send_parts(message);
        }
        // A crowd's first frames would otherwise trickle out over many steps, a buffer at a time.
        // Those before this one are still in the buffer, so it needs room for them too.
        // If the kernel won't make room, that is all that happens.
        _ = self.socket.set_send_buffer((2 * length).min(MAX_MESSAGE_BYTES));
        self.socket.send_parts(message);
        _ = self.socket.set_send_buffer(limits::SEND_BUFFER_BYTES);
    }

    fn backlog_bytes(&self) -> usize {
        self.socket.backlog_bytes()
    }
}

enum Slot {
    /// Its WebSocket has yet to open, or it has been told goodbye.
    Doorway { since: Moment },
    /// The front has the socket.
    Served { id: ConnectionId, is_batched: bool },
}

/// The sockets that the front does not have, with their slots, oldest first.
type Doorway = BTreeMap<(Moment, usize), Socket>;

pub struct Clients {
    prompt: Poll,
    batched: Poll,
    prompt_events: Events,
    batched_events: Events,
    listener: Listener,
    tls: Option<ServerTls>,
    slots: Slab<Slot>,
    /// Clients never get the last of the process's files: a log that can't open one is fatal.
    max_slots: usize,
    doorway: Doorway,
    /// How many of the front's sockets have yet to say Hello, as last counted.
    strangers: usize,
    /// Slots that had more to read than their turn allowed, or that the front pushed back on.
    unread: Vec<usize>,
    inbox: Inbox,
}

impl Clients {
    pub fn new(listener: TcpListener, tls: Option<ServerTls>) -> io::Result<Self> {
        let prompt = Poll::new()?;
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        Ok(Self {
            listener: Listener::new(listener, prompt.registry(), LISTENER)?,
            prompt,
            batched: Poll::new()?,
            prompt_events: Events::with_capacity(PROMPT_BATCH),
            batched_events: Events::with_capacity(1 << 16),
            tls,
            slots: Slab::new(),
            max_slots: files - (files / 10).max(MIN_SPARE_FILES).min(files / 2),
            doorway: BTreeMap::new(),
            strangers: 0,
            unread: Vec::new(),
            inbox: Inbox::default(),
        })
    }

    /// Whatever else is registered here also ends a [`Self::wait`].
    pub fn registry(&self) -> &Registry {
        self.prompt.registry()
    }

    /// Sleeps until an arriving client needs something, or for `timeout`.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<&Events> {
        let timeout = if self.may_accept() { Duration::ZERO } else { timeout };
        wait(&mut self.prompt, &mut self.prompt_events, timeout).map(|()| &self.prompt_events)
    }

    /// Serves whatever ended the last wait, and says whether more may be waiting.
    ///
    /// Those in the doorway come before newcomers. Otherwise a rush would fill it with handshakes
    /// that all time out half done, and nobody could get in, not even from another server.
    pub fn serve_arrivals(&mut self, now: Moment, front: &mut Front<Client>) -> bool {
        let mut keys = Vec::new();
        for event in &self.prompt_events {
            if event.token() == LISTENER {
                self.listener.handle_event();
            } else if let Some(socket) =
                socket_of(&self.slots, &mut self.doorway, front, event.token().0)
            {
                socket.handle_event(event);
                keys.push(event.token().0);
            }
        }
        let served = keys.len();
        keys.into_iter().for_each(|key| self.read(now, front, key));
        self.strangers = front.sessions().stranger_count();
        for _ in 0..(PROMPT_BATCH - served).min(self.room()) {
            let Some(tcp) = self.listener.accept() else { break };
            if let Err(error) = self.accept(now, tcp) {
                tracing::debug!(%error, "a client's connection could not be taken");
            }
        }
        served > 0 || self.may_accept()
    }

    /// Reads what everyone else has sent since the last step.
    pub fn serve_batch(
        &mut self,
        now: Moment,
        front: &mut Front<Client>,
        pool: &Pool,
    ) -> io::Result<()> {
        wait(&mut self.batched, &mut self.batched_events, Duration::ZERO)?;
        let mut keys = mem::take(&mut self.unread);
        for event in &self.batched_events {
            if let Some(socket) = socket_of(&self.slots, &mut self.doorway, front, event.token().0)
            {
                socket.handle_event(event);
                keys.push(event.token().0);
            }
        }
        keys.sort_unstable();
        keys.dedup();
        front.read_beside_feeds(now, pool, &self.ids(&keys), |client| client.socket.read_ahead());
        for keys in keys.chunks(LOOKAHEAD) {
            front.prefetch(&self.ids(keys));
            keys.iter().for_each(|&key| self.read(now, front, key));
        }
        self.clear_doorway(now);
        Ok(())
    }

    /// Says goodbye to the clients that the front has finished with.
    pub fn see_off(&mut self, now: Moment, front: &mut Front<Client>) {
        while let Some(client) = front.poll_closed() {
            self.linger(now, client);
        }
    }

    /// The connections of those of `keys` that the front has.
    fn ids(&self, keys: &[usize]) -> Vec<ConnectionId> {
        let id = |&key: &usize| match self.slots.get(key)? {
            Slot::Served { id, .. } => Some(*id),
            Slot::Doorway { .. } => None,
        };
        keys.iter().filter_map(id).collect()
    }

    fn may_accept(&self) -> bool {
        self.listener.is_ready() && self.room() > 0
    }

    /// How many more connections may be accepted now.
    fn room(&self) -> usize {
        DOORWAY_ROOM
            .saturating_sub(self.doorway.len() + self.strangers)
            .min(self.max_slots - self.slots.len())
    }

    fn accept(&mut self, now: Moment, tcp: TcpStream) -> io::Result<()> {
        give_up_after(&tcp, VANISHED_AFTER)?;
        let mut socket = Socket::accept(tcp, self.tls.as_ref(), MAX_HELLO_BYTES)?;
        socket.set_limit_after_next(MAX_MESSAGE_BYTES);
        socket.set_send_buffer(limits::SEND_BUFFER_BYTES)?;
        socket.register(self.prompt.registry(), Token(self.slots.vacant_key()))?;
        self.doorway.insert((now, self.slots.insert(Slot::Doorway { since: now })), socket);
        Ok(())
    }

    fn read(&mut self, now: Moment, front: &mut Front<Client>, key: usize) {
        for turn in 0.. {
            let is_wanted = match self.slots.get(key) {
                Some(&Slot::Served { id, .. }) => turn < READS_A_TURN && front.wants_input(now, id),
                _ => turn == 0,
            };
            let Some(socket) = socket_of(&self.slots, &mut self.doorway, front, key) else { break };
            if !socket.is_readable() {
                break;
            } else if !is_wanted {
                self.unread.push(key);
                break;
            }
            let was_open = socket.is_open();
            let received = socket.receive(&mut self.inbox);
            if socket.is_open() && !was_open || self.inbox.messages().next().is_some() {
                let id = self.admit(now, front, key);
                self.inbox.messages().for_each(|message| front.handle_message(now, id, message));
            }
            if let (&Slot::Served { id, .. }, overhead @ 1..) =
                (&self.slots[key], self.inbox.overhead())
            {
                front.handle_overhead(now, id, overhead);
            }
            let served = received.and_then(|()| Ok(self.batch_if_settled(front, key)?));
            self.see_off(now, front);
            if let Err(ended) = served {
                return self.end(now, front, key, &ended);
            }
        }
    }

    /// Gives a socket to the front, unless the front has it already.
    fn admit(&mut self, now: Moment, front: &mut Front<Client>, key: usize) -> ConnectionId {
        let since = match self.slots[key] {
            Slot::Served { id, .. } => return id,
            Slot::Doorway { since } => since,
        };
        let socket = self.doorway.remove(&(since, key)).expect("its slot says so");
        let id = front.handle_connect(now, Client { socket, key });
        self.slots[key] = Slot::Served { id, is_batched: false };
        id
    }

    fn batch_if_settled(&mut self, front: &mut Front<Client>, key: usize) -> io::Result<()> {
        if let Slot::Served { id, is_batched: is_batched @ false } = &mut self.slots[key]
            && !front.sessions().is_stranger(*id)
            && let Some(Client { socket, .. }) = front.outlet_mut(*id)
        {
            *is_batched = true;
            socket.deregister(self.prompt.registry())?;
            socket.register(self.batched.registry(), Token(key))?;
        }
        Ok(())
    }

    fn end(&mut self, now: Moment, front: &mut Front<Client>, key: usize, ended: &Ended) {
        tracing::trace!(%ended, "a client's connection ended");
        let socket = match self.slots[key] {
            Slot::Served { id, .. } => front.handle_disconnect(now, id).map(|client| client.socket),
            Slot::Doorway { since } => self.doorway.remove(&(since, key)),
        };
        let reason = match ended {
            Ended::Malformed(_) => Some(Reason::Malformed),
            Ended::TooLong { .. } => Some(Reason::OverLimit),
            Ended::Closed | Ended::Io(_) | Ended::Tls(_) => None,
        };
        if let Some(mut socket) = socket {
            if let Some(reason) = reason {
                say_why(&mut socket, reason, ended.to_string());
                return self.linger(now, Client { socket, key });
            }
            socket.close();
        }
        self.slots.remove(key);
    }

    /// Keeps a socket until the client hangs up, so that its last message is not cut off.
    fn linger(&mut self, now: Moment, Client { mut socket, key }: Client) {
        socket.close();
        self.slots[key] = Slot::Doorway { since: now };
        self.doorway.insert((now, key), socket);
        self.unread.push(key);
    }

    fn clear_doorway(&mut self, now: Moment) {
        let allowed = if self.room() == 0 { CROWDED_DOORWAY_TIME } else { DOORWAY_TIME };
        while let Some(oldest) = self.doorway.first_entry()
            && now - oldest.key().0 > allowed
        {
            let ((_, key), mut socket) = oldest.remove_entry();
            socket.close();
            self.slots.remove(key);
        }
    }
}

fn socket_of<'a>(
    slots: &Slab<Slot>,
    doorway: &'a mut Doorway,
    front: &'a mut Front<Client>,
    key: usize,
) -> Option<&'a mut Socket> {
    match *slots.get(key)? {
        Slot::Doorway { since } => doorway.get_mut(&(since, key)),
        Slot::Served { id, .. } => front.outlet_mut(id).map(|client| &mut client.socket),
    }
}

fn say_why(socket: &mut Socket, reason: Reason, message: String) {
    let close = Close { reason: reason.into(), message, retry_after_ms: 0 };
    let mut message = Vec::new();
    join_notice(&Notice { close: Some(close), ..Notice::default() }, &mut message);
    socket.send(&message);
}
