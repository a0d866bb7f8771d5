//! The caps on players that a run needs. A script may ask more of an avatar than the defaults allow.

use meridian_access::Caps;
use meridian_workloads::{Act, Key, Kind, Script, Step, Track};
use meridian_world::Layer;

/// An avatar saves up 5 s of walking. One step may count on this much, and the rest is for delays.
const LONGEST_STEP_MS: u32 = 2000;

/// The default caps, but for those that would refuse or hold back an avatar of `script`.
pub fn caps_for(script: &Script) -> Caps {
    let mut caps = Caps::default();
    for avatar in script.tracks.iter().filter(|track| track.kind == Kind::Avatar) {
        let keys = keys_begun(avatar, script.duration_ms);
        let resizes = avatar.actions.iter().filter_map(|action| match action.act {
            Act::Resize(size_mm) => Some(size_mm),
            _ => None,
        });
        let is_camera = || {
            avatar.changes().next().is_some_and(|it| it.change.edit.layer() == Some(Layer::CAMERA))
        };
        let sizes = keys.iter().map(|key| key.size_mm).chain(resizes);
        // A camera may be a point.
        for size_mm in sizes.filter(|&it| it > 1 || !is_camera()) {
            caps.least_avatar_size_mm = caps.least_avatar_size_mm.map(|it| it.min(size_mm));
            caps.giant_size_mm = caps.giant_size_mm.map(|it| it.max(size_mm));
            caps.size_mm = caps.size_mm.map(|it| it.max(size_mm));
        }
        if is_too_fast(keys, &caps) {
            caps.speed_mm_per_s = None;
        }
        if is_too_busy(keys, &caps) {
            caps.messages_per_s = None;
        }
    }
    caps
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

/// Whether its keys take half of the rate in some second. The rest is for glides, and for a client's other messages.
fn is_too_busy(keys: &[Key], caps: &Caps) -> bool {
    caps.messages_per_s.is_some_and(|rate| {
        let later = keys.iter().skip(rate.get() as usize / 2);
        keys.iter().zip(later).any(|(first, last)| last.t_ms - first.t_ms < 1000)
    })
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
        let tracks = vec![Track { id: ObjectId(1), kind, keys, actions: [].into() }];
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
    fn the_cap_on_messages_goes_only_for_an_avatar_that_comes_near_it() {
        assert_eq!(jumps(500, 20, 1), Caps::default());
        assert_eq!(jumps(500, 10, 1), Caps { messages_per_s: None, ..Caps::default() });
    }
}
