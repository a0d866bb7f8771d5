//! Which callers a front serves between two steps.
//!
//! Each is about to cost a TLS handshake, which takes from a tenth of a millisecond to ten, depending on
//! the certificate. A step must not wait for many of those, so the rest wait in the kernel, at no cost.

use std::{collections::VecDeque, time::Duration};

use meridian_world::{Moment, timing};

/// So many leave the line together, for each slice. Their handshakes must all be over before any of them gives up.
const AT_A_TIME: usize = 16;
/// A round of arrivals should take no longer.
const SLICE: Duration = Duration::from_millis(4);
/// A round that holds a step up takes only this long, unless its callers are in more need than those who are in.
const LEAST_SLICE: Duration = Duration::from_millis(1);
/// Callers who have lost their connections get no frames while they wait. A round of those may take so many slices.
const SLICES_FOR_RETURNS: f32 = 4.0;
/// A front whose steps are longer is overloaded, and not only late.
const SLOW_STEP: Duration = timing::STEP.saturating_mul(2);

/// A line is long once it has not been empty for so long.
const LONG_WAIT: Duration = Duration::from_secs(1);

pub struct Intake {
    /// Since when callers have been waiting in the kernel.
    line_began: Option<Moment>,
    /// The sockets of those who were let in, and have sent something since. The doorway bounds it.
    unserved: VecDeque<usize>,
    /// What a round may take for the sake of a slow server's callers.
    when_slow: Duration,
    /// What the next may take.
    time: Duration,
    /// How many callers leave the line together.
    batch: usize,
}

impl Intake {
    pub fn new() -> Self {
        Self {
            line_began: None,
            unserved: VecDeque::new(),
            when_slow: Duration::ZERO,
            time: SLICE,
            batch: AT_A_TIME,
        }
    }

    /// A round has ended, and has perhaps left some callers waiting.
    pub fn note_line(&mut self, now: Moment, is_anyone_waiting: bool) {
        self.line_began = is_anyone_waiting.then(|| self.line_began.unwrap_or(now));
    }

    pub fn is_long(&self, now: Moment) -> bool {
        self.line_began.is_some_and(|then| now - then > LONG_WAIT)
    }

    /// An overloaded server has no time between its steps, and must still let in the clients of one that
    /// has failed. So arrivals may take half as long as the last step `took`.
    pub fn note_step(&mut self, took: Duration) {
        self.when_slow = if took > SLOW_STEP { took / 2 } else { Duration::ZERO };
    }

    /// A round begins, with so much time to `spare` before the next step. This share of the latest callers were `returning`
    /// from a lost connection.
    pub fn plan(&mut self, spare: Duration, returning: f32) {
        let slices = returning * SLICES_FOR_RETURNS;
        self.time = spare.clamp(LEAST_SLICE, SLICE).max(SLICE.mul_f32(slices)).max(self.when_slow);
        self.batch = (AT_A_TIME as f32 * slices.max(1.0)) as usize;
    }

    pub fn has_unserved(&self) -> bool {
        !self.unserved.is_empty()
    }

    /// Serves sockets for one slice of time, and these `ready` ones last. `serve` returns how long the round has taken.
    pub fn serve(&mut self, ready: Vec<usize>, mut serve: impl FnMut(usize) -> Duration) {
        for key in ready {
            if !self.unserved.contains(&key) {
                self.unserved.push_back(key);
            }
        }
        while self.unserved.pop_front().is_some_and(|key| serve(key) < self.time) {}
    }

    /// How many more callers to accept.
    pub fn allowance(&self) -> usize {
        if self.has_unserved() { 0 } else { self.batch }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The sockets that one round serves, if a handshake takes so long.
    fn round(intake: &mut Intake, ready: Range<usize>, handshake_us: u64) -> Vec<usize> {
        let mut served = Vec::new();
        intake.serve(ready.collect(), |key| {
            served.push(key);
            Duration::from_micros(handshake_us * served.len() as u64)
        });
        served
    }

    #[test]
    fn a_line_is_long_only_if_it_has_not_been_empty_for_a_second() {
        let mut intake = Intake::new();
        let rounds =
            [(0, true), (900, false), (1800, true), (2700, true), (2900, true), (3000, false)];
        let are_long = rounds.map(|(ms, is_anyone_waiting)| {
            intake.note_line(Moment(ms * 1000), is_anyone_waiting);
            intake.is_long(Moment(ms * 1000))
        });
        assert_eq!(are_long, [false, false, false, false, true, false]);
    }

    #[test]
    fn those_who_have_lost_a_connection_come_in_four_times_as_fast_as_logins() {
        let [logins, returns] = [0.1, 1.0].map(|share| {
            let mut intake = Intake::new();
            intake.plan(timing::STEP, share);
            [intake.allowance(), round(&mut intake, 0..1000, 210).len()]
        });
        assert_eq!([logins, returns], [[16, 20], [64, 77]]);
    }

    #[test]
    fn logins_hold_up_a_step_that_is_due_by_a_millisecond_even_on_a_front_that_is_full() {
        let mut intake = Intake::new();
        intake.note_step(Duration::from_millis(25));
        intake.plan(Duration::ZERO, 0.0);
        assert_eq!(round(&mut intake, 0..1000, 100).len(), 10);
    }

    #[test]
    fn slow_handshakes_are_taken_one_at_a_time_unless_steps_are_slow_too() {
        let intake = &mut Intake::new();
        assert_eq!(round(intake, 0..32, 100).len(), 32);
        assert_eq!([round(intake, 0..32, 5000), round(intake, 1..32, 5000)], [[0], [1]]);
        assert_eq!(intake.allowance(), 0);
        intake.note_step(Duration::from_millis(200));
        intake.plan(Duration::ZERO, 0.0);
        assert_eq!([(); 2].map(|()| round(intake, 0..0, 5000).len()), [20, 10]);
        assert_eq!(intake.allowance(), AT_A_TIME);
    }
}
