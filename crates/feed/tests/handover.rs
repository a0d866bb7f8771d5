//! A region passes from one server to another, whose feed carries on where the first left off.

use std::time::Duration;

use bytes::Bytes;
use meridian_feed::{
    Config, Fate, Interest, Milestone, Mirror, Observation, Publisher, Scene, Source, ToPublisher,
};
use meridian_region::{
    Batch, Command, Entry, Operation, Region, Request, Stint, Submission, Unheard, WriterId,
};
use meridian_world::*;

const OLD: ServerId = ServerId(0);
const NEW: ServerId = ServerId(1);
const VIEW_SERVER: ServerId = ServerId(9);
const REGION: RegionId = RegionId(0);

/// Each object that the mirror has been told of, as often as it was.
#[derive(Default)]
struct Told(Vec<u64>);

impl Scene for Told {
    type Key = u64;

    fn insert(&mut self, object: Object, _: Source) -> u64 {
        self.0.push(object.id.0);
        object.id.0
    }

    fn update(&mut self, id: u64, _: Version, _: &Pose, _: Option<Data>, _: Source) {
        self.0.push(id);
    }

    fn remove(&mut self, _: u64, _: Observation, _: Stamp) {}
    fn set_passed(&mut self, _: RegionId, _: Stamp) {}
}

/// The entry with this stamp, which creates the object with the same number.
fn entry(stamp: u64) -> Bytes {
    let edit = Edit::Create(Pose { size_mm: 1, ..Pose::default() }, Data::default());
    let change = Change { id: ObjectId(stamp), edit, expected: None };
    let requests =
        vec![Request::new(WriterId(1), Operation::Change(Submission::new(change, stamp)))];
    let batch = Batch { gateway: VIEW_SERVER, number: 0, sent: Stamp(0), requests };
    Entry::encode(Stamp(stamp), &Command::Serve(batch).encode()).into()
}

struct Server {
    region: Region,
    publisher: Publisher,
    is_owner: bool,
    /// How far its disk has any stint that it is asked about.
    stored_until: Option<Stamp>,
}

impl Server {
    fn commit(&mut self, entry: &[u8]) {
        let mut edition = self.publisher.edition(REGION);
        self.region.apply(entry, &mut edition);
        let reached = edition.finish();
        self.publisher.publish(&self.region, reached);
    }

    fn serve(&mut self, request: ToPublisher) {
        match request {
            ToPublisher::Subscribe { subscription, revision, interest } => {
                let owned = self.is_owner.then_some(&self.region).into_iter();
                self.publisher.subscribe(VIEW_SERVER, (subscription, revision, interest), owned);
            }
            ToPublisher::Renew { .. } | ToPublisher::Echo { .. } => panic!("no lease is needed"),
            ToPublisher::Ask(mut asks) => {
                let (_, ask) = asks.remove(0);
                let past = ask.past;
                if self.publisher.ask(VIEW_SERVER, &self.region, ask) {
                    self.commit(&Entry::encode(past, &[]));
                }
            }
            ToPublisher::FedBy(stints) => self.publisher.note_feeders(stints),
            ToPublisher::Vouch(stints) => {
                self.publisher.vouch(VIEW_SERVER, stints, |_, _| self.stored_until)
            }
            ToPublisher::Rewind { .. } | ToPublisher::Grant { .. } => panic!("nothing was lost"),
        }
    }
}

struct Stage {
    servers: [Server; 2],
    mirror: Mirror<u64>,
    told: Told,
    now: Moment,
}

impl Stage {
    /// The mirror has had the old owner's entries with these stamps.
    fn after(stamps: &[u64]) -> Self {
        Self::with(Config::default(), stamps)
    }

    fn with(feed: Config, stamps: &[u64]) -> Self {
        let config = "name = 'one'\nregions = [1, 1]\nregion_side_m = 1\nthreshold = 0.5";
        let world = World::from_toml(config).unwrap();
        let servers = [OLD, NEW].map(|id| Server {
            region: Region::new(REGION, world.land),
            publisher: Publisher::new(&world, feed, id.0.into()),
            is_owner: id == OLD,
            stored_until: None,
        });
        let (mirror, told) = (Mirror::new(&world, 0), Told::default());
        let mut stage = Self { servers, mirror, told, now: Moment(0) };
        stage.mirror.set_interest(Interest::new([world.land.area()]));
        stage.mirror.set_publishers(stage.now, &[OLD, NEW]);
        stage.talk(&[OLD, NEW]);
        stamps.iter().for_each(|&stamp| stage.servers[0].commit(&entry(stamp)));
        stage.talk(&[OLD]);
        stage
    }

    /// The mirror and these servers say all that they have to.
    fn talk(&mut self, with: &[ServerId]) {
        for _ in 0..4 {
            self.now = self.now + Duration::from_millis(100);
            for (to, request) in self.mirror.poll_requests(self.now, Duration::MAX) {
                with.contains(&to).then(|| self.servers[to.0 as usize].serve(request));
            }
            for &from in with {
                while let Some((_, next)) = self.servers[from.0 as usize].publisher.poll_delivery()
                {
                    self.mirror.handle_delivery(self.now, from, &next, &mut self.told);
                }
            }
        }
    }

    /// The new owner has `applied` some entries as a follower. Its own `first` follows the `inherited`,
    /// and begins the `lineage` if that is new.
    fn take_over(&mut self, lineage: u64, applied: &[u64], inherited: &[u64], first: u64) {
        let new = &mut self.servers[1];
        applied.iter().for_each(|&stamp| new.region.apply(&entry(stamp), &mut Unheard));
        let inherited = Vec::from_iter(inherited.iter().copied().map(entry));
        let first = match lineage {
            0 => entry(first),
            _ => Entry::encode(Stamp(first), &Command::Recover { lineage }.encode()).into(),
        };
        new.publisher.open(&mut new.region, lineage, &inherited, &first);
        new.commit(&first);
        new.is_owner = true;
        self.talk(&[NEW]);
    }

    /// How many snapshots the new owner has sent.
    fn snapshots(&self) -> u64 {
        assert_eq!((self.mirror.owner(REGION), self.mirror.gaps()), (Some(NEW), 0));
        self.mirror.snapshots() - 1
    }
}

#[test]
fn a_mirror_carries_on_from_any_entry_that_the_new_owner_can_publish() {
    for had in [&[1][..], &[1, 2], &[1, 2, 3]] {
        let mut stage = Stage::after(had);
        stage.take_over(0, &[1], &[2, 3], 4);
        assert_eq!((stage.snapshots(), stage.told.0), (0, vec![1, 2, 3, 4]));
    }
}

#[test]
fn after_a_planned_change_it_carries_on_past_entries_that_never_reached_it_if_it_heard_the_sign_off()
 {
    for (hears_the_sign_off, snapshots) in [(true, 0), (false, 1)] {
        let (mut stage, empty) = (Stage::after(&[1]), Entry::encode(Stamp(5), &[]));
        let [old, new] = &mut stage.servers;
        old.commit(&empty);
        old.publisher.sign_off(&old.region);
        new.region = old.region.clone();
        hears_the_sign_off.then(|| stage.talk(&[OLD]));
        stage.take_over(0, &[], &[], 6);
        assert_eq!(stage.snapshots(), snapshots);
    }
}

#[test]
fn one_that_is_further_behind_gets_a_snapshot_of_that_region() {
    let mut stage = Stage::after(&[1]);
    stage.take_over(0, &[1, 2], &[3], 4);
    assert_eq!((stage.snapshots(), stage.mirror.object_count()), (1, 4));
}

/// The mirror grants no slice here, and a snapshot's first page has one object.
#[test]
fn an_object_that_needs_a_lease_does_not_wait_for_its_slice_of_that_snapshot() {
    let stamps = Vec::from_iter(1..=9);
    let mut stage = Stage::with(Config { slice_bytes: 4, ..Config::default() }, &stamps[..8]);
    stage.take_over(0, &stamps, &[], 10);
    let untold = (1..=8).find(|id| !stage.told.0[8..].contains(id)).unwrap();
    assert!(!stage.mirror.require_lease(stage.now, ObjectId(untold)));
    stage.talk(&[NEW]);
    assert!(stage.told.0[8..].contains(&untold));
    stage.mirror.require_lease(stage.now, ObjectId(untold));
    assert_eq!(stage.mirror.poll_renewals(stage.now).len(), 1);
}

#[test]
fn so_does_one_whose_newest_interest_never_reached_the_old_owner() {
    let mut stage = Stage::after(&[1]);
    stage.mirror.set_interest(Interest::new([Area::under(Place::new(0, 0, 0))]));
    stage.talk(&[NEW]);
    stage.take_over(0, &[1], &[], 2);
    assert!(stage.snapshots() == 1 && stage.mirror.is_complete());
}

#[test]
fn unless_both_interests_cover_the_whole_region() {
    let mut stage = Stage::after(&[1]);
    stage.mirror.set_interest(Interest::new([Area::under(Place::new(0, 0, 0)).widened(5000)]));
    stage.talk(&[NEW]);
    stage.take_over(0, &[1], &[], 2);
    assert!(stage.snapshots() == 0 && stage.mirror.is_complete());
}

#[test]
fn a_mirror_that_has_an_entry_which_the_new_owner_lacks_gets_a_snapshot() {
    let mut stage = Stage::after(&[1, 2]);
    stage.take_over(0, &[], &[1], 3);
    assert_eq!(stage.snapshots(), 1);
}

#[test]
fn so_does_one_whose_stamp_is_from_before_a_forced_recovery() {
    let mut stage = Stage::after(&[1, 2]);
    stage.take_over(7, &[1], &[2], 3);
    assert_eq!(stage.snapshots(), 1);
}

#[test]
fn a_deposed_owners_late_takeover_is_ignored() {
    let mut stage = Stage::after(&[1]);
    let old = &mut stage.servers[0];
    old.publisher.open(&mut old.region, 0, &[], &entry(2));
    old.commit(&entry(2));
    stage.take_over(0, &[1], &[2], 3);
    stage.talk(&[OLD]);
    assert_eq!((stage.snapshots(), stage.told.0), (0, vec![1, 2, 3]));
}

#[test]
fn a_region_that_was_recovered_by_force_with_an_older_stamp_is_asked_to_catch_up() {
    let mut stage = Stage::after(&[900]);
    // The old owner dies, and the new one's clock is behind.
    stage.mirror.set_publishers(stage.now, &[NEW]);
    stage.take_over(7, &[], &[], 5);
    assert_eq!(stage.mirror.owner(REGION), Some(NEW));
}

fn take_over(stamp: u64, lot: u32) -> Bytes {
    Entry::encode(Stamp(stamp), &Command::TakeOver { lot }.encode()).into()
}

#[test]
fn a_mirror_that_carries_on_learns_of_every_stint_in_between_and_of_where_each_ended() {
    let mut stage = Stage::after(&[]);
    let early = [take_over(10, 8), entry(20)];
    early.iter().for_each(|it| stage.servers[0].commit(it));
    stage.talk(&[OLD]);
    let new = &mut stage.servers[1];
    early.iter().for_each(|it| new.region.apply(it, &mut Unheard));
    new.publisher.open(&mut new.region, 0, &[take_over(30, 16), entry(40)], &take_over(50, 24));
    new.commit(&take_over(50, 24));
    new.is_owner = true;
    stage.talk(&[NEW]);
    assert_eq!(stage.snapshots(), 0);

    let milestone =
        |stint, stamp| Milestone { region: REGION, stint: Stint(stint), stamp: Stamp(stamp) };
    assert_eq!(stage.mirror.find_fate_of(milestone(16, 40)), Fate::Stands);
    // These are from a history that went on differently. The region is asked to pass their stamps.
    for undone in [milestone(32, 70), milestone(16, 60)] {
        stage.mirror.find_fate_of(undone);
        stage.talk(&[NEW]);
        assert_eq!(stage.mirror.find_fate_of(undone), Fate::Undone);
    }
    assert_eq!(stage.mirror.milestones().newest, Some(milestone(24, 70)));
}

/// The old owner's server keeps running, and its own mirror may have had the entry that the recovery has lost.
#[test]
fn an_entry_that_a_recovery_has_lost_stands_for_a_new_mirror_only_if_a_running_server_was_fed_it() {
    for (has_a_witness, fate) in [(true, Fate::Stands), (false, Fate::Lost)] {
        let mut stage = Stage::after(&[]);
        [take_over(10, 8), entry(20)].iter().for_each(|it| stage.servers[0].commit(it));
        stage.talk(&[OLD]);
        let lost = stage.mirror.milestones().newest.unwrap();
        let feeders = stage.mirror.take_feeders().unwrap();

        let mut stage = Stage::after(&[]);
        if has_a_witness {
            stage.servers[0].serve(feeders);
        }
        let new = &mut stage.servers[1];
        let recovery =
            Entry::encode(Stamp(30), &Command::Recover { lineage: 1 << 32 | 1 }.encode());
        new.region.apply(&recovery, &mut Unheard);
        new.publisher.open(&mut new.region, 1 << 32 | 1, &[], &take_over(40, 16));
        new.commit(&take_over(40, 16));
        new.is_owner = true;
        stage.talk(&[NEW]);
        assert_eq!(stage.mirror.find_fate_of(lost), Fate::Unheard);
        (0..3).for_each(|_| stage.talk(&[OLD, NEW]));
        assert_eq!(stage.mirror.find_fate_of(lost), fate);
    }
}

#[test]
fn an_entry_of_a_stopped_region_stands_only_if_some_servers_copy_reaches_it() {
    let entry = Milestone { region: REGION, stint: Stint(8), stamp: Stamp(20) };
    for (stored_until, fate) in [(20, Fate::Stands), (19, Fate::Stopped)] {
        let mut stage = Stage::after(&[]);
        stage.servers[1].stored_until = Some(Stamp(stored_until));
        stage.now = stage.now + Duration::from_secs(10);
        stage.mirror.set_publishers(stage.now, &[NEW]);
        assert_eq!(stage.mirror.find_fate_of(entry), Fate::Stopped);
        stage.talk(&[NEW]);
        assert_eq!(stage.mirror.find_fate_of(entry), fate);
    }
}
