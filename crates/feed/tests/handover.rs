//! A region is handed from one server to another, whose feed carries on where the first left off.

use meridian_feed::{Config, Interest, Mirror, Observation, Publisher, Scene, Source, ToPublisher};
use meridian_region::{Entry, Region, Unheard};
use meridian_world::*;

const OLD: ServerId = ServerId(0);
const NEW: ServerId = ServerId(1);
const VIEW_SERVER: ServerId = ServerId(9);

struct Nothing;

impl Scene for Nothing {
    type Key = ();

    fn insert(&mut self, _: Object, _: Source) {}
    fn update(&mut self, (): (), _: Version, _: &Pose, _: Option<Data>, _: Source) {}
    fn remove(&mut self, (): (), _: Observation, _: Stamp) {}
    fn set_passed(&mut self, _: RegionId, _: Stamp) {}
}

struct Stage {
    region: Region,
    publishers: [Publisher; 2],
    mirror: Mirror<()>,
}

impl Stage {
    fn new() -> Self {
        let config = "name = 'one'\nregions = [1, 1]\nregion_side_m = 1\nthreshold = 0.5";
        let world = World::from_toml(config).unwrap();
        let mut stage = Self {
            region: Region::new(RegionId(0), world.land),
            publishers: [1, 2].map(|seed| Publisher::new(&world, Config::default(), seed)),
            mirror: Mirror::new(&world, 0),
        };
        stage.mirror.set_publishers(Moment(0), &[OLD, NEW]);
        stage.subscribe(&[OLD, NEW]);
        stage
    }

    /// Only these servers hear of the mirror's interest.
    fn subscribe(&mut self, servers: &[ServerId]) {
        for (server, request) in self.mirror.poll_requests(Moment(0), Default::default()) {
            if let ToPublisher::Subscribe { subscription, revision, interest } = request
                && servers.contains(&server)
            {
                let owned = (server == OLD).then_some(&self.region).into_iter();
                let publisher = &mut self.publishers[server.0 as usize];
                publisher.subscribe(VIEW_SERVER, (subscription, revision, interest), owned);
                self.deliver(server);
            }
        }
    }

    fn deliver(&mut self, from: ServerId) {
        let (_, delivery) = self.publishers[from.0 as usize].poll_delivery().unwrap();
        self.mirror.handle_delivery(Moment(0), from, &delivery, &mut Nothing);
    }

    /// Returns the owner as the mirror then has it, and how often it has had to start again.
    fn hand_over(mut self, hears_the_sign_off: bool) -> (Option<ServerId>, u64) {
        self.region.apply(&Entry::encode(Stamp(5), &[]), &mut Unheard);
        self.publishers[0].sign_off(&self.region);
        if hears_the_sign_off {
            self.deliver(OLD);
        }
        self.region.apply(&Entry::encode(Stamp(6), &[]), &mut Unheard);
        self.publishers[1].carry_on(&self.region, Stamp(5));
        self.deliver(NEW);
        (self.mirror.owner(RegionId(0)), self.mirror.gaps())
    }
}

#[test]
fn a_mirror_that_has_all_from_the_old_owner_needs_no_snapshot() {
    assert_eq!(Stage::new().hand_over(true), (Some(NEW), 0));
}

#[test]
fn one_that_may_have_missed_an_entry_starts_again() {
    assert_eq!(Stage::new().hand_over(false), (Some(OLD), 1));
}

#[test]
fn so_does_one_whose_newest_interest_never_reached_the_old_owner() {
    let mut stage = Stage::new();
    stage.mirror.set_interest(Interest::new([Area::under(Place::new(0, 0, 0))]));
    stage.subscribe(&[NEW]);
    assert_eq!(stage.hand_over(true), (Some(OLD), 1));
}

#[test]
fn a_deposed_owners_late_snapshot_is_ignored() {
    let mut stage = Stage::new();
    // The old owner has been cut off, and still takes the region for its own.
    stage.region.apply(&Entry::encode(Stamp(5), &[]), &mut Unheard);
    stage.publishers[0].open(&stage.region);
    stage.region.apply(&Entry::encode(Stamp(6), &[]), &mut Unheard);
    stage.publishers[1].open(&stage.region);

    stage.deliver(NEW);
    stage.deliver(OLD);
    let (mirror, region) = (&stage.mirror, RegionId(0));
    assert_eq!((mirror.owner(region), mirror.passed(region)), (Some(NEW), Stamp(6)));
    assert_eq!(mirror.gaps(), 0);
}

#[test]
fn a_region_that_was_recovered_by_force_with_an_older_stamp_is_asked_to_catch_up() {
    let mut stage = Stage::new();
    let old_copy = stage.region.clone();
    stage.region.apply(&Entry::encode(Stamp(900), &[]), &mut Unheard);
    stage.publishers[0].open(&stage.region);
    stage.deliver(OLD);
    // The old owner dies, and the new one's clock is behind.
    stage.mirror.set_publishers(Moment(0), &[NEW]);
    stage.region = old_copy;
    stage.region.apply(&Entry::encode(Stamp(5), &[]), &mut Unheard);
    stage.publishers[1].open(&stage.region);

    let Stage { mut region, publishers: [_, mut publisher], mut mirror } = stage;
    for now in (1..5).map(|round| Moment(round * 200_000)) {
        while let Some((_, delivery)) = publisher.poll_delivery() {
            mirror.handle_delivery(now, NEW, &delivery, &mut Nothing);
        }
        for (_, request) in mirror.poll_requests(now, std::time::Duration::MAX) {
            match request {
                ToPublisher::Subscribe { subscription, revision, interest } => {
                    let owned = [&region].into_iter();
                    publisher.subscribe(VIEW_SERVER, (subscription, revision, interest), owned);
                }
                ToPublisher::Ask(mut asks) => {
                    let (_, ask) = asks.remove(0);
                    region.apply(&Entry::encode(ask.past, &[]), &mut Unheard);
                    publisher.ask(VIEW_SERVER, &region, ask);
                }
                ToPublisher::Rewind { .. } | ToPublisher::Grant { .. } => {
                    panic!("nothing was lost")
                }
            }
        }
    }
    assert_eq!(mirror.owner(RegionId(0)), Some(NEW));
}
