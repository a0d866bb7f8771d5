//! What it costs a crowded region's owner to bring 16 new helpers up to date.
//!
//! `cargo run --release -p meridian-feed --example new_helpers`
//!
//! The owner's time includes applying the changes and encoding the packets, but no socket.

use std::time::{Duration, Instant};

use meridian_feed::{
    Bundle, Config, Interest, Mirror, Observation, Publisher, Scene, Source, ToPublisher, Tree,
};
use meridian_region::{Batch, Command, Entry, Operation, Region, Request, Submission, WriterId};
use meridian_world::*;

const OBJECTS: u64 = 70_000;
const OLD_HELPERS: usize = 6;
const NEW_HELPERS: usize = 16;
const OWNER: ServerId = ServerId(99);

struct Nothing;

impl Scene for Nothing {
    type Key = ();

    fn insert(&mut self, _: Object, _: Source) {}
    fn update(&mut self, (): (), _: Version, _: &Pose, _: Option<Data>, _: Source) {}
    fn remove(&mut self, (): (), _: Observation, _: Stamp) {}
    fn set_passed(&mut self, _: RegionId, _: Stamp) {}
}

struct Crowd {
    region: Region,
    publisher: Publisher,
    tree: Tree,
    mirrors: Vec<Mirror<()>>,
    now: Moment,
    changes: u64,
}

impl Crowd {
    fn new(world: &World) -> Self {
        let (config, now) = (Config::default(), Moment(0));
        let mut tree = Tree::new(config.fan_out);
        let mut mirrors =
            Vec::from_iter((0..OLD_HELPERS + NEW_HELPERS).map(|_| Mirror::new(world, 0)));
        mirrors.iter_mut().for_each(|mirror| mirror.set_publishers(now, &[OWNER]));
        tree.set_forwarders((0..mirrors.len() as u32).map(|id| (ServerId(id), false)));
        let region = Region::new(RegionId(0), world.land);
        Self { region, publisher: Publisher::new(world, config, 0), tree, mirrors, now, changes: 0 }
    }

    /// An entry that creates the next objects, or moves them once all exist.
    fn entry(&mut self, changes: u64) -> Vec<u8> {
        let requests = (self.changes..self.changes + changes).map(|number| {
            let place = Place::new((number * 7919 % 200_000) as u32, 100_000, 0);
            let pose = Pose { place, size_mm: 1800, ..Pose::default() };
            let edit = match number < OBJECTS {
                true => Edit::Create(pose, Data::from(&[7; 32][..])),
                false => Edit::Update(Patch { place: Some(place), ..Patch::default() }),
            };
            let change = Change { id: ObjectId(1 + number % OBJECTS), edit, expected: None };
            Request::new(WriterId(1), Operation::Change(Submission::new(change, 1 + number)))
        });
        let sent = Stamp(self.now.0);
        let batch = Batch { gateway: OWNER, number: 0, sent, requests: requests.collect() };
        self.changes += changes;
        Entry::encode(sent, &Command::Serve(batch).encode())
    }

    /// Takes one step, and returns the owner's time and the bytes that it wrote.
    fn step(&mut self, changes: u64) -> (Duration, usize) {
        self.now = self.now + timing::STEP;
        let (entry, mut requests) = (self.entry(changes), Vec::new());
        for (mirror, id) in self.mirrors.iter_mut().zip((0..).map(ServerId)) {
            let asked = mirror.poll_requests(self.now, Duration::MAX).into_iter();
            requests.extend(asked.chain(mirror.grants()).map(|(_, request)| (id, request)));
        }

        let began = Instant::now();
        requests.into_iter().for_each(|(from, request)| self.serve(from, request));
        self.publisher.handle_tick(|_| Some(&self.region));
        let mut packets = self.packets();
        let mut edition = self.publisher.edition(self.region.id());
        self.region.apply(&entry, &mut edition);
        let reached = edition.finish();
        self.publisher.publish(&self.region, reached);
        packets.extend(self.packets());
        let took = began.elapsed();

        for (to, delivery) in
            packets.iter().flat_map(|it| postcard::from_bytes::<Bundle>(it).unwrap().0)
        {
            self.mirrors[to.0 as usize].handle_delivery(self.now, OWNER, &delivery, &mut Nothing);
        }
        (took, packets.iter().map(Vec::len).sum())
    }

    fn serve(&mut self, from: ServerId, request: ToPublisher) {
        match request {
            ToPublisher::FedBy(_) | ToPublisher::Vouch(_) => panic!("no entry is in doubt"),
            ToPublisher::Subscribe { subscription, revision, interest } => {
                let owned = [&self.region].into_iter();
                self.publisher.subscribe(from, (subscription, revision, interest), owned);
            }
            ToPublisher::Grant { shared_by } => self.publisher.grant(from, shared_by),
            ToPublisher::Rewind { .. } | ToPublisher::Ask(_) => panic!("nothing was lost"),
            ToPublisher::Renew { .. } | ToPublisher::Echo { .. } => panic!("no lease is needed"),
        }
    }

    fn packets(&mut self) -> Vec<Vec<u8>> {
        let bundles = self.tree.split(self.publisher.take_changes()).into_iter().map(|it| it.1);
        let straight = std::iter::from_fn(|| self.publisher.poll_delivery());
        let all = bundles.chain(straight.map(|delivery| Bundle(vec![delivery])));
        all.map(|bundle| postcard::to_extend(&bundle, Vec::new()).unwrap()).collect()
    }
}

/// So many new helpers subscribe in each step, while so many objects move.
fn measure(world: &World, helpers_a_step: usize, changes: u64) {
    let (mut crowd, whole) = (Crowd::new(world), Interest::new([world.land.area()]));
    crowd.mirrors[..OLD_HELPERS].iter_mut().for_each(|it| _ = it.set_interest(whole.clone()));
    (0..10).for_each(|_| _ = crowd.step(OBJECTS / 10));
    let usual = (0..20).map(|_| crowd.step(changes).0).min().unwrap_or_default();
    let (mut steps, mut longest, mut bytes) = (0, Duration::ZERO, 0);
    while crowd.mirrors.iter().any(|it| it.object_count() == 0 || !it.is_complete()) {
        steps += 1;
        let named = crowd.mirrors.iter_mut().take(OLD_HELPERS + steps * helpers_a_step);
        named.for_each(|it| _ = it.set_interest(whole.clone()));
        let (took, written) = crowd.step(changes);
        (longest, bytes) = (longest.max(took), bytes + written);
    }
    println!(
        "{helpers_a_step:2} helpers and {changes:4} changes a step: all ready after {steps} steps, for {} MB. \
         The owner's longest step took {longest:.1?}, and a usual one {usual:.1?}.",
        bytes >> 20
    );
}

fn main() {
    let config = "name = 'arena'\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 0.02";
    let world = World::from_toml(config).unwrap();
    for (helpers_a_step, changes) in [(NEW_HELPERS, 7300), (1, 7300), (NEW_HELPERS, 0), (1, 0)] {
        measure(&world, helpers_a_step, changes);
    }
}
