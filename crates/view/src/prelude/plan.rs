//! All that must change together, for a client to be shown one moment.
//!
//! Whatever the client has hanging from the moment's line moves with it. So each such child needs *proof* that it still
//! hung there: a commit that names its tie. Any other gets its next news in the same frame, and so on from there.

use meridian_feed::Observation;
use meridian_world::{
    HashMap, Layer, MAX_GROUP_DEPTH, Object, ObjectId, Pose, Version, Viewpoint, world_pose,
};

use super::{Prelude, history::Moment, versions::Standing};
use crate::{Key, Life};

/// Why a moment can't be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hindrance {
    /// Some news is still to come.
    Passing,
    /// The client has gone past it.
    Lasting,
    /// No set with its emitter would be right, since neither that nor anything on it was in sight.
    Unseen,
}

/// A state that the client is to have.
#[derive(Clone, Copy)]
pub(super) struct Shown<'a> {
    pub state: &'a Object,
    pub life: Life,
    pub standing: Standing,
    /// How it stood in the world.
    pose: Pose,
    layer: Layer,
}

#[derive(Clone, Copy)]
pub(super) enum Fate<'a> {
    Stays(Shown<'a>),
    /// No state that is older than this one, which is the cause, may follow.
    Leaves(Version),
}

pub(super) struct Plan<'p, 'a> {
    prelude: &'p Prelude<'a>,
    fates: HashMap<ObjectId, Fate<'a>>,
    order: Vec<ObjectId>,
    /// For each parent, what the plan has hung from it. Some of that may leave after all.
    hung: HashMap<ObjectId, Vec<ObjectId>>,
    /// Where its frame is seen from.
    pub from: Viewpoint,
    /// The members that it hangs something from, and that must stay as the client has them.
    pub bearers: Vec<ObjectId>,
}

impl<'p, 'a> Plan<'p, 'a> {
    /// For a `moment`, or with none for a frame that has only events.
    ///
    /// It begins with the client's avatar, which is `seen_from` there, or else with the newest.
    pub fn of(
        prelude: &'p Prelude<'a>,
        moment: Option<Moment<'a>>,
        seen_from: Option<&Viewpoint>,
    ) -> Result<Self, Hindrance> {
        let mut plan = Self::empty(prelude, seen_from.unwrap_or(prelude.from));
        if let Some(moment) = moment {
            if plan.is_hidden(moment) {
                return Err(Hindrance::Unseen);
            }
            plan.add(plan.line_of(moment)?, Some(moment))?;
        }
        if seen_from.is_none() {
            let avatar = prelude.viewer.avatar_key.ok_or(Hindrance::Passing)?;
            plan.add(plan.newest_line(avatar)?, None)?;
        } else {
            plan.follow_avatar()?;
        }
        plan.finish(moment)
    }

    /// For a `moment` whose emitter is hung from its nearest ancestor in the set, as the client has that.
    pub fn on_held(
        prelude: &'p Prelude<'a>,
        moment: Moment<'a>,
        from: &Viewpoint,
    ) -> Result<Self, Hindrance> {
        let (mut plan, origin) = (Self::empty(prelude, from), &moment.logged.event.origin);
        let is_member = |&level: &usize| {
            let member = prelude.members.get(moment.line[level].id);
            member.is_some_and(|it| !it.life.is_before(origin.created(level)))
        };
        let count = (1..moment.line.len()).find(is_member).ok_or(Hindrance::Lasting)?;
        let held = plan.ancestors_of(&moment.line[count - 1]);
        // A later state may no longer list the emitter.
        let is_later = |it: &Object| moment.version_of(it.id).is_some_and(|own| own < it.version);
        let root = held.last().filter(|_| !held.iter().any(is_later) && !plan.is_hidden(moment));
        let layer = root.ok_or(Hindrance::Lasting)?.data.extras().layer;
        let own = &moment.line[..count];
        plan.add(plan.line_on(moment, (own, &held), layer)?, Some(moment))?;
        plan.bearers.extend(held.iter().map(|it| it.id));
        plan.follow_avatar()?;
        let plan = plan.finish(Some(moment))?;
        let is_left_alone = |id| match plan.fates.get(id) {
            Some(Fate::Stays(it)) => it.standing == Standing::Holds,
            other => other.is_none(),
        };
        if plan.bearers.iter().all(is_left_alone) { Ok(plan) } else { Err(Hindrance::Lasting) }
    }

    fn empty(prelude: &'p Prelude<'a>, from: &Viewpoint) -> Self {
        let (fates, order, hung, bearers) = Default::default();
        Self { prelude, fates, order, hung, from: from.clone(), bearers }
    }

    fn finish(mut self, moment: Option<Moment>) -> Result<Self, Hindrance> {
        self.let_go();
        if self.tells_a_secret() {
            return Err(Hindrance::Unseen);
        }
        let emitter = moment.filter(|it| it.logged.is_emitted).map(|it| it.logged.id);
        match emitter.map(|id| self.fates[&id]) {
            Some(Fate::Leaves(_)) => Err(Hindrance::Unseen),
            _ => Ok(self),
        }
    }

    /// In the order in which they were decided.
    pub fn into_fates(self) -> Vec<(ObjectId, Fate<'a>)> {
        self.order.iter().map(|id| (*id, self.fates[id])).collect()
    }

    fn set(&mut self, id: ObjectId, fate: Fate<'a>) {
        if self.fates.insert(id, fate).is_none() {
            self.order.push(id);
        }
    }

    /// No layer hides a moment of the viewer's own avatar, whose line has only that and what it rides.
    fn is_hidden(&self, Moment { logged, .. }: Moment) -> bool {
        logged.id != self.prelude.viewer.avatar && !self.from.allows(logged.event.layer)
    }

    /// Whether it sends anything from a layer that the viewer may not see, in its frame or in the main one. A viewer is
    /// always sent its avatar, and what that rides.
    fn tells_a_secret(&self) -> bool {
        let planned = |id| match self.fates.get(&id) {
            Some(Fate::Stays(it)) => Some(it),
            _ => None,
        };
        let avatar = planned(self.prelude.viewer.avatar);
        let ridden = std::iter::successors(avatar, |it| planned(it.state.data.parent()?));
        self.order.iter().filter_map(|&id| planned(id)).any(|it| {
            it.standing == Standing::Lacks
                && !(self.from.allows(it.layer) && self.prelude.from.allows(it.layer))
                && ridden.clone().all(|own| own.state.id != it.state.id)
        })
    }

    fn line_of(&self, moment: Moment<'a>) -> Result<Vec<Shown<'a>>, Hindrance> {
        self.line_on(moment, (moment.line, &[]), moment.logged.event.layer)
    }

    /// The first states of a moment's `line`, placed by those and by the states `above` them, whose root has this `layer`.
    fn line_on(
        &self,
        moment: Moment<'a>,
        (line, above): (&'a [Object], &[Object]),
        layer: Layer,
    ) -> Result<Vec<Shown<'a>>, Hindrance> {
        let find = |id| line.iter().chain(above).find(|it| it.id == id);
        let shown = |(level, state): (usize, &'a Object)| {
            let pose =
                world_pose(state, &self.prelude.view.land, find).ok_or(Hindrance::Lasting)?;
            let life = Life::created_at(moment.logged.event.origin.created(level));
            let standing = self.standing((state, life), Some((moment, level)))?;
            Ok(Shown { state, life, standing, pose, layer })
        };
        line.iter().enumerate().map(shown).collect()
    }

    /// What the client would have of an object after the plan, if that is known.
    fn state_of(&self, id: ObjectId) -> Option<Object> {
        match self.fates.get(&id) {
            Some(Fate::Stays(it)) => Some(it.state.clone()),
            _ => self.prelude.state_held(id),
        }
    }

    /// The same of all that it would hang a `state` from, as far up as that is known.
    fn ancestors_of(&self, state: &Object) -> Vec<Object> {
        let above = |it: &Object| self.state_of(it.data.parent()?);
        std::iter::successors(above(state), above).take(MAX_GROUP_DEPTH).collect()
    }

    /// The mirror's states of an object and of its ancestors.
    fn newest_line(&self, key: Key) -> Result<Vec<Shown<'a>>, Hindrance> {
        let (objects, index) = (&self.prelude.view.objects, &self.prelude.view.index);
        let shown = |key| {
            let (state, life) = (&objects.entry(key).object, objects.life(key));
            let pose = objects.placed(key, index).ok_or(Hindrance::Passing)?;
            let standing = self.standing((state, life), None)?;
            Ok(Shown { state, life, standing, pose, layer: index.layer(key) })
        };
        index.upward(key).map(shown).collect()
    }

    fn standing(
        &self,
        of: (&Object, Life),
        origin: Option<(Moment, usize)>,
    ) -> Result<Standing, Hindrance> {
        match self.fates.get(&of.0.id) {
            None => self.prelude.standing(of, origin),
            Some(Fate::Stays(it)) if it.state.version == of.0.version => Ok(Standing::Holds),
            Some(_) => Err(Hindrance::Lasting),
        }
    }

    /// Takes in a `line`, which is that of a `moment` or else the mirror's, and decides on all that it would move.
    fn add(&mut self, line: Vec<Shown<'a>>, moment: Option<Moment>) -> Result<(), Hindrance> {
        for &shown in &line {
            let Object { id, data, .. } = shown.state;
            if !self.fates.contains_key(id) {
                self.set(*id, Fate::Stays(shown));
                data.parent().into_iter().for_each(|it| self.hung.entry(it).or_default().push(*id));
            }
        }
        let moving = line.iter().rev().skip_while(|it| it.standing == Standing::Holds);
        let mut bearers = Vec::from_iter(moving.map(|it| it.state.id));
        while let Some(bearer) = bearers.pop() {
            for child in self.children_of(bearer)? {
                match self.prelude.is_tied(child, moment) {
                    true => bearers.push(child),
                    false => self.add_news_of(child)?,
                }
            }
        }
        Ok(())
    }

    /// The members that hang from an object, and have no fate yet.
    fn children_of(&self, id: ObjectId) -> Result<Vec<ObjectId>, Hindrance> {
        if self.prelude.pinned.contains(&id) {
            return Err(Hindrance::Passing);
        }
        let children = self.prelude.members.children_of(id);
        Ok(children.filter(|it| !self.fates.contains_key(it)).collect())
    }

    /// Takes news of a `child` that is later than what the client has: its last landing so far, or else the earliest to come.
    fn add_news_of(&mut self, child: ObjectId) -> Result<(), Hindrance> {
        if self.fates.contains_key(&child) {
            return Ok(());
        }
        let Prelude { view, history, members, .. } = self.prelude;
        let held = self.prelude.version_on_parent(child);
        let moments = history.landings_behind(child).chain(history.ahead(child));
        let mut later = moments.filter(|it| it.version_of(child) > Some(held));
        let next = later.find(|&it| self.is_hidden(it) || self.line_of(it).is_ok());
        let until = next.and_then(|it| it.version_of(child));
        // Where its ancestors had taken it is no cause, once the client may have later states of those.
        let is_carried = self.prelude.viewer.looked == 0
            || members.upward(child).skip(1).any(|it| self.prelude.version_sent(it).is_some());
        let is_cause = |it: &&Observation| {
            held > Version(0)
                && (it.version > held || it.version == held && !is_carried)
                && until.is_none_or(|until| it.version <= until)
                && !it.is_visible(&self.from)
        };
        let exit = history.exits_of(child).iter().find(is_cause);
        if let Some(exit) = exit.filter(|_| self.prelude.may_leave(child)) {
            return self.remove(child, exit.version);
        } else if let Some(moment) = next {
            return match self.is_hidden(moment) {
                true => self.hide(child, moment),
                false => self.add(self.line_of(moment)?, Some(moment)),
            };
        }
        let key = view.objects.last_key(child);
        let last = key.map(|key| view.objects.observe_key(key, &view.index));
        let life = members.get(child).map_or(Life(Version(0)), |it| it.life);
        let has_gone = key.is_some_and(|key| view.has_seen_go(key, (held, life), &self.from));
        match key {
            Some(key)
                if life.is_before(view.objects.created(key)) && self.prelude.may_leave(child) =>
            {
                self.remove(child, view.objects.created(key))
            }
            // The main frame has a cause, which holds for any frame that is seen from the same place.
            _ if !members.stays(child) && (has_gone || self.from == *self.prelude.from) => self
                .remove(
                    child,
                    last.filter(|_| has_gone).map_or(Version(u64::MAX), |it| it.version),
                ),
            Some(key) if !view.objects.is_removed(key) => self.add(self.newest_line(key)?, None),
            _ => Err(Hindrance::Passing),
        }
    }

    /// Has a member leave for a `cause`. What hangs from it needs its own.
    fn remove(&mut self, id: ObjectId, cause: Version) -> Result<(), Hindrance> {
        self.set(id, Fate::Leaves(cause));
        self.children_of(id)?.into_iter().try_for_each(|child| self.add_news_of(child))
    }

    /// Has a member leave with all that it carried at a `moment`, when they were on a layer that the viewer may not see.
    fn hide(&mut self, id: ObjectId, moment: Moment) -> Result<(), Hindrance> {
        if id == self.prelude.viewer.avatar || !self.prelude.may_leave(id) {
            return Err(Hindrance::Lasting);
        }
        let cause = moment.version_of(id).unwrap_or_else(|| self.prelude.version_on_parent(id));
        self.set(id, Fate::Leaves(cause));
        self.children_of(id)?.into_iter().try_for_each(|child| {
            match self.prelude.is_tied(child, Some(moment)) {
                true => self.hide(child, moment),
                false => self.add_news_of(child),
            }
        })
    }

    /// A player's frame is seen from its avatar as the client then has that, which the plan may move.
    fn follow_avatar(&mut self) -> Result<(), Hindrance> {
        let Prelude { view, viewer, members, .. } = self.prelude;
        let is_sent = |id| matches!(self.fates.get(&id), Some(Fate::Stays(it)) if it.standing == Standing::Lacks);
        if !members.upward(viewer.avatar).any(is_sent) {
            return Ok(());
        }
        let avatar = self.state_of(viewer.avatar).ok_or(Hindrance::Lasting)?;
        let above = self.ancestors_of(&avatar);
        let pose = world_pose(&avatar, &view.land, |id| above.iter().find(|it| it.id == id));
        self.from = Viewpoint::of(&avatar, pose.ok_or(Hindrance::Lasting)?.place, view.threshold);
        Ok(())
    }

    /// Has all leave that the plan would leave in the set though it is out of sight, and carries nothing.
    fn let_go(&mut self) {
        let prelude = self.prelude;
        let former_parents = self.order.iter().filter_map(|&id| prelude.members.parent_of(id));
        let mut suspects = Vec::from_iter(former_parents.chain(self.order.iter().copied()));
        while let Some(id) = suspects.pop() {
            if id == prelude.viewer.avatar || self.has_children(id) {
                continue;
            }
            let (cause, parent) = match self.fates.get(&id) {
                Some(Fate::Stays(it)) if !self.from.sees(&it.pose, it.layer) => {
                    (it.state.version, it.state.data.parent())
                }
                None if prelude.is_only_a_bearer(id, &self.from) => {
                    (prelude.version_held(id).unwrap_or_default(), prelude.members.parent_of(id))
                }
                _ => continue,
            };
            self.set(id, Fate::Leaves(cause));
            suspects.extend(parent);
        }
    }

    fn has_children(&self, id: ObjectId) -> bool {
        let mut hung = self.hung.get(&id).into_iter().flatten();
        self.prelude.pinned.contains(&id)
            || hung.any(|it| matches!(self.fates[it], Fate::Stays(_)))
            || self.prelude.members.children_of(id).any(|it| !self.fates.contains_key(&it))
    }
}

impl Prelude<'_> {
    /// Whether some commit proves that a `child` still hung from the parent that the client has for it, at a `moment`
    /// or else now.
    fn is_tied(&self, child: ObjectId, moment: Option<Moment>) -> bool {
        let (view, held) = (self.view, self.version_on_parent(child));
        let is_mirrored = view.objects.find(child, None).is_some_and(|key| {
            (view.objects.attached(key)..=view.objects.entry(key).object.version).contains(&held)
                && match moment {
                    None => view.objects.placed(key, &view.index).is_some(),
                    Some(it) => {
                        view.groups.awaited_since(key).is_none()
                            && view.feeds.vouch_for(
                                view.objects.entry(key).source,
                                it.logged.event.order.stamp,
                            )
                    }
                }
        });
        let names_it = |it: Moment| it.logged.event.origin.has_tie(child, held);
        let next = |now: Moment| {
            self.history.ahead(child).find(|it| it.logged.event.order >= now.logged.event.order)
        };
        is_mirrored || moment.is_some_and(|it| names_it(it) || next(it).is_some_and(names_it))
    }

    /// Whether a member is out of sight, and no later moment has it in sight.
    fn is_only_a_bearer(&self, id: ObjectId, from: &Viewpoint) -> bool {
        let view = self.view;
        let Some((key, member)) = view.objects.last_key(id).zip(self.members.get(id)) else {
            return false;
        };
        let is_in_sight = |it: Moment| self.pose_at(it, id).is_some_and(|it| from.reaches(&it));
        let last_seen = view.groups.last_seen(key, &view.objects, &view.index);
        view.has_seen_go(key, (self.version_held(id).unwrap_or_default(), member.life), from)
            && !last_seen.is_some_and(|(pose, layer)| from.sees(&pose, layer))
            && !self.history.ahead(id).any(is_in_sight)
    }

    /// What a player keeps is moved on to its next state, rather than made to leave and enter.
    fn may_leave(&self, id: ObjectId) -> bool {
        self.from.area.is_some() || !self.members.keeps(id)
    }

    /// Where an object of a moment's line was in the world.
    fn pose_at(&self, moment: Moment, id: ObjectId) -> Option<Pose> {
        let find = |id| moment.line.iter().find(|it| it.id == id);
        world_pose(find(id)?, &self.view.land, find)
    }
}
