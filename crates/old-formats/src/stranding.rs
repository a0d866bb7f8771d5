//! Putting off the changes whose outcome depends on a child that is on an [excursion](crate::excursion).
//!
//! Most of this is only for entries of formats 6 and 7. Viewers then kept a child's old ancestors until they had its
//! news, so a deleted or hidden ancestor would have been *stranded* in their sets. Those formats delete no ancestor, and
//! let none take the child to another layer, until the excursion is known to be over.

use std::time::Duration;

use meridian_world::{ObjectId, timing};

use crate::{
    Absentee,
    absence::Absent,
    commit::Commit,
    hold,
    permit::Permit,
    plan::{Plan, State},
    record::Record,
    serving::Fate,
};

/// In format 6 a region asked after an absent child for so long beyond the usual hold, before it said that it was overdue.
const LONG_INQUIRY: Duration = Duration::from_secs(4);
/// A later change waited only for so long.
const SHORT_INQUIRY: Duration = Duration::from_millis(80);

/// The absent children that could strand `top`, each after its parent. Those whose stand-ins have come off count too,
/// since no viewer has been told of that.
pub(crate) fn absent_under(commit: &Commit, top: ObjectId) -> Absent {
    let forest = &*commit.forest;
    if forest[top].links.is_none() || !commit.rules.are_since_6() || commit.rules.are_since_8() {
        return Absent::new();
    }
    let members = forest.downward(top);
    members.flat_map(|it| it.record.absences().map(move |(&ticket, _)| (it.id, ticket))).collect()
}

/// The absent children for whose sake a change to `id` can't be made yet.
pub(crate) fn awaited(commit: &Commit, id: ObjectId, permit: &Permit) -> Absent {
    let forest = &*commit.forest;
    let is_grave = match permit.plan() {
        Plan::Delete => true,
        Plan::Put(state) => forest[id].body.is_some() && alters_a_layer(commit, id, state),
        Plan::Emit | Plan::Save(_) => false,
    };
    if is_grave { absent_under(commit, id) } else { Absent::new() }
}

/// Asks after the `absent` children, and returns them if none is still worth waiting for.
pub(crate) fn overdue(commit: &mut Commit, absent: Absent) -> Option<Box<[Absentee]>> {
    let region = commit.here;
    let all =
        Vec::from_iter(absent.iter().map(|&(parent, ticket)| Absentee { parent, ticket, region }));
    let waits = hold::wait_for(commit, absent);
    (!waits && !all.is_empty()).then(|| all.into())
}

/// Asks after the `awaited` children, and answers the change. Only its gateway can find out whether a child is in a
/// stopped region, so that decides when to give up.
pub(crate) fn put_off(commit: &mut Commit, id: ObjectId, awaited: Absent) -> Fate {
    let absences = awaited.iter().filter_map(|&(parent, it)| commit.forest[parent].absence(it));
    let ends =
        absences.map(|it| hold::after(it.began, timing::EXCURSION_HOLD + LONG_INQUIRY)).min();
    let inquiry = if ends < Some(commit.stamp) { SHORT_INQUIRY } else { LONG_INQUIRY };
    if overdue(commit, awaited).is_some() && !commit.rules.are_since_7() {
        hold::is_inquiring(commit, id, inquiry.as_millis() as u32);
    }
    Fate::Deferred
}

/// Whether any of the `absent` children has set out so lately that its region can't count as stopped yet.
pub(crate) fn is_too_early_to_refuse(commit: &Commit, absent: &Absent) -> bool {
    let patience = timing::EXCURSION_HOLD + LONG_INQUIRY;
    let mut absences = absent.iter().filter_map(|&(parent, it)| commit.forest[parent].absence(it));
    commit.rules.are_since_6() && absences.any(|it| commit.stamp <= hold::after(it.began, patience))
}

/// The absent children for whose sake an object that has been turned back doesn't set out again.
pub(crate) fn awaited_before_visit(commit: &mut Commit, id: ObjectId) -> Absent {
    let absent = absent_under(commit, id);
    let Some(links) = &mut commit.forest[id].links else { return absent };
    links.was_turned_back &= !absent.is_empty();
    if links.was_turned_back { absent } else { Absent::new() }
}

/// Whether an avatar's expiry must be put off.
pub(crate) fn delays_expiry(commit: &Commit, id: ObjectId) -> bool {
    !absent_under(commit, id).is_empty()
}

/// Whether an object must stay on its parent for now, though its holder has gone.
pub(crate) fn delays_fall(commit: &Commit, id: ObjectId) -> bool {
    commit.forest.comes_off_for(id, None) && hides_the_absent_if_detached(commit, id)
}

fn alters_a_layer(commit: &Commit, id: ObjectId, state: &State) -> bool {
    let forest = &*commit.forest;
    let layer = match state.parent {
        Some(parent) => forest.seen_layer(parent),
        None => state.data.as_ref().map_or(forest[id].layer(), |it| it.extras().layer),
    };
    layer != forest.seen_layer(id)
        || state
            .left_behind
            .iter()
            .any(|&it| forest.has(it) && hides_the_absent_if_detached(commit, it))
}

/// Any rider under `top` may come off with it, and go back to its own layer.
fn hides_the_absent_if_detached(commit: &Commit, top: ObjectId) -> bool {
    let forest = &*commit.forest;
    let may_come_off = |id, record: &Record| id == top || record.is_avatar();
    forest.downward(top).filter(|it| may_come_off(it.id, it.record)).any(|it| {
        !absent_under(commit, it.id).is_empty()
            && forest.layer_once_detached(it.id, None, None) != forest.seen_layer(top)
    })
}
