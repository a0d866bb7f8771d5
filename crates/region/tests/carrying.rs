//! Movement rules and parcels bind all that a commit moves, whatever has caused that.

mod kit;

use kit::{stage::*, town::*, *};
use meridian_region::{Answer, Lead, Operation, Player};
use meridian_world::{
    ControlChange, Data, Edit, Layer, Movement, ObjectId, Patch, Pose, Refusal, Rotation, Tenure,
};

const CART: u64 = ADA + 1;
const POLE: u64 = ADA + 2;

fn turn(yaw: u16) -> Edit {
    Edit::Update(Patch { rotation: Some(Rotation { yaw, ..NORTH }), ..Patch::default() })
}

fn step_off() -> Edit {
    Edit::Update(Patch::detach())
}

/// Ada has a cart and a pole, and these players sit in the cart.
fn town_with_riders(riders: &[u64]) -> Town {
    let mut town = Town::new();
    [CART, POLE].into_iter().for_each(|id| town.by(ADA, id, create(100)).unwrap());
    riders.iter().for_each(|&it| town.by(it, it, hang(CART, 0)).unwrap());
    town
}

#[test]
fn a_passengers_own_rule_binds_though_the_driver_is_aboard() {
    for (rule, has_caps) in [(HALTED, true), (HALTED, false), (WALKING, true), (WALKING, false)] {
        let town = &mut Town { has_caps, ..town_with_riders(&[ADA, BOB]) };
        town.service(BOB, limit(rule));
        town.by(ADA, CART, go(120)).unwrap();
        assert_eq!(town.x_m(BOB), 100);
        town.service(BOB, hang(CART, 0));
        assert_eq!(town.by(ADA, CART, go(140)), Err(Refusal::TooFast));
    }
}

#[test]
fn a_vehicles_speed_still_takes_the_place_of_a_passengers() {
    let town = &mut town_with_riders(&[ADA, BOB]);
    town.service(BOB, limit(WALKING));
    town.service(
        CART,
        limit(Movement { top_speed_mm_per_s: Some(20_000), forbids_teleports: false }),
    );
    town.by(ADA, CART, go(200)).unwrap();
    town.by(ADA, CART, go(900)).unwrap();
    assert_eq!(town.x_m(BOB), 200);
}

#[test]
fn a_vehicle_gets_no_second_allowance_when_its_driver_boards() {
    let town = &mut town_with_riders(&[]);
    town.service(CART, limit(WALKING));
    town.by(ADA, ADA, go(105)).unwrap();
    town.second += 10;
    town.by(ADA, CART, go(105)).and(town.by(ADA, ADA, hang(CART, 0))).unwrap();
    assert_eq!(town.by(ADA, CART, go(109)), Err(Refusal::TooFast));
}

#[test]
fn a_login_swings_nobody_for_free() {
    let town = &mut town_with_riders(&[BOB]);
    town.by(ADA, ADA, go(500)).and(town.by(ADA, CART, hang(ADA, -400))).unwrap();
    [ADA, BOB].into_iter().for_each(|it| town.service(it, limit(WALKING)));
    town.by(ADA, ADA, Edit::Login(Pose { rotation: NORTH, ..pose(7) }, Data::default())).unwrap();
    assert_eq!([ADA, BOB].map(|id| town.x_m(id)), [500, 100]);
}

#[test]
fn nor_does_a_turn_swing_what_a_guest_holds_past_its_rule() {
    let town = &mut Town { has_caps: false, ..town_with_riders(&[]) };
    town.by(BOB, BOB, hang(CART, 300)).unwrap();
    [limit(WALKING), hang(BOB, 0)].into_iter().for_each(|it| town.service(GEM, it));
    town.by(ADA, CART, turn(16_384)).unwrap();
    assert_eq!(town.x_m(BOB), 400);
}

#[test]
fn a_stowaway_that_has_spent_its_allowance_holds_nobody_up() {
    let town = &mut town_with_riders(&[]);
    town.by(BOB, BOB, hang(CART, 50)).unwrap();
    town.by(ADA, CART, turn(10_000)).and(town.by(ADA, CART, go(110))).unwrap();
    assert_eq!(town.x_m(BOB), 128);
}

#[test]
fn a_vehicle_that_is_put_back_takes_along_no_passenger_who_is_held_to_a_speed() {
    for bound in [Some(300), Some(GEM), None] {
        let (town, eve) =
            (&mut Town { has_caps: bound.is_none(), ..town_with_riders(&[ADA]) }, 300);
        town.give_bob(103);
        town.by(eve, eve, login(100)).and(town.by(eve, eve, hang(CART, 0))).unwrap();
        town.service(GEM, hang(eve, -9));
        let rule = Movement { top_speed_mm_per_s: None, ..WALKING };
        bound.into_iter().for_each(|it| town.service(it, limit(rule)));
        town.by(ADA, CART, go(104)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
        assert_eq!([CART, eve].map(|id| town.x_m(id)), [100, 104]);
    }
}

#[test]
fn nor_does_a_thing_take_a_slow_part_back_to_where_that_never_was() {
    for has_parcel_first in [true, false] {
        let town = &mut town_with_riders(&[]);
        if has_parcel_first {
            town.give_bob(501);
        }
        [go(500), limit(WALKING), lend_to(ADA)].into_iter().for_each(|it| town.service(GEM, it));
        town.by(ADA, POLE, hang(ADA, 0)).and(town.by(ADA, ADA, go(500))).unwrap();
        town.as_holder(GEM, Patch::attach(ObjectId(POLE))).unwrap();
        town.give_bob(501);
        town.by(ADA, ADA, go(502)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
        assert_eq!(town.x_m(POLE), 500);
    }
}

#[test]
fn a_turn_just_after_a_long_drive_parks_nothing_on_a_parcel() {
    let town = &mut town_with_riders(&[ADA]);
    town.give_bob(2500);
    let [(writer, drive), (_, swerve)] = [go(2510), turn(100)].map(|edit| {
        town.stage.sequence += 1;
        town.stage.player = Some(town.player(ADA));
        town.stage.request(CART, edit, Lead::Unknown)
    });
    commit(&mut town.stage.regions[0], &batch(writer, [drive, swerve.clone()]));
    settle(&mut town.stage.regions);
    serve(&mut town.stage.regions, writer, swerve);
    assert_eq!((town.x_m(CART), town.read(CART).pose.rotation.yaw), (2510, 100));
    town.by(ADA, ADA, step_off()).unwrap();
    assert_eq!(town.x_m(CART), 100);
}

#[test]
fn a_thing_that_a_service_turns_as_it_changes_hands_goes_back_and_keeps_that_turn() {
    let town = &mut Town::new();
    town.give_bob(110);
    town.service(GEM, hang(ADA, 0));
    town.by(ADA, ADA, go(120)).unwrap();
    let Edit::Update(loan) = lend_to(BOB) else { unreachable!() };
    town.service(GEM, Edit::Update(Patch { rotation: Some(NORTH), ..loan }));
    assert_eq!((town.x_m(GEM), town.read(GEM).pose.rotation), (100, NORTH));
}

#[test]
fn a_holder_may_turn_a_door_that_stands_on_a_parcel() {
    let town = &mut Town::new();
    town.give_bob(90);
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch { rotation: Some(NORTH), ..Patch::default() }).unwrap();
    assert_eq!(town.as_holder(GEM, to(101)), Err(Refusal::OnParcel));
}

#[test]
fn a_passenger_puts_a_laden_thing_down_over_a_border() {
    let town = &mut town_with_riders(&[]);
    town.give_bob(1010);
    town.by(ADA, ADA, hang(GEM, 0)).and(town.by(ADA, CART, hang(ADA, 0))).unwrap();
    town.by(ADA, POLE, hang(CART, 2)).unwrap();
    town.service(GEM, go(999));
    let put_down = |x_m| Edit::Update(Patch { place: to(x_m).place, ..Patch::detach() });
    assert_eq!(town.by(ADA, CART, put_down(1009)), Err(Refusal::OnParcel));
    town.by(ADA, CART, put_down(1001)).unwrap();
}

#[test]
fn a_player_lets_go_of_a_thing_beyond_the_edge_whose_part_would_be_shifted_onto_a_parcel() {
    let town = &mut town_with_riders(&[]);
    town.give_bob(5);
    town.by(ADA, ADA, go(1)).unwrap();
    [go(1), lend_to(ADA)].into_iter().for_each(|it| town.service(GEM, it));
    let Edit::Update(fly) = hang(ADA, -9) else { unreachable!() };
    town.as_holder(GEM, fly).unwrap();
    town.service(POLE, hang(GEM, 10));
    let tenure = Tenure { avatar: ObjectId(ADA), term: town.read(GEM).data.extras().control.term };
    town.by(ADA, GEM, extras(|it| it.control = Some(ControlChange::Release(tenure)))).unwrap();
    assert_eq!([GEM, POLE].map(|id| town.x_m(id)), [0, 2]);
}

#[test]
fn a_sale_glues_nothing_to_its_holders_hand() {
    let town = &mut Town::new();
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch::attach(ObjectId(ADA))).unwrap();
    town.service(GEM, sell_to(Some("bob")));
    let take_back = ControlChange::Set { holder: None, is_claimable: false };
    town.service(GEM, extras(|it| it.control = Some(take_back)));
    assert_eq!(town.x_m(GEM), 100);
}

#[test]
fn a_vehicle_that_is_sold_on_its_buyers_parcel_stays_there() {
    for (buyer, x_m) in [("bob", 115), ("eve", 100)] {
        let town = &mut town_with_riders(&[ADA]);
        town.give_bob(110);
        town.by(ADA, CART, go(115)).unwrap();
        town.service(CART, sell_to(Some(buyer)));
        town.by(ADA, ADA, step_off()).unwrap();
        assert_eq!(town.x_m(CART), x_m);
    }
}

#[test]
fn what_a_player_holds_without_having_picked_it_up_is_not_left_on_the_first_parcel() {
    let town = &mut Town::new();
    town.service(ADA, login(100));
    town.service(GEM, hang(ADA, 0));
    town.by(ADA, ADA, login(100)).unwrap();
    town.give_bob(110);
    town.by(ADA, ADA, go(120)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!(town.x_m(GEM), 100);
}

#[test]
fn a_part_that_falls_off_a_hidden_thing_stays_out_of_its_sellers_reach() {
    let take_back = ControlChange::Set { holder: None, is_claimable: false };
    for is_lent in [false, true] {
        let (town, bell) = (&mut town_with_riders(&[]), ADA + 3);
        town.by(ADA, bell, create(100)).and(town.by(ADA, bell, hang(POLE, 0))).unwrap();
        town.by(ADA, POLE, hang(CART, 0)).unwrap();
        for edit in [sell_to(Some("bob")), extras(|it| it.layer = Some(Layer(7))), go(2500)] {
            town.service(CART, edit);
        }
        if is_lent {
            town.service(POLE, lend_to(BOB));
            town.service(POLE, extras(|it| it.control = Some(take_back)));
        } else {
            town.by(BOB, CART, Edit::Delete).unwrap();
        }
        // Her session gives her another's object only if she sees it.
        let fell_from = |town: &mut Town, id| {
            let answer = serve(&mut town.stage.regions, 1, Operation::Read(ObjectId(id)));
            let Answer::Read(Some(found)) = answer else { panic!("{answer:?}") };
            found.fell_from
        };
        for id in [POLE, bell] {
            assert_eq!(fell_from(town, id), Some("bob".into()));
            assert_eq!(town.by(ADA, id, hang(ADA, 0)), Err(Refusal::NotOwner));
        }
        town.service(POLE, extras(|it| it.layer = Some(Layer::PUBLIC)));
        assert_eq!(fell_from(town, POLE), None);
        town.by(ADA, POLE, Edit::DeleteWithChildren).unwrap();
    }
}

#[test]
fn a_fallen_part_is_not_said_to_be_anothers_when_its_players_layers_may_be_unknown() {
    for veto in [Refusal::Unavailable, Refusal::Forbidden] {
        let town = &mut town_with_riders(&[]);
        town.by(ADA, POLE, hang(CART, 0)).unwrap();
        for edit in [sell_to(Some("bob")), extras(|it| it.layer = Some(Layer(7))), go(2500)] {
            town.service(CART, edit);
        }
        town.by(BOB, CART, Edit::Delete).unwrap();
        let mut send = |avatar, veto, layers: &[Layer]| {
            let layers = layers.iter().copied().collect();
            town.stage.player = Some(Player { layers, ..town.player(avatar) });
            let (writer, mut operation) = town.stage.request(POLE, turn(1), Lead::Unknown);
            let Operation::Change(it) = &mut operation else { unreachable!() };
            (it.sequence, it.veto) = (1000, veto);
            serve(&mut town.stage.regions, writer, operation).outcome().unwrap().0
        };
        assert_eq!(send(ADA, Some(veto), &[]), Err(veto));
        // A retry through a server that knows her layers gets the same answer.
        assert_eq!(send(ADA, None, &[Layer(7)]), Err(veto));
        // Anyone else is answered as for an unused id.
        assert_eq!(send(BOB, Some(veto), &[]), Err(Refusal::NotOwner));
    }
}

#[test]
fn a_driver_that_sits_on_a_guest_moves_no_halted_vehicle() {
    let town = &mut town_with_riders(&[BOB]);
    town.service(ADA, hang(BOB, 0));
    town.service(CART, limit(Movement { forbids_teleports: true, ..HALTED }));
    assert_eq!(town.by(ADA, CART, go(150)), Err(Refusal::TooFast));
}

#[test]
fn a_slow_part_goes_back_no_farther_than_where_a_service_hung_it_or_slowed_it() {
    for edits in [[limit(WALKING), hang(POLE, 0)], [hang(POLE, 0), limit(WALKING)]] {
        let town = &mut Town { has_caps: false, ..town_with_riders(&[]) };
        town.give_bob(401);
        town.by(ADA, POLE, hang(ADA, 0)).and(town.by(ADA, ADA, go(400))).unwrap();
        edits.into_iter().for_each(|it| town.service(GEM, it));
        town.stage.regions.iter_mut().for_each(|it| wait(it, 1));
        town.by(ADA, ADA, go(402)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
        assert_eq!(town.x_m(POLE), 400);
    }
}

#[test]
fn lifting_a_parts_rule_gives_its_thing_no_new_place_to_go_back_to() {
    let town = &mut Town { has_caps: false, ..town_with_riders(&[]) };
    town.give_bob(401);
    [hang(POLE, 0), limit(WALKING)].into_iter().for_each(|it| town.service(GEM, it));
    town.by(ADA, POLE, hang(ADA, 0)).unwrap();
    town.service(ADA, go(400));
    town.service(GEM, limit(Movement::NONE));
    town.service(ADA, go(402));
    town.service(ADA, Edit::Delete);
    assert_eq!(town.x_m(POLE), 100);
}

#[test]
fn a_thing_that_is_put_at_the_edge_takes_no_slow_part_along() {
    let town = &mut Town { has_caps: false, ..town_with_riders(&[]) };
    town.by(ADA, POLE, hang(ADA, -110)).unwrap();
    [hang(POLE, 110), limit(WALKING)].into_iter().for_each(|it| town.service(GEM, it));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!([POLE, GEM].map(|it| town.x_m(it)), [0, 100]);
}

#[test]
fn a_vehicle_that_only_forbids_teleports_goes_as_fast_as_its_driver() {
    let town = &mut town_with_riders(&[ADA]);
    town.service(CART, limit(Movement { top_speed_mm_per_s: None, forbids_teleports: true }));
    town.service(ADA, limit(Movement { top_speed_mm_per_s: Some(30_000), ..Movement::NONE }));
    for second in 1..30 {
        town.second += 1;
        assert_eq!(town.by(ADA, CART, go(100 + 20 * second)), Ok(()));
    }
}

#[test]
fn a_sold_vehicle_stays_on_a_parcel_that_its_buyer_is_given_afterwards() {
    let town = &mut town_with_riders(&[ADA]);
    assert!(town.rule(2, 1, parcel(500, Some(&[]))));
    town.by(ADA, CART, go(510)).unwrap();
    town.service(CART, sell_to(Some("bob")));
    assert!(town.rule(2, 2, parcel(500, Some(&["bob"]))));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!(town.x_m(CART), 510);
}

#[test]
fn its_player_may_still_delete_it_and_may_move_it_if_she_has_its_layer() {
    for has_layer in [false, true] {
        let town = &mut town_with_riders(&[]);
        town.by(ADA, POLE, hang(CART, 0)).unwrap();
        for edit in [sell_to(Some("bob")), extras(|it| it.layer = Some(Layer(7))), Edit::Delete] {
            town.service(CART, edit);
        }
        if has_layer {
            town.service(
                ADA,
                extras(|it| it.access = Some(meridian_world::Access::Grant(Layer(7)))),
            );
        }
        assert_eq!(town.by(ADA, POLE, go(101)).is_ok(), has_layer);
        town.by(ADA, POLE, Edit::Delete).unwrap();
    }
}

#[test]
fn a_thing_that_was_sold_elsewhere_is_not_left_on_its_buyers_parcel() {
    let town = &mut town_with_riders(&[]);
    town.give_bob(500);
    town.by(ADA, POLE, hang(ADA, 0)).unwrap();
    town.service(POLE, sell_to(Some("bob")));
    town.by(ADA, ADA, go(510)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!(town.x_m(POLE), 100);
}

#[test]
fn a_slow_part_that_a_service_hangs_on_a_pack_inside_a_parcel_does_not_go_back_with_that() {
    let town = &mut town_with_riders(&[]);
    town.give_bob(500);
    town.by(ADA, POLE, hang(ADA, 0)).and(town.by(ADA, ADA, go(510))).unwrap();
    [go(505), limit(WALKING), hang(POLE, 0)].into_iter().for_each(|it| town.service(GEM, it));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!([POLE, GEM].map(|it| town.x_m(it)), [100, 505]);
}

/// Ada has carried her pole from 100 m onto Bob's parcel, with her cart hanging from it.
fn town_with_a_pack_on_a_parcel() -> Town {
    let mut town = Town { has_caps: false, ..town_with_riders(&[]) };
    town.give_bob(500);
    town.by(ADA, POLE, hang(ADA, 0)).and(town.by(ADA, CART, hang(POLE, 0))).unwrap();
    town.by(ADA, ADA, go(510)).unwrap();
    town
}

#[test]
fn nor_does_one_that_is_slowed_there_whatever_its_player_then_does_with_the_pack() {
    for (id, parent) in [(CART, POLE), (POLE, ADA)] {
        let town = &mut town_with_a_pack_on_a_parcel();
        town.service(CART, limit(Movement { top_speed_mm_per_s: None, ..WALKING }));
        town.by(ADA, ADA, go(if id == CART { 499 } else { 510 })).unwrap();
        town.by(ADA, id, hang(parent, -1)).and(town.by(ADA, ADA, go(515))).unwrap();
        town.by(ADA, ADA, Edit::Delete).unwrap();
        assert_eq!([POLE, CART].map(|it| town.x_m(it)), [100, 510]);
    }
}

#[test]
fn a_part_that_is_sold_on_its_buyers_parcel_stays_when_the_sellers_pack_goes_back() {
    for is_a_tenant_yet in [true, false] {
        let town = &mut town_with_a_pack_on_a_parcel();
        town.service(CART, sell_to(Some(if is_a_tenant_yet { "bob" } else { "cy" })));
        assert!(town.rule(2, 2, parcel(500, Some(&["bob", "cy"]))));
        town.by(ADA, ADA, go(510 + u32::from(is_a_tenant_yet))).unwrap();
        town.by(ADA, ADA, Edit::Delete).unwrap();
        assert_eq!([POLE, CART].map(|it| town.x_m(it)), [100, 510]);
    }
}

#[test]
fn a_sold_part_stays_on_a_pack_that_is_sold_too_or_has_been_clear_since() {
    let stays_on = |buyer, x_m, then: fn(&mut Town)| {
        let town = &mut town_with_a_pack_on_a_parcel();
        town.service(CART, sell_to(Some(buyer)));
        then(town);
        town.by(ADA, ADA, go(515)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
        assert_eq!((town.x_m(POLE), town.read(CART).data.parent()), (x_m, Some(ObjectId(POLE))));
    };
    stays_on("eve", 100, |_| ());
    stays_on("bob", 510, |town| town.service(POLE, sell_to(Some("bob"))));
    stays_on("eve", 510, |town| {
        [POLE, CART].into_iter().for_each(|it| town.service(it, sell_to(Some("bob"))))
    });
    stays_on("bob", 401, |town| {
        town.by(ADA, ADA, go(400)).and(town.by(ADA, POLE, hang(ADA, 1))).unwrap()
    });
}

#[test]
fn a_part_that_its_borrower_takes_off_a_hidden_thing_stays_out_of_its_sellers_reach() {
    let town = &mut town_with_riders(&[]);
    town.by(ADA, POLE, hang(CART, 0)).unwrap();
    let hide = || extras(|it| it.layer = Some(Layer(7)));
    town.service(BOB, extras(|it| it.access = Some(meridian_world::Access::Grant(Layer(7)))));
    [(BOB, hide()), (CART, hide()), (CART, sell_to(Some("bob")))]
        .into_iter()
        .for_each(|(id, edit)| town.service(id, edit));
    [hang(CART, 1), lend_to(BOB)].into_iter().for_each(|it| town.service(POLE, it));
    town.as_holder(POLE, Patch::attach(ObjectId(BOB))).unwrap();
    let answer = serve(&mut town.stage.regions, 1, Operation::Read(ObjectId(POLE)));
    assert!(matches!(answer, Answer::Read(Some(it)) if it.fell_from == Some("bob".into())));
    let take_back = ControlChange::Set { holder: None, is_claimable: false };
    town.service(POLE, extras(|it| it.control = Some(take_back)));
    assert_eq!(town.by(ADA, POLE, hang(ADA, 0)), Err(Refusal::NotOwner));
}

#[test]
fn a_player_who_is_halted_long_after_her_logout_logs_in_where_she_last_was() {
    let town = &mut Town::new();
    town.by(ADA, ADA, go(1500)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    let home = WIDE.home_of(ObjectId(ADA)).index();
    wait(&mut town.stage.regions[home], 25);
    assert!(town.stage.regions.iter().all(|it| it.has_object(ObjectId(ADA)).is_none()));
    let halt = extras(|it| (it.rules.movement, it.rules.is_for_avatar) = (Some(HALTED), true));
    for (player, edit) in [(None, halt), (Some(town.player(ADA)), login(7))] {
        (town.stage.player, town.stage.sequence) = (player, town.stage.sequence + 1);
        let (writer, change) = town.stage.request(ADA, edit, Lead::Unknown);
        serve_now(&mut town.stage.regions[home], writer, change);
    }
    settle(&mut town.stage.regions);
    assert_eq!(town.x_m(ADA), 1500);
}

#[test]
fn a_vehicle_goes_back_to_where_a_long_drive_ended() {
    let town = &mut town_with_riders(&[ADA]);
    town.give_bob(2500);
    [2490, 2510].into_iter().for_each(|x_m| town.by(ADA, CART, go(x_m)).unwrap());
    town.by(ADA, ADA, step_off()).unwrap();
    assert_eq!(town.x_m(CART), 2490);
}

#[test]
fn a_part_that_its_holder_has_hung_and_then_bought_stays_on_what_is_now_anothers() {
    let town = &mut town_with_riders(&[]);
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch::attach(ObjectId(CART))).unwrap();
    town.service(CART, sell_to(Some("bob")));
    town.service(GEM, sell_to(Some("ada")));
    let take_back = ControlChange::Set { holder: None, is_claimable: false };
    town.service(GEM, extras(|it| it.control = Some(take_back)));
    assert_eq!(town.read(GEM).data.parent(), Some(ObjectId(CART)));
}

#[test]
fn a_thing_that_changes_hands_beyond_the_edge_shifts_no_slow_part_or_rider() {
    let town = &mut Town { has_caps: false, ..town_with_riders(&[]) };
    town.by(ADA, POLE, hang(ADA, -110)).unwrap();
    for id in [GEM, BOB] {
        [hang(POLE, 110), limit(WALKING)].into_iter().for_each(|it| town.service(id, it));
    }
    town.service(POLE, lend_to(BOB));
    assert_eq!([POLE, GEM, BOB].map(|it| town.x_m(it)), [0, 100, 100]);
}

#[test]
fn what_falls_from_the_hand_of_a_rider_who_is_left_behind_goes_back_too() {
    let (town, eve) = (&mut Town { has_caps: false, ..town_with_riders(&[ADA]) }, 300);
    assert!(town.rule(2, 1, parcel(5, Some(&[]))));
    town.by(eve, eve, login(100)).and(town.by(eve, eve, hang(CART, -20))).unwrap();
    town.service(GEM, hang(eve, 20));
    town.by(ADA, CART, go(10)).unwrap();
    town.service(GEM, limit(WALKING));
    town.by(ADA, ADA, step_off()).unwrap();
    assert_eq!([CART, eve, GEM].map(|it| town.x_m(it)), [100, 0, 100]);
}

/// Ada has carried her pole from 100 m onto Bob's parcel. There a service has hung her cart on it, which stood at
/// 495 m with a slow gem.
fn town_with_a_stand_on_a_pack() -> Town {
    let mut town = Town { has_caps: false, ..town_with_riders(&[]) };
    town.give_bob(500);
    town.by(ADA, POLE, hang(ADA, 0)).and(town.by(ADA, ADA, go(501))).unwrap();
    town.service(CART, go(495));
    let slow = limit(Movement { top_speed_mm_per_s: None, ..WALKING });
    [hang(CART, 0), slow, lend_to(ADA)].into_iter().for_each(|it| town.service(GEM, it));
    town.service(CART, hang(POLE, 0));
    town
}

#[test]
fn a_slow_part_that_a_service_moves_within_a_pack_keeps_its_own_way_back() {
    for (moved, x_m) in [(hang(POLE, 0), 495), (hang(POLE, -3), 498), (hang(CART, -200), 301)] {
        let town = &mut town_with_a_stand_on_a_pack();
        town.service(GEM, moved);
        town.by(ADA, ADA, Edit::Delete).unwrap();
        assert_eq!([POLE, CART, GEM].map(|it| town.x_m(it)), [100, 495, x_m]);
    }
}

#[test]
fn nor_does_its_player_send_it_home_by_moving_it_within_the_pack() {
    let town = &mut town_with_a_stand_on_a_pack();
    town.by(ADA, ADA, go(499)).unwrap();
    town.as_holder(GEM, Patch::attach(ObjectId(POLE))).unwrap();
    town.by(ADA, ADA, go(501)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!((town.x_m(POLE), town.read(GEM).data.parent()), (499, Some(ObjectId(POLE))));
}

#[test]
fn a_change_of_owner_ends_the_holders_term_unless_it_names_control() {
    let town = &mut town_with_riders(&[]);
    town.service(GEM, sell_to(Some("ada")));
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch::attach(ObjectId(ADA))).unwrap();
    let holder = |town: &Town| town.read(GEM).data.extras().control.holder;
    town.service(GEM, sell_to(Some("ada")));
    assert_eq!(holder(town), Some(ObjectId(ADA)));

    let term = town.read(GEM).data.extras().control.term;
    let kept = ControlChange::Use(meridian_world::Tenure { avatar: ObjectId(ADA), term });
    town.service(GEM, extras(|it| (it.rules.owner, it.control) = (Some(None), Some(kept))));
    assert_eq!(holder(town), Some(ObjectId(ADA)));

    town.service(GEM, sell_to(Some("bob")));
    assert_eq!((holder(town), town.read(GEM).data.parent()), (None, None));
    town.by(BOB, GEM, hang(BOB, 1)).unwrap();
}
