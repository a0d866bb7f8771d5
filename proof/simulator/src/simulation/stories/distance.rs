//! Players who are far from the datacentre.

use super::*;

/// A viewer logs in to a single server, and a service makes a crate beside it and moves it.
fn visit(links: Links) -> Report {
    let mut scenario = Scenario { links, weather: Weather::Calm, ..Scenario::strip(1, 1, 7) };
    let (avatar, thing, middle) = (ObjectId(1), ObjectId(2), spot(RegionId(0), 0));
    let mut service = Role::default();
    service.create(OPENING, thing, middle, 1000);
    service.move_to(after_opening(3000), thing, spot(RegionId(0), 1000));
    let mut viewer = Role::viewer(after_opening(500), avatar, middle);
    viewer.move_to(after_opening(4000), avatar, spot(RegionId(0), 1000));
    (scenario.roles, scenario.quiet) = (vec![service, viewer], after_opening(4000));
    let verdict = scenario.run();
    assert!(verdict.is_clean(), "{verdict}");
    verdict.report.unwrap()
}

#[test]
fn a_link_delays_a_player_both_ways_and_charges_for_opening_but_spares_services() {
    let (near, far) = (visit(Links::Local), visit(Links::Fixed(300)));
    assert!(near.login_ms.max < 200.0 && near.ack_ms.max < 150.0, "{near}");
    // Three round trips open the connection, and a fourth carries the login and its first frame.
    assert!(far.login_ms.max >= 1200.0, "{far}");
    // Two of the four changes are the service's.
    assert!(far.ack_ms.p50 < 150.0 && far.ack_ms.max >= 300.0, "{far}");
    assert!(far.state_age_ms.max >= 300.0, "{far}");
}

/// Both move 2 m ten times a second, and the cargo is always just in sight. But the player's moves
/// reach the datacentre one whole change after the cargo's.
#[test]
#[should_panic(expected = "known issue D5")]
fn a_distant_player_keeps_sight_of_loose_cargo_that_a_service_moves_beside_it() {
    let links = Links::Fixed(220);
    let mut scenario = Scenario { links, weather: Weather::Calm, ..Scenario::strip(1, 1, 7) };
    let (avatar, cargo) = (ObjectId(1), ObjectId(2));
    let (mut service, mut viewer) =
        (Role::default(), Role::viewer(OPENING, avatar, spot(RegionId(0), 0)));
    service.create(OPENING, cargo, spot(RegionId(0), 5500), 130);
    for step in 1..40 {
        let at = after_opening(2000 + 100 * u64::from(step));
        viewer.move_to(at, avatar, spot(RegionId(0), 2000 * step));
        service.move_to(at, cargo, spot(RegionId(0), 2000 * step + 5500));
    }
    (scenario.roles, scenario.quiet) = (vec![service, viewer], after_opening(6000));
    let verdict = scenario.run();
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
    assert!(
        verdict.report.unwrap().skewed_misses == 0,
        "known issue D5: the cargo went out of sight"
    );
}
