//! Hosts with handoffs in tens of thousands of lanes. Each test counts work, in virtual time.

use std::{collections::BTreeSet, ops::Range};

use meridian_region::{Batch, Command, Operation, Region, Request, Submission, Survey, WriterId};
use meridian_world::{
    Change, Data, Edit, Land, ObjectId, Place, Pose, RegionId, ServerId, Stamp, timing,
};

use super::{
    Host,
    fault_tests::{Cluster, SERVERS},
};

const SIDE: u32 = 20;
const LAND: Land = Land { columns: SIDE, rows: SIDE, region_side_mm: 100_000 };
const BUILDER: WriterId = WriterId(2);

struct Town {
    cluster: Cluster,
    /// The others are paused.
    running: Range<u32>,
    /// Each is offered to its region's owner until it is taken. Its number is its position.
    batches: Vec<(RegionId, Vec<u8>)>,
    /// The first id that has not been used.
    next_id: u64,
}

impl Town {
    fn new() -> Self {
        let (cluster, running) = (Cluster::new(SIDE), 0..SERVERS);
        let mut town = Self { cluster, running, batches: Vec::new(), next_id: 1 };
        town.run_until(|town| town.regions().count() == LAND.region_count());
        town.run(50);
        town
    }

    fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.running.clone().map(|id| &self.cluster.hosts[id as usize].0)
    }

    fn regions(&self) -> impl Iterator<Item = &Region> {
        self.hosts().flat_map(Host::owned_regions)
    }

    fn departed(&self) -> usize {
        self.regions().map(|it| it.departed().count()).sum()
    }

    fn count(&self, counter: fn(crate::HostCounters) -> u64) -> u64 {
        self.hosts().map(|it| counter(it.counters())).sum()
    }

    /// Has each of the `homes` create one object in each of the `targets`. Returns the last one's id.
    fn create(&mut self, writer: WriterId, homes: &[RegionId], targets: &[RegionId]) -> ObjectId {
        let mut ids = vec![Vec::new(); LAND.region_count()];
        while homes.iter().any(|home| ids[home.index()].len() < targets.len()) {
            ids[LAND.home_of(ObjectId(self.next_id)).index()].push(ObjectId(self.next_id));
            self.next_id += 1;
        }
        let create = |(&id, target): (&ObjectId, &RegionId)| {
            let [x, y] = [target.0 % SIDE, target.0 / SIDE].map(|it| it * LAND.region_side_mm);
            let pose = Pose { place: Place::new(x, y, 0), size_mm: 1, ..Pose::default() };
            let change = Change { id, edit: Edit::Create(pose, Data::default()), expected: None };
            Request::new(writer, Operation::Change(Submission::new(change, id.0)))
        };
        for &home in homes {
            let requests = Vec::from_iter(ids[home.index()].iter().zip(targets).map(create));
            for requests in requests.chunks(32).map(Vec::from) {
                let (number, sent) = (self.batches.len() as u64, Stamp(self.cluster.now.0));
                let batch = Batch { gateway: ServerId(0), number, sent, requests };
                self.batches.push((home, Command::Serve(batch).encode()));
                self.cluster.returned.push(number);
            }
        }
        ids[homes[homes.len() - 1].index()][targets.len() - 1]
    }

    fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.cluster.now = self.cluster.now + timing::STEP;
            for number in std::mem::take(&mut self.cluster.returned) {
                let (region, batch) = &self.batches[number as usize];
                let mut hosts = self.cluster.hosts.iter_mut().map(|it| &mut it.0);
                let owner = hosts.find(|it| it.owned.contains_key(region)).unwrap();
                owner.enqueue(*region, batch, false);
            }
            self.running.clone().for_each(|id| self.cluster.turn(id));
        }
    }

    /// Returns how many steps that took.
    fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) -> usize {
        let mut steps = 0;
        while !is_done(self) {
            self.run(1);
            steps += 1;
            assert!(steps < 1500, "it has not happened within 30 s");
        }
        steps
    }

    /// How many steps a light writer's object takes from the one region to the other.
    fn time_a_handoff(&mut self, from: RegionId, to: RegionId) -> usize {
        let id = self.create(WriterId(4), &[from], &[to]);
        self.run_until(|town| town.regions().any(|it| it.id() == to && it.has_object(id).is_some()))
    }

    fn recover(&mut self, stopped: &[RegionId]) {
        for (number, &region) in (1..).zip(stopped) {
            let keeper =
                self.running.clone().find(|it| (it + SERVERS - region.0 % SERVERS) % SERVERS < 3);
            self.cluster.hosts[keeper.unwrap() as usize].0.force_recovery(region, number).unwrap();
        }
    }

    /// Pauses the last two servers. Returns the regions that still run, and those that have stopped.
    fn stop_some_regions(&mut self) -> (Vec<RegionId>, Vec<RegionId>) {
        self.running = 0..SERVERS - 2;
        self.run(250);
        let running = BTreeSet::from_iter(self.regions().map(Region::id));
        LAND.regions().partition(|it| running.contains(it))
    }
}

#[test]
fn a_writer_that_scatters_creations_is_pushed_back_and_a_light_one_passes_it() {
    let (mut town, all) = (Town::new(), Vec::from_iter(LAND.regions()));
    let usual_steps = town.time_a_handoff(all[0], all[1]);
    town.create(BUILDER, &all, &all[..250]);
    let check_outboxes =
        |town: &Town| assert!(town.departed() < 45_000, "{} are in outboxes", town.departed());
    for _ in 0..10 {
        town.run(1);
        check_outboxes(&town);
    }
    assert!(town.time_a_handoff(all[0], all[1]) <= 4 * usual_steps);
    town.run_until(|town| {
        check_outboxes(town);
        town.regions().map(|it| it.owned().count()).sum::<usize>() == 2 + 400 * 250
    });
    assert_eq!(town.count(|it| it.repeated_shipments), 0);
}

#[test]
fn handoffs_that_wait_for_stopped_regions_cost_nothing_and_then_go_a_window_at_a_time() {
    let mut town = Town::new();
    let (running, stopped) = town.stop_some_regions();
    let usual_steps = town.time_a_handoff(running[0], running[1]);
    town.create(BUILDER, &running, &stopped);
    town.run(100);
    assert_eq!(town.departed(), running.len() * stopped.len());

    let work = |town: &Town| town.count(|it| it.dropped_commands + it.lane_visits);
    let before = work(&town);
    town.run(200);
    assert_eq!(work(&town), before);

    town.running = 0..SERVERS;
    let waiting = town.departed();
    town.run_until(|town| town.departed() < waiting);
    assert!(town.time_a_handoff(running[0], running[1]) <= 2 * usual_steps);
    town.run_until(|town| town.departed() == 0);
    assert!(work(&town) - before < 4 * waiting as u64);
}

#[test]
fn regions_that_are_recovered_together_set_off_one_census_which_repeats_nothing() {
    let mut town = Town::new();
    let (_, stopped) = town.stop_some_regions();
    town.recover(&stopped);
    let mut epochs = BTreeSet::new();
    town.run_until(|town| {
        epochs.extend(town.regions().map(|it| (it.id(), it.epoch())));
        town.count(|it| it.censuses) == LAND.region_count() as u64
    });
    assert!(epochs.len() <= 2 * LAND.region_count() + stopped.len(), "{}", epochs.len());
    assert_eq!(town.count(|it| it.repeated_shipments), 0);
}

#[test]
fn a_clients_change_passes_the_entries_of_a_census_that_are_waiting_to_be_applied() {
    let (mut town, all) = (Town::new(), Vec::from_iter(LAND.regions()));
    town.create(BUILDER, &all, &all);
    town.run_until(|town| town.regions().map(Region::id_count).sum::<usize>() > 2 * 399 * 400);
    let (running, stopped) = town.stop_some_regions();
    let usual_steps = town.time_a_handoff(running[0], running[0]);
    town.recover(&stopped);
    while town.count(|it| it.censuses) < LAND.region_count() as u64 {
        let steps = town.time_a_handoff(running[0], running[0]);
        assert!(steps <= usual_steps + 2, "it took {steps} steps, and not {usual_steps}");
    }
}

#[test]
fn a_late_turn_answers_only_a_few_of_the_surveys_that_have_piled_up() {
    let mut town = Town::new();
    for _ in 0..2 {
        let host = &mut town.cluster.hosts[0].0;
        for number in 0..1000 {
            let survey = Survey { number, ids: (1..=80).map(ObjectId).collect() };
            host.answer_survey(ServerId(0), &survey);
        }
        assert!((1..10).contains(&host.to_front.len()), "{}", host.to_front.len());
        town.run(1);
    }
}
