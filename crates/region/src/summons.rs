//! Keeping a parent in its region for a child that has missed it once.
//!
//! Whatever would take the parent away waits until the child has come, or its time is up. Children that summon each other
//! would wait in a ring, so they have ranks: one that has been missing its parent for longer asks for more time, and
//! waits for no shorter summons. Equals go by the numbers of their regions, since any ring has a visit to a lower one.

use meridian_world::{Edit, ObjectId, RegionId, timing};

use crate::{Effects, commit::Commit, hold::Lease, request::Attempt};

/// Has `parent` stay in this region until its child has come, or for so long. With 0 it is free to go.
pub(crate) fn summon(commit: &mut Commit<impl Effects>, parent: ObjectId, for_ms: u32) {
    let (now, for_ms) = (commit.uptime, for_ms.min(timing::EXCURSION_HOLD.as_millis() as u32));
    let Some(record) = commit.forest.get_mut(parent).filter(|it| it.body.is_some()) else { return };
    let stay = &mut record.links_mut().stay;
    if for_ms == 0 {
        *stay = None;
    } else if stay.is_none_or(|it| !it.holds(now) || it.for_ms() <= for_ms) {
        *stay = Some(Lease::new(now, for_ms));
    }
}

/// An attachment has been made or refused. Its parent goes on waiting if a child of a higher rank has summoned it.
pub(crate) fn dismiss(commit: &mut Commit<impl Effects>, attempt: Attempt) {
    let parent = attempt.edit().parent().and_then(|it| commit.forest.get_mut(it));
    if let Some(links) = parent.and_then(|it| it.links.as_mut()) {
        links.stay.take_if(|it| it.for_ms() <= attempt.submission.summons_ms.into());
    }
}

/// Whether an `edit` of the object `id` would take a summoned parent out of this region.
#[inline]
pub(crate) fn delays_move(commit: &Commit<impl Effects>, id: ObjectId, edit: &Edit) -> bool {
    edit.place().is_some_and(|it| commit.land.region_at(it) != commit.here)
        && longest_ms(commit, id).is_some()
}

/// Whether an attachment must put off its visit to `target`, which would take a summoned parent along.
pub(crate) fn delays_visit(
    commit: &Commit<impl Effects>,
    attempt: Attempt,
    target: RegionId,
) -> bool {
    let own = (u32::from(attempt.submission.summons_ms), commit.here);
    attempt.edit().parent().is_some()
        && longest_ms(commit, attempt.id()).is_some_and(|theirs| own < (theirs, target))
}

/// The length of the longest summons that holds for `top`, or for anything that hangs from it.
fn longest_ms(commit: &Commit<impl Effects>, top: ObjectId) -> Option<u32> {
    // Nothing will be attached to an object that has been deleted since.
    commit.forest[top].body.as_ref()?;
    let stays = commit.forest.downward(top).filter_map(|it| it.record.links.as_ref()?.stay);
    stays.filter(|it| it.holds(commit.uptime)).map(Lease::for_ms).max()
}
