//! Healing a partition is work, and players who are 120 ms away have little time to spare for it.

use rayon::prelude::*;

use super::*;

/// Cities with no fault yet, whose busiest servers need 80% of their CPU, each with the time for a fault to begin.
fn busy_cities() -> Vec<(Scenario, Moment)> {
    let ends = after_opening(16_000)..=after_opening(22_000);
    let fits = |it: &Scenario| it.machines.len() >= 4 && ends.contains(&it.quiet);
    let calm = |mut city: Scenario| {
        let overload = city.overload.as_mut().unwrap();
        (overload.excuses, overload.load_percent) = (Vec::new(), 80);
        let from = overload.measured.end + Duration::from_millis(500);
        (city.links, city.faults, city.healed) = (Links::Fixed(120), Vec::new(), from);
        (city, from)
    };
    (0..).map(Scenario::with_overload).filter(fits).map(calm).skip(2).step_by(2).take(4).collect()
}

/// Servers this busy miss a few deadlines at other times too, so only the seconds after the healing count.
#[test]
#[should_panic(expected = "known issue D8")]
fn busy_servers_keep_distant_players_deadlines_as_a_one_way_partition_heals() {
    let misses_after_healing = |(mut city, from): (Scenario, Moment)| {
        city.healed = from + Duration::from_secs(3);
        let to = Vec::from_iter(1..city.machines.len());
        let cut = Fault::Cut { from: vec![0], to, is_both_ways: false, is_held: true };
        city.faults.push((from..city.healed, cut));
        let verdict = city.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        let last_second = (city.healed.0 / 1_000_000 + 5) as i64;
        let seconds = verdict.report.unwrap().violations_by_second.into_values().flatten();
        seconds.filter(|(second, _)| *second <= last_second).map(|(_, count)| count).sum::<u64>()
    };
    let late = Vec::from_par_iter(busy_cities().into_par_iter().map(misses_after_healing));
    assert!(late.iter().all(|it| *it == 0), "known issue D8: {late:?} deadlines were missed");
}
