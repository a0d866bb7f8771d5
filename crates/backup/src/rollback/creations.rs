//! The provisos of a rollback's creations. A plan may be minutes old by then, or days, so the regions judge each one.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use meridian_world::{
    Claim, Land, MAX_GROUP_DEPTH, ObjectId, Place, Provenance, Proviso, Stake, Support,
};

use super::{Doubt, Plan, Verb, scene::Scene};
use crate::{Item, item::in_regions};

/// What is left of a plan once its deletions have been made.
pub(crate) struct Creations<'a> {
    pub(super) scene: &'a Scene,
    pub(super) plan: &'a Plan,
    /// The objects that have got away from their deletions.
    pub(super) spared: &'a BTreeMap<ObjectId, Doubt>,
    pub(super) land: Land,
}

impl Creations<'_> {
    /// The backup's objects that are to be created.
    pub(super) fn due(&self) -> impl Iterator<Item = &Item> {
        self.scene.file.values().filter(|it| self.is_due(it.object.id))
    }

    /// The world's objects that stay, and are to be given parts.
    pub(super) fn staying_parents(&self) -> BTreeSet<ObjectId> {
        let parents = self.due().filter_map(|it| self.parent_to_be(it.object.id));
        parents.filter(|it| !self.plan.steps.contains_key(it)).collect()
    }

    /// That for one of the [due](Self::due) objects. It is to hang from any `parent`, which may be among those
    /// that had to be created `detached`.
    pub(crate) fn proviso(
        &self,
        item: &Item,
        past: Provenance,
        parent: Option<ObjectId>,
        detached: &BTreeSet<ObjectId>,
    ) -> Proviso {
        let id = item.object.id;
        let read_at = self.plan.read_at.get(&self.land.home_of(id)).copied();
        let claim = match self.plan.owed.contains(&id) {
            true => Claim::Owed,
            false => Claim::MissingSince(read_at.unwrap_or_default()),
        };
        let above = |id: &ObjectId| match self.is_due(*id) {
            true => self.parent_to_be(*id).filter(|_| !detached.contains(id)),
            false => self.scene.parent_now(*id).filter(|&it| !self.has_step(it)),
        };
        let chain = successors(parent, above).take(MAX_GROUP_DEPTH + 1);
        let (stakes, places): (_, Vec<_>) = chain.filter_map(|it| self.expected(it)).unzip();
        // What was put down may have landed beyond the edge.
        let area = places.last().filter(|&&it| self.scene.area.contains(it));
        let support = Support { stakes, area: area.map(|_| self.scene.area) };
        Proviso::Restored(in_regions(item.imported_life()), past, claim, support)
    }

    /// What an ancestor is to have by now, and where it stands if it has no parent.
    fn expected(&self, id: ObjectId) -> Option<(Stake, Place)> {
        Some(if self.is_due(id) {
            let then = self.scene.file.get(&id)?;
            (Stake::of(&then.object, in_regions(then.imported_life())), then.detached().pose.place)
        } else {
            self.scene.world.get(&id).map(|now| (now.stake(), now.world.place))?
        })
    }

    fn has_step(&self, id: ObjectId) -> bool {
        self.plan.steps.contains_key(&id) && !self.spared.contains_key(&id)
    }

    fn is_due(&self, id: ObjectId) -> bool {
        self.has_step(id) && self.plan.steps[&id].verb != Verb::Delete
    }

    fn parent_to_be(&self, id: ObjectId) -> Option<ObjectId> {
        self.scene.parent_then(id).filter(|_| !self.plan.orphans.contains(&id))
    }
}
