//! Wall clocks that are far out for a while.

use rayon::prelude::*;

use super::*;
use crate::{Harm, dice::Dice, scenario::FIRST_SEED_WITH_GROUPS};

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
fn and_one_that_starts_cut_off_while_a_client_waits_for_it() {
    let (mut scenario, mut writer) = (glitches(&[]), Role { entrance: Some(1), ..Role::default() });
    let span = after_opening(2500)..after_opening(6500);
    scenario.strike(Blow::Kill, &[1], after_opening(2000), Duration::from_secs(1));
    scenario.strike(Blow::Cut, &[1], span.start, span.end - span.start);
    scenario.faults.push((span.clone(), Fault::ClockJump { server: 1, by_us: YEAR_US }));
    scenario.faults.push((span, Fault::CutFromClients { servers: vec![0, 2] }));
    scenario.faults.sort_by_key(|(span, _)| span.start);
    writer.create(after_opening(3500), ObjectId(2), spot(RegionId(1), 0), 1000);
    scenario.roles.push(writer);
    assert!(leap_us(&scenario).abs() < 50_000);
}

#[test]
fn after_a_power_cut_a_tie_between_two_clocks_waits_for_the_third() {
    let mut scenario = glitches(&[]);
    scenario.strike(Blow::Kill, &[0, 2], after_opening(2000), Duration::from_secs(1));
    scenario.strike(Blow::Kill, &[1], after_opening(2000), Duration::from_secs(8));
    let span = after_opening(2500)..after_opening(15_000);
    scenario.faults.push((span, Fault::ClockJump { server: 2, by_us: -3_600_000_000 }));
    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    for (ms, has_agreed) in [(9000, false), (14_000, true)] {
        simulation.play_until(after_opening(ms));
        let host = &simulation.servers[0].process.as_ref().unwrap().host;
        assert_eq!((host.day_clock().is_some(), host.counters().clock_error_s), (has_agreed, 0));
    }
}

#[test]
fn stamps_that_most_clocks_have_put_ahead_keep_their_pace_even_after_a_restart_of_all() {
    let mut scenario = glitches(&[(0, 3000), (1, 3000), (2, 3000)]);
    assert!(leap_us(&scenario) > YEAR_US / 2);
    scenario.strike(Blow::Kill, &[0, 1, 2], after_opening(6000), Duration::from_secs(1));
    assert!(leap_us(&scenario) > YEAR_US / 2);
}

/// Plays some seeds, each with these `jumps` added: when each begins, and whose clock goes how far. `SEEDS=1000` tries more.
fn assert_no_wrong_answer(jumps: impl Fn(&Scenario, &mut Dice) -> Vec<(Moment, Fault)> + Sync) {
    let count = std::env::var("SEEDS").map_or(4, |it| it.parse().unwrap());
    let failure = |seed: u64| {
        let (mut scenario, mut dice) = (Scenario::new(seed), Dice::new(seed));
        for (from, jump) in jumps(&scenario, &mut dice) {
            let until = scenario.quiet.min(from + dice.millis(100..5000));
            scenario.faults.push((from..until, jump));
            scenario.healed = scenario.healed.max(until);
        }
        scenario.faults.sort_by_key(|(span, _)| span.start);
        let verdict = scenario.run();
        let is_wrong = verdict.harms().iter().any(|it| *it > Harm::MissedDeadline);
        is_wrong.then(|| format!("seed {seed}: {verdict}"))
    };
    let seeds = FIRST_SEED_WITH_GROUPS..FIRST_SEED_WITH_GROUPS + count;
    let failures: Vec<_> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn any_moment(scenario: &Scenario, dice: &mut Dice) -> Moment {
    OPENING + dice.millis(0..(scenario.quiet - OPENING).as_millis() as u32)
}

#[test]
fn random_plays_with_wrong_clocks_give_no_wrong_answer() {
    assert_no_wrong_answer(|scenario, dice| {
        Vec::from_iter((0..6).map(|_| {
            let server = dice.roll(0..=scenario.machines.len() as u32 - 1) as usize;
            let by_us = dice.pick(&[-YEAR_US, -3_000_000, 1_500_000, 3_000_000, YEAR_US]);
            (any_moment(scenario, dice), Fault::ClockJump { server, by_us })
        }))
    });
}

#[test]
fn nor_do_those_in_which_all_clocks_jump_so_that_stamps_leap() {
    assert_no_wrong_answer(|scenario, dice| {
        let mut moments = [(); 4].map(|()| any_moment(scenario, dice));
        moments.sort_unstable();
        let of_all = |(from, years): (Moment, i64)| {
            let jump = move |server| (from, Fault::ClockJump { server, by_us: years * YEAR_US });
            (0..scenario.machines.len()).map(jump)
        };
        moments.into_iter().zip(1..).flat_map(of_all).collect()
    });
}
