//! Finding out what a machine's cores are worth.

use std::{
    fmt,
    hash::{DefaultHasher, Hasher},
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use meridian_world::Moment;
use serde::{Deserialize, Serialize};

use crate::machines::{Counters, MUCH_STOLEN, SAMPLE_EVERY};

/// Each core works and sleeps by turns, as often as servers and bots do. An idle one has nothing to be
/// stolen, and a busy host takes most from one that wakes often.
const PAUSE: Duration = Duration::from_millis(1);
const BYTES_A_ROUND: usize = 2 << 20;
/// Machines whose stolen shares differ by less than about this are told apart by their speed.
const STOLEN_ALIKE: f64 = 0.04;

/// What the probe found.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fitness {
    pub cores: usize,
    /// The rounds of work that a core got through in a second.
    pub speed: f64,
    /// The most of its CPU that a hypervisor withheld in any 2 s. Neighbours are busy in bursts.
    pub stolen_share: f64,
}

impl Fitness {
    pub fn measure(length: Duration) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let until = Instant::now() + length;
        thread::scope(|scope| {
            let working = Vec::from_iter((0..cores).map(|_| scope.spawn(|| work(until))));
            let stolen_share = most_stolen(until);
            let rounds: u32 =
                working.into_iter().map(|it| it.join().expect("it doesn't panic")).sum();
            Self {
                cores,
                speed: f64::from(rounds) / cores as f64 / length.as_secs_f64(),
                stolen_share,
            }
        })
    }

    pub fn has_passed(&self) -> bool {
        self.stolen_share < MUCH_STOLEN
    }

    /// Its stolen share, in steps that are large enough to matter.
    pub fn theft(&self) -> u32 {
        (self.stolen_share / STOLEN_ALIKE) as u32
    }
}

impl fmt::Display for Fitness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cores, speed, stolen_share } = self;
        write!(f, "{cores} cores, speed {speed:.0}, up to {:.1}% stolen", 100.0 * stolen_share)
    }
}

fn most_stolen(until: Instant) -> f64 {
    let (mut last, mut most) = (Counters::read(Moment(0)), 0.0);
    while Instant::now() < until {
        thread::sleep(SAMPLE_EVERY);
        let now = Counters::read(Moment(0));
        (last, most) = (now, last.stolen_share_until(&now).max(most));
    }
    most
}

fn work(until: Instant) -> u32 {
    let (bytes, mut rounds) = (vec![1; BYTES_A_ROUND], 0);
    while Instant::now() < until {
        let mut hasher = DefaultHasher::new();
        hasher.write(black_box(&bytes));
        black_box(hasher.finish());
        rounds += 1;
        thread::sleep(PAUSE);
    }
    rounds
}
