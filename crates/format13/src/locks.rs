//! Holding a player's change to the locks on an object's place and layer.
//!
//! A change that names a locked field of its own object is refused as any reserved field is. But a move or a change of
//! layer also takes along all that hangs from the object, so it is judged by the locks of all that.
//!
//! An avatar's pin is such a lock, which holds it to one layer.

use meridian_world::{Edit, Refusal, Reserved};

use crate::{forest::Forest, plan::State, request::Attempt};

/// Refuses a change that would take a locked object along. If a guest carries that, the guest is left behind instead.
/// A player must be able to log in whatever its avatar carries, so a login leaves the object itself behind.
pub(crate) fn check(attempt: Attempt, state: &mut State, forest: &Forest) -> Result<(), Refusal> {
    let (id, edit) = (attempt.id(), attempt.edit());
    let record = &forest[id];
    let pin = record.saved.pin();
    if record.children().is_empty() && !record.rules().reserved.layer && pin.is_none() {
        return Ok(());
    }
    let is_login = matches!(edit, Edit::Login(..));
    let moves = is_login || matches!(edit, Edit::Update(patch) if patch.sets_place());
    let layer_after = state
        .data
        .as_ref()
        .map(|data| state.parent.map_or(data.extras().layer, |it| forest.seen_layer(it)));
    if let Some(pin) = pin {
        let boards = edit.parent().is_some_and(|it| is_login || Some(it) != record.parent());
        let boards_elsewhere = boards && layer_after.is_some_and(|it| it != pin);
        if boards_elsewhere || !is_login && edit.layer().is_some_and(|it| it != pin) {
            return Err(Refusal::Reserved);
        }
    }
    let changes_layer = layer_after.is_some_and(|it| it != forest.seen_layer(id));
    if !moves && !changes_layer {
        return Ok(());
    }
    let is_in_the_way = |locks: Reserved| locks.place && moves || locks.layer && changes_layer;
    for (it, guest) in forest.downward_with_guests(id, attempt.player()) {
        let is_pinned_elsewhere =
            || it.record.saved.pin().is_some_and(|pin| Some(pin) != layer_after);
        if is_in_the_way(it.record.rules().reserved)
            || changes_layer && it.id != id && is_pinned_elsewhere()
        {
            state.left_behind.push(guest.or(is_login.then_some(it.id)).ok_or(Refusal::Reserved)?);
        }
    }
    Ok(())
}
