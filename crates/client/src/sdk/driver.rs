//! The task that does what the session asks, and wakes those who wait for it.

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
    time::Duration,
};

use futures_util::FutureExt;
use meridian_world::{
    DealRefusal, HashMap, Layers, Moment, Object, ObjectId, Place, Refusal, SavedRule, Version,
};
use tokio::{
    sync::{Notify, oneshot, watch},
    task::JoinHandle,
    time::timeout,
};
use tokio_tungstenite::Connector;

use super::{
    News, Observer, clock::Clock, displacement::Displacement, moves::Moves, news::Audience,
    pipe::Pipe, socket,
};
use crate::{Action, Config, ConnectionId, Error, Event, Failure, Scan, Session, Status};

/// A closed connection's server has this long to read the rest, and hang up.
const LINGER: Duration = Duration::from_secs(2);

/// What the client, the driver and the sockets' tasks have in common.
pub(super) struct Shared {
    state: Mutex<State>,
    pub changed: Arc<Notify>,
    clock: Mutex<Clock>,
    pub trusted_pem: Option<String>,
    /// Made once: reading the system's certificates would slow every change of server.
    pub tls: OnceLock<Result<Connector, rustls::Error>>,
}

pub(super) struct State {
    pub session: Session,
    pub audience: Audience,
    pub writes: Waiting<Version>,
    pub moves: Moves,
    pub displacement: Displacement,
    pub reads: Waiting<Reading>,
    pub scans: Waiting<Box<Scan>>,
    pub deals: Waiting<(), DealRefusal>,
    pub journals: Waiting<Vec<meridian_world::JournalEntry>>,
    pub talks: Waiting<Vec<u8>, Failure>,
    welcome: Option<oneshot::Sender<Result<(), Refusal>>>,
    sockets: HashMap<ConnectionId, (JoinHandle<()>, Arc<Pipe>)>,
    /// The tasks of sockets that have just been closed.
    closing: Vec<JoinHandle<()>>,
}

/// As in [`Event::Read`].
pub(super) struct Reading {
    pub result: Result<Object, Refusal>,
    pub revoked: Option<Layers>,
    pub saved: Vec<SavedRule>,
}

/// Callers by their request's number. One that is dropped learns why from the session.
pub(super) type Waiting<T, E = Refusal> = HashMap<u64, oneshot::Sender<Result<T, E>>>;

impl Shared {
    pub fn new(
        config: Config,
        observer: Option<Box<dyn Observer>>,
        welcome: oneshot::Sender<Result<(), Refusal>>,
    ) -> Self {
        let trusted_pem = config.trusted_pem.clone();
        let state = State {
            displacement: Displacement::new(config.avatar.unwrap_or_default().0),
            session: Session::new(config, rand::random(), Moment(0)),
            audience: Audience::new(observer),
            writes: Waiting::default(),
            moves: Moves::default(),
            reads: Waiting::default(),
            scans: Waiting::default(),
            deals: Waiting::default(),
            journals: Waiting::default(),
            talks: Waiting::default(),
            welcome: Some(welcome),
            sockets: HashMap::default(),
            closing: Vec::new(),
        };
        Self {
            state: state.into(),
            changed: Arc::default(),
            clock: Clock::start().into(),
            trusted_pem,
            tls: OnceLock::new(),
        }
    }

    pub fn now(&self) -> Moment {
        self.clock.lock().unwrap_or_else(PoisonError::into_inner).now()
    }

    /// Runs one of the client's tasks. If it panics the session ends, since the set may hold half
    /// a frame. Tokio would only drop the task, and the session would carry on elsewhere.
    pub fn spawn(
        self: &Arc<Self>,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> JoinHandle<()> {
        let shared = Arc::clone(self);
        tokio::spawn(async move {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                shared.act(|state| state.session.finish(Error::Panicked));
            }
        })
    }

    /// A task that panics ends the session, and an application's reader of the set alters nothing.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Changes the state, and has the driver look at it.
    pub fn act<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state);
        state.deliver_events();
        self.changed.notify_one();
        result
    }

    /// Ends the session, and writes what it has yet to without waiting for the driver.
    pub fn stop(self: &Arc<Self>) {
        self.act(|state| {
            if let Some(unread) = &state.audience.unread_calls
                && state.session.end().is_none()
            {
                state.session.mark_calls_unread(&unread.give_up());
            }
            state.session.stop();
            state.obey_session(self);
        });
    }

    /// Waits for an answer, or for the end of the session.
    pub async fn answer<T, E>(&self, it: oneshot::Receiver<Result<T, E>>) -> Result<T, Error>
    where
        Error: From<E>,
    {
        match it.await {
            Ok(answer) => Ok(answer?),
            Err(_) => Err(self.lock().session.end().cloned().unwrap_or(Error::Stopped)),
        }
    }
}

impl State {
    pub fn handle_message(&mut self, now: Moment, id: ConnectionId, message: &[u8]) {
        self.session.handle_message(now, id, message, |set, frame| {
            let version =
                set.apply_noting_moves(frame, |it, is_move| self.audience.tell_event(it, is_move))?;
            if let Some(time_ms) = set.time_ms() {
                self.audience.observe(|observer| observer.on_time(time_ms));
            }
            self.audience.observe(|observer| observer.on_frame(version));
            self.displacement.handle_frame(set, &mut self.audience);
            self.audience.end_frame();
            Ok(())
        });
    }

    /// Acknowledges a service's move, if the game has been told of it.
    fn review_displacement(&mut self) {
        if self.displacement.is_known_to(&self.audience) {
            self.displacement.acknowledge(&mut self.moves, &mut self.session);
        }
    }

    /// The game is about to change `id`, and perhaps to put it in a `place`.
    pub fn prepare_change(&mut self, id: ObjectId, place: Option<Place>) {
        let place =
            place.filter(|&it| self.session.world().is_some_and(|world| world.land.contains(it)));
        if self.displacement.note_change(id, place, &self.audience) {
            if place.is_some() {
                self.audience.forget_move();
            }
            self.displacement.acknowledge(&mut self.moves, &mut self.session);
        }
    }

    fn obey_session(&mut self, shared: &Arc<Shared>) {
        while let Some(action) = self.session.poll_action() {
            match action {
                Action::Open(..) if self.session.end().is_some() => {}
                Action::Open(id, url) => {
                    let pipe = Arc::<Pipe>::default();
                    let task = shared.spawn(socket::run(Arc::clone(shared), id, url, pipe.clone()));
                    self.sockets.insert(id, (task, pipe));
                }
                Action::Send(id, message) => {
                    if let Some((_, pipe)) = self.sockets.get(&id) {
                        pipe.send(message);
                    }
                }
                Action::Close(id) => match self.sockets.remove(&id) {
                    Some((task, pipe)) if pipe.close() => self.closing.push(task),
                    Some((task, _)) => task.abort(),
                    None => {}
                },
            }
        }
    }

    fn deliver_events(&mut self) {
        fn resolve<T, E>(waiting: &mut Waiting<T, E>, number: u64, answer: Result<T, E>) {
            if let Some(caller) = waiting.remove(&number) {
                _ = caller.send(answer);
            }
        }
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Answered { sequence, id, outcome } => {
                    self.displacement.handle_answer(sequence, outcome);
                    if let Ok(version) = outcome {
                        let set = self.session.set();
                        self.displacement.note_version(id, version, set, &mut self.audience);
                    }
                    self.moves.answer((id, sequence), outcome, &mut self.session);
                    resolve(&mut self.writes, sequence, outcome);
                }
                Event::Read { request, result, revoked, saved } => {
                    resolve(&mut self.reads, request, Ok(Reading { result, revoked, saved }))
                }
                Event::Scanned { request, result } => resolve(&mut self.scans, request, result),
                Event::Dealt { request, outcome } => resolve(&mut self.deals, request, outcome),
                Event::Journal { request, result } => resolve(&mut self.journals, request, result),
                Event::Talked { request, result } => resolve(&mut self.talks, request, result),
                Event::Called(call) => self.audience.tell_or_keep(News::Called(call)),
                Event::Message(payload) => self.audience.tell_or_keep(News::Message(payload)),
                Event::PrivateProperties(now) => {
                    self.audience.tell(|| News::PrivateProperties(now.clone()))
                }
                Event::Status(status) => {
                    let is_welcome = matches!(status, Status::Connected { .. });
                    if let Some(caller) = self.welcome.take_if(|_| is_welcome) {
                        _ = caller.send(Ok(()));
                    }
                    if let Some(world) = self.session.world().filter(|_| is_welcome) {
                        self.audience.observe(|it| it.on_welcome(world, self.session.copies()));
                    }
                    self.audience.tell(|| News::Status(status.clone()));
                }
                Event::Ended(error) => {
                    self.audience.end(&error);
                    self.moves = Moves::default();
                    self.talks.clear();
                    self.deals.clear();
                    self.journals.clear();
                    (self.welcome, self.writes, self.reads, self.scans) = Default::default();
                }
            }
        }
    }
}

/// Runs until the session has ended, and its sockets are closed.
pub(super) async fn run(shared: Arc<Shared>) {
    let mut lingering = Vec::<JoinHandle<()>>::new();
    loop {
        let due = turn(&shared);
        lingering.retain(|task| !task.is_finished());
        lingering.extend(shared.lock().closing.drain(..).map(|task| tokio::spawn(linger(task))));
        let Some(due) = due else { break };
        _ = timeout(due - shared.now(), shared.changed.notified()).await;
    }
    for task in lingering {
        _ = task.await;
    }
}

async fn linger(mut socket: JoinHandle<()>) {
    _ = timeout(LINGER, &mut socket).await;
    socket.abort();
}

/// Passes each new token to the session, until their sender is dropped.
pub(super) async fn renew(shared: Arc<Shared>, mut tokens: watch::Receiver<String>) {
    while tokens.changed().await.is_ok() {
        let token = tokens.borrow_and_update().clone();
        shared.act(|state| state.session.set_token(token));
    }
}

fn turn(shared: &Arc<Shared>) -> Option<Moment> {
    let mut state = shared.lock();
    state.session.handle_timeout(shared.now());
    state.deliver_events();
    let (untaken, look_again_at) = state.audience.untaken_frames(shared.now());
    state.session.set_untaken_frames(untaken);
    state.review_displacement();
    state.obey_session(shared);
    state.session.next_timeout().map(|due| look_again_at.map_or(due, |at| at.min(due)))
}
