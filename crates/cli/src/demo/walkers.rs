//! Bots that walk in the example world's square, where a visitor starts.

use std::ops::Range;

use meridian_workloads::{Key, Kind, Script, Step, Track};
use meridian_world::{ObjectId, Place, World};
use rand::random_range;

/// Ranges of x and y, in millimetres.
type Area = [Range<u32>; 2];

// Parts of `examples/town`. A bot keeps to one of them, and so never walks through the garden.
const AVENUE: Area = [248_600..251_400, 201_000..235_000];
const LAWN: Area = [254_000..275_000, 200_000..250_000];
const SQUARE: Area = [215_000..295_000, 228_000..290_000];
/// Strollers are dealt to these in turn.
const STROLLED: [Area; 7] = [AVENUE, LAWN, LAWN, SQUARE, SQUARE, SQUARE, SQUARE];
/// Above the ids of every workload, and below those of the town and of the guides' examples.
const FIRST_STROLLER: u64 = 7_000_000;
const FIRST_IN_CROWD: u64 = 7_400_000;
const CROWD_ARRIVES_MS: u32 = 5000;
const CROWD_STAYS_MS: u32 = 45_000;
/// Time for the last logouts to be answered.
const CROWD_LEAVES_MS: u32 = 3000;

/// Adds bots that walk for as long as the script lasts.
pub fn add_strollers(script: &mut Script, count: u32) {
    let first = script.tracks.last().map_or(0, |last| last.id.0 + 1).max(FIRST_STROLLER);
    for (id, area) in (first..).zip(STROLLED.iter().cycle()).take(count as usize) {
        script.tracks.push(track(id, walk(area, 0..script.duration_ms)));
    }
}

/// Bots that log in within a few seconds, mill about, and log out.
pub fn crowd(world: World, count: u32) -> Script {
    let visitor = |id| {
        let login_ms = random_range(1..CROWD_ARRIVES_MS);
        let mut keys = walk(&SQUARE, login_ms..login_ms + CROWD_STAYS_MS);
        keys.extend(keys.last().map(|&last| Key {
            step: Step::Leave,
            t_ms: last.t_ms + 1,
            ..last
        }));
        track(id, keys)
    };
    let tracks = (FIRST_IN_CROWD..).take(count as usize).map(visitor).collect();
    let duration_ms = CROWD_ARRIVES_MS + CROWD_STAYS_MS + CROWD_LEAVES_MS;
    Script { world, warmup_ms: 0, duration_ms, tracks }
}

fn track(id: u64, keys: Vec<Key>) -> Track {
    Track { id: ObjectId(id), kind: Kind::Avatar, keys: keys.into(), actions: Default::default() }
}

/// Goes from one spot to another in straight lines, until the time is up.
fn walk([x, y]: &Area, during_ms: Range<u32>) -> Vec<Key> {
    let (mm_per_ms, size_mm) = (random_range(1.0..1.8), random_range(1600..1900));
    let anywhere = || Place::new(random_range(x.clone()), random_range(y.clone()), 1000);
    let mut last = Key { step: Step::Spawn, t_ms: during_ms.start, place: anywhere(), size_mm };
    let mut keys = vec![last];
    while last.t_ms < during_ms.end {
        let aim = anywhere();
        let [dx, dy] = [(last.place.x, aim.x), (last.place.y, aim.y)]
            .map(|(from, to)| f64::from(to) - f64::from(from));
        let whole_ms = (dx.hypot(dy) / mm_per_ms) as u32 + 1;
        let leg_ms = whole_ms.min(during_ms.end - last.t_ms);
        let part = f64::from(leg_ms) / f64::from(whole_ms);
        let along = |from: u32, by: f64| (f64::from(from) + by * part) as u32;
        let place = Place::new(along(last.place.x, dx), along(last.place.y, dy), aim.z);
        last = Key { step: Step::Glide { hz: 10 }, t_ms: last.t_ms + leg_ms, place, size_mm };
        keys.push(last);
    }
    keys
}
