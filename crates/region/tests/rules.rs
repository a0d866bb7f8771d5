//! Outfits and a game's own rules, on regions too large to know each other's parcels.

mod kit;

use kit::{stage::*, town::*, *};
use meridian_region::RulingCopy;
use meridian_world::{
    Area, Ban, ControlChange, Data, Edit, Extras, ExtrasPatch, Garment, Movement, Object, ObjectId,
    Offset, Outfit, Patch, Pose, Refusal, Reserved, Rotation, RulesPatch, Ruling, SavedRule, Stamp,
    Tenure,
};

#[test]
fn an_outfit_goes_wherever_its_avatar_does_and_what_that_holds_stays_behind() {
    for does_expire in [false, true] {
        let town = &mut Town::new();
        town.by(ADA, ADA, login_with(Extras { outfit: outfit(0..40, 50), ..Extras::NONE }))
            .unwrap();
        town.service(GEM, hang(ADA, 1));
        town.by(ADA, ADA, go(2500)).unwrap();
        assert_eq!(town.read(ADA).data.extras().outfit, outfit(0..40, 50));
        match does_expire {
            true => town.expire(ADA),
            false => town.by(ADA, ADA, Edit::Delete).unwrap(),
        }
        let objects = town.stage.regions.iter().flat_map(|it| scan(it).owned);
        assert_eq!(Vec::from_iter(objects.map(|it| it.id.0)), [BOB, GEM]);
        town.by(ADA, ADA, login(2500)).unwrap();
        assert!(town.read(ADA).data.extras().outfit.is_empty());
    }
}

#[test]
fn an_outfit_is_for_an_avatar_and_cannot_grow_beyond_its_cap_piece_by_piece() {
    let town = &mut Town::new();
    let put_on = |slot, bytes| extras(|it| it.outfit = outfit([slot], bytes));
    assert_eq!(town.edit(GEM, put_on(0, 1)), Err(Refusal::WrongKind));
    town.by(ADA, ADA, put_on(0, 2000)).and(town.by(ADA, ADA, put_on(1, 48))).unwrap();
    assert_eq!(town.by(ADA, ADA, put_on(2, 1)), Err(Refusal::BadOutfit));
    assert_eq!(town.by(BOB, ADA, put_on(0, 1)), Err(Refusal::NotOwner));
    let take_off = extras(|it| it.outfit = Outfit::from_iter([(0, Garment::default())]));
    town.by(ADA, ADA, take_off).unwrap();
    assert_eq!(town.read(ADA).data.extras().outfit, outfit([1], 48));
}

#[test]
fn the_maker_of_an_object_that_has_been_sold_has_no_say_over_it() {
    let (town, sword) = (&mut Town::new(), ADA + 1);
    town.by(ADA, sword, create(100)).and(town.by(ADA, ADA + 2, create(100))).unwrap();
    town.service(sword, sell_to(Some("bob")));
    for x_m in [101, 2500] {
        town.by(BOB, sword, go(x_m)).unwrap();
        for edit in [go(102), hang(ADA, 0), property(1, b"blunt"), Edit::Delete, create(100)] {
            assert_eq!(town.by(ADA, sword, edit), Err(Refusal::NotOwner));
        }
        assert_eq!(town.by(ADA, ADA + 2, hang(sword, 0)), Err(Refusal::Forbidden));
    }
    town.by(BOB, sword, hang(BOB, 0)).unwrap();
    town.service(sword, sell_to(None));
    assert_eq!(town.by(BOB, sword, Edit::Delete), Err(Refusal::NotOwner));
    town.by(ADA, sword, Edit::Delete).unwrap();
}

#[test]
fn nor_can_it_delete_that_along_with_a_parent() {
    let town = &mut Town::new();
    town.by(ADA, ADA + 1, create(100)).and(town.by(ADA, ADA + 2, create(100))).unwrap();
    town.by(ADA, ADA + 2, hang(ADA + 1, 2)).unwrap();
    town.service(ADA + 2, sell_to(Some("bob")));
    town.by(ADA, ADA + 1, Edit::DeleteWithChildren).unwrap();
    assert_eq!(town.x_m(ADA + 2), 102);
}

#[test]
fn nor_board_it_unless_it_is_in_sight() {
    let (town, cart) = (&mut Town::new(), ADA + 1);
    town.by(ADA, cart, create(100)).unwrap();
    town.service(cart, sell_to(Some("bob")));
    let seat = Pose { place: Offset::default().into(), ..pose(0) };
    let login_aboard = Edit::Login(seat, Data::default().with_parent(Some(ObjectId(cart))));
    // It is seen from 5 m.
    for x_m in [105, 2500] {
        town.by(BOB, cart, go(x_m)).unwrap();
        for edit in [hang(cart, 0), login_aboard.clone()] {
            assert_eq!(town.by(ADA, ADA, edit), Err(Refusal::Forbidden));
        }
    }
    town.by(BOB, cart, go(104)).and(town.by(ADA, ADA, hang(cart, 0))).unwrap();
}

#[test]
fn nor_find_it_by_a_part_that_it_has_left_on_it() {
    for is_hung_by_a_service in [false, true] {
        let (town, [cart, tag, bell, hook]) = (&mut Town::new(), [1, 2, 3, 4].map(|it| ADA + it));
        [cart, tag, bell, hook].into_iter().for_each(|id| town.by(ADA, id, create(100)).unwrap());
        town.by(ADA, tag, hang(cart, 0)).and(town.by(ADA, bell, hang(tag, 0))).unwrap();
        if is_hung_by_a_service {
            town.service(tag, hang(cart, 0));
        }
        town.service(cart, sell_to(Some("bob")));
        town.by(BOB, cart, go(140)).unwrap();
        for id in [tag, bell] {
            for edit in [Edit::Update(Patch::detach()), hang(ADA, 0), Edit::Delete] {
                assert_eq!(town.by(ADA, id, edit), Err(Refusal::NotOwner));
            }
            for other in [ADA, hook] {
                assert_eq!(town.by(ADA, other, hang(id, 0)), Err(Refusal::Forbidden));
            }
        }
        town.service(tag, Edit::Update(Patch { place: to(100).place, ..Patch::detach() }));
        town.by(ADA, tag, Edit::DeleteWithChildren).unwrap();
    }
}

#[test]
fn the_same_holds_for_what_has_gone_back_to_the_game_and_for_a_part_that_is_only_held() {
    let (town, tag, cup) = (&mut Town::new(), ADA + 1, GEM + 1);
    town.service(GEM, sell_to(Some("ada")));
    [create(100), lend_to(ADA)].into_iter().for_each(|edit| town.service(cup, edit));
    town.by(ADA, tag, create(100)).and(town.by(ADA, tag, hang(GEM, 0))).unwrap();
    town.as_holder(cup, Patch::attach(ObjectId(GEM))).unwrap();
    town.service(GEM, sell_to(None));
    assert_eq!(town.by(ADA, tag, Edit::Update(Patch::detach())), Err(Refusal::NotOwner));
    assert_eq!(town.as_holder(cup, Patch::attach(ObjectId(ADA))), Err(Refusal::Forbidden));
}

#[test]
fn nor_does_a_lent_part_of_its_own_fall_off_and_show_the_place() {
    for (is_sold, does_expire) in [(true, false), (true, true), (false, false), (false, true)] {
        let (town, [cart, tag]) = (&mut Town::new(), [ADA + 1, ADA + 2]);
        [cart, tag].into_iter().for_each(|id| town.by(ADA, id, create(100)).unwrap());
        town.service(tag, lend_to(ADA));
        town.as_holder(tag, Patch::attach(ObjectId(cart))).unwrap();
        let term = town.read(tag).data.extras().control.term;
        let release = |mut patch: Patch| {
            let tenure = Tenure { avatar: ObjectId(ADA), term };
            patch.extras.get_or_insert_default().control = Some(ControlChange::Release(tenure));
            Edit::Update(patch)
        };
        if is_sold {
            town.service(cart, sell_to(Some("bob")));
        }
        match does_expire {
            true => {
                if is_sold {
                    for patch in [Patch::detach(), Patch::move_to_offset(Offset::new(9, 0, 0))] {
                        assert_eq!(town.by(ADA, tag, release(patch)), Err(Refusal::Forbidden));
                    }
                }
                town.by(ADA, ADA, Edit::Delete).unwrap();
                let mut commands =
                    vec![(town.stage.find(tag).unwrap().0, absence_of(ObjectId(ADA)))];
                while let Some((at, command)) = commands.pop() {
                    commands
                        .extend(commit(&mut town.stage.regions[at.index()], &command).passed_on);
                }
            }
            false => town.by(ADA, tag, release(Patch::default())).unwrap(),
        }
        let tag = town.read(tag).data;
        assert_eq!(tag.extras().control.holder, None);
        assert_eq!(tag.parent(), is_sold.then_some(ObjectId(cart)));
    }
}

#[test]
fn only_a_rider_that_is_capped_now_is_let_off_a_seat_beyond_the_land() {
    let slow = Movement { forbids_teleports: false, ..WALKING };
    for (past, is_let_off) in
        [("a slow car", false), ("a lifted rule", false), ("a new rule", true), ("caps", true)]
    {
        let (town, [cart, seat], eve) = (&mut Town::new(), [GEM + 1, GEM + 2], 300);
        town.has_caps = past == "caps";
        town.by(eve, eve, login(10)).and(town.by(eve, eve + 1, create(10))).unwrap();
        town.by(eve, eve, hang(eve + 1, 0)).unwrap();
        match past {
            "a slow car" => town.service(eve + 1, limit(slow)),
            "a lifted rule" => town.service(eve, limit(slow)),
            _ => {}
        }
        town.by(eve, eve + 1, go(11)).unwrap();
        [cart, seat].into_iter().for_each(|id| town.service(id, create(10)));
        town.service(seat, hang(cart, -40));
        town.service(eve, hang(seat, 50));
        town.service(eve, limit(if past == "a new rule" { slow } else { Movement::NONE }));
        town.service(cart, Edit::Delete);
        let expected = if is_let_off { (0, [20_000, 50_000]) } else { (seat, [50_000, 0]) };
        let (_, parent, place) = town.stage.at(eve).unwrap();
        assert_eq!((parent, place), expected, "{past}");
    }
}

#[test]
fn a_buyer_has_the_object_and_not_its_id() {
    let town = &mut Town::new();
    town.service(GEM, sell_to(Some("bob")));
    town.by(BOB, BOB, Edit::Delete).and(town.by(BOB, BOB, login(100))).unwrap();
    town.by(BOB, GEM, Edit::Delete).unwrap();
    for (id, edit) in [(GEM, create(100)), (GEM, go(100)), (GEM + 1, go(100))] {
        assert_eq!(town.by(BOB, id, edit), Err(Refusal::NotOwner));
    }
}

#[test]
fn neither_an_owner_nor_a_holder_sets_a_reserved_field() {
    let town = &mut Town::new();
    let reserved =
        Reserved { data: true, size: true, outfit: true, properties: 1 << 63, ..Reserved::NONE };
    town.by(ADA, ADA + 1, create(100)).unwrap();
    town.service(GEM, lend_to(ADA));
    for id in [ADA, ADA + 1, GEM] {
        town.service(id, extras(|it| it.rules.reserved = Some(reserved)));
        let mut update = |patch| match id {
            GEM => town.as_holder(id, patch),
            _ => town.by(ADA, id, Edit::Update(patch)),
        };
        update(to(1500)).and(update(Patch::of_properties([(62, &b"free"[..])]))).unwrap();
        for patch in [
            Patch::of_properties([(63, &b"rich"[..])]),
            Patch::of_properties([(63, &b""[..])]),
            Patch { size_mm: Some(1), ..to(1501) },
            Patch { data: Some(b"gold"[..].into()), ..Patch::default() },
            ExtrasPatch { outfit: outfit([0], 1), ..ExtrasPatch::default() }.into(),
        ] {
            assert_eq!(update(patch), Err(Refusal::Reserved));
        }
    }
}

#[test]
fn no_login_sheds_or_forges_a_reserved_field() {
    for absence in ["none", "a logout", "an expiry", "a long one"] {
        let town = &mut Town::new();
        let reserved = Reserved { size: true, properties: 0b110, ..Reserved::NONE };
        town.service(ADA, extras(|it| it.rules.reserved = Some(reserved)));
        town.service(ADA, property(1, b"wounded"));
        town.by(ADA, ADA, go(1500)).unwrap();
        match absence {
            "none" => {}
            "an expiry" => town.expire(ADA),
            _ => town.by(ADA, ADA, Edit::Delete).unwrap(),
        }
        if absence == "a long one" {
            for _ in 0..3 {
                town.stage.regions.iter_mut().for_each(|it| wait(it, 30));
                settle(&mut town.stage.regions);
            }
            assert!(matches!(town.rules()[..], [SavedRule::Avatar(ObjectId(ADA), _)]));
            continue;
        }
        let properties = [1, 2, 3].into_iter().map(|number| (number, &b"forged"[..])).collect();
        let data = Data::default().with_extras(Extras { properties, ..Extras::NONE });
        town.by(ADA, ADA, Edit::Login(Pose { size_mm: 1, ..pose(100) }, data)).unwrap();
        let Object { pose, data, .. } = town.read(ADA);
        let properties = Vec::from_iter(data.extras().properties.iter());
        assert_eq!(properties, [(1, &b"wounded"[..]), (3, b"forged")], "{absence}");
        assert_eq!((pose.size_mm, data.extras().rules.reserved), (100, reserved));
    }
}

#[test]
fn a_service_sets_rules_for_an_avatar_before_its_first_login() {
    let (town, newcomer) = (&mut Town::new(), 300);
    let rules = RulesPatch { movement: Some(HALTED), is_for_avatar: true, ..RulesPatch::default() };
    let patch =
        Patch { place: to(2500).place, ..ExtrasPatch { rules, ..Default::default() }.into() };
    assert_eq!(town.edit(newcomer, limit(HALTED)), Err(Refusal::UnknownId));
    town.service(newcomer, Edit::Update(patch));
    town.by(newcomer, newcomer, login(100)).unwrap();
    assert_eq!(town.x_m(newcomer), 2500);
}

#[test]
fn a_top_speed_takes_the_place_of_the_clusters_across_a_border() {
    let town = &mut Town::new();
    town.by(ADA, ADA, go(997)).unwrap();
    town.service(ADA, limit(WALKING));
    town.by(ADA, ADA, go(1002)).unwrap();
    assert_eq!(town.by(ADA, ADA, go(1003)), Err(Refusal::TooFast));
    town.second += 1;
    town.by(ADA, ADA, go(1003)).unwrap();
    town.service(ADA, limit(Movement { top_speed_mm_per_s: Some(100_000), ..WALKING }));
    town.second += 1;
    assert_eq!(town.by(ADA, ADA, go(1104)), Err(Refusal::TooFast));
    town.by(ADA, ADA, go(1103)).unwrap();
}

#[test]
fn a_halted_avatar_gets_away_by_no_login_vehicle_or_friend() {
    let town = &mut Town::new();
    town.by(ADA, ADA + 1, create(100)).and(town.by(BOB, BOB + 1, create(100))).unwrap();
    town.service(ADA, limit(HALTED));
    for edit in [go(101), hang(ADA + 1, 0), hang(BOB + 1, 0)] {
        assert_eq!(town.by(ADA, ADA, edit), Err(Refusal::TooFast));
    }
    town.by(ADA, ADA, Edit::Update(Patch { rotation: Some(NORTH), ..to(100) })).unwrap();
    town.by(ADA, ADA, login(2500)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    town.by(ADA, ADA, login(1500)).unwrap();
    assert_eq!(town.x_m(ADA), 100);

    // She was aboard before she was halted.
    for (driver, outcome) in [(ADA, Err(Refusal::TooFast)), (BOB, Ok(()))] {
        town.service(ADA, limit(Movement::NONE));
        town.by(ADA, ADA, hang(driver + 1, 0)).unwrap();
        town.service(ADA, limit(HALTED));
        assert_eq!(town.by(driver, driver + 1, go(105)), outcome);
    }
    assert_eq!(town.x_m(ADA), 100);
}

#[test]
fn a_vehicle_has_its_own_top_speed_even_when_it_is_carried() {
    let (town, car) = (&mut Town::new(), ADA + 1);
    town.by(ADA, car, create(100)).and(town.by(ADA, ADA, hang(car, 0))).unwrap();
    town.service(ADA, limit(WALKING));
    assert_eq!(town.by(ADA, car, go(200)), Err(Refusal::TooFast));
    town.service(car, limit(Movement { top_speed_mm_per_s: Some(20_000), ..WALKING }));
    town.by(ADA, car, go(200)).unwrap();
    assert_eq!(town.by(ADA, car, go(201)), Err(Refusal::TooFast));

    town.service(ADA, limit(Movement::NONE));
    town.by(ADA, ADA, Edit::Update(Patch::detach())).and(town.by(ADA, car, hang(ADA, 0))).unwrap();
    assert_eq!(town.by(ADA, ADA, go(900)), Err(Refusal::TooFast));
}

#[test]
fn a_services_move_stands_until_the_client_has_acknowledged_just_that_one() {
    let town = &mut Town::new();
    town.by(ADA, ADA, login_with(Extras { acknowledges_moves: true, ..Extras::NONE })).unwrap();
    let [first, second] = [1500, 2500].map(|x_m| {
        town.service(ADA, go(x_m));
        extras(|it| it.acknowledged_move = Some(town.read(ADA).version))
    });
    town.by(ADA, ADA, first).and(town.by(ADA, ADA, property(0, b"waving"))).unwrap();
    for edit in [go(101), hang(GEM, 0)] {
        assert_eq!(town.by(ADA, ADA, edit), Err(Refusal::Moved));
    }
    town.by(ADA, ADA, second).and(town.by(ADA, ADA, go(2501))).unwrap();

    // An older client would never acknowledge it.
    town.service(BOB, go(2500));
    town.by(BOB, BOB, go(2501)).unwrap();
}

#[test]
fn a_stranger_puts_nothing_on_a_parcel_from_near_or_far() {
    for x_m in [200, 990, 1100, 2900] {
        let town = &mut Town::new();
        town.give_bob(x_m);
        for (player, outcome) in [(ADA, Err(Refusal::OnParcel)), (BOB, Ok(()))] {
            town.by(player, player + 1, create(100)).unwrap();
            town.by(player, player + 2, create(100)).unwrap();
            town.by(player, player + 2, hang(player, 0)).unwrap();
            let throw = Edit::Update(Patch { place: to(x_m + 20).place, ..Patch::detach() });
            assert_eq!(town.by(player, player + 1, go(x_m + 15)), outcome, "{x_m}");
            assert_eq!(town.by(player, player + 2, throw), outcome, "{x_m}");
            assert_eq!(town.by(player, player + 3, create(x_m)), outcome, "{x_m}");
        }
        assert_eq!((town.x_m(ADA + 1), town.stage.at(ADA + 2).unwrap().1), (100, ADA));
        assert_eq!(town.stage.find(ADA + 3), None);
        town.by(ADA, ADA + 1, go(x_m + 21)).and(town.by(ADA, ADA + 3, create(x_m - 1))).unwrap();
        town.service(ADA + 1, go(x_m));
        town.by(ADA, ADA + 1, property(0, b"lit")).and(town.by(ADA, ADA + 1, go(100))).unwrap();
    }
}

#[test]
fn nor_does_it_reach_in_with_a_child() {
    let (town, pole, sign) = (&mut Town::new(), ADA + 1, ADA + 2);
    town.give_bob(1000);
    town.by(ADA, pole, create(950)).and(town.by(ADA, sign, create(950))).unwrap();
    assert_eq!(town.by(ADA, sign, hang(pole, 55)), Err(Refusal::OnParcel));
    town.by(ADA, sign, hang(pole, -55)).unwrap();
    let about_turn =
        Patch { rotation: Some(Rotation { yaw: 32_768, ..NORTH }), ..Patch::default() };
    for edit in [Edit::Update(about_turn), go(1060)] {
        assert_eq!(town.by(ADA, pole, edit), Err(Refusal::OnParcel));
    }
}

#[test]
fn what_a_stranger_carries_or_drives_onto_a_parcel_goes_back_when_it_is_left_there() {
    for end in ["a logout", "an expiry"] {
        let (town, car, bag) = (&mut Town::new(), ADA + 1, ADA + 2);
        town.give_bob(1000);
        town.by(ADA, car, create(990)).and(town.by(ADA, bag, create(990))).unwrap();
        town.by(ADA, ADA, hang(car, 0)).and(town.by(ADA, bag, hang(ADA, 0))).unwrap();
        town.by(ADA, car, go(995)).and(town.by(ADA, car, go(1010))).unwrap();
        assert_eq!(town.by(ADA, bag, Edit::Update(Patch::detach())), Err(Refusal::OnParcel));
        match end {
            "an expiry" => town.expire(ADA),
            _ => town.by(ADA, ADA, Edit::Delete).unwrap(),
        }
        assert_eq!([car, bag].map(|id| town.x_m(id)), [995, 990], "{end}");
    }
}

#[test]
fn so_does_a_vehicle_whose_driver_steps_off() {
    let (town, car) = (&mut Town::new(), ADA + 1);
    town.give_bob(110);
    town.by(ADA, car, create(100)).and(town.by(ADA, ADA, hang(car, 0))).unwrap();
    town.by(ADA, car, go(115)).unwrap();
    let driven = town.read(car).version;
    town.by(ADA, ADA, Edit::Update(Patch::detach())).unwrap();
    assert_eq!([ADA, car].map(|id| town.x_m(id)), [115, 100]);
    assert_eq!(town.read(car).version, driven.next());
}

#[test]
fn unless_a_service_has_moved_it_there() {
    let (town, car) = (&mut Town::new(), ADA + 1);
    town.give_bob(110);
    town.by(ADA, car, create(100)).and(town.by(ADA, ADA, hang(car, 0))).unwrap();
    town.by(ADA, car, go(101)).unwrap();
    town.service(car, go(115));
    town.by(ADA, ADA, Edit::Update(Patch::detach())).unwrap();
    assert_eq!(town.x_m(car), 115);
}

#[test]
fn a_driver_that_would_be_left_behind_with_a_guest_drives_onto_no_parcel() {
    let (town, car) = (&mut Town::new(), ADA + 1);
    town.give_bob(110);
    town.by(ADA, car, create(100)).and(town.by(BOB, BOB, hang(car, 1))).unwrap();
    town.service(ADA, hang(BOB, 0));
    town.service(BOB, limit(HALTED));
    let swerve = Edit::Update(Patch { rotation: Some(NORTH), ..to(115) });
    assert_eq!(town.by(ADA, car, swerve), Err(Refusal::OnParcel));
}

#[test]
fn a_thing_that_is_put_back_brings_no_newer_part_onto_a_parcel() {
    let (town, pole, sign) = (&mut Town::new(), ADA + 1, ADA + 2);
    town.give_bob(110);
    town.by(ADA, pole, create(100)).and(town.by(ADA, sign, create(100))).unwrap();
    town.by(ADA, pole, hang(ADA, 0)).and(town.by(ADA, ADA, go(80))).unwrap();
    town.by(ADA, sign, hang(pole, 20)).and(town.by(ADA, ADA, go(100))).unwrap();
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!(town.x_m(pole), 80);

    town.by(ADA, ADA, login(80)).and(town.by(ADA, ADA, hang(pole, 0))).unwrap();
    town.by(ADA, sign, hang(pole, 0)).and(town.by(ADA, pole, go(100))).unwrap();
    town.by(ADA, pole, go(120)).unwrap();
    assert_eq!(town.by(ADA, sign, hang(pole, 20)), Err(Refusal::OnParcel));
    town.by(ADA, sign, hang(pole, -20)).unwrap();
}

#[test]
fn a_part_that_comes_off_on_a_parcel_goes_back_to_its_own_place() {
    let (town, [handle, pole, sign]) = (&mut Town::new(), [1, 2, 3].map(|it| ADA + it));
    town.give_bob(110);
    [handle, pole, sign].into_iter().for_each(|id| town.by(ADA, id, create(100)).unwrap());
    town.by(ADA, pole, hang(handle, -20)).and(town.by(ADA, sign, hang(pole, 20))).unwrap();
    town.by(ADA, handle, hang(ADA, 0)).and(town.by(ADA, ADA, go(120))).unwrap();
    town.by(ADA, handle, Edit::Delete).unwrap();
    assert_eq!(town.x_m(pole), 80);
}

#[test]
fn what_a_service_put_in_a_hand_is_left_only_where_that_player_may_build() {
    for owner in [Some("ada"), Some("bob"), None] {
        for (player, x_m) in [(ADA, 100), (BOB, 120)] {
            let town = &mut Town::new();
            town.give_bob(110);
            [sell_to(owner), hang(player, 0)].into_iter().for_each(|edit| town.service(GEM, edit));
            town.by(player, player, go(120)).unwrap();
            town.service(GEM, Edit::Update(Patch::move_to_offset(Offset::new(0, 0, 500))));
            town.by(player, player, Edit::Delete).unwrap();
            assert_eq!(town.x_m(GEM), x_m, "{owner:?}");
        }
    }
}

#[test]
fn what_was_picked_up_before_the_first_parcel_is_not_left_on_it() {
    let (town, bag) = (&mut Town::new(), ADA + 1);
    town.by(ADA, bag, create(100)).and(town.by(ADA, bag, hang(ADA, 0))).unwrap();
    town.give_bob(110);
    town.by(ADA, ADA, go(120)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!(town.x_m(bag), 100);
}

#[test]
fn nor_is_a_part_that_falls_off_when_a_service_takes_its_control_back() {
    let (town, bag) = (&mut Town::new(), ADA + 1);
    town.give_bob(110);
    town.service(GEM, lend_to(ADA));
    town.by(ADA, bag, create(100)).and(town.as_holder(GEM, Patch::attach(ObjectId(bag)))).unwrap();
    town.by(ADA, bag, hang(ADA, 0)).and(town.by(ADA, ADA, go(120))).unwrap();
    town.service(GEM, lend_to(BOB));
    assert_eq!(town.x_m(GEM), 100);
}

#[test]
fn a_rotation_that_a_service_gives_a_falling_thing_is_not_undone_by_putting_it_back() {
    let town = &mut Town::new();
    town.give_bob(110);
    town.service(GEM, hang(ADA, 0));
    town.by(ADA, ADA, go(120)).unwrap();
    let Edit::Update(loan) = lend_to(BOB) else { unreachable!() };
    town.service(GEM, Edit::Update(Patch { rotation: Some(NORTH), ..loan }));
    assert_eq!(town.read(GEM).pose.rotation, NORTH);
}

#[test]
fn a_part_that_is_brought_back_onto_the_land_takes_no_child_onto_a_parcel() {
    for way in ["a deletion", "a deletion on a parcel", "a logout", "a logout on a parcel"] {
        for (sign_m, stays_on) in [(120, false), (105, true)] {
            let (town, [handle, pole, sign]) = (&mut Town::new(), [1, 2, 3].map(|it| ADA + it));
            town.by(ADA, ADA, go(10)).unwrap();
            [handle, pole, sign].into_iter().for_each(|id| town.by(ADA, id, create(10)).unwrap());
            // The pole is 30 m off the land.
            let top = if way.contains("logout") { ADA } else { handle };
            town.by(ADA, pole, hang(top, -40)).and(town.by(ADA, sign, hang(pole, sign_m))).unwrap();
            town.give_bob(110);
            if way.contains("parcel") {
                town.by(ADA, handle, hang(ADA, 0)).and(town.by(ADA, ADA, go(160))).unwrap();
            }
            town.by(ADA, top, Edit::Delete).unwrap();
            let expected = if stays_on { (pole, [105_000, 0]) } else { (0, [90_000, 50_000]) };
            let (_, parent, place) = town.stage.at(sign).unwrap();
            assert_eq!((town.x_m(pole), (parent, place)), (0, expected), "{way}");
        }
    }
}

#[test]
fn a_deletion_in_an_area_spares_what_has_left_and_what_an_avatar_carries() {
    let (town, [cart, wheel]) = (&mut Town::new(), [GEM + 1, GEM + 2]);
    let clear = Edit::DeleteInArea(Area { min: [90_000, 0], max: [110_000, 60_000] });
    [cart, wheel].into_iter().for_each(|id| town.service(id, create(100)));
    town.service(wheel, hang(cart, -15));
    town.service(GEM, hang(ADA, 0));
    for x_m in [111, 2500] {
        town.service(cart, go(x_m));
        for id in [cart, wheel, GEM, ADA] {
            assert_eq!(town.edit(id, clear.clone()), Err(Refusal::WrongVersion));
        }
    }
    town.service(cart, go(90));
    town.service(cart, clear.clone());
    assert_eq!(town.edit(wheel, clear), Err(Refusal::UnknownId));
}

#[test]
fn of_two_rulings_the_later_stands_in_whatever_order_they_come() {
    let town = &mut Town::new();
    let ban = |until_s| Ruling::Ban(Ban { account: "ada".into(), until_s, reason: "spam".into() });
    for [set, lifted] in [[parcel(990, Some(&[])), parcel(990, None)], [ban(1 << 40), ban(0)]] {
        assert!(town.rule(2, 10, set.clone()) && town.rule(2, 10, set.clone()));
        assert_eq!(town.rules(), [SavedRule::Ruling(set.clone())]);
        assert!(town.rule(4, 20, lifted) && !town.rule(2, 10, set));
        assert_eq!(town.rules(), []);
    }
    town.stage.regions.iter_mut().for_each(|it| wait(it, 30));
    assert!(!town.rule(2, 10, parcel(990, Some(&[]))) && !town.rule(2, 10, ban(1 << 40)));
    assert_eq!(town.rules(), []);
}

#[test]
fn no_ruling_is_acknowledged_that_loses_to_its_own_writers_last() {
    let town = &mut Town::new();
    assert!(town.rule(2, 10, parcel(990, Some(&[]))));
    let slow = RulingCopy { ruling: parcel(990, None), stamp: Stamp(9) };
    assert!(!town.send(2, slow.clone()) && !town.send(2, slow));
}
