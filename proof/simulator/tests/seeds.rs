//! The seeds that every change must pass, and proof that the simulator can catch a bug.

use std::{
    fmt::Display,
    io::{Write, stderr},
};

use meridian_checker::Promise;
use meridian_simulator::{
    Bug, FIRST_SEED_WITH_BUSY_DOCKS, FIRST_SEED_WITH_CROWDS, FIRST_SEED_WITH_DOCKS,
    FIRST_SEED_WITH_FEATURES, FIRST_SEED_WITH_FORCED_RECOVERY, FIRST_SEED_WITH_GROUPS,
    FIRST_SEED_WITH_LARGE_FEEDS, FIRST_SEED_WITH_REVOCATION, Recipe, Scenario, Secrets, Weather,
    giveaway,
    known_failures::{Failure, KnownFailure, entries},
};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn late_seeds() -> Vec<Recipe> {
    entries(include_str!("late-seeds.txt")).unwrap()
}

fn known_failures() -> Vec<KnownFailure> {
    entries(include_str!("known-failures.txt")).unwrap()
}

/// Shows a failure at once. The harness would keep it back until the last test has ended.
fn announce(failure: &impl Display) {
    _ = writeln!(stderr(), "seed {failure}");
}

fn check(seeds: Vec<u64>) {
    check_recipes(seeds.into_iter().map(Recipe::plain).collect());
}

fn check_recipes(recipes: Vec<Recipe>) {
    let failures = recipes.into_par_iter().filter_map(Failure::of).map(|it| it.to_string());
    let failures: Vec<_> = failures.inspect(announce).collect();
    assert!(failures.is_empty(), "see each with `cargo run --bin simulate SEED`: {failures:#?}");
}

/// Those that are known to fail are left to the test of that list.
fn check_first(count: usize, first: &str) {
    let known = known_failures();
    let recipes = first.parse::<Recipe>().unwrap().onward().take(count);
    check_recipes(
        recipes.filter(|recipe| known.iter().all(|it| it.failure.recipe != *recipe)).collect(),
    );
}

#[test]
fn every_seed_that_was_late_passes_or_fails_as_it_is_known_to() {
    let known = known_failures();
    let surprise = |recipe: Recipe| {
        let expected = known.iter().map(|it| &it.failure).find(|it| it.recipe == recipe);
        match Failure::of(recipe) {
            None => expected.map(|_| format!("{recipe} now passes")),
            Some(failure) => (Some(&failure) != expected).then(|| failure.to_string()),
        }
    };
    let surprises: Vec<_> =
        late_seeds().into_par_iter().filter_map(surprise).inspect(announce).collect();
    assert!(surprises.is_empty(), "the top of known-failures.txt says what to do: {surprises:#?}");
}

/// The list of known failures takes no refusal.
#[test]
#[should_panic(expected = "known issue H340: 970033132 --hostile: refused => only missed")]
fn a_replaced_session_whose_second_login_is_refused_ends_promptly() {
    if let Some(failure) = Failure::of("970033132 --hostile".parse().unwrap()) {
        panic!("known issue H340: {failure}");
    }
}

#[test]
fn every_known_failure_is_run_and_is_tied_to_a_known_issue() {
    let open_bugs = include_str!("../../../docs/reference/open-bugs.md");
    let (issues, late) = (open_bugs.split("\n#").next().unwrap(), late_seeds());
    for KnownFailure { failure, bug } in known_failures() {
        assert!(late.contains(&failure.recipe), "add {} to late-seeds.txt", failure.recipe);
        assert!(!failure.symptoms.contains("refused"), "no refusal may be listed: {failure}");
        assert!(issues.contains(&format!("[{bug}](")), "open-bugs.md has no row for {bug}");
    }
}

#[test]
fn the_first_seeds_with_hostile_players_keep_every_promise() {
    check_first(60, "0 --hostile");
}

#[test]
fn the_first_seeds_with_deals_make_and_lose_nothing() {
    check_first(60, "0 --deals");
}

#[test]
fn the_first_seeds_with_deals_make_a_third_of_them_in_spite_of_their_faults() {
    let runs: Vec<_> =
        (0..12).into_par_iter().map(|seed| Scenario::with_deals(seed).run().coverage).collect();
    let count = |paths: &[&str]| -> u64 {
        runs.iter().flat_map(|run| paths.iter().filter_map(|it| run.get(it))).sum()
    };
    let refused = [
        "deals: refused for another deal",
        "deals: given up by a region",
        "deals: refused otherwise",
    ];
    let (made, refused) = (count(&["deals: made"]), count(&refused));
    assert!(made > 500 && 2 * made > refused, "{made} were made, and {refused} refused");
}

#[test]
fn the_first_seeds_with_journals_list_each_edit_once() {
    for flags in ["--rules --economy", "--tumble", "--deals"] {
        check_first(10, &format!("0 --journal {flags}"));
    }
}

#[test]
fn the_first_seeds_with_a_revocation_in_a_split_keep_every_promise() {
    let first = Recipe { hostile: true, ..Recipe::plain(FIRST_SEED_WITH_REVOCATION) };
    check_recipes(first.onward().filter(|it| it.scenario().has_long_split()).take(8).collect());
}

#[test]
fn the_first_seeds_with_crates_between_vehicles_keep_every_promise() {
    check_first(12, &format!("{FIRST_SEED_WITH_DOCKS} --hostile"));
}

#[test]
fn the_first_seeds_with_busy_docks_keep_every_promise() {
    check_first(16, &format!("{FIRST_SEED_WITH_BUSY_DOCKS} --hostile"));
}

/// Those below 5400018000 failed with earlier versions of that scenario. 400000914 had no verdict.
#[test]
fn and_so_do_those_that_failed_once() {
    let seeds: [u64; _] = [
        5400013236, 5400015105, 5400016204, 5400016740, 5400018894, 5400030036, 5400034612,
        5400035266, 5400036223, 5400037329, 5400039103, 5400300385,
    ];
    let distant = [400000914, 5400017201_u64, 5400020612, 400040975, 5400031094];
    let distant = distant.map(|seed| format!("{seed} --hostile --links internet"));
    let recipes = seeds.map(|seed| format!("{seed} --hostile")).into_iter().chain(distant);
    check_recipes(recipes.map(|it| it.parse().unwrap()).collect());
}

#[test]
fn a_cluster_is_soon_itself_again_after_several_disks_have_been_slow_for_a_moment() {
    check_recipes(vec!["5400030819 --hostile".parse().unwrap()]);
}

#[test]
fn no_crate_is_dropped_for_where_a_lagging_mirror_has_its_parent() {
    check_recipes(vec!["6200003954 --hostile".parse().unwrap()]);
}

#[test]
fn no_crate_leaves_a_set_as_a_stopped_region_comes_back() {
    check_recipes(vec!["771000011 --hostile --links internet".parse().unwrap()]);
}

#[test]
fn no_change_is_forgotten_for_a_timestamp_from_a_server_that_has_been_down_for_long() {
    check_recipes(vec!["88300015 --hostile --links internet".parse().unwrap()]);
}

#[test]
fn no_change_is_refused_for_a_region_that_its_object_has_left() {
    check_recipes(vec!["262006927 --hostile".parse().unwrap()]);
}

/// In each, a child reaches its new parent just as a split begins, and the word of that is lost.
#[test]
fn no_deletion_is_refused_for_a_child_whose_news_needs_no_stopped_region() {
    let recipes = ["262006027 --hostile", "263006745 --hostile --links internet"];
    check_recipes(recipes.map(|it| it.parse().unwrap()).into());
}

/// Each showed a fault in the servers or in the checker.
#[test]
fn the_hostile_seeds_that_failed_once_keep_every_promise() {
    let seeds = [
        1239, 1491, 1811, 3618, 4047, 4468, 11679, 11773, 20080, 101860, 105029, 113360, 117861,
        120396, 205695, 209888, 217352, 228501, 6065837, 6089555, 6089662, 7024858, 9011320,
        9141594, 9252202, 9351463, 9420208, 9451099, 13000299, 13000695, 13002483, 46000044,
        46000337, 33002446, 53000983, 54001608, 260000277, 260000709, 260000725, 260001841,
        262003818, 61231865, 77230570,
    ];
    let distant = [
        7500603, 21000038, 21000189, 31000620, 46000041, 50001492, 50070319, 50080230, 52000610,
        52001921, 52002696, 55000572, 55001413, 261000262, 261000552, 261001045, 261001742,
        263000623, 263001146, 263002300, 263400021,
    ]
    .map(|seed| format!("{seed} --hostile --links internet"));
    let recipes = seeds.map(|seed| format!("{seed} --hostile")).into_iter().chain(distant);
    check_recipes(recipes.map(|it| it.parse().unwrap()).collect());
}

#[test]
fn and_so_do_those_that_failed_while_a_child_was_absent() {
    let seeds = [262100342, 262100354, 262100543, 262100631, 262100660];
    check_recipes(seeds.map(|seed| format!("{seed} --hostile").parse().unwrap()).into());
}

#[test]
fn the_first_seeds_with_quick_changes_of_parent_keep_every_promise_and_so_do_those_that_failed() {
    check_first(60, "0 --tumble");
    let seeds = [
        161, 618, 1360, 2155, 2921, 500051, 500075, 500088, 500089, 500115, 500182, 500314, 500355,
        510408, 730039, 730094, 840540, 950877, 1061844,
    ];
    check_recipes(seeds.map(|seed| format!("{seed} --tumble").parse().unwrap()).into());
}

#[test]
fn no_hostile_player_gets_round_a_games_rules_in_the_first_seeds() {
    check_first(30, "0 --rules");
    check_first(10, "1000000 --rules");
    for failed_once in [1_000_158, 1_000_461, 1_001_265, 1_004_474, 1_005_004, 1_006_844, 1_007_538]
    {
        check_first(1, &format!("{failed_once} --rules"));
    }
}

#[test]
fn the_seeds_in_which_a_part_once_fell_or_went_back_wrongly_pass() {
    for seed in [2092, 2481, 2904, 1_006_986, 7_101_290, 7_101_467] {
        check_first(1, &format!("{seed} --rules"));
    }
    for seed in
        [7_200_365, 7_200_474, 7_200_645, 7_200_948, 7_200_989, 7_201_161, 7_201_181, 7_201_311]
    {
        check_first(1, &format!("{seed} --rules --links internet"));
    }
}

#[test]
fn nothing_hidden_shows_in_the_first_tests_of_secrecy() {
    let giveaways: Vec<_> = (100..160)
        .into_par_iter()
        .filter_map(|seed| giveaway(seed, Secrets::default(), None))
        .collect();
    assert!(giveaways.is_empty(), "{giveaways:#?}");
}

#[test]
fn nothing_private_shows_in_the_first_tests_of_secrecy() {
    let giveaways: Vec<_> = (100..130)
        .into_par_iter()
        .filter_map(|seed| giveaway(seed, Secrets { private: true, pins: false }, None))
        .collect();
    assert!(giveaways.is_empty(), "{giveaways:#?}");
}

#[test]
fn private_properties_conditions_and_locks_hold_in_the_first_seeds() {
    check_first(60, "2000000 --rules --economy");
    check_first(10, "300000000 --hostile --economy");
}

#[test]
fn nothing_of_a_pinned_player_shows_in_the_first_tests_of_secrecy() {
    let secrets = Secrets { private: false, pins: true };
    let giveaways: Vec<_> =
        (100..120).into_par_iter().filter_map(|seed| giveaway(seed, secrets, None)).collect();
    assert!(giveaways.is_empty(), "{giveaways:#?}");
}

#[test]
fn pins_finds_and_parcels_on_one_layer_hold_in_the_first_seeds() {
    check_first(60, "3000000 --rules --instances");
    check_first(6, "320000000 --hostile --instances");
}

#[test]
fn a_hidden_object_that_stays_in_a_set_fails_the_test_of_secrecy() {
    assert!(
        (0..10)
            .any(|seed| giveaway(seed, Secrets::default(), Some(Bug::IgnoreNewLayers)).is_some())
    );
}

#[test]
fn the_first_seeds_keep_every_promise() {
    check((0..100).collect());
}

#[test]
fn the_first_seeds_with_crowds_keep_every_promise() {
    check((FIRST_SEED_WITH_CROWDS..).take(100).collect());
}

#[test]
fn the_first_seeds_with_forced_recovery_lose_nothing_afterwards() {
    check((FIRST_SEED_WITH_FORCED_RECOVERY..).take(100).collect());
}

#[test]
fn the_first_seeds_with_features_keep_every_promise() {
    check((FIRST_SEED_WITH_FEATURES..).take(100).collect());
}

#[test]
fn the_first_seeds_with_groups_keep_every_promise() {
    check((FIRST_SEED_WITH_GROUPS..).take(100).collect());
}

#[test]
fn the_first_seeds_with_large_feeds_keep_every_promise() {
    check((FIRST_SEED_WITH_LARGE_FEEDS..).take(100).collect());
}

#[test]
fn every_seed_that_was_fixed_passes() {
    let lines = include_str!("failed-once.txt").lines().filter(|line| !line.starts_with('#'));
    let runs = lines.flat_map(|line| {
        let (start, seeds) = line.split_once(':').unwrap_or(("local", line));
        let flag = if start.starts_with("--") { "" } else { "--links" };
        seeds.split_whitespace().map(move |seed| format!("{seed} {flag} {start}").parse().unwrap())
    });
    check_recipes(runs.collect());
}

#[test]
fn a_seed_replays_exactly() {
    let storms = (0..).map(Scenario::new).filter(|scenario| scenario.weather == Weather::Storm);
    for scenario in storms.take(10) {
        let [first, second] = [(); 2].map(|()| scenario.run());
        assert_eq!((first.digest, first.report), (second.digest, second.report));
    }
}

/// Some seed that is clean without `bug` must break one of these promises with it.
fn check_caught(bug: Bug, promises: &[Promise]) {
    check_caught_from(0, bug, promises);
}

fn check_caught_from(first_seed: u64, bug: Bug, promises: &[Promise]) {
    let catches = |&seed: &u64| {
        let mut scenario = Scenario::new(seed);
        scenario.bug = Some(bug);
        let report = scenario.run().report;
        report.is_some_and(|report| report.broken().any(|broken| promises.contains(&broken)))
    };
    let known = known_failures();
    let seed = Vec::from_iter(first_seed..first_seed + 5000)
        .into_par_iter()
        .by_exponential_blocks()
        .filter(|&seed| known.iter().all(|it| it.failure.recipe != Recipe::plain(seed)))
        .find_first(catches)
        .expect("no seed catches the bug");
    check(vec![seed]);
}

#[test]
fn acknowledging_before_fsync_is_caught() {
    check_caught(Bug::AckBeforeFsync, &[Promise::Lost, Promise::TwoOwners]);
}

#[test]
fn admitting_a_handoff_twice_is_caught() {
    check_caught(Bug::AdmitTwice, &[Promise::TwoOwners]);
}

#[test]
fn voting_from_an_old_disk_is_caught() {
    check_caught(Bug::VoteFromOldDisk, &[Promise::Lost, Promise::TwoOwners]);
}

#[test]
fn publishing_before_commit_is_caught() {
    check_caught(Bug::PublishBeforeCommit, &[Promise::Lost, Promise::TwoOwners]);
}

#[test]
fn dropping_the_order_floor_is_caught() {
    check_caught(Bug::DropFloor, &[Promise::Order]);
}

/// The first seeds with overload whose scenarios, as they are printed, pass `is_wanted`.
fn overloaded(is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = Scenario> {
    (0..).map(Scenario::with_overload).filter(move |scenario| is_wanted(&scenario.to_string()))
}

#[test]
fn the_cost_of_work_makes_nobody_late_by_itself() {
    for scenario in overloaded(|story| !story.contains(" s to ")).take(3) {
        let verdict = scenario.run();
        assert!(verdict.is_clean(), "{scenario}{verdict}");
    }
}

#[test]
fn a_squeeze_is_felt_and_replays_exactly() {
    let is_deep = |story: &str| story.contains("servers: [0, 1, 2, 3], percent: 2");
    let scenario = overloaded(is_deep).next().unwrap();
    let [first, second] = [(); 2].map(|()| scenario.run());
    assert_eq!((first.digest, &first.report), (second.digest, &second.report));
    assert!(first.report.unwrap().overload.nearest_age_ms > 500.0, "{scenario}");
}

#[test]
fn forgetting_a_revocation_at_a_logout_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::ForgetRevocations, &[Promise::WrongState]);
}

#[test]
fn a_change_from_a_former_holder_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::IgnoreTerms, &[Promise::TwoOwners]);
}

#[test]
fn ignoring_a_move_to_another_layer_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::IgnoreNewLayers, &[Promise::Leaked]);
}

#[test]
fn showing_a_camera_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::ShowCameras, &[Promise::WrongState]);
}

#[test]
fn keeping_a_brought_object_by_the_worlds_threshold_is_caught() {
    let promises = [Promise::Leaked, Promise::Diverged];
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::KeepBroughtByWorldThreshold, &promises);
}

#[test]
fn an_event_from_a_hidden_layer_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::IgnoreLayersOfEvents, &[Promise::Revealed]);
}

#[test]
fn repeating_events_in_a_new_view_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::RepeatEvents, &[Promise::Order]);
}

#[test]
fn skipping_events_between_two_views_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::SkipEvents, &[Promise::Late]);
}

#[test]
fn keeping_cleared_properties_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::KeepClearedProperties, &[Promise::WrongState]);
}

#[test]
fn a_subscriber_that_goes_by_the_rule_is_caught() {
    check_caught_from(FIRST_SEED_WITH_FEATURES, Bug::SubscribeByRule, &[Promise::Diverged]);
}

#[test]
fn losing_count_of_a_groups_handoffs_is_caught() {
    let promises = [Promise::Refused, Promise::Late];
    check_caught_from(FIRST_SEED_WITH_GROUPS, Bug::UncountedGroupHandoffs, &promises);
}

#[test]
fn forgetting_whose_children_a_viewer_holds_is_caught() {
    check_caught_from(FIRST_SEED_WITH_GROUPS, Bug::ForgetHeldParents, &[Promise::Stream]);
}

/// A resting or idle server was taken for a fast one, or a late one took its clients to be far away.
/// In seed 130, one that was too slow to keep in touch sent only a fifth of its clients away in a step.
#[test]
fn every_seed_with_overload_that_was_fixed_passes() {
    let seeds = [101, 130, 162, 178, 259, 281, 322, 483];
    check_recipes(seeds.map(|seed| Recipe { overload: true, ..Recipe::plain(seed) }).into());
}

#[test]
fn the_first_seeds_with_overload_keep_every_promise() {
    check_first(40, "0 --overload");
}
