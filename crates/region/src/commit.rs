//! One log entry while it is applied: making changes, publishing them, and handing records off.

use std::collections::BTreeMap;

use meridian_world::{
    Bounds, Emission, EventOrder, Land, Layer, ObjectId, Outcome, Pose, Refusal, RegionId, Stamp,
    Version,
};

use crate::{
    DealCheck, Effects, Emitted, InGroup, Transition, absence,
    exchange::Exchange,
    expiry::{Passers, Uptime},
    forest::Forest,
    gait::Gait,
    handoff::{Handoff, Visit},
    horizon::Horizon,
    journal::Journal,
    passage,
    permit::{Permit, Site},
    pledge, proviso,
    receipts::Receipt,
    recent_events::RecentEvents,
    record::Record,
    request::Attempt,
    rulebook::Rulebook,
};

/// A region, as one entry may alter it, and whoever hears of that.
pub(crate) struct Commit<'a, E> {
    pub here: RegionId,
    pub land: Land,
    pub stamp: Stamp,
    /// How many events the entry has had so far.
    pub event_count: &'a mut u32,
    pub uptime: Uptime,
    pub forest: &'a mut Forest,
    pub exchange: &'a mut Exchange,
    pub horizon: &'a mut Horizon,
    pub passers: &'a mut Passers,
    pub rulebook: &'a mut Rulebook,
    pub journal: &'a mut Journal,
    pub effects: &'a mut E,
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<crate::Bug>,
}

/// Changes to one object that have been made, and that nobody has been told of yet.
pub(crate) struct Unpublished {
    pub id: ObjectId,
    pub before: Option<Pose>,
    pub sets_data: bool,
    /// Its layer before, if it is a root.
    pub root_layer: Option<Layer>,
}

impl Unpublished {
    /// For an object that is about to be changed.
    #[inline]
    pub fn of(id: ObjectId, record: &Record) -> Self {
        let root_layer = record.is_root().then(|| record.layer());
        Self { id, before: record.pose(), sets_data: false, root_layer }
    }
}

/// Objects as they were before a step that may alter their groups.
#[derive(Default)]
pub(crate) struct Before(BTreeMap<ObjectId, Earlier>);

#[derive(Clone, Copy)]
struct Earlier {
    version: Version,
    parent: Option<ObjectId>,
    /// The same, or the one that it is away from.
    named_parent: Option<ObjectId>,
    child_count: usize,
    absent_count: usize,
    pose: Option<Pose>,
    bounds: Option<Bounds>,
    /// Its root's.
    layer: Layer,
    is_visitor: bool,
}

impl Before {
    /// The group that `id` is in.
    pub fn of(forest: &Forest, id: ObjectId) -> Self {
        let mut before = Self::default();
        before.note(forest, id);
        before
    }

    /// The same for a group that has just come, from anywhere on the land.
    pub fn of_visitor(forest: &Forest, id: ObjectId) -> Self {
        let mut before = Self::of(forest, id);
        before.0.values_mut().for_each(|it| it.is_visitor = true);
        before
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the group that `id` is in, unless that has been done.
    pub fn note(&mut self, forest: &Forest, id: ObjectId) {
        if self.0.contains_key(&id) {
            return;
        }
        let root = forest.root_of(id);
        let (bounds, layer) = root.record.outline();
        self.0.extend(forest.downward(root.id).map(|it| {
            let (version, pose) = (it.record.version, it.record.pose());
            let (parent, child_count) = (it.record.parent_here(), it.record.children().len());
            let absent_count = it.record.absent_children().ids().count();
            (
                it.id,
                Earlier {
                    version,
                    parent,
                    named_parent: it.record.parent(),
                    child_count,
                    absent_count,
                    pose,
                    bounds,
                    layer,
                    is_visitor: false,
                },
            )
        }));
    }
}

impl<E: Effects> Commit<'_, E> {
    /// The records, and all else by which a change to them is judged.
    #[inline]
    pub fn site(&mut self) -> (&mut Forest, Site<'_>) {
        let Self { here, stamp, .. } = *self;
        (self.forest, Site { here, stamp, land: &self.land, parcels: self.rulebook.parcels() })
    }

    /// That of the entry's next event.
    pub fn next_order(&self) -> EventOrder {
        EventOrder { stamp: self.stamp, index: *self.event_count }
    }

    /// The other region to ask about `id`, unless this one has the last word.
    #[inline]
    pub fn whereto(&self, id: ObjectId) -> Option<RegionId> {
        if self.forest.has(id) { None } else { self.exchange.next_stop(id) }
    }

    /// The region in which a record that is here belongs. For an attached one, that is this region.
    #[inline]
    pub fn residence(&self, id: ObjectId) -> RegionId {
        self.forest[id].residence(id, &self.land).unwrap_or(self.here)
    }

    /// No id that has no record here has had a higher version.
    #[inline]
    fn version_floor(&self) -> Version {
        self.horizon.version().max(self.exchange.version_floor())
    }

    /// The record of an id on which this region has the last word. If there is none, one is begun.
    pub fn open(&mut self, id: ObjectId) -> &mut Record {
        self.forest.open(id, self.version_floor())
    }

    /// The answer to a change that must not be made now, or `None` for a new one. If the id has no
    /// record, one is begun: even a refusal needs a receipt, since a late copy must be refused too.
    #[inline]
    pub fn recall(&mut self, attempt: Attempt) -> Option<Outcome> {
        let floor = self.version_floor();
        let record = self.forest.open(attempt.id(), floor);
        #[cfg(feature = "planted-bugs")]
        if self.bug == Some(crate::Bug::ForgetRevocations) && !record.is_avatar() {
            record.saved = Default::default();
        }
        record.refuse_before(self.horizon.stamp());
        record.receipts.recall(attempt.author(), attempt.submission.sequence, attempt.born)
    }

    /// Judges a new change.
    #[inline]
    pub fn judge<'a>(&mut self, attempt: Attempt<'a>) -> Result<Permit<'a>, Refusal> {
        self.note_presence(attempt);
        self.recall_last_place(attempt);
        if let Some((player, pace)) = attempt.player().and_then(|it| Some((it, it.pace?))) {
            for payer in
                player.avatar.filter(|&it| it != attempt.id()).into_iter().chain([attempt.id()])
            {
                if let Some(gait) = self.forest.get_mut(payer).and_then(|it| it.gait.as_mut()) {
                    gait.mend_for(pace);
                }
            }
        }
        let (forest, site) = self.site();
        let proviso = attempt.submission.proviso.as_deref();
        pledge::guard_condition(attempt, &forest[attempt.id()])
            .and_then(|()| proviso.map_or(Ok(()), |it| proviso::check(attempt, it, forest)))
            .and_then(|()| Permit::grant(attempt, forest, site))
            .inspect_err(|_| DealCheck::start_for(self, attempt.id()))
    }

    /// An update of a logged-out avatar may pin it to where it last was.
    #[inline]
    fn recall_last_place(&mut self, attempt: Attempt) {
        if attempt.edit().extras_patch().is_some_and(|it| it.rules.is_for_avatar)
            && let Some(&place) = self.horizon.last_places.get(&attempt.id())
            && let Record { body: None, gait: gait @ None, .. } = &mut self.forest[attempt.id()]
        {
            *gait = Some(Box::new(Gait::logged_out_at(place)));
        }
    }

    /// Makes a change or refuses it, and keeps its receipt. The caller must publish it.
    pub fn make(&mut self, attempt: Attempt, permit: Result<Permit, Refusal>) -> Outcome {
        let (now, (forest, site)) = (self.uptime, self.site());
        let outcome = permit.map(|it| proviso::carry_out(attempt, it, forest, site, now));
        self.keep_receipt(attempt, outcome)
    }

    /// The same, with stand-ins for the children that are absent under `tops`.
    pub fn make_with_stand_ins(
        &mut self,
        attempt: Attempt,
        permit: Result<Permit, Refusal>,
        tops: &[ObjectId],
    ) -> Outcome {
        // Even with no journal here, since an absent child may come back to a region that has one.
        if permit.is_ok() {
            self.journal.note_author(attempt, self.forest[attempt.id()].saved.account());
        }
        let (now, editor, (forest, site)) = (self.uptime, self.journal.editor(), self.site());
        let outcome = absence::edit_with_stand_ins(forest, tops, &editor, |forest| {
            permit.map(|permit| proviso::carry_out(attempt, permit, forest, site, now))
        });
        self.keep_receipt(attempt, outcome)
    }

    /// [`Self::judge`] and [`Self::make`] together, unless the change would alter other objects too.
    #[inline(always)]
    pub fn make_alone(&mut self, attempt: Attempt) -> Option<Outcome> {
        if let Some(outcome) =
            Permit::move_plainly(attempt, &mut self.forest[attempt.id()], self.stamp)
        {
            self.note_presence(attempt);
            return Some(self.keep_receipt(attempt, outcome));
        }
        let permit = self.judge(attempt);
        (!permit.as_ref().is_ok_and(Permit::leaves_riders_behind))
            .then(|| self.make(attempt, permit))
    }

    /// Any change to its own avatar shows that a session is still there, even one that is refused.
    #[inline]
    fn note_presence(&mut self, attempt: Attempt) {
        if attempt.submission.as_avatar {
            _ = self.forest[attempt.id()].touch(attempt.writer, self.uptime);
        }
    }

    #[inline(always)]
    fn keep_receipt(&mut self, attempt: Attempt, outcome: Outcome) -> Outcome {
        let (sequence, retry_depth) = (attempt.submission.sequence, attempt.submission.retry_depth);
        if self.journal.is_on() && outcome.is_ok() {
            self.journal.note_author(attempt, self.forest[attempt.id()].saved.account());
        }
        let author = attempt.author();
        let receipt = Receipt::new(author, sequence, outcome, self.stamp);
        let receipts = &mut self.forest[attempt.id()].receipts;
        let oldest_retry = sequence.saturating_sub(retry_depth);
        receipts.keep(receipt.standing_for(attempt.replaced), oldest_retry);
        outcome
    }

    /// Publishes changes to one object that have left its group as it was. If the object or its
    /// group now belongs elsewhere, that is handed off.
    pub fn publish(&mut self, changes: &Unpublished) {
        let Unpublished { id, ref before, sets_data, root_layer } = *changes;
        let record = &self.forest[id];
        if record.parent().is_some() {
            let root = self.forest.root_of(id);
            let old =
                Shape { root: root.id, bounds: root.record.bounds(), layer: root.record.layer() };
            self.forest.widen_for(id);
            let step =
                Transition { before: *before, sets_data, ..self.forest[id].arrival(id, None) };
            return tell_of_group(self.forest, self.land, old, step, self.effects);
        }
        let residence = record.residence(id, &self.land).unwrap_or(self.here);
        let departure = self.exchange.departure_to(residence, self.stamp);
        let step = || Transition { before: *before, sets_data, ..record.arrival(id, departure) };
        if let Some(layer) = root_layer {
            let bounds = before.map(|pose| record.bounds_at(pose));
            let old = Shape { root: id, bounds, layer };
            tell_of_group(self.forest, self.land, old, step(), self.effects);
            departure.into_iter().for_each(|it| self.send_group(id, bounds, it.target, None));
        } else {
            self.effects.changed(step());
            departure
                .into_iter()
                .for_each(|it| self.send_record(id, before.map(Bounds::from), it.target));
        }
    }

    /// Publishes every object in `before`, and hands off each group that now belongs elsewhere.
    pub fn publish_groups(&mut self, before: Before) {
        let roots = before.0.keys().copied().filter(|&id| self.forest[id].parent().is_none());
        for root in Vec::from_iter(roots) {
            let (editor, (forest, site)) = (self.journal.editor(), self.site());
            let fallen = passage::settle(root, &editor, forest, site);
            if fallen.is_some() && forest[root].version == before.0[&root].version {
                forest[root].take_version();
            }
            for root in [root].into_iter().chain(fallen.into_iter().flatten()) {
                self.publish_group(root, &before, self.residence(root), None);
            }
        }
    }

    /// Publishes the one group in `before`, which `id` is in, and sends it to `target`.
    pub fn send_away(
        &mut self,
        before: Before,
        id: ObjectId,
        target: RegionId,
        visit: Option<Visit>,
    ) {
        let root = self.forest.root_of(id).id;
        self.publish_group(root, &before, target, visit.map(Box::new));
    }

    fn publish_group(
        &mut self,
        root: ObjectId,
        Before(before): &Before,
        target: RegionId,
        visit: Option<Box<Visit>>,
    ) {
        self.forest.measure(root);
        let departure = self.exchange.departure_to(target, self.stamp);
        for step in self.forest.arrivals(root, departure, self.land).take_while(|_| E::HEARD) {
            let Earlier {
                version, child_count, absent_count, pose, bounds, layer, is_visitor, ..
            } = before[&step.id];
            let has_other_children = step.children.len() != child_count
                || step.absent.ids().count() != absent_count
                || step.children.iter().any(|child| before[child].parent != Some(step.id));
            // A mirror that hears of a detached group by way of its former parent needs all of it again.
            let sets_data = version != step.version
                || has_other_children
                || is_visitor
                || before[&root].parent.is_some();
            let is_unchanged = !sets_data && layer == step.layer();
            let group =
                step.group.map(|it| InGroup { before: bounds, is_unchanged, is_visitor, ..it });
            self.effects.changed(Transition { before: pose, sets_data, group, ..step });
            let (id, order) = (step.id, self.next_order());
            if before[&id].named_parent.is_some_and(|it| self.forest[id].parent() != Some(it))
                && let Some(landing) =
                    Emitted::new(id, &Emission::default(), order, self.forest, &self.land)
            {
                self.effects.landed(id, [bounds, step.bounds_after()], &landing);
            }
        }
        if departure.is_some() {
            self.send_group(root, before[&root].bounds, target, visit);
        }
    }

    fn send_record(&mut self, id: ObjectId, came_from: Option<Bounds>, target: RegionId) {
        let record = Box::new(self.forest.take(id));
        let (departed, is_summed) = (self.stamp, true);
        self.hand_off(target, Handoff::Record { id, record, departed, came_from, is_summed });
    }

    fn send_group(
        &mut self,
        root: ObjectId,
        came_from: Option<Bounds>,
        target: RegionId,
        visit: Option<Box<Visit>>,
    ) {
        let mut group = self.forest.take_group(root);
        group.limit_strangers();
        group.limit_receipts();
        RecentEvents::limit_group(group.0.iter_mut().map(|(_, record)| &mut record.events));
        for (_, record) in &mut group.0 {
            record.links_mut().handoffs += 1;
            #[cfg(feature = "planted-bugs")]
            if self.bug == Some(crate::Bug::UncountedGroupHandoffs) {
                record.links_mut().handoffs = 0;
            }
        }
        let (departed, is_summed) = (self.stamp, true);
        self.hand_off(target, Handoff::Group { group, departed, visit, came_from, is_summed });
    }

    fn hand_off(&mut self, target: RegionId, mut handoff: Handoff) {
        for (id, record) in handoff.records_mut() {
            record.events.trim(self.stamp);
            record.links.iter_mut().for_each(|links| (links.turn, links.stay) = (None, None));
            self.passers.note_departure(id, record, self.uptime);
            record.login_mut().into_iter().for_each(|it| it.silence.depart(self.uptime));
        }
        self.exchange.hand_off(target, handoff);
    }
}

/// What decides who is told of a group, and who may see it.
struct Shape {
    root: ObjectId,
    bounds: Option<Bounds>,
    layer: Layer,
}

/// Tells of one object's `step`. The others of its group, which had the shape `old`, are told of only
/// if they depart, are on a new layer, or come into somebody's sight or go out of it.
fn tell_of_group<E: Effects>(
    forest: &Forest,
    land: Land,
    old: Shape,
    step: Transition<'_>,
    effects: &mut E,
) {
    if !E::HEARD {
        return;
    }
    let (before, after, layer) = (old.bounds, forest[old.root].bounds(), forest[old.root].layer());
    let is_as_before = step.departure.is_none() && layer == old.layer;
    let has_only_moved = step.id == old.root && step.before.is_some() && !step.sets_data;
    if is_as_before && !effects.has_other_audience(old.root, [before, after], has_only_moved) {
        let after = forest.world_place(step.id, &land).zip(after);
        let group = InGroup { before, after, layer, ..InGroup::default() };
        return effects.changed(Transition { group: Some(group), ..step });
    }
    for other in forest.arrivals(old.root, step.departure, land) {
        let is_unchanged = other.id != step.id && layer == old.layer;
        let group = other.group.map(|it| InGroup { before, is_unchanged, ..it });
        let still = Transition { before: other.after.map(|it| it.0), sets_data: false, ..other };
        effects.changed(Transition { group, ..if other.id == step.id { step } else { still } });
    }
}
