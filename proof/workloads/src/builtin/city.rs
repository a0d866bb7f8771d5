//! The population that every workload has, and the `border` workload's traffic.

use std::ops::Range;

use super::{
    path::{Body, Gait, MAX_PHASE_MS, Path},
    site::{Site, Spot},
};
use crate::{Kind, Step};

// A land of 1,024 regions holds 4 million objects and 300,000 avatars.
const OBJECTS_A_REGION: f64 = 4_000_000.0 / 1024.0;
const AVATARS_A_REGION: f64 = 300_000.0 / 1024.0;
const AVATAR_SIZE_M: Range<f64> = 1.5..2.1;

/// How lively a city is.
pub struct Pace {
    /// The share of all objects that are props that can move.
    pub loose_props: f64,
    pub props_busy: f64,
    pub prop_rates_hz: &'static [u8],
    pub avatars_busy: f64,
    /// When all that can move does, ten times a second, and visitors double the avatars.
    pub surge_ms: Option<Range<u32>>,
}

impl Pace {
    pub const EVENING: Self = Self {
        loose_props: 0.6,
        props_busy: 0.4,
        prop_rates_hz: &[1, 2, 5, 10],
        avatars_busy: 0.6,
        surge_ms: None,
    };
    pub const QUIET: Self = Self { props_busy: 0.02, avatars_busy: 0.1, ..Self::EVENING };
    pub const STORM: Self = Self {
        loose_props: 0.9,
        props_busy: 1.0,
        prop_rates_hz: &[10],
        avatars_busy: 1.0,
        surge_ms: None,
    };

    fn add_mover(&self, site: &mut Site, kind: Kind, body: Body, gait: Gait) {
        let mut path = Path::spawn(site, body);
        if let Some(surge_ms) = &self.surge_ms {
            path.wander(site, gait, surge_ms.start);
            path.wander(site, gait.hectic(), surge_ms.end - MAX_PHASE_MS);
        }
        path.wander(site, gait, site.duration_ms);
        site.add(kind, path);
    }
}

pub fn populate(site: &mut Site, pace: &Pace) {
    let objects = site.per_region(OBJECTS_A_REGION);
    let [towers, buildings, ships, vehicles] =
        [objects / 10_000, objects * 3 / 1000, objects / 25_000, objects / 100].map(|n| n.max(1));
    let loose = (f64::from(objects) * pace.loose_props).round() as u32;
    let fixed = objects.saturating_sub(towers + buildings + ships + vehicles + loose);

    add_still(site, towers, |site| structure(site, 0.3, 15.0..40.0, 30.0..80.0));
    add_still(site, buildings, |site| structure(site, 0.3, 2.0..10.0, 5.0..20.0));
    add_still(site, fixed, prop);
    for _ in 0..ships {
        let body = structure(site, 0.0, 60.0..200.0, 20.0..60.0);
        pace.add_mover(site, Kind::Object, body, Gait::steady(15.0));
    }
    for _ in 0..vehicles {
        let spot = site.scatter(0.2, 90.0);
        let body = Body { spot, height_m: height_m(site), size_m: site.between(2.0..5.0) };
        let gait = Gait { busy: 0.8, ..Gait::steady(site.between(8.0..30.0)) };
        pace.add_mover(site, Kind::Object, body, gait);
    }
    for _ in 0..loose {
        let (body, hz) = (prop(site), site.one_of(pace.prop_rates_hz));
        let gait = Gait { hz, busy: pace.props_busy, ..Gait::steady(site.between(0.3..3.0)) };
        pace.add_mover(site, Kind::Object, body, gait);
    }
    for _ in 0..site.per_region(AVATARS_A_REGION) {
        let (body, gait) = citizen(site, pace.avatars_busy);
        pace.add_mover(site, Kind::Avatar, body, gait);
        if let Some(surge_ms) = &pace.surge_ms {
            add_visitor(site, surge_ms);
        }
    }
}

/// An ordinary avatar, who walks, runs or flies, and now and then teleports.
pub fn citizen(site: &mut Site, busy: f64) -> (Body, Gait) {
    let (speed_m_s, height_m) = match site.between(0..100) {
        0..75 => (1.5, 1.0),
        75..95 => (5.0, 1.0),
        _ => (16.0, site.between(10.0..120.0)),
    };
    let spot = site.haunt();
    let body = Body { height_m, ..standing(site, spot) };
    (body, Gait { busy, teleports: 0.01, ..Gait::steady(speed_m_s) })
}

/// An avatar on the ground.
pub fn standing(site: &mut Site, spot: Spot) -> Body {
    Body { spot, height_m: 1.0, size_m: site.between(AVATAR_SIZE_M) }
}

/// An everyday object: a cup, a chair, now and then a statue.
pub fn prop(site: &mut Site) -> Body {
    let size_m = site.log_normal(0.4, 0.9).clamp(0.02, 8.0);
    Body { spot: site.scatter(0.4, 90.0), height_m: height_m(site), size_m }
}

fn structure(site: &mut Site, at_venues: f64, height_m: Range<f64>, size_m: Range<f64>) -> Body {
    let spot = site.scatter(at_venues, 90.0);
    Body { spot, height_m: site.between(height_m), size_m: site.between(size_m) }
}

fn height_m(site: &mut Site) -> f64 {
    if site.chance(0.05) { site.between(10.0..300.0) } else { site.between(0.0..4.0) }
}

fn add_still(site: &mut Site, count: u32, body: fn(&mut Site) -> Body) {
    for _ in 0..count {
        let body = body(site);
        let path = Path::spawn(site, body);
        site.add(Kind::Object, path);
    }
}

/// An avatar who logs in during a surge's first twelfth, and out during its last.
fn add_visitor(site: &mut Site, surge_ms: &Range<u32>) {
    let twelfth_ms = surge_ms.len() as u32 / 12;
    let login_ms = surge_ms.start + site.between(0..twelfth_ms);
    let logout_ms = surge_ms.end - MAX_PHASE_MS - site.between(0..twelfth_ms);
    let (body, gait) = citizen(site, 1.0);
    let mut path = Path::begin(site, Step::Spawn, login_ms, body);
    path.wander(site, gait, logout_ms);
    path.key(Step::Leave, 1);
    site.add(Kind::Avatar, path);
}

/// Adds things that cross a border every few seconds, one in ten at a corner.
pub fn add_shuttles(site: &mut Site) {
    for (kind, a_region, size_m) in [
        (Kind::Object, 750.0, 0.2..3.0),
        (Kind::Object, 6.25, 20.0..60.0),
        (Kind::Avatar, 62.5, AVATAR_SIZE_M),
    ] {
        for _ in 0..site.per_region(a_region) {
            add_shuttle(site, kind, size_m.clone());
        }
    }
}

/// Adds two such things of 500 m for each region, whatever the scale. Every server mirrors them all.
pub fn add_giants(site: &mut Site) {
    (0..2 * site.side.pow(2)).for_each(|_| add_shuttle(site, Kind::Object, 499.0..500.0));
}

fn add_shuttle(site: &mut Site, kind: Kind, size_m: Range<f64>) {
    let (middle, leg_s) = (site.on_border(0.1), site.between(0.5..4.0));
    let reach_m = [(); 2].map(|()| site.between(0.2..5.0) * site.one_of(&[-leg_s, leg_s]));
    let (height_m, size_m) = (site.between(0.0..4.0), site.between(size_m));
    let ends = [-1.0, 1.0].map(|way| {
        let spot = site.land.reflect([0, 1].map(|axis| middle[axis] + way * reach_m[axis]));
        Body { spot, height_m, size_m }
    });
    let path = Path::shuttling(site, ends, leg_s);
    site.add(kind, path);
}
