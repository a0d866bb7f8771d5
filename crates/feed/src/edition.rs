//! The events of one committed entry, sorted out to the subscribers that they reach.
//!
//! Whatever happens inside a region reaches every subscriber whose interest covers that region, as
//! those of a crowd's helpers do. So they share those events, which are encoded and kept once.
//! The region's [cohort](crate::cohort), which is still being brought up to date, shares events of its own.

use std::borrow::Cow;

use bytes::Bytes;
use meridian_region::{
    Admission, Answer, Effects, Emitted, Emitter, InGroup, PlainStep, Transition,
};
use meridian_world::{Bounds, HashMap, ObjectId, RegionId, ServerId};

use crate::{
    audience::Audience,
    backfill::Patience,
    cohort::Cohort,
    interest::{Reach, Ruler},
    large_objects::LargeObjects,
    message::Event,
    plain_move,
    subscriber::Subscriber,
};

/// The events of one entry, being sorted out to subscribers.
#[derive(Debug)]
pub struct Edition<'a> {
    ruler: Ruler,
    audience: &'a Audience,
    subscribers: &'a mut [Subscriber],
    large_objects: &'a mut LargeObjects,
    cohort: Option<&'a mut Cohort>,
    shared: Shared,
    /// Where objects have emitted from since they were last published. Mirrors there must hear what came next.
    emitted_from: Vec<(ObjectId, Bounds)>,
    /// The bounds with which each object last emitted.
    last_emitters: HashMap<ObjectId, Bounds>,
    reached: usize,
    early_bytes: usize,
    telling: Telling,
}

/// What the next transition may be a part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Telling {
    Anything,
    /// A group in which one object has taken a step, from its root down.
    OneStep,
    /// The rest of such a group, if that step was only a move of the root.
    Load,
    /// The move of a root, without the rest of its group.
    RootAlone,
}

impl<'a> Edition<'a> {
    pub(crate) fn new(
        (ruler, early_bytes): (Ruler, usize),
        (audience, subscribers): (&'a Audience, &'a mut [Subscriber]),
        (large_objects, cohort): (&'a mut LargeObjects, Option<&'a mut Cohort>),
    ) -> Self {
        let (shared, emitted_from, last_emitters) = Default::default();
        Self {
            ruler,
            audience,
            subscribers,
            large_objects,
            cohort,
            shared,
            emitted_from,
            last_emitters,
            reached: 0,
            early_bytes,
            telling: Telling::Anything,
        }
    }

    /// Whether the next transition could wait for a slice. A group waits as a whole, or not at all.
    fn patience_for(&mut self, transition: &Transition<'_>) -> Patience {
        let telling = std::mem::replace(&mut self.telling, Telling::Anything);
        if telling == Telling::RootAlone {
            return Patience::Endless;
        }
        let Transition {
            before: Some(_),
            after: Some((_, data)),
            sets_data: false,
            departure: None,
            group,
            ..
        } = *transition
        else {
            return Patience::None;
        };
        let moved = Patience::Beyond { early_bytes: self.early_bytes };
        let Some(InGroup { is_unchanged, .. }) = group else { return moved };
        let patience = match (telling, data.parent(), is_unchanged) {
            (Telling::OneStep, None, false) => moved,
            (Telling::Load, Some(parent), true) => Patience::With(parent),
            _ => return Patience::None,
        };
        self.telling = Telling::Load;
        patience
    }

    /// Sends `transition` to each subscriber that the object reaches now, or reached before.
    pub fn add(&mut self, transition: &Transition<'_>) {
        self.large_objects.note(transition, self.ruler);
        let before = transition.bounds_before().map(|it| self.ruler.reach(it));
        let after = transition.bounds_after().map(|it| self.ruler.reach(it));
        let is_visitor = transition.group.is_some_and(|it| it.is_visitor);
        // The audience is ordered by distance from the region, and a departing object isn't in it.
        // Nor was a visitor.
        let farthest = match transition.departure.is_some() || is_visitor {
            true => u64::MAX,
            false => before.iter().chain(&after).map(|reach| reach.squared).max().unwrap_or(0),
        };
        let tell =
            |reached, reaches, events: &mut Vec<u8>| tell(transition, reached, reaches, events);
        let patience = self.patience_for(transition);
        let is_new_to_cohort =
            self.cohort.as_mut().is_some_and(|it| it.take(transition, [before, after], patience));
        let first = if self.audience.shares([before, after]) {
            if !self.audience.sharing.is_empty() {
                tell(before.is_some(), after.is_some(), &mut self.shared.up_to_date);
            }
            if is_new_to_cohort {
                Event::restate(transition, after.is_some(), &mut self.shared.cohort);
            } else if self.audience.has_cohort() {
                tell(before.is_some(), after.is_some(), &mut self.shared.cohort);
            }
            self.audience.cohort.end
        } else {
            self.shared.hand_out(self.audience, self.subscribers);
            0
        };
        for (rank, at) in self.audience.around([before, after], first, farthest) {
            let them = &mut self.subscribers[at];
            let reaches = them.interest().is_reached_by(after);
            let reached = them.interest().is_reached_by(before);
            let must_tell = |them: &mut Subscriber| {
                let may_wait = reached && reaches || matches!(patience, Patience::Endless);
                let patience = || if may_wait { patience } else { Patience::None };
                them.take_untold(self.audience.region, transition, patience)
            };
            if is_new_to_cohort && self.audience.cohort.contains(&rank)
                || self.audience.has_backfills && must_tell(them)
            {
                Event::restate(transition, reaches, them.events());
            } else {
                tell(reached, reaches, them.events());
            }
            if them.has_events() {
                self.reached = self.reached.max(rank + 1);
            }
        }
        while let Some((_, bounds)) = self.emitted_from.pop_if(|(id, _)| *id == transition.id) {
            self.add_for_former_audience(bounds, transition);
        }
    }

    /// Does what [`Self::add`] would do with the `whole` transition, which it seldom needs.
    #[inline]
    pub fn add_step<'t>(&mut self, step: &PlainStep, whole: impl Fn() -> Transition<'t>) {
        let &PlainStep { id, version, ref poses } = step;
        let reaches = [0, 1].map(|at| Some(self.ruler.reach(poses[at].into())));
        if self.cohort.is_some() || self.audience.has_backfills || !self.emitted_from.is_empty() {
            return self.add(&whole());
        }
        self.telling = Telling::Anything;
        self.large_objects.note_loose(id, poses[1].size_mm);
        let first = if self.audience.shares(reaches) {
            plain_move::append(id, version, &poses[1], &mut self.shared.up_to_date);
            self.audience.sharing.end
        } else {
            self.shared.hand_out(self.audience, self.subscribers);
            0
        };
        let farthest = reaches.iter().flatten().map(|reach| reach.squared).max().unwrap_or(0);
        for (rank, at) in self.audience.around(reaches, first, farthest) {
            let them = &mut self.subscribers[at];
            let interest = them.interest();
            match (interest.is_reached_by(reaches[0]), interest.is_reached_by(reaches[1])) {
                (false, false) => continue,
                (true, true) => plain_move::append(id, version, &poses[1], them.events()),
                (reached, reaches) => tell(&whole(), reached, reaches, them.events()),
            }
            self.reached = self.reached.max(rank + 1);
        }
    }

    /// Tells each subscriber that these `bounds` reach, and that the object no longer does, that it has gone.
    pub fn add_for_former_audience(&mut self, bounds: Bounds, transition: &Transition<'_>) {
        let [before, after] =
            [Some(bounds), transition.bounds_after()].map(|it| it.map(|it| self.ruler.reach(it)));
        for (rank, at) in self.audience.within(0, u64::MAX) {
            let interest = self.subscribers[at].interest();
            if interest.is_reached_by(before) && !interest.is_reached_by(after) {
                self.shared.hand_out(self.audience, self.subscribers);
                Event::restate(transition, false, self.subscribers[at].events());
                self.reached = self.reached.max(rank + 1);
            }
        }
    }

    /// Sends an event to each subscriber that its object's group reaches, by the bounds that were last
    /// published or by those that it has now. A view may move to any of them before its next frame.
    ///
    /// A mirror that has yet to be told of the object may have missed its `earlier` events, and
    /// would turn them away once it had this one. So it is sent those first.
    pub fn add_event(
        &mut self,
        Emitter { id, is_published, published, bounds, earlier }: Emitter<'_>,
        event: &Emitted,
    ) {
        let reaches = [published, Some(bounds)].map(|it| it.map(|it| self.ruler.reach(it)));
        if published != Some(bounds) && self.emitted_from.last() != Some(&(id, bounds)) {
            self.emitted_from.push((id, bounds));
        }
        let event = match is_published.then(|| event.without_states()) {
            Some((bare, versions)) => Event::Emitted(id, Cow::Owned(bare), versions),
            None => Event::Emitted(id, Cow::Borrowed(event), Vec::new()),
        };
        // Whoever was sent the object's last event of this entry has the earlier ones too.
        let last = self.last_emitters.insert(id, bounds).map(|it| self.ruler.reach(it));
        // If the object is outside the region, the audience's order is no help.
        let limit =
            |it: &Reach| if it.starts_in(self.audience.area) { it.squared } else { u64::MAX };
        let farthest = reaches.iter().flatten().map(limit).max().unwrap_or(0);
        let tell = |is_untold: bool, events: &mut Vec<u8>| {
            if is_untold {
                Event::repeat_all(id, earlier, events);
            }
            event.append_to(events);
        };
        let is_new_to_cohort = self.cohort.as_ref().is_some_and(|it| it.rest().has(id));
        let first = if self.audience.shares(reaches) {
            let is_first = last.is_none() || !self.audience.shares([last, None]);
            if !self.audience.sharing.is_empty() {
                tell(is_first && published.is_none(), &mut self.shared.up_to_date);
            }
            if self.audience.has_cohort() {
                tell(
                    is_first && (published.is_none() || is_new_to_cohort),
                    &mut self.shared.cohort,
                );
            }
            self.audience.cohort.end
        } else {
            self.shared.hand_out(self.audience, self.subscribers);
            0
        };
        for (rank, at) in self.audience.within(first, farthest) {
            let them = &mut self.subscribers[at];
            let [reached, reaches] = reaches.map(|it| them.interest().is_reached_by(it));
            if reached || reaches {
                let is_waiting = is_new_to_cohort && self.audience.cohort.contains(&rank)
                    || self.audience.has_backfills && them.is_untold(self.audience.region, id);
                let is_first = !them.interest().is_reached_by(last);
                tell(is_first && (!reached || is_waiting), them.events());
                self.reached = self.reached.max(rank + 1);
            }
        }
    }

    /// Whether a group in this region reaches any subscriber with only one of these `bounds`, or can wait no longer for
    /// a slice. Then all of the group must be added next, for the step of one of its objects. Otherwise only that step is.
    pub fn has_other_audience(
        &mut self,
        root: ObjectId,
        bounds: [Option<Bounds>; 2],
        has_only_moved: bool,
    ) -> bool {
        let moved = Patience::Beyond { early_bytes: self.early_bytes };
        let patience = if has_only_moved { moved } else { Patience::None };
        let is_due = || {
            let reaches = bounds.map(|it| it.map(|it| self.ruler.reach(it)));
            self.cohort.as_ref().is_some_and(|it| it.due(root, reaches, patience).is_some())
                || self
                    .subscribers
                    .iter()
                    .any(|them| them.is_due(self.audience.region, root, patience))
        };
        let mut reached = self.audience.reached((self.ruler, self.subscribers), bounds);
        let is_whole = self.audience.has_backfills && is_due()
            || reached.any(|[before, after]| before != after);
        self.telling =
            if has_only_moved && !is_whole { Telling::RootAlone } else { Telling::OneStep };
        is_whole
    }

    /// How far into the audience the entry reached, for [`Publisher::publish`](crate::Publisher::publish).
    pub fn finish(mut self) -> usize {
        self.shared.hand_out(self.audience, self.subscribers);
        self.reached.max(self.audience.cohort.end)
    }
}

/// Adds to the `events` of a mirror that the object `reached` before the transition, or `reaches` now, or both.
fn tell(transition: &Transition<'_>, reached: bool, reaches: bool, events: &mut Vec<u8>) {
    let InGroup { is_unchanged, is_visitor, .. } = transition.group.unwrap_or_default();
    match (reached, reaches) {
        (false, false) => return,
        (true, true) if is_unchanged && transition.departure.is_none() => return,
        _ => Event::of(transition, reached, reaches).append_to(events),
    }
    // A mirror that first heard of these at a later handoff would take them for news.
    if !reached || transition.before.is_none() || is_visitor {
        Event::repeat(transition, events);
    }
}

/// Publishes an entry, and ignores all else that it does.
impl Effects for Edition<'_> {
    fn changed(&mut self, transition: Transition<'_>) {
        self.add(&transition);
    }

    #[inline(always)]
    fn moved<'t>(&mut self, step: &PlainStep, whole: impl Fn() -> Transition<'t>) {
        self.add_step(step, whole);
    }

    fn arrived_from(&mut self, bounds: Bounds, arrival: Transition<'_>) {
        self.add_for_former_audience(bounds, &arrival);
    }

    fn has_other_audience(
        &mut self,
        root: ObjectId,
        bounds: [Option<Bounds>; 2],
        has_only_moved: bool,
    ) -> bool {
        Edition::has_other_audience(self, root, bounds, has_only_moved)
    }

    fn emitted(&mut self, emitter: Emitter<'_>, event: &Emitted) {
        self.add_event(emitter, event);
    }

    fn landed(&mut self, child: ObjectId, bounds: [Option<Bounds>; 2], landing: &Emitted) {
        let reaches = bounds.map(|it| it.map(|it| self.ruler.reach(it)));
        let event = Event::Landed(child, Cow::Borrowed(landing));
        let is_shared = self.audience.shares(reaches);
        if is_shared && !self.audience.sharing.is_empty() {
            event.append_to(&mut self.shared.up_to_date);
        }
        if is_shared && self.audience.has_cohort() {
            event.append_to(&mut self.shared.cohort);
        }
        let first = if is_shared { self.audience.cohort.end } else { 0 };
        for (rank, at) in self.audience.within(first, u64::MAX) {
            let them = &mut self.subscribers[at];
            if reaches.iter().any(|&it| them.interest().is_reached_by(it)) {
                event.append_to(them.events());
                self.reached = self.reached.max(rank + 1);
            }
        }
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}
}

/// The latest events of those who share.
#[derive(Debug, Default)]
struct Shared {
    up_to_date: Vec<u8>,
    cohort: Vec<u8>,
}

impl Shared {
    /// Gives them the events that have gathered.
    fn hand_out(&mut self, audience: &Audience, subscribers: &mut [Subscriber]) {
        let both =
            [(&mut self.up_to_date, &audience.sharing), (&mut self.cohort, &audience.cohort)];
        for (gathered, ranks) in both.into_iter().filter(|(gathered, _)| !gathered.is_empty()) {
            let events = Bytes::copy_from_slice(gathered);
            audience.positions(ranks.clone()).for_each(|at| subscribers[at].share(events.clone()));
            gathered.clear();
        }
    }
}
