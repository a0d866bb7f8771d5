//! The turning points in a world's life, which every server keeps and tells to the others.
//!
//! A forced recovery restarts a region from one copy. From then on every other copy is a dead end,
//! though nothing on its own disk says so. The history does. It only ever grows, so two of them can
//! usually be merged. If they contradict each other, two groups of servers have each gone on as if
//! the other were no more. Their logs can't be compared, and so one group must stop.

use std::collections::BTreeMap;

use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

/// One server's forced restart of some regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// Random, which tells it from one that was forced by servers that knew nothing of it.
    pub id: u64,
    /// Higher than that of any recovery before it. The regions' lineages begin with it.
    pub number: u32,
    /// By the operator's clock, since 1970. It only decides between histories that contradict each other.
    pub at_ms: u64,
    /// The server that it was forced on.
    pub server: ServerId,
    /// The regions that were restarted.
    pub regions: Vec<RegionId>,
}

/// All the turning points that are known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The oldest first, each with its server's count in `left_behind` at the time.
    recoveries: Vec<(ForcedRecovery, u32)>,
    /// The numbers of recoveries that are known only from the regions' own logs. Earlier releases listed none.
    unlisted: BTreeMap<RegionId, u32>,
    /// For each server id that was ever given out, how it was.
    admissions: Vec<Admission>,
    /// How often the world has gone on without hearing what each server's folder knew, and when it last did.
    left_behind: BTreeMap<ServerId, (u32, u64)>,
}

/// How a server id was given out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The id of the first data folder to have it.
    pub folder: u64,
    /// Whether every region was running.
    pub was_world_running: bool,
}

/// The last entries of a history's lists, which show whether another history has all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEnd {
    recovery: Option<u64>,
    admission: Option<(usize, u64)>,
}

/// How one history stands to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// The other has all that it has.
    NothingNew,
    /// It has something that the other lacks, and they can be merged.
    Longer,
    /// They contradict each other, and this one stands.
    Overruling,
    /// They contradict each other, and the other stands, or there is nothing to choose between them.
    Overruled,
}

impl History {
    /// Adds a recovery with at least this number and this time, and returns its number.
    pub fn add_recovery(&mut self, mut recovery: ForcedRecovery) -> u32 {
        if let Some((last, _)) = self.recoveries.last() {
            recovery.number = recovery.number.max(last.number.saturating_add(1));
            recovery.at_ms = recovery.at_ms.max(last.at_ms.saturating_add(1));
        }
        let (number, left_behind) = (recovery.number, self.times_left_behind(recovery.server));
        self.recoveries.push((recovery, left_behind));
        number
    }

    /// Notes that `region` runs in a lineage with this number.
    pub fn add_lineage(&mut self, region: RegionId, number: u32) {
        if number > 0 && number > self.last_recovery_of(region) {
            self.unlisted.insert(region, number);
        }
    }

    /// Gives out the next server id.
    pub fn add_server(&mut self, admission: Admission) -> ServerId {
        self.admissions.push(admission);
        ServerId(self.admissions.len() as u32 - 1)
    }

    /// Notes that regions have gone on without `server`'s folder. If that knows of a recovery from
    /// before `at_ms` which this history lacks, the recovery is void from now on.
    pub fn leave_behind(&mut self, server: ServerId, at_ms: u64) {
        self.left_behind.insert(server, (self.times_left_behind(server).saturating_add(1), at_ms));
    }

    /// Where it ends.
    pub fn end(&self) -> HistoryEnd {
        HistoryEnd {
            recovery: self.recoveries.last().map(|(recovery, _)| recovery.id),
            admission: self.admissions.iter().map(|it| it.folder).enumerate().next_back(),
        }
    }

    /// Whether this history has every recovery and admission of the one that ends so.
    pub fn includes(&self, end: HistoryEnd) -> bool {
        end.recovery.is_none_or(|id| self.recoveries.iter().any(|(it, _)| it.id == id))
            && end.admission.is_none_or(|(at, folder)| {
                self.admissions.get(at).is_some_and(|it| it.folder == folder)
            })
    }

    /// Each region of each recovery, with the recovery's number.
    pub fn recoveries(&self) -> impl Iterator<Item = (RegionId, u32)> {
        let listed = self.recoveries.iter().map(|(recovery, _)| recovery);
        let listed = listed.flat_map(|it| it.regions.iter().map(|&region| (region, it.number)));
        self.unlisted.iter().map(|(&region, &number)| (region, number)).chain(listed)
    }

    /// The number of the last recovery of `region`, or 0.
    pub fn last_recovery_of(&self, region: RegionId) -> u32 {
        self.recoveries().filter(|it| it.0 == region).map(|(_, number)| number).fold(0, u32::max)
    }

    /// How this history stands to `other`.
    pub fn compare(&self, other: &Self) -> Comparison {
        match self.prevails_over(other) {
            Some(true) => Comparison::Overruling,
            Some(false) => Comparison::Overruled,
            None if self.merged_with(other) == *other => Comparison::NothingNew,
            None => Comparison::Longer,
        }
    }

    /// All that is in either of two histories that don't contradict each other.
    pub fn merged_with(&self, other: &Self) -> Self {
        Self {
            recoveries: longer(&self.recoveries, &other.recoveries),
            unlisted: highest(&self.unlisted, &other.unlisted),
            admissions: longer(&self.admissions, &other.admissions),
            left_behind: highest(&self.left_behind, &other.left_behind),
        }
    }

    /// `None` unless they contradict each other.
    fn prevails_over(&self, other: &Self) -> Option<bool> {
        if diverge(&self.recoveries, &other.recoveries) {
            // The operator's last word stands.
            let last = |it: &Self| it.recoveries.last().map(|(it, _)| (it.at_ms, it.id));
            Some(last(self) > last(other))
        } else if self.voids(other) || other.voids(self) {
            Some(self.voids(other))
        } else if diverge(&self.admissions, &other.admissions) {
            // A world was put back to when it was small, and has grown again. It has had less time to.
            // And servers that took others in while they were stopped have had no life of their own.
            let shared =
                self.admissions.iter().zip(&other.admissions).take_while(|(a, b)| a == b).count();
            let has_run = |it: &Self| it.admissions[shared..].iter().any(|it| it.was_world_running);
            let weight = |it: &Self| (it.recoveries.len(), has_run(it), it.admissions.len());
            Some(weight(self) > weight(other))
        } else {
            None
        }
    }

    /// Whether `other` has a recovery that this history has gone on without. One that was ordered
    /// after that is the operator's last word, and stands.
    fn voids(&self, other: &Self) -> bool {
        let mut unknown = other.recoveries.iter().skip(self.recoveries.len());
        unknown.any(|(recovery, times_known)| {
            let left_behind = self.left_behind.get(&recovery.server);
            left_behind
                .is_some_and(|(times, at_ms)| times > times_known && *at_ms >= recovery.at_ms)
        })
    }

    fn times_left_behind(&self, server: ServerId) -> u32 {
        self.left_behind.get(&server).map_or(0, |&(times, _)| times)
    }
}

fn diverge<T: PartialEq>(one: &[T], other: &[T]) -> bool {
    !one.starts_with(other) && !other.starts_with(one)
}

fn longer<T: Clone>(one: &[T], other: &[T]) -> Vec<T> {
    if one.len() > other.len() { one } else { other }.to_vec()
}

fn highest<K: Ord + Copy, V: Ord + Copy>(
    one: &BTreeMap<K, V>,
    other: &BTreeMap<K, V>,
) -> BTreeMap<K, V> {
    let mut both = one.clone();
    for (&key, &value) in other {
        both.entry(key).and_modify(|it| *it = value.max(*it)).or_insert(value);
    }
    both
}
