//! The two ends of the numbered channels through which records move between regions.
//!
//! Ownership moves at the one moment when the source commits a handoff to its outbox. All the rest
//! is delivery: the source's owner, whoever that is, resends until the target says that it has
//! admitted the handoff, and the target admits each number once. There is no abort.
//!
//! A forced recovery begins a new [epoch](crate::census), in which every channel starts afresh.
//! Its numbers start from the epoch's own, so they never go back and are never used twice.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::RegionId;
use serde::{Deserialize, Serialize};

use crate::{
    Shipment,
    handoff::{Handoff, Note},
};

/// What became of a shipment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// At least one handoff was new.
    Admitted,
    /// It had all come before. A new owner resends its whole outbox, so this is harmless.
    Repeat,
    /// An earlier handoff is still missing, so nothing was admitted.
    Gap,
}

/// Handoffs that their targets have not yet confirmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outbox {
    pub epoch: u64,
    /// The number of the first handoff that each target has not confirmed.
    pub confirmed: BTreeMap<RegionId, u64>,
    /// Only targets with something waiting have a queue.
    pub waiting: BTreeMap<RegionId, VecDeque<Handoff>>,
    /// How many of the waiting handoffs belong to a census.
    pub census_notes: usize,
    /// For each target, of all the handoffs that it has confirmed.
    pub checksums: Checksums,
}

/// One for each channel. Those that are 0 are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksums(pub BTreeMap<RegionId, u64>);

impl Checksums {
    /// What the one for `region` would be with some `more` handoffs.
    fn with<'a>(&self, region: RegionId, more: impl IntoIterator<Item = &'a Handoff>) -> u64 {
        let so_far = self.0.get(&region).copied().unwrap_or(0);
        more.into_iter().fold(so_far, |checksum, handoff| handoff.add_to(checksum))
    }

    fn add(&mut self, region: RegionId, handoffs: &[Handoff]) {
        if let checksum @ 1.. = self.with(region, handoffs) {
            self.0.insert(region, checksum);
        }
    }
}

impl Outbox {
    /// One with nothing waiting. A target that is not in `confirmed` has had nothing in this epoch.
    pub(crate) fn new(epoch: u64, confirmed: BTreeMap<RegionId, u64>) -> Self {
        Self { epoch, confirmed, ..Self::default() }
    }

    /// All that is waiting, each of which may or may not have been admitted.
    pub(crate) fn into_handoffs(self) -> impl Iterator<Item = Handoff> {
        self.waiting.into_values().flatten()
    }

    pub(crate) fn confirmed(&self, target: RegionId) -> u64 {
        self.confirmed.get(&target).copied().unwrap_or(self.epoch)
    }

    /// The number that the next handoff for `target` will get.
    pub(crate) fn next_sequence(&self, target: RegionId) -> u64 {
        self.confirmed(target) + self.waiting.get(&target).map_or(0, VecDeque::len) as u64
    }

    /// The checksum of the handoffs for `target` before a `number`, which it has not confirmed.
    /// `None` if there have not been so many.
    pub(crate) fn checksum_before(&self, target: RegionId, number: u64) -> Option<u64> {
        let count = number.checked_sub(self.confirmed(target))? as usize;
        let waiting = self.waiting.get(&target).into_iter().flatten().take(count);
        (number <= self.next_sequence(target)).then(|| self.checksums.with(target, waiting))
    }

    pub(crate) fn post(&mut self, target: RegionId, handoff: Handoff) {
        self.census_notes += usize::from(is_of_census(&handoff));
        self.waiting.entry(target).or_default().push_back(handoff);
    }

    /// Removes and returns the handoffs numbered below `admitted`.
    pub(crate) fn confirm(&mut self, target: RegionId, admitted: u64) -> Vec<Handoff> {
        // Any other number is a repeat, or belongs to another epoch.
        if admitted <= self.confirmed(target) || admitted > self.next_sequence(target) {
            return Vec::new();
        }
        let count = (admitted - self.confirmed(target)) as usize;
        self.confirmed.insert(target, admitted);
        let Some(queue) = self.waiting.get_mut(&target) else { return Vec::new() };
        let done: Vec<_> = queue.drain(..count).collect();
        self.checksums.add(target, &done);
        self.census_notes -= done.iter().filter(|handoff| is_of_census(handoff)).count();
        if queue.is_empty() {
            self.waiting.remove(&target);
        }
        done
    }

    /// The handoffs that `target` has yet to confirm.
    pub(crate) fn waiting_for(&self, target: RegionId) -> impl Iterator<Item = &Handoff> {
        self.waiting.get(&target).into_iter().flatten()
    }

    pub(crate) fn has_hints_for(&self, target: RegionId) -> bool {
        self.waiting_for(target).any(|handoff| matches!(handoff, Handoff::Note(Note::Hints(_))))
    }
}

fn is_of_census(handoff: &Handoff) -> bool {
    matches!(
        handoff,
        Handoff::Note(
            Note::Claims { .. } | Note::Verdict(_) | Note::ParcelsInUse | Note::Ruling(..)
        )
    )
}

/// The number of the next handoff to admit from each source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inbox {
    pub epoch: u64,
    pub admitted: BTreeMap<RegionId, u64>,
    pub checksums: Checksums,
}

impl Inbox {
    /// A source that is not in `admitted` has sent nothing in this epoch.
    pub(crate) fn new(epoch: u64, admitted: BTreeMap<RegionId, u64>) -> Self {
        Self { epoch, admitted, checksums: Checksums::default() }
    }

    pub(crate) fn admitted(&self, source: RegionId) -> u64 {
        self.admitted.get(&source).copied().unwrap_or(self.epoch)
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Counts and returns the handoffs of `shipment` that are next in line.
    pub(crate) fn admit(&mut self, mut shipment: Shipment) -> (Admission, Vec<Handoff>) {
        let expected = self.admitted(shipment.source);
        if shipment.first > expected {
            (Admission::Gap, Vec::new())
        } else if shipment.end() <= expected {
            (Admission::Repeat, Vec::new())
        } else {
            self.admitted.insert(shipment.source, shipment.end());
            let new = shipment.handoffs.split_off((expected - shipment.first) as usize);
            self.checksums.add(shipment.source, &new);
            (Admission::Admitted, new)
        }
    }
}
