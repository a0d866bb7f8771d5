use std::{iter, time::Duration};

use meridian_region::{Batch, Command, Entry, Operation, Request, Submission, Unheard, WriterId};
use meridian_routing::{Router, Tenure};
use meridian_world::{Change, Data, Edit, ObjectId, Place, Pose, limits};

use super::*;

const OWNER: ServerId = ServerId(0);

impl Courier {
    /// One server owns all of the `land`.
    pub(crate) fn for_test(land: &Land) -> Self {
        let (mut courier, mut router) = (Self::new(land), Router::new(OWNER, 0, land, Moment(0)));
        let tenure = Tenure { lineage: 0, began: Stamp(1) };
        land.regions().for_each(|region| router.claim(Moment(0), region, tenure));
        courier.follow_routes(&router.table().clone(), &router.poll_change().unwrap());
        courier
    }
}

struct Stage {
    now: Moment,
    regions: Vec<Region>,
    courier: Courier,
}

impl Stage {
    fn new(side: u32) -> Self {
        let land = Land { columns: side, rows: side, region_side_mm: 1000 };
        let regions = land.regions().map(|id| Region::new(id, land)).collect();
        Self { now: Moment(0), regions, courier: Courier::for_test(&land) }
    }

    fn commit(&mut self, id: RegionId, command: Command) {
        let region = &mut self.regions[id.index()];
        region.apply(&Entry::encode(Stamp(0), &command.encode()), &mut Unheard);
        for target in region.changed_targets() {
            self.courier.note_lane((self.now, region.stamp()), region, target);
        }
    }

    /// Creates so many objects of 1,000 bytes at `home`, all of them for the first region.
    fn crowd_exit(&mut self, home: RegionId, count: usize) {
        let pose = Pose { place: Place::new(0, 0, 0), size_mm: 1, ..Pose::default() };
        let create = |id| {
            let edit = Edit::Create(pose, Data::from(&[0; 1000][..]));
            let submission = Submission::new(Change { id, edit, expected: None }, 1);
            Request::new(WriterId(id.0), Operation::Change(submission))
        };
        let land = self.regions[0].land();
        let ids = (1..).map(ObjectId).filter(|&it| land.home_of(it) == home);
        let requests = ids.take(count).map(create).collect();
        let batch = Batch { gateway: OWNER, number: 0, sent: Stamp(0), requests };
        self.commit(home, Command::Serve(batch));
    }

    /// All that leaves in a step at this time.
    fn step_at(&mut self, ms: u64) -> Vec<(RegionId, Shipment)> {
        self.now = Moment(0) + Duration::from_millis(ms);
        self.courier.handle_tick(self.now);
        let next = || self.courier.poll_shipment(self.now, |id| self.regions.get(id.index()));
        iter::from_fn(next).collect()
    }

    fn admit(&mut self, (target, shipment): (RegionId, Shipment)) {
        self.commit(target, Command::Admit(shipment));
    }

    fn confirm(&mut self, source: RegionId, target: RegionId) {
        self.commit(source, Command::Confirm(self.regions[target.index()].tally_for(source)));
    }

    /// Every region has a note for every other.
    fn in_a_census(side: u32) -> Self {
        let (mut stage, lineage) = (Self::new(side), 1 << 32);
        stage.commit(RegionId(0), Command::Recover { lineage });
        for region in (1..side * side).map(RegionId) {
            stage.commit(region, Command::Admit(Shipment::news_of_recovery(RegionId(0), lineage)));
            (0..2).for_each(|_| stage.commit(region, Command::Report));
        }
        stage
    }
}

fn bytes_of(shipments: &[(RegionId, Shipment)]) -> usize {
    shipments.iter().map(|(_, it)| it.volume().bytes).sum()
}

#[test]
fn a_census_goes_a_window_at_a_time_in_few_entries_and_only_confirmations_refill_that() {
    let mut stage = Stage::in_a_census(16);
    let (mut sent, mut entries) = (0, 0);
    while let shipments @ [_, ..] = &stage.step_at(0)[..] {
        assert!(shipments.len() <= 2 * limits::LANES_IN_FLIGHT);
        assert!(stage.step_at(1000).is_empty());
        let targets = BTreeSet::from_iter(shipments.iter().map(|(target, _)| *target));
        shipments.iter().for_each(|it| stage.admit(it.clone()));
        for source in (0..256).map(RegionId) {
            let is_admitted = |&&target: &&RegionId| {
                let [from, to] = [source, target].map(|it| &stage.regions[it.index()]);
                to.admitted(source) > from.confirmed_by(target)
            };
            let admitted = Vec::from_iter(targets.iter().filter(is_admitted));
            entries += usize::from(!admitted.is_empty());
            admitted.into_iter().for_each(|&target| stage.confirm(source, target));
        }
        (sent, entries) = (sent + shipments.len(), entries + targets.len());
    }
    assert_eq!(sent, 256 * 255);
    assert!(entries < sent / 8, "{entries}");
    assert!(stage.courier.visits() < 3 * sent as u64);
}

#[test]
fn a_record_passes_a_census_that_has_filled_its_window() {
    let mut stage = Stage::in_a_census(16);
    stage.step_at(0);
    stage.crowd_exit(RegionId(255), 1);
    assert_eq!(bytes_of(&stage.step_at(0)), 1000);
}

#[test]
fn all_of_a_servers_regions_share_one_window_and_each_gets_a_little() {
    let (mut stage, sources) = (Stage::new(3), || (1..9).map(RegionId));
    sources().for_each(|it| stage.crowd_exit(it, 1000));
    let mut handed_off = 0;
    while handed_off < 8000 {
        let busy = stage.regions.iter().filter(|it| it.targets().next().is_some()).count();
        let shipments = stage.step_at(0);
        assert_eq!(shipments.len(), busy);
        assert!((1..limits::CHANGE_WINDOW_BYTES + 50_000).contains(&bytes_of(&shipments)));
        handed_off += bytes_of(&shipments) / 1000;
        shipments.into_iter().for_each(|it| stage.admit(it));
        sources().for_each(|it| stage.confirm(it, RegionId(0)));
    }
}

#[test]
fn a_target_that_confirms_nothing_gives_its_part_of_the_window_back() {
    let mut stage = Stage::new(3);
    stage.crowd_exit(RegionId(1), 1000);
    assert_eq!(bytes_of(&stage.step_at(0)), 1_000_000);
    for ms in [3000, 6000] {
        let [shipment] = stage.step_at(ms).try_into().unwrap();
        assert_eq!(shipment.1.volume().bytes, 5000);
        stage.admit(shipment);
    }
    stage.crowd_exit(RegionId(2), 1100);
    let shipments = stage.step_at(6000);
    assert_eq!(bytes_of(&shipments), limits::CHANGE_WINDOW_BYTES.next_multiple_of(1000));
    shipments.into_iter().for_each(|it| stage.admit(it));
    [2, 1].into_iter().for_each(|it| stage.confirm(RegionId(it), RegionId(0)));
    assert_eq!(bytes_of(&stage.step_at(6000)), 51_000 + 995_000);
}

#[test]
fn repeats_come_ever_more_seldom_and_sooner_over_a_link_that_is_losing_packets() {
    let expected: [&[u64]; 2] = [
        &[0, 1500, 4500, 8500],
        &[0, 100, 200, 300, 400, 500, 700, 1100, 1900, 3400, 4900, 6400, 7900],
    ];
    for (is_lossy, expected) in [false, true].into_iter().zip(expected) {
        let mut stage = Stage::new(2);
        stage.crowd_exit(RegionId(1), 1);
        let sent_at = (0..9000).step_by(100).filter(|&ms| {
            if is_lossy {
                stage.courier.handle_loss(OWNER);
            }
            !stage.step_at(ms).is_empty()
        });
        assert_eq!(Vec::from_iter(sent_at), expected);
    }
}
