//! One viewer's set, and how it changes from look to look.

use std::{ops::RangeInclusive, sync::Arc};

use meridian_world::Place;

use crate::{
    Key, Mask, Round, Slot, Square,
    bodies::Bodies,
    cell::Cell,
    columns::offset,
    lanes::{Lanes, with_lanes},
    mask::{WORD, slots},
    rank::{self, Order, Scores},
};

/// What one viewer saw when it last looked. It owns all of that, so it may skip any number of
/// rounds, or be dropped, without telling the index.
#[derive(Debug, Default)]
pub struct Eye {
    /// Where it is aimed from.
    pub(crate) place: Place,
    /// The cell, the list and the round of the last look.
    square: Square,
    keys: Arc<Vec<Key>>,
    looked: Round,
    seen: Mask,
    /// For each [`Order`], the score that last parted the best from the rest.
    cutoffs: [f32; 2],
}

/// What changed between an eye's last two looks. One serves any number of eyes in turn.
#[derive(Debug, Default)]
pub struct Look {
    entered: Vec<(Slot, Key)>,
    left: Vec<Key>,
    changed: Mask,
    /// If the eye has a new list: the old and the new slot of each object that stayed.
    moves: Option<Vec<(Slot, Slot)>>,
    seen: Mask,
    /// By key, one more than its old slot. All zero between looks.
    old_slots: Vec<u32>,
    scores: Vec<Scores>,
}

impl Eye {
    /// The objects in view.
    pub fn seen(&self) -> &Mask {
        &self.seen
    }

    /// The object in a slot that is in view.
    #[inline]
    pub fn key(&self, slot: Slot) -> Key {
        self.keys[slot]
    }

    /// Replaces `keys` with the objects in `mask`, which is a part of the set.
    pub fn list(&self, mask: &Mask, keys: &mut Vec<Key>) {
        // Four at a time, wanted or not, since a guess at each loop's end costs more than that.
        const RUN: usize = 4;
        let count = mask.len();
        keys.resize(count + RUN, 0);
        with_lanes!(_lanes => {
            let (out, mut end) = (keys.as_mut_slice(), 0);
            for (keys, &word) in self.keys.as_chunks::<WORD>().0.iter().zip(&mask.words) {
                let (mut rest, mut at) = (word, end);
                end += word.count_ones() as usize;
                loop {
                    for key in &mut out[at..at + RUN] {
                        *key = keys[rest.trailing_zeros() as usize % WORD];
                        rest &= rest.wrapping_sub(1);
                    }
                    at += RUN;
                    if rest == 0 {
                        break;
                    }
                }
            }
        });
        keys.truncate(count);
    }

    /// Takes an object out of the set, so that it enters again at the next look that sees it.
    pub fn forget(&mut self, slot: Slot) {
        self.seen.remove(slot);
    }

    pub(crate) fn look(&mut self, square: Square, cell: &Cell, bodies: &Bodies, look: &mut Look) {
        with_lanes!(lanes => see(lanes, cell, bodies, self.place, &mut look.seen));
        look.entered.clear();
        look.left.clear();
        look.changed.clear();
        if square == self.square && self.looked >= cell.fits_since {
            self.compare_by_slot(cell, look);
        } else {
            self.compare_by_key(cell, bodies, look);
        }
        std::mem::swap(&mut self.seen, &mut look.seen);
        (self.square, self.looked) = (square, bodies.round - 1);
        if !Arc::ptr_eq(&self.keys, &cell.keys) {
            self.keys = Arc::clone(&cell.keys);
        }
    }

    pub(crate) fn best(
        &mut self,
        cell: &Cell,
        order: Order,
        wanted: RangeInclusive<usize>,
        look: &mut Look,
        best: &mut Mask,
    ) {
        let (from, cutoff) = (offset(self.place, cell.origin), &mut self.cutoffs[order as usize]);
        with_lanes!(lanes => {
            rank::score(order, &cell.blocks, from, &mut look.scores);
            rank::pick(lanes, (&look.scores, &self.seen), wanted, cutoff, best);
        });
    }

    fn compare_by_slot(&mut self, cell: &Cell, look: &mut Look) {
        self.seen.grow(look.seen.words.len());
        for (at, (&old, &new)) in self.seen.words.iter().zip(&look.seen.words).enumerate() {
            if old != new {
                look.entered.extend(slots(at, new & !old).map(|slot| (slot, cell.keys[slot])));
                look.left.extend(slots(at, old & !new).map(|slot| cell.keys[slot]));
            }
        }
        cell.add_news(self.looked, &mut look.changed);
        look.changed.intersect(&self.seen);
        look.changed.intersect(&look.seen);
        look.moves = None;
    }

    /// For an eye that has changed cell, or slept through a tidying.
    fn compare_by_key(&self, cell: &Cell, bodies: &Bodies, look: &mut Look) {
        look.old_slots.resize(bodies.len(), 0);
        for slot in self.seen.iter() {
            look.old_slots[self.key(slot) as usize] = slot as u32 + 1;
        }
        let (has_changed, mut moves) = (bodies.changed_after(self.looked), Vec::new());
        for slot in look.seen.iter() {
            let key = cell.keys[slot];
            let Some(old) = std::mem::take(&mut look.old_slots[key as usize]).checked_sub(1) else {
                look.entered.push((slot, key));
                continue;
            };
            moves.push((old as Slot, slot));
            if has_changed(key) {
                look.changed.insert(slot);
            }
        }
        let old_keys = self.seen.iter().map(|slot| self.key(slot));
        look.left
            .extend(old_keys.filter(|&key| std::mem::take(&mut look.old_slots[key as usize]) > 0));
        look.moves = Some(moves);
    }
}

#[inline(always)]
fn see(lanes: impl Lanes, cell: &Cell, bodies: &Bodies, place: Place, seen: &mut Mask) {
    let from = offset(place, cell.origin);
    seen.words.resize(cell.blocks.len(), 0);
    for (at, (block, word)) in cell.blocks.iter().zip(&mut seen.words).enumerate() {
        let verdict = block.test(lanes, from);
        *word = verdict.visible;
        for slot in slots(at, verdict.doubtful) {
            *word |= u64::from(bodies.is_visible(cell.keys[slot], place)) << (slot % 64);
        }
    }
}

impl Look {
    /// The objects that came into view.
    pub fn entered(&self) -> impl ExactSizeIterator<Item = Key> {
        self.entered.iter().map(|&(_, key)| key)
    }

    /// The same, with their slots.
    pub fn entered_slots(&self) -> &[(Slot, Key)] {
        &self.entered
    }

    /// The objects that went out of view.
    pub fn left(&self) -> impl ExactSizeIterator<Item = Key> {
        self.left.iter().copied()
    }

    /// The objects that stayed in view, and were set in between.
    pub fn changed(&self) -> &Mask {
        &self.changed
    }

    /// Makes a part of the eye's old set into the same part of its new one, less what has left.
    pub fn carry(&self, eye: &Eye, mask: &mut Mask) {
        let Some(moves) = &self.moves else { return mask.intersect(&eye.seen) };
        let old = std::mem::take(mask);
        moves.iter().filter(|&&(from, _)| old.contains(from)).for_each(|&(_, to)| mask.insert(to));
    }
}
