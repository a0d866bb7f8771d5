//! A model check of control and of revocations, on the real state machine.
//!
//! As in the model of handoff, whatever was once sent may be committed at any later time, any number
//! of times. Here several writers compete for an object while it crosses a border.

mod kit;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
};

use kit::*;
use meridian_region::{Answer, Command, Entry, Operation, Player, Region, Unheard};
use meridian_world::{
    Access, Control, ControlChange, Data, Edit, ExtrasPatch, Layer, Object, ObjectId, Outcome,
    Patch, Refusal, RegionId, Stamp, Tenure, Version,
};
use stateright::{Checker, Model, Property};

/// Ada is logged in, in region `A`. Bob never is.
const ADA: ObjectId = ObjectId(1);
const BOB: ObjectId = ObjectId(2);
const ROOM: Layer = Layer(7);

/// One version of the cup, after the rival that made it, if any did.
type Made = (Option<usize>, Option<Object>);

/// Each of `rivals` is the one change of a writer of its own.
struct Contest {
    start: Vec<Region>,
    rivals: Vec<Edit>,
    sweeps: u8,
    /// Switches a bug on, or does nothing.
    plant: fn(&mut Region),
    /// Whether the cup's versions so far keep the promise in question.
    is_right: fn(&[Made]) -> bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    regions: Vec<Region>,
    sweeps: u8,
    outcomes: BTreeMap<usize, Outcome>,
    has_two_answers: bool,
    versions: Vec<Made>,
    sent: BTreeSet<(RegionId, Vec<u8>)>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.regions.iter().for_each(|region| region.snapshot().hash(hasher));
        (self.sweeps, &self.outcomes, self.has_two_answers, &self.versions, &self.sent)
            .hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Commit(RegionId, Command),
    Serve(RegionId, usize),
}

impl Model for Contest {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let versions = vec![(None, cup(&self.start))];
        vec![State { regions: self.start.clone(), versions, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for region in LAND.regions() {
            steps.extend((0..self.rivals.len()).map(|rival| Step::Serve(region, rival)));
            steps.extend(
                (state.sweeps < self.sweeps).then_some(Step::Commit(region, absence_of(ADA))),
            );
        }
        let decode = |command| postcard::from_bytes(command).unwrap();
        steps.extend(state.sent.iter().map(|(to, command)| Step::Commit(*to, decode(command))));
    }

    fn next_state(&self, old: &State, step: Step) -> Option<State> {
        let mut state = old.clone();
        let (at, command, rival) = match step {
            Step::Commit(at, command) => (at, command, None),
            Step::Serve(at, rival) => (
                at,
                batch(10 + 2 * rival as u64, [change(1, self.rivals[rival].clone())]),
                Some(rival),
            ),
        };
        state.sweeps += u8::from(command == absence_of(ADA));
        let region = &mut state.regions[at.index()];
        (self.plant)(region);
        let heard = commit(region, &command);
        stop_the_clock(region, LAND);
        state.sent.extend(heard.passed_on.iter().map(|(to, command)| (*to, command.encode())));
        for (target, _) in region.targets() {
            state.sent.insert((target, Command::Admit(region.ship(target, 0)?).encode()));
        }
        if let (Some(rival), [Answer::Changed(outcome, _)]) = (rival, &heard.answers[..]) {
            state.has_two_answers |= state.outcomes.entry(rival).or_insert(*outcome) != outcome;
        }
        if !heard.made.is_empty() {
            state.versions.push((rival, cup(&state.regions)));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each change has one answer", |_, s: &State| !s.has_two_answers),
            Property::always("the versions are right", |m: &Self, s: &State| {
                (m.is_right)(&s.versions)
            }),
            Property::sometimes("all are answered", |m: &Self, s: &State| {
                s.outcomes.len() == m.rivals.len()
            }),
        ]
    }
}

/// The cup, once every handoff has been delivered.
fn cup(regions: &[Region]) -> Option<Object> {
    let mut regions = regions.to_vec();
    settle(&mut regions);
    regions.iter().flat_map(|region| scan(region).owned).find(|object| object.id == CUP)
}

fn control_of(version: &Made) -> Control {
    version.1.as_ref().map_or(Control::NONE, |cup| cup.data.extras().control)
}

fn with_control(control: ControlChange, to: RegionId) -> Edit {
    let extras = ExtrasPatch { control: Some(control), ..ExtrasPatch::default() };
    Edit::Update(Patch { place: Some(pose_in(to).place), ..extras.into() })
}

fn give(holder: ObjectId, to: RegionId) -> Edit {
    with_control(ControlChange::Set { holder: Some(holder), is_claimable: false }, to)
}

/// Regions in which Ada is logged in, and the cup has had these changes.
fn after(edits: impl IntoIterator<Item = Edit>) -> Vec<Region> {
    let mut regions = regions();
    let mut login = change(1, Edit::Login(pose_in(A), Data::default()));
    if let Operation::Change(it) = &mut login {
        it.change.id = ADA;
    }
    serve(&mut regions, 2, login);
    for (sequence, edit) in (1..).zip(edits) {
        serve(&mut regions, 4, change(sequence, edit));
    }
    regions.iter_mut().for_each(|region| stop_the_clock(region, LAND));
    regions
}

fn explore(contest: Contest) -> impl Checker<Contest> {
    let checker = contest.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

fn former_holder() -> Contest {
    let adas_move = with_control(ControlChange::Use(Tenure { avatar: ADA, term: Version(2) }), B);
    Contest {
        start: after([create_in(A), give(ADA, A)]),
        rivals: vec![adas_move, give(BOB, B), give(ADA, A)],
        sweeps: 0,
        plant: |_| {},
        is_right: |versions| versions.iter().skip(2).all(|(rival, _)| *rival != Some(0)),
    }
}

#[test]
fn a_former_holder_is_refused_even_when_it_has_control_again() {
    explore(former_holder()).assert_properties();
}

#[test]
fn of_two_claims_one_succeeds() {
    let offer = with_control(ControlChange::Set { holder: None, is_claimable: true }, A);
    let claim =
        |avatar, to| with_control(ControlChange::Claim(Tenure { avatar, term: Version(2) }), to);
    let contest = Contest {
        start: after([create_in(A), offer]),
        rivals: vec![claim(ADA, B), claim(BOB, A), move_to(HOME)],
        sweeps: 0,
        plant: |_| {},
        is_right: |versions| {
            versions.iter().filter(|(rival, _)| matches!(rival, Some(0 | 1))).count() <= 1
        },
    };
    explore(contest).assert_properties();
}

#[test]
fn a_late_check_on_a_holder_that_is_gone_takes_nothing_from_the_next() {
    let contest = Contest {
        start: after([create_in(B), give(BOB, B)]),
        rivals: vec![give(ADA, HOME)],
        sweeps: 2,
        plant: |_| {},
        is_right: |versions| {
            let mut steps = versions.windows(2).filter(|pair| pair[1].0.is_none());
            steps.all(|pair| control_of(&pair[0]).holder == Some(BOB))
        },
    };
    explore(contest).assert_properties();
}

#[test]
fn control_ends_at_the_first_sweep_after_its_holder_has_gone() {
    for (holder, after_sweep) in [(ADA, Some(ADA)), (BOB, None)] {
        let mut regions = after([create_in(B), give(holder, B)]);
        let mut pending = vec![(B, absence_of(ADA))];
        while let Some((at, command)) = pending.pop() {
            pending.extend(commit(&mut regions[at.index()], &command).passed_on);
        }
        assert_eq!(control_of(&(None, cup(&regions))).holder, after_sweep);
    }
}

fn away_from_bob() -> RegionId {
    if LAND.home_of(BOB) == B { A } else { B }
}

/// Commits a message, and returns the one that it leads to.
fn hop(regions: &mut [Region], (at, command): (RegionId, Command)) -> Option<(RegionId, Command)> {
    commit(&mut regions[at.index()], &command).passed_on.pop()
}

/// The answer to a check on Bob, who holds the cup and is logged out.
fn answer_about_bob(regions: &mut [Region]) -> Option<(RegionId, Command)> {
    let question = hop(regions, (away_from_bob(), absence_of(ADA))).unwrap();
    hop(regions, question)
}

fn bob_gets_in(regions: &mut [Region]) -> bool {
    let home = LAND.home_of(BOB);
    let login = change_to(BOB, 1, Edit::Login(pose_in(home), Data::default()), Default::default());
    serve_now(&mut regions[home.index()], 6, login).outcome().is_some_and(|it| it.0.is_ok())
}

fn bob_holds(regions: &[Region]) -> bool {
    control_of(&(None, cup(regions))).holder == Some(BOB)
}

fn let_pass(regions: &mut [Region], ms: u32) {
    let now = Stamp(regions.iter().map(Region::stamp).max().unwrap().0 + 1000 * u64::from(ms));
    for region in regions {
        region.apply(&Entry::encode(now, &[]), &mut Unheard);
        elapse(region, ms);
    }
}

#[test]
fn control_does_not_end_once_its_holder_has_logged_in_again() {
    for delay_ms in [0, 500, 1999, 2001, 2499, 2501, 60_000] {
        let regions = &mut after([create_in(away_from_bob()), give(BOB, away_from_bob())]);
        let answer = answer_about_bob(regions).unwrap();
        let_pass(regions, delay_ms);
        let is_in = bob_gets_in(regions);
        assert_eq!(is_in, delay_ms > 2500, "no region keeps a login waiting for long");
        hop(regions, answer);
        assert_eq!(bob_holds(regions), delay_ms > 2000, "only a fresh answer ends a term");
    }
}

#[test]
fn a_login_waits_only_until_it_is_heard_that_its_term_has_ended() {
    let regions = &mut after([create_in(away_from_bob()), give(BOB, away_from_bob())]);
    let answer = answer_about_bob(regions).unwrap();
    let receipt = hop(regions, answer).unwrap();
    assert!(!bob_holds(regions) && !bob_gets_in(regions));
    hop(regions, receipt);
    assert!(bob_gets_in(regions));
}

#[test]
fn checks_whose_answers_are_all_lost_do_not_keep_a_login_waiting() {
    let regions = &mut after([create_in(away_from_bob()), give(BOB, away_from_bob())]);
    let gets_in = (0..6).any(|_| {
        answer_about_bob(regions);
        let_pass(regions, 500);
        bob_gets_in(regions)
    });
    assert!(gets_in && bob_holds(regions));
}

#[test]
fn answers_about_later_terms_do_not_prolong_the_wait_for_one_that_was_lost() {
    let regions = &mut after([create_in(away_from_bob()), give(BOB, away_from_bob())]);
    answer_about_bob(regions).unwrap();
    serve(regions, 8, change(1, give(ADA, away_from_bob())));
    serve(regions, 8, change(2, give(BOB, away_from_bob())));
    let_pass(regions, 2000);
    let answer = answer_about_bob(regions).unwrap();
    let receipt = hop(regions, answer).unwrap();
    hop(regions, receipt);
    let_pass(regions, 501);
    assert!(bob_gets_in(regions));
}

#[test]
fn a_holder_that_stays_logged_out_does_not_keep_its_term_by_using_it() {
    let regions = &mut after([create_in(away_from_bob()), give(BOB, away_from_bob())]);
    let answer = answer_about_bob(regions).unwrap();
    let term = control_of(&(None, cup(regions))).term;
    let edit = with_control(ControlChange::Use(Tenure { avatar: BOB, term }), away_from_bob());
    let Operation::Change(it) = change(1, edit) else { unreachable!() };
    let it = it.by(Player { avatar: Some(BOB), ..Player::default() });
    assert!(serve(regions, 7, Operation::Change(it)).outcome().unwrap().0.is_ok());
    hop(regions, answer);
    assert!(!bob_holds(regions));
}

#[test]
fn a_refused_stranger_alters_no_object_and_leaves_nothing_past_the_retry_limit() {
    let intrusion = with_control(ControlChange::Use(Tenure { avatar: BOB, term: Version(1) }), A);
    for mut start in [after([]), after([create_in(A)])] {
        let mut regions = start.clone();
        let answer = serve(&mut regions, 7, change(1, intrusion.clone()));
        assert!(matches!(answer, Answer::Changed(Err(Refusal::NotInControl), _)));
        assert!(regions.iter().map(scan).eq(start.iter().map(scan)));
        for region in regions.iter_mut().chain(&mut start) {
            region.apply(&Entry::encode(Stamp(1000), &[]), &mut Unheard);
            wait(region, 12);
        }
        assert_eq!(regions, start);
    }
}

#[test]
fn a_change_that_was_refused_for_a_term_to_come_is_not_made_in_that_term() {
    let early = with_control(ControlChange::Use(Tenure { avatar: ADA, term: Version(2) }), A);
    for is_created_later in [false, true] {
        let world = &mut after((!is_created_later).then(|| create_in(A)));
        let answer = |world: &mut [Region]| serve(world, 7, change(1, early.clone())).outcome();
        assert_eq!(answer(world).unwrap().0, Err(Refusal::NotInControl));
        if is_created_later {
            serve(world, 8, change(1, create_in(A)));
        }
        let given = serve(world, 8, change(2, give(ADA, A)));
        assert_eq!(given, Answer::Changed(Ok(Version(2)), A));
        assert_eq!(answer(world).unwrap().0, Err(Refusal::NotInControl));
    }
}

fn revoke() -> Edit {
    Edit::Update(
        ExtrasPatch { access: Some(Access::Revoke(ROOM)), ..ExtrasPatch::default() }.into(),
    )
}

/// Here the cup is an avatar, whose token grants the room.
fn login_in(region: RegionId) -> Edit {
    let mut data = Data::default();
    data.edit_extras(|extras| extras.settings.layers.set(ROOM, true));
    Edit::Login(pose_in(region), data)
}

fn sees_the_room(avatar: &Option<Object>) -> bool {
    avatar.as_ref().is_some_and(|it| it.data.extras().settings.layers.contains(ROOM))
}

fn revocation() -> Contest {
    Contest {
        start: after([login_in(A)]),
        rivals: vec![revoke(), Edit::Delete, login_in(B)],
        sweeps: 0,
        plant: |_| {},
        is_right: |versions| {
            let mut since = versions.iter().skip_while(|(rival, _)| *rival != Some(0));
            since.all(|(_, avatar)| !sees_the_room(avatar))
        },
    }
}

#[test]
fn no_order_of_logout_login_and_handoff_undoes_a_revocation() {
    explore(revocation()).assert_properties();
}

#[test]
fn a_revocation_is_never_collected() {
    let mut regions = after([revoke()]);
    (0..100).for_each(|_| _ = commit(&mut regions[HOME.index()], &Command::Collect));
    assert_eq!(scan(&regions[HOME.index()]).revoked, [(CUP, [ROOM].into_iter().collect())]);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_model_catches_both_planted_bugs() {
    use meridian_region::Bug;
    for contest in [
        Contest { plant: |region| region.plant(Bug::IgnoreTerms), ..former_holder() },
        Contest { plant: |region| region.plant(Bug::ForgetRevocations), ..revocation() },
    ] {
        explore(contest).assert_any_discovery("the versions are right");
    }
}
