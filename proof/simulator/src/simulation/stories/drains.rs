//! A drain is no fault, so a city whose work takes time keeps its distant players' deadlines through one.

use rayon::prelude::*;

use super::*;

const LENGTH: Duration = Duration::from_secs(5);

/// The states that were late in each of some cities, as two of their servers were drained and then came back.
fn late_states() -> Vec<u64> {
    let fits = |it: &Scenario| it.machines.len() >= 5 && it.quiet <= after_opening(22_000);
    let cities = Vec::from_iter((0..).map(Scenario::with_overload).filter(fits).take(8));
    let run = |mut city: Scenario| {
        let overload = city.overload.as_mut().unwrap();
        (overload.excuses, overload.load_percent) = (Vec::new(), 10);
        let from = overload.measured.end + Duration::from_millis(500);
        (city.links, city.healed) = ("80".parse().unwrap(), from + LENGTH);
        let drain = |server| (from..city.healed, Fault::Replan { draining: Some(server) });
        city.faults = [0, 1].map(drain).into();
        let verdict = city.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        verdict.report.unwrap().violations.values().sum()
    };
    cities.into_par_iter().map(run).collect()
}

#[test]
#[should_panic(expected = "known issue D24")]
fn a_drain_of_two_servers_keeps_the_deadlines_of_players_80_ms_away() {
    let late = late_states();
    assert!(late.iter().all(|it| *it == 0), "known issue D24: {late:?} deadlines were missed");
}
