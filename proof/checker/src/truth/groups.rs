//! Objects that hang from others: what a change asks of a parent, and how an object stands under one.

mod in_world;
mod leaving;
mod pairing;
mod placements;
mod steps;

use meridian_world::{Land, ObjectId, Place, Refusal, Rotation};

pub(super) use self::{
    in_world::place_groups,
    leaving::{check_parking, may_be_astray_for},
    steps::{Cause, Loss, Step, check_steps, date_orphans},
};
pub(crate) use self::{
    pairing::Pairing,
    placements::{Placement, Placements},
};
use super::{
    State,
    ledger::{Submission, Verb},
    rights::Area,
};
use crate::{
    composition::{Composed, length_mm},
    line::{Line, Problem},
};

pub(crate) const MAX_DEPTH: usize = 8;
pub(super) const MAX_OBJECTS: usize = 384;
pub(super) const MAX_RADIUS_MM: u64 = 500_000;

/// What one change says of a parent. Most changes say nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Hanging {
    /// 0 detaches.
    pub parent: Option<u64>,
    /// It has the bits of signed numbers.
    pub offset: Option<Place>,
    pub with_children: bool,
    /// For a deletion: the object must stand there.
    pub within: Option<Area>,
}

impl Hanging {
    /// Takes the values that follow one of its words at the end of a change's line.
    pub fn read(&mut self, word: &[u8], line: &mut Line) -> Result<(), Problem> {
        match word {
            b"parent" => self.parent = Some(line.number()?),
            b"offset" => {
                self.offset = Some(Place::new(line.signed()?, line.signed()?, line.signed()?))
            }
            b"within" => self.within = line.optional()?.map(Area),
            _ => self.with_children = true,
        }
        Ok(())
    }

    /// The parent that it names, unless it names none or detaches.
    pub fn named(&self) -> Option<ObjectId> {
        self.parent.filter(|&it| it != 0).map(ObjectId)
    }

    /// Each reason for which it may be illegal whatever the world's state, after whether that is so.
    pub fn flaws(&self, id: ObjectId, place: Option<Place>) -> [(bool, Refusal); 4] {
        let is_relative = self.offset.is_some() || self.named().is_some();
        [
            (is_relative && (place.is_some() || self.parent == Some(0)), Refusal::WrongParent),
            (self.named() > Some(ObjectId::MAX), Refusal::BadId),
            (self.named() == Some(id), Refusal::Cycle),
            (self.offset.is_some_and(|it| length_mm(it) > MAX_RADIUS_MM), Refusal::GroupTooLarge),
        ]
    }
}

impl Submission {
    /// Whether it has the kind of place that an object needs which had `parent`, or 0.
    pub(super) fn suits_parent(&self, parent: u64) -> bool {
        let hanging = self.more().hanging;
        let kept = if self.verb == Verb::Update { parent } else { 0 };
        match hanging.parent.unwrap_or(kept) {
            0 => hanging.offset.is_none(),
            _ => self.place.is_none(),
        }
    }
}

/// How an object stands in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stance {
    pub composed: Composed,
    /// Its root's.
    pub layer: u32,
}

impl Stance {
    /// That of an object with this place, rotation and layer, under a parent or none.
    pub fn new(place: Place, rotation: Rotation, layer: u32, above: Option<&Self>) -> Self {
        match above {
            None => Self { composed: Composed::root(place, rotation), layer },
            Some(above) => Self { composed: above.composed.child(place, rotation), ..*above },
        }
    }
}

/// The first state of `chain`, with its place in the world and its root's layer. The others are its
/// ancestors, up to its root. There is none if a part that matters was never reported.
pub(crate) fn compose(chain: &[&State], land: &Land) -> Option<State> {
    let (&own, ancestors) = chain.split_first()?;
    let root = chain[chain.len() - 1];
    if own.unreported.place
        || root.unreported.layer
        || ancestors.iter().any(|it| it.unreported.place || it.unreported.rotation)
    {
        return None;
    } else if ancestors.is_empty() {
        return Some(*own);
    }
    let descend = |above: Option<Stance>, it: &&State| {
        Some(Stance::new(it.place, it.rotation, it.layer, above.as_ref()))
    };
    let stance = chain.iter().rfold(None, descend)?;
    Some(State { place: stance.composed.place(land), layer: stance.layer, ..*own })
}
