//! `format3.bin` has entries that d486b28 applied, each with its region's snapshot before and after.
//! They are from its simulator and from tests of this crate. Among them are entries that each of the
//! rules which have since changed would treat otherwise.

use crate::Region;

#[test]
fn each_recorded_entry_does_what_it_did_in_its_day() {
    replay(include_bytes!("../recorded/format3.bin"));
}

/// These are from f0c12614, which left no rider behind.
#[test]
fn and_so_does_each_of_early_format_4() {
    let recorded = include_bytes!("../recorded/format4-early.bin");
    let recorded: Vec<[&[u8]; 3]> = postcard::from_bytes(recorded).unwrap();
    let marks = crate::Marks::Early4;
    let corrected = Vec::from_iter(recorded.into_iter().map(|[before, entry, after]| {
        [marks.correct_snapshot(before), marks.correct_entry(entry), marks.correct_snapshot(after)]
    }));
    replay(&postcard::to_stdvec(&corrected).unwrap());
}

/// These are from b494d73, in which an attached object took its whole group to its new parent.
#[test]
fn and_so_does_each_of_format_4() {
    replay(include_bytes!("../recorded/format4.bin"));
}

/// These are from 78aefb7, in which regions kept no checksums of their handoffs.
#[test]
fn and_each_of_format_5() {
    replay(include_bytes!("../recorded/format5.bin"));
}

/// In these, a region kept a deletion waiting for an absent child, and refused a visitor for one by itself.
#[test]
fn and_each_of_format_6() {
    replay(include_bytes!("../recorded/format6.bin"));
}

/// In these, a region kept news of former children, and let no ancestor of an absent child be deleted, hidden or expire.
#[test]
fn and_each_of_format_7() {
    replay(include_bytes!("../recorded/format7.bin"));
}

/// These are from release 0.2.0: the last entries of each story in `tests/rules.rs`, `carrying.rs`, `receipts.rs` and
/// `saved_avatars.rs`. It got all those of the last three files wrong.
#[test]
fn and_each_of_format_11() {
    replay(include_bytes!("../recorded/format11.bin"));
}

/// These are from c9aa2778, in `tests/rulings.rs`, `recovered_rulings.rs` and `saved_avatars.rs`. It forgot repeals, and
/// saved a halt that had no place.
#[test]
fn each_entry_of_format_12_does_what_it_did_in_its_day() {
    replay(include_bytes!("../recorded/format12.bin"));
}

/// These are from c9aa2778's simulator: the smallest that between them had each field in each of its kinds.
#[test]
fn each_entry_that_the_simulator_of_format_12_recorded_does_what_it_did_in_its_day() {
    replay(include_bytes!("../recorded/format12-simulated.bin"));
}

fn replay(recorded: &[u8]) {
    let recorded: Vec<[Vec<u8>; 3]> = postcard::from_bytes(recorded).unwrap();
    let restore = |snapshot: &[u8]| Region::decode(snapshot).unwrap();
    for (number, [before, entry, after]) in recorded.iter().enumerate() {
        // A replica may have taken a snapshot in format 12, in the midst of older entries.
        let mut region = restore(&restore(before).snapshot());
        region.apply(None, entry);
        assert!(region == restore(after), "entry {number}");
    }
}
