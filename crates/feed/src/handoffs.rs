//! The objects that a region has handed off, and that their target has not been heard to admit.
//!
//! A stopped target may keep a whole crowd of them waiting for hours, while each step and each page asks about them.
//! So they are kept by lane, and no question looks at them all.

use std::collections::{BTreeMap, BTreeSet};

use meridian_region::Departure;
use meridian_world::{HashMap, Moment, ObjectId, RegionId, Stamp};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Handoff {
    pub source: RegionId,
    pub departure: Departure,
    /// When the mirror heard of it.
    pub since: Moment,
}

#[derive(Debug, Default)]
pub(crate) struct Handoffs {
    by_id: HashMap<ObjectId, Handoff>,
    /// By target and source. None is empty.
    lanes: BTreeMap<(RegionId, RegionId), Lane>,
}

/// The handoffs from one region to another, in three orders.
#[derive(Debug, Default)]
struct Lane {
    by_sequence: BTreeSet<(u64, ObjectId)>,
    by_stamp: BTreeSet<(Stamp, ObjectId)>,
    by_age: BTreeSet<(Moment, ObjectId)>,
}

impl Handoffs {
    pub fn insert(&mut self, id: ObjectId, handoff: Handoff) {
        self.remove(id);
        let Handoff { source, departure, since } = handoff;
        let lane = self.lanes.entry((departure.target, source)).or_default();
        lane.by_sequence.insert((departure.sequence, id));
        lane.by_stamp.insert((departure.stamp, id));
        lane.by_age.insert((since, id));
        self.by_id.insert(id, handoff);
    }

    pub fn remove(&mut self, id: ObjectId) {
        let Some(Handoff { source, departure, since }) = self.by_id.remove(&id) else { return };
        let lane = self.lanes.get_mut(&(departure.target, source)).expect("each is in its lane");
        lane.by_sequence.remove(&(departure.sequence, id));
        lane.by_stamp.remove(&(departure.stamp, id));
        lane.by_age.remove(&(since, id));
        if lane.by_sequence.is_empty() {
            self.lanes.remove(&(departure.target, source));
            self.by_id.shrink_to(4 * self.by_id.len());
        }
    }

    pub fn target_of(&self, id: ObjectId) -> Option<RegionId> {
        self.by_id.get(&id).map(|it| it.departure.target)
    }

    pub fn ids(&self) -> impl Iterator<Item = &ObjectId> {
        self.by_id.keys()
    }

    /// Those from `source` to `target` that are numbered below `end`.
    pub fn before(
        &self,
        source: RegionId,
        target: RegionId,
        end: u64,
    ) -> impl Iterator<Item = ObjectId> {
        let lane = self.lanes.get(&(target, source)).into_iter();
        lane.flat_map(move |it| it.by_sequence.range(..(end, ObjectId(0)))).map(|&(_, id)| id)
    }

    /// The target of each lane that has one which had left by this `stamp`.
    pub fn targets_by(&self, stamp: Stamp) -> impl Iterator<Item = RegionId> {
        let has_one = move |lane: &Lane| lane.by_stamp.first().is_some_and(|it| it.0 <= stamp);
        self.lanes.iter().filter(move |(_, lane)| has_one(lane)).map(|(&(target, _), _)| target)
    }

    /// Each lane's source and target, and when the mirror heard of its oldest.
    pub fn lanes(&self) -> impl Iterator<Item = (RegionId, RegionId, Moment)> {
        let lanes = self.lanes.iter();
        lanes.filter_map(|(&(target, source), lane)| Some((source, target, lane.by_age.first()?.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_on_its_way_to_a_region_is_one_lane_to_ask_about() {
        let (mut handoffs, [a, b, c]) = (Handoffs::default(), [1, 2, 3].map(RegionId));
        for number in 1..=1000 {
            let departure = Departure { target: c, sequence: number, stamp: Stamp(number) };
            let source = if number == 1000 { b } else { a };
            handoffs.insert(
                ObjectId(number),
                Handoff { source, departure, since: Moment(2000 - number) },
            );
        }
        assert!(handoffs.lanes().eq([(a, c, Moment(1001)), (b, c, Moment(1000))]));
        assert!(handoffs.before(a, c, 3).eq([1, 2].map(ObjectId)));
        assert!(handoffs.targets_by(Stamp(999)).eq([c]));
        [1, 999, 1000].into_iter().for_each(|id| handoffs.remove(ObjectId(id)));
        assert!(handoffs.lanes().eq([(a, c, Moment(1002))]));
        assert_eq!(handoffs.targets_by(Stamp(1)).count(), 0);
    }
}
