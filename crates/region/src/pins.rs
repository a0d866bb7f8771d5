//! Keeping a pinned avatar out of public view, whatever a service does to it or to what it rides.
//!
//! A player is held to more: see [locks](crate::locks).

use meridian_world::{Edit, Layer, ObjectId, Refusal};

use crate::{Player, forest::Forest, plan::State, request::Attempt};

/// The pin that decides on which layer a creation or a login appears.
pub(crate) fn at_birth(attempt: Attempt, forest: &Forest) -> Option<Layer> {
    match attempt.edit() {
        Edit::Create(..) => of_player(attempt.player()?, forest),
        Edit::Login(..) => forest[attempt.id()].saved.pin(),
        _ => None,
    }
}

/// The layer that a player is pinned to, as far as this region knows.
pub(crate) fn of_player(player: &Player, forest: &Forest) -> Option<Layer> {
    player.avatar.and_then(|it| forest.get(it)).map_or(player.pin, |it| it.saved.pin())
}

/// Refuses a service's change that would make a pinned avatar itself public. A pinned rider of the object is left
/// behind instead, since any player may board, and that must not keep a service from its own vehicle.
#[inline]
pub(crate) fn keep_hidden(
    attempt: Attempt,
    state: &mut State,
    forest: &Forest,
) -> Result<(), Refusal> {
    let Some(own) = state.data.as_ref().map(|it| it.extras().layer) else { return Ok(()) };
    let (id, edit) = (attempt.id(), attempt.edit());
    let layer = forest.group_layer_under(state.parent, own);
    let is_pinned = state.saved.as_ref().unwrap_or(&forest[id].saved).pin().is_some();
    let is_chosen = edit.layer().is_some() || edit.parent().is_some();
    if is_pinned && is_chosen && [own, layer].contains(&Layer::PUBLIC) {
        return Err(Refusal::Reserved);
    }
    state.left_behind.extend(riders_revealed(id, layer, forest));
    Ok(())
}

/// The pinned avatars that must come off an object before its [group's layer](Forest::group_layer) becomes `layer`.
/// One that another of them carries stays with that one.
pub(crate) fn riders_revealed(id: ObjectId, layer: Layer, forest: &Forest) -> Vec<ObjectId> {
    let children = forest[id].children();
    if children.is_empty() || layer.is_private() || layer == forest.group_layer(id) {
        return Vec::new();
    }
    // What hangs from a camera goes by its own layer.
    let is_public =
        |it: &&ObjectId| layer == Layer::PUBLIC || forest[**it].layer() == Layer::PUBLIC;
    let is_pinned = |it: ObjectId| forest[it].saved.pin().is_some();
    let is_topmost = |it: ObjectId| {
        !forest.upward(it).skip(1).take_while(|up| up.id != id).any(|up| is_pinned(up.id))
    };
    let members = children.iter().filter(is_public).flat_map(|&it| forest.downward(it));
    members.map(|it| it.id).filter(|&it| is_pinned(it) && is_topmost(it)).collect()
}
