//! Objects that hang from others. An eye that sees one has its ancestors in view too, and one that
//! is only carried along by its parent has not changed.
//!
//! Most children are small and close to their parents, as what an avatar wears is. Such a child is *sheltered*: it can
//! be seen only from where its parent is seen anyway, so a look need not add its ancestors. Any other is *exposed*.
//!
//! An index with no such objects keeps nothing here, and its eyes skip all of it.

use std::collections::VecDeque;

use meridian_world::HashMap;

use crate::{
    Key, Mask, Masks, Round, Slot,
    bodies::Bodies,
    lanes::{prefetch, with_lanes},
    mask::slots,
};

/// How many children ahead of its use a parent's word is fetched.
const AHEAD: usize = 8;

/// A child is sheltered for any eye whose threshold is under so many times the world's.
pub(crate) const SHELTER: u64 = 8;

/// Whether that is so of a child, given its parent's radius of sight and its own, and the gap between the two.
#[inline(always)]
pub(crate) fn shelters([parent_mm, child_mm]: [u32; 2], gap_squared: u64) -> bool {
    // Radii are rounded down. A coarser threshold shrinks them, and not the gap between the two.
    let spare_mm = u64::from(parent_mm).checked_sub(u64::from(child_mm) + 1);
    spare_mm.is_some_and(|it| gap_squared.saturating_mul(SHELTER.pow(2)) <= it * it)
}

/// What the index knows of an object once any has a parent. Rounds are their low bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    /// The parent's key, with the top bit set if the object is exposed.
    parent: u32,
    /// From how far away a descendant may be seen, or 0 if it has none.
    pub cover_mm: u32,
    /// When it last got another parent, or lost the one that it had.
    pub reparented: u32,
}

impl Link {
    const EXPOSED: u32 = 1 << 31;
    const NO_PARENT: u32 = Self::EXPOSED - 1;
    pub const ALONE: Self = Self { parent: Self::NO_PARENT, cover_mm: 0, reparented: 0 };

    #[inline]
    pub fn parent(&self) -> Option<Key> {
        Some(self.parent & !Self::EXPOSED).filter(|&it| it != Self::NO_PARENT)
    }

    /// Returns whether either is other than it was.
    #[inline]
    pub fn set_parent(&mut self, parent: Option<Key>, is_exposed: bool) -> bool {
        let new =
            parent.map_or(Self::NO_PARENT, |key| key | (Self::EXPOSED * u32::from(is_exposed)));
        std::mem::replace(&mut self.parent, new) != new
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
    exposed: Mask,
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
        match link.is_some_and(|link| link.parent & Link::EXPOSED != 0) {
            true => self.exposed.insert(slot),
            false => self.exposed.remove(slot),
        }
        if link.is_some_and(|link| link.cover_mm > 0) && !self.listed.contains(slot) {
            self.slots.insert(key, slot);
            self.listed.insert(slot);
        }
    }

    /// Catches up with a candidate whose link may have changed after round `since`.
    #[inline]
    pub fn refresh(&mut self, slot: Slot, key: Key, since: Round, bodies: &Bodies) {
        let Some(link) = bodies.link(key) else { return };
        self.set(slot, key, Some(link));
        if bodies.is_after(since)(link.reparented) {
            self.reparented.push_back((bodies.round, slot));
        }
    }

    /// Forgets the slots that have been `freed`, and all news up to round `since`.
    pub fn tidy(&mut self, freed: &Mask, since: Round) {
        self.attached.subtract(freed);
        self.exposed.subtract(freed);
        self.listed.subtract(freed);
        self.slots.retain(|_, slot| !freed.contains(*slot));
        for child in self.attached.iter() {
            let Parent { key, slot } = &mut self.parents[child];
            let known = slot.filter(|&slot| !freed.contains(slot as Slot));
            *slot = known.or_else(|| self.slots.get(key).map(|&it| it as u32));
        }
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

    /// A hint that that will soon be asked for.
    #[inline(always)]
    pub fn expect_parent_of(&self, slot: Slot) {
        self.parents.get(slot).into_iter().for_each(prefetch);
    }

    pub fn attached(&self) -> &Mask {
        &self.attached
    }

    pub fn exposed(&self) -> &Mask {
        &self.exposed
    }

    /// Gives each seat the ancestors of the `children` that it has in `masks`, and adds those that it lacked to `added`.
    pub fn support(&self, children: &Mask, masks: &mut Masks, mut added: Option<&mut Masks>) {
        let in_view = |(at, &word): (usize, &u64)| slots(at, word & masks.block(at).head.any());
        let children = Vec::from_iter(children.words.iter().enumerate().flat_map(in_view));
        with_lanes!(_lanes => for (at, &(mut slot)) in children.iter().enumerate() {
            if let Some(&later) = children.get(at + 2 * AHEAD) {
                self.expect_parent_of(later);
            }
            if let Some(parent) = children.get(at + AHEAD).and_then(|&next| self.parents.get(next)?.slot) {
                masks.expect(parent as Slot);
            }
            let mut lacking = masks.get(slot);
            while let Some(parent) = self.parent_of(slot) {
                lacking &= !masks.get(parent);
                if lacking == 0 {
                    break;
                }
                masks.add(parent, lacking);
                if let Some(added) = &mut added {
                    added.add(parent, lacking);
                }
                slot = parent;
            }
        });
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
