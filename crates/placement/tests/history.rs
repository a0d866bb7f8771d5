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

/// With a recovery of [`REGION`].
fn recovered(id: u64) -> History {
    let mut history = grown_onto(&[1, 2, 3]);
    let regions = vec![REGION];
    history.add_recovery(ForcedRecovery { id, regions, ..Default::default() });
    history
}

fn with_change(mut history: History, lineage: u32, restarts: u64) -> History {
    history.note_change(REGION, Run { lineage, restarts }, 9 + u64::from(lineage));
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

/// The servers were put back from backups, and the directory wasn't.
#[test]
fn notes_go_on_after_a_past_with_more_restarts_has_been_undone() {
    let run = |restarts| Run { lineage: 0, restarts };
    let mut undone = grown_onto(&[1, 2, 3]);
    undone.note_change(REGION, run(9), 1);
    let mut backup = undone.clone();
    backup.note_change(REGION, run(2), 2);
    let mut forced = backup.clone();
    forced.add_recovery(ForcedRecovery { id: 7, regions: vec![REGION], ..Default::default() });

    for (restarts, has_setback, verdict) in [
        (2, false, Comparison::NothingNew),
        (3, false, Comparison::Overruling),
        (2, true, Comparison::Overruling),
    ] {
        let mut live = backup.clone();
        has_setback.then(|| live.add_setback());
        live.note_change(REGION, run(restarts), 3);
        assert_eq!(live.merged_with(&undone).compare(&forced), verdict);
    }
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
    forced.note_change(RegionId(1), Run::default(), 8);
    assert_eq!(forced.compare(&with_change(grown_onto(&[1, 2, 3]), 0, 1)), Comparison::Disputed);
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
    /// The runs in which it has heard that a change was acknowledged, each by the event that began it.
    changed_in: BTreeSet<(Lineage, u64)>,
    /// For each lineage, the events that have restarted its copy.
    copies: BTreeMap<Lineage, Vec<u64>>,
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

    /// The run that its copy is in, unless that is the world's first.
    fn run(&self, region: RegionId) -> Option<(Lineage, u64)> {
        let lineage = self.lineage(region);
        Some((lineage, *self.copies.get(&lineage)?.last()?))
    }

    /// Whether both have restarted one lineage apart, which takes two old disks.
    fn has_forked_from(&self, other: &Self) -> bool {
        let mut pairs =
            self.copies.iter().filter_map(|(of, ours)| Some((ours, other.copies.get(of)?)));
        pairs.any(|(ours, theirs)| !ours.starts_with(theirs) && !theirs.starts_with(ours))
            || self.has_restarted_without(other)
            || other.has_restarted_without(self)
    }

    /// Whether it has left a run behind without hearing of the changes in it.
    fn has_restarted_without(&self, other: &Self) -> bool {
        other.changed_in.difference(&self.changed_in).any(|(lineage, run)| {
            self.copies
                .get(lineage)
                .is_some_and(|runs| runs.contains(run) && runs.last() != Some(run))
        })
    }

    /// `id` is higher than any before it.
    fn act(&mut self, event: Event, id: u64) {
        match event {
            Event::Restart(region) => self.copies.entry(self.lineage(region)).or_default().push(id),
            Event::Change(region) => {
                let restarts = self.copies.get(&self.lineage(region)).map_or(0, Vec::len) as u64;
                let run = Run { lineage: self.history.last_recovery_of(region), restarts };
                self.history.note_change(region, run, id);
                self.changed_in.extend(self.run(region));
                self.built_on.extend(self.recoveries.iter().map(|it| it.0));
            }
            Event::Force(region) => {
                let regions = vec![region];
                self.history.add_recovery(ForcedRecovery { id, regions, ..Default::default() });
                self.recoveries.push((id, region));
                self.copies.insert((region, id), vec![id]);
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
        self.changed_in.extend(&other.changed_in);
        for (&lineage, theirs) in &other.copies {
            let ours = self.copies.entry(lineage).or_default();
            ours.extend(theirs.iter().skip(ours.len()));
        }
        self.built_on.extend(&other.built_on);
    }

    /// The lineages in which it took changes in a run that `other` has never heard of.
    fn surprises_for(&self, other: &Self) -> Vec<Lineage> {
        self.changed_in.difference(&other.changed_in).map(|it| it.0).collect()
    }

    fn has_anything_that_is_new_to(&self, other: &Self) -> bool {
        !self.surprises_for(other).is_empty()
            || self.built_on.iter().any(|id| other.recoveries.iter().all(|it| it.0 != *id))
            || !(self.servers.starts_with(&other.servers)
                || other.servers.starts_with(&self.servers))
    }
}

/// Has `one` meet `other`, and returns what it becomes.
fn meet(one: &Folder, other: &Folder) -> Folder {
    use Comparison::*;
    let mut after = one.clone();
    match (one.history.compare(&other.history), other.history.compare(&one.history)) {
        // Only their logs can show that, and it has nothing to do with recoveries.
        (NothingNew | Longer, NothingNew | Longer) if one.has_forked_from(other) => {}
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
    #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..Default::default() })]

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
        let (mut folders, mut changed_in) = (vec![Folder::default(); FOLDERS], BTreeSet::new());
        for (id, (at, event)) in (1..).zip(events) {
            match event {
                Event::Restore(other) => folders[at] = folders[other].clone(),
                Event::Meet(other) => folders[at] = meet(&folders[at], &folders[other]),
                // A run has one owner at a time, and each hears of the last one's notes.
                Event::Change(region) if folders[at].run(region).is_some_and(|run| {
                    !folders[at].changed_in.contains(&run) && !changed_in.insert(run)
                }) => {}
                _ => folders[at].act(event, id),
            }
        }
    }
}
