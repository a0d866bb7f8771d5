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
        FIRST_SEED_WITH_GROUPS, FIRST_SEED_WITH_LARGE_FEEDS, OPENING, Scenario, Weather,
        faults::Fault,
    },
};

pub(super) fn scenario(seed: u64) -> Scenario {
    let mut dice = Dice::new(seed);
    let mut scenario = storm(&mut dice);
    scenario.faults.extend(hiccups(&mut dice, &scenario));
    scenario.faults.sort_by_key(|(span, _)| span.start);
    (scenario.caps, scenario.time_of_a_view) = (caps(&mut dice), None);
    scenario.roles = docks::roles(&mut dice, &scenario, Traffic::Heavy);
    if dice.chance(50) {
        let (world, span) = (&scenario.world, OPENING..scenario.quiet);
        let mut cast = Cast { stage: Stage::draw(&mut dice, world), dice, world, span };
        scenario.roles.push(cast.service());
        AVATARS.into_iter().for_each(|avatar| cast.player(avatar, &mut scenario.roles));
    }
    scenario
}

/// One with several regions and servers. A forced recovery excuses much, so few have one.
fn storm(dice: &mut Dice) -> Scenario {
    let features = FIRST_SEED_WITH_GROUPS + dice.pick(&[0, FIRST_SEED_WITH_LARGE_FEEDS]);
    let wants_recovery = dice.chance(15);
    loop {
        let scenario = Scenario::draw(dice.any(), features, None);
        let mut faults = scenario.faults.iter();
        if scenario.weather == Weather::Storm
            && scenario.world.land.region_count() > 1
            && scenario.machines.len() >= 3
            && faults.any(|it| matches!(it.1, Fault::ForcedRecovery { .. })) == wants_recovery
        {
            return scenario;
        }
    }
}

/// Short faults, one after another until the storm ends. Most hold up what one server sends to another.
fn hiccups(dice: &mut Dice, scenario: &Scenario) -> Vec<(Range<Moment>, Fault)> {
    let (count, most_gap_ms) = (scenario.machines.len(), dice.pick(&[300, 1000, 3000]));
    let (mut faults, mut start) = (Vec::new(), OPENING + dice.millis(0..most_gap_ms));
    while start < scenario.healed {
        let end = scenario.healed.min(start + Duration::from_millis(dice.scale(50..=1600).into()));
        let server = dice.index(count);
        let fault = match dice.roll(0..=9) {
            0 => Fault::Resets { percent: 50 },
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
