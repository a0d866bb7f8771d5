//! A child of which nothing can be learned leaves with its former parent.
//!
//! A parent that is deleted or hidden must leave, and no client may hold a child without its parent. Usually
//! the child's own news comes in a moment, and the parent waits for that. But if a stopped region has the news,
//! the child is *lost*: it leaves in the same frame as the parent, and enters again when the mirror can place it.

use meridian_feed::Observation;
use meridian_world::{HashSet, ObjectId};

use super::{Admission, Gate, Moves};
use crate::{Known, Step};

/// By then a child's own read has been answered, unless something has failed.
const PATIENCE_STEPS: Step = 25;

impl Admission {
    /// For how many steps each child that no frame has named has been waiting.
    pub fn waits(&self, now: Step) -> impl Iterator<Item = (ObjectId, Step)> {
        self.unnamed_parents().map(move |(child, _)| (child, self.wait_of(child, now)))
    }

    fn wait_of(&self, child: ObjectId, now: Step) -> Step {
        let earlier = self.groups.as_ref().map_or(0, |groups| groups.earlier_wait(child));
        earlier.saturating_add(now - self.began)
    }

    /// Whether a stopped region must have all news of a child that waits.
    pub(super) fn is_lost(&self, child: ObjectId, gate: &Gate) -> bool {
        let has_news = self.position_of(child).is_some_and(|at| self.brought[at].is_held_up);
        gate.is_cut_off && !has_news && self.wait_of(child, gate.now) >= PATIENCE_STEPS
    }

    /// Gives up those of the `waiting` children that are lost, and takes them off that list.
    #[cold]
    pub(super) fn give_up_lost_children(
        &mut self,
        waiting: &mut HashSet<ObjectId>,
        moves: &Moves,
        gate: &mut Gate,
    ) {
        let pinned = self.pinned_by(waiting.iter().copied());
        let leaving =
            HashSet::from_iter(moves.leaves.iter().map(|&key| gate.objects.entry(key).object.id));
        let mut breaks = Vec::from_iter(self.unnamed_parents());
        breaks.retain(|&(child, parent)| {
            (waiting.contains(&child) || pinned.contains(&child) && !self.is_rebound(child))
                && self.is_lost(child, gate)
                && (leaving.contains(&parent) || self.is_gone(parent, gate))
                && self.is_deleted_or_hidden(parent, gate)
        });
        // No child is given up for the sake of a parent that must stay for another.
        while let Some(groups) = self.groups.as_ref().filter(|_| !breaks.is_empty()) {
            let mut lost = HashSet::from_iter(breaks.iter().map(|&(child, _)| child));
            lost.extend(groups.hanging_from(|id| lost.contains(&id)));
            let pinned = self.pinned_by(waiting.difference(&lost).copied());
            if breaks.extract_if(.., |(_, parent)| pinned.contains(parent)).count() == 0 {
                // One that the client has on a parent which stays is not lost with that parent's former ancestors.
                let kept = groups.hanging_from(|id| lost.contains(&id) && self.is_rebound(id));
                for id in waiting.extract_if(|id| lost.contains(id) && !kept.contains(id)) {
                    if let Some(at) = self.position_of(id) {
                        self.brought[at].is_settled = true;
                    }
                }
                return;
            }
        }
    }

    /// Whether a parent is known to be deleted or hidden. One that is merely out of sight is no cause for a child's leave.
    fn is_deleted_or_hidden(&self, parent: ObjectId, gate: &mut Gate) -> bool {
        let shows_so = |it: Observation| it.pose.is_none() || !gate.from.allows(it.layer);
        if let Some(brought) = self.position_of(parent).map(|at| &self.brought[at])
            && (brought.is_outlived
                || matches!(brought.known(&self.held), Known::Observed { last, .. } if shows_so(last)))
        {
            return true;
        }
        let Some(key) = gate.objects.find(parent, None) else {
            // A group goes out of the mirror's reach whole, and one region answers for all of it.
            let last = gate.objects.observe(parent, gate.index);
            let last = last.filter(|_| gate.objects.has_news_after(parent, self.floor));
            let read = gate.readings.after(parent, self.began).map(|it| it.found);
            let lives = read.and(self.unnamed_life(parent)).zip(gate.readings.state_of(parent));
            let is_outlived = lives.is_some_and(|(held, (_, found))| held.is_before(found.0));
            let is_known = is_outlived || last.into_iter().chain(read).any(shows_so);
            if !is_known && read.is_none() {
                gate.awaited.missing.push(parent);
            }
            return is_known;
        };
        !gate.from.allows(gate.index.layer(key))
            && gate.passes(gate.objects.entry(key).source, self.floor)
    }
}
