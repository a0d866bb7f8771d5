//! Trials that print figures, and hold nothing. The environment says what to play.

use std::str::FromStr;

use rayon::prelude::*;

use super::{overload::cities_of_size, *};

fn setting<T: FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

#[test]
#[ignore = "it only prints"]
fn squeezes() {
    if let Ok(filter) = std::env::var("MERIDIAN_LOG") {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let (first, count) = (setting("FIRST", 0), setting("COUNT", 12));
    for story in setting("STORIES", "all12,crash20,two2".to_owned()).split(',') {
        let kind = story.trim_end_matches(char::is_numeric);
        let percent = story[kind.len()..].parse().unwrap();
        let servers: &[usize] = match kind {
            "two" => &[0, 1],
            "one" => &[0],
            _ => &[0, 1, 2, 3],
        };
        let mut cities =
            Vec::from_iter(cities_of_size(4, servers, percent).skip(first).take(count));
        for city in cities.iter_mut().filter(|_| kind == "crash" || kind == "power") {
            let crash =
                Fault::Crash { servers: vec![0], is_power_loss: kind == "power", lie: None };
            city.faults.push((city.faults[0].0.clone(), crash));
        }
        let play = |city: Scenario| {
            let (from, verdict) = (city.faults[0].0.start, city.run());
            let is_sound = verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline);
            assert!(is_sound, "{city}{verdict}");
            let overload = verdict.report.unwrap().overload;
            if setting("WHY", false) {
                println!("from {from:?}: {:?} {:?}", overload.nearest_pause, overload.last_miss);
            }
            (overload.nearest_pause_ms as u32, overload.recovery_ms as u32)
        };
        let (pauses, recoveries): (Vec<_>, Vec<_>) =
            cities.into_par_iter().with_max_len(1).map(play).unzip();
        let mean = pauses.iter().sum::<u32>() / count as u32;
        let over = pauses.iter().filter(|it| **it > 5000).count();
        let most = recoveries.iter().copied().zip(first..).max();
        println!("{story}: mean {mean}, {over} over 5 s, recovery {most:?}: {pauses:?}");
    }
}

#[test]
#[ignore = "it only prints"]
fn seeds() {
    if let Ok(filter) = std::env::var("MERIDIAN_LOG") {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let (first, count) = (setting("FIRST", 0), setting("COUNT", 12u64));
    let listed =
        Vec::from_iter(setting("SEEDS", String::new()).split(',').flat_map(str::parse::<u64>));
    let seeds = if listed.is_empty() { Vec::from_iter(first..first + count) } else { listed };
    let play = |seed| {
        let city = Scenario::with_overload(seed);
        let verdict = city.run();
        let overload = &verdict.report.as_ref().unwrap().overload;
        if !verdict.is_clean() || overload.nearest_pause_ms > setting("OVER", 4500.0) {
            let faults = Vec::from_iter(city.faults.iter().map(|(span, it)| {
                format!("{:.1}-{:.1} {it:?}", span.start.0 as f64 / 1e6, span.end.0 as f64 / 1e6)
            }));
            let failures = verdict.failures().join("; ");
            println!(
                "seed {seed} of {}: pause {:.0} rec {:.0} {faults:?} {:.120}",
                city.machines.len(),
                overload.nearest_pause_ms,
                overload.recovery_ms,
                failures
            );
        }
        if count == 1 {
            println!(
                "from {:?} {:?} {:?}",
                overload.nearest_pause,
                overload.last_miss,
                verdict.report.as_ref().unwrap().examples
            );
        }
        (overload.nearest_pause_ms as u32, overload.recovery_ms as u32, verdict.is_clean())
    };
    let all = Vec::from_par_iter(seeds.into_par_iter().with_max_len(1).map(play));
    let mean = all.iter().map(|it| it.0).sum::<u32>() / all.len() as u32;
    let recovery = all.iter().map(|it| it.1).sum::<u32>() / all.len() as u32;
    let [failed, over5, over4] = [
        all.iter().filter(|it| !it.2).count(),
        all.iter().filter(|it| it.0 > 5000).count(),
        all.iter().filter(|it| it.0 > 4000).count(),
    ];
    println!(
        "seeds: mean {mean}, recovery {recovery}, failed {failed}, over 5 s {over5}, over 4 s {over4}"
    );
}
