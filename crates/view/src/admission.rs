//! What may enter a viewer's set, and what becomes of the set that it brought from elsewhere.
//!
//! A client's floor is above every version that it was ever sent. This mirror may be behind the
//! client's last one, so an object is held back until it is known to be current as of the floor.

use std::borrow::Cow;

use meridian_index::{Eye, Slot};
use meridian_protocol::frame::Carry;
use meridian_world::{HashMap, ObjectId, RegionId, Stamp, Version};

use crate::{
    Key, Source,
    objects::{Entry, Objects},
};

/// How far each region's feed is complete.
#[derive(Debug)]
pub(crate) struct Feeds(pub Vec<Stamp>);

/// For each region that has held something back, the highest floor that it has yet to pass.
pub(crate) type Awaited = HashMap<RegionId, Stamp>;

/// The changes to one viewer's set in one frame.
#[derive(Debug, Default)]
pub(crate) struct Moves {
    pub drops: Vec<u32>,
    pub leaves: Vec<Key>,
    pub rebinds: Vec<(u32, Key, Carry)>,
    pub enters: Vec<Key>,
}

impl Moves {
    pub fn clear(&mut self) {
        self.drops.clear();
        self.leaves.clear();
        self.rebinds.clear();
        self.enters.clear();
    }
}

#[derive(Debug)]
pub(crate) struct Admission {
    floor: Stamp,
    /// What the client says it holds, and no frame has named yet, in order of id.
    brought: Vec<Brought>,
    is_settled: bool,
    is_holding_back: bool,
}

#[derive(Debug)]
struct Brought {
    id: ObjectId,
    position: u32,
    version: Version,
}

/// What admission needs to know of the mirror, and where it notes what it waits for.
pub(crate) struct Gate<'a> {
    pub objects: &'a Objects,
    pub feeds: &'a Feeds,
    pub awaited: &'a mut Awaited,
}

impl Gate<'_> {
    fn passes(&mut self, Source { region, stamp }: Source, floor: Stamp) -> bool {
        let Some(region) = region.filter(|_| stamp < floor) else { return stamp >= floor };
        let passes = self.feeds.0[region.index()] >= floor;
        if !passes {
            let awaited = self.awaited.entry(region).or_default();
            *awaited = floor.max(*awaited);
        }
        passes
    }
}

impl Admission {
    pub fn new(floor: Stamp, held: Vec<(ObjectId, Version)>) -> Self {
        let brought = held.into_iter().zip(0..);
        let mut brought: Vec<_> =
            brought.map(|((id, version), position)| Brought { id, position, version }).collect();
        brought.sort_by_key(|brought| brought.id);
        brought.dedup_by_key(|brought| brought.id);
        Self { floor, brought, is_settled: false, is_holding_back: false }
    }

    pub fn raise_floor(&mut self, floor: Stamp) {
        self.floor = self.floor.max(floor);
    }

    pub fn settle(&mut self) {
        self.is_settled = true;
    }

    pub fn is_unsettled(&self) -> bool {
        !self.is_settled && !self.brought.is_empty()
    }

    pub fn is_complete(&self) -> bool {
        self.brought.is_empty() && !self.is_holding_back
    }

    /// Whether this object could enter now.
    pub fn allows(&self, key: Key, gate: &mut Gate) -> bool {
        let entry = gate.objects.entry(key);
        let at = self.brought.binary_search_by_key(&entry.object.id, |brought| brought.id);
        self.is_current(entry, at.ok().map(|at| &self.brought[at]), gate)
    }

    /// Decides on each object that has come into view, and on all that is left of the old set.
    pub fn admit(
        &mut self,
        entered: &[(Slot, Key)],
        eye: &mut Eye,
        gate: &mut Gate,
        moves: &mut Moves,
    ) {
        let objects = gate.objects;
        let mut entered = Cow::from(entered);
        if !self.brought.is_empty() {
            entered.to_mut().sort_by_cached_key(|&(_, key)| objects.entry(key).object.id);
        }
        let mut old_set = std::mem::take(&mut self.brought).into_iter().peekable();
        self.is_holding_back = false;
        for (&(slot, key), entry) in entered.iter().zip(objects.entries(&entered, |&(_, key)| key))
        {
            while let Some(unseen) = old_set.next_if(|brought| brought.id < entry.object.id) {
                self.keep_or_drop(unseen, moves);
            }
            let brought = old_set.next_if(|brought| brought.id == entry.object.id);
            if !self.is_current(entry, brought.as_ref(), gate) {
                eye.forget(slot);
                self.is_holding_back = true;
                self.brought.extend(brought);
            } else if let Some(Brought { position, version, .. }) = brought {
                let carry = match version {
                    _ if version == entry.object.version => Carry::Nothing,
                    _ if (entry.data_version..entry.object.version).contains(&version) => {
                        Carry::State
                    }
                    _ => Carry::StateAndData,
                };
                moves.rebinds.push((position, key, carry));
            } else {
                moves.enters.push(key);
            }
        }
        old_set.for_each(|unseen| self.keep_or_drop(unseen, moves));
    }

    /// Whether the mirror's version of this object is as new as any that the client can have had.
    ///
    /// A higher claim outlasts the feeds only if it is false, or a forced recovery has lost it.
    fn is_current(&self, entry: &Entry, brought: Option<&Brought>, gate: &mut Gate) -> bool {
        let is_behind = brought.is_some_and(|brought| brought.version > entry.object.version);
        gate.passes(entry.source, self.floor) && (self.is_settled || !is_behind)
    }

    /// All that is out of view goes at once, whether or not the mirror has it. Otherwise a client
    /// could claim an id, and tell from when it is dropped whether such an object is about.
    fn keep_or_drop(&mut self, unseen: Brought, moves: &mut Moves) {
        if self.is_settled {
            moves.drops.push(unseen.position);
        } else {
            self.brought.push(unseen);
        }
    }
}
