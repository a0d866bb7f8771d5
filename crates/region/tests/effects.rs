//! What a region tells feeds and gateways, and what it keeps out of its log.

mod kit;

use kit::*;
use meridian_region::{
    Admission, Answer, Batch, Command, Departure, Effects, Entry, Operation, Pace, Player, Region,
    Transition, Unheard,
};
use meridian_world::{
    Data, Edit, Land, MAX_DATA_BYTES, Patch, Pose, Refusal, RegionId, ServerId, Stamp,
};

/// For each transition: the pose before it, whether it set the data, and its departure.
#[derive(Default)]
struct Transitions(Vec<(Option<Pose>, bool, Option<Departure>)>);

impl Effects for Transitions {
    fn changed(&mut self, it: Transition<'_>) {
        self.0.push((it.before, it.sets_data, it.departure));
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}
}

fn transitions(region: &mut Region, command: &Command) -> Transitions {
    let mut transitions = Transitions::default();
    region.apply(&Entry::encode(Stamp(0), &command.encode()), &mut transitions);
    transitions
}

fn with_a_cup_in(region: RegionId) -> Vec<Region> {
    let mut world = regions();
    serve(&mut world, 1, change(1, create_in(region)));
    world
}

fn set_data(bytes: usize) -> Edit {
    Edit::Update(Patch { data: Some(vec![0; bytes][..].into()), ..Patch::default() })
}

#[test]
fn a_follower_that_tells_nobody_reaches_the_same_state_as_its_owner() {
    let command = batch(1, [change(1, create_in(HOME)), Operation::Scan, change(2, move_to(A))]);
    let [mut owner, mut follower] = [(); 2].map(|()| Region::new(HOME, LAND));
    commit(&mut owner, &command);
    follower.apply(&Entry::encode(Stamp(0), &command.encode()), &mut Unheard);
    assert_eq!(follower, owner);
}

#[test]
fn a_run_of_changes_tells_where_the_object_was_and_whether_any_of_them_set_its_data() {
    for (edits, sets_data) in [
        ([move_to(A), move_to(A)], false),
        ([set_data(1), move_to(A)], true),
        ([move_to(A), set_data(1)], true),
    ] {
        let run = batch(1, edits.into_iter().zip(2..).map(|(edit, n)| change(n, edit)));
        let told = transitions(&mut with_a_cup_in(A)[A.index()], &run).0;
        assert_eq!(told, [(Some(pose_in(A)), sets_data, None)]);
    }
}

/// A mirror keeps a departed object until its target has admitted the handoff with this number.
#[test]
fn a_departure_names_the_handoff_that_carries_it() {
    let world = &mut with_a_cup_in(A);
    for (sequence, region) in (2..).zip([B, A, B, A]) {
        serve(world, 1, change(sequence, move_to(region)));
    }
    let told = transitions(&mut world[A.index()], &batch(1, [change(6, move_to(B))])).0;
    let departure = told[0].2.unwrap();
    assert_eq!((departure.target, departure.sequence), (B, world[B.index()].admitted(A)));
    assert!(world[A.index()].departed().map(|it| it.departure).eq([Some(departure)]));
    assert_eq!(world[A.index()].trail(CUP).map(|(region, _)| region), Some(B));
    assert!(world[A.index()].targets().eq([(B, departure.sequence)]));
}

#[test]
fn only_an_avatar_is_listed_as_one_and_swept() {
    for (edit, is_avatar) in
        [(create_in(A), false), (Edit::Login(pose_in(A), Data::default()), true)]
    {
        let world = &mut regions();
        serve(world, 1, change(1, edit));
        let region = &world[A.index()];
        assert_eq!(
            (scan(region).avatars == [CUP], region.wants_roll_call()),
            (is_avatar, is_avatar)
        );
        assert!(region.owned().map(|it| it.id).eq([CUP]) && region.owned_under(CUP).count() == 1);
        assert_eq!((scan(&world[HOME.index()]).away, scan(region).away), (vec![CUP], vec![]));
    }
}

#[test]
fn a_move_that_is_too_fast_is_refused() {
    let world = &mut regions();
    serve(world, 1, change(1, Edit::Login(pose_in(A), Default::default())));
    let [speed_mm_per_s, teleport_burst] = [1000, 1].map(|n| n.try_into().unwrap());
    let outcomes = [2, 3].map(|sequence| {
        let mut operation = change(sequence, move_to(if sequence == 2 { B } else { A }));
        let Operation::Change(it) = &mut operation else { unreachable!() };
        it.as_avatar = true;
        let at = Stamp(1_500_000);
        let pace = Some(Pace {
            at,
            waited_us: 0,
            held_up_ms: 0,
            speed_mm_per_s,
            teleport_gap_s: 60,
            teleport_burst,
        });
        it.asker = Some(Player { pace, ..Player::default() }).into();
        let Answer::Changed(outcome, _) = serve(world, 1, operation) else { unreachable!() };
        outcome.map(drop)
    });
    assert_eq!(outcomes, [Ok(()), Err(Refusal::OverLimit)]);
}

#[test]
fn a_home_that_confirms_nothing_is_sent_one_report() {
    let world = &mut with_a_cup_in(A);
    let mut leave_and_report = |sequence, from: RegionId, to: RegionId| {
        commit(&mut world[from.index()], &batch(1, [change(sequence, move_to(to))]));
        ship(world, from, to);
        confirm(world, from, to);
        let wants_report = world[from.index()].wants_report();
        commit(&mut world[from.index()], &Command::Report);
        wants_report
    };
    let reports = [(2, A, B), (3, B, A), (4, A, B)].map(|(n, a, b)| leave_and_report(n, a, b));
    assert_eq!(reports, [true, true, false]);
}

#[test]
fn a_change_is_as_old_as_its_timestamp_however_late_it_is_sent() {
    let ages_ms = [7_000, 7_999, 9_000].map(|sent| Batch::age_ms(Stamp(sent), Stamp(5_500)));
    assert_eq!(ages_ms, [2, 2, 4]);
}

#[test]
fn a_command_or_an_answer_that_does_not_fit_the_land_is_unsound() {
    let narrow = Land { columns: 1, ..LAND };
    let shipment = |from: RegionId, to: RegionId| {
        let world = &mut with_a_cup_in(from);
        commit(&mut world[from.index()], &batch(1, [change(2, move_to(to))]));
        Command::Admit(world[from.index()].ship(to, 0).unwrap())
    };
    for command in [
        batch(1, [change(1, create_in(B))]),
        shipment(A, B),
        shipment(B, A),
        Command::Confirm(regions()[B.index()].tally_for(A)),
    ] {
        let encoded = [absence_of(CUP).encode(), command.encode()].concat();
        let soundness = [LAND, narrow].map(|land| Command::is_sound(&encoded, &land));
        assert_eq!(soundness, [true, false], "{command:?}");
    }
    for command in
        [batch(1, [change(1, set_data(MAX_DATA_BYTES + 1))]), Command::TakeOver { lot: 0 }]
    {
        assert!(!Command::is_sound(&command.encode(), &LAND));
    }
    for stray in [0, 63, 64, 150, 299] {
        let moves = (0..300).map(|at| change(at + 1, move_to(if at == stray { B } else { A })));
        let encoded = batch(1, moves).encode();
        assert_eq!([LAND, narrow].map(|land| Command::is_sound(&encoded, &land)), [true, false]);
    }
    assert_eq!([LAND, narrow].map(|land| Answer::Elsewhere(B).fits(&land)), [true, false]);
}
