//! One viewer and one object: when the rule makes the object visible.

use crate::{
    rule::{Rule, distance_squared},
    spans::{NEVER, Span, Time},
    truth::{Pairing, Presence, Start, State, Track, Truth},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Visible,
    Hidden,
    /// The viewer has no place, or the object's is in doubt. Nothing is owed.
    Either,
}

/// A time in which neither of the pair changes.
pub(super) struct Piece {
    pub span: Span,
    pub verdict: Verdict,
    pub distance_squared: i64,
    /// How many of the object's versions were scheduled at its start.
    pub changes: u32,
}

pub(super) struct Pair<'a> {
    /// Both are tracks in the world.
    pub viewer: &'a Track,
    pub object: &'a Track,
    /// The object's own track, whose states are its versions.
    pub versions: &'a Track,
    pub truth: &'a Truth,
    /// Whether either of the two is ever attached.
    pub is_attached: bool,
    pub rule: Rule,
    /// The 250 ms, and what this viewer gets for being far away.
    pub deadline: Time,
}

impl Pair<'_> {
    #[inline]
    pub fn verdict(&self, eye: &State, state: &State) -> Verdict {
        match state.presence {
            _ if !eye.is_present() => Verdict::Either,
            Presence::Doubtful => Verdict::Either,
            Presence::Present if self.viewer.sees(eye, (self.object.id, state), &self.rule) => {
                Verdict::Visible
            }
            Presence::Present | Presence::Absent => Verdict::Hidden,
        }
    }

    /// Walks through `span` under the literal reading, which pairs states by their scheduled times.
    #[inline]
    pub fn walk(&self, span: Span, mut visit: impl FnMut(Piece)) {
        let (mut eyes, mut states) =
            (self.viewer.during(span.clone()), self.object.during(span.clone()));
        let next = |states: &[State]| states.get(1).map_or(NEVER, |state| state.from);
        let (mut from, mut changes) = (span.start, 0);
        while from < span.end {
            let until = next(eyes).min(next(states)).min(span.end);
            let distance_squared = distance_squared(eyes[0].place, states[0].place);
            let verdict = self.verdict(&eyes[0], &states[0]);
            visit(Piece { span: from..until, verdict, distance_squared, changes });
            (from, changes) = (until, 0);
            while next(eyes) <= from {
                eyes = &eyes[1..];
            }
            while next(states) <= from {
                (states, changes) = (&states[1..], changes + u32::from(!states[1].is_carried));
            }
        }
    }

    /// `span`, cut wherever the literal verdict changes. `visit` sees every piece on the way.
    pub fn stretches(&self, span: Span, mut visit: impl FnMut(&Piece)) -> Vec<(Span, Verdict)> {
        let mut stretches: Vec<(Span, Verdict)> = Vec::new();
        self.walk(span, |piece| {
            visit(&piece);
            match stretches.last_mut() {
                Some((last, verdict)) if *verdict == piece.verdict => last.end = piece.span.end,
                _ => stretches.push((piece.span, piece.verdict)),
            }
        });
        stretches
    }

    /// When the clocks start for a verdict that the pair came to have `at`.
    pub fn start(&self, at: Time) -> Start {
        let [eye, state] = [self.viewer, self.object].map(|it| it.start(it.version_at(at)));
        Start {
            counted: at.max(eye.counted).max(state.counted),
            owed: at.max(eye.owed).max(state.owed),
        }
    }

    /// The first time in `span` at which `verdict` holds for *every* pairing of the viewer's places
    /// and the object's states whose successors are not yet overdue.
    pub fn first_beyond_doubt(&self, span: &Span, verdict: Verdict) -> Option<Time> {
        // That can start to be so only when an old state drops out of the window.
        let dropouts = [self.viewer, self.object].into_iter().flat_map(|track| {
            let [first, last] =
                [span.start, span.end - 1].map(|at| track.version_owed_at(at - self.deadline));
            (first + 1..=last)
                .map(|version| track.start(version).owed + self.deadline)
                .find(|at| self.is_beyond_doubt(*at, verdict))
        });
        self.is_beyond_doubt(span.start, verdict).then_some(span.start).or_else(|| dropouts.min())
    }

    fn is_beyond_doubt(&self, at: Time, verdict: Verdict) -> bool {
        let window = |it: &Track| it.version_owed_at(at - self.deadline)..=it.version_at(at);
        if self.is_attached {
            let agrees = |eye: &State, state: &State| self.verdict(eye, state) == verdict;
            return Pairing::all(self.truth, &window, [self.viewer.id, self.object.id], agrees);
        }
        let [eyes, states] = [self.viewer, self.object].map(|it| &it.states[window(it)]);
        // An avatar is always where its viewer is, whichever version that is.
        let is_own = self.viewer.id == self.object.id;
        eyes.iter().all(|eye| {
            let states = if is_own { std::slice::from_ref(eye) } else { states };
            states.iter().all(|state| self.verdict(eye, state) == verdict)
        })
    }

    /// The truth about both at one time, for people.
    pub fn describe(&self, at: Time) -> String {
        let [viewer, object] = [self.viewer, self.object].map(|track| {
            let version = track.version_at(at);
            format!("{} is at version {version} ({})", track.id, track.states[version])
        });
        format!("viewer {viewer}, object {object}")
    }
}
