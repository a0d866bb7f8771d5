//! What a publisher sends, and sends again.

use std::iter;

use meridian_region::{
    Batch, Command, Emitted, Emitter, Entry, Operation, Region, Request, Submission, Transition,
    Unheard, WriterId,
};
use meridian_world::*;

use super::world;
use crate::{
    Ask, Config, Delivery, Interest, Publisher,
    history::History,
    message::{Event, Page, PageKind},
};

const MIRROR: ServerId = ServerId(9);
/// Every snapshot here fits one page.
const WHOLE: Config =
    Config { slice_bytes: 1 << 26, early_bytes: 1 << 26, fan_out: 8, tree_bytes: 0 };

fn region(id: u32) -> Region {
    Region::new(RegionId(id), world().land)
}

/// Creates objects with a kilobyte of data each in a region, and tells no publisher.
fn create(region: &mut Region, count: usize, size_mm: u32) {
    let ids = (1..).map(ObjectId).filter(|id| world().land.home_of(*id) == region.id());
    let place = Place::new(world().land.area_of(region.id()).min[0], 0, 0);
    let request = |id| {
        let edit =
            Edit::Create(Pose { place, size_mm, ..Pose::default() }, Data::from(&[7; 1000][..]));
        let operation = Operation::Change(Submission::new(Change { id, edit, expected: None }, 1));
        Request::new(WriterId(1), operation)
    };
    let requests = ids.take(count).map(request).collect();
    let batch = Batch { gateway: MIRROR, number: 0, sent: Stamp(0), requests };
    region.apply(&Entry::encode(Stamp(5), &Command::Serve(batch).encode()), &mut Unheard);
}

fn interest_in(region: u32) -> Interest {
    Interest::new([world().land.area_of(RegionId(region))])
}

/// A publisher with no region yet, whose subscribers have had their first delivery.
fn publisher(subscribers: &[ServerId], interest: Interest) -> Publisher {
    let mut publisher = Publisher::new(&world(), WHOLE, 0);
    for &server in subscribers {
        publisher.subscribe(server, (1, 1, interest.clone()), iter::empty());
    }
    sent(&mut publisher);
    publisher
}

/// Takes `region` over, and has a mirror ask for a snapshot of it.
fn open(publisher: &mut Publisher, region: &Region) {
    publisher.open(&mut region.clone(), 0, &[], &Entry::encode(Stamp(0), &[]));
    sent(publisher);
    ask_for_snapshot(publisher, MIRROR, region);
}

fn ask_for_snapshot(publisher: &mut Publisher, server: ServerId, region: &Region) {
    publisher.ask(server, region, Ask { needs_snapshot: true, ..Ask::default() });
}

fn snapshots(publisher: &mut Publisher) -> usize {
    pages(publisher).iter().filter(|page| matches!(page.kind, PageKind::Snapshot { .. })).count()
}

fn sent(publisher: &mut Publisher) -> Vec<Delivery> {
    iter::from_fn(|| publisher.poll_delivery()).map(|(_, delivery)| delivery).collect()
}

fn pages(publisher: &mut Publisher) -> Vec<Page> {
    sent(publisher).into_iter().flat_map(|delivery| delivery.pages).collect()
}

#[test]
fn a_lost_delivery_is_sent_again_unless_it_is_too_old() {
    for (ticks, is_kept) in [(50, true), (100, false)] {
        let mut publisher = publisher(&[MIRROR], interest_in(0));
        (0..ticks).for_each(|_| publisher.handle_tick(|_| None));
        publisher.handle_loss(MIRROR);
        let stream = sent(&mut publisher)[0].stream;

        publisher.rewind(MIRROR, stream, 0, 0);
        let again = sent(&mut publisher).into_iter();
        let again: Vec<_> = again.map(|it| (it.stream == stream, it.number, it.rewinds)).collect();
        let expected: &[_] = match is_kept {
            true => &[(true, 0, 1), (true, 1, 1), (true, 2, 1)],
            false => &[(false, 2, 1)],
        };
        assert_eq!(again, expected);
    }
}

#[test]
fn the_deliveries_that_are_kept_take_at_most_eight_megabytes() {
    let mut history = History::default();
    for number in 0..20 {
        let page = Page::new(RegionId(0), Stamp(0), PageKind::Changes, vec![0; 1_000_000]);
        history.keep(1000, Delivery { number, pages: vec![page], ..Delivery::first(1, 0, 0) });
    }
    assert_eq!((history.rewind(11), history.rewind(12)), (false, true));
}

#[test]
fn a_subscription_that_was_overtaken_by_a_newer_one_changes_nothing() {
    let mut publisher = publisher(&[MIRROR], interest_in(0));
    publisher.subscribe(MIRROR, (1, 0, interest_in(2)), [&region(0)].into_iter());
    let [delivery] = &sent(&mut publisher)[..] else { panic!("it must be answered once") };
    assert_eq!((delivery.revision, delivery.pages.len()), (1, 0));
}

#[test]
fn a_region_must_commit_only_for_a_stamp_that_it_has_not_passed() {
    let (mut publisher, mut region) = (publisher(&[MIRROR], interest_in(0)), region(0));
    create(&mut region, 0, 1);
    let must_commit = [4, 5, 6]
        .map(|past| publisher.ask(MIRROR, &region, Ask { past: Stamp(past), ..Ask::default() }));
    assert_eq!(must_commit, [false, false, true]);
}

#[test]
fn a_giant_that_was_made_under_another_owner_reaches_a_distant_mirror() {
    let (mut publisher, mut region) = (publisher(&[MIRROR], interest_in(2)), region(0));
    open(&mut publisher, &region);
    publisher.close(&region);
    let kinds: Vec<_> = pages(&mut publisher).iter().map(|page| page.kind).collect();
    assert_eq!(kinds, [PageKind::Snapshot { lineage: 0 }, PageKind::Changes, PageKind::Resigned]);

    create(&mut region, 1, 10_000);
    open(&mut publisher, &region);
    assert_eq!(pages(&mut publisher)[0].events(world().land).unwrap().len(), 1);
}

#[test]
fn a_mirror_that_keeps_asking_gets_one_snapshot_as_soon_as_that_can_be_afforded() {
    let (other, mut crowded) = (ServerId(8), region(0));
    create(&mut crowded, 9000, 1);
    let mut publisher = publisher(&[other, MIRROR], interest_in(0));
    open(&mut publisher, &crowded);
    ask_for_snapshot(&mut publisher, other, &crowded);
    publisher.subscribe(ServerId(7), (1, 1, interest_in(0)), [&crowded].into_iter());
    assert_eq!(snapshots(&mut publisher), 1, "only the first snapshot can be afforded");

    let counts = (0..20).map(|_| {
        publisher.handle_tick(|_| Some(&crowded));
        ask_for_snapshot(&mut publisher, other, &crowded);
        snapshots(&mut publisher)
    });
    assert_eq!(counts.sum::<usize>(), 1);
}

#[test]
fn an_object_that_comes_into_reach_brings_its_recent_events() {
    let (mut publisher, region) = (publisher(&[MIRROR], interest_in(2)), region(0));
    open(&mut publisher, &region);
    sent(&mut publisher);
    let (small, data) = (Pose { size_mm: 1, ..Pose::default() }, Data::default());
    let order = EventOrder { stamp: Stamp(1), index: 0 };
    let payload = Blob::default();
    let event = Emitted {
        stands_for: 0,
        order,
        pose: small,
        layer: Layer::PUBLIC,
        group: None,
        payload,
        radius_mm: None,
        origin: <_>::default(),
    };
    let mut edition = publisher.edition(region.id());
    edition.add(&Transition {
        children: &[],
        absent: Default::default(),
        created: Version(1),
        session: None,
        private: None,
        id: ObjectId(7),
        version: Version(2),
        before: Some(small),
        after: Some((Pose { size_mm: 9000, ..small }, &data)),
        sets_data: false,
        events: &[event],
        departure: None,
        group: None,
    });
    let reached = edition.finish();
    publisher.publish(&region, reached);
    let pages = pages(&mut publisher);
    let events = Vec::from_iter(pages.iter().flat_map(|page| page.events(world().land)).flatten());
    assert!(matches!(events[..], [Event::Present { .. }, Event::Repeated(..)]), "{events:?}");
}

#[test]
fn a_small_riders_event_goes_to_every_mirror_that_has_its_group() {
    let small = Pose { size_mm: 1, ..Pose::default() };
    for (size_mm, is_sent) in [(9000, true), (1, false)] {
        let (mut publisher, region) = (publisher(&[MIRROR], interest_in(2)), region(0));
        open(&mut publisher, &region);
        sent(&mut publisher);
        let (order, payload) = (EventOrder { stamp: Stamp(1), index: 0 }, Blob::default());
        let layer = Layer::PUBLIC;
        let event = Emitted {
            stands_for: 0,
            order,
            pose: small,
            layer,
            group: None,
            payload,
            radius_mm: None,
            origin: <_>::default(),
        };
        let mut edition = publisher.edition(region.id());
        let bounds = Pose { size_mm, ..small }.into();
        let (id, published) = (ObjectId(7), Some(bounds));
        edition
            .add_event(Emitter { id, is_published: true, published, bounds, earlier: &[] }, &event);
        let reached = edition.finish();
        publisher.publish(&region, reached);
        let pages = pages(&mut publisher);
        let mut events = pages.iter().flat_map(|page| page.events(world().land)).flatten();
        assert_eq!(events.any(|it| matches!(it, Event::Emitted(..))), is_sent);
    }
}

#[test]
fn a_heavy_region_keeps_no_other_of_its_owner_waiting_for_slices() {
    let from_to = |min, max| Area { min: [min, 0], max: [max, 999] };
    // A mirror that wants all of a region is in its cohort, and any other has a backfill of its own.
    for area in [from_to(0, 1999), from_to(0, 1500), from_to(1, 1999), from_to(1, 1500)] {
        for (heavy, light) in [(0, 1), (1, 0)] {
            let mut regions = [region(0), region(1)];
            create(&mut regions[heavy], 8000, 10);
            create(&mut regions[light], 1000, 10);
            let mut publisher = Publisher::new(&world(), Config::default(), 0);
            publisher.subscribe(MIRROR, (1, 1, Interest::new([area])), regions.iter());
            let is_told = (0..12).any(|_| {
                publisher.grant(MIRROR, 1);
                publisher.handle_tick(|id| regions.get(id.index()));
                pages(&mut publisher).iter().any(|it| it.region.index() == light && !it.is_partial)
            });
            assert!(is_told, "region {light} waits, for {area:?}");
        }
    }
}
