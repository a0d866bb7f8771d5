//! Enters and leaves without any sets: only an object whose shell a viewer touches can have come
//! or gone, so apply the rule to those, before the tick and after it.
//!
//! That is all that this benchmark asks, but less than a server needs. It doesn't say which visible
//! objects changed, and it can't serve a viewer that has skipped a tick.

use meridian_world::Place;

use super::{
    Answer, Contender, Tick, Trace,
    motions::{Finder, Motions, by_cube},
    shells::{Probe, Shells},
    trace::Viewer,
};

/// A viewer that goes farther in one tick has teleported.
const STRIDE_MM: u64 = 8000;

pub struct Setless<F> {
    finder: F,
    motions: Motions,
    group_m: u32,
}

impl<F: Finder> Setless<F> {
    pub fn new(trace: &Trace, finder: F, group_m: u32) -> Self {
        Self { finder, motions: Motions::new(trace), group_m }
    }

    fn apply(&mut self, tick: &Tick) {
        self.motions.apply(tick);
        self.finder.update(&self.motions);
    }

    fn look(&self, tick: &Tick, answers: &mut [Answer]) {
        let [mut shared, mut own] = <[Shells; 2]>::default();
        let mut walkers: Vec<(usize, [Place; 2])> = Vec::new();
        for group in by_cube(tick, self.group_m).chunk_by(|a, b| a.0 == b.0) {
            walkers.clear();
            for &(_, at) in group {
                let viewer @ Viewer { before, after, .. } = &tick.viewers[at];
                match before.filter(|before| before.distance_squared(*after) <= STRIDE_MM.pow(2)) {
                    Some(before) => walkers.push((at, [before, *after])),
                    None => answers[at] = self.arrive(viewer, &mut own),
                }
            }
            if walkers.is_empty() {
                continue;
            }
            let probe = Probe::around(walkers.iter().flat_map(|&(_, places)| places), false);
            shared.clear(walkers.len() == 1);
            self.finder.find(&self.motions, &probe, &mut shared);
            if let [(at, places)] = walkers[..] {
                answers[at] = self.walk(places, &shared);
                continue;
            }
            for &(at, places) in &walkers {
                own.clear(true);
                let all = 0..shared.keys().len();
                shared.select(&[all], &Probe::around(places, false), &mut own);
                answers[at] = self.walk(places, &own);
            }
        }
    }

    fn walk(&self, [from, to]: [Place; 2], touched: &Shells) -> Answer {
        let mut answer = Answer::default();
        for &key in touched.keys() {
            let [before, after] = &self.motions.states[key as usize];
            answer.note(key, before.is_seen(from), after.is_seen(to));
        }
        answer
    }

    /// After a login or a teleport, enters are all near the new place, and leaves near the old.
    fn arrive(&self, viewer: &Viewer, found: &mut Shells) -> Answer {
        let mut answer = Answer::default();
        for (place, is_new) in [(Some(viewer.after), true), (viewer.before, false)] {
            let Some(place) = place else { continue };
            found.clear(true);
            self.finder.find(&self.motions, &Probe::around([place], true), found);
            for &key in found.keys() {
                let [before, after] = &self.motions.states[key as usize];
                if after.is_seen(viewer.after) == is_new {
                    answer.note(
                        key,
                        viewer.before.is_some_and(|from| before.is_seen(from)),
                        is_new,
                    );
                }
            }
        }
        answer
    }
}

impl<F: Finder> Contender for Setless<F> {
    fn warm_up(&mut self, ticks: &[Tick]) {
        ticks.iter().for_each(|tick| self.apply(tick));
    }

    fn play(&mut self, tick: &Tick, answers: &mut [Answer]) {
        self.apply(tick);
        self.look(tick, answers);
    }
}
