//! One region's log, in memory. The disk has a copy, which is read only at the start.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

use crate::{
    catch_up::Loan,
    entry::{Entry, Leap, Payload, Position, Snapshot},
    past::Past,
    voters::{ReplicaId, Voters},
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Log {
    /// None if this server holds no copy of the region.
    snapshot: Option<Snapshot>,
    /// The position before the first entry. It trails the snapshot, for followers that lag.
    base: Position,
    entries: VecDeque<Entry>,
    /// The entries after the snapshot that name voters, by index.
    changes: Vec<(u64, Voters)>,
    pub loan: Loan,
}

impl Log {
    pub fn starting_at(snapshot: Option<Snapshot>) -> Self {
        let base = snapshot.as_ref().map_or(Position::NONE, |snapshot| snapshot.position);
        Self { snapshot, base, ..Self::default() }
    }

    pub fn latest_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    /// What the caller gave: the snapshot's state, and each entry's data.
    pub fn contents_mut(&mut self) -> (Option<&mut Bytes>, impl Iterator<Item = &mut Bytes>) {
        let data = self.entries.iter_mut().filter_map(|entry| match &mut entry.payload {
            Payload::Data(data) => Some(data),
            Payload::Opening | Payload::Voters(_) => None,
        });
        (self.snapshot.as_mut().map(|snapshot| &mut snapshot.state), data)
    }

    pub fn snapshot_index(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index)
    }

    pub fn is_blank(&self) -> bool {
        self.snapshot.is_none()
    }

    /// Whether nothing was ever proposed, as far as this log knows.
    pub fn is_unused(&self) -> bool {
        self.base == Position::GENESIS
            && !self.entries.iter().any(|entry| matches!(entry.payload, Payload::Data(_)))
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.position)
    }

    pub fn position_at(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.position),
        }
    }

    /// The leaps that the snapshot covers.
    fn leaps(&self) -> &[Leap] {
        self.snapshot.as_ref().map_or(&[], |snapshot| &snapshot.past.leaps)
    }

    /// The past up to the committed `index`, which is no older than the snapshot.
    pub fn past_at(&self, index: u64) -> Past {
        let Some(snapshot) = &self.snapshot else { return Past::default() };
        let (mut past, mut before) = (snapshot.past.clone(), snapshot.position);
        for entry in self.after(before.index).take_while(|it| it.position.index <= index) {
            past.follow(before, self.voters_at(before.index), entry);
            before = entry.position;
        }
        past
    }

    /// Whether `position` can't be in any log that agrees with this one up to the index `sure_to`.
    pub fn rules_out(&self, position: Position, sure_to: u64) -> bool {
        let conflicts = |own: &Position| own.conflicts_with(position);
        match self.position_at(position.index.min(sure_to)) {
            Some(own) => conflicts(&own),
            None => self.leaps().iter().flatten().chain([&self.base]).any(conflicts),
        }
    }

    /// The entries after `index`, which must lie within the log.
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    /// The voters once `index`, which is no older than the snapshot, has been applied.
    pub fn voters_at(&self, index: u64) -> &[ReplicaId] {
        let changed = self.changes.iter().rfind(|(at, _)| *at <= index).map(|(_, voters)| voters);
        changed.or(self.snapshot.as_ref().map(|snapshot| &snapshot.voters)).map_or(&[], |v| v)
    }

    /// The voters named by each entry after `index`.
    pub fn voters_after(&self, index: u64) -> impl Iterator<Item = &Voters> {
        self.changes.iter().filter(move |(at, _)| *at > index).map(|(_, voters)| voters)
    }

    /// The position of the last entry after the snapshot that names voters.
    pub fn last_change_of_voters(&self) -> Option<Position> {
        self.position_at(self.changes.last()?.0)
    }

    /// Whether an entry at `index` would follow or replace one that is held, above the snapshot.
    pub fn can_append_at(&self, index: u64) -> bool {
        index > self.snapshot_index() && index - 1 <= self.last().index
    }

    /// Adds `entry`, in place of any at its index and beyond.
    pub fn append(&mut self, entry: Entry) {
        let index = entry.position.index;
        assert!(self.can_append_at(index), "entry {index} doesn't fit a log at {:?}", self.last());
        self.entries.truncate((index - self.base.index - 1) as usize);
        self.changes.retain(|(at, _)| *at < index);
        if let Payload::Voters(voters) = &entry.payload {
            self.changes.push((index, voters.clone()));
        }
        self.entries.push_back(entry);
    }

    /// A snapshot with the `state` after `index`, which must lie beyond the present one.
    pub fn snapshot_at(&self, index: u64, state: Bytes) -> Snapshot {
        let position = self.position_at(index).expect("the log holds all after its snapshot");
        Snapshot {
            position,
            voters: self.voters_at(index).into(),
            state,
            past: self.past_at(index),
        }
    }

    /// Takes a newer snapshot of this same log. Of the entries that it covers, keeps the last
    /// `max_tail_bytes`, which a lagging follower could be sent more cheaply than the snapshot.
    pub fn compact(&mut self, snapshot: Snapshot, max_tail_bytes: usize) {
        self.changes.retain(|(at, _)| *at > snapshot.position.index);
        let mut covered =
            self.entries.range(..(snapshot.position.index - self.base.index) as usize);
        let mut tail_bytes = 0;
        let last_dropped = covered.rposition(|entry| {
            tail_bytes += entry.size_bytes();
            tail_bytes > max_tail_bytes
        });
        if let Some(last) = last_dropped {
            self.base = self.entries[last].position;
            self.entries.drain(..=last);
            self.entries.shrink_to(2 * self.entries.len());
        }
        self.snapshot = Some(snapshot);
    }
}

impl raft::Storage for Log {
    /// Empty, because the replica sets the term, the commit index and the voters itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        purpose: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        // The library can wait only for entries that it would send.
        let is_to_send = purpose.can_async();
        if is_to_send && !self.loan.admits(low) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut total_bytes = 0;
        let fitting = self.after(low - 1).take((high - low) as usize).take_while(|entry| {
            total_bytes += entry.size_bytes() as u64;
            total_bytes <= max_bytes || entry.position.index == low
        });
        let count =
            |it: &&Entry| self.loan.note_sent(low, usize::from(is_to_send) * it.size_bytes());
        Ok(fitting.inspect(count).cloned().map(Into::into).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.position_at(index) {
            Some(position) => Ok(position.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<eraftpb::Snapshot> {
        let snapshot =
            self.snapshot.as_ref().ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        Ok(snapshot.for_reader(ReplicaId(to)))
    }
}
