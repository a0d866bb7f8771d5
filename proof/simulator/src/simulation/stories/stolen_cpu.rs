//! Machines of a city lose CPU. A server that falls behind gives up the views that it has no seat for, and all its work
//! only if that can't be enough. If all lose it, nothing moves.

use std::ops::Range;

use meridian_checker::Promise;
use meridian_world::Cause;
use rayon::prelude::*;

use super::{overload::cities_of_size, *};

const SERVERS: usize = 6;
const GLANCE: Duration = Duration::from_millis(100);

/// Cities whose servers each use about a core, and have three times what they need but for the `fault`.
fn cities(fault: &Fault) -> Vec<Scenario> {
    cities_of(SERVERS, fault, 0..2)
}

fn cities_of(servers: usize, fault: &Fault, which: Range<usize>) -> Vec<Scenario> {
    let strike = |mut city: Scenario| {
        let from = city.faults[0].0.start;
        (city.healed, city.quiet) = (from + Duration::from_secs(7), from + Duration::from_secs(8));
        city.roles.iter_mut().for_each(|role| role.cues.retain(|(at, _)| *at < city.quiet));
        city.faults = vec![(from..city.healed, fault.clone())];
        let overload = city.overload.as_mut().unwrap();
        (overload.excuses, overload.load_percent) = (Vec::new(), 30);
        overload.half_speed = (0..servers).collect();
        city
    };
    cities_of_size(servers, &[], 0).take(which.end).skip(which.start).map(strike).collect()
}

/// Plays until so many seconds into the fault, and returns the servers that were ever found slow.
fn found_slow(simulation: &mut Simulation, seconds: u64) -> Vec<(usize, Cause)> {
    let (scenario, mut found) = (simulation.scenario, Vec::new());
    simulation.open();
    simulation.measure(scenario.overload.as_ref().unwrap().measured.clone());
    while simulation.agenda.now < scenario.faults[0].0.start + Duration::from_secs(seconds) {
        simulation.play_until(simulation.agenda.now + GLANCE);
        let processes = simulation.servers.iter().flat_map(|it| &it.process).enumerate();
        found.extend(processes.filter_map(|(at, it)| Some((at, it.host.counters().slow_for?))));
    }
    found.dedup();
    found
}

#[test]
fn all_the_work_of_a_server_with_next_to_no_cpu_has_moved_within_3_s() {
    let steals = [15].map(|percent| Fault::Steal { servers: vec![1], percent });
    let quotas = [25].map(|percent| Fault::Throttle { servers: vec![1], percent });
    let cities = Vec::from_iter(steals.iter().chain(&quotas).flat_map(cities));
    cities.into_par_iter().for_each(|city| {
        let mut simulation = Simulation::new(&city);
        assert_eq!(found_slow(&mut simulation, 3), [(1, Cause::Cpu)], "{city}");
        let slow = simulation.servers[1].process.as_ref().unwrap();
        let left = [
            slow.host.owned_regions().count(),
            slow.views.server().viewers().count(),
            slow.front.counters().sessions.connections,
        ];
        assert_eq!(left, [0; 3], "{city}");
        let verdict = simulation.finish();
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &city.to_string());
    });
}

/// Holds a `city` to its promises, which excuse the first 5 s of its fault. Returns the percentage of its views that were
/// sent elsewhere for want of seats, and the servers that were found slow.
fn play(city: &Scenario) -> (u64, Vec<(usize, Cause)>) {
    let mut simulation = Simulation::new(city);
    let slow = found_slow(&mut simulation, 7);
    let processes = simulation.servers.iter().flat_map(|it| &it.process);
    let views = Vec::from_iter(processes.map(|it| it.views.counters().views));
    let [shed, all] =
        [views.iter().map(|it| it.shed).sum(), views.iter().map(|it| it.views as u64).sum::<u64>()];
    let verdict = simulation.finish();
    assert_kept(&verdict.history.unwrap(), &verdict.complaints, &city.to_string());
    (100 * shed / all, slow)
}

/// Cities in which server 1 has a part of the CPU that it needs.
fn cities_with_a_short_server() -> Vec<Scenario> {
    let steals = [35, 25].map(|percent| Fault::Steal { servers: vec![1], percent });
    let quotas = [70, 50].map(|percent| Fault::Throttle { servers: vec![1], percent });
    Vec::from_iter(steals.iter().chain(&quotas).flat_map(cities))
}

#[test]
fn a_server_with_a_part_of_the_cpu_that_it_needs_is_on_time_from_5_s_on_and_under_40_percent_of_views_move()
 {
    cities_with_a_short_server().into_par_iter().for_each(|city| {
        let (moved_percent, slow) = play(&city);
        assert!((1..40).contains(&moved_percent), "{moved_percent}% moved: {city}");
        assert!(slow.iter().all(|it| *it == (1, Cause::Cpu)), "{slow:?}: {city}");
    });
}

/// In how many of those cities it has neither caught up nor been found slow, so many seconds into the fault.
fn unrelieved_after(seconds: u64) -> usize {
    let is_unrelieved = |city: &Scenario| {
        let mut simulation = Simulation::new(city);
        found_slow(&mut simulation, seconds).is_empty() && simulation.counters(1).load.0 > 100
    };
    cities_with_a_short_server().into_par_iter().filter(is_unrelieved).count()
}

#[test]
fn such_a_server_has_caught_up_or_been_found_slow_within_4_s() {
    assert_eq!(unrelieved_after(4), 0);
}

#[test]
#[should_panic(expected = "known issue D27")]
fn such_a_server_has_caught_up_or_been_found_slow_within_3_s() {
    let cities = unrelieved_after(3);
    assert!(cities == 0, "known issue D27: it is still behind in {cities} cities");
}

#[test]
fn a_city_in_which_a_third_of_the_machines_lose_30_percent_is_on_time_and_moves_no_view() {
    let cities = cities_of(9, &Fault::Steal { servers: vec![1, 4, 7], percent: 70 }, 0..2);
    cities.into_par_iter().for_each(|city| assert_eq!(play(&city), (0, vec![]), "{city}"));
}

#[test]
fn a_third_of_the_servers_that_lack_30_percent_of_what_they_need_give_up_views_and_keep_their_regions()
 {
    let cities = cities_of(9, &Fault::Throttle { servers: vec![1, 4, 7], percent: 70 }, 0..2);
    cities.into_par_iter().for_each(|city| {
        let (moved_percent, slow) = play(&city);
        assert!(moved_percent > 0 && slow.is_empty(), "{moved_percent}%, {slow:?}");
    });
}

#[test]
#[should_panic(expected = "known issue D27")]
fn two_more_cities_with_a_third_of_their_servers_on_that_quota_are_on_time_from_5_s_on() {
    let cities = cities_of(9, &Fault::Throttle { servers: vec![1, 4, 7], percent: 70 }, 2..4);
    let is_late = |city: &Scenario| {
        let mut simulation = Simulation::new(city);
        found_slow(&mut simulation, 7);
        let verdict = simulation.finish();
        assert!(verdict.complaints.is_empty(), "{:?}", verdict.complaints);
        let report = judge(&verdict.history.unwrap());
        let deadlines = [Promise::Late, Promise::Leaked, Promise::Stale];
        assert!(report.broken().all(|it| deadlines.contains(&it)), "{city}{report}");
        report.broken().next().is_some()
    };
    let late = cities.into_par_iter().filter(is_late).count();
    assert!(late == 0, "known issue D27: {late} cities miss deadlines");
}

#[test]
fn nothing_moves_while_it_keeps_up_or_while_all_lose_as_much() {
    let faults = [(vec![1], 70), ((0..SERVERS).collect(), 30)];
    let faults = faults.map(|(servers, percent)| Fault::Steal { servers, percent });
    Vec::from_iter(faults.iter().flat_map(cities)).into_par_iter().for_each(|city| {
        assert_eq!(found_slow(&mut Simulation::new(&city), 7), [], "{city}");
    });
}

/// Each server's load, so many seconds into the fault.
fn loads_after(city: &Scenario, seconds: u64) -> Vec<u32> {
    let mut simulation = Simulation::new(city);
    found_slow(&mut simulation, seconds);
    let processes = simulation.servers.iter().flat_map(|it| &it.process);
    processes.map(|it| it.front.counters().load.0.into()).collect()
}

/// The load of one server of the `nth` city, which loses so much that it should be at 120, and the others at 70.
fn load_beside_busy_servers(nth: usize) -> u32 {
    const ROBBED: usize = 1;
    let mut city = cities(&Fault::Steal { servers: vec![ROBBED], percent: 100 }).swap_remove(nth);
    let (span, usual) = (city.faults[0].0.clone(), loads_after(&city, 3));
    let steal = |server: usize| {
        let percent = 100 * usual[server] / if server == ROBBED { 120 } else { 70 };
        (span.clone(), Fault::Steal { servers: vec![server], percent })
    };
    city.faults = (0..SERVERS).map(steal).collect();
    loads_after(&city, 6)[ROBBED]
}

/// The others have no room for all of its work.
#[test]
fn a_server_that_is_a_little_short_of_cpu_catches_up_though_the_others_are_two_thirds_busy() {
    let load = load_beside_busy_servers(1);
    assert!(load <= 100, "its load stays at {load}");
}

/// Here the others turn out at 80 to 160. Nothing moves then, though two of them have a little time.
#[test]
#[should_panic(expected = "known issue D27")]
fn a_server_that_is_short_of_cpu_catches_up_though_a_third_of_the_others_are_late_too() {
    let load = load_beside_busy_servers(0);
    assert!(load <= 100, "known issue D27: its load stays at {load}");
}
