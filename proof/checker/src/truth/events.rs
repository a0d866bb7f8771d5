//! The events that one object may have emitted.

use super::ledger::{Answer, Submission, Verb, Writer};
use crate::{distance::Allowance, spans::Time};

/// An emission that was accepted, or whose writer never learned its fate.
pub(crate) struct Emitted {
    /// The payload's length and CRC, by which a witness names it.
    pub payload: [u32; 2],
    pub radius_mm: Option<u32>,
    /// The version that its object was at, if its writer was told.
    pub version: Option<u64>,
    pub scheduled: Time,
    pub answered: Time,
    pub allowance: Allowance,
    written: (Writer, u32),
}

impl Emitted {
    /// Whether it is known to have been emitted before `other`.
    pub fn precedes(&self, other: &Self) -> bool {
        let is_written_earlier = self.written.0 == other.written.0 && self.written < other.written;
        is_written_earlier || self.version.zip(other.version).is_some_and(|(own, its)| own < its)
    }

    pub fn carries(&self, distance_squared: i64) -> bool {
        self.radius_mm.is_none_or(|mm| i128::from(distance_squared) <= i128::from(mm).pow(2))
    }
}

/// In order of payload.
#[derive(Default)]
pub(crate) struct Events(Box<[Emitted]>);

impl Events {
    pub(super) fn among<'a>(changes: impl Iterator<Item = &'a Submission>) -> Self {
        let emitted = |change: &Submission| Emitted {
            payload: change.data.unwrap_or_default(),
            radius_mm: change.more().radius_mm,
            version: if let Answer::Accepted(version) = change.answer {
                Some(version)
            } else {
                None
            },
            scheduled: change.scheduled,
            answered: change.answered,
            allowance: change.allowance,
            written: (change.writer, change.sequence),
        };
        let may_have_happened =
            |it: &&Submission| matches!(it.answer, Answer::Accepted(_)) || it.answer.is_open();
        let emissions = changes.filter(|it| it.verb == Verb::Emit).filter(may_have_happened);
        let mut events: Box<[_]> = emissions.map(emitted).collect();
        events.sort_unstable_by_key(|event| event.payload);
        Self(events)
    }

    /// All that have this payload.
    pub fn like(&self, payload: [u32; 2]) -> &[Emitted] {
        let from = &self.0[self.0.partition_point(|event| event.payload < payload)..];
        &from[..from.partition_point(|event| event.payload == payload)]
    }

    /// Those whose payload tells them from all the others.
    pub fn distinct(&self) -> impl Iterator<Item = &Emitted> {
        let alike = self.0.chunk_by(|one, next| one.payload == next.payload);
        alike.filter(|alike| alike.len() == 1).flatten()
    }
}
