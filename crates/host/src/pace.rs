//! How fast this host applies the log of each busy region that it follows.
//!
//! A region's followers all apply the same entries, so their paces show which would lead it best.
//! How busy they are doesn't, since a fast one may have more other work than a slow one.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Moment, RegionId, ServerId, timing};

/// With less to apply, a turn's time says more about the rest of its work.
const LEAST_BYTES: usize = 128 << 10;
/// The weight of the newest turn.
const WEIGHT: f32 = 0.125;
/// Followers hear each other's paces late. With no margin, both might defer or both stand.
const CLEARLY_SLOWER: f32 = 1.2;

#[derive(Default)]
pub(crate) struct Paces {
    /// What has been applied in this turn.
    applied: Vec<(RegionId, usize)>,
    /// Microseconds for a megabyte, and when that was last measured.
    measures: BTreeMap<RegionId, (f32, Moment)>,
}

impl Paces {
    pub fn note_batch(&mut self, region: RegionId, size_bytes: usize) {
        self.applied.extend((size_bytes >= LEAST_BYTES).then_some((region, size_bytes)));
    }

    pub fn note_turn(&mut self, now: Moment, took: Duration) {
        let size_bytes: usize = self.applied.iter().map(|(_, bytes)| bytes).sum();
        for (region, _) in self.applied.drain(..) {
            let pace = 1e12 * took.as_secs_f32() / size_bytes as f32;
            let old = self.measures.get(&region).map_or(pace, |(old, _)| *old);
            self.measures.insert(region, (old + WEIGHT * (pace - old), now));
        }
    }

    /// Microseconds for a megabyte, for each region that is busy enough to have been measured of late.
    pub fn recent(&self, now: Moment) -> Vec<(RegionId, u32)> {
        let recent = self.measures.iter().filter(|(_, (_, at))| now - *at < timing::LOAD_MEMORY);
        recent.map(|(&region, &(pace, _))| (region, pace as u32)).collect()
    }
}

/// Those of a region's followers that are clearly slower than another.
pub(crate) fn slow_followers(paces: &[(ServerId, u32)]) -> Vec<ServerId> {
    let best = paces.iter().map(|&(_, pace)| pace).min().unwrap_or_default();
    let slow = paces.iter().filter(|&&(_, pace)| pace as f32 > CLEARLY_SLOWER * best as f32);
    slow.map(|&(server, _)| server).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_region_with_large_batches_has_a_pace_and_only_for_a_while() {
        let mut paces = Paces::default();
        paces.note_batch(RegionId(0), 100);
        paces.note_batch(RegionId(1), 500_000);
        paces.note_turn(Moment(0), Duration::from_micros(7_813));
        assert!(matches!(paces.recent(Moment(100_000))[..], [(RegionId(1), 15_600..15_650)]));
        assert_eq!(paces.recent(Moment(600_000)), []);
    }

    #[test]
    fn a_follower_is_slow_only_if_another_is_clearly_faster() {
        let slow = |paces: &[u32]| {
            slow_followers(&Vec::from_iter((0..).map(ServerId).zip(paces.iter().copied())))
        };
        assert_eq!(
            [&[20, 10][..], &[11, 10], &[20]].map(slow),
            [vec![ServerId(0)], vec![], vec![]]
        );
    }
}
