//! Damage to a log's last write, which a power cut has kept out of the tally.

use std::{fs, ops::Range};

use tempfile::TempDir;

use super::{
    damage::{assert_is_damaged_and_kept, batches, edit, files},
    disk::{REGIONS, Server, copy_of, scratch_folder},
};
use crate::{Disk, OnDamage};

/// A folder whose last write has an entry of `size_bytes` and is not tallied, and where that write lies.
fn after_power_cut(size_bytes: usize) -> (TempDir, Range<usize>) {
    let folder = scratch_folder();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    let tally = folder.path().join("log/tally");
    let synced = fs::read(&tally).unwrap();
    server.commit_entry(REGIONS[0], vec![7; size_bytes]);
    drop(server);
    fs::write(tally, synced).unwrap();
    let last = batches(&files(folder.path(), "raftlog")[0]).pop().unwrap();
    (folder, last)
}

fn harmed(original: &TempDir, harm: impl FnOnce(&mut Vec<u8>)) -> TempDir {
    let folder = copy_of(original.path());
    edit(&files(folder.path(), "raftlog")[0], harm);
    folder
}

#[test]
fn any_one_flipped_bit_is_mended_even_if_a_torn_write_follows() {
    let (original, last) = after_power_cut(10);
    for bit in 8 * last.start..8 * last.end {
        let folder = harmed(&original, |bytes| {
            bytes.extend_from_within(last.start..last.start + bit % 3 * 20);
            bytes[bit / 8] ^= 1 << (bit % 8);
        });
        assert_eq!(assert_is_damaged_and_kept(folder.path(), original.path()), 0, "bit {bit}");
    }
}

#[test]
fn garbled_records_that_lack_no_sector_are_not_taken_for_a_tear() {
    let (original, last) = after_power_cut(2_000);
    let folder = harmed(&original, |bytes| bytes[last.start + 100..][..600].fill(0x5a));
    assert_eq!(assert_is_damaged_and_kept(folder.path(), original.path()), 1);
}

#[test]
fn a_write_that_lacks_any_of_its_sectors_is_torn() {
    let (original, last) = after_power_cut(2_000);
    for sector in last.start / 512..last.end.div_ceil(512) {
        let lost = last.start.max(sector * 512)..last.end.min((sector + 1) * 512);
        let folder = harmed(&original, |bytes| bytes[lost].fill(0));
        assert!(Disk::read(folder.path()).unwrap().1.is_none_or(|it| it.is_harmless()));
    }
}
