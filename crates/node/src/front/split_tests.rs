//! A session that can't hear its avatar's region may have been superseded.

use meridian_mesh::Load;
use meridian_protocol::wire::close::Reason;
use meridian_world::{Data, Edit, Land, ObjectId, Patch, Pose, Refusal, ServerId};

use super::script::{SERVICE, grant_of};
use crate::town::{ADA, Town, pose};

const LAND: Land = Land { columns: 2, rows: 2, region_side_mm: 100_000 };

/// Ada's avatar is in a region of the other server's, and her chest in one of her own server's.
fn far_from_her_avatar(town: &mut Town, layers: &[u32]) -> (usize, ObjectId) {
    let mut grant = grant_of(ADA);
    grant.layers = layers.iter().map(|&it| meridian_world::Layer(it)).collect();
    let ada = town.invite(grant);
    town.guests[ada].stays_on = Some(0);
    let region_of = |server| town.fronts[0].owners().find(|it| it.1.0 == server).unwrap().0;
    let [near, far] = [0, 1].map(region_of);
    let within = |region| {
        let [x, y] = LAND.area_of(region).min.map(|mm| u64::from(mm) / 1000 + 50);
        pose(x, y, 1000)
    };
    let chest = (101..110).map(ObjectId).find(|&it| LAND.home_of(it) == near).unwrap();
    town.submit(ada, ADA, Edit::Login(within(far), Data::default()));
    town.submit(ada, chest, Edit::Create(within(near), Data::default()));
    town.run(20);
    assert!(matches!(town.answers(ada)[..], [Ok(_), Ok(_)]));
    (ada, chest)
}

#[test]
fn on_the_small_side_it_changes_nothing_else_until_it_hears_the_region_again() {
    let town = &mut Town::quiet();
    let mut map = (*town.fronts[0].parts.map).clone();
    map.members.insert(ServerId(2), map.members[&ServerId(1)].clone());
    town.fronts[0].handle_map(town.now, map.into());
    check_fence(town);
}

#[test]
fn nor_does_it_on_a_server_that_has_half_of_the_cluster_in_reach() {
    check_fence(&mut Town::quiet());
}

#[test]
fn an_overload_does_not_lengthen_the_time_in_which_it_changes_other_objects_unvouched() {
    // An earlier overload leaves the clock for timeouts behind the steady one.
    for (steps_before, steps_apart, is_made) in [(0, 105, false), (500, 105, false), (500, 0, true)]
    {
        let town = &mut Town::quiet();
        let (ada, chest) = far_from_her_avatar(town, &[]);
        town.median_load = Some(Load(400));
        town.run(10 + steps_before);
        town.submit(ada, ADA, Edit::Update(Patch::default()));
        town.run(20);
        assert!(matches!(town.answers(ada)[..], [Ok(_)]));
        town.step_apart(steps_apart);
        town.submit(ada, chest, Edit::Delete);
        town.step_apart(50);
        assert_eq!(matches!(town.answers(ada)[..], [Ok(_)]), is_made, "{steps_before}");
        town.run(200);
        assert_eq!(matches!(town.answers(ada)[..], [Ok(_)]), !is_made, "{steps_before}");
    }
}

fn check_fence(town: &mut Town) {
    let (ada, chest) = far_from_her_avatar(town, &[]);
    town.step_apart(105);
    town.submit(ada, chest, Edit::Delete);
    town.step_apart(400);
    assert_eq!(town.answers(ada), [Err(Refusal::Unavailable)]);
    town.run(100);
    town.submit(ada, chest, Edit::Delete);
    town.run(100);
    assert!(matches!(town.answers(ada)[..], [Ok(_)]));
}

#[test]
fn it_is_sent_away_if_a_layer_that_it_sees_may_have_been_revoked() {
    let town = &mut Town::quiet();
    far_from_her_avatar(town, &[7]);
    town.step_apart(470);
    let mut closes = town.farewells.iter().filter_map(|it| it.last_notice()?.close);
    assert!(closes.any(|it| it.reason() == Reason::Unavailable));
}

#[test]
fn nor_when_its_server_is_back_from_a_split_or_a_pause_and_the_region_has_yet_to_speak() {
    for is_paused in [false, true] {
        let town = &mut Town::quiet();
        let whole = town.fronts[0].parts.map.clone();
        let (ada, chest) = far_from_her_avatar(town, &[]);
        if is_paused {
            town.step_apart(60);
            town.now = town.now + std::time::Duration::from_millis(1020);
            town.submit(ada, chest, Edit::Delete);
        } else {
            let mut map = (*whole).clone();
            map.members.insert(ServerId(2), map.members[&ServerId(1)].clone());
            town.fronts[0].handle_map(town.now, map.into());
            town.step_apart(105);
            town.submit(ada, chest, Edit::Delete);
            town.step_apart(10);
            town.fronts[0].handle_map(town.now, whole);
        }
        town.step_apart(100);
        assert_eq!(town.answers(ada), [], "paused: {is_paused}");
        town.run(100);
        assert!(matches!(town.answers(ada)[..], [Ok(_)]), "paused: {is_paused}");
    }
}

/// Ada's laptop is away while her phone makes `edits` to her avatar. It returns, and deletes her chest.
/// The avatar's region is then out of its reach for 3 s.
fn is_chest_deleted_on_return(edits: fn(Pose) -> Vec<Edit>) -> bool {
    let town = &mut Town::quiet();
    let (laptop, chest) = far_from_her_avatar(town, &[]);
    let stands = town.guests[laptop].session.set().get(ADA).unwrap().pose;
    town.hang_up(laptop);
    town.guests[laptop].is_asleep = true;
    let phone = town.invite(grant_of(ADA));
    edits(stands).into_iter().for_each(|edit| town.submit(phone, ADA, edit));
    town.run(50);
    deletes_on_return(town, laptop, chest)
}

fn deletes_on_return(town: &mut Town, laptop: usize, chest: ObjectId) -> bool {
    town.submit(laptop, chest, Edit::Delete);
    town.guests[laptop].is_asleep = false;
    town.step_apart(150);
    town.run(100);
    town.submit(SERVICE, chest, Edit::Delete);
    town.run(50);
    town.answers(SERVICE).pop().unwrap() == Err(Refusal::UnknownId)
}

#[test]
fn nor_when_it_connects_again_until_the_region_says_that_the_avatar_is_still_its_own() {
    assert!(is_chest_deleted_on_return(|_| vec![]));
    assert!(!is_chest_deleted_on_return(|pose| vec![Edit::Login(pose, Data::default())]));
}

#[test]
fn nor_when_it_connects_again_after_the_other_session_has_logged_out() {
    let visit = |pose| vec![Edit::Login(pose, Data::default()), Edit::Delete];
    assert!(!is_chest_deleted_on_return(visit));
}

#[test]
fn nor_when_many_more_sessions_have_come_and_gone() {
    let town = &mut Town::quiet();
    let (laptop, chest) = far_from_her_avatar(town, &[]);
    let stands = town.guests[laptop].session.set().get(ADA).unwrap().pose;
    town.hang_up(laptop);
    town.guests[laptop].is_asleep = true;
    for visit in 1..=20 {
        let phone = town.invite(grant_of(ADA));
        town.submit(phone, ADA, Edit::Login(stands, Data::default()));
        town.run(50);
        assert!(matches!(town.answers(phone)[..], [Ok(_)]));
        if visit == 20 {
            town.submit(phone, ADA, Edit::Delete);
            town.run(20);
        }
        town.hang_up(phone);
        town.guests[phone].is_asleep = true;
    }
    assert!(!deletes_on_return(town, laptop, chest));
}

#[test]
fn its_logout_does_not_overtake_a_change_that_waits_for_the_region() {
    let town = &mut Town::quiet();
    let (ada, chest) = far_from_her_avatar(town, &[]);
    town.hang_up(ada);
    town.submit(ada, chest, Edit::Delete);
    town.submit(ada, ADA, Edit::Delete);
    town.step_apart(40);
    town.run(100);
    // A town's guests don't read what comes with a close.
    let outcomes = Vec::from_iter(town.farewells[0].notices().flat_map(|it| it.outcomes));
    assert_eq!(outcomes, [2, 2]);
}

#[test]
#[should_panic(expected = "known issue S15")]
fn on_the_large_side_it_is_sent_away_in_the_end_too() {
    let town = &mut Town::quiet();
    far_from_her_avatar(town, &[]);
    town.step_apart(750);
    assert!(!town.farewells.is_empty(), "known issue S15");
}
