//! Vehicles that go round a few stops, with parts that hang from them and riders who come and go.

use meridian_world::{ObjectId, Offset};

use super::{
    REGION_M,
    city::standing,
    path::{Body, Gait, MAX_PHASE_MS, Path},
    site::{Fence, Site, Spot},
};
use crate::{Act, Action, Kind, Step};

pub const SEATS: u8 = 4;
const VEHICLES_A_REGION: f64 = 2000.0 / 16.0;
const PARTS: usize = 50;
const FERRY_PARTS: usize = 200;
const FERRY_RIDERS: usize = 100;
/// So many of the parts are large. Each has one of the small ones hanging from it.
const PANELS: usize = 8;
const CHASSIS_M: f64 = 4.0;
const SPEED_M_S: f64 = 30.0;
const STOP_MS: u32 = 2000;
/// Vehicles are put together during this first part of the warm-up, and then set off.
const ASSEMBLY_MS: u32 = 4000;
const GLIDE: Step = Step::Glide { hz: 10 };

/// How the parts and riders of a vehicle keep up with it.
#[derive(Clone, Copy, PartialEq)]
pub enum Joints {
    Attached,
    Loose,
}

/// A vehicle's stay at one of its stops.
#[derive(Clone, Copy)]
struct Stay {
    spot: Spot,
    /// The way that it faces, which is the way that it came.
    heading: f64,
    from_ms: u32,
    until_ms: u32,
}

pub struct Vehicle {
    pub id: ObjectId,
    joints: Joints,
    stop_count: usize,
    stays: Vec<Stay>,
}

pub fn add(site: &mut Site, most_riders: u8, joints: Joints) {
    for _ in 0..site.per_region(VEHICLES_A_REGION) {
        let vehicle = Vehicle::add(site, SPEED_M_S, joints);
        let first_panel = site.last_track() + 1;
        vehicle.add_parts(site, PARTS);
        vehicle.make_door(site, first_panel);
        for _ in 0..site.between(0..u32::from(most_riders) + 1) {
            vehicle.add_rider(site);
        }
    }
}

/// Its riders stay aboard, and it crosses the border every three seconds.
pub fn add_ferry(site: &mut Site) {
    let quays = [-0.5, 0.5].map(|side| [REGION_M + side * SPEED_M_S, REGION_M / 2.0]);
    let ferry = Vehicle::add_between(site, &quays, SPEED_M_S, Joints::Attached);
    ferry.add_parts(site, FERRY_PARTS);
    for _ in 0..FERRY_RIDERS {
        let (seat, size_m) = (any_offset(site, 5000), standing(site, [0.0; 2]).size_m);
        let act = Act::Attach { parent: ferry.id, at: Some((seat, 0)) };
        let board = Action { t_ms: site.between(1..ASSEMBLY_MS), act };
        site.add_acting(Kind::Avatar, ferry.carry(seat, size_m), vec![board]);
    }
}

impl Vehicle {
    /// Adds a bare chassis, whose stops lie in a square that is a region and a half wide.
    pub fn add(site: &mut Site, speed_m_s: f64, joints: Joints) -> Self {
        let beat = Fence { centre: site.scatter(0.2, 90.0), reach_m: 192.0 };
        let inland = Fence { reach_m: site.land.reach_m - 2.0 * CHASSIS_M, ..site.land };
        let stop_count: usize = site.between(2..5);
        let stops = Vec::from_iter((0..stop_count).map(|_| inland.reflect(site.within(beat))));
        Self::add_between(site, &stops, speed_m_s, joints)
    }

    fn add_between(site: &mut Site, stops: &[Spot], speed_m_s: f64, joints: Joints) -> Self {
        let stop_count = stops.len();
        let until_ms = ASSEMBLY_MS + site.between(MAX_PHASE_MS..STOP_MS);
        let mut stays = vec![Stay { spot: stops[0], heading: 0.0, from_ms: 0, until_ms }];
        while let Some(&last) = stays.last().filter(|it| it.until_ms < site.duration_ms) {
            let spot = stops[stays.len() % stop_count];
            let [east, north] = [0, 1].map(|axis| spot[axis] - last.spot[axis]);
            let from_ms =
                last.until_ms + (east.hypot(north) / speed_m_s * 10.0).ceil() as u32 * 100;
            let from_ms = from_ms.max(last.until_ms + 100);
            let heading = north.atan2(east);
            stays.push(Stay { spot, heading, from_ms, until_ms: from_ms + STOP_MS });
        }
        let vehicle = Self { id: ObjectId(0), joints, stop_count, stays };
        let id = site.add_acting(Kind::Object, vehicle.carry(Offset::default(), CHASSIS_M), vec![]);
        Self { id, ..vehicle }
    }

    pub fn add_parts(&self, site: &mut Site, count: usize) {
        let mut panels = Vec::new();
        for number in 0..count {
            let is_panel = number < PANELS;
            let size_m = site.any_magnitude(if is_panel { 1.5..3.0 } else { 0.1..1.5 });
            let panel = number.checked_sub(PANELS).and_then(|it| panels.get(it).copied());
            let (parent, above) = panel.unwrap_or((self.id, Offset::default()));
            let own = any_offset(site, if panel.is_some() { 500 } else { 2000 });
            let whole = Offset::new(above.x + own.x, above.y + own.y, above.z + own.z);
            let act = Act::Attach { parent, at: Some((own, 0)) };
            let actions =
                self.if_attached(vec![Action { t_ms: site.between(1..ASSEMBLY_MS), act }]);
            let id = site.add_acting(Kind::Object, self.carry(whole, size_m), actions);
            panels.extend(is_panel.then_some((id, whole)));
        }
    }

    /// Gives a part a sign, and a flag that is set while the vehicle stands. It chimes as that drives off.
    fn make_door(&self, site: &mut Site, track: usize) {
        let flag = |bytes| Act::SetProperty { number: 1, bytes };
        let chime = Act::Emit { bytes: 8, radius_mm: Some(30_000) };
        let at_stops = self.stays[1..].iter().flat_map(|it| {
            [(it.from_ms + 100, flag(1)), (it.until_ms - 100, flag(0)), (it.until_ms + 200, chime)]
        });
        let sign = (1 + track as u32 % ASSEMBLY_MS, Act::SetProperty { number: 0, bytes: 100 });
        let actions = at_stops.chain([sign]).map(|(t_ms, act)| Action { t_ms, act });
        site.add_actions(track, actions.collect());
    }

    /// Someone who gets off at one stop in four, and strolls about there until the vehicle is back.
    pub fn add_rider(&self, site: &mut Site) {
        let (seat, size_m) = (any_offset(site, 1500), standing(site, [0.0; 2]).size_m);
        let mut path = Path::punctual(self.stays[0].body_at(seat, size_m));
        let board = Act::Attach { parent: self.id, at: Some((seat, 0)) };
        let mut actions = vec![Action { t_ms: site.between(1..ASSEMBLY_MS), act: board }];
        let mut at = 0;
        while let Some([stay, next, ..]) = self.stays.get(at..) {
            stay.drive_to(next, &mut path, seat);
            at += 1;
            if site.chance(0.25) {
                let off_ms = next.from_ms + site.between(300..STOP_MS);
                actions.push(Action { t_ms: off_ms, act: Act::Detach });
                path.key(GLIDE, off_ms - path.t_ms());
                at += self.stop_count;
                let back = self.stays.get(at);
                let gait = Gait { busy: 0.6, ..Gait::steady(1.5) };
                let gait = gait.inside(Fence { centre: next.spot, reach_m: 3.0 });
                path.wander(site, gait, back.map_or(site.duration_ms, |it| it.from_ms - 1));
                let Some(back) = back else { break };
                let on_ms = back.from_ms + site.between(1000..STOP_MS - 300);
                path.body = back.body_at(seat, size_m);
                path.key(GLIDE, on_ms - path.t_ms());
                actions.push(Action { t_ms: on_ms, act: board });
            }
        }
        site.add_acting(Kind::Avatar, path, self.if_attached(actions));
    }

    fn if_attached(&self, actions: Vec<Action>) -> Vec<Action> {
        if self.joints == Joints::Attached { actions } else { Vec::new() }
    }

    /// The path of something that stays at one offset.
    fn carry(&self, offset: Offset, size_m: f64) -> Path {
        let mut path = Path::punctual(self.stays[0].body_at(offset, size_m));
        self.stays.windows(2).for_each(|it| it[0].drive_to(&it[1], &mut path, offset));
        path
    }
}

impl Stay {
    fn body_at(&self, offset: Offset, size_m: f64) -> Body {
        let [ahead, left, up] = [offset.x, offset.y, offset.z].map(|mm| f64::from(mm) / 1000.0);
        let (sin, cos) = self.heading.sin_cos();
        let [x, y] = self.spot;
        let spot = [x + ahead * cos - left * sin, y + ahead * sin + left * cos];
        Body { spot, height_m: 0.5 + up, size_m }
    }

    /// Has `path`, which is at `offset` during this stay, wait it out and go on to the `next`.
    fn drive_to(&self, next: &Self, path: &mut Path, offset: Offset) {
        path.key(GLIDE, self.until_ms - path.t_ms());
        path.body = next.body_at(offset, path.body.size_m);
        path.key(GLIDE, next.from_ms - self.until_ms);
    }
}

pub fn any_offset(site: &mut Site, reach_mm: i32) -> Offset {
    let [ahead, left] = [reach_mm, reach_mm / 2].map(|most| site.between(-most..most));
    Offset::new(ahead, left, site.between(0..reach_mm))
}
