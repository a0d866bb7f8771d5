//! The turning points in a world's life, which every server keeps and tells to the others.
//!
//! A forced recovery restarts a region from one copy. From then on every other copy is a dead end,
//! though nothing on its own disk says so. The history does. It only ever grows, so two of them can
//! usually be merged. They can't be if two groups of servers have each gone on as if the other were
//! no more:
//!
//! - each has a forced recovery that the other lacks, or has given one server id to another folder;
//! - or one has forced a region's recovery, and the other has restarted that region's old copies,
//!   and has acknowledged changes there, or has never stopped them.
//!
//! The first change after a region's restart or a recovery is noted in the history, on each disk
//! *before* that disk has the change. **A history gives way only if it has nothing to lose**: it has
//! no note that the other lacks, so its servers built nothing on what sets it apart. If both have
//! something to lose, the operator must choose. No clock and no count of servers picks a side.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{RegionId, ServerId, Stamp};
use serde::{Deserialize, Serialize};

/// One server's forced restart of some regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// Random, which tells it from one that was forced by servers that knew nothing of it.
    pub id: u64,
    /// Higher than that of any recovery before it. The regions' lineages begin with it.
    pub number: u32,
    /// The server that it was forced on.
    pub server: ServerId,
    /// That server's data folder. `None` if an earlier release listed it, which noted no changes.
    pub folder: Option<u64>,
    /// The regions that were restarted.
    pub regions: Vec<RegionId>,
    /// The operator was warned that these servers might have gone on from a recovery that the
    /// directory had lost, and accepted the loss of that.
    pub despite: Vec<ServerId>,
    /// The time of day at which that server found them stopped, if its clock could be trusted.
    #[serde(default)]
    pub forced_at: Option<Stamp>,
}

/// The part of a region's life between two restarts of its group, as after power cuts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The number of the last forced recovery that its log has been through, or 0.
    pub lineage: u32,
    /// Rises with each restart, but falls if its copies are put back from backups.
    pub restarts: u64,
}

/// All the turning points that are known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The oldest first.
    recoveries: Vec<ForcedRecovery>,
    /// The numbers of recoveries that are known only from the regions' own logs. Earlier releases listed none.
    unlisted: BTreeMap<RegionId, u32>,
    /// Whether every region has run and told of its lineage, so that no more of those can be true.
    #[serde(default)]
    has_all_lineages: bool,
    /// For each server id that was ever given out, how it was.
    admissions: Vec<Admission>,
    /// How often the directory has lost its ledger, or a data folder has been replaced. A recovery
    /// may have been forgotten each time, so the next change is noted even if no region restarts.
    setbacks: u32,
    /// For each region and each of its lineages, the last note of an acknowledged change.
    changes: BTreeMap<RegionId, BTreeMap<u32, Note>>,
    /// The id of every note that was ever made.
    note_ids: BTreeSet<u64>,
    /// The ids of other histories' recoveries that the operator has given up.
    given_up: BTreeSet<u64>,
    /// The number of the last recovery after which any region has acknowledged a change.
    last_built_on: u32,
}

/// When a region acknowledged a change. Changes before any restart or setback need no note.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Note {
    /// The most of any note before it too. With the next two, it makes a later note the greater.
    #[serde(default)]
    most_restarts: u64,
    setbacks: u32,
    /// One more than that of the note which it replaces.
    #[serde(default)]
    number: u32,
    restarts: u64,
    /// Random, since a world that is put back from a backup counts the same numbers again.
    id: u64,
}

/// How a server id was given out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The id of the first data folder to have it.
    pub folder: u64,
    /// Whether any region has run since. That folder may then hold changes from *before* it came,
    /// which a world that was put back from a backup has lost, and of which there is no note.
    pub has_world_run: bool,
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
    /// They contradict each other, and the other has nothing to lose, or was given up.
    Overruling,
    /// They contradict each other, and this one has nothing to lose, or was given up.
    Overruled,
    /// They contradict each other, and only the operator can say which is to stand.
    Disputed,
}

impl History {
    /// Adds a recovery with at least this number, and returns its number.
    pub fn add_recovery(&mut self, mut recovery: ForcedRecovery) -> u32 {
        let number = recovery.number.max(self.last_number().saturating_add(1));
        recovery.number = number;
        self.recoveries.push(recovery);
        number
    }

    /// Notes that `region` runs in a lineage with this number.
    pub fn add_lineage(&mut self, region: RegionId, number: u32) {
        if number > 0 && number > self.last_recovery_of(region) {
            self.unlisted.insert(region, number);
        }
    }

    /// Notes that every region's lineage has been added.
    pub fn note_all_lineages(&mut self) {
        self.has_all_lineages = true;
    }

    /// Whether an earlier release, which listed no recoveries, may have forced one of `region` with
    /// this `number` that has yet to be added.
    pub fn may_lack_lineage(&self, region: RegionId, number: u32) -> bool {
        let has_gone_on_without = self.notes().any(|(of, it, _)| of == region && it < number);
        !self.has_all_lineages && !has_gone_on_without
    }

    /// Gives out the next server id.
    pub fn add_server(&mut self, admission: Admission) -> ServerId {
        self.admissions.push(admission);
        ServerId(self.admissions.len() as u32 - 1)
    }

    /// Notes that the directory has lost its ledger, or that a data folder has been replaced.
    pub fn add_setback(&mut self) {
        self.setbacks = self.setbacks.saturating_add(1);
    }

    /// Notes that some region has an owner.
    pub fn note_running(&mut self) {
        self.admissions.iter_mut().for_each(|it| it.has_world_run = true);
    }

    /// Notes that `region` is about to acknowledge a change in this `run`, unless that is noted
    /// already. `id` is random, and may be shared by the notes that are made together.
    pub fn note_change(&mut self, region: RegionId, run: Run, id: u64) {
        self.last_built_on = self.last_built_on.max(self.last_number());
        let last = self.changes.get(&region).and_then(|it| it.get(&run.lineage));
        let last = last.copied().unwrap_or_default();
        let (restarts, setbacks) = (run.restarts, self.setbacks);
        // The last note may be of a past that a restore has undone, and that had more restarts.
        if (restarts, setbacks) != (last.restarts, last.setbacks) {
            let most_restarts = restarts.max(last.most_restarts);
            let number = last.number.saturating_add(1);
            let note = Note { most_restarts, setbacks, number, restarts, id };
            self.changes.entry(region).or_default().insert(run.lineage, note);
            self.note_ids.insert(id);
        }
    }

    /// Notes that these `regions` ran on after another history's `recovery` of them. They may have
    /// changes that its operator never meant to give up, so the two now contradict each other.
    pub fn note_running_after(&mut self, recovery: &ForcedRecovery, regions: &[RegionId]) {
        if regions.is_empty() || self.note_ids.contains(&recovery.id) {
            return;
        }
        self.add_setback();
        for &region in regions {
            let run = Run { lineage: self.last_recovery_of(region), restarts: 0 };
            self.note_change(region, run, recovery.id);
        }
    }

    /// For a history that an earlier release wrote, which noted no changes: takes all these
    /// `regions` to have had some after each turning point. Every server comes to the same notes.
    pub fn assume_changes(&mut self, regions: impl Iterator<Item = RegionId>) {
        let lineages = regions.map(|region| (region, 0)).chain(self.recoveries());
        for (region, lineage) in Vec::from_iter(lineages) {
            self.note_change(region, Run { lineage, restarts: 0 }, self.setbacks.into());
        }
        self.note_ids.extend(1..=u64::from(self.setbacks));
    }

    /// Notes that the operator has given up the recoveries that only `rival` has.
    pub fn give_up(&mut self, rival: &Self) {
        let ids = Vec::from_iter(rival.recoveries_unknown_to(self).iter().map(|it| it.id));
        self.given_up.extend(ids);
    }

    /// Where it ends.
    pub fn end(&self) -> HistoryEnd {
        HistoryEnd {
            recovery: self.recoveries.last().map(|recovery| recovery.id),
            admission: self.admissions.iter().map(|it| it.folder).enumerate().next_back(),
        }
    }

    /// Whether this history has every recovery and admission of the one that ends so.
    pub fn includes(&self, end: HistoryEnd) -> bool {
        end.recovery.is_none_or(|id| self.recoveries.iter().any(|it| it.id == id))
            && end.admission.is_none_or(|(at, folder)| {
                self.admissions.get(at).is_some_and(|it| it.folder == folder)
            })
    }

    /// Each region of each recovery, with the recovery's number.
    pub fn recoveries(&self) -> impl Iterator<Item = (RegionId, u32)> {
        let listed = self.recoveries.iter();
        let listed = listed.flat_map(|it| it.regions.iter().map(|&region| (region, it.number)));
        self.unlisted.iter().map(|(&region, &number)| (region, number)).chain(listed)
    }

    /// The number of the last recovery of `region`, or 0.
    pub fn last_recovery_of(&self, region: RegionId) -> u32 {
        let listed = self.recoveries_of(region).map(|it| it.number);
        listed.chain(self.unlisted.get(&region).copied()).fold(0, u32::max)
    }

    /// The recoveries that have passed over a copy of `region` in this `lineage`, unless the region
    /// may have acknowledged a change since the first of them.
    pub fn unused_recoveries(
        &self,
        region: RegionId,
        lineage: u32,
    ) -> Option<Vec<&ForcedRecovery>> {
        let later = Vec::from_iter(self.recoveries_of(region).filter(|it| it.number > lineage));
        let is_used = later.iter().any(|it| it.folder.is_none())
            || self.unlisted.get(&region).is_some_and(|&number| number > lineage)
            || self.notes().any(|(of, noted_in, _)| of == region && noted_in > lineage);
        (!is_used).then_some(later)
    }

    /// How this history stands to `other`.
    pub fn compare(&self, other: &Self) -> Comparison {
        if !self.contradicts(other) {
            let is_known = self.merged_with(other) == *other;
            return if is_known { Comparison::NothingNew } else { Comparison::Longer };
        }
        match (self.has_something_to_lose(other), other.has_something_to_lose(self)) {
            (true, false) => Comparison::Overruling,
            (false, true) => Comparison::Overruled,
            (false, false) if !self.differs_in_servers(other) => {
                // Each is a recovery that nothing was built on, so either would do.
                let rank = |it: &Self, rival| (it.was_forced_despite(rival), it.end().recovery);
                let stands = rank(self, other) > rank(other, self);
                if stands { Comparison::Overruling } else { Comparison::Overruled }
            }
            _ => match (self.has_given_up(other), other.has_given_up(self)) {
                (true, false) => Comparison::Overruling,
                (false, true) => Comparison::Overruled,
                _ => Comparison::Disputed,
            },
        }
    }

    /// Whether the two can't be merged.
    pub fn contradicts(&self, other: &Self) -> bool {
        let has_own_recoveries = |it: &Self, rival| !it.recoveries_unknown_to(rival).is_empty();
        (has_own_recoveries(self, other) && has_own_recoveries(other, self))
            || self.differs_in_servers(other)
            || self.regions_revived_against(other).next().is_some()
            || other.regions_revived_against(self).next().is_some()
    }

    /// All that is in either of two histories that don't contradict each other.
    pub fn merged_with(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both.recoveries.extend(other.recoveries.iter().skip(self.recoveries.len()).cloned());
        raise(&mut both.unlisted, &other.unlisted);
        for (ours, theirs) in both.admissions.iter_mut().zip(&other.admissions) {
            ours.has_world_run |= theirs.has_world_run;
        }
        both.admissions.extend(other.admissions.iter().skip(self.admissions.len()));
        for (&region, notes) in &other.changes {
            raise(both.changes.entry(region).or_default(), notes);
        }
        both.note_ids.extend(&other.note_ids);
        both.given_up.extend(&other.given_up);
        both.has_all_lineages |= other.has_all_lineages;
        both.setbacks = self.setbacks.max(other.setbacks);
        both.last_built_on = self.last_built_on.max(other.last_built_on);
        both
    }

    /// Whether the operator, in forcing this history's recoveries, gave up just such a `rival`: one
    /// whose own recoveries were all on servers that the command had warned of.
    pub fn was_forced_despite(&self, rival: &Self) -> bool {
        let (ours, theirs) = (self.recoveries_unknown_to(rival), rival.recoveries_unknown_to(self));
        let was_warned_of = |server| ours.iter().any(|it| it.despite.contains(&server));
        !theirs.is_empty() && theirs.iter().all(|it| was_warned_of(it.server))
    }

    /// The recoveries since the two histories parted.
    pub fn recoveries_unknown_to(&self, other: &Self) -> &[ForcedRecovery] {
        let pairs = self.recoveries.iter().zip(&other.recoveries);
        &self.recoveries[pairs.take_while(|(ours, theirs)| ours.id == theirs.id).count()..]
    }

    /// The server ids that were given out since the two histories parted.
    pub fn admissions_unknown_to(&self, other: &Self) -> &[Admission] {
        let pairs = self.admissions.iter().zip(&other.admissions);
        &self.admissions[pairs.take_while(|(ours, theirs)| ours.folder == theirs.folder).count()..]
    }

    /// The regions that have acknowledged changes on copies which `other` has passed over, in a
    /// run that it didn't know of. Its operator can't have meant to give those changes up.
    pub fn regions_revived_against(&self, other: &Self) -> impl Iterator<Item = RegionId> {
        let is_passed_over = |region, lineage: u32| {
            other.last_recovery_of(region) > lineage.max(self.last_recovery_of(region))
        };
        let unknown = self.notes().filter(|(_, _, note)| !other.note_ids.contains(&note.id));
        unknown.filter_map(move |(region, lineage, _)| {
            is_passed_over(region, lineage).then_some(region)
        })
    }

    fn has_something_to_lose(&self, other: &Self) -> bool {
        let has_grown = self.differs_in_servers(other)
            && self.admissions_unknown_to(other).iter().any(|it| it.has_world_run);
        has_grown
            || self.recoveries_unknown_to(other).iter().any(|it| it.number <= self.last_built_on)
            || !self.note_ids.is_subset(&other.note_ids)
    }

    /// The operator's order rested on the rival's being off, so it counts for nothing if that ran on.
    fn has_given_up(&self, rival: &Self) -> bool {
        let (ours, theirs) = (self.recoveries_unknown_to(rival), rival.recoveries_unknown_to(self));
        let has_run_on = ours.iter().any(|it| rival.note_ids.contains(&it.id));
        !has_run_on && !theirs.is_empty() && theirs.iter().all(|it| self.given_up.contains(&it.id))
    }

    fn differs_in_servers(&self, other: &Self) -> bool {
        !self.admissions_unknown_to(other).is_empty()
            && !other.admissions_unknown_to(self).is_empty()
    }

    fn notes(&self) -> impl Iterator<Item = (RegionId, u32, Note)> {
        self.changes.iter().flat_map(|(&region, notes)| {
            notes.iter().map(move |(&lineage, &note)| (region, lineage, note))
        })
    }

    fn recoveries_of(&self, region: RegionId) -> impl Iterator<Item = &ForcedRecovery> {
        self.recoveries.iter().filter(move |it| it.regions.contains(&region))
    }

    fn last_number(&self) -> u32 {
        self.recoveries.last().map_or(0, |it| it.number)
    }
}

fn raise<K: Ord + Copy, V: Ord + Copy>(ours: &mut BTreeMap<K, V>, theirs: &BTreeMap<K, V>) {
    for (&key, &value) in theirs {
        ours.entry(key).and_modify(|it| *it = value.max(*it)).or_insert(value);
    }
}
