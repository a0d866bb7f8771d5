//! What changes do to objects that hang together.

mod kit;

use kit::{stage::*, *};
use meridian_region::{Answer, Command, Entry, Lead, Operation, Pace, Player, Region, Unheard};
use meridian_world::{
    Edit, ExtrasPatch, Layer, MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS, ObjectId, Offset, Patch, Place,
    Refusal, RegionId, Rotation, Stamp,
};

#[test]
fn attaching_and_detaching_across_a_border_leave_an_object_where_it_is() {
    let mut stage = Stage::new();
    stage.edit(1, create_in(A)).unwrap();
    stage.update(1, Patch::attach(ObjectId(CART))).unwrap();
    assert_eq!(stage.at(1), Some((B, CART, [-500, 1500])));
    assert_eq!(stage.find(1).unwrap().1.pose.rotation.yaw, 49_152);
    stage.update(1, Patch::detach()).unwrap();
    let (region, object) = stage.find(1).unwrap();
    assert_eq!((region, object.pose, object.version.0), (A, pose_in(A), 3));
}

#[test]
fn a_roots_move_is_one_transition_and_takes_its_group_along() {
    struct Quiet(usize);
    impl meridian_region::Effects for Quiet {
        fn changed(&mut self, _: meridian_region::Transition<'_>) {
            self.0 += 1;
        }
        fn has_other_audience(
            &mut self,
            _: meridian_world::ObjectId,
            _: [Option<meridian_world::Bounds>; 2],
            _: bool,
        ) -> bool {
            false
        }
        fn answered(&mut self, _: meridian_world::ServerId, _: u64, _: Vec<Answer>) {}
        fn received(&mut self, _: RegionId, _: meridian_region::Admission) {}
    }
    let (mut stage, mut heard) = (Stage::new(), Quiet(0));
    (1..=50).for_each(|id| stage.hang(id, CART, 10).unwrap());
    let step = batch(4, [change_to(ObjectId(CART), 1, move_to(B), Lead::Unknown)]).encode();
    stage.regions[B.index()].apply(&meridian_region::Entry::encode(Stamp(0), &step), &mut heard);
    assert_eq!(heard.0, 1);
    for region in [A, HOME, B] {
        stage.edit(CART, move_to(region)).unwrap();
        assert_eq!(
            (stage.at(50), stage.find(50).unwrap().1.version.0),
            (Some((region, CART, [10, 0])), 1)
        );
    }
    stage.update(50, Patch::move_to_offset(Offset::new(7, 8, 0))).unwrap();
}

#[test]
fn an_illegal_attachment_changes_nothing() {
    let mut stage = Stage::new();
    stage.edit(99, create_in(A)).unwrap();
    stage.hang(1, CART, 400_000).unwrap();
    (2..=MAX_GROUP_DEPTH as u64).for_each(|id| stage.hang(id, id - 1, 10_000).unwrap());
    let before = [1, 2, 99, CART].map(|id| stage.find(id));
    let place = Some(pose_in(A).place);
    for (id, patch, refusal) in [
        (CART, Patch::attach(ObjectId(2)), Refusal::Cycle),
        (99, Patch::attach(ObjectId(77)), Refusal::UnknownParent),
        (2, Patch::attach(ObjectId(77)), Refusal::UnknownParent),
        (99, Patch::attach_at(ObjectId(8), Offset::default(), NORTH), Refusal::GroupTooLarge),
        (CART, Patch::attach(ObjectId(99)), Refusal::GroupTooLarge),
        (1, Patch::move_to_offset(Offset::new(0, 430_001, 0)), Refusal::GroupTooLarge),
        (1, Patch { place, ..Patch::default() }, Refusal::WrongParent),
        (99, Patch::move_to_offset(Offset::default()), Refusal::WrongParent),
    ] {
        assert_eq!(stage.update(id, patch), Err(refusal));
        assert_eq!([1, 2, 99, CART].map(|id| stage.find(id)), before);
    }
    assert_eq!(stage.update(1, Patch::move_to_offset(Offset::new(0, 430_000, 0))), Ok(()));
    (100..).take(MAX_GROUP_OBJECTS - 9).for_each(|id| stage.hang(id, CART, 0).unwrap());
    assert_eq!(stage.hang(98, CART, 0), Err(Refusal::GroupTooLarge));
    assert_eq!(stage.update(100, Patch::attach(ObjectId(101))), Ok(()));
}

#[test]
fn a_deletion_spares_avatars_and_what_they_carry_and_the_rest_as_it_says() {
    for edit in [Edit::Delete, Edit::DeleteWithChildren] {
        let mut stage = Stage::new();
        stage.hang(1, CART, 100).unwrap();
        stage.hang(2, 1, 900).unwrap();
        stage.board(3, 2).unwrap();
        stage.hang(4, 3, 5).unwrap();
        stage.edit(CART, edit.clone()).unwrap();
        let are_kept = edit == Edit::Delete;
        assert_eq!(stage.at(1), are_kept.then_some((B, 0, [1500, 600])));
        assert_eq!(stage.at(2), are_kept.then_some((B, 1, [900, 0])));
        assert_eq!(stage.at(3).map(|it| it.1), Some(if are_kept { 2 } else { 0 }));
        assert_eq!(stage.at(4), Some((B, 3, [5, 0])));
    }
}

#[test]
fn what_is_carried_off_the_land_is_put_down_at_its_edge() {
    let mut stage = Stage::new();
    stage.hang(1, CART, 9000).unwrap();
    stage.update(1, Patch::detach()).unwrap();
    assert_eq!(stage.at(1), Some((B, 0, [1500, 999])));
}

#[test]
fn an_avatar_that_expires_leaves_its_vehicle_and_drops_what_it_carries() {
    let mut stage = Stage::new();
    stage.board(1, CART).unwrap();
    stage.hang(2, 1, -1).unwrap();
    (0..=ROLL_CALLS_PER_GRACE)
        .for_each(|_| _ = commit(&mut stage.regions[1], &absence_of(ObjectId(1))));
    settle(&mut stage.regions);
    assert_eq!([1, 2].map(|id| stage.at(id)), [None, Some((A, 0, [999, 0]))]);
    stage.edit(CART, move_to(A)).unwrap();
}

#[test]
fn a_player_carries_only_so_much_and_deletes_only_its_own() {
    let mut stage = Stage::new();
    stage.board(1, CART).unwrap();
    stage.hang(2, 1, 0).unwrap();
    stage.hang(50, 2, 0).unwrap();
    let objects = Some((ObjectId(2), ObjectId(9)));
    stage.player = Some(Player { objects, most_carried: Some(3), ..Player::default() });
    assert_eq!([3, 4].map(|id| stage.hang(id, 2, 0)), [Ok(()), Err(Refusal::OverLimit)]);
    stage.edit(2, Edit::DeleteWithChildren).unwrap();
    assert_eq!([3, 50].map(|id| stage.at(id).is_some()), [false, true]);
}

#[test]
fn a_players_own_object_carries_only_so_much_and_swings_it_only_so_fast() {
    let mut stage = Stage::new();
    let [speed_mm_per_s, teleport_burst] = [10_000, 1].map(|n| n.try_into().unwrap());
    let pace = Pace {
        at: Stamp(5_000_000),
        waited_us: 0,
        held_up_ms: 0,
        speed_mm_per_s,
        teleport_gap_s: 60,
        teleport_burst,
    };
    let objects = Some((ObjectId(CART), ObjectId(CART + 9)));
    stage.player =
        Some(Player { objects, most_carried: Some(2), pace: Some(pace), ..Player::default() });
    let hung = [(1, 0), (2, 25_000), (3, 0)].map(|(id, x)| stage.hang(CART + id, CART + id - 1, x));
    assert_eq!(hung, [Ok(()), Ok(()), Err(Refusal::OverLimit)]);
    // Each has 50 m saved up, and a quarter turn is 31 m beyond an arm's length.
    for id in [CART, CART + 1] {
        let turns = [32_768, 49_152].map(|yaw| {
            let yaw = yaw - if id == CART { 0 } else { 16_384 };
            let rotation = Some(Rotation { yaw, ..NORTH });
            stage.update(id, Patch { rotation, ..Patch::default() })
        });
        assert_eq!(turns, [Ok(()), Err(Refusal::OverLimit)]);
    }
}

#[test]
fn a_cap_on_speed_counts_only_a_riders_own_movement() {
    let mut stage = Stage::new();
    stage.board(1, CART).unwrap();
    let [speed_mm_per_s, teleport_burst] = [100, 1].map(|n| n.try_into().unwrap());
    let pace = Pace {
        at: Stamp(5_000_000),
        waited_us: 0,
        held_up_ms: 0,
        speed_mm_per_s,
        teleport_gap_s: 60,
        teleport_burst,
    };
    let step = |stage: &mut Stage, x_mm| {
        let patch = Patch::move_to_offset(Offset::new(x_mm, 500, 0));
        stage.sequence += 1;
        let mut operation =
            change_to(ObjectId(1), stage.sequence, Edit::Update(patch), Lead::Unknown);
        let Operation::Change(it) = &mut operation else { unreachable!() };
        (it.as_avatar, it.asker) =
            (true, Some(Player { pace: Some(pace), ..Player::default() }).into());
        matches!(serve(&mut stage.regions, 2, operation), Answer::Changed(Ok(_), _))
    };
    assert!(step(&mut stage, -300));
    let place = Some(Place::new(2900, 500, 0));
    stage.update(CART, Patch { place, ..Patch::default() }).unwrap();
    assert_eq!([step(&mut stage, -100), step(&mut stage, 100)], [true, false]);
}

#[test]
fn a_group_comes_through_a_census_whole() {
    let mut stage = Stage::new();
    // These have homes in every region, and some stand in another than the cart.
    (1..=6).for_each(|id| stage.hang(id, if id == 1 { CART } else { id - 1 }, 0).unwrap());
    stage.update(2, Patch::move_to_offset(Offset::new(-30, 900, 0))).unwrap();
    let before = [1, 2, 3, 4, 5, 6, CART].map(|id| stage.at(id));
    commit(&mut stage.regions[B.index()], &Command::Recover { lineage: 1 << 32 });
    assert_eq!(stage.regions[B.index()].owned().count(), 0);
    recover(&mut stage.regions);
    assert_eq!([1, 2, 3, 4, 5, 6, CART].map(|id| stage.at(id)), before);
    assert!(stage.find(3).unwrap().1.version.0 > 1 << 32);
}

#[test]
fn a_recovered_home_learns_of_its_ids_that_are_attached_elsewhere() {
    let mut stage = Stage::new();
    (1..=6).for_each(|id| stage.hang(id, CART, 0).unwrap());
    commit(&mut stage.regions[HOME.index()], &Command::Recover { lineage: 1 << 32 });
    recover(&mut stage.regions);
    let ids = Vec::from_iter((1..=6).map(ObjectId).filter(|&id| LAND.home_of(id) == HOME));
    assert!(!ids.is_empty());
    for id in ids {
        let again = change_to(id, 1, create_in(HOME), Lead::Unknown);
        let answer = commit(&mut stage.regions[HOME.index()], &batch(9, [again])).answers.remove(0);
        assert_eq!(answer, Answer::Elsewhere(B));
    }
}

/// Delivers everything, though each region acts on news of a recovery only at a later report.
fn recover(regions: &mut [Region]) {
    for _ in 0..10 {
        for source in 0..regions.len() {
            commit(&mut regions[source], &Command::Report);
            deliver(regions, source);
        }
    }
}

#[test]
fn a_roots_new_layer_is_told_for_each_of_its_group() {
    let mut stage = Stage::new();
    (1..=3).for_each(|id| stage.hang(id, CART, 10).unwrap());
    let hide = ExtrasPatch { layer: Some(Layer(7)), ..ExtrasPatch::default() };
    let hiding = change_to(ObjectId(CART), 1, Edit::Update(hide.into()), Lead::Unknown);
    assert_eq!(commit(&mut stage.regions[B.index()], &batch(4, [hiding])).news, 4);
}

#[test]
fn a_rider_that_meets_a_roll_call_in_each_region_that_it_crosses_still_has_its_whole_grace() {
    let mut stage = Stage::new();
    stage.board(1, CART).unwrap();
    // Each region calls the roll once a second, a third of a second after the one before.
    let is_there = [A, B, HOME].into_iter().cycle().take(18).map(|region| {
        stage.edit(CART, move_to(region)).unwrap();
        stage.regions.iter_mut().for_each(|it| elapse(it, 334));
        let entry = Entry::encode(Stamp(0), &absence_of(ObjectId(1)).encode());
        stage.regions[region.index()].apply(&entry, &mut Unheard);
        settle(&mut stage.regions);
        stage.at(1).is_some()
    });
    assert_eq!(is_there.take_while(|&it| it).count(), 12);
}
