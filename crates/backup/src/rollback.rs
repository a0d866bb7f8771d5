//! Putting one area of a live world back as a backup has it.
//!
//! All is decided in one [`Plan`], which is a function of the backup, the world and the scope. Objects are deleted
//! before any is created, so whoever carries a plan out saves it first, and takes it up again after an interruption.

mod demolition;
mod parcels;
mod plan;
mod planner;
mod scene;
mod scope;

use std::collections::BTreeMap;

use meridian_client::Client;
use meridian_world::{Area, HashMap, Land, ObjectId, RegionId, Ruling, SavedRule, Stamp};
use serde::Serialize;

use self::{
    demolition::{Demolished, demolish},
    scene::Scene,
};
pub use self::{
    plan::{Doubt, Plan, Step, Verb},
    scope::Scope,
};
use crate::{
    Baseline, Export, ImportError, Imported, Item, Rules,
    import::{Deletions, load},
};

/// What a [`Rollback`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RolledBack {
    /// Objects that it deleted, including those that it then created again.
    pub deleted: usize,
    /// What it then created.
    pub imported: Imported,
    /// The objects that had a step in its plan, but had changed by the time of that step.
    pub spared: BTreeMap<ObjectId, Doubt>,
}

/// A backup, and how much of it is to be put back.
pub struct Target<'a> {
    whole: &'a Export,
    part: Export,
    area: Area,
    scope: Scope,
}

/// A plan, and all that it takes to carry that out.
pub struct Rollback {
    plan: Plan,
    scene: Scene,
    scope: Scope,
    /// The world's.
    rules: Rules,
    ruled_until: HashMap<RegionId, Stamp>,
}

impl<'a> Target<'a> {
    /// Fails unless the `backup` has all of `area`.
    pub async fn new(
        backup: &'a Export,
        area: Area,
        scope: Scope,
        land: &Land,
    ) -> Result<Self, ImportError> {
        let part = backup.within(area).await?;
        part.check_has_all_regions(land)?;
        Ok(Self { whole: backup, part, area, scope })
    }

    /// Tells it from a target with other objects, another area or another scope.
    pub async fn checksum(&self) -> Result<u32, ImportError> {
        let mut sum = checksum(&(self.area, &self.scope, Vec::from_iter(self.part.rules.iter())));
        let add = |item: &Item| {
            sum = checksum(&(sum, item));
            Ok(())
        };
        self.part.visit(add).await?;
        Ok(sum)
    }

    /// Changes nothing. With an `earlier` plan for the same target, it plans only what is left of that.
    pub async fn plan(
        &self,
        Baseline(world): Baseline,
        earlier: Option<&Plan>,
    ) -> Result<Rollback, ImportError> {
        let scene = Scene::read(self.area, [self.whole, &self.part, &world]).await?;
        let plan = planner::plan(&scene, &self.scope, earlier);
        let Export { rules, ruled_until, .. } = world;
        Ok(Rollback { plan, scene, scope: self.scope.clone(), rules, ruled_until })
    }

    /// Plans by an old `baseline`, and spares whatever has changed since. A file may take hours to come.
    pub async fn plan_since(
        &self,
        client: &Client,
        baseline: Baseline,
        earlier: Option<&Plan>,
    ) -> Result<Rollback, ImportError> {
        let ruled_until = baseline.0.ruled_until.clone();
        let plan = match earlier {
            Some(plan) => plan,
            None => &self.plan(baseline, None).await?.plan,
        };
        Ok(Rollback { ruled_until, ..self.plan(Baseline::read(client).await?, Some(plan)).await? })
    }
}

impl Rollback {
    /// What it will do.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// `on_progress` is told how many objects have been created.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<RolledBack, ImportError> {
        let Self { plan, scene, scope, rules, ruled_until } = self;
        let Demolished { deleted, mut spared } = demolish(client, &scene, &plan).await?;

        let is_due = |id: &ObjectId| {
            plan.steps.get(id).is_some_and(|it| it.verb != Verb::Delete) && !spared.contains_key(id)
        };
        let due = || scene.file.iter().filter(|(id, _)| is_due(id));
        // An import hangs a part only on what its file has, so the parents that stay count as the file's.
        let hung = due().filter(|(id, _)| !plan.orphans.contains(id));
        let parents = hung.filter_map(|(&id, _)| scene.parent_then(id));
        let staying = parents.filter(|id| !plan.steps.contains_key(id));
        let supports = BTreeMap::from_iter(staying.map(|id| (id, as_a_root(&scene.world[&id]))));
        let mut wanted = Export::of_items(due().map(|(_, it)| it).chain(supports.values()))?;
        // One region lists a parcel, and an interrupted run may have left the others without it.
        let is_kept = |it: &&_| scope.has_parcel(it) && scene.kept_parcels.contains(&it.plot());
        for parcel in scene.file_parcels.iter().filter(is_kept).chain(&plan.parcels) {
            wanted.rules.insert(SavedRule::Ruling(Ruling::Parcel(parcel.clone())));
        }
        let world = Export { rules, ruled_until, ..Export::of_items(supports.values())? };
        let on_progress = |done: u64| on_progress(done - supports.len() as u64);
        let mut loaded = load(client, &wanted, world, Deletions::AreUndone, on_progress).await?;
        loaded.imported.present = loaded.imported.present - supports.len() + plan.unchanged;
        spared.extend(loaded.taken.into_iter().map(|id| (id, Doubt::Overtaken)));
        Ok(RolledBack { deleted, imported: loaded.imported, spared })
    }
}

fn checksum(value: &impl Serialize) -> u32 {
    crc32fast::hash(&postcard::to_allocvec(value).expect("it is plain data"))
}

fn as_a_root(item: &Item) -> Item {
    Item { object: item.detached(), ..item.clone() }
}
