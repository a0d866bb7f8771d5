//! The views that run here, found by their sessions' names for them.

use meridian_relay::ViewId;
use meridian_world::{HashMap, Moment, ServerId};
use slab::Slab;

use crate::hosted_view::HostedView;

/// A session's server, and its number for a view.
pub(crate) type Name = (ServerId, u64);

#[derive(Default)]
pub(crate) struct ViewTable {
    views: Slab<HostedView>,
    slots: HashMap<Name, usize>,
}

pub(crate) fn name_of((server, id): (ServerId, ViewId)) -> Name {
    (server, id.number)
}

impl ViewTable {
    /// Returns any view that had the same name.
    pub fn insert(&mut self, view: HostedView) -> Option<HostedView> {
        let old = self.slots.insert(name_of(view.session()), self.views.insert(view));
        old.map(|slot| self.views.remove(slot))
    }

    pub fn remove(&mut self, name: Name) -> Option<HostedView> {
        self.slots.remove(&name).map(|slot| self.views.remove(slot))
    }

    pub fn get_mut(&mut self, name: Name) -> Option<&mut HostedView> {
        self.slots.get(&name).map(|&slot| &mut self.views[slot])
    }

    pub fn slot_of(&self, name: Name) -> Option<usize> {
        self.slots.get(&name).copied()
    }

    /// Gives a view to another connection of its session.
    pub fn rename(&mut self, now: Moment, old: Name, session: (ServerId, ViewId)) {
        if let Some(slot) = self.slots.remove(&old) {
            self.views[slot].set_session(now, session);
            self.slots.insert(name_of(session), slot);
        }
    }

    pub fn len(&self) -> usize {
        self.views.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &HostedView> {
        self.views.iter().map(|(_, view)| view)
    }

    /// Each view, after its slot.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut HostedView)> {
        self.views.iter_mut()
    }

    /// The views in these slots, in the same order.
    pub fn at(&mut self, slots: &[usize]) -> Vec<&mut HostedView> {
        let ranks = HashMap::from_iter(slots.iter().copied().zip(0..));
        let waiting = self.views.iter_mut().filter_map(|(slot, it)| Some((*ranks.get(&slot)?, it)));
        let mut ranked: Vec<(usize, _)> = waiting.collect();
        ranked.sort_unstable_by_key(|(rank, _)| *rank);
        ranked.into_iter().map(|(_, view)| view).collect()
    }

    /// The slots of one in every `of` views: a different share for each `turn`. Some may be vacant.
    ///
    /// Each time a share begins elsewhere, so that a budget doesn't always go to the same views.
    pub fn share(&self, turn: usize, of: usize) -> impl Iterator<Item = usize> + use<> {
        let slots = (turn % of..self.views.capacity()).step_by(of);
        let first = (turn / of).wrapping_mul(0x9E37_79B9) % slots.len().max(1);
        slots.clone().skip(first).chain(slots.take(first))
    }

    pub fn in_slot(&mut self, slot: usize) -> Option<&mut HostedView> {
        self.views.get_mut(slot)
    }
}
