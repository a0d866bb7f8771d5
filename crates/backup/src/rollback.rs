//! Putting one area of a live world back as a backup has it.
//!
//! All is decided in one [`Plan`], which is a function of the backup, the world and the scope. Objects are deleted
//! before any is created, so whoever carries a plan out saves it first, and takes it up again after an interruption.

mod creations;
mod demolition;
mod parcels;
mod plan;
mod planner;
mod scene;
mod scope;

use std::collections::BTreeMap;

use meridian_client::Client;
use meridian_world::{Area, Land, ObjectId, Parcel};

pub(crate) use self::creations::Creations;
use self::{demolition::demolish, scene::Scene};
pub use self::{
    plan::{Doubt, Plan, Step, Verb},
    scope::Scope,
};
use crate::{
    Baseline, Export, ImportError, Imported, Item, Rules, Skipped, checksum,
    import::{Loaded, load},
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
    /// The parcels that it was to set, but whose land had been given out by then.
    pub spared_parcels: Vec<Parcel>,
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
        let Export { rules, ruled_until, .. } = world;
        let first_reading = || ruled_until.into_iter().collect();
        let read_at = earlier.map_or_else(first_reading, |it| it.read_at.clone());
        let plan = Plan { read_at, ..planner::plan(&scene, &self.scope, earlier) };
        Ok(Rollback { plan, scene, scope: self.scope.clone(), rules })
    }

    /// Plans by an old `baseline`, and spares whatever has changed since. A file may take hours to come.
    pub async fn plan_since(
        &self,
        client: &Client,
        baseline: Baseline,
        earlier: Option<&Plan>,
    ) -> Result<Rollback, ImportError> {
        let plan = match earlier {
            Some(plan) => plan,
            // Nothing has been deleted yet.
            None => &Plan { owed: <_>::default(), ..self.plan(baseline, None).await?.plan },
        };
        self.plan(Baseline::read(client).await?, Some(plan)).await
    }
}

impl Rollback {
    /// What it will do.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// `on_progress` is told how many objects have been created. Only a saved [plan](Self::plan) can be taken up after
    /// an interruption.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<RolledBack, ImportError> {
        let Self { plan, scene, scope, rules } = self;
        let mut spared = demolish(client, &scene, &plan).await?;
        // From the first reading, so that a repeat sets no parcel that has had any ruling since, if only the first run's.
        let ruled_until = plan.read_at.clone().into_iter().collect();
        let world = Export { rules, ruled_until, ..Export::of_items([].iter())? };
        let (spared_parcels, skipped) =
            parcels::set(client, (&scene, &scope), &plan, world).await?;

        let creations =
            Creations { scene: &scene, plan: &plan, spared: &spared, land: client.world().land };
        // An import hangs a part only on what its file has, so the parents that stay count as the file's.
        let parents = creations.staying_parents();
        let parents = Vec::from_iter(parents.iter().map(|id| as_a_root(&scene.world[id])));
        let wanted = Export::of_items(creations.due().chain(&parents))?;
        let on_progress = |done| on_progress(done - parents.len() as u64);
        let Loaded { mut imported, taken, .. } =
            load(client, &wanted, Export::of_items(parents.iter())?, Some(&creations), on_progress)
                .await?;
        imported.present = imported.present - parents.len() + plan.unchanged;

        for it in std::mem::replace(&mut imported.skipped, skipped) {
            match it {
                Skipped::Deleted(id) => _ = spared.insert(id, Doubt::Overtaken),
                other => _ = imported.skipped.insert(other),
            }
        }
        let is_deleted =
            |(id, step): &(_, &Step)| step.verb != Verb::Create && !spared.contains_key(*id);
        let deleted = plan.steps.iter().filter(is_deleted).count();
        spared.extend(taken.into_iter().map(|id| (id, Doubt::Overtaken)));
        Ok(RolledBack { deleted, imported, spared, spared_parcels })
    }
}

fn as_a_root(item: &Item) -> Item {
    Item { object: item.detached(), ..item.clone() }
}
