//! Which step of the tick each viewer is served in.
//!
//! A cell is brought up to date for every step in which one of its viewers is due, so neighbours
//! go together. The more of them do, the more work their neighbourhood shares. But steps should
//! be even, so a crowd is spread over as many as that takes.
//!
//! A cell's viewers that have several steps are parted by place: each joins the step whose viewers' centre is
//! nearest. The closer together a row's viewers stand, the fewer objects it must deal with.

use std::cmp::Reverse;

use meridian_index::Square;
use meridian_world::{HashMap, Place};

use crate::Step;

/// So many viewers of one cell go together, however full their step is.
const BATCH: u32 = 128;
/// More of them join a step until it exceeds the mean by this part of it.
const UNEVENNESS: u32 = 16;
/// Fewer viewers of one cell and step draw no others to them.
const LEAST_TO_DRAW: u32 = 32;
/// A change of step empties a viewer's lists. So it waits until it is this far into another step's ground.
const MARGIN_MM: f32 = 4_000.0;
/// And no more than so many do that in one step.
const STRAYS_PER_STEP: u32 = 2;
/// A [district](crate::districts) is this power of two of cells across.
const DISTRICT_BITS: u32 = 2;

/// A viewer's cell, the length of its tick, and its step of that tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Turn {
    pub square: Square,
    pub tick: Step,
    phase: usize,
}

/// The viewers of one cell that have one phase.
#[derive(Clone, Copy, Debug, Default)]
struct Part {
    count: u32,
    /// About where they stand.
    centre: [f32; 3],
}

impl Part {
    fn note(&mut self, place: [f32; 3]) {
        for (centre, along) in self.centre.iter_mut().zip(place) {
            *centre += (along - *centre) / self.count as f32;
        }
    }
}

#[derive(Debug)]
struct Cell {
    /// Places are measured from here, since a float is too coarse for the whole land.
    origin: Place,
    /// By phase.
    parts: Vec<Part>,
}

impl Cell {
    fn offset_of(&self, Place { x, y, z }: Place) -> [f32; 3] {
        let pairs = [(x, self.origin.x), (y, self.origin.y), (z, self.origin.z)];
        pairs.map(|(to, from)| to.wrapping_sub(from).cast_signed() as f32)
    }

    /// The phase with the nearest centre, of those that draw viewers and `have_room`.
    fn nearest(&self, place: [f32; 3], have_room: impl Fn(usize) -> bool) -> Option<usize> {
        let draws = |&phase: &usize| self.parts[phase].count >= LEAST_TO_DRAW && have_room(phase);
        let distance = |&phase: &usize| distance_squared(self.parts[phase].centre, place).to_bits();
        (0..self.parts.len()).filter(draws).min_by_key(distance)
    }
}

fn distance_squared(from: [f32; 3], to: [f32; 3]) -> f32 {
    from.into_iter().zip(to).map(|(from, to)| (to - from) * (to - from)).sum()
}

/// Of the viewers with one length of tick, how many have each phase: in all, and in each cell.
#[derive(Debug)]
pub(crate) struct Stagger {
    all: Vec<u32>,
    cells: HashMap<Square, Cell>,
    /// The last step in which any viewer changed its phase for a nearer one, and how many did.
    strays: (Step, u32),
}

impl Stagger {
    pub fn new(tick: Step) -> Self {
        Self { all: vec![0; tick as usize], cells: HashMap::default(), strays: (0, 0) }
    }

    /// A phase that has more viewers than this is full.
    fn limit(&self) -> u32 {
        let mean = self.all.iter().sum::<u32>() / self.all.len() as u32;
        mean + mean / UNEVENNESS
    }

    pub fn take_turn(&mut self, square: Square, place: Place) -> Turn {
        let (limit, all) = (self.limit(), &mut self.all);
        let new = || Cell { origin: place, parts: vec![Part::default(); all.len()] };
        let cell = self.cells.entry(square).or_insert_with(new);
        let (place, here) = (cell.offset_of(place), |phase: usize| cell.parts[phase].count);
        let has_room = |phase| here(phase) < BATCH || all[phase] <= limit;
        let cost = |&phase: &usize| (!has_room(phase), Reverse(here(phase)), all[phase]);
        let phase = cell.nearest(place, has_room).or_else(|| (0..all.len()).min_by_key(cost));
        let phase = phase.expect("a tick has at least one step");
        all[phase] += 1;
        cell.parts[phase].count += 1;
        cell.parts[phase].note(place);
        Turn { square, tick: all.len() as Step, phase }
    }

    /// Notes where a viewer stands in step `now`. Returns whether it should leave its turn, and take a nearer one.
    pub fn review(&mut self, Turn { square, phase, .. }: Turn, place: Place, now: Step) -> bool {
        let limit = self.limit();
        let cell = self.cells.get_mut(&square).expect("it has a turn there");
        let place = cell.offset_of(place);
        cell.parts[phase].note(place);
        let Some(nearest) = cell.nearest(place, |it| it == phase || self.all[it] <= limit) else {
            return false;
        };
        let [own, other] = [phase, nearest].map(|it| cell.parts[it].centre);
        let gain = distance_squared(own, place) - distance_squared(other, place);
        let strays = if self.strays.0 == now { self.strays.1 } else { 0 };
        let is_astray = gain > 2.0 * MARGIN_MM * distance_squared(own, other).sqrt();
        let leaves = is_astray && strays < STRAYS_PER_STEP;
        self.strays = (now, strays + u32::from(leaves));
        leaves
    }

    pub fn leave(&mut self, Turn { square, phase, .. }: Turn) {
        self.all[phase] -= 1;
        if let Some(cell) = self.cells.get_mut(&square) {
            cell.parts[phase].count -= 1;
            if cell.parts.iter().all(|part| part.count == 0) {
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
            let mut stagger = Stagger::new(5);
            (0..5000)
                .for_each(|viewer| _ = stagger.take_turn([viewer % cells, 0], Place::default()));
            assert!(stagger.all.iter().all(|&count| count <= 1063), "{:?}", stagger.all);
            let refreshes =
                stagger.cells.values().flat_map(|it| &it.parts).filter(|it| it.count > 0).count();
            assert_eq!(refreshes, 5);
        }
    }
}
