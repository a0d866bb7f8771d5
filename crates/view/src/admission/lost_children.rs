//! A child leaves if its parent has gone on without it, and its own news is kept away.
//!
//! Usually that news comes in a moment, and [the parent waits for it](super::former_parents). But a fault may keep it
//! away for good. The child is then *lost*: it leaves with all that hangs from it, and enters again when the mirror can place it.

use meridian_index::Eye;
use meridian_world::ObjectId;

use super::{Admission, Gate};
use crate::{Known, Step};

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
    pub(super) fn give_up_lost_children(&mut self, eye: &Eye, looked: Step, gate: &mut Gate) {
        let mut lost = self.unnamed_children();
        lost.retain(|&at| {
            !self.brought[at].is_settled && self.is_lost(self.brought[at].id, eye, looked, gate)
        });
        lost.into_iter().for_each(|at| self.brought[at].is_lost = true);
    }

    /// Whether this child, or something that the client has it hanging from, has waited in vain under a parent that has gone on.
    fn is_lost(&mut self, first: ObjectId, eye: &Eye, looked: Step, gate: &mut Gate) -> bool {
        let patience = match gate.overloaded_at {
            _ if gate.is_cut_off => LOST_IN_A_STOP_AFTER_STEPS,
            Some(then) if gate.now < then + LOST_AFTER_STEPS => return false,
            _ => LOST_AFTER_STEPS,
        };
        let (mut child, mut is_overdue) = (first, false);
        for parent in Vec::from_iter(self.groups.iter().flat_map(|groups| groups.above(first))) {
            is_overdue |= self.wait_of(child, gate.now) >= patience;
            if is_overdue && self.has_gone_on((child, parent), looked, gate) {
                return true;
            } else if self.is_about_to_be_rebound(parent, eye, gate) {
                break;
            }
            child = parent;
        }
        false
    }

    /// Whether there is current news of a `parent` by which the client can't go on having this `child` on it.
    fn has_gone_on(
        &mut self,
        (child, parent): (ObjectId, ObjectId),
        looked: Step,
        gate: &mut Gate,
    ) -> bool {
        if let Some(key) = self.key_of(parent, gate) {
            let is_hidden = !gate.from.allows(gate.index.layer(key));
            // A feed that is behind the client may only have yet to list the child.
            return self.is_respawned((parent, key), looked, gate)
                || (is_hidden || !self.is_intact((child, parent), looked, gate))
                    && gate.passes(gate.objects.entry(key).source, self.floor);
        }
        // One that has a handle has just left the mirror.
        let Some(brought) = self.position_of(parent).map(|at| &mut self.brought[at]) else {
            return true;
        };
        match brought.known(&self.held) {
            _ if brought.gone_by(&self.held, self.floor, self.began, gate).is_none() => false,
            // That it was last seen out of sight is no news: a small parent is sent only for its child's sake.
            Known::Observed { last, .. } if last.pose.is_some() && gate.from.allows(last.layer) => {
                let has_news = gate.objects.has_news_after(parent, self.floor)
                    || gate.readings.after(parent, self.began).is_some();
                gate.awaited.missing.extend((!has_news).then_some(parent));
                has_news
            }
            _ => true,
        }
    }
}
