//! An attached object sets out for a parent in a region that has stopped, and its old group goes on.

mod kit;

use std::time::Duration;

use kit::{stage::*, *};
use meridian_region::{
    Answer, Command, DealAnswer, DealStep, Entry, Lead, Operation, Player, Region, Stretch, Unheard,
};
use meridian_world::{
    ControlChange, Data, DealPart, Edit, Expected, ExtrasPatch, Layer, MAX_GROUP_DEPTH,
    MAX_GROUP_OBJECTS, Object, ObjectId, Offset, Patch, Place, Proviso, Refusal, RegionId,
    Rotation, Stamp, timing,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

/// The ship's region, which stops. The cart starts in [`B`].
const PORT: RegionId = A;
const ROOM: Layer = Layer(7);

/// Ids whose homes go on running.
fn ids<const N: usize>() -> [u64; N] {
    let mut ids = (1..).filter(|&it| LAND.home_of(ObjectId(it)) != PORT);
    [(); N].map(|()| ids.next().unwrap())
}

fn attach(parent: u64) -> Edit {
    Edit::Update(Patch::attach(ObjectId(parent)))
}

fn extras(edit: impl FnOnce(&mut ExtrasPatch)) -> Edit {
    let mut extras = ExtrasPatch::default();
    edit(&mut extras);
    Edit::Update(extras.into())
}

/// A bus in [`B`] with a crate on it, and a ship in the port.
fn harbour() -> (Stage, [u64; 3]) {
    let (mut stage, [bus, cargo, ship]) = (Stage::new(), ids());
    stage.edit(bus, create_in(B)).and(stage.edit(ship, create_in(PORT))).unwrap();
    stage.hang(cargo, bus, 10).unwrap();
    (stage, [bus, cargo, ship])
}

/// Serves a new change while nothing gets to the port. Its parent, if any, must be in the same region
/// or in the port.
fn without_port(stage: &mut Stage, id: u64, edit: Edit) -> Answer {
    stage.sequence += 1;
    let (writer, operation) = stage.request(id, edit, Lead::In(PORT));
    let at = stage.find(id).map_or(LAND.home_of(ObjectId(id)), |(region, _)| region);
    let answer =
        commit(&mut stage.regions[at.index()], &batch(writer, [operation])).answers.remove(0);
    hand_off_without_port(stage);
    answer
}

fn hand_off_without_port(stage: &mut Stage) {
    for (from, to) in [(B, HOME), (HOME, B)].repeat(2) {
        if stage.regions[from.index()].ship(to, 0).is_some() {
            ship(&mut stage.regions, from, to);
            confirm(&mut stage.regions, from, to);
        }
    }
}

fn outcome(answer: Answer) -> Result<(), Refusal> {
    answer.outcome().unwrap_or_else(|| panic!("{answer:?}")).0.map(drop)
}

fn pass_time(regions: &mut [Region], time: Duration) {
    let newest = regions.iter().map(Region::stamp).max().unwrap();
    let entry = Entry::encode(Stamp(newest.0 + time.as_micros() as u64), &[]);
    regions.iter_mut().for_each(|it| it.apply(&entry, &mut Unheard));
}

/// The crate sets out for the ship, and the port stays stopped until the bus has stopped waiting.
fn stranded(stage: &mut Stage, cargo: u64, ship: u64) {
    assert_eq!(without_port(stage, cargo, attach(ship)), Answer::Forwarded(PORT));
    pass_time(&mut stage.regions, timing::EXCURSION_HOLD);
}

#[test]
fn a_bus_waits_for_its_crates_excursion_and_no_longer() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let [.., rider] = ids::<4>();
    stage.hang(rider, bus, 0).unwrap();
    without_port(&mut stage, cargo, attach(ship));
    assert_eq!(without_port(&mut stage, bus, move_to(HOME)), Answer::Elsewhere(B));
    let step = Edit::Update(Patch::move_to_offset(Offset::new(5, 0, 0)));
    assert_eq!(outcome(without_port(&mut stage, rider, step)), Ok(()));
    settle(&mut stage.regions);
    assert_eq!(outcome(without_port(&mut stage, bus, move_to(HOME))), Ok(()));
    assert_eq!(stage.at(cargo), Some((PORT, ship, [1010, 0])));
}

#[test]
fn an_excursion_has_as_long_as_its_request_allows_and_its_bus_waits_as_long() {
    for (times, is_in_time) in [(1.0, false), (3.0, true)] {
        let (mut stage, [bus, cargo, ship]) = harbour();
        stage.sequence += 1;
        let (writer, mut operation) = stage.request(cargo, attach(ship), Lead::In(PORT));
        let Operation::Change(it) = &mut operation else { unreachable!() };
        it.stretch = Stretch::new(times);
        commit(&mut stage.regions[B.index()], &batch(writer, [operation]));
        pass_time(&mut stage.regions, timing::EXCURSION_HOLD + timing::EXCURSION_TIME / 2);
        assert_eq!(without_port(&mut stage, bus, move_to(B)) == Answer::Elsewhere(B), is_in_time);
        settle(&mut stage.regions);
        assert_eq!(stage.at(cargo).unwrap().1, if is_in_time { ship } else { bus });
    }
}

#[test]
fn the_next_crate_waits_for_the_bus_in_turn_unless_nobody_comes_back_for_that() {
    for is_sent_again in [true, false] {
        let (mut stage, [bus, cargo, ship]) = harbour();
        let [.., next] = ids::<4>();
        stage.hang(next, bus, 0).unwrap();
        without_port(&mut stage, cargo, attach(ship));
        assert_eq!(without_port(&mut stage, bus, move_to(B)), Answer::Elsewhere(B));
        settle(&mut stage.regions);
        assert_eq!(without_port(&mut stage, next, attach(ship)), Answer::Elsewhere(B));
        match is_sent_again {
            true => outcome(without_port(&mut stage, bus, move_to(B))).unwrap(),
            false => elapse(&mut stage.regions[B.index()], 100),
        }
        assert_eq!(without_port(&mut stage, next, attach(ship)), Answer::Forwarded(PORT));
    }
}

#[test]
fn a_crate_that_comes_too_late_finds_its_bus_again_wherever_that_has_gone() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let before = stage.find(cargo).unwrap().1;
    stranded(&mut stage, cargo, ship);
    assert_eq!(outcome(without_port(&mut stage, bus, move_to(HOME))), Ok(()));
    settle(&mut stage.regions);
    assert_eq!(stage.find(cargo), Some((HOME, before)));
}

/// A mirror would take a later stamp for word that the crate had the anchor's place and layer even then.
#[test]
fn a_crate_on_its_way_back_is_told_of_as_it_was_when_it_set_out() {
    let (mut stage, [_, cargo, boat]) = harbour();
    stranded(&mut stage, cargo, boat);
    let stamp = |region: &Region| region.departed().next().unwrap().departure.unwrap().stamp;
    ship(&mut stage.regions, B, PORT);
    assert_eq!(stamp(&stage.regions[PORT.index()]), stamp(&stage.regions[B.index()]));
}

/// Sends a change again for as long as it is told to wait for a moment.
fn patiently(stage: &mut Stage, id: u64, edit: Edit) -> Answer {
    loop {
        match without_port(stage, id, edit.clone()) {
            Answer::Elsewhere(region) if stage.at(id).is_some_and(|it| it.0 == region) => {
                elapse(&mut stage.regions[region.index()], 100)
            }
            answer => return answer,
        }
    }
}

/// The children that an answer names as overdue.
fn overdue(answer: Answer) -> Vec<u64> {
    let Answer::ChildrenOverdue(absentees) = answer else { return Vec::new() };
    absentees.iter().map(|it| it.child().0).collect()
}

#[test]
fn an_ancestor_is_deleted_or_goes_to_another_layer_though_the_fate_of_the_crate_is_not_known() {
    let [bus, cargo, ship, train, ferry] = ids();
    let edits = [Edit::Delete, Edit::DeleteWithChildren, attach(ferry)];
    let hiding = [(train, extras(|it| it.layer = Some(ROOM)))];
    for (id, edit) in
        edits.into_iter().flat_map(|it| [(bus, it.clone()), (train, it)]).chain(hiding)
    {
        let mut stage = harbour().0;
        stage.edit(train, create_in(B)).and(stage.edit(bus, attach(train))).unwrap();
        stage.edit(ferry, create_in(B)).unwrap();
        stage.edit(ferry, extras(|it| it.layer = Some(ROOM))).unwrap();
        stranded(&mut stage, cargo, ship);
        assert_eq!(outcome(patiently(&mut stage, id, edit.clone())), Ok(()));
        settle(&mut stage.regions);
        assert_eq!(stage.find(cargo).is_none(), edit == Edit::DeleteWithChildren);
    }
}

#[test]
fn the_region_holds_such_a_change_up_no_longer_than_any_other() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    without_port(&mut stage, cargo, attach(ship));
    assert_eq!(without_port(&mut stage, bus, Edit::Delete), Answer::Elsewhere(B));
    pass_time(&mut stage.regions, timing::EXCURSION_HOLD);
    assert_eq!(outcome(without_port(&mut stage, bus, Edit::Delete)), Ok(()));
}

#[test]
fn the_bus_may_also_board_a_hidden_ferry_in_another_region() {
    for layer in [ROOM, Layer::PUBLIC] {
        let ((mut stage, [bus, cargo, ship]), [.., ferry]) = (harbour(), ids::<4>());
        stage.edit(ferry, create_in(HOME)).unwrap();
        stage.edit(ferry, extras(|it| it.layer = Some(layer))).unwrap();
        stranded(&mut stage, cargo, ship);
        stage.sequence += 1;
        let (writer, boarding) = stage.request(bus, attach(ferry), Lead::In(HOME));
        commit(&mut stage.regions[B.index()], &batch(writer, [boarding]));
        hand_off_without_port(&mut stage);
        assert_eq!(stage.at(bus).unwrap().1, ferry);
    }
}

#[test]
fn and_an_avatar_expires() {
    let (mut stage, [avatar, cargo, ship]) = (Stage::new(), ids());
    stage.edit(avatar, Edit::Login(pose_in(B), Data::default())).unwrap();
    stage.edit(ship, create_in(PORT)).and(stage.hang(cargo, avatar, 10)).unwrap();
    stranded(&mut stage, cargo, ship);
    (0..10).for_each(|_| _ = commit(&mut stage.regions[B.index()], &absence_of(ObjectId(avatar))));
    assert!(stage.find(avatar).is_none());
    settle(&mut stage.regions);
    assert_eq!(stage.at(cargo).map(|it| it.1), Some(0));
}

#[test]
fn a_crate_that_comes_back_shares_the_fate_of_its_bus_even_if_that_id_is_in_use_again() {
    for (deletion, fate) in
        [(Edit::Delete, Some((B, 0, [1010, 0]))), (Edit::DeleteWithChildren, None)]
    {
        let (mut stage, [bus, cargo, ship]) = harbour();
        stranded(&mut stage, cargo, ship);
        assert_eq!(outcome(without_port(&mut stage, bus, deletion)), Ok(()));
        assert_eq!(stage.at(bus), None);
        [B, HOME].into_iter().for_each(|it| wait(&mut stage.regions[it.index()], 30));
        let (writer, creation) = (4, change_to(ObjectId(bus), 1, create_in(HOME), Lead::Unknown));
        serve_now(&mut stage.regions[LAND.home_of(ObjectId(bus)).index()], writer, creation);
        settle(&mut stage.regions);
        assert_eq!((stage.at(cargo), stage.at(bus).is_some()), (fate, true));
    }
}

#[test]
fn an_object_that_is_in_a_deal_outlives_its_ancestor_though_it_is_away_just_then() {
    let [bus, cargo, ship, coin] = ids();
    for pledged in [cargo, coin] {
        let mut stage = harbour().0;
        stage.hang(coin, cargo, 0).unwrap();
        let take = |stage: &mut Stage, step: DealStep| match serve(
            &mut stage.regions,
            0,
            Operation::Deal(step.into()),
        ) {
            Answer::Dealt(it) => *it,
            other => panic!("{other:?}"),
        };
        let (id, patch) = (ObjectId(pledged), Patch::of_properties([(1, b"sold")]));
        let part = DealPart { id, expected: Expected::default(), patch };
        let DealAnswer::Pledged(Ok(given)) =
            take(&mut stage, DealStep::Pledge("sale".into(), part, Stretch::NONE))
        else {
            panic!("it is free")
        };
        stranded(&mut stage, cargo, ship);
        assert_eq!(outcome(patiently(&mut stage, bus, Edit::DeleteWithChildren)), Ok(()));
        settle(&mut stage.regions);
        assert_eq!(take(&mut stage, DealStep::Honour("sale".into(), id, given)), DealAnswer::Done);

        assert_eq!(stage.at(pledged), Some((B, 0, [1010, 0])));
        assert_eq!(stage.find(pledged).unwrap().1.data.extras().properties.get(1), b"sold");
        assert_eq!(stage.at(cargo).is_some(), pledged == cargo);
    }
}

#[test]
fn a_change_whose_condition_fails_is_refused_without_word_of_the_crate() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    stranded(&mut stage, cargo, ship);
    let (writer, mut deletion) = stage.request(bus, Edit::Delete, Lead::Unknown);
    let Operation::Change(it) = &mut deletion else { unreachable!() };
    let expected = Expected { owner: Some(Some("ada".into())), ..Expected::default() };
    (it.sequence, it.proviso) = (it.sequence + 1, Some(Proviso::Expected(expected).into()));
    let mut heard = commit(&mut stage.regions[B.index()], &batch(writer, [deletion]));
    assert_eq!(outcome(heard.answers.remove(0)), Err(Refusal::WrongValue));
}

#[test]
fn a_visitor_is_refused_on_the_spot_by_the_home_of_a_parent_that_has_been_deleted() {
    let boat = (1..).find(|&it| LAND.home_of(ObjectId(it)) == PORT).unwrap();
    let [bus, cargo, _] = ids();
    for visitor in [bus, cargo] {
        let mut stage = harbour().0;
        stage.edit(boat, create_in(PORT)).and(stage.edit(boat, Edit::Delete)).unwrap();
        let before = stage.at(visitor);
        assert_eq!(without_port(&mut stage, visitor, attach(boat)), Answer::Forwarded(PORT));
        settle(&mut stage.regions);
        let (writer, again) = stage.request(visitor, attach(boat), Lead::Unknown);
        assert_eq!(outcome(serve(&mut stage.regions, writer, again)), Err(Refusal::UnknownParent));
        assert_eq!(stage.at(visitor), before);
    }
}

#[test]
fn a_change_that_fits_only_without_the_crate_is_made_once_that_is_known_to_have_gone() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let mast = &ids::<{ 3 + MAX_GROUP_DEPTH }>()[3..];
    stage.edit(mast[0], create_in(B)).unwrap();
    mast.windows(2).for_each(|it| stage.hang(it[1], it[0], 0).unwrap());
    let top = mast[MAX_GROUP_DEPTH - 1];
    without_port(&mut stage, cargo, attach(ship));
    // The port makes the change, and its word of that is lost.
    let shipment = stage.regions[B.index()].ship(PORT, 0).unwrap();
    commit(&mut stage.regions[PORT.index()], &Command::Admit(shipment));
    pass_time(&mut stage.regions, timing::EXCURSION_HOLD);
    assert_eq!(overdue(patiently(&mut stage, bus, attach(top))), [cargo]);

    assert!(stage.regions[B.index()].wants_roll_call());
    let checks = commit(&mut stage.regions[B.index()], &absence_of(ObjectId(ship))).passed_on;
    check_absences(&mut stage.regions, checks);
    assert_eq!(outcome(without_port(&mut stage, bus, attach(top))), Ok(()));
    assert!(!stage.regions[B.index()].wants_roll_call());
}

/// The port has made the crate's change, and its word of that is lost. No region can tell that from a port that has stopped.
/// Its gateway looks only for the children that are named, and refuses the change if they are in stopped regions.
#[test]
fn if_either_of_two_crates_would_make_room_the_one_that_has_gone_is_named_too() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let [_, _, _, barrel, newcomer, seats @ ..] = ids::<{ 2 + MAX_GROUP_OBJECTS }>();
    seats.into_iter().chain([barrel]).for_each(|it| stage.hang(it, bus, 0).unwrap());
    stage.edit(newcomer, create_in(B)).unwrap();
    // The barrel gets to the ship, and the word of that is lost. The crate never gets there.
    without_port(&mut stage, barrel, attach(ship));
    let shipment = stage.regions[B.index()].ship(PORT, 0).unwrap();
    commit(&mut stage.regions[PORT.index()], &Command::Admit(shipment));
    stranded(&mut stage, cargo, ship);
    assert_eq!(overdue(patiently(&mut stage, newcomer, attach(bus))), [cargo, barrel]);

    // A visitor is turned back, and brings both names.
    assert_eq!(outcome(without_port(&mut stage, newcomer, move_to(HOME))), Ok(()));
    stage.sequence += 1;
    let (writer, boarding) = stage.request(newcomer, attach(bus), Lead::In(B));
    let boarding = batch(writer, [boarding]);
    commit(&mut stage.regions[HOME.index()], &boarding);
    for (from, to) in [(HOME, B), (B, HOME)] {
        let shipment = stage.regions[from.index()].ship(to, 0).unwrap();
        commit(&mut stage.regions[to.index()], &Command::Admit(shipment));
    }
    let answer = commit(&mut stage.regions[HOME.index()], &boarding).answers.remove(0);
    assert_eq!(overdue(answer), [cargo, barrel]);
}

#[test]
fn a_visitor_that_fits_only_without_the_crate_is_refused_by_nobody_but_its_gateway() {
    for is_found in [true, false] {
        let (mut stage, [bus, cargo, ship]) = harbour();
        let [_, _, _, visitor, seats @ ..] = ids::<{ 2 + MAX_GROUP_OBJECTS }>();
        seats.into_iter().for_each(|seat| stage.hang(seat, bus, 0).unwrap());
        stage.edit(visitor, create_in(HOME)).unwrap();
        without_port(&mut stage, cargo, attach(ship));
        let shipment = stage.regions[B.index()].ship(PORT, 0).unwrap();
        commit(&mut stage.regions[PORT.index()], &Command::Admit(shipment));
        stage.sequence += 1;
        let (writer, mut boarding) = stage.request(visitor, attach(bus), Lead::In(B));
        let send = |stage: &mut Stage, boarding: &Operation| {
            let boarding = batch(writer, [boarding.clone()]);
            let answer = commit(&mut stage.regions[HOME.index()], &boarding).answers.remove(0);
            for (from, to) in [(HOME, B), (B, HOME)] {
                let Some(shipment) = stage.regions[from.index()].ship(to, 0) else { continue };
                commit(&mut stage.regions[to.index()], &Command::Admit(shipment));
                confirm(&mut stage.regions, from, to);
            }
            answer
        };
        assert_eq!(send(&mut stage, &boarding), Answer::Forwarded(B));
        pass_time(&mut stage.regions, timing::EXCURSION_HOLD + timing::REGION_STOPPED_AFTER);
        assert_eq!(send(&mut stage, &boarding), Answer::Forwarded(B));
        let answer = send(&mut stage, &boarding);
        assert_eq!(overdue(answer.clone()), [cargo], "{answer:?}");
        if let (true, Answer::ChildrenOverdue(absentees)) = (is_found, answer) {
            let (region, word) = absentees[0].word();
            commit(&mut stage.regions[region.index()], &word);
            assert_eq!(send(&mut stage, &boarding), Answer::Forwarded(B));
            assert_eq!(stage.at(visitor).unwrap().1, bus);
        } else if let Operation::Change(submission) = &mut boarding {
            submission.veto = Some(Refusal::Unavailable);
            assert_eq!(outcome(send(&mut stage, &boarding)), Err(Refusal::Unavailable));
        }
    }
}

#[test]
fn a_passenger_may_step_onto_a_crate_that_turns_out_to_stay_on_its_bus() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let [.., rider] = ids::<4>();
    let player = Some(Player { avatar: Some(ObjectId(rider)), ..Player::default() });
    stage.player.clone_from(&player);
    stage.board(rider, bus).unwrap();
    stage.player = None;
    let no_such_ship = ship + 2000;
    without_port(&mut stage, cargo, attach(no_such_ship));
    stage.player = player;
    assert_eq!(without_port(&mut stage, rider, attach(cargo)), Answer::Elsewhere(B));
    settle(&mut stage.regions);
    assert_eq!(outcome(without_port(&mut stage, rider, attach(cargo))), Ok(()));
}

#[test]
fn nor_is_that_forbidden_because_the_crate_is_overdue() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let [.., rider] = ids::<4>();
    let player = Some(Player { avatar: Some(ObjectId(rider)), ..Player::default() });
    stage.player.clone_from(&player);
    stage.board(rider, bus).unwrap();
    stage.player = None;
    stranded(&mut stage, cargo, ship + 2000);
    stage.player = player;
    let answer = patiently(&mut stage, rider, attach(cargo));
    assert_eq!(answer.outcome(), None);
    settle(&mut stage.regions);
    assert_eq!(outcome(without_port(&mut stage, rider, attach(cargo))), Ok(()));
}

#[test]
fn a_copy_that_is_salvaged_has_the_crate_where_it_was() {
    let (mut stage, [_, cargo, ship]) = harbour();
    without_port(&mut stage, cargo, attach(ship));
    let objects = stage.regions[B.index()]
        .clone()
        .into_remains()
        .groups
        .into_iter()
        .flat_map(|it| it.objects);
    let found = Vec::from_iter(objects.map(|it| (it.id.0, it.data.parent(), it.pose.place)));
    // The cart and the bus, which it still owns, come first.
    assert_eq!(found[2..], [(cargo, None, Place::new(1010, 0, 0))]);
}

#[test]
fn a_summoned_parent_stays_in_its_region_until_its_child_has_come_or_the_time_is_up() {
    for does_child_come in [true, false] {
        let (mut stage, [bus, .., ship]) = harbour();
        serve(&mut stage.regions, 2, Operation::Summon { id: ObjectId(bus), for_ms: 100 });
        assert_eq!(outcome(without_port(&mut stage, bus, move_to(B))), Ok(()));
        assert_eq!(without_port(&mut stage, bus, move_to(HOME)), Answer::Elsewhere(B));
        match does_child_come {
            true => {
                stage.sequence += 1;
                let (writer, mut attachment) = stage.request(ship, attach(bus), Lead::In(B));
                let Operation::Change(it) = &mut attachment else { unreachable!() };
                it.summons_ms = 100;
                commit(&mut stage.regions[PORT.index()], &batch(writer, [attachment]));
                settle(&mut stage.regions);
            }
            false => elapse(&mut stage.regions[B.index()], 100),
        }
        assert_eq!(outcome(without_port(&mut stage, bus, move_to(HOME))), Ok(()));
    }
}

/// Whether a visit from `here` to `there` waits for a summons of 100 ms. The bus carries the crate, and either may be the
/// one that is `summoned`, or the `goer` whose own parent has been summoned for `own_ms`.
fn visit_waits([here, there]: [RegionId; 2], [summoned, goer]: [usize; 2], own_ms: u16) -> bool {
    let (mut stage, all @ [bus, cargo, ship]) = (Stage::new(), ids());
    stage.edit(bus, create_in(here)).and(stage.edit(ship, create_in(there))).unwrap();
    stage.hang(cargo, bus, 10).unwrap();
    stage.sequence += 1;
    let summons = Operation::Summon { id: ObjectId(all[summoned]), for_ms: 100 };
    let (writer, mut attachment) = stage.request(all[goer], attach(ship), Lead::In(there));
    let Operation::Change(it) = &mut attachment else { unreachable!() };
    it.summons_ms = own_ms;
    let entry = batch(writer, [summons, attachment]);
    let answer = commit(&mut stage.regions[here.index()], &entry).answers.remove(1);
    assert!([Answer::Elsewhere(here), Answer::Forwarded(there)].contains(&answer), "{answer:?}");
    answer == Answer::Elsewhere(here)
}

#[test]
fn a_visit_that_would_take_a_summoned_parent_along_waits_unless_it_has_the_higher_rank() {
    for (way, goer) in [([A, B], 0), ([A, B], 1), ([B, A], 0), ([B, A], 1)] {
        let waits = [0, 99, 100, 101].map(|own_ms| visit_waits(way, [1, goer], own_ms));
        assert_eq!(waits, [true, true, way[0] < way[1], false]);
    }
}

#[test]
fn a_visit_that_leaves_a_summoned_parent_behind_does_not_wait() {
    assert!(!visit_waits([A, B], [0, 1], 0));
}

#[test]
fn a_summons_outlasts_another_childs_attachment_and_ends_when_its_gateway_says() {
    let (mut stage, [bus, cargo, ship]) = harbour();
    let summon = |stage: &mut Stage, for_ms| {
        serve(&mut stage.regions, 2, Operation::Summon { id: ObjectId(cargo), for_ms });
    };
    summon(&mut stage, 100);
    stage.edit(ship, attach(cargo)).unwrap();
    assert_eq!(without_port(&mut stage, bus, move_to(HOME)), Answer::Elsewhere(B));
    summon(&mut stage, 0);
    assert_eq!(outcome(without_port(&mut stage, bus, move_to(HOME))), Ok(()));
}

#[test]
fn a_visitor_follows_its_parent_from_the_parents_home_if_all_regions_were_running() {
    for (lead, is_made) in [(Lead::In(HOME), false), (Lead::InOrBeyond(HOME), true)] {
        let (mut stage, [_, cargo, _]) = harbour();
        let ship = (100..).find(|&it| LAND.home_of(ObjectId(it)) == HOME).unwrap();
        stage.edit(ship, create_in(PORT)).unwrap();
        stage.sequence += 1;
        let (writer, attachment) = stage.request(cargo, attach(ship), lead);
        commit(&mut stage.regions[B.index()], &batch(writer, [attachment]));
        settle(&mut stage.regions);
        assert_eq!(stage.at(cargo).unwrap().1 == ship, is_made);
    }
}

#[test]
fn its_root_is_free_to_go_once_it_has_left_the_group() {
    let (mut stage, [bus, cargo, _]) = harbour();
    serve(&mut stage.regions, 2, Operation::Summon { id: ObjectId(cargo), for_ms: 100 });
    assert_eq!(without_port(&mut stage, bus, move_to(HOME)), Answer::Elsewhere(B));
    assert_eq!(outcome(without_port(&mut stage, cargo, Edit::Delete)), Ok(()));
    assert_eq!(outcome(without_port(&mut stage, bus, move_to(HOME))), Ok(()));
}

#[test]
fn nor_does_it_hold_up_a_new_life_of_its_id() {
    let mut stage = Stage::new();
    let bus = (1..).find(|&it| LAND.home_of(ObjectId(it)) == B).unwrap();
    stage.edit(bus, create_in(B)).unwrap();
    serve(&mut stage.regions, 2, Operation::Summon { id: ObjectId(bus), for_ms: 100 });
    for edit in [Edit::Delete, create_in(HOME)] {
        assert_eq!(outcome(without_port(&mut stage, bus, edit)), Ok(()));
    }
}

/// Random changes by a service and by two players, who own every id between them.
struct Writers {
    rng: SmallRng,
    ids: [u64; 12],
}

impl Writers {
    fn next(&mut self, stage: &Stage, away: &[u64]) -> (Option<Player>, u64, Edit) {
        let (rng, avatars) = (&mut self.rng, [self.ids[0], self.ids[6]]);
        let here = Vec::from_iter(self.ids.into_iter().filter(|it| !away.contains(it)));
        let id = *here.choose(rng).unwrap();
        let region = |id| stage.find(id).map(|(region, _)| region);
        let parent = *here.choose(rng).filter(|&&it| region(it) == region(id)).unwrap_or(&id);
        let far = [B, HOME][usize::from(rng.random_ratio(1, 8))];
        let offset =
            Offset::new(*[0, 100, 150_000].choose(rng).unwrap(), 0, -rng.random_range(0..2));
        let holder = avatars.choose(rng).filter(|_| rng.random()).map(|&it| ObjectId(it));
        let edit = match rng.random_range(0..30) {
            _ if region(id).is_none() && avatars.contains(&id) => {
                let mut data = Data::default();
                data.edit_extras(|it| it.settings.layers = [ROOM].into_iter().collect());
                Edit::Login(pose_in(B), data)
            }
            _ if region(id).is_none() => create_in(B),
            0 => Edit::Delete,
            1 => Edit::DeleteWithChildren,
            2 => Edit::Update(Patch::detach()),
            3 => extras(|it| it.control = Some(ControlChange::Set { holder, is_claimable: false })),
            4..9 => extras(|it| it.layer = Some([ROOM, Layer::PUBLIC][rng.random_range(0..2)])),
            9..12 => move_to(far),
            12 => Edit::Update(Patch { rotation: Some(NORTH), ..Patch::default() }),
            13..16 => Edit::Update(Patch::move_to_offset(offset)),
            _ => Edit::Update(Patch::attach_at(ObjectId(parent), offset, Rotation::default())),
        };
        let avatar = avatars[usize::from(id >= avatars[1])];
        let objects =
            Some((ObjectId(avatar), ObjectId(self.ids[if id < avatars[1] { 5 } else { 11 }])));
        let player = Player {
            pin: None,
            account: None,
            avatar: Some(ObjectId(avatar)),
            objects,
            most_carried: Some(4),
            threshold: None,
            layers: [ROOM].into_iter().collect(),
            pace: None,
        };
        (Some(player).filter(|_| matches!(edit, Edit::Login(..)) || rng.random()), id, edit)
    }
}

fn with_descendants(objects: &[Object], top: u64) -> Vec<u64> {
    let children = objects.iter().filter(|it| it.data.parent() == Some(ObjectId(top)));
    children.flat_map(|it| with_descendants(objects, it.id.0)).chain([top]).collect()
}

/// The port comes back by itself, or after a forced recovery of any region that loses nothing.
fn assert_ends_alike(stage: Stage, twin: &Stage, ids: &[u64], seed: u64) {
    // A recovery raises the high bits of versions and of terms.
    let state = |(region, it): (RegionId, Object)| {
        (region, it.version.0 as u32, it.pose, it.data.parent(), it.data.extras().layer)
    };
    for recovered in [None, Some(PORT), Some(B), Some(HOME)] {
        let mut stage = stage.clone();
        if let Some(region) = recovered {
            commit(&mut stage.regions[region.index()], &Command::Recover { lineage: 1 << 32 });
        }
        // By turns, since a crate goes to and fro between two regions while a third has its bus.
        for at in (0..stage.regions.len()).cycle().take(90) {
            commit(&mut stage.regions[at], &Command::Report);
            deliver(&mut stage.regions, at);
        }
        settle(&mut stage.regions);
        for &id in ids {
            let [ours, theirs] = [&stage, twin].map(|it| it.find(id).map(state));
            assert_eq!(ours, theirs, "seed {seed}: {id}, after a recovery of {recovered:?}");
        }
    }
}

/// A twin world has the same changes, but for the excursions, which all come to nothing. `WALKS` sets
/// how many worlds to try.
#[test]
fn excursions_that_are_not_made_leave_no_trace_whatever_happens_meanwhile() {
    let (mut excursions, mut undecided) = (0, 0);
    for seed in 0..std::env::var("WALKS").map_or(300, |walks| walks.parse().unwrap()) {
        let mut writers = Writers { rng: SmallRng::seed_from_u64(seed), ids: ids() };
        let (mut stage, mut away, ship) = (Stage::new(), Vec::new(), 2000);
        stage.edit(ship, create_in(PORT)).unwrap();
        let mut twin = stage.clone();
        for turn in 0..120 {
            let (player, id, edit) = writers.next(&stage, &away);
            let is_attached = stage.at(id).is_some_and(|(_, parent, _)| parent != 0);
            if turn > 60 && is_attached && away.len() < 6 && writers.rng.random_ratio(1, 4) {
                let owned = Vec::from_iter(stage.regions.iter().flat_map(|it| scan(it).owned));
                away.extend(with_descendants(&owned, id));
                stage.player = None;
                stranded(&mut stage, id, ship);
                excursions += 1;
                continue;
            }
            (stage.player, twin.player) = (player.clone(), player);
            let answer = patiently(&mut stage, id, edit.clone());
            let may_strand = edit.is_deletion() || edit.layer().is_some();
            undecided += usize::from(!overdue(answer.clone()).is_empty() && !may_strand);
            // Or the object may have been dropped over the port's border.
            let Some((answer, _)) = answer.outcome() else { continue };
            let theirs = outcome(without_port(&mut twin, id, edit.clone()));
            assert_eq!(
                answer.is_ok(),
                theirs.is_ok(),
                "seed {seed}: {edit:?} of {id}: {answer:?}, {theirs:?}"
            );
        }
        settle(&mut twin.regions);
        assert_ends_alike(stage, &twin, &writers.ids, seed);
    }
    assert!(excursions > 100 && undecided < excursions, "{excursions}, {undecided}");
}
