//! How a cluster fared during deliberate overload, and how soon afterwards it was normal again.

use serde::Serialize;

use crate::{
    Run, Scope,
    normal::{Pause, RECOVERY},
    spans::{MS, NEVER, Span, Spans, Time, overlap, time},
    truth::Track,
};

/// The overloads of one run.
pub(crate) struct Overloads {
    spans: Spans,
    /// For each, the time from its end until the next fault or overload. A miss that ends in this
    /// time is put down to it.
    aftermaths: Vec<Span>,
}

impl Overloads {
    pub fn new(run: &Run) -> Self {
        let overloads = run.excuses.iter().filter(|excuse| excuse.scope == Scope::Overload);
        let spans: Spans = overloads.map(|it| time(it.from)..time(it.until)).collect();
        let aftermath = |overload: Span| {
            let faults = run.faults.iter().map(|fault| time(fault.at));
            let starts = faults.chain(spans.iter().map(|next| next.start));
            overload.end..starts.filter(|start| *start >= overload.end).min().unwrap_or(NEVER)
        };
        Self { aftermaths: spans.iter().map(aftermath).collect(), spans }
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// How long after the end of an overload a miss ended.
    pub fn recovery(&self, miss: &Span, tracks: &[&Track]) -> Option<Pause> {
        let aftermath =
            self.aftermaths.iter().find(|it| miss.end > it.start && miss.start < it.end)?;
        let miss = miss.start..overlap(miss, aftermath).end;
        Some(Pause::new(&miss, aftermath.start, tracks))
    }

    /// The parts of `span` in which the cluster was overloaded.
    pub fn inside(&self, span: Span) -> impl Iterator<Item = Span> {
        self.spans.inside(span)
    }
}

/// The worst that has been found of the overloads so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Worst {
    pub recovery: Option<Pause>,
    pub nearest_pause: Option<Pause>,
    pub nearest_age: Time,
}

impl Worst {
    pub fn add(&mut self, other: Self) {
        self.recovery = self.recovery.max(other.recovery);
        self.nearest_pause = self.nearest_pause.max(other.nearest_pause);
        self.nearest_age = self.nearest_age.max(other.nearest_age);
    }

    pub fn into_report(self) -> OverloadReport {
        OverloadReport {
            recovery_ms: self.recovery.map_or(0.0, Pause::length_ms),
            last_miss: self.recovery.map(|miss| miss.to_string()),
            nearest_pause_ms: self.nearest_pause.map_or(0.0, Pause::length_ms),
            nearest_pause: self.nearest_pause.map(|pause| pause.to_string()),
            nearest_age_ms: self.nearest_age as f64 / MS as f64,
        }
    }
}

/// The worst of a run's overloads. All is 0 if it had none.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct OverloadReport {
    /// From the end of an overload until the end of the last miss before the next fault.
    pub recovery_ms: f64,
    /// Whose miss that was, and when.
    pub last_miss: Option<String>,
    /// The longest that one of a viewer's nearest objects was behind, and got no update at all,
    /// during an overload.
    pub nearest_pause_ms: f64,
    /// Whose pause that was, and when.
    pub nearest_pause: Option<String>,
    /// The furthest that one of those objects was behind, whether or not it kept moving.
    pub nearest_age_ms: f64,
}

impl OverloadReport {
    /// The longest pause that the promises allow, which is as long as they allow for recovery.
    pub const MAX_PAUSE_MS: f64 = (RECOVERY / MS) as f64;

    /// How the promise about pauses was broken, if it was. A slow recovery needs no such check,
    /// since its misses are violations.
    pub fn complaint(&self) -> Option<String> {
        let pause = self.nearest_pause.as_ref()?;
        (self.nearest_pause_ms > Self::MAX_PAUSE_MS).then(|| {
            let ms = self.nearest_pause_ms;
            format!("a near object paused for {ms:.0} ms during an overload ({pause})")
        })
    }
}
