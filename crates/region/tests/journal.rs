//! What a journal lists, and what its reader is told when it can't go on from its cursor.

mod kit;

use kit::{town::*, *};
use meridian_region::{
    Answer, Command, DealAnswer, DealStep, Entry, Lead, Operation, Region, Roll, Stretch, Unheard,
};
use meridian_world::{
    Data, DealPart, Edit, EditKind, EditKind::*, Editor, JournalCursor, JournalEdit, JournalEntry,
    JournalRequest, ObjectId, Offset, Patch, Pose, Refusal, RegionId, Stamp, Verdict, limits,
    timing,
};

const AMPLE: u64 = 64 << 20;
const CHEST: u64 = ADA + 1;

fn ask(region: &mut Region, request: JournalRequest) -> Result<Vec<JournalEntry>, Refusal> {
    let operation = match request {
        JournalRequest::Read(after) => Operation::ReadJournal(after),
        JournalRequest::Keep(bytes) => Operation::KeepJournal { request: region.stamp().0, bytes },
    };
    let Answer::Journal(it) = serve_now(region, 0, operation) else { panic!() };
    *it
}

fn read(region: &mut Region, after: Option<JournalCursor>) -> Vec<JournalEntry> {
    ask(region, JournalRequest::Read(after)).unwrap()
}

fn town_with_journals() -> Town {
    let mut town = Town { has_caps: false, ..Town::new() };
    town.stage.regions.iter_mut().for_each(|it| _ = ask(it, JournalRequest::Keep(AMPLE)).unwrap());
    town
}

/// All regions' edits of one object, in order.
fn edits_of(town: &mut Town, id: u64) -> Vec<JournalEdit> {
    let entries = town.stage.regions.iter_mut().flat_map(|it| read(it, None));
    let mut edits = Vec::from_iter(entries.map(|it| it.edit.unwrap()).filter(|it| it.id.0 == id));
    edits.sort_by_key(|it| (it.version, it.revision));
    edits
}

fn story_of(town: &mut Town, id: u64) -> Vec<(EditKind, Editor)> {
    edits_of(town, id).into_iter().map(|it| (it.kind, it.editor)).collect()
}

fn ada() -> Editor {
    Editor::Player(Some("ada".into()))
}

fn gold(amount: u8) -> Patch {
    let mut patch = Patch::of_private([(0, [amount])]);
    patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    patch
}

/// A region that has the cup, and a journal of so many bytes.
fn lone_region(bytes: u64) -> Region {
    let mut region = Region::new(HOME, LAND);
    serve_now(&mut region, 1, change(1, create_in(HOME)));
    ask(&mut region, JournalRequest::Keep(bytes)).unwrap();
    region
}

fn paint(region: &mut Region, sequences: impl IntoIterator<Item = u64>) {
    for sequence in sequences {
        serve_now(region, 1, change(sequence, property(0, &sequence.to_le_bytes().repeat(8))));
    }
}

/// The version that each entry made, or 0 for a gap.
fn versions(entries: &[JournalEntry]) -> Vec<u64> {
    entries.iter().map(|it| it.edit.as_ref().map_or(0, |it| it.version.0)).collect()
}

#[test]
fn a_life_is_listed_with_its_editors_and_without_what_was_refused_or_changed_nothing() {
    let mut town = town_with_journals();
    town.by(ADA, CHEST, create(101)).unwrap();
    town.by(BOB, CHEST, Edit::Delete).unwrap_err();
    town.service(CHEST, property(1, b"gilt"));
    town.service(CHEST, property(1, b"gilt"));
    town.by(ADA, CHEST, Edit::Delete).unwrap();
    assert_eq!(
        story_of(&mut town, CHEST),
        [(Created, ada()), (Updated, Editor::Service), (Deleted, ada())]
    );
    let update = &edits_of(&mut town, CHEST)[1];
    let values = [&update.before, &update.after]
        .map(|it| it.as_ref().unwrap().data.extras().properties.get(1));
    assert_eq!(values, [&b""[..], b"gilt"]);
}

#[test]
fn a_burst_of_moves_ends_with_another_edit_another_writer_a_pause_or_a_border_and_avatars_have_none()
 {
    let mut town = town_with_journals();
    town.by(ADA, CHEST, create(101)).unwrap();
    for x_m in 102..110 {
        [CHEST, ADA].into_iter().for_each(|id| town.by(ADA, id, go(x_m)).unwrap());
    }
    town.service(CHEST, Edit::Update(Patch::of_private([(0, b"key")])));
    town.by(ADA, CHEST, go(108)).unwrap();
    [110, 111].into_iter().for_each(|x_m| town.service(CHEST, go(x_m)));
    let region = &mut town.stage.regions[0];
    let later = meridian_region::Entry::encode(Stamp(region.stamp().0 + 5_000_000), &[]);
    region.apply(&later, &mut meridian_region::Unheard);
    [112, 1500, 1501, 1502].into_iter().for_each(|x_m| town.service(CHEST, go(x_m)));
    let from = |it: &JournalEdit| (it.kind, it.before.as_ref().unwrap().pose.place.x / 1000);
    let moves = Vec::from_iter(
        edits_of(&mut town, CHEST)[1..].iter().map(from).filter(|it| it.0 != Updated),
    );
    assert_eq!(moves, [101, 109, 108, 111, 1500].map(|x_m| (Moved, x_m)));
    assert_eq!(story_of(&mut town, ADA), []);
}

#[test]
fn what_a_change_does_to_other_objects_is_listed_under_its_editor() {
    let mut town = town_with_journals();
    town.by(ADA, CHEST, create(101)).unwrap();
    town.stage.hang(50, CHEST, 10).unwrap();
    town.by(BOB, BOB, hang(CHEST, 0)).unwrap();
    town.service(CHEST, Edit::DeleteWithChildren);
    assert_eq!(story_of(&mut town, 50), [(Created, Editor::Service), (Deleted, Editor::Service)]);
    let bob = Editor::Player(Some("bob".into()));
    assert_eq!(story_of(&mut town, BOB), [(Updated, bob), (Updated, Editor::Service)]);
    town.expire(BOB);
    assert_eq!(story_of(&mut town, BOB)[2..], [(Deleted, Editor::World)]);
}

/// Sends the attached object `id` out for a parent that it won't find, and has its group stop waiting for it.
fn strand(town: &mut Town, id: u64) {
    let (here, _) = town.stage.find(id).unwrap();
    let there = RegionId(u32::from(here.0 == 0));
    town.stage.sequence += 1;
    let (writer, operation) = town.stage.request(id, hang(999, 0), Lead::In(there));
    let region = &mut town.stage.regions[here.index()];
    assert_eq!(serve_now(region, writer, operation), Answer::Forwarded(there));
    let later = Stamp(region.stamp().0 + timing::EXCURSION_HOLD.as_micros() as u64);
    region.apply(&Entry::encode(later, &[]), &mut Unheard);
}

/// Serves a change where its object is, and delivers no handoff.
fn serve_in_place(town: &mut Town, player: Option<u64>, id: u64, edit: Edit) {
    town.stage.sequence += 1;
    town.stage.player = player.map(|it| town.player(it));
    let (writer, operation) = town.stage.request(id, edit, Lead::Unknown);
    town.stage.player = None;
    let (here, _) = town.stage.find(id).unwrap();
    let answer = serve_now(&mut town.stage.regions[here.index()], writer, operation);
    assert!(matches!(answer, Answer::Changed(Ok(_), _)), "{answer:?}");
}

#[test]
fn what_befalls_a_child_that_is_away_is_listed_under_whoever_did_it() {
    let by_a_service = (None, Edit::DeleteWithChildren, (Deleted, Editor::Service));
    for (player, deletion, last) in [by_a_service, (Some(ADA), Edit::Delete, (Updated, ada()))] {
        let mut town = town_with_journals();
        town.by(ADA, CHEST, create(101)).unwrap();
        for (id, parent) in [(CHEST + 1, CHEST), (CHEST + 2, CHEST + 1)] {
            let data = Data::default().with_parent(Some(ObjectId(parent)));
            let pose = Pose { place: Offset::new(10, 0, 0).into(), ..pose(0) };
            town.by(ADA, id, Edit::Create(pose, data)).unwrap();
        }
        // The lower one leaves first, so only a stand-in remembers it.
        [CHEST + 2, CHEST + 1].into_iter().for_each(|id| strand(&mut town, id));
        serve_in_place(&mut town, player, CHEST, deletion);
        town.stage.regions.iter_mut().for_each(|it| *it = Region::restore(&it.snapshot()));
        settle(&mut town.stage.regions);
        assert_eq!(story_of(&mut town, CHEST + 1)[1..], *std::slice::from_ref(&last));
        let of_lower = Vec::from_iter(Some(last).filter(|it| it.0 == Deleted));
        assert_eq!(story_of(&mut town, CHEST + 2)[1..], of_lower);
    }
}

#[test]
fn an_attachment_that_another_region_makes_names_the_player_who_asked() {
    let mut town = town_with_journals();
    town.service(50, create(1500));
    town.by(ADA, ADA, hang(50, 0)).unwrap();
    assert_eq!(story_of(&mut town, ADA), [(Updated, ada())]);
}

#[test]
fn gold_is_listed_whether_its_player_is_logged_in_or_not_and_a_deal_by_its_id() {
    let mut town = town_with_journals();
    town.service(ADA, Edit::Update(gold(10)));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    let part = DealPart { id: ObjectId(ADA), patch: gold(7), ..DealPart::default() };
    let mut take = |step: DealStep| serve(&mut town.stage.regions, 0, Operation::Deal(step.into()));
    let Answer::Dealt(pledged) = take(DealStep::Pledge("sale".into(), part, Stretch::NONE)) else {
        panic!()
    };
    let DealAnswer::Pledged(Ok(given)) = *pledged else { panic!() };
    (0..2).for_each(|_| _ = take(DealStep::Honour("sale".into(), ObjectId(ADA), given)));
    town.by(ADA, ADA, login(100)).unwrap();

    let story = [
        (Updated, Editor::Service),
        (Deleted, ada()),
        (Saved, Editor::Deal("sale".into())),
        (Created, ada()),
    ];
    assert_eq!(story_of(&mut town, ADA), story);
    let purse = |it: &JournalEdit| Some(it.after.as_ref()?.data.extras().rules.private.get(0)[0]);
    let purses = Vec::from_iter(edits_of(&mut town, ADA).iter().map(purse));
    assert_eq!(purses, [Some(10), None, Some(7), Some(7)]);
}

#[test]
fn a_reader_goes_on_from_any_cursor_in_reads_of_a_bounded_size() {
    let region = &mut lone_region(AMPLE);
    paint(region, 2..3000);
    let mut all = Vec::<JournalEntry>::new();
    while let page @ [_, ..] = &read(region, all.last().map(|it| it.cursor))[..] {
        assert!(page.len() < limits::JOURNAL_READ_BYTES / 128);
        all.extend_from_slice(page);
    }
    assert_eq!(versions(&all), Vec::from_iter(2..3000));
    for [last, next] in all.array_windows().take(300) {
        assert_eq!(&read(region, Some(last.cursor))[0], next);
    }
}

#[test]
fn a_full_journal_keeps_its_size_and_its_newest_entries_and_tells_one_gap() {
    let region = &mut lone_region(4096);
    paint(region, 2..4);
    let cursor = read(region, None)[0].cursor;
    paint(region, 4..500);
    let entries = read(region, Some(cursor));
    let kept = entries.len() as u64 - 1;
    assert!((10..32).contains(&kept), "{kept}");
    assert_eq!(versions(&entries), Vec::from_iter([0].into_iter().chain(500 - kept..500)));
    assert_eq!(read(region, None), entries);
    assert_eq!(read(region, Some(entries[0].cursor)), entries[1..]);
}

#[test]
fn a_region_that_was_put_back_tells_a_gap_though_it_has_used_the_same_numbers() {
    let mut region = lone_region(AMPLE);
    paint(&mut region, 2..4);
    let old_copy = &mut region.clone();
    paint(&mut region, 4..6);
    let cursor = read(&mut region, None).last().unwrap().cursor;
    assert_eq!(versions(&read(&mut old_copy.clone(), Some(cursor))), [0]);
    elapse(old_copy, 1000);
    (0..5).for_each(|_| _ = read(old_copy, None));
    paint(old_copy, 4..8);
    assert_eq!(versions(&read(old_copy, Some(cursor))), [0, 4, 5, 6, 7]);
}

#[test]
fn a_forced_recovery_is_a_gap_in_the_journals_of_other_regions_too() {
    let mut town = town_with_journals();
    commit(&mut town.stage.regions[0], &Command::Recover { lineage: 1 << 32 });
    for other in [B, HOME] {
        ship(&mut town.stage.regions, A, other);
        commit(&mut town.stage.regions[other.index()], &Command::Report);
        ship(&mut town.stage.regions, A, other);
    }
    for region in &mut town.stage.regions {
        assert_eq!(versions(&read(region, None)), [0]);
    }
}

#[test]
fn a_region_that_is_started_empty_gets_the_size_of_its_journal_back_and_tells_a_gap() {
    for (bytes, expected) in [(AMPLE, Ok(vec![0])), (0, Err(Refusal::NoJournal))] {
        let regions = &mut town_with_journals().stage.regions;
        ask(&mut regions[B.index()], JournalRequest::Keep(bytes)).unwrap();
        settle(regions);
        let cursor = JournalCursor { region: B, stamp: regions[B.index()].stamp(), number: 7 };
        let read_on = |region: &mut Region| ask(region, JournalRequest::Read(Some(cursor)));
        regions[B.index()] = Region::new(B, LAND);
        commit(&mut regions[B.index()], &Command::Recover { lineage: 1 << 32 | 1 });
        assert_eq!(read_on(&mut regions[B.index()]), Err(Refusal::Unavailable));
        end_census(regions);
        assert_eq!(read_on(&mut regions[B.index()]).map(|it| versions(&it)), expected);
    }
}

#[test]
fn a_journal_that_was_off_tells_a_gap_and_a_late_request_does_not_turn_it_off_again() {
    let region = &mut lone_region(AMPLE);
    paint(region, 2..4);
    let cursor = read(region, None)[1].cursor;
    let off = batch(0, [Operation::KeepJournal { request: region.stamp().0, bytes: 0 }]);
    commit(region, &off);
    assert_eq!(ask(region, JournalRequest::Read(Some(cursor))), Err(Refusal::NoJournal));
    paint(region, 4..6);
    ask(region, JournalRequest::Keep(AMPLE)).unwrap();
    paint(region, 6..7);
    commit(region, &off);
    assert_eq!(versions(&read(region, Some(cursor))), [0, 6]);
}

#[test]
fn a_snapshot_that_is_taken_in_parts_has_the_journal_as_it_was_at_the_start() {
    let region = &mut lone_region(AMPLE);
    for sequence in 2..1500 {
        serve_now(region, 1, change(sequence, property(0, &[sequence as u8; 4000])));
    }
    let (before, mut parts) = (region.clone(), 1500..);
    assert_eq!(region.begin_snapshot(), None);
    let snapshot = std::iter::repeat_with(|| {
        paint(region, parts.next());
        region.continue_snapshot()
    });
    let snapshot = snapshot.flatten().next().unwrap();
    assert!(parts.start > 1502 && Region::restore(&snapshot) == before);
}

#[test]
fn a_bad_request_is_refused_by_name_and_changes_nothing() {
    let region = &mut lone_region(AMPLE);
    paint(region, 2..3);
    let foreign = JournalCursor { region: RegionId(0), ..read(region, None)[0].cursor };
    assert_eq!(ask(region, JournalRequest::Read(Some(foreign))), Err(Refusal::BadCursor));
    for bytes in [1, 4095, AMPLE + 1] {
        assert_eq!(ask(region, JournalRequest::Keep(bytes)), Err(Refusal::BadJournalSize));
    }
    assert_eq!(versions(&read(region, None)), [2]);
}

#[test]
fn a_late_copy_of_a_request_for_a_size_undoes_no_later_one_of_any_session() {
    for (first, later_writer) in [(0, 2), (0, 4), (AMPLE, 4)] {
        let region = &mut lone_region(AMPLE);
        let keep = |request, bytes| Operation::KeepJournal { request, bytes };
        serve_now(region, 2, keep(5, first));
        serve_now(region, later_writer, keep(6, AMPLE - first));
        wait(region, 30);
        assert_eq!(serve_now(region, 2, keep(5, first)), Answer::Journal(Box::new(Ok(Vec::new()))));
        assert_eq!(region.keeps_a_journal(), first == 0);
    }
}

#[test]
fn each_deal_and_each_expiry_of_one_roll_call_has_its_own_author() {
    let region = &mut lone_region(AMPLE);
    let mut ids = (100..).map(ObjectId).filter(|&it| LAND.home_of(it) == HOME);
    let deals = (0..).map(|it| meridian_world::DealId::from(&*format!("sale-{it}")));
    let mut authors = Vec::new();
    for deal in deals.filter(|it| LAND.home_of(it.keeper()) == HOME).take(2) {
        let id = ids.next().unwrap();
        let part = DealPart { id, patch: gold(7), ..DealPart::default() };
        let mut take = |step: DealStep| serve_now(region, 0, Operation::Deal(step.into()));
        let Answer::Dealt(pledged) = take(DealStep::Pledge(deal.clone(), part, Stretch::NONE))
        else {
            panic!()
        };
        let DealAnswer::Pledged(Ok(given)) = *pledged else { panic!() };
        take(DealStep::Decide(
            Verdict { deal: deal.clone(), outcome: Ok(0), owed: vec![(id, given)] },
            given,
        ));
        authors.push((id, Editor::Deal(deal)));
    }
    let avatar = ids.next().unwrap();
    let login = Edit::Login(pose_in(HOME), Default::default());
    serve_now(region, 2, change_to(avatar, 1, login, Default::default()));
    let cursor = read(region, None).last().unwrap().cursor;
    elapse(region, GRACE_MS);
    let away = meridian_region::Attendance::Away { for_ms: u32::MAX, witnessed_ms: u32::MAX };
    let roll_call =
        Command::RollCall { roll: Roll::new(vec![(avatar, away)], GRACE_MS), checks_holders: true };
    let later = Stamp(region.stamp().0 + 5_000_000);
    region
        .apply(&meridian_region::Entry::encode(later, &roll_call.encode()), &mut Heard::default());

    authors.insert(0, (avatar, Editor::World));
    let edits = read(region, Some(cursor)).into_iter().map(|it| it.edit.unwrap());
    assert_eq!(Vec::from_iter(edits.map(|it| (it.id, it.editor))), authors);
}

#[test]
fn a_login_that_takes_a_live_avatar_over_is_listed_though_it_alters_nothing() {
    let mut town = town_with_journals();
    town.by(ADA, ADA, login(100)).unwrap();
    town.service(ADA, login(100));
    assert_eq!(story_of(&mut town, ADA), [(Updated, ada()), (Updated, Editor::Service)]);
}
