//! The edge index, driven as a server drives it.

use meridian_index::{Eye, Index, Look};

use super::{Answer, Contender, Tick, Trace};

pub struct Edge {
    index: Index,
    eyes: Vec<Eye>,
    look: Look,
}

impl Edge {
    pub fn new(trace: &Trace) -> Self {
        let eyes = (0..trace.viewer_count).map(|_| Eye::default()).collect();
        Self { index: Index::new(&trace.world), eyes, look: Look::default() }
    }
}

impl Contender for Edge {
    fn warm_up(&mut self, ticks: &[Tick]) {
        for tick in ticks {
            self.play(tick, &mut vec![Answer::default(); tick.viewers.len()]);
        }
    }

    fn play(&mut self, tick: &Tick, answers: &mut [Answer]) {
        for &(key, pose) in &tick.changes {
            match pose {
                Some(pose) => self.index.set(key, pose.place, pose.size_mm),
                None => self.index.remove(key),
            }
        }
        self.index.advance();
        let mut eyes: Vec<_> = self.eyes.iter_mut().map(Some).collect();
        let mut by_cell = Vec::with_capacity(tick.viewers.len());
        for (at, viewer) in tick.viewers.iter().enumerate() {
            let eye = eyes[viewer.number].take().expect("a viewer looks once a tick");
            if viewer.before.is_none() {
                *eye = Eye::default();
            }
            eye.aim(viewer.after);
            by_cell.push((self.index.square_at(viewer.after), at, eye));
        }
        by_cell.sort_unstable_by_key(|&(square, ..)| square);
        // A server prepares a dozen cells at a step, so they are still in cache when it looks.
        for cell in by_cell.chunk_by_mut(|a, b| a.0 == b.0) {
            self.index.prepare(&mut Vec::from_iter(cell.iter_mut().map(|(.., eye)| &mut **eye)));
            cell.sort_unstable_by_key(|(.., eye)| eye.order());
            for (_, at, eye) in cell {
                self.index.look(eye, &mut self.look);
                self.look.entered().for_each(|key| answers[*at].note(key, false, true));
                self.look.left().for_each(|key| answers[*at].note(key, true, false));
            }
        }
    }
}
