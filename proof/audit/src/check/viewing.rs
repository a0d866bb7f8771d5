//! Replays what one viewer was sent, and checks each state in it.

use foldhash::HashMap;

use super::deadlines::Deadlines;
use super::history::Content;
use super::report::{Promise, Report};
use super::transcript::Transcript;
use super::truth::Truth;
use crate::record::{Ending, Entry};
use crate::sight::{Event, Sight, eye_version};
use crate::wire::{self, Place};
use crate::world::State;

/// What a session has been told of one id.
#[derive(Default)]
pub(super) struct Trace {
    /// No version below this may follow.
    floor: u64,
    /// When it last entered or left.
    pub crossed_us: u64,
}

pub(super) struct Viewing<'a> {
    transcript: &'a Transcript<'a>,
    truth: &'a Truth,
    report: &'a Report,
    traces: HashMap<u64, Trace>,
    events: usize,
    url: &'a str,
}

impl<'a> Viewing<'a> {
    pub fn new(transcript: &'a Transcript<'a>, truth: &'a Truth, report: &'a Report) -> Self {
        let traces = HashMap::default();
        Self { transcript, truth, report, traces, events: 0, url: "" }
    }

    /// Only a witness has `deadlines`.
    pub fn check(mut self, mut deadlines: Option<Deadlines>) {
        let log = self.transcript.log;
        let mut sight = Sight::default();
        let mut lie = None;
        for &(at_us, ref entry) in &log.entries {
            match entry {
                Entry::Greeted { url, .. } => {
                    // Handles and positions don't outlast a Watch, as they do a transfer.
                    sight.forget_names();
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
                        deadlines.check_until(at_us, &sight.set, &self.traces, self.url);
                    }
                    if notice.renumber {
                        sight.renumber();
                    }
                    if let Err(error) = self.check_frame(&mut sight, &frame, at_us) {
                        let evidence = format!("got a bad frame: {error}");
                        return self.broken(Promise::Stream, at_us, evidence);
                    }
                }
                _ => {}
            }
        }
        if let Some(deadlines) = &mut deadlines {
            let until_us = log.lied_us().unwrap_or(log.ended_us);
            deadlines.check_until(until_us, &sight.set, &self.traces, self.url);
        }
        if log.ending == Ending::Stayed && log.avatar != 0 {
            self.check_convergence(&sight.set);
        }
        self.report.tally("enters, updates and leaves", self.events);
    }

    fn check_frame(&mut self, sight: &mut Sight, frame: &[u8], at_us: u64) -> anyhow::Result<()> {
        let (avatar, version) = (self.transcript.log.avatar, eye_version(frame)?);
        let accepted = self.truth.histories.get(&avatar).and_then(|it| it.get(version));
        let eye = accepted.and_then(|it| it.state()).map(|it| it.place);
        sight.apply(frame, |event, id, state| self.check_event(event, id, state, eye, at_us))?;
        let held = sight.set.get(&avatar).map(|it| it.version);
        if held != Some(version) {
            let evidence = format!("got a frame seen from version {version}, but holds {held:?}");
            self.broken(Promise::WrongState, at_us, evidence);
        }
        Ok(())
    }

    fn check_event(
        &mut self,
        event: Event,
        id: u64,
        state: &State,
        eye: Option<Place>,
        at_us: u64,
    ) {
        self.events += 1;
        let is_leave = matches!(event, Event::Leave | Event::Drop);
        let deletion = if is_leave { self.check_leave(event, id, state, eye, at_us) } else { None };
        let trace = self.traces.entry(id).or_default();
        let floor = trace.floor;
        trace.floor = floor.max(deletion.unwrap_or(state.version));
        if !matches!(event, Event::Update | Event::Repeat) {
            trace.crossed_us = at_us;
        }
        if is_leave {
            return;
        }
        if state.version < floor || event == Event::Update && state.version == floor {
            let evidence =
                format!("got {event:?} of {id} at version {} after {floor}", state.version);
            self.broken(Promise::Order, at_us, evidence);
        }
        self.truth.verify(id, state, at_us, self.report);
        if eye.is_some_and(|eye| !self.truth.world.is_visible(state, eye)) {
            let evidence = format!("can't see {id} from {eye:?}, but got {event:?} {state:?}");
            self.broken(Promise::WrongState, at_us, evidence);
        }
    }

    /// Checks that a leave has a cause, and returns the deletion that it shows, if any.
    ///
    /// A leave has no version. But if the object stayed visible until it was deleted, the leave
    /// tells of that deletion.
    fn check_leave(
        &self,
        event: Event,
        id: u64,
        held: &State,
        eye: Option<Place>,
        at_us: u64,
    ) -> Option<u64> {
        let (history, eye) = (self.truth.histories.get(&id)?, eye?);
        let since = history.span(held.version..=history.true_at(at_us));
        let seen = since.iter().map_while(|it| it.state());
        let seen = seen.take_while(|it| self.truth.world.is_visible(it, eye)).count();
        let Some(cause) = since.get(seen) else {
            let evidence = format!("got {event:?} of {id}, held at {}, for no cause", held.version);
            self.broken(Promise::Flicker, at_us, evidence);
            return None;
        };
        (cause.content == Content::Absent).then_some(held.version + seen as u64)
    }

    fn check_convergence(&self, set: &HashMap<u64, State>) {
        let Truth { world, stored, settled_us, .. } = self.truth;
        let eye = stored.get(&self.transcript.log.avatar).map(|it| it.place);
        for &id in stored.keys().chain(set.keys().filter(|id| !stored.contains_key(id))) {
            let due = stored.get(&id).filter(|it| eye.is_some_and(|eye| world.is_visible(it, eye)));
            if set.get(&id) != due {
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
