//! Which of a backup's parcels a rollback sets again.

use meridian_world::Parcel;

use super::{Plan, Scope, scene::Scene};

/// A plan that has only parcels. A player needs leave from every parcel on a spot, so one that is set over
/// a newer one would take that land back.
pub(super) fn plan(scene: &Scene, scope: &Scope, earlier: Option<&Plan>) -> Plan {
    let mut plan = Plan::default();
    let is_missing =
        |it: &&Parcel| scope.has_parcel(it) && !scene.kept_parcels.contains(&it.plot());
    for parcel in scene.file_parcels.iter().filter(is_missing) {
        let is_free = !scene.new_parcels.iter().any(|it| overlap(it, parcel));
        match is_free && earlier.is_none_or(|it| it.parcels.contains(parcel)) {
            true => plan.parcels.push(parcel.clone()),
            false => plan.spared_parcels.push(parcel.clone()),
        }
    }
    plan
}

fn overlap(one: &Parcel, other: &Parcel) -> bool {
    one.area.gap_squared(other.area) == 0
        && one.only_layer.zip(other.only_layer).is_none_or(|(one, other)| one == other)
}
