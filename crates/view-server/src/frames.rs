//! Writing frames, on as many threads as they are worth.

use std::ops::RangeInclusive;

use bytes::Bytes;
use meridian_relay::{FromView, ViewId};
use meridian_view::{Scratch, prefetch};
use meridian_world::{ObjectId, ServerId, Workers};

use crate::{
    hosted_view::{HostedView, Mirrored},
    mirror_state::MirrorState,
    view_table::name_of,
};

/// Few enough that threads finish together, and enough that neighbours share a thread's cache.
const VIEWERS_AT_A_TIME: RangeInclusive<usize> = 16..=64;

/// A message, after the session that it is for.
pub(crate) type Letter = ((ServerId, ViewId), FromView);

/// A view that is due.
pub(crate) struct Due<'a> {
    pub view: &'a mut HostedView,
    /// Whether every feed has delivered what is seen from its place. Until then much may be missing.
    pub is_fed: bool,
}

/// The working memory of each thread, kept from step to step.
#[derive(Default)]
pub(crate) struct FrameWriter {
    jobs: Vec<Job>,
}

#[derive(Default)]
struct Job {
    scratch: Scratch,
    frame: Vec<u8>,
    frames: Vec<Letter>,
    /// For each view that lacks any.
    missing: Vec<Vec<ObjectId>>,
}

/// What some views' turns came to.
#[derive(Default)]
pub(crate) struct Written {
    pub frames: Vec<Letter>,
    pub holdbacks: u64,
}

impl FrameWriter {
    /// Writes the frames of views that were in the last step. `piece` says how many of those that are
    /// left one thread should take next.
    pub fn write(
        &mut self,
        state: &mut MirrorState,
        due: &mut [Due],
        workers: &impl Workers,
        piece: impl Fn(&[Due]) -> usize + Sync,
    ) -> Written {
        self.jobs.resize_with(workers.count(), Job::default);
        let mirror = Mirrored {
            view: &state.view,
            horizon: state.mirror.horizon(),
            first_bookmark: state.first_bookmark(),
        };
        workers.share(due, &mut self.jobs, piece, |job, due| job.write(mirror, due));

        due.iter().for_each(|it| state.view.note_turn(it.view.viewer()));
        let mut written = Written::default();
        for job in &mut self.jobs {
            written.frames.append(&mut job.frames);
            for (region, floor) in job.scratch.drain_awaited() {
                written.holdbacks += 1;
                state.mirror.await_stamp(region, floor);
            }
        }
        state.look_up(self.jobs.iter_mut().flat_map(|job| job.missing.drain(..)));
        written
    }
}

/// How many of the first viewers to take together, without parting neighbours if that can be helped.
pub(crate) fn neighbours(due: &[Due]) -> usize {
    let is_cut = |&at: &usize| {
        let [last, next] = [at - 1, at].map(|at| due.get(at).map(|it| it.view.viewer()));
        !last.zip(next).is_some_and(|(last, next)| last.is_with(next))
    };
    let (least, most) = VIEWERS_AT_A_TIME.into_inner();
    (least..most).find(is_cut).unwrap_or(most)
}

impl Job {
    fn write(&mut self, mirror: Mirrored, due: &mut [Due]) {
        for at in 0..due.len() {
            // In two stages, since a view must be read to find the rest of its memory.
            due.get(at + 2).into_iter().for_each(|later| prefetch::<HostedView>(later.view));
            due.get(at + 1).into_iter().for_each(|next| next.view.viewer().prefetch());
            let Due { view, is_fed } = &mut due[at];
            let (session, memory) = (view.session(), (&mut self.scratch, &mut self.frame));
            view.write_frames(mirror, memory, |header, frame| {
                self.frames.push((session, FromView::Frame(header, Bytes::copy_from_slice(frame))));
            });
            self.frames
                .extend(view.take_earlier().map(|it| (it, FromView::Reopened(name_of(session)))));
            let missing = Vec::from_iter(self.scratch.drain_missing().filter(|_| *is_fed));
            self.missing.extend(Some(missing).filter(|it| !it.is_empty()));
        }
    }
}
