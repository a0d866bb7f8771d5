//! The caps on players that a run needs. A script may ask more of an avatar than the defaults allow.

use anyhow::{Result, ensure};
use meridian_access::Caps;
use meridian_workloads::{Act, Action, Key, Kind, Script, Step, Track};
use meridian_world::{HashMap, Layer};

/// An avatar saves up 5 s of walking. One step may count on this much, and the rest is for delays.
const LONGEST_STEP_MS: u32 = 2000;
/// The most messages that one action counts as, besides its bytes, and how many of those count as one more.
const ACTION_COST: usize = 20;
const EVENT_COST: usize = 5;
const BYTES_A_MESSAGE: usize = 64;

/// The default caps, but for those that would refuse or hold back a player of `script`.
pub fn caps_for(script: &Script) -> Caps {
    let (mut caps, belongings) = (Caps::default(), script.belongings());
    for avatar in script.tracks.iter().filter(|track| track.kind == Kind::Avatar) {
        let keys = keys_begun(avatar, script.duration_ms);
        let is_camera = || {
            avatar.changes().next().is_some_and(|it| it.change.edit.layer() == Some(Layer::CAMERA))
        };
        // A camera may be a point.
        for size_mm in sizes_of(avatar, script.duration_ms).filter(|&it| it > 1 || !is_camera()) {
            caps.least_avatar_size_mm = caps.least_avatar_size_mm.map(|it| it.min(size_mm));
            caps.giant_size_mm = caps.giant_size_mm.map(|it| it.max(size_mm));
            caps.size_mm = caps.size_mm.map(|it| it.max(size_mm));
        }
        if is_too_fast(keys, &caps) {
            caps.speed_mm_per_s = None;
        }
        let things = belongings.get(&avatar.id).map_or(&[][..], Vec::as_slice);
        make_room_for_things(&mut caps, things, script.duration_ms);
        let tracks = || [avatar].into_iter().chain(things);
        let most_bytes = tracks().map(property_bytes).max().unwrap_or(0);
        caps.property_bytes = caps.property_bytes.map(|it| it.max(most_bytes));
        if is_too_busy(tracks(), script.duration_ms, &caps) {
            caps.messages_per_s = None;
        }
    }
    caps
}

/// Fails if servers with these `caps` would refuse a part of what an avatar puts on before the clock starts.
pub fn check_outfits(script: &Script, caps: &Caps) -> Result<()> {
    let most = caps.carried.unwrap_or(u32::MAX);
    for (avatar, things) in script.belongings() {
        let actions = things.iter().flat_map(|track| track.actions.iter());
        let worn = actions.filter(|it| it.t_ms == 0 && matches!(it.act, Act::Under { .. })).count();
        ensure!(
            worn <= most as usize,
            "avatar {avatar} wears {worn} things, and the caps let a player carry {most}; lower --outfits"
        );
    }
    Ok(())
}

/// Widens `caps` for one player's own objects, which are in order.
fn make_room_for_things(caps: &mut Caps, things: &[Track], end_ms: u32) {
    for thing in things {
        let number = thing.id.0 - things[0].id.0;
        caps.objects = caps.objects.map(|it| it.max(number + 1));
        let size_mm = sizes_of(thing, end_ms).max().unwrap_or(0);
        caps.size_mm = caps.size_mm.map(|it| it.max(size_mm));
        if number >= caps.giants {
            caps.giant_size_mm = caps.giant_size_mm.map(|it| it.max(size_mm));
        }
    }
    let hangs = |it: &Action| matches!(it.act, Act::Attach { .. } | Act::Under { .. });
    let carried = things.iter().filter(|thing| thing.actions.iter().any(hangs)).count();
    caps.carried = caps.carried.map(|it| it.max(carried as u32));
}

fn sizes_of(track: &Track, end_ms: u32) -> impl Iterator<Item = u32> {
    let resizes = track.actions.iter().filter_map(|action| match action.act {
        Act::Resize(size_mm) => Some(size_mm),
        _ => None,
    });
    keys_begun(track, end_ms).iter().map(|key| key.size_mm).chain(resizes)
}

/// The most that its properties ever come to.
fn property_bytes(track: &Track) -> u32 {
    let mut sizes = HashMap::default();
    let totals = track.actions.iter().filter_map(|action| {
        let Act::SetProperty { number, bytes } = action.act else { return None };
        sizes.insert(number, u32::from(bytes));
        Some(sizes.values().sum())
    });
    totals.max().unwrap_or(0)
}

/// The checker's copy of `caps`.
pub(crate) fn for_checker(caps: Caps) -> meridian_checker::Caps {
    meridian_checker::Caps {
        speed: caps.speed_mm_per_s.is_some(),
        least_avatar_size_mm: caps.least_avatar_size_mm,
        size_mm: caps.size_mm,
        giant_size_mm: caps.giant_size_mm,
        giants: caps.giants,
        objects: caps.objects,
        carried: caps.carried,
        property_bytes: caps.property_bytes,
    }
}

/// The keys that are reached by `end_ms`, and the glide that is then under way.
fn keys_begun(track: &Track, end_ms: u32) -> &[Key] {
    let reached = track.keys.partition_point(|key| key.t_ms <= end_ms);
    let is_gliding =
        track.keys.get(reached).is_some_and(|it| matches!(it.step, Step::Glide { .. }));
    &track.keys[..reached + usize::from(is_gliding)]
}

/// Whether it may run out of teleports. Every move that is too fast for a step takes one. One is kept
/// in reserve, since moves that were delayed arrive closer together.
fn is_too_fast(keys: &[Key], caps: &Caps) -> bool {
    let Some(speed_mm_per_s) = caps.speed_mm_per_s else { return false };
    let gap_ms = u64::from(caps.teleport_gap_s) * 1000;
    let most_owed_ms = gap_ms * u64::from(caps.teleport_burst.get() - 1);
    let mut paid_until_ms = 0;
    keys.array_windows().any(|[from, to]| {
        let span_ms = to.t_ms - from.t_ms;
        let (walking_ms, moves) = match to.step {
            Step::Glide { hz } => (span_ms, (u64::from(span_ms) * u64::from(hz) / 1000).max(1)),
            Step::Jump => (span_ms.min(LONGEST_STEP_MS), 1),
            _ => return false,
        };
        let reach_mm = u64::from(walking_ms) * u64::from(speed_mm_per_s.get()) / 1000;
        if from.place.distance_squared(to.place).isqrt() <= reach_mm {
            return false;
        }
        let now_ms = u64::from(to.t_ms);
        paid_until_ms = paid_until_ms.max(now_ms) + moves * gap_ms;
        paid_until_ms - now_ms > most_owed_ms
    })
}

/// Whether a player would ever be a second ahead, if it had half of the rate. The rest is for its
/// avatar's glides, and for a client's other messages.
fn is_too_busy<'a>(tracks: impl Iterator<Item = &'a Track>, end_ms: u32, caps: &Caps) -> bool {
    let Some(rate) = caps.messages_per_s.map(|it| u64::from(it.get())) else { return false };
    let mut costs = Vec::new();
    for track in tracks {
        for [from, to] in keys_begun(track, end_ms).array_windows() {
            let every_ms = match to.step {
                Step::Glide { hz } if track.kind != Kind::Avatar => {
                    1000 / usize::from(hz).clamp(1, 1000)
                }
                _ => usize::MAX,
            };
            costs.extend((from.t_ms..=to.t_ms).rev().step_by(every_ms).map(|t_ms| (t_ms, 1)));
        }
        let actions = track.actions.iter().filter(|it| (1..=end_ms).contains(&it.t_ms));
        costs.extend(actions.map(|action| (action.t_ms, cost_of(action.act))));
    }
    costs.sort_unstable();
    // In thousandths of a message.
    let (mut owed, mut last_ms) = (0u64, 0);
    costs.into_iter().any(|(t_ms, cost)| {
        owed = owed.saturating_sub(u64::from(t_ms - last_ms) * rate / 2) + 1000 * cost as u64;
        last_ms = t_ms;
        owed > 1000 * rate
    })
}

fn cost_of(act: Act) -> usize {
    match act {
        Act::Emit { bytes, .. } | Act::SetProperty { bytes, .. } => {
            EVENT_COST + usize::from(bytes) / BYTES_A_MESSAGE
        }
        Act::Attach { .. } | Act::Under { .. } | Act::Detach | Act::Right(_) => ACTION_COST,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use meridian_workloads::{Recipe, Workload};
    use meridian_world::{ObjectId, Place, World};

    use super::*;

    const GLIDE: Step = Step::Glide { hz: 10 };

    /// The caps for one that spawns at 0 and then has keys of (step, time, x, size), in a run of 100 s.
    fn caps(kind: Kind, keys: impl IntoIterator<Item = (Step, u32, u32, u32)>) -> Caps {
        let key =
            |(step, t_ms, x, size_mm)| Key { step, t_ms, place: Place::new(x, 0, 0), size_mm };
        let keys = [(Step::Spawn, 0, 0, 1800)].into_iter().chain(keys).map(key).collect();
        caps_of(vec![Track { id: ObjectId(1), kind, keys, actions: [].into() }])
    }

    fn caps_of(tracks: Vec<Track>) -> Caps {
        let world = "name = ''\nregions = [1, 1]\nregion_side_m = 100000\nthreshold = 1";
        let world = World::from_toml(world).unwrap();
        caps_for(&Script { world, warmup_ms: 0, duration_ms: 100_000, tracks })
    }

    fn jumps(count: u32, every_ms: u32, length_mm: u32) -> Caps {
        caps(Kind::Avatar, (1..=count).map(|it| (Step::Jump, it * every_ms, it * length_mm, 1800)))
    }

    #[test]
    fn the_reference_workloads_keep_every_default() {
        for workload in [Workload::City, Workload::Concert, Workload::Churn] {
            let script = Recipe { scale: 0.05, ..Recipe::new(workload) }.generate().unwrap();
            assert_eq!(caps_for(&script), Caps::default(), "{}", script.world.name);
        }
    }

    #[test]
    fn the_caps_on_sizes_widen_only_as_far_as_avatars_need_within_the_run() {
        let keys = [(Step::Jump, 1, 0, 300), (GLIDE, 200_000, 0, 9000), (GLIDE, 300_000, 0, 1)];
        let (least_avatar_size_mm, giant_size_mm) = (Some(300), Some(9000));
        let wider = Caps { least_avatar_size_mm, giant_size_mm, ..Caps::default() };
        assert_eq!([caps(Kind::Avatar, keys), caps(Kind::Object, keys)], [wider, Caps::default()]);
    }

    #[test]
    fn the_cap_on_speed_goes_only_for_an_avatar_that_may_run_out_of_teleports() {
        let uncapped = Caps { speed_mm_per_s: None, ..Caps::default() };
        assert_eq!(jumps(20, 5000, 900_000), Caps::default());
        assert_eq!(jumps(3, 100, 900_000), Caps::default());
        assert_eq!(jumps(20, 100, 10_000), Caps::default());
        assert_eq!(jumps(20, 4000, 900_000), uncapped);
        assert_eq!(caps(Kind::Avatar, [(GLIDE, 10_000, 1_250_000, 1800)]), Caps::default());
        assert_eq!(caps(Kind::Avatar, [(GLIDE, 10_000, 1_260_000, 1800)]), uncapped);
    }

    #[test]
    fn the_caps_make_room_for_what_only_actions_can_ask() {
        let track = |id, kind, acts: Vec<(u32, Act)>| Track {
            id: ObjectId(id),
            kind,
            keys: [Key { step: Step::Spawn, t_ms: 0, place: Place::new(0, 0, 0), size_mm: 1800 }]
                .into(),
            actions: acts.into_iter().map(|(t_ms, act)| Action { t_ms, act }).collect(),
        };
        let events = (1..=50).map(|it| (it * 10, Act::Emit { bytes: 8, radius_mm: None }));
        let properties = [1, 2].map(|number| (900, Act::SetProperty { number, bytes: 700 }));
        let mut tracks = vec![track(1, Kind::Avatar, events.chain(properties).collect())];
        let hung = (0, Act::Attach { parent: ObjectId(1), at: None });
        let own = || vec![(0, Act::Player(ObjectId(1))), hung];
        tracks.extend((2..122).map(|id| track(id, Kind::Object, own())));
        let (objects, carried, property_bytes) = (Some(120), Some(120), Some(1400));
        let wider =
            Caps { objects, carried, property_bytes, messages_per_s: None, ..Caps::default() };
        assert_eq!(caps_of(tracks), wider);
    }

    #[test]
    fn the_cap_on_messages_goes_only_for_an_avatar_that_comes_near_it() {
        assert_eq!(jumps(500, 20, 1), Caps::default());
        assert_eq!(jumps(500, 10, 1), Caps { messages_per_s: None, ..Caps::default() });
    }
}
