//! Where an attached object was in the world, from moment to moment and in the end.
//!
//! Its own track has offsets, by version. So it gets a second one, with a state for each change to it
//! or to an ancestor, by which the deadlines are judged as for any other object.

use meridian_world::ObjectId;
use rayon::prelude::*;

use super::{MAX_DEPTH, Memo, Stance};
use crate::{
    Promise, Terms,
    findings::Findings,
    spans::{DEADLINE, NEVER, SECOND, Span, Spans, Time, time},
    truth::{End, Presence, Start, State, Track, Truth, stored::Stored},
};

/// Changes to two objects that are scheduled within this of each other may be shown in either order.
const UNORDERED: Time = 2 * DEADLINE;
/// Where objects keep changing parents at many levels at once, the ways in which one may have stood
/// multiply. A version is in doubt if it has more than this for each second that it lasts, and two more.
const MOST_MOMENTS_A_SECOND: i64 = 5000;

/// How an object stood from some time on.
#[derive(Clone, Copy)]
struct Moment {
    state: State,
    stance: Stance,
    start: Start,
    /// It was never the truth, but it pairs changes that a server may have had in the other order.
    is_unordered: bool,
}

impl Truth {
    /// Gives each object that was ever attached its track in the world, and checks the stored groups.
    pub(in crate::truth) fn place_groups(&mut self, stored: &Stored, terms: &Terms) -> Findings {
        let mut findings = Findings::default();
        let attached = self.tracks.iter().enumerate().filter(|(_, it)| !it.parents.is_empty());
        let ends = Vec::from_iter(
            attached.map(|(at, it)| (at, self.end_of(it, stored, terms, &mut findings))),
        );
        let placed: Vec<_> = (ends.into_par_iter())
            .map(|(at, end)| {
                let track = &self.tracks[at];
                (at, self.track_in_world(track, end, terms), self.event_states(track, terms))
            })
            .collect();
        for (at, in_world, event_states) in placed {
            let track = &mut self.tracks[at];
            if let (End::Stored { version, .. }, End::Unknown) = (track.end, in_world.end) {
                // An ancestor may yet expire, and give it another version.
                track.untraced_from = track.untraced_from.min(version + 1);
            }
            track.events.place(event_states);
            track.inherited_excuses = in_world.inherited_excuses.clone();
            track.in_world = Some(in_world.into());
        }
        findings
    }

    /// For each of an object's events, all the states in the world that it may have been emitted in.
    fn event_states(&self, track: &Track, terms: &Terms) -> Vec<Vec<State>> {
        let states_of = |(version, span): (Option<u64>, Span)| {
            let own = version.map_or(&[][..], |it| track.possible(it));
            let in_world = own.iter().flat_map(|state| {
                let stances = self.stances_of([state].into_iter(), &self.widened(&span));
                stances.into_iter().map(|it| state.standing(&it, &terms.run.world.land))
            });
            in_world.collect::<Option<_>>().unwrap_or_default()
        };
        track.events.occasions().map(states_of).collect()
    }

    /// What the stored world says of an object's place in it.
    fn end_of(
        &self,
        track: &Track,
        stored: &Stored,
        terms: &Terms,
        findings: &mut Findings,
    ) -> End {
        let End::Stored { version, state, may_expire, may_be_released } = track.end else {
            return track.end;
        };
        if track.has_several_ends() {
            return End::Unknown;
        }
        let (id, mut chain) = (track.id, vec![state]);
        while let Some(parent) = chain.last().map(|it| ObjectId(it.parent)).filter(|it| it.0 != 0) {
            let owners =
                [id, parent].map(|it| stored.get(it).filter(|it| it.is_owned).map(|it| it.region));
            let (promise, what) = match self.track(parent).map_or(End::Absent, |it| it.end) {
                _ if owners[0].is_none() => return End::Unknown,
                End::Absent => (Promise::WrongState, "is not stored"),
                End::Stored { .. } if chain.len() > MAX_DEPTH => {
                    (Promise::WrongState, "is too far up")
                }
                End::Stored { .. } if owners[0] != owners[1] => {
                    (Promise::TwoOwners, "has another owner")
                }
                _ if self.track(parent).is_some_and(Track::has_several_ends) => {
                    return End::Unknown;
                }
                End::Stored { state, may_expire: false, .. } => {
                    chain.push(state);
                    continue;
                }
                End::Stored { .. } | End::Unknown => return End::Unknown,
            };
            findings
                .broke(promise, NEVER, || format!("{id} is stored under {parent}, which {what}"));
            return End::Unknown;
        }
        let stance = chain.iter().rfold(None, |above, it| Some(Stance::of(it, above.as_ref())));
        let state = stance.and_then(|it| state.standing(&it, &terms.run.world.land));
        state.map_or(End::Unknown, |state| End::Stored {
            version,
            state,
            may_expire,
            may_be_released,
        })
    }

    fn track_in_world(&self, track: &Track, end: End, terms: &Terms) -> Track {
        let mut moments = Vec::new();
        for (version, state) in track.states.iter().enumerate() {
            let until = track.states.get(version + 1).map_or(time(terms.run.end), |it| it.from);
            let seconds = 2 + if state.parent == 0 { 0 } else { (until - state.from) / SECOND };
            let mut fuel = MOST_MOMENTS_A_SECOND * seconds.max(2);
            let all = &(-NEVER..NEVER);
            self.add_moments((track, version), (all, MAX_DEPTH), &mut fuel, &mut moments);
        }
        moments.sort_by_key(|it| (it.state.from, !it.is_unordered));
        let (mut states, mut starts) = (Vec::with_capacity(moments.len()), Vec::new());
        let mut truth = State::bare(-NEVER, Presence::Absent);
        for Moment { state, stance, start, is_unordered } in moments {
            let doubt = State { presence: Presence::Doubtful, ..state };
            let standing = state.standing(&stance, &terms.run.world.land).unwrap_or(doubt);
            let state = if state.is_present() { standing } else { state };
            if is_unordered {
                // It lasts for no time, so it counts only among the pairings of a window.
                states.push(State { is_carried: true, ..state });
                truth = State { from: state.from, is_carried: true, ..truth };
            } else {
                truth = state;
            }
            states.push(truth);
            // No state is owed before all that it is made of.
            let last = starts.last().copied().unwrap_or(start);
            let start =
                Start { counted: start.counted.max(last.counted), owed: start.owed.max(last.owed) };
            starts.resize(states.len(), start);
        }
        let mut in_world = Track::in_world_of(track, states, starts);
        in_world.end = end;
        in_world.inherited_excuses = self.excuses_above(track, terms);
        in_world
    }

    /// How an object stood from the start of `span` to its end, unless that takes more than `fuel`.
    fn moments(
        &self,
        track: &Track,
        (span, levels): (&Span, usize),
        fuel: &mut i64,
    ) -> Vec<Moment> {
        let mut moments = Vec::new();
        for version in track.version_at(span.start)..=track.version_at(span.end) {
            let count = moments.len();
            self.add_moments((track, version), (span, levels), fuel, &mut moments);
            *fuel -= (moments.len() - count) as i64;
            if *fuel < 0 {
                return Vec::new();
            }
        }
        moments.sort_by_key(|it| (it.state.from, !it.is_unordered));
        moments
    }

    /// Adds how it stood at one version, with so many `levels` of ancestors at most.
    fn add_moments(
        &self,
        (track, version): (&Track, usize),
        (span, levels): (&Span, usize),
        fuel: &mut i64,
        moments: &mut Vec<Moment>,
    ) {
        let (mut state, start) = (track.states[version], track.start(version));
        let alternatives = track.possible(version as u64);
        state.vague.rotation |= alternatives.iter().any(|it| it.rotation != state.rotation);
        if !state.is_present() || state.parent == 0 {
            let stance =
                if state.is_present() { Stance::of(&state, None) } else { Stance::default() };
            return moments.push(Moment { state, stance, start, is_unordered: false });
        }
        let until = track.states.get(version + 1).map_or(NEVER, |next| next.from);
        let around = state.from.max(span.start) - UNORDERED..until.min(span.end) + UNORDERED;
        let parent = self.track(ObjectId(state.parent)).zip(levels.checked_sub(1));
        let above = parent.map_or(Vec::new(), |(it, left)| self.moments(it, (&around, left), fuel));
        let first = above.iter().rposition(|it| it.state.from <= state.from && !it.is_unordered);
        if first.is_none() {
            moments.push(Moment { state, stance: Stance::default(), start, is_unordered: false });
        }
        for (at, above) in above.iter().enumerate() {
            let (from, is_first) = (above.state.from.max(state.from), Some(at) == first);
            let is_true = is_first || Some(at) > first && from < until && !above.is_unordered;
            // An object can't have hung from a parent that didn't exist.
            if !is_true && (above.state.presence == Presence::Absent || from > around.end) {
                continue;
            }
            let start = Start {
                counted: start.counted.max(above.start.counted),
                owed: start.owed.max(above.start.owed),
            };
            let stance = Stance::of(&state, Some(&above.stance));
            let state = State { from, is_carried: !is_first, ..state };
            moments.push(Moment { state, stance, start, is_unordered: !is_true });
        }
    }

    /// What excuses an object's parent, while the object names it, excuses the object too.
    pub(in crate::truth) fn excuses_above(&self, track: &Track, terms: &Terms) -> Spans {
        let levels = if terms.normal.has_own_excuses() { MAX_DEPTH } else { 0 };
        self.excuses_within(track, terms, levels, &mut Memo::default())
    }

    fn excuses_within(
        &self,
        track: &Track,
        terms: &Terms,
        levels: usize,
        memo: &mut Memo<Spans>,
    ) -> Spans {
        let mut all = Vec::new();
        for (parent, span) in track.parents.iter().filter(|_| levels > 0) {
            let Some(parent) = self.track(*parent) else { continue };
            let excuses = memo.get((parent.id, levels), |memo| {
                let above = self.excuses_within(parent, terms, levels - 1, memo);
                let own = terms.normal.own_excuses(parent).chain(terms.normal.of_home(parent.id));
                own.chain(above.iter()).collect()
            });
            let recent =
                excuses.iter().filter(|it| it.start < span.end + SECOND && span.start < it.end);
            all.extend(recent.map(|it| it.start.max(span.start)..it.end));
        }
        all.into_iter().collect()
    }
}
