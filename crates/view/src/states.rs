//! Objects' states, encoded once for the crowded viewers that arrive together.
//!
//! Each of those is sent ten thousand states, and nearly all of that time would be spent waiting for entries. This
//! table is a quarter as large. It costs nothing to keep, since a change only marks a state as old, and the next
//! viewer that needs it encodes it again. So the more viewers arrive at once, the less each costs.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};

use meridian_index::prefetch;
use meridian_protocol::frame::State;
use meridian_world::Version;

use crate::{Key, Step, objects::Entry};

/// The table goes once no [large set](crate::Config::large_set) has come for so long.
const KEPT_STEPS: Step = 500;
const KEYS_TO_A_WORD: usize = u64::BITS as usize;

/// All that a rebind needs of an object, unless it carries the data.
#[derive(Clone, Copy)]
pub(crate) struct Shared {
    /// The version since which its data has been as it is, and its newest.
    versions: [u32; 2],
    pub state: State,
}

impl Shared {
    #[inline(always)]
    pub fn versions(&self) -> [Version; 2] {
        self.versions.map(|it| Version(it.into()))
    }
}

#[derive(Debug, Default)]
#[repr(align(32))]
struct Cell {
    versions: AtomicU64,
    state: [AtomicU64; 3],
}

/// By key. Several threads may fill a cell at once, since nothing changes while frames are written.
#[derive(Debug, Default)]
pub(crate) struct States {
    cells: Vec<Cell>,
    /// One bit for each cell that has its object's newest state.
    fresh: Vec<AtomicU64>,
    kept_until: Step,
}

impl States {
    /// A large set has come, to a mirror with so many keys.
    pub fn keep(&mut self, key_count: usize, now: Step) {
        self.cells.resize_with(key_count, Cell::default);
        self.fresh.resize_with(key_count.div_ceil(KEYS_TO_A_WORD), AtomicU64::default);
        self.kept_until = now + KEPT_STEPS;
    }

    pub fn forget_old(&mut self, now: Step) {
        if now >= self.kept_until && !self.cells.is_empty() {
            *self = Self::default();
        }
    }

    pub fn is_kept(&self) -> bool {
        !self.cells.is_empty()
    }

    /// An object's entry is about to change.
    #[inline(always)]
    pub fn outdate(&mut self, key: Key) {
        if let Some(word) = self.fresh.get_mut(key as usize / KEYS_TO_A_WORD) {
            *word.get_mut() &= !bit(key);
        }
    }

    #[inline(always)]
    pub fn is_fresh(&self, key: Key) -> bool {
        self.fresh
            .get(key as usize / KEYS_TO_A_WORD)
            .is_some_and(|it| it.load(Acquire) & bit(key) != 0)
    }

    #[inline(always)]
    pub fn prefetch(&self, key: Key) {
        self.cells.get(key as usize).into_iter().for_each(prefetch);
    }

    #[inline(always)]
    pub fn get(&self, key: Key) -> Option<Shared> {
        let Cell { versions, state } = self.is_fresh(key).then(|| &self.cells[key as usize])?;
        let versions = bytemuck::cast(versions.load(Relaxed));
        Some(Shared { versions, state: State(state.each_ref().map(|it| it.load(Relaxed))) })
    }

    /// Fills an object's cell, if it has one and fits. No other viewer uses that until it is [published](Self::publish).
    #[inline(always)]
    pub fn fill(&self, key: Key, Entry { object, data_version, .. }: &Entry) -> bool {
        let versions = [data_version, &object.version].map(|it| u32::try_from(it.0));
        let (Some(cell), [Ok(first), Ok(newest)], Some(State(words))) =
            (self.cells.get(key as usize), versions, State::of(object))
        else {
            return false;
        };
        cell.versions.store(bytemuck::cast([first, newest]), Relaxed);
        cell.state.iter().zip(words).for_each(|(room, word)| room.store(word, Relaxed));
        true
    }

    /// Marks the cells that have been `filled`, many at a time, since each marking waits for all earlier writes.
    pub fn publish(&self, filled: &[Key]) {
        let word = |&key: &Key| key as usize / KEYS_TO_A_WORD;
        for keys in filled.chunk_by(|one, next| word(one) == word(next)) {
            let bits = keys.iter().fold(0, |all, &key| all | bit(key));
            self.fresh[word(&keys[0])].fetch_or(bits, Release);
        }
    }
}

#[inline(always)]
fn bit(key: Key) -> u64 {
    1 << (key as usize % KEYS_TO_A_WORD)
}
