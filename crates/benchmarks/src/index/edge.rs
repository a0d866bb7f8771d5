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
        let mut by_cell = Vec::with_capacity(tick.viewers.len());
        for (at, viewer) in tick.viewers.iter().enumerate() {
            let eye = &mut self.eyes[viewer.number];
            if viewer.before.is_none() {
                *eye = Eye::default();
            }
            self.index.aim(eye, viewer.after);
            by_cell.push((self.index.square_at(viewer.after), at));
        }
        self.index.prepare();
        by_cell.sort_unstable_by_key(|&(square, _)| square);
        for (_, at) in by_cell {
            self.index.look(&mut self.eyes[tick.viewers[at].number], &mut self.look);
            self.look.entered().for_each(|key| answers[at].note(key, false, true));
            self.look.left().for_each(|key| answers[at].note(key, true, false));
        }
    }
}
