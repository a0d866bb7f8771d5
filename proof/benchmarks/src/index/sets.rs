//! The usual way to use an index: find each viewer's whole set, and compare it with the last.

use meridian_index::Key;

use super::{
    Answer, Contender, Tick, Trace,
    motions::{Finder, Motions, by_cube},
    shells::{Probe, Shells},
};

pub struct Sets<F> {
    finder: F,
    motions: Motions,
    group_m: u32,
    /// By viewer's number.
    sets: Vec<Vec<Key>>,
    /// By key. All false between viewers.
    was_seen: Vec<bool>,
}

impl<F: Finder> Sets<F> {
    pub fn new(trace: &Trace, finder: F, group_m: u32) -> Self {
        let (sets, was_seen) = (vec![Vec::new(); trace.viewer_count], vec![false; trace.key_count]);
        Self { finder, motions: Motions::new(trace), group_m, sets, was_seen }
    }

    fn apply(&mut self, tick: &Tick) {
        self.motions.apply(tick);
        self.finder.update(&self.motions);
    }

    fn look(&mut self, tick: &Tick, answers: &mut [Answer]) {
        let [mut shared, mut surely, mut maybe] = <[Shells; 3]>::default();
        let mut seen = Vec::new();
        for group in by_cube(tick, self.group_m).chunk_by(|a, b| a.0 == b.0) {
            let probe = Probe::around(group.iter().map(|&(_, at)| tick.viewers[at].after), true);
            shared.clear(false);
            self.finder.find(&self.motions, &probe, &mut shared);
            for &(_, at) in group {
                let viewer = &tick.viewers[at];
                shared.split(Probe::around([viewer.after], true), &mut surely, &mut maybe);
                let is_seen =
                    |key: &&Key| self.motions.states[**key as usize][1].is_seen(viewer.after);
                seen.clear();
                seen.extend_from_slice(surely.keys());
                seen.extend(maybe.keys().iter().filter(is_seen));

                let set = &mut self.sets[viewer.number];
                let old = if viewer.before.is_some() { &set[..] } else { &[] };
                answers[at] = difference(old, &seen, &mut self.was_seen);
                set.clear();
                set.reserve_exact(seen.len().next_multiple_of(64));
                set.extend_from_slice(&seen);
            }
        }
    }
}

fn difference(old: &[Key], new: &[Key], was_seen: &mut [bool]) -> Answer {
    let mut answer = Answer::default();
    old.iter().for_each(|&key| was_seen[key as usize] = true);
    for &key in new {
        if !std::mem::take(&mut was_seen[key as usize]) {
            answer.note(key, false, true);
        }
    }
    let mut left = old.len() + answer.count as usize - new.len();
    for &key in old {
        if left == 0 {
            break;
        } else if was_seen[key as usize] {
            was_seen[key as usize] = false;
            answer.note(key, true, false);
            left -= 1;
        }
    }
    answer
}

impl<F: Finder> Contender for Sets<F> {
    fn warm_up(&mut self, ticks: &[Tick]) {
        let Some((last, earlier)) = ticks.split_last() else { return };
        earlier.iter().for_each(|tick| self.apply(tick));
        self.play(last, &mut vec![Answer::default(); last.viewers.len()]);
    }

    fn play(&mut self, tick: &Tick, answers: &mut [Answer]) {
        self.apply(tick);
        self.look(tick, answers);
    }
}
