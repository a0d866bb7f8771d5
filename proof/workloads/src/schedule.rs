//! Many tracks' changes, merged in order of time.

use std::{cmp::Reverse, collections::BinaryHeap, mem};

use meridian_index::prefetch;
use meridian_world::HashMap;

use crate::{Changes, Script, Timed, Track};

/// A track is fetched from memory this many changes before its turn.
const LOOK_AHEAD: usize = 12;

/// A script's changes up to its end, in order of time, each with its track's position in
/// [`Script::tracks`]. The same script always gives the same order.
#[derive(Debug)]
pub struct Schedule {
    duration_ms: u32,
    now_ms: u32,
    /// Those that are played, each with its position in the script. The lists point into this.
    tracks: Vec<(usize, Changes)>,
    /// Those that are due at `now_ms`, and how many of them have had their turn.
    now: Vec<u32>,
    taken: usize,
    /// Lists that have been used up, for their memory.
    spare: Vec<Vec<u32>>,
    /// Tracks by the millisecond of their next change.
    later: HashMap<u32, Vec<u32>>,
    /// The keys of `later`.
    later_ms: BinaryHeap<Reverse<u32>>,
}

impl Schedule {
    /// The changes of those tracks that `plays` picks.
    pub fn new(script: &Script, mut plays: impl FnMut(&Track) -> bool) -> Self {
        let played = script.tracks.iter().enumerate().filter(|(_, track)| plays(track));
        let mut schedule = Self {
            duration_ms: script.duration_ms,
            now_ms: 0,
            tracks: played.map(|(position, track)| (position, track.changes())).collect(),
            now: Vec::new(),
            taken: 0,
            spare: Vec::new(),
            later: HashMap::default(),
            later_ms: BinaryHeap::new(),
        };
        for track in 0..schedule.tracks.len() as u32 {
            schedule.file(track);
        }
        schedule
    }

    /// When the next change is due, if any is left.
    #[inline]
    pub fn next_ms(&self) -> Option<u32> {
        match self.now.len() - self.taken {
            0 => self.later_ms.peek().map(|earliest| earliest.0),
            _ => Some(self.now_ms),
        }
    }

    /// The next change, if it is due at `t_ms` or earlier.
    #[inline]
    pub fn pop_due(&mut self, t_ms: u32) -> Option<(usize, Timed)> {
        if self.next_ms()? <= t_ms { self.next() } else { None }
    }

    fn file(&mut self, track: u32) {
        let (_, changes) = &self.tracks[track as usize];
        if let Some(t_ms) = changes.next_ms().filter(|&t_ms| t_ms <= self.duration_ms) {
            let list =
                self.later.entry(t_ms).or_insert_with(|| self.spare.pop().unwrap_or_default());
            if list.is_empty() {
                self.later_ms.push(Reverse(t_ms));
            }
            list.push(track);
        }
    }
}

impl Iterator for Schedule {
    type Item = (usize, Timed);

    fn next(&mut self) -> Option<Self::Item> {
        if self.taken == self.now.len() {
            let Reverse(t_ms) = self.later_ms.pop()?;
            let due = self.later.remove(&t_ms).expect("each time has its list");
            due.iter().take(LOOK_AHEAD).for_each(|&track| prefetch(&self.tracks[track as usize]));
            self.now.clear();
            self.spare.push(mem::replace(&mut self.now, due));
            (self.now_ms, self.taken) = (t_ms, 0);
        }
        if let Some(&coming) = self.now.get(self.taken + LOOK_AHEAD) {
            prefetch(&self.tracks[coming as usize]);
        }
        let track = self.now[self.taken];
        self.taken += 1;
        let (position, changes) = &mut self.tracks[track as usize];
        let next = (*position, changes.next()?);
        self.file(track);
        Some(next)
    }
}
