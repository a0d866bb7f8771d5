//! A parent that has gone on without a child waits for that child's news.
//!
//! A client places a child by the parent that it holds. If that parent has a new life, or has parted with the child
//! and moved, sending it would show the child where it has never been. So the parent is held back, as a deleted one is,
//! and so are its ancestors. Whatever is known to hang from those waits with them. If that is the viewer's avatar,
//! so do its frames. The wait ends with the child's news, or once the child is [lost](super::lost_children). A lost child
//! leaves only with its parent's life, and otherwise stays as the client has it.

use std::collections::BTreeMap;

use meridian_index::Eye;
use meridian_protocol::frame::Carry;
use meridian_world::{HashSet, MAX_GROUP_DEPTH, ObjectId};

use super::{Admission, Gate, MustReopen, lack};
use crate::{Key, Step};

/// Where each brought parent is that must stay as the client has it, with its key and the children that it waits for.
type Bearers = BTreeMap<(usize, Key), Vec<ObjectId>>;

impl Admission {
    /// Undoes [`Self::hold_back_parents`].
    pub(super) fn release_parents(&mut self) {
        let ids = self.unnamed_parents().flat_map(|(child, parent)| [child, parent]);
        for at in Vec::from_iter(ids.filter_map(|id| self.position_of(id))) {
            (self.brought[at].is_outlived, self.brought[at].is_held_up) = (false, false);
        }
    }

    /// Whether, for all that the mirror knows, a brought child may still be on the parent that the client has for it.
    pub(super) fn is_intact(
        &self,
        (child, parent): (ObjectId, ObjectId),
        looked: Step,
        gate: &Gate,
    ) -> bool {
        // Nothing may be learned of a hidden one, so it is waited for just as if it were deleted.
        let is_secret = || gate.objects.find(child, None) != self.key_of(child, gate);
        self.key_of(parent, gate).is_none_or(|key| {
            !self.is_respawned((parent, key), looked, gate)
                && gate.groups.keeps(parent, child)
                && !is_secret()
        })
    }

    fn is_respawned(&self, (id, key): (ObjectId, Key), looked: Step, gate: &Gate) -> bool {
        match self.position_of(id) {
            Some(at) => self.brought[at].has_new_life(key, &self.held, gate),
            None => gate.objects.respawned(key) > looked,
        }
    }

    fn key_of(&self, id: ObjectId, gate: &Gate) -> Option<Key> {
        match self.position_of(id) {
            Some(at) => self.brought[at].find(gate),
            None => gate.objects.find(id, None),
        }
    }

    #[cold]
    pub(super) fn hold_back_parents(
        &mut self,
        eye: &Eye,
        looked: Step,
        gate: &mut Gate,
    ) -> Result<(), MustReopen> {
        let (mut placed, mut waiting) = (Vec::new(), Vec::new());
        for at in self.unnamed_children() {
            let child = &mut self.brought[at];
            let key = child.find(gate);
            // The look would find so later, and then no longer go by the last view's word that it is gone.
            child.is_in_view |= key.is_some_and(|key| !gate.reasons_for(key).is_empty());
            if let Some(key) = key.filter(|_| child.is_settled) {
                placed.push((at, key));
            } else if child.gone_by(&self.held, self.floor, self.began, gate).is_none() {
                waiting.push(child.id);
            }
        }
        waiting.retain(|&child| !self.is_taken_along(child, looked, gate));
        self.give_up_parted_children(&mut waiting, eye, looked, gate)?;
        // A child that is held up needs its own former parent, which may have gone on too.
        let mut held_back = HashSet::default();
        loop {
            let count = held_back.len();
            for (at, key) in self.bearers(&waiting, eye, looked, gate)?.into_keys() {
                let parent = &mut self.brought[at];
                match parent.has_new_life(key, &self.held, gate) {
                    true => parent.is_outlived = true,
                    false => (parent.is_settled, parent.is_held_up) = (false, true),
                }
                held_back.insert(key);
            }
            if held_back.len() == count {
                return Ok(());
            }
            let index = gate.index;
            let is_held_up = |key| index.upward(key).any(|it| held_back.contains(&it));
            for (at, _) in placed.extract_if(.., |&mut (_, key)| is_held_up(key)) {
                let child = &mut self.brought[at];
                (child.is_settled, child.is_held_up) = (false, true);
                if child.gone_by(&self.held, self.floor, self.began, gate).is_none() {
                    waiting.push(child.id);
                }
            }
        }
    }

    /// Whether a child is lost, and all that it hangs from is still in the life that the client has.
    fn is_taken_along(&self, child: ObjectId, looked: Step, gate: &Gate) -> bool {
        let parent_of = |id: &ObjectId| self.groups.as_ref()?.parent_of(*id);
        let ids = std::iter::successors(parent_of(&child), parent_of).take(MAX_GROUP_DEPTH);
        for id in ids {
            if self.key_of(id, gate).is_some_and(|key| self.is_respawned((id, key), looked, gate)) {
                return false;
            } else if self.position_of(id).is_some_and(|at| self.brought[at].is_settled) {
                // Its own news takes it off any ancestor that has ended.
                break;
            }
        }
        self.is_lost(child, gate)
    }

    /// Gives up the lost children that alone hold back something in view, and takes them off the `waiting` list.
    fn give_up_parted_children(
        &mut self,
        waiting: &mut Vec<ObjectId>,
        eye: &Eye,
        looked: Step,
        gate: &mut Gate,
    ) -> Result<(), MustReopen> {
        let mut lost = HashSet::default();
        for ((_, key), children) in self.bearers(waiting, eye, looked, gate)? {
            // A feed that is behind the client may only have yet to list the child.
            if gate.passes(gate.objects.entry(key).source, self.floor)
                && !gate.reasons_for(key).is_empty()
                && children.iter().all(|&it| self.is_lost(it, gate))
            {
                lost.extend(children);
            }
        }
        for child in waiting.extract_if(.., |it| lost.contains(it)) {
            if let Some(at) = self.position_of(child) {
                self.brought[at].is_settled = true;
            }
        }
        Ok(())
    }

    /// All that would take one of the `waiting` children to a wrong place, if it were sent.
    fn bearers(
        &self,
        waiting: &[ObjectId],
        eye: &Eye,
        looked: Step,
        gate: &mut Gate,
    ) -> Result<Bearers, MustReopen> {
        let (mut bearers, Some(groups)) = (Bearers::new(), &self.groups) else {
            return Ok(Bearers::new());
        };
        for &first in waiting {
            let (mut child, mut is_intact) = (first, true);
            for _ in 0..MAX_GROUP_DEPTH {
                let Some(parent) = groups.parent_of(child) else { break };
                is_intact &= self.is_intact((child, parent), looked, gate);
                child = parent;
                let Some(key) = self.key_of(parent, gate) else { continue };
                let objects = gate.objects;
                let has_changed = |key| objects.entry(key).history.changed > looked;
                match self.position_of(parent) {
                    // It is about to be rebound, and takes the child along to its new ancestors.
                    Some(at)
                        if is_intact
                            && self.brought[at].is_settled
                            && gate
                                .reasons_for(key)
                                .into_iter()
                                .any(|it| self.allows(it, eye, gate)) =>
                    {
                        break;
                    }
                    Some(at) if !is_intact && self.lacks_state_of(at, key, gate) => {
                        bearers.entry((at, key)).or_default().push(first);
                    }
                    None if !is_intact && gate.index.upward(key).any(has_changed) => {
                        return Err(MustReopen);
                    }
                    _ => {}
                }
            }
        }
        Ok(bearers)
    }

    fn lacks_state_of(&self, at: usize, key: Key, gate: &Gate) -> bool {
        let known = self.brought[at].known(&self.held);
        lack(known, gate.objects.entry(key), || gate.index.layer(key)) != Carry::Nothing
    }
}

impl Gate<'_> {
    /// The objects for whose sake this one belongs in the viewer's set: itself, or what hangs from it.
    fn reasons_for(&self, key: Key) -> Vec<Key> {
        let mut reasons = self.groups.in_sight(key, &self.from, self.objects, self.index);
        reasons.extend(self.index.upward(self.avatar).any(|it| it == key).then_some(self.avatar));
        reasons
    }
}
