//! How many connections a front accepts at a time.
//!
//! Each is about to cost a TLS handshake, which takes from a tenth of a millisecond to ten, depending on
//! the certificate. A step must not wait for many of those. The rest wait in the kernel, at no cost.

use std::time::Duration;

/// Bounds the handshakes by which a step can be late, if they are quick.
pub const MOST_AT_A_TIME: usize = 32;
/// A round of arrivals should take no longer.
const SLICE: Duration = Duration::from_millis(4);

pub struct Intake {
    at_a_time: usize,
    /// How many the last round accepted.
    accepted: usize,
    slice: Duration,
}

impl Intake {
    pub fn new() -> Self {
        Self { at_a_time: 1, accepted: 0, slice: SLICE }
    }

    /// An overloaded server has no time between its steps, and must still let in the clients of one that
    /// has failed. So arrivals may take half as long as the last step `took`.
    pub fn note_step(&mut self, took: Duration) {
        self.slice = SLICE.max(took / 2);
    }

    /// Serving those who had arrived `took` so long. Returns how many more to accept.
    pub fn allowance(&mut self, took: Duration) -> usize {
        if took > self.slice {
            self.at_a_time = (self.at_a_time as f32 * self.slice.div_duration_f32(took)) as usize;
        } else if self.accepted >= self.at_a_time && 2 * took < self.slice {
            self.at_a_time *= 2;
        }
        self.at_a_time = self.at_a_time.clamp(1, MOST_AT_A_TIME);
        self.at_a_time
    }

    pub fn note_accepted(&mut self, count: usize) {
        self.accepted = count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are accepted in each round of a rush, if a handshake takes so long.
    fn rounds(intake: &mut Intake, handshake_us: u64) -> [usize; 7] {
        [(); _].map(|()| {
            let count =
                intake.allowance(Duration::from_micros(handshake_us * intake.accepted as u64));
            intake.note_accepted(count);
            count
        })
    }

    #[test]
    fn slow_handshakes_are_taken_one_at_a_time_unless_steps_are_slow_too() {
        let mut intake = Intake::new();
        assert_eq!(rounds(&mut intake, 100), [1, 2, 4, 8, 16, 32, 32]);
        assert_eq!(rounds(&mut intake, 5000), [1; 7]);
        intake.note_step(Duration::from_millis(200));
        assert_eq!(rounds(&mut intake, 5000), [2, 4, 8, 16, 16, 16, 16]);
    }
}
