//! One message for each viewer each tick, with its answers riding along.

use std::{mem, ops::RangeInclusive, sync::Mutex, time::Duration};

use meridian_protocol::{join_notice, wire::Notice};
use meridian_view::{Scratch, View, Viewer, prefetch};
use meridian_world::Moment;

use super::{Front, Outlet, connection::Connection};

/// A client hears something at least this often, so that it can tell when it has lost its server.
const KEEP_ALIVE: Duration = Duration::from_millis(200);
const LONG_SILENCE: Duration = Duration::from_millis(500);
/// A client this far behind gets no more frames until it has caught up, and then the newest state.
const MAX_BACKLOG_BYTES: usize = 32 << 10;
/// A guess at the frame that fills a set.
pub(super) const FIRST_FRAME_BYTES: usize = 64 << 10;
/// Writing to a socket at all costs about as much as this many bytes of frame.
pub(super) const WRITE_WORK_BYTES: usize = 8 << 10;
/// About 8 ms. Other threads cost a fifth more, in wake-ups and cold caches, so up to this much is
/// done alone.
const LONE_WORK_BYTES: usize = 5 << 20;
const THREAD_WORK_BYTES: usize = 2 << 20;
/// Few enough that threads finish together, and enough that neighbours share a thread's cache.
const VIEWERS_AT_A_TIME: RangeInclusive<usize> = 16..=128;

/// Somewhere to run independent jobs.
pub trait Workers {
    /// How many jobs can run at once.
    fn count(&self) -> usize;

    /// Does `work` on each job, in any order or all at once, and returns when all are done.
    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync);
}

/// Runs jobs one after another, on the calling thread.
pub struct Inline;

impl Workers for Inline {
    fn count(&self) -> usize {
        1
    }

    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync) {
        jobs.iter_mut().for_each(work);
    }
}

/// One job's working memory, kept from step to step.
#[derive(Default)]
pub(super) struct Desk {
    scratch: Scratch,
    /// The usual one, and one for a viewer that is held up.
    floors: [Vec<u8>; 2],
    message: Vec<u8>,
    sent_bytes: u64,
}

impl<O: Outlet> Front<O> {
    pub(super) fn write_frames(&mut self, now: Moment, workers: &impl Workers) {
        self.floor = self.floor.max(self.mirror.horizon());
        let floors = self.seal_floors(now);
        let mut due = Vec::new();
        let mut message = Vec::new();
        for connection in self.connections.iter_mut() {
            let is_backed_up = connection.outlet.backlog_bytes() > MAX_BACKLOG_BYTES;
            connection.backed_up_since =
                is_backed_up.then(|| connection.backed_up_since.unwrap_or(now));
            match &connection.viewer {
                _ if is_backed_up => {}
                Some(viewer) if self.view.is_due(viewer) => due.push(connection),
                // Only under strain is a viewer's turn so long in coming.
                Some(_) if now - connection.spoke_at < LONG_SILENCE => {}
                _ if connection.has_news(now) => connection.speak(now, &mut message),
                _ => {}
            }
        }
        let mut viewers: Vec<_> = due.iter_mut().filter_map(|due| due.viewer.as_mut()).collect();
        self.view.step(&mut viewers);
        due.sort_by_cached_key(|due| due.viewer.as_ref().map(Viewer::neighbourhood));

        let work =
            self.effort.for_threads(due.iter().map(|due| WRITE_WORK_BYTES + due.frame_bytes).sum());
        let job_count = match work {
            ..LONE_WORK_BYTES => 1,
            _ => work.div_ceil(THREAD_WORK_BYTES).min(workers.count()),
        };
        self.desks.resize_with(job_count.max(self.desks.len()), Desk::default);
        let pile = Mutex::new(due.as_mut_slice());
        workers.run(&mut self.desks[..job_count], |desk| {
            desk.floors.clone_from(&floors);
            while let Some(viewers) = draw(&pile, job_count) {
                desk.write_frames(now, &self.view, viewers);
            }
        });

        let sent: u64 = self.desks.iter_mut().map(|desk| mem::take(&mut desk.sent_bytes)).sum();
        self.counters.frame_bytes += sent;
        self.sent_bytes_a_step = (15 * self.sent_bytes_a_step + sent) / 16;
        for desk in &mut self.desks[..job_count] {
            for (region, floor) in desk.scratch.drain_awaited() {
                self.counters.holdbacks += 1;
                self.mirror.await_stamp(region, floor);
            }
        }
    }
}

/// Takes the next few viewers from the `pile`, without parting neighbours if that can be helped.
/// The last draws are the smallest, so that all the `jobs` end together.
fn draw<'a, 'c, O>(
    pile: &Mutex<&'a mut [&'c mut Connection<O>]>,
    jobs: usize,
) -> Option<&'a mut [&'c mut Connection<O>]> {
    let mut pile = pile.lock().ok().filter(|pile| !pile.is_empty())?;
    let is_cut = |&at: &usize| {
        let [last, next] = [at - 1, at].map(|at| pile.get(at).and_then(|it| it.viewer.as_ref()));
        !last.zip(next).is_some_and(|(last, next)| last.is_with(next))
    };
    let (least, most) = VIEWERS_AT_A_TIME.into_inner();
    let most = (pile.len() / jobs).clamp(least, most);
    let count = (least..most).find(is_cut).unwrap_or(most).min(pile.len());
    pile.split_off_mut(..count)
}

impl Desk {
    fn write_frames<O: Outlet>(
        &mut self,
        now: Moment,
        view: &View,
        due: &mut [&mut Connection<O>],
    ) {
        for at in 0..due.len() {
            // In two stages, since a connection must be read to find the rest of its memory.
            due.get(at + 2).into_iter().for_each(|later| prefetch::<Connection<O>>(later));
            due.get(at + 1).into_iter().for_each(|next| next.prefetch());
            due[at].write_frame(now, view, self);
        }
    }
}

impl<O: Outlet> Connection<O> {
    /// Sends the notice now, with no frame.
    pub fn speak(&mut self, now: Moment, message: &mut Vec<u8>) {
        message.clear();
        join_notice(&self.notice, message);
        self.send(now, message);
    }

    fn write_frame(&mut self, now: Moment, view: &View, desk: &mut Desk) {
        let has_news = self.has_news(now);
        let Some(viewer) = &mut self.viewer else { return };
        desk.message.clear();
        let floor = &mut desk.floors[usize::from(self.is_held_up)];
        mem::swap(&mut self.notice.floor, floor);
        join_notice(&self.notice, &mut desk.message);
        mem::swap(&mut self.notice.floor, floor);
        let notice_bytes = desk.message.len();
        view.write_frame(viewer, &mut desk.scratch, &mut desk.message);
        self.frame_bytes = desk.message.len() - notice_bytes;
        if self.frame_bytes > 0 {
            self.send(now, &desk.message);
        } else if has_news {
            self.speak(now, &mut desk.message);
        }
        desk.sent_bytes += self.frame_bytes as u64;
    }

    fn prefetch(&self) {
        prefetch(self.notice.answered.as_slice());
        prefetch(self.notice.outcomes.as_slice());
        self.viewer.iter().for_each(Viewer::prefetch);
    }

    fn has_news(&self, now: Moment) -> bool {
        let is_watching = self.session.as_ref().is_some_and(|s| s.watching_since.is_some());
        is_watching
            && (self.notice != Notice::default()
                || now - self.spoke_at >= KEEP_ALIVE - KEEP_ALIVE / 8)
    }

    fn send(&mut self, now: Moment, message: &[u8]) {
        self.outlet.send(message);
        prost::Message::clear(&mut self.notice);
        self.spoke_at = now;
    }
}
