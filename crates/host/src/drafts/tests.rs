use std::{cell::Cell, iter};

use meridian_region::{
    Batch, Command, Entry, Operation, Request, Submission, Unheard, Volume, WriterId,
};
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
    let (now, courier, backlog) = (Moment(0), &Courier::new(&LAND), drafts.backlog());
    let outlook = Outlook { now, region, newly_reaches: &newly_reaches, courier, backlog };
    drafts.offer(commands, &outlook, &mut Senders::default())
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
fn objects_that_were_found_light_are_dear_again_once_they_have_grown() {
    let mut region = town();
    let moves = Command::Serve(batch(0, ids(SMALL, 1000).cycle().take(8000), &move_to(60_000)));
    let quotes = |region: &Region| offer(&mut Drafts::default(), region, &moves.encode()).unwrap();
    assert!(quotes(&region).is_empty());
    let fill = Edit::Update(Patch { data: Some([7; 1024][..].into()), ..Patch::default() });
    let mut growth = batch(0, ids(SMALL + 100, 900), &fill);
    growth.requests.iter_mut().for_each(|it| it.writer = WriterId(4));
    region.apply(&Entry::encode(Stamp(2), &Command::Serve(growth).encode()), &mut Unheard);
    let are_free = quotes(&region).remove(0).2.into_iter().map(|it| it == Answer::Quote(0));
    assert!(are_free.eq((0..8000).map(|at| at % 1000 < 100)));
}

#[test]
fn a_sample_of_a_dressed_crowds_moves_stands_for_them_all() {
    let mut region = town();
    for (wearer, thing) in ids(SMALL, 1000).zip(ids(10_000, 1000)) {
        let pose = Pose { place: Offset::new(0, 0, 0).into(), size_mm: 1, ..Pose::default() };
        let edit = Edit::Create(pose, Data::default().with_parent(Some(wearer)));
        let command = Command::Serve(batch(0, iter::once(thing), &edit));
        region.apply(&Entry::encode(Stamp(2), &command.encode()), &mut Unheard);
    }
    let appraise = |number| {
        let moves = Batch { number, ..batch(0, ids(SMALL, 1000), &move_to(60_000)) };
        let looks = Cell::new(0);
        let newly_reaches = |_| looks.replace(looks.get() + 1) < usize::MAX;
        let encoded = Command::Serve(moves).encode();
        let work = region.appraise_first(&mut &encoded[..], Some(&newly_reaches)).1.work;
        (looks.get(), work)
    };
    assert_eq!(appraise(0), (1000, 1000));
    let later = Vec::from_iter((1..=8).map(appraise));
    assert!(later.iter().all(|&(looks, work)| looks <= 128 && work >= 800), "{later:?}");
    assert_eq!(later.iter().map(|it| it.1).sum::<usize>(), 8 * 1000);
}

#[test]
fn the_creation_of_a_child_is_dear_only_where_it_may_be_made() {
    let region = town();
    let pose = Pose { place: Offset::new(0, 0, 0).into(), size_mm: 1, ..Pose::default() };
    let edit = Edit::Create(pose, Data::default().with_parent(ids(HUB, 1).next()));
    let strangers = (1..).map(ObjectId).filter(|&id| LAND.home_of(id) != RegionId(0)).take(300);
    let batches = [
        batch(0, ids(10_000, 300), &edit),
        batch(0, ids(PART, 300), &edit),
        batch(0, strangers, &edit),
    ];
    let is_sent_back = |batch| {
        !offer(&mut Drafts::default(), &region, &Command::Serve(batch).encode()).unwrap().is_empty()
    };
    assert_eq!(batches.map(is_sent_back), [true, false, false]);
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

/// A region with its owner's queues, and the neighbour to which it hands objects off.
struct Border {
    now: Moment,
    region: Region,
    neighbour: Region,
    drafts: Drafts,
    courier: Courier,
}

impl Border {
    fn new() -> Self {
        let (drafts, courier) = (Drafts::default(), Courier::for_test(&LAND));
        let neighbour = Region::new(RegionId(1), LAND);
        Self { now: Moment(0), region: town(), neighbour, drafts, courier }
    }

    fn takes(&mut self, batch: Batch) -> bool {
        let Self { now, region, courier, drafts, .. } = self;
        let outlook = Outlook {
            now: *now,
            region,
            newly_reaches: &|_| false,
            courier,
            backlog: drafts.backlog(),
        };
        drafts
            .offer(&Command::Serve(batch).encode(), &outlook, &mut Senders::default())
            .unwrap()
            .is_empty()
    }

    fn commit(&mut self) {
        while let Some(commands) = self.drafts.pop_first() {
            self.region.apply(&Entry::encode(Stamp(2), &commands), &mut Unheard);
            self.drafts.note_applied();
        }
    }

    /// The neighbour admits so many bytes.
    fn deliver(&mut self, bytes: usize) {
        let room = Volume { bytes, ..Volume::UNLIMITED };
        let Some(shipment) = self.region.ship_within(RegionId(1), 0, room) else { return };
        self.neighbour
            .apply(&Entry::encode(Stamp(2), &Command::Admit(shipment).encode()), &mut Unheard);
        let confirm = Command::Confirm(self.neighbour.tally_for(RegionId(0)));
        self.region.apply(&Entry::encode(Stamp(2), &confirm.encode()), &mut Unheard);
    }

    fn freight(&self) -> usize {
        self.region.freight_for(RegionId(1), 0).sum()
    }
}

/// Batches that each create 200 objects with so much data, beyond the border.
fn imports(bytes: usize) -> impl FnMut(u32) -> Batch {
    let pose = Pose { place: Place::new(160_000, 0, 0), size_mm: 1, ..Pose::default() };
    let edit = Edit::Create(pose, Data::from(&vec![7; bytes][..]));
    let mut ids = (100_000..).map(ObjectId).filter(|&id| LAND.home_of(id) == RegionId(0));
    move |gateway| batch(gateway, ids.by_ref().take(200), &edit)
}

#[test]
fn a_burst_of_handoffs_waits_at_its_gateway_so_that_a_walker_finds_a_short_lane() {
    for (bytes, commits_at_once) in [(0, true), (1000, true), (1000, false)] {
        let (mut border, mut import) = (Border::new(), imports(bytes));
        for _ in 0..300 {
            if border.takes(import(0)) && commits_at_once {
                border.commit();
            }
        }
        border.commit();
        let full = limits::FULL_LANE_FREIGHT;
        assert!((full..full + full / 8).contains(&border.freight()), "{}", border.freight());
        assert!(!border.takes(batch(0, ids(ROOT, 1), &move_to(160_000))));
        assert!(!border.takes(batch(0, ids(LARGE, 100), &move_to(160_000))));
        assert!(border.takes(batch(0, ids(LARGE, 1000), &move_to(1))));
        assert!(border.takes(batch(0, ids(SMALL, 100), &move_to(160_000))));
        border.deliver(limits::CHANGE_WINDOW_BYTES);
        assert!(border.takes(import(0)));
    }
}

#[test]
fn the_gateway_that_always_asks_first_keeps_no_other_out_of_a_lane() {
    let (mut border, mut import, mut taken) = (Border::new(), imports(1000), [0; 4]);
    for _ in 0..60 {
        for gateway in [0, 0, 0, 1, 2, 3] {
            taken[gateway as usize] += usize::from(border.takes(import(gateway)));
        }
        border.commit();
        assert!(border.freight() < 9 * limits::FULL_LANE_FREIGHT / 4);
        border.deliver(200_000);
    }
    assert!(taken.iter().all(|&it| it >= 12), "{taken:?}");
}

#[test]
fn no_change_waits_for_room_in_the_lane_to_a_region_that_has_stopped() {
    let (mut border, mut import) = (Border::new(), imports(1000));
    (0..20).for_each(|_| _ = border.takes(import(0)));
    border.commit();
    border.courier.note_lane((border.now, Stamp(0)), &border.region, RegionId(1));
    for is_overdue in [false, true] {
        border.courier.handle_tick(border.now);
        while border.courier.poll_shipment(border.now, |_| Some(&border.region)).is_some() {}
        assert_eq!(border.takes(import(0)), is_overdue);
        border.now = border.now + timing::HANDOFF_PATIENCE;
    }
}
