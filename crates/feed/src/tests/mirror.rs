//! What a mirror makes of pages.

use meridian_region::Departure;
use meridian_world::*;

use super::{SILENCE, Versions, at, world};
use crate::{
    Delivery, Mirror, ToPublisher,
    message::{
        Event, Page,
        PageKind::{self, Changes, Resigned, Snapshot},
    },
};

const POSE: Pose = Pose { place: Place::new(0, 0, 0), size_mm: 1, rotation: NO_TURN };
const NO_TURN: Rotation = Rotation { yaw: 0, pitch: 0, roll: 0 };

/// A mirror of three servers. Each has sent an empty snapshot of the region with its own number.
struct Stage {
    mirror: Mirror<ObjectId>,
    shown: Versions,
    now: Moment,
    next: Vec<Delivery>,
}

impl Stage {
    fn new() -> Self {
        let (mut mirror, now) = (Mirror::new(&world().land, 0), Moment(0));
        mirror.set_publishers(now, &[0, 1, 2].map(ServerId));
        let first = |(_, request)| match request {
            ToPublisher::Subscribe { subscription, .. } => Delivery::first(subscription, 0, 0),
            other => panic!("{other:?}"),
        };
        let next = mirror.poll_requests(now, SILENCE).into_iter().map(first).collect();
        let mut stage = Self { mirror, shown: Versions::default(), now, next };
        (0..3).for_each(|server| stage.tell(server, page(server, 1, Snapshot, &[])));
        stage
    }

    fn tell(&mut self, server: u32, page: Page) {
        let next = &mut self.next[server as usize];
        let delivery = Delivery { pages: vec![page], ..*next };
        next.number += 1;
        self.mirror.handle_delivery(self.now, ServerId(server), &delivery, &mut self.shown);
    }

    /// The regions that the mirror questions at this time, with the stamp that each must pass.
    fn questions_at(&mut self, ms: u64) -> Vec<(u32, u64)> {
        self.now = at(ms);
        let requests = self.mirror.poll_requests(self.now, SILENCE).into_iter();
        let asks = requests.flat_map(|(_, request)| match request {
            ToPublisher::Ask(asks) => asks,
            _ => Vec::new(),
        });
        asks.map(|(region, ask)| (region.0, ask.past.0)).collect()
    }
}

fn page(region: u32, stamp: u64, kind: PageKind, events: &[Event]) -> Page {
    let mut bytes = Vec::new();
    events.iter().for_each(|event| event.append_to(&mut bytes));
    Page::new(RegionId(region), Stamp(stamp), kind, bytes)
}

fn event(pose: Pose, data: &[u8], departure: Option<Departure>) -> Event<'_> {
    Event::Present { id: ObjectId(7), version: Version(1), pose, data: Some(data), departure }
}

fn present(id: u64, version: u64) -> Event<'static> {
    let (id, version) = (ObjectId(id), Version(version));
    Event::Present { id, version, pose: POSE, data: Some(&[]), departure: None }
}

fn departure_to(target: u32) -> Option<Departure> {
    Some(Departure { target: RegionId(target), sequence: 4, stamp: Stamp(5) })
}

#[test]
fn the_last_of_two_changes_in_one_entry_counts() {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 5, Changes, &[present(7, 1), present(7, 2), present(8, 1)]));
    assert_eq!(stage.shown.list(), [(7, 2), (8, 1)]);
    assert_eq!((stage.mirror.object_count(), stage.mirror.horizon()), (2, Stamp(5)));
}

#[test]
fn a_deposed_owner_is_not_listened_to() {
    let mut stage = Stage::new();
    stage.mirror.drain_new_owners().for_each(drop);
    stage.tell(1, page(0, 9, Snapshot, &[]));
    for kind in [Changes, Snapshot, PageKind::Continued(Stamp(1)), Resigned] {
        stage.tell(0, page(0, 5, kind, &[present(7, 1)]));
        assert_eq!(stage.shown.list(), [], "{kind:?}");
        assert_eq!(stage.mirror.owner(RegionId(0)), Some(ServerId(1)), "{kind:?}");
    }
    assert!(stage.mirror.drain_new_owners().eq([(RegionId(0), ServerId(1))]));
}

#[test]
fn a_departed_object_stays_until_its_own_target_has_admitted_it() {
    for (region, source, admitted, stays) in
        [(1, 0, 5, false), (1, 0, 4, true), (2, 0, 5, true), (1, 2, 5, true)]
    {
        let mut stage = Stage::new();
        stage.tell(0, page(0, 5, Changes, &[event(POSE, &[], departure_to(1))]));
        let admitted = vec![(RegionId(source), admitted)];
        stage.tell(region, Page { admitted, ..page(region, 9, Changes, &[]) });
        assert_eq!(!stage.shown.list().is_empty(), stays, "region {region}, source {source}");
    }
}

/// Object 7 was deleted at stamp 20. At this time, a lagging feed tells of it, and of object 8.
fn after_a_deletion(ms: u64) -> Stage {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 10, Changes, &[present(7, 2)]));
    stage.tell(0, page(0, 20, Changes, &[Event::Gone(ObjectId(7))]));
    stage.questions_at(ms);
    stage.tell(1, page(1, 5, Snapshot, &[present(7, 1), present(8, 1)]));
    stage
}

#[test]
fn a_recent_deletion_keeps_out_only_its_own_object() {
    let stage = after_a_deletion(1000);
    assert_eq!(stage.shown.list(), [(8, 1)]);
    assert!(stage.mirror.is_complete());
}

#[test]
fn once_it_is_forgotten_all_that_is_older_waits_for_its_feed_to_catch_up() {
    let mut stage = after_a_deletion(6000);
    assert_eq!(stage.shown.list(), []);
    assert!(!stage.mirror.is_complete());
    assert_eq!(stage.questions_at(6020), [(1, 20)]);

    stage.tell(1, page(1, 20, Changes, &[Event::Gone(ObjectId(7))]));
    assert_eq!(stage.shown.list(), [(8, 1)]);
    assert!(stage.mirror.is_complete());
}

#[test]
fn a_region_is_asked_to_pass_a_viewers_floor_until_it_has() {
    let mut stage = Stage::new();
    stage.tell(1, page(1, 8, Changes, &[]));
    stage.tell(2, page(2, 9, Changes, &[]));
    let questions = [0, 20, 100].map(|ms| {
        (0..3).for_each(|region| stage.mirror.await_stamp(RegionId(region), Stamp(8)));
        stage.questions_at(ms)
    });
    assert_eq!(questions, [vec![(0, 8)], vec![], vec![(0, 8)]]);
}

#[test]
fn silence_is_noticed_for_the_regions_of_the_silent_server_alone() {
    let mut stage = Stage::new();
    assert!(!stage.mirror.has_a_silent_stream(at(200), SILENCE));
    stage.now = at(400);
    (0..2).for_each(|server| stage.tell(server, page(server, 5, Changes, &[])));
    assert!(stage.mirror.has_a_silent_stream(at(500), SILENCE));
    assert!(stage.mirror.unheard_regions(at(500), SILENCE).eq([RegionId(2)]));
}

#[test]
fn an_impossible_event_is_not_shown_and_starts_the_feed_again() {
    let off_the_land = Pose { place: Place::new(3000, 0, 0), ..POSE };
    for impossible in [
        event(off_the_land, &[], None),
        event(POSE, &[0; MAX_DATA_BYTES + 1], None),
        event(POSE, &[], departure_to(3)),
    ] {
        let mut stage = Stage::new();
        stage.tell(0, page(0, 5, Changes, &[impossible]));
        assert_eq!((stage.shown.list(), stage.mirror.gaps()), (vec![], 1));
    }
}

#[test]
fn a_region_whose_owner_has_resigned_has_none() {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 1, Resigned, &[]));
    assert_eq!(stage.mirror.owner(RegionId(0)), None);
}
