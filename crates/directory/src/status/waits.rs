//! What an operator is told of waits that may never end by themselves: for whom, and what ends them.

use std::collections::BTreeSet;

use meridian_world::ServerId;

use super::{ServerStatus, Status};
use crate::{Phase, reach::Reach};

pub(super) fn problems(status: &Status) -> Vec<String> {
    let mut problems = of_newcomers(status);
    problems.extend(of_regions(status));
    problems
}

fn of_newcomers(status: &Status) -> Vec<String> {
    let workers = status.servers.iter().filter(|server| server.phase.keeps_copies());
    let reach = Reach::among(workers.filter_map(|it| Some((it.id, it.health_at_work()?))));
    let problem = |newcomer: &ServerStatus| {
        let missed = names(status, reach.missed_by(newcomer.health_at_work()?))?;
        Some(format!(
            "{} gets no work until it hears {missed}: each must reach the directory, and {}",
            newcomer.profile.name, newcomer.profile.peer_address
        ))
    };
    status.servers.iter().filter(|it| it.phase == Phase::Joining).filter_map(problem).collect()
}

fn of_regions(status: &Status) -> impl Iterator<Item = String> {
    let at_work = || status.servers.iter().filter_map(|it| Some((it.id, it.health_at_work()?)));
    let running = BTreeSet::from_iter(at_work().map(|(id, _)| id));
    let stopped = || at_work().flat_map(|(_, health)| &health.stopped);
    let mut awaited = BTreeSet::from_iter(stopped().flat_map(|it| &it.unheard).copied());
    if !running.is_empty() && !at_work().any(|(_, health)| health.is_ready) {
        // Nobody speaks for a region whose servers are all silent.
        let ownerless = status.regions.iter().filter(|it| it.owner.is_none());
        let deserted = ownerless.filter(|it| !it.placement.iter().any(|id| running.contains(id)));
        awaited.extend(deserted.flat_map(|region| &region.placement));
    }
    let lacks_copies = awaited.is_empty() && stopped().next().is_some() && !status.is_out_of_step();
    let (cut_off, silent) = awaited.into_iter().partition(|id| running.contains(id));
    let problems = [
        names(status, silent).map(|names| {
            format!(
                "regions wait for {names}: start them, or run `meridian recover` if they are gone for good"
            )
        }),
        names(status, cut_off).map(|names| {
            format!("regions wait for {names}, which run and can't be heard: mend their links")
        }),
        lacks_copies.then(|| {
            "regions have heard all their servers, and too few have their copies: start those on \
             their true data folders, or run `meridian recover`"
                .to_owned()
        }),
    ];
    problems.into_iter().flatten()
}

fn names(status: &Status, servers: Vec<ServerId>) -> Option<String> {
    let names = Vec::from_iter(servers.into_iter().map(|id| status.name_of(id)));
    (!names.is_empty()).then(|| names.join(", "))
}
