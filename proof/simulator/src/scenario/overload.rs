//! Scenarios in which work takes time: a thinned-out `city`, and machines that are short of CPU.

use std::{ops::Range, time::Duration};

use meridian_checker::{Excuse, Scope};
use meridian_workloads::{Kind, Links, Recipe, Script, Workload};
use meridian_world::Moment;

use super::{
    OPENING, Scenario, Weather,
    faults::Fault,
    workload::{Cue, Role},
};
use crate::dice::Dice;

/// A real server of the city has this many regions' load.
const REGIONS_A_SERVER: f64 = 4.0;
/// Everything logs in or is created within this long. That costs nothing.
const SET_UP: Duration = Duration::from_secs(1);
const MEASURING: Duration = Duration::from_secs(2);
/// The load goes on this long after the last fault, so that a slow recovery can't pass.
const AFTERMATH: Duration = Duration::from_secs(7);
/// When all clients lose their connections, they have 10 s to be back: this, and the usual 5 s.
const RECONNECTING: Duration = Duration::from_secs(5);

/// What a scenario needs besides, if work takes time in it.
#[derive(Debug)]
pub(crate) struct Overload {
    /// How many real clients and objects each simulated one stands for.
    pub weight: u32,
    pub prices: Prices,
    /// How much of its machine's CPU the busiest server usually needs.
    pub load_percent: u32,
    /// Until then, work is free.
    pub charged_from: Moment,
    /// When the servers' use of CPU is measured. Until it ends, they have all that they can use.
    /// If it is empty, they always do.
    pub measured: Range<Moment>,
    /// The servers on which all work takes twice as long.
    pub half_speed: Vec<usize>,
    /// The seats that each server takes itself to have, as a share of those that its speed warrants. The list repeats.
    pub ratings_percent: Vec<u32>,
    pub excuses: Vec<Excuse>,
}

/// The workload on which the prices of work were measured. A crowd's changes come in large batches,
/// and are encoded once for all its mirrors, so each one costs less than in the city.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Prices {
    City,
    #[cfg(test)]
    Concert,
}

/// In every other seed from this one on, services dial as any client does, so several may share a
/// server. In the rest each has its own, as in the bench.
const FIRST_SEED_WITH_FREE_SERVICES: u64 = 1000;

impl Scenario {
    /// Draws the scenario of `seed` in which work takes time. It has nothing in common with the one
    /// that [`Scenario::new`] draws.
    pub fn with_overload(seed: u64) -> Self {
        let mut dice = Dice::new(seed.rotate_left(32) ^ u64::from_be_bytes(*b"overload"));
        let (servers, side) = dice.pick(&[(3, 3), (4, 4), (4, 4), (5, 4), (6, 5), (6, 5), (9, 6)]);
        let charged_from = OPENING + SET_UP + SET_UP / 2;
        let mut overload = Overload {
            weight: dice.pick(&[150, 200, 300]),
            prices: Prices::City,
            load_percent: 60,
            charged_from,
            measured: charged_from..charged_from + MEASURING,
            half_speed: Vec::new(),
            ratings_percent: vec![100],
            excuses: Vec::new(),
        };
        let faults = overload.draw_faults(&mut dice, servers);
        let healed =
            faults.iter().map(|(span, _)| span.end).fold(overload.measured.end, Moment::max);
        let quiet = healed + AFTERMATH;
        let scale = REGIONS_A_SERVER * servers as f64 / f64::from(side * side * overload.weight);
        let seconds = Some((quiet - OPENING).as_secs() as u32);
        let recipe =
            Recipe { side: Some(side), scale, seed, seconds, ..Recipe::new(Workload::City) };
        let script = recipe.generate().expect("the recipe is legal");
        let is_spread = seed < FIRST_SEED_WITH_FREE_SERVICES || seed.is_multiple_of(2);
        Self {
            has_outfits: false,
            has_economy: false,
            has_instances: false,
            weather: Weather::Showers,
            bug: None,
            links: Links::Local,
            roles: cast(&mut dice, &script, (servers, is_spread), quiet),
            world: script.world,
            machines: (0..servers).collect(),
            min_log_bytes: 1 << 16,
            feed: meridian_feed::Config::default(),
            time_of_a_view: None,
            most_latency_us: dice.scale(100..=1000),
            most_fsync_us: dice.scale(200..=4000),
            faults,
            healed,
            quiet,
            luck: dice.any(),
            overload: Some(overload),
            caps: meridian_access::Caps::NONE,
            secrecy: None,
            market: None,
            long_stop: None,
            link_bytes_per_s: None,
            stops_in_order: false,
        }
    }
}

impl Overload {
    /// How many times as long as its price says a piece of work takes on `server`.
    pub fn slowness(&self, server: usize) -> u32 {
        if self.half_speed.contains(&server) { 2 } else { 1 }
    }

    fn draw_faults(&mut self, dice: &mut Dice, count: usize) -> Vec<(Range<Moment>, Fault)> {
        let start = self.measured.end + dice.millis(500..1500);
        let span = start..start + Duration::from_millis(dice.scale(1000..=30_000).into());
        let first = dice.index(count);
        let some = |how_many: usize| Vec::from_iter((first..first + how_many).map(|it| it % count));
        let throttle = |servers, percent| Fault::Throttle { servers, percent };
        let mut excuse = |until, scope| self.excuses.push(Excuse { from: start, until, scope });
        match dice.roll(0..=19) {
            // With no fault at all, the costs alone must make nobody late.
            0 => Vec::new(),
            1..=9 => {
                excuse(span.end, Scope::Overload);
                vec![(span, throttle(some(count), dice.scale(12..=60)))]
            }
            10 | 11 => {
                excuse(span.end, Scope::Overload);
                vec![(span, throttle(some(count / 3), dice.scale(10..=40)))]
            }
            12 | 13 => {
                excuse(span.end, Scope::Overload);
                let down = start..start + (span.end - start) / 2;
                let crash =
                    Fault::Crash { servers: some(1), is_power_loss: dice.chance(50), lie: None };
                vec![(span, throttle(some(count), dice.scale(25..=60))), (down, crash)]
            }
            14 => {
                excuse(start + RECONNECTING, Scope::Everything);
                vec![(start..start + RECONNECTING, Fault::Resets { percent: 100 })]
            }
            kind => {
                // One other machine may have to take all that the sick one did.
                self.load_percent = 30;
                let fault = if kind < 18 {
                    throttle(some(1), dice.scale(3..=30))
                } else {
                    Fault::SlowDisk { servers: some(1), most_fsync_ms: dice.scale(200..=1000) }
                };
                vec![(start..start + dice.millis(6000..12_000), fault)]
            }
        }
    }
}

/// One client for each avatar, and as many services as there are servers to drive the objects.
pub(crate) fn cast(
    dice: &mut Dice,
    script: &Script,
    (services, is_spread): (usize, bool),
    quiet: Moment,
) -> Vec<Role> {
    let mut roles: Vec<Role> = (0..services)
        .map(|server| Role { entrance: is_spread.then_some(server), ..Role::default() })
        .collect();
    for track in &script.tracks {
        let spawned_at = OPENING + SET_UP.mul_f64(f64::from(dice.roll(0..=500)) / 1000.0);
        let at = |t_ms: u32| match t_ms {
            0 => spawned_at,
            _ => OPENING + SET_UP + Duration::from_millis(t_ms.into()),
        };
        let cues = track.changes().map(|timed| (at(timed.t_ms), Cue::Submit(timed.change)));
        let cues = cues.take_while(|(at, _)| *at < quiet);
        if track.kind == Kind::Avatar {
            let avatar = Some((track.id, track.keys[0].place));
            roles.push(Role { avatar, cues: cues.collect(), ..Role::default() });
        } else {
            roles[track.connection(services)].cues.extend(cues);
        }
    }
    roles.retain(|role| !role.cues.is_empty());
    roles.iter_mut().for_each(|role| role.cues.sort_by_key(|(at, _)| *at));
    roles
}
