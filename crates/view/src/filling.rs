//! The order in which objects enter a set that is being filled, and where its frames may be cut.

use meridian_index::Index;
use meridian_world::{Place, limits, radix};

use crate::{Key, admission::Moves, key_set::mask_of, objects::Objects};

/// What is needed to put enters in order.
#[derive(Clone, Copy)]
pub(crate) struct Filling<'a> {
    pub objects: &'a Objects,
    pub index: &'a Index,
}

impl Filling<'_> {
    /// Puts the nearest first, and the avatar before all that share its very place. Returns how many
    /// must be in the first frame.
    pub fn sort(self, moves: &mut Moves, (avatar, from): (Key, Place)) -> usize {
        // Floats' bits are in their order. The top 22 take two passes to sort, and tell distances apart
        // that differ by 3 mm in 100 m.
        let rank = |key: Key| {
            let place = self.index.place_of(key).unwrap_or_default();
            ((place.distance_squared(from) as f32).to_bits() >> 9) + u32::from(key != avatar)
        };
        let mut ranked = Vec::from_iter(moves.enters.iter().map(|&key| (rank(key), key)));
        let urgent =
            if self.index.has_groups() { self.gather_groups(&mut ranked, moves) } else { 0 };
        radix::sort(&mut ranked, |&(rank, _)| rank.into());
        moves.enters.iter_mut().zip(ranked).for_each(|(key, (_, ranked))| *key = ranked);
        urgent
    }

    /// No frame may have half a group. So each is put together, and has the rank of its nearest object. It comes
    /// before all others if the client has some of it already. Returns how many objects are in those.
    fn gather_groups(self, ranked: &mut Vec<(u32, Key)>, moves: &Moves) -> usize {
        let Moves { rebinds, restated, respawned, .. } = moves;
        let held = rebinds.iter().map(|(_, key, _)| key).chain(restated).chain(respawned);
        let begun = mask_of(held.map(|&key| self.root_of(key)));
        let mut rooted = Vec::from_iter(ranked.drain(..).map(|it| (self.root_of(it.1), it)));
        radix::sort(&mut rooted, |&(root, _)| root.into());
        let mut urgent = 0;
        for group in rooted.chunk_by(|one, next| one.0 == next.0) {
            let (root, members) = (group[0].0, || group.iter().map(|&(_, it)| it));
            let is_urgent = begun.contains(root as usize) || members().all(|(_, key)| key != root);
            let nearest = members().map(|(rank, _)| rank).min().unwrap_or_default();
            ranked.extend(members().map(|(_, key)| (if is_urgent { 0 } else { 1 + nearest }, key)));
            urgent += if is_urgent { group.len() } else { 0 };
        }
        urgent
    }

    /// How many of `enters` a frame takes that should have about `count`.
    pub fn cut(self, enters: &[Key], count: usize) -> usize {
        let (taken, rest) = enters.split_at(count.min(enters.len()));
        let root = taken.last().map(|&key| self.root_of(key));
        taken.len() + rest.iter().take_while(|&&key| Some(self.root_of(key)) == root).count()
    }

    /// How many of the first `count` of `enters` it takes to fill a frame with their data.
    pub fn count_to_fill(self, enters: &[Key], count: usize) -> usize {
        let mut bytes = 0;
        let has_room = |key: &&Key| {
            let before = bytes;
            bytes += self.objects.data_bytes(**key);
            before < limits::MAX_ENTERING_BYTES
        };
        enters.iter().take(count).take_while(has_room).count()
    }

    pub fn root_of(self, key: Key) -> Key {
        self.index.upward(key).last().unwrap_or(key)
    }
}
