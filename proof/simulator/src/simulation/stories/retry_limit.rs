//! Only a change that has had its whole time to reach a running region is told that it is forgotten.

use super::*;
use crate::{dice::Dice, scenario::LongStop};

/// The regions of these stories forget after 33 s.
const PAST_THE_LIMIT_MS: u64 = 40_000;

fn forgetful(servers: usize) -> Scenario {
    let long_stop = Some(LongStop::new(&mut Dice::new(0)));
    Scenario { long_stop, weather: Weather::Storm, ..Scenario::strip(servers as u32, servers, 0) }
}

fn assert_none_forgotten(scenario: &Scenario) {
    let verdict = Simulation::new(scenario).run();
    assert_eq!(verdict.coverage.get("retries too old to recognise"), None);
    assert_kept(&verdict.history.unwrap(), &verdict.complaints, "");
}

#[test]
fn a_server_that_restarts_issues_no_timestamp_from_below_the_stamps_in_its_log() {
    let mut scenario = forgetful(3);
    let (id, mut maker) = (ObjectId(1), Role::default());
    maker.create(after_opening(0), id, spot(RegionId(0), 0), 100);
    // Stamps stay an hour ahead of every wall clock from then on.
    let glitch = Fault::ClockJump { server: 1, by_us: 3_600_000_000 };
    scenario.faults.push((after_opening(0)..after_opening(1000), glitch));
    // One server is back, and greets a client, before the others are.
    let from = after_opening(PAST_THE_LIMIT_MS);
    scenario.strike(Blow::PowerLoss, &[0], from, Duration::from_secs(1));
    scenario.strike(Blow::PowerLoss, &[1, 2], from, Duration::from_secs(4));
    let mut writer = Role { entrance: Some(0), ..Role::default() };
    for ms in (1100..8000).step_by(500) {
        writer.move_to(after_opening(PAST_THE_LIMIT_MS + ms), id, spot(RegionId(0), ms as u32));
    }
    scenario.quiet = after_opening(PAST_THE_LIMIT_MS + 8000);
    scenario.roles = vec![maker, writer];
    assert_none_forgotten(&scenario);
}

#[test]
fn nor_does_one_that_starts_cut_off_issue_any_from_long_ago() {
    let (mut scenario, back) = (forgetful(3), |ms| after_opening(PAST_THE_LIMIT_MS + ms));
    scenario.strike(Blow::Kill, &[2], after_opening(0), back(0) - after_opening(0));
    let span = after_opening(100)..back(3000);
    scenario.strike(Blow::Cut, &[2], span.start, span.end - span.start);
    scenario.faults.push((span.clone(), Fault::ClockJump { server: 2, by_us: -3_600_000_000 }));
    scenario.faults.push((span, Fault::CutFromClients { servers: vec![0, 1] }));
    let mut writer = Role { entrance: Some(2), ..Role::default() };
    writer.create(back(500), ObjectId(1), spot(RegionId(0), 0), 100);
    (scenario.quiet, scenario.roles) = (back(8000), vec![writer]);
    assert_none_forgotten(&scenario);
}

/// The first attachment waits in its own region. The second is resent, and waits for its parent's creation.
#[test]
fn attachments_that_have_waited_for_a_stopped_region_are_not_forgotten() {
    let (mut scenario, stopped) = (forgetful(5), RegionId(2));
    let placement = scenario.placement();
    let victims = &placement[stopped.index()][..2];
    let runs = |it: &RegionId| !victims.iter().all(|id| placement[it.index()].contains(id));
    let running = scenario.world.land.regions().find(runs).unwrap();
    scenario.strike(
        Blow::Kill,
        victims,
        after_opening(2000),
        Duration::from_millis(PAST_THE_LIMIT_MS),
    );
    scenario.quiet = scenario.healed;

    let [ship, barrel, cup] = [0, 1, 2].map(|n| scenario.ids_of(running).nth(n).unwrap());
    let cart = scenario.ids_of(stopped).next().unwrap();
    let mut writer = Role { entrance: Some(victims[0]), ..Role::default() };
    for (id, region) in [(ship, running), (barrel, stopped), (cup, running)] {
        writer.create(after_opening(0), id, spot(region, 0), 100);
    }
    writer.submit(after_opening(1999), barrel, Edit::Update(Patch::attach(ship)));
    writer.create(after_opening(1999), cart, spot(running, 0), 100);
    writer.submit(after_opening(1999), cup, Edit::Update(Patch::attach(cart)));
    scenario.roles.push(writer);
    assert_none_forgotten(&scenario);
}
