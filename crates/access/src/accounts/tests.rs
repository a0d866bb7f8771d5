use meridian_world::{Edit, Patch};

use super::*;
use crate::{Grant, Role};

const START: Moment = Moment(100_000_000);

fn client(name: &str, role: Role) -> Identity {
    Identity::new(Grant::new(name, role), Default::default(), u64::MAX)
}

/// How many times ada can do something at once before she is pushed back.
fn burst_of(act: impl Fn(&mut Accounts, &Identity) -> Result<(), Denial>) -> usize {
    let (mut accounts, ada) = (Accounts::new(Caps::default()), client("ada", Role::Player));
    let try_once =
        |_: &_| act(&mut accounts, &ada).is_ok() && !accounts.is_ahead_of_rate(START, &ada);
    (0..1000).take_while(try_once).count()
}

fn burst_of_updates(patch: Patch) -> usize {
    let change = Change { id: ObjectId(1), edit: Edit::Update(patch), expected: None };
    burst_of(|accounts, ada| {
        accounts.charge_message(START, ada, 20)?;
        accounts.charge_changes(START, ada, [&change])
    })
}

/// Has ada try to send so many messages to each of 16 servers, ten times a second for a minute.
/// Returns how many were read.
fn read_in_a_minute(messages: impl Fn(usize, u64) -> usize) -> usize {
    let mut servers: Vec<_> = (0..16).map(|_| Accounts::new(Caps::default())).collect();
    let (ada, mut read) = (client("ada", Role::Player), 0);
    for tick in 0..600 {
        let now = START + Duration::from_millis(100 * tick);
        for at in 0..servers.len() {
            for _ in 0..messages(at, tick) {
                if !servers[at].is_ahead_of_rate(now, &ada) {
                    servers[at].charge_message(now, &ada, 20).unwrap();
                    read += 1;
                }
            }
            for (to, usage) in servers[at].poll_usage(now, (0..16).map(ServerId)) {
                let answer = servers[to.0 as usize].handle_usage(now, ServerId(at as u32), usage);
                answer.into_iter().for_each(|answer| _ = servers[at].handle_usage(now, to, answer));
            }
        }
    }
    read
}

#[test]
fn what_makes_more_work_uses_more_of_the_rate() {
    assert_eq!(burst_of_updates(Patch { size_mm: Some(5000), ..Patch::default() }), 200);
    assert_eq!(burst_of_updates(Patch { size_mm: Some(5001), ..Patch::default() }), 10);
    assert_eq!(burst_of_updates(Patch { data: Some([0; 1024][..].into()), ..<_>::default() }), 11);
    assert_eq!(burst_of(|accounts, ada| accounts.charge_hello(START, ada)), 40);
    assert_eq!(burst_of(|accounts, ada| accounts.charge_watch(START, ada)), 50);
    assert_eq!(burst_of(|accounts, ada| accounts.charge_message(START, ada, 1 << 20)), 1);
}

#[test]
fn a_flood_is_paid_for_before_the_player_is_let_in_again() {
    let (mut accounts, ada) = (Accounts::new(Caps::default()), client("ada", Role::Player));
    assert!(matches!(accounts.charge(START, &ada, 7000), Err(Denial::Flood(_))));
    for (after_s, verdict) in
        [(0, Err(Denial::AheadOfRate)), (57, Err(Denial::AheadOfRate)), (59, Ok(()))]
    {
        let now = START + Duration::from_secs(after_s);
        accounts.poll_usage(now, [ServerId(0)]);
        assert_eq!(accounts.charge_hello(now, &ada), verdict);
    }
}

#[test]
fn one_player_costs_another_nothing_and_a_service_has_no_caps() {
    let mut accounts = Accounts::new(Caps::default());
    _ = accounts.charge(START, &client("ada", Role::Player), 7000);
    assert_eq!(accounts.charge_hello(START, &client("bob", Role::Player)), Ok(()));
    assert_eq!(accounts.charge(START, &client("ada", Role::Service), 7000), Ok(()));
}

#[test]
fn connections_are_counted_until_they_close_and_then_the_account_is_forgotten() {
    let (mut accounts, ada) = (Accounts::new(Caps::default()), client("ada", Role::Player));
    (0..16).for_each(|_| accounts.connect(START, &ada));
    accounts.poll_usage(START, [ServerId(0)]);
    assert_eq!(accounts.charge_hello(START, &ada), Err(Denial::TooManyConnections));
    (0..16).for_each(|_| accounts.disconnect(START, &ada));
    accounts.poll_usage(START + REPORT_INTERVAL, [ServerId(0)]);
    assert!(accounts.accounts.is_empty());
}

#[test]
fn a_player_that_keeps_to_the_rate_is_never_held_up_however_it_changes_server() {
    assert_eq!(read_in_a_minute(|at, _| if at == 0 { 10 } else { 0 }), 6000);
    assert_eq!(read_in_a_minute(|at, tick| if at as u64 == tick / 7 % 16 { 10 } else { 0 }), 6000);
}

/// Counted by each server alone, these would come to 96,000 and 9,600.
#[test]
fn a_player_gains_little_by_spreading_its_messages_over_sixteen_servers() {
    for (each, most) in [(10, 10_000), (1, 6500)] {
        let read = read_in_a_minute(|_, _| each);
        assert!((5000..most).contains(&read), "{read} were read");
    }
}

#[test]
fn a_ninth_connection_to_one_server_is_let_in_and_the_oldest_makes_room() {
    let (mut accounts, ada) = (Accounts::new(Caps::default()), client("ada", Role::Player));
    let times = Vec::from_iter((0..9).map(|it| START + Duration::from_secs(it)));
    for &now in &times {
        assert_eq!(accounts.charge_hello(now, &ada), Ok(()));
        accounts.connect(now, &ada);
    }
    let closed = times.iter().filter(|&&it| accounts.check_connection(it, &ada).is_err());
    assert_eq!(Vec::from_iter(closed), [&START]);
}

#[test]
#[should_panic(expected = "known issue D310")]
fn a_player_who_kept_within_her_rate_in_an_outage_is_read_as_soon_as_she_is_back() {
    let (mut accounts, ada) = (Accounts::new(Caps::default()), client("ada", Role::Player));
    accounts.charge_message(START, &ada, 20).unwrap();
    let back = START + Duration::from_secs(20);
    accounts.charge_hello(back, &ada).unwrap();
    accounts.charge(back, &ada, 20 * 60).unwrap();
    assert!(!accounts.is_ahead_of_rate(back, &ada), "known issue D310");
}
