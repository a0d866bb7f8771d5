//! One track in the making, and the ways of moving that workloads share.

use std::{f64::consts::TAU, sync::Arc};

use meridian_world::Place;

use super::site::{Fence, Site, Spot};
use crate::{Key, Step};

/// Each path runs late by less than this, so that movers don't all submit in one millisecond.
pub const MAX_PHASE_MS: u32 = 100;

/// How something wanders: in legs of 3 to 9 s, each in a new direction.
#[derive(Clone, Copy)]
pub struct Gait {
    pub speed_m_s: f64,
    pub hz: u8,
    /// The share of legs that move. The others wait.
    pub busy: f64,
    /// The share of legs that wait, and then teleport.
    pub teleports: f64,
    /// Where it stays, if not on the whole land.
    pub fence: Option<Fence>,
}

impl Gait {
    /// Always moving, ten times a second.
    pub fn steady(speed_m_s: f64) -> Self {
        Self { speed_m_s, hz: 10, busy: 1.0, teleports: 0.0, fence: None }
    }

    /// This gait with no rest, and at the highest rate.
    pub fn hectic(self) -> Self {
        Self { hz: 10, busy: 1.0, ..self }
    }

    pub fn inside(self, fence: Fence) -> Self {
        Self { fence: Some(fence), ..self }
    }
}

/// Something at a place.
#[derive(Clone, Copy)]
pub struct Body {
    pub spot: Spot,
    pub height_m: f64,
    pub size_m: f64,
}

/// Keys so far. Change `body` as you like, then say with [`Path::key`] how and when it got so.
pub struct Path {
    pub body: Body,
    /// The time of the last key, but for the phase.
    t_ms: u32,
    phase_ms: u32,
    keys: Vec<Key>,
}

impl Path {
    /// A path that begins with `step` at exactly `t_ms`.
    pub fn begin(site: &mut Site, step: Step, t_ms: u32, body: Body) -> Self {
        let mut path = Self { body, t_ms, phase_ms: 0, keys: Vec::with_capacity(16) };
        path.key(step, 0);
        Self { phase_ms: site.between(0..MAX_PHASE_MS), ..path }
    }

    /// A path that is in place before the clock starts.
    pub fn spawn(site: &mut Site, body: Body) -> Self {
        Self::begin(site, Step::Spawn, 0, body)
    }

    /// A path whose keys are exactly at the times given, so that others can keep in step with it.
    pub fn punctual(body: Body) -> Self {
        let mut path = Self { body, t_ms: 0, phase_ms: 0, keys: Vec::new() };
        path.key(Step::Spawn, 0);
        path
    }

    pub fn t_ms(&self) -> u32 {
        self.t_ms
    }

    pub fn into_keys(self) -> Arc<[Key]> {
        self.keys.into()
    }

    /// Adds a key for the body as it now is, `span_ms` after the last.
    pub fn key(&mut self, step: Step, span_ms: u32) {
        let Body { spot: [x, y], height_m, size_m } = self.body;
        let place = Place::new(to_mm(x), to_mm(y), to_mm(height_m));
        self.t_ms += span_ms;
        self.keys.push(Key {
            step,
            t_ms: self.t_ms + self.phase_ms,
            place,
            size_mm: to_mm(size_m),
        });
    }

    /// Wanders on, cutting the last leg short at `until_ms`.
    pub fn wander(&mut self, site: &mut Site, gait: Gait, until_ms: u32) {
        while self.t_ms < until_ms {
            let whole_ms = in_tenths_ms(site.between(3.0..9.0));
            let span_ms = whole_ms.min(until_ms - self.t_ms);
            // Legs that are cut short all end together, and would make a burst of teleports.
            if site.chance(gait.teleports) && span_ms == whole_ms {
                self.body.spot = site.haunt();
                self.key(Step::Jump, span_ms);
                continue;
            }
            if site.chance(gait.busy) {
                let reach_m = gait.speed_m_s * f64::from(span_ms) / 1000.0;
                let (sin, cos) = site.between(0.0..TAU).sin_cos();
                let aim = [self.body.spot[0] + reach_m * cos, self.body.spot[1] + reach_m * sin];
                let aim = gait.fence.map_or(aim, |fence| fence.reflect(aim));
                self.body.spot = site.land.reflect(aim);
            }
            self.key(Step::Glide { hz: gait.hz }, span_ms);
        }
    }

    /// The path of something that rides on this one, without ever being below it.
    pub fn rider(&self, site: &Site, offset: Body) -> Self {
        let carry = |key: &Key| {
            let from = [key.place.x, key.place.y].map(|mm| f64::from(mm) / 1000.0);
            let [x, y] = site.land.clamp([0, 1].map(|axis| from[axis] + offset.spot[axis]));
            let place = Place::new(to_mm(x), to_mm(y), key.place.z + to_mm(offset.height_m));
            Key { place, size_mm: to_mm(offset.size_m), ..*key }
        };
        Self { keys: self.keys.iter().map(carry).collect(), ..*self }
    }

    /// The path of something of this size that is wherever `keys` are, for as long as they last.
    pub fn carried_along(keys: &[Key], size_m: f64) -> Self {
        let present = keys.iter().filter(|key| key.step != Step::Leave);
        let keys = present.map(|key| Key { size_mm: to_mm(size_m), ..*key }).collect();
        Self { body: Body { spot: [0.0; 2], height_m: 0.0, size_m }, t_ms: 0, phase_ms: 0, keys }
    }

    /// Wanders for the whole run.
    pub fn wandering(site: &mut Site, body: Body, gait: Gait) -> Self {
        let mut path = Self::spawn(site, body);
        path.wander(site, gait, site.duration_ms);
        path
    }

    /// Goes to and fro for the whole run, taking `leg_s` each way.
    pub fn shuttling(site: &mut Site, mut ends: [Body; 2], leg_s: f64) -> Self {
        let mut path = Self::spawn(site, ends[0]);
        while path.t_ms < site.duration_ms {
            ends.reverse();
            path.body = ends[0];
            path.key(Step::Glide { hz: 10 }, in_tenths_ms(leg_s));
        }
        path
    }
}

fn to_mm(metres: f64) -> u32 {
    (metres * 1000.0).round() as u32
}

/// Legs last whole tenths of a second, so that a mover keeps its phase.
pub fn in_tenths_ms(seconds: f64) -> u32 {
    (seconds * 10.0).round() as u32 * 100
}
