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

pub(super) struct Demolished {
    pub deleted: usize,
    /// The doomed objects that have got away.
    pub spared: BTreeMap<ObjectId, Doubt>,
}

pub(super) async fn demolish(
    client: &Client,
    scene: &Scene,
    plan: &Plan,
) -> Result<Demolished, ImportError> {
    let is_doomed = |id: &ObjectId| plan.steps.get(id).is_some_and(|it| it.verb != Verb::Create);
    let doomed_parent = |id: &ObjectId| scene.parent_now(*id).filter(is_doomed);
    let above = |id| successors(doomed_parent(&id), doomed_parent);
    let (mut levels, mut parts) = (BTreeMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::default());
    for id in plan.steps.keys().copied().filter(is_doomed) {
        above(id).for_each(|above| parts.entry(above).or_default().push(id));
        levels.entry(above(id).count()).or_default().push(id);
    }
    let (doomed, mut spared) = (levels.values().map(Vec::len).sum::<usize>(), BTreeMap::new());
    for level in levels.into_values() {
        let mut pipeline = Pipeline::new(client);
        for id in level {
            if let Some(&doubt) = doomed_parent(&id).and_then(|it| spared.get(&it)) {
                spared.insert(id, doubt);
                continue;
            }
            let item = &scene.world[&id];
            let group = parts.remove(&id).into_iter().flatten().chain([id]);
            let stakes = group.map(|id| (id, scene.world[&id].stake())).collect();
            // What is fetched goes wherever it is, if it is still the same thing, and its parts go after it.
            let is_fetched = plan.steps[&id].verb == Verb::PutBack && !scene.inside.contains(&id);
            let (edit, likeness) = match is_fetched {
                true => (Edit::Delete, Some(Likeness::of(&item.object, in_regions(item.life)))),
                false => (Edit::DeleteInArea(scene.area), None),
            };
            let proviso = Some(Proviso::Untraded { stakes, likeness });
            pipeline.push(Write { id, edit, proviso }, None).await?;
        }
        let outcome = pipeline.finish().await?;
        spared.extend(outcome.overtaken.into_iter().map(|id| (id, Doubt::Overtaken)));
        spared.extend(outcome.ridden.into_iter().map(|id| (id, Doubt::Ridden)));
    }
    Ok(Demolished { deleted: doomed - spared.len(), spared })
}
