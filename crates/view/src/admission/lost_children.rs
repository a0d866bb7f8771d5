//! A child of which nothing can be learned leaves with its former parent.
//!
//! A parent that is deleted or hidden must leave, and no client may hold a child without its parent. Usually
//! the child's own news comes in a moment, and the parent waits for that. But if a stopped region has the news,
//! the child is *lost*: it leaves in the same frame as the parent, and enters again when the mirror can place it.

use meridian_feed::Observation;
use meridian_world::{HashSet, MAX_GROUP_DEPTH, ObjectId};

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

    /// Where each brought parent is that has had a new life since. None of those is held back any more.
    pub(super) fn respawned_parents(&mut self, gate: &Gate) -> Vec<usize> {
        let mut parents =
            Vec::from_iter(self.unnamed_parents().filter_map(|(_, it)| self.position_of(it)));
        parents.sort_unstable();
        parents.dedup();
        parents.retain(|&at| {
            let parent = &mut self.brought[at];
            parent.is_outlived = false;
            parent.find(gate).is_some_and(|key| parent.has_new_life(key, &self.held, gate))
        });
        parents
    }

    /// A `respawned` parent waits for its children as a deleted one does, or they would hang from its new life.
    /// Whatever is known to hang from that life waits with it. If that is the viewer's avatar, so do its frames.
    #[cold]
    pub(super) fn hold_back_new_lives(&mut self, respawned: &[usize], gate: &mut Gate) {
        let (mut placed, mut waiting) = (Vec::new(), Vec::new());
        for at in self.unnamed_children() {
            let child = &mut self.brought[at];
            if let Some(key) = child.find(gate).filter(|_| child.is_settled) {
                placed.push((at, key));
            } else if child.gone_by(&self.held, self.floor, self.began, gate).is_none() {
                waiting.push(child.id);
            }
        }
        let index = gate.index;
        let above = placed.iter().flat_map(|&(_, key)| index.upward(key).skip(1));
        let needed = HashSet::from_iter(above.chain(index.upward(gate.avatar)));
        // A child that is held up pins its own former parent, which may have a new life too.
        let lost = loop {
            let pinned = self.pinned_by(waiting.iter().copied());
            let (mut held_back, mut lost) = (Vec::new(), Vec::new());
            for &at in respawned {
                let parent = &self.brought[at];
                let Some(key) = parent.find(gate).filter(|_| pinned.contains(&parent.id)) else {
                    continue;
                };
                let children = self.waiting_on(parent.id, &waiting);
                if needed.contains(&key) && children.iter().all(|&it| self.is_lost(it, gate)) {
                    lost.extend(children);
                } else {
                    self.brought[at].is_outlived = true;
                    held_back.push(key);
                }
            }
            let count = waiting.len();
            let is_held_up = |key| index.upward(key).skip(1).any(|it| held_back.contains(&it));
            for (at, _) in placed.extract_if(.., |&mut (_, key)| is_held_up(key)) {
                let child = &mut self.brought[at];
                (child.is_settled, child.is_held_up) = (false, true);
                if child.gone_by(&self.held, self.floor, self.began, gate).is_none() {
                    waiting.push(child.id);
                }
            }
            if waiting.len() == count {
                break lost;
            }
        };
        for child in lost {
            if let Some(at) = self.position_of(child) {
                self.brought[at].is_settled = true;
            }
        }
    }

    /// The `waiting` children that only others of those link to a `parent`.
    fn waiting_on(&self, parent: ObjectId, waiting: &[ObjectId]) -> Vec<ObjectId> {
        let mut line = vec![parent];
        for _ in 0..MAX_GROUP_DEPTH {
            let is_next = |(child, above): &(ObjectId, ObjectId)| {
                line.contains(above) && !line.contains(child) && waiting.contains(child)
            };
            line.extend(Vec::from_iter(self.unnamed_parents().filter(is_next).map(|it| it.0)));
        }
        line.split_off(1)
    }

    /// Whether a stopped region must have all news of a child that waits.
    fn is_lost(&self, child: ObjectId, gate: &Gate) -> bool {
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
            let is_known = last.into_iter().chain(read).any(shows_so);
            if !is_known && read.is_none() {
                gate.awaited.missing.push(parent);
            }
            return is_known;
        };
        !gate.from.allows(gate.index.layer(key))
            && gate.passes(gate.objects.entry(key).source, self.floor)
    }
}
