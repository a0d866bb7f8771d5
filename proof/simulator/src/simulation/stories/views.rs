//! A view moves from one server to another, while its session stays on a third.

use std::time::Duration;

use meridian_world::{Edit, MAX_SIZE_MM, ObjectId, Patch, RegionId};

use super::{Blow, OPENING, Simulation, after_opening, journey::*, spot};
use crate::{
    Coverage, Scenario, Weather,
    scenario::{faults::Fault, workload::Role},
};

/// A walker's view ends of its own accord, so its move has no first step.
const STEPS: [Step; 6] = [
    ("the session stops the old view", |it| it.counters_of(ENTRANCE).sessions.changes > 1),
    ("the old view hands the set back", |it| it.views_of(ORIGIN).views == 0),
    ("the session asks for a new view", |it| it.counters_of(ENTRANCE).sessions.unplaced == 1),
    ("the new view opens", |it| it.views_of(DESTINATION).views == 1),
    ("it writes its first frame", |it| it.views_of(DESTINATION).frame_bytes > 0),
    ("the session passes that on", |it| it.counters_of(ENTRANCE).sessions.unplaced == 0),
];

#[test]
fn a_fault_at_any_step_of_a_views_move_breaks_no_promise() {
    let mut cases = Vec::new();
    for (gait, steps) in [(Gait::Teleport, &STEPS[..]), (Gait::Walk, &STEPS[1..])] {
        for victim in [ENTRANCE, ORIGIN, DESTINATION] {
            for blow in Blow::ALL {
                cases.extend(LINKS.map(|links| (gait, steps, victim, blow, links)));
            }
        }
    }
    with_luck(cases, |luck, (gait, steps, victim, blow, links)| {
        strike_each_step(
            || Scenario::journey(gait, links, luck),
            steps,
            |scenario, at| {
                let victim = scenario.server_of(victim);
                scenario.strike(blow, &[victim], at, fault_length(luck));
            },
        );
    });
}

#[test]
fn nor_does_the_loss_of_what_is_relayed_to_or_from_either_view() {
    let mut cases = Vec::new();
    for (gait, steps) in [(Gait::Teleport, &STEPS[..]), (Gait::Walk, &STEPS[1..])] {
        for way in [ORIGIN, DESTINATION].into_iter().flat_map(|it| [[ENTRANCE, it], [it, ENTRANCE]])
        {
            cases.extend(BREAKS.into_iter().zip(LINKS).map(|it| (gait, steps, way, it)));
        }
    }
    with_luck(cases, |luck, (gait, steps, way, (length, links))| {
        let strike = |scenario: &mut Scenario, at| scenario.break_relay(way, at, length);
        for coverage in strike_each_step(|| Scenario::journey(gait, links, luck), steps, strike) {
            assert_served_on_one_connection(&coverage, 2);
        }
    });
}

#[test]
fn nor_does_the_loss_of_the_clients_connection() {
    let mut cases = Vec::new();
    for (gait, steps) in [(Gait::Teleport, &STEPS[..]), (Gait::Walk, &STEPS[1..])] {
        cases.extend(LINKS.map(|links| (gait, steps, links)));
    }
    with_luck(cases, |luck, (gait, steps, links)| {
        let reset = |scenario: &mut Scenario, at| scenario.reset_connections(at, 100);
        for coverage in strike_each_step(|| Scenario::journey(gait, links, luck), steps, reset) {
            assert_eq!(coverage["viewers: resumed on a new connection"], 1, "{coverage:?}");
        }
    });
}

#[track_caller]
fn assert_served_on_one_connection(coverage: &Coverage, least_views: u64) {
    assert_eq!(coverage["viewers: dials"], 1, "{coverage:?}");
    assert!(coverage["views: opened"] >= least_views, "{coverage:?}");
}

#[test]
fn neither_a_teleport_nor_a_walk_across_a_boundary_costs_a_client_a_dial() {
    for gait in [Gait::Teleport, Gait::Walk] {
        for links in LINKS {
            let scenario = Scenario { weather: Weather::Calm, ..Scenario::journey(gait, links, 0) };
            assert_served_on_one_connection(&scenario.assert_kept(), 2);
        }
    }
}

#[test]
fn nor_does_the_failure_of_its_views_server() {
    let cases = Vec::from_iter(Blow::ALL.into_iter().flat_map(|it| LINKS.map(|links| (it, links))));
    with_luck(cases, |luck, (blow, links)| {
        let mut scenario = Scenario::before_journey(links, luck);
        let victim = scenario.server_of(ORIGIN);
        scenario.strike(blow, &[victim], after_opening(SETS_OUT_MS), fault_length(luck));
        assert_served_on_one_connection(&scenario.assert_kept(), 2);
    });
}

/// The session's server goes on answering its client, so the client can't tell by itself.
#[test]
fn a_viewer_is_served_again_in_time_if_only_the_thread_of_its_view_stalls() {
    let cases = [ENTRANCE, ORIGIN].into_iter().flat_map(|it| LINKS.map(|links| (it, links)));
    with_luck(Vec::from_iter(cases), |luck, (entrance, links)| {
        let mut scenario = Scenario::before_journey(links, luck);
        scenario.roles[TRAVELLER].entrance = Some(scenario.server_of(entrance));
        let (begins, server) = (after_opening(SETS_OUT_MS), scenario.server_of(ORIGIN));
        scenario.healed = begins + Duration::from_secs(8);
        scenario.faults.push((begins..scenario.healed, Fault::StalledViews { server }));
        scenario.assert_kept();
    });
}

#[test]
fn nor_does_a_cut_between_only_its_sessions_server_and_its_views() {
    let mut cases = Vec::new();
    // The cut begins under the first view, or just before the second is asked for.
    for (region, early_ms) in [(ORIGIN, 1000), (DESTINATION, 100)] {
        let ways = [(ENTRANCE, region, true), (ENTRANCE, region, false), (region, ENTRANCE, false)];
        for way in ways {
            for is_held in [false, true] {
                cases.extend(LINKS.map(|links| (way, early_ms, is_held, links)));
            }
        }
    }
    with_luck(cases, |luck, (way, early_ms, is_held, links)| {
        let mut scenario = Scenario::journey(Gait::Teleport, links, luck);
        let [from, to] = [way.0, way.1].map(|it| vec![scenario.server_of(it)]);
        let begins = after_opening(SETS_OUT_MS - early_ms);
        scenario.healed = begins + fault_length(luck);
        let cut = Fault::Cut { from, to, is_both_ways: way.2, is_held };
        scenario.faults.push((begins..scenario.healed, cut));
        assert_served_on_one_connection(&scenario.assert_kept(), 2);
    });
}

/// Seed 13701079 once showed that each new server began its wait afresh before it dropped anything.
#[test]
fn what_must_leave_does_so_in_time_however_quickly_the_view_moves_on() {
    let mut cases = Vec::new();
    for hops in [2, 12] {
        for gap_ms in [5, 20, 35, 52, 70] {
            cases.extend(LINKS.map(|links| (hops, gap_ms, links)));
        }
    }
    with_luck(cases, |luck, (hops, gap_ms, links)| {
        let mut scenario = Scenario::before_journey(links, luck);
        scenario.weather = Weather::Calm;
        let sets_out = after_opening(SETS_OUT_MS);
        for (hop, region) in (0..hops).zip([3, 1, 4].into_iter().cycle()) {
            let at = sets_out + Duration::from_millis(hop * gap_ms);
            scenario.roles[TRAVELLER].move_to(at, AVATAR, spot(RegionId(region), 0));
        }
        // Two giants that no teleport leaves behind. One is deleted on the way, and one shrinks.
        let (mut service, giants) = (Role::default(), [100, 101].map(ObjectId));
        for giant in giants {
            service.create(after_opening(0), giant, spot(ENTRANCE, 0), MAX_SIZE_MM);
        }
        let meanwhile = sets_out + scenario.latency(TRAVELLER).round_trip() / 2;
        service.submit(meanwhile, giants[0], Edit::Delete);
        let shrink = Edit::Update(Patch { size_mm: Some(1), ..Patch::default() });
        service.submit(meanwhile + Duration::from_millis(gap_ms), giants[1], shrink);
        scenario.roles.push(service);
        // Teleports that come together share one move.
        let least_views = if gap_ms > 50 { 3 } else { 2 };
        assert_served_on_one_connection(&scenario.assert_kept(), least_views);
    });
}

#[test]
fn the_first_frame_after_a_teleport_has_what_is_crossing_a_border_beside_the_avatar() {
    for luck in 0..4 {
        let mut scenario = Scenario { most_fsync_us: 25_000, ..Scenario::strip(8, 5, luck) };
        let ([avatar, clock], balls) = ([1000, 9].map(ObjectId), [1, 2].map(ObjectId));
        let beside = |end: usize, side: u64| {
            spot(RegionId([0, 6][end]), super::SIDE_MM / 2 - 500 + 1000 * side as u32)
        };
        let (mut builder, mut ada) = (Role::default(), Role::viewer(OPENING, avatar, beside(0, 0)));
        for (end, ball) in balls.into_iter().enumerate() {
            builder.create(OPENING, ball, beside(end, 0), 500);
            (8..150)
                .for_each(|it| builder.move_to(after_opening(130 * it), ball, beside(end, it % 2)));
        }
        builder.create(OPENING, clock, beside(0, 0), 500);
        (50..1000).for_each(|it| builder.move_to(after_opening(20 * it), clock, beside(0, 0)));
        for turn in 1..40 {
            builder.move_to(after_opening(1000 + 403 * turn), avatar, beside(turn as usize % 2, 0));
        }
        builder.cues.sort_by_key(|(at, _)| *at);
        ada.ignores_transfers = true;
        (scenario.roles, scenario.quiet) = (vec![builder, ada], after_opening(20_000));
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        let lacks_both = |&ms: &u64| {
            simulation.play_until(after_opening(ms));
            !balls.iter().any(|&it| simulation.clients.holds(1, it))
        };
        let gaps_ms = Vec::from_iter((1000..18_000).step_by(5).filter(lacks_both));
        assert!(gaps_ms.is_empty(), "luck {luck}, at {gaps_ms:?} ms");
    }
}

#[test]
fn the_first_frame_after_a_teleport_has_what_stands_beside_the_avatar() {
    for luck in 0..4 {
        let mut scenario = Scenario { most_fsync_us: 25_000, ..Scenario::strip(8, 5, luck) };
        let ([avatar, clock], posts) = ([1000, 9].map(ObjectId), [1, 2].map(ObjectId));
        let squares = [0, 7].map(|it| spot(RegionId(it), 0));
        let (mut builder, mut ada) = (Role::default(), Role::viewer(OPENING, avatar, squares[0]));
        (0..2).for_each(|it| builder.create(OPENING, posts[it], squares[it], 500));
        builder.create(OPENING, clock, squares[0], 500);
        (50..1000).for_each(|it| builder.move_to(after_opening(20 * it), clock, squares[0]));
        for turn in 1..40 {
            builder.move_to(after_opening(1000 + 403 * turn), avatar, squares[turn as usize % 2]);
        }
        builder.cues.sort_by_key(|(at, _)| *at);
        ada.ignores_transfers = true;
        (scenario.roles, scenario.quiet) = (vec![builder, ada], after_opening(20_000));
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        for ms in (1000..18_000).step_by(5) {
            simulation.play_until(after_opening(ms));
            assert!(
                posts.iter().any(|&it| simulation.clients.holds(1, it)),
                "luck {luck}, at {ms} ms"
            );
        }
    }
}

/// How long the first frame after a teleport to so many `posts` takes, and whether it has a distant tower. The tower's
/// server is so many milliseconds away.
fn teleport_beside_a_tower(posts: usize, delay_ms: u64) -> (u64, bool) {
    teleport_beside_a_tower_of(25_000, posts, delay_ms)
}

fn teleport_beside_a_tower_of(size_mm: u32, posts: usize, delay_ms: u64) -> (u64, bool) {
    let mut scenario = Scenario { most_fsync_us: 2000, ..Scenario::strip(12, 12, 0) };
    let (squares, distant) = ([0, 11].map(RegionId), RegionId(7));
    let [avatar, post] = squares.map(|it| scenario.ids_of(it).next().unwrap());
    let [clock, tower] = [squares[0], distant].map(|it| scenario.ids_of(it).nth(1).unwrap());
    let [here, there] = squares.map(|it| spot(it, 0));
    let (mut builder, mut ada) = (Role::default(), Role::viewer(OPENING, avatar, here));
    scenario.ids_of(squares[1]).take(posts).for_each(|id| builder.create(OPENING, id, there, 500));
    builder.create(OPENING, tower, spot(distant, 0), size_mm);
    builder.create(OPENING, clock, here, 500);
    (50..150).for_each(|it| builder.move_to(after_opening(20 * it), clock, here));
    ada.move_to(after_opening(2000), avatar, there);
    [builder.entrance, ada.entrance] = [Some(scenario.server_of(squares[0])); 2];
    let (servers, delay) = (vec![scenario.server_of(distant)], Duration::from_millis(delay_ms));
    let span = after_opening(1950)..after_opening(2500);
    scenario.faults.push((span, Fault::SlowLinks { servers, delay }));
    (scenario.roles, scenario.quiet) = (vec![builder, ada], after_opening(3000));
    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    let took_ms = (0..1000).find(|ms| {
        simulation.play_until(after_opening(2000 + ms));
        simulation.clients.holds(1, post)
    });
    (took_ms.unwrap(), simulation.clients.holds(1, tower))
}

#[test]
fn a_teleport_into_a_busy_place_does_not_wait_for_the_slow_server_of_a_distant_tower() {
    let [usually, beside_slow] = [0, 80].map(|delay_ms| teleport_beside_a_tower(250, delay_ms).0);
    assert!(beside_slow <= usually + 10, "{beside_slow} ms, and usually {usually}");
}

/// It is seen from the edge of the region, so the mirror has it, and not from the middle.
#[test]
fn a_teleport_does_not_ask_after_a_tower_that_it_cannot_see() {
    let size_mm = (4 * super::SIDE_MM - super::SIDE_MM / 2) / 50 + 1;
    let [usually, beside_slow] = [0, 80].map(|ms| teleport_beside_a_tower_of(size_mm, 150, ms));
    assert!(beside_slow.0 <= usually.0 + 10 && !beside_slow.1, "{beside_slow:?}, and {usually:?}");
}

#[test]
fn a_teleport_waits_for_a_distant_tower_that_is_among_its_nearest_200_objects() {
    assert!(teleport_beside_a_tower(150, 25).1);
}
