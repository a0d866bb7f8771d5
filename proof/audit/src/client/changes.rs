//! A session's unanswered changes, each with its number and its timestamp.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::merging::Merging;
use crate::wire::{Change, Merge, Submit};

const CHANGES_PER_SUBMIT: usize = 1000;

#[derive(Default)]
pub(super) struct Changes {
    unanswered: BTreeMap<u64, Change>,
    /// By the sequence number of the move that is sent.
    merges: HashMap<u64, Merge>,
    /// The moves that are sent only in one of those.
    replaced: HashSet<u64>,
    last_sequence: u64,
    /// The highest sequence number that has been put on any connection.
    last_sent: u64,
    /// Each timestamp that was read, by the first sequence number that had not been sent by then.
    timestamps: BTreeMap<u64, Bytes>,
}

impl Changes {
    /// Gives a change its number.
    pub fn add(&mut self, change: &mut Change) {
        self.last_sequence += 1;
        change.sequence = self.last_sequence;
        self.unanswered.insert(change.sequence, change.clone());
    }

    pub fn remove(&mut self, sequence: u64) -> Option<Change> {
        self.merges.remove(&sequence);
        self.replaced.remove(&sequence);
        self.unanswered.remove(&sequence)
    }

    pub fn count(&self) -> usize {
        self.unanswered.len()
    }

    pub fn note_timestamp(&mut self, timestamp: Bytes) {
        self.timestamps.insert(self.last_sent + 1, timestamp);
    }

    /// Packs up to `room` changes, numbered `first` or later, for the caller to send. Those that
    /// have been replaced count too.
    pub fn pack(&mut self, first: u64, room: usize, merging: Option<Merging>) -> Vec<Submit> {
        let mut count = 0;
        let changes = self.unanswered.range(first..).map(|(_, change)| change);
        let mut changes: Vec<_> = changes
            .filter(|change| !self.replaced.contains(&change.sequence))
            .take_while(|change| {
                count += 1 + self.merges.get(&change.sequence).map_or(0, |it| it.replaced.len());
                count <= room
            })
            .collect();
        let unsent = &changes[changes.partition_point(|it| it.sequence <= self.last_sent)..];
        for merge in merging.map(|it| it.among(unsent)).unwrap_or_default() {
            self.replaced.extend(&merge.replaced);
            self.merges.insert(merge.sequence, merge);
        }
        changes.retain(|change| !self.replaced.contains(&change.sequence));

        let heading = |change: &Change| {
            let timestamp = self.timestamps.range(..=change.sequence).next_back();
            (timestamp.map(|it| it.1), change.sequence <= self.last_sent)
        };
        let submit = |changes: &[&Change]| {
            let (timestamp, resent) = heading(changes[0]);
            let merges = changes.iter().filter_map(|change| self.merges.get(&change.sequence));
            Submit {
                changes: changes.iter().copied().cloned().collect(),
                merges: merges.cloned().collect(),
                timestamp: timestamp.cloned().unwrap_or_default(),
                resent,
                ..Submit::default()
            }
        };
        let runs = changes.chunk_by(|one, next| heading(one) == heading(next));
        let submits = runs.flat_map(|run| run.chunks(CHANGES_PER_SUBMIT)).map(submit).collect();
        self.last_sent = self.last_sent.max(changes.last().map_or(0, |it| it.sequence));
        submits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resent_change_keeps_its_timestamp_and_shares_no_submit_with_a_new_one() {
        let mut changes = Changes::default();
        changes.note_timestamp("old".into());
        (0..3).for_each(|_| changes.add(&mut Change::default()));
        changes.pack(1, 1, None);
        changes.note_timestamp("new".into());
        changes.pack(2, 1, None);

        let submits = changes.pack(1, 10, None);

        let heading = |it: &Submit| (it.changes[0].sequence, it.timestamp.clone(), it.resent);
        let expected = [(1, "old".into(), true), (2, "new".into(), true), (3, "new".into(), false)];
        assert_eq!(Vec::from_iter(submits.iter().map(heading)), expected);
    }
}
