//! Players who are far from the datacentre.

use meridian_access::Grant;
use meridian_world::{Control, ControlChange, Extras, ExtrasPatch, Layer, Tenure, Version};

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

/// Two players walk beside each border, while one server after another is drained.
#[test]
fn distant_players_keep_their_deadlines_while_regions_change_owner() {
    journey::with_luck(vec![(); 4], |luck, ()| {
        let mut scenario = far_and_calm(luck);
        for (avatar, region) in (1..).map(ObjectId).zip([0, 0, 1, 1, 2, 2, 3, 3].map(RegionId)) {
            let start_mm = SIDE_MM / 2 - 10_000 + 15_000 * (avatar.0 % 2) as u32;
            let mut walker = Role::viewer(OPENING, avatar, spot(region, start_mm));
            for step in 0..300 {
                let at = after_opening(2000 + 20 * u64::from(step));
                walker.move_to(at, avatar, spot(region, start_mm + 10 * step));
            }
            scenario.roles.push(walker);
        }
        for server in 0..5 {
            let from = after_opening(2500 + 1000 * server as u64);
            let drain = Fault::Replan { draining: Some(server) };
            scenario.faults.push((from..from + Duration::from_millis(900), drain));
        }
        (scenario.healed, scenario.quiet) = (after_opening(8000), after_opening(8000));
        let verdict = scenario.run();
        assert!(verdict.is_clean(), "with luck {luck}: {verdict}");
    });
}

/// By the first step of each view that is opened for the rider, the van has gone on to another server's land.
#[test]
fn and_so_does_a_rider_whose_van_jumps_to_another_region_at_every_step() {
    let (mut scenario, mut service) = (far_and_calm(0), Role::default());
    let [me, van] = [1, 2].map(ObjectId);
    service.create(OPENING, van, spot(RegionId(2), 0), 5000);
    let mut rider = Role::viewer(OPENING, me, spot(RegionId(2), 0));
    rider.submit(after_opening(1500), me, Edit::Update(Patch::attach(van)));
    for (ms, region) in (2500..2800).step_by(20).zip([0, 4, 1, 3].into_iter().cycle()) {
        service.move_to(after_opening(ms), van, spot(RegionId(region), 0));
    }
    (scenario.roles, scenario.quiet) = (vec![service, rider], after_opening(3000));
    let verdict = scenario.run();
    assert!(verdict.is_clean(), "{verdict}");
}

/// That goes on for two seconds, while a tower that is seen from everywhere is built, moved and pulled down.
#[test]
fn and_it_keeps_sight_of_the_rest_of_the_world_meanwhile() {
    journey::with_luck(vec![10, 20, 20, 30, 40, 60], |luck, gap_ms| {
        let (mut scenario, mut service) = (far_and_calm(luck), Role::default());
        let ([me, van, tower], mut builder) = ([1, 2, 3].map(ObjectId), Role::default());
        service.create(OPENING, van, spot(RegionId(2), 0), 5000);
        let mut rider = Role::viewer(OPENING, me, spot(RegionId(2), 0));
        rider.submit(after_opening(1500), me, Edit::Update(Patch::attach(van)));
        for (ms, region) in (2500..4500).step_by(gap_ms).zip([0, 4, 1, 3].into_iter().cycle()) {
            service.move_to(after_opening(ms), van, spot(RegionId(region), 0));
        }
        builder.create(after_opening(2800), tower, spot(RegionId(2), 0), 400_000);
        builder.move_to(after_opening(3400), tower, spot(RegionId(2), 1000));
        builder.submit(after_opening(4000), tower, Edit::Delete);
        (scenario.roles, scenario.quiet) = (vec![service, rider, builder], after_opening(4500));
        let verdict = scenario.run();
        assert!(verdict.is_clean(), "every {gap_ms} ms, with luck {luck}: {verdict}");
    });
}

fn far_and_calm(luck: u64) -> Scenario {
    Scenario { links: Links::Fixed(120), weather: Weather::Calm, ..Scenario::strip(5, 5, luck) }
}

/// The rider is far out, over a border from its van. Its session has moved its view to where the
/// teleport would have led, which is the van's region, and so seems right after the next answer too.
#[test]
fn a_rider_whose_teleport_is_refused_is_not_left_without_frames() {
    let (mut scenario, mut service) = (far_and_calm(0), Role::default());
    let ([me, van], west) = ([1, 2].map(ObjectId), RegionId(2));
    service.create(OPENING, van, spot(west, SIDE_MM / 2), 50_000);
    let mut rider = Role::viewer(OPENING, me, spot(west, SIDE_MM));
    rider.submit(after_opening(1500), me, Edit::Update(Patch::attach(van)));
    rider.submit(after_opening(2500), me, Edit::Update(Patch::default()));
    rider.move_to(after_opening(2500), me, spot(west, 0));
    for step in 1..100 {
        service.move_to(
            after_opening(2000 + 20 * u64::from(step)),
            van,
            spot(west, SIDE_MM / 2 - step),
        );
    }
    (scenario.roles, scenario.quiet) = (vec![service, rider], after_opening(4000));
    let verdict = scenario.run();
    assert!(verdict.is_clean(), "{verdict}");
}

/// While its avatar is on the way from one to the other, a view can't tell whether it may show the first.
#[test]
fn a_rider_that_changes_hidden_vans_across_a_border_loses_no_tick() {
    journey::with_luck(vec![(); 12], |luck, ()| {
        let (mut scenario, mut service) = (far_and_calm(luck), Role::default());
        let ([me, walker], vans) = ([1, 2].map(ObjectId), [3, 4].map(ObjectId));
        let [kerb, road] = [0, 2000].map(|it| spot(RegionId(2), SIDE_MM / 2 - 1000 + it));
        for (van, place) in vans.into_iter().zip([kerb, road]) {
            let data = Data::default().with_extras(Extras { layer: Layer(2), ..Extras::NONE });
            service.submit(OPENING, van, Edit::Create(pose(place, 5000), data));
        }
        for (ms, van) in (2000..5000).step_by(170).zip(vans.into_iter().cycle()) {
            service.submit(after_opening(ms), me, Edit::Update(Patch::attach(van)));
        }
        let mut walking = Role::viewer(OPENING, walker, kerb);
        for step in 0..300 {
            let place = Place { y: kerb.y + step, ..kerb };
            walking.move_to(after_opening(2000 + 10 * u64::from(step)), walker, place);
        }
        scenario.roles = vec![service, walking, Role::viewer(OPENING, me, kerb)];
        let verdict = Scenario { quiet: after_opening(5000), ..scenario }.run();
        assert!(verdict.is_clean(), "with luck {luck}: {verdict}");
    });
}

/// One teleport makes its connection move, and the next ends its view while the old server is still
/// taking its changes. That server must follow the view, or it can judge no claim.
#[test]
fn a_distant_players_claims_are_made_in_time_although_it_jumps_as_its_connection_moves() {
    journey::with_luck((2400..2800).step_by(20).collect(), |luck, jumps_ms| {
        let (mut scenario, mut service) = (far_and_calm(luck), Role::default());
        let (avatar, plaza) = (ObjectId(1), spot(RegionId(4), 0));
        let mut player = Role::viewer(OPENING, avatar, spot(RegionId(0), 0));
        let grant = Grant::new("ada", meridian_access::Role::Player);
        player.grant = Some(Grant { avatar: Some(avatar), ..grant });
        player.move_to(after_opening(1500), avatar, plaza);
        player.move_to(after_opening(jumps_ms), avatar, spot(RegionId(2), 0));
        for (balloon, ms) in (100..).map(ObjectId).zip((jumps_ms..).step_by(20).take(5)) {
            let control = Control::new(None, true, Version(0));
            let data = Data::default().with_extras(Extras { control, ..Extras::NONE });
            service.submit(OPENING, balloon, Edit::Create(pose(plaza, 100_000), data));
            let control = Some(ControlChange::Claim(Tenure { avatar, term: Version(0) }));
            let claim = ExtrasPatch { control, ..ExtrasPatch::default() };
            let lift = Patch { place: Some(Place { z: 1000, ..plaza }), ..claim.into() };
            player.submit(after_opening(ms), balloon, Edit::Update(lift));
        }
        (scenario.roles, scenario.quiet) = (vec![service, player], after_opening(3200));
        let verdict = scenario.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        assert!(verdict.is_clean(), "with luck {luck}: {verdict}");
    });
}

/// The old server has no part in the second jump. The pebble is too small to be seen from either place.
#[test]
fn and_if_a_service_makes_it_jump_but_it_claims_nothing_that_it_cannot_see() {
    journey::with_luck((2400..3000).step_by(20).collect(), |luck, jumps_ms| {
        let (mut scenario, mut service) = (far_and_calm(luck), Role::default());
        let ([avatar, balloon, pebble], goal) = ([1, 2, 3].map(ObjectId), RegionId(2));
        let mut player = Role::viewer(OPENING, avatar, spot(RegionId(0), 0));
        let grant = Grant::new("ada", meridian_access::Role::Player);
        player.grant = Some(Grant { avatar: Some(avatar), ..grant });
        player.move_to(after_opening(1500), avatar, spot(RegionId(4), 0));
        for (id, size_mm) in [(balloon, 100_000), (pebble, 10)] {
            let control = Control::new(None, true, Version(0));
            let data = Data::default().with_extras(Extras { control, ..Extras::NONE });
            let place = spot(RegionId(3), 0);
            service.submit(OPENING, id, Edit::Create(pose(place, size_mm), data));
            let control = Some(ControlChange::Claim(Tenure { avatar, term: Version(0) }));
            let claim = ExtrasPatch { control, ..ExtrasPatch::default() };
            let lift = Patch { place: Some(Place { z: 1000, ..place }), ..claim.into() };
            player.submit(after_opening(jumps_ms + 20), id, Edit::Update(lift));
        }
        service.move_to(after_opening(jumps_ms), avatar, spot(goal, 0));
        (scenario.roles, scenario.quiet) = (vec![service, player], after_opening(3400));
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        // The claims have taken 60 ms to come. Sending them again would take 120 ms more.
        simulation.play_until(after_opening(jumps_ms + 20 + 60 + 40));
        let version = |id| simulation.commits.stock.object(id).unwrap().version.0;
        assert_eq!([balloon, pebble].map(version), [2, 1], "with luck {luck}");
        let verdict = simulation.finish();
        assert!(verdict.is_clean(), "with luck {luck}: {verdict}");
    });
}

/// The step waits for the boarding, which only a view can refuse.
#[test]
fn nor_does_it_stand_still_if_it_tries_to_board_what_it_cannot_see_as_its_connection_moves() {
    journey::with_luck((2400..3000).step_by(20).collect(), |luck, boards_ms| {
        let (mut scenario, mut service) = (far_and_calm(luck), Role::default());
        let ([avatar, pebble], plaza) = ([1, 2].map(ObjectId), RegionId(4));
        let mut player = Role::viewer(OPENING, avatar, spot(RegionId(0), 0));
        let grant = Grant::new("ada", meridian_access::Role::Player);
        player.grant = Some(Grant { avatar: Some(avatar), ..grant });
        service.create(OPENING, pebble, spot(plaza, 50_000), 10);
        player.move_to(after_opening(1500), avatar, spot(plaza, 0));
        player.submit(after_opening(boards_ms), avatar, Edit::Update(Patch::attach(pebble)));
        player.move_to(after_opening(boards_ms), avatar, spot(plaza, 1000));
        (scenario.roles, scenario.quiet) = (vec![service, player], after_opening(3400));
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(after_opening(boards_ms + 60 + 40));
        let place = simulation.commits.stock.object(avatar).unwrap().pose.place;
        assert_eq!(place, spot(plaza, 1000), "with luck {luck}");
        let verdict = simulation.finish();
        assert!(verdict.is_clean(), "with luck {luck}: {verdict}");
    });
}

/// The walker's new view has asked only nearby regions to pass its floor, so each tower is held back at first.
#[test]
fn a_distant_player_who_has_crossed_a_border_sees_far_towers_in_time() {
    journey::with_luck(vec![40, 80, 120], |luck, round_trip_ms| {
        let mut scenario = Scenario { links: Links::Fixed(round_trip_ms), ..far_and_calm(luck) };
        scenario.world.land.columns = 10;
        let (me, mut builder) = (ObjectId(1), Role::default());
        let place = |step: u32| spot(RegionId(1), SIDE_MM / 2 + 2000 * step);
        let mut walker = Role::viewer(OPENING, me, spot(RegionId(1), SIDE_MM / 2 - 2000));
        (0..60).for_each(|it| {
            walker.move_to(after_opening(2000 + 103 * u64::from(it)), me, place(it))
        });
        for region in 6..10 {
            let (tower, seen_from) = (spot(RegionId(region), 0), place(7 * region - 10));
            builder.create(
                OPENING,
                ObjectId(region.into()),
                tower,
                (tower.x - seen_from.x + 1000) / 50,
            );
        }
        (scenario.roles, scenario.quiet) = (vec![walker, builder], after_opening(8500));
        let verdict = scenario.run();
        assert!(verdict.is_clean(), "{round_trip_ms} ms away: {verdict}");
        assert!(verdict.coverage["viewers: held back by their floor"] >= 4, "{verdict}");
    });
}
