//! Is each object in the set when it should be, and only then? And how soon?

use super::{
    Arrivals, Witness,
    pair::{Pair, Verdict},
    sights::Seen,
    skew::is_skewed,
};
use crate::{
    Miss, MissedChange, Promise,
    findings::{Findings, Lags},
    rule::distance_squared,
    spans::{DEADLINE, MS, NEVER, Span, Spans, Time, seconds},
    truth::{Presence, TELEPORT_MM},
};

/// A grazing miss that lasts longer is a violation after all.
const GRAZING_LIMIT: Time = 500 * MS;

impl Witness<'_> {
    pub(super) fn check_membership(
        &self,
        pair: &Pair,
        stretches: &[(Span, Verdict)],
        arrivals: &mut Arrivals,
        sight_lag: &mut Lags,
        findings: &mut Findings,
    ) {
        let login_at = self.sights.login_at;
        let filled_at = login_at + self.sights.round_trip.login_deadline();
        let presence = self.sights.of(pair.object.id).map(Seen::presence).unwrap_or_default();
        let excused = self.terms.normal.excused(&[pair.viewer, pair.object]);
        let supported = self.supported(pair);
        let mut before = Verdict::Either;
        for (span, verdict) in stretches.iter().cloned() {
            let (misses, owed_from): (Vec<Span>, _) = match verdict {
                Verdict::Visible => (presence.outside(span.clone()).collect(), filled_at),
                Verdict::Hidden => {
                    let held = presence.inside(span.clone());
                    (held.flat_map(|it| supported.outside(it)).collect(), login_at)
                }
                Verdict::Either => (Vec::new(), login_at),
            };
            let start = pair.start(span.start);
            let owed_from = owed_from.max(start.owed + pair.deadline);
            let mut violations = 0;
            for miss in misses.iter().filter(|miss| miss.end > owed_from) {
                let miss = miss.start.max(owed_from)..miss.end;
                violations += self.judge(pair, miss, verdict, &excused, findings);
            }
            // What has been out of sight from the start never had to leave.
            let is_owed = verdict == Verdict::Visible
                || before == Verdict::Visible && verdict == Verdict::Hidden;
            let is_checked =
                is_owed && owed_from < span.end && self.is_in_force(owed_from, &excused);
            findings.visibility_deadlines += violations.max(is_checked.into());

            let is_lasting = span.end - start.counted >= DEADLINE;
            let wait = misses.first().filter(|miss| is_lasting && miss.start == span.start);
            let wait = wait.filter(|wait| self.timed(wait) == **wait);
            let is_flip = before != Verdict::Either && span.start >= filled_at;
            if let Some(wait) = wait.filter(|_| is_flip) {
                findings.timelines.sight_lag.record(start.counted..wait.end);
            }
            if let Some(wait) = wait.filter(|wait| !excused.touches((*wait).clone())) {
                if is_flip {
                    sight_lag.record(wait.end - start.counted);
                }
                if wait.start == login_at || is_flip && self.teleports_at(wait.start) {
                    let done = arrivals.entry(wait.start).or_insert(wait.end);
                    *done = wait.end.max(*done);
                }
            }
            before = verdict;
        }
    }

    /// When an object is rightly in the set because a child is. That child is judged in its turn. But a child may be
    /// excused, and keeps no parent beyond the deadline that is deleted, or on a layer that the viewer may not see.
    fn supported(&self, pair: &Pair) -> Spans {
        let supported = self.sights.groups.supported(pair.object.id);
        if supported.is_empty() {
            return supported;
        }
        let states = pair.viewer.states.iter().chain(pair.object.states.iter());
        let mut times = Vec::from_iter(states.map(|it| it.from).chain([NEVER]));
        times.sort_unstable();
        let is_gone = |at: Time| {
            let [eye, state] = [pair.viewer, pair.object].map(|it| &it.states[it.version_at(at)]);
            let is_hidden = || !pair.viewer.may_see_layer(eye, state.layer);
            state.presence == Presence::Absent
                || eye.is_present() && state.is_present() && is_hidden()
        };
        let gone: Spans = times
            .array_windows()
            .filter(|[from, until]| from < until && is_gone(*from))
            .map(|&[from, until]| from..until)
            .collect();
        // States are dated by when they were asked for, so one that was shown may seem to have lasted no time at all.
        // The deadline thus runs from when the child entered, if that is later.
        let in_time = |span: Span| {
            let due = |it: &Span| pair.start(it.start).owed.max(span.start) + pair.deadline;
            let overdue: Spans = gone.iter().map(|it| due(&it)..it.end).collect();
            Vec::from_iter(overdue.outside(span))
        };
        // A rider is always sent its vehicle.
        let ridden = self.sights.groups.ridden(pair.object.id);
        supported.iter().flat_map(in_time).chain(ridden).collect()
    }

    /// `miss` is a time in which the set disagreed with a verdict of over 250 ms' standing.
    /// Returns how many violations that makes.
    fn judge(
        &self,
        pair: &Pair,
        miss: Span,
        verdict: Verdict,
        excused: &Spans,
        findings: &mut Findings,
    ) -> u64 {
        let mut violations = 0;
        let offence = |miss: &Span| {
            // A distant login may not count as scheduled yet. Until it does, it is not the truth.
            let start = pair.start(miss.start);
            let from =
                if start.counted > miss.start { start.owed + pair.deadline } else { miss.start };
            let too_long = (miss.end - from > GRAZING_LIMIT).then_some(from + GRAZING_LIMIT);
            pair.first_beyond_doubt(miss, verdict).or(too_long)
        };
        if let Some(pause) = self.terms.normal.pause(&miss, &[pair.viewer, pair.object]) {
            findings.paused(offence(&miss).map(|_| pause));
        }
        let tracks = [pair.viewer, pair.object];
        let is_last_so_far =
            self.terms.overloads.recovery(&miss, &tracks) > findings.overload.recovery;
        if is_last_so_far && offence(&miss).is_some() {
            self.terms.note_miss(miss.clone(), &tracks, findings);
        }
        for part in excused.outside(self.timed(&miss)) {
            let Some(at) = offence(&part) else {
                findings.grazing_misses += 1;
                continue;
            };
            let (promise, what) = match verdict {
                Verdict::Visible => (Promise::Late, "missing from"),
                Verdict::Hidden | Verdict::Either => (Promise::Leaked, "wrongly in"),
            };
            findings.broke(promise, at, || {
                let (overdue_ms, until) = ((miss.end - miss.start) / MS, seconds(miss.end));
                format!("{what} the set for {overdue_ms} ms, until {until}; {}", pair.describe(at))
            });
            violations += 1;
            let is_grazing = pair.first_beyond_doubt(&part, verdict).is_none();
            findings.skewed_misses +=
                u64::from(is_grazing && is_skewed(pair, &part, verdict, self.truth));
            let (ids, land) = (tracks.map(|track| track.id), &self.terms.run.world.land);
            if let Some(change) = MissedChange::last_of(&ids, at - pair.deadline, self.truth, land)
            {
                findings.missed(Miss { is_grazing, ..self.miss(promise, pair, part, change) });
            }
        }
        violations
    }

    fn teleports_at(&self, at: Time) -> bool {
        let viewer = self.viewer.in_world();
        let [from, to] = [at - 1, at].map(|at| viewer.states[viewer.version_at(at)].place);
        distance_squared(from, to) > TELEPORT_MM.pow(2)
    }

    pub(super) fn record_arrivals(&self, arrivals: Arrivals, findings: &mut Findings) {
        let excused = self.terms.normal.excused(&[self.viewer]);
        for (at, done) in arrivals {
            if excused.touches(at..done + DEADLINE) {
                continue;
            }
            let is_login = at == self.sights.login_at;
            (if is_login { &mut findings.login } else { &mut findings.teleport_lag })
                .record(done - at);
        }
    }
}
