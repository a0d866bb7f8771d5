//! A child leaves if its parent has gone on without it, and its own news is kept away.
//!
//! Usually that news comes in a moment, and [the parent waits for it](super::former_parents). But a fault may keep it
//! away for good. The child is then *lost*: it leaves with all that hangs from it, and enters again when the mirror can place it.
//!
//! As a fault ends, reads are answered before feeds are back, and in any order. A parent that is out of sight may only
//! be small, so that is no sign that it has gone on. Its reading says which children it has.

use meridian_feed::Observation;
use meridian_world::ObjectId;

use super::{Admission, Gate, Link, links_of};
use crate::{Known, Step, key_set::Handles, objects::Entry};

/// 3 s. A child is lost so long after it was known to have come off, counted from the end of any overload of most servers.
const LOST_AFTER_STEPS: Step = 150;
const LOST_AFTER_US: u64 = 3_000_000;
/// Or after so long, if a region has been stopped for 3 s already and all others are heard. That is time enough for a read.
const LOST_IN_A_STOP_AFTER_STEPS: Step = 25;

impl Admission {
    /// For how many steps each child that no frame has named has been known to have come off.
    pub fn waits(&self, now: Step) -> impl Iterator<Item = (ObjectId, Step)> {
        self.unnamed_parents()
            .filter_map(move |(child, _)| Some((child, self.wait_of(child, now)?)))
    }

    fn wait_of(&self, child: ObjectId, now: Step) -> Option<Step> {
        self.groups.as_ref()?.wait_of(child, now)
    }

    /// Starts the wait of each child that has set out, or whose parent has gone on. A group that has only been silent
    /// may part just as its news comes again, and its children's is then no later than usual.
    pub(super) fn note_partings(&mut self, looked: Step, gate: &mut Gate) {
        for at in 0..links_of(&self.groups).len() {
            let link = links_of(&self.groups)[at];
            let set_out =
                self.key_of(link.child, gate).and_then(|it| gate.groups.awaited_since(it));
            if self.wait_of(link.child.id, gate.now).is_none()
                && (set_out.is_some() || self.has_gone_on(link, looked, gate))
                && let Some(groups) = &mut self.groups
            {
                groups.note_parting(link.child.id, set_out.unwrap_or(gate.now - 1));
            }
        }
    }

    /// Has this frame drop each brought child that is lost.
    pub(super) fn give_up_lost_children(&mut self, eye: &Handles, looked: Step, gate: &mut Gate) {
        self.note_readings(gate);
        let patience = match gate.overloaded_at {
            _ if gate.is_cut_off => LOST_IN_A_STOP_AFTER_STEPS,
            Some(then) if gate.now < then + LOST_AFTER_STEPS => return,
            _ => LOST_AFTER_STEPS,
        };
        if !self.groups.as_ref().is_some_and(|it| it.has_waits()) {
            return;
        }
        let mut lost = links_of(&self.groups).to_vec();
        lost.retain(|&link| {
            link.child.at().is_some_and(|at| !self.brought[at].is_settled)
                && self.is_lost((link, patience), eye, looked, gate)
        });
        let lost = lost.into_iter().filter_map(|link| link.child.at());
        lost.for_each(|at| self.brought[at].is_lost = true);
    }

    fn note_readings(&mut self, gate: &Gate) {
        let Some(groups) = self.groups.as_mut().filter(|_| !gate.readings.is_empty()) else {
            return;
        };
        for child in Vec::from_iter(groups.links().iter().map(|it| it.child)) {
            if gate.readings.after(child.id, self.began).is_some_and(|it| gate.sees(it.found)) {
                groups.found_at.insert(child.id, gate.now);
            }
        }
    }

    /// Whether this child, or something that the client has it hanging from, has waited in vain under a parent that has gone on.
    fn is_lost(
        &mut self,
        (first, patience): (Link, Step),
        eye: &Handles,
        looked: Step,
        gate: &mut Gate,
    ) -> bool {
        let Some(groups) = &self.groups else { return false };
        if groups.found_at.get(&first.child.id).is_some_and(|&then| gate.now < then + patience) {
            return false;
        }
        let mut is_overdue = false;
        for link in Vec::from_iter(groups.upward(first)) {
            let patience = if self.has_just_left(link, gate) { LOST_AFTER_STEPS } else { patience };
            is_overdue |= self.wait_of(link.child.id, gate.now) >= Some(patience);
            if is_overdue && self.has_gone_on(link, looked, gate) {
                return true;
            } else if self.is_about_to_be_rebound(link.parent, eye, gate) {
                break;
            }
        }
        false
    }

    /// Whether the mirror has a child off its parent and in mid-handoff, as of less than 3 s ago. A region that has
    /// been stopped for longer has then not kept its news away for so long.
    fn has_just_left(&self, Link { child, parent }: Link, gate: &Gate) -> bool {
        self.key_of(child, gate).is_some_and(|key| {
            let Entry { object, source, .. } = gate.objects.entry(key);
            source.region.is_none()
                && object.data.parent() != Some(parent.id)
                && gate.clock.0.saturating_sub(source.stamp.0) < LOST_AFTER_US
        })
    }

    /// Whether there is current news of a parent by which the client can't go on having its child on it.
    fn has_gone_on(&mut self, link: Link, looked: Step, gate: &mut Gate) -> bool {
        let parent = link.parent;
        if let Some(key) = self.key_of(parent, gate) {
            let is_hidden = !gate.from.allows(gate.index.layer(key));
            // A feed that is behind the client may only have yet to list the child.
            return self.is_respawned((parent, key), looked, gate)
                || (is_hidden || !self.is_intact(link, looked, gate))
                    && gate.passes(gate.objects.entry(key).source, self.floor);
        }
        // One that has a handle has just left the mirror.
        let Some(brought) = parent.at().map(|at| &mut self.brought[at]) else {
            return true;
        };
        if brought.gone_by(&self.held, self.floor, self.began, gate).is_none() {
            return false;
        }
        let has_vanished = |it: Observation| it.pose.is_none() || !gate.from.allows(it.layer);
        if matches!(brought.known(&self.held), Known::Observed { last, .. } if has_vanished(last)) {
            return true;
        }
        let (objects, child) = (gate.objects, link.child.id);
        let key =
            objects.last_key(parent.id).filter(|_| objects.has_news_after(parent.id, self.floor));
        // A mirror is told of a whole group as that goes out of its reach.
        let has_gone_alone = key.is_some_and(|key| {
            let is_with_it = |it| objects.entry(it).source.stamp >= objects.entry(key).source.stamp;
            has_vanished(objects.observe_key(key, gate.index))
                || !objects
                    .last_key(child)
                    .is_some_and(|it| objects.is_removed(it) && is_with_it(it))
        });
        let fresh = gate.readings.after(parent.id, self.began);
        let reading = fresh.or(brought.read.as_ref().and_then(|it| it.1.as_ref()));
        let has_gone_on =
            has_gone_alone || reading.is_some_and(|it| !it.may_show(child, &gate.from));
        gate.awaited.missing.extend((!has_gone_on && fresh.is_none()).then_some(parent.id));
        has_gone_on
    }
}
