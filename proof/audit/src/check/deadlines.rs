//! `late`, `leaked` and `stale`, by holding a witness's set against every object that it might see.

use std::cell::OnceCell;
use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::history::{Content, History};
use super::report::{Promise, Report};
use super::scene::{Look, Scene};
use super::transcript::Transcript;
use super::truth::Truth;
use super::viewing::Trace;
use crate::eye::Eye;
use crate::pose::MAX_ANCESTORS;
use crate::record::{MS, SECOND};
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
        let Some(eyes) = self.window(at_us).eyes(self.avatar, self.session) else { return };
        let then = self.truth.scene(|it: &History| self.due(it, at_us)..=self.due(it, at_us));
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
            let radius = || *inner_circle.get_or_init(|| self.inner_circle(&eyes, at_us));
            if then.looks_of(oldest).any(|it| it.is_seen(id, &eyes[0]) == Some(held.is_none())) {
                let trace = traces.get(&id);
                let crossed_us = trace.map_or(0, |it| it.crossed_us);
                let is_filling = held.is_none()
                    && at_us < self.filled_us
                    && !self.is_passed_over(history, set, &eyes, radius(), at_us);
                // No child keeps a parent that is deleted or on a hidden layer.
                let is_open = |look: Look| match look.body() {
                    Some(body) => eyes.iter().any(|eye| eye.settings.allows(body.layer)),
                    None => !matches!(look, Look::Absent),
                };
                let is_ancestor = held.is_some()
                    && self.window(at_us).looks(history).any(is_open)
                    && self.is_needed(id, traces, &eyes, at_us, MAX_ANCESTORS);
                if !is_filling
                    && !is_ancestor
                    && self.has_been(held.is_none(), history, &eyes, crossed_us, at_us)
                {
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
                at_us <= next.owed_us + self.extra_us + allowed_us
                    && self.distances(history, &eyes, at_us).1 >= radius()
            });
            if !is_allowed && oldest.content != Content::Unknown {
                broken(Promise::Stale, &|| {
                    format!("is held at {}, outdated for {} ms", held.version, age_us / MS)
                });
            }
        }
    }

    /// Whether the set has a child of `id`, or had one that may have been visible under it within the
    /// deadline. So a parent's 250 ms run from when its last child went out of sight, not from its leave.
    fn is_needed(
        &self,
        id: u64,
        traces: &HashMap<u64, Trace>,
        eyes: &[Eye],
        at_us: u64,
        levels: usize,
    ) -> bool {
        let Some(trace) = traces.get(&id).filter(|_| levels > 0) else { return false };
        let window = self.window(at_us);
        let was_needed_by = |child: &History| {
            let under = window.versions(child).iter();
            under
                .filter(|it| {
                    it.content == Content::Unknown || it.state().is_some_and(|it| it.parent == id)
                })
                .any(|version| {
                    window.looks_of(version).any(|look| {
                        eyes.iter().any(|eye| look.is_seen(child.id, eye) != Some(false))
                    }) || self.is_needed(child.id, traces, eyes, at_us, levels - 1)
                })
        };
        trace.children > 0
            || trace
                .former_children
                .iter()
                .filter_map(|it| self.truth.histories.get(it))
                .any(was_needed_by)
    }

    /// Whether a set that is being filled lacks one of the nearest, but has a farther object.
    fn is_passed_over(
        &self,
        object: &History,
        set: &Set,
        eyes: &[Eye],
        radius: u128,
        at_us: u64,
    ) -> bool {
        let distance = self.distances(object, eyes, at_us).1;
        let is_farther = |id: &u64| {
            let other = self.truth.histories.get(id).filter(|_| !self.truth.parents.contains(id));
            other.is_some_and(|it| self.distances(it, eyes, at_us).0 > distance)
        };
        let is_loose = |history| {
            self.window(at_us)
                .versions(history)
                .iter()
                .all(|it| it.state().is_some_and(|it| it.parent == 0))
        };
        distance < radius
            && is_loose(object)
            && set.iter().any(|it| it.1.parent == 0 && is_farther(it.0))
    }

    /// The oldest version that this viewer may still be going by.
    fn due(&self, history: &History, at_us: u64) -> u64 {
        history.owed_at(at_us.saturating_sub(DEADLINE_US + self.extra_us))
    }

    /// The versions that were true at some time in the last 250 ms, or longer if they came from
    /// far away or have far to go.
    fn window(&self, at_us: u64) -> Scene<'a, impl Fn(&History) -> RangeInclusive<u64>> {
        self.truth.scene(move |it: &History| self.due(it, at_us)..=it.true_at(at_us))
    }

    /// The truth at one moment.
    fn moment(&self, at_us: u64) -> Scene<'a, impl Fn(&History) -> RangeInclusive<u64>> {
        self.truth.scene(move |it: &History| it.true_at(at_us)..=it.true_at(at_us))
    }

    /// The least and the greatest squared distance of any pairing in that window.
    fn distances(&self, object: &History, eyes: &[Eye], at_us: u64) -> (u128, u128) {
        let (mut least, mut most) = (u128::MAX, 0);
        self.window(at_us).looks(object).for_each(|look| {
            for eye in eyes {
                let distance =
                    look.body().map_or(u128::MAX, |it| distance_squared(it.place, eye.place));
                (least, most) = (least.min(distance), most.max(distance));
            }
        });
        (least, most)
    }

    fn near(&self, eyes: &[Eye], at_us: u64) -> impl Iterator<Item = &History> {
        self.truth.sieve.near(eyes, at_us).map(|id| &self.truth.histories[&id])
    }

    /// Whether the object has been visible, or invisible, for so long that the set must agree.
    fn has_been(
        &self,
        visible: bool,
        object: &History,
        eyes: &[Eye],
        crossed_us: u64,
        at_us: u64,
    ) -> bool {
        let from_all = |look: Look, eyes: &[Eye]| {
            eyes.iter().all(|eye| look.is_seen(object.id, eye) == Some(visible))
        };
        if self.window(at_us).looks(object).all(|look| from_all(look, eyes)) {
            return true;
        }
        // The 500 ms run from the deadline, which is later for changes that came from far away.
        let owed_us = at_us.saturating_sub(DEADLINE_US + self.extra_us + GRAZE_US);
        let movers = self.with_ancestors(vec![object, self.avatar], owed_us - SECOND, at_us);
        let pending = movers.iter().filter_map(|it| it.get(it.owed_at(owed_us) + 1));
        let start_us = pending.map(|it| it.since_us - 1).fold(owed_us, u64::min);
        let changes =
            movers.iter().flat_map(|it| it.span(it.true_at(start_us)..=it.true_at(at_us)));
        at_us > crossed_us.max(self.filled_us) + GRAZE_US
            && changes.map(|it| self.moment(it.since_us.max(start_us))).all(|scene| {
                let eyes = scene.eyes(self.avatar, self.session);
                eyes.is_some_and(|eyes| scene.looks(object).all(|look| from_all(look, &eyes)))
            })
    }

    /// Adds all that some objects have hung from in a period.
    fn with_ancestors<'h>(
        &'h self,
        mut all: Vec<&'h History>,
        from_us: u64,
        until_us: u64,
    ) -> Vec<&'h History> {
        let mut done = 0;
        while let Some(&history) = all.get(done) {
            let versions = history.span(history.true_at(from_us)..=history.true_at(until_us));
            for state in versions.iter().filter_map(|it| it.state()) {
                if state.parent != 0 && all.iter().all(|it| it.id != state.parent) {
                    all.extend(self.truth.histories.get(&state.parent));
                }
            }
            done += 1;
        }
        all
    }

    /// How many objects in view changed in the second around `at_us`, if they made a crowd.
    fn crowd_at(&self, at_us: u64) -> Option<u64> {
        let scene = self.moment(at_us);
        // A subscriber has no budget, so no crowd excuses anything.
        let eyes =
            scene.eyes(self.avatar, self.session).filter(|it| it[0].settings.area.is_none())?;
        let in_view = self
            .near(&eyes, at_us)
            .filter(|it| scene.looks(it).any(|look| look.is_seen(it.id, &eyes[0]) == Some(true)));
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
    fn inner_circle(&self, eyes: &[Eye], at_us: u64) -> u128 {
        let window = self.window(at_us);
        let in_view = self.near(eyes, at_us).filter(|it| {
            window
                .looks(it)
                .any(|look| eyes.iter().any(|eye| look.is_seen(it.id, eye) == Some(true)))
        });
        let mut nearest: Vec<_> = in_view.map(|it| self.distances(it, eyes, at_us).0).collect();
        nearest.sort_unstable();
        nearest.get(NEAREST).copied().unwrap_or(u128::MAX)
    }
}
