//! Events and properties, for the workloads that have them.

use std::ops::Range;

use meridian_world::MAX_DATA_BYTES;

use super::site::Site;
use crate::{Act, Action, Kind, Step, Track};

const LINE_BYTES: Range<u16> = 20..80;

/// Has the last `count` avatars each say a line once a second, to all who can see them.
pub fn add_chat(site: &mut Site, count: u32) {
    let avatars = site.tracks_where(|track| track.kind == Kind::Avatar);
    for track in avatars.into_iter().rev().take(count as usize) {
        repeat(site, track, 1000..1001, line);
    }
}

/// Has one avatar in five say a line every 2 to 20 s.
pub fn add_small_talk(site: &mut Site) {
    for track in site.tracks_where(|track| track.kind == Kind::Avatar) {
        if site.chance(0.2) {
            repeat(site, track, 2000..20_000, line);
        }
    }
}

fn line(site: &mut Site) -> Act {
    Act::Emit { bytes: site.between(LINE_BYTES), radius_mm: None }
}

/// Has one track in five emit and change properties: most now and then, and some in bursts.
pub fn add_mischief(site: &mut Site) {
    for track in site.tracks_where(|_| true) {
        if site.chance(0.8) {
            continue;
        }
        let gaps_ms = if site.chance(0.05) { 1..400 } else { 500..20_000 };
        // A player's properties are capped, and so is its rate.
        let is_player = site.track(track).kind == Kind::Avatar;
        let (event_bytes, value_bytes) =
            if is_player { (200, 200) } else { (MAX_DATA_BYTES as u16, 1000) };
        repeat(site, track, gaps_ms, |site| match site.chance(0.5) {
            true => Act::Emit {
                bytes: site.one_of(&[8, 8, 40, 40, 40, event_bytes]),
                radius_mm: site.one_of(&[None, None, Some(0), Some(20_000), Some(100_000)]),
            },
            false => Act::SetProperty {
                number: site.one_of(&[0, 1, 7, 63]),
                bytes: site.one_of(&[0, 1, 1, 1, 24, value_bytes]),
            },
        });
    }
}

/// Gives a track an action after each of a run of gaps, whenever its object exists.
pub fn repeat(site: &mut Site, track: usize, gaps_ms: Range<u32>, act: impl Fn(&mut Site) -> Act) {
    let (keys, mut actions) = (site.track(track).keys.clone(), Vec::new());
    let end_ms = end_ms(site.track(track), site.duration_ms);
    let mut t_ms = keys[0].t_ms + 1 + site.between(0..gaps_ms.end);
    while t_ms < end_ms {
        let last = keys[keys.partition_point(|key| key.t_ms <= t_ms) - 1];
        if last.step != Step::Leave {
            actions.push(Action { t_ms, act: act(site) });
        }
        t_ms += site.between(gaps_ms.clone());
    }
    site.add_actions(track, actions);
}

/// An avatar's session whose keys end early may have been taken over by then.
fn end_ms(track: &Track, duration_ms: u32) -> u32 {
    let last_ms = track.keys.last().map_or(0, |key| key.t_ms);
    if track.kind == Kind::Avatar && track.keys.len() > 1 {
        last_ms.min(duration_ms)
    } else {
        duration_ms
    }
}
