//! Clients' sockets, from their first byte to their last.
//!
//! A socket is registered with one of two polls. The thread sleeps on the *prompt* one, which has
//! the listener and whoever is still arriving. Everyone else is on the *batched* one, which is
//! asked once a step and never slept on, so their messages wake nobody. Nothing is lost by that:
//! a change would have waited for the step anyway.

use std::{
    collections::BTreeSet,
    io, iter, mem,
    net::TcpListener,
    time::{Duration, Instant},
};

use bytes::Bytes;
use meridian_node::{ConnectionId, Front, Outlet};
use meridian_protocol::{
    join_notice,
    wire::{Close, Notice, close::Reason},
};
use meridian_socket::{CloseCode, Ended, Origins, ServerTls, Socket};
use meridian_world::{Moment, limits};
use mio::{Events, Poll, Registry, Token, event::Event, net::TcpStream};
use slab::Slab;

use crate::{
    clock::{Clock, wait},
    intake::Intake,
    listener::{Listener, give_up_after, prefer_bbr},
    lobby::Lobby,
    open_files::OpenFiles,
    pool::Pool,
    sockets::{Outbox, Read, Reads, Sockets},
};

/// Sockets take the tokens from 0 up.
const LISTENER: Token = Token(usize::MAX);
const MAX_HELLO_BYTES: usize = 16 << 10;
/// A client whose machine has acknowledged nothing for this long is gone, and its avatar's grace
/// must begin. TCP alone would keep trying for a quarter of an hour.
const VANISHED_AFTER: Duration = Duration::from_secs(20);
/// For TLS and the upgrade together, and again for a goodbye.
const DOORWAY_TIME: Duration = Duration::from_secs(5);
/// With this many in the doorway, newcomers wait in the kernel and idlers get less time.
const DOORWAY_ROOM: usize = 4096;
const CROWDED_DOORWAY_TIME: Duration = Duration::from_secs(1);
const ACCEPTS_WHEN_SLOW: usize = 256;
const READS_A_TURN: usize = 8;
const LOOKAHEAD: usize = 32;

/// The way to a client that the front serves.
pub struct Client {
    key: usize,
    outbox: Outbox,
    backlog_bytes: usize,
    unread_bytes: usize,
    close_code: CloseCode,
}

impl Outlet for Client {
    fn send(&mut self, notice: &[u8], frame: Bytes) {
        self.outbox.push(self.key, notice, frame);
    }

    fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    fn unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    /// A proxy's log and a browser's tools show only this code.
    fn note_close(&mut self, reason: Reason) {
        self.close_code = match reason {
            Reason::AvatarGone | Reason::Superseded => CloseCode::Normal,
            Reason::Malformed | Reason::WrongProtocol => CloseCode::Protocol,
            Reason::Busy | Reason::Unavailable => CloseCode::Again,
            _ => CloseCode::Policy,
        };
    }
}

enum Slot {
    /// Its WebSocket has yet to open, or it has been told goodbye.
    Doorway { since: Moment },
    /// The front has it, and was last told that it has a backlog or that it has none.
    /// Until it says Hello, it is still in the doorway.
    Served { id: ConnectionId, stranger_since: Option<Moment>, has_backlog: bool },
}

impl Slot {
    fn in_doorway_since(&self) -> Option<Moment> {
        match *self {
            Self::Doorway { since } => Some(since),
            Self::Served { stranger_since, .. } => stranger_since,
        }
    }
}

pub struct Clients {
    clock: Clock,
    prompt: Poll,
    batched: Poll,
    prompt_events: Events,
    batched_events: Events,
    listener: Listener,
    lobby: Lobby,
    /// Whether it has a caller whose time has come.
    is_lobby_due: bool,
    intake: Intake,
    turns_away: bool,
    tls: Option<ServerTls>,
    origins: Origins,
    slots: Slab<Slot>,
    /// Clients never get the last of the process's files: a log that can't open one is fatal.
    max_slots: usize,
    sockets: Sockets,
    /// The slots of those who have yet to say Hello or have been told goodbye, oldest first.
    doorway: BTreeSet<(Moment, usize)>,
    /// Slots that had more to read than their turn allowed, or that the front pushed back on.
    unread: Vec<usize>,
    /// Slots that are too far behind for frames. No event says that their clients are still reading.
    backed_up: BTreeSet<usize>,
    /// Slots whose connections have ended, and why. They are freed once nothing waits to be sent to them.
    ended: Vec<(usize, Ended)>,
}

impl Clients {
    pub fn new(
        listener: TcpListener,
        tls: Option<ServerTls>,
        origins: Origins,
        clock: Clock,
    ) -> io::Result<Self> {
        let prompt = Poll::new()?;
        Ok(Self {
            clock,
            listener: Listener::new(listener, prompt.registry(), LISTENER)?,
            lobby: Lobby::default(),
            is_lobby_due: false,
            intake: Intake::new(),
            turns_away: false,
            prompt,
            batched: Poll::new()?,
            prompt_events: Events::with_capacity(256),
            batched_events: Events::with_capacity(1 << 16),
            tls,
            origins,
            slots: Slab::new(),
            max_slots: OpenFiles::of_this_process().for_clients(),
            sockets: Sockets::default(),
            doorway: BTreeSet::new(),
            unread: Vec::new(),
            backed_up: BTreeSet::new(),
            ended: Vec::new(),
        })
    }

    /// Whatever else is registered here also ends a [`Self::wait`].
    pub fn registry(&self) -> &Registry {
        self.prompt.registry()
    }

    /// Sleeps until an arriving client needs something, or for `timeout`.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<&Events> {
        let timeout = if self.has_arrivals() { Duration::ZERO } else { timeout };
        wait(&mut self.prompt, &mut self.prompt_events, timeout).map(|()| &self.prompt_events)
    }

    /// Serves whatever ended the last wait. [`Self::flush`] must follow.
    ///
    /// Those in the doorway come before newcomers. Otherwise a rush would fill it with handshakes
    /// that all time out half done, and nobody could get in, not even from another server.
    pub fn serve_arrivals(&mut self, now: Moment, front: &mut Front<Client>, pool: &Pool) {
        if self.prompt_events.iter().any(|event| event.token() == LISTENER) {
            self.listener.handle_event();
        }
        let keys = note_events(&self.prompt_events, &mut self.sockets);
        self.intake.plan(front.next_step() - now, front.sessions().returning_share(now));
        let (mut intake, began) = (mem::replace(&mut self.intake, Intake::new()), Instant::now());
        intake.serve(keys, |key| {
            pool.uncounted(|| self.read(front, vec![key], pool));
            began.elapsed()
        });
        self.intake = intake;
        let (most, wait) = (self.intake.allowance(), front.callers_wait(now));
        // A slow server comes by seldom, and spares that have hung up must not keep others waiting in the kernel.
        let wanted = wait.map_or(most.saturating_sub(self.lobby.len()), |_| ACCEPTS_WHEN_SLOW);
        let room = self.room().min(wanted);
        iter::from_fn(|| self.listener.accept()).take(room).for_each(|it| self.lobby.push(now, it));
        let arrivals = Vec::from_iter(iter::from_fn(|| self.lobby.pop(now, wait)).take(most));
        self.is_lobby_due = self.lobby.has_due(now, wait);
        // A server that has no files left is full, and not slow.
        self.intake.note_line(now, self.listener.is_ready() && self.slots.len() < self.max_slots);
        for tcp in arrivals {
            if !self.turns_away
                && let Err(error) = self.accept(now, tcp)
            {
                tracing::debug!(%error, "a client's connection could not be taken");
            }
        }
    }

    /// A step has ended, and `took` so long.
    pub fn note_step(&mut self, took: Duration) {
        self.intake.note_step(took);
    }

    /// While this is set, new connections are closed at once, so that their clients try another server.
    pub fn set_turns_away(&mut self, turns_away: bool) {
        self.turns_away = turns_away;
    }

    /// Reads what everyone else has sent since the last step. [`Self::flush`] must follow.
    pub fn serve_batch(
        &mut self,
        now: Moment,
        front: &mut Front<Client>,
        pool: &Pool,
    ) -> io::Result<()> {
        if self.intake.is_long(now) {
            front.handle_waiting_callers();
        }
        self.clear_doorway(now, front);
        wait(&mut self.batched, &mut self.batched_events, Duration::ZERO)?;
        mem::take(&mut self.backed_up).into_iter().for_each(|key| self.report_backlog(front, key));
        let mut keys = mem::take(&mut self.unread);
        keys.extend(note_events(&self.batched_events, &mut self.sockets));
        self.read(front, keys, pool);
        Ok(())
    }

    /// Sends what the front has for its clients, and says goodbye to those that it has finished with.
    /// It stops once it no longer `has_time`, and the next call carries on.
    pub fn flush(
        &mut self,
        now: Moment,
        front: &mut Front<Client>,
        pool: &Pool,
        has_time: impl Fn() -> bool + Sync,
    ) {
        // A connection that has ended must be freed before it is read again.
        let must_finish = !self.ended.is_empty();
        let sent_to = self.sockets.flush(pool, || must_finish || has_time());
        sent_to.into_iter().for_each(|key| self.report_backlog(front, key));
        if !self.sockets.outbox.is_empty() {
            return;
        }
        while let Some(client) = front.poll_closed() {
            if let Some(socket) = self.sockets.get_mut(client.key) {
                socket.set_close_code(client.close_code);
            }
            self.linger(now, client.key);
        }
        mem::take(&mut self.ended).into_iter().for_each(|(key, ended)| self.end(now, key, &ended));
    }

    fn report_backlog(&mut self, front: &mut Front<Client>, key: usize) {
        let backlog_bytes = self.sockets.get_mut(key).map_or(0, |socket| socket.backlog_bytes());
        if let Some(Slot::Served { id, has_backlog, .. }) = self.slots.get_mut(key)
            && (mem::replace(has_backlog, backlog_bytes > 0) || backlog_bytes > 0)
            && let Some(client) = front.outlet_mut(*id)
        {
            client.backlog_bytes = backlog_bytes;
            if backlog_bytes > limits::MAX_CLIENT_BACKLOG_BYTES {
                client.unread_bytes = self.sockets.get_mut(key).map_or(0, |it| it.unread_bytes());
                self.backed_up.insert(key);
            }
        }
    }

    fn has_arrivals(&self) -> bool {
        self.intake.has_unserved()
            || self.is_lobby_due
            || self.listener.is_ready() && self.room() > 0
    }

    /// How many more connections may be accepted now.
    fn room(&self) -> usize {
        let room = DOORWAY_ROOM.saturating_sub(self.doorway.len());
        room.min(self.max_slots - self.slots.len()).saturating_sub(self.lobby.len())
    }

    fn accept(&mut self, now: Moment, tcp: TcpStream) -> io::Result<()> {
        give_up_after(&tcp, VANISHED_AFTER)?;
        prefer_bbr(&tcp);
        let mut socket = Socket::accept(tcp, self.tls.as_ref(), limits::MAX_WATCH_BYTES)?;
        socket.set_origins(self.origins.clone());
        socket.set_send_buffer(limits::SEND_BUFFER_BYTES)?;
        socket.register(self.prompt.registry(), Token(self.slots.vacant_key()))?;
        let key = self.slots.insert(Slot::Doorway { since: now });
        self.sockets.insert(key, socket);
        self.doorway.insert((now, key));
        Ok(())
    }

    /// Reads these sockets in rounds, for as long as they have more and the front wants it.
    fn read(&mut self, front: &mut Front<Client>, mut keys: Vec<usize>, pool: &Pool) {
        // An event may have been for room to send.
        keys.iter().for_each(|&key| self.report_backlog(front, key));
        for round in 0.. {
            keys.sort_unstable();
            keys.dedup();
            keys.retain(|&key| {
                self.sockets.get_mut(key).is_some_and(|socket| socket.is_readable())
            });
            self.unread.extend(keys.extract_if(.., |key| match self.slots[*key] {
                Slot::Served { id, .. } => {
                    let is_left = round == READS_A_TURN || !front.wants_input(id);
                    if is_left {
                        front.handle_unread(id);
                    }
                    is_left
                }
                Slot::Doorway { .. } => round > 0,
            }));
            if keys.is_empty() {
                break;
            }
            let mut all_reads = self.sockets.read(&mem::take(&mut keys), pool);
            // Leases go by when a message came. The process may have been paused since any earlier reading.
            let now = self.clock.now();
            for reads in &mut all_reads {
                let mut all = mem::take(&mut reads.all);
                for some in all.chunks_mut(LOOKAHEAD) {
                    front.prefetch(&self.ids(some.iter().map(|read| read.key)));
                    for read in some {
                        let goes_on = self.pass_on(now, front, reads, read);
                        keys.extend((goes_on && read.has_more).then_some(read.key));
                    }
                }
                reads.all = all;
            }
            self.sockets.take_back(all_reads);
        }
    }

    /// The connections of those of `keys` that the front has.
    fn ids(&self, keys: impl Iterator<Item = usize>) -> Vec<ConnectionId> {
        let id = |key| match self.slots.get(key)? {
            Slot::Served { id, .. } => Some(*id),
            Slot::Doorway { .. } => None,
        };
        keys.filter_map(id).collect()
    }

    /// Gives the front what one read has brought. Returns whether the connection goes on.
    fn pass_on(
        &mut self,
        now: Moment,
        front: &mut Front<Client>,
        reads: &Reads,
        read: &mut Read,
    ) -> bool {
        let key = read.key;
        if let Err(too_long) = self.pass_messages(now, front, reads, read) {
            if let Some(socket) = self.sockets.get_mut(key) {
                socket.set_close_code(CloseCode::Size);
            }
            read.ended.get_or_insert(too_long);
        }
        if let (&Slot::Served { id, .. }, overhead @ 1..) = (&self.slots[key], read.overhead) {
            front.handle_overhead(now, id, overhead);
        }
        if let (&Slot::Served { id, .. }, true) = (&self.slots[key], read.has_a_part) {
            front.handle_part(now, id);
        }
        let failure =
            read.ended.take().or_else(|| self.batch_if_settled(front, key).err().map(Into::into));
        let Some(ended) = failure else { return true };
        if let Slot::Served { id, .. } = self.slots[key] {
            front.handle_disconnect(now, id);
        }
        self.ended.push((key, ended));
        false
    }

    /// Only the session knows whether a client has been welcomed, so it is asked before each message.
    /// One that is too long for a stranger is neither decoded nor waited for.
    fn pass_messages(
        &mut self,
        now: Moment,
        front: &mut Front<Client>,
        reads: &Reads,
        read: &Read,
    ) -> Result<(), Ended> {
        let id = match self.slots[read.key] {
            Slot::Doorway { .. } if !read.has_news => return Ok(()),
            _ => self.admit(now, front, read.key),
        };
        let check = |front: &Front<Client>, bytes| {
            if bytes > MAX_HELLO_BYTES && front.sessions().is_stranger(id) {
                return Err(Ended::TooLong { limit_bytes: MAX_HELLO_BYTES });
            } else if bytes > limits::MAX_MESSAGE_BYTES && !front.sessions().awaits_long_watch(id) {
                return Err(Ended::TooLong { limit_bytes: limits::MAX_MESSAGE_BYTES });
            }
            Ok(())
        };
        for message in reads.messages(read) {
            check(front, message.len())?;
            front.handle_message(now, id, message);
        }
        check(front, read.announced_bytes)
    }

    /// Gives a client to the front, unless the front has it already.
    fn admit(&mut self, now: Moment, front: &mut Front<Client>, key: usize) -> ConnectionId {
        if let Slot::Served { id, .. } = self.slots[key] {
            return id;
        }
        let client = Client {
            key,
            outbox: self.sockets.outbox.clone(),
            backlog_bytes: 0,
            unread_bytes: 0,
            close_code: CloseCode::Normal,
        };
        let id = front.handle_connect(now, client);
        self.replace(key, Slot::Served { id, stranger_since: Some(now), has_backlog: false });
        id
    }

    fn replace(&mut self, key: usize, slot: Slot) {
        let entry = slot.in_doorway_since().map(|since| (since, key));
        if let Some(since) = mem::replace(&mut self.slots[key], slot).in_doorway_since() {
            self.doorway.remove(&(since, key));
        }
        self.doorway.extend(entry);
    }

    fn batch_if_settled(&mut self, front: &Front<Client>, key: usize) -> io::Result<()> {
        if let Slot::Served { id, stranger_since: Some(_), has_backlog } = self.slots[key]
            && !front.sessions().is_stranger(id)
            && let Some(socket) = self.sockets.get_mut(key)
        {
            socket.deregister(self.prompt.registry())?;
            socket.register(self.batched.registry(), Token(key))?;
            self.replace(key, Slot::Served { id, stranger_since: None, has_backlog });
        }
        Ok(())
    }

    fn end(&mut self, now: Moment, key: usize, ended: &Ended) {
        tracing::trace!(%ended, "a client's connection ended");
        let reason = match ended {
            Ended::Malformed(_) | Ended::Text => Reason::Malformed,
            Ended::TooLong { .. } => Reason::OverLimit,
            Ended::Closed | Ended::Io(_) | Ended::Tls(_) => return self.remove(key),
        };
        self.sockets.get_mut(key).into_iter().for_each(|it| say_why(it, reason, ended.to_string()));
        self.linger(now, key);
    }

    /// Keeps a socket until the client hangs up, so that its last message is not cut off.
    fn linger(&mut self, now: Moment, key: usize) {
        self.sockets.get_mut(key).into_iter().for_each(Socket::close);
        self.replace(key, Slot::Doorway { since: now });
        self.unread.push(key);
    }

    fn remove(&mut self, key: usize) {
        if let Some(since) = self.slots.remove(key).in_doorway_since() {
            self.doorway.remove(&(since, key));
        }
        self.sockets.remove(key);
    }

    /// Frees the slots of those who have idled in the doorway. While there is room, the wait for a
    /// Hello is left to the front, whose timeouts stretch in an overload.
    fn clear_doorway(&mut self, now: Moment, front: &mut Front<Client>) {
        let is_full = self.room() == 0;
        let allowed = if is_full { CROWDED_DOORWAY_TIME } else { DOORWAY_TIME };
        let idlers = self.doorway.iter().take_while(|(since, _)| now - *since > allowed);
        for key in Vec::from_iter(idlers.map(|&(_, key)| key)) {
            if let Slot::Served { id, .. } = self.slots[key] {
                // One that the front has just closed is about to be told goodbye.
                if !is_full || front.handle_disconnect(now, id).is_none() {
                    continue;
                }
                let why = "no Hello came in time, and others are waiting; send it first";
                let socket = self.sockets.get_mut(key);
                socket.into_iter().for_each(|it| say_why(it, Reason::TooSlow, why.to_owned()));
            }
            self.remove(key);
        }
    }
}

/// Tells each socket of its event, and returns their keys.
fn note_events(events: &Events, sockets: &mut Sockets) -> Vec<usize> {
    events.iter().for_each(|event| sockets.prefetch_for_event(event.token().0));
    let note = |event: &Event| {
        sockets.get_mut(event.token().0)?.handle_event(event);
        Some(event.token().0)
    };
    events.iter().filter_map(note).collect()
}

fn say_why(socket: &mut Socket, reason: Reason, message: String) {
    let close = Close { reason: reason.into(), message, retry_after_ms: 0 };
    let mut message = Vec::new();
    join_notice(&Notice { close: Some(close), ..Notice::default() }, &mut message);
    socket.send(&message);
}

#[cfg(test)]
mod tests {
    use std::{
        net::TcpStream,
        sync::{Arc, mpsc},
        thread,
    };

    use meridian_node::Settings;
    use meridian_placement::{Map, Member, Standing};
    use meridian_protocol::split_message;
    use meridian_world::{ServerId, Stamp, World, timing};
    use tungstenite::Message;

    use super::*;

    const NOW: Moment = Moment(0);

    fn lone_front() -> Front<Client> {
        let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
        let (me, (peer_address, client_url, domain)) = (ServerId(0), Default::default());
        let member = Member { peer_address, client_url, domain, standing: Standing::Serving };
        let map = Map::found(
            7,
            World::from_toml(world).unwrap(),
            [(me, member)].into(),
            [(me, 0)].into(),
        );
        Front::new(&Settings::new(me, 0, [7; 32]), Arc::new(map), NOW, Stamp(0))
    }

    #[test]
    fn a_connection_that_ends_while_a_flush_is_out_of_time_is_freed_once() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = || TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (_staying, leaving) = (connect(), connect());
        let mut clients = Clients::new(listener, None, Origins::Any, Clock::start()).unwrap();
        let (mut front, pool) = (lone_front(), Pool::around(1).unwrap());
        let serve_until = |clients: &mut Clients, front: &mut _, is_done: fn(&Clients) -> bool| {
            while !is_done(clients) {
                clients.wait(Duration::from_millis(10)).unwrap();
                clients.serve_arrivals(NOW, front, &pool);
            }
        };
        serve_until(&mut clients, &mut front, |it| it.slots.len() == 2);
        clients.sockets.outbox.push(0, b"notice", Bytes::new());
        clients.flush(NOW, &mut front, &pool, || false);
        assert!(!clients.sockets.outbox.is_empty());

        drop(leaving);
        serve_until(&mut clients, &mut front, |it| !it.ended.is_empty());
        clients.flush(NOW, &mut front, &pool, || false);
        // As if the step before had left some of its input unread.
        clients.unread.push(1);
        clients.serve_batch(NOW, &mut front, &pool).unwrap();
        clients.flush(NOW, &mut front, &pool, || true);
        assert_eq!(clients.slots.len(), 1);
    }

    /// A process can be paused between reading its clock and reading its sockets.
    #[test]
    fn a_message_is_never_dated_before_it_was_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let clock = Clock::start();
        let mut clients = Clients::new(listener, None, Origins::Any, clock).unwrap();
        let (mut front, pool, began) = (lone_front(), Pool::around(1).unwrap(), clock.now());
        front.step(began);
        let (wake, woken) = mpsc::channel();
        let caller = thread::spawn(move || {
            let (mut socket, _) = tungstenite::client("ws://localhost", tcp).unwrap();
            woken.recv().unwrap();
            socket.send(Message::binary(Vec::new())).unwrap();
            split_message(&socket.read().unwrap().into_data()).unwrap().0.close.unwrap()
        });
        let mut serve_until = |is_done: &dyn Fn(&Clients) -> bool| {
            while !is_done(&clients) {
                clients.wait(Duration::from_millis(10)).unwrap();
                clients.serve_arrivals(began, &mut front, &pool);
                clients.flush(began, &mut front, &pool, || true);
            }
        };
        serve_until(&|it| matches!(it.slots.get(0), Some(Slot::Served { .. })));
        thread::sleep(timing::ABSENCE + timing::TICK);
        wake.send(()).unwrap();
        serve_until(&|_| caller.is_finished());
        assert_eq!(
            caller.join().unwrap().message,
            "the server was paused or cut off; connect again"
        );
    }
}
