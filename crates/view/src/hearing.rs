//! How far one viewer has come through the mirror's events, and how many it can afford.
//!
//! Each is considered once, in the first frame after it came, and is sent then or never. The exception is
//! one that waits for news of its object: any viewer must have that first, and a subscriber the state that it came from.

use meridian_protocol::frame::append_events;
use meridian_world::{EventOrder, HashSet, Object, ObjectId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    Step, Viewer,
    departures::{Departures, Leavers},
    event_log::{EventLog, Logged},
    handover::Handover,
};

/// Events may take this much of a viewer's budget. The rest is enough for a crowd's updates.
const SHARE_OF_BUDGET: f32 = 0.25;
/// How many seconds of that share may be saved up.
const SAVED_UP_S: f32 = 0.5;

/// The events that a client's earlier views have sent it or passed over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// All up to this stamp.
    until: Stamp,
    /// And for these objects, in rising order of id, all up to this one.
    newest: Vec<(ObjectId, EventOrder)>,
    /// How far the last view's mirror had come when that view last listened. A view may end some time
    /// after that, with a higher floor.
    listened: Stamp,
    departures: Departures,
    pub(crate) handover: Handover,
}

impl Heard {
    /// For a client of which only its floor is known.
    pub(crate) fn below(floor: Stamp) -> Self {
        let departures = Departures::below(floor);
        Self { until: floor, listened: floor, departures, ..Self::default() }
    }

    fn has(&self, &Logged { id, ref event, .. }: &Logged) -> bool {
        let newest = self.newest.binary_search_by_key(&id, |(id, _)| *id);
        event.order.stamp <= self.until || newest.is_ok_and(|at| event.order <= self.newest[at].1)
    }
}

/// How far one viewer has come through the mirror's events.
#[derive(Debug)]
pub(crate) struct Hearing {
    /// The number of the first event that has yet to be considered.
    next: u64,
    /// Those before it that wait for their objects, in order.
    waiting: Vec<u64>,
    /// What events may take, as of a step. One event may overdraw it, so that none is too long.
    credit_bytes: (f32, Step),
    /// How far the mirror had come at the viewer's last look.
    pub listened: Stamp,
    /// From this view and the earlier ones.
    pub departures: Departures,
    /// How often its [preludes](crate::prelude) have looked at an object.
    pub visits: usize,
    earlier: Box<Earlier>,
}

/// The events that were over before this view began.
#[derive(Debug)]
struct Earlier {
    heard: Heard,
    /// An event that had come here by this step was not for the client, if it is from before the last view
    /// last listened. Otherwise that view's mirror would have had it too.
    passed_by: Step,
}

impl Earlier {
    fn has(&self, logged: &Logged) -> bool {
        logged.came <= self.passed_by && logged.event.order.stamp <= self.heard.listened
            || self.heard.has(logged)
    }
}

/// What an event is to one viewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Audibility {
    Unheard,
    /// It is so far away, squared, and its emitter is in the set before the frame or after it.
    Held(u64),
    /// Its emitter has come and gone, so a [prelude](crate::prelude) must show that.
    Passing(u64),
    /// That depends on news of its emitter.
    Undecided,
}

/// What becomes of an event that had been chosen for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Send,
    /// It has gone in an earlier frame, or is not for this viewer after all.
    PassOver,
    Wait,
    Drop,
}

/// The events for one frame.
#[derive(Debug, Default)]
pub(crate) struct Audible {
    /// Each one's squared distance, and its number in the log.
    chosen: Vec<(u64, u64)>,
    /// How many more there was no room for.
    dropped: usize,
    /// Whether the emitter of any has come and gone.
    pub has_passers: bool,
}

impl Audible {
    /// How many are sent or dropped.
    pub fn len(&self) -> usize {
        self.chosen.len() + self.dropped
    }

    /// Those that are sent, in order.
    pub fn iter<'a>(&self, log: &'a EventLog) -> impl Iterator<Item = &'a Logged> + Clone {
        self.chosen.iter().map(|&(_, number)| log.get(number))
    }

    /// The same, each after its number in the log.
    pub fn numbered<'a>(&self, log: &'a EventLog) -> impl Iterator<Item = (u64, &'a Logged)> {
        self.chosen.iter().map(|&(_, number)| (number, log.get(number)))
    }

    /// What those take of a viewer's budget.
    pub fn bytes(&self, log: &EventLog) -> usize {
        self.iter(log).map(Logged::bytes_in_frame).sum()
    }

    /// Leaves out the events that are not to be sent after all. Returns the numbers of those that wait.
    pub fn sift<'a>(
        &mut self,
        log: &'a EventLog,
        judge: impl Fn((u64, &'a Logged)) -> Verdict,
    ) -> Vec<u64> {
        let mut waiting = Vec::new();
        self.chosen.retain(|&(_, number)| {
            let verdict = judge((number, log.get(number)));
            self.dropped += usize::from(verdict == Verdict::Drop);
            waiting.extend((verdict == Verdict::Wait).then_some(number));
            verdict == Verdict::Send
        });
        waiting
    }

    /// Takes out the events that are `meant`, and the count of those that are dropped.
    pub fn split_off(&mut self, log: &EventLog, is_meant: impl Fn(&Logged) -> bool) -> Self {
        let chosen = self.chosen.extract_if(.., |(_, it)| is_meant(log.get(*it))).collect();
        Self { chosen, dropped: std::mem::take(&mut self.dropped), ..Self::default() }
    }

    /// Ends a frame with them, if there are any.
    pub fn append_to(&self, log: &EventLog, frame: &mut Vec<u8>) {
        if self.len() > 0 {
            append_events(
                self.iter(log).map(|it| (it.id, &*it.event.payload)),
                self.dropped,
                frame,
            );
        }
    }
}

impl Hearing {
    pub fn new(heard: Heard, passed_by: Step) -> Self {
        let (listened, departures) = (heard.listened, heard.departures.clone());
        let earlier = Earlier { heard, passed_by }.into();
        Self {
            next: 0,
            waiting: Vec::new(),
            credit_bytes: (f32::MAX, 0),
            listened,
            departures,
            visits: 0,
            earlier,
        }
    }

    /// Whether the client has brought no later state of an object than this one, which it had at `stamp`.
    pub fn has_brought_none_after(&self, state: &Object, stamp: Stamp) -> bool {
        let Heard { listened, ref handover, .. } = self.earlier.heard;
        stamp > listened || handover.has_none_after(state.id, state.version)
    }

    /// What the last view has passed on.
    pub fn handover(&self) -> &Handover {
        &self.earlier.heard.handover
    }

    /// Whether an object may have left the set for news from `stamp` on, though the mirror says that an event had its newest state
    /// as that came. The mirror knows nothing of other views, of drops, or of the frames for which the event has waited.
    pub fn may_have_lost_unnoticed(&self, id: ObjectId, stamp: Stamp) -> bool {
        stamp <= self.earlier.heard.departures.last_news_of(id).max(self.departures.listed(id))
    }

    /// A frame has dropped these brought objects, each for news up to its stamp, and none above the `horizon`.
    pub fn note_drops(&mut self, dropped: impl Leavers, horizon: Stamp) {
        self.departures.note(dropped.clone(), horizon);
        self.earlier.heard.departures.note(dropped, horizon);
    }

    /// The same of those that have left under their handles.
    #[inline]
    pub fn note_leaves(&mut self, left: impl Leavers, horizon: Stamp, log: &EventLog) {
        if !self.waiting.is_empty() && left.len() > 0 {
            let waiting = self.waiting.iter().filter_map(|&it| log.kept(it));
            let emitters = HashSet::from_iter(waiting.map(|it| it.id));
            let early = Vec::from_iter(left.clone().filter(|it| emitters.contains(&it.0)));
            self.earlier.heard.departures.note(early.into_iter(), horizon);
        }
        self.departures.note(left, horizon);
    }

    /// Considers the events that have come since the last call, and those that wait.
    #[inline]
    pub fn listen(
        &mut self,
        log: &EventLog,
        audible: &mut Audible,
        judge: impl Fn(&Logged) -> Audibility,
    ) {
        audible.chosen.clear();
        (audible.dropped, audible.has_passers) = (0, false);
        if self.next == log.end() && self.waiting.is_empty() {
            return;
        }
        for (_, count) in log.counts_since(self.next) {
            let is_heard = !matches!(judge(count), Audibility::Unheard | Audibility::Undecided);
            if is_heard && !self.earlier.has(count) {
                audible.dropped += count.event.stands_for as usize;
            }
        }
        let waiting = std::mem::take(&mut self.waiting).into_iter();
        let waiting = waiting.filter_map(|it| Some((it, log.kept(it)?)));
        let mut held_up = HashSet::default();
        for (number, logged) in
            waiting.chain(log.since(std::mem::replace(&mut self.next, log.end())))
        {
            match judge(logged) {
                Audibility::Unheard => {}
                // The list of what the client has had may be gone by the end of a wait.
                _ if self.earlier.has(logged) => {}
                it @ (Audibility::Held(distance) | Audibility::Passing(distance))
                    if held_up.is_empty() || !held_up.contains(&logged.id) =>
                {
                    audible.has_passers |= matches!(it, Audibility::Passing(_));
                    match logged.event.stands_for {
                        0 => audible.chosen.push((distance, number)),
                        count => audible.dropped += count as usize,
                    }
                }
                _ => {
                    held_up.insert(logged.id);
                    self.waiting.push(number);
                }
            }
        }
        // From here on, the log itself turns away all that the list would.
        if self.earlier.heard.newest.iter().all(|(_, order)| order.stamp <= log.forgotten()) {
            self.earlier.heard.newest = Vec::new();
        }
    }

    /// Whether an event of a child may have to be considered.
    #[inline]
    pub fn may_meet_a_child(&self, log: &EventLog) -> bool {
        self.next < log.end_of_children() || !self.waiting.is_empty()
    }

    /// The events that it has yet to consider.
    pub fn pending<'a>(&self, log: &'a EventLog) -> impl Iterator<Item = &'a Logged> {
        let waiting = self.waiting.iter().filter_map(|&it| log.kept(it));
        waiting.chain(log.since(self.next).map(|(_, it)| it))
    }

    /// Has the events with these `numbers` considered again for the next frame.
    pub fn put_off(&mut self, numbers: Vec<u64>) {
        self.waiting.extend(numbers);
        self.waiting.sort_unstable();
    }

    /// Drops the farthest events, until the rest fit their share of the viewer's budget.
    pub fn ration(
        &mut self,
        (now, step_ms): (Step, u32),
        budget_bytes_per_s: f32,
        log: &EventLog,
        Audible { chosen, dropped, .. }: &mut Audible,
    ) {
        let bytes_of = |number| log.get(number).bytes_in_frame();
        let (share, (saved, then)) = (SHARE_OF_BUDGET * budget_bytes_per_s, self.credit_bytes);
        let earned = share * (now - then) as f32 * step_ms as f32 / 1000.0;
        let credit = (saved + earned).min(share * SAVED_UP_S);
        let mut spent: usize = chosen.iter().map(|&(_, number)| bytes_of(number)).sum();
        if spent as f32 > credit {
            chosen.sort_unstable();
            spent = 0;
            let fitting = chosen.iter().take_while(|&&(_, number)| {
                let fits = (spent as f32) < credit;
                spent += if fits { bytes_of(number) } else { 0 };
                fits
            });
            let kept = fitting.count();
            *dropped += chosen.len() - kept;
            chosen.truncate(kept);
            chosen.sort_unstable_by_key(|&(_, number)| number);
        }
        self.credit_bytes = (credit - spent as f32, now);
    }

    /// Gives back what was taken from that share for events that are not sent after all.
    pub fn refund(&mut self, bytes: usize) {
        self.credit_bytes.0 += bytes as f32;
    }

    /// What the next view must not send.
    pub fn export(&self, log: &EventLog, handover: Handover) -> Heard {
        let until = self.earlier.heard.until.max(log.forgotten());
        let considered =
            log.counts_since(0).chain(log.since(0)).take_while(|(number, _)| *number < self.next);
        let considered =
            considered.filter(|(number, _)| self.waiting.binary_search(number).is_err());
        let here = considered.map(|(_, logged)| (logged.id, logged.event.order));
        let all = here.chain(self.earlier.heard.newest.iter().copied());
        let mut newest = Vec::from_iter(all.filter(|(_, order)| order.stamp > until));
        newest.sort_unstable_by_key(|&(id, order)| (id, std::cmp::Reverse(order)));
        newest.dedup_by_key(|(id, _)| *id);
        let (listened, departures) = (self.listened, self.departures.clone());
        Heard { until, newest, listened, departures, handover }
    }
}

impl Viewer {
    /// The work that it has taken to show a subscriber the states that its events came from, in looks at an object or an event.
    pub fn work_for_events(&self) -> usize {
        self.hearing.visits
    }
}
