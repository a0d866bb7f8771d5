//! Holding a rollback's deletion to [`Proviso::Untraded`](meridian_world::Proviso::Untraded).

use meridian_world::{ObjectId, Refusal, Stake};

use crate::{absence, forest::Forest};

/// Only those of the `stakes` count whose objects are `top`, or still hang from it.
pub(crate) fn check(
    top: ObjectId,
    stakes: &[(ObjectId, Stake)],
    forest: &mut Forest,
) -> Result<(), Refusal> {
    absence::with_stand_ins(forest, &[top], |forest| {
        if forest.downward(top).any(|it| it.record.is_avatar()) {
            return Err(Refusal::WrongKind);
        }
        let is_as_seen = forest.downward(top).all(|it| {
            let now = || Some(Stake::of(&it.record.object_with_private(it.id)?, it.record.life()));
            stakes.iter().find(|seen| seen.0 == it.id).is_none_or(|seen| Some(seen.1) == now())
        });
        is_as_seen.then_some(()).ok_or(Refusal::WrongVersion)
    })
}
