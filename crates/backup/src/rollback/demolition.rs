//! Deleting what a plan names, in a world that doesn't hold still.
//!
//! A part takes no version when its group moves. So a group goes from the top down, and nothing is taken off an
//! object that turns out to stay.
//!
//! Nothing in the world says who deleted an object. So the groups that are to be put back go last, those with private
//! properties last of all, and their ids are noted as owed only just before.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    iter::successors,
};

use meridian_client::Client;
use meridian_world::{Edit, HashMap, Likeness, ObjectId, Proviso};

use super::{Doubt, Plan, Verb, recheck, scene::Scene};
use crate::{
    ImportError,
    item::in_regions,
    pipeline::{Pipeline, Write},
};

pub(super) struct Demolished {
    pub deleted: usize,
    /// The doomed objects that have got away, or that somebody else has deleted first.
    pub spared: BTreeMap<ObjectId, Doubt>,
}

pub(super) async fn demolish(
    client: &Client,
    scene: &Scene,
    plan: &Plan,
    mut note_owed: impl FnMut(&BTreeSet<ObjectId>) -> io::Result<()>,
) -> Result<Demolished, ImportError> {
    let is_doomed = |id: &ObjectId| plan.steps.get(id).is_some_and(|it| it.verb != Verb::Create);
    let is_put_back = |id: &ObjectId| plan.steps[id].verb == Verb::PutBack;
    let is_valuable = |id: &ObjectId| is_put_back(id) && plan.steps[id].has_private_properties;
    let doomed_parent = |id: &ObjectId| scene.parent_now(*id).filter(is_doomed);
    let above = |id| successors(doomed_parent(&id), doomed_parent);
    let top = |id| above(id).last().unwrap_or(id);
    let doomed = Vec::from_iter(plan.steps.keys().copied().filter(is_doomed));
    let (mut turns, mut parts) = (HashMap::<_, u8>::default(), HashMap::<_, Vec<_>>::default());
    for &id in &doomed {
        above(id).for_each(|above| parts.entry(above).or_default().push(id));
        let turn = turns.entry(top(id)).or_default();
        *turn = (*turn).max(u8::from(is_put_back(&id)) + u8::from(is_valuable(&id)));
    }
    let mut rounds = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for &id in &doomed {
        rounds.entry(turns[&top(id)]).or_default().entry(above(id).count()).or_default().push(id);
    }
    let (mut owed, mut spared) = (plan.owed.clone(), BTreeMap::new());
    let mut owe = |ids: BTreeSet<ObjectId>| {
        if ids != owed {
            note_owed(&ids).map_err(ImportError::Unnoted)?;
            owed = ids;
        }
        Ok::<_, ImportError>(())
    };
    let mut begun = Vec::new();
    let owed_of = |begun: &[ObjectId], spared: &BTreeMap<_, _>| {
        begun.iter().filter(|it| !spared.contains_key(*it)).chain(&plan.owed).copied().collect()
    };
    // An earlier run's deletion may still have been on its way.
    let is_anothers_doing = |id: &ObjectId| is_put_back(id) && !plan.owed.contains(id);
    for levels in rounds.into_values() {
        // A deletion takes a group's parts along, and doesn't say if one had gone before.
        let hung = levels.range(1..).flat_map(|it| it.1).copied();
        let gone = recheck::missing(client, hung.filter(is_valuable).filter(is_anothers_doing));
        spared.extend(gone.await?.into_iter().map(|id| (top(id), Doubt::Overtaken)));
        let ids = levels.values().flatten().copied();
        begun.extend(ids.filter(|&id| is_put_back(&id) && !spared.contains_key(&top(id))));
        owe(owed_of(&begun, &spared))?;
        for (depth, level) in levels {
            let mut pipeline = Pipeline::new(client);
            for id in level {
                let parents_doubt = doomed_parent(&id).and_then(|it| spared.get(&it));
                if let Some(&doubt) = parents_doubt.or(spared.get(&id)) {
                    spared.insert(id, doubt);
                    continue;
                }
                let parts = parts.remove(&id).unwrap_or_default();
                pipeline.push(deletion(id, parts, scene, is_put_back(&id)), None).await?;
            }
            let outcome = pipeline.finish().await?;
            let forestalled =
                outcome.missing.into_iter().filter(|it| depth == 0 && is_anothers_doing(it));
            spared.extend(
                outcome.overtaken.into_iter().chain(forestalled).map(|id| (id, Doubt::Overtaken)),
            );
            spared.extend(outcome.ridden.into_iter().map(|id| (id, Doubt::Ridden)));
        }
    }
    owe(owed_of(&begun, &spared))?;
    Ok(Demolished { deleted: doomed.len() - spared.len(), spared })
}

fn deletion(id: ObjectId, parts: Vec<ObjectId>, scene: &Scene, is_put_back: bool) -> Write {
    let item = &scene.world[&id];
    let stakes = parts.into_iter().chain([id]).map(|id| (id, scene.world[&id].stake())).collect();
    // What is fetched goes wherever it is, if it is still the same thing, and its parts go after it.
    let (edit, likeness) = match is_put_back && !scene.inside.contains(&id) {
        true => (Edit::Delete, Some(Likeness::of(&item.object, in_regions(item.life)))),
        false => (Edit::DeleteInArea(scene.area), None),
    };
    Write { id, edit, proviso: Some(Proviso::Untraded { stakes, likeness }) }
}
