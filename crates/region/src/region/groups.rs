//! Changes to objects that hang together, and how their groups travel.
//!
//! An attachment is made by one entry of one region, which must have both groups. If the parent is
//! elsewhere, the child's whole group is handed off to it with the request. The change is made or
//! refused as that is admitted, and in the same entry each group is sent on to where it belongs.

use std::collections::BTreeMap;

use meridian_world::{
    Bounds, Change, Edit, ObjectId, Outcome, Pose, Refusal, RegionId, Stamp, Version,
};

use super::Region;
use crate::{
    Answer, Batch, Departure, Effects, GroupTerms, InGroup, Lead, Operation, Request, Transition,
    group::{Forest, Group},
    handoff::{Handoff, Visit},
    placement::Placement,
    receipts::Receipt,
};

/// Objects as they were before a step that may alter their groups.
#[derive(Default)]
pub(super) struct Before(BTreeMap<ObjectId, Earlier>);

#[derive(Clone, Copy)]
struct Earlier {
    version: Version,
    pose: Option<Pose>,
    bounds: Option<Bounds>,
    is_visitor: bool,
}

impl Before {
    /// Adds the group that `id` is in, unless that has been done.
    pub fn note(&mut self, forest: Forest, id: ObjectId, is_visitor: bool) {
        if self.0.contains_key(&id) {
            return;
        }
        let root = forest.root_of(id);
        let bounds = root.record.bounds();
        self.0.extend(forest.downward(root.id).map(|it| {
            let (version, pose) = (it.record.version, it.record.pose());
            (it.id, Earlier { version, pose, bounds, is_visitor })
        }));
    }
}

impl Region {
    pub(super) fn forest(&self) -> Forest<'_> {
        Forest(&self.records)
    }

    /// Serves a new change that [concerns a group](crate::record::Record::concerns_group).
    pub(super) fn serve_in_group(
        &mut self,
        request: &Request,
        sent: Stamp,
        effects: &mut impl Effects,
    ) -> Answer {
        let Operation::Change { change, group, .. } = &request.operation else { unreachable!() };
        if !self.records.contains_key(&change.id) {
            return Answer::Elsewhere(self.next_stop(change.id));
        }
        let (collected, mut before) = (self.horizon.version(), Before::default());
        let lead = group.as_ref().map_or(Lead::Unknown, |it| it.lead);
        let wanted = self.missing_parent(request);
        let outcome = match (wanted, lead) {
            (None, _) => self.make(request, collected, None, &mut before, effects),
            (_, Lead::Refused(why)) => {
                self.make(request, collected, Some(why), &mut before, effects)
            }
            (Some(parent), Lead::Unknown | Lead::SoughtFor(_)) => return Answer::Seek(parent),
            (Some(parent), Lead::In(region)) => {
                let target = Some(region).filter(|&it| it != self.id);
                let Some(target) = target.or(self.trail_of(parent)) else {
                    return Answer::Seek(parent);
                };
                before.note(self.forest(), change.id, false);
                let visit = Visit::new(request.clone(), sent, collected);
                self.publish(before, Some((target, visit)), effects);
                return Answer::Forwarded(target);
            }
        };
        let root = self.forest().root_of(change.id);
        let residence = root.record.residence(root.id, &self.land).unwrap_or(self.id);
        self.publish(before, None, effects);
        Answer::Changed(outcome, residence)
    }

    /// The parent that a change needs and this region lacks, unless the change is refused anyway.
    fn missing_parent(&self, request: &Request) -> Option<ObjectId> {
        let Operation::Change { change, .. } = &request.operation else { return None };
        let parent = change.edit.parent()?;
        let is_missing = self.records.get(&parent).is_none_or(|it| it.body.is_none());
        (is_missing && self.records[&change.id].admits(request).is_ok()).then_some(parent)
    }

    /// Where a record went from here. A pointer that is only a guess won't do for a whole group.
    fn trail_of(&self, id: ObjectId) -> Option<RegionId> {
        let is_at_home = self.land.home_of(id) == self.id;
        self.whereabouts.hint(id).filter(|_| !is_at_home).map(|hint| hint.region)
    }

    /// Takes over a group, and serves the request that it has come for, if there is one.
    pub(super) fn admit_group(
        &mut self,
        Group(members): Group,
        visit: Option<Box<Visit>>,
        effects: &mut impl Effects,
    ) {
        let root = members[0].0;
        if members.iter().any(|(id, _)| self.records.get(id).is_some_and(|it| it.is_in_group())) {
            return;
        }
        for (id, record) in members {
            self.whereabouts.arrived(id);
            self.records.insert(id, record);
        }
        let Some(visit) = visit else {
            return self
                .forest()
                .arrivals(root, None, self.land)
                .for_each(|it| effects.changed(it));
        };
        let mut before = Before::default();
        before.note(self.forest(), root, true);
        let Visit { request, sent, collected, .. } = &*visit;
        let mut onward = None;
        match self.missing_parent(request) {
            // If the trail ends, the group goes back, and the gateway looks for the parent again.
            Some(parent) => onward = self.trail_of(parent).zip(visit.next_hop()),
            None if self.recall(request, *sent).is_some() => {}
            None => _ = self.make(request, *collected, None, &mut before, effects),
        }
        self.publish(before, onward, effects);
    }

    /// The answer to a change that must not be made now, or `None` for a new one.
    fn recall(&mut self, request: &Request, sent: Stamp) -> Option<Outcome> {
        let Operation::Change { ref change, sequence, age_ms, .. } = request.operation else {
            return None;
        };
        let receipts = &mut self.records.get_mut(&change.id)?.receipts;
        receipts.refuse_before(self.horizon.stamp());
        receipts.recall(request.writer, sequence, Batch::born(sent, age_ms))
    }

    /// Makes a change or refuses it, and keeps its receipt. Groups that it alters are added to
    /// `before`, to be published.
    fn make(
        &mut self,
        request: &Request,
        collected: Version,
        veto: Option<Refusal>,
        before: &mut Before,
        effects: &mut impl Effects,
    ) -> Outcome {
        let Operation::Change { ref change, sequence, retry_depth, .. } = request.operation else {
            unreachable!()
        };
        let admitted = self.records[&change.id].admits(request).and(veto.map_or(Ok(()), Err));
        let outcome = admitted.and_then(|()| match change.edit.is_deletion() {
            true => self.delete_in_group(request, change, before),
            false => self.place_in_group(request, change, collected, before, effects),
        });
        let receipt = Receipt::of(request, sequence, outcome, self.stamp);
        self.record(change.id).receipts.keep(receipt, sequence.saturating_sub(retry_depth));
        outcome
    }

    fn place_in_group(
        &mut self,
        request: &Request,
        change: &Change,
        collected: Version,
        before: &mut Before,
        effects: &mut impl Effects,
    ) -> Outcome {
        let (id, forest, land) = (change.id, self.forest(), self.land);
        let placement = Placement::of(change, forest, &land)?;
        placement.check(id, forest, GroupTerms::player_of(request))?;
        let from = forest.world_place(id, &land);
        let (old_parent, old_pose) = (forest.0[&id].parent(), forest.0[&id].pose());
        // The usual case, a step on a deck or a door that opens, looks at no other object.
        let is_alone =
            before.0.is_empty() && old_parent.is_some() && placement.parent == old_parent;
        if !is_alone {
            [id].into_iter().chain(placement.parent).for_each(|it| before.note(forest, it, false));
        }
        let is_taken_off = old_parent.is_some() && placement.parent.is_none();
        let inherited = (is_taken_off && change.edit.layer().is_none())
            .then(|| forest.root_of(id).record.layer());
        if old_parent.is_some() {
            self.measure(id);
        }
        let record = self.record(id);
        let old_data = record.body.as_ref().map(|body| body.data.clone());
        let version = record.change(request, collected, Some((from, placement)))?;
        inherited.into_iter().for_each(|layer| record.inherit(layer));
        let sets_data = record.body.as_ref().map(|body| &body.data) != old_data.as_ref();
        self.relink(id, old_parent, placement.parent);
        if is_alone {
            self.publish_member(id, old_pose, sets_data, effects);
        }
        Ok(version)
    }

    fn delete_in_group(
        &mut self,
        request: &Request,
        change: &Change,
        before: &mut Before,
    ) -> Outcome {
        let player = GroupTerms::player_of(request);
        let may_delete =
            |id| change.edit == Edit::DeleteWithChildren && player.is_none_or(|it| it.owns(id));
        before.note(self.forest(), change.id, false);
        Ok(self.delete_tree(change.id, &may_delete))
    }

    /// Deletes an object, and those of its children that `may_delete` allows, in the same way.
    /// Avatars and all others stay where they are. Returns the deletion's version.
    pub(super) fn delete_tree(
        &mut self,
        id: ObjectId,
        may_delete: &dyn Fn(ObjectId) -> bool,
    ) -> Version {
        for child in self.records[&id].children().to_vec() {
            if may_delete(child) && !self.records[&child].is_avatar() {
                self.delete_tree(child, may_delete);
            } else {
                self.detach(child);
                self.record(child).take_version();
            }
        }
        self.detach(id);
        self.record(id).delete()
    }

    /// Takes an object off its parent, if it has one, and leaves it where it is.
    fn detach(&mut self, id: ObjectId) {
        let (parent, pose) = (self.records[&id].parent(), self.forest().world_pose(id, &self.land));
        if let Some(pose) = pose.filter(|_| parent.is_some()) {
            let layer = self.forest().root_of(id).record.layer();
            self.record(id).hang(None, pose.place, pose.rotation);
            self.record(id).inherit(layer);
            self.relink(id, parent, None);
        }
    }

    /// Moves an object from one parent's list of children to another's.
    pub(super) fn relink(&mut self, id: ObjectId, from: Option<ObjectId>, to: Option<ObjectId>) {
        if from == to {
            return;
        }
        from.into_iter().for_each(|it| self.record(it).links_mut().children.retain(|&it| it != id));
        if let Some(parent) = to {
            let children = &mut self.record(parent).links_mut().children;
            children.insert(children.partition_point(|&it| it < id), id);
        }
    }

    /// Tells of a change to an attached object that has kept its parent.
    fn publish_member(
        &mut self,
        id: ObjectId,
        before: Option<Pose>,
        sets_data: bool,
        effects: &mut impl Effects,
    ) {
        let forest = self.forest();
        let (root, size_mm) = (forest.root_of(id), forest.0[&id].pose().map_or(0, |it| it.size_mm));
        let below_mm = forest.downward(id).map(|it| it.radius_mm()).max().unwrap_or(0);
        let (root, radius_mm, old) = (root.id, root.radius_mm() + below_mm, root.record.bounds());
        let links = self.record(root).links_mut();
        links.size_mm = links.size_mm.max(size_mm);
        links.radius_mm = links.radius_mm.max(radius_mm);
        let step = Transition { before, sets_data, ..self.records[&id].arrival(id, None) };
        self.tell_of_group(root, old, step, effects);
    }

    /// Tells of changes just made to a root, and hands its group off if that now belongs elsewhere.
    pub(super) fn settle_root(
        &mut self,
        (root, before, sets_data): (ObjectId, Option<Pose>, bool),
        effects: &mut impl Effects,
    ) {
        let record = &self.records[&root];
        let departure = self.departure_to(record.residence(root, &self.land).unwrap_or(self.id));
        let step = Transition { before, sets_data, ..record.arrival(root, departure) };
        self.tell_of_group(root, before.map(|pose| record.bounds_at(pose)), step, effects);
        departure.into_iter().for_each(|it| self.send_group(root, it.target, None));
    }

    /// Tells of one object's `step`. The others of its group, whose bounds were `before`, are told of
    /// only if they depart, or if somebody gains or loses sight of them.
    fn tell_of_group<E: Effects>(
        &self,
        root: ObjectId,
        before: Option<Bounds>,
        step: Transition<'_>,
        effects: &mut E,
    ) {
        if !E::HEARD {
            return;
        }
        let after = self.records[&root].bounds();
        if step.departure.is_none() && !effects.has_other_audience(before, after) {
            let place = self.forest().world_place(step.id, &self.land);
            let layer = self.records[&root].layer();
            let group = InGroup { before, after: place.zip(after), layer, ..InGroup::default() };
            return effects.changed(Transition { group: Some(group), ..step });
        }
        for other in self.forest().arrivals(root, step.departure, self.land) {
            let is_unchanged = other.id != step.id;
            let group = other.group.map(|it| InGroup { before, is_unchanged, ..it });
            let still =
                Transition { before: other.after.map(|it| it.0), sets_data: false, ..other };
            effects.changed(Transition { group, ..if is_unchanged { still } else { step } });
        }
    }

    /// Tells of every object in `before`, and hands off each group that now belongs elsewhere. With a
    /// `visit` there is one group, and it goes where that says.
    pub(super) fn publish<E: Effects>(
        &mut self,
        Before(before): Before,
        mut visit: Option<(RegionId, Visit)>,
        effects: &mut E,
    ) {
        let roots = before.keys().copied().filter(|id| self.records[id].parent().is_none());
        for root in Vec::from_iter(roots) {
            self.measure(root);
            let residence = self.records[&root].residence(root, &self.land).unwrap_or(self.id);
            let departure = self.departure_to(visit.as_ref().map_or(residence, |it| it.0));
            for step in self.forest().arrivals(root, departure, self.land).take_while(|_| E::HEARD)
            {
                let Earlier { version, pose, bounds, is_visitor } = before[&step.id];
                let is_unchanged = version == step.version && !is_visitor;
                let group =
                    step.group.map(|it| InGroup { before: bounds, is_unchanged, is_visitor, ..it });
                effects.changed(Transition {
                    before: pose,
                    sets_data: !is_unchanged,
                    group,
                    ..step
                });
            }
            if let Some(Departure { target, .. }) = departure {
                self.send_group(root, target, visit.take().map(|(_, it)| Box::new(it)));
            }
        }
    }

    /// Works out afresh the bounds of all that hangs from an object.
    fn measure(&mut self, id: ObjectId) {
        if self.records[&id].links.is_none() {
            return;
        }
        let below = self.forest().downward(id).skip(1);
        let (size_mm, radius_mm) = below.fold((0, 0), |(size_mm, radius_mm), it| {
            let own_mm = it.record.pose().map_or(0, |pose| pose.size_mm);
            (own_mm.max(size_mm), it.radius_mm().max(radius_mm))
        });
        let links = self.record(id).links_mut();
        (links.size_mm, links.radius_mm) = (size_mm, radius_mm);
    }

    /// The one moment at which a group's ownership moves.
    fn send_group(&mut self, root: ObjectId, target: RegionId, visit: Option<Box<Visit>>) {
        let mut group = self.take_group(root);
        for (id, record) in &mut group.0 {
            record.links_mut().handoffs += 1;
            record.events.trim(self.stamp);
            #[cfg(feature = "planted-bugs")]
            if self.bug == Some(crate::Bug::UncountedGroupHandoffs) {
                record.links_mut().handoffs = 0;
            }
            self.note_departure(*id, record, target);
        }
        self.outbox.post(target, Handoff::Group { group, departed: self.stamp, visit });
    }

    /// Takes a group's records out of the table.
    pub(super) fn take_group(&mut self, root: ObjectId) -> Group {
        let ids = Vec::from_iter(self.forest().downward(root).map(|it| it.id));
        Group(ids.into_iter().filter_map(|id| self.records.remove_entry(&id)).collect())
    }
}
