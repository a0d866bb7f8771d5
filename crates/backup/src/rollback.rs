//! Putting one area of a live world back as a backup has it.
//!
//! All is decided in one [`Plan`], which is a function of the backup, the world and the scope. Objects are deleted
//! before any is created, so whoever carries a plan out saves it first, and takes it up again after an interruption.

mod demolition;
mod parcels;
mod plan;
mod planner;
mod recheck;
mod scene;
mod scope;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    iter::successors,
};

use meridian_client::Client;
use meridian_world::{
    Area, HashMap, Land, MAX_GROUP_DEPTH, ObjectId, Parcel, RegionId, Ruling, SavedRule, Stamp,
};

use self::{
    demolition::{Demolished, demolish},
    scene::Scene,
};
pub use self::{
    plan::{Doubt, Plan, Step, Verb},
    scope::Scope,
};
use crate::{
    Baseline, Export, ImportError, Imported, Item, Rules, checksum,
    import::{Deletions, Loaded, load},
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

    /// `on_progress` is told how many objects have been created. This can't be taken up after an interruption.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<RolledBack, ImportError> {
        self.carry_out_noting(client, |_| Ok(()), on_progress).await
    }

    /// The same, but `note_owed` must save each new value of [`Plan::owed`] durably.
    pub async fn carry_out_noting(
        self,
        client: &Client,
        note_owed: impl FnMut(&BTreeSet<ObjectId>) -> io::Result<()>,
        on_progress: impl Fn(u64),
    ) -> Result<RolledBack, ImportError> {
        let Self { mut plan, scene, scope, rules, ruled_until } = self;
        let Demolished { deleted, mut spared } = demolish(client, &scene, &plan, note_owed).await?;

        let is_due = |id: &ObjectId| {
            plan.steps.get(id).is_some_and(|it| it.verb != Verb::Delete) && !spared.contains_key(id)
        };
        let parent = |id: &ObjectId| {
            scene.parent_then(*id).filter(|_| is_due(id) && !plan.orphans.contains(id))
        };
        let support = |id| {
            let mut above = successors(parent(&id), parent).take(MAX_GROUP_DEPTH);
            above.find(|it| !plan.steps.contains_key(it))
        };
        let due = scene.file.values().filter(|it| is_due(&it.object.id));
        let (parts, groups): (Vec<_>, Vec<_>) = due.partition(|it| support(it.object.id).is_some());
        let mut supports = BTreeSet::from_iter(parts.iter().filter_map(|it| support(it.object.id)));

        let mut wanted = Export::of_items(groups.into_iter())?;
        let spared_parcels = parcels::take_overtaken(client, &mut plan.parcels, &rules).await?;
        // One region lists a parcel, and an interrupted run may have left the others without it.
        let is_kept = |it: &&_| scope.has_parcel(it) && scene.kept_parcels.contains(&it.plot());
        for parcel in scene.file_parcels.iter().filter(is_kept).chain(&plan.parcels) {
            wanted.rules.insert(SavedRule::Ruling(Ruling::Parcel(parcel.clone())));
        }
        let world = Export { rules, ruled_until, ..Export::of_items([].iter())? };
        let Loaded { mut imported, taken, .. } =
            load(client, &wanted, world, Deletions::AreUndone, &on_progress).await?;

        // The parts of what stays come last, so that nothing comes between them and the look at their parents.
        let overtaken =
            recheck::overtaken(client, (&scene, &plan), supports.iter().copied()).await?;
        overtaken.iter().for_each(|id| _ = supports.remove(id));
        // An import hangs a part only on what its file has, so the parents that stay count as the file's.
        let supports = Vec::from_iter(supports.iter().map(|id| as_a_root(&scene.world[id])));
        let wanted = Export::of_items(parts.into_iter().chain(&supports))?;
        let world = Export::of_items(supports.iter())?;
        let on_progress =
            |done| on_progress(imported.created as u64 + done - supports.len() as u64);
        let hung = load(client, &wanted, world, Deletions::AreUndone, on_progress).await?;
        imported.created += hung.imported.created;
        imported.present += hung.imported.present - supports.len() + plan.unchanged;
        imported.detached.extend(hung.imported.detached);
        let changed = taken.into_iter().chain(hung.taken).chain(overtaken);
        spared.extend(changed.map(|id| (id, Doubt::Overtaken)));
        Ok(RolledBack { deleted, imported, spared, spared_parcels })
    }
}

fn as_a_root(item: &Item) -> Item {
    Item { object: item.detached(), ..item.clone() }
}
