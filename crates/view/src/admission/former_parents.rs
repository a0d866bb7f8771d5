//! A parent that has gone on without a child waits for that child's news.
//!
//! A client places a child by the parent that it holds. If that parent has a new life, or has parted with the child
//! and moved, even if the child is back on it, sending it would show the child where it has never been. So the parent is held back, as a deleted one is,
//! and so are its ancestors. Whatever is known to hang from those waits with them. If that is the viewer's avatar,
//! so do its frames. The wait ends with the child's news, or once the child is [lost](super::lost_children) and leaves.

use std::collections::BTreeSet;

use meridian_protocol::frame::Carry;
use meridian_world::{HashSet, Layer, Stamp};

use super::{Admission, Brought, Gate, Held, Link, MustReopen, lack, links_of};
use crate::{HeldObjects, Key, Known, Step, key_set::Handles};

impl Admission {
    /// Undoes [`Self::hold_back_parents`].
    pub(super) fn release_parents(&mut self) {
        for at in links_of(&self.groups).iter().flat_map(|link| link.ends()).filter_map(Held::at) {
            (self.brought[at].is_outlived, self.brought[at].is_held_up) = (false, false);
        }
    }

    /// Whether the mirror has no state of a brought child's parent that would show the child where it may never have been.
    pub(super) fn is_intact(
        &self,
        Link { child, parent }: Link,
        looked: Step,
        gate: &Gate,
    ) -> bool {
        let Some(parent_key) = self.key_of(parent, gate) else { return true };
        // Nothing may be learned of a hidden one, so it is waited for just as if it were deleted.
        self.key_of(child, gate).is_some_and(|key| {
            !self.is_respawned((parent, parent_key), looked, gate)
                && gate.groups.carries(parent_key, key, gate.objects, gate.index)
                && !self.may_have_come_back((child, key), gate)
        })
    }

    /// Whether the client may have a brought child from before the mirror's was last attached.
    fn may_have_come_back(&self, (child, key): (Held, Key), gate: &Gate) -> bool {
        let Some(at) = child.at() else { return false };
        match self.held.known(self.brought[at].position as usize) {
            Known::Observed { lacks: Carry::StateAndData, .. } => true,
            Known::Observed { last, .. } => last.version < gate.objects.attached(key),
            // A client may claim a version from before its grant, to find out when it was attached.
            Known::AtLeast(version) if gate.index.layer(key) != Layer::PUBLIC => {
                version < gate.objects.entry(key).object.version
            }
            Known::AtLeast(version) => version < gate.objects.attached(key),
        }
    }

    pub(super) fn is_respawned(&self, (held, key): (Held, Key), looked: Step, gate: &Gate) -> bool {
        match held.at() {
            Some(at) => self.brought[at].has_new_life(key, &self.held, gate),
            None => gate.objects.respawned(key) > looked,
        }
    }

    pub(super) fn key_of(&self, held: Held, gate: &Gate) -> Option<Key> {
        match held.at() {
            Some(at) => self.brought[at].find(gate),
            None => gate.objects.find(held.id, None),
        }
    }

    /// Whether a brought child's own news can be sent, which takes all that hangs from it to its new ancestors.
    pub(super) fn is_about_to_be_rebound(
        &self,
        child: Held,
        eye: &Handles,
        gate: &mut Gate,
    ) -> bool {
        let is_settled = child.at().is_some_and(|at| self.brought[at].is_settled);
        self.key_of(child, gate).filter(|_| is_settled).is_some_and(|key| {
            gate.reasons_for(key).into_iter().any(|it| self.allows(it, eye, gate))
        })
    }

    #[cold]
    pub(super) fn hold_back_parents(
        &mut self,
        eye: &Handles,
        looked: Step,
        gate: &mut Gate,
    ) -> Result<(), MustReopen> {
        let (mut placed, mut waiting) = (Vec::new(), Vec::new());
        for &link in links_of(&self.groups) {
            let Some(at) = link.child.at() else { continue };
            let child = &mut self.brought[at];
            if let Some(key) = child.find(gate).filter(|_| child.is_settled) {
                placed.push((link, at, key));
            } else if child.must_wait(&self.held, (self.floor, self.began), gate) {
                waiting.push(link);
            }
        }
        // A child that is held up needs its own former parent, which may have gone on too.
        let mut held_back = HashSet::default();
        loop {
            let count = held_back.len();
            for (at, key) in self.bearers(&waiting, eye, looked, gate)? {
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
            for (link, at, _) in placed.extract_if(.., |&mut (.., key)| is_held_up(key)) {
                let child = &mut self.brought[at];
                (child.is_settled, child.is_held_up) = (false, true);
                if child.must_wait(&self.held, (self.floor, self.began), gate) {
                    waiting.push(link);
                }
            }
        }
    }

    /// All that would take one of the `waiting` children to a wrong place, if it were sent: where each is
    /// among the brought objects, and its key.
    fn bearers(
        &self,
        waiting: &[Link],
        eye: &Handles,
        looked: Step,
        gate: &mut Gate,
    ) -> Result<BTreeSet<(usize, Key)>, MustReopen> {
        let (mut bearers, Some(groups)) = (BTreeSet::new(), &self.groups) else {
            return Ok(BTreeSet::new());
        };
        for &first in waiting {
            let mut is_intact = true;
            for link @ Link { parent, .. } in groups.upward(first) {
                is_intact &= self.is_intact(link, looked, gate);
                let Some(key) = self.key_of(parent, gate) else { continue };
                let objects = gate.objects;
                let has_changed = |key| objects.entry(key).history.changed > looked;
                match parent.at() {
                    Some(_) if is_intact && self.is_about_to_be_rebound(parent, eye, gate) => break,
                    Some(at) if !is_intact && self.lacks_state_of(at, key, gate) => {
                        bearers.insert((at, key));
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
        lack(known, gate.objects.entry(key).versions(), || gate.index.layer(key)) != Carry::Nothing
    }
}

impl Brought {
    /// Whether a child that can't be sent can't be dropped either.
    fn must_wait(
        &mut self,
        held: &HeldObjects,
        (floor, began): (Stamp, Step),
        gate: &mut Gate,
    ) -> bool {
        // The look would find so later, and then no longer go by the last view's word that it is gone.
        self.is_in_view |= self.find(gate).is_some_and(|key| !gate.reasons_for(key).is_empty());
        self.gone_by(held, floor, began, gate).is_none()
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
