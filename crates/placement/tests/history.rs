//! What becomes of two histories that meet. No rule reads a clock, so there are none to skew.

use std::collections::{BTreeMap, BTreeSet};

use meridian_placement::{Admission, Comparison, ForcedRecovery, History, Run};
use meridian_world::RegionId;
use proptest::prelude::*;

const REGION: RegionId = RegionId(0);

fn grown_onto(folders: &[u64]) -> History {
    let mut history = History::default();
    for &folder in folders {
        history.add_server(Admission { folder, has_world_run: true });
    }
    history
}

/// With a recovery of [`REGION`] from a copy that had never restarted.
fn recovered(id: u64) -> History {
    let mut history = grown_onto(&[1, 2, 3]);
    let regions = [(REGION, Run::default())].into();
    history.add_recovery(ForcedRecovery { id, regions, ..Default::default() });
    history
}

fn with_change(mut history: History, lineage: u32, restarts: u64) -> History {
    history.note_change(REGION, Run { lineage, restarts });
    history
}

#[test]
fn a_world_never_gives_way_to_its_first_servers_backup_however_far_that_has_grown() {
    for restored in [&[1, 4][..], &[1, 4, 5], &[1, 4, 5, 6]] {
        assert_eq!(grown_onto(&[1, 2, 3]).compare(&grown_onto(restored)), Comparison::Disputed);
    }
}

#[test]
fn of_two_recoveries_that_were_both_built_on_neither_gives_way() {
    let [one, other] = [1, 2].map(|id| with_change(recovered(id), 1, 1));
    assert_eq!(one.compare(&other), Comparison::Disputed);
    assert_eq!(one.compare(&recovered(2)), Comparison::Overruling);
    assert_eq!(other.compare(&recovered(1)), Comparison::Overruling);
}

#[test]
fn old_copies_are_passed_over_unless_they_restarted_and_took_changes() {
    let (old, forced) = (grown_onto(&[1, 2, 3]), with_change(recovered(1), 1, 1));
    assert_eq!(forced.compare(&with_change(old.clone(), 0, 0)), Comparison::Longer);
    assert_eq!(forced.compare(&with_change(old.clone(), 0, 1)), Comparison::Disputed);
    assert_eq!(recovered(1).compare(&with_change(old, 0, 1)), Comparison::Overruled);
}

#[test]
fn a_change_in_any_region_builds_on_a_recovery() {
    let mut forced = recovered(1);
    forced.note_change(RegionId(1), Run::default());
    assert_eq!(forced.compare(&with_change(grown_onto(&[1, 2, 3]), 0, 1)), Comparison::Disputed);
}

#[test]
fn a_recovery_knows_of_the_run_that_its_copy_was_in() {
    let mut forced = grown_onto(&[1, 2, 3]);
    let regions = [(REGION, Run { lineage: 0, restarts: 1 })].into();
    forced.add_recovery(ForcedRecovery { regions, ..Default::default() });
    assert_eq!(forced.compare(&with_change(grown_onto(&[1, 2, 3]), 0, 1)), Comparison::Longer);
}

const FOLDERS: usize = 4;
const REGIONS: u32 = 2;

/// A region, and the id of the recovery that began this lineage of it, or 0.
type Lineage = (RegionId, u64);

/// A group of servers with their directory: its history, and what is really so.
#[derive(Clone, Default)]
struct Folder {
    history: History,
    /// The ids of the recoveries that it has heard of, in order, with their regions.
    recoveries: Vec<(u64, RegionId)>,
    servers: Vec<u64>,
    /// For each lineage, the last run in which it has heard that a change was acknowledged.
    changed_in: BTreeMap<Lineage, u64>,
    /// For each lineage, the last run that it has a copy from.
    copies: BTreeMap<Lineage, u64>,
    /// The same for the copies that recoveries were forced on.
    chosen: BTreeMap<Lineage, u64>,
    /// The recoveries after which any change was acknowledged.
    built_on: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Restart(RegionId),
    Change(RegionId),
    Force(RegionId),
    Admit,
    /// It becomes a backup of that folder, which goes on too.
    Restore(usize),
    Meet(usize),
}

impl Folder {
    fn lineage(&self, region: RegionId) -> Lineage {
        (region, self.recoveries.iter().rfind(|it| it.1 == region).map_or(0, |it| it.0))
    }

    fn run(&self, region: RegionId) -> Run {
        let restarts = self.copies.get(&self.lineage(region)).copied().unwrap_or(0);
        Run { lineage: self.history.last_recovery_of(region), restarts }
    }

    /// `id` is higher than any before it.
    fn act(&mut self, event: Event, id: u64) {
        match event {
            Event::Restart(region) => _ = self.copies.insert(self.lineage(region), id),
            Event::Change(region) => {
                let run = self.run(region);
                self.history.note_change(region, run);
                let changed = [(self.lineage(region), run.restarts)].into();
                raise(&mut self.changed_in, &changed);
                self.built_on.extend(self.recoveries.iter().map(|it| it.0));
            }
            Event::Force(region) => {
                let (regions, old) = ([(region, self.run(region))].into(), self.lineage(region));
                self.chosen.insert(old, self.run(region).restarts);
                self.history.add_recovery(ForcedRecovery { id, regions, ..Default::default() });
                self.recoveries.push((id, region));
                self.copies.insert((region, id), id);
            }
            Event::Admit => {
                self.history.add_server(Admission { folder: id, has_world_run: true });
                self.servers.push(id);
            }
            Event::Restore(_) | Event::Meet(_) => unreachable!("they take two"),
        }
    }

    fn learn_from(&mut self, other: &Self) {
        self.history = self.history.merged_with(&other.history);
        self.recoveries.extend(other.recoveries.iter().skip(self.recoveries.len()));
        self.servers.extend(other.servers.iter().skip(self.servers.len()));
        raise(&mut self.changed_in, &other.changed_in);
        raise(&mut self.copies, &other.copies);
        raise(&mut self.chosen, &other.chosen);
        self.built_on.extend(&other.built_on);
    }

    /// The lineages in which it took changes in a run that `other` has never heard of.
    fn surprises_for(&self, other: &Self) -> Vec<Lineage> {
        let known = |it| other.changed_in.get(it).max(other.chosen.get(it)).copied().unwrap_or(0);
        self.changed_in.iter().filter(|(it, run)| **run > known(it)).map(|(it, _)| *it).collect()
    }

    fn has_anything_that_is_new_to(&self, other: &Self) -> bool {
        !self.surprises_for(other).is_empty()
            || self.built_on.iter().any(|id| other.recoveries.iter().all(|it| it.0 != *id))
            || !(self.servers.starts_with(&other.servers)
                || other.servers.starts_with(&self.servers))
    }
}

fn raise(ours: &mut BTreeMap<Lineage, u64>, theirs: &BTreeMap<Lineage, u64>) {
    for (lineage, run) in theirs {
        ours.insert(*lineage, *run.max(ours.get(lineage).unwrap_or(run)));
    }
}

/// Has `one` meet `other`, and returns what it becomes.
fn meet(one: &Folder, other: &Folder) -> Folder {
    use Comparison::*;
    let mut after = one.clone();
    match (one.history.compare(&other.history), other.history.compare(&one.history)) {
        (NothingNew | Longer, NothingNew | Longer) => {
            after.learn_from(other);
            assert_eq!(after.history, other.history.merged_with(&one.history));
            for lineage in one.surprises_for(other) {
                let was_current = one.lineage(lineage.0) == lineage;
                assert!(!was_current || after.lineage(lineage.0) == lineage, "a change is lost");
            }
        }
        (Overruled, Overruling) => {
            assert!(!one.has_anything_that_is_new_to(other), "a change is lost");
            after = other.clone();
        }
        (Overruling, Overruled) => {}
        (Disputed, Disputed) => assert!(
            one.has_anything_that_is_new_to(other) && other.has_anything_that_is_new_to(one),
            "servers with nothing to lose have stopped the world"
        ),
        verdicts => panic!("the two sides disagree: {verdicts:?}"),
    }
    after
}

fn event() -> impl Strategy<Value = Event> {
    let region = || (0..REGIONS).prop_map(RegionId);
    prop_oneof![
        3 => region().prop_map(Event::Restart),
        4 => region().prop_map(Event::Change),
        3 => region().prop_map(Event::Force),
        1 => Just(Event::Admit),
        2 => (0..FOLDERS).prop_map(Event::Restore),
        8 => (0..FOLDERS).prop_map(Event::Meet),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// Whatever was restored, restarted or forced, and in whatever order folders meet:
    ///
    /// - a change leaves the world only through a recovery whose side had heard of the run in which
    ///   it was made, so that its operator was told of the risk;
    /// - servers stop only if each side has something to lose;
    /// - both sides come to the same verdict.
    #[test]
    fn no_change_is_lost_by_surprise_and_nothing_stops_without_need(
        events in prop::collection::vec((0..FOLDERS, event()), 1..60),
    ) {
        let mut folders = vec![Folder::default(); FOLDERS];
        for (id, (at, event)) in (1..).zip(events) {
            match event {
                Event::Restore(other) => folders[at] = folders[other].clone(),
                Event::Meet(other) => folders[at] = meet(&folders[at], &folders[other]),
                _ => folders[at].act(event, id),
            }
        }
    }
}
