//! Everything awkward that clients may do. All of it is legal.

use meridian_world::{MAX_DATA_BYTES, MAX_HEIGHT_MM, MAX_SIZE_MM};

use super::{
    chatter,
    city::{citizen, prop, standing},
    fleet::{Joints, Vehicle, any_offset},
    path::{Body, Gait, MAX_PHASE_MS, Path},
    rooms,
    site::{Fence, Site},
    subscribers,
};
use crate::{Act, Action, Kind, Step};

const SMALLEST_M: f64 = 0.001;
const LARGEST_M: f64 = MAX_SIZE_MM as f64 / 1000.0;
const HIGHEST_M: f64 = MAX_HEIGHT_MM as f64 / 1000.0;

pub fn add(site: &mut Site) {
    let cast = [
        (30.0, add_commuter as fn(&mut Site)),
        (120.0, add_mayfly),
        (60.0, add_chameleon),
        (1.0, add_giant),
        (3.0, add_convoy),
        (3.0, add_watchmaker),
        (15.0, add_contested),
        (3.0, add_bus),
        (3.0, add_swarm),
    ];
    for (a_region, add_one) in cast {
        // However thin the population, every part is played a few times.
        for _ in 0..site.per_region(a_region).max(3) {
            add_one(site);
        }
    }
    chatter::add_mischief(site);
    rooms::add_mischief(site);
    (0..site.per_region(0.5).max(3)).for_each(|_| subscribers::add_restless(site));
}

/// An avatar with many short sessions. Each logs out, or is taken over while it is still moving.
fn add_commuter(site: &mut Site) {
    let (mut body, gait) = citizen(site, 0.9);
    let mut login_ms = if site.chance(0.5) { 0 } else { site.between(1..8000) };
    let mut add: fn(&mut Site, Kind, Path) = Site::add;
    while login_ms < site.duration_ms {
        let mut session = Path::begin(site, Step::Spawn, login_ms, body);
        let end_ms = login_ms + site.between(2500..15_000);
        session.wander(site, gait, end_ms);
        if site.chance(0.3) {
            login_ms = end_ms - 1000;
        } else {
            session.key(Step::Leave, 1);
            login_ms = end_ms + MAX_PHASE_MS + site.any_magnitude(50.0..5000.0) as u32;
        }
        body.spot = if site.chance(0.5) { session.body.spot } else { site.haunt() };
        add(site, Kind::Avatar, session);
        add = Site::add_again;
    }
}

/// An object that is created and deleted again and again, for as little as a millisecond. Half its
/// lives end just after it has crossed a border, when the handoff is still under way.
fn add_mayfly(site: &mut Site) {
    let (body, born_ms) = (prop(site), site.between(0..3000));
    let mut path = Path::begin(site, Step::Spawn, born_ms, body);
    while path.t_ms() < site.duration_ms {
        let until_ms = path.t_ms() + site.any_magnitude(1.0..8000.0) as u32;
        path.wander(site, Gait::steady(5.0), until_ms);
        if site.chance(0.5) {
            let border = site.on_border(0.5);
            for _ in 0..3 {
                path.body.spot = site.near(border, 1.0);
                path.key(Step::Jump, site.between(1..40));
            }
        }
        path.key(Step::Leave, site.between(1..20));
        if site.chance(0.7) {
            path.body = prop(site);
        }
        path.key(Step::Spawn, site.any_magnitude(1.0..5000.0) as u32);
    }
    site.add(Kind::Object, path);
}

/// An object whose size and data keep changing.
fn add_chameleon(site: &mut Site) {
    let body = prop(site);
    let mut path = Path::spawn(site, body);
    while path.t_ms() < site.duration_ms {
        let span_ms = site.any_magnitude(20.0..4000.0) as u32;
        if site.chance(0.4) {
            let bytes = site.one_of(&[0, 1, 24, 24, 200, MAX_DATA_BYTES as u16]);
            path.key(Step::Rewrite { bytes }, span_ms);
        } else {
            path.body.size_m = site.any_magnitude(SMALLEST_M..20.0);
            path.body.spot = site.near(path.body.spot, 2.0);
            path.key(site.one_of(&[Step::Jump, Step::Glide { hz: 10 }]), span_ms);
        }
    }
    site.add(Kind::Object, path);
}

/// An object that is seen from everywhere, until it shrinks or is deleted.
fn add_giant(site: &mut Site) {
    let body = Body { spot: site.within(site.land), height_m: 200.0, size_m: LARGEST_M };
    let mut path = Path::spawn(site, body);
    while path.t_ms() < site.duration_ms {
        let gait = Gait { busy: 0.8, teleports: 0.1, ..Gait::steady(site.between(5.0..80.0)) };
        let until_ms = path.t_ms() + site.between(1000..5000);
        path.wander(site, gait, until_ms);
        let step = site.one_of(&[Step::Glide { hz: 10 }, Step::Jump, Step::Spawn]);
        if step == Step::Spawn {
            path.key(Step::Leave, 100);
        }
        path.body.size_m = site.one_of(&[SMALLEST_M, 3.0, 80.0, 250.0, LARGEST_M, LARGEST_M]);
        path.body.height_m = site.one_of(&[0.0, 50.0, 200.0, HIGHEST_M]);
        path.key(step, site.between(300..3000));
    }
    site.add(Kind::Object, path);
}

/// A fast vehicle, with avatars and cargo that are each moved by their own writer.
fn add_convoy(site: &mut Site) {
    let body = Body { spot: site.haunt(), height_m: site.one_of(&[1.0, 1.0, 80.0]), size_m: 6.0 };
    let gait = Gait { busy: 0.85, ..Gait::steady(site.between(30.0..120.0)) };
    let vehicle = Path::wandering(site, body, gait);
    for (kind, count, size_m) in [(Kind::Avatar, 2, 1.5..2.1), (Kind::Object, 8, 0.01..1.0)] {
        for _ in 0..count {
            let spot = site.within(Fence { centre: [0.0; 2], reach_m: 2.0 });
            let offset = Body { spot, height_m: 1.0, size_m: site.any_magnitude(size_m.clone()) };
            site.add(kind, vehicle.rider(site, offset));
        }
    }
    site.add(Kind::Object, vehicle);
}

/// An avatar who stands on a border, and a 1 mm object that hops about on the edge of its sight:
/// 49 mm away it is visible, and at 50 mm it is exactly on the threshold.
fn add_watchmaker(site: &mut Site) {
    let spot = site.on_border(0.5).map(|metres| metres.floor().max(1.0));
    let body = standing(site, spot);
    let avatar = Path::spawn(site, body);
    site.add(Kind::Avatar, avatar);

    let mut mote = Path::spawn(site, Body { size_m: SMALLEST_M, ..body });
    while mote.t_ms() < site.duration_ms {
        let offsets_mm = [[0, 0], [49, 0], [-50, 0], [-30, -40], [30, -39], [0, 51]];
        let offset_mm: [i8; 2] = site.one_of(&offsets_mm);
        mote.body.spot = [0, 1].map(|axis| spot[axis] + f64::from(offset_mm[axis]) / 1000.0);
        mote.key(Step::Jump, site.between(600..2000));
    }
    site.add(Kind::Object, mote);
}

/// An object that three writers pull back and forth, often over a border.
fn add_contested(site: &mut Site) {
    let centre = if site.chance(0.7) { site.on_border(0.5) } else { site.haunt() };
    let pitch = Fence { centre, reach_m: 10.0 };
    let body = Body { spot: centre, height_m: 1.0, size_m: site.between(0.5..3.0) };
    let gait = Gait { hz: site.one_of(&[2, 5, 10]), busy: 0.7, ..Gait::steady(4.0) }.inside(pitch);
    let creator = Path::wandering(site, body, gait);
    site.add(Kind::Object, creator);
    for number in 1..=2 {
        let first_ms = site.between(1..1000);
        let mut rival = Path::begin(site, Step::Jump, first_ms, body);
        rival.wander(site, gait, site.duration_ms);
        let guarded = site.chance(0.5);
        site.add_again(Kind::Rival { number, guarded }, rival);
    }
}

/// A fast vehicle with parts and riders, all of them attached.
fn add_bus(site: &mut Site) {
    let speed_m_s = site.between(30.0..120.0);
    let bus = Vehicle::add(site, speed_m_s, Joints::Attached);
    bus.add_parts(site, 12);
    (0..2).for_each(|_| bus.add_rider(site));
}

/// Objects that keep hanging themselves from one another, around a corner or from across the land.
/// One of them is a mayfly, so some lose their parents, and some name a parent that has gone.
fn add_swarm(site: &mut Site) {
    add_mayfly(site);
    let (corner, first) = (site.on_border(1.0), site.tracks_where(|_| true).len() - 1);
    for _ in 0..5 {
        let spot = if site.chance(0.8) { corner } else { site.haunt() };
        let body = Body { spot, height_m: 1.0, size_m: site.any_magnitude(0.1..10.0) };
        let gait = Gait { busy: 0.5, ..Gait::steady(5.0) };
        let path = Path::wandering(site, body, gait.inside(Fence { centre: spot, reach_m: 20.0 }));
        site.add(Kind::Object, path);
    }
    for member in first + 1..first + 6 {
        let (mut actions, mut t_ms) = (Vec::new(), site.between(1..3000));
        while t_ms < site.duration_ms {
            let other = first + (member - first + site.between(1..6)) % 6;
            let at =
                site.chance(0.8).then(|| (any_offset(site, 30_000), site.between(0..u16::MAX)));
            let attach = Act::Attach { parent: site.track(other).id, at };
            actions.push(Action { t_ms, act: if site.chance(0.6) { attach } else { Act::Detach } });
            t_ms += site.any_magnitude(5.0..8000.0) as u32;
        }
        site.add_actions(member, actions);
    }
}
