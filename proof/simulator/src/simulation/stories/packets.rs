//! How many packets a server of the city exchanges with its peers, on machines that are a few milliseconds apart.
//!
//! It plays the city's *skeleton*: all that is seen from afar, all avatars that change server, and a few of the
//! rest. That makes nearly as many packets as the whole city, for a small part of the work.

use std::collections::BTreeMap;

use meridian_workloads::{Kind, Recipe, Track, Workload};

use super::*;
use crate::simulation::network::Lane;

/// By then all have logged in, and their connections have followed their views.
const COUNTED_FROM_MS: u32 = 3000;
/// An object keeps the connection that created it, and has wandered from there for so long.
const WANDERED_S: u32 = 30;

fn skeleton((side, scale): (u32, f64), until_ms: u32) -> Scenario {
    let recipe = Recipe {
        side: Some(side),
        scale,
        seconds: Some(WANDERED_S),
        ..Recipe::new(Workload::City)
    };
    let (script, servers) = (recipe.generate().unwrap(), (side * side / 4) as usize);
    let mut city = Scenario {
        weather: Weather::Calm,
        links: Links::Fixed(40),
        world: script.world.clone(),
        min_log_bytes: 1 << 20,
        most_latency_us: 7000,
        most_fsync_us: 2000,
        quiet: after_opening(until_ms.into()),
        ..Scenario::strip(1, servers, 0)
    };
    let placement = city.placement();
    let server_at = |place| placement[script.world.land.region_at(place).index()][0];
    city.roles.extend((0..servers).map(|it| Role { entrance: Some(it), ..Role::default() }));
    let is_kept = |it: &&Track| match (it.kind, it.keys.len() > 1, it.keys[0].size_mm) {
        (Kind::Avatar, ..) | (_, true, 2000..) | (_, false, 8001..) => true,
        (_, moves, _) => moves && it.id.0.is_multiple_of(128),
    };
    for track in script.tracks.iter().filter(is_kept) {
        let changes = || track.changes().take_while(|it| it.t_ms + 1000 < until_ms);
        let at = |t_ms| after_opening(if t_ms == 0 { 0 } else { u64::from(t_ms) + 1000 });
        let (cues, first) =
            (changes().map(|it| (at(it.t_ms), Cue::Submit(it.change))), track.keys[0].place);
        let leaves = |edit| matches!(edit, Edit::Update(Patch { place: Some(to), .. }) if server_at(to) != server_at(first));
        if track.kind != Kind::Avatar {
            city.roles[server_at(track.keys[track.keys.len() - 1].place)].cues.extend(cues);
        } else if track.id.0.is_multiple_of(64) || changes().any(|it| leaves(it.change.edit)) {
            let avatar = Some((track.id, first));
            city.roles.push(Role { avatar, cues: cues.collect(), ..Role::default() });
        }
    }
    city.roles.iter_mut().for_each(|role| role.cues.sort_by_key(|(at, _)| *at));
    city
}

/// What the ends of a link are to each other, given each region's copies.
fn kin([one, other, lane]: [usize; 3], city: &Scenario, copies: &[Vec<usize>]) -> &'static str {
    let land = city.world.land;
    let regions = |server| land.regions().filter(move |it| copies[it.index()][0] == server);
    let follows = |owner, server| regions(owner).any(|it| copies[it.index()].contains(&server));
    let gap = |a| regions(other).map(|b| land.area_of(a).gap_squared(land.area_of(b))).min();
    if lane == Lane::Fronts as usize {
        "fronts"
    } else if follows(one, other) || follows(other, one) {
        "partners"
    } else if regions(one).filter_map(gap).any(|it| it < u64::from(land.region_side_mm).pow(2)) {
        "neighbours"
    } else {
        "distant"
    }
}

/// Prints what a server sends in a second, and returns its packets in and out.
fn packets_a_second(side: u32, seconds: u32) -> u64 {
    packets_at_scale((side, 1.0), seconds)
}

fn packets_at_scale((side, scale): (u32, f64), seconds: u32) -> u64 {
    let city = skeleton((side, scale), COUNTED_FROM_MS + 1000 * seconds);
    let mut simulation = Simulation::new(&city);
    simulation.open();
    let [before, after] = [after_opening(COUNTED_FROM_MS.into()), city.quiet].map(|until| {
        simulation.play_until(until);
        simulation.network.meter.get_or_insert_default();
        let mut sums = BTreeMap::<_, u64>::new();
        for process in simulation.servers.iter().flat_map(|it| &it.process) {
            let (host, views) = (process.host.counters(), process.views.counters().views);
            let work = [("(entries)", host.entries), ("(views opened)", views.opened)];
            for (kind, count) in host.sent_packets.named().chain(work) {
                *sums.entry(kind).or_default() += count;
            }
        }
        sums
    });
    let rate = |count: u64| count / u64::from(seconds) / city.machines.len() as u64;
    let kinds = Vec::from_iter(after.iter().map(|(kind, sum)| (kind, rate(sum - before[kind]))));
    let (mut by_kin, placement) = (BTreeMap::<_, [u64; 2]>::new(), city.placement());
    for (link, sent) in simulation.network.meter.take().unwrap().finish(city.quiet) {
        let sums = by_kin.entry(kin(link, &city, &placement)).or_default();
        *sums = [sums[0] + sent.packets, sums[1] + sent.bare_acks];
    }
    let in_and_out = 2 * rate(by_kin.values().flatten().sum());
    let by_kin = Vec::from_iter(by_kin.into_iter().map(|(kin, sums)| (kin, sums.map(rate))));
    println!("side {side}: {in_and_out}; packets and bare acknowledgements {by_kin:?}; {kinds:?}");
    let verdict = simulation.finish();
    assert_kept(&verdict.history.unwrap(), &verdict.complaints, "the skeleton");
    in_and_out
}

#[test]
fn a_server_of_a_small_city_exchanges_few_packets() {
    assert!(packets_a_second(6, 1) <= 1850);
}

#[test]
#[ignore = "it takes minutes"]
fn and_one_of_64() {
    assert!(packets_a_second(16, 3) <= 3000);
}

#[test]
#[ignore = "it takes many minutes, and gigabytes"]
fn and_one_of_256() {
    assert!(packets_a_second(32, 3) <= 4000);
}

#[test]
#[ignore = "it takes over 40 minutes and 12 GB, and has never run to its end"]
fn a_server_of_a_thin_city_exchanges_about_as_many_packets_among_1024_as_among_256() {
    let packets = |side| packets_at_scale((side, 0.02), 1);
    let (hundreds, thousand) = rayon::join(|| packets(32), || packets(64));
    assert!(thousand <= hundreds + hundreds / 4, "{hundreds} and {thousand}");
}
