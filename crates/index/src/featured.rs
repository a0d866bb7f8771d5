//! Featured objects: a few that matter to their viewers however distant they are.

use crate::{
    Candidates, Eye, Key, Mask, Masks, Party, Round, Seat, Seats, Slot, slot_keys::SlotKeys,
};

/// Which objects are featured.
#[derive(Debug, Default)]
pub(crate) struct FeaturedKeys {
    keys: Mask,
    /// The last round for which that changed.
    changed: Round,
}

impl FeaturedKeys {
    #[inline]
    pub fn set(&mut self, key: Key, is_featured: bool, round: Round) {
        if is_featured != self.keys.contains(key as usize) {
            assign(&mut self.keys, key as usize, is_featured);
            self.changed = round;
        }
    }
}

/// Which of one cell's candidates are.
#[derive(Debug, Default)]
pub(crate) struct FeaturedSlots(Mask);

impl FeaturedSlots {
    /// Notes that `key` is in `slot`.
    #[inline]
    pub fn set(&mut self, slot: Slot, key: Key, all: &FeaturedKeys) {
        assign(&mut self.0, slot, all.keys.contains(key as usize));
    }

    /// Catches up with the changes after `round`.
    pub fn refresh(&mut self, taken: &Mask, keys: &SlotKeys, round: Round, all: &FeaturedKeys) {
        if all.changed > round {
            taken.iter().for_each(|slot| self.set(slot, keys.get(slot), all));
        }
    }
}

#[inline]
fn assign(mask: &mut Mask, at: usize, is_in: bool) {
    if is_in { mask.insert(at) } else { mask.remove(at) }
}

impl Candidates<'_> {
    /// After a look: adds to `best` the featured objects that each eye sees, or as many of the nearest as it wishes.
    pub fn add_featured<'a>(
        self,
        party: &Party,
        wishes: impl Iterator<Item = (Seat, &'a Eye, usize)>,
        best: &mut Masks,
    ) {
        let featured = self.cell.featured.0.iter().map(|slot| (slot, party.seen().get(slot)));
        let featured = Vec::from_iter(featured.filter(|&(_, seats)| seats != 0));
        if featured.is_empty() {
            return;
        }
        let (mut wanting_all, mut ranked) = (0 as Seats, Vec::new());
        for (seat, eye, count) in wishes {
            if count >= featured.len() {
                wanting_all |= 1 << seat;
                continue;
            }
            let distance = |slot| self.bodies.place(self.key(slot)).distance_squared(eye.place);
            let seen = featured.iter().filter(|(_, seats)| seats >> seat & 1 == 1);
            ranked.clear();
            ranked.extend(seen.map(|&(slot, _)| (distance(slot), slot)));
            if count < ranked.len() {
                ranked.select_nth_unstable(count);
            }
            ranked.iter().take(count).for_each(|&(_, slot)| best.add(slot, 1 << seat));
        }
        featured.into_iter().for_each(|(slot, seats)| best.add(slot, seats & wanting_all));
    }
}
