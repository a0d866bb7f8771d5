//! What the grids and the R-tree share: every object before and after a tick, and groups of viewers.

use meridian_index::Key;
use meridian_world::{MAX_HEIGHT_MM, Place, Threshold};

use super::{
    Tick, Trace,
    shells::{Probe, Shell, Shells},
};

/// A structure that finds shells near a place.
pub trait Finder {
    /// Catches up with a tick.
    fn update(&mut self, motions: &Motions);
    /// Appends the shells that `probe` finds. If its viewers stood still and only changes matter,
    /// it may leave out objects that stood still too.
    fn find(&self, motions: &Motions, probe: &Probe, found: &mut Shells);
}

/// One object at one moment.
#[derive(Clone, Copy, Default)]
pub struct State {
    place: Place,
    size_mm: u32,
    /// The least squared distance from which it is not seen: 0 if it doesn't exist.
    unseen_from: u64,
}

impl State {
    #[inline]
    pub fn is_seen(&self, from: Place) -> bool {
        // Faster than the world's own, which must also cope with places that are off the land.
        let square = |a: u32, b: u32| (i64::from(a) - i64::from(b)).pow(2) as u64;
        let Place { x, y, z } = self.place;
        square(x, from.x) + square(y, from.y) + square(z, from.z) < self.unseen_from
    }
}

pub struct Motions {
    threshold: Threshold,
    /// Many times the rounding error of any distance in this world.
    margin_mm: f32,
    /// By key: before the tick, and after it.
    pub states: Vec<[State; 2]>,
    /// The keys that changed in the tick.
    pub changed: Vec<Key>,
}

impl Motions {
    pub fn new(trace: &Trace) -> Self {
        let [x, y] = trace.world.land.area().max;
        Self {
            threshold: trace.world.threshold,
            margin_mm: x.max(y).max(MAX_HEIGHT_MM) as f32 * 2e-6,
            states: vec![Default::default(); trace.key_count],
            changed: Vec::new(),
        }
    }

    pub fn apply(&mut self, tick: &Tick) {
        for key in self.changed.drain(..) {
            let [before, after] = &mut self.states[key as usize];
            *before = *after;
        }
        for &(key, pose) in &tick.changes {
            let [before, after] = &mut self.states[key as usize];
            let Some(pose) = pose else {
                *after = State { place: after.place, ..State::default() };
                continue;
            };
            if before.size_mm == 0 {
                before.place = pose.place;
            }
            if after.size_mm != pose.size_mm {
                after.unseen_from = self.threshold.sight(pose.size_mm).0.saturating_add(1);
            }
            (after.place, after.size_mm) = (pose.place, pose.size_mm);
        }
        self.changed.extend(tick.changes.iter().map(|&(key, _)| key));
    }

    /// An object that doesn't exist has a shell with nothing in it.
    #[inline]
    pub fn shell(&self, key: Key) -> Shell {
        let [before, after] = self.states[key as usize];
        let Probe { centre, radius_mm, .. } = Probe::around([before.place, after.place], false);
        let slack_mm = radius_mm + self.margin_mm;
        Shell {
            centre,
            inner_mm: (before.unseen_from.min(after.unseen_from) as f32).sqrt() - slack_mm,
            outer_mm: (before.unseen_from.max(after.unseen_from) as f32).sqrt() + slack_mm,
        }
    }
}

/// Positions in a tick's list of viewers, each after the cube that its viewer stands in.
/// Viewers in one cube share one search.
pub fn by_cube(tick: &Tick, side_m: u32) -> Vec<(u64, usize)> {
    let cube = |place: Place| {
        let [x, y, z] = [place.x, place.y, place.z].map(|mm| u64::from(mm / (side_m * 1000)));
        y << 40 | x << 16 | z
    };
    let mut order: Vec<_> = tick.viewers.iter().map(|viewer| cube(viewer.after)).zip(0..).collect();
    order.sort_unstable_by_key(|&(cube, _)| cube);
    order
}
