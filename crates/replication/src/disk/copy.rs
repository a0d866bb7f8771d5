//! One region's records, and whether they make up the copy that was saved.

use std::collections::BTreeMap;

use bytes::Bytes;
use meridian_world::{Land, RegionId};

use super::span::SoundRecord;
use crate::{
    Stored,
    entry::{Entry, Payload},
    record::{Base, Record},
};

/// The sound records of one of the engine's groups, by number from 1, but for garbage.
#[derive(Default)]
pub(super) struct Records {
    sound: BTreeMap<u64, SoundRecord>,
    /// How many come before the last sound snapshot.
    garbage: u64,
    last_number: u64,
}

/// What a group's records make up.
pub(super) struct Replayed {
    key: RegionId,
    /// The copy as it was before the first gap that matters.
    stored: Stored,
    /// The entries that were saved after that gap, if there is one.
    beyond_gap: Option<Vec<Entry>>,
}

/// What is sound of a copy that may have lost something. It must never take part in its region.
#[derive(Debug)]
pub struct Remnant {
    /// The region that it is a copy of.
    pub region: RegionId,
    /// Whether a forced recovery had set it aside.
    pub is_kept: bool,
    /// Whether some of its records are known to be lost. If not, its last ones may be.
    pub has_gap: bool,
    /// The state before the entries, unless that is lost.
    pub snapshot: Option<Bytes>,
    /// In order, but some between them may be missing.
    pub entries: Vec<Bytes>,
}

impl Records {
    /// Notes that a record with this number was written, and keeps it if it is `sound`.
    pub fn add(&mut self, number: u64, sound: Option<SoundRecord>) {
        self.last_number = self.last_number.max(number);
        let Some(sound) = sound.filter(|_| number > self.garbage) else { return };
        if let Some(parts) = sound.record.base.records_needed()
            && let Some(garbage) = (number - 1).checked_sub(parts.into())
            && self.sound.range(garbage + 1..number).count() == parts as usize
        {
            (self.sound, self.garbage) = (self.sound.split_off(&(garbage + 1)), garbage);
        }
        self.sound.insert(number, sound);
    }

    /// Those that aren't garbage, with their numbers.
    pub fn sound(&self) -> impl Iterator<Item = (u64, &SoundRecord)> {
        self.sound.iter().map(|(number, sound)| (*number, sound))
    }

    /// They are about to be added to those of another log's files.
    pub fn forget_places(&mut self) {
        self.sound.values_mut().for_each(|sound| sound.place = None);
    }

    pub fn first_needed(&self) -> u64 {
        self.garbage + 1
    }

    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// Whether it has every record that is not garbage.
    pub fn is_complete(&self) -> bool {
        self.sound.len() as u64 == self.last_number - self.garbage
    }

    /// Shows `on_record` each record that goes into the copy.
    pub fn replay(self, key: RegionId, mut on_record: impl FnMut(&SoundRecord)) -> Replayed {
        let mut copy = Replayed { key, stored: Stored::default(), beyond_gap: None };
        let mut next = self.first_needed();
        for (number, sound) in self.sound {
            let is_in_turn = number == next && copy.beyond_gap.is_none();
            next = number.saturating_add(1);
            if is_in_turn || copy.is_continued_by(&sound.record) {
                on_record(&sound);
                copy.beyond_gap = copy.stored.replay(sound.record).is_err().then(Vec::new);
            } else {
                copy.beyond_gap.get_or_insert_default().extend(sound.record.entries);
            }
        }
        if next <= self.last_number {
            copy.beyond_gap.get_or_insert_default();
        }
        copy
    }
}

impl Replayed {
    /// Whether `record` shows that the lost ones before it held nothing that is still needed, but
    /// only a header that it replaces, or a snapshot of entries that are here.
    ///
    /// One leader makes all the entries of a term, and two logs that share an entry agree up to it.
    fn is_continued_by(&self, record: &Record) -> bool {
        let (Base::Earlier, Some(first), Some((header, log))) =
            (&record.base, record.entries.first(), self.stored.regions.get(&self.key))
        else {
            return false;
        };
        let (term, index) = (first.position.term, first.position.index);
        header.lineage == record.header.lineage
            && log.can_append_at(index)
            && log.position_at(index - 1).is_some_and(|before| before.term == term)
    }

    /// The copy, if it has provably lost nothing. `is_end_known` if no later record can have vanished.
    pub fn judge(mut self, is_end_known: bool) -> Result<Stored, Remnant> {
        let has_gap = self.beyond_gap.is_some();
        if is_end_known && !has_gap {
            return Ok(self.stored);
        }
        let (_, log) = self.stored.regions.remove(&self.key).unwrap_or_default();
        let mut by_index = BTreeMap::new();
        let before_gap = log.after(log.snapshot_index()).cloned();
        for Entry { position, payload } in before_gap.chain(self.beyond_gap.unwrap_or_default()) {
            drop(by_index.split_off(&position.index));
            if let (Payload::Data(data), true) = (payload, position.index > log.snapshot_index()) {
                by_index.insert(position.index, data);
            }
        }
        Err(Remnant {
            region: RegionId(self.key.0 % Land::MAX_REGIONS),
            is_kept: self.key.0 >= Land::MAX_REGIONS,
            has_gap,
            snapshot: log.latest_snapshot().map(|snapshot| snapshot.state.clone()),
            entries: by_index.into_values().collect(),
        })
    }
}
