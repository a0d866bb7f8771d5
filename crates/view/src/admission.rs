//! What may enter a viewer's set, and what becomes of the set that it brought from elsewhere.
//!
//! A client's floor is above every version that it was ever sent. This mirror may be behind the
//! client's last one, so an object is held back until it is known to be current as of the floor.

use std::num::NonZeroU32;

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

/// By key, where an object comes among those that one viewer has brought. It is empty between uses.
#[derive(Debug, Default)]
pub(crate) struct Claims {
    positions: Vec<Option<NonZeroU32>>,
    keys: Vec<Key>,
}

impl Claims {
    fn note(&mut self, brought: &[Brought], objects: &Objects) {
        self.positions.resize(objects.key_count(), None);
        for (brought, position) in brought.iter().zip(1..) {
            if let Some(key) = objects.last_key(brought.id) {
                self.positions[key as usize] = NonZeroU32::new(position);
                self.keys.push(key);
            }
        }
    }

    #[inline]
    fn find(&self, key: Key) -> Option<usize> {
        let position = (!self.keys.is_empty()).then(|| self.positions[key as usize])??;
        Some(position.get() as usize - 1)
    }

    fn clear(&mut self) {
        self.keys.drain(..).for_each(|key| self.positions[key as usize] = None);
    }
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
    /// What the client says it holds, and no frame has named yet.
    brought: Vec<Brought>,
    is_settled: bool,
    is_holding_back: bool,
}

#[derive(Debug)]
struct Brought {
    id: ObjectId,
    position: u32,
    version: Version,
    verdict: Verdict,
}

/// What the frame being written has found of a brought object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Unseen,
    HeldBack,
    Rebound,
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
        let (held, verdict) = (held.into_iter().zip(0..), Verdict::Unseen);
        let brought =
            held.map(|((id, version), position)| Brought { id, position, version, verdict });
        let brought = brought.collect();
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
        self.is_current(entry, self.brought.iter().rfind(|it| it.id == entry.object.id), gate)
    }

    /// Decides on each object that has come into view, and on all that is left of the old set.
    pub fn admit(
        &mut self,
        entered: &[(Slot, Key)],
        eye: &mut Eye,
        gate: &mut Gate,
        (claims, moves): (&mut Claims, &mut Moves),
    ) {
        self.is_holding_back = false;
        if !entered.is_empty() && !self.brought.is_empty() {
            claims.note(&self.brought, gate.objects);
        }
        let entries = gate.objects.entries(entered, |&(_, key)| key);
        for (&(slot, key), entry) in entered.iter().zip(entries) {
            let at = claims.find(key);
            let is_current = self.is_current(entry, at.map(|at| &self.brought[at]), gate);
            match at.map(|at| &mut self.brought[at]) {
                brought if !is_current => {
                    eye.forget(slot);
                    self.is_holding_back = true;
                    brought.into_iter().for_each(|brought| brought.verdict = Verdict::HeldBack);
                }
                Some(brought) => {
                    moves.rebinds.push((brought.position, key, brought.lack(entry)));
                    brought.verdict = Verdict::Rebound;
                }
                None => moves.enters.push(key),
            }
        }
        claims.clear();
        self.drop_the_unseen(moves);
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
    fn drop_the_unseen(&mut self, moves: &mut Moves) {
        self.brought.retain_mut(|brought| {
            match std::mem::replace(&mut brought.verdict, Verdict::Unseen) {
                Verdict::Unseen if self.is_settled => {
                    moves.drops.push(brought.position);
                    false
                }
                verdict => verdict != Verdict::Rebound,
            }
        });
        if self.brought.is_empty() {
            self.brought.shrink_to_fit();
        }
    }
}

impl Brought {
    /// How much of the mirror's object the client lacks.
    fn lack(&self, entry: &Entry) -> Carry {
        if self.version == entry.object.version {
            Carry::Nothing
        } else if (entry.data_version..entry.object.version).contains(&self.version) {
            Carry::State
        } else {
            Carry::StateAndData
        }
    }
}
