use std::iter;

use meridian_region::{Batch, Command, Entry, Operation, Request, Submission, Unheard, WriterId};
use meridian_world::*;

use super::*;

const LAND: Land = Land { columns: 2, rows: 1, region_side_mm: 100_000 };
/// Each is the first of a kind of objects in the [`town`], by its position among those whose home that is.
const SMALL: usize = 0;
const LARGE: usize = 1000;
const ROOT: usize = 2000;
/// It hangs from the root, and all the parts hang from it.
const HUB: usize = ROOT + 1;
const PART: usize = ROOT + 2;

fn ids(first: usize, count: usize) -> impl Iterator<Item = ObjectId> + Clone {
    let at_home = (1..).map(ObjectId).filter(|&id| LAND.home_of(id) == RegionId(0));
    Vec::from_iter(at_home.skip(first).take(count)).into_iter()
}

fn batch(gateway: u32, ids: impl Iterator<Item = ObjectId>, edit: &Edit) -> Batch {
    let request = |(id, sequence)| {
        let change = Change { id, edit: edit.clone(), expected: None };
        Request::new(WriterId(2), Operation::Change(Submission::new(change, sequence)))
    };
    let requests = ids.zip(1..).map(request).collect();
    Batch { gateway: ServerId(gateway), number: 1, sent: Stamp(1), requests }
}

fn town() -> Region {
    let mut region = Region::new(RegionId(0), LAND);
    let under = |parent| Data::default().with_parent(ids(parent, 1).next());
    for (first, count, data) in [
        (SMALL, 1000, Data::default()),
        (LARGE, 1000, Data::from(&[7; 1024][..])),
        (ROOT, 1, Data::default()),
        (HUB, 1, under(ROOT)),
        (PART, 380, under(HUB)),
    ] {
        let place = data.parent().map_or(Place::default(), |_| Offset::new(0, 0, 0).into());
        let edit = Edit::Create(Pose { place, size_mm: 1, ..Pose::default() }, data);
        let command = Command::Serve(batch(0, ids(first, count), &edit));
        region.apply(&Entry::encode(Stamp(1), &command.encode()), &mut Unheard);
    }
    assert_eq!(region.owned().count(), PART + 380);
    region
}

/// A mirror has the land from 50 m on.
fn offer(drafts: &mut Drafts, region: &Region, commands: &[u8]) -> Option<Vec<Quotes>> {
    let newly_reaches =
        |bounds: [Bounds; 2]| bounds.map(|it| it.place.x >= 50_000) == [false, true];
    drafts.offer(commands, (region, &newly_reaches), drafts.backlog())
}

fn entries_of(region: &Region, commands: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut drafts = Drafts::default();
    let taken = commands.iter().map_while(|it| offer(&mut drafts, region, it)).count();
    let entries = Vec::from_iter(iter::from_fn(|| drafts.pop_first()));
    assert!(entries.concat() == commands[..taken].concat());
    entries
}

fn move_to(x: u32) -> Edit {
    Edit::Update(Patch { place: Some(Place::new(x, 0, 0)), ..Patch::default() })
}

#[test]
fn a_flood_of_commands_is_cut_into_entries_of_a_bounded_size_in_order() {
    let flood = Vec::from_iter((100..200).map(|byte| vec![byte; 1 << 19]));
    let entries = entries_of(&town(), &flood);
    assert!(entries.iter().all(|entry| entry.len() == limits::FULL_ENTRY_BYTES));
    assert_eq!(entries.concat().len(), limits::MAX_WAITING_COMMAND_BYTES);
}

#[test]
fn so_is_a_burst_of_changes_to_groups_however_small_they_are_and_though_it_comes_in_one_piece() {
    let (region, [detach, attach]) =
        (town(), [Patch::detach(), Patch::attach(ObjectId(2))].map(Edit::Update));
    for (first, edit, count) in [(SMALL, move_to(1), 1), (PART, detach, 2), (SMALL, attach, 8)] {
        let batch = batch(0, ids(first, if first == PART { 8 } else { 16 }), &edit);
        for command in [Command::Serve(batch.clone()), Command::Pursue { batch, hops_left: 1 }] {
            let commands = vec![command.encode(); 16];
            assert_eq!(entries_of(&region, &commands).len(), count);
            assert_eq!(entries_of(&region, &[commands.concat()]).len(), count);
        }
    }
}

#[test]
fn a_full_batch_is_sent_back_with_quotes_only_if_its_objects_make_it_dear() {
    let region = town();
    let byte = Edit::Update(Patch::of_properties([(1, b"x")]));
    let attachment = Attachment { parent: None, offset: Some(Offset::new(1, 0, 0)) };
    let shift = Edit::Update(ExtrasPatch { attachment, ..ExtrasPatch::default() }.into());
    let control = Some(ControlChange::Use(Tenure { avatar: ObjectId(1), term: Version(1) }));
    let steer = Edit::Update(ExtrasPatch { control, ..ExtrasPatch::default() }.into());
    let emit =
        Edit::Emit(Emission { payload: Default::default(), radius_mm: None, tenure: None }.into());
    for (first, count, edit, is_dear) in [
        (SMALL, 1000, &byte, false),
        (LARGE, 1000, &byte, true),
        (LARGE, 1, &byte, false),
        (PART, 380, &shift, false),
        (HUB, 1, &shift, true),
        (SMALL, 1000, &steer, false),
        (SMALL, 1000, &Edit::Delete, false),
        (PART, 380, &Edit::Delete, true),
        (LARGE, 1000, &emit, false),
        (PART, 380, &emit, true),
        (LARGE, 1000, &move_to(1), false),
        (LARGE, 1000, &move_to(60_000), true),
        (SMALL, 1000, &move_to(160_000), false),
        (LARGE, 1000, &move_to(160_000), true),
    ] {
        let command = Command::Serve(batch(0, ids(first, count).cycle().take(8000), edit));
        let mut drafts = Drafts::default();
        let returned = offer(&mut drafts, &region, &command.encode()).unwrap();
        let quotes = returned.first().map(|(.., quotes)| quotes.len());
        assert_eq!(quotes, is_dear.then_some(8000), "{first}: {edit:?}");
        assert_eq!(drafts.first().is_none(), is_dear);
    }
}

#[test]
fn many_gateways_together_leave_an_owner_a_bounded_backlog_and_none_is_kept_out() {
    let (region, mut drafts) = (town(), Drafts::default());
    let is_taken = |drafts: &mut Drafts, gateway| {
        let command = Command::Serve(batch(gateway, ids(PART, 64), &Edit::Delete));
        offer(drafts, &region, &command.encode()).unwrap().is_empty()
    };
    for gateway in 0..16 {
        assert!((0..16).filter(|_| is_taken(&mut drafts, gateway)).count() > 0);
    }
    assert!(drafts.backlog() < limits::MAX_WAITING_WORK + 16 * limits::FULL_ENTRY_WORK);
    while drafts.pop_first().is_some() {
        drafts.note_applied();
    }
    assert!((0..16).all(|_| is_taken(&mut drafts, 0)));
}
