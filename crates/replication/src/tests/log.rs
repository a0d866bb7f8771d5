//! One log, alone.

use meridian_world::RegionId;
use raft::{GetEntriesContext, Storage};

use crate::{
    Stored,
    entry::{Entry, Payload, Position, Snapshot},
    log::Log,
    record::{Base, Header, Record},
    voters::ReplicaId,
};

fn snapshot(index: u64) -> Snapshot {
    Snapshot { position: Position { term: 1, index }, ..Snapshot::default() }
}

fn entry(index: u64, payload: Payload) -> Entry {
    Entry { position: Position { term: 1, index }, payload }
}

fn data() -> Payload {
    Payload::Data(vec![0; 1000].into())
}

/// Otherwise two wiped disks would pass for founders that never wrote.
#[test]
fn a_log_is_unused_only_if_neither_its_entries_nor_its_snapshot_may_hold_data() {
    let mut log = Log::starting_at(Some(snapshot(1)));
    log.append(entry(2, Payload::Opening));
    assert!(log.is_unused());
    log.append(entry(3, data()));
    assert!(!log.is_unused());
    assert!(!Log::starting_at(Some(snapshot(3))).is_unused());
}

#[test]
fn voters_go_with_the_entry_that_named_them() {
    let mut log = Log::starting_at(Some(snapshot(1)));
    log.append(entry(2, Payload::Voters([ReplicaId(7)].into_iter().collect())));
    assert_eq!((log.voters_after(1).count(), log.voters_after(2).count()), (1, 0));
    log.append(entry(2, data()));
    assert_eq!((log.voters_after(1).count(), log.voters_at(2)), (0, &[][..]));
}

#[test]
fn entries_are_read_up_to_a_size_but_one_however_large() {
    let mut log = Log::starting_at(Some(snapshot(1)));
    (2..10).for_each(|index| log.append(entry(index, data())));
    let counts = [1, 2500, u64::MAX].map(|max_bytes| {
        log.entries(3, 7, max_bytes, GetEntriesContext::empty(false)).unwrap().len()
    });
    assert_eq!(counts, [1, 2, 4]);
}

#[test]
fn a_record_that_leaves_a_gap_or_goes_under_the_snapshot_is_damage() {
    for (index, fits) in [(5, false), (6, true), (7, false)] {
        let mut stored = Stored::default();
        assert!(stored.is_empty());
        let (base, entries) = (Base::Snapshot(snapshot(5)), vec![entry(index, data())]);
        let record = Record { region: RegionId(0), header: Header::default(), base, entries };
        assert_eq!((stored.replay(record).is_ok(), stored.is_empty()), (fits, !fits));
    }
}

#[test]
fn a_snapshot_on_disk_still_rules_out_what_was_committed_past_one_of_its_restarts() {
    let mut log = Log::starting_at(Some(snapshot(1)));
    for (index, term) in (2..).zip([1, 1, 5_000, 5_000, 5_001]) {
        log.append(Entry { position: Position { term, index }, payload: data() });
    }
    let (base, entries) = (Base::Snapshot(log.snapshot_at(6, Default::default())), Vec::new());
    let record = Record { region: RegionId(0), header: Header::default(), base, entries };
    let mut stored = Stored::default();
    stored.replay(Record::decode(&record.encode().unwrap()).unwrap()).unwrap();
    let rules_out =
        |(term, index)| stored.regions[&RegionId(0)].1.rules_out(Position { term, index }, 6);
    assert_eq!([(1, 3), (5_000, 4), (5_001, 9)].map(rules_out), [false; 3]);
    assert_eq!([(1, 4), (3_000, 4), (5_000, 3), (9_000, 5), (5_000, 9)].map(rules_out), [true; 5]);
}
