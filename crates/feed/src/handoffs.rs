//! The objects that a region has handed off, and that their target has not been heard to admit.
//!
//! A stopped target may keep a whole crowd of them waiting for hours, while each step and each page asks about them.
//! So they are kept by lane, and no question looks at them all.

use std::collections::{BTreeMap, BTreeSet};

use meridian_region::Departure;
use meridian_world::{HashMap, Moment, ObjectId, RegionId, Stamp};

/// A thousand regions have a million lanes. Their targets take turns once a step has looked at so many.
const LANES_A_STEP: usize = 2048;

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
    lanes: BTreeMap<RegionId, BTreeMap<RegionId, Lane>>,
    /// The target that is the next to be asked about its lanes.
    next_asked: RegionId,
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
        let lane = self.lanes.entry(departure.target).or_default().entry(source).or_default();
        lane.by_sequence.insert((departure.sequence, id));
        lane.by_stamp.insert((departure.stamp, id));
        lane.by_age.insert((since, id));
        self.by_id.insert(id, handoff);
    }

    pub fn remove(&mut self, id: ObjectId) {
        let Some(Handoff { source, departure, since }) = self.by_id.remove(&id) else { return };
        let sources = self.lanes.get_mut(&departure.target).expect("each has its target");
        let lane = sources.get_mut(&source).expect("each is in its lane");
        lane.by_sequence.remove(&(departure.sequence, id));
        lane.by_stamp.remove(&(departure.stamp, id));
        lane.by_age.remove(&(since, id));
        if lane.by_sequence.is_empty() {
            sources.remove(&source);
            if sources.is_empty() {
                self.lanes.remove(&departure.target);
            }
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
        let lane = self.lanes.get(&target).and_then(|it| it.get(&source)).into_iter();
        lane.flat_map(move |it| it.by_sequence.range(..(end, ObjectId(0)))).map(|&(_, id)| id)
    }

    /// Each target that has one which had left by this `stamp`.
    pub fn targets_by(&self, stamp: Stamp) -> impl Iterator<Item = RegionId> {
        let has_one = move |lane: &Lane| lane.by_stamp.first().is_some_and(|it| it.0 <= stamp);
        self.lanes.iter().filter(move |(_, it)| it.values().any(has_one)).map(|(&target, _)| target)
    }

    /// The targets whose turn it is, each with the sources of its lanes whose oldest handoff `is_overdue`.
    pub fn next_overdue(
        &mut self,
        is_overdue: impl Fn(Moment) -> bool,
    ) -> Vec<(RegionId, Vec<RegionId>)> {
        let (mut overdue, mut room, first) = (Vec::new(), LANES_A_STEP, self.next_asked);
        for (&target, lanes) in self.lanes.range(first..).chain(self.lanes.range(..first)) {
            if room == 0 {
                self.next_asked = target;
                break;
            }
            room = room.saturating_sub(lanes.len());
            let is_slow = |lane: &Lane| lane.by_age.first().is_some_and(|it| is_overdue(it.0));
            let sources = Vec::from_iter(lanes.iter().filter(|it| is_slow(it.1)).map(|it| *it.0));
            overdue.extend((!sources.is_empty()).then_some((target, sources)));
        }
        overdue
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
        assert_eq!(handoffs.next_overdue(|since| since <= Moment(1000)), [(c, vec![b])]);
        assert_eq!(handoffs.next_overdue(|since| since <= Moment(1001)), [(c, vec![a, b])]);
        assert!(handoffs.before(a, c, 3).eq([1, 2].map(ObjectId)));
        assert!(handoffs.targets_by(Stamp(999)).eq([c]));
        [1, 999, 1000].into_iter().for_each(|id| handoffs.remove(ObjectId(id)));
        assert_eq!(handoffs.next_overdue(|since| since <= Moment(1001)), []);
        assert_eq!(handoffs.next_overdue(|since| since <= Moment(1002)), [(c, vec![a])]);
        assert_eq!(handoffs.targets_by(Stamp(1)).count(), 0);
    }

    #[test]
    fn a_step_looks_at_few_of_a_great_many_lanes_and_each_has_its_turn() {
        let mut handoffs = Handoffs::default();
        for number in 0..40_000 {
            let [source, target] = [number % 200, number / 200].map(RegionId);
            let departure = Departure { target, sequence: 0, stamp: Stamp(1) };
            handoffs
                .insert(ObjectId(number.into()), Handoff { source, departure, since: Moment(0) });
        }
        let mut asked = BTreeSet::new();
        for _ in 0..20 {
            let overdue = handoffs.next_overdue(|_| true);
            assert!(overdue.iter().map(|it| it.1.len()).sum::<usize>() <= LANES_A_STEP + 200);
            asked.extend(overdue.into_iter().map(|(target, _)| target));
        }
        assert_eq!(asked.len(), 200);
    }
}
