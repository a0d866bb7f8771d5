//! The worst missed deadlines of each second, and the change that each one waited for.
//!
//! Nothing here is judged. It tells whoever looks for the cause of a miss where to look.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use meridian_world::{Land, Moment, ObjectId, RegionId};
use serde::Serialize;

use crate::{
    Promise,
    spans::{NEVER, SECOND, Time},
    truth::{Track, Truth},
};

const KEPT_A_SECOND: usize = 3;

/// One violation of `late`, `leaked` or `stale`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Miss {
    /// Which of the three.
    pub promise: Promise,
    /// The witness's avatar.
    pub viewer: ObjectId,
    /// The witness's round trip to the servers.
    pub viewer_round_trip: Duration,
    /// What the witness's set was wrong about.
    pub object: ObjectId,
    /// When the deadline passed.
    pub overdue_from: Moment,
    /// When the set was right again.
    pub until: Moment,
    /// Whether the pair stayed so near the edge of sight that the order of two changes decided it.
    pub is_grazing: bool,
    /// The change that the set should have shown.
    pub change: MissedChange,
}

/// A change to the object, to the viewer's avatar, or to something that either hangs from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissedChange {
    /// What it changed.
    pub id: ObjectId,
    /// When it counts as scheduled.
    pub scheduled: Moment,
    /// When its writer read the answer, if it ever did.
    pub answered: Option<Moment>,
    /// The region that had to accept it.
    pub region: RegionId,
    /// Its writer's round trip to the servers.
    pub round_trip: Duration,
}

/// The violations, as a share from 0 to 1 of all that was checked in normal operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct MissedShare {
    /// `late` and `leaked`, out of the times that an object had to enter or leave a witness's set.
    pub visibility: f64,
    /// `stale`, out of the times that a state in a witness's set had to be replaced.
    pub states: f64,
}

impl Miss {
    /// By how much the deadline was missed.
    pub fn overdue(&self) -> Duration {
        self.until - self.overdue_from
    }
}

impl MissedChange {
    /// The last change that was owed by `at`, to any of `ids` or to what they hang from.
    pub(crate) fn last_of(ids: &[ObjectId], at: Time, truth: &Truth, land: &Land) -> Option<Self> {
        let tracks = ids.iter().flat_map(|&id| ancestry(id, at, truth));
        let track = tracks.max_by_key(|track| track.start(track.version_owed_at(at)).owed)?;
        let version = Some(track.version_owed_at(at)).filter(|version| *version > 0)?;
        Some(Self::of(track, version, land))
    }

    /// The change that made this `version`.
    pub(crate) fn of(track: &Track, version: usize, land: &Land) -> Self {
        let (in_world, from) = (track.in_world(), track.states[version].from);
        let [before, after] = [from - 1, from].map(|at| in_world.states[in_world.version_at(at)]);
        let answered = version.checked_sub(1).and_then(|replaced| track.replaced.get(replaced));
        // A child whose parent is in doubt has only its offset, which may be off the land.
        let places = before.is_present().then_some(before.place).into_iter();
        let place = places.chain([after.place]).find(|&it| land.contains(it));
        Self {
            id: track.id,
            scheduled: moment(track.start(version).counted),
            answered: answered.filter(|at| **at < NEVER).map(|at| moment(*at)),
            region: place.map_or(land.home_of(track.id), |it| land.region_at(it)),
            round_trip: track.round_trip.duration(),
        }
    }
}

/// The track of `id`, and then those of all that it hangs from at this time, up to the root.
pub(crate) fn ancestry(id: ObjectId, at: Time, truth: &Truth) -> impl Iterator<Item = &Track> {
    /// Changes whose order is in doubt can make parents seem to form a circle.
    const DEEPEST: usize = 64;
    let parent = move |it: &&Track| truth.track(ObjectId(it.states[it.version_at(at)].parent));
    std::iter::successors(truth.track(id), parent).take(DEEPEST)
}

pub(crate) fn moment(time: Time) -> Moment {
    Moment(time.max(0) as u64)
}

/// How many deadlines were missed, by the witness, the second, and the region that had to accept the change.
pub type MissCounts = BTreeMap<(ObjectId, u64, RegionId), u64>;

/// By the second in which their deadlines passed, and then the most overdue first.
#[derive(Default)]
pub(crate) struct WorstMisses(BTreeMap<Time, Vec<Miss>>);

impl WorstMisses {
    pub fn offer(&mut self, miss: Miss) {
        let rank = |it: &Miss| (Reverse(it.overdue()), it.viewer, it.object, it.promise);
        let kept = self.0.entry(miss.overdue_from.0 as Time / SECOND).or_default();
        kept.insert(kept.partition_point(|it| rank(it) < rank(&miss)), miss);
        kept.truncate(KEPT_A_SECOND);
    }

    pub fn into_misses(self) -> impl Iterator<Item = Miss> {
        self.0.into_values().flatten()
    }
}
