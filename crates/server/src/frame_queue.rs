//! The way from the views to the front. Nothing on it is lost or reordered.
//!
//! A step's frames go *ahead* in small parts, as they are written. The step then ends with a *batch*, and only so
//! many batches may wait. So the views stop for a front that has fallen behind, and the queue never holds more than
//! the frames of those batches' steps and of the step under way.

use std::{
    iter,
    sync::{
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender, SyncSender},
    },
};

use meridian_world::limits;

/// The front isn't woken for fewer frames in the middle of a step, since each of its rounds has a cost of its own.
const FRAMES_FOR_A_WAKE_UP: usize = 48;

enum Entry<T> {
    Ahead(T),
    Batch(T),
}

/// The views' end.
pub struct FrameSender<T> {
    entries: Sender<Entry<T>>,
    /// One for each batch among the entries.
    tickets: SyncSender<()>,
    /// The frames that have gone ahead since the front was last woken.
    unannounced: AtomicUsize,
}

/// The front's end.
pub struct FrameReceiver<T> {
    entries: Receiver<Entry<T>>,
    tickets: Receiver<()>,
}

pub fn frame_queue<T>() -> (FrameSender<T>, FrameReceiver<T>) {
    let (entries, tickets) =
        (mpsc::channel(), mpsc::sync_channel(limits::QUEUED_BATCHES_OF_FRAMES));
    let sender = FrameSender { entries: entries.0, tickets: tickets.0, unannounced: 0.into() };
    (sender, FrameReceiver { entries: entries.1, tickets: tickets.1 })
}

// Sending fails only once the front has gone, and then the server is stopping.
impl<T> FrameSender<T> {
    /// Sends so many `frames` of a step that is under way, and never waits. Returns whether to wake the front.
    pub fn send_ahead(&self, part: T, frames: usize) -> bool {
        _ = self.entries.send(Entry::Ahead(part));
        self.unannounced.fetch_add(frames, Relaxed) + frames >= FRAMES_FOR_A_WAKE_UP
            && self.unannounced.swap(0, Relaxed) > 0
    }

    /// Waits until there is room for a batch, and sends it. Returns whether to wake the front.
    pub fn send(&self, batch: T, is_urgent: bool) -> bool {
        _ = self.tickets.send(());
        _ = self.entries.send(Entry::Batch(batch));
        self.unannounced.swap(0, Relaxed) > 0 || is_urgent
    }
}

impl<T> FrameReceiver<T> {
    /// What has come, but no more than a full queue, so that busy views can't keep the front from its step.
    pub fn drain(&self) -> impl Iterator<Item = T> {
        let mut batches = 0;
        iter::from_fn(move || {
            if batches == limits::QUEUED_BATCHES_OF_FRAMES {
                return None;
            }
            match self.entries.try_recv().ok()? {
                Entry::Ahead(part) => Some(part),
                Entry::Batch(batch) => {
                    _ = self.tickets.try_recv();
                    batches += 1;
                    Some(batch)
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn views_get_only_a_few_steps_ahead_of_a_slow_front_however_many_parts_a_step_has() {
        const STEPS: usize = 50;
        const PARTS: usize = 100;
        let ((views, front), begun) = (frame_queue(), AtomicUsize::new(0));
        thread::scope(|scope| {
            scope.spawn(|| {
                for step in 0..STEPS {
                    begun.store(step + 1, Relaxed);
                    (0..PARTS).for_each(|part| _ = views.send_ahead((step, part), 1));
                    views.send((step, PARTS), true);
                }
            });
            let mut taken = iter::repeat_with(|| front.drain().next()).flatten();
            for step in 0..STEPS {
                // The front takes nothing until the views have gone as far as they may.
                let farthest = STEPS.min(step + limits::QUEUED_BATCHES_OF_FRAMES + 1);
                while begun.load(Relaxed) < farthest {
                    thread::yield_now();
                }
                (0..PARTS).for_each(|part| assert_eq!(taken.next(), Some((step, part))));
                assert_eq!(begun.load(Relaxed), farthest);
                assert_eq!(taken.next(), Some((step, PARTS)));
            }
        });
    }

    #[test]
    fn the_front_is_woken_for_enough_frames_and_for_the_last_of_a_step() {
        let (views, _front) = frame_queue();
        assert_eq!([20; 4].map(|frames| views.send_ahead((), frames)), [false, false, true, false]);
        assert_eq!([(); 2].map(|()| views.send((), false)), [true, false]);
    }
}
