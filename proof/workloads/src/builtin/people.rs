//! What makes any workload's avatars more like people: how they move, and what they wear.

use meridian_world::{Layer, ObjectId, Offset};

use super::{path::Path, site::Site};
use crate::{Act, Action, Kind, Right, Step, Track};

/// The share of avatars that wear anything.
const DRESSED: f64 = 0.8;
/// The share of those whose first thing is seen from farther than they are, such as wings or a banner.
const FLAMBOYANT: f64 = 0.02;
const BANNER_M: f64 = 2.5;

/// Has every avatar follow its route as a person would, and the objects up to `last_steered` too.
/// Objects make about half of a city's updates, and in straight lines those would cost a predictor nothing.
pub fn make_human(site: &mut Site, last_steered: ObjectId, seed: u64) {
    let is_steered = |track: &Track| track.kind == Kind::Avatar || track.id <= last_steered;
    for track in
        site.tracks_where(|track| track.keys.len() > 1 && is_steered(track) && !subscribes(track))
    {
        let t_ms = site.track(track).keys[0].t_ms;
        site.add_actions(track, vec![Action { t_ms, act: Act::Human(seed) }]);
    }
}

/// Has four players in five put on `count` things as they log in, and take them along as they log out.
///
/// Cameras can wear nothing. Nor do avatars with several sessions, since an object has one player.
pub fn dress(site: &mut Site, count: u8) {
    let avatars = site.tracks_where(|track| track.kind == Kind::Avatar && has_a_body(track));
    let sessions = avatars.chunk_by(|&one, &next| site.track(one).id == site.track(next).id);
    for wearer in Vec::from_iter(sessions.filter(|all| all.len() == 1).map(|all| all[0])) {
        if site.chance(DRESSED) {
            add_outfit(site, wearer, count);
        }
    }
}

pub fn put_on_garments(site: &mut Site, count: u8) {
    for track in site.tracks_where(|track| track.kind == Kind::Avatar && has_a_body(track)) {
        let t_ms = site.track(track).keys[0].t_ms;
        site.add_actions(track, vec![Action { t_ms, act: Act::Wear(count) }]);
    }
}

/// Each account gets twenty objects.
pub fn give_owners(site: &mut Site) {
    for track in site.tracks_where(|track| track.kind == Kind::Object && track.player().is_none()) {
        let (t_ms, account) = (site.track(track).keys[0].t_ms, site.track(track).id.0 / 20);
        site.add_actions(track, vec![Action { t_ms, act: Act::Owner(account) }]);
    }
}

fn add_outfit(site: &mut Site, wearer: usize, count: u8) {
    let Track { id, keys, .. } = site.track(wearer).clone();
    for number in 0..count {
        let is_banner = number == 0 && site.chance(FLAMBOYANT);
        let size_m = if is_banner { BANNER_M } else { site.log_normal(0.25, 0.6).clamp(0.03, 1.2) };
        let [x, y, z] = [400, 400, 900].map(|most_mm| site.between(-most_mm..most_mm));
        let acts = [Act::Player(id), Act::Under { parent: id, at: (Offset::new(x, y, z), 0) }];
        let actions = acts.map(|act| Action { t_ms: keys[0].t_ms, act });
        site.add_acting(Kind::Object, Path::carried_along(&keys, size_m), actions.into());
    }
    if let Some(logout) = keys.last().filter(|key| key.step == Step::Leave) {
        site.add_actions(wearer, vec![Action { t_ms: logout.t_ms, act: Act::WithChildren }]);
    }
}

fn subscribes(track: &Track) -> bool {
    track.actions.iter().any(|action| matches!(action.act, Act::Subscribe(_)))
}

fn has_a_body(track: &Track) -> bool {
    let camera = Act::Right(Right::Layer(Layer::CAMERA));
    !subscribes(track) && track.actions.iter().all(|action| action.act != camera)
}
