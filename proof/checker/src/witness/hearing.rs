//! Was each event sent at most once, in order, and only to those it is for? And to all of those?

use meridian_world::{HashMap, Layer, ObjectId, Place};

use super::{Witness, pair::Pair, sights::Seen};
use crate::{
    Promise,
    findings::Findings,
    rule::{Rule, distance_squared},
    spans::{MS, SECOND, Span, Time, seconds, time},
    truth::{Emitted, State, Track},
};

/// Events have a quarter of the budget, and half a second of that may be saved up.
const BUDGET_TO_BURST: u32 = 8;
/// The most that an event takes beyond its payload.
const OVERHEAD_BYTES: u32 = 10;
/// One event may overdraw what is saved up.
const OVERDRAFT_BYTES: u32 = 1024 + OVERHEAD_BYTES;

/// All the events that one witness was sent.
#[derive(Default)]
pub(super) struct Hearing<'a> {
    /// By object and payload: when it first came, and how often.
    heard: HashMap<(ObjectId, [u32; 2]), (Time, usize)>,
    last: HashMap<ObjectId, &'a Emitted>,
    /// The frames that had any.
    frames: Vec<EventFrame>,
}

/// What one frame's events came to.
#[derive(Default)]
pub(super) struct EventFrame {
    pub at: Time,
    pub dropped: u32,
    /// Where it was seen from, unless that is in doubt.
    pub from: Option<Place>,
    bytes: u32,
    /// The squared distance to the farthest event whose place is sure.
    farthest: i64,
}

impl EventFrame {
    pub fn new(at: Time, eyes: &[State], dropped: u32) -> Self {
        let from = if let [eye] = eyes { Some(eye.place) } else { None };
        Self { at, dropped, from, ..Self::default() }
    }
}

impl<'a> Hearing<'a> {
    /// Takes one event of a frame that is seen from one of `eyes`, or says what is wrong with it.
    pub fn take(
        &mut self,
        frame: &mut EventFrame,
        (viewer, eyes, rule, clock_error): (Option<&Track>, &[State], &Rule, Time),
        (object, is_parent, payload): (&'a Track, bool, [u32; 2]),
    ) -> Result<(), (Promise, &'static str)> {
        frame.bytes += payload[0] + OVERHEAD_BYTES;
        let alike = object.events.like(payload);
        let count = &mut self.heard.entry((object.id, payload)).or_insert((frame.at, 0)).1;
        *count += 1;
        if alike.iter().all(|event| event.scheduled > frame.at + clock_error) {
            return Err((Promise::WrongState, "that it had not emitted"));
        } else if *count > alike.len() {
            return Err((Promise::Order, "that had come before"));
        }
        let [event] = alike else { return Ok(()) };
        if self.last.insert(object.id, event).is_some_and(|last| event.precedes(last)) {
            return Err((Promise::Order, "after a later one"));
        }
        let states = event.states(object);
        let Some(viewer) = viewer.filter(|_| !states.is_empty() && !eyes.is_empty()) else {
            return Ok(());
        };
        let is_audible = |eye: &State, state: &State| {
            // A parent may be in the set only for what hangs from it.
            let at_hand = State { place: eye.place, ..*state };
            let is_seen = |state| viewer.sees(eye, (object.id, state), rule);
            let is_subscriber = viewer.settings.area(eye.settings).is_some();
            (is_seen(state) || is_parent && (is_subscriber || is_seen(&at_hand)))
                && carries(event, state, (viewer, eye))
        };
        // Any other event is ranked by where its object is now.
        if let ([state], [eye]) = (states, eyes)
            && object.id != viewer.id
            && is_audible(eye, state)
        {
            frame.farthest = frame.farthest.max(distance_squared(state.place, eye.place));
        }
        // The two may have travelled together since, but the event stays on the layer that it had.
        let since = object.states.get(event.version.unwrap_or(0) as usize..).unwrap_or_default();
        let is_for = |eye: &State| {
            let at_hand = |state: &State| State { place: eye.place, ..*state };
            let is_allowed =
                states.iter().any(|it| viewer.sees(eye, (object.id, &at_hand(it)), rule));
            let has_moved = viewer.states.iter().any(|it| it.is_present() && it.place != eye.place);
            let is_own = object.id == viewer.id && viewer.settings.area(eye.settings).is_none();
            let is_with_it =
                || !object.parents.is_empty() || since.iter().any(|it| is_audible(eye, it));
            is_own
                || states.iter().any(|it| is_audible(eye, it))
                || is_allowed && has_moved && is_with_it()
        };
        if !eyes.iter().any(is_for) {
            return Err((Promise::WrongState, "from out of sight, or beyond its radius"));
        }
        Ok(())
    }

    pub fn end_frame(&mut self, frame: EventFrame) {
        self.frames.push(frame);
    }

    fn frames_in(&self, span: Span) -> &[EventFrame] {
        let [first, end] =
            [span.start, span.end].map(|at| self.frames.partition_point(|frame| frame.at < at));
        &self.frames[first..end]
    }

    /// Whether a frame in `span` says that it dropped events, and had none from farther than `place`.
    fn may_have_dropped(&self, span: Span, place: Place) -> bool {
        let is_beyond = |it: &EventFrame| {
            it.from.is_none_or(|from| distance_squared(place, from) >= it.farthest)
        };
        self.frames_in(span).iter().any(|frame| frame.dropped > 0 && is_beyond(frame))
    }
}

/// No radius leaves a subscriber out, but it doesn't hear its own camera.
fn carries(event: &Emitted, emitter: &State, (viewer, eye): (&Track, &State)) -> bool {
    match viewer.settings.area(eye.settings) {
        Some(_) => emitter.layer != Layer::CAMERA.0,
        None => event.carries(distance_squared(emitter.place, eye.place)),
    }
}

impl Witness<'_> {
    pub(super) fn check_events(&self, pairs: &[Pair], findings: &mut Findings) {
        let frames = &self.sights.hearing.frames;
        let dropped: u64 = frames.iter().map(|frame| u64::from(frame.dropped)).sum();
        findings.events_dropped += dropped;
        let lacking: u64 = pairs.iter().map(|pair| self.check_events_of(pair, findings)).sum();
        if lacking > dropped {
            findings.broke(Promise::Late, self.span.end, || {
                format!(
                    "viewer {} lacks {lacking} events, but was told of {dropped}",
                    self.viewer.id
                )
            });
        }
        frames.iter().filter(|it| it.dropped > 0).for_each(|it| self.check_drop(it.at, findings));
    }

    /// Returns how many of the events that were owed have been put down to the budget.
    fn check_events_of(&self, pair: &Pair, findings: &mut Findings) -> u64 {
        let (hearing, id, mut lacking) = (&self.sights.hearing, pair.object.id, 0);
        let mut events = pair.versions.events.distinct().peekable();
        if events.peek().is_none() {
            return 0;
        }
        let excused = self.terms.normal.excused(&[pair.viewer, pair.object]);
        let presence = self.sights.of(id).map(Seen::presence).unwrap_or_default();
        for event in events.filter(|event| event.scheduled >= time(self.terms.run.timed_from)) {
            let due = event.allowance.owed_from(event.scheduled) + pair.deadline;
            let window = event.scheduled - pair.deadline..due + 1;
            let heard_at = hearing.heard.get(&(id, event.payload)).map(|&(at, _)| at);
            let broke = |findings: &mut Findings, promise, what: String| {
                let (viewer, scheduled) = (pair.viewer.id, seconds(event.scheduled));
                findings.broke(promise, due, || {
                    format!("viewer {viewer}: the event of {id} from {scheduled} {what}")
                });
            };
            // An object that has entered since the event's writer was answered is a latecomer's.
            let newcomer_at = event.answered.max(event.scheduled) + pair.deadline;
            if let Some(at) = heard_at.filter(|&at| at > newcomer_at)
                && presence.outside(newcomer_at..at).next().is_some()
                && !excused.touches(window.start..at + 1)
            {
                broke(findings, Promise::Leaked, format!("came to a latecomer at {}", seconds(at)));
            }
            let is_normal = !excused.touches(window.clone());
            let Some(states) = self.owed_as(pair, event, &window).filter(|_| is_normal) else {
                continue;
            };
            let counted = event.allowance.counted_from(event.scheduled);
            heard_at.into_iter().for_each(|at| findings.event_lag.record(at - counted));
            let may_be_dropped =
                |it: &State| hearing.may_have_dropped(event.scheduled..due + 1, it.place);
            match heard_at {
                Some(at) if at <= due => {}
                Some(at) => {
                    broke(findings, Promise::Late, format!("was {} ms late", (at - due) / MS))
                }
                None if states.iter().any(may_be_dropped) => lacking += 1,
                None => broke(findings, Promise::Late, "never came".to_owned()),
            }
        }
        lacking
    }

    /// The states in which `event` may have been emitted, if it is owed wherever the viewer was in
    /// `window`. For an object that is never attached there is one.
    fn owed_as<'a>(&self, pair: &Pair<'a>, event: &Emitted, window: &Span) -> Option<&'a [State]> {
        let filled_at = self.sights.login_at + self.sights.round_trip.login_deadline();
        let version = event.version.filter(|&version| version < pair.versions.untraced_from)?;
        // An attached object may have been anywhere that its ancestors took it meanwhile.
        let is_attached = !pair.versions.parents.is_empty();
        let version =
            if is_attached { pair.object.version_at(window.end) } else { version as usize };
        let [first_eye, first] =
            [pair.viewer, pair.object].map(|it| it.version_owed_at(window.start));
        let eyes = &pair.viewer.states[first_eye..=pair.viewer.version_at(window.end)];
        let states = pair.object.states.get(first.min(version)..=version)?;
        let emitter = if is_attached { states } else { std::slice::from_ref(states.last()?) };
        let is_owed = |eye: &State| {
            eye.is_present()
                && states.iter().all(|it| {
                    it.is_present() && pair.viewer.sees(eye, (pair.object.id, it), &pair.rule)
                })
                && emitter.iter().all(|it| carries(event, it, (pair.viewer, eye)))
        };
        let is_watching = event.scheduled >= filled_at && window.end <= self.span.end;
        (is_watching && eyes.iter().all(is_owed)).then_some(emitter)
    }

    /// Events may be dropped only from a viewer that has had its share of them.
    fn check_drop(&self, at: Time, findings: &mut Findings) {
        let default = self.terms.run.default_budget_bytes_per_s;
        let asked = self.sights.budgets.iter().filter(|&&(then, bytes)| then <= at && bytes > 0);
        let budget = asked.map(|&(_, bytes)| bytes).fold(default, u32::min);
        let second = at - SECOND..at + 1;
        let bytes: u32 =
            self.sights.hearing.frames_in(second.clone()).iter().map(|it| it.bytes).sum();
        if (self.is_subscriber() || bytes + OVERDRAFT_BYTES < budget / BUDGET_TO_BURST)
            && at >= time(self.terms.run.timed_from)
            && !self.terms.normal.excused(&[self.viewer]).touches(second)
        {
            findings.broke(Promise::Late, at, || {
                let viewer = self.viewer.id;
                format!("viewer {viewer} had events dropped after only {bytes} bytes in a second")
            });
        }
    }
}
