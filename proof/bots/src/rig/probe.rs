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

use crate::machines::Counters;

const LENGTH: Duration = Duration::from_secs(5);
/// Each core works and sleeps by turns, as servers and bots do. An idle one has nothing to be stolen.
const PAUSE: Duration = Duration::from_millis(5);
const BYTES_A_ROUND: usize = 8 << 20;
/// A machine fails if its hypervisor withholds more of its CPU than this.
const MOST_STOLEN: f64 = 0.15;
/// On machines that lost less than this, hardly any step of a server was slow.
const HARDLY_STOLEN: f64 = 0.02;

/// What the probe found.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fitness {
    pub cores: usize,
    /// The rounds of work that a core got through.
    pub speed: f64,
    pub stolen_share: f64,
}

impl Fitness {
    pub fn measure() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let (before, until) = (Counters::read(Moment(0)), Instant::now() + LENGTH);
        let rounds = crate::map_on_threads(&mut vec![(); cores], 1, |()| work(until));
        let stolen_share = before.stolen_share_until(&Counters::read(Moment(0)));
        Self { cores, speed: f64::from(rounds.iter().sum::<u32>()) / cores as f64, stolen_share }
    }

    pub fn has_passed(&self) -> bool {
        self.stolen_share <= MOST_STOLEN
    }

    /// The best of a size sort first: by their stolen time if it matters, and then by their speed.
    pub fn rank(&self) -> impl Ord + use<> {
        ((self.stolen_share / HARDLY_STOLEN) as u32, -(self.speed as i64))
    }
}

impl fmt::Display for Fitness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cores, speed, stolen_share } = self;
        write!(f, "{cores} cores, speed {speed:.0}, {:.1}% stolen", 100.0 * stolen_share)
    }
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
