//! Many tracks' changes, merged in order of time.

use std::{collections::BTreeMap, vec};

use crate::{Changes, Script, Timed, Track};

/// A script's changes up to its end, in order of time, each with its track's position in
/// [`Script::tracks`]. The same script always gives the same order.
#[derive(Debug)]
pub struct Schedule {
    duration_ms: u32,
    now_ms: u32,
    now: vec::IntoIter<(usize, Changes)>,
    /// Tracks by the millisecond of their next change. They are moved from list to list, not
    /// pointed at, so that playing reads memory in order.
    later: BTreeMap<u32, Vec<(usize, Changes)>>,
}

impl Schedule {
    /// The changes of those tracks that `plays` picks.
    pub fn new(script: &Script, mut plays: impl FnMut(&Track) -> bool) -> Self {
        let mut schedule = Self {
            duration_ms: script.duration_ms,
            now_ms: 0,
            now: Vec::new().into_iter(),
            later: BTreeMap::new(),
        };
        for (position, track) in script.tracks.iter().enumerate() {
            if plays(track) {
                schedule.file(position, track.changes());
            }
        }
        schedule
    }

    /// When the next change is due, if any is left.
    #[inline]
    pub fn next_ms(&self) -> Option<u32> {
        match self.now.len() {
            0 => self.later.keys().next().copied(),
            _ => Some(self.now_ms),
        }
    }

    /// The next change, if it is due at `t_ms` or earlier.
    #[inline]
    pub fn pop_due(&mut self, t_ms: u32) -> Option<(usize, Timed)> {
        if self.next_ms()? <= t_ms { self.next() } else { None }
    }

    fn file(&mut self, position: usize, changes: Changes) {
        if let Some(t_ms) = changes.next_ms().filter(|&t_ms| t_ms <= self.duration_ms) {
            self.later.entry(t_ms).or_default().push((position, changes));
        }
    }
}

impl Iterator for Schedule {
    type Item = (usize, Timed);

    fn next(&mut self) -> Option<Self::Item> {
        if self.now.len() == 0 {
            let (t_ms, due) = self.later.pop_first()?;
            (self.now_ms, self.now) = (t_ms, due.into_iter());
        }
        let (position, mut changes) = self.now.next()?;
        let timed = changes.next()?;
        self.file(position, changes);
        Some((position, timed))
    }
}
