//! Writing one step's frames, on as many threads as they are worth.

use std::{ops::RangeInclusive, sync::Mutex};

use bytes::Bytes;
use meridian_relay::{FrameHeader, ViewId};
use meridian_view::{Scratch, View, prefetch};
use meridian_world::{ObjectId, ServerId, Stamp, Workers};

use crate::{Threading, hosted_view::HostedView, mirror_state::MirrorState};

/// About 8 ms. Other threads cost a fifth more, in wake-ups and cold caches, so up to this much is
/// done alone.
const LONE_WORK_BYTES: usize = 5 << 20;
const THREAD_WORK_BYTES: usize = 2 << 20;
/// Few enough that threads finish together, and enough that neighbours share a thread's cache.
const VIEWERS_AT_A_TIME: RangeInclusive<usize> = 16..=128;

/// A session on this very server, which takes a frame on whichever thread has written it.
pub trait FrameSink: Send {
    /// A hint that it is about to be sent a frame.
    fn prefetch(&self);
    /// Does what [`FromView::Frame`](meridian_relay::FromView::Frame) would. `buffer` is scratch space.
    fn send(&mut self, header: FrameHeader, frame: &[u8], buffer: &mut Vec<u8>);
}

/// A view that is due, and where its frame goes if its session is here.
pub(crate) struct Due<'a, S> {
    pub view: &'a mut HostedView,
    pub sink: Option<S>,
    /// Whether every feed has delivered what is seen from its place. Until then much may be missing.
    pub is_fed: bool,
}

/// A frame for a session on another server.
pub(crate) type Relayed = ((ServerId, ViewId), FrameHeader, Bytes);

/// The working memory of each job, kept from step to step.
#[derive(Default)]
pub(crate) struct FrameWriter {
    jobs: Vec<Job>,
}

#[derive(Default)]
struct Job {
    scratch: Scratch,
    frame: Vec<u8>,
    buffer: Vec<u8>,
    relayed: Vec<Relayed>,
    missing: Vec<ObjectId>,
    first_sets: Vec<usize>,
    bytes: u64,
}

/// What one step's frames came to.
#[derive(Default)]
pub(crate) struct Written {
    pub relayed: Vec<Relayed>,
    pub bytes: u64,
    pub holdbacks: u64,
    /// How many objects were named in the first turn of each view that has just begun.
    pub first_sets: Vec<usize>,
}

impl FrameWriter {
    /// Takes the view's next step, and writes these views' frames.
    pub fn write<S: FrameSink>(
        &mut self,
        state: &mut MirrorState,
        due: &mut [Due<S>],
        threading: &Threading,
        workers: &impl Workers,
    ) -> Written {
        state.view.step(&mut Vec::from_iter(due.iter_mut().map(|due| due.view.viewer_mut())));
        due.sort_by_cached_key(|due| due.view.viewer().neighbourhood());
        let job_count =
            match threading.weigh(due.iter().map(|due| due.view.next_frame_work()).sum()) {
                ..LONE_WORK_BYTES => 1,
                work => work.div_ceil(THREAD_WORK_BYTES).min(workers.count()),
            };
        self.jobs.resize_with(job_count.max(self.jobs.len()), Job::default);
        let (jobs, pile) = (&mut self.jobs[..job_count], Mutex::new(due));
        let mirror = (&state.view, state.mirror.horizon());
        workers.run(jobs, |job| {
            while let Some(due) = draw(&pile, job_count) {
                job.write(mirror, due);
            }
        });

        let mut written = Written::default();
        for job in jobs.iter_mut() {
            written.relayed.append(&mut job.relayed);
            written.first_sets.append(&mut job.first_sets);
            written.bytes += std::mem::take(&mut job.bytes);
            for (region, floor) in job.scratch.drain_awaited() {
                written.holdbacks += 1;
                state.mirror.await_stamp(region, floor);
            }
        }
        state.look_up(jobs.iter_mut().flat_map(|job| job.missing.drain(..)));
        written
    }
}

/// Takes the next few viewers from the `pile`, without parting neighbours if that can be helped.
/// The last draws are the smallest, so that all the `jobs` end together.
fn draw<'a, 'v, S>(
    pile: &Mutex<&'a mut [Due<'v, S>]>,
    jobs: usize,
) -> Option<&'a mut [Due<'v, S>]> {
    let mut pile = pile.lock().ok().filter(|pile| !pile.is_empty())?;
    let is_cut = |&at: &usize| {
        let [last, next] = [at - 1, at].map(|at| pile.get(at).map(|it| it.view.viewer()));
        !last.zip(next).is_some_and(|(last, next)| last.is_with(next))
    };
    let (least, most) = VIEWERS_AT_A_TIME.into_inner();
    let most = (pile.len() / jobs).clamp(least, most);
    let count = (least..most).find(is_cut).unwrap_or(most).min(pile.len());
    pile.split_off_mut(..count)
}

impl Job {
    fn write<S: FrameSink>(&mut self, mirror: (&View, Stamp), due: &mut [Due<S>]) {
        for at in 0..due.len() {
            // In two stages, since a view must be read to find the rest of its memory.
            if let Some(Due { view, sink, .. }) = due.get(at + 2) {
                prefetch::<HostedView>(view);
                sink.iter().for_each(S::prefetch);
            }
            due.get(at + 1).into_iter().for_each(|next| next.view.viewer().prefetch());
            let Due { view, sink, is_fed } = &mut due[at];
            let (session, is_new) = (view.session(), view.frames() == 0);
            let memory = (&mut self.scratch, &mut self.frame);
            let named = view.write_frames(mirror, memory, |header, frame| match sink {
                Some(sink) => sink.send(header, frame, &mut self.buffer),
                None => self.relayed.push((session, header, Bytes::copy_from_slice(frame))),
            });
            self.first_sets.extend((is_new && named > 0).then_some(named));
            self.missing.extend(self.scratch.drain_missing().filter(|_| *is_fed));
            self.bytes += self.frame.len() as u64;
        }
    }
}
