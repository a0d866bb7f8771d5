//! Several mirrors take on all of one region at about the same time, and share its slices.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_feed::{
    Bundle, Config, Interest, Mirror, Observation, Publisher, Scene, Source, ToPublisher,
};
use meridian_region::{Batch, Command, Entry, Operation, Region, Request, Submission, WriterId};
use meridian_world::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const OWNER: ServerId = ServerId(9);
const MIRRORS: usize = 5;
const OBJECTS: u64 = 60;

#[derive(Default)]
struct Shown(BTreeMap<ObjectId, Object>);

impl Scene for Shown {
    type Key = ObjectId;

    fn insert(&mut self, object: Object, _: Source) -> ObjectId {
        let id = object.id;
        self.0.insert(id, object);
        id
    }

    fn update(
        &mut self,
        id: ObjectId,
        version: Version,
        pose: &Pose,
        new: Option<Data>,
        _: Source,
    ) {
        let old = &self.0[&id];
        assert!(old.version <= version);
        let data = new.unwrap_or(old.data.clone());
        self.0.insert(id, Object { id, version, pose: *pose, data });
    }

    fn remove(&mut self, id: ObjectId, _: Observation, _: Stamp) {
        self.0.remove(&id);
    }

    fn set_passed(&mut self, _: RegionId, _: Stamp) {}
}

struct Stage {
    land: Land,
    region: Region,
    publisher: Publisher,
    mirrors: Vec<(Mirror<ObjectId>, Shown)>,
    /// The mirrors that make no room for slices.
    busy: BTreeSet<usize>,
    now: Moment,
    random: SmallRng,
}

impl Stage {
    /// No mirror has any of the region's objects yet, and a slice holds about five.
    fn new(seed: u64) -> Self {
        let config = "name = 'one'\nregions = [1, 1]\nregion_side_m = 1\nthreshold = 0.5";
        let world = World::from_toml(config).unwrap();
        let mut stage = Self {
            land: world.land,
            region: Region::new(RegionId(0), world.land),
            publisher: Publisher::new(
                &world,
                Config {
                    slice_bytes: 120,
                    early_bytes: [usize::MAX, 8, 0][seed as usize % 3],
                    fan_out: 1,
                    tree_bytes: 0,
                },
                0,
            ),
            mirrors: (0..MIRRORS).map(|_| (Mirror::new(&world, 0), Shown::default())).collect(),
            busy: BTreeSet::new(),
            now: Moment(0),
            random: SmallRng::seed_from_u64(seed),
        };
        stage.mirrors.iter_mut().for_each(|(it, _)| it.set_publishers(Moment(0), &[OWNER]));
        for id in (1..=OBJECTS).map(ObjectId) {
            let pose = stage.some_pose();
            stage.commit(id, Edit::Create(pose, Data::default()));
        }
        stage.step();
        stage
    }

    fn some_pose(&mut self) -> Pose {
        let place = Place::new(self.random.random_range(0..1000), 0, 0);
        Pose { place, size_mm: self.random.random_range(1..100), ..Pose::default() }
    }

    fn commit(&mut self, id: ObjectId, edit: Edit) {
        let (change, sent) = (Change { id, edit, expected: None }, self.region.stamp().next());
        let operation = Operation::Change(Submission::new(change, sent.0));
        let requests = vec![Request::new(WriterId(1), operation)];
        let command = Command::Serve(Batch { gateway: OWNER, number: 0, sent, requests });
        let mut edition = self.publisher.edition(RegionId(0));
        self.region.apply(&Entry::encode(sent, &command.encode()), &mut edition);
        let reached = edition.finish();
        self.publisher.publish(&self.region, reached);
    }

    fn change_something(&mut self) {
        let [id, other] = [(); 2].map(|()| ObjectId(self.random.random_range(1..=OBJECTS)));
        let (pose, data) = (self.some_pose(), Data::from(&other.0.to_le_bytes()[..]));
        let edit = match self.random.random_range(0..8) {
            0 => Edit::Delete,
            1 | 2 => Edit::Create(pose, data),
            3 => Edit::Update(Patch::attach(other)),
            4 => Edit::Update(Patch::detach()),
            5 => Edit::Update(Patch { data: Some(data.bytes().clone()), ..Patch::default() }),
            _ => Edit::Update(Patch { size_mm: Some(pose.size_mm), ..Patch::default() }),
        };
        self.commit(id, edit);
    }

    fn move_to(&mut self, id: u64, x: u32) {
        let (place, size_mm) = (Some(Place::new(x, 0, 0)), Some(1));
        self.commit(ObjectId(id), Edit::Update(Patch { place, size_mm, ..Patch::default() }));
    }

    fn take_on(&mut self, mirror: usize, area: Area) {
        self.mirrors[mirror].0.set_interest(Interest::new([area]));
    }

    /// Returns how many bytes the owner would write, if it sent all the changes and slices by a tree.
    fn step(&mut self) -> usize {
        self.now = self.now + timing::STEP;
        let mut requests = Vec::new();
        for (at, (mirror, _)) in self.mirrors.iter_mut().enumerate() {
            let asked = mirror.poll_requests(self.now, Duration::MAX).into_iter();
            let asked = asked.chain(mirror.poll_renewals(self.now));
            let grants = mirror.grants().filter(|_| !self.busy.contains(&at));
            requests.extend(asked.chain(grants).map(|(_, it)| (ServerId(at as u32), it)));
        }
        for (from, request) in requests {
            match request {
                ToPublisher::FedBy(_) | ToPublisher::Vouch(_) => panic!("no entry is in doubt"),
                ToPublisher::Subscribe { subscription, revision, interest } => {
                    let owned = [&self.region].into_iter();
                    self.publisher.subscribe(from, (subscription, revision, interest), owned);
                }
                ToPublisher::Grant { shared_by } => self.publisher.grant(from, shared_by),
                ToPublisher::Renew { .. } => panic!("no lease is needed"),
                ToPublisher::Echo { asked_at, .. } => {
                    self.publisher.echo(from, &self.region, asked_at)
                }
                ToPublisher::Ask(mut asks) => {
                    _ = self.publisher.ask(from, &self.region, asks.remove(0).1)
                }
                ToPublisher::Rewind { .. } => panic!("nothing was lost"),
            }
        }
        self.publisher.handle_tick(|_| Some(&self.region));
        let Bundle(mut deliveries) = self.publisher.take_changes();
        deliveries.extend(std::iter::from_fn(|| self.publisher.poll_delivery()));
        for (to, delivery) in &deliveries {
            let (mirror, shown) = &mut self.mirrors[to.0 as usize];
            mirror.handle_delivery(self.now, OWNER, delivery, shown);
        }
        postcard::to_extend(&Bundle(deliveries), Vec::new()).unwrap().len()
    }

    fn check_that_nothing_is_invented(&self) {
        for (it, (_, Shown(shown))) in
            self.region.owned().flat_map(|it| self.mirrors.iter().map(move |mirror| (it, mirror)))
        {
            if let Some(shown) = shown.get(&it.id).filter(|shown| shown.version == it.version) {
                assert_eq!(Some((shown.pose, &shown.data)), it.after);
            }
        }
    }

    /// Whether the mirror says that it is complete. If so, it must have every object as it is.
    fn has_everything(&self, mirror: usize) -> bool {
        let (mirror, Shown(shown)) = &self.mirrors[mirror];
        let owned = self.region.owned().filter_map(|it| {
            let (pose, data) = it.after?;
            Some((it.id, Object { id: it.id, version: it.version, pose, data: data.clone() }))
        });
        assert!(!mirror.is_complete() || *shown == BTreeMap::from_iter(owned));
        mirror.is_complete()
    }
}

#[test]
fn five_new_mirrors_cost_little_more_than_one() {
    let [one, five] = [1, MIRRORS].map(|count| {
        let mut stage = Stage::new(0);
        (1..=OBJECTS).map(ObjectId).for_each(|id| {
            let data = Some(Data::from(&[7; 1000][..]).bytes().clone());
            stage.commit(id, Edit::Update(Patch { data, ..Patch::default() }));
        });
        (0..count).for_each(|mirror| stage.take_on(mirror, stage.land.area()));
        let bytes = (0..OBJECTS).map(|_| (stage.change_something(), stage.step()).1).sum::<usize>();
        assert!((0..count).all(|mirror| stage.has_everything(mirror)));
        bytes
    });
    assert!(five < one + one / 4, "{five} bytes against {one}");
}

#[test]
fn a_mirror_that_makes_no_room_is_sent_no_slice_and_holds_up_the_others_only_briefly() {
    let mut stage = Stage::new(0);
    stage.busy.insert(0);
    (0..MIRRORS).for_each(|mirror| stage.take_on(mirror, stage.land.area()));
    (0..25).for_each(|_| _ = stage.step());
    assert!((1..MIRRORS).all(|mirror| stage.has_everything(mirror)));
    assert!(stage.mirrors[0].0.object_count() < 5);
    stage.busy.clear();
    (0..15).for_each(|_| _ = stage.step());
    assert!(stage.has_everything(0));
}

#[test]
fn an_object_that_moves_waits_for_its_slice_unless_it_comes_into_sight_of_the_old_interest() {
    let (mut stage, corner) = (Stage::new(0), Area::under(Place::new(0, 0, 0)));
    (1..=OBJECTS).for_each(|id| stage.move_to(id, 500));
    stage.take_on(0, corner);
    (0..5).for_each(|_| _ = stage.step());
    stage.take_on(0, stage.land.area());
    stage.step();
    let mut count_after_moves_to = |x| {
        (1..=OBJECTS).for_each(|id| stage.move_to(id, x));
        stage.step();
        stage.mirrors[0].0.object_count()
    };
    assert!(count_after_moves_to(600) < 20);
    assert_eq!(count_after_moves_to(0), OBJECTS as usize);
    (0..15).for_each(|_| _ = stage.step());
    assert!(stage.has_everything(0));
}

#[test]
fn a_mirror_is_sure_of_its_old_ground_while_new_ground_comes_but_not_while_a_snapshot_does() {
    let (mut stage, [old, new]) = (Stage::new(0), [0, 500].map(|x| Place::new(x, 0, 0)));
    (1..=OBJECTS).for_each(|id| stage.move_to(id, new.x));
    let is_soon_sure = |stage: &mut Stage, place, since| {
        let asked = stage.now;
        let is_sure = (0..3).any(|_| {
            stage.step();
            stage.mirrors[0].0.confirm_around(asked, place, Some(since))
        });
        assert!(stage.mirrors[0].0.grants().count() > 0, "the slices have all come");
        is_sure
    };
    let first = stage.mirrors[0].0.set_interest(Interest::new([Area::under(old)]));
    (0..5).for_each(|_| _ = stage.step());
    let second = stage.mirrors[0].0.set_interest(Interest::new([stage.land.area()]));
    assert!(is_soon_sure(&mut stage, old, first));
    assert!(!is_soon_sure(&mut stage, new, second));

    (0..20).for_each(|_| _ = stage.step());
    stage.publisher.unsubscribe(ServerId(0));
    stage.mirrors[0].0.request_again();
    assert!(!is_soon_sure(&mut stage, old, first));
}

#[test]
fn mirrors_that_join_leave_and_lag_at_any_time_are_exact_whenever_they_are_complete() {
    for seed in 0..500 {
        println!("seed {seed}");
        let (mut stage, mut covering) = (Stage::new(seed), BTreeSet::new());
        for round in 0..250 {
            let mirror = stage.random.random_range(0..MIRRORS);
            match stage.random.random_range(0..16) {
                _ if round >= 200 => stage.busy.clear(),
                0 | 1 => {
                    stage.take_on(mirror, stage.land.area().widened(round));
                    covering.insert(mirror);
                }
                2 => {
                    stage.take_on(mirror, Area::under(Place::new(4 * round, 0, 0)));
                    covering.remove(&mirror);
                }
                3 => _ = stage.busy.remove(&mirror) || stage.busy.insert(mirror),
                _ => {}
            }
            (0..seed % 4).for_each(|_| stage.change_something());
            stage.step();
            stage.check_that_nothing_is_invented();
            let complete = covering.iter().filter(|&&mirror| stage.has_everything(mirror)).count();
            assert!(round < 249 || complete == covering.len());
        }
    }
}

#[test]
fn the_old_interest_stays_exact_while_moves_wait_for_their_slices() {
    for seed in 0..200 {
        let mut stage = Stage::new(seed);
        let posts = [0, 250, 500, 750, 999].map(|x| Place::new(x, 0, 0));
        (0..MIRRORS).for_each(|mirror| stage.take_on(mirror, Area::under(posts[mirror])));
        (0..15).for_each(|_| _ = stage.step());
        for round in 0..80 {
            if round % 3 == 0 && round / 3 < MIRRORS {
                stage.take_on(round / 3, stage.land.area());
            }
            for _ in 0..10 {
                let (id, pose) =
                    (ObjectId(stage.random.random_range(1..=OBJECTS)), stage.some_pose());
                let (place, size_mm) = (Some(pose.place), Some(pose.size_mm));
                stage.commit(id, Edit::Update(Patch { place, size_mm, ..Patch::default() }));
            }
            stage.step();
            stage.check_that_nothing_is_invented();
            for (post, (_, Shown(shown))) in posts.iter().zip(&stage.mirrors) {
                for it in stage.region.owned() {
                    let (pose, _) = it.after.unwrap();
                    // The threshold is a half.
                    if pose.place.x.abs_diff(post.x) < 2 * pose.size_mm {
                        let version = shown.get(&it.id).map(|it| it.version);
                        assert_eq!(version, Some(it.version), "seed {seed}, round {round}");
                    }
                }
            }
        }
        assert!((0..MIRRORS).all(|mirror| stage.has_everything(mirror)), "seed {seed}");
    }
}

#[test]
fn a_move_is_not_applied_to_a_copy_from_before_a_gap_in_the_feed() {
    (0..3).map(Stage::new).for_each(check_moves_after_a_gap);
}

fn check_moves_after_a_gap(mut stage: Stage) {
    stage.take_on(0, stage.land.area());
    (0..20).for_each(|_| _ = stage.step());
    assert!(stage.has_everything(0));

    stage.publisher.unsubscribe(ServerId(0));
    for id in (1..=OBJECTS).map(ObjectId) {
        let data = Some(Data::from(&[7][..]).bytes().clone());
        stage.commit(id, Edit::Update(Patch { data, ..Patch::default() }));
    }
    stage.mirrors[0].0.request_again();
    for x in 0..20 {
        stage.step();
        stage.check_that_nothing_is_invented();
        (1..=OBJECTS).for_each(|id| stage.move_to(id, x));
    }
    stage.step();
    assert!(stage.has_everything(0));
}

/// A region of 15 MB, with the usual settings. Each of the objects that are returned has so many `children`.
fn heavy_stage(children: u64) -> (Stage, Vec<u64>) {
    let mut stage = Stage::new(0);
    let config = "name = 'one'\nregions = [1, 1]\nregion_side_m = 1\nthreshold = 0.5";
    stage.publisher = Publisher::new(&World::from_toml(config).unwrap(), Config::default(), 1 << 8);
    stage.mirrors.truncate(1);
    let roots = Vec::from_iter((100..15_100).step_by(1 + children as usize));
    let pose = |x| Pose { place: Place::new(x, 0, 0), size_mm: 1, ..Pose::default() };
    for &root in &roots {
        let data = Data::from(&[7; 1000][..]);
        stage.commit(ObjectId(root), Edit::Create(pose(500), data.clone()));
        for child in root + 1..=root + children {
            stage.commit(ObjectId(child), Edit::Create(pose(500), data.clone()));
            stage.commit(ObjectId(child), Edit::Update(Patch::attach(ObjectId(root))));
        }
    }
    (stage, roots)
}

#[test]
fn large_objects_that_move_while_a_mirror_fills_are_sent_at_the_pace_of_its_slices() {
    for (children, is_all) in [(0, true), (0, false), (2, true), (2, false)] {
        let (mut stage, roots) = heavy_stage(children);
        stage.take_on(
            0,
            if is_all { stage.land.area() } else { Area { min: [0; 2], max: [900; 2] } },
        );
        (0..3).for_each(|_| _ = stage.step());
        for round in 0..100 {
            roots.iter().filter(|_| round < 5).for_each(|&id| stage.move_to(id, 400 + round));
            let bytes = stage.step();
            assert!(bytes < 2 << 20, "{bytes} bytes at once, with {children} children each");
        }
        assert!(stage.mirrors[0].0.is_complete());
        let Shown(shown) = &stage.mirrors[0].1;
        assert!(roots.iter().all(|&id| shown[&ObjectId(id)].pose.place.x == 404));
        assert_eq!(shown.range(ObjectId(100)..).count(), 15_000);
        stage.check_that_nothing_is_invented();
    }
}

#[test]
fn what_is_near_a_viewer_comes_first_if_its_region_takes_long_to_send() {
    for is_all in [true, false] {
        let (mut stage, roots) = heavy_stage(0);
        let near = Vec::from_iter(roots.into_iter().step_by(100));
        near.iter().for_each(|&id| stage.move_to(id, 10));
        stage.take_on(
            0,
            if is_all { stage.land.area() } else { Area { min: [0; 2], max: [900; 2] } },
        );
        for _ in 0..10 {
            stage.mirrors[0].0.note_viewers(|| vec![Place::new(10, 0, 0)]);
            stage.step();
        }
        let (mirror, Shown(shown)) = &stage.mirrors[0];
        assert!(!mirror.is_complete() && near.iter().all(|&id| shown.contains_key(&ObjectId(id))));
        (0..100).for_each(|_| _ = stage.step());
        assert!(stage.mirrors[0].0.is_complete() && (!is_all || stage.has_everything(0)));
    }
}

#[test]
fn large_objects_that_all_move_into_reach_are_there_with_their_commits() {
    for children in [0, 2] {
        let (mut stage, roots) = heavy_stage(children);
        stage.take_on(0, Area { min: [0; 2], max: [100; 2] });
        (0..10).for_each(|_| _ = stage.step());
        assert!(stage.mirrors[0].0.is_complete());
        let bounds = |x| Bounds { place: Place::new(x, 0, 0), size_mm: 1, radius_mm: 0 };
        for (from, to, is_new) in [(500, 50, true), (50, 51, false), (500, 400, false)] {
            assert_eq!(stage.publisher.newly_reaches(RegionId(0))([from, to].map(bounds)), is_new);
        }
        roots.iter().for_each(|&id| stage.move_to(id, 50));
        stage.step();
        assert_eq!(stage.mirrors[0].1.0.range(ObjectId(100)..).count(), 15_000);
        stage.check_that_nothing_is_invented();
    }
}

#[test]
fn a_step_in_a_group_has_all_of_it_told_only_until_a_mirror_that_is_filling_has_had_it() {
    let (mut stage, roots) = heavy_stage(2);
    stage.take_on(0, stage.land.area());
    (0..5).for_each(|_| _ = stage.step());
    let (mut edition, Shown(shown)) = (stage.publisher.edition(RegionId(0)), &stage.mirrors[0].1);
    assert!((500..5000).contains(&shown.len()));
    for root in roots.into_iter().map(ObjectId) {
        assert_eq!(edition.has_other_audience(root, [None; 2], false), !shown.contains_key(&root));
    }
}

#[test]
fn the_move_of_a_root_that_waits_for_its_slice_takes_no_walk_through_its_group() {
    let efforts = [false, true].map(|is_filling| {
        let (mut stage, roots) = heavy_stage(10);
        if is_filling {
            stage.take_on(0, stage.land.area());
        }
        stage.step();
        assert_eq!(stage.publisher.is_backfilling(RegionId(0)), is_filling);
        stage.region.take_effort();
        roots.iter().for_each(|&id| stage.move_to(id, 400));
        stage.region.take_effort()
    });
    // A dozen of the 1,364 groups are told at once, with as much data as may go ahead of a slice.
    assert!(10 * efforts[1] < 11 * efforts[0], "{efforts:?}");
}

#[test]
fn an_owner_lists_a_dressed_crowd_for_a_new_mirror_without_reading_what_it_wears() {
    const THINGS_EACH: u64 = 10;
    let mut stage = Stage::new(0);
    for thing in (1000..1000 + OBJECTS * THINGS_EACH).map(ObjectId) {
        let pose = Pose { place: Offset::new(0, 0, 0).into(), size_mm: 1, ..Pose::default() };
        let wearer = ObjectId(1 + thing.0 % OBJECTS);
        stage.commit(thing, Edit::Create(pose, Data::default().with_parent(Some(wearer))));
    }
    let Stage { region, publisher, land, .. } = &mut stage;
    // Each replica has a roll call every few seconds.
    region.silent_avatars(0);
    region.take_effort();
    assert_eq!(region.owned().count() as u64, OBJECTS * (1 + THINGS_EACH));
    let of_reading_all = region.take_effort();

    for (server, area) in [(20, land.area()), (21, Area { min: [0; 2], max: [900; 2] })] {
        let subscription = (1, 1, Interest::new([area]));
        publisher.subscribe(ServerId(server), subscription, [&*region].into_iter());
        assert!(publisher.is_backfilling(region.id()));
        assert!(10 * region.take_effort() < of_reading_all);
    }
}
