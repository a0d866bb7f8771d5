//! A model check of handoff, on the real state machine.
//!
//! One object is created, crosses a border and back, is deleted and is created again. Replication
//! is taken as given: a region commits a command, or doesn't. Around that the network is as bad as
//! can be. Every shipment, confirmation and batch that was ever sent may be committed at any later
//! time, any number of times, and a batch by any region. That covers every failover and retry.

mod kit;

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    ops::Range,
};

use kit::*;
use meridian_region::{Answer, Command, Operation, Region};
use meridian_world::{Blob, Edit, Emission, Patch, RegionId, Version};
use stateright::{Checker, HasDiscoveries, Model, Property};

struct Handoff {
    edits: Vec<Edit>,
    #[cfg_attr(not(feature = "planted-bugs"), allow(dead_code))]
    admits_twice: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    regions: Vec<Region>,
    /// How many changes the writer knows to be answered.
    answered: usize,
    /// How many versions have been made.
    made: u64,
    /// The payloads of the events so far.
    emitted: Vec<Blob>,
    is_wrong: bool,
    /// Shipments and confirmations that were ever sent: to whom, and encoded.
    sent: BTreeSet<(RegionId, Vec<u8>)>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.regions.iter().for_each(|region| region.snapshot().hash(hasher));
        (self.answered, self.made, &self.emitted, self.is_wrong, &self.sent).hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Commit(RegionId, Command),
    /// The batch of these changes. Whether the writer hears the answers.
    Serve(RegionId, Range<usize>, bool),
}

impl Handoff {
    /// The version that the first `count` changes leave the object at.
    fn version_after(&self, count: usize) -> Version {
        Version(self.edits[..count].iter().filter(|edit| edit.takes_a_version()).count() as u64)
    }

    fn payloads(&self) -> Vec<Blob> {
        let events = self.edits.iter().filter(|edit| !edit.takes_a_version());
        events.filter_map(|edit| edit.data().cloned()).collect()
    }

    fn serve(&self, state: &mut State, region: RegionId, run: Range<usize>, is_heard: bool) {
        let operations = run.clone().map(|n| change(n as u64 + 1, self.edits[n].clone()));
        let heard = commit(&mut state.regions[region.index()], &batch(1, operations));
        state.emitted.extend(heard.emitted);
        for version in heard.made {
            state.is_wrong |= version.0 <= state.made || version != self.version_after(run.end);
            state.made = version.0;
        }
        for (answer, n) in heard.answers.iter().zip(run) {
            if let Answer::Changed(outcome, _) = answer {
                state.is_wrong |= *outcome != Ok(self.version_after(n + 1));
                state.answered = state.answered.max(if is_heard { n + 1 } else { 0 });
            }
        }
    }
}

impl Model for Handoff {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { regions: regions(), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for region in LAND.regions() {
            steps.push(Step::Commit(region, Command::Report));
            for end in 1..=self.edits.len() {
                let firsts = 0..end.min(state.answered + 1);
                steps.extend(firsts.map(|first| Step::Serve(region, first..end, false)));
                steps.push(Step::Serve(region, state.answered..end, true));
            }
        }
        let decode = |command| postcard::from_bytes(command).unwrap();
        steps.extend(state.sent.iter().map(|(to, command)| Step::Commit(*to, decode(command))));
    }

    fn next_state(&self, old: &State, step: Step) -> Option<State> {
        let mut state = old.clone();
        let (Step::Commit(at, _) | Step::Serve(at, ..)) = step;
        match step {
            Step::Serve(_, run, is_heard) => self.serve(&mut state, at, run, is_heard),
            Step::Commit(_, command) => {
                let region = &mut state.regions[at.index()];
                let (held_before, heard) = (region.owned().count(), commit(region, &command));
                // So no mirror can hear of a later event from this region before an earlier one.
                state.is_wrong |=
                    region.owned().count() > held_before && heard.repeated != state.emitted;
                for (source, _) in heard.admissions {
                    let confirm = Command::Confirm(region.tally_for(source));
                    state.sent.insert((source, confirm.encode()));
                }
            }
        }
        let region = &mut state.regions[at.index()];
        stop_the_clock(region, LAND);
        for (target, _) in region.targets() {
            state.sent.insert((target, Command::Admit(region.ship(target, 0)?).encode()));
        }
        #[cfg(feature = "planted-bugs")]
        if self.admits_twice {
            state
                .regions
                .iter_mut()
                .for_each(|region| region.plant(meridian_region::Bug::AdmitTwice));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each change is made once, in order", |_, s: &State| !s.is_wrong),
            Property::always("each event is emitted once, in order", |m: &Self, s: &State| {
                let payloads = m.payloads();
                payloads.starts_with(&s.emitted)
                    && (s.answered < m.edits.len() || s.emitted == payloads)
            }),
            Property::always("at most one owner", |_, s: &State| holders(&s.regions) <= 1),
            Property::always(
                "delivery leaves one record, which its home can find",
                |_, s: &State| {
                    let mut regions = s.regions.clone();
                    try_settle(&mut regions)
                        && (s.made == 0 || (holders(&regions) == 1 && is_found(&regions)))
                },
            ),
            Property::sometimes("all is answered", |m: &Self, s: &State| {
                s.answered == m.edits.len()
            }),
        ]
    }
}

/// The regions that hold the record, live or not.
fn holders(regions: &[Region]) -> usize {
    regions.iter().map(|region| region.owned().count()).sum()
}

fn is_found(regions: &[Region]) -> bool {
    let read =
        |at: RegionId| commit(&mut regions[at.index()].clone(), &batch(0, [Operation::Read(CUP)]));
    let pointer = |&at: &RegionId| match read(at).answers[0] {
        Answer::Elsewhere(next) => Some(next),
        _ => None,
    };
    let last = std::iter::successors(Some(HOME), pointer).take(2).last();
    last.is_some_and(|at| regions[at.index()].owned().count() == 1)
}

fn explore(edits: Vec<Edit>, admits_twice: bool) -> impl Checker<Handoff> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    // With the planted bug there is no end of states, so the search can't wait for every property to fail.
    let enough = HasDiscoveries::AnyOf(["at most one owner"].into());
    Handoff { edits, admits_twice }
        .checker()
        .finish_when(enough)
        .threads(threads)
        .spawn_bfs()
        .join()
}

#[test]
fn there_and_back_and_there_again() {
    let checker = explore(vec![create_in(A), move_to(B), move_to(A), move_to(B)], false);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn deleted_in_flight_and_created_again() {
    let checker = explore(vec![create_in(A), move_to(B), Edit::Delete, create_in(A)], false);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn events_and_a_property_on_both_sides_of_a_border() {
    let emit =
        |byte| Edit::Emit(Emission { payload: [byte][..].into(), ..Emission::default() }.into());
    let flagged = Patch { place: Some(pose_in(B).place), ..Patch::of_properties([(0, [1])]) };
    let checker = explore(vec![create_in(A), emit(1), Edit::Update(flagged), emit(2)], false);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[cfg(feature = "planted-bugs")]
#[test]
fn without_sequence_numbers_an_object_gets_two_owners() {
    explore(vec![create_in(A), move_to(B)], true).assert_any_discovery("at most one owner");
}
