//! A cell in which viewers stand, and its list of candidates.
//!
//! A candidate keeps its slot for as long as a recent eye may have seen it there, so that an eye's
//! old mask and its new one can be compared bit for bit.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

use meridian_world::Place;

use crate::{
    Key, LOTS, Mask, Round, Slot, Square,
    bodies::Bodies,
    dates::{self, Date},
    featured::FeaturedSlots,
    groups::CellGroups,
    lanes::{Lanes, prefetch, with_lanes},
    layers::SlotLayers,
    mask::{WORD, slots},
    slot_keys::SlotKeys,
};

/// How many rounds an unwatched cell is kept, and a departed candidate's slot reserved.
pub(crate) const PATIENCE: Round = 32;
// A cell is refreshed or dropped within two and a quarter times as many.
const _: () = assert!(3 * PATIENCE <= dates::MEMORY);

/// Keys are dealt into lots so many at a time. Keys in a row mostly have slots in a row, and entries in
/// one page of the caller's tables, so a lot's turn touches far less memory than if they were dealt singly.
const KEYS_IN_A_RUN: Key = 16;

/// The processor finds the rest of a longer list by itself.
const FETCHED_WORDS: usize = 16;

#[derive(Debug)]
pub(crate) struct Cell {
    /// `None` for the one cell that has every object. Eyes that watch an area look from there.
    pub square: Option<Square>,
    pub origin: Place,
    /// Eyes keep the list that they last saw.
    pub keys: SlotKeys,
    pub groups: CellGroups,
    pub layers: SlotLayers,
    pub featured: FeaturedSlots,
    /// The lot of each key.
    tags: Vec<[u8; WORD]>,
    /// The slots in use.
    pub taken: Mask,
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
            keys: SlotKeys::default(),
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
        // In order, so that a look reads the objects' tables from front to back.
        keys.sort_unstable();
        cell.admit(&keys, bodies);
        cell
    }

    /// It is a whole number of words.
    #[inline]
    pub fn slot_count(&self) -> usize {
        self.tags.len() * WORD
    }

    /// The objects whose reach covers this cell, as of the last refresh.
    pub fn candidates(&self) -> Vec<Key> {
        let present = self.taken.iter().filter(|&slot| !self.away.contains(slot));
        present.map(|slot| self.keys.get(slot)).collect()
    }

    /// Puts in `seen` the candidates that are `wanted`.
    pub fn select(&self, wanted: impl Fn(Key) -> bool, seen: &mut Mask) {
        seen.copy(&self.taken);
        seen.subtract(&self.away);
        for (at, word) in seen.words.iter_mut().enumerate() {
            let unwanted = slots(at, *word).filter(|&slot| !wanted(self.keys.get(slot)));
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
        let (changed, refiled) = with_lanes!(lanes => self.find_changes(lanes, bodies));
        refiled.iter().for_each(|&slot| self.refile(slot, bodies));
        if !self.arrivals.is_empty() {
            self.admit_arrivals(&refiled, bodies);
        }
        if bodies.has_any_layer_changed_after(self.refreshed) {
            self.taken
                .iter()
                .for_each(|slot| self.layers.set(slot, bodies.layer(self.keys.get(slot))));
        }
        self.featured.refresh(&self.taken, &self.keys, self.refreshed, &bodies.featured);
        self.news.push_back((bodies.round, changed));
        self.refreshed = bodies.round;
        // A crowd has left. Starting afresh costs each eye one slow look.
        if self.taken.len() < self.slot_count().saturating_sub(4 * WORD) / 2 {
            let fresh = Self::new(self.square, self.origin, self.candidates(), bodies);
            *self = Self { watched: self.watched, ..fresh };
        }
    }

    /// Frees the slots that no eye has seen anything in since the last tidying.
    fn tidy(&mut self, round: Round) {
        if !self.long_away.is_empty() {
            self.keys.unshare();
        }
        self.groups.tidy(&self.long_away, self.tidied);
        self.taken.subtract(&self.long_away);
        self.away.subtract(&self.long_away);
        self.long_away.copy(&self.away);
        self.fits_since = std::mem::replace(&mut self.tidied, round);
        self.news.retain(|(refreshed, _)| *refreshed > self.fits_since);
    }

    /// The slots whose objects have been edited since the last refresh, and those whose objects have been refiled.
    #[inline(always)]
    fn find_changes(&self, lanes: impl Lanes, bodies: &Bodies) -> (Mask, Vec<Slot>) {
        let is_recent = dates::within(bodies.round - self.refreshed, bodies.round);
        let all = bodies.dates().all();
        let keys = self.keys.blocks(self.tags.len());
        let (mut words, mut refiled_slots) = (Vec::with_capacity(keys.len()), Vec::new());
        let (mut dates, mut edited, mut refiled) = ([Date::default(); WORD], [0; WORD], [0; WORD]);
        prefetch(&keys[..keys.len().min(FETCHED_WORDS)]);
        for (at, (keys, taken)) in keys.iter().zip(&self.taken.words).enumerate() {
            for bit in 0..WORD {
                dates[bit] = all[keys[bit].load(Relaxed) as usize];
            }
            for bit in 0..WORD {
                edited[bit] = u8::from(is_recent(dates[bit].edited)).wrapping_neg();
                refiled[bit] = u8::from(is_recent(dates[bit].refiled)).wrapping_neg();
            }
            words.push(lanes.top_bits(edited) & taken);
            refiled_slots.extend(slots(at, lanes.top_bits(refiled) & taken));
        }
        (Mask { words }, refiled_slots)
    }

    /// Catches up with a candidate's reach and link.
    fn refile(&mut self, slot: Slot, bodies: &Bodies) {
        let key = self.keys.get(slot);
        if bodies.get(key).is_candidate_in(self.square) {
            self.away.remove(slot);
            self.long_away.remove(slot);
        } else {
            self.away.insert(slot);
        }
        self.groups.refresh(slot, key, self.refreshed, bodies);
    }

    /// An arrival may have gone again, or come back to its old slot, which is then among the `refiled`.
    fn admit_arrivals(&mut self, refiled: &[Slot], bodies: &Bodies) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let mut listed = Vec::from_iter(refiled.iter().map(|&slot| self.keys.get(slot)));
        listed.sort_unstable();
        arrivals.sort_unstable();
        arrivals.dedup();
        arrivals.retain(|key| {
            listed.binary_search(key).is_err() && bodies.get(*key).is_candidate_in(self.square)
        });
        if !arrivals.is_empty() {
            self.admit(&arrivals, bodies);
        }
    }

    fn admit(&mut self, arrivals: &[Key], bodies: &Bodies) {
        let mut at = 0;
        for &key in arrivals {
            at += self.taken.words[at..].iter().take_while(|&&word| word == u64::MAX).count();
            if at == self.tags.len() {
                self.tags.push([0; WORD]);
                for mask in [&mut self.taken, &mut self.away, &mut self.long_away] {
                    mask.grow(at + 1);
                }
            }
            let slot: Slot = at * WORD + self.taken.words[at].trailing_ones() as usize;
            self.groups.set(slot, key, bodies.link(key));
            self.layers.set(slot, bodies.layer(key));
            self.featured.set(slot, key, &bodies.featured);
            self.taken.insert(slot);
            self.keys.fill(slot, key);
            self.tags[at][slot % WORD] = (key / KEYS_IN_A_RUN) as u8 % LOTS;
        }
    }
}
