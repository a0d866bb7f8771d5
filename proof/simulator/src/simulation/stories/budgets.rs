//! A viewer with a low budget gets each update in its turn, however long the change has waited already.

use meridian_world::ExtrasPatch;

use super::*;

const STAGE: RegionId = RegionId(0);

/// The budget lets a state be 20 s old, and an update wait for over half of that.
#[test]
#[should_panic(expected = "known issue D19")]
fn a_viewer_with_a_low_budget_has_a_stalled_writers_changes_within_5_s_of_their_coming() {
    let are_clean = [0, 1, 2, 3].map(is_clean_with_a_stalled_writer);
    assert!(are_clean[0], "the first luck used to pass");
    assert_eq!(are_clean, [true; 4], "known issue D19");
}

/// With some lucks the changes come just before their turn.
fn is_clean_with_a_stalled_writer(luck: u64) -> bool {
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
    verdict.is_clean()
}

#[test]
fn with_less_detail_featured_objects_stay_fresh_through_the_loss_of_their_owner() {
    let mut scenario = Scenario::strip(1, 3, 0);
    let (mut ids, mut service) = (scenario.ids_of(STAGE), Role::default());
    let feature = ExtrasPatch { is_featured: Some(true), ..ExtrasPatch::default() };
    for (rank, id) in (1..=90).zip(ids.by_ref()) {
        service.create(after_opening(0), id, spot(STAGE, 500 * rank), 1800);
        if rank > 85 {
            service.submit(after_opening(0), id, Edit::Update(feature.clone().into()));
        }
        for n in (1..110).filter(|_| rank > 80) {
            service.move_to(after_opening(100 * u64::from(n)), id, spot(STAGE, 500 * rank + n));
        }
    }
    service.cues.sort_by_key(|(at, _)| *at);
    let mut viewer = Role::viewer(after_opening(0), ids.next().unwrap(), spot(STAGE, 0));
    viewer.cues.push((after_opening(0), Cue::SetLessDetail(true)));
    (scenario.roles, scenario.quiet) = (vec![service, viewer], after_opening(11_000));
    let owner = scenario.placement()[0][0];
    scenario.strike(Blow::Kill, &[owner], after_opening(3000), Duration::from_secs(8));
    let verdict = Simulation::new(&scenario).run();
    let history = verdict.history.unwrap();
    assert_kept(&history, &verdict.complaints, &scenario.to_string());
    assert!(judge(&history).state_age_ms.p99 > 400.0, "the others wait for their sweeps");
}

#[test]
fn a_viewer_gets_as_many_frames_as_it_asks_for_and_its_neighbour_the_usual_ten() {
    for luck in 0..4 {
        let mut scenario = Scenario::strip(1, 3, luck);
        // An object changes once for each commit, so those must take less than a step.
        (scenario.most_fsync_us, scenario.most_latency_us) = (1000, 250);
        let mut ids = scenario.ids_of(STAGE);
        for rate in [0, 25, 50, 50] {
            let mut viewer = Role::viewer(after_opening(0), ids.next().unwrap(), spot(STAGE, 0));
            viewer.cues.push((after_opening(0), Cue::SetFrameRate(rate)));
            scenario.roles.push(viewer);
        }
        let (mover, ball) = (&mut scenario.roles[3], ids.next().unwrap());
        mover.create(after_opening(0), ball, spot(STAGE, 0), 1800);
        for n in 1..200 {
            mover.move_to(after_opening(20 * u64::from(n)), ball, spot(STAGE, n));
        }
        scenario.quiet = after_opening(4000);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        let [before, after] = [2000, 3000].map(|ms| {
            simulation.play_until(after_opening(ms));
            [0, 1, 2].map(|viewer| simulation.clients.frames(viewer))
        });
        assert_eq!([0, 1, 2].map(|it| after[it] - before[it]), [10, 25, 50], "{luck}");
        assert!(scenario.run().is_clean());
    }
}
