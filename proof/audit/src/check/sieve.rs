//! Rules out objects that are far out of sight, so that a large world can be checked in minutes.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use rayon::prelude::*;

use super::deadlines::DEADLINE_US;
use super::history::History;
use super::scene::{Look, Scene};
use crate::eye::Eye;
use crate::record::{Record, SECOND};
use crate::wire::{Area, Place};

/// A rectangle, outside which no version of an object in some period is visible.
struct Reach {
    id: u64,
    x: RangeInclusive<u32>,
    y: RangeInclusive<u32>,
}

impl Reach {
    fn touches(&self, eye: &Eye) -> bool {
        let Place { x, y, .. } = eye.place;
        let area = eye.settings.area.unwrap_or(Area { min_x: x, min_y: y, max_x: x, max_y: y });
        (*self.x.start() <= area.max_x && area.min_x <= *self.x.end())
            && (*self.y.start() <= area.max_y && area.min_y <= *self.y.end())
    }
}

pub(super) struct Sieve {
    started_us: u64,
    /// For each second of the run, with the 250 ms before it.
    seconds: Vec<Vec<Reach>>,
}

impl Sieve {
    pub fn new(record: &Record, histories: &HashMap<u64, History>) -> Self {
        let Record { world, started_us, .. } = *record;
        let ended_us = record.sessions.iter().map(|log| log.ended_us).fold(started_us, u64::max);
        let in_second = |second| {
            let from_us = started_us + second * SECOND;
            let span =
                |it: &History| it.true_at(from_us - DEADLINE_US)..=it.true_at(from_us + SECOND);
            let scene = Scene { world, histories, span };
            histories.values().filter_map(|it| reach(&scene, it)).collect()
        };
        let seconds = 0..(ended_us - started_us) / SECOND + 2;
        Self { started_us, seconds: seconds.into_par_iter().map(in_second).collect() }
    }

    /// Every id that was visible from any of `eyes` in the 250 ms up to `at_us`, and some more.
    pub fn near(&self, eyes: &[Eye], at_us: u64) -> impl Iterator<Item = u64> {
        let all = self.seconds[((at_us - self.started_us) / SECOND) as usize].iter();
        all.filter(|it| eyes.iter().any(|eye| it.touches(eye))).map(|it| it.id)
    }
}

fn reach(
    scene: &Scene<impl Fn(&History) -> RangeInclusive<u64>>,
    history: &History,
) -> Option<Reach> {
    let bodies: Vec<_> = scene.looks(history).filter_map(Look::body).collect();
    let (states, (n, d)) = (|| bodies.iter(), scene.world.threshold);
    let radius = u128::from(states().map(|it| it.size_mm).max()?) * u128::from(d) / u128::from(n);
    let radius_mm = u32::try_from(radius).unwrap_or(u32::MAX);
    let along = |axis: fn(Place) -> u32| {
        let all = || states().map(|it| axis(it.place));
        Some(all().min()?.saturating_sub(radius_mm)..=all().max()?.saturating_add(radius_mm))
    };
    Some(Reach { id: history.id, x: along(|it| it.x)?, y: along(|it| it.y)? })
}
