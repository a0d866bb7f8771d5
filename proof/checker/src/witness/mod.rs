//! Holds one witness to the truth: first what is never broken, then what is owed in time.

mod crowd;
mod featured;
mod freshness;
pub(crate) mod groups;
mod hearing;
mod membership;
mod pair;
mod partings;
mod sights;
mod skew;

use std::collections::BTreeMap;

use meridian_world::ObjectId;

use self::{
    crowd::Census,
    featured::Featured,
    pair::{Pair, Verdict},
    sights::{Seen, Sights},
};
use crate::{
    HistoryError, Miss, MissedChange, Promise, Terms,
    findings::{Findings, Lags},
    history::Log,
    misses::moment,
    spans::{NEVER, SECOND, Span, Spans, Time, time},
    truth::{Bounds, End, Track, Truth},
};

/// Whether a viewer is crowded depends on no more of the past than this.
const MEMORY: Time = 10 * SECOND;

/// `bounds` has each track's id and bounds in the world, in the order of the tracks.
pub(crate) fn check(
    log: &Log,
    truth: &Truth,
    bounds: &[(ObjectId, Bounds)],
    terms: &Terms,
) -> Result<Findings, HistoryError> {
    let mut findings = Findings::default();
    findings.witnesses = 1;
    let sights = Sights::read(log, truth, terms, &mut findings)?;
    let Some(viewer) = truth.track(sights.avatar) else { return Ok(findings) };
    let end = time(terms.run.end);
    let start = sights.login_at.max(time(terms.run.timed_from) - MEMORY);
    // Once another login has its avatar, a session is no viewer. All it is owed is to be closed.
    let ends = [sights.stopped_at, viewer.takeover_of(sights.login_at)].into_iter().flatten();
    let span = start..ends.fold(end, Time::min).max(start);
    let witness = Witness { viewer, sights: &sights, span, truth, terms };
    let objects = witness.objects_concerned(bounds);
    if sights.stopped_at.is_none() {
        witness.check_convergence(&objects, &mut findings);
    }
    if !truth.is_recovered {
        witness.check_timing(&objects, &mut findings);
    }
    Ok(findings)
}

struct Witness<'a> {
    viewer: &'a Track,
    truth: &'a Truth,
    sights: &'a Sights<'a>,
    /// The time that is looked at.
    span: Span,
    terms: &'a Terms<'a>,
}

impl Witness<'_> {
    fn pair<'a>(&'a self, object: &'a Track) -> Pair<'a> {
        let deadline = self.sights.round_trip.deadline();
        let (viewer, rule) = (self.viewer.in_world(), self.terms.rule);
        let is_attached = !self.viewer.parents.is_empty() || !object.parents.is_empty();
        Pair {
            viewer,
            object: object.in_world(),
            versions: object,
            truth: self.truth,
            is_attached,
            rule,
            deadline,
        }
    }

    /// All but those that were never sent, and are surely never visible.
    fn objects_concerned(&self, bounds: &[(ObjectId, Bounds)]) -> Vec<&Track> {
        let (viewer, is_subscriber) = (self.viewer.in_world(), self.is_subscriber());
        let (whole, parts) = (viewer.bounds(), viewer.close_bounds());
        let is_concerned = |&(id, ref bounds): &(ObjectId, Bounds)| {
            let is_near = |own| bounds.may_be_seen_from(own, &self.terms.rule);
            is_subscriber
                || is_near(&whole) && parts.iter().any(is_near)
                || self.sights.of(id).is_some()
                || self.sights.groups.has_children(id)
        };
        let all = self.truth.tracks.iter().zip(bounds);
        all.filter(|(_, bounds)| is_concerned(bounds)).map(|(track, _)| track).collect()
    }

    fn check_convergence(&self, objects: &[&Track], findings: &mut Findings) {
        let eye = match self.viewer.in_world().end {
            End::Stored { state, .. } => Some(state),
            End::Absent => None,
            End::Unknown => return,
        };
        for &object in objects {
            let held = self.sights.of(object.id).and_then(Seen::held);
            let (due, may_expire) = match object.in_world().end {
                End::Stored { version, state, may_expire, may_be_released } => {
                    let version = version + u64::from(may_be_released && held == Some(version + 1));
                    let is_visible = eye.is_some_and(|eye| {
                        self.viewer.sees(&eye, (object.id, &state), &self.terms.rule)
                    });
                    // Its children are judged in their turn, and none is ever held without it.
                    let is_due = is_visible || self.sights.groups.has_children(object.id);
                    (is_due.then_some(version), may_expire)
                }
                End::Absent => (None, false),
                End::Unknown => continue,
            };
            if held != due && !(may_expire && held.is_none()) {
                let name = |version: Option<u64>| {
                    version.map_or("nothing".into(), |v| format!("version {v}"))
                };
                findings.broke(Promise::Diverged, NEVER, || {
                    let story = self.pair(object).describe(NEVER - 1);
                    format!("the set has {}, and should have {}; {story}", name(held), name(due))
                });
            }
        }
    }

    fn check_timing(&self, objects: &[&Track], findings: &mut Findings) {
        let rule = self.terms.rule;
        let pairs: Vec<Pair> = (objects.iter())
            .filter(|object| {
                object.in_world().may_be_seen_by(self.viewer.in_world(), &rule)
                    || self.sights.of(object.id).is_some()
            })
            .map(|object| self.pair(object))
            .collect();

        let mut census = Census::new(self.span.clone());
        let mut arrivals = Arrivals::new();
        let mut sight_lag = Lags::default();
        let mut certain = Vec::with_capacity(pairs.len());
        for pair in &pairs {
            let stretches = pair.stretches(self.span.clone(), census.of_one_object());
            self.check_membership(pair, &stretches, &mut arrivals, &mut sight_lag, findings);
            let known = stretches.into_iter().filter(|(_, verdict)| *verdict != Verdict::Either);
            certain.push(known.map(|(span, _)| span).collect::<Spans>());
        }
        self.record_arrivals(arrivals, findings);

        self.check_events(&pairs, findings);

        let mut crowd =
            census.finish(&pairs, self.times_of_less_detail(), !self.terms.overloads.is_empty());
        if self.is_subscriber() {
            crowd.crowded = Spans::default();
        }
        findings.crowded_witnesses += u64::from(!crowd.crowded.is_empty());
        if crowd.crowded.is_empty() {
            findings.uncrowded_sight_lag.add(sight_lag.clone());
        }
        findings.sight_lag.add(sight_lag);
        let featured = Featured::among(&pairs, &self.span);
        for (index, (pair, certain)) in pairs.iter().zip(&certain).enumerate() {
            let near = featured.added_to(crowd.near(index, pair), pair.object.id);
            self.check_freshness(pair, certain, &crowd, &near, findings);
        }
    }

    /// Such a viewer has no budget, so no crowd slows its updates or drops its events.
    fn is_subscriber(&self) -> bool {
        self.viewer.settings.areas().next().is_some()
    }

    /// Describes the miss of a deadline for `change`, which left the set wrong while `overdue`.
    fn miss(&self, promise: Promise, pair: &Pair, overdue: Span, change: MissedChange) -> Miss {
        Miss {
            promise,
            viewer: self.viewer.id,
            viewer_round_trip: self.sights.round_trip.duration(),
            object: pair.object.id,
            overdue_from: moment(overdue.start),
            until: moment(overdue.end),
            is_grazing: false,
            change,
        }
    }

    /// Whether a deadline at this time is in force.
    fn is_in_force(&self, deadline: Time, excused: &Spans) -> bool {
        deadline >= time(self.terms.run.timed_from) && !excused.touches(deadline..deadline + 1)
    }

    /// The part of `span` that follows the warm-up.
    fn timed(&self, span: &Span) -> Span {
        span.start.max(time(self.terms.run.timed_from))..span.end
    }
}

/// For the login and for each teleport, by its time: when the last of the set agreed.
type Arrivals = BTreeMap<Time, Time>;
