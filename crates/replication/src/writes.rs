//! Records on their way to the disk.
//!
//! The log's engine takes less than 2 GiB in one write, and needs two copies of it in memory. A region
//! may be larger than that, so a large record is cut into several, which go in several writes.
//! So a crash may come between any two records.

use std::{collections::VecDeque, mem};

use meridian_world::RegionId;

use crate::{
    Write,
    log::Log,
    record::{Base, Header, Record, WriteId},
};

/// A snapshot is saved in parts of at most this size, each with an fsync, so that it is never copied whole.
const PART_BYTES: usize = 4 << 20;

pub(crate) struct Writes {
    max_bytes: usize,
    /// Those that haven't been polled. Records are added to the last.
    gathered: VecDeque<Write>,
    last_id: WriteId,
    /// The write, region and size of each record that isn't saved yet.
    unsaved: VecDeque<(WriteId, RegionId, usize)>,
    unsaved_bytes: usize,
}

impl Writes {
    pub fn new(max_bytes: usize) -> Self {
        let (gathered, unsaved) = Default::default();
        Self { max_bytes, gathered, last_id: WriteId::default(), unsaved, unsaved_bytes: 0 }
    }

    /// Returns the write that will carry `record`, or the end of it.
    pub fn push(&mut self, record: Record) -> WriteId {
        if record.size_bytes() <= self.part_bytes() {
            self.gather(record);
        } else {
            self.push_in_parts(record);
        }
        self.last_id
    }

    /// Saves all of a copy, with one entry to a record, since together they may be too much for one write.
    pub fn push_copy(&mut self, region: RegionId, header: Header, log: &Log) {
        let base = log.latest_snapshot().cloned().map_or(Base::Nothing, Base::Snapshot);
        self.push(Record { region, header, base, entries: Vec::new() });
        for entry in log.after(log.snapshot_index()).cloned() {
            self.push(Record { region, header, base: Base::Earlier, entries: vec![entry] });
        }
    }

    pub fn poll(&mut self) -> Option<Write> {
        self.gathered.pop_front()
    }

    /// Forgets the oldest record, if it was in a write up to `saved`, and returns its region.
    pub fn pop_saved(&mut self, saved: WriteId) -> Option<RegionId> {
        let (_, region, size_bytes) = self.unsaved.pop_front_if(|(id, ..)| *id <= saved)?;
        self.unsaved_bytes -= size_bytes;
        Some(region)
    }

    pub fn are_all_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    fn part_bytes(&self) -> usize {
        self.max_bytes.min(PART_BYTES)
    }

    /// A record with a snapshot makes all before it garbage, entries included. So its own entries
    /// stay with its last part, and a crash leaves either the old log or the whole new one.
    fn push_in_parts(&mut self, mut record: Record) {
        if let Base::Snapshot(snapshot) = &mut record.base {
            let (state, mut count) = (&mut snapshot.state, 0);
            while state.len() > self.part_bytes() {
                let (header, base) =
                    (Header::default(), Base::Part(count, state.split_to(self.part_bytes())));
                self.gather(Record { region: record.region, header, base, entries: Vec::new() });
                count += 1;
            }
            let rest = mem::take(snapshot);
            record.base =
                if count == 0 { Base::Snapshot(rest) } else { Base::LastPart(count, rest) };
        }
        self.gather(record);
    }

    fn gather(&mut self, record: Record) {
        let size_bytes = record.size_bytes();
        let is_part = matches!(record.base, Base::Part(..) | Base::LastPart(..));
        let max_bytes = if is_part { self.part_bytes() } else { self.max_bytes };
        let has_room = |write: &Write| write.size_bytes + size_bytes <= max_bytes;
        if !self.gathered.back().is_some_and(has_room) {
            self.last_id.0 += 1;
            self.gathered.push_back(Write { id: self.last_id, records: Vec::new(), size_bytes: 0 });
        }
        self.unsaved.push_back((self.last_id, record.region, size_bytes));
        self.unsaved_bytes += size_bytes;
        let write = self.gathered.back_mut().expect("one was just added");
        write.size_bytes += size_bytes;
        write.records.push(record);
    }
}
