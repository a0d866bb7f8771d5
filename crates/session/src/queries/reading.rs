//! How much a client is told of an object that it has read.

use meridian_access::Identity;
use meridian_region::Found;
use meridian_view::Observation;
use meridian_world::{Bounds, Object, ObjectId, Refusal, Viewpoint};

/// Whether the client may have what a read has `found`, without seeing it.
pub(super) fn needs_no_sight(who: &Identity, id: ObjectId, found: Option<&Found>) -> bool {
    let owner = found.and_then(|it| it.object.data.extras().rules.owner.as_ref());
    let mut owners = owner.into_iter().chain(found.and_then(|it| it.fell_from.as_ref()));
    let is_sold = who.is_player() && owners.any(|it| Some(it) != who.name());
    who.grant().may_read(id) && !is_sold
}

/// An object may have left the sight of a player's `eye` since its view was asked.
pub(super) fn judge(
    who: &Identity,
    eye: Option<&Viewpoint>,
    id: ObjectId,
    found: Option<Found>,
) -> Result<Object, Refusal> {
    let grant = who.grant();
    let is_seen = |it: &Found| eye.is_some_and(|from| may_be_in_set(it, from));
    let Found { mut object, private, .. } = match needs_no_sight(who, id, found.as_ref()) {
        true => found.ok_or(Refusal::UnknownId)?,
        false => found.filter(is_seen).ok_or(Refusal::Forbidden)?,
    };
    let is_own = match &object.data.extras().rules.owner {
        // A token's range of objects may cover another player's avatar.
        _ if object.data.extras().is_avatar && who.is_player() => grant.avatar == Some(id),
        Some(owner) => Some(owner) == who.name(),
        None => grant.may_read(id),
    };
    if is_own {
        object = object.with_private(&private);
    }
    if who.is_player() && grant.avatar != Some(id) {
        object.data.edit_extras(|extras| {
            extras.redact_for(grant.avatar.unwrap_or_default());
            extras.redact_owner_for(who.name());
        });
    }
    Ok(object)
}

/// Whether an object is visible, or is in a group of which something else may be.
fn may_be_in_set(found: &Found, from: &Viewpoint) -> bool {
    let Bounds { place, size_mm, radius_mm } = found.bounds;
    let reach_mm = u64::from(from.threshold.sight(size_mm).radius_mm()) + u64::from(radius_mm);
    let is_group_near = radius_mm > 0 && place.distance_squared(from.place) <= reach_mm.pow(2);
    Observation::of_read(Some(found)).is_visible(from)
        || (is_group_near && from.allows(found.layer))
}
