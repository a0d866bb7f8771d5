//! The rule for every pair, before the tick and after it. It shares no code with the others.

use meridian_world::{Place, Sight, Threshold};

use super::{Answer, Contender, Tick, Trace};

type Body = Option<(Place, Sight)>;

pub struct Brute {
    threshold: Threshold,
    before: Vec<Body>,
    after: Vec<Body>,
}

impl Brute {
    pub fn new(trace: &Trace) -> Self {
        let after = vec![None; trace.key_count];
        Self { threshold: trace.world.threshold, before: after.clone(), after }
    }

    fn apply(&mut self, tick: &Tick) {
        self.before.clone_from(&self.after);
        for &(key, pose) in &tick.changes {
            self.after[key as usize] =
                pose.map(|pose| (pose.place, self.threshold.sight(pose.size_mm)));
        }
    }
}

impl Contender for Brute {
    fn warm_up(&mut self, ticks: &[Tick]) {
        ticks.iter().for_each(|tick| self.apply(tick));
    }

    fn play(&mut self, tick: &Tick, answers: &mut [Answer]) {
        self.apply(tick);
        let sees = |from: Place, body: &Body| {
            body.is_some_and(|(place, sight)| sight.reaches(place.distance_squared(from)))
        };
        for (viewer, answer) in tick.viewers.iter().zip(answers) {
            for ((before, after), key) in self.before.iter().zip(&self.after).zip(0..) {
                let was_visible = viewer.before.is_some_and(|from| sees(from, before));
                if was_visible != sees(viewer.after, after) {
                    answer.note(key, was_visible, !was_visible);
                }
            }
        }
    }
}
