//! How long each fault's own trouble lasted.
//!
//! The longest pause counts any miss in the 5 s after a fault, even one that comes long after
//! everything was well again. A fault's own trouble ends with the first lull.

use std::collections::BTreeMap;

use crate::spans::{DEADLINE, MS, Span, Time};

/// What a fault holds up is overdue within one deadline, so two without a miss end its trouble.
const LULL: Time = 2 * DEADLINE;

/// For each millisecond in which anything became overdue after a fault: when the last of it came.
#[derive(Default)]
pub(crate) struct Troubles(BTreeMap<Time, Time>);

impl Troubles {
    pub fn note(&mut self, trouble: Span) {
        let end = self.0.entry(trouble.start / MS).or_default();
        *end = trouble.end.max(*end);
    }

    pub fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(start_ms, end)| self.note(start_ms * MS..end));
    }

    /// For the fault at `fault`. Whatever begins after the `next` one is put down to that.
    pub fn length(&self, fault: Time, next: Time) -> Time {
        let mut until = fault;
        for (start_ms, &end) in self.0.range(fault / MS..next / MS) {
            if start_ms * MS > until + LULL {
                break;
            }
            until = until.max(end);
        }
        until - fault
    }
}
