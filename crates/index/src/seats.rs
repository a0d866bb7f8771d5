//! The masks of a party's eyes, turned on their side: one word for each slot, with a bit for each seat.
//!
//! So one operation on a word serves 64 eyes.

use bytemuck::Pod;

use crate::{
    Mask, Slot,
    lanes::{Lanes, prefetch, with_lanes},
    mask::{WORD, slots},
};

/// An eye's number in its party.
pub type Seat = usize;
/// A set of seats, one bit each.
pub type Seats = u64;
/// How many seats a party has.
pub const SEATS: usize = Seats::BITS as usize;

/// The seats in a set, in rising order.
#[inline(always)]
pub fn each_seat(seats: Seats) -> impl Iterator<Item = Seat> {
    slots(0, seats)
}

/// One mask for each seat. A slot that is in all of them, or in none, needs no word.
///
/// The bits of seats that are not in use mean nothing.
#[derive(Debug, Default)]
pub struct Masks {
    heads: Vec<Head>,
    /// Only those that a head has among `some` mean anything.
    words: Vec<[Seats; WORD]>,
}

/// Which of 64 slots are in all the masks, and which have a word that says.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Head {
    pub all: u64,
    pub some: u64,
}

/// Which slots some masks had, without the words. It is far cheaper to keep than a copy.
#[derive(Debug, Default)]
pub struct Outline(Vec<Head>);

impl Outline {
    /// Becomes that of `masks`.
    pub fn trace(&mut self, masks: &Masks) {
        self.0.clone_from(&masks.heads);
    }

    /// Of the seats that now have `slot` in those `masks`: all that had it then, and perhaps more.
    ///
    /// Adding slots [to all](Masks::add_to_all) leaves the words as they were, so that adds none.
    #[inline(always)]
    pub fn had(&self, masks: &Masks, slot: Slot) -> Seats {
        let head = self.0.get(slot / WORD).copied().unwrap_or_default();
        Block { head, ..masks.block(slot / WORD) }.get(slot)
    }
}

/// The seats of 64 slots.
#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    pub head: Head,
    pub words: &'a [Seats; WORD],
}

impl Head {
    #[inline(always)]
    pub fn any(self) -> u64 {
        self.all | self.some
    }

    #[inline(always)]
    pub fn seats(self, bit: usize, word: Seats) -> Seats {
        let fill = |bits: u64| (bits >> (bit % WORD) & 1).wrapping_neg();
        fill(self.all) | fill(self.some) & word
    }
}

impl Block<'_> {
    #[inline(always)]
    pub fn get(self, bit: usize) -> Seats {
        self.head.seats(bit, self.words[bit % WORD])
    }
}

impl Masks {
    /// The seats that have `slot`.
    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Seats {
        self.block(slot / WORD).get(slot)
    }

    /// A hint that those are about to be asked for.
    #[inline(always)]
    pub fn expect(&self, slot: Slot) {
        if let Some(words) = self.words.as_flattened().get(slot) {
            prefetch(words);
        }
    }

    /// Gives `slot` to just these `seats`.
    #[inline(always)]
    pub fn set(&mut self, slot: Slot, seats: Seats) {
        let (at, bit) = (slot / WORD, 1 << (slot % WORD));
        if seats != 0 {
            self.words_mut(at)[slot % WORD] = seats;
        }
        if let Some(head) = self.heads.get_mut(at) {
            *head = Head {
                all: head.all & !bit,
                some: head.some & !bit | (bit * u64::from(seats != 0)),
            };
        }
    }

    /// Gives `slot` to these `seats` too.
    #[inline(always)]
    pub fn add(&mut self, slot: Slot, seats: Seats) {
        self.set(slot, self.get(slot) | seats);
    }

    /// Takes `slot` from these `seats`.
    #[inline(always)]
    pub fn remove(&mut self, slot: Slot, seats: Seats) {
        let old = self.get(slot);
        if old & seats != 0 {
            self.set(slot, old & !seats);
        }
    }

    /// Empties all the masks.
    pub fn clear(&mut self) {
        self.heads.fill(Head::default());
    }

    /// Becomes the same as `other`.
    pub fn copy(&mut self, other: &Self) {
        self.clear();
        self.grow_heads(other.heads.len());
        self.heads[..other.heads.len()].copy_from_slice(&other.heads);
        for (at, head) in other.heads.iter().enumerate().filter(|(_, head)| head.some != 0) {
            self.grow(at + 1);
            let (to, from) = (&mut self.words[at], &other.words[at]);
            slots(0, head.some).for_each(|bit| to[bit % WORD] = from[bit % WORD]);
        }
    }

    /// Gives the slots of `mask` to every seat.
    pub fn add_to_all(&mut self, mask: &Mask) {
        self.grow_heads(mask.words.len());
        for (head, &word) in self.heads.iter_mut().zip(&mask.words) {
            *head = Head { all: head.all | word, some: head.some & !word };
        }
    }

    /// Takes from every seat the slots that `mask` lacks.
    pub fn intersect(&mut self, mask: &Mask) {
        for (at, head) in self.heads.iter_mut().enumerate() {
            *head = Head { all: head.all & mask.word(at), some: head.some & mask.word(at) };
        }
    }

    /// Puts in `mask` the slots that any seat may have.
    pub fn any(&self, mask: &mut Mask) {
        mask.clear();
        mask.words.extend(self.heads.iter().map(|head| head.any()));
        mask.trim();
    }

    /// Takes out of `mask` the slots that no seat has.
    pub fn restrict(&self, mask: &mut Mask) {
        mask.words.truncate(self.heads.len());
        mask.words.iter_mut().zip(&self.heads).for_each(|(word, head)| *word &= head.any());
    }

    /// One seat's mask.
    pub fn extract(&self, seat: Seat, mask: &mut Mask) {
        mask.words.resize(self.heads.len(), 0);
        with_lanes!(lanes => for (at, own) in mask.words.iter_mut().enumerate() {
            let Block { head: Head { all, some }, words } = self.block(at);
            *own = if some == 0 { all } else { all | some & lanes.having(1 << seat, words) };
        });
        mask.trim();
    }

    /// Replaces one seat's mask.
    pub fn assign(&mut self, seat: Seat, mask: &Mask) {
        self.grow_heads(mask.words.len());
        with_lanes!(lanes => for at in 0..self.heads.len() {
            let (head, own) = (self.heads[at], mask.word(at));
            let some = head.some | head.all ^ own;
            if some == 0 {
                continue;
            }
            let words = self.words_mut(at);
            for (bit, word) in words.iter_mut().enumerate() {
                *word = head.seats(bit, *word) & !(1 << seat) | (own >> bit & 1) << seat;
            }
            let some = some & lanes.having(Seats::MAX, words);
            self.heads[at] = Head { all: head.all & own, some };
        });
    }

    /// Swaps the masks of some seats with those of as many in `other`.
    pub fn exchange(&mut self, other: &mut Self, exchange: Exchange) {
        self.grow_heads(other.heads.len());
        other.grow_heads(self.heads.len());
        with_lanes!(lanes => for at in 0..self.heads.len() {
            self.prefetch(at + 2);
            other.prefetch(at + 2);
            let (mine, theirs) = (self.heads[at], other.heads[at]);
            let some = mine.some | theirs.some | mine.all ^ theirs.all;
            if some == 0 {
                continue;
            }
            let (left, right) = (self.words_mut(at), other.words_mut(at));
            for bit in slots(0, some) {
                let both = [mine.seats(bit, left[bit]), theirs.seats(bit, right[bit])];
                [left[bit], right[bit]] = exchange.of(lanes, both);
            }
            for masks in [&mut *self, &mut *other] {
                let some = some & lanes.having(Seats::MAX, &masks.words[at]);
                masks.heads[at] = Head { all: mine.all & theirs.all, some };
            }
        });
    }

    /// For each seat, how many slots of `among` it has, here and in any `other` masks too.
    pub fn count(&self, among: &Mask, other: Option<&Self>) -> [u32; SEATS] {
        let (mut counter, mut common) = (Counter::default(), 0);
        let everything = Block { head: Head { all: u64::MAX, some: 0 }, words: &[0; WORD] };
        let mut words = [0; WORD + 8];
        with_lanes!(lanes => for (at, &among) in among.words.iter().enumerate() {
            let (mine, theirs) = (self.block(at), other.map_or(everything, |it| it.block(at)));
            let all = mine.head.all & theirs.head.all;
            common += (among & all).count_ones();
            let some = among & mine.head.any() & theirs.head.any() & !all;
            if some != 0 {
                lanes.common([mine, theirs], some, &mut words);
                counter.add_few(lanes, &words[..some.count_ones() as usize]);
            }
        });
        counter.counts().map(|count| count + common)
    }

    #[inline(always)]
    pub(crate) fn prefetch(&self, at: usize) {
        let Block { head, words } = self.block(at);
        if head.some != 0 {
            prefetch(words);
        }
    }

    #[inline(always)]
    pub(crate) fn block(&self, at: usize) -> Block<'_> {
        let head = self.heads.get(at).copied().unwrap_or_default();
        Block { head, words: self.words.get(at).unwrap_or(&[0; WORD]) }
    }

    /// The first so many `blocks`, to be written. The rest are emptied.
    pub(crate) fn open(
        &mut self,
        blocks: usize,
    ) -> impl Iterator<Item = (&mut Head, &mut [Seats; WORD])> {
        self.grow(blocks);
        self.heads[blocks..].fill(Head::default());
        self.heads[..blocks].iter_mut().zip(&mut self.words)
    }

    #[inline(always)]
    fn words_mut(&mut self, at: usize) -> &mut [Seats; WORD] {
        if self.words.len() <= at {
            self.grow(at + 1);
        }
        &mut self.words[at]
    }

    #[inline(never)]
    fn grow(&mut self, blocks: usize) {
        self.grow_heads(blocks);
        if self.words.capacity() < blocks {
            self.words.reserve_exact(self.heads.len() + blocks / 16 - self.words.len());
        }
        self.words.resize(self.words.len().max(blocks), [0; WORD]);
    }

    fn grow_heads(&mut self, blocks: usize) {
        self.heads.resize(self.heads.len().max(blocks), Head::default());
    }
}

/// Equally many seats of two parties, which swap places in rising order.
#[derive(Clone, Copy, Debug)]
pub struct Exchange([Seats; 2]);

impl Exchange {
    /// Of these seats of the first party, and those of the second.
    pub fn new(seats: [Seats; 2]) -> Self {
        assert_eq!(seats[0].count_ones(), seats[1].count_ones(), "each seat has a partner");
        Self(seats)
    }

    /// A word of each party, with those bits swapped.
    pub fn swapped(self, words: [Seats; 2]) -> [Seats; 2] {
        with_lanes!(lanes => self.of(lanes, words))
    }

    /// Does the same to many pairs.
    pub fn swap_all<'a>(self, pairs: impl Iterator<Item = &'a mut [Seats; 2]>) {
        with_lanes!(lanes => for pair in pairs {
            *pair = self.of(lanes, *pair);
        });
    }

    #[inline(always)]
    fn of(self, lanes: impl Lanes, words: [Seats; 2]) -> [Seats; 2] {
        let Self([first, second]) = self;
        [
            words[0] & !first | lanes.deposit(lanes.extract(words[1], second), first),
            words[1] & !second | lanes.deposit(lanes.extract(words[0], first), second),
        ]
    }
}

/// Counts, for each seat, the sets that have it.
#[derive(Debug)]
pub struct Counter {
    /// Byte `b` of number `n` counts for seat `8b + n`, until it could overflow.
    recent: [u64; 8],
    added: usize,
    counts: [u32; SEATS],
}

impl Default for Counter {
    fn default() -> Self {
        Self { recent: [0; _], added: 0, counts: [0; _] }
    }
}

impl Counter {
    /// Counts one for each seat of each set.
    pub fn add(&mut self, sets: &[Seats]) {
        with_lanes!(lanes => for sets in sets.chunks(WORD) {
            self.add_few(lanes, sets);
        });
    }

    /// The same for a word's worth of sets at most.
    #[inline(always)]
    pub(crate) fn add_few(&mut self, lanes: impl Lanes, sets: &[Seats]) {
        if self.added + sets.len() > u8::MAX.into() {
            self.carry_over();
        }
        self.added += sets.len();
        self.recent = lanes.add_bits(self.recent, sets);
    }

    /// By seat.
    pub fn counts(mut self) -> [u32; SEATS] {
        self.carry_over();
        self.counts
    }

    #[inline(never)]
    fn carry_over(&mut self) {
        let recent: [[u8; 8]; 8] = bytemuck::cast(std::mem::take(&mut self.recent).map(u64::to_le));
        for (seat, count) in self.counts.iter_mut().enumerate() {
            *count += u32::from(recent[seat % 8][seat / 8]);
        }
        self.added = 0;
    }
}

/// Those of `items` whose `seats` have `seat`. They are copied into `room`. An item has eight bytes.
pub fn select<'a, T: Pod>(
    seat: Seat,
    (seats, items): (&[Seats], &[T]),
    room: &'a mut Vec<T>,
) -> &'a [T] {
    room.resize(room.len().max(items.len()), T::zeroed());
    let (items, to) = (bytemuck::cast_slice(items), bytemuck::cast_slice_mut(room));
    let count = with_lanes!(lanes => lanes.select(1 << seat, seats, items, to));
    &room[..count]
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn words() -> impl Strategy<Value = Vec<Seats>> {
        vec(prop_oneof![Just(0), Just(Seats::MAX), any::<Seats>()], 700)
    }

    fn mask_of(words: &[Seats], is_in: impl Fn(Seats) -> bool) -> Mask {
        let mut mask = Mask::default();
        (0..words.len()).filter(|&slot| is_in(words[slot])).for_each(|slot| mask.insert(slot));
        mask
    }

    fn masks_of(words: &[Seats]) -> Masks {
        let mut masks = Masks::default();
        words.iter().enumerate().for_each(|(slot, &seats)| masks.set(slot, seats));
        masks.add_to_all(&mask_of(words, |seats| seats == Seats::MAX));
        masks
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn a_seats_mask_goes_where_the_seat_does(first in words(), second in words(), seats: Seats) {
            let (mut masks, mut own) = ([masks_of(&first), masks_of(&second)], Mask::default());
            let counts = masks[0].count(&mask_of(&first, |_| true), Some(&masks[1]));
            for (seat, count) in counts.into_iter().enumerate() {
                let both = first.iter().zip(&second).filter(|&(a, b)| (a & b) >> seat & 1 == 1);
                assert_eq!(count as usize, both.count());
            }
            let [left, right] = &mut masks;
            left.exchange(right, Exchange::new([seats, seats.reverse_bits()]));
            for (from, to) in each_seat(seats).zip(each_seat(seats.reverse_bits())) {
                right.extract(to, &mut own);
                assert_eq!(own, mask_of(&first, |it| it >> from & 1 == 1));
                left.assign(from, &own);
            }
            assert!((0..first.len()).all(|slot| left.get(slot) == first[slot]));
        }
    }
}
