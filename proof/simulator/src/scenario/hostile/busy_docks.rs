//! A world that has only the docks and the hostile players, in a storm that keeps making feeds late.
//!
//! Most wrong answers have come from attachments across regions that met a fault. An ordinary seed
//! spends most of its time on other things, so these find such a bug many times sooner.

use std::{ops::Range, time::Duration};

use meridian_world::Moment;

use super::{
    AVATARS, Cast, Stage, caps,
    docks::{self, Traffic},
};
use crate::{
    dice::Dice,
    scenario::{
        FIRST_SEED_WITH_GROUPS, FIRST_SEED_WITH_LARGE_FEEDS, OPENING, Scenario, Weather, chatter,
        faults::Fault, founding_map, subscriptions,
    },
};

pub(super) fn scenario(seed: u64) -> Scenario {
    let mut dice = Dice::new(seed);
    let has_stops = dice.chance(60);
    let mut scenario = storm(&mut dice, if has_stops { 5 } else { 3 });
    if has_stops {
        replace_faults_by_stops(&mut dice, &mut scenario);
    }
    for _ in 0..dice.roll(1..=3) {
        scenario.faults.extend(hiccups(&mut dice, &scenario));
    }
    scenario.faults.sort_by_key(|(span, _)| span.start);
    (scenario.caps, scenario.time_of_a_view) = (caps(&mut dice), None);
    let traffic = Traffic::heavy(&mut dice);
    scenario.roles = docks::roles(&mut dice, &scenario, traffic);
    let (world, span) = (&scenario.world, OPENING..scenario.quiet);
    subscriptions::add(&mut dice, &world.land, span.clone(), &mut scenario.roles);
    if dice.chance(50) {
        chatter::add(&mut dice, world, &mut scenario.roles);
    }
    if dice.chance(20) {
        let mut cast = Cast { stage: Stage::draw(&mut dice, world), dice, world, span };
        scenario.roles.push(cast.service());
        AVATARS.into_iter().for_each(|avatar| cast.player(avatar, &mut scenario.roles));
    }
    scenario
}

/// One with several regions and servers. A forced recovery excuses much, so few have one.
fn storm(dice: &mut Dice, least_servers: usize) -> Scenario {
    let features = FIRST_SEED_WITH_GROUPS + dice.pick(&[0, FIRST_SEED_WITH_LARGE_FEEDS]);
    let wants_recovery = dice.chance(15);
    loop {
        let scenario = Scenario::draw(dice.any(), features, None);
        let mut faults = scenario.faults.iter();
        if scenario.weather == Weather::Storm
            && scenario.world.land.region_count() > 1
            && scenario.machines.len() >= least_servers
            && faults.any(|it| matches!(it.1, Fault::ForcedRecovery { .. })) == wants_recovery
        {
            return scenario;
        }
    }
}

/// One region after another stops for some seconds, and meanwhile clients lose their connections.
fn replace_faults_by_stops(dice: &mut Dice, scenario: &mut Scenario) {
    let map = founding_map(&scenario.world, &scenario.machines, dice);
    let mut start = OPENING + dice.millis(1000..2000);
    scenario.faults.clear();
    for _ in 0..dice.roll(1..=3) {
        let region = dice.pick(&Vec::from_iter(scenario.world.land.regions()));
        let mut servers = Vec::from_iter(map.servers_of(region).iter().map(|it| it.0 as usize));
        servers.remove(dice.pick(&[0, 1, 2, 2]));
        let others = (0..scenario.machines.len()).filter(|it| !servers.contains(it)).collect();
        let stop = match dice.roll(0..=4) {
            0 => Fault::Crash { servers, is_power_loss: dice.chance(50), lie: None },
            1 => Fault::Pause { servers },
            2 => Fault::SlowDisk { servers, most_fsync_ms: 4000 },
            _ => Fault::Cut { from: servers, to: others, is_both_ways: true, is_held: false },
        };
        let end = start + dice.millis(1000..9000);
        scenario.faults.push((start..end, stop));
        for _ in 0..dice.roll(0..=4) {
            let at = start + (end - start) * dice.roll(0..=99) / 100;
            scenario.faults.push((at..end, Fault::Resets { percent: 50 }));
        }
        (scenario.healed, start) = (end, end + dice.millis(0..3000));
    }
    scenario.quiet = scenario.healed + Duration::from_secs(dice.pick(&[0, 0, 1]));
}

/// Short faults, one after another until the storm ends. Most hold up what one server sends to another.
fn hiccups(dice: &mut Dice, scenario: &Scenario) -> Vec<(Range<Moment>, Fault)> {
    let (count, most_gap_ms) = (scenario.machines.len(), dice.pick(&[300, 1000, 3000]));
    let (mut faults, mut start) = (Vec::new(), OPENING + dice.millis(0..most_gap_ms));
    while start < scenario.healed {
        let end = scenario.healed.min(start + Duration::from_millis(dice.scale(50..=1600).into()));
        let server = dice.index(count);
        let fault = match dice.roll(0..=9) {
            0 | 3 => Fault::Resets { percent: 50 },
            4 => Fault::Noise {
                loss_percent: 30,
                duplicate_percent: 0,
                most_delay_ms: dice.scale(2..=200),
            },
            1 => Fault::StalledFront { server },
            2 => Fault::SlowDisk { servers: dice.some_of(count), most_fsync_ms: 300 },
            _ => Fault::Cut {
                from: vec![server],
                to: vec![(server + 1 + dice.index(count - 1)) % count],
                is_both_ways: false,
                is_held: dice.chance(70),
            },
        };
        faults.push((start..end, fault));
        start = end + dice.millis(0..most_gap_ms);
    }
    faults
}
