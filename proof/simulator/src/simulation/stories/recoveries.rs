//! An operator is called while a region is only restarting, and an old copy of it is cut off.

use super::*;

const DRAINED_MS: u64 = 500;
const BLACKOUT_MS: u64 = 3000;

/// A drain moves the region off one server, which is cut off before it can give up its copy. Then all
/// lose power. That server is back first and offers its copy, while the others are about to restart.
#[test]
fn no_recovery_is_forced_on_a_copy_that_cannot_hear_the_running_servers() {
    let mut scenario = Scenario::strip(1, 4, 0);
    let (left_behind, region) = (scenario.placement()[0][2], RegionId(0));
    let others = Vec::from_iter((0..4).filter(|&it| it != left_behind));
    let mut writer = Role { entrance: Some(others[0]), ..Role::default() };
    writer.create(after_opening(BLACKOUT_MS - 500), ObjectId(1), spot(region, 0), 100);
    writer.create(after_opening(BLACKOUT_MS + 4000), ObjectId(2), spot(region, 0), 100);
    scenario.roles = vec![writer];

    let [drained, blackout] = [DRAINED_MS, BLACKOUT_MS].map(after_opening);
    scenario.strike(Blow::PowerLoss, &[left_behind], blackout, Duration::from_millis(100));
    scenario.strike(Blow::PowerLoss, &others, blackout, Duration::from_millis(1500));
    scenario.strike(Blow::Cut, &[left_behind], drained, Duration::from_secs(9));
    let end = scenario.healed;
    scenario.faults.push((drained..end, Fault::Replan { draining: Some(left_behind) }));
    scenario
        .faults
        .push((after_opening(BLACKOUT_MS + 1300)..end, Fault::ForcedRecovery { wiped: vec![] }));
    (scenario.weather, scenario.quiet) = (Weather::Storm, end);
    let verdict = scenario.run();
    assert!(verdict.is_clean() && verdict.recovered.is_none(), "{scenario}{verdict}");
}
