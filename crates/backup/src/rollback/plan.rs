//! All that a rollback will do, and all that it leaves alone.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{Account, Layer, ObjectId, Parcel, Place, RegionId, Stake, Stamp};
use serde::{Deserialize, Serialize};

use crate::Item;

/// A rollback changes nothing that its plan doesn't name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// What happens to each object.
    pub steps: BTreeMap<ObjectId, Step>,
    /// The objects that this run or an earlier one is to put back. Each is created only if a rollback has deleted it.
    pub owed: BTreeSet<ObjectId>,
    /// When the first run read each region. Any other object is created only if no import has done that since.
    pub read_at: BTreeMap<RegionId, Stamp>,
    /// The objects that stay, but hang from one that is deleted or put back.
    pub put_down: BTreeSet<ObjectId>,
    /// The backup's parts that are created with no parent, since theirs is not to be had.
    pub orphans: BTreeSet<ObjectId>,
    /// The ids that it leaves as they are.
    pub spared: BTreeMap<ObjectId, Doubt>,
    /// The missing parcels that it sets.
    pub parcels: Vec<Parcel>,
    /// The backup's parcels whose land has been given out anew.
    pub spared_parcels: Vec<Parcel>,
    /// How many of the backup's objects are as it has them.
    pub unchanged: usize,
}

/// What happens to one object. It describes the world's, or the backup's if the world has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are as in an item")]
pub struct Step {
    pub verb: Verb,
    pub place: Place,
    pub layer: Layer,
    pub owner: Option<Account>,
    pub has_private_properties: bool,
    pub stake: Stake,
}

/// The kinds of step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    /// It goes for good.
    Delete,
    /// It is deleted, and created again as the backup has it.
    PutBack,
    /// The world lacks it.
    Create,
}

/// Why an object is left alone. Its parts are left with it, for the same reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// The scope spares it.
    Asked,
    /// It has another owner than in the backup.
    Sold,
    /// It has other values of the kinds that only the game can set, so it may have been a party to a deal.
    Traded,
    /// It was outside the area or in a hand when the backup was made, so nothing would create it again.
    Brought,
    /// The same may be true, but the backup may be of a part of the world, and can't tell.
    Undated,
    /// Somebody rides its group.
    Ridden,
    /// It has one of the backup's ids, but is another object, or has been changed outside the area.
    Taken,
    /// The same, but it may be the backup's, which names no life for it.
    Lookalike,
    /// Putting it back would part it from a parent or a part that the backup gives it too.
    Entangled,
    /// It is missing, and the backup's object doesn't pass the filter.
    FilteredOut,
    /// It has changed since the plan was made.
    Overtaken,
}

impl Plan {
    /// The ids that have such a step, in order.
    pub fn ids(&self, verb: Verb) -> Vec<ObjectId> {
        self.steps.iter().filter(|(_, it)| it.verb == verb).map(|(&id, _)| id).collect()
    }
}

impl Step {
    pub(super) fn new(verb: Verb, item: &Item) -> Self {
        Self {
            verb,
            place: item.world.place,
            layer: item.layer,
            owner: item.owner().cloned(),
            has_private_properties: !item.private().is_empty(),
            stake: item.stake(),
        }
    }

    /// Whether the world's item `now` is still the one that this was planned for. It may have moved, but
    /// it passes the same filters.
    pub(super) fn is_for(&self, now: &Item) -> bool {
        self.verb != Verb::Create && (self.stake, self.layer) == (now.stake(), now.layer)
    }
}
