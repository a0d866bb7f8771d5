//! A model check of attachments across regions, on the real state machine.
//!
//! Two objects start in different regions, and each has a writer. As in `handoff_model`, every
//! shipment, confirmation and batch that was ever sent may be committed at any later time and any
//! number of times, and a batch by any region. A gateway's lead may name any region.

mod kit;

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
};

use kit::*;
use meridian_region::{Answer, Command, Lead, Operation, Region};
use meridian_world::{Edit, Object, ObjectId, Outcome, Patch, RegionId};
use stateright::{Checker, Model, Property};

const CART: ObjectId = ObjectId(8);
const IDS: [ObjectId; 2] = [CUP, CART];
/// A group can be sent to look for a parent in vain any number of times, so the search needs an end.
const MOST_MESSAGES: usize = 11;

struct Groups {
    /// Each of [`IDS`] has a writer, which makes these changes one after another.
    edits: [Vec<Edit>; 2],
    #[cfg_attr(not(feature = "planted-bugs"), allow(dead_code))]
    forgets_handoffs: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    regions: Vec<Region>,
    /// For each writer, the first answer that any region gave to each change.
    outcomes: [Vec<Outcome>; 2],
    is_wrong: bool,
    sent: BTreeSet<(RegionId, Vec<u8>)>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.regions.iter().for_each(|region| canonical(region).hash(hasher));
        (&self.outcomes, self.is_wrong, &self.sent).hash(hasher);
    }
}

/// A table's order depends on its past, which is no part of the state.
fn canonical(region: &Region) -> Vec<u8> {
    Region::restore(&region.snapshot()).snapshot()
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Commit(RegionId, Command),
    /// This writer's change with this index, and what its gateway says of the parent.
    Serve(RegionId, usize, usize, Lead),
}

impl Model for Groups {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut regions = regions();
        for (id, region) in IDS.into_iter().zip([A, B]) {
            serve(&mut regions, 9, change_to(id, 1, create_in(region), Lead::Unknown));
        }
        regions.iter_mut().for_each(|region| stop_the_clock(region, LAND));
        vec![State { regions, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for region in LAND.regions() {
            steps.push(Step::Commit(region, Command::Report));
            for (writer, edits) in self.edits.iter().enumerate() {
                for (at, edit) in edits.iter().enumerate().take(state.outcomes[writer].len() + 1) {
                    let leads = if edit.parent().is_some() { &[A, B][..] } else { &[A] };
                    steps.extend(
                        leads.iter().map(|&it| Step::Serve(region, writer, at, Lead::In(it))),
                    );
                }
            }
        }
        let decode = |command| postcard::from_bytes(command).unwrap();
        steps.extend(state.sent.iter().map(|(to, command)| Step::Commit(*to, decode(command))));
    }

    fn next_state(&self, old: &State, step: Step) -> Option<State> {
        let mut state = old.clone();
        let (Step::Commit(at, _) | Step::Serve(at, ..)) = step;
        let region = &mut state.regions[at.index()];
        #[cfg(feature = "planted-bugs")]
        if self.forgets_handoffs {
            region.plant(meridian_region::Bug::UncountedGroupHandoffs);
        }
        match step {
            Step::Serve(_, writer, index, lead) => {
                let edit = self.edits[writer][index].clone();
                let operation = change_to(IDS[writer], index as u64 + 1, edit, lead);
                let answer =
                    commit(region, &batch(2 * writer as u64, [operation])).answers.remove(0);
                if let Answer::Changed(outcome, _) = answer {
                    let outcomes = &mut state.outcomes[writer];
                    outcomes.extend((index == outcomes.len()).then_some(outcome));
                    state.is_wrong |= outcomes[index] != outcome;
                }
            }
            Step::Commit(_, command) => {
                for (source, _) in commit(region, &command).admissions {
                    let confirm = Command::Confirm(region.tally_for(source));
                    state.sent.insert((source, confirm.encode()));
                }
            }
        }
        stop_the_clock(region, LAND);
        for (target, _) in region.targets() {
            state.sent.insert((target, Command::Admit(region.ship(target, 0)?).encode()));
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.sent.len() <= MOST_MESSAGES
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a change has one answer", |_, s: &State| !s.is_wrong),
            Property::always("at most one owner, which has the parent too", |_, s: &State| {
                let owned = Vec::from_iter(s.regions.iter().map(|region| scan(region).owned));
                IDS.iter().all(|id| owned.iter().flatten().filter(|it| it.id == *id).count() <= 1)
                    && owned.iter().all(|objects| is_forest(objects))
            }),
            Property::always("delivery leaves each where its home finds it", |m, s: &State| {
                let mut regions = s.regions.clone();
                settle(&mut regions);
                (0..2).all(|writer| m.is_at_rest(&regions, writer))
            }),
            Property::sometimes(
                "all is answered, and an attachment was made",
                |m: &Self, s: &State| {
                    let answers = || m.edits.iter().zip(&s.outcomes);
                    answers().all(|(edits, outcomes)| edits.len() == outcomes.len())
                        && answers().any(|(edits, outcomes)| {
                            edits[0].parent().is_some() && outcomes[0].is_ok()
                        })
                },
            ),
        ]
    }
}

impl Groups {
    /// Whether an object is under its root, its home points there, and no change to it was made twice.
    fn is_at_rest(&self, regions: &[Region], writer: usize) -> bool {
        let (id, mut at) = (IDS[writer], LAND.home_of(IDS[writer]));
        for _ in 0..2 {
            let read = batch(0, [Operation::Read(id)]);
            match commit(&mut regions[at.index()].clone(), &read).answers.remove(0) {
                Answer::Elsewhere(next) => at = next,
                Answer::Read(Some(it)) => {
                    let is_detached = self.edits[1 - writer].iter().any(Edit::is_deletion);
                    let most = 1 + self.edits[writer].len() + usize::from(is_detached);
                    return LAND.region_at(it.bounds.place) == at
                        && it.object.version.0 <= most as u64;
                }
                _ => return self.edits[writer].iter().any(Edit::is_deletion),
            }
        }
        false
    }
}

fn is_forest(objects: &[Object]) -> bool {
    let find = |id| objects.iter().find(|it| it.id == id);
    objects.iter().all(|object| meridian_world::world_pose(object, &LAND, find).is_some())
}

fn explore(edits: [Vec<Edit>; 2], forgets_handoffs: bool) -> impl Checker<Groups> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = Groups { edits, forgets_handoffs }.checker().threads(threads);
    let checker = checker.spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

fn attach_to(parent: ObjectId) -> Edit {
    Edit::Update(Patch::attach(parent))
}

#[test]
fn attached_while_the_parent_crosses_a_border() {
    explore([vec![attach_to(CART)], vec![move_to(A)]], false).assert_properties();
}

#[test]
fn attached_and_detached_while_the_parent_is_deleted() {
    let edits = [vec![attach_to(CART), Edit::Update(Patch::detach())], vec![Edit::Delete]];
    explore(edits, false).assert_properties();
}

#[test]
fn each_attached_to_the_other_at_once() {
    explore([vec![attach_to(CART)], vec![attach_to(CUP)]], false).assert_properties();
}

#[cfg(feature = "planted-bugs")]
#[test]
fn if_a_groups_handoffs_go_uncounted_its_home_loses_it() {
    explore([vec![attach_to(CART)], vec![move_to(A)]], true)
        .assert_any_discovery("delivery leaves each where its home finds it");
}
