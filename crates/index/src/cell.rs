//! A cell in which viewers stand, and its list of candidates.
//!
//! A candidate keeps its slot for as long as a recent eye may have seen it there, so that an eye's
//! old mask and its new one can be compared bit for bit.

use std::{collections::VecDeque, sync::Arc};

use meridian_world::Place;

use crate::{
    Key, LOTS, Mask, Round, Slot, Square,
    bodies::Bodies,
    columns::{Columns, NO_SIGHT, offset},
    featured::FeaturedSlots,
    groups::CellGroups,
    lanes::{Lanes, prefetch, with_lanes},
    layers::SlotLayers,
    mask::{WORD, slots},
};

/// How many rounds an unwatched cell is kept, and a departed candidate's slot reserved.
pub(crate) const PATIENCE: Round = 32;

/// Keys are dealt into lots so many at a time. Keys in a row mostly have slots in a row, and entries in
/// one page of the caller's tables, so a lot's turn touches far less memory than if they were dealt singly.
const KEYS_IN_A_RUN: Key = 16;

#[derive(Debug)]
pub(crate) struct Cell {
    /// `None` for the one cell that has every object. Eyes that watch an area look from there.
    pub square: Option<Square>,
    pub origin: Place,
    /// By slot, in whole words. Eyes keep the list that they last saw, so it is copied on write.
    pub keys: Arc<Vec<Key>>,
    pub columns: Columns,
    pub groups: CellGroups,
    pub layers: SlotLayers,
    pub featured: FeaturedSlots,
    /// The lot of each key.
    tags: Vec<[u8; WORD]>,
    /// The slots in use.
    taken: Mask,
    /// Those whose object no longer reaches this cell, and those for which that was so at the last
    /// tidying and has been ever since.
    away: Mask,
    long_away: Mask,
    /// Keys whose reach has come to cover this cell since the last refresh.
    pub arrivals: Vec<Key>,
    /// The slots that changed at each recent refresh.
    news: VecDeque<(Round, Mask)>,
    /// A mask made here in this round or a later one still fits the list.
    pub fits_since: Round,
    tidied: Round,
    pub refreshed: Round,
    /// The last round in which an eye was aimed from here.
    pub watched: Round,
}

impl Cell {
    pub fn new(square: Option<Square>, origin: Place, mut keys: Vec<Key>, bodies: &Bodies) -> Self {
        let round = bodies.round;
        let mut cell = Self {
            square,
            origin,
            keys: Arc::default(),
            columns: Columns::default(),
            groups: CellGroups::default(),
            layers: SlotLayers::default(),
            featured: FeaturedSlots::default(),
            tags: Vec::new(),
            taken: Mask::default(),
            away: Mask::default(),
            long_away: Mask::default(),
            arrivals: Vec::new(),
            news: VecDeque::new(),
            fits_since: round,
            tidied: round,
            refreshed: round,
            watched: round,
        };
        // In order, so that a refresh reads the objects' tables from front to back.
        keys.sort_unstable();
        cell.columns.open(keys.len());
        cell.admit(&keys, bodies);
        cell
    }

    /// The objects whose reach covers this cell, as of the last refresh.
    pub fn candidates(&self) -> Vec<Key> {
        let present = self.taken.iter().filter(|&slot| !self.away.contains(slot));
        present.map(|slot| self.keys[slot]).collect()
    }

    /// Puts in `seen` the candidates that are `wanted`.
    pub fn select(&self, wanted: impl Fn(Key) -> bool, seen: &mut Mask) {
        seen.copy(&self.taken);
        seen.subtract(&self.away);
        for (at, word) in seen.words.iter_mut().enumerate() {
            let unwanted = slots(at, *word).filter(|&slot| !wanted(self.keys[slot]));
            *word &= !unwanted.fold(0, |bits, slot| bits | 1 << (slot % WORD));
        }
    }

    /// Puts the slots of one lot in `slots`.
    pub fn lot(&self, lot: u8, slots: &mut Mask) {
        slots.words.resize(self.tags.len(), 0);
        with_lanes!(lanes => for (word, &(mut tags)) in slots.words.iter_mut().zip(&self.tags) {
            for tag in &mut tags {
                *tag = (*tag ^ lot).wrapping_sub(1);
            }
            *word = lanes.top_bits(tags);
        });
    }

    /// Adds the slots that have changed after `round`, which must be no earlier than `fits_since`.
    pub fn add_news(&self, round: Round, changed: &mut Mask) {
        for (_, news) in self.news.iter().rev().take_while(|(refreshed, _)| *refreshed > round) {
            changed.unite(news);
        }
    }

    /// Catches up with the objects.
    pub fn refresh(&mut self, bodies: &Bodies) {
        if self.refreshed == bodies.round {
            return;
        }
        if bodies.round - self.tidied >= PATIENCE {
            self.tidy(bodies.round);
        }
        let mut changed = with_lanes!(_lanes => self.copy_changes(bodies));
        if !self.arrivals.is_empty() {
            self.admit_arrivals(&changed, bodies);
        }
        if bodies.has_links() {
            self.groups.refresh(&self.keys, &mut changed, self.refreshed, bodies);
        }
        if bodies.has_any_layer_changed_after(self.refreshed) {
            self.taken.iter().for_each(|slot| self.layers.set(slot, bodies.layer(self.keys[slot])));
        }
        self.featured.refresh(&self.taken, &self.keys, self.refreshed, &bodies.featured);
        self.news.push_back((bodies.round, changed));
        self.refreshed = bodies.round;
        // A crowd has left. Starting afresh costs each eye one slow look.
        if self.taken.len() < self.keys.len().saturating_sub(4 * WORD) / 2 {
            let fresh = Self::new(self.square, self.origin, self.candidates(), bodies);
            *self = Self { watched: self.watched, ..fresh };
        }
    }

    /// Frees the slots that no eye has seen anything in since the last tidying.
    fn tidy(&mut self, round: Round) {
        for slot in self.long_away.iter() {
            self.columns.set(slot, [0.0; 3], NO_SIGHT);
        }
        self.groups.tidy(&self.long_away, self.tidied);
        self.taken.subtract(&self.long_away);
        self.away.subtract(&self.long_away);
        self.long_away.copy(&self.away);
        self.fits_since = std::mem::replace(&mut self.tidied, round);
        self.news.retain(|(refreshed, _)| *refreshed > self.fits_since);
    }

    #[inline(always)]
    fn copy_changes(&mut self, bodies: &Bodies) -> Mask {
        let has_changed = bodies.changed_after(self.refreshed);
        let (keys, _) = self.keys.as_chunks::<WORD>();
        let mut words = Vec::with_capacity(keys.len());
        let (origin, square, all) = (self.origin, self.square, bodies.all());
        prefetch(keys);
        // The first pass only finds the changes, and sends for the memory that the second needs.
        for (at, (keys, taken)) in keys.iter().zip(&self.taken.words).enumerate() {
            let changed =
                keys.iter().rfold(0, |word, &key| word << 1 | u64::from(has_changed(key)));
            words.push(changed & taken);
            self.columns.prefetch(at);
            slots(0, changed & taken).for_each(|bit| prefetch(&all[keys[bit % WORD] as usize]));
        }
        for (at, (keys, &changed)) in keys.iter().zip(&words).enumerate() {
            let (mut block, mut away) =
                (self.columns.block_mut(at), self.away.words[at] & !changed);
            for bit in slots(0, changed) {
                let body = &all[keys[bit % WORD] as usize];
                block.set(bit, offset(body.place, origin), body.sight);
                away |= u64::from(!body.is_candidate_in(square)) << bit;
            }
            self.away.words[at] = away;
            self.long_away.words[at] &= away;
        }
        Mask { words }
    }

    /// An arrival may have gone again, or come back to its old slot, which is then among `changed`.
    fn admit_arrivals(&mut self, changed: &Mask, bodies: &Bodies) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        // By key, not by slot.
        let mut unlisted = Mask::default();
        unlisted.grow(bodies.len().div_ceil(WORD));
        arrivals.iter().for_each(|&key| unlisted.insert(key as usize));
        changed.iter().for_each(|slot| unlisted.remove(self.keys[slot] as usize));
        arrivals.retain(|&key| {
            let is_new = unlisted.contains(key as usize);
            unlisted.remove(key as usize);
            is_new && bodies.get(key).is_candidate_in(self.square)
        });
        if !arrivals.is_empty() {
            self.admit(&arrivals, bodies);
        }
    }

    fn admit(&mut self, arrivals: &[Key], bodies: &Bodies) {
        let keys = Arc::make_mut(&mut self.keys);
        let mut at = 0;
        for &key in arrivals {
            at += self.taken.words[at..].iter().take_while(|&&word| word == u64::MAX).count();
            if at == self.tags.len() {
                self.columns.end_at((at + 1) * WORD);
                self.tags.push([0; WORD]);
                keys.extend([key; WORD]);
                for mask in [&mut self.taken, &mut self.away, &mut self.long_away] {
                    mask.grow(at + 1);
                }
            }
            let slot: Slot = at * WORD + self.taken.words[at].trailing_ones() as usize;
            let body = bodies.get(key);
            self.columns.set(slot, offset(body.place, self.origin), body.sight);
            self.groups.set(slot, key, bodies.link(key));
            self.layers.set(slot, bodies.layer(key));
            self.featured.set(slot, key, &bodies.featured);
            self.taken.insert(slot);
            (keys[slot], self.tags[at][slot % WORD]) = (key, (key / KEYS_IN_A_RUN) as u8 % LOTS);
        }
    }
}
