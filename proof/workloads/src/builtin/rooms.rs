//! Layers, cameras, viewers' own thresholds and control, for the workloads that have them.

use meridian_world::{Access, ControlChange, Layer, ObjectId, Threshold};

use super::{
    chatter::repeat,
    city::{prop, standing},
    path::{Body, Gait, Path},
    site::{Fence, Site},
};
use crate::{Act, Action, Kind, Right, Step};

/// So few that viewers and objects often share one.
const SHARED: [Layer; 3] = [Layer(1), Layer(2), Layer(100_000)];
/// Only tokens grant it, so a player that has it may always hide there.
const MODERATORS: Layer = Layer(3);

const ROOMS_A_REGION: f64 = 10.0;
const FIRST_ROOM: u32 = 1000;
const ROOM_REACH_M: f64 = 5.0;
const FURNISHINGS: usize = 30;
const MEMBERS: usize = 2;
const GUESTS: usize = 2;

/// Adds rooms, each with a layer of its own, among the people of the city and across its borders.
pub fn add_private(site: &mut Site) {
    for number in 0..site.per_region(ROOMS_A_REGION) {
        let spot = if site.chance(0.25) { site.on_border(0.2) } else { site.haunt() };
        let inland = Fence { reach_m: site.land.reach_m - ROOM_REACH_M, ..site.land };
        let walls = Fence { centre: inland.clamp(spot), reach_m: ROOM_REACH_M };
        add_room(site, walls, Layer(FIRST_ROOM + number));
    }
}

fn add_room(site: &mut Site, walls: Fence, layer: Layer) {
    let gait = Gait { busy: 0.6, ..Gait::steady(1.5) }.inside(walls);
    for number in 0..FURNISHINGS {
        let body = Body { spot: site.within(walls), height_m: 1.0, ..prop(site) };
        let moves = number.is_multiple_of(5);
        let path = if moves { Path::wandering(site, body, gait) } else { Path::spawn(site, body) };
        site.add(Kind::Object, path);
        at_spawns(site, site.last_track(), Right::Layer(layer));
    }
    for number in 0..MEMBERS + GUESTS {
        let spot = site.within(walls);
        let body = standing(site, spot);
        let path = Path::wandering(site, body, gait);
        site.add(Kind::Avatar, path);
        let track = site.last_track();
        if number < MEMBERS {
            at_spawns(site, track, Right::Sees(layer));
            at_spawns(site, track, Right::Layer(layer));
        } else {
            let verbs = [Access::Grant, Access::Revoke];
            repeat(site, track, 2000..10_000, |site| {
                Act::Right(Right::Access(site.one_of(&verbs)(layer)))
            });
        }
    }
}

/// Gives every avatar this threshold from its login on.
pub fn add_threshold(site: &mut Site, threshold: Threshold) {
    for track in site.tracks_where(|track| track.kind == Kind::Avatar) {
        at_spawns(site, track, Right::Threshold(Some(threshold)));
    }
}

/// Has objects change layers and hands, and viewers change their layers and thresholds.
pub fn add_mischief(site: &mut Site) {
    let avatars = site.tracks_where(|track| track.kind == Kind::Avatar);
    let players: Vec<_> = avatars.iter().map(|&track| site.track(track).id).collect();
    for track in site.tracks_where(|track| track.kind != Kind::Avatar) {
        let is_contested = matches!(site.track(track).kind, Kind::Rival { .. });
        if is_contested || site.chance(0.02) {
            add_control(site, track, &players);
        } else if site.chance(0.1) {
            let layer = site.one_of(&SHARED);
            at_spawns(site, track, Right::Layer(layer));
            let layers = [Layer::PUBLIC, layer, layer, SHARED[0]];
            repeat(site, track, 20..20_000, |site| Act::Right(Right::Layer(site.one_of(&layers))));
        }
    }
    for track in avatars {
        add_viewing(site, track);
    }
}

fn add_viewing(site: &mut Site, track: usize) {
    // All the sessions of one avatar have one token, so its id decides what that grants.
    let id = site.track(track).id.0;
    if id.is_multiple_of(3) {
        at_spawns(site, track, Right::Sees(SHARED[0]));
    }
    if id.is_multiple_of(17) {
        at_spawns(site, track, Right::Layer(Layer::CAMERA));
    } else if id.is_multiple_of(19) {
        at_spawns(site, track, Right::Sees(MODERATORS));
        let layers = [Layer::PUBLIC, MODERATORS];
        repeat(site, track, 1000..8000, |site| Act::Right(Right::Layer(site.one_of(&layers))));
    }
    if site.chance(0.3) {
        let verbs = [Access::Grant, Access::Grant, Access::Revoke, Access::Withdraw];
        repeat(site, track, 20..6000, |site| {
            Act::Right(Right::Access(site.one_of(&verbs)(site.one_of(&SHARED))))
        });
    }
    if site.chance(0.15) {
        repeat(site, track, 1000..10_000, |site| {
            Act::Right(Right::Threshold(
                site.one_of(&["", "0.02", "0.0375", "0.08", "1"]).parse().ok(),
            ))
        });
    }
}

/// Two players, who may well log out meanwhile, are given the object and compete for it.
fn add_control(site: &mut Site, track: usize, players: &[ObjectId]) {
    use ControlChange::{Claim, Release, Set, Use};
    let first = site.track(track).id.0 as usize;
    let rivals = [0, 1].map(|next| players[(first + next) % players.len()]);
    repeat(site, track, 20..3000, |site| {
        let player = site.one_of(&rivals);
        Act::Right(if site.chance(0.3) {
            Right::Control(Set {
                holder: site.chance(0.5).then_some(player),
                is_claimable: site.chance(0.8),
            })
        } else {
            Right::in_term(site.one_of(&[Claim, Claim, Use, Use, Use, Release]), player)
        })
    });
}

/// Makes `right` a part of each creation or login of a track.
fn at_spawns(site: &mut Site, track: usize, right: Right) {
    let spawns = site.track(track).keys.iter().filter(|key| key.step == Step::Spawn);
    let actions = spawns.map(|key| Action { t_ms: key.t_ms, act: Act::Right(right) }).collect();
    site.add_actions(track, actions);
}
