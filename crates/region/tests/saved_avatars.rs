//! What is saved of an avatar that is logged out.

mod kit;

use kit::{stage::*, town::*, *};
use meridian_region::Player;
use meridian_world::{
    Data, Edit, Extras, ExtrasPatch, Garment, Layer, Movement, ObjectId, ObjectRules, Outfit,
    Patch, Pose, Refusal, Reserved, SavedRule,
};

const GOLD: u8 = 3;
const ALL: Reserved =
    Reserved { data: true, size: true, outfit: true, properties: 1 << GOLD, ..Reserved::NONE };

fn for_avatar(edit: Edit) -> Edit {
    let Edit::Update(mut patch) = edit else { unreachable!() };
    patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    Edit::Update(patch)
}

fn reserve(reserved: Reserved) -> Edit {
    extras(|it| it.rules.reserved = Some(reserved))
}

fn gifts() -> Edit {
    let properties = [(GOLD, b"500")].into_iter().collect();
    let extras = ExtrasPatch { properties, outfit: outfit([1], 4), ..ExtrasPatch::default() };
    Edit::Update(Patch { size_mm: Some(77), data: Some(b"knight"[..].into()), ..extras.into() })
}

#[track_caller]
fn assert_has_gifts(town: &Town) {
    let ada = town.read(ADA);
    assert_eq!((ada.pose.size_mm, &ada.data.bytes()[..]), (77, &b"knight"[..]));
    assert_eq!(ada.data.extras().properties.get(GOLD), b"500");
    assert_eq!(ada.data.extras().outfit, outfit([1], 4));
}

fn without_ada() -> Town {
    let mut town = Town::new();
    town.by(ADA, ADA, Edit::Delete).unwrap();
    town
}

#[test]
fn an_update_that_no_rule_protects_reaches_the_next_login_and_no_later_one() {
    let town = &mut without_ada();
    [gifts(), go(2500)].into_iter().for_each(|it| town.service(ADA, for_avatar(it)));
    town.by(ADA, ADA, login(100)).unwrap();
    assert_has_gifts(town);
    assert_eq!(town.x_m(ADA), 2500);
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!(town.rules(), []);
}

#[test]
fn it_does_so_whatever_rules_come_and_go_meanwhile() {
    let (set, lifted) =
        ([reserve(ALL), limit(HALTED)], [reserve(Reserved::NONE), limit(Movement::NONE)]);
    for [before, after] in [[lifted.clone(), set.clone()], [set, lifted]] {
        let town = &mut without_ada();
        for edit in [before, [gifts(), go(900)], after].concat() {
            town.service(ADA, for_avatar(edit));
        }
        town.by(ADA, ADA, login(100)).unwrap();
        assert_has_gifts(town);
        assert_eq!(town.x_m(ADA), 900);
    }
}

#[test]
fn what_it_clears_stays_cleared_also_in_a_world_that_is_made_from_a_scan() {
    let (town, copy) = (&mut without_ada(), &mut without_ada());
    let take_off = extras(|it| it.outfit = Outfit::from_iter([(0, Garment::default())]));
    let wipe = Edit::Update(Patch { data: Some(Default::default()), ..Patch::default() });
    for edit in [take_off, wipe, property(GOLD, b"")] {
        town.service(ADA, for_avatar(edit));
    }
    let mut later = town.stage.regions.clone();
    later.iter_mut().for_each(|it| wait(it, 60));
    let rules = Vec::from_iter(later.iter().flat_map(|it| scan(it).rules));
    let [SavedRule::Avatar(_, saved)] = &rules[..] else { panic!("{rules:?}") };
    copy.service(ADA, Edit::Update(saved.to_patch()));
    for town in [town, copy] {
        let properties = [(GOLD, b"9"), (4, b"9")].into_iter().collect();
        let mut data = Data::default().with_extras(Extras {
            properties,
            outfit: outfit(0..2, 4),
            ..Extras::NONE
        });
        data.set_bytes(b"thief"[..].into());
        town.by(ADA, ADA, Edit::Login(pose(100), data)).unwrap();
        let data = town.read(ADA).data;
        assert_eq!(Vec::from_iter(data.extras().properties.iter()), [(4, &b"9"[..])]);
        assert_eq!((data.len(), &data.extras().outfit), (0, &outfit([1], 4)));
    }
}

#[test]
fn a_retry_of_it_undoes_no_later_update() {
    let town = &mut without_ada();
    [b"1", b"2"].into_iter().for_each(|it| town.service(ADA, for_avatar(property(GOLD, it))));
    town.stage.sequence -= 2;
    town.service(ADA, for_avatar(property(GOLD, b"1")));
    town.by(ADA, ADA, login(100)).unwrap();
    assert_eq!(town.read(ADA).data.extras().properties.get(GOLD), b"2");
}

#[test]
fn what_cannot_be_saved_is_refused() {
    let town = &mut without_ada();
    let turn = Edit::Update(Patch { rotation: Some(NORTH), ..Patch::default() });
    assert_eq!(town.edit(ADA, for_avatar(turn)), Err(Refusal::UnknownId));
    town.service(ADA, for_avatar(property(0, &[0; 4000])));
    assert_eq!(town.edit(ADA, for_avatar(property(1, &[0; 97]))), Err(Refusal::PropertiesTooLong));
}

#[test]
fn a_client_must_acknowledge_a_move_that_was_made_while_it_was_away() {
    let town = &mut without_ada();
    town.service(ADA, for_avatar(go(900)));
    town.by(ADA, ADA, login_with(Extras { acknowledges_moves: true, ..Extras::NONE })).unwrap();
    assert_eq!(town.by(ADA, ADA, go(101)), Err(Refusal::Moved));
    let acknowledgement = extras(|it| it.acknowledged_move = Some(town.read(ADA).version));
    town.by(ADA, ADA, acknowledgement).and(town.by(ADA, ADA, go(901))).unwrap();
}

#[test]
fn one_change_jails_a_player_who_sits_or_stands_or_is_away() {
    let jail = Patch { place: to(900).place, ..Patch::detach() };
    for last in [hang(GEM, 0), go(101), Edit::Delete] {
        let town = &mut Town::new();
        town.by(ADA, ADA, last).unwrap();
        town.service(ADA, for_avatar(limit(HALTED)));
        town.service(ADA, for_avatar(Edit::Update(jail.clone())));
        town.by(ADA, ADA, login(100)).unwrap();
        assert_eq!(town.x_m(ADA), 900);
    }
}

#[test]
fn a_player_who_is_frozen_while_away_logs_in_where_it_last_was() {
    for has_caps in [true, false] {
        let (town, eve) = (&mut Town { has_caps, ..Town::new() }, 300);
        town.by(eve, eve, login(130)).and(town.by(eve, eve, Edit::Delete)).unwrap();
        town.service(eve, for_avatar(limit(HALTED)));
        town.by(eve, eve, login(100)).unwrap();
        assert_eq!(town.x_m(eve), 130);
    }
}

#[test]
fn a_halt_that_names_no_place_is_refused_for_a_player_whose_last_place_is_unknown() {
    let (town, eve) = (&mut Town::new(), 300);
    assert_eq!(town.edit(eve, for_avatar(limit(HALTED))), Err(Refusal::UnknownId));
    town.service(eve, for_avatar(limit(Movement { forbids_teleports: true, ..WALKING })));
    assert_eq!(town.edit(eve, for_avatar(limit(HALTED))), Err(Refusal::UnknownId));
    town.service(eve, for_avatar(go(900)));
    town.service(eve, for_avatar(limit(HALTED)));
    town.by(eve, eve, login(100)).unwrap();
    assert_eq!(town.x_m(eve), 900);
}

#[test]
fn a_services_login_erases_nothing_that_it_does_not_name() {
    for (reserved, is_away) in [(ALL, true), (ALL, false), (Reserved::NONE, true)] {
        let town = &mut if is_away { without_ada() } else { Town::new() };
        [reserve(reserved), gifts()].into_iter().for_each(|it| town.service(ADA, for_avatar(it)));
        let rules = ObjectRules { movement: WALKING, ..ObjectRules::NONE }.into();
        town.service(ADA, camera(Extras { rules, ..Extras::NONE }));
        town.service(ADA, Edit::Delete);
        town.by(ADA, ADA, login(100)).unwrap();
        assert_has_gifts(town);
        assert_eq!(town.read(ADA).data.extras().rules.reserved, reserved);
    }
}

#[test]
fn nor_does_it_bring_back_a_value_that_has_been_replaced() {
    for reserved in [ALL, Reserved::NONE] {
        let town = &mut without_ada();
        [reserve(reserved), gifts()].into_iter().for_each(|it| town.service(ADA, for_avatar(it)));
        for edit in [login(100), for_avatar(property(GOLD, b"7")), Edit::Delete] {
            town.service(ADA, edit);
        }
        town.by(ADA, ADA, login(100)).unwrap();
        assert_eq!(town.read(ADA).data.extras().properties.get(GOLD), b"7");
    }
}

fn camera(extras: Extras) -> Edit {
    let data = Data::default().with_extras(Extras { layer: Layer::CAMERA, ..extras });
    Edit::Login(Pose { size_mm: 1, ..pose(100) }, data)
}

#[test]
fn a_camera_leaves_no_size_to_be_reserved() {
    let town = &mut without_ada();
    town.service(ADA, for_avatar(reserve(ALL)));
    for edit in [camera(Extras::NONE), Edit::Delete, login(100)] {
        town.by(ADA, ADA, edit).unwrap();
    }
    assert_eq!(town.read(ADA).pose.size_mm, 100);
}

#[test]
fn no_object_takes_the_id_of_a_saved_avatar() {
    let town = &mut without_ada();
    [reserve(ALL), gifts()].into_iter().for_each(|it| town.service(ADA, for_avatar(it)));
    let tool = Player { objects: Some((ObjectId(ADA), ObjectId(ADA))), ..Player::default() };
    for player in [Some(tool), None] {
        town.stage.player = player;
        assert_eq!(town.edit(ADA, create(100)), Err(Refusal::WrongKind));
    }
    town.by(ADA, ADA, login(100)).unwrap();
    assert_has_gifts(town);
}

#[test]
fn gifts_that_leave_no_room_for_all_of_a_login_lock_nobody_out() {
    let town = &mut without_ada();
    town.service(ADA, for_avatar(extras(|it| it.outfit = outfit(4..8, 256))));
    town.service(ADA, for_avatar(property(9, &[1; 2000])));
    let properties = [(1, [2; 2000]), (2, [3; 2000])].into_iter().collect();
    let own = Extras { outfit: outfit([0, 1, 2, 3, 8], 256), properties, ..Extras::NONE };
    town.by(ADA, ADA, login_with(own)).unwrap();
    let data = town.read(ADA).data;
    assert_eq!(data.extras().outfit, outfit(0..8, 256));
    assert_eq!(Vec::from_iter(data.extras().properties.iter().map(|it| it.0)), [1, 9]);
}

#[test]
fn a_services_login_lets_no_player_out_of_jail() {
    let town = &mut without_ada();
    for edit in [for_avatar(go(700)), for_avatar(limit(HALTED)), login(100), Edit::Delete] {
        town.service(ADA, edit);
    }
    town.by(ADA, ADA, login(100)).unwrap();
    assert_eq!(town.x_m(ADA), 700);
}

#[test]
fn an_update_while_a_service_is_logged_in_is_saved_if_it_asks_or_replaces_what_is() {
    let payment = || property(GOLD, b"7");
    for edits in
        [vec![login(100), for_avatar(payment())], vec![for_avatar(gifts()), login(100), payment()]]
    {
        let town = &mut without_ada();
        edits.into_iter().chain([Edit::Delete]).for_each(|it| town.service(ADA, it));
        town.by(ADA, ADA, login(100)).unwrap();
        assert_eq!(town.read(ADA).data.extras().properties.get(GOLD), b"7");
    }
}

#[test]
fn an_id_is_free_again_once_all_that_was_saved_is_cleared() {
    let town = &mut without_ada();
    [&b"7"[..], b""].into_iter().for_each(|it| town.service(ADA, for_avatar(property(GOLD, it))));
    assert_eq!(town.edit(ADA, create(100)), Ok(()));
}

#[test]
fn nor_one_who_was_jailed_while_playing() {
    let town = &mut Town::new();
    for edit in [go(700), limit(HALTED), login(100), Edit::Delete] {
        town.service(ADA, edit);
    }
    town.by(ADA, ADA, login(100)).unwrap();
    assert_eq!(town.x_m(ADA), 700);
}

#[test]
fn what_a_service_reserves_while_it_is_logged_in_must_fit_beside_what_awaits_the_player() {
    let short = Extras { properties: [(1, b"x")].into_iter().collect(), ..Extras::NONE };
    let reserved = Reserved { properties: 1 << GOLD, ..Reserved::NONE };
    let rich = Extras {
        properties: [(1, &b"x"[..]), (GOLD, &[3; 3000])].into_iter().collect(),
        rules: ObjectRules { reserved, ..ObjectRules::NONE }.into(),
        ..Extras::NONE
    };
    for mut edits in [
        vec![login_with(rich)],
        vec![login_with(short.clone()), reserve(reserved), property(GOLD, &[3; 3000])],
        vec![login_with(short), property(GOLD, &[3; 3000]), reserve(reserved)],
    ] {
        let (town, last) = (&mut without_ada(), edits.pop().unwrap());
        town.service(ADA, for_avatar(property(1, &[1; 3000])));
        edits.into_iter().for_each(|it| town.service(ADA, it));
        assert_eq!(town.edit(ADA, last), Err(Refusal::PropertiesTooLong));
    }
}

#[test]
fn no_rule_is_lifted_if_the_value_that_it_hides_would_not_fit() {
    let town = &mut without_ada();
    let short = Extras { properties: [(GOLD, b"x")].into_iter().collect(), ..Extras::NONE };
    let reserved = Reserved { properties: 1 << GOLD | 1 << 1, ..Reserved::NONE };
    for edit in [
        for_avatar(property(GOLD, &[3; 3000])),
        login_with(short),
        reserve(reserved),
        property(1, &[1; 3000]),
        Edit::Delete,
    ] {
        town.service(ADA, edit);
    }
    let lift = reserve(Reserved { properties: 1 << 1, ..Reserved::NONE });
    assert_eq!(town.edit(ADA, for_avatar(lift)), Err(Refusal::PropertiesTooLong));
}

fn recover_all(town: &mut Town) {
    for region in &mut town.stage.regions {
        let lineage = 1 << 32 | u64::from(region.id().0) << 8;
        commit(region, &meridian_region::Command::Recover { lineage });
    }
    end_census(&mut town.stage.regions);
}

#[test]
fn a_move_that_awaits_its_acknowledgement_leaps_with_the_login_that_brought_it() {
    let town = &mut without_ada();
    town.service(ADA, for_avatar(go(900)));
    town.by(ADA, ADA, login_with(Extras { acknowledges_moves: true, ..Extras::NONE })).unwrap();
    recover_all(town);
    let ada = town.read(ADA);
    assert_eq!(ada.data.extras().rules.unacknowledged_move, Some(ada.version));
    assert!(ada.version.0 > 1 << 32);
}

#[test]
fn an_acknowledgement_from_before_a_recovery_counts_for_its_own_move_and_for_no_later_one() {
    let town = &mut without_ada();
    town.by(ADA, ADA, login_with(Extras { acknowledges_moves: true, ..Extras::NONE })).unwrap();
    town.service(ADA, go(900));
    let moved = town.read(ADA).version;
    recover_all(town);
    let acknowledge = |version| extras(|it| it.acknowledged_move = Some(version));
    town.by(ADA, ADA, acknowledge(moved)).and(town.by(ADA, ADA, go(901))).unwrap();

    town.service(ADA, go(100));
    let lost_move = meridian_world::Version(town.read(ADA).version.0 - (1 << 32));
    town.by(ADA, ADA, acknowledge(lost_move)).unwrap();
    assert_eq!(town.by(ADA, ADA, go(902)), Err(Refusal::Moved));
}

#[test]
fn a_restored_avatars_private_properties_are_newer_than_any_that_were_lost_even_if_it_has_none() {
    let town = &mut Town::new();
    town.service(BOB, Edit::Update(Patch::of_private([(0, b"100")])));
    recover_all(town);
    for (id, revision) in [(ADA, 0), (BOB, 1)] {
        let mut owned = town.stage.regions.iter().flat_map(|it| it.owned());
        let private = owned.find(|it| it.id == ObjectId(id)).unwrap().private;
        assert_eq!(private.map(|it| it.revision), Some(1 << 32 | revision));
    }
}

#[test]
fn a_recovery_lists_a_logged_out_avatar_that_has_only_a_pin() {
    let town = &mut without_ada();
    let pin = meridian_world::Access::Pin(Layer(7));
    town.service(ADA, extras(|it| it.access = Some(pin)));
    recover_all(town);
    let restored = Vec::from_iter(town.stage.regions.iter().flat_map(|it| &it.affected().restored));
    assert!(restored.contains(&&ObjectId(ADA)), "{restored:?}");
}
