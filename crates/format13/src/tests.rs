use crate::Region;

/// They are from release 0.3.0's simulator and its tests of `meridian-region`: the smallest that between them had
/// each field in each of its kinds, and the last of each story.
#[test]
fn each_recorded_entry_does_what_it_did_in_its_day() {
    let recorded: Vec<[Vec<u8>; 3]> =
        postcard::from_bytes(include_bytes!("../recorded/format13.bin")).unwrap();
    let restore = |snapshot: &[u8]| Region::decode(snapshot).unwrap();
    for (number, [before, entry, after]) in recorded.iter().enumerate() {
        let mut region = restore(&restore(before).snapshot());
        region.apply(None, entry);
        assert!(region == restore(after), "entry {number}");
    }
}
