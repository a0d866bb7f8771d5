//! What may enter a viewer's set, and what becomes of the set that it brought from elsewhere.
//!
//! A client's floor is above every version that it was ever sent. This mirror may be behind the
//! client's last one, so an object is held back until it is known to be current as of the floor.

use std::collections::BTreeMap;

use meridian_index::{Eye, Slot};
use meridian_protocol::frame::Carry;
use meridian_world::{HashMap, ObjectId, RegionId, Stamp, Version};

use crate::{Key, Source, objects::Objects};

/// An arrival's thousands of objects would push each other out of the cache.
const PREFETCHED: usize = 64;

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
    /// What the client says it holds, and no frame has named yet. Not a hash map, since the client
    /// chooses the ids.
    brought: BTreeMap<ObjectId, Brought>,
    is_settled: bool,
    is_holding_back: bool,
}

#[derive(Debug)]
struct Brought {
    position: u32,
    version: Version,
    /// It was seen in this look, and held back.
    is_in_view: bool,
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
        let brought = brought.map(|((id, version), position)| {
            (id, Brought { position, version, is_in_view: false })
        });
        Self { floor, brought: brought.collect(), is_settled: false, is_holding_back: false }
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

    /// Whether the client has not been sent any later version of this object than the mirror's.
    pub fn allows(&self, key: Key, gate: &mut Gate) -> bool {
        let entry = gate.objects.entry(key);
        let brought = self.brought.get(&entry.object.id);
        gate.passes(entry.source, self.floor)
            && brought.is_none_or(|brought| brought.version <= entry.object.version)
    }

    /// Decides on each object that has come into view, and on all that is left of the old set.
    pub fn admit(
        &mut self,
        entered: &[(Slot, Key)],
        eye: &mut Eye,
        gate: &mut Gate,
        moves: &mut Moves,
    ) {
        self.is_holding_back = false;
        entered.iter().take(PREFETCHED).for_each(|&(_, key)| gate.objects.prefetch(key));
        for &(slot, key) in entered {
            let entry = gate.objects.entry(key);
            if !self.allows(key, gate) {
                eye.forget(slot);
                self.is_holding_back = true;
                self.brought.entry(entry.object.id).and_modify(|brought| brought.is_in_view = true);
            } else if let Some(Brought { position, version, .. }) =
                self.brought.remove(&entry.object.id)
            {
                let carry = match version {
                    _ if version == entry.object.version => Carry::Nothing,
                    _ if version >= entry.data_version => Carry::State,
                    _ => Carry::StateAndData,
                };
                moves.rebinds.push((position, key, carry));
            } else {
                moves.enters.push(key);
            }
        }
        // The version that a client claims plays no part here, lest it probe for an unseen one.
        self.brought.retain(|&id, brought| {
            let mut is_known_unseen = || {
                let key = gate.objects.find(id, None);
                key.is_some_and(|key| gate.passes(gate.objects.entry(key).source, self.floor))
            };
            let stays =
                std::mem::take(&mut brought.is_in_view) || !(self.is_settled || is_known_unseen());
            if !stays {
                moves.drops.push(brought.position);
            }
            stays
        });
    }
}
