//! One viewer's set, and how it changes from look to look.

use meridian_world::{Area, Layers, Place, Threshold, ViewSettings};

use crate::{
    Candidates, Key, Mask, Masks, Round, Seat, Slot, Square,
    bodies::Bodies,
    cell::Cell,
    columns::Columns,
    grid::Grid,
    lanes::prefetch,
    mask::{WORD, slots},
    party::Flips,
    rank::Ranking,
    sight::Sight,
    slot_keys::SlotKeys,
};

/// What one viewer saw when it last looked. It owns all of that, so it may skip any number of
/// rounds, or be dropped, without telling the index.
#[derive(Clone, Debug, Default)]
pub struct Eye {
    /// Where it is aimed from, and the cell that it would rather look from.
    pub(crate) place: Place,
    home: Option<Square>,
    /// If it watches an area, it sees all that is there, and the rest counts for nothing.
    pub(crate) area: Option<Area>,
    pub(crate) threshold: Option<Threshold>,
    pub(crate) layers: Layers,
    /// It is seen on any layer.
    pub(crate) own: Option<Key>,
    /// The cell, the list and the round of the last look.
    square: Option<Square>,
    keys: SlotKeys,
    looked: Round,
    seen: Mask,
    count: usize,
    /// For each [`Order`](crate::Order), the score that is likely to part the best from the rest.
    pub(crate) cutoffs: [f32; 2],
    /// Whether it has wished for its nearest since it last looked, and so is likely to again.
    pub(crate) wants_nearest: bool,
}

/// What changed between a party's last two looks, and for the eye that last caught up. One serves any number in turn.
#[derive(Debug, Default)]
pub struct Look {
    pub(crate) columns: Columns,
    pub(crate) sight: Sight,
    pub(crate) flips: Flips,
    pub(crate) ranking: Ranking,
    pub(crate) spare: Masks,
    pub(crate) seat: Seat,
    pub(crate) entered: Vec<(Slot, Key)>,
    /// Each with its old slot.
    pub(crate) left: Vec<(Slot, Key)>,
    /// The round of the eye's look before.
    since: Round,
    /// If the eye has a new list: the old and the new slot of each object that stayed.
    moves: Option<Vec<(Slot, Slot)>>,
    seen: Mask,
    /// By key, one more than its old slot. All zero between looks.
    old_slots: Vec<u32>,
}

impl Eye {
    /// Says where it will next look from. It must then be prepared again.
    pub fn aim(&mut self, place: Place) {
        self.place = place;
    }

    /// Has it look from this cell whenever that [serves](crate::Index::serves) its place.
    pub fn set_home(&mut self, home: Option<Square>) {
        self.home = home;
    }

    /// Gives it a threshold and layers of its own. It sees the object `own` on whatever layer.
    #[inline]
    pub fn set_filter(&mut self, settings: &ViewSettings, own: Option<Key>) {
        (self.threshold, self.own) = (settings.threshold, own);
        if self.layers != settings.layers {
            self.layers = settings.layers.clone();
        }
    }

    /// Has it see every object in an area, of any size and on any layer, but for cameras other than
    /// its own. With `None` it goes by the rule again. It must then be prepared again.
    #[inline]
    pub fn set_area(&mut self, area: Option<Area>) {
        self.area = area;
    }

    /// Where it is aimed from.
    pub fn place(&self) -> Place {
        self.place
    }

    /// The objects in view.
    pub fn seen(&self) -> &Mask {
        &self.seen
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The object in a slot that is in view.
    #[inline]
    pub fn key(&self, slot: Slot) -> Key {
        self.keys.get(slot)
    }

    /// Whether an object is in view. This searches the set.
    pub fn has(&self, key: Key) -> bool {
        self.seen.iter().any(|slot| self.key(slot) == key)
    }

    /// Takes an object out of the set, so that it enters again at the next look that sees it.
    pub fn forget(&mut self, slot: Slot) {
        self.count -= usize::from(self.seen.contains(slot));
        self.seen.remove(slot);
    }

    /// The cell that it is aimed from, unless it watches an area.
    #[inline]
    pub(crate) fn square_in(&self, grid: &Grid) -> Option<Square> {
        let home = self.home.filter(|&home| grid.serves(home, self.place));
        self.area.is_none().then(|| home.unwrap_or_else(|| grid.square_at(self.place)))
    }

    /// The rule itself, for the pairs that are too close to call in floating point.
    #[cold]
    pub(crate) fn sees(&self, key: Key, bodies: &Bodies) -> bool {
        let threshold = self.threshold.into_iter().fold(bodies.threshold(), Ord::max);
        let sight = threshold.sight(bodies.get(key).size_mm);
        sight.reaches(bodies.place(key).distance_squared(self.place))
    }

    #[inline]
    pub(crate) fn last_look(&self) -> (Option<Square>, Round) {
        (self.square, self.looked)
    }

    /// Whether the slots of its set are still the cell's.
    #[inline]
    pub(crate) fn fits(&self, cell: &Cell) -> bool {
        cell.square == self.square && self.looked >= cell.fits_since
    }

    /// A hint that it is about to catch up.
    #[inline]
    pub(crate) fn expect(&self, flips: &[(Slot, Key)]) {
        flips.iter().filter_map(|(slot, _)| self.seen.words.get(slot / WORD)).for_each(prefetch);
    }

    /// Takes the enters and leaves that its party has found.
    #[inline]
    pub(crate) fn flip(&mut self, look: &mut Look) {
        look.entered.iter().for_each(|&(slot, _)| self.seen.insert(slot));
        look.left.iter().for_each(|&(slot, _)| self.seen.remove(slot));
        look.moves = None;
    }

    /// Finds its enters and leaves by itself.
    pub(crate) fn compare(&mut self, Candidates { cell, bodies }: Candidates, look: &mut Look) {
        look.sight.seen.extract(look.seat, &mut look.seen);
        look.entered.clear();
        look.left.clear();
        if self.fits(cell) {
            self.compare_by_slot(cell, look);
        } else {
            self.compare_by_key(cell, bodies, look);
        }
        self.seen.copy(&look.seen);
    }

    #[inline]
    pub(crate) fn end_look(&mut self, Candidates { cell, bodies }: Candidates, look: &mut Look) {
        self.count = self.count + look.entered.len() - look.left.len();
        look.since = std::mem::replace(&mut self.looked, bodies.round);
        (self.square, self.wants_nearest) = (cell.square, false);
        if !self.keys.is_same_as(&cell.keys) {
            self.keys = cell.keys.clone();
        }
    }

    fn compare_by_slot(&self, cell: &Cell, look: &mut Look) {
        for at in 0..self.seen.words.len().max(look.seen.words.len()) {
            let (old, new) = (self.seen.word(at), look.seen.word(at));
            for slot in slots(at, old ^ new) {
                let has_entered = new >> (slot % WORD) & 1 == 1;
                let list = if has_entered { &mut look.entered } else { &mut look.left };
                list.push((slot, cell.keys.get(slot)));
            }
        }
        look.moves = None;
    }

    /// For an eye that has changed cell, or slept through a tidying.
    fn compare_by_key(&self, cell: &Cell, bodies: &Bodies, look: &mut Look) {
        if self.seen.is_empty() {
            look.seen.iter().for_each(|slot| look.entered.push((slot, cell.keys.get(slot))));
            return look.moves = Some(Vec::new());
        }
        look.old_slots.resize(bodies.len(), 0);
        for slot in self.seen.iter() {
            look.old_slots[self.key(slot) as usize] = slot as u32 + 1;
        }
        let mut moves = Vec::with_capacity(self.seen.len());
        for slot in look.seen.iter() {
            let key = cell.keys.get(slot);
            let Some(old) = std::mem::take(&mut look.old_slots[key as usize]).checked_sub(1) else {
                look.entered.push((slot, key));
                continue;
            };
            moves.push((old as Slot, slot));
        }
        let held = self.seen.iter().map(|slot| (slot, self.key(slot)));
        look.left.extend(held.filter(|it| std::mem::take(&mut look.old_slots[it.1 as usize]) > 0));
        look.moves = Some(moves);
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
        look.sight.supporting.extract(look.seat, &mut look.seen);
        self.seen.subtract(&look.seen);
        look.spare.clear();
        look.spare.add_to_all(&self.seen);
        cell.groups.support(cell.groups.attached(), &mut look.spare, None);
        look.spare.extract(look.seat, &mut self.seen);
        self.count = self.seen.len();
        look.moves.iter_mut().for_each(|moves| moves.retain(|&(_, to)| self.seen.contains(to)));
        before.iter().filter(|&slot| !self.seen.contains(slot)).map(|slot| self.key(slot)).collect()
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
        self.left.iter().map(|&(_, key)| key)
    }

    /// Makes a part of the eye's old set into the same part of its new one, less what has left.
    pub fn carry(&self, eye: &Eye, mask: &mut Mask) {
        let Some(moves) = &self.moves else { return mask.intersect(&eye.seen) };
        let old = std::mem::take(mask);
        moves.iter().filter(|&&(from, _)| old.contains(from)).for_each(|&(_, to)| mask.insert(to));
    }
}
