//! `format2.bin` has entries that b2a2ed5 applied, each with its region's snapshot before and after.
//! They are from its simulator and from its tests of this crate, one for each kind of outcome.

use super::Region;
use crate::format::{Stored, before_4};

fn decode(snapshot: &[u8]) -> Region {
    let Some(Stored::Format2(state)) = Stored::of(snapshot) else { panic!("not in format 2") };
    before_4(|| postcard::from_bytes(state)).unwrap()
}

pub(crate) fn recorded() -> Vec<[Vec<u8>; 3]> {
    postcard::from_bytes(include_bytes!("../../recorded/format2.bin")).unwrap()
}

#[test]
fn each_recorded_entry_does_what_it_did_in_its_day() {
    for (number, [before, entry, after]) in recorded().iter().enumerate() {
        let (stamp, Stored::Format2(commands)) = crate::region::open(entry).unwrap() else {
            panic!()
        };
        let mut region = decode(before);
        before_4(|| region.apply(stamp, commands));
        assert_eq!(region, decode(after), "entry {number}");
    }
}

#[test]
fn an_upgrade_keeps_every_object_with_its_version() {
    for [_, _, snapshot] in recorded() {
        let old = decode(&snapshot).table.0.into_iter();
        let old =
            old.filter_map(|(id, it)| it.body.map(|body| (id, it.version, body.pose, body.data)));
        let (forest, ..) = Box::new(decode(&snapshot)).upgrade();
        let new = forest.iter().filter_map(|(id, record)| record.object(id));
        let new = new.map(|it| (it.id, it.version, it.pose, it.data));
        let [mut old, mut new] = [Vec::from_iter(old), Vec::from_iter(new)];
        [&mut old, &mut new].into_iter().for_each(|all| all.sort_by_key(|it| it.0));
        assert_eq!(old, new);
    }
}
