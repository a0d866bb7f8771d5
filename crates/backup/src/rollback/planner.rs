//! Works a [`Plan`] out. It drafts the steps, spares whatever they put in doubt, and drafts them again until nothing is.

use std::collections::BTreeMap;

use meridian_world::{HashSet, ObjectId, Version};

use super::{Doubt, Plan, Scope, Step, Verb, parcels, scene::Scene};
use crate::{Coverage, Item, item::FIRST_LIFE};

/// With an `earlier` plan, the new one is what is left of that: it has no step for any other object.
pub(super) fn plan(scene: &Scene, scope: &Scope, earlier: Option<&Plan>) -> Plan {
    let mut planner =
        Planner { scene, scope, earlier, spared: BTreeMap::new(), doomed: HashSet::default() };
    let mut doubts = planner.doubts(Planner::doubt_of_id);
    loop {
        planner.spare(doubts);
        planner.draft();
        // Each kind of doubt may go away with the steps that an earlier kind takes out.
        let kinds =
            [Planner::doubt_of_deletion, Planner::doubt_of_rider, Planner::doubt_of_parting];
        match kinds.into_iter().map(|kind| planner.doubts(kind)).find(|it| !it.is_empty()) {
            Some(more) => doubts = more,
            None => return planner.finish(),
        }
    }
}

struct Planner<'a> {
    scene: &'a Scene,
    scope: &'a Scope,
    earlier: Option<&'a Plan>,
    spared: BTreeMap<ObjectId, Doubt>,
    /// The world's objects that the draft deletes, for good or to put them back.
    doomed: HashSet<ObjectId>,
}

/// An object to spare, and why.
type Finding = Option<(ObjectId, Doubt)>;

/// What is in scope.
impl Planner<'_> {
    fn ids(&self) -> impl Iterator<Item = ObjectId> {
        let Scene { file, world, .. } = self.scene;
        file.keys().chain(world.keys().filter(|id| !file.contains_key(id))).copied()
    }

    /// Whether `item` passes the filter, or its object does in its other state.
    fn passes(&self, item: &Item) -> bool {
        let id = item.object.id;
        let mut states = self.scene.then(id).into_iter().chain(self.scene.world.get(&id));
        self.scope.passes(item)
            || self.scene.is_same_object(id) && states.any(|it| self.scope.passes(it))
    }

    /// Whether the area is to have the backup's object with this id.
    fn wants(&self, id: ObjectId) -> bool {
        let Some(then) = self.scene.file.get(&id) else { return false };
        let Some(earlier) = self.earlier else { return self.passes(then) };
        earlier.steps.get(&id).is_some_and(|step| {
            step.verb != Verb::Delete && self.scene.world.get(&id).is_none_or(|it| step.is_for(it))
        })
    }

    /// Whether the world's object with this id may be deleted.
    fn touches(&self, id: ObjectId) -> bool {
        self.scene.world.get(&id).is_some_and(|now| match self.earlier {
            Some(earlier) => earlier.steps.get(&id).is_some_and(|it| it.is_for(now)),
            None => self.passes(now),
        })
    }

    /// Whether the earlier plan may have deleted it to put it back. Then no doubt may keep it from being created.
    fn is_owed(&self, id: ObjectId) -> bool {
        self.earlier.is_some_and(|it| it.owed.contains(&id)) && !self.scene.world.contains_key(&id)
    }

    /// Whether the world has the backup's object just so, or else put down in its place.
    fn is_as_in_file(&self, id: ObjectId) -> bool {
        let both = self.scene.file.get(&id).zip(self.scene.world.get(&id));
        both.is_some_and(|(then, now)| {
            then.is_in_place_as(&now.object) || then.is_detached_as(&now.object)
        })
    }
}

/// The steps.
impl Planner<'_> {
    fn draft(&mut self) {
        self.doomed.clear();
        loop {
            let is_open = |id: &_| !self.doomed.contains(id) && !self.spared.contains_key(id);
            let open = self.scene.world.keys().copied().filter(is_open);
            let more = Vec::from_iter(open.filter(|&id| self.must_go(id)));
            if more.is_empty() {
                return;
            }
            self.doomed.extend(more);
        }
    }

    fn must_go(&self, id: ObjectId) -> bool {
        let (scene, now) = (self.scene, &self.scene.world[&id]);
        let lost_parent = scene.parent_now(id).filter(|it| self.doomed.contains(it));
        let is_in_place = || scene.file[&id].is_in_place_as(&now.object);
        if !self.touches(id) {
            // A part that the filter leaves out comes along with its thing, if that changes nothing about it.
            let is_carried = scene.lasting_parent(id).is_some_and(|it| self.is_created(it));
            self.earlier.is_none() && is_carried && is_in_place()
        } else if self.wants(id) {
            lost_parent.is_some()
                || !is_in_place() && (self.can_hang(id) || !self.is_as_in_file(id))
        } else {
            // What hangs from an object that is fetched is put down where it is, which may be in the area.
            let falls_inside =
                |parent| scene.area.contains(now.world.place) || !self.is_created(parent);
            scene.inside.contains(&id) || lost_parent.is_some_and(falls_inside)
        }
    }

    fn is_created(&self, id: ObjectId) -> bool {
        match self.scene.world.contains_key(&id) {
            true => self.doomed.contains(&id) && (self.wants(id) || !self.touches(id)),
            false => self.wants(id) && !self.spared.contains_key(&id),
        }
    }

    /// Whether a part's parent will be the backup's, and stand in the area, on that layer and with that owner.
    fn can_hang(&self, id: ObjectId) -> bool {
        let Some(parent) = self.scene.parent_then(id) else { return false };
        let stays = |(then, now): (&Item, &Item)| {
            (then.imported_life() == now.life || self.is_as_in_file(parent))
                && (then.owner(), then.layer) == (now.owner(), now.layer)
                && self.scene.inside.contains(&parent)
                && !self.doomed.contains(&parent)
        };
        self.is_created(parent)
            || self.scene.file.get(&parent).zip(self.scene.world.get(&parent)).is_some_and(stays)
    }

    fn finish(self) -> Plan {
        let (scene, mut plan) = (self.scene, parcels::plan(self.scene, self.scope, self.earlier));
        plan.owed.extend(self.earlier.iter().flat_map(|it| &it.owed));
        for id in self.ids() {
            let (now, is_created) = (scene.world.get(&id), self.is_created(id));
            let verb = match now {
                None => is_created.then_some(Verb::Create),
                Some(_) if is_created => Some(Verb::PutBack),
                Some(_) => self.doomed.contains(&id).then_some(Verb::Delete),
            };
            if let Some(verb) = verb {
                plan.steps.insert(id, Step::new(verb, now.unwrap_or_else(|| &scene.file[&id])));
                plan.owed.extend((verb == Verb::PutBack).then_some(id));
                let is_part = is_created && scene.parent_then(id).is_some();
                plan.orphans.extend((is_part && !self.can_hang(id)).then_some(id));
                continue;
            }
            let loses_parent = scene.parent_now(id).is_some_and(|it| self.doomed.contains(&it));
            plan.put_down.extend(loses_parent.then_some(id));
            let earlier_doubt = self.earlier.and_then(|it| it.spared.get(&id));
            let has_earlier_step = self.earlier.is_some_and(|it| it.steps.contains_key(&id));
            match (earlier_doubt.or(self.spared.get(&id)), scene.file.get(&id)) {
                (Some(&doubt), _) => _ = plan.spared.insert(id, doubt),
                (None, None) => {}
                (None, Some(then)) if !self.passes(then) && !has_earlier_step => {
                    plan.spared.extend(now.is_none().then_some((id, Doubt::FilteredOut)));
                }
                (None, Some(_)) if self.is_as_in_file(id) => plan.unchanged += 1,
                (None, Some(_)) => _ = plan.spared.insert(id, Doubt::Overtaken),
            }
        }
        plan
    }
}

/// What is in doubt.
impl Planner<'_> {
    fn doubts(&self, of: fn(&Self, ObjectId) -> Finding) -> Vec<(ObjectId, Doubt)> {
        self.ids().filter_map(|id| of(self, id)).collect()
    }

    /// Spares some objects whole: with the parts that they have, and those that the backup gives them.
    fn spare(&mut self, mut doubts: Vec<(ObjectId, Doubt)>) {
        while !doubts.is_empty() {
            self.spared.extend(doubts);
            doubts = self.doubts(Self::doubt_of_parent);
        }
    }

    fn doubt_of_parent(&self, id: ObjectId) -> Finding {
        if self.spared.contains_key(&id) || self.is_owed(id) {
            return None;
        }
        let scene = self.scene;
        let is_the_files = |parent: &ObjectId| match scene.world.contains_key(parent) {
            true => scene.is_same_object(*parent),
            false => !scene.avatars.contains(parent),
        };
        let then = scene.parent_then(id).filter(is_the_files).filter(|_| self.wants(id));
        scene
            .parent_now(id)
            .into_iter()
            .chain(then)
            .find_map(|it| Some((id, *self.spared.get(&it)?)))
    }

    /// What no step could change.
    fn doubt_of_id(&self, id: ObjectId) -> Finding {
        let now = self.scene.world.get(&id);
        let step = self.earlier.and_then(|it| it.steps.get(&id));
        let doubt = if self.scope.spares(now.or(self.scene.file.get(&id))?) && !self.is_owed(id) {
            Doubt::Asked
        } else if step.is_some_and(|it| it.verb == Verb::PutBack)
            && now.is_none()
            && !self.is_owed(id)
        {
            Doubt::Overtaken
        } else if step.zip(now).is_some_and(|(step, now)| !step.is_for(now)) {
            (!self.is_as_in_file(id)).then_some(Doubt::Overtaken)?
        } else {
            let is_anothers =
                self.scene.avatars.contains(&id) || now.is_some() && !self.touches(id);
            (self.wants(id) && is_anothers).then_some(Doubt::Taken)?
        };
        Some((id, doubt))
    }

    fn doubt_of_deletion(&self, id: ObjectId) -> Finding {
        let scene = self.scene;
        let (then, now) =
            (scene.then(id), scene.world.get(&id).filter(|_| self.doomed.contains(&id))?);
        let is_away = self.is_created(id) && !scene.inside.contains(&id);
        let is_traded = match then.filter(|_| scene.is_same_object(id) || self.is_created(id)) {
            Some(then) => !then.has_games_values_of(now),
            None => !now.private().is_empty(),
        };
        let doubt = match then {
            Some(then) if !self.scope.undoes_sales && then.owner() != now.owner() => Doubt::Sold,
            Some(then) if is_away && !then.lives_on_as(now) => {
                let is_unknown = then.life.0 == 0 && then.looks_like(now);
                if is_unknown { Doubt::Lookalike } else { Doubt::Taken }
            }
            Some(_) if !scene.file.contains_key(&id) && scene.is_same_object(id) => Doubt::Brought,
            _ if !self.scope.undoes_sales && is_traded => Doubt::Traded,
            _ if scene.is_same_object(id) => return None,
            _ => match (scene.coverage, now.created_at()) {
                (Coverage::Whole, _) => return None,
                (Coverage::Unmarked(newest), created) => {
                    let created = created.or((now.life == FIRST_LIFE).then_some(Version(0)));
                    (created? < newest).then_some(Doubt::Undated)?
                }
                (Coverage::Part(Some(newest)), Some(it)) => {
                    (it <= newest).then_some(Doubt::Brought)?
                }
                (Coverage::Part(_), _) => Doubt::Undated,
            },
        };
        Some((id, doubt))
    }

    fn doubt_of_rider(&self, id: ObjectId) -> Finding {
        let top = self.scene.top(id);
        (self.doomed.contains(&id) && self.scene.ridden.contains(&top))
            .then_some((top, Doubt::Ridden))
    }

    /// No link is broken that the backup and the world both have, unless the part is sold or was asked for.
    fn doubt_of_parting(&self, id: ObjectId) -> Finding {
        let parent = self.scene.lasting_parent(id)?;
        let is_let_go = matches!(self.spared.get(&id), Some(Doubt::Asked | Doubt::Sold))
            || self.earlier.is_some_and(|it| it.put_down.contains(&id));
        match [id, parent].map(|it| self.doomed.contains(&it)) {
            [false, true] if !is_let_go => Some((parent, Doubt::Entangled)),
            [true, false] if !self.can_hang(id) => Some((id, Doubt::Entangled)),
            _ => None,
        }
    }
}
