//! Refusing the changes that viewers could not be shown while a child is on an [excursion](crate::excursion).
//!
//! A viewer that holds the child keeps its old ancestors until it has the child's news, since the child may be
//! in sight on its new parent. If the region with that news has stopped, a deleted or hidden ancestor would
//! be *stranded* in that viewer's set. So no ancestor is deleted, and none takes the child to another layer,
//! until the excursion is known to be over.

use meridian_world::{ObjectId, Refusal, timing};

use crate::{
    Effects,
    absence::Ticket,
    commit::Commit,
    forest::Forest,
    hold,
    permit::Permit,
    plan::{Plan, State},
    record::Record,
};

/// The absent children under `top`, each after its parent. Those whose stand-ins have come off count too, since
/// no viewer has been told of that.
pub(crate) fn absent_under(forest: &Forest, top: ObjectId) -> Vec<(ObjectId, Ticket)> {
    if forest[top].links.is_none() {
        return Vec::new();
    }
    let members = forest.downward(top);
    members.flat_map(|it| it.record.absences().map(move |(&ticket, _)| (it.id, ticket))).collect()
}

/// Has a change to `id` wait if it would strand an object, and refuses it once a region seems to have stopped.
/// A visitor is not `at_rest`, and can't stay for an inquiry.
pub(crate) fn vet<'a>(
    commit: &mut Commit<impl Effects>,
    id: ObjectId,
    permit: Permit<'a>,
    at_rest: bool,
) -> Option<Result<Permit<'a>, Refusal>> {
    let forest = &*commit.forest;
    let is_grave = match permit.plan() {
        Plan::Delete => true,
        Plan::Put(state) => forest[id].body.is_some() && alters_a_layer(forest, id, state),
        Plan::Emit | Plan::Access(_) => false,
    };
    let absent =
        if is_grave && commit.rules.are_since_6() { absent_under(forest, id) } else { Vec::new() };
    if absent.is_empty() {
        return Some(Ok(permit));
    }
    let began = absent.iter().filter_map(|&(parent, it)| Some(forest[parent].absence(it)?.began));
    let is_early =
        began.min().is_some_and(|it| commit.stamp < hold::after(it, timing::REGION_STOPPED_AFTER));
    let waits = hold::wait_for(commit, absent)
        || if at_rest { hold::is_inquiring(commit, id) } else { is_early };
    (!waits).then_some(Err(Refusal::Unavailable))
}

/// Whether an avatar's expiry must be put off.
pub(crate) fn delays_expiry(commit: &Commit<impl Effects>, id: ObjectId) -> bool {
    commit.rules.are_since_6() && !absent_under(commit.forest, id).is_empty()
}

/// Whether an object must stay on its parent for now, though its holder has gone.
pub(crate) fn delays_fall(commit: &Commit<impl Effects>, id: ObjectId) -> bool {
    commit.rules.are_since_6()
        && commit.forest.comes_off_for(id, None)
        && hides_the_absent_if_detached(commit.forest, id)
}

fn alters_a_layer(forest: &Forest, id: ObjectId, state: &State) -> bool {
    let layer = match state.parent {
        Some(parent) => forest.seen_layer(parent),
        None => state.data.as_ref().map_or(forest[id].layer(), |it| it.extras().layer),
    };
    layer != forest.seen_layer(id)
        || state
            .left_behind
            .iter()
            .any(|&it| forest.has(it) && hides_the_absent_if_detached(forest, it))
}

/// Any rider under `top` may come off with it, and go back to its own layer.
fn hides_the_absent_if_detached(forest: &Forest, top: ObjectId) -> bool {
    let may_come_off = |id, record: &Record| id == top || record.is_avatar();
    forest.downward(top).filter(|it| may_come_off(it.id, it.record)).any(|it| {
        !absent_under(forest, it.id).is_empty()
            && forest.layer_once_detached(it.id, None, None) != forest.seen_layer(top)
    })
}
