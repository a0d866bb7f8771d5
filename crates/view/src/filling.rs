//! The order in which objects enter a set that is being filled, and where its frames may be cut.

use meridian_index::Index;
use meridian_world::{HashMap, HashSet, Place, limits};

use crate::{Key, admission::Moves, objects::Objects, radix};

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
        let enters = &mut moves.enters;
        let mut ranked = Vec::from_iter(enters.iter().map(|&key| (rank(key), key)));
        radix::sort(&mut ranked, |&(rank, _)| rank.into());
        enters.iter_mut().zip(ranked).for_each(|(key, (_, ranked))| *key = ranked);
        if self.index.has_groups() { self.gather_groups(moves) } else { 0 }
    }

    /// No frame may have half a group. So each enters with its nearest object, or at once if the
    /// client has some of it already.
    fn gather_groups(
        self,
        Moves { enters, rebinds, restated, respawned, .. }: &mut Moves,
    ) -> usize {
        let entering = HashSet::from_iter(enters.iter().copied());
        let held = rebinds
            .iter()
            .map(|&(_, key, _)| key)
            .chain(restated.iter().chain(&*respawned).copied());
        let mut turns = HashMap::from_iter(held.map(|key| (self.root_of(key), 0)));
        for (&key, turn) in enters.iter().zip(1..) {
            let root = self.root_of(key);
            turns.entry(root).or_insert(if entering.contains(&root) { turn } else { 0 });
        }
        enters.sort_by_cached_key(|&key| turns[&self.root_of(key)]);
        enters.partition_point(|&key| turns[&self.root_of(key)] == 0)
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

    fn root_of(self, key: Key) -> Key {
        self.index.upward(key).last().unwrap_or(key)
    }
}
