//! Machines that are short of CPU may slow distant objects, but near ones must not pause for over 5 s.

use meridian_access::Grant;
use meridian_checker::{Excuse, Scope};
use meridian_world::Layer;
use rayon::prelude::*;

use super::*;

const SERVERS: usize = 4;
const LENGTH: Duration = Duration::from_secs(20);

/// Cities in which these servers have only so much of the CPU that they were using.
fn throttled_cities(servers: &[usize], percent: u32) -> Vec<Scenario> {
    cities_of_size(SERVERS, servers, percent).take(3).collect()
}

pub(super) fn cities_of_size(
    size: usize,
    servers: &[usize],
    percent: u32,
) -> impl Iterator<Item = Scenario> {
    let fits = move |it: &Scenario| {
        let lasts = |span: &std::ops::Range<Moment>| span.end - span.start >= LENGTH;
        it.machines.len() == size && it.faults.first().is_some_and(|(span, _)| lasts(span))
    };
    let throttle = move |mut city: Scenario| {
        let from = city.faults[0].0.start;
        city.healed = from + LENGTH;
        city.faults =
            vec![(from..city.healed, Fault::Throttle { servers: servers.to_vec(), percent })];
        let excuse = Excuse { from, until: city.healed, scope: Scope::Overload };
        city.overload.as_mut().unwrap().excuses = vec![excuse];
        city
    };
    (0..).map(Scenario::with_overload).filter(fits).map(throttle)
}

fn pause_ms(city: Scenario) -> f64 {
    let verdict = city.run();
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{city}{verdict}");
    verdict.report.unwrap().overload.nearest_pause_ms
}

fn longest_pause_ms(cities: Vec<Scenario>) -> f64 {
    cities.into_par_iter().map(pause_ms).reduce(|| 0.0, f64::max)
}

#[test]
fn a_region_moves_a_copy_away_while_two_of_its_servers_have_a_tenth_of_their_cpu() {
    let pause_ms = longest_pause_ms(throttled_cities(&[0, 1], 10));
    assert!(pause_ms <= 5000.0, "near objects paused for {pause_ms} ms");
}

#[test]
fn and_none_stays_stopped_while_they_have_a_twentieth() {
    let pause_ms = longest_pause_ms(throttled_cities(&[0, 1], 5));
    assert!(pause_ms <= 5000.0, "near objects paused for {pause_ms} ms");
}

#[test]
fn nor_while_they_have_a_thirtieth() {
    let pause_ms = longest_pause_ms(throttled_cities(&[0, 1], 3));
    assert!(pause_ms <= 5000.0, "near objects paused for {pause_ms} ms");
}

#[test]
fn near_objects_keep_moving_while_two_of_six_servers_have_a_fiftieth_of_their_cpu() {
    let pause_ms = longest_pause_ms(cities_of_size(6, &[0, 1], 2).take(12).collect());
    assert!(pause_ms <= 5000.0, "near objects paused for {pause_ms} ms");
}

#[test]
fn near_objects_keep_moving_while_two_servers_of_a_region_are_very_slow() {
    let pause_ms = longest_pause_ms(cities_of_size(SERVERS, &[0, 1], 2).take(12).collect());
    assert!(pause_ms <= 5000.0, "near objects paused for {pause_ms} ms");
}

#[test]
fn near_objects_keep_moving_while_all_servers_have_an_eighth_of_their_cpu() {
    let pause_ms = longest_pause_ms(throttled_cities(&[0, 1, 2, 3], 12));
    assert!(pause_ms <= 5000.0, "near objects paused for {pause_ms} ms");
}

#[test]
#[should_panic(expected = "known issue D3")]
fn near_objects_keep_moving_in_twelve_cities_whose_servers_all_have_an_eighth_of_their_cpu() {
    let cities = Vec::from_iter(cities_of_size(SERVERS, &[0, 1, 2, 3], 12).take(12));
    let pauses_ms = Vec::from_par_iter(cities.into_par_iter().map(pause_ms));
    let over = |ms: f64| pauses_ms.iter().filter(|it| **it > ms).count();
    assert!(over(5000.0) <= 2 && over(8000.0) == 0, "{pauses_ms:?} is worse than known");
    assert_eq!(over(5000.0), 0, "known issue D3: near objects paused for {pauses_ms:?} ms");
}

#[test]
#[should_panic(expected = "known issue D3")]
fn near_objects_keep_moving_when_a_server_fails_while_all_have_a_fifth_of_their_cpu() {
    let mut cities = throttled_cities(&[0, 1, 2, 3], 20);
    for city in &mut cities {
        let crash = Fault::Crash { servers: vec![0], is_power_loss: false, lie: None };
        city.faults.push((city.faults[0].0.clone(), crash));
    }
    let pause_ms = longest_pause_ms(cities);
    assert!(pause_ms <= 5000.0, "known issue D3: near objects paused for {pause_ms} ms");
}

/// A lease then takes longer to come than it lasts. Frames that waited for one would pause for over 10 s in each city.
#[test]
fn players_with_a_private_layer_get_frames_while_all_servers_have_a_quarter_of_their_cpu() {
    let mut cities = throttled_cities(&[0, 1, 2, 3], 25);
    for role in cities.iter_mut().flat_map(|city| city.roles.iter_mut().step_by(5)) {
        role.grant = role.avatar.map(|(id, _)| {
            let grant = Grant::new(format!("p{id}"), meridian_access::Role::Player);
            Grant { avatar: Some(id), layers: vec![Layer(7)].into(), ..grant }
        });
    }
    let pauses_ms = Vec::from_par_iter(cities.into_par_iter().map(pause_ms));
    let mean_ms = pauses_ms.iter().sum::<f64>() / pauses_ms.len() as f64;
    assert!(mean_ms <= 5000.0, "near objects paused for {pauses_ms:?} ms");
}

/// It once dropped entries for all of 10 s, and catching up on those then prolonged its rest.
#[test]
fn a_lone_slow_server_keeps_its_copies_up_to_date_once_it_has_handed_over() {
    let verdict = Scenario::with_overload(7_300_201).run();
    assert!(verdict.is_clean(), "{verdict}");
}

#[test]
fn a_server_with_a_hundredth_of_its_cpu_has_given_its_work_away_within_five_seconds() {
    let is_in_time = |mut city: Scenario| {
        // One slow machine is a fault, and excuses only its first seconds.
        let overload = city.overload.as_mut().unwrap();
        (overload.excuses, overload.load_percent) = (Vec::new(), 30);
        let verdict = city.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        verdict.is_clean()
    };
    let cities = (0..SERVERS).into_par_iter().flat_map(|server| throttled_cities(&[server], 1));
    let on_time = Vec::from_par_iter(cities.map(is_in_time));
    assert!(!on_time.contains(&false), "on time in {on_time:?}");
}

/// Steps that serve every missed beat make it about 750 ms.
#[test]
fn servers_that_lack_a_tenth_of_their_cpu_are_only_a_little_late() {
    let age_ms = |mut city: Scenario| {
        city.overload.as_mut().unwrap().excuses.clear();
        city.run().report.unwrap().state_age_ms.p999
    };
    let cities = Vec::from_iter(cities_of_size(SERVERS, &[0, 1, 2, 3], 90).take(6));
    let ages_ms = Vec::from_par_iter(cities.into_par_iter().map(age_ms));
    assert!(ages_ms.iter().sum::<f64>() / 6.0 <= 500.0, "states were {ages_ms:?} ms old");
}

#[test]
fn a_city_that_is_short_of_cores_enlists_no_helpers() {
    let everyone = Vec::from_iter(0..6);
    let cities = [40, 60].map(|percent| cities_of_size(6, &everyone, percent).take(2));
    Vec::from_iter(cities.into_iter().flatten()).into_par_iter().for_each(|city| {
        let enlisted = city.run().coverage.get("crowds: teams joined").copied();
        assert_eq!(enlisted.unwrap_or(0), 0, "{city}");
    });
}

#[test]
fn nor_does_one_with_a_few_slow_machines_and_long_round_trips() {
    let cities = [110, 130].map(|percent| cities_of_size(9, &[0, 3, 6], percent).take(2));
    let cities = Vec::from_iter(cities.into_iter().flatten().zip([2_500, 12_000].repeat(2)));
    cities.into_par_iter().for_each(|(mut city, most_latency_us)| {
        city.most_latency_us = most_latency_us;
        let coverage = city.run().coverage;
        let moves =
            ["crowds: teams joined", "crowds: viewers shed"].map(|it| coverage.get(it).copied());
        assert_eq!(moves.map(Option::unwrap_or_default), [0; 2], "{city}");
    });
}
