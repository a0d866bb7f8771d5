//! Which of a backup's parcels a rollback sets again.

use std::collections::BTreeSet;

use meridian_client::Client;
use meridian_world::{Parcel, Ruling, SavedRule};

use super::{Plan, Scope, scene::Scene};
use crate::{
    Export, ImportError, Rules, Skipped, area::overlap, import::load, pipeline::patiently,
};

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

/// Sets a plan's parcels in a `world` that has its rules. Returns those whose land has been given out since that was
/// read, and any that have had another ruling.
///
/// No one region decides two parcels that overlap, so no proviso can cover a sale that comes just before the write.
/// That is found by a second look, and the rollback then frees its own parcel.
pub(super) async fn set(
    client: &Client,
    (scene, scope): (&Scene, &Scope),
    plan: &Plan,
    world: Export,
) -> Result<(Vec<Parcel>, BTreeSet<Skipped>), ImportError> {
    let (known, mut due) = (world.rules.clone(), plan.parcels.clone());
    let (mut spared, _) = take_overtaken(client, &mut due, &known).await?;
    let mut wanted = Export::of_items([].iter())?;
    // One region lists a parcel, and an interrupted run may have left the others without it.
    let is_kept = |it: &&_| scope.has_parcel(it) && scene.kept_parcels.contains(&it.plot());
    for parcel in scene.file_parcels.iter().filter(is_kept).chain(&due) {
        wanted.rules.insert(SavedRule::Ruling(Ruling::Parcel(parcel.clone())));
    }
    let skipped = load(client, &wanted, world, None, |_| ()).await?.imported.skipped;
    if let (late, Some(now)) = take_overtaken(client, &mut due, &known).await? {
        for parcel in late.into_iter().filter(|it| now.rules.has_parcel(it)) {
            let freed = Ruling::Parcel(Parcel { accounts: None, ..parcel.clone() });
            let read_at = now.ruled_until.get(&freed.arbiter(&client.world().land)).copied();
            let free = || client.rule_unless(freed.clone(), read_at);
            patiently(free).await.map_err(ImportError::at_ruling)?;
            spared.push(parcel);
        }
    }
    Ok((spared, skipped))
}

/// Takes out of `parcels` those whose land has been given out since the world had the `known` rules. It also returns the
/// world, if it had to read that.
async fn take_overtaken(
    client: &Client,
    parcels: &mut Vec<Parcel>,
    known: &Rules,
) -> Result<(Vec<Parcel>, Option<Export>), ImportError> {
    if parcels.is_empty() {
        return Ok((Vec::new(), None));
    }
    let now = Export::take(client, |_| ()).await.map_err(ImportError::Unchecked)?;
    let is_new = |it: &&Parcel| !known.has_parcel(it) && !parcels.contains(it);
    let new = Vec::from_iter(now.rules.parcels().filter(is_new));
    let overtaken = parcels.extract_if(.., |parcel| new.iter().any(|it| overlap(it, parcel)));
    Ok((overtaken.collect(), Some(now)))
}
