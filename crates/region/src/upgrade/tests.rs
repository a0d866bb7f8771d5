//! The states are those that the frozen crates have recorded.

use std::fmt::Debug;

use meridian_format13 as old;
use meridian_world::{Land, RegionId, Stamp};

use crate::{Command, Entry, Gaps, Marks, Region, Unheard};

/// The fields that only format 13 has, and those that are worked out from others.
const DROPPED: [&str; 3] = ["cargo", "asked_at", "pauses"];
/// Those that only the current format has, as a conversion leaves them.
const ADDED: [&str; 17] = [
    ", summons_ms: 0",
    ", ties: []",
    ", stretch: Stretch(0)",
    ", awaits_former: false",
    ", sizers: {}",
    ", logged_in: None",
    ", last_loss: (0, Stamp(0))",
    ", journal_sizes: Sizes({})",
    ", stints: Stints { kept: [] }",
    ", endings: None",
    ", leapt_move: None",
    ", unset: 0",
    ", mark: None",
    ", editors: []",
    ", replayed: []",
    ", token_ids: None",
    ", imported_at: Stamp(0)",
];

/// Each is a snapshot, an entry, and the snapshot after that.
#[expect(clippy::disallowed_methods, reason = "the recorded files are another crate's")]
fn recorded(name: &str) -> Vec<[Vec<u8>; 3]> {
    let folder = if name.starts_with("format13") { "format13" } else { "old-formats" };
    let path = format!("{}/../{folder}/recorded/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    postcard::from_bytes(&std::fs::read(path).unwrap()).unwrap()
}

fn upgraded(snapshot: &[u8]) -> Region {
    let mut region = Region::restore(snapshot);
    region.upgrade(None);
    region
}

/// Writes what is between quotes in numbers, since it may have brackets.
fn hide_strings(text: &str) -> String {
    let text = text.replace(r"\\", "/").replace(r#"\""#, "'");
    let parts = text.split('"').zip([false, true].into_iter().cycle());
    parts
        .map(
            |(part, is_quoted)| {
                if is_quoted { format!("{:?}", part.as_bytes()) } else { part.into() }
            },
        )
        .collect()
}

/// Takes a field out of a `Debug` text, wherever it is, and returns its values.
fn take_field(text: &mut String, name: &str) -> String {
    let mut values = String::new();
    let name = format!(" {name}: ");
    while let Some(start) = text.rfind(&name) {
        let mut depth = 0;
        let is_end = |letter| {
            depth += i32::from("([{".contains(letter)) - i32::from(")]}".contains(letter));
            depth < 0 || depth == 0 && letter == ','
        };
        let end = start + text[start..].find(is_end).unwrap();
        values += text[start..end].trim_end();
        let is_first = !text[..start].ends_with(',');
        let last = start + text[start..end].trim_end().len();
        text.replace_range(if is_first { start..end + 1 } else { start - 1..last }, "");
    }
    values
}

/// Every field by its name, but for the parcels' tree. The pointers to other regions are put in order.
fn text_of(value: &impl Debug, dropped: &[&str]) -> (String, Vec<String>) {
    let mut text = hide_strings(&format!("{value:?}")).replace("index: RTree", "tree: RTree");
    // A passage's spot is now a part of its origin, and a player's pin has taken the place of a proviso.
    for (new, old) in [
        ("Origin { spot: ", ""),
        ("] }, layer: None }", "] }"),
        (", pin: None", ""),
        (", pin: Some(Layer(13)) }), proviso: None", " }), proviso: Some(Hidden)"),
    ] {
        text = text.replace(new, old);
    }
    dropped.iter().chain(&["tree", "hung_at"]).for_each(|name| drop(take_field(&mut text, name)));
    let away = take_field(&mut text, "away").replace(['{', '}', ' ', ','], "");
    let mut away = Vec::from_iter(away.split("ObjectId").map(String::from));
    away.sort();
    (text, away)
}

/// Compares the fields by their names, which the conversion itself never sees.
fn check_conversion(snapshot: &[u8]) {
    let (mut old, new) = (old::Region::decode(snapshot).unwrap(), upgraded(snapshot));
    old.upgrade(None);
    let (mut old_records, mut records) =
        (Vec::from_iter(&old.forest.0.records), Vec::from_iter(new.forest().iter()));
    old_records.sort_by_key(|(id, _)| **id);
    records.sort_by_key(|(id, _)| *id);
    let is_dated =
        |it: &super::Record| it.links.as_ref().is_none_or(|links| links.hung_at == it.version);
    assert!(records.iter().all(|(_, it)| is_dated(it)));
    let without_added = |(text, away): (String, _)| {
        (ADDED.iter().fold(text, |text, it| text.replace(it, "")), away)
    };
    assert_eq!(without_added(text_of(&records, &["cargo"])), text_of(&old_records, &DROPPED));

    let rest = without_added(text_of(&new, &["forest", "old", "bug", "cargo", "digest"]));
    assert_eq!(rest, text_of(&old, &[&["forest", "old"], &DROPPED[..]].concat()));
    assert!(Region::restore(&new.snapshot()) == new);
}

#[test]
fn a_conversion_keeps_every_field_of_every_recorded_state() {
    for format in ["2", "3", "4-early", "4", "5", "6", "7", "11", "12", "12-simulated", "13"] {
        let marks = if format == "4-early" { Marks::Early4 } else { Marks::Usual };
        for [_, _, after] in recorded(&format!("format{format}")) {
            check_conversion(&marks.correct_snapshot(&after));
        }
    }
}

#[test]
fn replicas_agree_after_the_upgrade_wherever_each_took_its_last_snapshot() {
    let first = Entry::encode(Stamp(0), &Command::TakeOver { lot: 0 }.encode());
    for [before, entry, after] in
        ["format2", "format7", "format12-simulated", "format13"].into_iter().flat_map(recorded)
    {
        let mut replayer = Region::restore(&before);
        replayer.apply(&entry, &mut Unheard);
        let snapshot = replayer.begin_snapshot().expect("it is still in an old format");
        assert_eq!(Region::stamp_of(&snapshot), replayer.stamp());
        let mut replicas = [replayer, Region::restore(&snapshot), Region::restore(&after)];
        for replica in &mut replicas {
            replica.apply(&first, &mut Unheard);
            assert!(
                replica.snapshot().starts_with(&crate::format::MARK) && !replica.can_apply(&entry)
            );
        }
        assert!(replicas[0] == replicas[1] && replicas[1] == replicas[2]);
    }
}

#[test]
fn a_salvage_that_has_no_snapshot_reads_old_entries_and_takes_no_handoff_twice_across_the_upgrade()
{
    let mut handoffs = 0;
    for [before, entry, _] in ["format12-simulated", "format13"].into_iter().flat_map(recorded) {
        let (before, mut gaps) = (Region::restore(&before), Gaps::default());
        let mut region = Region::new(before.id(), before.land());
        assert!(region.can_apply(&entry));
        region.apply_across(Some(&mut gaps), &entry, &mut Unheard);
        let taken = &gaps.old.taken | &gaps.old.old.taken;
        let ids = region.id_count();
        region.apply_across(Some(&mut gaps), &Entry::encode(Stamp(0), &[]), &mut Unheard);
        let keepers = region.forest().iter().filter(|(id, _)| !id.is_legal()).count();
        assert_eq!((&gaps.taken, region.id_count() - keepers), (&taken, ids));
        handoffs += taken.len();
    }
    assert!(handoffs > 0);
}

#[test]
fn a_snapshot_of_a_later_format_is_not_taken_for_an_old_one() {
    let mut snapshot =
        Region::new(RegionId(0), Land { columns: 1, rows: 1, region_side_mm: 1000 }).snapshot();
    snapshot[2] += 1;
    assert!(Region::decode(&snapshot).is_none());
}

/// A visitor comes out of format 2 without its request, and goes back with no new version.
#[test]
fn a_visitor_that_is_sent_back_leaves_a_newer_pointer_than_it_came_with() {
    let mut visitors = 0;
    for [_, _, snapshot] in recorded("format2") {
        let mut source = Region::restore(&snapshot);
        source.apply(&Entry::encode(Stamp(0), &[]), &mut Unheard);
        for (target, _) in source.targets().filter(|(_, confirmed)| *confirmed == 0) {
            let mut region = Region::new(target, source.land());
            let admit = Command::Admit(source.ship(target, 0).unwrap());
            region.apply(&Entry::encode(Stamp(0), &admit.encode()), &mut Unheard);
            for id in region.departed().map(|it| it.id) {
                visitors += 1;
                assert!(region.trail(id).unwrap().1 > source.trail(id).unwrap().1, "{id}");
            }
        }
    }
    assert!(visitors > 0);
}
