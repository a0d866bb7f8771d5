//! Times on the run's clock, and sets of them.

use std::ops::Range;

use meridian_world::Moment;

/// Microseconds. Signed, since a clock's offset may be negative.
pub(crate) type Time = i64;
pub(crate) type Span = Range<Time>;

pub(crate) const MS: Time = 1000;
pub(crate) const SECOND: Time = 1000 * MS;
/// Later than any time in a history, with room left for arithmetic.
pub(crate) const NEVER: Time = 1 << 60;
/// How long the cluster has to show a change.
pub(crate) const DEADLINE: Time = 250 * MS;

pub(crate) fn time(moment: Moment) -> Time {
    moment.0.min(NEVER as u64) as Time
}

/// A time for people, in digits that can be searched for in the logs.
pub(crate) fn seconds(time: Time) -> String {
    format!("{:.6} s", time as f64 / SECOND as f64)
}

pub(crate) fn overlap(a: &Span, b: &Span) -> Span {
    a.start.max(b.start)..a.end.min(b.end)
}

/// Spans that are in order and don't touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Spans(Vec<Span>);

impl Spans {
    /// Adds a span that starts no earlier than any before it.
    pub fn push(&mut self, span: Span) {
        match self.0.last_mut() {
            _ if span.is_empty() => {}
            Some(last) if span.start <= last.end => last.end = last.end.max(span.end),
            _ => self.0.push(span),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn touches(&self, span: Span) -> bool {
        self.inside(span).next().is_some()
    }

    /// The parts of `span` that are in this set.
    pub fn inside(&self, span: Span) -> impl Iterator<Item = Span> {
        let first = self.0.partition_point(|own| own.end <= span.start);
        let parts = self.0[first..].iter().map(move |own| overlap(own, &span));
        parts.take_while(|part| !part.is_empty())
    }

    /// The parts of `span` that are not.
    pub fn outside(&self, span: Span) -> impl Iterator<Item = Span> {
        let mut from = span.start;
        let parts = self.inside(span.clone()).chain(std::iter::once(span.end..span.end));
        let gaps = parts.map(move |part| std::mem::replace(&mut from, part.end)..part.start);
        gaps.filter(|gap| !gap.is_empty())
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut sorted: Vec<Span> = spans.into_iter().collect();
        sorted.sort_by_key(|span| span.start);
        let mut set = Self::default();
        sorted.into_iter().for_each(|span| set.push(span));
        set
    }
}
