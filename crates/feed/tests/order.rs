//! Three regions on three servers feed one mirror over links that stall and lose things, while
//! objects wander, grow, vanish and return, and the interest moves. The mirror must never go
//! backward, invent anything or drop anything without a cause, and must end up exact.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meridian_feed::{
    Ask, Config, Delivery, Edition, Interest, Mirror, Observation, Orphan, Publisher, Scene,
    Source, ToPublisher,
};
use meridian_region::{
    Admission, Answer, Batch, Command, Effects, Entry, Found, Operation, Region, Request,
    Submission, Transition, WriterId,
};
use meridian_world::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const IDS: u64 = 6;
/// Slices of this size hold any snapshot here, and those of the next hold one object.
const WHOLE: usize = 1 << 26;
const SINGLE: usize = 0;

/// What the mirror has shown, held to the truth as it comes.
#[derive(Default)]
struct Shown {
    objects: BTreeMap<ObjectId, Object>,
    newest: BTreeMap<ObjectId, Version>,
    truth: BTreeMap<(ObjectId, Version), Object>,
    deletions: BTreeSet<(ObjectId, Version)>,
    /// The poses for which objects were removed since the last look.
    out_of_reach: Vec<Pose>,
}

impl Shown {
    fn show(&mut self, object: Object) {
        assert_eq!(self.truth[&(object.id, object.version)], object);
        let before = self.newest.insert(object.id, object.version);
        assert!(before <= Some(object.version), "{object:?} follows version {before:?}");
        self.objects.insert(object.id, object);
    }
}

impl Scene for Shown {
    type Key = ObjectId;

    fn insert(&mut self, object: Object, _: Source) -> ObjectId {
        let id = object.id;
        assert!(!self.objects.contains_key(&id));
        self.show(object);
        id
    }

    fn update(
        &mut self,
        id: ObjectId,
        version: Version,
        &pose: &Pose,
        new: Option<Data>,
        _: Source,
    ) {
        let data = new.unwrap_or(self.objects[&id].data.clone());
        self.show(Object { id, version, pose, data });
    }

    fn remove(&mut self, id: ObjectId, last: Observation, _: Stamp) {
        let held = self.objects.remove(&id).unwrap().version;
        if let Some(pose) = last.pose {
            assert!(last.version >= held && self.truth[&(id, last.version)].pose == pose);
            self.out_of_reach.push(pose);
        } else {
            let mut later = self.deletions.range((id, held)..=(id, Version(u64::MAX)));
            assert!(later.next().is_some(), "{id} was not deleted after version {held}");
        }
    }

    fn set_passed(&mut self, _: RegionId, _: Stamp) {}
}

struct Published<'a>(Edition<'a>, &'a mut Shown);

impl Effects for Published<'_> {
    fn changed(&mut self, transition: Transition<'_>) {
        let Transition { id, version, after, .. } = transition;
        if let Some((pose, data)) = after {
            self.1.truth.insert((id, version), Object { id, version, pose, data: data.clone() });
        } else {
            self.1.deletions.insert((id, version));
        }
        self.0.add(&transition);
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}
}

struct Owner {
    region: Region,
    publisher: Publisher,
    requests: VecDeque<ToPublisher>,
    deliveries: VecDeque<Delivery>,
    stalled_until: Moment,
}

struct Run {
    world: World,
    random: SmallRng,
    now: Moment,
    /// Counts commits, which is as good a hybrid clock as any.
    clock: Stamp,
    owners: Vec<Owner>,
    mirror: Mirror<ObjectId>,
    interest: Area,
    shown: Shown,
    /// Reads of orphans that have been served, and whose answers are on their way.
    readings: Vec<(Orphan, Option<Found>)>,
    /// With none, publishers can send any delivery again. With many, each loss costs a snapshot.
    ticks_an_exchange: u32,
}

const VIEW_SERVER: ServerId = ServerId(9);

impl Run {
    fn new(seed: u64) -> Self {
        Self::with_slices(seed, WHOLE)
    }

    fn with_slices(seed: u64, slice_bytes: usize) -> Self {
        let config = "name = 'row'\nregions = [3, 1]\nregion_side_m = 1\nthreshold = 0.5";
        let world = World::from_toml(config).unwrap();
        let owners = world.land.regions().map(|id| Owner {
            region: Region::new(id, world.land),
            publisher: Publisher::new(&world, Config { slice_bytes, ..Config::default() }, seed),
            requests: VecDeque::new(),
            deliveries: VecDeque::new(),
            stalled_until: Moment(0),
        });
        let mut mirror = Mirror::new(&world, seed);
        mirror.set_publishers(Moment(0), &[0, 1, 2].map(ServerId));
        let interest = world.land.area();
        mirror.set_interest(Interest::new([interest]));
        let (owners, random) = (owners.collect(), SmallRng::seed_from_u64(seed));
        Self {
            world,
            random,
            now: Moment(0),
            clock: Stamp(0),
            owners,
            mirror,
            interest,
            shown: Shown::default(),
            readings: Vec::new(),
            ticks_an_exchange: 0,
        }
    }

    fn commit(&mut self, at: usize, command: &[u8]) {
        let Owner { region, publisher, .. } = &mut self.owners[at];
        self.clock = self.clock.next();
        let mut effects = Published(publisher.edition(region.id()), &mut self.shown);
        region.apply(&Entry::encode(self.clock, command), &mut effects);
        let reached = effects.0.finish();
        publisher.publish(region, reached);
    }

    fn change_something(&mut self) {
        let place = Place::new(self.random.random_range(0..3000), 0, 0);
        let size_mm = [1, 100, 2000][self.random.random_range(0..3)];
        let data = Data::from(&self.clock.0.to_le_bytes()[..]);
        let edit = match self.random.random_range(0..8) {
            0 => Edit::Delete,
            1 | 2 => Edit::Create(Pose { place, size_mm, ..Pose::default() }, data),
            3 => Edit::Update(Patch {
                size_mm: Some(size_mm),
                data: Some(data.bytes().clone()),
                ..Patch::default()
            }),
            _ => Edit::Update(Patch { place: Some(place), ..Patch::default() }),
        };
        let id = ObjectId(self.random.random_range(1..=IDS));
        let at = self.random.random_range(0..3);
        self.submit(at, Change { id, edit, expected: None });
    }

    fn submit(&mut self, at: usize, change: Change) {
        let sequence = self.clock.0 + 1;
        let operation = Operation::Change(Submission::new(change, sequence));
        let requests = vec![Request::new(WriterId(1), operation)];
        let batch = Batch { gateway: VIEW_SERVER, number: 0, sent: self.clock, requests };
        self.commit(at, &Command::Serve(batch).encode());
    }

    fn hand_off(&mut self) {
        let [source, to] = [(); 2].map(|()| self.random.random_range(0..3));
        let target = RegionId(to as u32);
        if let Some(shipment) = self.owners[source].region.ship(target, 0) {
            self.commit(to, &Command::Admit(shipment).encode());
        }
        if self.random.random_bool(0.3) {
            let tally = self.owners[to].region.tally_for(RegionId(source as u32));
            self.commit(source, &Command::Confirm(tally).encode());
        }
    }

    fn disturb(&mut self) {
        let owner = &mut self.owners[self.random.random_range(0..3)];
        match self.random.random_range(0..60) {
            0 => {
                owner.stalled_until = self.now + Duration::from_secs(self.random.random_range(0..9))
            }
            1 => _ = owner.deliveries.pop_back(),
            2 => _ = owner.requests.pop_back(),
            3 | 4 => {
                let x = self.random.random_range(0..3000);
                self.interest = Area::under(Place::new(x, 0, 0)).widened(x % 1000);
                self.mirror.set_interest(Interest::new([self.interest]));
            }
            _ => {}
        }
    }

    fn exchange(&mut self) {
        self.now = self.now + Duration::from_millis(50);
        let requests = self.mirror.poll_requests(self.now, Duration::from_millis(300));
        for (server, request) in requests.into_iter().chain(self.mirror.grants()) {
            self.owners[server.0 as usize].requests.push_back(request);
        }
        for at in 0..3 {
            let owner = &mut self.owners[at];
            let is_flowing = self.now >= owner.stalled_until;
            let mut must_commit = false;
            while let Some(request) = owner.requests.pop_front_if(|_| is_flowing) {
                let Owner { region, publisher, .. } = owner;
                match request {
                    ToPublisher::FedBy(_) | ToPublisher::Vouch(_) => panic!("no entry is in doubt"),
                    ToPublisher::Subscribe { subscription: s, revision: r, interest: i } => {
                        publisher.subscribe(VIEW_SERVER, (s, r, i), [&*region].into_iter());
                    }
                    ToPublisher::Rewind { stream, number, rewinds } => {
                        publisher.rewind(VIEW_SERVER, stream, number, rewinds);
                    }
                    ToPublisher::Grant { shared_by } => publisher.grant(VIEW_SERVER, shared_by),
                    ToPublisher::Renew { .. } | ToPublisher::Echo { .. } => {
                        panic!("no lease is needed")
                    }
                    ToPublisher::Ask(mut asks) => {
                        must_commit |= publisher.ask(VIEW_SERVER, region, asks.remove(0).1);
                    }
                }
            }
            owner.publisher.handle_loss(VIEW_SERVER);
            (0..self.ticks_an_exchange)
                .for_each(|_| owner.publisher.handle_tick(|_| Some(&owner.region)));
            let deliveries = std::iter::from_fn(|| owner.publisher.poll_delivery());
            owner.deliveries.extend(deliveries.map(|(_, delivery)| delivery));
            while let Some(next) = owner.deliveries.pop_front_if(|_| is_flowing) {
                self.mirror.handle_delivery(self.now, ServerId(at as u32), &next, &mut self.shown);
            }
            if must_commit {
                self.commit(at, &[]);
            }
        }
        self.read_orphans();
        for pose in std::mem::take(&mut self.shown.out_of_reach) {
            let gap_squared = self.interest.gap_squared(Area::under(pose.place));
            assert!(gap_squared > self.world.threshold.sight(pose.size_mm).0, "{pose:?}");
        }
    }

    /// A read takes one exchange, and waits while its object is in a handoff or on a stalled server.
    fn read_orphans(&mut self) {
        for (orphan, found) in std::mem::take(&mut self.readings) {
            self.mirror.resolve(self.now, orphan, (found.as_ref(), self.clock), &mut self.shown);
        }
        for orphan in self.mirror.orphans() {
            let of_id = (orphan.id, Version(0))..=(orphan.id, Version(u64::MAX));
            let deleted = self.shown.deletions.range(of_id.clone()).next_back().map(|it| it.1);
            let newest = self.shown.truth.range(of_id).map(|(_, object)| object).next_back();
            let found = newest.filter(|object| Some(object.version) > deleted);
            let is_served = |owner: &Owner| {
                self.now >= owner.stalled_until && owner.region.owned().any(|it| it.id == orphan.id)
            };
            if found.is_none() || self.owners.iter().any(is_served) {
                self.readings.push((orphan, found.cloned().map(Found::from)));
            }
        }
    }

    fn visible_from_the_interest(&self) -> Vec<(ObjectId, Version)> {
        let owned = self.owners.iter().flat_map(|owner| owner.region.owned());
        let reaches = |pose: Pose| {
            let gap_squared = self.interest.gap_squared(Area::under(pose.place));
            // A feed may also bring what is exactly on the threshold.
            gap_squared <= self.world.threshold.sight(pose.size_mm).0 + 1
        };
        let seen = owned.filter(|object| object.after.is_some_and(|(pose, _)| reaches(pose)));
        let mut seen: Vec<_> = seen.map(|object| (object.id, object.version)).collect();
        seen.sort_unstable();
        seen
    }
}

/// `before_exchange` is called in each round.
fn play(seed: u64, ticks_an_exchange: u32, before_exchange: impl Fn(&mut Run)) {
    println!("seed {seed}, with {ticks_an_exchange} ticks");
    play_out(Run { ticks_an_exchange, ..Run::new(seed) }, before_exchange);
}

fn play_out(mut run: Run, before_exchange: impl Fn(&mut Run)) {
    for round in 0..500 {
        if round < 300 {
            (0..3).for_each(|_| run.change_something());
            run.disturb();
        }
        (0..4).for_each(|_| run.hand_off());
        before_exchange(&mut run);
        run.exchange();
    }
    let shown: Vec<_> = run.shown.objects.values().map(|o| (o.id, o.version)).collect();
    assert_eq!(shown, run.visible_from_the_interest());
}

#[test]
fn a_mirror_never_goes_backward_and_ends_up_exact() {
    (0..3000).for_each(|seed| [0, 100].into_iter().for_each(|ticks| play(seed, ticks, |_| {})));
}

#[test]
fn nor_does_one_that_is_told_one_object_at_a_time() {
    for (seed, ticks_an_exchange) in (0..3000).zip([1, 100].into_iter().cycle()) {
        println!("seed {seed}");
        play_out(Run { ticks_an_exchange, ..Run::with_slices(seed, SINGLE) }, |_| {});
    }
}

#[test]
fn nor_does_one_that_gives_up_on_stalled_servers() {
    let give_up = |run: &mut Run| {
        let flowing = run.owners.iter().zip(0..).filter(|(it, _)| run.now >= it.stalled_until);
        let flowing: Vec<_> = flowing.map(|(_, at)| ServerId(at)).collect();
        run.mirror.set_publishers(run.now, &flowing);
    };
    (0..3000).for_each(|seed| play(seed, 100, give_up));
}

/// Lets time pass in which the mirror can reach only these servers.
fn reach(run: &mut Run, servers: &[u32], span_ms: u64) {
    let servers: Vec<_> = servers.iter().copied().map(ServerId).collect();
    for _ in 0..span_ms / 50 {
        run.mirror.set_publishers(run.now, &servers);
        run.exchange();
    }
}

#[test]
fn a_new_area_is_incomplete_while_any_region_is_between_owners() {
    let mut run = Run::new(0);
    reach(&mut run, &[0, 1, 2], 100);
    let old = run.mirror.delivered_revision();
    run.mirror.set_interest(Interest::new([Area::under(Place::new(0, 0, 0))]));
    reach(&mut run, &[0, 1], 3000);
    assert_eq!(run.mirror.delivered_revision(), old);
    reach(&mut run, &[0, 1, 2], 100);
    assert!(run.mirror.is_complete());
}

#[test]
fn a_region_that_has_stopped_is_not_waited_for_even_if_its_old_owner_returns() {
    let mut run = Run::new(0);
    reach(&mut run, &[0, 1, 2], 100);
    run.mirror.set_interest(Interest::new([Area::under(Place::new(0, 0, 0))]));
    reach(&mut run, &[0, 1], 1000);
    run.owners[2].stalled_until = run.now + Duration::from_secs(60);
    reach(&mut run, &[0, 1, 2], 4000);
    assert!(run.mirror.stopped_regions().eq([RegionId(2)]));
    assert_eq!(run.mirror.owner(RegionId(2)), None);
    reach(&mut run, &[0, 1], 100);
    assert!(run.mirror.is_complete());
}

#[test]
fn a_new_area_brings_what_is_in_mid_handoff_too() {
    let mut run = Run::new(0);
    run.mirror.set_interest(Interest::default());
    reach(&mut run, &[0, 1, 2], 100);
    while run.owners.iter().all(|owner| owner.region.departed().count() == 0) {
        run.change_something();
    }
    run.mirror.set_interest(Interest::new([run.world.land.area()]));
    reach(&mut run, &[0, 1, 2], 100);
    let mut departed = run.owners.iter().flat_map(|owner| owner.region.departed());
    assert!(run.mirror.is_complete() && departed.all(|it| run.shown.objects.contains_key(&it.id)));
}

/// While the mirror is cut off, an object goes from the first region to the last. Then only the
/// first region's feed comes back.
fn half_healed() -> (Run, ObjectId) {
    let (mut run, id) = (Run::new(0), ObjectId(1));
    let submit = |run: &mut Run, edit: Edit| {
        (0..3).for_each(|at| run.submit(at, Change { id, edit: edit.clone(), expected: None }));
        (0..100).for_each(|_| run.hand_off());
    };
    submit(&mut run, Edit::Create(Pose { size_mm: 1, ..Pose::default() }, Data::default()));
    reach(&mut run, &[0, 1, 2], 100);
    reach(&mut run, &[], 100);
    let place = Some(Place::new(2500, 0, 0));
    submit(&mut run, Edit::Update(Patch { place, ..Patch::default() }));
    reach(&mut run, &[0], 500);
    assert_eq!(run.shown.objects[&id].pose.place.x, 0);
    (run, id)
}

#[test]
fn an_object_that_changed_region_during_a_split_stays_while_the_feeds_come_back() {
    let (mut run, id) = half_healed();
    reach(&mut run, &[0, 1, 2], 50);
    assert_eq!(run.shown.objects[&id].pose.place.x, 2500);
}

#[test]
fn if_they_do_not_it_stays_for_as_long_as_reads_find_it_in_reach() {
    let (mut run, id) = half_healed();
    reach(&mut run, &[0], 10_000);
    assert!(run.shown.objects.contains_key(&id));
    run.submit(2, Change { id, edit: Edit::Delete, expected: None });
    reach(&mut run, &[0], 100);
    assert!(!run.shown.objects.contains_key(&id));
}

#[test]
fn a_new_owner_of_a_crowded_region_sends_its_snapshots_a_few_at_a_time() {
    let mut run = Run::new(0);
    for id in (1..=6000).map(ObjectId) {
        let edit = Edit::Create(Pose { size_mm: 1, ..Pose::default() }, Data::from(&[7; 1000][..]));
        run.submit(0, Change { id, edit, expected: None });
    }
    let Owner { region, publisher, .. } = &mut run.owners[0];
    for server in (0..20).map(ServerId) {
        let interest = Interest::new([run.interest]);
        publisher.subscribe(server, (1, 1, interest), std::iter::empty());
    }
    while publisher.poll_delivery().is_some() {}

    publisher.open(region, 0, &[], &Entry::encode(Stamp(0), &[]));
    let sent_by_tick = (0..100).map(|_| {
        publisher.handle_tick(|_| Some(region));
        for server in (0..20).map(ServerId) {
            publisher.ask(server, region, Ask { needs_snapshot: true, ..Ask::default() });
        }
        std::iter::from_fn(|| publisher.poll_delivery()).filter(|it| it.1.bytes() > 0).count()
    });
    let sent_by_tick: Vec<_> = sent_by_tick.collect();
    assert_eq!(sent_by_tick.iter().sum::<usize>(), 20);
    assert!(sent_by_tick.iter().all(|&count| count <= 6), "{sent_by_tick:?}");
}

#[test]
fn a_distant_interest_gets_all_that_reaches_it_though_only_large_objects_are_looked_at() {
    let mut run = Run::new(0);
    for round in 0..300 {
        for _ in 0..if round == 0 { 1500 } else { 3 } {
            let id = ObjectId(run.random.random_range(1..=1000));
            let place = Place::new(run.random.random_range(0..3000), 0, 0);
            let size_mm = 10_000 / run.random.random_range(8..300);
            let create = Edit::Create(Pose { place, size_mm, ..Pose::default() }, Data::default());
            let (place, size_mm) = (Some(place).filter(|_| round % 2 == 0), Some(size_mm));
            for edit in [create, Edit::Update(Patch { place, size_mm, ..Patch::default() })] {
                (0..3).for_each(|at| {
                    run.submit(at, Change { id, edit: edit.clone(), expected: None });
                });
            }
        }
        while run.owners.iter().any(|owner| owner.region.departed().count() > 0) {
            run.hand_off();
        }
        run.interest = Area::under(Place::new(run.random.random_range(0..3000), 0, 0));
        run.mirror.set_interest(Interest::new([run.interest]));
        run.owners.iter_mut().for_each(|owner| owner.publisher.handle_tick(|_| None));
        reach(&mut run, &[0, 1, 2], 500);
        let shown: Vec<_> = run.shown.objects.values().map(|o| (o.id, o.version)).collect();
        assert_eq!(shown, run.visible_from_the_interest(), "round {round}");
    }
}

/// A mirror that has none of the 300 small objects in the first region, and takes 10 or so at a time.
fn before_new_ground() -> Run {
    let mut run = Run { ticks_an_exchange: 1, ..Run::with_slices(0, 200) };
    run.mirror.set_interest(Interest::default());
    reach(&mut run, &[0, 1, 2], 100);
    let ids = (1..).map(ObjectId).filter(|&id| run.world.land.home_of(id) == RegionId(0));
    for id in Vec::from_iter(ids.take(300)) {
        let edit = Edit::Create(Pose { size_mm: 1, ..Pose::default() }, Data::default());
        run.submit(0, Change { id, edit, expected: None });
    }
    run
}

#[test]
fn new_ground_comes_a_slice_at_a_time_and_is_complete_only_with_the_last() {
    let mut run = before_new_ground();
    run.mirror.set_interest(Interest::new([run.interest]));
    while run.shown.objects.len() < 300 {
        let before = run.shown.objects.len();
        assert!(!run.mirror.is_complete());
        run.exchange();
        assert!((1..20).contains(&(run.shown.objects.len() - before)));
    }
    assert!(run.mirror.is_complete());
}

#[test]
fn no_slice_is_sent_to_a_mirror_that_takes_no_steps_but_changes_are() {
    let mut run = before_new_ground();
    run.mirror.set_interest(Interest::new([run.interest]));
    run.exchange();
    let Owner { region, publisher, .. } = &mut run.owners[0];
    (0..50).for_each(|_| publisher.handle_tick(|_| Some(region)));
    assert!(publisher.poll_delivery().is_none());

    let id = region.owned().map(|it| it.id).find(|id| !run.shown.objects.contains_key(id)).unwrap();
    // A move alone would wait for its slice, since the old interest doesn't see it.
    let (place, data) = (Some(Place::new(5, 0, 0)), Some(Data::from(&[1][..]).bytes().clone()));
    let edit = Edit::Update(Patch { place, data, ..Patch::default() });
    run.submit(0, Change { id, edit, expected: None });
    let (_, delivery) = run.owners[0].publisher.poll_delivery().unwrap();
    run.mirror.handle_delivery(run.now, ServerId(0), &delivery, &mut run.shown);
    assert_eq!(run.shown.objects[&id].pose.place.x, 5);
}

#[test]
fn an_object_that_is_deleted_while_ground_is_given_up_leaves_the_mirror() {
    let mut run = before_new_ground();
    run.mirror.set_interest(Interest::new([run.interest]));
    reach(&mut run, &[0, 1, 2], 3000);
    run.interest = run.world.land.area_of(RegionId(2));
    run.mirror.set_interest(Interest::new([run.interest]));
    run.exchange();
    let id = *run.shown.objects.keys().next().unwrap();
    run.submit(0, Change { id, edit: Edit::Delete, expected: None });
    reach(&mut run, &[0, 1, 2], 3000);
    assert!(run.shown.objects.is_empty());
}
