//! The lanes that wait for room in one window, and the order in which they get it.
//!
//! A log entry costs about the same for one shipment as for thirty, and so does the entry that takes their confirmations.
//! So lanes go in *tiles*: the same few sources, for each of the same few targets.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::RegionId;

use super::flight::Progress;

/// A tile has so many sources, and so many targets.
const TILE_SIDE: usize = 32;

/// The lanes that wait to go to one target, by their sources.
#[derive(Default)]
pub(super) struct Sources {
    waiting: BTreeMap<RegionId, Progress>,
    /// They take turns, and this one's is next.
    next: RegionId,
    /// Whether the target is in a [`Line`].
    is_in_line: bool,
}

impl Sources {
    pub fn contains(&self, source: RegionId) -> bool {
        self.waiting.contains_key(&source)
    }

    /// For a lane that doesn't wait yet. `line` is the one to the target's owner, if it has any.
    pub fn insert(&mut self, lane: super::Lane, progress: Progress, line: Option<&mut Line>) {
        self.waiting.insert(lane.source, progress);
        if let Some(line) = line {
            line.lanes += 1;
            if !std::mem::replace(&mut self.is_in_line, true) {
                line.targets.push_back(lane.target);
            }
        }
    }

    pub fn remove(&mut self, source: RegionId, line: Option<&mut Line>) -> Option<Progress> {
        let progress = self.waiting.remove(&source)?;
        if let Some(line) = line {
            line.lanes -= 1;
        }
        Some(progress)
    }

    /// Its `target` has gained an owner.
    pub fn join(&mut self, target: RegionId, line: &mut Line) {
        self.is_in_line = !self.waiting.is_empty();
        line.lanes += self.waiting.len();
        line.targets.extend(self.is_in_line.then_some(target));
    }

    /// It has lost one.
    pub fn leave(&mut self, target: RegionId, line: &mut Line) {
        line.lanes -= self.waiting.len();
        if std::mem::take(&mut self.is_in_line) {
            line.targets.retain(|it| *it != target);
        }
    }
}

/// The targets that have lanes waiting, of those that one server owns.
#[derive(Default)]
pub(super) struct Line {
    targets: VecDeque<RegionId>,
    lanes: usize,
    /// How many lanes the first target has had in this turn.
    served: usize,
}

impl Line {
    pub fn lanes(&self) -> usize {
        self.lanes
    }

    pub fn first_target(&self) -> Option<RegionId> {
        self.targets.front().copied()
    }

    /// Takes the next of the first target's `sources`. If its turn is over instead, the line moves on.
    pub fn pop(&mut self, sources: &mut Sources) -> Option<(RegionId, Progress)> {
        let next = sources.waiting.range(sources.next..).next().map(|(source, _)| *source);
        if let Some(source) = next.filter(|_| self.served < TILE_SIDE) {
            (sources.next, self.served) = (RegionId(source.0 + 1), self.served + 1);
            return Some((source, sources.remove(source, Some(self))?));
        }
        let target = self.targets.pop_front()?;
        self.served = 0;
        if next.is_some() {
            self.targets.insert(self.targets.len().min(TILE_SIDE - 1), target);
        } else {
            (sources.next, sources.is_in_line) = (RegionId(0), !sources.waiting.is_empty());
            self.targets.extend(sources.is_in_line.then_some(target));
        }
        None
    }
}
