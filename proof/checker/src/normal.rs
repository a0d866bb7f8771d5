//! When the promises about time are in force. Only the harness's plan can say that they are not.

use std::{borrow::Cow, fmt};

use meridian_world::ObjectId;

use crate::{
    Excuse, Run, Scope, Vacancy,
    spans::{MS, SECOND, Span, Spans, Time, seconds, time},
    truth::{Track, Truth},
};

/// How long the cluster has to recover.
pub(crate) const RECOVERY: Time = 5 * SECOND;
/// A region refuses changes once it has had no majority for this long.
const STOPPED_AFTER: Time = 5 * SECOND;
/// Until then news is only late, as it is in any failover.
const NEWS_LOST_AFTER: Time = 2500 * MS;
/// A child is given up once its news has been away for so long.
const CHILD_LOST_AFTER: Time = 3 * SECOND;
/// A shorter split is over before any follower stands for election.
const SHORTEST_SPLIT: Time = 500 * MS;

/// How long after a fault a time of trouble ended, and whose it was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pause {
    pub length: Time,
    from: Time,
    until: Time,
    between: [ObjectId; 2],
}

impl Pause {
    /// A time of trouble between a viewer and an object, or for one object, whose length counts
    /// from `since`.
    pub fn new(trouble: &Span, since: Time, tracks: &[&Track]) -> Self {
        let id = |track: Option<&&Track>| track.map_or(ObjectId(0), |track| track.id);
        let between = [id(tracks.first()), id(tracks.last())];
        Self { length: trouble.end - since, from: trouble.start, until: trouble.end, between }
    }

    /// From when until when something was overdue.
    pub fn trouble(self) -> Span {
        self.from..self.until
    }

    pub fn length_ms(self) -> f64 {
        self.length as f64 / MS as f64
    }
}

impl fmt::Display for Pause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.between {
            [viewer, object] if viewer != object => {
                write!(f, "viewer {viewer} waited for {object}")?
            }
            [_, object] => write!(f, "a change to {object} waited")?,
        }
        write!(f, ", overdue from {} until {}", seconds(self.from), seconds(self.until))
    }
}

pub(crate) struct Normal<'a> {
    run: &'a Run,
    /// What is excused for everyone.
    common: Spans,
    /// For each fault in order, the time in which a pause is put down to it.
    aftermaths: Vec<Span>,
    /// When there has been some trouble for so long that a region may count as stopped.
    long_trouble: Spans,
    splits: Spans,
}

impl Excuse {
    fn span(&self) -> Span {
        time(self.from)..time(self.until) + RECOVERY
    }

    fn names(&self, id: ObjectId) -> bool {
        matches!(&self.scope, Scope::Objects(ids) if ids.contains(&id))
    }

    fn is_general(&self) -> bool {
        matches!(self.scope, Scope::Everything | Scope::Overload)
    }

    fn is_of_one_client(&self) -> bool {
        matches!(self.scope, Scope::Objects(_))
    }
}

impl<'a> Normal<'a> {
    pub fn new(run: &'a Run) -> Self {
        let recoveries =
            || run.faults.iter().map(|fault| time(fault.at)..time(fault.at) + RECOVERY);
        let general = run.excuses.iter().filter(|excuse| excuse.is_general());
        let outages = || run.excuses.iter().filter(|excuse| !excuse.is_of_one_client());
        let mut aftermaths: Vec<Span> = recoveries()
            .map(|Span { start, end }| {
                let spans = outages().map(Excuse::span);
                let concurrent = spans.filter(|outage| outage.start <= start + SECOND);
                start..concurrent.map(|outage| outage.end).fold(end, Time::max)
            })
            .collect();
        aftermaths.sort_by_key(|aftermath| aftermath.start);
        let splits = || run.splits.iter().map(|&(from, until)| time(from)..time(until) + RECOVERY);
        let trouble: Spans =
            recoveries().chain(run.excuses.iter().map(Excuse::span)).chain(splits()).collect();
        Self {
            run,
            common: recoveries().chain(general.map(Excuse::span)).collect(),
            aftermaths,
            long_trouble: trouble.iter().map(|it| it.start + STOPPED_AFTER..it.end).collect(),
            splits: splits().collect(),
        }
    }

    /// Whether a request that was `under_way` may have met a region that had had no majority for 5 s.
    /// The failure of one machine is over by then, unless it is a split.
    pub fn may_meet_a_stop(&self, under_way: Span, excused: &Spans) -> bool {
        let mut late_enough = self.long_trouble.inside(under_way);
        late_enough.any(|it| excused.touches(it.clone()) || self.splits.touches(it))
    }

    /// Whether a stopped region or a failed server may have kept a `child`'s own news away for all of the last 3 s of its `wait`.
    pub fn may_have_lost(&self, child: &Track, wait: Span, truth: &Truth) -> bool {
        let (at, run) = (wait.end, self.run);
        let last = at - CHILD_LOST_AFTER..at;
        let concerns_it =
            |all: &Option<_>, since| self.may_need_one_of(all.as_deref(), child, since..at, truth);
        // To a server on the other side of a split, a region that runs is as good as stopped.
        wait.start <= last.start
            && (self.is_a_stop_planned(child, at) && concerns_it(&run.vacancies, at)
                || self.has_failures_throughout(last.clone())
                    && concerns_it(&run.failed_owners, last.start))
    }

    fn has_failures_throughout(&self, span: Span) -> bool {
        let is_overload =
            |at| self.run.excuses.iter().any(|it| it.from == at && it.scope == Scope::Overload);
        let faults =
            self.run.faults.iter().filter(|it| !is_overload(it.at)).map(|it| (it.at, it.at));
        let lasting = self.run.splits.iter().chain(&self.run.stops).copied();
        let failures: Spans =
            faults.chain(lasting).map(|(from, until)| time(from)..time(until) + RECOVERY).collect();
        failures.outside(span).next().is_none()
    }

    /// Whether an object's news may be in a region that was among the `vacancies`, or recovering, for all of a `span`.
    ///
    /// An object's news is in its own region, or in that of whatever it hangs from or has set out for. Their homes
    /// say where those are.
    fn may_need_one_of(
        &self,
        vacancies: Option<&[Vacancy]>,
        track: &Track,
        span: Span,
        truth: &Truth,
    ) -> bool {
        let (Some(vacancies), at) = (vacancies, span.end) else { return true };
        let land = &self.run.world.land;
        let mut lineage = vec![track];
        for next in 0.. {
            let Some(&child) = lineage.get(next) else { break };
            for &(parent, _) in child.parents.iter().filter(|(_, named)| named.start <= at) {
                if lineage.iter().all(|it| it.id != parent) {
                    lineage.extend(truth.track(parent));
                }
            }
        }
        let is_current =
            |it: &&Vacancy| time(it.from) <= span.start && at < time(it.until) + RECOVERY;
        vacancies.iter().filter(is_current).any(|&Vacancy { region, from, .. }| {
            lineage.iter().any(|it| {
                land.home_of(it.id) == region
                    || it.depends_since(&[region], time(from) - RECOVERY..at, land).is_some()
            })
        })
    }

    fn is_a_stop_planned(&self, track: &Track, at: Time) -> bool {
        let has_lasted = |from, until| {
            let from = time(from) + NEWS_LOST_AFTER;
            (from..time(until) + RECOVERY).contains(&at)
        };
        let is_its_own = || {
            let outages = self.run.excuses.iter().filter(|it| !it.is_of_one_client());
            let own = outages.filter_map(|it| self.span_for(it, track));
            own.chain(track.inherited_excuses.iter()).any(|it| it.contains(&at))
        };
        let stops_it = |excuse: &Excuse| match excuse.scope {
            Scope::Everything => true,
            Scope::Regions(_) => is_its_own(),
            Scope::Overload | Scope::Objects(_) => false,
        };
        let splits = self.run.splits.iter().filter(|it| time(it.1) - time(it.0) >= SHORTEST_SPLIT);
        self.run.excuses.iter().any(|it| has_lasted(it.from, it.until) && stops_it(it))
            || splits.chain(&self.run.stops).any(|&(from, until)| has_lasted(from, until))
    }

    /// When whatever involves these objects is excused.
    pub fn excused(&self, tracks: &[&Track]) -> Cow<'_, Spans> {
        let of_each =
            tracks.iter().map(|it| self.own_excuses(it).chain(it.inherited_excuses.iter()));
        let mut own = of_each.flatten().peekable();
        match own.peek() {
            None => Cow::Borrowed(&self.common),
            Some(_) => Cow::Owned(own.chain(self.common.iter()).collect()),
        }
    }

    /// Whether any excuse is for only some objects.
    pub fn has_own_excuses(&self) -> bool {
        !self.run.excuses.iter().all(Excuse::is_general)
    }

    /// The excuses that cover this object and not all others, whatever it hangs from.
    pub fn own_excuses(&self, track: &Track) -> impl Iterator<Item = Span> {
        self.run.excuses.iter().filter_map(move |excuse| self.span_for(excuse, track))
    }

    /// The excuses of an id's home, which may be asked where a parent is.
    pub fn of_home(&self, id: ObjectId) -> impl Iterator<Item = Span> {
        let home = self.run.world.land.home_of(id);
        let is_stopped =
            move |it: &&Excuse| matches!(&it.scope, Scope::Regions(all) if all.contains(&home));
        self.run.excuses.iter().filter(is_stopped).map(Excuse::span)
    }

    fn span_for(&self, excuse: &Excuse, track: &Track) -> Option<Span> {
        let span = excuse.span();
        match &excuse.scope {
            Scope::Everything | Scope::Overload => None,
            Scope::Objects(_) => excuse.names(track.id).then_some(span),
            Scope::Regions(regions) => {
                // A change from just before may still have been on its way through the region.
                let recent = span.start - SECOND..span.end;
                let since = track.depends_since(regions, recent, &self.run.world.land)?;
                Some(since.max(span.start)..span.end)
            }
        }
    }

    /// When the plan made the client of `avatar` slow, or kept it from the cluster.
    pub fn isolations(&self, avatar: ObjectId) -> impl Iterator<Item = Span> {
        self.run.excuses.iter().filter(move |it| it.names(avatar)).map(Excuse::span)
    }

    /// Whether a time of trouble for these objects began while their own client was to blame.
    pub fn is_own_doing(&self, trouble: &Span, tracks: &[&Track]) -> bool {
        self.run.excuses.iter().any(|excuse| {
            excuse.span().contains(&trouble.start) && tracks.iter().any(|t| excuse.names(t.id))
        })
    }

    /// How long after the fault that caused it a time of trouble for these objects ended.
    pub fn pause(&self, trouble: &Span, tracks: &[&Track]) -> Option<Pause> {
        let aftermath = self.aftermaths.iter().rfind(|span| span.contains(&trouble.start))?;
        (!self.is_own_doing(trouble, tracks)).then_some(Pause::new(
            trouble,
            aftermath.start,
            tracks,
        ))
    }
}
