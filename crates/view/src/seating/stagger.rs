//! Which step of the tick each viewer is served in.
//!
//! A cell is brought up to date for every step in which one of its viewers is due, so neighbours
//! go together. The more of them do, the more work their neighbourhood shares. But steps should
//! be even, so a crowd is spread over as many as that takes.

use std::cmp::Reverse;

use meridian_index::Square;
use meridian_world::HashMap;

use crate::Step;

/// Viewers beyond a batch join a step until it exceeds the mean by this part of it.
const UNEVENNESS: u32 = 16;
/// A [district](crate::seating::districts) is this power of two of cells across.
const DISTRICT_BITS: u32 = 2;

/// A viewer's cell, the length of its tick, and its step of that tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Turn {
    pub square: Square,
    pub tick: Step,
    phase: usize,
}

/// Of the viewers with one length of tick, how many have each phase: in all, and in each cell.
#[derive(Debug)]
pub(crate) struct Stagger {
    /// So many viewers of one cell go together, however full their step is.
    batch: u32,
    all: Vec<u32>,
    cells: HashMap<Square, Vec<u32>>,
}

impl Stagger {
    pub fn new(tick: Step, batch: u32) -> Self {
        Self { batch, all: vec![0; tick as usize], cells: HashMap::default() }
    }

    pub fn take_turn(&mut self, square: Square) -> Turn {
        let here = self.cells.entry(square).or_insert_with(|| vec![0; self.all.len()]);
        let mean = self.all.iter().sum::<u32>() / self.all.len() as u32;
        // A cell that is in every step anyway can be used to make them even.
        let is_everywhere = here.iter().all(|&count| count >= self.batch);
        let cost = |&phase: &usize| {
            let has_room = here[phase] < self.batch || self.all[phase] <= mean + mean / UNEVENNESS;
            let neighbours = if is_everywhere { 0 } else { here[phase] };
            (!has_room, Reverse(neighbours), self.all[phase])
        };
        let phase = (0..self.all.len()).min_by_key(cost).expect("a tick has at least one step");
        here[phase] += 1;
        self.all[phase] += 1;
        Turn { square, tick: self.all.len() as Step, phase }
    }

    pub fn leave(&mut self, Turn { square, phase, .. }: Turn) {
        self.all[phase] -= 1;
        if let Some(here) = self.cells.get_mut(&square) {
            here[phase] -= 1;
            if here.iter().all(|&count| count == 0) {
                self.cells.remove(&square);
            }
        }
    }
}

impl Turn {
    /// The same for all of its district.
    pub fn of_district(self) -> Self {
        Self { square: self.square.map(|it| it >> DISTRICT_BITS), ..self }
    }

    /// Its first step after `now`.
    pub fn next_step(self, now: Step) -> Step {
        now + self.tick - (now + self.tick - self.phase as Step) % self.tick
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_are_even_and_a_crowded_cell_is_in_as_few_as_that_allows() {
        for cells in [1, 5] {
            let mut stagger = Stagger::new(5, 128);
            (0..5000).for_each(|viewer| _ = stagger.take_turn([viewer % cells, 0]));
            assert!(stagger.all.iter().all(|&count| count <= 1063), "{:?}", stagger.all);
            let refreshes = stagger.cells.values().flatten().filter(|&&count| count > 0).count();
            assert_eq!(refreshes, 5);
        }
    }
}
