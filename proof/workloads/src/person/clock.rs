//! When a game sends its moves.

use rand::{RngExt, seq::IndexedRandom};

use super::Dice;

const FRAMES_PER_S: [f64; 6] = [30.0, 30.0, 60.0, 60.0, 60.0, 120.0];
/// The share of sends that a long frame holds up.
const HITCHES: f64 = 0.005;

/// A timer that runs a little slow, and that the game looks at once a frame.
#[derive(Clone, Debug)]
pub struct SendClock {
    /// How long a second lasts by it.
    second_ms: f64,
    frame_ms: f64,
    due_ms: f64,
    next_ms: u32,
}

impl SendClock {
    pub fn new(dice: &mut Dice) -> Self {
        let frame_ms = 1000.0 / FRAMES_PER_S.choose(dice).expect("there are frame rates");
        Self { second_ms: dice.random_range(1000.0..1030.0), frame_ms, due_ms: 0.0, next_ms: 0 }
    }

    /// When the game next sends, if it has anything to send.
    pub fn next_ms(&self) -> u32 {
        self.next_ms
    }

    /// Starts the timer afresh after `t_ms`, in any phase.
    pub fn restart(&mut self, t_ms: u32, hz: u8, dice: &mut Dice) {
        self.due_ms =
            f64::from(t_ms) + 1.0 + dice.random_range(0.0..self.second_ms / f64::from(hz));
        self.next_ms = self.due_ms as u32;
    }

    /// Returns [`Self::next_ms`], and goes on to the time after it, at about `hz` sends a second.
    pub fn tick(&mut self, hz: u8, dice: &mut Dice) -> u32 {
        self.due_ms += self.second_ms / f64::from(hz);
        if dice.random_bool(HITCHES) {
            self.due_ms += dice.random_range(30.0..250.0);
        }
        let next_ms = (self.due_ms + dice.random_range(0.0..self.frame_ms)) as u32;
        std::mem::replace(&mut self.next_ms, next_ms)
    }
}
