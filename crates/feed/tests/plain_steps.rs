//! A publisher has a short path for a plain move. Mirrors must be sent just what the long one would send them.

use meridian_feed::{Config, Delivery, Edition, Interest, Publisher};
use meridian_region::{
    Admission, Answer, Batch, Command, Effects, Entry, Operation, Region, Request, Submission,
    Transition, WriterId,
};
use meridian_world::{
    Area, Change, Data, Edit, ObjectId, Patch, Place, Pose, RegionId, ServerId, Stamp, World,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const SIDE_MM: u32 = 256_000;
const OBJECTS: u64 = 200;

/// It has no [`Effects::moved`] of its own.
struct LongPath<'a>(Edition<'a>);

impl Effects for LongPath<'_> {
    fn changed(&mut self, transition: Transition<'_>) {
        self.0.add(&transition);
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}
}

/// Objects of all sizes leap about, while mirrors of all or a part of the land come, and are sent their slices.
fn deliveries(seed: u64, is_short: bool) -> Vec<(ServerId, Delivery)> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let world =
        World::from_toml("name = 'one'\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 0.02")
            .unwrap();
    let land = world.land;
    let mut region = Region::new(RegionId(0), land);
    let mut publisher =
        Publisher::new(&world, Config { slice_bytes: 2000, ..Config::default() }, 0);
    let mut sent = Vec::new();
    for step in 1..60 {
        let request = |at| {
            let [x, y] = [(); 2].map(|()| random.random_range(0..SIDE_MM));
            let (place, size_mm) = (Place::new(x, y, 0), 1 << random.random_range(4..13));
            let moved = Patch { place: Some(place), size_mm: Some(size_mm), ..Patch::default() };
            let (id, edit) = match step {
                1 => {
                    (at, Edit::Create(Pose { place, size_mm, ..Pose::default() }, Data::default()))
                }
                _ => (random.random_range(1..=OBJECTS), Edit::Update(moved)),
            };
            let change = Change { id: ObjectId(id), edit, expected: None };
            Request::new(
                WriterId(2),
                Operation::Change(Submission::new(change, step * OBJECTS + at)),
            )
        };
        let requests = (1..=OBJECTS).map(request).collect();
        let batch = Batch { gateway: ServerId(0), number: step, sent: Stamp(0), requests };
        let entry = Entry::encode(Stamp(step), &Command::Serve(batch).encode());
        let mut effects = LongPath(publisher.edition(region.id()));
        match is_short {
            true => region.apply(&entry, &mut effects.0),
            false => region.apply(&entry, &mut effects),
        }
        let reached = effects.0.finish();
        publisher.publish(&region, reached);
        if step % 10 == 2 {
            let min = [(); 2].map(|()| random.random_range(0..SIDE_MM - 9000));
            let square = Area { min, max: min.map(|it| it + 9000) };
            let interest = Interest::new([if random.random() { land.area() } else { square }]);
            publisher.subscribe(ServerId(step as _), (0, 0, interest), [&region].into_iter());
        }
        (0..step).for_each(|server| publisher.grant(ServerId(server as _), 1));
        publisher.handle_tick(|_| Some(&region));
        sent.extend(std::iter::from_fn(|| publisher.poll_delivery()));
    }
    sent
}

#[test]
fn the_short_path_sends_mirrors_what_the_long_one_does() {
    for seed in 0..20 {
        let short = deliveries(seed, true);
        assert!(short.iter().map(|(_, it)| it.bytes()).sum::<usize>() > 10_000);
        assert!(short == deliveries(seed, false), "seed {seed}");
    }
}
