//! A forced recovery that loses none of the log loses nothing else, whatever is going on.
//!
//! One writer moves and attaches a few objects at random. Between its steps, handoffs are delivered,
//! confirmed or held back, and regions are recovered from their newest state. Every read must show
//! what the acknowledged changes have made.

mod kit;

use std::collections::BTreeMap;

use kit::*;
use meridian_region::{Answer, Command, Lead, Operation, Region};
use meridian_world::{Data, Edit, ObjectId, Offset, Patch, Place, Pose, RegionId, Rotation};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const OBJECTS: u64 = 7;

struct Walk {
    rng: SmallRng,
    regions: Vec<Region>,
    recoveries: u64,
    sequence: u64,
    /// Each object's parent, and its place or offset.
    expected: BTreeMap<ObjectId, (Option<ObjectId>, Place)>,
}

impl Walk {
    fn region(&mut self) -> RegionId {
        RegionId(self.rng.random_range(0..3))
    }

    /// Half of the checks on absent children are lost.
    fn commit(&mut self, at: RegionId, command: &Command) -> Vec<Answer> {
        let Heard { answers, passed_on, .. } = commit(&mut self.regions[at.index()], command);
        if self.rng.random() {
            check_absences(&mut self.regions, passed_on);
        }
        answers
    }

    fn stir(&mut self) {
        let (source, target) = (self.region(), self.region());
        match self.rng.random_range(0..100) {
            0..2 if self.recoveries < 4 => {
                self.recoveries += 1;
                let lineage = self.recoveries << 32 | 1 << (20 + self.recoveries);
                commit(&mut self.regions[source.index()], &Command::Recover { lineage });
            }
            ..25 => _ = commit(&mut self.regions[source.index()], &Command::Report),
            25..35 => {
                let tally = self.regions[target.index()].tally_for(source);
                commit(&mut self.regions[source.index()], &Command::Confirm(tally));
            }
            _ => {
                if let Some(shipment) = self.regions[source.index()].ship(target, 0) {
                    self.commit(target, &Command::Admit(shipment));
                }
            }
        }
    }

    /// Asks as a gateway would, until there is an answer.
    fn ask(&mut self, id: ObjectId, operation: impl Fn(Lead) -> Operation) -> Answer {
        let mut at = LAND.home_of(id);
        for _ in 0..10_000 {
            self.stir();
            let request = batch(2, [operation(Lead::In(self.region()))]);
            match self.commit(at, &request).remove(0) {
                Answer::Elsewhere(next) | Answer::Forwarded(next) => at = next,
                Answer::Seek(_) => {}
                answer => return answer,
            }
        }
        panic!("no region answers for {id}");
    }

    fn change(&mut self, id: ObjectId, edit: &Edit, result: (Option<ObjectId>, Place)) {
        self.sequence += 1;
        let sequence = self.sequence;
        let answer = self.ask(id, |lead| change_to(id, sequence, edit.clone(), lead));
        if let Answer::Changed(Ok(_), _) = answer {
            self.expected.insert(id, result);
        }
    }

    fn check(&mut self, id: ObjectId) -> bool {
        let Answer::Read(found) = self.ask(id, |_| Operation::Read(id)) else { unreachable!() };
        found.map(|it| (it.object.data.parent(), it.object.pose.place)) == Some(self.expected[&id])
    }
}

/// `WALKS` sets how many to try.
#[test]
fn every_acknowledged_attachment_outlasts_recoveries_that_lose_no_entry() {
    for seed in 0..std::env::var("WALKS").map_or(200, |walks| walks.parse().unwrap()) {
        let (rng, expected) = (SmallRng::seed_from_u64(seed), BTreeMap::new());
        let mut walk = Walk { rng, regions: regions(), recoveries: 4, sequence: 0, expected };
        for id in (1..=OBJECTS).map(ObjectId) {
            let pose @ Pose { place, .. } = pose_in(walk.region());
            walk.change(id, &Edit::Create(pose, Data::default()), (None, place));
        }
        for turn in 0..60 {
            walk.recoveries -= if turn == 15 { 4 } else { 0 };
            let [id, other] = [(); 2].map(|()| ObjectId(walk.rng.random_range(1..=OBJECTS)));
            let (offset, place) = (Offset::new(turn, 0, 0), pose_in(walk.region()).place);
            let (patch, result) = match (walk.rng.random_range(0..4), walk.expected[&id].0) {
                (0, _) if id != other => (
                    Patch::attach_at(other, offset, Rotation::default()),
                    (Some(other), offset.into()),
                ),
                (1 | 2, parent @ Some(_)) => {
                    (Patch::move_to_offset(offset), (parent, offset.into()))
                }
                _ => (Patch { place: Some(place), ..Patch::detach() }, (None, place)),
            };
            walk.change(id, &Edit::Update(patch), result);
            assert!(walk.check(other), "seed {seed}, turn {turn}: {other} is not as acknowledged");
        }
        assert!((1..=OBJECTS).all(|id| walk.check(ObjectId(id))), "seed {seed}");
    }
}
