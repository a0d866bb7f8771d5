//! Wall clocks that are a year ahead for a second.

use super::*;

const YEAR_US: i64 = 365 * 24 * 3_600_000_000;

/// Three servers, and a cart that keeps moving. The clocks of the `wrong` ones jump at these times.
fn glitches(wrong: &[(usize, u64)]) -> Scenario {
    let (mut scenario, mut driver) = (Scenario::strip(3, 3, 1), Role::default());
    driver.create(after_opening(0), ObjectId(1), spot(RegionId(1), 0), 100_000);
    for ms in (100..20_000).step_by(100) {
        driver.move_to(after_opening(ms), ObjectId(1), spot(RegionId(1), ms as u32));
    }
    for &(server, ms) in wrong {
        let jump = Fault::ClockJump { server, by_us: YEAR_US };
        scenario.faults.push((after_opening(ms)..after_opening(ms + 1000), jump));
    }
    Scenario { roles: vec![driver], ..scenario }
}

/// What one server has to show.
#[derive(Clone, Copy)]
struct Reading {
    stamp_us: i64,
    deliveries: u32,
    feed_lag: Duration,
}

fn read_at(simulation: &mut Simulation, ms: u64) -> [Reading; 3] {
    simulation.play_until(after_opening(ms));
    [0, 1, 2].map(|server| {
        let process = simulation.servers[server].process.as_ref().unwrap();
        let lag = process.views.counters().feed_lag;
        Reading {
            stamp_us: process.host.clock().0 as i64,
            deliveries: lag.buckets().map(|(_, count)| count as u32).sum(),
            feed_lag: lag.total(),
        }
    })
}

/// Checks the pace of stamps and the lag of feeds in the last 5 s. Returns how far stamps have leapt.
fn leap_us(scenario: &Scenario) -> i64 {
    let mut simulation = Simulation::new(scenario);
    simulation.open();
    let [first, from, until] = [0, 15_000, 20_000].map(|ms| read_at(&mut simulation, ms));
    for (from, until) in from.into_iter().zip(until) {
        let passed_ms = (until.stamp_us - from.stamp_us) / 1000;
        assert!((4950..5050).contains(&passed_ms), "5 s took {passed_ms} ms of stamps");
        let lag = (until.feed_lag - from.feed_lag) / (until.deliveries - from.deliveries);
        assert!((1..25).contains(&lag.as_millis()), "feeds are said to lag by {lag:?}");
    }
    until[0].stamp_us - first[0].stamp_us - 20_000_000
}

#[test]
fn one_wrong_clock_at_a_time_leaves_stamps_as_they_were() {
    for wrong in [&[(1, 3000)][..], &[(1, 3000), (2, 5000)]] {
        assert!(leap_us(&glitches(wrong)).abs() < 50_000, "{wrong:?}");
    }
}

#[test]
fn so_does_a_server_that_starts_with_a_wrong_clock() {
    let mut scenario = glitches(&[(1, 3000)]);
    scenario.strike(Blow::Kill, &[1], after_opening(2000), Duration::from_millis(1100));
    assert!(leap_us(&scenario).abs() < 50_000);
}

#[test]
fn stamps_that_most_clocks_have_put_ahead_keep_their_pace_even_after_a_restart_of_all() {
    let mut scenario = glitches(&[(0, 3000), (1, 3000), (2, 3000)]);
    assert!(leap_us(&scenario) > YEAR_US / 2);
    scenario.strike(Blow::Kill, &[0, 1, 2], after_opening(6000), Duration::from_secs(1));
    assert!(leap_us(&scenario) > YEAR_US / 2);
}
