//! A parcel or a ban is made once, in all its regions, and its answer is true.

use meridian_client::Event;
use meridian_world::{
    Area, Ban, Data, Edit, JournalRequest, ObjectId, Parcel, Refusal, RegionId, Ruling,
};

use super::{
    ban_tests::{ban, gets_in, listed},
    script::{SERVICE, grant_of},
};
use crate::town::{ADA, Town, pose};

fn outcomes(town: &mut Town) -> Vec<Result<(), Refusal>> {
    let outcome = |event| match event {
        Event::Scanned { result, .. } => Some(result.map(drop)),
        _ => None,
    };
    std::iter::from_fn(|| town.guests[SERVICE].session.poll_event()).filter_map(outcome).collect()
}

fn closed(min_m: [u32; 2]) -> Ruling {
    let area = Area { min: min_m.map(|it| it * 1000), max: [199_999; 2] };
    Ruling::Parcel(Parcel { area, accounts: Some(Vec::new()), only_layer: None })
}

#[test]
fn a_resent_lifting_undoes_no_later_ban() {
    let town = &mut Town::quiet();
    let tool = town.invite(meridian_access::Grant::new("tool", meridian_access::Role::Service));
    town.run(20);
    let lifting = Ban { account: ADA.to_string()[..].into(), until_s: 0, reason: String::new() };
    town.guests[tool].is_deaf = true;
    town.guests[tool].session.rule(Ruling::Ban(lifting)).unwrap();
    town.run(20);
    let later = ban(town, ADA, 1000);
    town.hang_up(tool);
    town.guests[tool].is_deaf = false;
    for _ in 0..150 {
        town.guests[tool].session.handle_timeout(town.now);
        town.step();
    }
    let mut events = std::iter::from_fn(|| town.guests[tool].session.poll_event());
    assert!(events.any(|it| matches!(it, Event::Scanned { result: Ok(_), .. })));
    assert_eq!((listed(town), gets_in(town, ADA)), (vec![later], false));
}

/// Each server has two of the four regions, and all four keep each parcel.
#[test]
fn in_a_split_a_ruling_either_waits_or_is_refused_and_never_made() {
    let town = &mut Town::quiet();
    town.guests[SERVICE].session.rule(closed([199, 199])).unwrap();
    town.run(30);
    town.step_apart(100);
    outcomes(town);
    let corners = [[1, 1], [101, 1], [1, 101], [101, 101]];
    for corner in corners {
        town.guests[SERVICE].session.rule(closed(corner)).unwrap();
    }
    town.step_apart(400);
    assert_eq!(outcomes(town), [Err(Refusal::Unavailable); 2]);
    town.run(300);
    assert_eq!(outcomes(town), [Ok(()); 2]);
    for region in 0..4 {
        town.guests[SERVICE].session.scan(RegionId(region)).unwrap();
    }
    town.run(20);
    let count = |event| match event {
        Event::Scanned { result, .. } => result.unwrap().rules.len(),
        _ => 0,
    };
    let events = std::iter::from_fn(|| town.guests[SERVICE].session.poll_event());
    assert_eq!(events.map(count).sum::<usize>(), 3);
}

#[test]
fn a_parcel_whose_client_gives_up_half_way_reaches_all_its_regions() {
    let town = &mut Town::quiet();
    town.guests[SERVICE].session.rule(closed([199, 199])).unwrap();
    town.run(30);
    town.step_apart(100);
    town.guests[SERVICE].session.rule(closed([0, 0])).unwrap();
    town.step_apart(20);
    town.hang_up(SERVICE);
    town.guests.clear();
    town.step_apart(1000);
    town.run(2000);
    let ada = town.invite(grant_of(ADA));
    town.submit(ada, ADA, Edit::Login(pose(99, 99, 1800), Data::default()));
    for (id, (x_m, y_m)) in (101..).zip([(98, 98), (102, 98), (98, 102), (102, 102)]) {
        town.submit(ada, ObjectId(id), Edit::Create(pose(x_m, y_m, 100), Data::default()));
    }
    town.run(50);
    let answers = town.answers(ada);
    assert_eq!(
        answers.iter().filter(|it| **it == Err(Refusal::OnParcel)).count(),
        4,
        "{answers:?}"
    );
}

#[test]
fn a_new_request_for_a_stopped_regions_journal_is_refused_though_its_session_has_reconnected() {
    let town = &mut Town::quiet();
    town.hang_up(SERVICE);
    for _ in 0..150 {
        town.guests[SERVICE].session.handle_timeout(town.now);
        town.step();
    }
    town.step_apart(100);
    for region in 0..4 {
        town.guests[SERVICE].session.journal(RegionId(region), JournalRequest::Keep(0)).unwrap();
    }
    town.step_apart(400);
    let events = std::iter::from_fn(|| town.guests[SERVICE].session.poll_event());
    let is_refused =
        |it: &Event| matches!(it, Event::Journal { result: Err(Refusal::Unavailable), .. });
    assert_eq!(events.filter(is_refused).count(), 2);
}
