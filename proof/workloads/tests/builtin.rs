//! The built-in workloads are legal, repeatable, and as heavy as docs/testing/workloads.md says.

use clap::ValueEnum;
use meridian_workloads::{Kind, Motion, Recipe, Schedule, Script, Statistics, Step, Workload};
use meridian_world::{Edit, HashSet, MAX_SIZE_MM, RegionId};

fn small(workload: Workload) -> Recipe {
    Recipe { scale: 0.02, ..Recipe::new(workload) }
}

fn lifelike(workload: Workload) -> Recipe {
    Recipe { motion: Motion::Human, outfits: 2, seconds: Some(5), ..small(workload) }
}

/// Compares avatars, objects, changes/s, crossings/s, mean set and updates/s, each within 10%.
fn check_load(workload: Workload, expected: [f64; 6]) {
    const SEEDS: u64 = 8;
    let mut means = [0.0; 6];
    for seed in 1..=SEEDS {
        let recipe = Recipe { seed, seconds: Some(6), ..Recipe::new(workload) };
        let Statistics {
            avatars,
            objects,
            changes_per_s,
            crossings_per_s,
            mean_set,
            updates_per_s,
        } = recipe.generate().unwrap().statistics();
        let figures = [avatars, objects, changes_per_s, crossings_per_s, mean_set, updates_per_s];
        for (mean, figure) in means.iter_mut().zip(figures) {
            *mean += figure / SEEDS as f64;
        }
    }
    let is_close = |(mean, expected): (&f64, f64)| (mean / expected - 1.0).abs() <= 0.1;
    assert!(means.iter().zip(expected).all(is_close), "{means:.0?} is not {expected:?}");
}

#[test]
fn the_city_has_its_reference_load() {
    check_load(Workload::City, [18_750.0, 250_000.0, 400e3, 750.0, 980.0, 46e6]);
}

#[test]
fn the_storm_has_its_reference_load() {
    check_load(Workload::Storm, [4688.0, 62_500.0, 610e3, 430.0, 730.0, 26e6]);
}

#[test]
fn the_border_has_its_reference_load() {
    check_load(Workload::Border, [5688.0, 74_600.0, 230e3, 8300.0, 1160.0, 35e6]);
}

#[test]
fn the_concert_has_its_reference_load() {
    check_load(Workload::Concert, [24_688.0, 112_500.0, 460e3, 170.0, 11_300.0, 2000e6]);
}

fn check_legal(script: &Script) {
    assert!(script.tracks.is_sorted_by_key(|track| track.id));
    for track in &script.tracks {
        assert!(track.keys.is_sorted_by(|a, b| a.t_ms < b.t_ms), "{track:?}");
    }
    let (mut alive, mut now_ms) = (HashSet::default(), 0);
    for (_, timed) in Schedule::new(script, |_| true) {
        assert!(std::mem::replace(&mut now_ms, timed.t_ms) <= timed.t_ms, "{timed:?}");
        let id = timed.change.id;
        let is_in_turn = match timed.change.edit {
            Edit::Create(..) => alive.insert(id),
            Edit::Login(..) => alive.replace(id).is_none() || script.world.name == "churn",
            Edit::Update(_) | Edit::Emit(_) => alive.contains(&id),
            Edit::Delete
            | Edit::DeleteWithChildren
            | Edit::DeleteInTerm { .. }
            | Edit::DeleteInArea(_) => alive.remove(&id),
        };
        assert!(is_in_turn && timed.change.validate(&script.world.land).is_ok(), "{timed:?}");
    }
}

#[test]
fn every_workload_makes_only_legal_changes() {
    for &workload in Workload::value_variants() {
        check_legal(&small(workload).generate().unwrap());
        check_legal(&lifelike(workload).generate().unwrap());
        let least = Recipe { side: Some(2), seconds: Some(1), scale: 1e-9, ..small(workload) };
        check_legal(&least.generate().unwrap());
    }
    check_legal(&Recipe::new(Workload::Churn).generate().unwrap());
}

#[test]
fn a_seed_decides_the_script() {
    let churn = |seed| Recipe { seed, ..small(Workload::Churn) }.generate().unwrap();
    assert!(churn(1) == churn(1) && churn(1) != churn(2));
}

#[test]
fn all_but_churn_survive_being_written_and_read() {
    let folder = tempfile::tempdir().unwrap();
    for recipe in Workload::value_variants().iter().flat_map(|&it| [small(it), lifelike(it)]) {
        let (script, workload) = (recipe.generate().unwrap(), recipe.workload);
        let copy = script.write(folder.path()).and_then(|()| Script::read(folder.path()));
        assert!(copy.ok() == (workload != Workload::Churn).then_some(script), "{workload}");
    }
}

#[test]
fn even_a_thin_churn_does_everything() {
    let tracks = small(Workload::Churn).generate().unwrap().tracks;
    let keys = || tracks.iter().flat_map(|track| track.keys.iter().skip(1));
    let relogins = tracks.windows(2).filter(|pair| pair[0].id == pair[1].id);
    let endings: HashSet<bool> = relogins
        .filter(|pair| pair[0].kind == Kind::Avatar)
        .map(|pair| pair[0].keys.last().unwrap().step == Step::Leave)
        .collect();
    assert_eq!(endings.len(), 2, "some sessions log out, and some are taken over");
    for guarded in [false, true] {
        assert!(tracks.iter().any(|track| track.kind == Kind::Rival { number: 1, guarded }));
    }
    for step in [Step::Spawn, Step::Rewrite { bytes: 0 }, Step::Rewrite { bytes: 1024 }] {
        assert!(keys().any(|key| key.step == step), "{step:?}");
    }
    for size_mm in [1, MAX_SIZE_MM] {
        assert!(keys().any(|key| key.size_mm == size_mm), "{size_mm}");
    }
}

#[test]
fn the_sudden_crowd_gathers_within_ten_seconds_and_later_disperses() {
    let script = Recipe { fans: Some(500), ..small(Workload::CrowdSudden) }.generate().unwrap();
    let fans_in_arena = |t_ms| {
        let places = script.tracks.iter().rev().take(500).filter_map(|fan| fan.place_at(t_ms));
        places.filter(|&place| script.world.land.region_at(place) == RegionId(5)).count()
    };
    assert!(fans_in_arena(15_000) < 100 && fans_in_arena(60_000) < 100);
    assert_eq!(fans_in_arena(25_000), 500);
}

#[test]
fn the_still_crowd_starts_inside_the_timed_part_and_ends_up_jumping_on_one_beat() {
    let recipe = Recipe { fans: Some(200), seconds: Some(60), ..small(Workload::CrowdStill) };
    let script = recipe.generate().unwrap();
    for fan in script.tracks.iter().rev().take(200) {
        let moves = Vec::from_iter(fan.changes().skip(1).map(|it| it.t_ms));
        assert!(moves[0] > 20_000);
        assert!(moves.iter().filter(|&&t_ms| t_ms >= 50_100).count() >= 190);
        let peaks = fan.keys.iter().filter(|key| key.place.z > fan.keys[0].place.z);
        assert!(
            peaks.clone().count() > 30
                && peaks.map(|key| key.t_ms).all(|it| (it - 50_300) % 600 < 100)
        );
    }
    let has_begun = |fan: &&meridian_workloads::Track| fan.changes().nth(1).unwrap().t_ms <= 20_200;
    assert!(script.tracks.iter().rev().take(200).filter(has_begun).count() > 140);
}

#[test]
fn the_surge_keeps_to_its_window() {
    let recipe = small(Workload::Surge);
    let surge_ms = recipe.surge_ms().unwrap();
    assert_eq!(surge_ms.len(), 120_000);
    let script = recipe.generate().unwrap();
    let changes_in_second = |from_ms: u32| {
        let changes = script.tracks.iter().flat_map(|track| track.changes());
        changes.filter(|timed| (from_ms..from_ms + 1000).contains(&timed.t_ms)).count()
    };
    let [before, first, last, after] =
        [surge_ms.start - 1000, surge_ms.start, surge_ms.end - 1000, surge_ms.end]
            .map(changes_in_second);
    assert!(first.min(last) > 3 * before.max(after), "{before} {first} {last} {after}");
}

#[test]
fn fans_can_log_in_at_a_steady_rate_during_the_timed_part() {
    let fan_logins_per_s = 50.try_into().ok();
    for workload in [Workload::Concert, Workload::CrowdSeveral, Workload::Arena] {
        let recipe = Recipe { fans: Some(200), fan_logins_per_s, ..small(workload) };
        let changes = Schedule::new(&recipe.generate().unwrap(), |_| true).map(|(_, timed)| timed);
        let logins = changes.filter(|it| it.t_ms > 0 && matches!(it.change.edit, Edit::Login(..)));
        assert!(logins.map(|timed| timed.t_ms).eq((10_000..14_000).step_by(20)));
    }
    assert!(Recipe { fan_logins_per_s, ..small(Workload::City) }.generate().is_err());
}
