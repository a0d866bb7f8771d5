//! Services that subscribe to areas, for the workloads that have them.

use meridian_world::{Area, RegionId};

use super::{
    path::{Body, MAX_PHASE_MS, Path},
    site::Site,
};
use crate::{Act, Action, Kind, Step};

/// Gives each region a service that sees all of it, and its margin, from the start.
pub fn add_to_each_region(site: &mut Site) {
    let land = site.regions();
    for region in (0..site.side * site.side).map(RegionId) {
        let area = land.area_of(region).widened(land.subscription_margin_mm());
        add_session(site, area, (0, None), Site::add);
    }
}

/// A service with many short sessions, each for a part of some region.
pub fn add_restless(site: &mut Site) {
    let (land, mut login_ms) = (site.regions(), site.between(0..3000));
    let mut add: fn(&mut Site, Kind, Path) = Site::add;
    while login_ms < site.duration_ms {
        let region = RegionId(site.between(0..site.side * site.side));
        let mut area = land.area_of(region).widened(land.subscription_margin_mm());
        let axis = site.between(0..2);
        area.max[axis] -= site.between(0..land.region_side_mm / 2);
        let stay_ms = site.between(2500..20_000);
        add_session(site, area, (login_ms, Some(stay_ms)), add);
        login_ms += stay_ms + MAX_PHASE_MS + site.between(50..3000);
        add = Site::add_again;
    }
}

fn add_session(
    site: &mut Site,
    area: Area,
    (t_ms, stay_ms): (u32, Option<u32>),
    add: fn(&mut Site, Kind, Path),
) {
    let place = site.regions().subscription_place(area).expect("the area is within the quota");
    let spot = [place.x, place.y].map(|mm| f64::from(mm) / 1000.0);
    let mut path =
        Path::begin(site, Step::Spawn, t_ms, Body { spot, height_m: 0.0, size_m: 0.001 });
    stay_ms.into_iter().for_each(|stay_ms| path.key(Step::Leave, stay_ms));
    add(site, Kind::Avatar, path);
    site.add_actions(site.last_track(), vec![Action { t_ms, act: Act::Subscribe(area) }]);
}
