//! Making an object's changes wait for a moment, for the sake of an attachment across regions.
//!
//! A change that waits has no effect, and its gateway sends it again at once. Every hold ends by
//! itself, so a region that stops can't keep another region's objects waiting.

use std::time::Duration;

use meridian_world::{Edit, ObjectId, Stamp, timing};
use serde::{Deserialize, Serialize};

use crate::{
    AbsenceCheck, Effects,
    absence::{self, Ticket},
    commit::Commit,
    expiry::Uptime,
    forest::Forest,
};

/// A root stays in its region, since an object that is to be attached to its group keeps missing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stay {
    since: Uptime,
    for_ms: u32,
}

/// Has the group of `parent` stay in this region until something is attached to it, or for so long.
pub(crate) fn summon(commit: &mut Commit<impl Effects>, parent: ObjectId, for_ms: u32) {
    if commit.forest.get(parent).is_some_and(|it| it.body.is_some()) {
        let for_ms = for_ms.min(timing::EXCURSION_HOLD.as_millis() as u32);
        let root = commit.forest.root_of(parent).id;
        commit.forest[root].links_mut().stay = Some(Stay { since: commit.uptime, for_ms });
    }
}

/// An attachment to `parent` has been made or refused.
pub(crate) fn dismiss(forest: &mut Forest, parent: ObjectId) {
    let root = forest.root_of(parent).id;
    forest[root].links.iter_mut().for_each(|links| links.stay = None);
}

/// Whether an `edit` of the object `id` must wait.
#[inline]
pub(crate) fn delays(commit: &mut Commit<impl Effects>, id: ObjectId, edit: &Edit) -> bool {
    let Some(links) = &commit.forest[id].links else { return false };
    let is_kept = |stay: Stay| {
        let leaves = |place| commit.land.region_at(place) != commit.here;
        commit.uptime.ms_since(stay.since) < stay.for_ms && edit.place().is_some_and(leaves)
    };
    links.stay.is_some_and(is_kept) || (edit.takes_a_version() && is_anchored(commit, id))
}

/// Whether something under the object is on an excursion, and may yet be judged by where the object is.
#[inline]
pub(crate) fn is_anchored(commit: &mut Commit<impl Effects>, id: ObjectId) -> bool {
    if !commit.forest[id].links.as_ref().is_some_and(|links| links.may_be_anchored) {
        return false;
    }
    let absent = absence::under(commit.forest, &[id]);
    let is_anchored = wait_for(commit, absent);
    commit.forest[id].links_mut().may_be_anchored = is_anchored;
    is_anchored
}

/// Asks after some `absent` children, and returns whether any is still worth waiting for.
pub(crate) fn wait_for(
    commit: &mut Commit<impl Effects>,
    absent: impl IntoIterator<Item = (ObjectId, Ticket)>,
) -> bool {
    let mut waits = false;
    for (parent, ticket) in absent {
        let Some(absence) = commit.forest[parent].absence(ticket) else { continue };
        let ends = after(absence.began, timing::EXCURSION_HOLD);
        let waited = Duration::from_millis(commit.uptime.ms_since(absence.began_at).into());
        waits |= commit.stamp <= ends;
        // Stamps stand still for as long as they are ahead of every wall clock.
        if commit.stamp <= ends && waited > timing::EXCURSION_HOLD {
            commit.effects.waits_for_stamp(ends);
        }
        let next = commit.whereto(ticket.child).unwrap_or(commit.here);
        AbsenceCheck::question(parent, ticket).pass_on(next, commit.effects);
    }
    waits
}

pub(crate) fn after(stamp: Stamp, time: Duration) -> Stamp {
    Stamp(stamp.0.saturating_add(time.as_micros() as u64))
}
