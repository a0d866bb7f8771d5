//! What an operator is told of slow servers, and of a slow network.

use meridian_world::Cause;

use super::ServerStatus;

/// A change makes two or three round trips between servers, so this uses up most of its slack.
const SLOW_ROUND_TRIP_MS: u64 = 20;

pub(super) fn problems(servers: &[ServerStatus]) -> Vec<String> {
    let healths = servers.iter().filter_map(|it| Some((&it.profile.name, it.health.as_ref()?)));
    let slow = healths.clone().filter_map(|(name, health)| {
        let cause = health.slow_for?;
        let advice = match cause {
            Cause::Cpu => "see what else runs on its machine".to_owned(),
            Cause::Disk => "check the disk".to_owned(),
            Cause::Directory => "check its way there".to_owned(),
            Cause::Network => {
                format!("check its links, whose round trips take {} ms", health.round_trip_ms)
            }
        };
        Some(format!("{name} is slow, waiting for {cause}, so others take its work: {advice}"))
    });
    let mut round_trips_ms = Vec::from_iter(healths.map(|(_, health)| health.round_trip_ms));
    round_trips_ms.sort_unstable();
    let median_ms = round_trips_ms.get(round_trips_ms.len().saturating_sub(1) / 2);
    let full = median_ms.filter(|&&ms| ms >= SLOW_ROUND_TRIP_MS).map(|ms| {
        format!(
            "most servers take {ms} ms or more to reach their peers, so moving work would not help: \
             the network is full or slow, unless the machines are short of CPU"
        )
    });
    slow.chain(full).collect()
}
