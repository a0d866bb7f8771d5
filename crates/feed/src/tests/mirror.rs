//! What a mirror makes of pages.

use std::borrow::Cow;

use meridian_region::{Departure, Found};
use meridian_world::*;

use super::{SILENCE, Versions, at, world};
use crate::{
    Delivery, Interest, Mirror, Observation, Takeover, ToPublisher,
    message::{
        Details, Event, Page,
        PageKind::{self, Changes, Replayed, Resigned},
    },
};

const SNAPSHOT: PageKind = PageKind::Snapshot { lineage: 0 };
const POSE: Pose = Pose { place: Place::new(0, 0, 0), size_mm: 1, rotation: NO_TURN };
const NO_TURN: Rotation = Rotation { yaw: 0, pitch: 0, roll: 0 };
const NOTHING: Observation = Observation { version: Version(0), pose: None, layer: Layer::PUBLIC };

/// A mirror of three servers. Each has sent an empty snapshot of the region with its own number.
struct Stage {
    mirror: Mirror<ObjectId>,
    shown: Versions,
    now: Moment,
    next: Vec<Delivery>,
}

impl Stage {
    fn new() -> Self {
        let (mut mirror, now) = (Mirror::new(&world(), 0), Moment(0));
        mirror.set_publishers(now, &[0, 1, 2].map(ServerId));
        let first = |(_, request)| match request {
            ToPublisher::Subscribe { subscription, .. } => Delivery::first(subscription, 0, 0),
            other => panic!("{other:?}"),
        };
        let next = mirror.poll_requests(now, SILENCE).into_iter().map(first).collect();
        let mut stage = Self { mirror, shown: Versions::default(), now, next };
        (0..3).for_each(|server| stage.tell(server, page(server, 1, SNAPSHOT, &[])));
        stage
    }

    fn tell(&mut self, server: u32, page: Page) {
        let next = &mut self.next[server as usize];
        let delivery = Delivery { pages: vec![page], ..*next };
        next.number += 1;
        self.mirror.handle_delivery(self.now, ServerId(server), &delivery, &mut self.shown);
    }

    /// Answers a read of each orphan, served at the stamp `clock`.
    fn read_orphans(&mut self, found: Observation, clock: u64) {
        let (id, version) = (ObjectId(7), found.version);
        let found =
            found.pose.map(|pose| Found::from(Object { id, version, pose, data: Data::default() }));
        for orphan in Vec::from_iter(self.mirror.orphans()) {
            self.mirror.resolve(self.now, orphan, (found.as_ref(), Stamp(clock)), &mut self.shown);
        }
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
    Event::Present {
        hanging: None,
        id: ObjectId(7),
        version: Version(1),
        pose,
        details: Some(Details { data: Cow::Owned(data.into()), ..Details::default() }),
        departure,
    }
}

fn present(id: u64, version: u64) -> Event<'static> {
    let (id, version) = (ObjectId(id), Version(version));
    Event::Present {
        id,
        version,
        pose: POSE,
        details: Some(Details::default()),
        departure: None,
        hanging: None,
    }
}

fn deleted(id: u64, version: u64) -> Event<'static> {
    Event::Gone(ObjectId(id), Observation { version: Version(version), ..NOTHING }, None)
}

fn takeover(from: u64, until: u64) -> PageKind {
    PageKind::Continued(Takeover { from: Stamp(from), until: Stamp(until), lineage: 0 })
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
fn a_stamp_that_is_awaited_everywhere_is_asked_of_the_regions_that_lag_and_have_objects() {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 5, Changes, &[present(7, 1)]));
    stage.tell(1, page(1, 20, Changes, &[present(8, 1)]));
    assert!(!stage.mirror.has_awaited_stamps());
    stage.mirror.await_stamp_where(Stamp(10), |_| true);
    assert!(stage.mirror.has_awaited_stamps());
    assert_eq!(stage.questions_at(1), [(0, 10)]);
}

#[test]
fn a_stamp_that_is_awaited_while_an_earlier_question_is_on_its_way_is_asked_after_the_answer() {
    let mut stage = Stage::new();
    stage.mirror.await_stamp(RegionId(0), Stamp(10));
    assert_eq!(stage.questions_at(1), [(0, 10)]);
    stage.mirror.await_stamp(RegionId(0), Stamp(20));
    assert_eq!(stage.questions_at(2), []);
    stage.tell(0, page(0, 10, Changes, &[]));
    assert_eq!(stage.questions_at(3), [(0, 20)]);
    stage.tell(0, page(0, 20, Changes, &[]));
    assert_eq!(stage.questions_at(100), []);
}

#[test]
fn a_stamp_that_was_awaited_as_a_region_changed_hands_is_asked_of_its_next_owner() {
    for has_resigned in [false, true] {
        let mut stage = Stage::new();
        has_resigned.then(|| stage.tell(0, page(0, 1, Resigned, &[])));
        stage.mirror.await_stamp(RegionId(0), Stamp(10));
        stage.questions_at(1);
        stage.tell(1, page(0, 12, takeover(1, 1), &[]));
        assert_eq!(stage.questions_at(2), [(0, 10)]);
    }
}

#[test]
fn a_region_whose_owner_has_just_resigned_may_have_news_that_is_only_late() {
    let mut stage = Stage::new();
    for ms in [1, 10_000] {
        stage.now = at(ms);
        (0..2).for_each(|server| stage.tell(server, page(server, 1 + ms, Changes, &[])));
        stage.mirror.set_publishers(stage.now, &[0, 1].map(ServerId));
    }
    assert!(stage.mirror.lacks_only_stopped_regions(stage.now));
    stage.tell(0, page(0, 10_001, Resigned, &[]));
    assert!(!stage.mirror.lacks_only_stopped_regions(stage.now));
}

/// Region 2 may have run on the other side until a moment ago, so a child's news in it need not be 3 s late.
#[test]
fn a_region_that_is_still_unheard_just_after_a_cut_may_have_news_that_is_only_late() {
    let mut stage = Stage::new();
    stage.mirror.set_publishers(at(1), &[0, 1, 2].map(ServerId));
    stage.mirror.set_publishers(at(2), &[]);
    stage.now = at(10_000);
    stage.mirror.set_publishers(stage.now, &[0, 1].map(ServerId));
    for (server, request) in stage.mirror.poll_requests(stage.now, SILENCE) {
        if let ToPublisher::Subscribe { subscription, .. } = request {
            stage.next[server.0 as usize] = Delivery::first(subscription, 0, 0);
            stage.tell(server.0, page(server.0, 10_000, SNAPSHOT, &[]));
        }
    }
    stage.mirror.set_publishers(stage.now, &[0, 1].map(ServerId));
    assert_eq!(Vec::from_iter(stage.mirror.stopped_regions()), [RegionId(2)]);
    assert!(!stage.mirror.lacks_only_stopped_regions(stage.now));
    stage.now = at(13_001);
    (0..2).for_each(|server| stage.tell(server, page(server, 13_001, Changes, &[])));
    stage.mirror.set_publishers(stage.now, &[0, 1].map(ServerId));
    assert!(stage.mirror.lacks_only_stopped_regions(stage.now));
}

#[test]
fn a_deposed_owner_is_not_listened_to() {
    let mut stage = Stage::new();
    stage.tell(1, page(0, 9, SNAPSHOT, &[]));
    for kind in [Changes, SNAPSHOT, takeover(1, 4), Replayed, Resigned] {
        stage.tell(0, page(0, 5, kind, &[present(7, 1)]));
        assert_eq!(stage.shown.list(), [], "{kind:?}");
        assert_eq!(stage.mirror.owner(RegionId(0)), Some(ServerId(1)), "{kind:?}");
    }
}

#[test]
fn nor_is_it_while_the_new_owners_snapshot_is_awaited() {
    let mut stage = Stage::new();
    stage.tell(1, page(0, 9, takeover(6, 8), &[]));
    stage.tell(0, page(0, 5, SNAPSHOT, &[present(7, 1)]));
    assert_eq!((stage.shown.list(), stage.mirror.owner(RegionId(0))), (vec![], Some(ServerId(1))));
}

#[test]
fn a_replayed_page_counts_only_if_the_old_owner_never_sent_it() {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 5, Changes, &[present(7, 1), deleted(7, 2)]));
    stage.tell(1, page(0, 9, takeover(1, 6), &[]));
    stage.tell(1, page(0, 5, Replayed, &[present(7, 1)]));
    stage.tell(1, page(0, 6, Replayed, &[present(8, 1)]));
    assert_eq!(stage.shown.list(), [(8, 1)]);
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
        stage.read_orphans(NOTHING, 9);
        assert_eq!(!stage.shown.list().is_empty(), stays, "region {region}, source {source}");
    }
}

/// Object 7 was deleted at stamp 20. At this time, a lagging feed tells of it, and of object 8.
fn after_a_deletion(ms: u64) -> Stage {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 10, Changes, &[present(7, 2)]));
    stage.tell(0, page(0, 20, Changes, &[deleted(7, 3)]));
    stage.questions_at(ms);
    stage.tell(1, page(1, 5, SNAPSHOT, &[present(7, 1), present(8, 1)]));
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

    stage.tell(1, page(1, 20, Changes, &[deleted(7, 3)]));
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

/// Object 7 at version 2, so far along the land.
fn at_x(x: u32) -> Observation {
    Observation {
        version: Version(2),
        pose: Some(Pose { place: Place::new(x, 0, 0), ..POSE }),
        layer: Layer::PUBLIC,
    }
}

/// A mirror of the first region, which has told of object 7.
fn with_an_object() -> Stage {
    let mut stage = Stage::new();
    stage.mirror.set_interest(Interest::new([world().land.area_of(RegionId(0))]));
    stage.tell(0, page(0, 5, Changes, &[present(7, 1)]));
    stage
}

/// The same, after a snapshot that lacks the object.
fn with_an_orphan() -> Stage {
    let mut stage = with_an_object();
    stage.tell(0, page(0, 10, SNAPSHOT, &[]));
    stage
}

#[test]
fn an_orphan_goes_only_if_a_read_finds_it_deleted_or_out_of_reach() {
    for (found, stays) in [(NOTHING, false), (at_x(2500), false), (at_x(1000), true)] {
        let mut stage = with_an_orphan();
        stage.questions_at(60_000);
        assert_eq!(stage.shown.list(), [(7, 1)]);
        stage.read_orphans(found, 20);
        assert_eq!(stage.shown.list().len(), usize::from(stays), "{found:?}");
        assert_eq!(stage.mirror.orphans().count(), usize::from(stays), "{found:?}");
    }
}

#[test]
fn a_move_without_data_is_not_applied_to_a_copy_that_its_region_had_given_up() {
    let mut departed = with_an_object();
    departed.tell(0, page(0, 10, Changes, &[event(POSE, &[], departure_to(1))]));
    for mut stage in [with_an_orphan(), departed] {
        let (id, version) = (ObjectId(7), Version(3));
        let (details, departure, hanging) = (None, None, None);
        let moved = Event::Present { id, version, pose: POSE, details, departure, hanging };
        stage.tell(0, page(0, 20, Changes, &[moved]));
        assert_eq!(stage.shown.list(), [(7, 1)]);
    }
}

#[test]
fn a_read_says_nothing_of_an_orphan_that_has_been_heard_of_since() {
    for is_lost_again in [false, true] {
        let mut stage = with_an_orphan();
        let orphan = stage.mirror.orphans().next().unwrap();
        stage.tell(1, page(1, 30, Changes, &[present(7, 3)]));
        is_lost_again.then(|| stage.tell(1, page(1, 40, SNAPSHOT, &[])));
        stage.mirror.resolve(stage.now, orphan, (None, Stamp(20)), &mut stage.shown);
        assert_eq!(stage.shown.list(), [(7, 3)]);
    }
}

#[test]
fn news_from_before_the_read_that_removed_an_orphan_waits_for_its_feed_to_catch_up() {
    let mut stage = with_an_orphan();
    stage.read_orphans(NOTHING, 20);
    stage.tell(1, page(1, 15, Changes, &[present(7, 2)]));
    assert_eq!((stage.shown.list(), stage.mirror.horizon()), (vec![], Stamp(20)));
    // The feed has passed the read and told of no deletion, so that was the object's return.
    stage.tell(1, page(1, 20, Changes, &[]));
    assert_eq!(stage.shown.list(), [(7, 2)]);
}

#[test]
fn a_lagging_feeds_word_that_it_is_gone_does_not_let_in_what_the_read_keeps_out() {
    let mut stage = with_an_orphan();
    stage.read_orphans(NOTHING, 20);
    stage.tell(1, page(1, 12, Changes, &[present(7, 2), deleted(7, 3)]));
    stage.tell(2, page(2, 15, Changes, &[present(7, 4)]));
    assert_eq!(stage.shown.list(), []);
}

#[test]
fn an_object_that_has_left_an_older_interest_stays_if_it_reaches_the_newest() {
    for (x, stays) in [(2500, false), (1000, true)] {
        let mut stage = with_an_object();
        stage.tell(
            0,
            page(
                0,
                10,
                Changes,
                &[Event::Gone(ObjectId(7), at_x(x), at_x(x).pose.map(Bounds::from))],
            ),
        );
        assert_eq!(stage.shown.list().len(), usize::from(stays), "at {x} mm");
    }
}

#[test]
fn an_impossible_event_is_not_shown_and_starts_the_feed_again() {
    let off_the_land = Pose { place: Place::new(3000, 0, 0), ..POSE };
    for impossible in [
        event(off_the_land, &[], None),
        Event::Gone(
            ObjectId(7),
            Observation { version: Version(1), pose: Some(off_the_land), ..NOTHING },
            None,
        ),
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

#[test]
fn a_copy_that_a_forced_recovery_passed_over_is_not_followed_however_new_its_stamps() {
    let mut stage = Stage::new();
    stage.tell(1, page(0, 9, PageKind::Snapshot { lineage: 1 << 32 }, &[present(7, 1)]));
    for kind in [SNAPSHOT, takeover(1, 20), Changes, Resigned] {
        stage.tell(0, page(0, 20, kind, &[present(8, 1)]));
    }
    stage.tell(1, page(0, 10, Changes, &[present(7, 2)]));
    assert_eq!(stage.shown.list(), [(7, 2)]);
    assert_eq!(stage.mirror.owner(RegionId(0)), Some(ServerId(1)));
}

#[test]
fn and_one_that_was_followed_is_left_as_soon_as_the_chosen_copy_is_heard() {
    let mut stage = Stage::new();
    stage.tell(0, page(0, 20, Changes, &[]));
    stage.tell(1, page(0, 9, PageKind::Snapshot { lineage: 1 << 32 }, &[]));
    stage.tell(0, page(0, 21, Changes, &[present(8, 1)]));
    assert_eq!((stage.shown.list(), stage.questions_at(1)), (vec![], vec![(0, 21)]));
}
