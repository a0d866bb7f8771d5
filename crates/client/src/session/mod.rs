//! One writer and its set, carried from connection to connection.

mod notices;

use std::{collections::VecDeque, mem, time::Duration};

use meridian_protocol::{
    Malformed, PROTOCOL,
    frame::Set,
    wire::{self, request::Kind},
};
use meridian_world::{Change, Moment, ObjectId, RegionId, World};
use prost::Message;

use crate::{
    Action, Config, ConnectionId, Error, Event, Holder, Status, dialer::Dialer, outbox::Outbox,
    pulse::Pulse, roster::Roster,
};

/// A client's logic, with no sockets, clock or threads.
///
/// After any call that takes `&mut self`, or a batch of them, the shell drains
/// [`poll_action`](Self::poll_action) and [`poll_event`](Self::poll_event). Changes that were
/// submitted since the last drain share a message.
///
/// A viewer logs in by submitting an [`Edit::Login`](meridian_world::Edit) of its avatar, which it
/// may do at once, and logs out by deleting it.
pub struct Session<S = Set> {
    config: Config,
    set: S,
    floor: Vec<u8>,
    ticket: Vec<u8>,
    world: Option<World>,
    copies: u32,
    current: Option<Current>,
    dialer: Dialer,
    outbox: Outbox,
    events: VecDeque<Event>,
    is_throttled: bool,
    is_pushed_back: bool,
    end: Option<Error>,
}

/// The one connection that is read.
struct Current {
    id: ConnectionId,
    url: String,
    pulse: Pulse,
}

impl<S: Holder> Session<S> {
    /// Starts to connect. `seed` only spreads retries, and should differ between clients.
    pub fn new(mut config: Config, seed: u64, now: Moment) -> Self {
        let roster = Roster::new(mem::take(&mut config.servers), seed);
        let mut session = Self {
            dialer: Dialer::new(roster, config.patience),
            config,
            set: S::default(),
            floor: Vec::new(),
            ticket: Vec::new(),
            world: None,
            copies: 0,
            current: None,
            outbox: Outbox::default(),
            events: VecDeque::new(),
            is_throttled: false,
            is_pushed_back: false,
            end: None,
        };
        session.dialer.search(now);
        session.handle_timeout(now);
        session
    }

    /// What the viewer sees.
    pub fn set(&self) -> &S {
        &self.set
    }

    /// The world, once a server has described it.
    pub fn world(&self) -> Option<&World> {
        self.world.as_ref()
    }

    /// How many copies the cluster keeps of each change, or 0 until a server has said.
    pub fn copies(&self) -> u32 {
        self.copies
    }

    /// The address of the server that is being read.
    pub fn url(&self) -> Option<&str> {
        self.current.as_ref().map(|current| current.url.as_str())
    }

    /// How many changes, reads and scans have no answer yet.
    pub fn unanswered(&self) -> usize {
        self.outbox.len()
    }

    /// Why the session is over, if it is.
    pub fn end(&self) -> Option<&Error> {
        self.end.as_ref()
    }

    /// Queues a change, and returns its sequence number. They count from 1.
    pub fn submit(&mut self, change: Change) -> Result<u64, Error> {
        self.check_room()?;
        if let Some((avatar, near)) = &mut self.config.avatar
            && *avatar == change.id
            && let Some(place) = change.edit.place()
            && self.world.as_ref().is_none_or(|world| world.land.contains(place))
        {
            *near = place;
        }
        Ok(self.outbox.push_change(change))
    }

    /// Queues a read of one object, and returns its request number.
    pub fn read(&mut self, id: ObjectId) -> Result<u64, Error> {
        self.check_room()?;
        Ok(self.outbox.push_query(|request| Kind::Read(wire::Read { request, id: id.0 })))
    }

    /// Queues a read of all that one region stores, and returns its request number.
    pub fn scan(&mut self, RegionId(region): RegionId) -> Result<u64, Error> {
        self.check_room()?;
        Ok(self.outbox.push_query(|request| Kind::Scan(wire::Scan { request, region })))
    }

    /// Changes the most that this viewer wants to be sent. 0 means the server's default.
    pub fn set_budget(&mut self, bytes_per_s: u32) {
        self.config.budget_bytes_per_s = bytes_per_s;
        if let Some(id) = self.current_id() {
            self.dialer
                .actions
                .push_back(send(id, Kind::SetBudget(wire::SetBudget { bytes_per_s })));
        }
    }

    /// Replaces the token for later connections, at least 10 s before the old one expires.
    pub fn set_token(&mut self, token: String) {
        self.config.token = token;
    }

    /// Closes every connection without logging out. The avatar stays for the grace period.
    pub fn stop(&mut self) {
        self.finish(Error::Stopped);
    }

    /// A connection's WebSocket handshake is done.
    pub fn handle_opened(&mut self, id: ConnectionId) {
        self.dialer.handle_opened(id);
        if !self.dialer.has(id) {
            return;
        }
        let hello = wire::Hello {
            protocol: PROTOCOL,
            token: self.config.token.clone(),
            ticket: self.ticket.clone(),
            avatar: self.config.avatar.map_or(0, |(avatar, _)| avatar.0),
            near: self.config.avatar.map(|(_, near)| near.into()),
            next_sequence: self.outbox.next_sequence(),
            detours: self.dialer.detours(),
        };
        self.dialer.actions.push_back(send(id, Kind::Hello(hello)));
    }

    /// A connection broke, or could not be opened. `problem` may end up in an error message.
    pub fn handle_closed(&mut self, now: Moment, id: ConnectionId, problem: &str) {
        self.drop_connection(now, id, problem, Duration::ZERO);
        self.handle_timeout(now);
    }

    /// Takes one message from a server. If it has a frame that belongs in the set, `on_frame` must
    /// apply it, as in `|set, frame| set.apply(frame, on_event)`, and its result is returned.
    pub fn handle_message<T>(
        &mut self,
        now: Moment,
        id: ConnectionId,
        message: &[u8],
        on_frame: impl FnOnce(&mut S, &[u8]) -> Result<T, Malformed>,
    ) -> Option<T> {
        if self.current_id() != Some(id) && !self.dialer.has(id) {
            return None;
        }
        self.take_message(now, id, message, on_frame).unwrap_or_else(|malformed| {
            self.finish(malformed.into());
            None
        })
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next needed. `None` once it has ended.
    pub fn next_timeout(&self) -> Option<Moment> {
        self.silence_deadline().into_iter().chain(self.dialer.next_timeout()).min()
    }

    /// Lets time pass. It is cheap, and may be called early.
    pub fn handle_timeout(&mut self, now: Moment) {
        if self.silence_deadline().is_some_and(|deadline| deadline <= now)
            && let Some(current) = &self.current
        {
            self.dialer.blame(now, &current.url, "it fell silent", Duration::ZERO);
            self.search(now);
        }
        if let Err(error) = self.dialer.handle_timeout(now) {
            self.finish(error);
        }
    }

    /// The next thing to do to a socket.
    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.dialer.actions.pop_front();
        action.or_else(|| Some(send(self.current_id()?, self.outbox.poll_request()?)))
    }

    /// The next piece of news.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn drop_connection(&mut self, now: Moment, id: ConnectionId, problem: &str, rest: Duration) {
        let Some(current) = self.current.take_if(|current| current.id == id) else {
            return self.dialer.fail(now, id, problem, rest);
        };
        self.dialer.actions.push_back(Action::Close(id));
        self.dialer.blame(now, &current.url, problem, rest);
        self.search(now);
    }

    fn search(&mut self, now: Moment) {
        if !self.dialer.is_searching() {
            self.tell(Status::Lost);
            self.dialer.search(now);
        }
    }

    fn finish(&mut self, error: Error) {
        if self.end.is_none() {
            self.dialer.stop();
            self.dialer.actions.extend(self.current.take().map(|it| Action::Close(it.id)));
            self.events.push_back(Event::Ended(error.clone()));
            self.end = Some(error);
        }
    }

    fn tell(&mut self, status: Status) {
        self.events.push_back(Event::Status(status));
    }

    fn check_room(&self) -> Result<(), Error> {
        match &self.end {
            Some(error) => Err(error.clone()),
            None if self.outbox.len() >= self.config.max_unanswered => Err(Error::Full),
            None => Ok(()),
        }
    }

    fn current_id(&self) -> Option<ConnectionId> {
        self.current.as_ref().map(|current| current.id)
    }

    fn silence_deadline(&self) -> Option<Moment> {
        let current = self.current.as_ref().filter(|_| !self.dialer.is_searching())?;
        Some(current.pulse.deadline())
    }
}

fn send(id: ConnectionId, kind: Kind) -> Action {
    Action::Send(id, wire::Request { kind: Some(kind) }.encode_to_vec())
}
