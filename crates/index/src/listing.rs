//! Lists the objects in a mask.
//!
//! A loop over a word's bits ends after a number of turns that the processor can't guess. For a short
//! mask, it is enough to take the bits four at a time. But a crowded viewer's mask has hundreds of words
//! with a bit or two in each, so its pieces go through a queue instead, a register at a time. Each piece in
//! the queue stands for its lowest bit, and what is left of the piece joins the back of the queue.

use bytemuck::{bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::{
    Key, Mask, Slot,
    lanes::Lanes,
    mask::{WORD, slots},
};

/// The most lanes in any register.
const LANES: usize = 16;
/// The first slot of each piece in a register, counted from the register's first.
const FIRST_SLOTS: [u32; LANES] =
    [0, 32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448, 480];

/// Working memory: the queue's pieces of 32 bits, and the first slot of each.
#[derive(Debug, Default)]
pub(crate) struct Listing {
    pieces: Vec<u32>,
    first_slots: Vec<u32>,
}

impl Listing {
    /// Replaces `listed` with those of `keys` that are in `mask`, in no particular order.
    #[inline(always)]
    pub fn list(&mut self, lanes: impl Lanes, mask: &Mask, keys: &[Key], listed: &mut Vec<Key>) {
        if mask.words.len() <= WORD {
            return list_short(mask, keys, listed);
        }
        let slots = self.slots(lanes, mask);
        listed.resize(slots.len(), 0);
        for (key, slot) in listed.iter_mut().zip(slots) {
            *key = keys[slot];
        }
    }

    #[inline(always)]
    fn slots<L: Lanes>(&mut self, lanes: L, mask: &Mask) -> impl ExactSizeIterator<Item = Slot> {
        let mut end = 0;
        let (whole, rest) = cast_slice::<_, u32>(&mask.words).as_chunks::<LANES>();
        let mut last = [0; LANES];
        last[..rest.len()].copy_from_slice(rest);
        self.make_room((whole.len() + 1) * LANES);
        for (at, pieces) in whole.iter().chain([&last]).enumerate() {
            let start = lanes.splat_u32s((at * LANES) as u32 * u32::BITS);
            for lane in (0..LANES).step_by(L::U32_LANES) {
                let first_slots = lanes.add_u32s(start, load::<L>(&FIRST_SLOTS, lane));
                let pieces = load::<L>(pieces, lane);
                end += self.put(lanes, end, [pieces, first_slots], lanes.nonzero(pieces));
            }
        }
        let mut next = 0;
        while next < end {
            self.make_room(end + LANES);
            let count = (end - next).min(L::U32_LANES);
            let (pieces, first_slots) =
                (load::<L>(&self.pieces, next), load::<L>(&self.first_slots, next));
            let rests = lanes.and_u32s(pieces, lanes.sub_u32s(pieces, lanes.splat_u32s(1)));
            end += self.put(
                lanes,
                end,
                [rests, first_slots],
                lanes.nonzero(rests) & ((1 << count) - 1),
            );
            next += count;
        }
        let queue = self.pieces[..end].iter().zip(&self.first_slots[..end]);
        queue.map(|(piece, first_slot)| (first_slot + piece.trailing_zeros()) as Slot)
    }

    #[inline(always)]
    fn make_room(&mut self, length: usize) {
        if self.pieces.len() < length {
            self.pieces.resize(2 * length, 0);
            self.first_slots.resize(2 * length, 0);
        }
    }

    /// Writes the lanes that have a bit in `keep` from `at` on. Returns how many.
    #[inline(always)]
    fn put<L: Lanes>(
        &mut self,
        lanes: L,
        at: usize,
        [pieces, first_slots]: [L::u32s; 2],
        keep: u64,
    ) -> usize {
        for (column, numbers) in [(&mut self.pieces, pieces), (&mut self.first_slots, first_slots)]
        {
            let kept = lanes.compress(lanes.transmute_f32s_u32s(numbers), keep);
            cast_slice_mut(&mut column[at..at + L::U32_LANES]).copy_from_slice(bytes_of(&kept));
        }
        keep.count_ones() as usize
    }
}

/// For a mask with no more words than a word has bits.
#[inline(always)]
fn list_short(mask: &Mask, keys: &[Key], listed: &mut Vec<Key>) {
    const RUN: usize = 4;
    let count = mask.len();
    listed.resize(count + RUN, 0);
    let (out, mut end, (blocks, _)) = (listed.as_mut_slice(), 0, keys.as_chunks::<WORD>());
    let filled = mask.words.iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0));
    for at in slots(0, filled) {
        let (keys, mut rest, mut to) = (&blocks[at], mask.words[at], end);
        end += rest.count_ones() as usize;
        while rest != 0 {
            for key in &mut out[to..to + RUN] {
                *key = keys[rest.trailing_zeros() as usize % WORD];
                rest &= rest.wrapping_sub(1);
            }
            to += RUN;
        }
    }
    listed.truncate(count);
}

#[inline(always)]
fn load<L: Lanes>(numbers: &[u32], at: usize) -> L::u32s {
    pod_read_unaligned(cast_slice(&numbers[at..at + L::U32_LANES]))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn check(lanes: Option<impl Lanes>, mask: &Mask) {
        let Some(lanes) = lanes else { return };
        let (keys, mut listed) = (Vec::from_iter(0..(mask.words.len() * WORD) as Key), vec![7]);
        Listing::default().list(lanes, mask, &keys, &mut listed);
        listed.sort_unstable();
        assert!(listed.into_iter().eq(mask.iter().map(|slot| keys[slot])));
    }

    proptest! {
        #[test]
        fn each_slot_is_listed_once(words in vec(prop_oneof![Just(0), Just(!0), any::<u64>()], 0..150)) {
            let mask = Mask { words };
            check(Some(pulp::Scalar), &mask);
            #[cfg(target_arch = "x86_64")]
            {
                check(pulp::x86::V3::try_new(), &mask);
                check(pulp::x86::V4::try_new(), &mask);
            }
        }
    }
}
