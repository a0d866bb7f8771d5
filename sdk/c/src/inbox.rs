//! The queue from the network's thread to the game's.

use std::{
    mem,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender, TryRecvError},
    },
    time::Instant,
};

use meridian_client::{
    Error, News, Object, ObjectId, Observer, Pose, Scan, Set, UnreadCalls, Version, ViewSettings,
    World,
};
use meridian_world::HashSet;
use tokio::sync::oneshot;

use crate::lag::SET_ASIDE_AFTER;

/// Statuses, calls and messages are queued even while frames are skipped. The session ends if the queue
/// gets this far over its bound, which leaves room for the largest frame, and for all answers.
const MAX_EXTRA: usize = 1 << 20;

/// What the game is told.
pub enum Message {
    Welcome(World, u32),
    /// News that is part of no frame, and so is not skipped with one.
    Aside(News),
    Frame {
        news: Vec<Item>,
        avatar_version: Version,
        server_time_ms: u64,
        at: Instant,
    },
    /// Frames are being skipped, until the game asks for the whole set.
    Skipping,
    WholeSet {
        objects: Vec<Object>,
        /// Those that entered in a skipped frame. If the game has such an id, that may be another object.
        entered: HashSet<ObjectId>,
        settings: ViewSettings,
    },
    Answer(u64, Result<Answer, Error>),
    Ended(Error),
}

/// One thing that a frame did.
pub enum Item {
    Move(ObjectId, Version, Pose),
    Other(News),
}

pub enum Answer {
    /// `None` for a move that was replaced.
    Written(Option<Version>),
    Read(Object),
    Scanned(Box<Scan>),
    Journal(Vec<meridian_client::JournalEntry>),
    /// A call's reply, or nothing for a send.
    Talked(Vec<u8>),
}

impl Message {
    /// What it counts against the queue's bound. The client bounds the answers that it awaits.
    fn weight(&self) -> usize {
        1 + match self {
            Self::Frame { news, .. } => news.len(),
            Self::Aside(News::Called(call)) => call.payload.len() / size_of::<Item>(),
            Self::Aside(News::Message(payload)) => payload.len() / size_of::<Item>(),
            Self::Aside(News::PrivateProperties(it)) => it.bytes() / size_of::<Item>(),
            _ => 0,
        }
    }

    fn frames(&self) -> u64 {
        matches!(self, Self::Frame { .. }).into()
    }
}

#[derive(Default)]
struct Gauge {
    waiting: AtomicUsize,
    waiting_frames: AtomicU64,
    unread_calls: UnreadCalls,
    /// While the game is behind: when it last polled.
    lagging_poll: Mutex<Option<Instant>>,
    /// While frames are skipped: which of the set have entered in those. Only the network's thread uses it.
    skipped_enters: Mutex<Option<HashSet<ObjectId>>>,
}

impl Gauge {
    fn lagging_poll(&self) -> MutexGuard<'_, Option<Instant>> {
        self.lagging_poll.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn skipped_enters(&self) -> MutexGuard<'_, Option<HashSet<ObjectId>>> {
        self.skipped_enters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The game's end.
pub struct Inbox {
    messages: Receiver<Message>,
    gauge: Arc<Gauge>,
}

/// The network's end.
#[derive(Clone)]
pub struct Outlet {
    messages: Sender<Message>,
    gauge: Arc<Gauge>,
    max_waiting: usize,
}

pub fn inbox(max_waiting: usize) -> (Outlet, Inbox) {
    let ((sender, messages), gauge) = (mpsc::channel(), Arc::<Gauge>::default());
    (Outlet { messages: sender, gauge: Arc::clone(&gauge), max_waiting }, Inbox { messages, gauge })
}

impl Inbox {
    /// How much is waiting. A poll takes no more, so that it ends however fast frames come.
    pub fn waiting(&self) -> usize {
        self.gauge.waiting.load(Relaxed)
    }

    pub fn waiting_frames(&self) -> u64 {
        self.gauge.waiting_frames.load(Relaxed)
    }

    /// While the game is behind, the server is told of a frame only once a poll has taken it.
    /// Returns whether it was, before the poll that is `now`.
    pub fn set_behind(&self, now: Instant, is_behind: bool) -> bool {
        mem::replace(&mut *self.gauge.lagging_poll(), is_behind.then_some(now)).is_some()
    }

    /// Whether the game may have this call, which is then no other service's.
    pub fn take_call(&self, call: u64) -> bool {
        self.gauge.unread_calls.take(call)
    }

    /// The next message and its weight. A thread that ended without saying why has panicked.
    pub fn take(&self) -> Option<(Message, usize)> {
        match self.messages.try_recv() {
            Ok(message) => {
                let weight = message.weight();
                self.gauge.waiting.fetch_sub(weight, Relaxed);
                self.gauge.waiting_frames.fetch_sub(message.frames(), Relaxed);
                Some((message, weight))
            }
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => Some((Message::Ended(Error::Panicked), 1)),
        }
    }
}

impl Outlet {
    pub fn send(&self, message: Message) {
        self.gauge.waiting.fetch_add(message.weight(), Relaxed);
        self.gauge.waiting_frames.fetch_add(message.frames(), Relaxed);
        _ = self.messages.send(message);
    }

    /// Makes up for the frames that were skipped. Those that follow carry on from this set.
    pub fn catch_up(&self, set: &Set) {
        let (objects, settings) = (set.iter().cloned().collect(), set.settings().clone());
        let entered = self.gauge.skipped_enters().take().unwrap_or_default();
        self.send(Message::WholeSet { objects, entered, settings });
    }

    fn has_room(&self, extra: usize) -> bool {
        self.gauge.waiting.load(Relaxed) < self.max_waiting + extra
    }
}

/// Gathers the SDK's news into whole frames.
pub struct Gatherer {
    outlet: Outlet,
    frame: Vec<Item>,
    server_time_ms: u64,
    end: Option<oneshot::Sender<Error>>,
}

impl Gatherer {
    pub fn new(outlet: Outlet, end: oneshot::Sender<Error>) -> Self {
        Self { outlet, frame: Vec::new(), server_time_ms: 0, end: Some(end) }
    }

    fn send_status(&mut self, message: Message) {
        if !self.outlet.has_room(MAX_EXTRA) {
            self.on_end(&Error::Lagged);
        } else if self.end.is_some() {
            self.outlet.send(message);
        }
    }
}

impl Observer for Gatherer {
    fn on_welcome(&mut self, world: &World, copies: u32) {
        self.send_status(Message::Welcome(world.clone(), copies));
    }

    fn on_news(&mut self, news: News) {
        match news {
            News::Status(_) | News::Called(_) | News::Message(_) | News::PrivateProperties(_) => {
                self.send_status(Message::Aside(news))
            }
            news => self.frame.push(Item::Other(news)),
        }
    }

    fn on_move(&mut self, id: ObjectId, version: Version, pose: Pose) {
        self.frame.push(Item::Move(id, version, pose));
    }

    fn on_time(&mut self, time_ms: u64) {
        self.server_time_ms = time_ms;
    }

    fn on_frame(&mut self, avatar_version: Version) {
        let mut skipped_enters = self.outlet.gauge.skipped_enters();
        if skipped_enters.is_none() && self.outlet.has_room(0) {
            let next = Vec::with_capacity(self.frame.len().next_power_of_two());
            let news = mem::replace(&mut self.frame, next);
            let (server_time_ms, at) = (self.server_time_ms, Instant::now());
            return self.outlet.send(Message::Frame { news, avatar_version, server_time_ms, at });
        }
        if skipped_enters.is_none() {
            self.outlet.send(Message::Skipping);
        }
        let entered = skipped_enters.get_or_insert_default();
        for item in self.frame.drain(..) {
            match item {
                Item::Other(News::Enter(object)) => _ = entered.insert(object.id),
                Item::Other(News::Leave(id)) => _ = entered.remove(&id),
                _ => {}
            }
        }
    }

    fn unread_calls(&self) -> Option<UnreadCalls> {
        Some(self.outlet.gauge.unread_calls.clone())
    }

    fn confirms_moves(&self) -> bool {
        true
    }

    fn untaken_frames(&self) -> u64 {
        let gauge = &*self.outlet.gauge;
        let is_polling = gauge.lagging_poll().is_some_and(|at| at.elapsed() < SET_ASIDE_AFTER);
        if is_polling { gauge.waiting_frames.load(Relaxed) } else { 0 }
    }

    fn on_end(&mut self, error: &Error) {
        if let Some(end) = self.end.take() {
            _ = end.send(error.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_has_no_room_ends_the_session_and_none_follows_the_gap() {
        let ((outlet, inbox), (end, mut ended)) = (inbox(100), oneshot::channel());
        let mut gatherer = Gatherer::new(outlet, end);
        for waiting in [100 + MAX_EXTRA, 0] {
            inbox.gauge.waiting.store(waiting, Relaxed);
            gatherer.on_news(News::Message(Vec::new()));
        }
        assert_eq!(ended.try_recv(), Ok(Error::Lagged));
        assert!(inbox.take().is_none());
    }

    #[test]
    fn a_game_that_was_behind_and_stops_polling_holds_no_report_back() {
        let (outlet, inbox) = inbox(100);
        let mut gatherer = Gatherer::new(outlet, oneshot::channel().0);
        gatherer.on_frame(Version(1));
        for (ago, untaken) in [(std::time::Duration::ZERO, 1), (SET_ASIDE_AFTER, 0)] {
            inbox.set_behind(Instant::now() - ago, true);
            assert_eq!(gatherer.untaken_frames(), untaken);
        }
    }
}
