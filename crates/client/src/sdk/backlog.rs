//! How many frames wait in one listener's queue, which is how far its game is behind.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use meridian_world::Moment;

/// A listener that has taken nothing for this long may never be read again. It holds nobody up.
const SET_ASIDE_AFTER: Duration = Duration::from_millis(500);

/// What a listener has taken from its queue.
#[derive(Debug, Default)]
pub(super) struct Taken {
    pub news: AtomicU64,
    pub frames: AtomicU64,
}

/// The sending side's count.
#[derive(Default)]
pub(super) struct Backlog {
    pub taken: Arc<Taken>,
    frames_queued: u64,
    /// While frames wait: when it was last seen to have taken anything, and how much that made.
    progress: Option<(Moment, u64)>,
}

impl Backlog {
    pub fn note_frame(&mut self) {
        self.frames_queued += 1;
    }

    /// How many frames wait, and until when that counts, unless the listener has been set aside.
    pub fn measure(&mut self, now: Moment) -> Option<(u64, Option<Moment>)> {
        let frames = self.frames_queued - self.taken.frames.load(Relaxed);
        let news = self.taken.news.load(Relaxed);
        let stood_still = self.progress.filter(|&(_, before)| before == news);
        self.progress = (frames > 0).then(|| stood_still.unwrap_or((now, news)));
        let until = self.progress.map(|(then, _)| then + SET_ASIDE_AFTER);
        until.is_none_or(|until| now < until).then_some((frames, until))
    }
}
