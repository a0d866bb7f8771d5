//! The concert, and crowds of other shapes.

use std::ops::Range;

use super::{
    REGION_M, WARMUP_MS,
    city::{Pace, citizen, standing},
    path::{Body, Gait, MAX_PHASE_MS, Path, in_tenths_ms},
    site::{Fence, Site, Spot},
};
use crate::{Kind, Step};

/// Region (1, 1).
const ARENA: Fence = Fence { centre: [1.5 * REGION_M; 2], reach_m: REGION_M / 2.0 - 0.01 };
const STAGE_Y_M: f64 = REGION_M + 20.0;

/// Adds fans, what they carry, drones and a lighting rig, all packed toward a stage.
pub fn add_concert(site: &mut Site, fans: u32, mood: fn(Gait) -> Gait) {
    let add = |site: &mut Site, kind, body, gait: Gait| {
        let path = Path::wandering(site, body, mood(gait.inside(ARENA)));
        site.add(kind, path);
    };
    let object = |site: &mut Site, height_m: Range<f64>, size_m| Body {
        spot: before_the_stage(site),
        height_m: site.between(height_m),
        size_m,
    };
    for _ in 0..site.scaled(44_800.0) {
        let (size_m, hz) = (site.log_normal(0.25, 0.6).clamp(0.05, 2.0), site.one_of(&[2, 5, 10]));
        let gait = Gait { hz, busy: 0.6, ..Gait::steady(site.between(0.2..1.0)) };
        let body = object(site, 0.0..3.0, size_m);
        add(site, Kind::Object, body, gait);
    }
    let (drones, rig) = ((5000.0, 10.0..50.0, 0.5..1.5, 5.0), (200.0, 5.0..40.0, 5.0..40.0, 2.0));
    for (count, height_m, size_m, speed_m_s) in [drones, rig] {
        for _ in 0..site.scaled(count) {
            let size_m = site.between(size_m.clone());
            let body = object(site, height_m.clone(), size_m);
            add(site, Kind::Object, body, Gait::steady(speed_m_s));
        }
    }
    // Last, so that the number of fans changes nothing else.
    for _ in 0..fans {
        let spot = before_the_stage(site);
        let (body, gait) = (standing(site, spot), milling(site, ARENA));
        add(site, Kind::Avatar, body, gait);
    }
}

/// Adds avatars who live in the city, but for a visit to the stage in mid-run.
pub fn add_sudden(site: &mut Site, fans: u32) {
    let twelfth_ms = (site.duration_ms - WARMUP_MS) / 12;
    let rush_ms = (2 * twelfth_ms).min(10_000) - MAX_PHASE_MS;
    for _ in 0..fans {
        let [in_ms, out_ms] = [1, 8].map(|n| WARMUP_MS + n * twelfth_ms + site.between(0..rush_ms));
        let (body, strolling) = citizen(site, Pace::EVENING.avatars_busy);
        // Spread evenly, or the busiest venue would be a crowd before the crowd.
        let home = Body { spot: site.within(site.land), ..body };
        let mut path = Path::spawn(site, home);
        path.wander(site, strolling, in_ms);

        path.body = Body { spot: before_the_stage(site), height_m: 1.0, ..home };
        path.key(Step::Jump, 1);
        let gait = milling(site, ARENA);
        path.wander(site, gait, out_ms);

        path.body = home;
        path.key(Step::Jump, 1);
        path.wander(site, strolling, site.duration_ms);
        site.add(Kind::Avatar, path);
    }
}

/// Adds fans before the stage, who stand still until a sixth of the timed part is over. Then they mill about.
/// At a half they surge toward the stage, and from two thirds they jump together, 100 times a minute.
pub fn add_still(site: &mut Site, fans: u32) {
    const GLIDE: Step = Step::Glide { hz: 10 };
    const HALF_BEAT_MS: u32 = 300;
    let sixth_ms = in_tenths_ms(f64::from(site.duration_ms - WARMUP_MS) / 6000.0).max(100);
    let [start_ms, surge_ms, jump_ms] = [1, 3, 4].map(|n| WARMUP_MS + n * sixth_ms);
    for _ in 0..fans {
        let spot = before_the_stage(site);
        let (body, gait) = (standing(site, spot), milling(site, ARENA));
        let mut path = Path::spawn(site, body);
        path.key(GLIDE, start_ms);
        path.wander(site, gait, surge_ms);

        // They press a fifth closer to the stage, but nobody runs faster than 4 m/s.
        let [x, y] = path.body.spot;
        let run_m = ((y - STAGE_Y_M) / 5.0).min(4.0 * f64::from(sixth_ms) / 1000.0);
        path.body.spot = ARENA.clamp([x, y - run_m]);
        path.key(GLIDE, jump_ms - surge_ms);

        let leap_m = site.between(0.2..0.5);
        while path.t_ms() < site.duration_ms {
            for height_m in [body.height_m + leap_m, body.height_m] {
                path.body.height_m = height_m;
                path.key(GLIDE, HALF_BEAT_MS);
            }
        }
        site.add(Kind::Avatar, path);
    }
}

/// Adds a round crowd, about as dense as the concert's.
pub fn add_around(site: &mut Site, fans: u32, centre: Spot) {
    for _ in 0..fans {
        let fence = Fence { centre, ..ARENA };
        let spot = fence.reflect(site.near(centre, 50.0));
        let body = standing(site, site.land.reflect(spot));
        add_fan(site, body, fence);
    }
}

/// Adds a round crowd in each quarter of the land.
pub fn add_several(site: &mut Site, fans: u32) {
    for (crowd, centre) in (0..).zip([[0.2, 0.2], [0.8, 0.3], [0.3, 0.8], [0.75, 0.75]]) {
        let centre = centre.map(|share| share * f64::from(site.side) * REGION_M);
        add_around(site, (fans + crowd) / 4, centre);
    }
}

/// Adds a tower 40 m square with 250 floors. One fan in twenty rides a lift.
pub fn add_stacked(site: &mut Site, fans: u32) {
    let tower = Fence { reach_m: 20.0, ..ARENA };
    for _ in 0..fans {
        let spot = site.within(tower);
        let fan = standing(site, spot);
        let floors = [(); 2].map(|()| f64::from(site.between(0..250u32)));
        let ends = floors.map(|floor| Body { height_m: 1.0 + 4.0 * floor, ..fan });
        if site.chance(0.05) {
            // Two floors a second.
            let path = Path::shuttling(site, ends, 1.0 + (floors[0] - floors[1]).abs() / 2.0);
            site.add(Kind::Avatar, path);
        } else {
            add_fan(site, ends[0], tower);
        }
    }
}

/// Adds fans who all start on the same millimetre, and never stray over a metre along an axis.
pub fn add_spot(site: &mut Site, fans: u32) {
    for _ in 0..fans {
        let body = standing(site, ARENA.centre);
        add_fan(site, body, Fence { reach_m: 1.0, ..ARENA });
    }
}

/// Has the last `fans` tracks log in one after another, from the start of the timed part.
pub fn log_in_gradually(site: &mut Site, fans: u32, per_s: u32) {
    let first = site.last_track() + 1 - fans as usize;
    for fan in 0..fans {
        let wait_ms = (u64::from(fan) * 1000 / u64::from(per_s)) as u32;
        site.delay_spawn(first + fan as usize, WARMUP_MS + wait_ms);
    }
}

fn add_fan(site: &mut Site, body: Body, fence: Fence) {
    let gait = milling(site, fence);
    let path = Path::wandering(site, body, gait);
    site.add(Kind::Avatar, path);
}

fn milling(site: &mut Site, fence: Fence) -> Gait {
    Gait { busy: 0.8, ..Gait::steady(site.between(0.3..1.5)) }.inside(fence)
}

fn before_the_stage(site: &mut Site) -> Spot {
    ARENA.clamp([ARENA.centre[0] + site.normal(50.0), STAGE_Y_M + site.normal(90.0).abs()])
}
