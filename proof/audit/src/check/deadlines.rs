//! `late`, `leaked` and `stale`, by holding a witness's set against every object that it might see.

use std::cell::OnceCell;

use foldhash::HashMap;

use super::history::{Content, History, Version};
use super::report::{Promise, Report};
use super::transcript::Transcript;
use super::truth::Truth;
use super::viewing::Trace;
use crate::record::{MS, SECOND};
use crate::wire::Place;
use crate::world::{State, distance_squared};

pub(super) const DEADLINE_US: u64 = 250 * MS;
/// How long a miss may last that only the literal pairing of places shows.
const GRAZE_US: u64 = 500 * MS;
const STRIDE_US: u64 = 125 * MS;
const CROWDED_CHANGES_PER_S: u64 = 15_000;
const NEAREST: usize = 200;

type Set = HashMap<u64, State>;

pub(super) struct Deadlines<'a> {
    session: usize,
    truth: &'a Truth,
    report: &'a Report,
    avatar: &'a History,
    login_us: u64,
    /// When its set must have been filled.
    filled_us: u64,
    /// What it gets beyond the 250 ms for being far away.
    extra_us: u64,
    checked_us: u64,
    /// For each half second since the login, how many objects in view changed, if it was crowded.
    crowds: Vec<Option<u64>>,
}

impl<'a> Deadlines<'a> {
    pub fn new(transcript: &Transcript, truth: &'a Truth, report: &'a Report) -> Option<Self> {
        let login_us = transcript.login()?.scheduled_us;
        let (session, avatar) = (transcript.session, truth.histories.get(&transcript.log.avatar)?);
        let excess_us = transcript.log.excess_us();
        let (filled_us, extra_us) = (login_us + SECOND + 5 * excess_us, excess_us / 2);
        let mut it = Self {
            session,
            truth,
            report,
            avatar,
            login_us,
            filled_us,
            extra_us,
            checked_us: login_us,
            crowds: vec![],
        };
        let moments = (login_us..transcript.log.ended_us + SECOND).step_by(SECOND as usize / 2);
        it.crowds = moments.map(|at_us| it.crowd_at(at_us)).collect();
        report.tally("witnesses", 1);
        report.tally("crowded witnesses", it.crowds.iter().any(Option::is_some).into());
        Some(it)
    }

    /// Checks a set that has stood since the last call. It is at its worst just before it changes.
    pub fn check_until(
        &mut self,
        until_us: u64,
        set: &Set,
        traces: &HashMap<u64, Trace>,
        url: &str,
    ) {
        while self.checked_us < until_us {
            self.checked_us = until_us.min(self.checked_us + STRIDE_US);
            self.check_at(self.checked_us, set, traces, url);
        }
    }

    fn check_at(&self, at_us: u64, set: &Set, traces: &HashMap<u64, Trace>, url: &str) {
        let own_place =
            |it: &Version| Some(it.state().filter(|_| it.author == Some(self.session))?.place);
        let eyes: Option<Vec<_>> = self.window(self.avatar, at_us).iter().map(own_place).collect();
        let Some(eyes) = eyes else { return };
        let inner_circle = OnceCell::new();
        let missing = self.truth.sieve.near(&eyes, at_us).filter(|id| !set.contains_key(id));
        for id in missing.chain(set.keys().copied()) {
            let Some(history) = self.truth.histories.get(&id) else { continue };
            let held = set.get(&id);
            let broken = |promise, what: &dyn Fn() -> String| {
                let who =
                    || format!("session {} (avatar {}) on {url}", self.session, self.avatar.id);
                self.report.broken(promise, at_us, || format!("{}: {id} {}", who(), what()));
            };
            let due = self.due(history, at_us);
            let oldest = &history.versions[due as usize];
            if self.sees(oldest, eyes[0]) == Some(held.is_none()) {
                let crossed_us = traces.get(&id).map_or(0, |it| it.crossed_us);
                let is_filling = held.is_none() && at_us < self.filled_us;
                if !is_filling && self.has_been(held.is_none(), history, &eyes, crossed_us, at_us) {
                    let promise = if held.is_none() { Promise::Late } else { Promise::Leaked };
                    let ago_ms = at_us.saturating_sub(crossed_us.max(self.login_us)) / MS;
                    broken(promise, &|| {
                        format!("is at version {due}; the set has been so for {ago_ms} ms")
                    });
                }
            }
            let Some(held) = held.filter(|it| it.version < due) else { continue };
            let next = &history.versions[held.version as usize + 1];
            let age_us = at_us - next.since_us;
            let is_allowed = self.crowd_allowance_us(at_us).is_some_and(|allowed_us| {
                let radius = *inner_circle.get_or_init(|| self.inner_circle(&eyes, at_us));
                at_us <= next.owed_us + self.extra_us + allowed_us
                    && self.distances(history, &eyes, at_us).any(|it| it >= radius)
            });
            if !is_allowed && oldest.content != Content::Unknown {
                broken(Promise::Stale, &|| {
                    format!("is held at {}, outdated for {} ms", held.version, age_us / MS)
                });
            }
        }
    }

    /// The oldest version that this viewer may still be going by.
    fn due(&self, history: &History, at_us: u64) -> u64 {
        history.owed_at(at_us.saturating_sub(DEADLINE_US + self.extra_us))
    }

    /// The versions that were true at some time in the last 250 ms, or longer if they came from
    /// far away or have far to go.
    fn window<'h>(&self, history: &'h History, at_us: u64) -> &'h [Version] {
        history.span(self.due(history, at_us)..=history.true_at(at_us))
    }

    /// The squared distance for every pairing in that window.
    fn distances(
        &self,
        object: &History,
        eyes: &[Place],
        at_us: u64,
    ) -> impl Iterator<Item = u128> {
        self.window(object, at_us).iter().flat_map(|version| {
            eyes.iter()
                .map(|&eye| version.state().map_or(u128::MAX, |it| distance_squared(it.place, eye)))
        })
    }

    fn near(&self, eyes: &[Place], at_us: u64) -> impl Iterator<Item = &History> {
        self.truth.sieve.near(eyes, at_us).map(|id| &self.truth.histories[&id])
    }

    fn sees(&self, version: &Version, eye: Place) -> Option<bool> {
        match &version.content {
            Content::Absent => Some(false),
            Content::Live(state) => Some(self.truth.world.is_visible(state, eye)),
            Content::Unknown => None,
        }
    }

    /// Whether the object has been visible, or invisible, for so long that the set must agree.
    fn has_been(
        &self,
        visible: bool,
        object: &History,
        eyes: &[Place],
        crossed_us: u64,
        at_us: u64,
    ) -> bool {
        let from_all = |it: &Version| eyes.iter().all(|&eye| self.sees(it, eye) == Some(visible));
        if self.window(object, at_us).iter().all(from_all) {
            return true;
        }
        // The 500 ms run from the deadline, which is later for changes that came from far away.
        let owed_us = at_us.saturating_sub(DEADLINE_US + self.extra_us + GRAZE_US);
        let pending = [object, self.avatar].map(|it| it.get(it.owed_at(owed_us) + 1));
        let start_us =
            pending.into_iter().flatten().map(|it| it.since_us - 1).fold(owed_us, u64::min);
        let changes =
            [object, self.avatar].map(|it| it.span(it.true_at(start_us)..=it.true_at(at_us)));
        let mut moments = changes.into_iter().flatten().map(|it| it.since_us.max(start_us));
        at_us > crossed_us.max(self.filled_us) + GRAZE_US
            && moments.all(|moment_us| {
                let eye = version_at(self.avatar, moment_us).state();
                eye.and_then(|it| self.sees(version_at(object, moment_us), it.place))
                    == Some(visible)
            })
    }

    /// How many objects in view changed in the second around `at_us`, if they made a crowd.
    fn crowd_at(&self, at_us: u64) -> Option<u64> {
        let eyes = [version_at(self.avatar, at_us).state()?.place];
        let near = self.near(&eyes, at_us);
        let in_view = near.filter(|it| self.sees(version_at(it, at_us), eyes[0]) == Some(true));
        let changes =
            in_view.map(|it| it.true_at(at_us + SECOND / 2) - it.true_at(at_us - SECOND / 2));
        let (changes, objects) = changes.fold((0, 0), |sum, n| (sum.0 + n, sum.1 + n.min(1)));
        (changes > CROWDED_CHANGES_PER_S).then_some(objects)
    }

    /// How old distant objects may be, from 1 s before a crowd until 5 s after.
    fn crowd_allowance_us(&self, at_us: u64) -> Option<u64> {
        let half_second = ((at_us - self.login_us) * 2 / SECOND) as usize;
        let around = self.crowds.iter().take(half_second + 4).skip(half_second.saturating_sub(10));
        Some((around.flatten().max()? * SECOND / 7500).max(2 * SECOND))
    }

    /// The least that the squared distance to the 201st nearest can have been of late.
    fn inner_circle(&self, eyes: &[Place], at_us: u64) -> u128 {
        let was_seen = |it: &Version| eyes.iter().any(|&eye| self.sees(it, eye) == Some(true));
        let in_view =
            self.near(eyes, at_us).filter(|it| self.window(it, at_us).iter().any(was_seen));
        let mut nearest: Vec<_> =
            in_view.filter_map(|it| self.distances(it, eyes, at_us).min()).collect();
        nearest.sort_unstable();
        nearest.get(NEAREST).copied().unwrap_or(u128::MAX)
    }
}

fn version_at(history: &History, at_us: u64) -> &Version {
    &history.versions[history.true_at(at_us) as usize]
}
