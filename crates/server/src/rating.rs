//! How many seats this server's machine is good for, from a count of its cores and a fixed piece of work.
//!
//! The work is one chain of multiplications, so neither a cache nor a busy sibling of the core changes its time. It is
//! timed again at ever longer intervals, and the quickest try counts. So a busy start-up is soon forgotten, and no
//! later load can lower the rating.

use std::{
    hint::black_box,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use meridian_node::{Rating, USUAL_SEATS};

/// A core of the usual speed does so many rounds in this time, which is long enough to show a throttle.
const ROUNDS: u32 = 2_500_000;
const USUAL_TIME: Duration = Duration::from_micros(4_500);
/// The pause after each try is a third longer than the last, so the tries span five minutes.
const TRIES: usize = 30;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Fewer tries may all have been interrupted.
const LEAST_TRIES: usize = 6;
/// A server's front is one thread, so it has no more seats for having more cores than this.
const MOST_USEFUL_CORES: usize = 2;

/// Where a server's rating comes from.
pub(crate) enum Rater {
    Operator(u32),
    /// The best so far, on so many cores.
    Tries(Arc<AtomicU32>, usize),
}

impl Rater {
    /// One that says the `given` seats, if there are any.
    pub fn new(given: Option<NonZeroU32>) -> std::io::Result<Self> {
        given.map_or_else(Self::start_tries, |it| Ok(Self::Operator(it.get())))
    }

    /// Starts the tries, on a thread that ends with the last of them, or soon after the rater is dropped.
    fn start_tries() -> std::io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let rating = Arc::new(AtomicU32::new(seats(cores, USUAL_TIME)));
        let shared = Arc::downgrade(&rating);
        thread::Builder::new().name("rating".into()).spawn(move || {
            let (mut quickest, mut pause) = (Duration::MAX, FIRST_PAUSE);
            for tries in 1..=TRIES {
                thread::sleep(pause);
                let Some(rating) = shared.upgrade() else { return };
                (quickest, pause) = (quickest.min(time_one_try()), pause * 4 / 3);
                if tries >= LEAST_TRIES {
                    rating.store(seats(cores, quickest), Relaxed);
                }
            }
        })?;
        Ok(Self::Tries(rating, cores))
    }

    pub fn rating(&self) -> Rating {
        match self {
            Self::Operator(seats) => Rating::Given(*seats),
            Self::Tries(seats, cores) => Rating::Measured {
                seats: seats.load(Relaxed),
                has_spare_cores: *cores >= 2 * MOST_USEFUL_CORES,
            },
        }
    }
}

fn seats(cores: usize, quickest: Duration) -> u32 {
    // The probe says little of memory or of the kernel, so a fast clock earns nothing.
    let speed = USUAL_TIME.div_duration_f32(quickest).clamp(0.25, 1.0);
    let cores = cores.min(MOST_USEFUL_CORES) as f32 / MOST_USEFUL_CORES as f32;
    (speed * cores * USUAL_SEATS as f32) as u32
}

fn time_one_try() -> Duration {
    let (began, factor) = (Instant::now(), black_box(0x9E37_79B9_7F4A_7C15_u64));
    black_box((0..ROUNDS).fold(factor, |it, _| (it ^ it >> 29).wrapping_mul(factor)));
    began.elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seats_fall_with_a_slower_core_or_a_single_one_and_rise_with_neither_a_faster_nor_a_third() {
        let machines = [(2, 1.0), (2, 2.0), (1, 1.0), (2, 0.5), (64, 1.0)];
        let seats = machines.map(|(cores, time)| seats(cores, USUAL_TIME.mul_f64(time)));
        assert_eq!(seats, [4000, 2000, 2000, 4000, 4000]);
    }
}
