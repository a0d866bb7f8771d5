//! Whether a game is falling behind its frames.
//!
//! A game that merely polls seldom finds the newest state at each poll, and would only lose by being sent
//! fewer frames. One that takes too long over each frame finds more of them at every poll.

/// So many ever larger batches, with no idle poll between them, are no accident of timing.
const RISES_TO_BE_BEHIND: u8 = 4;

/// The polls since the last one that found no frame.
#[derive(Default)]
pub struct Lag {
    largest_batch: u64,
    rises: u8,
}

impl Lag {
    pub fn note_poll(&mut self, frames: u64) {
        if frames == 0 {
            *self = Self::default();
        } else if frames > self.largest_batch {
            *self = Self { largest_batch: frames, rises: self.rises.saturating_add(1) };
        }
    }

    pub fn is_behind(&self) -> bool {
        self.rises >= RISES_TO_BE_BEHIND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_behind_after(batches: &[u64]) -> bool {
        let mut lag = Lag::default();
        batches.iter().for_each(|&frames| lag.note_poll(frames));
        lag.is_behind()
    }

    #[test]
    fn only_a_game_whose_batches_grow_is_behind_and_it_stays_so_until_it_has_time_to_spare() {
        assert!(!is_behind_after(&[1, 10, 10, 11, 9, 10, 11]));
        assert!(!is_behind_after(&[1, 0, 1, 50, 2, 0, 1]));
        assert!(is_behind_after(&[1, 1, 2, 2, 3, 4, 1, 1]));
        assert!(!is_behind_after(&[1, 1, 2, 2, 3, 4, 1, 0]));
    }
}
