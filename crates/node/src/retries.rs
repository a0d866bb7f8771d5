//! Writers that read their answers late, or send their changes again long after.

use std::time::Duration;

use meridian_client::{Action, Event};
use meridian_region::MAX_PLAYER_RECEIPTS;
use meridian_world::{Change, Data, Edit, ObjectId, Outcome, Patch, Refusal, Version, timing};

use crate::{
    Host,
    town::{ADA, Line, Town, player, pose},
};

const SERVICE: usize = 0;
const PLAYER: usize = 1;
const MINUTE_MS: u64 = 60_000;

fn run(town: &mut Town, span_ms: u64) {
    let end = town.now + Duration::from_millis(span_ms);
    while town.now < end {
        town.step();
    }
}

fn started() -> Town {
    let mut town = Town::new();
    run(&mut town, 1000);
    [SERVICE, PLAYER].into_iter().for_each(|guest| drop(answers(&mut town, guest)));
    town
}

fn submit(town: &mut Town, guest: usize, id: u64, edit: Edit) {
    town.guests[guest].session.submit(Change { id: ObjectId(id), edit, expected: None }).unwrap();
    run(town, 200);
}

fn create() -> Edit {
    Edit::Create(pose(10, 10, 100), Data::default())
}

fn resize(size_mm: u32) -> Edit {
    Edit::Update(Patch { size_mm: Some(size_mm), ..Patch::default() })
}

/// The answers that a guest has read since the last call, in the order of their changes.
fn answers(town: &mut Town, guest: usize) -> Vec<Outcome> {
    let events = std::iter::from_fn(|| town.guests[guest].session.poll_event());
    let mut answers = Vec::from_iter(events.filter_map(|event| match event {
        Event::Answered { sequence, outcome, .. } => Some((sequence, outcome)),
        _ => None,
    }));
    answers.sort_by_key(|(sequence, _)| *sequence);
    answers.into_iter().map(|(_, outcome)| outcome).collect()
}

/// Breaks a deaf guest's connection, with all that is unread on it, and returns what the next one answers.
fn reconnect(town: &mut Town, guest: usize) -> Vec<Outcome> {
    town.hang_up(guest);
    town.guests[guest].is_deaf = false;
    for _ in 0..200 {
        town.guests[guest].session.handle_timeout(town.now);
        town.step();
    }
    answers(town, guest)
}

#[test]
fn a_refusal_by_a_stopped_region_stands_if_it_was_not_read_and_a_later_change_was_made() {
    let mut town = started();
    town.guests[SERVICE].is_deaf = true;
    town.step_apart(150);
    for id in 1..=5 {
        let change = Change { id: ObjectId(id), edit: resize(1), expected: None };
        town.guests[SERVICE].session.submit(change).unwrap();
    }
    town.step_apart(600);
    run(&mut town, 5000);
    (1..=5).for_each(|id| submit(&mut town, SERVICE, id, resize(2)));

    let answers = reconnect(&mut town, SERVICE);
    assert!(answers.contains(&Err(Refusal::Unavailable)), "{answers:?}");
    for (first, second) in answers[..5].iter().zip(&answers[5..]) {
        let is_true = matches!(
            (first, second),
            (Ok(Version(2)), Ok(Version(3))) | (Err(Refusal::Unavailable), Ok(Version(2)))
        );
        assert!(is_true, "{answers:?}");
    }
}

#[test]
fn the_time_for_which_a_server_was_paused_does_not_count_towards_a_regions_stop() {
    let mut town = started();
    town.step_apart(150);
    for id in 501..=505 {
        let change = Change { id: ObjectId(id), edit: create(), expected: None };
        town.guests[SERVICE].session.submit(change).unwrap();
    }
    town.step_apart(20);
    town.now = town.now + timing::REGION_STOPPED_AFTER;
    run(&mut town, 3000);
    assert_eq!(reconnect(&mut town, SERVICE), [Ok(Version(1)); 5]);
}

#[test]
fn a_change_over_a_cap_is_refused_as_that_when_it_is_sent_again() {
    let mut town = Town::with(|settings| settings.caps.size_mm = 2000.try_into().ok());
    run(&mut town, 1000);
    answers(&mut town, PLAYER);
    town.guests[PLAYER].is_deaf = true;
    submit(&mut town, PLAYER, 100, resize(9000));
    submit(&mut town, PLAYER, 100, resize(1900));
    assert_eq!(reconnect(&mut town, PLAYER), [Err(Refusal::OverLimit), Ok(Version(2))]);
}

/// A service creates and deletes an object, reads nothing for so long, and then sends both again.
fn resend_after(town: &mut Town, span_ms: u64) -> Vec<Outcome> {
    town.guests[SERVICE].is_deaf = true;
    submit(town, SERVICE, 500, create());
    submit(town, SERVICE, 500, Edit::Delete);
    run(town, span_ms);
    reconnect(town, SERVICE)
}

#[test]
fn answers_are_true_up_to_the_retry_limit_however_old_the_session_and_after_it_nothing_is_replayed()
{
    let mut town = started();
    town.stride = Duration::from_millis(100);
    run(&mut town, 13 * MINUTE_MS);
    let made = resend_after(&mut town, 10 * MINUTE_MS);
    let [Ok(created), Ok(deleted)] = made[..] else { panic!("{made:?}") };
    assert_eq!(created.next(), deleted);

    assert_eq!(resend_after(&mut town, 13 * MINUTE_MS), [Err(Refusal::Forgotten); 2]);
    submit(&mut town, SERVICE, 500, create());
    run(&mut town, 1000);
    assert_eq!(answers(&mut town, SERVICE), [Ok(Version(deleted.0 + 3))]);
}

#[test]
fn a_change_that_is_resent_keeps_its_timestamp_though_newer_ones_have_been_read() {
    let mut town = started();
    town.stride = Duration::from_millis(100);
    town.guests[SERVICE].is_deaf = true;
    submit(&mut town, SERVICE, 1, resize(7));
    run(&mut town, 13 * MINUTE_MS);
    // This one is first sent after the next Welcome, in the same breath as the resend.
    town.hang_up(SERVICE);
    town.guests[SERVICE].is_deaf = false;
    town.step();
    submit(&mut town, SERVICE, 1, resize(8));
    assert_eq!(reconnect(&mut town, SERVICE), [Err(Refusal::Forgotten), Ok(Version(3))]);
}

#[test]
fn a_first_copy_that_was_held_up_for_longer_than_the_retry_limit_is_not_made() {
    let mut town = started();
    town.stride = Duration::from_millis(100);
    let change = Change { id: ObjectId(500), edit: create(), expected: None };
    town.guests[SERVICE].session.submit(change).unwrap();
    let Some(Action::Send(line, held_up)) = town.guests[SERVICE].session.poll_action() else {
        panic!("nothing was sent");
    };
    run(&mut town, 13 * MINUTE_MS);
    let Line { server, end, .. } = town.guests[SERVICE].lines[&line.0];
    town.fronts[server].handle_message(town.now, end, &held_up);
    run(&mut town, 2000);
    assert_eq!(answers(&mut town, SERVICE), [Err(Refusal::Forgotten)]);
}

#[test]
fn a_player_cannot_make_its_avatar_heavy_with_receipts() {
    let mut town = Town::with(|settings| settings.caps.messages_per_s = None);
    let mut bytes_after = |refusals| {
        let mut session = player(town.now);
        for _ in 0..refusals {
            let expected = Some(Version(0));
            session.submit(Change { id: ADA, edit: resize(1800), expected }).unwrap();
        }
        town.admit(session);
        run(&mut town, 1000);
        town.hang_up(town.guests.len() - 1);
        town.guests.pop();
        let regions = town.hosts.iter().flat_map(|host| host.owned_regions());
        regions.map(|region| region.snapshot().len()).sum::<usize>()
    };
    let without = bytes_after(0);
    for _ in 0..8 {
        let added_bytes = bytes_after(1000).saturating_sub(without);
        assert!(added_bytes < 21 * MAX_PLAYER_RECEIPTS, "{added_bytes}");
    }
}

#[test]
fn after_the_retry_limit_deleted_ids_are_gone_from_memory_and_from_the_snapshots() {
    let mut town = started();
    town.stride = Duration::from_millis(100);
    let count = |town: &Town, of: fn(&Host) -> u64| town.hosts.iter().map(of).sum::<u64>();
    let ids = |host: &Host| host.owned_regions().map(|it| it.id_count() as u64).sum();
    let snapshots = |host: &Host| host.replicas().counters().snapshots_taken;
    for id in (1000..9000).map(ObjectId) {
        for edit in [create(), Edit::Delete] {
            town.guests[SERVICE].session.submit(Change { id, edit, expected: None }).unwrap();
        }
    }
    run(&mut town, 10 * MINUTE_MS);
    let snapshots_before = count(&town, snapshots);
    assert!(count(&town, ids) > 8000);
    run(&mut town, 3 * MINUTE_MS);
    assert!(count(&town, ids) < 20);
    assert!(count(&town, snapshots) >= snapshots_before + 4);
}
