//! The events that were emitted, and those that one viewer was sent.

use bytes::Bytes;
use foldhash::HashMap;

use super::deadlines::DEADLINE_US;
use super::history::History;
use super::report::{Promise, Report};
use super::scene::Look;
use super::transcript::{Submission, Transcript};
use super::truth::Truth;
use super::viewing::Trace;
use crate::eye::Eye;
use crate::record::{MS, SECOND};
use crate::wire::{Place, change::Verb};
use crate::world::distance_squared;

/// What rounding can add to the distance between two objects of one group.
const ROUNDING_MM: u32 = 10;

/// Every event that was emitted, or may have been, with its session. No two have one payload.
pub(super) type Emissions = HashMap<Bytes, (usize, Submission)>;

pub(super) fn gather(transcripts: &[Transcript]) -> Emissions {
    let all =
        transcripts.iter().flat_map(|it| it.changes.iter().map(|change| (it.session, change)));
    all.filter(|(_, it)| it.question.verb() == Verb::Emit && it.refusal().is_none())
        .map(|(session, it)| (it.question.data.clone().unwrap_or_default(), (session, it.clone())))
        .collect()
}

pub(super) struct Hearing<'a> {
    transcript: &'a Transcript<'a>,
    truth: &'a Truth,
    report: &'a Report,
    heard_us: HashMap<&'a Bytes, u64>,
    /// For each id, the version, the session and the sequence number of its last event.
    last: HashMap<u64, (Option<u64>, usize, u64)>,
    /// When a frame counted events as dropped, or the client had found a server.
    gaps_us: Vec<u64>,
    /// The places that the last three frames were seen from, newest first.
    trail: Vec<Place>,
}

impl<'a> Hearing<'a> {
    pub fn new(transcript: &'a Transcript<'a>, truth: &'a Truth, report: &'a Report) -> Self {
        let (heard_us, last, gaps_us, trail) = Default::default();
        Self { transcript, truth, report, heard_us, last, gaps_us, trail }
    }

    pub fn note_eye(&mut self, eye: &Eye) {
        self.trail.insert(0, eye.place);
        self.trail.truncate(3);
    }

    pub fn note_gap(&mut self, at_us: u64) {
        self.gaps_us.push(at_us);
    }

    /// Checks an event in a frame. `trace` is its object's, if that was held before or after it.
    pub fn check(
        &mut self,
        (id, payload): &(u64, Bytes),
        trace: Option<&Trace>,
        eye: Option<&Eye>,
        at_us: u64,
    ) -> Result<(), (Promise, String)> {
        let wrong = |what: &str| Err((Promise::WrongEvent, format!("got an event of {id} {what}")));
        let found = self.truth.emissions.get_key_value(payload);
        let Some((payload, (session, emission))) =
            found.filter(|(_, (_, it))| it.question.id == *id && it.scheduled_us <= at_us)
        else {
            return wrong("that nobody had emitted, or that was refused");
        };
        let (version, sequence) = (emission.outcome(), emission.question.sequence);
        if self.heard_us.insert(payload, at_us).is_some() {
            return wrong(&format!("(#{sequence}) twice"));
        }
        if let Some(last) = self.last.insert(*id, (version, *session, sequence))
            && (version.is_some() && version < last.0 || last.1 == *session && sequence < last.2)
        {
            return wrong(&format!("(#{sequence}) after #{}", last.2));
        }
        let Some(trace) = trace else { return wrong("which is not in its set") };
        if let Some((version, eye)) = version.zip(eye) {
            if !self.is_for(eye, emission, version) && !self.is_with(eye, emission, version, at_us)
            {
                return wrong(&format!("(#{sequence}) at {version}, which is not for {eye:?}"));
            }
            if eye.settings.area.is_some() && trace.is_held && trace.version < version {
                return wrong(&format!("(#{sequence}) before its state {version}"));
            }
        }
        let after_us = trace.entered_us.saturating_sub(emission.answered_us);
        // One frame may bring a paced viewer an object's last words, its leave, and its next life.
        let is_of_earlier_life = |emitted: u64| {
            let history = &self.truth.histories[id];
            let is_gone = |version| history.get(version).is_none_or(|it| it.state().is_none());
            self.transcript.log.has_dawdled()
                && trace.entered_us == at_us
                && (emitted..trace.version).any(is_gone)
        };
        if after_us > DEADLINE_US + self.transcript.log.excess_us() / 2
            && version.is_some_and(|it| !is_of_earlier_life(it))
        {
            let what = format!("got an event of {id}, which entered {} ms after it", after_us / MS);
            return Err((Promise::Leaked, what));
        }
        Ok(())
    }

    fn is_for(&self, eye: &Eye, emission: &Submission, version: u64) -> bool {
        let Submission { question: change, scheduled_us, answered_us, .. } = emission;
        let Some(version) = self.truth.histories[&change.id].get(version) else { return false };
        let scene = self
            .truth
            .scene(|it: &History| it.acknowledged_before(*scheduled_us)..=it.true_at(*answered_us));
        let may_have_children = self.truth.parents.contains(&change.id);
        scene.looks_of(version).any(|look| match look {
            Look::At(body) => {
                (eye.sees(change.id, body) || may_have_children && eye.settings.allows(body.layer))
                    && eye.is_within(change.radius_mm, body.place)
            }
            other => matches!(other, Look::Unknown),
        })
    }

    /// Whether the emitter is the viewer's own avatar, or the viewer has come with it since the emission.
    fn is_with(&self, eye: &Eye, emission: &Submission, version: u64, at_us: u64) -> bool {
        let Submission { question: change, scheduled_us, answered_us, .. } = emission;
        let history = &self.truth.histories[&change.id];
        let scene = |until_us| {
            self.truth.scene(move |it: &History| {
                it.acknowledged_before(*scheduled_us)..=it.true_at(until_us)
            })
        };
        let Some(emitted) = history.get(version).filter(|_| eye.settings.area.is_none()) else {
            return false;
        };
        let ways = self.trail.iter().map(|&it| distance_squared(it, eye.place).isqrt() as u32);
        let travelled_mm = ways.max().unwrap_or(0);
        let is_parent = |id| self.truth.parents.contains(&id);
        let is_in_a_group = |id| is_parent(id) || self.truth.children.contains(&id);
        // Riders may be carried away and back between two frames.
        let may_have_ridden = is_in_a_group(change.id) && is_in_a_group(eye.avatar);
        let reach_mm = change.radius_mm.map(|it| it.saturating_add(travelled_mm + ROUNDING_MM));
        let is_allowed = |look: Look| {
            look.body().is_some_and(|it| {
                eye.settings.allows(it.layer)
                    && (may_have_ridden || travelled_mm > 0 && eye.is_within(reach_mm, it.place))
            })
        };
        let is_near = |look: Look| {
            look.body().is_some_and(|it| {
                (eye.sees(change.id, it) || is_parent(change.id))
                    && eye.is_within(change.radius_mm, it.place)
            })
        };
        change.id == self.transcript.log.avatar
            || scene(*answered_us).looks_of(emitted).any(is_allowed)
                && scene(at_us).looks(history).any(is_near)
    }

    /// Checks that a witness got every event that was owed to it by `until_us`, in time.
    pub fn check_missed(&self, until_us: u64) {
        let Transcript { session, log, .. } = self.transcript;
        let Some(login) = self.transcript.login() else { return };
        let (extra_us, mut owed) = (log.excess_us() / 2, 0);
        let filled_us = login.scheduled_us + SECOND + 5 * log.excess_us();
        for (payload, (_, emission)) in &self.truth.emissions {
            let Submission { question: change, scheduled_us, owed_us, .. } = emission;
            let from_us = scheduled_us - DEADLINE_US - extra_us;
            let due_us = owed_us + DEADLINE_US + extra_us;
            let gap = self.gaps_us.get(self.gaps_us.partition_point(|&it| it < from_us));
            let is_owed = emission.outcome().is_some()
                && filled_us <= *scheduled_us
                && due_us <= until_us
                && gap.is_none_or(|&it| it > due_us);
            if !is_owed {
                continue;
            }
            let recent = |it: &History| it.owed_at(from_us)..=it.true_at(due_us);
            let avatar = &self.truth.histories[&log.avatar];
            let Some(eyes) = self.truth.scene(recent).eyes(avatar, *session) else {
                continue;
            };
            let is_for = |look: Look, eye: &Eye| {
                look.body().is_some_and(|it| {
                    eye.sees(change.id, it) && eye.is_within(change.radius_mm, it.place)
                })
            };
            // Only the state that it came from counts, however briefly the object was in that.
            let scene = self.truth.scene(|it: &History| match emission.outcome() {
                Some(version) if it.id == change.id && it.id != log.avatar => version..=version,
                _ => recent(it),
            });
            let mut looks = scene.looks(&self.truth.histories[&change.id]);
            if !looks.all(|look| eyes.iter().all(|eye| is_for(look, eye))) {
                continue;
            }
            owed += 1;
            let heard_us = self.heard_us.get(payload);
            if heard_us.is_none_or(|&it| it > due_us) {
                self.report.broken(Promise::MissedEvent, due_us, || {
                    let (after_ms, id) = (heard_us.map(|it| (it - scheduled_us) / MS), change.id);
                    let who = format!("session {session} (avatar {})", log.avatar);
                    format!("{who} got event #{} of {id} after {after_ms:?} ms", change.sequence)
                });
            }
        }
        self.report.tally("events owed to witnesses", owed);
    }

    pub fn count(&self) -> usize {
        self.heard_us.len()
    }
}
