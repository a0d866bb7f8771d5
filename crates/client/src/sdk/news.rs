//! Telling the application what happens to its set.

use std::{
    mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use meridian_protocol::frame;
use meridian_world::{
    Blob, Moment, Object, ObjectId, Pose, Properties, Version, ViewSettings, World,
};
use tokio::sync::{Notify, mpsc};

use super::{
    UnreadCalls,
    backlog::{Backlog, Taken},
};
use crate::{Call, Error, Status};

/// How far a listener may fall behind: several seconds of the largest crowd.
const MAX_UNREAD: usize = 1 << 18;
/// So many messages and calls are kept while there is no listener.
const MAX_KEPT: usize = 1 << 12;
/// A game that has looked at the set counts as one of its readers for this long.
const LOOK_COUNTS_FOR: Duration = Duration::from_secs(5);

/// One thing that happened, in the order that the server told it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// An object came into view.
    Enter(Object),
    /// An object in view has a newer version.
    Update(Object),
    /// An object left the view, or was deleted.
    Leave(ObjectId),
    /// The viewer has another threshold, or other layers. The news just before this came of that.
    Settings(ViewSettings),
    /// An object in view emitted these bytes.
    Emitted(ObjectId, Blob),
    /// So many events were left out, the farthest first, to keep to the budget.
    Dropped(u32),
    /// A player calls this service, and awaits [a reply](crate::Client::reply).
    Called(Box<Call>),
    /// A service has sent this player a message.
    Message(Vec<u8>),
    /// The avatar's private properties are now these.
    PrivateProperties(Properties),
    /// Something changed about the service.
    Status(Status),
}

impl From<frame::Event<'_>> for News {
    fn from(event: frame::Event<'_>) -> Self {
        match event {
            frame::Event::Enter(object) => Self::Enter(object.clone()),
            frame::Event::Update(object) => Self::Update(object.clone()),
            frame::Event::Leave(id) => Self::Leave(id),
            frame::Event::Settings(settings) => Self::Settings(settings.clone()),
            frame::Event::Emitted(id, payload) => Self::Emitted(id, payload.into()),
            frame::Event::Dropped(count) => Self::Dropped(count),
        }
    }
}

/// A queue of news, from [`Client::listen`](crate::Client::listen).
///
/// While it is read more slowly than it fills, and nothing else reads the news or the set, the
/// server sends fewer and smaller frames.
#[derive(Debug)]
pub struct Listener {
    /// `None` ends a frame.
    news: mpsc::Receiver<Option<News>>,
    end: Arc<OnceLock<Error>>,
    taken: Arc<Taken>,
    taken_move: Arc<AtomicU64>,
    unread_calls: UnreadCalls,
    /// Wakes the client's driver.
    changed: Arc<Notify>,
}

impl Listener {
    /// The next piece of news. Once there will be no more, it says why.
    pub async fn next(&mut self) -> Result<News, Error> {
        while let Some(item) = self.news.recv().await {
            self.taken.news.fetch_add(1, Relaxed);
            if let Some(news) = item {
                if matches!(&news, News::Called(call) if !self.unread_calls.take(call.id)) {
                    continue;
                }
                if let News::Status(Status::Moved(avatar)) = &news {
                    self.taken_move.fetch_max(avatar.version.0, Relaxed);
                    self.changed.notify_one();
                }
                return Ok(news);
            }
            self.taken.frames.fetch_add(1, Relaxed);
            self.changed.notify_one();
        }
        Err(self.end.get().cloned().unwrap_or(Error::Lagged))
    }
}

/// Is told all news at once, and where each frame ends. It suits a wrapper that has its own queue.
///
/// It is called with the client locked, so it must be quick, and must not call the client.
pub trait Observer: Send {
    /// A server has welcomed the client. [`Status::Connected`] follows.
    fn on_welcome(&mut self, world: &World, copies: u32);
    /// One thing happened.
    fn on_news(&mut self, news: News);
    /// An object has a newer version with the same data and extras. This is in place of an update.
    fn on_move(&mut self, id: ObjectId, version: Version, pose: Pose);
    /// The server made the frame that is about to end at this time, as [`frame::Set::time_ms`] has it.
    fn on_time(&mut self, _time_ms: u64) {}
    /// The news since the last frame is complete, as seen from this version of the avatar.
    fn on_frame(&mut self, avatar_version: Version);
    /// How many of the newest frames its game is behind. The server sends fewer until it has caught up.
    /// Call [`Client::note_progress`](crate::Client::note_progress) when the count falls.
    fn untaken_frames(&self) -> u64 {
        0
    }
    /// Whether it calls [`Client::confirm_move`](crate::Client::confirm_move) once its game has had each [`Status::Moved`].
    fn confirms_moves(&self) -> bool {
        false
    }
    /// If it queues calls: what it will ask before its game gets each. Otherwise they count as read at once.
    fn unread_calls(&self) -> Option<UnreadCalls> {
        None
    }
    /// The session is over.
    fn on_end(&mut self, error: &Error);
}

/// The sending side of every [`Listener`].
#[derive(Default)]
pub(super) struct Audience {
    listeners: Vec<Queue>,
    observer: Option<Box<dyn Observer>>,
    taken_move: Arc<AtomicU64>,
    /// Unless an observer reads them at once.
    pub unread_calls: Option<UnreadCalls>,
    /// What found nobody to hear it, and is not in the set. It is for the next listener.
    kept: Vec<News>,
    has_overflowed: bool,
    has_looked: bool,
    /// Whether the game looks at the set, and has left every listener unread for a while.
    pub reads_only_the_set: bool,
    /// Until then the game counts as reading the set itself.
    looks_until: Moment,
}

struct Queue {
    news: mpsc::Sender<Option<News>>,
    end: Arc<OnceLock<Error>>,
    backlog: Backlog,
}

impl Audience {
    pub fn new(observer: Option<Box<dyn Observer>>) -> Self {
        let unread_calls =
            observer.as_ref().map_or(Some(UnreadCalls::default()), |it| it.unread_calls());
        Self { observer, unread_calls, ..Self::default() }
    }

    /// Calls the observer, if there is one.
    pub fn observe(&mut self, call: impl FnOnce(&mut dyn Observer)) {
        if let Some(observer) = &mut self.observer {
            call(observer.as_mut());
        }
    }

    /// Adds a listener, who first hears an enter for each object that is already in the set.
    pub fn join(
        &mut self,
        set: &frame::Set,
        private: &Properties,
        changed: Arc<Notify>,
    ) -> Listener {
        let (sender, news) = mpsc::channel(set.len() + self.kept.len() + MAX_UNREAD);
        for object in set.iter() {
            _ = sender.try_send(Some(News::Enter(object.clone())));
        }
        if *set.settings() != ViewSettings::NONE {
            _ = sender.try_send(Some(News::Settings(set.settings().clone())));
        }
        if !private.is_empty() {
            _ = sender.try_send(Some(News::PrivateProperties(private.clone())));
        }
        for news in mem::take(&mut self.kept) {
            _ = sender.try_send(Some(news));
        }
        let queue = Queue { news: sender, end: Arc::default(), backlog: Backlog::default() };
        let (end, taken) = (Arc::clone(&queue.end), Arc::clone(&queue.backlog.taken));
        if !mem::take(&mut self.has_overflowed) {
            self.listeners.push(queue);
        }
        let taken_move = Arc::clone(&self.taken_move);
        let unread_calls = self.unread_calls.clone().unwrap_or_default();
        Listener { news, end, taken, taken_move, unread_calls, changed }
    }

    /// Whether nobody is there to be told.
    pub fn is_empty(&self) -> bool {
        self.observer.is_none() && self.listeners.iter().all(|queue| queue.news.is_closed())
    }

    /// Whether any reader has had the [`Status::Moved`] of this `version`, which so many frames have followed.
    pub fn has_taken_move(&self, version: Version, later_frames: u64) -> bool {
        version.0 <= self.taken_move.load(Relaxed)
            || self.observer.as_ref().is_some_and(|observer| {
                observer.confirms_moves() || observer.untaken_frames() <= later_frames
            })
    }

    /// The game has moved on from a service's move, so a later listener must not hear of that.
    pub fn forget_move(&mut self) {
        self.kept.retain(|news| !matches!(news, News::Status(Status::Moved(_))));
    }

    /// The game looks at the set.
    pub fn note_look(&mut self) {
        self.has_looked = true;
    }

    /// The news since the last frame is complete.
    pub fn end_frame(&mut self) {
        self.listeners.retain(|queue| queue.news.try_send(None).is_ok());
        self.listeners.iter_mut().for_each(|queue| queue.backlog.note_frame());
    }

    /// How many frames the game has yet to take, and when that may fall without a word. That goes by
    /// its fastest reader, so that a slow listener holds nobody else up.
    pub fn untaken_frames(&mut self, now: Moment) -> (u64, Option<Moment>) {
        if mem::take(&mut self.has_looked) {
            self.looks_until = now + LOOK_COUNTS_FOR;
        }
        let looker = (now < self.looks_until).then_some((0, None));
        let observer = self.observer.as_ref().map(|it| (it.untaken_frames(), None));
        let listeners = self.listeners.iter_mut().filter_map(|it| it.backlog.measure(now)).min();
        self.reads_only_the_set = looker.is_some() && observer.or(listeners).is_none();
        // An observer's wrapper looks at the set for its own ends, which says nothing of its game.
        listeners.into_iter().chain(observer.or(looker)).min().unwrap_or_default()
    }

    /// Tells news that a later listener could not find in the set.
    pub fn tell_or_keep(&mut self, news: News) {
        if let News::Status(Status::Moved(_)) = news {
            self.forget_move();
        }
        if let (News::Called(call), Some(unread)) = (&news, &self.unread_calls) {
            unread.push(call.id);
        }
        self.tell(|| news.clone());
        if self.observer.is_none() && self.listeners.is_empty() {
            self.has_overflowed |= self.kept.len() == MAX_KEPT;
            self.kept.extend((!self.has_overflowed).then_some(news));
        }
    }

    pub fn tell(&mut self, news: impl Fn() -> News) {
        self.tell_listeners(&news);
        self.observe(|observer| observer.on_news(news()));
    }

    /// A listener with no room is dropped, so that it learns of the gap and holds nobody up.
    fn tell_listeners(&mut self, news: impl Fn() -> News) {
        self.listeners.retain(|queue| queue.news.try_send(Some(news())).is_ok());
    }

    /// Passes on what a frame did.
    pub fn tell_event(&mut self, event: frame::Event<'_>, is_only_a_move: bool) {
        match event {
            frame::Event::Update(object) if is_only_a_move => {
                self.tell_listeners(|| event.into());
                self.observe(|observer| observer.on_move(object.id, object.version, object.pose));
            }
            _ => self.tell(|| event.into()),
        }
    }

    pub fn end(&mut self, error: &Error) {
        if let Some(mut observer) = self.observer.take() {
            observer.on_end(error);
        }
        for queue in self.listeners.drain(..) {
            queue.end.get_or_init(|| error.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_listener_that_falls_behind_is_told_so_and_never_sees_a_gap() {
        let mut audience = Audience::default();
        let mut listener = audience.join(&frame::Set::default(), &Properties::NONE, Arc::default());
        let leave = |id| News::Leave(ObjectId(id as u64));
        (0..=MAX_UNREAD).for_each(|id| audience.tell(|| leave(id)));
        for id in 0..MAX_UNREAD {
            assert_eq!(listener.next().await, Ok(leave(id)));
        }
        audience.tell(|| leave(0));
        assert_eq!(listener.next().await, Err(Error::Lagged));
    }

    #[tokio::test]
    async fn a_slow_listener_holds_up_neither_another_nor_a_game_that_looks_at_the_set() {
        for looks in [false, true] {
            let mut audience = Audience::default();
            let [_slow, mut other] = [(); 2]
                .map(|()| audience.join(&frame::Set::default(), &Properties::NONE, Arc::default()));
            audience.end_frame();
            audience.tell(|| News::Dropped(1));
            assert_eq!(audience.untaken_frames(Moment(0)).0, 1);
            if looks {
                audience.note_look()
            } else {
                _ = other.next().await
            }
            assert_eq!(audience.untaken_frames(Moment(0)).0, 0);
        }
    }

    #[tokio::test]
    async fn a_late_listener_hears_of_the_settings_that_the_set_was_made_with() {
        let mut set = frame::Set::default();
        // An empty frame whose extension names no threshold, and the layer 7.
        set.apply(&[1, 0, 0, 0, 0, 0, 3, 2, 0, 7], |_| {}).unwrap();
        let mut listener = Audience::default().join(&set, &Properties::NONE, Arc::default());
        assert_eq!(listener.next().await, Ok(News::Settings(set.settings().clone())));
    }

    #[test]
    fn a_game_that_leaves_its_listener_unread_goes_by_the_set() {
        let mut audience = Audience::default();
        let _unread = audience.join(&frame::Set::default(), &Properties::NONE, Arc::default());
        audience.end_frame();
        audience.note_look();
        for (second, expected) in [(0, false), (1, true)] {
            audience.untaken_frames(Moment(second * 1_000_000));
            assert_eq!(audience.reads_only_the_set, expected);
        }
    }

    #[tokio::test]
    async fn a_listener_that_comes_too_late_for_some_messages_is_told_so() {
        let mut audience = Audience::default();
        (0..=MAX_KEPT).for_each(|_| audience.tell_or_keep(News::Message(Vec::new())));
        let mut listener = audience.join(&frame::Set::default(), &Properties::NONE, Arc::default());
        for _ in 0..MAX_KEPT {
            assert_eq!(listener.next().await, Ok(News::Message(Vec::new())));
        }
        assert_eq!(listener.next().await, Err(Error::Lagged));
    }

    #[tokio::test]
    async fn frames_count_as_untaken_only_while_their_listener_is_being_read() {
        let mut audience = Audience::default();
        let mut listener = audience.join(&frame::Set::default(), &Properties::NONE, Arc::default());
        for id in 1..=3 {
            audience.tell(|| News::Leave(ObjectId(id)));
            audience.end_frame();
        }
        assert_eq!(audience.untaken_frames(Moment(0)), (3, Some(Moment(500_000))));
        assert_eq!(audience.untaken_frames(Moment(500_000)), (0, None));
        // The game has finished with a frame when it asks for what follows.
        listener.next().await.unwrap();
        listener.next().await.unwrap();
        assert_eq!(audience.untaken_frames(Moment(600_000)).0, 2);
    }
}
