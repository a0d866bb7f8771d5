//! Which unused key a new object gets.
//!
//! A cell reads a few bytes of each candidate from tables by key. So objects that are close together and of like
//! size, which are candidates of the same cells, get keys in a row and share cache lines.

use std::ops::Range;

use meridian_index::{KEYS_IN_A_RUN, Key};
use meridian_world::{HashMap, Object, Threshold};

/// Objects up to this size are of one class, and each further class has twice the size.
const SMALL_MM: u32 = 300;
/// A tile that has had so many runs is cut in four, up to so many times.
const RUNS_IN_A_TILE: u32 = 12;
const MOST_CUTS: u32 = 2;
/// So many keys, and this part of all, may be set aside in runs that are not yet full.
const SPARE_KEYS: Key = 4_096;
const ALL_OVER_SPARE: Key = 8;

/// A class of size, the power of two of a tile's side, and its column and row.
type Tile = [u32; 4];

#[derive(Debug, Default)]
struct Runs {
    count: u32,
    /// What is left of the last.
    unused: Range<Key>,
}

#[derive(Debug, Default)]
pub(crate) struct FreshKeys {
    /// With `None`, those of all other objects.
    by_tile: HashMap<Option<Tile>, Runs>,
    /// No run has a key from this one on.
    end: Key,
    given: Key,
}

impl FreshKeys {
    pub fn take(&mut self, object: &Object, threshold: Threshold) -> Key {
        let may_spare = self.end - self.given < SPARE_KEYS + self.end / ALL_OVER_SPARE;
        // A child's place is an offset, and its siblings come with it anyway.
        let tile = object.data.parent().is_none().then(|| self.tile_of(object, threshold));
        let tile = tile.filter(|&it| may_spare || self.by_tile.contains_key(&Some(it)));
        let runs = self.by_tile.entry(tile).or_default();
        if runs.unused.is_empty() {
            *runs = Runs { count: runs.count + 1, unused: self.end..self.end + KEYS_IN_A_RUN };
            self.end += KEYS_IN_A_RUN;
        }
        self.given += 1;
        runs.unused.next().expect("a run has keys")
    }

    fn tile_of(&self, Object { pose, .. }: &Object, threshold: Threshold) -> Tile {
        let class = (pose.size_mm / (SMALL_MM / 2)).max(1).ilog2();
        let radius_mm = threshold.sight(SMALL_MM << class.max(2)).radius_mm();
        let tile = |cuts| {
            let bits = (radius_mm.max(1).ilog2() + 1).saturating_sub(cuts);
            [class, bits, pose.place.x.unbounded_shr(bits), pose.place.y.unbounded_shr(bits)]
        };
        let is_full = |runs: &Runs| runs.count >= RUNS_IN_A_TILE && runs.unused.is_empty();
        let mut tiles = (0..MOST_CUTS).map(tile);
        tiles
            .find(|&it| !self.by_tile.get(&Some(it)).is_some_and(is_full))
            .unwrap_or(tile(MOST_CUTS))
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{HashSet, ObjectId, Place, Pose, Version};

    use super::*;

    #[test]
    fn neighbours_share_a_run_and_scattered_objects_waste_few_keys() {
        let mut fresh = FreshKeys::default();
        let mut take = |x_km: u32, y_km: u32| {
            let place = Place::new(x_km * 1_000_000, y_km * 1_000_000, 0);
            let pose = Pose { place, size_mm: 500, ..Pose::default() };
            let object =
                Object { id: ObjectId(1), version: Version(1), pose, data: <_>::default() };
            fresh.take(&object, "0.02".parse().unwrap())
        };
        assert_eq!([0, 1, 0, 1].map(|x| take(x, 0)), [0, 16, 1, 17]);
        let keys = HashSet::from_iter((0..10_000).map(|it| take(it % 100, 1 + it / 100)));
        assert!(keys.len() == 10_000 && keys.iter().all(|key| (32..17_000).contains(key)));
    }
}
