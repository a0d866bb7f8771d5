//! Deleting what a plan names, in a world that doesn't hold still.
//!
//! A part takes no version when its group moves. So a group goes from the top down, and nothing is taken off an
//! object that turns out to stay.

use std::{collections::BTreeMap, iter::successors};

use meridian_client::Client;
use meridian_world::{Edit, HashMap, Likeness, ObjectId, Proviso};

use super::{Doubt, Plan, Verb, scene::Scene};
use crate::{
    ImportError,
    item::in_regions,
    pipeline::{Pipeline, Write},
};

/// Returns the doomed objects that have got away.
pub(super) async fn demolish(
    client: &Client,
    scene: &Scene,
    plan: &Plan,
) -> Result<BTreeMap<ObjectId, Doubt>, ImportError> {
    let is_doomed = |id: &ObjectId| plan.steps.get(id).is_some_and(|it| it.verb != Verb::Create);
    let doomed_parent = |id: &ObjectId| scene.parent_now(*id).filter(is_doomed);
    let above = |id| successors(doomed_parent(&id), doomed_parent);
    let (mut levels, mut parts) = (BTreeMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::default());
    for id in plan.steps.keys().copied().filter(is_doomed) {
        above(id).for_each(|above| parts.entry(above).or_default().push(id));
        levels.entry(above(id).count()).or_default().push(id);
    }
    let mut spared = BTreeMap::new();
    for level in levels.into_values() {
        let mut pipeline = Pipeline::new(client);
        for id in level {
            if let Some(&doubt) = doomed_parent(&id).and_then(|it| spared.get(&it)) {
                spared.insert(id, doubt);
                continue;
            }
            let parts = parts.remove(&id).unwrap_or_default();
            pipeline.push(deletion(id, parts, scene, plan), None).await?;
        }
        let outcome = pipeline.finish().await?;
        spared.extend(outcome.overtaken.into_iter().map(|id| (id, Doubt::Overtaken)));
        spared.extend(outcome.ridden.into_iter().map(|id| (id, Doubt::Ridden)));
    }
    Ok(spared)
}

fn deletion(id: ObjectId, parts: Vec<ObjectId>, scene: &Scene, plan: &Plan) -> Write {
    let item = &scene.world[&id];
    let group = || parts.iter().copied().chain([id]);
    let stakes = group().map(|id| (id, scene.world[&id].stake())).collect();
    let owed = group().filter(|it| plan.owed.contains(it)).collect();
    // What is fetched goes wherever it is, if it is still the same thing, and its parts go after it.
    let (edit, likeness) = match plan.owed.contains(&id) && !scene.inside.contains(&id) {
        true => (Edit::Delete, Some(Likeness::of(&item.object, in_regions(item.life)))),
        false => (Edit::DeleteInArea(scene.area), None),
    };
    Write { id, edit, proviso: Some(Proviso::Untraded { stakes, likeness, owed }) }
}
