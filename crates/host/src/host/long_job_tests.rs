//! Jobs that go through a region of 200,000 records. Each test counts the work of every turn.

use meridian_region::{
    Answer, Batch, Command, Contents, Entry, Operation, Request, Submission, Unheard, WriterId,
};
use meridian_replication::Event;
use meridian_world::{Change, Edit, ObjectId, RegionId, ServerId, Stamp, limits, timing};

use super::fault_tests::{Cluster, SERVERS, crowd};

const REGION: RegionId = RegionId(0);
const IDS: u64 = 200_000;

fn crowded() -> Cluster {
    let mut cluster = Cluster::running();
    crowd(cluster.hosts[0].0.regions.get_mut(&REGION).unwrap(), IDS);
    cluster.hosts[0].0.regions.get_mut(&REGION).unwrap().take_effort();
    cluster
}

fn batch(sent: Stamp, operations: impl IntoIterator<Item = Operation>) -> Vec<u8> {
    let requests = operations.into_iter().map(|it| Request::new(WriterId(4), it)).collect();
    Command::Serve(Batch { gateway: ServerId(0), number: 1, sent, requests }).encode()
}

fn deletion(id: u64) -> Operation {
    let change = Change { id: ObjectId(id), edit: Edit::Delete, expected: None };
    Operation::Change(Submission::new(change, id))
}

impl Cluster {
    fn step_in_short_turns(&mut self) {
        self.now = self.now + timing::STEP;
        (0..SERVERS).for_each(|id| self.turn(id));
        let owner = &self.hosts[0].0;
        let effort = owner.effort + owner.long_jobs.effort;
        assert!(effort <= 4 * limits::EFFORT_PER_TURN, "a turn took {effort}");
    }

    /// Returns the answer to the last of the `operations`.
    fn ask(&mut self, operations: impl IntoIterator<Item = Operation>) -> Answer {
        let owner = &mut self.hosts[0].0;
        owner.enqueue(REGION, &batch(owner.clock, operations), false);
        while self.answers.is_empty() {
            self.step_in_short_turns();
        }
        self.answers.drain(..).next_back().unwrap()
    }
}

#[test]
fn a_large_region_is_scanned_in_short_turns_and_as_of_one_moment() {
    let (mut cluster, mut all) = (crowded(), Contents::default());
    let mut answer = cluster.ask([Operation::Scan]);
    cluster.step_in_short_turns();
    for round in 0.. {
        let Answer::ScanPage(page) = answer else { panic!("it was {answer:?}") };
        all.append(page.contents);
        if page.is_last {
            break;
        }
        let deletions = (1..IDS).skip(round).step_by(1000).map(deletion);
        answer = cluster.ask(deletions.chain([Operation::ContinueScan(page.next)]));
    }
    let mut ids = Vec::from_iter(all.owned.iter().map(|it| it.id.0));
    ids.sort_unstable();
    assert!(ids.into_iter().eq(1..IDS));
    let left = cluster.hosts[0].0.regions[&REGION].owned().filter(|it| it.after.is_some());
    assert!(left.count() < all.owned.len() - 1000);
}

#[test]
fn a_large_region_is_collected_in_short_turns() {
    let mut cluster = crowded();
    let region = cluster.hosts[0].0.regions.get_mut(&REGION).unwrap();
    let deletions = batch(region.stamp(), (1..IDS).step_by(2).map(deletion));
    region.apply(&Entry::encode(Stamp(1), &deletions), &mut Unheard);
    region.take_effort();
    for _ in 0..25 {
        cluster.hosts[0].0.owned.get_mut(&REGION).unwrap().collect_at = cluster.now;
        (0..40).for_each(|_| cluster.step_in_short_turns());
    }
    assert_eq!(cluster.hosts[0].0.regions[&REGION].id_count() as u64, IDS / 2 - 1);
}

#[test]
fn restoring_a_small_copy_counts_against_the_turn() {
    let mut cluster = Cluster::running();
    let follower = &mut cluster.hosts[1].0;
    let mut copy = follower.regions[&REGION].clone();
    crowd(&mut copy, 8000);
    let state = bytes::Bytes::from(copy.snapshot());
    for _ in 0..3 {
        follower.handle_replication(Event::Restored { region: REGION, state: state.clone() });
    }
    assert!(!follower.has_effort_left());
}
