//! A viewer with a low budget gets each update in its turn, however long the change has waited already.

use super::*;

const STAGE: RegionId = RegionId(0);

/// The budget lets a state be 20 s old, and an update wait for over half of that.
#[test]
#[should_panic(expected = "known issue D19")]
fn a_viewer_with_a_low_budget_has_a_stalled_writers_changes_within_5_s_of_their_coming() {
    (0..4).for_each(check_stalled_writer);
}

/// With some lucks the changes come just before their turn.
fn check_stalled_writer(luck: u64) {
    let mut scenario = Scenario::strip(1, 3, luck);
    let mut ids = scenario.ids_of(STAGE);
    let (mut stalled, mut busy) = (Role::default(), Role::default());
    for id in ids.by_ref().take(50) {
        stalled.create(after_opening(0), id, spot(STAGE, 0), 1800);
        stalled.move_to(after_opening(3100), id, spot(STAGE, 1000));
    }
    for id in ids.by_ref().take(400) {
        busy.create(after_opening(0), id, spot(STAGE, 0), 1800);
        (1..70).for_each(|n| busy.move_to(after_opening(500 * n), id, spot(STAGE, n as u32)));
    }
    let mut viewer = Role::viewer(after_opening(0), ids.next().unwrap(), spot(STAGE, 0));
    viewer.cues.push((after_opening(0), Cue::SetBudget(2500)));
    scenario.roles = vec![stalled, busy, viewer];
    scenario.roles.iter_mut().for_each(|role| role.cues.sort_by_key(|(at, _)| *at));
    (scenario.healed, scenario.quiet) = (after_opening(20_000), after_opening(35_000));
    let stall = Fault::StalledClients { one_in: scenario.roles.len() };
    scenario.faults.push((after_opening(3000)..scenario.healed, stall));
    scenario.weather = Weather::Storm;
    let verdict = scenario.run();
    assert!(verdict.failures().iter().all(|&it| it == "stale"), "{verdict}");
    assert!(verdict.is_clean(), "known issue D19: {verdict}");
}
