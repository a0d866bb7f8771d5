//! Human motion, outfits and the arena are what docs/testing/workloads.md says.

use meridian_workloads::{Act, Kind, Motion, Recipe, Script, Step, Track, Workload};
use meridian_world::{Edit, Place, Pose};

fn city(motion: Motion) -> Script {
    let recipe = Recipe { side: Some(2), scale: 0.2, motion, ..Recipe::new(Workload::City) };
    recipe.generate().unwrap()
}

fn of_kind(script: &Script, kind: Kind) -> impl DoubleEndedIterator<Item = &Track> {
    script.tracks.iter().filter(move |track| track.kind == kind)
}

/// Each pose that a track sends, with its time.
fn poses(track: &Track) -> Vec<(u32, Pose)> {
    let mut pose = Pose::default();
    let played = track.changes().map(|timed| {
        pose = match timed.change.edit {
            Edit::Login(pose, _) | Edit::Create(pose, _) => pose,
            Edit::Update(patch) => patch.applied_to(pose),
            _ => pose,
        };
        (timed.t_ms, pose)
    });
    played.collect()
}

fn metres_between(one: Place, other: Place) -> f64 {
    (one.distance_squared(other) as f64).sqrt() / 1000.0
}

fn step_mm(from: &Pose, to: &Pose) -> [f64; 3] {
    let (from, to) = (from.place, to.place);
    [(from.x, to.x), (from.y, to.y), (from.z, to.z)].map(|(a, b)| f64::from(b) - f64::from(a))
}

/// The share of all runs of three poses of which something `holds`.
fn share(script: &Script, kind: Kind, holds: impl Fn(&[(u32, Pose)]) -> bool) -> f64 {
    let played = Vec::from_iter(of_kind(script, kind).map(poses));
    let runs = played.iter().flat_map(|poses| poses.windows(3));
    runs.clone().filter(|run| holds(run)).count() as f64 / runs.count() as f64
}

#[test]
fn the_last_step_foretells_straight_moves_and_few_human_ones() {
    let is_foretold = |run: &[(u32, Pose)]| {
        let [last, next] = [0, 1].map(|at| step_mm(&run[at].1, &run[at + 1].1));
        next != [0.0; 3] && (0..3).all(|axis| (next[axis] - last[axis]).abs() <= 2.0)
    };
    for kind in [Kind::Avatar, Kind::Object] {
        assert!(share(&city(Motion::Straight), kind, is_foretold) > 0.9);
        assert!(share(&city(Motion::Human), kind, is_foretold) < 0.1);
    }
}

#[test]
fn people_look_about_sidestep_climb_and_keep_uneven_time() {
    let looks_about = |run: &[(u32, Pose)]| run[0].1.place == run[1].1.place;
    let sidesteps = |run: &[(u32, Pose)]| {
        let [x, y, _] = step_mm(&run[0].1, &run[1].1);
        let yaw = f64::from(run[1].1.rotation.yaw) / 65_536.0 * std::f64::consts::TAU;
        x.hypot(y) > 50.0 && (y.atan2(x) - yaw).cos() < 0.5
    };
    let climbs = |run: &[(u32, Pose)]| run[0].1.place.z != run[1].1.place.z;
    let jumps_on_the_spot = |run: &[(u32, Pose)]| matches!(step_mm(&run[0].1, &run[1].1), [0.0, 0.0, rise_mm] if rise_mm > 100.0);
    let is_uneven = |run: &[(u32, Pose)]| (60..97).contains(&(run[1].0 - run[0].0));
    let (human, straight) = (city(Motion::Human), city(Motion::Straight));
    let habits = [
        (looks_about as fn(&[(u32, Pose)]) -> bool, 0.1),
        (sidesteps, 0.02),
        (climbs, 0.3),
        (jumps_on_the_spot, 0.0001),
        (is_uneven, 0.15),
    ];
    for (number, (habit, least)) in habits.into_iter().enumerate() {
        let [human, straight] = [&human, &straight].map(|it| share(it, Kind::Avatar, habit));
        assert!(human > least && straight == 0.0, "habit {number}: {human} and {straight}");
    }
}

#[test]
fn people_keep_near_to_the_same_routes() {
    let (human, straight) = (city(Motion::Human), city(Motion::Straight));
    assert!(human.tracks.iter().map(|it| &it.keys).eq(straight.tracks.iter().map(|it| &it.keys)));
    let never_teleports = |it: &&Track| it.keys.iter().all(|key| key.step != Step::Jump);
    for track in of_kind(&human, Kind::Avatar).filter(never_teleports) {
        let speeds_m_s = track.keys.windows(2).map(|leg| {
            1000.0 * metres_between(leg[0].place, leg[1].place)
                / f64::from(leg[1].t_ms - leg[0].t_ms)
        });
        // Four seconds of its way, and the highest stairs with a jump on top.
        let most_m = 4.0 * speeds_m_s.fold(0.0, f64::max) + 4.0;
        for (t_ms, pose) in poses(track).into_iter().step_by(50) {
            assert!(metres_between(pose.place, track.place_at(t_ms).unwrap()) < most_m);
        }
    }
}

#[test]
fn four_avatars_in_five_wear_the_whole_outfit_and_nothing_else_changes() {
    let bare = Recipe { side: Some(2), seconds: Some(1), ..Recipe::new(Workload::City) };
    let [bare, dressed] = [bare, Recipe { outfits: 10, ..bare }].map(|it| it.generate().unwrap());
    assert!(dressed.tracks.starts_with(&bare.tracks));

    let outfits = dressed.belongings();
    assert!((76..=84).contains(&(100 * outfits.len() / of_kind(&bare, Kind::Avatar).count())));
    for (&wearer, outfit) in &outfits {
        assert_eq!(outfit.len(), 10);
        for garment in outfit {
            assert_eq!(garment.changes().count(), 1);
            assert!(
                matches!(garment.actions[1].act, Act::Under { parent, .. } if parent == wearer)
            );
        }
    }
}

#[test]
fn the_arenas_fans_stay_seated_and_see_nearly_everyone_and_all_of_the_game() {
    let recipe =
        Recipe { motion: Motion::Human, seconds: Some(10), ..Recipe::new(Workload::Arena) };
    let script = recipe.generate().unwrap();
    let (others, fans) = script.tracks.split_at(script.tracks.len() - 40_000);
    let movers = Vec::from_iter(others.iter().rev().take(24).map(poses));
    let sees = |fan: &Track, pose: Pose| {
        let sight = script.world.threshold.sight(pose.size_mm);
        sight.reaches(pose.place.distance_squared(fan.keys[0].place))
    };
    let seated = |fan: &Track| Pose {
        place: fan.keys[0].place,
        size_mm: fan.keys[0].size_mm,
        ..Pose::default()
    };
    for fan in fans.iter().step_by(400) {
        assert!(fans.iter().filter(|other| sees(fan, seated(other))).count() > 38_000);
        assert!(movers.iter().flatten().all(|&(_, pose)| sees(fan, pose)));
        assert!(poses(fan).iter().all(|it| metres_between(it.1.place, fan.keys[0].place) < 1.0));
    }
    for mover in movers {
        let run_m: f64 =
            mover.windows(2).map(|it| metres_between(it[0].1.place, it[1].1.place)).sum();
        assert!(run_m > 60.0, "{run_m} m in 20 s");
    }
}
