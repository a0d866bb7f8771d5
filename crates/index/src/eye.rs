//! One viewer's set, and how it changes from look to look.

use std::{ops::RangeInclusive, sync::Arc};

use meridian_world::{Area, Layer, Place, ViewSettings};

use crate::{
    Key, Mask, Round, Slot, Square,
    bodies::Bodies,
    cell::Cell,
    columns::{Strip, offset},
    filter::Filter,
    grid::Grid,
    lanes::with_lanes,
    listing::Listing,
    lots::Lots,
    mask::{WORD, slots},
    party::{Lineage, Plan},
    rank::{self, Order},
};

/// What one viewer saw when it last looked. It owns all of that, so it may skip any number of
/// rounds, or be dropped, without telling the index.
#[derive(Clone, Debug, Default)]
pub struct Eye {
    /// Where it is aimed from.
    pub(crate) place: Place,
    /// If it watches an area, it sees all that is there, and the rest counts for nothing.
    pub(crate) area: Option<Area>,
    filter: Filter,
    /// Its party in the last preparation, and where it came in that preparation's order.
    pub(crate) party: Option<Arc<Plan>>,
    pub(crate) order: usize,
    /// The cell, the list and the round of the last look.
    square: Option<Square>,
    keys: Arc<Vec<Key>>,
    looked: Round,
    seen: Mask,
    /// For each [`Order`], the score that last parted the best from the rest.
    cutoffs: [f32; 2],
    /// Whether its nearest were asked for after its last look, and so are likely to be again.
    wants_nearest: bool,
}

/// What changed between an eye's last two looks. One serves any number of eyes in turn.
#[derive(Debug, Default)]
pub struct Look {
    entered: Vec<(Slot, Key)>,
    left: Vec<Key>,
    /// The round of the look before.
    since: Round,
    /// Whether the eye's filter hid anything, which `passed` and `close` then still have.
    is_filtered: bool,
    /// If the eye has a new list: the old and the new slot of each object that stayed.
    moves: Option<Vec<(Slot, Slot)>>,
    seen: Mask,
    /// Those of `seen` that are in view only for what hangs from them.
    supporting: Mask,
    lineage: Lineage,
    /// What was seen within the cut-off for the nearest.
    close: Mask,
    /// By position among the candidates that were tested: what was seen, what was close, and what
    /// was picked.
    passed: Mask,
    passed_close: Mask,
    picked: Mask,
    /// By key, one more than its old slot. All zero between looks.
    old_slots: Vec<u32>,
    scores: Vec<Strip>,
    listing: Listing,
    /// The last two choices of lots. Most eyes of a round make one of them.
    lots: [Lots; 2],
}

impl Eye {
    /// Says where it will next look from. It must then be prepared again.
    pub fn aim(&mut self, place: Place) {
        self.place = place;
    }

    /// Gives it a threshold and layers of its own. It sees the object `own` on whatever layer.
    #[inline]
    pub fn set_filter(&mut self, settings: &ViewSettings, own: Option<Key>) {
        (self.filter.threshold, self.filter.own) = (settings.threshold, own);
        if self.filter.layers != settings.layers {
            self.filter.layers = settings.layers.clone();
        }
    }

    /// Has it see every object in an area, of any size and on any layer, but for cameras other than
    /// its own. With `None` it goes by the rule again. It must then be prepared again.
    #[inline]
    pub fn set_area(&mut self, area: Option<Area>) {
        self.area = area;
    }

    /// Its turn in the last preparation. Eyes that look in this order find their data in cache.
    pub fn order(&self) -> usize {
        self.order
    }

    /// Whether the two last looked from one cell. If so one thread should look for both.
    pub fn is_with(&self, other: &Self) -> bool {
        self.square == other.square
    }

    /// The objects in view.
    pub fn seen(&self) -> &Mask {
        &self.seen
    }

    /// The object in a slot that is in view.
    #[inline]
    pub fn key(&self, slot: Slot) -> Key {
        self.keys[slot]
    }

    /// Whether an object is in view. This searches the set.
    pub fn has(&self, key: Key) -> bool {
        self.seen.iter().any(|slot| self.key(slot) == key)
    }

    /// Replaces `keys` with the objects in `mask`, which is a part of the set, in no particular order.
    pub fn list(&self, mask: &Mask, look: &mut Look, keys: &mut Vec<Key>) {
        with_lanes!(lanes => look.listing.list(lanes, mask, &self.keys, keys));
    }

    /// Takes an object out of the set, so that it enters again at the next look that sees it.
    pub fn forget(&mut self, slot: Slot) {
        self.seen.remove(slot);
    }

    /// The cell that it is aimed from, unless it watches an area.
    #[inline]
    pub(crate) fn square_in(&self, grid: &Grid) -> Option<Square> {
        self.area.is_none().then(|| grid.square_at(self.place))
    }

    /// A squared distance that is likely to take in all the nearest that it will ask for.
    pub(crate) fn near(&self) -> f32 {
        if self.wants_nearest { self.cutoffs[Order::Nearest as usize] * 1.5 } else { -1.0 }
    }

    pub(crate) fn look(&mut self, cell: &Cell, bodies: &Bodies, look: &mut Look, part: &Mask) {
        self.seen.prefetch();
        match self.area {
            None => self.see_by_rule(cell, bodies, look, part),
            Some(area) => self.see_area(area, cell, bodies, look),
        }
        cell.groups.add_ancestors(&mut look.seen, &mut look.supporting);
        if !look.supporting.is_empty() {
            self.add_close_ancestors(cell, look);
        }
        look.entered.clear();
        look.left.clear();
        if cell.square == self.square && self.looked >= cell.fits_since {
            with_lanes!(_lanes => self.compare_by_slot(cell, look));
        } else {
            self.compare_by_key(cell, bodies, look);
            self.seen.copy(&look.seen);
        }
        look.since = std::mem::replace(&mut self.looked, bodies.round);
        (self.square, self.wants_nearest) = (cell.square, false);
        if !Arc::ptr_eq(&self.keys, &cell.keys) {
            self.keys = Arc::clone(&cell.keys);
        }
    }

    #[inline]
    fn see_by_rule(&self, cell: &Cell, bodies: &Bodies, look: &mut Look, part: &Mask) {
        let from = offset(self.place, cell.origin);
        let is_visible = |slot: Slot| bodies.is_visible(cell.keys[slot], self.place);
        let Look { lineage, seen, passed, passed_close, close, .. } = look;
        let cutoff = self.wants_nearest.then_some(self.cutoffs[Order::Nearest as usize]);
        let upcoming = [&self.seen, part];
        close.clear();
        if let Some(plan) = &self.party {
            let party = lineage.party(cell, plan);
            let is_visible = |position| is_visible(party.slot(position));
            let near = cutoff.map(|cutoff| (cutoff, &mut *passed_close));
            with_lanes!(lanes => party.columns.see(lanes, from, is_visible, passed, near, upcoming));
            if self.wants_nearest {
                party.spread_with_covering([passed, passed_close], [seen, close]);
            } else {
                party.spread(passed, seen);
                seen.unite(&party.covering);
            }
        } else {
            let near = cutoff.map(|cutoff| (cutoff, close));
            with_lanes!(lanes => cell.columns.see(lanes, from, is_visible, seen, near, upcoming));
        }
        look.is_filtered = self.filter.apply((cell, bodies), self.place, &mut look.seen);
    }

    /// What is in view only as an ancestor has failed the rule's test, which also finds what is close.
    fn add_close_ancestors(&self, cell: &Cell, look: &mut Look) {
        if self.wants_nearest && self.area.is_none() {
            let (from, cutoff) =
                (offset(self.place, cell.origin), self.cutoffs[Order::Nearest as usize]);
            let is_close = |&slot: &Slot| cell.columns.is_within(slot, from, cutoff);
            look.supporting.iter().filter(is_close).for_each(|slot| look.close.insert(slot));
        }
    }

    fn see_area(&self, area: Area, cell: &Cell, bodies: &Bodies, look: &mut Look) {
        let is_inside =
            |key| area.contains(bodies.get(key).place) && bodies.layer(key) != Layer::CAMERA;
        cell.select(|key| is_inside(key) || Some(key) == self.filter.own, &mut look.seen);
        look.is_filtered = true;
        look.close.clear();
    }

    pub(crate) fn changed(&self, cell: &Cell, bodies: &Bodies, look: &Look, changed: &mut Mask) {
        changed.clear();
        if let Some(moves) = &look.moves {
            let has_changed = bodies.edited_after(look.since);
            let slots = moves.iter().map(|&(_, slot)| slot);
            slots.filter(|&slot| has_changed(self.key(slot))).for_each(|slot| changed.insert(slot));
        } else {
            cell.add_news(look.since, changed);
            changed.intersect(&self.seen);
            look.entered.iter().for_each(|&(slot, _)| changed.remove(slot));
        }
    }

    pub(crate) fn reparented(&self, cell: &Cell, bodies: &Bodies, look: &Look, slots: &mut Mask) {
        if look.moves.is_none() {
            let changed = std::mem::take(slots);
            let reparented = cell.groups.reparented_after(look.since);
            return reparented.filter(|&it| changed.contains(it)).for_each(|it| slots.insert(it));
        }
        let is_recent = bodies.is_after(look.since);
        for slot in slots.clone().iter() {
            if !bodies.link(self.key(slot)).is_some_and(|link| is_recent(link.reparented)) {
                slots.remove(slot);
            }
        }
    }

    pub(crate) fn withdraw(&mut self, cell: &Cell, look: &mut Look) -> Vec<Key> {
        let before = self.seen.clone();
        cell.groups.remove_orphans(&mut self.seen);
        self.seen.subtract(&look.supporting);
        cell.groups.add_ancestors(&mut self.seen, &mut look.supporting);
        look.moves.iter_mut().for_each(|moves| moves.retain(|&(_, to)| self.seen.contains(to)));
        before.iter().filter(|&slot| !self.seen.contains(slot)).map(|slot| self.key(slot)).collect()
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
        let Look { lineage, scores, passed, close, picked, is_filtered, supporting, .. } = look;
        let party = self.party.as_ref().map(|plan| lineage.party(cell, plan));
        self.wants_nearest |= order == Order::Nearest;
        if order == Order::Nearest {
            // What is hidden must not take the place of anything that is seen.
            best.copy(close);
            best.intersect(&self.seen);
            if wanted.contains(&best.len()) {
                return;
            }
        }
        // A party's tests know nothing of what is hidden, or in view only as an ancestor.
        let party = party.filter(|_| !*is_filtered && supporting.is_empty());
        let mut pick = |columns, among, cutoff: &mut f32, picked: &mut Mask| {
            with_lanes!(lanes => {
                rank::score(lanes, order, columns, from, scores);
                rank::pick(lanes, (scores, among), wanted.clone(), cutoff, picked);
            })
        };
        if let Some(party) = party.filter(|party| order == Order::Nearest && *cutoff <= party.near)
        {
            pick(&party.columns, passed, cutoff, picked);
            if *cutoff <= party.near && passed.len() >= *wanted.start() {
                party.spread(picked, best);
                return best.intersect(&self.seen);
            }
        }
        pick(&cell.columns, &self.seen, cutoff, best);
    }

    #[inline(always)]
    fn compare_by_slot(&mut self, cell: &Cell, look: &mut Look) {
        self.seen.grow(look.seen.words.len());
        for (at, (old, &new)) in self.seen.words.iter_mut().zip(&look.seen.words).enumerate() {
            for slot in slots(at, *old ^ new) {
                if new >> (slot % WORD) & 1 == 1 {
                    look.entered.push((slot, cell.keys[slot]));
                } else {
                    look.left.push(cell.keys[slot]);
                }
                *old = new;
            }
        }
        look.moves = None;
    }

    /// For an eye that has changed cell, or slept through a tidying.
    fn compare_by_key(&self, cell: &Cell, bodies: &Bodies, look: &mut Look) {
        if self.seen.is_empty() {
            look.seen.iter().for_each(|slot| look.entered.push((slot, cell.keys[slot])));
            return look.moves = Some(Vec::new());
        }
        look.old_slots.resize(bodies.len(), 0);
        for slot in self.seen.iter() {
            look.old_slots[self.key(slot) as usize] = slot as u32 + 1;
        }
        let mut moves = Vec::with_capacity(self.seen.len());
        for slot in look.seen.iter() {
            let key = cell.keys[slot];
            let Some(old) = std::mem::take(&mut look.old_slots[key as usize]).checked_sub(1) else {
                look.entered.push((slot, key));
                continue;
            };
            moves.push((old as Slot, slot));
        }
        let old_keys = self.seen.iter().map(|slot| self.key(slot));
        look.left
            .extend(old_keys.filter(|&key| std::mem::take(&mut look.old_slots[key as usize]) > 0));
        look.moves = Some(moves);
    }
}

impl Look {
    pub(crate) fn lots(&mut self, cell: &Cell, first: u8, count: u8) -> &Mask {
        if !self.lots[0].is_for(cell, first, count) {
            self.lots.swap(0, 1);
        }
        self.lots[0].choose(cell, first, count)
    }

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

    /// Whether the objects that stayed in view have other slots than before.
    pub fn has_new_slots(&self) -> bool {
        self.moves.is_some()
    }

    /// Makes a part of the eye's old set into the same part of its new one, less what has left.
    pub fn carry(&self, eye: &Eye, mask: &mut Mask) {
        let Some(moves) = &self.moves else { return mask.intersect(&eye.seen) };
        let old = std::mem::take(mask);
        moves.iter().filter(|&&(from, _)| old.contains(from)).for_each(|&(_, to)| mask.insert(to));
    }
}
