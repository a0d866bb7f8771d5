//! A child leaves if its parent has gone on without it, and its own news is kept away.
//!
//! Usually that news comes in a moment, and [the parent waits for it](super::former_parents). But a fault may keep it
//! away for good. The child is then *lost*: it leaves with all that hangs from it, and enters again when the mirror can place it.
//!
//! As a fault ends, reads are answered before feeds are back, and in any order. A parent that they find out of sight
//! may only be small. So a read that finds the child in sight counts as its news, and is given time to follow its parent's.

use meridian_protocol::frame::Carry;
use meridian_world::ObjectId;

use super::{Admission, Gate, Link, READ_STEPS, links_of};
use crate::{Known, Step, key_set::Handles};

/// 3 s. A child is lost after so long without news, counted from the end of any overload of most servers.
const LOST_AFTER_STEPS: Step = 150;
/// Or after so long, if a region has been stopped for 3 s already and all others are heard. That is time enough for a read.
const LOST_IN_A_STOP_AFTER_STEPS: Step = 25;

impl Admission {
    /// For how many steps each child that no frame has named has been waiting.
    pub fn waits(&self, now: Step) -> impl Iterator<Item = (ObjectId, Step)> {
        self.unnamed_parents().map(move |(child, _)| (child, self.wait_of(child, now)))
    }

    fn wait_of(&self, child: ObjectId, now: Step) -> Step {
        let earlier = self.groups.as_ref().map_or(0, |groups| groups.earlier_wait(child));
        earlier.saturating_add(now - self.began)
    }

    /// Has this frame drop each brought child that is lost.
    pub(super) fn give_up_lost_children(&mut self, eye: &Handles, looked: Step, gate: &mut Gate) {
        self.note_readings(gate);
        let patience = match gate.overloaded_at {
            _ if gate.is_cut_off => LOST_IN_A_STOP_AFTER_STEPS,
            Some(then) if gate.now < then + LOST_AFTER_STEPS => return,
            _ => LOST_AFTER_STEPS,
        };
        let earlier = self.groups.as_ref().map_or(0, |groups| groups.longest_earlier_wait());
        if earlier.saturating_add(gate.now - self.began) < patience {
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
        for [child, parent] in Vec::from_iter(groups.links().iter().map(|it| it.ends())) {
            if gate.readings.after(child.id, self.began).is_some_and(|it| gate.sees(it.found)) {
                groups.found_at.insert(child.id, gate.now);
            }
            if gate.readings.after(parent.id, self.began).is_some() {
                groups.answered_at.entry(parent.id).or_insert(gate.now);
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
            is_overdue |= self.wait_of(link.child.id, gate.now) >= patience;
            if is_overdue && self.has_gone_on(link, looked, gate) {
                return true;
            } else if self.is_about_to_be_rebound(link.parent, eye, gate) {
                break;
            }
        }
        false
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
        let answered_at =
            self.groups.as_ref().and_then(|groups| groups.answered_at.get(&parent.id));
        let is_just_read = answered_at.is_some_and(|&then| gate.now < then + READ_STEPS);
        // One that has a handle has just left the mirror.
        let Some(brought) = parent.at().map(|at| &mut self.brought[at]) else {
            return true;
        };
        let known = brought.known(&self.held);
        let has_changed = matches!(known, Known::Observed { lacks, .. } if lacks != Carry::Nothing);
        match known {
            _ if brought.gone_by(&self.held, self.floor, self.began, gate).is_none() => false,
            _ if is_just_read && !has_changed => false,
            // That it was last seen out of sight is no news: a small parent is sent only for its child's sake.
            Known::Observed { last, .. } if last.pose.is_some() && gate.from.allows(last.layer) => {
                let has_news = gate.objects.has_news_after(parent.id, self.floor)
                    || gate.readings.after(parent.id, self.began).is_some();
                gate.awaited.missing.extend((!has_news).then_some(parent.id));
                has_news
            }
            _ => true,
        }
    }
}
