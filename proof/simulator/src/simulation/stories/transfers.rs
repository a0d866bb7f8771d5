//! A client's connection follows its view to another server.

use std::time::Duration;

use meridian_world::ObjectId;

use super::{Blow, Simulation, after_opening, journey::*, spot};
use crate::{
    Links, Scenario, Weather,
    scenario::{faults::Fault, workload::Role},
};

const STEPS: [Step; 6] = [
    ("the Redirect is sent", |it| it.counters_of(ORIGIN).sessions.redirects > 0),
    ("the new connection is greeted", |it| it.counters_of(DESTINATION).sessions.connections > 0),
    ("the Hello is sent", |it| it.pipes.is_sending(TRAVELLER, it.server_of(DESTINATION))),
    ("the view is adopted", |it| it.views_of(DESTINATION).adopted > 0),
    ("`moved` is sent", |it| it.counters_of(ORIGIN).sessions.relayed == 0),
    ("the client switches", |it| it.clients.is_reading(TRAVELLER, it.server_of(DESTINATION))),
];

/// The traveller is connected to its first view's server, and follows its second view.
fn script(links: Links, luck: u64) -> Scenario {
    let mut scenario = Scenario::journey(Gait::Teleport, links, luck);
    scenario.roles[TRAVELLER].ignores_transfers = false;
    scenario.roles[TRAVELLER].entrance = Some(scenario.server_of(ORIGIN));
    scenario
}

#[test]
fn with_no_fault_a_connection_moves_once_and_its_view_carries_on() {
    for links in LINKS {
        let coverage = script(links, 0).assert_kept();
        let counts = ["viewers: dials", "views: opened", "views: adopted by a new connection"];
        assert_eq!(counts.map(|path| coverage[path]), [2, 2, 1], "{coverage:?}");
        assert_eq!(coverage["viewers: resumed on a new connection"], 0);
    }
}

#[test]
fn a_fault_at_any_step_of_a_connections_move_breaks_no_promise() {
    let mut cases = Vec::new();
    for victim in [ORIGIN, DESTINATION] {
        for blow in Blow::ALL {
            cases.extend(LINKS.map(|links| (victim, blow, links)));
        }
    }
    with_luck(cases, |luck, (victim, blow, links)| {
        let strike = |scenario: &mut Scenario, at| {
            let victim = scenario.server_of(victim);
            scenario.strike(blow, &[victim], at, fault_length(luck));
        };
        strike_each_step(|| script(links, luck), &STEPS, strike);
    });
}

#[test]
fn nor_does_the_loss_of_either_connection_or_of_both() {
    let cases =
        Vec::from_iter([50, 50, 50, 100].into_iter().flat_map(|it| LINKS.map(|links| (it, links))));
    with_luck(cases, |luck, (percent, links)| {
        let reset = |scenario: &mut Scenario, at| scenario.reset_connections(at, percent);
        strike_each_step(|| script(links, luck), &STEPS, reset);
    });
}

#[test]
fn nor_does_the_loss_of_what_the_two_servers_relay() {
    let ways = [[ORIGIN, DESTINATION], [DESTINATION, ORIGIN]];
    let breaks = |way| BREAKS.into_iter().flat_map(move |it| LINKS.map(|links| (way, it, links)));
    with_luck(ways.into_iter().flat_map(breaks).collect(), |luck, (way, length, links)| {
        let strike = |scenario: &mut Scenario, at| scenario.break_relay(way, at, length);
        strike_each_step(|| script(links, luck), &STEPS, strike);
    });
}

/// Without a transfer, a viewer gets no frames for a round trip, which one that is far away can't spare.
#[test]
fn a_viewer_that_must_leave_a_draining_server_does_so_with_no_gap() {
    with_luck(LINKS.repeat(4), |luck, links| {
        let mut scenario = Scenario::before_journey(links, luck);
        let drain = Fault::Replan { draining: Some(scenario.server_of(ENTRANCE)) };
        (scenario.weather, scenario.healed) = (Weather::Calm, scenario.quiet);
        scenario.faults.push((after_opening(SETS_OUT_MS)..scenario.healed, drain));
        let coverage = scenario.assert_kept();
        let paths = ["views: adopted by a new connection", "viewers: resumed on a new connection"];
        assert_eq!(paths.map(|path| coverage[path]), [1, 0], "{coverage:?}");
    });
}

#[test]
fn and_its_new_server_can_carry_on_the_frames_if_the_views_server_then_dies() {
    with_luck(LINKS.repeat(4), |luck, links| {
        let mut scenario = Scenario::before_journey(links, luck);
        let drain = Fault::Replan { draining: Some(scenario.server_of(ENTRANCE)) };
        scenario.faults.push((after_opening(SETS_OUT_MS)..scenario.quiet, drain));
        let mut rehearsal = Simulation::new(&scenario);
        rehearsal.open();
        rehearsal.play_until(after_opening(SETS_OUT_MS));
        while rehearsal.counters(scenario.server_of(ENTRANCE)).sessions.connections > 0 {
            assert!(rehearsal.agenda.now < scenario.quiet, "it never left: {scenario}");
            rehearsal.play_until(rehearsal.agenda.now + Duration::from_millis(100));
        }
        let at = rehearsal.agenda.now + Duration::from_millis(100);
        rehearsal.play_until(at);
        let has_view = |&it: &usize| rehearsal.views(it).views == 1;
        let victim = (0..scenario.machines.len()).find(has_view).unwrap();
        let loses_its_socket = rehearsal.clients.is_reading(TRAVELLER, victim);
        drop(rehearsal);
        scenario.strike(Blow::Kill, &[victim], at, Duration::from_secs(2));
        let resumes = scenario.assert_kept()["viewers: resumed on a new connection"];
        assert!(resumes == 0 || loses_its_socket, "with luck {luck}: {scenario}");
    });
}

/// The traveller has ignored two offers of a transfer, so the next is not due for ten seconds.
#[test]
fn a_drain_does_not_wait_for_the_next_offer_to_a_viewer_that_ignores_them() {
    with_luck(LINKS.repeat(2), |luck, links| {
        let mut scenario = Scenario::before_journey(links, luck);
        let (entrance, at) = (scenario.server_of(ENTRANCE), after_opening(8000));
        scenario.faults.push((at..scenario.quiet, Fault::Replan { draining: Some(entrance) }));
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(at);
        assert_eq!(simulation.counters(entrance).sessions.redirects, 2, "{scenario}");
        simulation.play_until(at + Duration::from_secs(3));
        assert_eq!(simulation.counters(entrance).sessions.connections, 0, "{scenario}");
    });
}

/// If it did, the old connection would end, and the client no longer has the new one.
#[test]
fn a_hello_that_comes_after_its_client_has_given_the_move_up_adopts_nothing() {
    with_luck(LINKS.to_vec(), |luck, links| {
        let hide = |scenario: &mut Scenario, at| {
            let cut = Fault::CutFromClients { servers: vec![scenario.server_of(DESTINATION)] };
            scenario.healed = at + Duration::from_millis(4500);
            scenario.faults.push((at..scenario.healed, cut));
        };
        for coverage in strike_each_step(|| script(links, luck), &STEPS[..3], hide) {
            assert_eq!(coverage["viewers: resumed on a new connection"], 0, "{coverage:?}");
        }
    });
}

/// The link mends just before the Hello comes, so `moved` is the first that is heard after the loss.
#[test]
fn a_connection_does_not_move_if_its_last_frame_was_lost() {
    with_luck(vec![Links::Fixed(200); 4], |luck, links| {
        let length = Duration::from_millis(90);
        let strike = |it: &mut Scenario, at| it.break_relay([DESTINATION, ORIGIN], at, length);
        let busy_script = || {
            let mut scenario = script(links, luck);
            let mut service = Role::default();
            // Every frame has an enter, which no later one makes up for.
            for ms in (SETS_OUT_MS..SETS_OUT_MS + 2000).step_by(20) {
                service.create(after_opening(ms), ObjectId(ms), spot(DESTINATION, 0), 9000);
            }
            service.entrance = scenario.roles[1].entrance;
            scenario.roles.push(service);
            scenario
        };
        strike_each_step(busy_script, &STEPS[2..3], strike);
    });
}
