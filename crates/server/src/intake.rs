//! Which callers a front serves between two steps.
//!
//! Each is about to cost a TLS handshake, which takes from a tenth of a millisecond to ten, depending on
//! the certificate. A step must not wait for many of those, so the rest wait in line.
//!
//! A client gives an attempt up after some seconds, and makes another. In a line as long as that, everybody would
//! hang up in the middle of the handshake. So a long line is served from its end.

use std::{collections::VecDeque, time::Duration};

use meridian_world::Moment;

/// So many leave the line together. Their handshakes must all be over before any of them gives up.
const AT_A_TIME: usize = 16;
/// A round of arrivals should take no longer.
const SLICE: Duration = Duration::from_millis(4);

/// A line is long once its first caller has waited so long.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// After this a caller has most likely given up, and makes room if any is needed.
const HOPELESS_WAIT: Duration = Duration::from_secs(5);

pub struct Intake<C> {
    /// Each with the time at which it came.
    line: VecDeque<(Moment, C)>,
    /// The sockets of those who were let in, and have sent something since. The doorway bounds it.
    unserved: VecDeque<usize>,
    slice: Duration,
}

impl<C> Intake<C> {
    pub fn new() -> Self {
        Self { line: VecDeque::new(), unserved: VecDeque::new(), slice: SLICE }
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
        while self.unserved.pop_front().is_some_and(|key| serve(key) < self.slice) {}
    }

    /// The next callers, if the last have all been served. There is `room` for so many.
    pub fn admit(&mut self, now: Moment, room: usize) -> Vec<C> {
        let count = if self.has_unserved() { 0 } else { AT_A_TIME.min(room).min(self.line.len()) };
        let first = if self.is_long(now) { self.line.len() - count } else { 0 };
        self.line.drain(first..first + count).map(|(_, caller)| caller).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The sockets that one round serves, if a handshake takes so long.
    fn round(intake: &mut Intake<()>, ready: Range<usize>, handshake_us: u64) -> Vec<usize> {
        let mut served = Vec::new();
        intake.serve(ready.collect(), |key| {
            served.push(key);
            Duration::from_micros(handshake_us * served.len() as u64)
        });
        served
    }

    #[test]
    fn a_server_with_time_for_one_caller_in_three_spends_it_on_those_who_have_not_hung_up() {
        let mut intake = Intake::new();
        for now in (0..300).map(|round| Moment(round * 200_000)) {
            (0..3).for_each(|_| intake.push(now, now));
            let [came] = intake.admit(now, 1)[..] else { panic!("one a round") };
            assert!(now - came <= LONG_WAIT);
            intake.make_room(now);
            assert!(intake.waiting() < 80);
        }
    }

    #[test]
    fn slow_handshakes_are_taken_one_at_a_time_unless_steps_are_slow_too() {
        let intake = &mut Intake::new();
        intake.push(Moment(0), ());
        assert_eq!(round(intake, 0..32, 100).len(), 32);
        assert_eq!([round(intake, 0..32, 5000), round(intake, 1..32, 5000)], [[0], [1]]);
        assert_eq!(intake.admit(Moment(0), 1), []);
        intake.note_step(Duration::from_millis(200));
        assert_eq!([(); 2].map(|()| round(intake, 0..0, 5000).len()), [20, 10]);
        assert_eq!(intake.admit(Moment(0), 1), [()]);
    }
}
