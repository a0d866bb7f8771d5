//! Holding a rollback's deletions and creations to their provisos.
//!
//! A rollback that is repeated must tell what its first run has deleted from what the game has. So its own steps leave
//! a [`Mark`], which keeps the record of a deleted object for good.

use meridian_world::{Claim, ObjectId, Refusal, Stake, Support, Version};
use serde::{Deserialize, Serialize};

use crate::{
    absence,
    forest::{Forest, Member},
    record::Record,
    request::Attempt,
};

/// What a rollback has done to an id. The next creation ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Mark {
    /// It has deleted the object, and is to create it again.
    Owed,
    /// It has found the object missing, and created it.
    Restored,
}

/// For [`Proviso::Untraded`](meridian_world::Proviso::Untraded). Only those of the `stakes` count whose objects are
/// `top`, or still hang from it.
pub(crate) fn check_deletion(
    top: ObjectId,
    stakes: &[(ObjectId, Stake)],
    owed: &[ObjectId],
    forest: &mut Forest,
) -> Result<(), Refusal> {
    // A part that is away would be deleted as it came back, with no mark.
    let is_away = |&id: &ObjectId| forest.get(id).is_none_or(|it| it.body.is_none());
    let away = Vec::from_iter(owed.iter().copied().filter(is_away));
    absence::with_stand_ins(forest, &[top], |forest| {
        if forest.downward(top).any(|it| it.record.is_avatar()) {
            return Err(Refusal::WrongKind);
        }
        let is_as_seen = forest.downward(top).all(|it| {
            let seen = stakes.iter().find(|seen| seen.0 == it.id);
            !away.contains(&it.id) && seen.is_none_or(|seen| Some(seen.1) == stake_of(&it))
        });
        is_as_seen.then_some(()).ok_or(Refusal::WrongVersion)
    })
}

/// Makes a `deletion`, and marks those of the `owed` objects that it takes.
pub(crate) fn delete(
    owed: &[ObjectId],
    forest: &mut Forest,
    deletion: impl FnOnce(&mut Forest) -> Version,
) -> Version {
    let is_live = |forest: &Forest, id| forest.get(id).is_some_and(|it| it.body.is_some());
    let live = Vec::from_iter(owed.iter().copied().filter(|&id| is_live(forest, id)));
    let version = deletion(forest);
    for id in live {
        if !is_live(forest, id) {
            forest[id].saved.set_mark(Mark::Owed);
        }
    }
    version
}

/// For [`Proviso::Restored`](meridian_world::Proviso::Restored), of an object that is missing.
pub(crate) fn check_creation(
    attempt: Attempt,
    (life, claim, support): (Version, Claim, &Support),
    forest: &Forest,
) -> Result<(), Refusal> {
    let record = &forest[attempt.id()];
    let holds = match claim {
        Claim::Owed => record.saved.mark() == Some(Mark::Owed),
        Claim::MissingSince(read_at) => !record.was_imported_since(life, read_at),
    };
    let is_live = |&it: &ObjectId| forest.get(it).and_then(Record::pose).is_some();
    match attempt.edit().parent().filter(is_live) {
        _ if !holds => Err(Refusal::WrongValue),
        Some(parent) if !is_support(parent, support, forest) => Err(Refusal::WrongParent),
        _ => Ok(()),
    }
}

fn is_support(parent: ObjectId, Support { stakes, area }: &Support, forest: &Forest) -> bool {
    let is_as_seen = |(nth, it): (usize, Member)| {
        !it.record.is_avatar() && stakes.get(nth).copied() == stake_of(&it)
    };
    forest.upward(parent).enumerate().all(is_as_seen)
        && area.is_none_or(|it| forest.stands_in(parent, it))
}

fn stake_of(it: &Member) -> Option<Stake> {
    Some(Stake::of(&it.record.object_with_private(it.id)?, it.record.life()))
}
