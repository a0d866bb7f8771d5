//! Where things go. Mostly back and forth over borders, since that is where owners change.

use std::f64::consts::TAU;

use rand::{RngExt, rngs::StdRng};

use crate::record::now_us;
use crate::wire::Place;
use crate::world::World;

/// A circle, travelled at a steady speed.
#[derive(Clone, Copy)]
pub(super) struct Route {
    world: World,
    centre_mm: (f64, f64),
    radius_mm: f64,
    height_mm: f64,
    speed_mm_per_s: f64,
    phase: f64,
}

impl Route {
    /// A third are round a corner, a third over a border, and the rest anywhere.
    pub fn random(world: World, rng: &mut StdRng) -> Self {
        let (width, depth) = world.extent_mm();
        let (mut x, mut y) = (rng.random_range(0..width), rng.random_range(0..depth));
        let border = |at: u32| at.next_multiple_of(world.side_mm);
        match rng.random_range(0..6) {
            0 | 1 => (x, y) = (border(x), border(y)),
            2 => x = border(x),
            3 => y = border(y),
            _ => {}
        }
        Self {
            world,
            centre_mm: (x.into(), y.into()),
            radius_mm: spread(rng, 200.0, 150_000.0),
            height_mm: if rng.random_bool(0.1) { spread(rng, 1000.0, 200_000.0) } else { 0.0 },
            speed_mm_per_s: spread(rng, 1000.0, 40_000.0),
            phase: rng.random_range(0.0..TAU),
        }
    }

    /// A stroll within the crowd, which stands `offset_m` along both axes from the corner in the
    /// middle of the land.
    pub fn in_crowd(world: World, offset_m: u8, rng: &mut StdRng) -> Self {
        let middle =
            |regions: u32| f64::from(regions / 2 * world.side_mm) + f64::from(offset_m) * 1000.0;
        Self {
            centre_mm: (middle(world.columns), middle(world.rows)),
            radius_mm: rng.random_range(1000.0..35_000.0),
            height_mm: 0.0,
            speed_mm_per_s: 1500.0,
            ..Self::random(world, rng)
        }
    }

    /// A run round the first corner, slow and close enough for a player's caps.
    pub fn in_plaza(world: World, rng: &mut StdRng) -> Self {
        Self {
            centre_mm: (world.side_mm.into(), world.side_mm.into()),
            radius_mm: rng.random_range(1000.0..30_000.0),
            height_mm: 0.0,
            speed_mm_per_s: 8000.0,
            ..Self::random(world, rng)
        }
    }

    pub fn place_now(&self) -> Place {
        let angle = self.phase + now_us() as f64 / 1e6 * self.speed_mm_per_s / self.radius_mm;
        let (width, depth) = self.world.extent_mm();
        Place {
            x: ((self.centre_mm.0 + self.radius_mm * angle.cos()) as u32).min(width - 1),
            y: ((self.centre_mm.1 + self.radius_mm * angle.sin()) as u32).min(depth - 1),
            z: (self.height_mm * (1.0 + angle.sin())) as u32,
        }
    }
}

/// A number that is as likely to be of any magnitude as of another.
pub(super) fn spread(rng: &mut StdRng, low: f64, high: f64) -> f64 {
    rng.random_range(low.ln()..high.ln()).exp()
}
