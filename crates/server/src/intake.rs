//! Which callers a front lets in, and how many at a time.
//!
//! Each is about to cost a TLS handshake, which takes from a tenth of a millisecond to ten, depending on
//! the certificate. A step must not wait for many of those, so the rest wait in line.
//!
//! A client gives an attempt up after some seconds, and makes another. In a line as long as that, everybody would
//! hang up in the middle of the handshake. So a long line is served from its end.

use std::{collections::VecDeque, time::Duration};

use meridian_world::Moment;

/// Bounds the handshakes by which a step can be late, if they are quick.
pub const MOST_AT_A_TIME: usize = 32;
/// A round of arrivals should take no longer.
const SLICE: Duration = Duration::from_millis(4);

/// A line is long once its first caller has waited so long.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// After this a caller has most likely given up, and makes room if any is needed.
const HOPELESS_WAIT: Duration = Duration::from_secs(5);

pub struct Intake<C> {
    /// Each with the time at which it came.
    line: VecDeque<(Moment, C)>,
    at_a_time: usize,
    /// How many the last round let in.
    admitted: usize,
    slice: Duration,
}

impl<C> Intake<C> {
    pub fn new() -> Self {
        Self { line: VecDeque::new(), at_a_time: 1, admitted: 0, slice: SLICE }
    }

    pub fn push(&mut self, now: Moment, caller: C) {
        self.line.push_back((now, caller));
    }

    pub fn waiting(&self) -> usize {
        self.line.len()
    }

    pub fn is_long(&self, now: Moment) -> bool {
        self.line.front().is_some_and(|(came, _)| now - *came > LONG_WAIT)
    }

    /// Hangs up on those who have waited too long to be still there.
    pub fn make_room(&mut self, now: Moment) {
        self.line.drain(..self.line.partition_point(|(came, _)| now - *came > HOPELESS_WAIT));
    }

    /// An overloaded server has no time between its steps, and must still let in the clients of one that
    /// has failed. So arrivals may take half as long as the last step `took`.
    pub fn note_step(&mut self, took: Duration) {
        self.slice = SLICE.max(took / 2);
    }

    /// Serving those who were let in before `took` so long. Returns the next, of whom there is `room` for so many.
    pub fn admit(&mut self, now: Moment, took: Duration, room: usize) -> Vec<C> {
        if took > self.slice {
            self.at_a_time = (self.at_a_time as f32 * self.slice.div_duration_f32(took)) as usize;
        } else if self.admitted >= self.at_a_time && 2 * took < self.slice {
            self.at_a_time *= 2;
        }
        self.at_a_time = self.at_a_time.clamp(1, MOST_AT_A_TIME);
        self.admitted = self.at_a_time.min(room).min(self.line.len());
        let first = if self.is_long(now) { self.line.len() - self.admitted } else { 0 };
        self.line.drain(first..first + self.admitted).map(|(_, caller)| caller).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are let in at each round of a rush, if a handshake takes so long.
    fn rounds(intake: &mut Intake<()>, handshake_us: u64) -> [usize; 7] {
        (0..200).for_each(|_| intake.push(Moment(0), ()));
        [(); _].map(|()| {
            let took = Duration::from_micros(handshake_us * intake.admitted as u64);
            intake.admit(Moment(0), took, usize::MAX).len()
        })
    }

    #[test]
    fn a_server_with_time_for_one_caller_in_three_spends_it_on_those_who_have_not_hung_up() {
        let mut intake = Intake::new();
        for now in (0..300).map(|round| Moment(round * 200_000)) {
            (0..3).for_each(|_| intake.push(now, now));
            let [came] = intake.admit(now, 2 * SLICE, usize::MAX)[..] else {
                panic!("one a round")
            };
            assert!(now - came <= LONG_WAIT);
            intake.make_room(now);
            assert!(intake.waiting() < 80);
        }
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
