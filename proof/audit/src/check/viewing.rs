//! Replays what one viewer was sent, and checks each state in it.

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};

use super::deadlines::Deadlines;
use super::events::Hearing;
use super::history::{Content, History, Version};
use super::leaps::CountedSet;
use super::report::{Promise, Report};
use super::scene::Look;
use super::transcript::Transcript;
use super::truth::Truth;
use crate::eye::{Body, Eye};
use crate::pose::MAX_ANCESTORS;
use crate::record::{Ending, Entry};
use crate::sight::{Event, Sight, eye_version, is_packed};
use crate::wire;
use crate::world::State;

type Set = HashMap<u64, State>;

/// A child is given up once its news has been away for so long.
const CHILD_LOST_US: u64 = 3_000_000;

/// What a session has been told of one id.
#[derive(Default)]
pub(super) struct Trace {
    /// No version below this may follow.
    floor: u64,
    /// The version that it was last sent, and the parent in that.
    pub version: u64,
    parent: u64,
    pub is_held: bool,
    /// When it last entered or left.
    pub crossed_us: u64,
    pub entered_us: u64,
    /// How many objects in the set hang from it, and all that ever did.
    pub children: u32,
    pub former_children: Vec<u64>,
}

pub(super) struct Viewing<'a> {
    transcript: &'a Transcript<'a>,
    truth: &'a Truth,
    report: &'a Report,
    traces: HashMap<u64, Trace>,
    hearing: Hearing<'a>,
    events: usize,
    predicted_updates: usize,
    plain_frames: usize,
    attached_states: usize,
    private_states: usize,
    url: &'a str,
    takes_outfits: bool,
}

impl<'a> Viewing<'a> {
    pub fn new(transcript: &'a Transcript<'a>, truth: &'a Truth, report: &'a Report) -> Self {
        let (traces, events, attached_states, private_states, url) = Default::default();
        let hearing = Hearing::new(transcript, truth, report);
        Self {
            transcript,
            truth,
            report,
            traces,
            hearing,
            events,
            predicted_updates: 0,
            plain_frames: 0,
            attached_states,
            private_states,
            url,
            takes_outfits: transcript.log.features() & wire::PACKED != 0,
        }
    }

    /// Only a witness has `deadlines`.
    pub fn check(mut self, mut deadlines: Option<Deadlines>) {
        let log = self.transcript.log;
        let mut sight = Sight::default();
        let mut set = CountedSet::new(self.report.leaps);
        let mut lie = None;
        for &(at_us, ref entry) in &log.entries {
            match entry {
                Entry::Greeted { url, .. } => {
                    // Handles and positions don't outlast a Watch, as they do a transfer.
                    sight.forget_names();
                    self.hearing.note_gap(at_us);
                    self.url = url;
                }
                Entry::Transferred { url, .. } => self.url = url,
                Entry::Lied(how) => lie = Some(how),
                Entry::Received(message) => {
                    let (notice, frame) = wire::split(message.clone()).unwrap_or_default();
                    if frame.is_empty() {
                        continue;
                    }
                    if let Some(lie) = lie {
                        let evidence = format!("got a frame for a false Watch ({lie})");
                        return self.broken(Promise::FalseWatch, at_us, evidence);
                    }
                    if let Some(deadlines) = &mut deadlines {
                        deadlines.check_until(at_us, &set.states, &self.traces, self.url);
                    }
                    if notice.renumber {
                        sight.renumber();
                    }
                    if let Err(error) = self.check_frame(&mut sight, &mut set, &frame, at_us) {
                        let evidence = format!("got a bad frame: {error}");
                        return self.broken(Promise::Stream, at_us, evidence);
                    }
                }
                _ => {}
            }
        }
        if let Some(deadlines) = &mut deadlines {
            let until_us = log.lied_us().unwrap_or(log.ended_us);
            deadlines.check_until(until_us, &set.states, &self.traces, self.url);
            self.hearing.check_missed(until_us);
        }
        if log.ending == Ending::Stayed && log.avatar != 0 {
            self.check_convergence(&set.states);
        }
        self.report.tally("enters, updates and leaves", self.events);
        self.report.tally("predicted updates", self.predicted_updates);
        self.report.tally("plain frames", self.plain_frames);
        self.report.tally("leaps of versions", set.leaps_seen());
        self.report.tally("states of attached objects", self.attached_states);
        self.report.tally("states on private layers", self.private_states);
        self.report.tally("events received", self.hearing.count());
    }

    /// A client that reads only plain frames is sent no outfits, so this fills in the accepted one.
    fn dressed<'s>(&self, id: u64, sent: &'s State) -> Cow<'s, State> {
        let accepted = || self.truth.histories.get(&id)?.get(sent.version)?.state();
        match (!self.takes_outfits).then(accepted).flatten().filter(|it| it.outfit != sent.outfit) {
            Some(accepted) => Cow::Owned(State { outfit: accepted.outfit.clone(), ..sent.clone() }),
            None => Cow::Borrowed(sent),
        }
    }

    fn verify(&self, id: u64, sent: &State, at_us: u64) {
        if !self.takes_outfits && sent.outfit != Default::default() {
            self.broken(Promise::Protocol, at_us, format!("got the outfit of {id} unasked"));
        }
        let viewer = Some(self.transcript.log.avatar);
        self.truth.verify(id, &self.dressed(id, sent), viewer, at_us, self.report);
    }

    fn check_frame(
        &mut self,
        sight: &mut Sight,
        set: &mut CountedSet,
        frame: &[u8],
        at_us: u64,
    ) -> anyhow::Result<()> {
        let avatar = self.transcript.log.avatar;
        let version = self.report.leaps.count(eye_version(frame)?, at_us);
        let mut told = Vec::new();
        let news = sight.apply(frame, |event, id, sent| {
            let (event, state) = set.follow(event, id, sent, at_us);
            if !event.is_leave() {
                self.verify(id, &state, at_us);
            }
            told.push((event, id, state.version, state.parent));
        })?;
        for id in set.gone_back.drain(..) {
            self.broken(Promise::Order, at_us, format!("got {id} from before its leap"));
        }
        let set = &set.states;
        let held = set.get(&avatar).map(|it| it.version);
        if held != Some(version) {
            let evidence = format!("got a frame seen from version {version}, but holds {held:?}");
            self.broken(Promise::WrongState, at_us, evidence);
        }
        // A rider sees from where the set puts it after the frame.
        let eye = self.eye(version, set);
        if eye.is_some_and(|it| !it.settings.are_spelled(&sight.threshold, &sight.layers)) {
            let evidence =
                format!("was told {:?}, {:?} for {eye:?}", sight.threshold, sight.layers);
            self.broken(Promise::WrongState, at_us, evidence);
        }
        let leaves = told.iter().filter(|it| it.0.is_leave() && !set.contains_key(&it.1));
        let lost = self.lost_children(&leaves.map(|it| it.1).collect(), at_us);
        for &(event, id, version, parent) in &told {
            // A lost child needs no cause in sight.
            let eye = eye.as_ref().filter(|_| !lost.contains(&id));
            self.check_order(event, id, version, eye, at_us);
            self.note_parent(id, if event.is_leave() { 0 } else { parent });
        }
        for &(event, id, version, _) in &told {
            if event.is_leave() && !set.contains_key(&id) && self.traces[&id].children > 0 {
                self.broken(Promise::Orphan, at_us, format!("lost {id}, but holds its child"));
            } else if !event.is_leave() {
                self.check_visible(id, version, eye.as_ref(), set, at_us);
            }
        }
        if news.dropped > 0 {
            self.hearing.note_gap(at_us);
            self.report.tally("events dropped", news.dropped as usize);
            if eye.is_some_and(|it| it.settings.area.is_some()) {
                self.broken(
                    Promise::WrongEvent,
                    at_us,
                    "subscribes, but had events dropped".into(),
                );
            }
        }
        eye.iter().for_each(|eye| self.hearing.note_eye(eye));
        for event in &news.events {
            let has_just_left = || told.iter().any(|it| it.1 == event.0);
            let trace = self.traces.get(&event.0).filter(|it| it.is_held || has_just_left());
            if let Err((promise, what)) = self.hearing.check(event, trace, eye.as_ref(), at_us) {
                self.broken(promise, at_us, what);
            }
        }
        self.events += told.len();
        self.predicted_updates += news.predicted_updates as usize;
        self.plain_frames += usize::from(!is_packed(frame));
        Ok(())
    }

    fn eye(&self, version: u64, ancestors: &Set) -> Option<Eye<'a>> {
        let (avatar, Truth { world, histories, .. }) = (self.transcript.log.avatar, self.truth);
        let version = histories.get(&avatar)?.get(version)?;
        let body = Body::of(version.state()?, *world, |id| ancestors.get(&id))?;
        Some(Eye::new(avatar, body.place, &version.settings, *world))
    }

    fn check_order(&mut self, event: Event, id: u64, version: u64, eye: Option<&Eye>, at_us: u64) {
        let deletion =
            if event.is_leave() { self.check_leave(event, id, eye, at_us) } else { None };
        let trace = self.traces.entry(id).or_default();
        let floor = trace.floor;
        trace.floor = floor.max(deletion.unwrap_or(version));
        (trace.version, trace.is_held) = (version, !event.is_leave());
        match event {
            Event::Enter => (trace.crossed_us, trace.entered_us) = (at_us, at_us),
            Event::Leave | Event::Drop => return trace.crossed_us = at_us,
            Event::Update | Event::Repeat => {}
        }
        if version < floor || event == Event::Update && version == floor {
            let evidence = format!("got {event:?} of {id} at version {version} after {floor}");
            self.broken(Promise::Order, at_us, evidence);
        }
    }

    fn note_parent(&mut self, id: u64, parent: u64) {
        let old = std::mem::replace(&mut self.traces.entry(id).or_default().parent, parent);
        if old != parent && parent != 0 {
            self.traces.entry(parent).or_default().children += 1;
        }
        if old != parent && old != 0 {
            let old = self.traces.entry(old).or_default();
            old.children -= 1;
            old.former_children.extend(Some(id).filter(|it| !old.former_children.contains(it)));
        }
    }

    fn check_visible(&mut self, id: u64, version: u64, eye: Option<&Eye>, set: &Set, at_us: u64) {
        let accepted = || self.truth.histories.get(&id)?.get(version)?.state();
        let Some(state) = set.get(&id).filter(|it| it.version == version).or_else(accepted) else {
            return;
        };
        let Some(body) = Body::of(state, self.truth.world, |id| set.get(&id)) else {
            return self.broken(Promise::Orphan, at_us, format!("lacks an ancestor of {id}"));
        };
        self.attached_states += usize::from(state.parent != 0);
        self.private_states += usize::from(body.layer != 0);
        let Some(eye) = eye.filter(|eye| !eye.sees(id, body)) else { return };
        let evidence = || format!("got {id} at {version}, as {body:?}, which {eye:?} can't see");
        if !eye.settings.allows(body.layer) {
            self.broken(Promise::Hidden, at_us, evidence());
        } else if self.traces[&id].children == 0 {
            self.broken(Promise::WrongState, at_us, evidence());
        }
    }

    /// Checks that a leave has a cause, and returns the deletion that it shows, if any.
    ///
    /// A leave has no version. But if the object stayed visible until it was deleted, the leave
    /// tells of that deletion.
    fn check_leave(&self, event: Event, id: u64, eye: Option<&Eye>, at_us: u64) -> Option<u64> {
        let (history, eye, held) = (self.truth.histories.get(&id)?, eye?, self.traces.get(&id)?);
        let since = history.span(held.version..=history.true_at(at_us));
        // An ancestor that the set lacks counts from when the object may first have been under it.
        let is_moved = |it: &&Version| it.state().is_some_and(|it| it.parent != held.parent);
        let moved_us = since.iter().find(is_moved).or(since.first()).map_or(0, |it| it.since_us);
        let oldest = |it: &History| match self.traces.get(&it.id) {
            Some(trace) if trace.is_held || trace.crossed_us == at_us => trace.version,
            _ => it.acknowledged_before(moved_us),
        };
        let scene = self.truth.scene(|it: &History| oldest(it)..=it.true_at(at_us));
        // Neither a change of parent nor a parent's deletion is a cause by itself.
        let is_cause = |it: &Version| {
            let mut looks = scene.looks_of(it).filter(|look| !matches!(look, Look::Absent));
            it.content == Content::Absent || looks.any(|look| look.is_seen(id, eye) != Some(true))
        };
        let Some(seen) = since.iter().position(is_cause) else {
            let evidence = format!("got {event:?} of {id}, held at {}, for no cause", held.version);
            self.broken(Promise::Flicker, at_us, evidence);
            return None;
        };
        (since[seen].content == Content::Absent).then_some(held.version + seen as u64)
    }

    /// Those of one frame's `leaves` that have parted with their parents, and whose news a fault may have kept away for 3 s.
    /// So may all that hangs from them.
    fn lost_children(&self, leaves: &HashSet<u64>, at_us: u64) -> HashSet<u64> {
        let parent_of = |id: &u64| Some(self.traces.get(id)?.parent).filter(|&it| it != 0);
        let since_us = at_us.saturating_sub(CHILD_LOST_US);
        let has_used = |server: &String| {
            let mut entries = self.transcript.log.entries.iter().take_while(|it| it.0 <= at_us);
            entries.any(|(_, it)| {
                matches!(it, Entry::Greeted { url, .. } | Entry::Transferred { url, .. } if url == server)
            })
        };
        let is_lost = |id: u64| {
            self.has_parted(id, since_us)
                && (self.report.may_have_a_stop(at_us)
                    || self.report.has_a_failure_throughout([since_us, at_us], has_used))
        };
        let is_taken_out = |id: &u64| {
            let line = std::iter::successors(Some(*id), parent_of).take(MAX_ANCESTORS);
            line.take_while(|id| leaves.contains(id) && parent_of(id).is_some()).any(is_lost)
        };
        leaves.iter().copied().filter(is_taken_out).collect()
    }

    /// Whether a held child has come off its parent since, or has been sent to another.
    fn has_parted(&self, id: u64, at_us: u64) -> bool {
        let (Some(history), held) = (self.truth.histories.get(&id), &self.traces[&id]) else {
            return false;
        };
        let since = history.span(held.version..=history.true_at(at_us));
        let since_us = since.first().map_or(0, |it| it.since_us);
        let mut attempts = self.truth.attempts.get(&id).into_iter().flatten();
        since.iter().any(|it| it.state().is_none_or(|it| it.parent != held.parent))
            || attempts.any(|(parent, span)| {
                *parent != held.parent && *span.start() <= at_us && since_us <= *span.end()
            })
    }

    fn check_convergence(&self, set: &Set) {
        let Truth { world, stored, settled_us, .. } = self.truth;
        let avatar = self.transcript.log.avatar;
        let eye = stored.get(&avatar).and_then(|it| self.eye(it.version, stored));
        let mut due_ids = HashSet::default();
        for (mut id, state) in stored.iter().map(|(&id, state)| (id, state)) {
            let body = Body::of(state, *world, |id| stored.get(&id));
            if eye.zip(body).is_some_and(|(eye, body)| eye.sees(id, body)) {
                while id != 0 && due_ids.insert(id) {
                    id = stored[&id].parent;
                }
            }
        }
        for &id in due_ids.iter().chain(set.keys().filter(|id| !due_ids.contains(id))) {
            let due = due_ids.contains(&id).then(|| stored[&id].as_told_to(avatar));
            if set.get(&id).map(|it| self.dressed(id, it)) != due {
                let evidence = format!("ended with {id} as {:?}, and not {due:?}", set.get(&id));
                self.broken(Promise::Diverged, *settled_us, evidence);
            }
        }
        self.report.tally("settled sets", 1);
    }

    fn broken(&self, promise: Promise, at_us: u64, what: String) {
        let Transcript { session, log, .. } = self.transcript;
        let who = || format!("session {session} (avatar {}) on {} {what}", log.avatar, self.url);
        self.report.broken(promise, at_us, who);
    }
}
