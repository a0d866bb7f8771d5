//! What a player's change may do to other objects, by way of a group.

mod kit;

use kit::{stage::*, *};
use meridian_region::{Answer, Command, Lead, MAX_PLAYER_RECEIPTS, Operation, Pace, Player};
use meridian_world::{
    Access, ControlChange, Data, Edit, ExtrasPatch, Layer, ObjectId, Offset, Patch, Place, Refusal,
    Rotation, Stamp, Tenure, Version,
};

const ADA: u64 = 100;
const BOB: u64 = 200;
/// The town's, and not a player's.
const GEM: u64 = 5;
const ROOM: Layer = Layer(7);
const FORBIDDEN: Result<(), Refusal> = Err(Refusal::Forbidden);

fn player(avatar: u64) -> Option<Player> {
    let objects = Some((ObjectId(avatar + 1), ObjectId(avatar + 20)));
    Some(Player {
        avatar: Some(ObjectId(avatar)),
        objects,
        account: Some(avatar.to_string().as_str().into()),
        ..Player::default()
    })
}

fn extras(edit: impl FnOnce(&mut ExtrasPatch)) -> Patch {
    let mut extras = ExtrasPatch::default();
    edit(&mut extras);
    extras.into()
}

fn put_on(layer: Layer) -> Patch {
    extras(|it| it.layer = Some(layer))
}

fn give_to(holder: Option<u64>) -> Patch {
    let set = ControlChange::Set { holder: holder.map(ObjectId), is_claimable: false };
    extras(|it| it.control = Some(set))
}

fn attach(parent: u64) -> Patch {
    Patch::attach(ObjectId(parent))
}

/// Ada and Bob stand by the cart and a gem. Both may see the room's layer.
fn town() -> Stage {
    let mut stage = Stage::new();
    stage.edit(GEM, create_in(B)).unwrap();
    for avatar in [ADA, BOB] {
        by(&mut stage, avatar, |it| it.edit(avatar, Edit::Login(pose_in(B), Data::default())))
            .unwrap();
        stage.update(avatar, extras(|it| it.access = Some(Access::Grant(ROOM)))).unwrap();
    }
    stage
}

fn by<T>(stage: &mut Stage, avatar: u64, act: impl FnOnce(&mut Stage) -> T) -> T {
    stage.player = player(avatar);
    let result = act(stage);
    stage.player = None;
    result
}

/// An update by the object's holder.
fn as_holder(
    stage: &mut Stage,
    id: u64,
    verb: fn(Tenure) -> ControlChange,
    mut patch: Patch,
) -> Result<(), Refusal> {
    let control = stage.find(id).unwrap().1.data.extras().control;
    let avatar = control.holder.unwrap();
    patch.extras.get_or_insert_default().control =
        Some(verb(Tenure { avatar, term: control.term }));
    by(stage, avatar.0, |it| it.update(id, patch))
}

fn pick_up(stage: &mut Stage, avatar: u64, id: u64) -> Result<(), Refusal> {
    stage.update(id, give_to(Some(avatar))).unwrap();
    as_holder(stage, id, ControlChange::Use, attach(avatar))
}

/// An object's parent or 0, and its own layer.
fn state(stage: &Stage, id: u64) -> (u64, Layer) {
    (stage.at(id).unwrap().1, stage.find(id).unwrap().1.data.extras().layer)
}

#[test]
fn what_a_player_holds_keeps_it_from_changing_layers_by_any_way() {
    let stage = &mut town();
    stage.update(CART, put_on(ROOM)).unwrap();
    pick_up(stage, ADA, GEM).unwrap();
    let camera = Data::default()
        .with_extras(meridian_world::Extras { layer: Layer::CAMERA, ..Default::default() });
    let other = &mut stage.clone();
    by(other, ADA, |it| it.edit(ADA, Edit::Login(pose_in(B), camera))).unwrap();
    assert_eq!(state(other, GEM), (0, Layer::PUBLIC));
    for edit in [Edit::Update(put_on(ROOM)), Edit::Update(attach(CART))] {
        assert_eq!(by(stage, ADA, |it| it.edit(ADA, edit)), FORBIDDEN);
    }
    // Nor can a friend do it for her.
    by(stage, BOB, |it| it.edit(BOB + 1, create_in(B))).unwrap();
    by(stage, ADA, |it| it.update(ADA, attach(BOB + 1))).unwrap();
    by(stage, BOB, |it| it.update(BOB + 1, put_on(ROOM))).unwrap();
    assert_eq!([ADA, GEM].map(|id| state(stage, id)), [(0, Layer::PUBLIC), (ADA, Layer::PUBLIC)]);
    as_holder(stage, GEM, ControlChange::Use, Patch::detach()).unwrap();
    by(stage, ADA, |it| it.update(ADA, attach(BOB + 1))).unwrap();
    by(stage, BOB, |it| it.update(BOB + 1, put_on(Layer::PUBLIC))).unwrap();
    assert_eq!(state(stage, ADA).0, BOB + 1);
}

#[test]
fn a_player_does_not_publish_what_a_service_has_hung_on_its_draft() {
    let stage = &mut town();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.update(ADA + 1, put_on(ROOM))))
        .unwrap();
    by(stage, ADA, |it| it.hang(ADA + 2, ADA + 1, 0)).unwrap();
    stage.update(GEM, attach(ADA + 2)).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA + 1, put_on(Layer::PUBLIC))), FORBIDDEN);
    assert_eq!(by(stage, ADA, |it| it.update(ADA + 2, attach(ADA))), FORBIDDEN);
    by(stage, ADA, |it| it.edit(ADA + 2, Edit::DeleteWithChildren)).unwrap();
    assert_eq!(state(stage, GEM), (0, ROOM));
}

#[test]
fn an_object_that_is_put_down_stays_on_the_layer_where_it_was_seen() {
    let stage = &mut town();
    stage.update(GEM, put_on(ROOM)).unwrap();
    stage.update(GEM, attach(ADA)).unwrap();
    by(stage, ADA, |it| it.edit(ADA, Edit::Delete)).unwrap();
    assert_eq!(state(stage, GEM), (0, Layer::PUBLIC));
}

#[test]
fn a_rider_goes_back_to_its_own_layer_only_if_it_could_do_so_directly() {
    for case in ["nothing", "a gem", "a revocation"] {
        let stage = &mut town();
        by(stage, ADA, |it| it.update(ADA, put_on(ROOM)).and(it.update(ADA, attach(CART))))
            .unwrap();
        match case {
            "a gem" => pick_up(stage, ADA, GEM),
            "a revocation" => {
                stage.update(ADA, extras(|it| it.access = Some(Access::Revoke(ROOM))))
            }
            _ => Ok(()),
        }
        .unwrap();
        by(stage, ADA, |it| it.update(ADA, Patch::detach())).unwrap();
        assert_eq!(
            state(stage, ADA),
            (0, if case == "nothing" { ROOM } else { Layer::PUBLIC }),
            "{case}"
        );
    }
}

#[test]
fn logging_in_again_does_not_carry_a_gem_out_of_its_room() {
    let stage = &mut town();
    [ADA, GEM].into_iter().for_each(|id| stage.update(id, put_on(ROOM)).unwrap());
    pick_up(stage, ADA, GEM).unwrap();
    by(stage, ADA, |it| it.edit(ADA, Edit::Login(pose_in(A), Data::default()))).unwrap();
    assert_eq!([ADA, GEM].map(|id| state(stage, id)), [(0, ROOM), (ADA, ROOM)]);
}

#[test]
fn a_rider_is_not_taken_into_a_private_group_by_somebody_else() {
    let stage = &mut town();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.edit(ADA + 2, create_in(B))))
        .unwrap();
    stage.update(CART, put_on(ROOM)).and(stage.update(ADA + 2, attach(CART))).unwrap();
    stage.update(BOB, attach(ADA + 1)).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA + 1, attach(ADA + 2))), FORBIDDEN);
    // One that has boarded by itself can't hold the vehicle back.
    by(stage, BOB, |it| it.update(BOB, attach(ADA + 1))).unwrap();
    by(stage, ADA, |it| it.update(ADA + 1, attach(ADA + 2))).unwrap();
    assert_eq!(
        [ADA + 1, BOB].map(|id| state(stage, id)),
        [(ADA + 2, Layer::PUBLIC), (0, Layer::PUBLIC)]
    );
}

#[test]
fn what_a_player_has_attached_comes_off_however_its_control_ends() {
    for end in ["a transfer", "a release", "a logout"] {
        let stage = &mut town();
        by(stage, ADA, |it| it.edit(ADA + 1, create_in(B))).unwrap();
        stage.update(GEM, give_to(Some(ADA))).unwrap();
        as_holder(stage, GEM, ControlChange::Use, attach(ADA + 1)).unwrap();
        assert_eq!(as_holder(stage, GEM, ControlChange::Release, attach(ADA)), FORBIDDEN);
        match end {
            "a transfer" => stage.update(GEM, give_to(Some(BOB))).unwrap(),
            "a release" => as_holder(stage, GEM, ControlChange::Release, Patch::default()).unwrap(),
            _ => {
                by(stage, ADA, |it| it.edit(ADA, Edit::Delete)).unwrap();
                let mut commands = vec![(B, absence_of(ObjectId(ADA)))];
                while let Some((at, command)) = commands.pop() {
                    commands.extend(commit(&mut stage.regions[at.index()], &command).passed_on);
                }
            }
        }
        assert_eq!(stage.at(GEM), Some((B, 0, [1000, 0])), "{end}");
    }
}

#[test]
fn a_turret_stays_on_its_ship_as_gunners_come_and_go_but_a_sword_leaves_the_wrong_hand() {
    let stage = &mut town();
    stage.hang(6, CART, 10).and(stage.update(GEM, attach(ADA))).unwrap();
    for (holder, hand) in [(Some(ADA), ADA), (None, ADA), (Some(BOB), 0)] {
        [6, GEM].into_iter().for_each(|id| stage.update(id, give_to(holder)).unwrap());
        assert_eq!([6, GEM].map(|id| state(stage, id).0), [CART, hand]);
    }
}

#[test]
fn what_is_hidden_while_a_claim_or_a_boarding_is_on_its_way_is_refused_as_an_unused_id() {
    let stage = &mut town();
    let offer = ControlChange::Set { holder: None, is_claimable: true };
    stage.update(GEM, extras(|it| it.control = Some(offer))).unwrap();
    let term = stage.find(GEM).unwrap().1.version;
    stage.update(GEM, put_on(Layer(8))).unwrap();
    let claim = extras(|it| {
        it.control = Some(ControlChange::Claim(Tenure { avatar: ObjectId(ADA), term }))
    });
    assert_eq!(by(stage, ADA, |it| it.update(GEM, claim)), Err(Refusal::NotInControl));
    assert_eq!(by(stage, ADA, |it| it.update(ADA, attach(GEM))), Err(Refusal::UnknownParent));
}

#[test]
fn an_unseen_claim_gets_one_answer_whatever_its_view_said_and_in_whatever_order_it_comes() {
    let stage = &mut town();
    let offer = ControlChange::Set { holder: None, is_claimable: true };
    stage.update(GEM, extras(|it| (it.control, it.layer) = (Some(offer), Some(Layer(8))))).unwrap();
    let term = stage.find(GEM).unwrap().1.version;
    let claim = extras(|it| {
        it.control = Some(ControlChange::Claim(Tenure { avatar: ObjectId(ADA), term }))
    });
    let mut answers = |id| {
        let (unseen, no_view) = (Some(Refusal::NotInControl), Some(Refusal::Unavailable));
        [(10, unseen), (9, unseen), (11, no_view), (11, unseen), (8, None)].map(
            |(sequence, veto)| {
                let mut operation =
                    change_to(ObjectId(id), sequence, Edit::Update(claim.clone()), Lead::Unknown);
                let Operation::Change(it) = &mut operation else { unreachable!() };
                (it.veto, it.asker) = (veto, player(ADA).into());
                serve(&mut stage.regions, 7, operation).outcome().unwrap().0
            },
        )
    };
    assert_eq!(answers(GEM), answers(77));
}

#[test]
fn a_claim_that_was_refused_for_want_of_a_view_is_not_told_later_that_it_saw_nothing() {
    let (stage, id, sequence) = (&mut town(), GEM, 10);
    let offer = ControlChange::Set { holder: None, is_claimable: true };
    stage
        .update(GEM, extras(|it| (it.control, it.layer) = (Some(offer), Some(Layer::PUBLIC))))
        .unwrap();
    let term = stage.find(GEM).unwrap().1.version;
    let claim = extras(|it| {
        it.control = Some(ControlChange::Claim(Tenure { avatar: ObjectId(ADA), term }))
    });
    let answers = [Some(Refusal::Unavailable), None].map(|veto| {
        let mut operation =
            change_to(ObjectId(id), sequence, Edit::Update(claim.clone()), Lead::Unknown);
        let Operation::Change(it) = &mut operation else { unreachable!() };
        (it.veto, it.asker) = (veto, player(ADA).into());
        serve(&mut stage.regions, 7, operation).outcome().unwrap().0
    });
    assert_eq!(answers, [Err(Refusal::Unavailable); 2]);
}

#[test]
fn a_rider_can_step_off_what_a_service_has_hung_on_a_camera() {
    let stage = &mut town();
    let camera = Data::default()
        .with_extras(meridian_world::Extras { layer: Layer::CAMERA, ..Default::default() });
    by(stage, BOB, |it| it.edit(BOB, Edit::Login(pose_in(B), camera))).unwrap();
    pick_up(stage, ADA, GEM).unwrap();
    by(stage, ADA, |it| it.update(ADA, attach(CART))).unwrap();
    stage.update(CART, attach(BOB)).unwrap();
    by(stage, ADA, |it| it.update(ADA, Patch::detach())).unwrap();
    assert_eq!(state(stage, ADA), (0, Layer::PUBLIC));
}

#[test]
fn a_rider_goes_back_to_its_layer_with_a_hat_of_its_own_that_a_service_made() {
    let stage = &mut town();
    stage.hang(ADA + 1, ADA, 0).unwrap();
    for patch in [put_on(ROOM), attach(CART), Patch::detach()] {
        by(stage, ADA, |it| it.update(ADA, patch)).unwrap();
    }
    assert_eq!(state(stage, ADA), (0, ROOM));
}

#[test]
fn passengers_do_not_use_up_what_a_vehicles_owner_may_carry() {
    let stage = &mut town();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B))).unwrap();
    by(stage, BOB, |it| it.hang(BOB + 1, BOB, 0).and(it.update(BOB, attach(ADA + 1)))).unwrap();
    stage.player = player(ADA).map(|it| Player { most_carried: Some(1), ..it });
    stage.update(ADA, attach(ADA + 1)).unwrap();
    let hung =
        [(2, ADA + 1), (3, ADA), (4, ADA + 1), (5, ADA)].map(|(n, on)| stage.hang(ADA + n, on, 0));
    assert_eq!(hung, [Ok(()), Ok(()), Err(Refusal::OverLimit), Err(Refusal::OverLimit)]);
}

#[test]
fn a_passenger_never_sends_the_vehicle_to_another_region() {
    let stage = &mut town();
    by(stage, ADA, |it| it.update(ADA, attach(CART)).and(it.edit(ADA + 1, create_in(A)))).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA, attach(ADA + 1))), FORBIDDEN);
    by(stage, ADA, |it| it.update(ADA, Patch::detach()).and(it.update(ADA, attach(ADA + 1))))
        .unwrap();
    // The driver may.
    by(stage, ADA, |it| it.edit(ADA + 2, create_in(HOME)).and(it.update(ADA, attach(ADA + 2))))
        .unwrap();
}

#[test]
fn a_vehicle_does_not_follow_a_riders_parent_into_a_region_that_may_have_stopped() {
    let stage = &mut town();
    let parent = (300..).find(|&id| LAND.home_of(ObjectId(id)) == HOME).unwrap();
    stage.update(ADA, attach(CART)).and(stage.edit(parent, create_in(B))).unwrap();
    let at_once = [
        change_to(ObjectId(parent), 1, move_to(A), Lead::Unknown),
        change_to(ObjectId(ADA), 2, Edit::Update(attach(parent)), Lead::In(B)),
    ];
    let answers = commit(&mut stage.regions[B.index()], &batch(4, at_once)).answers;
    assert_eq!(answers[1], Answer::Seek(ObjectId(parent)));
    assert_eq!(stage.at(CART).map(|it| it.0), Some(B));
}

/// Ada may walk 1 mm a second, and has two teleports.
fn capped(stage: &mut Stage) {
    let [speed_mm_per_s, teleport_burst] = [1, 2].map(|n| n.try_into().unwrap());
    let pace = Some(Pace {
        at: Stamp(1 << 40),
        waited_us: 0,
        held_up_ms: 0,
        speed_mm_per_s,
        teleport_gap_s: 60,
        teleport_burst,
    });
    stage.player = player(ADA).map(|it| Player { pace, ..it });
}

#[test]
fn a_change_of_vehicle_earns_no_teleport() {
    let stage = &mut town();
    capped(stage);
    let trips = [(1, B, A), (2, A, B), (3, B, A)].map(|(n, from, to)| {
        stage.edit(ADA + n, create_in(from)).unwrap();
        stage.update(ADA, attach(ADA + n)).unwrap();
        stage.edit(ADA + n, move_to(to))
    });
    assert_eq!(trips, [Ok(()), Ok(()), Err(Refusal::OverLimit)]);
}

#[test]
fn a_vehicle_has_no_teleports_of_its_own() {
    let stage = &mut town();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B))).unwrap();
    by(stage, BOB, |it| it.update(BOB, attach(ADA + 1))).unwrap();
    capped(stage);
    assert_eq!(stage.edit(ADA + 1, move_to(A)), Err(Refusal::OverLimit));
}

#[test]
fn a_rider_gains_no_distance_by_being_passed_from_vehicle_to_vehicle() {
    let stage = &mut town();
    let (region, _, [x, y]) = stage.at(BOB).unwrap();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B))).unwrap();
    by(stage, BOB, |it| it.update(BOB, attach(ADA + 1))).unwrap();
    capped(stage);
    // Each vehicle has saved up 5 mm.
    let moves = [2, 3].map(|n| {
        stage.edit(ADA + n, create_in(B)).and(stage.update(ADA + 1, attach(ADA + n))).unwrap();
        stage.update(ADA + n, Patch { place: Some(Place::new(1004, 0, 0)), ..Patch::default() })
    });
    assert_eq!(moves, [Ok(()); 2]);
    assert_eq!(stage.at(BOB), Some((region, 0, [x + 4, y])), "the second has left him behind");
}

#[test]
fn hanging_a_long_pole_on_something_that_faces_away_counts_as_a_turn() {
    let stage = &mut town();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.hang(ADA + 2, ADA + 1, 400_000)))
        .unwrap();
    by(stage, ADA, |it| it.edit(ADA + 3, create_in(B))).unwrap();
    capped(stage);
    stage.update(ADA + 3, Patch { rotation: Some(NORTH), ..Patch::default() }).unwrap();
    let patch = Patch::attach_at(ObjectId(ADA + 3), Offset::default(), Rotation::default());
    assert_eq!(stage.update(ADA + 1, patch), Err(Refusal::OverLimit));
}

#[test]
fn all_that_a_player_carries_takes_no_more_receipts_over_a_border_than_one_object_may() {
    let stage = &mut town();
    by(stage, BOB, |it| it.update(BOB, attach(CART))).unwrap();
    by(stage, ADA, |it| it.update(ADA, attach(CART))).unwrap();
    by(stage, ADA, |it| (1..=16).try_for_each(|n| it.hang(ADA + n, ADA, 0))).unwrap();
    let refused = |id, sequence| change_to(ObjectId(id), sequence, create_in(B), Lead::Unknown);
    commit(&mut stage.regions[B.index()], &batch(7, [refused(BOB, 1)]));
    for id in ADA..=ADA + 16 {
        for first in (1..2000).step_by(100) {
            let operations = (first..first + 100).map(|sequence| refused(id, sequence));
            commit(&mut stage.regions[B.index()], &batch(9, operations));
        }
    }
    commit(
        &mut stage.regions[B.index()],
        &batch(4, [change_to(ObjectId(CART), 1, move_to(A), Lead::Unknown)]),
    );
    let shipment = Command::Admit(stage.regions[B.index()].ship(A, 0).unwrap());
    assert!(
        shipment.encode().len() < 20 * MAX_PLAYER_RECEIPTS,
        "{} bytes",
        shipment.encode().len()
    );

    // Her fellow passenger's older receipt is kept.
    settle(&mut stage.regions);
    let Operation::Change(mut retry) = refused(BOB, 1) else { unreachable!() };
    retry.change.edit = Edit::Delete;
    let answer = serve(&mut stage.regions, 7, Operation::Change(retry));
    assert_eq!(answer, Answer::Changed(Err(Refusal::DuplicateId), A));
}

#[test]
fn a_turn_costs_nothing_for_a_boom_that_has_been_drawn_in() {
    let stage = &mut town();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.hang(ADA + 2, ADA + 1, 400_000)))
        .unwrap();
    let drawn_in =
        Patch::attach_at(ObjectId(ADA + 1), Offset::new(1000, 0, 0), Rotation::default());
    stage.update(ADA + 2, drawn_in).unwrap();
    capped(stage);
    assert_eq!(stage.update(ADA + 1, Patch { rotation: Some(NORTH), ..Patch::default() }), Ok(()));
}

#[test]
fn an_avatar_may_board_however_much_a_service_has_hung_on_it() {
    let stage = &mut town();
    [6, 7].into_iter().for_each(|id| stage.hang(id, ADA, 0).unwrap());
    stage.player = player(ADA).map(|it| Player { most_carried: Some(1), ..it });
    assert_eq!(stage.update(ADA, attach(CART)), Ok(()));
}

#[test]
fn a_seat_that_moves_below_the_ground_pays_for_the_way_that_it_takes_its_rider() {
    let stage = &mut town();
    let at =
        |parent, z| Patch::attach_at(ObjectId(parent), Offset::new(0, 0, z), Rotation::default());
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.hang(ADA + 2, ADA + 1, 0))).unwrap();
    stage.update(ADA, at(ADA + 2, 250_000)).unwrap();
    capped(stage);
    let jumps = [-249_000, 0, -249_000].map(|z| stage.update(ADA + 2, at(ADA + 1, z)));
    assert_eq!(jumps, [Ok(()), Ok(()), Err(Refusal::OverLimit)]);
}

#[test]
fn a_change_that_was_held_up_gives_the_avatar_none_of_its_walking_back() {
    let stage = &mut town();
    let walk_to = |x| Patch { place: Some(Place::new(x, 0, 0)), ..Patch::default() };
    capped(stage);
    // That uses up both teleports, and the 5 mm that she had saved.
    [1100, 1200, 1205].into_iter().for_each(|x| stage.update(ADA, walk_to(x)).unwrap());
    stage.player.as_mut().unwrap().pace.as_mut().unwrap().at.0 -= 3_000_000;
    stage.hang(ADA + 1, ADA, 0).unwrap();
    capped(stage);
    assert_eq!(stage.update(ADA, walk_to(1207)), Err(Refusal::OverLimit));
}

#[test]
fn deleting_the_root_of_a_seat_that_is_below_the_ground_gives_its_rider_no_free_ride() {
    let stage = &mut town();
    let at =
        |parent, z| Patch::attach_at(ObjectId(parent), Offset::new(0, 0, z), Rotation::default());
    capped(stage);
    let here = stage.find(ADA).unwrap().1.pose;
    // That uses up both teleports.
    let walk_to = |x| Patch { place: Some(Place { x, ..here.place }), ..Patch::default() };
    [here.place.x + 100, here.place.x]
        .into_iter()
        .for_each(|x| stage.update(ADA, walk_to(x)).unwrap());
    assert_eq!(stage.update(ADA, walk_to(here.place.x + 100)), Err(Refusal::OverLimit));
    stage.edit(ADA + 1, Edit::Create(here, Data::default())).unwrap();
    stage.hang(ADA + 2, ADA + 1, 0).unwrap();
    stage.update(ADA + 2, at(ADA + 1, -249_000)).unwrap();
    stage.update(ADA, attach(ADA + 2)).unwrap();
    stage.edit(ADA + 1, Edit::Delete).unwrap();
    let rider = stage.find(ADA).unwrap().1;
    assert_eq!((rider.data.parent(), rider.pose.place), (None, here.place));
}

/// Caps Ada, and uses up both of her teleports. She is where she began, with 5 mm saved up.
fn capped_with_no_teleports(stage: &mut Stage) {
    capped(stage);
    [1100, 1000].into_iter().for_each(|x| stage.update(ADA, step_to(x)).unwrap());
    assert_eq!(stage.update(ADA, step_to(1100)), Err(Refusal::OverLimit));
}

fn step_to(x: u32) -> Patch {
    Patch { place: Some(Place::new(x, 0, 0)), ..Patch::default() }
}

#[test]
fn a_rider_gains_no_distance_by_being_swung_round_one_pivot_after_another() {
    let stage = &mut town();
    capped_with_no_teleports(stage);
    let half_turn = Some(Rotation { yaw: 32_768, ..Rotation::default() });
    for n in 1..=4 {
        // An object with no children is put anywhere for nothing.
        let place = Place::new(800 + 400 * n as u32, 0, 0);
        let pivot = meridian_world::Pose { place, ..pose_in(B) };
        stage.edit(ADA + n, Edit::Create(pivot, Data::default())).unwrap();
        stage.update(ADA, attach(ADA + n)).unwrap();
        _ = stage.update(ADA + n, Patch { rotation: half_turn, ..Patch::default() });
    }
    stage.update(ADA, Patch::detach()).unwrap();
    assert_eq!(stage.at(ADA), Some((B, 0, [1000, 0])));
}

#[test]
fn a_held_up_change_to_the_avatar_gives_it_none_of_its_driving_back() {
    let stage = &mut town();
    capped_with_no_teleports(stage);
    stage.edit(ADA + 1, create_in(B)).and(stage.update(ADA, attach(ADA + 1))).unwrap();
    stage.update(ADA + 1, step_to(1005)).unwrap();
    assert_eq!(stage.update(ADA + 1, step_to(1007)), Err(Refusal::OverLimit));
    // It was sent before the drive, and has waited in its own track. Even a refused one will do.
    stage.player.as_mut().unwrap().pace.as_mut().unwrap().at.0 -= 3_000_000;
    assert_eq!(stage.update(ADA, step_to(1005)), Err(Refusal::WrongParent));
    capped(stage);
    assert_eq!(stage.update(ADA + 1, step_to(1007)), Err(Refusal::OverLimit));
}

#[test]
fn a_seat_below_the_ground_gives_no_free_ride_when_its_player_goes() {
    let below =
        |it| Patch::attach_at(ObjectId(it), Offset::new(0, 0, -249_000), Rotation::default());
    let heights = ["an expiry", "the end of control"].map(|end| {
        let stage = &mut town();
        capped_with_no_teleports(stage);
        stage.player = None;
        if end == "an expiry" {
            by(stage, BOB, |it| it.edit(BOB + 1, create_in(B))).unwrap();
            by(stage, BOB, |it| {
                it.hang(BOB + 2, BOB + 1, 0).and(it.update(BOB + 2, below(BOB + 1)))
            })
            .unwrap();
            capped(stage);
            stage.update(ADA, attach(BOB + 2)).unwrap();
            by(stage, BOB, |it| it.update(BOB + 2, below(BOB))).unwrap();
        } else {
            by(stage, BOB, |it| it.edit(BOB + 1, create_in(B))).unwrap();
            stage.update(GEM, give_to(Some(BOB))).unwrap();
            as_holder(stage, GEM, ControlChange::Use, below(BOB + 1)).unwrap();
            capped(stage);
            stage.update(ADA, attach(GEM)).unwrap();
            by(stage, BOB, |it| it.edit(BOB, Edit::Delete)).unwrap();
        }
        for _ in 0..6 {
            let mut commands = vec![(B, absence_of(ObjectId(BOB)))];
            while let Some((at, command)) = commands.pop() {
                commands.extend(commit(&mut stage.regions[at.index()], &command).passed_on);
                settle(&mut stage.regions);
            }
        }
        assert!(stage.find(BOB).is_none());
        capped(stage);
        stage.update(ADA, Patch::detach()).unwrap();
        stage.find(ADA).unwrap().1.pose.place.z
    });
    assert_eq!(heights, [0, 0]);
}

#[test]
fn changes_that_were_held_up_for_minutes_give_no_teleports_back() {
    let stage = &mut town();
    capped_with_no_teleports(stage);
    stage.edit(ADA + 1, create_in(B)).unwrap();
    let teleports = (1..=20).filter(|n| {
        // One of a backlog of attachments, which has waited for two gaps. The clock stands still.
        let pace = stage.player.as_mut().unwrap().pace.as_mut().unwrap();
        (pace.at.0, pace.waited_us) = (pace.at.0 - 120_000_000, 120_000_000);
        stage.update(ADA + 1, attach(ADA)).unwrap();
        capped(stage);
        stage.update(ADA, step_to(1000 + 100 * n)).is_ok()
    });
    assert_eq!(teleports.count(), 0);
}

#[test]
fn a_player_does_not_ride_another_by_hanging_its_own_seat_on_what_that_one_carries() {
    let stage = &mut town();
    // Bob wears something that Ada made.
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.edit(ADA + 2, create_in(B))))
        .unwrap();
    stage.update(ADA + 1, attach(BOB)).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA, attach(ADA + 1))), FORBIDDEN);
    by(stage, ADA, |it| it.update(ADA, attach(ADA + 2))).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA + 2, attach(ADA + 1))), FORBIDDEN);
}

/// Ada has a draft on the room's layer, and a service has made a part of it. As is usual for a child,
/// that creation named no layer.
fn draft_with_a_secret_part(stage: &mut Stage) -> u64 {
    let part = 6;
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B)).and(it.update(ADA + 1, put_on(ROOM))))
        .unwrap();
    stage.hang(part, ADA + 1, 0).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA + 1, put_on(Layer::PUBLIC))), FORBIDDEN);
    part
}

#[test]
fn a_player_does_not_publish_a_services_part_by_carrying_its_draft_out_of_the_room() {
    let layers = ["an update", "a login", "stepping off"].map(|way| {
        let stage = &mut town();
        let part = draft_with_a_secret_part(stage);
        stage.update(CART, put_on(ROOM)).unwrap();
        by(stage, ADA, |it| {
            it.update(ADA, if way == "stepping off" { attach(CART) } else { put_on(ROOM) })?;
            it.update(ADA + 1, attach(ADA))?;
            _ = match way {
                "an update" => it.update(ADA, put_on(Layer::PUBLIC)),
                "a login" => it.edit(ADA, Edit::Login(pose_in(B), Data::default())),
                _ => it.update(ADA, Patch::detach()),
            };
            it.edit(ADA + 1, Edit::Delete)
        })
        .unwrap();
        state(stage, part)
    });
    assert_eq!(layers, [(0, ROOM); 3]);
}

#[test]
fn the_parts_of_a_draft_that_hangs_from_a_camera_stay_private_when_it_is_deleted() {
    let stage = &mut town();
    let part = draft_with_a_secret_part(stage);
    let camera = Data::default()
        .with_extras(meridian_world::Extras { layer: Layer::CAMERA, ..Default::default() });
    by(stage, BOB, |it| it.edit(BOB, Edit::Login(pose_in(B), camera))).unwrap();
    stage.update(ADA + 1, attach(BOB)).unwrap();
    by(stage, ADA, |it| it.edit(ADA + 1, Edit::Delete)).unwrap();
    assert_eq!(state(stage, part), (0, ROOM));
}

fn camera() -> Data {
    let extras = meridian_world::Extras { layer: Layer::CAMERA, ..Default::default() };
    Data::default().with_extras(extras)
}

/// Bob becomes a camera, and a service hangs the object on it.
fn hang_on_a_camera(stage: &mut Stage, id: u64) {
    by(stage, BOB, |it| it.edit(BOB, Edit::Login(pose_in(B), camera()))).unwrap();
    stage.update(id, attach(BOB)).unwrap();
}

#[test]
fn a_player_does_not_publish_a_services_part_by_relabelling_a_draft_that_hangs_from_a_camera() {
    let layers = [Edit::Update(Patch::detach()), Edit::Delete].map(|last| {
        let stage = &mut town();
        let part = draft_with_a_secret_part(stage);
        hang_on_a_camera(stage, ADA + 1);
        _ = by(stage, ADA, |it| it.update(ADA + 1, put_on(Layer::PUBLIC)));
        by(stage, ADA, |it| it.edit(ADA + 1, last)).unwrap();
        let (parent, own) = state(stage, part);
        if parent == 0 { own } else { state(stage, parent).1 }
    });
    assert_eq!(layers, [ROOM; 2]);
}

#[test]
fn a_player_that_hangs_from_a_camera_does_not_hide_what_it_holds() {
    let stage = &mut town();
    pick_up(stage, ADA, GEM).unwrap();
    hang_on_a_camera(stage, ADA);
    _ = by(stage, ADA, |it| it.update(ADA, put_on(ROOM)));
    by(stage, ADA, |it| it.update(ADA, Patch::detach())).unwrap();
    as_holder(stage, GEM, ControlChange::Release, Patch::default()).unwrap();
    assert_eq!(state(stage, GEM), (0, Layer::PUBLIC));
}

fn ada_holds_a_gem_on_a_cart_under_a_camera(layer: Layer) -> Stage {
    let mut stage = town();
    [ADA, GEM, CART].into_iter().for_each(|id| stage.update(id, put_on(layer)).unwrap());
    pick_up(&mut stage, ADA, GEM).unwrap();
    by(&mut stage, ADA, |it| it.update(ADA, attach(CART))).unwrap();
    hang_on_a_camera(&mut stage, CART);
    stage
}

#[test]
fn a_rider_under_a_camera_leaves_what_it_carries_behind_to_become_one() {
    let stage = &mut ada_holds_a_gem_on_a_cart_under_a_camera(Layer::PUBLIC);
    assert_eq!(by(stage, ADA, |it| it.edit(ADA, Edit::Login(pose_in(B), camera()))), Ok(()));
    assert_eq!(state(stage, GEM), (0, Layer::PUBLIC));
}

#[test]
fn a_rider_under_a_camera_can_log_in_again_whatever_it_carries() {
    for layer in [Layer::PUBLIC, ROOM] {
        let stage = &mut ada_holds_a_gem_on_a_cart_under_a_camera(layer);
        let login = by(stage, ADA, |it| it.edit(ADA, Edit::Login(pose_in(B), Data::default())));
        assert_eq!((login, state(stage, ADA)), (Ok(()), (0, layer)));
    }
}

#[test]
fn a_player_does_not_publish_an_avatar_that_a_service_has_seated_on_the_draft_that_it_wears() {
    let (stage, guard) = (&mut town(), 6);
    by(stage, ADA, |it| it.update(ADA, put_on(ROOM)).and(it.hang(ADA + 1, ADA, 0))).unwrap();
    stage.edit(guard, Edit::Login(pose_in(B), Data::default())).unwrap();
    stage.update(guard, attach(ADA + 1)).unwrap();
    assert_eq!(by(stage, ADA, |it| it.update(ADA, put_on(Layer::PUBLIC))), FORBIDDEN);
}

#[test]
fn a_rider_is_not_put_on_a_layer_that_the_same_change_revokes() {
    let stage = &mut town();
    by(stage, ADA, |it| it.update(ADA, put_on(ROOM)).and(it.update(ADA, attach(CART)))).unwrap();
    let off = Patch::detach().extras.unwrap().attachment;
    let revocation = extras(|it| it.access = Some(Access::Revoke(ROOM)));
    stage.update(ADA, revocation.with_attachment(off)).unwrap();
    assert_eq!(state(stage, ADA), (0, Layer::PUBLIC));
}

#[test]
fn other_players_refused_claims_cost_a_player_no_answer_about_its_avatar_or_its_hat() {
    for claims in [MAX_PLAYER_RECEIPTS as u64 - 1, 3 * MAX_PLAYER_RECEIPTS as u64] {
        let (stage, hat) = (&mut town(), ObjectId(ADA + 1));
        // Her login was the third change on this stage.
        let login =
            change_to(ObjectId(ADA), 3, Edit::Login(pose_in(B), Data::default()), Lead::Unknown);
        by(stage, ADA, |it| it.hang(hat.0, ADA, 0)).unwrap();
        let offer = ControlChange::Set { holder: None, is_claimable: true };
        stage.update(hat.0, extras(|it| it.control = Some(offer))).unwrap();
        let tenure = Tenure { avatar: ObjectId(BOB), term: stage.find(hat.0).unwrap().1.version };
        for session in 0..claims {
            let claim = extras(|it| it.control = Some(ControlChange::Claim(tenure)));
            let mut claim = change_to(hat, 1, Edit::Update(claim), Lead::Unknown);
            let Operation::Change(it) = &mut claim else { unreachable!() };
            (it.change.expected, it.asker) = (Some(Version(0)), player(BOB).into());
            serve_now(&mut stage.regions[B.index()], 1001 + 2 * session, claim);
        }
        by(stage, ADA, |it| it.edit(ADA, move_to(A))).unwrap();
        assert_eq!(
            serve(&mut stage.regions, 2 * ADA + 1, login),
            Answer::Changed(Ok(Version(1)), A)
        );
        assert_eq!(by(stage, ADA, |it| it.update(hat.0, Patch::default())), Ok(()));
    }
}

#[test]
fn many_strangers_refusals_on_every_part_of_a_bus_do_not_travel_with_it() {
    let (stage, bus) = (&mut town(), 5000);
    stage.edit(bus, create_in(B)).unwrap();
    (1..=100).for_each(|part| stage.hang(bus + part, bus, 0).unwrap());
    let try_part = |stage: &mut Stage, (stranger, session): (u64, u64), part| {
        let tenure = Tenure { avatar: ObjectId(stranger), term: Version(2) };
        let edit = Edit::Update(extras(|it| it.control = Some(ControlChange::Use(tenure))));
        let mut attempt = change_to(ObjectId(bus + part), 1, edit, Lead::Unknown);
        let Operation::Change(it) = &mut attempt else { unreachable!() };
        it.asker = player(stranger).into();
        // So it is for a session that has no view.
        it.veto = (session % 2 == 1).then_some(Refusal::Unavailable);
        serve(&mut stage.regions, 2 * (stranger + session) + 1, attempt).outcome().unwrap().0
    };
    let sessions = (1..=5).flat_map(|n| (0..20).map(move |session| (10_000 * n, session)));
    for session in sessions.chain([(BOB, 0)]) {
        let parts = if session.0 == BOB { 1..=3 } else { 1..=100 };
        let why = [Refusal::NotInControl, Refusal::Unavailable][session.1 as usize % 2];
        parts.for_each(|part| assert_eq!(try_part(stage, session, part), Err(why)));
    }
    let drive = change_to(ObjectId(bus), 1, move_to(A), Lead::Unknown);
    serve_now(&mut stage.regions[B.index()], 4, drive);
    let shipped_bytes = Command::Admit(stage.regions[B.index()].ship(A, 0).unwrap()).encode().len();
    assert!(shipped_bytes < 30_000, "{shipped_bytes} bytes");
    deliver(&mut stage.regions, B.index());

    // No late copy is made, even if the term that it names has begun since.
    for (stranger, part, why) in
        [(10_000, 1, Refusal::Unavailable), (BOB, 2, Refusal::NotInControl)]
    {
        let holder = Some(ObjectId(stranger));
        let give =
            extras(|it| it.control = Some(ControlChange::Set { holder, is_claimable: false }));
        stage.update(bus + part, give).unwrap();
        assert_eq!(stage.find(bus + part).unwrap().1.data.extras().control.term, Version(2));
        assert_eq!(try_part(stage, (stranger, 0), part), Err(why));
    }
}

/// Anybody may claim such a part, and so have it refuse a change for a reason of the player's choice.
#[test]
fn nor_do_their_claims_that_expect_a_wrong_version() {
    let (stage, bus) = (&mut town(), 5000);
    stage.edit(bus, create_in(B)).unwrap();
    for part in bus + 1..=bus + 100 {
        stage.hang(part, bus, 0).unwrap();
        let free = ControlChange::Set { holder: None, is_claimable: true };
        stage.update(part, extras(|it| it.control = Some(free))).unwrap();
    }
    let claim = |stage: &mut Stage, (stranger, session): (u64, u64), part| {
        let tenure = Tenure { avatar: ObjectId(stranger), term: Version(2) };
        let edit = Edit::Update(extras(|it| it.control = Some(ControlChange::Claim(tenure))));
        let mut attempt = change_to(ObjectId(bus + part), 1, edit, Lead::Unknown);
        let Operation::Change(it) = &mut attempt else { unreachable!() };
        (it.asker, it.change.expected) = (player(stranger).into(), Some(Version(3)));
        serve(&mut stage.regions, 2 * (stranger + session) + 1, attempt).outcome().unwrap().0
    };
    for session in (1..=5).flat_map(|n| (0..20).map(move |session| (10_000 * n, session))) {
        (1..=100).for_each(|it| assert_eq!(claim(stage, session, it), Err(Refusal::WrongVersion)));
    }
    let drive = change_to(ObjectId(bus), 1, move_to(A), Lead::Unknown);
    serve_now(&mut stage.regions[B.index()], 4, drive);
    let shipped_bytes = Command::Admit(stage.regions[B.index()].ship(A, 0).unwrap()).encode().len();
    assert!(shipped_bytes < 30_000, "{shipped_bytes} bytes");
    deliver(&mut stage.regions, B.index());

    // No late copy is made, even once the part has that version.
    stage.update(bus + 1, Patch { size_mm: Some(200), ..Patch::default() }).unwrap();
    assert_eq!(claim(stage, (10_000, 0), 1), Err(Refusal::Unavailable));
}

/// Bob boards something of Ada's, so far ahead of it.
fn stow_away(stage: &mut Stage, on: u64, x_mm: i32) {
    let seat = Patch::attach_at(ObjectId(on), Offset::new(x_mm, 0, 0), Rotation::default());
    by(stage, BOB, |it| it.update(BOB, seat)).unwrap();
}

#[test]
fn a_rider_pays_for_its_own_swing_and_is_left_behind_if_it_cant() {
    for (is_aboard, x_mm, parent) in [(true, 1, ADA + 1), (true, 900, 0), (false, 900, 0)] {
        let stage = &mut town();
        capped_with_no_teleports(stage);
        stage.edit(ADA + 1, create_in(B)).unwrap();
        if is_aboard {
            stage.update(ADA, attach(ADA + 1)).unwrap();
        }
        stow_away(stage, ADA + 1, x_mm);
        capped(stage);
        // She has all of her 5 mm for the drive.
        assert_eq!(stage.update(ADA + 1, Patch { rotation: Some(NORTH), ..step_to(1005) }), Ok(()));
        let expected = if parent == 0 { [1000 + x_mm, 0] } else { [x_mm, 0] };
        assert_eq!(stage.at(BOB), Some((B, parent, expected)));
    }
}

#[test]
fn a_rider_that_would_make_the_group_too_large_is_left_behind_by_a_player_but_not_by_a_service() {
    for is_far in [true, false] {
        let stage = &mut town();
        stow_away(stage, GEM, if is_far { 500_000 } else { 0 });
        for n in (1..8).filter(|_| !is_far) {
            by(stage, BOB, |it| it.hang(BOB + n, BOB + n - 1, 0)).unwrap();
        }
        let version = stage.find(BOB).unwrap().1.version;
        let in_hand = Patch::attach_at(ObjectId(ADA), Offset::new(5, 0, 0), Rotation::default());
        assert_eq!(stage.update(GEM, in_hand.clone()), Err(Refusal::GroupTooLarge));
        stage.update(GEM, give_to(Some(ADA))).unwrap();
        assert_eq!(as_holder(stage, GEM, ControlChange::Use, in_hand), Ok(()));
        assert_eq!([GEM, BOB].map(|id| state(stage, id).0), [ADA, 0]);
        assert_eq!(stage.find(BOB).unwrap().1.version, version.next());
        assert_eq!(stage.at(BOB).unwrap().0, if is_far { HOME } else { B });
    }
}

#[test]
fn a_rider_on_what_a_player_carries_does_not_keep_it_out_of_a_private_place() {
    for edit in [put_on(ROOM), attach(CART)] {
        let stage = &mut town();
        stage.update(CART, put_on(ROOM)).and(stage.update(GEM, attach(BOB))).unwrap();
        by(stage, ADA, |it| it.edit(ADA + 1, create_in(B))).unwrap();
        stow_away(stage, ADA + 1, 400);
        by(stage, ADA, |it| it.update(ADA + 1, attach(ADA))).unwrap();
        assert_eq!(by(stage, ADA, |it| it.update(ADA, edit)), Ok(()));
        assert_eq!(
            [BOB, GEM].map(|id| state(stage, id)),
            [(0, Layer::PUBLIC), (BOB, Layer::PUBLIC)]
        );
    }
}

/// Bob sits below the ground, and is lifted as he comes off. Cy rides on a tray that Bob carries.
#[test]
fn a_rider_on_what_another_rider_carries_is_left_behind_where_it_was() {
    const CY: u64 = 300;
    let stage = &mut town();
    let seat =
        |on, z_mm| Patch::attach_at(ObjectId(on), Offset::new(0, 0, z_mm), Rotation::default());
    stage.update(CART, put_on(ROOM)).unwrap();
    by(stage, ADA, |it| it.edit(ADA + 1, create_in(B))).unwrap();
    by(stage, BOB, |it| it.edit(BOB + 1, create_in(B))).unwrap();
    by(stage, CY, |it| it.board(CY, BOB + 1)).unwrap();
    by(stage, BOB, |it| it.update(BOB + 1, seat(BOB, 900))).unwrap();
    by(stage, BOB, |it| it.update(BOB, seat(ADA + 1, -500))).unwrap();

    stage.update(CART, extras(|it| it.rules.owner = Some(Some("100".into())))).unwrap();
    by(stage, ADA, |it| it.update(ADA + 1, attach(CART))).unwrap();
    assert_eq!([BOB, CY].map(|id| state(stage, id).0), [0, 0]);
    assert_eq!([BOB, CY].map(|id| stage.find(id).unwrap().1.pose.place.z), [0, 400]);
}
