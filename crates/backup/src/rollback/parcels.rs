//! Which of a backup's parcels a rollback sets again.

use meridian_client::Client;
use meridian_world::Parcel;

use super::{Plan, Scope, scene::Scene};
use crate::{Export, ImportError, Rules, area::overlap};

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

/// Takes out of `parcels` those whose land has been given out since the world had the `known` rules.
pub(super) async fn take_overtaken(
    client: &Client,
    parcels: &mut Vec<Parcel>,
    known: &Rules,
) -> Result<Vec<Parcel>, ImportError> {
    if parcels.is_empty() {
        return Ok(Vec::new());
    }
    let now = Export::take(client, |_| ()).await.map_err(ImportError::Unchecked)?.rules;
    let new =
        Vec::from_iter(now.parcels().filter(|it| !known.has_parcel(it) && !parcels.contains(it)));
    Ok(parcels.extract_if(.., |parcel| new.iter().any(|it| overlap(it, parcel))).collect())
}
