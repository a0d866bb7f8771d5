//! Is each object in the set at a version that is new enough?

use super::{Witness, crowd::Crowd, pair::Pair};
use crate::{
    MissedChange, Promise,
    findings::Findings,
    normal::Pause,
    overload::Worst,
    spans::{DEADLINE, MS, NEVER, Span, Spans, Time, overlap, seconds, time},
};

impl Witness<'_> {
    /// `certain` is when the pair has a verdict, and `near` when the object is among the nearest.
    pub(super) fn check_freshness(
        &self,
        pair: &Pair,
        certain: &Spans,
        crowd: &Crowd,
        near: &Spans,
        findings: &mut Findings,
    ) {
        let Some(seen) = self.sights.of(pair.object.id) else { return };
        let excused = self.terms.normal.excused(&[pair.viewer, pair.object]);
        let mut entered = NEVER;
        for (index, &(from, held)) in seen.events.iter().enumerate() {
            let Some(held) = held else {
                entered = NEVER;
                continue;
            };
            entered = entered.min(from.max(time(self.terms.run.timed_from)));
            let (until, next) =
                seen.events.get(index + 1).copied().unwrap_or((self.span.end, None));
            let states = &pair.versions.states;
            let mut newer = (held as usize + 1..states.len()).filter(|&it| states[it].is_present());

            let delivered = newer.clone().take_while(|&it| it <= next.unwrap_or(0) as usize);
            for version in delivered.filter(|&version| states[version].from >= entered) {
                let counted = pair.versions.start(version).counted;
                findings.timelines.state_age.record(counted..until);
                if !excused.touches(states[version].from..until) {
                    findings.state_age.record(until - counted);
                }
            }

            // Holding on to a deleted object is a leak, and is counted as that.
            let Some(version) = newer.next() else { continue };
            let start = pair.versions.start(version);
            let due = start.owed + self.sights.round_trip.excess() / 2;
            let is_checked = next.is_some() && self.is_in_force(due + DEADLINE, &excused);
            findings.state_deadlines += u64::from(is_checked);
            if until <= due + DEADLINE {
                continue;
            }
            let stretch = self.stretch(start.counted..until);
            let overdue = |span: Span| {
                let mut parts = certain.inside(span);
                parts.find_map(|part| first_overdue(due, part, stretch, crowd, near))
            };
            let Some(first) = overdue(from..until) else { continue };
            findings.paused(self.terms.normal.pause(&(first..until), &[pair.viewer, pair.object]));
            self.terms.note_miss(first..until, &[pair.viewer, pair.object], findings);
            for wait in near.inside(from.max(due)..until) {
                self.measure_near_wait(pair, due, wait, findings);
            }
            if let Some(at) = excused.outside(self.timed(&(first..until))).find_map(overdue) {
                findings.broke(Promise::Stale, at, || {
                    let (age_ms, until) = ((until - start.counted) / MS, seconds(until));
                    let crowded = if crowd.crowded.touches(at..at + 1) { "crowded " } else { "" };
                    let story = pair.describe(at);
                    format!("version {held} was kept {age_ms} ms past its time, until {until}; {crowded}{story}")
                });
                findings.state_deadlines += u64::from(!is_checked);
                let change = MissedChange::of(pair.versions, version, &self.terms.run.world.land);
                findings.missed(self.miss(Promise::Stale, pair, at..until, change));
            }
        }
    }

    /// `wait` is a time in which one of the nearest objects got no update, though one was `due`.
    fn measure_near_wait(&self, pair: &Pair, due: Time, wait: Span, findings: &mut Findings) {
        let tracks = [pair.viewer, pair.object];
        for part in self.terms.overloads.inside(wait) {
            if !self.terms.normal.is_own_doing(&part, &tracks) {
                let nearest_pause = Some(Pause::new(&part, part.start, &tracks));
                findings.overload.add(Worst {
                    recovery: None,
                    nearest_pause,
                    nearest_age: part.end - due,
                });
            }
        }
    }

    /// When the witness has less detail. What has changed before it asks for more again may still wait.
    pub(super) fn times_of_less_detail(&self) -> Spans {
        let wishes = &self.sights.less_detail;
        let ends = wishes.iter().skip(1).map(|(at, _)| at + Crowd::WITH_LESS_DETAIL).chain([NEVER]);
        let lasting =
            wishes.iter().zip(ends).filter(|((_, is_on), _)| *is_on && !self.is_subscriber());
        lasting.map(|(&(from, _), until)| from..until).collect()
    }

    /// By how much the lowest budget in force during `span` stretches the deadlines.
    fn stretch(&self, span: Span) -> f64 {
        let default = self.terms.run.default_budget_bytes_per_s;
        let budgets = &self.sights.budgets;
        let first = budgets.partition_point(|(at, _)| *at <= span.start).saturating_sub(1);
        let in_force = budgets[first..].iter().take_while(|(at, _)| *at < span.end);
        let lowest = in_force
            .map(|(_, budget)| *budget)
            .filter(|budget| *budget > 0)
            .fold(default, u32::min);
        f64::from(default) / f64::from(lowest.max(1))
    }
}

/// The first time in `span` by which a change scheduled for `due` should have been delivered.
fn first_overdue(due: Time, span: Span, stretch: f64, crowd: &Crowd, near: &Spans) -> Option<Time> {
    let stretched = |allowance: Time| due + (allowance as f64 * stretch) as Time;
    let span = overlap(&span, &(stretched(DEADLINE)..NEVER));
    let uncrowded = crowd.crowded.outside(span.clone()).find_map(|part| {
        let late = overlap(&part, &(stretched(Crowd::WITH_LESS_DETAIL)..NEVER));
        let parts = crowd.less_detail.outside(part).chain([late]);
        parts.filter(|part| !part.is_empty()).min_by_key(|part| part.start)
    });
    let prompt =
        uncrowded.into_iter().chain(near.inside(span.clone()).next()).map(|part| part.start);
    let rationed = crowd
        .allowances(overlap(&span, &(stretched(Crowd::LEAST_ALLOWANCE)..NEVER)))
        .map(|(part, allowance)| overlap(&part, &(stretched(allowance)..NEVER)))
        .find(|part| !part.is_empty());
    prompt.chain(rationed.map(|part| part.start)).min()
}
