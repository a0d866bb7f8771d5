//! What each tick costs, since a mean hides a leap in load.

use std::time::Duration;

use super::server::Tally;

/// The sums as of the last line.
#[derive(Default)]
pub struct Trace {
    cpu: Duration,
    counts: [usize; 4],
}

impl Trace {
    /// Prints what has been added to the `tally` since the last call.
    pub fn print(&mut self, t_ms: u32, tally: &Tally) {
        let cpu = tally.changing.cpu + tally.stepping.cpu + tally.writing.cpu;
        let counts = [tally.frames, tally.enters, tally.updates, tally.bytes];
        let before = std::mem::replace(self, Self { cpu, counts });
        let [frames, enters, updates, bytes] =
            [0, 1, 2, 3].map(|at| counts[at] - before.counts[at]);
        let [enters, updates, bytes] = [enters, updates, bytes].map(|it| it / frames.max(1));
        println!(
            "until {t_ms:5} ms: {:6.1} ms of CPU for {frames:5} frames, each with {enters:5} enters, {updates:5} updates and {bytes:6} bytes",
            (cpu - before.cpu).as_secs_f64() * 1e3,
        );
    }
}
