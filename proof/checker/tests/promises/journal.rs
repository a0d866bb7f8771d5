//! What readers took from a journal of edits.

use meridian_checker::JournalRecord;
use meridian_world::{
    Data, EditKind, Editor, JournalEdit, JournalEntry, Object, ObjectId, RegionId, Version,
};

use crate::story::at_x;

const CUP: ObjectId = ObjectId(5);

fn cup(version: u64) -> Object {
    let data = Data::from(&version.to_le_bytes()[..]);
    Object { id: CUP, version: Version(version), pose: at_x(0), data }
}

fn edit(version: u64) -> Option<JournalEdit> {
    Some(JournalEdit {
        kind: if version == 1 { EditKind::Created } else { EditKind::Updated },
        id: CUP,
        version: Version(version),
        revision: 0,
        editor: Editor::Service,
        before: (version > 1).then(|| cup(version - 1)),
        after: Some(cup(version)),
    })
}

/// A cup is created and changed twice. Each of the `taken` has its number in the journal.
fn record(taken: Vec<(u64, Option<JournalEdit>)>) -> JournalRecord {
    let entry =
        |(number, edit)| JournalEntry { cursor: format!("0-1-{number}").parse().unwrap(), edit };
    JournalRecord {
        taken: [(RegionId(0), taken.into_iter().map(entry).collect())].into(),
        committed: (1..=3).map(|it| ((CUP, Version(it)), Some(cup(it)))).collect(),
        stored: [(CUP, cup(3))].into(),
        ..JournalRecord::default()
    }
}

#[track_caller]
fn check(record: &JournalRecord, complaint: Option<&str>) {
    let complaints = record.check();
    match complaint {
        Some(words) => assert!(complaints.iter().any(|it| it.contains(words)), "{complaints:?}"),
        None => assert!(complaints.is_empty(), "{complaints:?}"),
    }
}

#[test]
fn each_edit_is_listed_once_and_truly() {
    let false_edit = edit(2)
        .map(|it| JournalEdit { after: Some(Object { version: Version(2), ..cup(9) }), ..it });
    for (edits, complaint) in [
        (vec![edit(1), edit(2), edit(3)], None),
        (vec![edit(2), edit(3)], Some("at version 1, among")),
        (vec![edit(1), edit(3)], Some("lacks an edit between")),
        (vec![edit(1), edit(2)], Some("at version 3, among")),
        (vec![edit(1), edit(2), edit(2), edit(3)], Some("is listed twice")),
        (vec![edit(1), false_edit, edit(3)], Some("and not as in")),
    ] {
        check(&record((1..).zip(edits).collect()), complaint);
    }
}

#[test]
fn a_gap_is_told_just_if_edits_are_missing_for_a_cause() {
    let with_a_gap = || record(vec![(1, edit(1)), (2, None), (3, edit(3))]);
    check(&with_a_gap(), Some("a gap with no cause"));
    check(&JournalRecord { may_overflow: true, ..with_a_gap() }, None);
    check(&JournalRecord { was_recovered: true, ..with_a_gap() }, None);

    let with_a_hole = record(vec![(1, edit(1)), (3, edit(3))]);
    check(&JournalRecord { may_overflow: true, ..with_a_hole }, Some("with no gap"));
    let whole = record((1..=3).map(|it| (it, edit(it))).collect());
    check(&JournalRecord { was_recovered: true, ..whole }, Some("hides a forced recovery"));
}

#[test]
fn a_gap_excuses_only_the_objects_that_its_region_has_had() {
    for (region, complaint) in [(0, Some("lacks an edit between")), (1, None)] {
        let mut record = record(vec![(1, edit(1)), (2, edit(3))]);
        let gap = JournalEntry { cursor: "1-1-9".parse().unwrap(), edit: None };
        record.taken.insert(RegionId(1), vec![gap]);
        record.regions.insert(CUP, [0, region].map(RegionId).into());
        check(&JournalRecord { may_overflow: true, ..record }, complaint);
    }
}

#[test]
fn each_edit_is_listed_under_its_author() {
    let deal = |name: &str| Editor::Deal(name.into());
    for (editors, complaint) in [
        ([Editor::Player(None), deal("sale")], None),
        ([Editor::World, deal("sale")], Some("the wrong author")),
        ([Editor::Player(None), deal("other")], Some("the wrong author")),
        ([deal("sale"), deal("sale")], Some("the wrong author")),
        ([Editor::Player(None), Editor::Service], Some("lacks its part of sale")),
    ] {
        let by =
            |(version, editor)| (version, edit(version).map(|it| JournalEdit { editor, ..it }));
        let mut record =
            record((1..).zip([Editor::Service].into_iter().chain(editors)).map(by).collect());
        record.authors.insert((CUP, Version(2)), Editor::Player(None));
        record.parts.insert((CUP, "sale".into()), true);
        check(&record, complaint);
    }
}

#[test]
fn a_deletion_that_no_answer_names_is_not_the_worlds_unless_it_is_an_avatars() {
    for (editor, complaint) in [(Editor::Service, None), (Editor::World, Some("the wrong author"))]
    {
        let (kind, after) = (EditKind::Deleted, None);
        let deletion = edit(4).map(|it| JournalEdit { kind, after, editor, ..it });
        let mut record = record((1..).zip([edit(1), edit(2), edit(3), deletion]).collect());
        record.stored.clear();
        check(&record, complaint);
    }
}

#[test]
fn a_login_is_listed_though_it_alters_nothing() {
    let mut record = record((1..=3).map(|it| (it, edit(it))).collect());
    record.committed.insert((CUP, Version(4)), Some(Object { version: Version(4), ..cup(3) }));
    check(&record, None);
    record.logins.insert((CUP, Version(4)));
    check(&record, Some("lacks the login"));
}
