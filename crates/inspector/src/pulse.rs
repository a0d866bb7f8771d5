//! How one server stands, and what it knows of the rest.

use std::{cmp::Reverse, time::Duration};

use meridian_node::Host;
use meridian_trace::SlowStep;
use meridian_world::{Land, RegionId};
use serde_json::{Value, json};

use crate::{Shared, Subject};

/// The page is told of the slowest few steps in this much of the past.
const LATELY: Duration = Duration::from_secs(60);
const SLOWEST: usize = 5;

pub fn take(shared: &Shared, Subject { id, world, probe }: &Subject) -> Option<Value> {
    let land = world.land;
    let handoffs = probe.with_host(move |host| handoffs(host, land))?;
    let (counters, owners, helping, peers) = probe.with_front(|front| {
        let (owners, peers) =
            (Vec::from_iter(front.owners()), Vec::from_iter(front.balancer().peers()));
        (front.counters(), owners, front.balancer().presence().helping.clone(), peers)
    })?;
    let (servers, health) = &*shared.latest.borrow();
    Some(json!({
        "id": id,
        "world": world,
        "clients_need_tokens": shared.clients_need_tokens,
        "servers": servers,
        "peers": peers,
        "owners": owners,
        "health": health,
        "helping": helping,
        "is_overloaded": counters.overload >= meridian_node::OverloadLevel::Rationing,
        "handoffs": handoffs,
        "slow_steps": slowest(probe.tracer().slow_steps(LATELY)),
    }))
}

fn slowest(mut steps: Vec<SlowStep>) -> Vec<Value> {
    steps.sort_by_key(|step| Reverse(step.length()));
    let describe = |step: &SlowStep| {
        let length_ms = step.length().as_millis();
        json!({"at_ms": step.due.0 / 1000, "length_ms": length_ms, "text": step.to_string()})
    };
    steps.iter().take(SLOWEST).map(describe).collect()
}

/// For each border of each region that is owned here: from where, to where, and how many so far.
/// The counts are in the regions' logs, so they go on rising through a change of owner.
fn handoffs(host: &Host, land: Land) -> Vec<(RegionId, RegionId, u64)> {
    let borders = host.owned_regions().flat_map(|region| {
        // A forced recovery starts them again, with numbers that count from its epoch.
        let count = |from| region.admitted(from) - region.epoch();
        neighbours(land, region.id()).map(move |from| (from, region.id(), count(from)))
    });
    borders.collect()
}

fn neighbours(land: Land, RegionId(region): RegionId) -> impl Iterator<Item = RegionId> {
    let (column, row) = (region % land.columns, region / land.columns);
    let beside = [
        (column > 0).then(|| region - 1),
        (column + 1 < land.columns).then(|| region + 1),
        (row > 0).then(|| region - land.columns),
        (row + 1 < land.rows).then(|| region + land.columns),
    ];
    beside.into_iter().flatten().map(RegionId)
}
