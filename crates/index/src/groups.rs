//! Objects that hang from others. An eye that sees one has its ancestors in view too, and one that
//! is only carried along by its parent has not changed.
//!
//! An index with no such objects keeps nothing here, and its eyes skip all of it.

use std::collections::VecDeque;

use meridian_world::HashMap;

use crate::{Key, Mask, Round, Slot, bodies::Bodies, mask::slots, prefetch};

/// What the index knows of an object once any has a parent. Rounds are their low bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    parent: Key,
    /// From how far away a descendant may be seen, or 0 if it has none.
    pub cover_mm: u32,
    /// When it was last set, as against carried.
    pub edited: u32,
    /// When it last got another parent, or lost the one that it had.
    pub reparented: u32,
}

impl Link {
    const NO_PARENT: Key = Key::MAX;

    pub fn alone(edited: u32) -> Self {
        Self { parent: Self::NO_PARENT, cover_mm: 0, edited, reparented: 0 }
    }

    #[inline]
    pub fn parent(&self) -> Option<Key> {
        Some(self.parent).filter(|&it| it != Self::NO_PARENT)
    }

    #[inline]
    pub fn set_parent(&mut self, parent: Option<Key>) {
        self.parent = parent.unwrap_or(Self::NO_PARENT);
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Parent {
    key: Key,
    /// Its slot, if that has been looked up. Every look asks for it.
    slot: Option<u32>,
}

/// How one cell's candidates hang together.
#[derive(Debug, Default)]
pub(crate) struct CellGroups {
    attached: Mask,
    /// By slot, the parent of each that is attached.
    parents: Vec<Parent>,
    /// The slot of each candidate that has children, and of some that had.
    slots: HashMap<Key, Slot>,
    /// Those same slots.
    listed: Mask,
    /// The slots whose parent has changed, each after the refresh that found it.
    reparented: VecDeque<(Round, Slot)>,
}

impl CellGroups {
    /// A candidate has taken a slot.
    #[inline]
    pub fn set(&mut self, slot: Slot, key: Key, link: Option<&Link>) {
        if let Some(parent) = link.and_then(Link::parent) {
            self.parents.resize(self.parents.len().max(slot + 1), Parent::default());
            let known = &mut self.parents[slot];
            if !self.attached.contains(slot) || known.key != parent || known.slot.is_none() {
                *known = Parent { key: parent, slot: self.slots.get(&parent).map(|&it| it as u32) };
            }
            self.attached.insert(slot);
        } else {
            self.attached.remove(slot);
        }
        if link.is_some_and(|link| link.cover_mm > 0) && !self.listed.contains(slot) {
            self.slots.insert(key, slot);
            self.listed.insert(slot);
        }
    }

    /// Catches up with the slots that have `changed` after round `since`, and takes those out of it
    /// that were only carried.
    pub fn refresh(&mut self, keys: &[Key], changed: &mut Mask, since: Round, bodies: &Bodies) {
        let is_recent = bodies.is_after(since);
        changed.iter().filter_map(|slot| bodies.link(keys[slot])).for_each(prefetch);
        for (at, word) in changed.words.iter_mut().enumerate() {
            for slot in slots(at, *word) {
                let Some(link) = bodies.link(keys[slot]) else { continue };
                self.set(slot, keys[slot], Some(link));
                *word &= !(u64::from(!is_recent(link.edited)) << (slot % u64::BITS as usize));
                if is_recent(link.reparented) {
                    self.reparented.push_back((bodies.round, slot));
                }
            }
        }
    }

    /// Forgets the slots that have been `freed`, and all news up to round `since`.
    pub fn tidy(&mut self, freed: &Mask, since: Round) {
        self.attached.subtract(freed);
        self.listed.subtract(freed);
        for parent in &mut self.parents {
            parent.slot = parent.slot.filter(|&slot| !freed.contains(slot as Slot));
        }
        self.slots.retain(|_, slot| !freed.contains(*slot));
        self.reparented.retain(|(refreshed, _)| *refreshed > since);
    }

    pub fn reparented_after(&self, round: Round) -> impl Iterator<Item = Slot> {
        let recent = self.reparented.iter().rev().take_while(move |(then, _)| *then > round);
        recent.map(|(_, slot)| *slot)
    }

    #[inline]
    pub fn parent_of(&self, slot: Slot) -> Option<Slot> {
        let parent = self.attached.contains(slot).then(|| self.parents[slot])?;
        parent.slot.map(|slot| slot as Slot).or_else(|| self.slots.get(&parent.key).copied())
    }

    /// Adds to `mask` the ancestors of what it has, and puts those that it lacked in `added`.
    #[inline]
    pub fn add_ancestors(&self, mask: &mut Mask, added: &mut Mask) {
        added.clear();
        // Children of one parent mostly have slots in a row.
        let mut last_parent = None;
        for at in 0..self.attached.words.len().min(mask.words.len()) {
            for mut slot in slots(at, self.attached.words[at] & mask.words[at]) {
                if last_parent.replace(self.parents[slot].key) == Some(self.parents[slot].key) {
                    continue;
                }
                while let Some(parent) = self.parent_of(slot).filter(|&it| !mask.contains(it)) {
                    mask.insert(parent);
                    added.insert(parent);
                    slot = parent;
                }
            }
        }
    }

    /// Takes out of `mask` whatever hangs from something that it lacks.
    pub fn remove_orphans(&self, mask: &mut Mask) {
        let whole = mask.clone();
        let ancestors =
            |slot| std::iter::successors(self.parent_of(slot), |&it| self.parent_of(it));
        let is_orphan = |&slot: &Slot| ancestors(slot).any(|it| !whole.contains(it));
        whole.iter().filter(is_orphan).for_each(|slot| mask.remove(slot));
    }
}
