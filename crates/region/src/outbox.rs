//! The two ends of the numbered channels through which records move between regions.
//!
//! Ownership moves at the one moment when the source commits a handoff to its outbox. All the rest
//! is delivery: the source's owner, whoever that is, resends until the target says that it has
//! admitted the handoff, and the target admits each number once. There is no abort.
//!
//! A forced recovery begins a new [epoch](crate::census), in which every channel starts afresh.
//! Its numbers start from the epoch's own, so they never go back and are never used twice.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::OnceLock,
};

use meridian_world::{Land, ObjectId, RegionId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    Departure, Shipment, Transition, Volume,
    handoff::{Handoff, Note},
};

/// Keeps a backlog from becoming one huge log entry at the target.
const MAX_SHIPMENT_RECORDS: usize = 4096;
/// A longer backlog is not searched for one record.
const MAX_SEARCHED_RECORDS: usize = 256;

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
pub(crate) struct Outbox {
    epoch: u64,
    /// The number of the first handoff that each target has not confirmed.
    confirmed: BTreeMap<RegionId, u64>,
    /// Only targets with something waiting have a queue.
    waiting: BTreeMap<RegionId, VecDeque<Handoff>>,
    /// How many of the waiting handoffs belong to a census.
    census_notes: usize,
    /// For each target, of all the handoffs that it has confirmed.
    checksums: Checksums,
    #[serde(skip)]
    digest: Digest,
}

/// What spares an owner a walk through the whole outbox. It is no part of the region's state.
#[derive(Clone, Debug, Default)]
struct Digest {
    /// The targets whose lanes the last entry has changed, each with the number that its next handoff had before.
    changed: BTreeMap<RegionId, u64>,
    /// How many records are waiting. They are counted when that is first asked.
    records: OnceLock<usize>,
}

impl PartialEq for Digest {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Digest {}

/// One for each channel. Those that are 0 are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Checksums(BTreeMap<RegionId, u64>);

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
    pub fn new(epoch: u64, confirmed: BTreeMap<RegionId, u64>) -> Self {
        Self { epoch, confirmed, ..Self::default() }
    }

    /// All that is waiting, each of which may or may not have been admitted.
    pub fn into_handoffs(self) -> impl Iterator<Item = Handoff> {
        self.waiting.into_values().flatten()
    }

    pub fn confirmed(&self, target: RegionId) -> u64 {
        self.confirmed.get(&target).copied().unwrap_or(self.epoch)
    }

    /// The number that the next handoff for `target` will get.
    pub fn next_sequence(&self, target: RegionId) -> u64 {
        self.confirmed(target) + self.waiting.get(&target).map_or(0, VecDeque::len) as u64
    }

    /// The checksum of the handoffs for `target` before a `number`, which it has not confirmed.
    /// `None` if there have not been so many.
    pub fn checksum_before(&self, target: RegionId, number: u64) -> Option<u64> {
        let count = number.checked_sub(self.confirmed(target))? as usize;
        let waiting = self.waiting.get(&target).into_iter().flatten().take(count);
        (number <= self.next_sequence(target)).then(|| self.checksums.with(target, waiting))
    }

    pub fn post(&mut self, target: RegionId, handoff: Handoff) {
        self.note_change(target);
        if let Some(records) = self.digest.records.get_mut() {
            *records += handoff.records().count();
        }
        self.census_notes += usize::from(is_of_census(&handoff));
        self.waiting.entry(target).or_default().push_back(handoff);
    }

    /// The newest handoff for `target`, unless that is confirmed.
    pub fn last_for(&self, target: RegionId) -> Option<&Handoff> {
        self.waiting.get(&target)?.back()
    }

    /// Removes and returns the handoffs numbered below `admitted`.
    pub fn confirm(&mut self, target: RegionId, admitted: u64) -> Vec<Handoff> {
        // Any other number is a repeat, or belongs to another epoch.
        if admitted <= self.confirmed(target) || admitted > self.next_sequence(target) {
            return Vec::new();
        }
        self.note_change(target);
        let count = (admitted - self.confirmed(target)) as usize;
        self.confirmed.insert(target, admitted);
        let Some(queue) = self.waiting.get_mut(&target) else { return Vec::new() };
        let done: Vec<_> = queue.drain(..count).collect();
        self.checksums.add(target, &done);
        if let Some(records) = self.digest.records.get_mut() {
            *records -= done.iter().flat_map(Handoff::records).count();
        }
        self.census_notes -= done.iter().filter(|handoff| is_of_census(handoff)).count();
        if queue.is_empty() {
            self.waiting.remove(&target);
        }
        done
    }

    fn note_change(&mut self, target: RegionId) {
        let next = self.next_sequence(target);
        self.digest.changed.entry(target).or_insert(next);
    }

    /// Another entry begins.
    pub fn forget_changes(&mut self) {
        self.digest.changed.clear();
    }

    /// The targets for which the last entry has posted or confirmed anything.
    pub fn changed_targets(&self) -> impl Iterator<Item = RegionId> {
        self.digest.changed.keys().copied()
    }

    pub fn targets(&self) -> impl Iterator<Item = RegionId> {
        self.waiting.keys().copied()
    }

    pub fn record_count(&self) -> usize {
        let count = || self.waiting.values().flatten().flat_map(Handoff::records).count();
        *self.digest.records.get_or_init(count)
    }

    pub fn census_notes(&self) -> usize {
        self.census_notes
    }

    /// False only if `target` has confirmed every handoff of the id's record.
    pub fn may_hold(&self, target: RegionId, id: ObjectId) -> bool {
        let Some(waiting) = self.waiting.get(&target) else { return false };
        let mut records = waiting.iter().flat_map(Handoff::records).enumerate();
        waiting.len() > MAX_SEARCHED_RECORDS
            || records.any(|(nth, (held, _))| held == id || nth == MAX_SEARCHED_RECORDS)
    }

    /// The handoffs that `target` has yet to confirm.
    pub fn waiting_for(&self, target: RegionId) -> impl Iterator<Item = &Handoff> {
        self.waiting.get(&target).into_iter().flatten()
    }

    pub fn has_hints_for(&self, target: RegionId) -> bool {
        self.waiting_for(target).any(|handoff| matches!(handoff, Handoff::Note(Note::Hints(_))))
    }

    /// The waiting handoffs for `target` from number `from` on, each after its number.
    pub fn numbered_from(
        &self,
        target: RegionId,
        from: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, &Handoff)> {
        let queue = self.waiting.get(&target).unwrap_or(const { &VecDeque::new() });
        let confirmed = self.confirmed(target);
        let skipped = queue.len().min(from.saturating_sub(confirmed) as usize);
        (skipped..queue.len()).map(move |at| (confirmed + at as u64, &queue[at]))
    }

    /// The first of those, after the number of the very first. They end with the one that uses up the `room`.
    pub fn waiting_from(
        &self,
        target: RegionId,
        from: u64,
        room: Volume,
    ) -> Option<(u64, Vec<Handoff>)> {
        let mut taken = Volume::default();
        let has_room = |handoff: &&Handoff| {
            let volume = handoff.volume();
            let fits =
                taken.records < room.records && (taken.bytes < room.bytes || volume.bytes == 0);
            taken += volume;
            fits && taken.records <= MAX_SHIPMENT_RECORDS
        };
        let waiting = self.numbered_from(target, from).map(|(_, handoff)| handoff);
        let handoffs: Vec<_> = waiting.take_while(has_room).cloned().collect();
        (!handoffs.is_empty()).then_some((from.max(self.confirmed(target)), handoffs))
    }

    /// Every waiting handoff, after its target and its number.
    pub fn numbered(&self) -> impl Iterator<Item = (RegionId, u64, &Handoff)> {
        self.waiting.iter().flat_map(|(&target, queue)| {
            queue.iter().zip(self.confirmed(target)..).map(move |(it, number)| (target, number, it))
        })
    }

    /// Those that the last entry has posted.
    pub fn newly_posted(&self) -> impl Iterator<Item = (RegionId, u64, &Handoff)> {
        self.digest.changed.iter().flat_map(|(&target, &first)| {
            self.numbered_from(target, first).map(move |(number, it)| (target, number, it))
        })
    }

    /// Every object in it, as it was when it departed.
    pub fn objects(&self, land: Land) -> impl Iterator<Item = Transition<'_>> {
        Self::objects_in(self.numbered(), land)
    }

    /// Those that the last entry has sent.
    pub fn new_objects(&self, land: Land) -> impl Iterator<Item = Transition<'_>> {
        Self::objects_in(self.newly_posted(), land)
    }

    fn objects_in<'a>(
        handoffs: impl Iterator<Item = (RegionId, u64, &'a Handoff)>,
        land: Land,
    ) -> impl Iterator<Item = Transition<'a>> {
        handoffs.flat_map(move |(target, sequence, handoff)| {
            let departure = |stamp: &Stamp| Departure { target, sequence, stamp: *stamp };
            let (one, many) = match handoff {
                Handoff::Record { id, record, departed, .. } => {
                    (Some(record.arrival(*id, Some(departure(departed)))), None)
                }
                Handoff::Group { group, departed, .. } => {
                    (None, Some(group.arrivals(departure(departed), land)))
                }
                Handoff::Note(_) => (None, None),
            };
            one.into_iter().chain(many.into_iter().flatten())
        })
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
pub(crate) struct Inbox {
    epoch: u64,
    admitted: BTreeMap<RegionId, u64>,
    checksums: Checksums,
}

impl Inbox {
    /// A source that is not in `admitted` has sent nothing in this epoch.
    pub fn new(epoch: u64, admitted: BTreeMap<RegionId, u64>) -> Self {
        Self { epoch, admitted, checksums: Checksums::default() }
    }

    pub fn admitted(&self, source: RegionId) -> u64 {
        self.admitted.get(&source).copied().unwrap_or(self.epoch)
    }

    /// The same for each source that has sent anything.
    pub fn all_admitted(&self) -> impl Iterator<Item = (RegionId, u64)> {
        self.admitted.iter().map(|(&source, &next)| (source, next))
    }

    /// Of all the handoffs that have been admitted from `source`.
    pub fn checksum(&self, source: RegionId) -> u64 {
        self.checksums.with(source, [])
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Counts and returns the handoffs of `shipment` that are next in line.
    pub fn admit(&mut self, mut shipment: Shipment) -> (Admission, Vec<Handoff>) {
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

    /// The planted bug: takes a resent shipment for a new one.
    #[cfg(feature = "planted-bugs")]
    pub fn rewind_to(&mut self, shipment: &Shipment) {
        self.admitted
            .entry(shipment.source)
            .and_modify(|admitted| *admitted = shipment.first.min(*admitted));
    }
}
