//! While a server is short of time, only each object's newest unsent move is kept for it.
//!
//! The others still take their versions and get their answers, so a game notices only that fewer of its
//! places are seen. A move is never merged once it has been sent, or across another change to its object.

use meridian_protocol::Submit;
use meridian_world::{Change, HashMap, Land, ObjectId, Patch, Place};

/// What a server has said about merging.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules {
    pub land: Land,
    /// A longer step may be a teleport, which the server's cap must judge by itself. 0 means no cap.
    pub stride_mm: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Merges {
    /// For each object whose newest change is a move that waits for credit: that move.
    waiting: HashMap<ObjectId, Waiting>,
    /// The newest of those is here instead. For a player it is usually the only one.
    newest: Option<(ObjectId, Waiting)>,
    /// What each unanswered move stands for, in rising order, by its sequence number.
    runs: HashMap<u64, Vec<u64>>,
    /// The objects of the replaced moves that have no answers yet.
    replaced: HashMap<u64, ObjectId>,
}

#[derive(Clone, Copy, Debug)]
struct Waiting {
    sequence: u64,
    place: Place,
    size_mm: Option<u32>,
    turns: bool,
}

impl Waiting {
    fn of(sequence: u64, change: &Change) -> Option<Self> {
        let Patch { place, size_mm, rotation, .. } = change.plain_move()?;
        Some(Self { sequence, place: (*place)?, size_mm: *size_mm, turns: rotation.is_some() })
    }

    /// Whether it leaves the object as the two would, and is refused only if the `old` one would be.
    fn may_replace(self, old: Self, stride_mm: u32) -> bool {
        let is_a_stride =
            stride_mm == 0 || old.place.distance_squared(self.place) <= u64::from(stride_mm).pow(2);
        is_a_stride && self.size_mm == old.size_mm && (self.turns || !old.turns)
    }
}

impl Merges {
    /// How many replaced moves have no answers yet.
    pub fn len(&self) -> usize {
        self.replaced.len()
    }

    /// Whether holding changes back would let any be merged.
    pub fn has_waiting(&self) -> bool {
        self.newest.is_some() || !self.waiting.is_empty()
    }

    /// The moves that this one stands for.
    pub fn run_of(&self, sequence: u64) -> &[u64] {
        self.runs.get(&sequence).map_or(&[], Vec::as_slice)
    }

    /// Notes a new change that may have to wait. Returns the move that it replaces, if any.
    /// Those up to `highest_sent` have been on some connection.
    pub fn push(
        &mut self,
        sequence: u64,
        change: &Change,
        highest_sent: u64,
        rules: Rules,
    ) -> Option<u64> {
        let Some(new) = Waiting::of(sequence, change).filter(|it| rules.land.contains(it.place))
        else {
            for id in [change.id].into_iter().chain(change.edit.parent()) {
                self.take_waiting(id);
            }
            return None;
        };
        let old = self.take_waiting(change.id);
        self.waiting.extend(self.newest.replace((change.id, new)));
        let old = old?;
        let has_room = self.run_of(old.sequence).len() < Submit::MAX_REPLACED;
        if old.sequence <= highest_sent || !new.may_replace(old, rules.stride_mm) || !has_room {
            return None;
        }
        let mut run = self.runs.remove(&old.sequence).unwrap_or_default();
        run.push(old.sequence);
        self.runs.insert(sequence, run);
        self.replaced.insert(old.sequence, change.id);
        Some(old.sequence)
    }

    /// No change that has been noted may be replaced any more.
    pub fn seal(&mut self) {
        self.newest = None;
        self.waiting.clear();
    }

    fn take_waiting(&mut self, id: ObjectId) -> Option<Waiting> {
        let newest = self.newest.take_if(|(newest, _)| *newest == id);
        newest.map(|(_, waiting)| waiting).or_else(|| self.waiting.remove(&id))
    }

    /// Forgets an answered change. Returns its object if it is a move that was replaced.
    pub fn answer(&mut self, sequence: u64) -> Option<ObjectId> {
        if self.runs.is_empty() {
            return None;
        }
        self.runs.remove(&sequence);
        self.replaced.remove(&sequence)
    }
}
