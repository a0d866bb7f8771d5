//! The events that one object may have emitted.

use super::{
    State, Track,
    ledger::{Answer, Submission, Verb, Writer},
};
use crate::{
    distance::Allowance,
    spans::{Span, Time},
};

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
    /// If its object was ever attached: all that its state in the world may have been.
    in_world: Option<Vec<State>>,
}

impl Emitted {
    /// All that its object's state in the world may have been, or nothing if that is unknown.
    pub fn states<'a>(&'a self, object: &'a Track) -> &'a [State] {
        let own = || self.version.map_or(&[][..], |version| object.possible(version));
        self.in_world.as_deref().unwrap_or_else(own)
    }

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
    pub(super) fn among(changes: &[Submission]) -> Self {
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
            in_world: None,
        };
        let may_have_happened =
            |it: &&Submission| matches!(it.answer, Answer::Accepted(_)) || it.answer.is_open();
        let emissions = changes.iter().filter(|it| it.verb == Verb::Emit).filter(may_have_happened);
        let mut events: Box<[_]> = emissions.map(emitted).collect();
        events.sort_unstable_by_key(|event| event.payload);
        Self(events)
    }

    /// For each, the version at which it was emitted and the time in which it was.
    pub(super) fn occasions(&self) -> impl Iterator<Item = (Option<u64>, Span)> {
        self.0.iter().map(|event| (event.version, event.scheduled..event.answered))
    }

    /// Takes the states in the world that go with those.
    pub(super) fn place(&mut self, states: Vec<Vec<State>>) {
        self.0.iter_mut().zip(states).for_each(|(event, states)| event.in_world = Some(states));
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
