//! Writing frames, on as many threads as they are worth.

use std::{iter, mem};

use bytes::{Bytes, BytesMut};
use meridian_relay::{FromView, ViewId};
use meridian_view::{Scratch, Viewer, prefetch};
use meridian_world::{ObjectId, ServerId, Workers};

use crate::{
    hosted_view::{HostedView, Mirrored},
    mirror_state::MirrorState,
    view_table::name_of,
};

/// A piece's frames are handed over together, unless they come to more than this. Then they would wait long, and
/// each would need memory that the kernel has yet to provide.
const MOST_HELD_BYTES: u64 = 1 << 20;

/// A message, after the session that it is for.
pub(crate) type Letter = ((ServerId, ViewId), FromView);

/// Takes letters away while a step is still under way. Any of the step's threads may call it.
pub type HandOver<'a> = &'a (dyn Fn(Vec<Letter>) + Sync);

/// A view that is due.
pub(crate) struct Due<'a> {
    pub view: &'a mut HostedView,
    /// Whether every feed has delivered what is seen from its place. Until then much may be missing.
    pub is_fed: bool,
}

impl AsMut<Viewer> for Due<'_> {
    fn as_mut(&mut self) -> &mut Viewer {
        self.view.viewer_mut()
    }
}

/// The working memory of each thread, kept from step to step.
pub(crate) struct FrameWriter {
    me: ServerId,
    jobs: Vec<Job>,
}

#[derive(Default)]
struct Job {
    scratch: Scratch,
    frame: Vec<u8>,
    arena: Arena,
    frames: Vec<Letter>,
    bytes: FrameBytes,
    /// For each view that lacks any.
    missing: Vec<Vec<ObjectId>>,
}

/// What frames are cut from. The front frees them, and that is dear if each is an allocation of another thread's.
#[derive(Default)]
struct Arena(BytesMut);

impl Arena {
    /// A frame that waits for a slow client keeps this much.
    const BYTES: usize = 128 << 10;
    /// The processor finds the rest of a longer frame's room by itself.
    const FETCHED_BYTES: usize = 4 << 10;

    fn copy(&mut self, frame: &[u8]) -> Bytes {
        if frame.len() > Self::BYTES / 4 {
            return Bytes::copy_from_slice(frame);
        } else if frame.len() > self.0.capacity() {
            self.0 = BytesMut::with_capacity(Self::BYTES);
        }
        self.0.extend_from_slice(frame);
        let copy = self.0.split().freeze();
        // Another core last had this memory, and the next frame is likely to be as long.
        let room = self.0.spare_capacity_mut();
        prefetch(&room[..room.len().min(frame.len()).min(Self::FETCHED_BYTES)]);
        copy
    }
}

/// What some views' turns came to.
#[derive(Default)]
pub(crate) struct Written {
    /// Those that were not handed over.
    pub frames: Vec<Letter>,
    pub bytes: FrameBytes,
    pub holdbacks: u64,
}

/// The size of some frames.
#[derive(Default)]
pub(crate) struct FrameBytes {
    pub all: u64,
    /// Of those whose sessions are on other servers.
    pub relayed: u64,
}

impl FrameWriter {
    pub fn new(me: ServerId) -> Self {
        Self { me, jobs: Vec::new() }
    }

    /// Writes the frames of views that were in the last step. `piece` says how many of those that are
    /// left one thread should take next. If there is a `hand_over`, it gets each piece's frames by that one's end.
    pub fn write(
        &mut self,
        state: &mut MirrorState,
        due: &mut [Due],
        workers: &impl Workers,
        piece: impl Fn(&[Due]) -> usize + Sync,
        hand_over: Option<HandOver>,
    ) -> Written {
        self.jobs.resize_with(workers.count(), Job::default);
        let mirror = Mirrored {
            view: &state.view,
            mirror: &state.mirror,
            land: state.land,
            first_bookmark: state.first_bookmark(),
        };
        workers.share(due, &mut self.jobs, piece, |job, due| {
            job.write(self.me, mirror, due, hand_over);
        });

        due.iter().for_each(|it| state.view.note_turn(it.view.viewer()));
        let mut written = Written::default();
        for job in &mut self.jobs {
            written.frames.append(&mut job.frames);
            written.bytes.all += mem::take(&mut job.bytes.all);
            written.bytes.relayed += mem::take(&mut job.bytes.relayed);
            for (region, floor) in job.scratch.drain_awaited() {
                written.holdbacks += 1;
                state.mirror.await_stamp(region, floor);
            }
        }
        state.look_up(self.jobs.iter_mut().flat_map(|job| job.missing.drain(..)));
        written
    }
}

/// How many of the first viewers to take together, without parting neighbours.
pub(crate) fn neighbours(due: &[Due]) -> usize {
    Viewer::count_for_one_thread(due.iter().map(|it| it.view.viewer()))
}

/// A late step serves the viewers of several. This puts those of the earliest first, and parts no neighbours.
pub(crate) fn longest_waiting_first(due: &mut Vec<Due>) {
    let mut last_turns = Vec::with_capacity(due.len());
    for row in due.chunk_by(|one, next| one.view.viewer().is_with(next.view.viewer())) {
        // The median of three, since a viewer that has just sat down had its last turn in another step than the rest.
        let mut some = [0, row.len() / 2, row.len() - 1].map(|at| row[at].view.viewer().looked());
        some.sort_unstable();
        last_turns.extend(iter::repeat_n(some[1], row.len()));
    }
    if !last_turns.is_sorted() {
        let mut keyed = Vec::from_iter(last_turns.into_iter().zip(due.drain(..)));
        keyed.sort_by_key(|(last_turn, _)| *last_turn);
        due.extend(keyed.into_iter().map(|(_, it)| it));
    }
}

impl Job {
    fn write(&mut self, me: ServerId, mirror: Mirrored, due: &mut [Due], to: Option<HandOver>) {
        due.iter_mut().for_each(|it| it.view.prepare(mirror));
        let (memory, mut handed_bytes) = ((&mut self.scratch, &mut self.frame), self.bytes.all);
        let hand_over = |frames: &mut Vec<Letter>| {
            if let Some(to) = to.filter(|_| !frames.is_empty()) {
                to(mem::take(frames));
            }
        };
        mirror.view.write_frames(
            due,
            memory,
            |due: &mut Due, _, scratch: &mut Scratch, out: &mut Vec<u8>| {
                let Due { view, is_fed } = due;
                let session = view.session();
                view.send_frames(mirror, (scratch, out), |header, frame| {
                    self.bytes.all += frame.len() as u64;
                    self.bytes.relayed += if session.0 == me { 0 } else { frame.len() as u64 };
                    self.frames.push((session, FromView::Frame(header, self.arena.copy(frame))));
                });
                out.clear();
                self.frames.extend(
                    view.take_earlier().map(|it| (it, FromView::Reopened(name_of(session)))),
                );
                let missing = Vec::from_iter(scratch.drain_missing().filter(|_| *is_fed));
                self.missing.extend(Some(missing).filter(|it| !it.is_empty()));
                if self.bytes.all >= handed_bytes + MOST_HELD_BYTES {
                    handed_bytes = self.bytes.all;
                    hand_over(&mut self.frames);
                }
            },
        );
        hand_over(&mut self.frames);
    }
}
