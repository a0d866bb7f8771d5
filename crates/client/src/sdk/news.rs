//! Telling the application what happens to its set.

use std::sync::{Arc, OnceLock};

use meridian_protocol::frame;
use meridian_world::{Blob, Object, ObjectId, Pose, Version, ViewSettings, World};
use tokio::sync::mpsc;

use crate::{Error, Status};

/// How far a listener may fall behind: several seconds of the largest crowd.
const MAX_UNREAD: usize = 1 << 18;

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
#[derive(Debug)]
pub struct Listener {
    news: mpsc::Receiver<News>,
    end: Arc<OnceLock<Error>>,
}

impl Listener {
    /// The next piece of news. Once there will be no more, it says why.
    pub async fn next(&mut self) -> Result<News, Error> {
        self.news.recv().await.ok_or_else(|| self.end.get().cloned().unwrap_or(Error::Lagged))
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
    /// The session is over.
    fn on_end(&mut self, error: &Error);
}

/// The sending side of every [`Listener`].
#[derive(Default)]
pub(super) struct Audience {
    listeners: Vec<(mpsc::Sender<News>, Arc<OnceLock<Error>>)>,
    observer: Option<Box<dyn Observer>>,
}

impl Audience {
    pub fn new(observer: Option<Box<dyn Observer>>) -> Self {
        Self { listeners: Vec::new(), observer }
    }

    /// Calls the observer, if there is one.
    pub fn observe(&mut self, call: impl FnOnce(&mut dyn Observer)) {
        if let Some(observer) = &mut self.observer {
            call(observer.as_mut());
        }
    }

    /// Adds a listener, who first hears an enter for each object that is already in the set.
    pub fn join(&mut self, set: &frame::Set) -> Listener {
        let (sender, news) = mpsc::channel(set.len() + MAX_UNREAD);
        for object in set.iter() {
            _ = sender.try_send(News::Enter(object.clone()));
        }
        let end = Arc::default();
        self.listeners.push((sender, Arc::clone(&end)));
        Listener { news, end }
    }

    pub fn tell(&mut self, news: impl Fn() -> News) {
        self.tell_listeners(&news);
        self.observe(|observer| observer.on_news(news()));
    }

    /// A listener with no room is dropped, so that it learns of the gap and holds nobody up.
    fn tell_listeners(&mut self, news: impl Fn() -> News) {
        self.listeners.retain(|(sender, _)| sender.try_send(news()).is_ok());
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
        for (_sender, end) in self.listeners.drain(..) {
            end.get_or_init(|| error.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_listener_that_falls_behind_is_told_so_and_never_sees_a_gap() {
        let mut audience = Audience::default();
        let mut listener = audience.join(&frame::Set::default());
        let leave = |id| News::Leave(ObjectId(id as u64));
        (0..=MAX_UNREAD).for_each(|id| audience.tell(|| leave(id)));
        for id in 0..MAX_UNREAD {
            assert_eq!(listener.next().await, Ok(leave(id)));
        }
        audience.tell(|| leave(0));
        assert_eq!(listener.next().await, Err(Error::Lagged));
    }
}
