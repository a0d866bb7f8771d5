//! How much room the log may take, and which regions keep it from giving any back.
//!
//! The log is a queue of files, and only the oldest can be deleted. Once the files take more than
//! their share, the regions that still need the oldest ones are asked to save themselves afresh.
//! That comes from memory, so nothing is read back. (`journal/room-for-the-log.md`)

use std::collections::{BTreeMap, VecDeque};

use meridian_world::{HashMap, Land, RegionId};

use crate::record::{Base, Record};

/// The number of one of the files that are appended to.
pub(crate) type FileNumber = u64;
/// Stands for all the files into which the engine has copied records. They are the oldest.
pub(crate) const REWRITTEN: FileNumber = 0;

/// On an ample volume the log may take so many times its snapshots, or else this much.
const SNAPSHOTS_PER_LOG: u64 = 6;
const MIN_AMPLE_BYTES: u64 = 128 << 20;
/// For each byte of entries, so many of snapshots are asked for. That outruns the entries, and
/// spreads the host's work over many turns.
const ASKED_PER_WRITTEN: u64 = 4;
const MIN_ASKED_BYTES: u64 = 64 << 10;

/// What each region needs of the log.
#[derive(Default)]
pub(crate) struct Usage {
    regions: HashMap<RegionId, Need>,
    /// The last of the files that are beyond the log's share.
    overdue_to: Option<FileNumber>,
    /// The regions that need those, oldest first.
    to_ask: VecDeque<RegionId>,
}

#[derive(Default)]
struct Need {
    first_file: FileNumber,
    snapshot_bytes: u64,
    /// The snapshot, and all that follows it.
    live_bytes: u64,
    /// The first file and the size of a snapshot whose last part has yet to come.
    parts: Option<(FileNumber, u64)>,
}

impl Usage {
    /// Counts a record with this `base`, which takes `size_bytes` in `file`.
    pub fn add(&mut self, Record { region, base, .. }: &Record, size_bytes: u64, file: FileNumber) {
        let need = self.regions.entry(*region).or_default();
        need.live_bytes += size_bytes;
        let (first_file, snapshot_bytes) = match (base, need.parts.take()) {
            (Base::Part(1.., _) | Base::LastPart(..), Some((first, bytes))) => {
                (first, bytes + size_bytes)
            }
            _ => (file, size_bytes),
        };
        match base {
            Base::Earlier => need.first_file = need.first_file.min(file),
            Base::Part(..) => need.parts = Some((first_file, snapshot_bytes)),
            Base::Snapshot(_) | Base::LastPart(..) | Base::Nothing => {
                *need = Need { first_file, snapshot_bytes, live_bytes: snapshot_bytes, parts: None }
            }
        }
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.regions.values().map(|need| need.snapshot_bytes).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.regions.values().map(|need| need.live_bytes).sum()
    }

    /// The oldest file that any region in use needs.
    pub fn first_file_in_use(&self) -> FileNumber {
        let in_use = self.regions.iter().filter(|(region, _)| !is_kept(**region));
        in_use.map(|(_, need)| need.first_file).min().unwrap_or(FileNumber::MAX)
    }

    /// The last of the files that may be deleted. Only kept copies can have records in them.
    pub fn last_spent_file(&self) -> Option<FileNumber> {
        self.overdue_to.min(self.first_file_in_use().checked_sub(1))
    }

    /// The size of the copies that recoveries have passed over. They aren't in memory, so the engine moves them.
    pub fn kept_bytes(&self) -> u64 {
        self.regions.iter().filter(|(it, _)| is_kept(**it)).map(|(_, need)| need.live_bytes).sum()
    }

    /// The engine has copied all that is needed, so every region is in its rewritten files.
    pub fn note_rewrite(&mut self) {
        self.regions.values_mut().for_each(|need| need.first_file = REWRITTEN);
    }

    /// Finds the `files` that are beyond the log's share of its room, which is those and what is free.
    pub fn plan(&mut self, files: &BTreeMap<FileNumber, u64>, free_bytes: u64) {
        let snapshot_bytes = self.snapshot_bytes();
        let room_bytes = files.values().sum::<u64>().saturating_add(free_bytes);
        // The other half is for the snapshots that must be written before a file can go.
        let share_bytes = (SNAPSHOTS_PER_LOG * snapshot_bytes)
            .max(MIN_AMPLE_BYTES)
            .min(room_bytes / 2)
            // With less, snapshots would only chase each other.
            .max(snapshot_bytes * 3 / 2 + self.kept_bytes());
        let mut newer_bytes = 0;
        let last_overdue = files.iter().rev().enumerate().find(|(age, (_, bytes))| {
            newer_bytes += **bytes;
            *age > 0 && newer_bytes > share_bytes
        });
        self.overdue_to = last_overdue.map(|(_, (file, _))| *file);
        let overdue = self.regions.iter().filter(|(it, _)| self.is_overdue(**it));
        let mut overdue = Vec::from_iter(overdue.map(|(region, need)| (need.first_file, *region)));
        overdue.sort_unstable();
        self.to_ask = overdue.into_iter().map(|(_, region)| region).collect();
    }

    /// The next regions to ask for snapshots, after a write with so many bytes of entries.
    pub fn next_to_ask(&mut self, entry_bytes: u64) -> Vec<RegionId> {
        let (mut asked, mut asked_bytes) = (Vec::new(), 0);
        while asked_bytes < (ASKED_PER_WRITTEN * entry_bytes).max(MIN_ASKED_BYTES)
            && let Some(region) = self.to_ask.pop_front()
        {
            if self.is_overdue(region) {
                asked_bytes += self.regions[&region].snapshot_bytes;
                asked.push(region);
            }
        }
        asked
    }

    fn is_overdue(&self, region: RegionId) -> bool {
        !is_kept(region) && Some(self.regions[&region].first_file) <= self.overdue_to
    }
}

fn is_kept(region: RegionId) -> bool {
    region.0 >= Land::MAX_REGIONS
}
