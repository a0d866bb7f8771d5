//! The members of a set that have handles.

use std::collections::hash_map::Entry;

use meridian_world::HashMap;

use super::{Handle, bytes::Problem};

/// Where a member is kept while it has its handle. A list's entry remembers one, and so needs no search.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Slot(u32);

#[derive(Clone, Debug)]
pub(super) struct Bound<T> {
    slots: HashMap<Handle, Slot>,
    members: Vec<Option<(Handle, T)>>,
    free: Vec<Slot>,
}

impl<T> Default for Bound<T> {
    fn default() -> Self {
        Self { slots: HashMap::default(), members: Vec::new(), free: Vec::new() }
    }
}

impl<T> Bound<T> {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bind(&mut self, handle: Handle, member: T) -> Result<&mut T, Problem> {
        let Entry::Vacant(vacant) = self.slots.entry(handle) else {
            return Err("a frame gives out a handle that is in use");
        };
        let slot = vacant.insert(self.free.pop().unwrap_or_else(|| {
            self.members.push(None);
            Slot(self.members.len() as u32 - 1)
        }));
        Ok(&mut self.members[slot.0 as usize].insert((handle, member)).1)
    }

    pub fn remove(&mut self, handle: Handle) -> Option<T> {
        let slot = self.slots.remove(&handle)?;
        self.free.push(slot);
        Some(self.members[slot.0 as usize].take()?.1)
    }

    #[inline]
    pub fn slot(&self, handle: Handle) -> Option<Slot> {
        self.slots.get(&handle).copied()
    }

    #[inline]
    pub fn find(&self, handle: Handle) -> Option<(Slot, &T)> {
        let slot = self.slot(handle)?;
        Some((slot, &self.members[slot.0 as usize].as_ref()?.1))
    }

    /// Reads whatever is there now, so that it is in the cache when it is needed.
    #[inline]
    pub fn fetch(&self, slot: Slot, read: impl FnOnce(&T) -> u64) {
        if let Some(Some((handle, member))) = self.members.get(slot.0 as usize) {
            std::hint::black_box(u64::from(*handle) ^ read(member));
        }
    }

    #[inline]
    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut T> {
        let slot = self.slot(handle)?;
        Some(&mut self.members[slot.0 as usize].as_mut()?.1)
    }

    /// The same, for a handle that was last found at `slot`. If it has moved, `slot` is corrected.
    #[inline]
    pub fn get_mut_near(&mut self, handle: Handle, slot: &mut Slot) -> Option<&mut T> {
        if !matches!(self.members.get(slot.0 as usize), Some(Some((own, _))) if *own == handle) {
            *slot = self.slot(handle)?;
        }
        Some(&mut self.members[slot.0 as usize].as_mut()?.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.members.iter().flatten().map(|(_, member)| member)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        self.slots.clear();
        self.free.clear();
        self.members.drain(..).flatten().map(|(_, member)| member)
    }
}
