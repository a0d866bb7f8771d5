//! What this server's machine can do, from a fixed piece of work and a count of its cores.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    hint::black_box,
    time::{Duration, Instant},
};

use meridian_node::Machine;

/// A core that does the probe's work in this time has [`Machine::USUAL_SEATS_A_CORE`]. journal/one-planner.md has the measurements.
const USUAL_PROBE_TIME: Duration = Duration::from_micros(170);
/// The quickest of so many tries counts, so a neighbour that takes the core meanwhile changes nothing.
const TRIES: usize = 50;

/// Times the probe, which takes about 10 ms. All the servers of one machine give the same `kernel`.
pub fn measure_machine(kernel: &str) -> Machine {
    let mut id = DefaultHasher::new();
    kernel.hash(&mut id);
    let usable_cores = std::thread::available_parallelism().map_or(1, usize::from);
    // In a container these are the whole machine's.
    let cores = std::fs::read_to_string("/proc/cpuinfo")
        .map_or(0, |text| text.lines().filter(|it| it.starts_with("processor")).count());
    let quickest = (0..TRIES).map(|_| time_probe()).min().unwrap_or(USUAL_PROBE_TIME);
    // The probe says little of the kernel's share of the work, so it is believed only so far.
    let speed = USUAL_PROBE_TIME.div_duration_f32(quickest).clamp(0.25, 1.25);
    Machine {
        id: id.finish(),
        cores: cores.max(usable_cores) as u16,
        usable_cores: usable_cores as u16,
        seats_a_core: (speed * Machine::USUAL_SEATS_A_CORE as f32) as u32,
    }
}

fn time_probe() -> Duration {
    let numbers = (0..10_000_u32).map(|it| it.wrapping_mul(0x9E37_79B9).rotate_left(13));
    let (mut numbers, began) = (black_box(Vec::from_iter(numbers)), Instant::now());
    numbers.sort_unstable();
    black_box(numbers);
    began.elapsed()
}
