//! A round arena, so compact that its seated fans nearly all see each other, and a game on its pitch.

use std::{
    f64::consts::{PI, TAU},
    ops::Range,
};

use meridian_world::Rotation;

use super::{
    REGION_M,
    city::standing,
    path::{Body, Gait, Path, in_tenths_ms},
    site::{Fence, Site},
};
use crate::{Act, Action, Kind, Right, Step, changes::angle};

pub const SEATS: f64 = 40_000.0;
/// In the middle of region (1, 1).
const PITCH: Fence = Fence { centre: [1.5 * REGION_M; 2], reach_m: 12.0 };
/// From the middle. The smallest avatar is seen from 75 m.
const ROWS_M: Range<f64> = 18.0..42.0;
const TIERS: u32 = 3;
const TIER_HEIGHT_M: f64 = 6.0;
/// How much higher each metre of a tier is than the one before it.
const RAKE: f64 = 0.5;
const ATHLETES: u32 = 23;
/// So large that it is seen from every seat.
const BALL_M: f64 = 1.5;
/// When the ball and the athletes are featured. That is early in the warm-up.
const KICK_OFF_MS: u32 = 500;

pub fn add(site: &mut Site, fans: u32) {
    let ball = Body { spot: PITCH.centre, height_m: 1.0, size_m: BALL_M };
    add_mover(site, Kind::Object, ball, 10.0..25.0);
    for _ in 0..ATHLETES {
        let spot = site.within(PITCH);
        let athlete = standing(site, spot);
        add_mover(site, Kind::Avatar, athlete, 5.0..9.0);
    }
    // Last, so that the number of fans changes nothing else.
    for _ in 0..fans {
        add_fan(site);
    }
}

/// Something that dashes from one spot of the pitch to another, and never rests.
fn add_mover(site: &mut Site, kind: Kind, body: Body, speeds_m_s: Range<f64>) {
    let mut path = Path::spawn(site, body);
    while path.t_ms() < site.duration_ms {
        let ([from_x, from_y], [x, y]) = (path.body.spot, site.within(PITCH));
        let dash_s = (x - from_x).hypot(y - from_y) / site.between(speeds_m_s.clone());
        path.body.spot = [x, y];
        path.key(Step::Glide { hz: 10 }, in_tenths_ms(dash_s.max(0.1)));
    }
    site.add_acting(
        kind,
        path,
        vec![Action { t_ms: KICK_OFF_MS, act: Act::Right(Right::Featured(true)) }],
    );
}

/// Someone who faces the pitch, and shifts in the seat about once a second.
fn add_fan(site: &mut Site) {
    let radius_m = site.between(ROWS_M.start.powi(2)..ROWS_M.end.powi(2)).sqrt();
    let (bearing, tier) = (site.between(0.0..TAU), f64::from(site.between(0..TIERS)));
    let [x, y] = PITCH.centre;
    let seat = [x + radius_m * bearing.cos(), y + radius_m * bearing.sin()];
    let height_m = 1.0 + tier * TIER_HEIGHT_M + RAKE * (radius_m - ROWS_M.start);
    let body = Body { height_m, ..standing(site, seat) };
    let fidget = Gait { hz: 2, busy: 0.5, ..Gait::steady(0.05) };
    let path = Path::wandering(site, body, fidget.inside(Fence { centre: seat, reach_m: 0.1 }));
    let act = Act::Face(Some(Rotation { yaw: angle(bearing + PI), pitch: 0, roll: 0 }));
    site.add_acting(Kind::Avatar, path, vec![Action { t_ms: 0, act }]);
}
