//! The handoff model with forced recovery, on the real state machine.
//!
//! At any moment a region may be put back to any earlier state of its own, and the writer goes on
//! afterwards. Every shipment and confirmation that was ever sent, by the lost part of a log too,
//! may be committed at any later time, any number of times.

mod kit;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
};

use kit::*;
use meridian_region::{Answer, Command, Operation, Region, Tally};
use meridian_world::{Edit, Land, RegionId, Version};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use stateright::{Checker, Expectation, Model, Property};

struct Recoveries {
    land: Land,
    edits: Vec<Edit>,
    most_recoveries: u64,
    /// If not, a region is put back and carries on as if nothing had happened.
    is_told: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    regions: Vec<Region>,
    /// A replica that has stopped following. It may be recovered from more than once.
    old_copy: Option<Region>,
    recoveries: u64,
    answered: usize,
    /// The highest version that was ever acknowledged.
    made: Version,
    has_reused_a_version: bool,
    /// The version that must not be lost: the last acknowledged since the last recovery, or else
    /// the one that a region held which that recovery didn't touch.
    safe: Option<Version>,
    /// Shipments, by their targets and their bytes.
    sent: BTreeSet<(RegionId, Vec<u8>)>,
    /// By who is told, who has admitted, and up to which number. Later ones would confirm the same.
    confirmations: BTreeMap<(RegionId, RegionId, u64), Tally>,
    was_at_odds: bool,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.regions.iter().chain(&self.old_copy).for_each(|it| it.snapshot().hash(hasher));
        (self.recoveries, self.answered, self.made, self.has_reused_a_version).hash(hasher);
        (self.safe, &self.sent, self.was_at_odds).hash(hasher);
        self.confirmations.keys().for_each(|it| it.hash(hasher));
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Commit(RegionId, Command),
    /// The writer's next change.
    Serve(RegionId),
    FallBehind(RegionId),
    Recover(RegionId),
}

impl Recoveries {
    fn serve(&self, state: &mut State, at: RegionId) {
        let operation = change(state.answered as u64 + 1, self.edits[state.answered].clone());
        let heard = commit(&mut state.regions[at.index()], &batch(1, [operation]));
        let Answer::Changed(outcome, _) = heard.answers[0] else { return };
        state.answered += 1;
        if let Ok(version) = outcome {
            state.has_reused_a_version |= version <= state.made;
            (state.made, state.safe) = (version, Some(version));
        }
    }

    fn recover(&self, state: &mut State, at: RegionId) {
        state.recoveries += 1;
        let mut region = state.old_copy.clone().expect("there is one");
        if self.is_told {
            // A real lineage's lower half is random. Here it is just as sure to make sums differ.
            let lineage = state.recoveries << 32 | 1 << (20 + state.recoveries);
            commit(&mut region, &Command::Recover { lineage });
        }
        state.regions[at.index()] = region;
        let untouched = state.regions.iter().filter(|region| region.id() != at);
        state.safe = versions(&untouched.cloned().collect::<Vec<_>>()).pop();
        state.old_copy.take_if(|_| state.recoveries == self.most_recoveries);
    }
}

impl Model for Recoveries {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let regions = self.land.regions().map(|id| Region::new(id, self.land)).collect();
        vec![State { regions, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let may_recover = state.recoveries < self.most_recoveries;
        for region in self.land.regions() {
            steps.push(Step::Commit(region, Command::Report));
            steps.extend((state.answered < self.edits.len()).then_some(Step::Serve(region)));
            steps.extend(may_recover.then_some(Step::FallBehind(region)));
        }
        steps.extend(state.old_copy.iter().map(|copy| Step::Recover(copy.id())));
        let decode = |command| postcard::from_bytes(command).unwrap();
        steps.extend(state.sent.iter().map(|(to, command)| Step::Commit(*to, decode(command))));
        let confirmations = state.confirmations.iter();
        steps.extend(confirmations.map(|((to, ..), it)| Step::Commit(*to, Command::Confirm(*it))));
    }

    fn next_state(&self, old: &State, step: Step) -> Option<State> {
        let mut state = old.clone();
        let (Step::Commit(at, _) | Step::Serve(at) | Step::FallBehind(at) | Step::Recover(at)) =
            step;
        match step {
            Step::Serve(_) => self.serve(&mut state, at),
            Step::FallBehind(_) => state.old_copy = Some(state.regions[at.index()].clone()),
            Step::Recover(_) => self.recover(&mut state, at),
            Step::Commit(_, command) => {
                let region = &mut state.regions[at.index()];
                let heard = commit_even_at_odds(region, &command);
                state.was_at_odds |= self.is_told && heard.at_odds_with.is_some();
                for (source, _) in heard.admissions {
                    let key = (source, at, region.admitted(source));
                    state.confirmations.entry(key).or_insert(region.tally_for(source));
                }
            }
        }
        let region = &mut state.regions[at.index()];
        stop_the_clock(region, self.land);
        for (target, _) in region.targets() {
            state.sent.insert((target, Command::Admit(region.ship(target, 0)?).encode()));
        }
        // Most repeats change nothing, and needn't be checked again.
        (state != *old).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one owner", |_, s: &State| versions(&s.regions).len() <= 1),
            Property::always("a census leaves none at odds", |_, s: &State| !s.was_at_odds),
            Property::always("no version is made twice", |_, s: &State| !s.has_reused_a_version),
            Property::always(
                "nothing later is lost, and every read ends",
                |m: &Self, s: &State| {
                    let Some(regions) = at_rest(s) else { return false };
                    // A record that was in an outbox is restored, with a leap in its upper half.
                    let changes = |version: &Version| version.0 as u32;
                    let found = versions(&regions);
                    s.safe.is_none_or(|safe| found.iter().map(changes).eq([changes(&safe)]))
                        && m.land.regions().all(|from| is_answered(&regions, from))
                },
            ),
            Property::sometimes("a change follows a recovery", |_, s: &State| {
                s.made >= Version(1 << 32)
            }),
            Property::sometimes("the id is reported gone", |_, s: &State| {
                s.regions.iter().any(|home| home.affected().gone == [CUP])
            }),
            Property::sometimes("an old record is dropped", |_, s: &State| {
                s.regions.iter().any(|home| home.affected().superseded == [CUP])
            }),
        ]
    }
}

/// Commits `command`, and returns the confirmation that it calls for.
fn deliver(region: &mut Region, command: &Command) -> Option<(RegionId, Command)> {
    let (source, _) = commit(region, command).admissions.pop()?;
    Some((source, Command::Confirm(region.tally_for(source))))
}

/// The regions once every handoff has been delivered, unless some never can be.
fn at_rest(state: &State) -> Option<Vec<Region>> {
    let mut regions = state.regions.clone();
    for _ in 0..20 {
        if regions.iter().all(|it| !it.wants_report() && it.targets().next().is_none()) {
            return Some(regions);
        }
        for source in 0..regions.len() {
            commit(&mut regions[source], &Command::Report);
            for (target, _) in regions[source].targets().collect::<Vec<_>>() {
                let shipment = Command::Admit(regions[source].ship(target, 0)?);
                if let Some((_, confirm)) = deliver(&mut regions[target.index()], &shipment) {
                    commit_even_at_odds(&mut regions[source], &confirm);
                }
            }
        }
    }
    None
}

/// Of the records that some change has made.
fn versions(regions: &[Region]) -> Vec<Version> {
    let all = regions.iter().filter_map(|region| Some(region.owned_under(CUP).next()?.version));
    all.filter(|version| *version > Version(0)).collect()
}

/// Whether a read that starts at `from` finds the object if any region has it, and else ends.
fn is_answered(regions: &[Region], mut from: RegionId) -> bool {
    let stored: Vec<_> = regions.iter().flat_map(|region| scan(region).owned).collect();
    for _ in 0..3 {
        let read = batch(0, [Operation::Read(CUP)]);
        match commit(&mut regions[from.index()].clone(), &read).answers.remove(0) {
            Answer::Elsewhere(next) => from = next,
            Answer::Read(found) => return found.map(|it| it.object).as_ref() == stored.first(),
            _ => return false,
        }
    }
    false
}

fn two_regions(edits: Vec<Edit>, is_told: bool) -> impl Checker<Recoveries> {
    let land = Land { columns: 2, ..LAND };
    Recoveries { land, edits, most_recoveries: 1, is_told }.checker().threads(2).spawn_bfs().join()
}

#[test]
fn every_way_to_recover_one_of_two_regions_while_an_object_moves_and_is_created_again() {
    // One region is the id's home, and the other is not.
    let home = Land { columns: 2, ..LAND }.home_of(CUP);
    let away = if home == A { B } else { A };
    for edits in [
        vec![create_in(away), move_to(home), move_to(away)],
        vec![create_in(away), Edit::Delete, create_in(away)],
    ] {
        let checker = two_regions(edits, true);
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

/// There are too many to try them all. `WALKS` sets how many to try.
#[test]
fn random_ways_to_make_three_recoveries_among_three_regions() {
    let life = [create_in(A), move_to(B), move_to(A), move_to(HOME), move_to(B), Edit::Delete];
    let edits = life.iter().cycle().take(12).cloned().collect();
    let model = Recoveries { land: LAND, edits, most_recoveries: 3, is_told: true };
    let (properties, mut reached) = (model.properties(), BTreeSet::new());
    for seed in 0..std::env::var("WALKS").map_or(150, |walks| walks.parse().unwrap()) {
        let (mut rng, mut state) = (SmallRng::seed_from_u64(seed), model.init_states().remove(0));
        for _ in 0..400 {
            let mut steps = Vec::new();
            model.actions(&state, &mut steps);
            let step = steps.swap_remove(rng.random_range(..steps.len()));
            // Or most walks would spend their recoveries before anything had happened.
            let is_put_off =
                matches!(step, Step::FallBehind(_) | Step::Recover(_)) && rng.random_bool(0.7);
            let Some(next) = model.next_state(&state, step).filter(|_| !is_put_off) else {
                continue;
            };
            state = next;
            for property in &properties {
                if (property.condition)(&model, &state) {
                    reached.insert(property.name);
                } else {
                    assert_ne!(
                        property.expectation,
                        Expectation::Always,
                        "{}, seed {seed}",
                        property.name
                    );
                }
            }
        }
    }
    assert_eq!(reached.len(), properties.len());
}

#[test]
fn without_a_census_a_recovery_loses_later_changes_and_doubles_objects() {
    let checker = two_regions(vec![create_in(A), move_to(B), move_to(A)], false);
    for broken in [
        "at most one owner",
        "no version is made twice",
        "nothing later is lost, and every read ends",
    ] {
        checker.assert_any_discovery(broken);
    }
}
