//! What goes to a disk, and what comes back from one.

use std::{borrow::Cow, collections::BTreeMap};

use bytes::Bytes;
use meridian_world::RegionId;
use serde::{Deserialize, Serialize};

use crate::{
    Seat,
    entry::{Entry, Position, Snapshot},
    log::Log,
};

/// Numbers a process's writes, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteId(pub u64);

/// Proof that a write, and every write before it, is on the disk.
///
/// [`Replicas::handle_saved`](crate::Replicas::handle_saved) takes nothing else, and only a disk
/// gives one out. So a shell can't report a write as saved before it has made it:
///
/// ```compile_fail
/// fn too_soon(write: meridian_replication::Write) -> meridian_replication::Saved {
///     meridian_replication::Saved::after(&[write])
/// }
/// ```
#[derive(Debug)]
pub struct Saved {
    last_write: WriteId,
    /// None from a disk that has no bounds.
    pub(crate) room: Option<Room>,
}

/// What a disk asks of the replicas, so as to stay within its volume.
#[derive(Debug)]
pub(crate) struct Room {
    /// These regions keep old files from being deleted, and are to save themselves afresh.
    pub overdue: Vec<RegionId>,
    /// The most that may be waiting to be saved.
    pub backlog_bytes: usize,
}

impl Saved {
    /// For a disk to call once `writes` are durable.
    pub(crate) fn after(writes: &[Write]) -> Self {
        Self { last_write: writes.last().map(|write| write.id).unwrap_or_default(), room: None }
    }

    pub(crate) fn last_write(&self) -> WriteId {
        self.last_write
    }
}

/// Changes to any number of regions, to be saved in order and with one fsync.
#[derive(Clone, Debug)]
pub struct Write {
    pub(crate) id: WriteId,
    pub(crate) records: Vec<Record>,
    pub(crate) size_bytes: usize,
}

impl Write {
    /// One that changes nothing, to see how long the disk takes. Saving it vouches for no other.
    pub fn empty() -> Self {
        Self { id: WriteId::default(), records: Vec::new(), size_bytes: 0 }
    }

    /// About how much it adds to the disk.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// How much of that is the regions' own commands and snapshots.
    pub fn data_bytes(&self) -> usize {
        let overhead = |record: &Record| size_of::<Record>() + size_of_val(&record.entries[..]);
        self.size_bytes - self.records.iter().map(overhead).sum::<usize>()
    }

    /// How much of that is commands.
    pub fn command_bytes(&self) -> usize {
        let entries = self.records.iter().flat_map(|record| &record.entries);
        entries.map(|entry| entry.size_bytes() - size_of_val(entry)).sum()
    }
}

/// What a server knows of a region besides its log. There is no vote here: it dies with the id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Rises with each forced recovery. Logs of different lineages can't be compared or merged.
    pub lineage: u64,
    pub term: u64,
    pub commit: u64,
    /// A position known to be committed, which the log here may fall short of: this server has
    /// deleted its copy, or been sent an old snapshot and not yet what follows. Without it, such a
    /// disk would look like one that never saw the group move on.
    pub horizon: Position,
    /// Where the log ended when this server first restarted it alone, until it has asked every
    /// server whether that was really the end. [`Record::encode`] saves it.
    #[serde(skip)]
    pub alone_since: Option<Position>,
    /// The revision of the newest map that this server had heard of. [`Record::encode`] saves it.
    #[serde(skip)]
    pub newest_revision: u64,
}

/// One change to one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub region: RegionId,
    pub header: Header,
    pub base: Base,
    pub entries: Vec<Entry>,
}

/// What a record's entries follow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Base {
    Earlier,
    Snapshot(Snapshot),
    Nothing,
    /// Some of a large snapshot's state, numbered from 0. It changes nothing until the last part.
    Part(u32, Bytes),
    /// The rest of the snapshot, straight after so many parts.
    LastPart(u32, Snapshot),
}

impl Base {
    /// If it makes the region's earlier records garbage: all but how many of the latest.
    pub fn records_needed(&self) -> Option<u32> {
        match self {
            Self::Earlier | Self::Part(..) => None,
            Self::Snapshot(_) | Self::Nothing => Some(0),
            Self::LastPart(parts, _) => Some(*parts),
        }
    }
}

impl Record {
    /// What format 3 added to the header comes last, and then each part of a snapshot's past. So
    /// a log that was begun in an earlier format can hold records of each kind.
    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        let additions = (self.header.alone_since, self.header.newest_revision);
        let bytes = postcard::to_extend(&(self, additions), Vec::with_capacity(self.size_bytes()))?;
        match &self.base {
            Base::Snapshot(it) | Base::LastPart(_, it) => postcard::to_extend(&it.past, bytes),
            Base::Earlier | Base::Nothing | Base::Part(..) => Ok(bytes),
        }
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut record, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        if !rest.is_empty() {
            let header = &mut record.header;
            ((header.alone_since, header.newest_revision), rest) = postcard::take_from_bytes(rest)?;
        }
        if let Base::Snapshot(snapshot) | Base::LastPart(_, snapshot) = &mut record.base
            && !rest.is_empty()
        {
            (snapshot.past.leaps, rest) = postcard::take_from_bytes(rest)?;
            if !rest.is_empty() {
                snapshot.past.restarts = postcard::from_bytes(rest)?;
            }
        }
        Ok(record)
    }

    pub fn size_bytes(&self) -> usize {
        let base_bytes = match &self.base {
            Base::Earlier | Base::Nothing => 0,
            Base::Snapshot(snapshot) | Base::LastPart(_, snapshot) => snapshot.state.len(),
            Base::Part(_, state) => state.len(),
        };
        size_of::<Self>() + base_bytes + self.entries.iter().map(Entry::size_bytes).sum::<usize>()
    }
}

/// What a disk held when it was opened. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    pub(crate) regions: BTreeMap<RegionId, (Header, Log)>,
    /// The parts of each snapshot whose last part has yet to come, and after a crash never will.
    pub(crate) parts: BTreeMap<RegionId, Vec<Bytes>>,
    pub(crate) seats: Vec<Seat>,
    pub(crate) is_vouched_for: bool,
}

/// A record doesn't follow from those before it.
#[derive(Debug, thiserror::Error)]
#[error("records of region {0} are missing")]
pub(crate) struct Gap(RegionId);

impl Stored {
    /// Whether it knows of no region.
    pub fn is_empty(&self) -> bool {
        self.regions.is_empty()
    }

    /// Says whether an operator has marked this disk as the world's own, even if others lack a restart that it has.
    pub fn vouched_for(self, is_vouched_for: bool) -> Self {
        Self { is_vouched_for, ..self }
    }

    /// Adds the seats that this server's last process left. No other process may ever be given them.
    pub fn with_seats(self, seats: Vec<Seat>) -> Self {
        Self { seats, ..self }
    }

    /// For each region that it takes part in, the number of the last forced recovery that it has
    /// been through, or 0.
    pub fn last_recoveries(&self) -> impl Iterator<Item = (RegionId, u32)> {
        let in_use = self.regions.range(..RegionId(meridian_world::Land::MAX_REGIONS));
        in_use.map(|(&region, (header, _))| (region, (header.lineage >> 32) as u32))
    }

    /// Replaces each snapshot's state and each entry by a corrected one. The disk keeps what it has.
    pub fn correct(
        &mut self,
        correct_state: impl Fn(&[u8]) -> Cow<[u8]>,
        correct_entry: impl Fn(&[u8]) -> Cow<[u8]>,
    ) {
        fn replace(bytes: &mut Bytes, correct: impl Fn(&[u8]) -> Cow<[u8]>) {
            if let Cow::Owned(corrected) = correct(bytes) {
                *bytes = corrected.into();
            }
        }
        for (_, log) in self.regions.values_mut() {
            let (state, entries) = log.contents_mut();
            if let Some(state) = state {
                replace(state, &correct_state);
            }
            entries.for_each(|entry| replace(entry, &correct_entry));
        }
    }

    /// After a gap the region is forgotten, until a record that needs no earlier one.
    pub(crate) fn replay(&mut self, record: Record) -> Result<(), Gap> {
        let Record { region, header, base, entries } = record;
        let mut parts = self.parts.remove(&region).unwrap_or_default();
        let mut take_earlier = || self.regions.remove(&region).ok_or(Gap(region));
        let mut log = match base {
            Base::Earlier => take_earlier()?.1,
            Base::Snapshot(snapshot) => Log::starting_at(Some(snapshot)),
            Base::Nothing => Log::default(),
            Base::Part(number, state) => {
                parts.truncate(number as usize);
                parts.extend((parts.len() == number as usize).then_some(state));
                self.parts.insert(region, parts);
                return Ok(());
            }
            Base::LastPart(count, _) if count as usize != parts.len() => {
                return take_earlier().and(Err(Gap(region)));
            }
            Base::LastPart(_, snapshot) => {
                parts.push(snapshot.state);
                Log::starting_at(Some(Snapshot { state: parts.concat().into(), ..snapshot }))
            }
        };
        for entry in entries {
            if !log.can_append_at(entry.position.index) {
                return take_earlier().and(Err(Gap(region)));
            }
            log.append(entry);
        }
        self.regions.insert(region, (header, log));
        Ok(())
    }
}

/// A disk for simulation, on which a write is durable at once.
///
/// So a power loss is the writes not yet passed to it, a backup is a clone, and a disk that was
/// wiped, or set aside as damaged, is the default.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(pub(crate) Stored);

impl MemoryDisk {
    /// Saves `writes`, which must come in the order they were polled.
    pub fn write(&mut self, writes: &[Write]) -> Saved {
        for record in writes.iter().flat_map(|write| &write.records) {
            self.0.replay(record.clone()).expect("writes reach a disk in order");
        }
        Saved::after(writes)
    }

    /// What a process starting now would find.
    pub fn stored(&self) -> Stored {
        self.0.clone()
    }
}
