//! A wall clock that is wrong, and a server that has stood still.

use std::time::Duration;

use meridian_access::{Grant, Role};
use meridian_protocol::wire::close::Reason;
use meridian_world::{Data, Edit, ExtrasPatch, Movement, Outcome, Place, Refusal, RulesPatch};

use super::script::{grant_of, move_to};
use crate::town::{ADA, Town, pose};

/// Players may go at 10 m/s. The clocks have agreed for a while, and tokens last for 9,999 s.
fn town() -> Town {
    let mut town = Town::new();
    town.guests.clear();
    town.run(500);
    town
}

/// Ada logs in through server 0, and returns her number.
fn log_in(town: &mut Town) -> usize {
    let ada = town.invite(grant_of(ADA));
    town.submit(ada, ADA, Edit::Login(pose(10, 10, 1800), Data::default()));
    town.run(20);
    ada
}

fn go_to(town: &mut Town, ada: usize, x_m: u32) -> Outcome {
    // The servers read their clocks first.
    town.step();
    town.submit(ada, ADA, move_to(Place::new(x_m * 1000, 10_000, 0)));
    town.run(10);
    town.answers(ada).pop().unwrap()
}

#[test]
fn a_server_whose_clock_is_hours_ahead_ends_no_session_whose_token_is_good() {
    let town = &mut town();
    town.clocks_ahead[0] = Duration::from_secs(3 * 3600);
    town.step();
    let ada = log_in(town);
    assert!(matches!(town.answers(ada)[..], [Ok(_)]));
    assert_eq!(town.hosts.each_ref().map(|it| it.counters().clock_error_s / 60), [180, 0]);
}

#[test]
fn a_clock_that_goes_back_and_forth_earns_a_player_no_teleports() {
    let town = &mut town();
    let ada = log_in(town);
    town.run(200);
    let server = town.guests[ada].lines.values().last().unwrap().server;
    let (mut x_m, mut teleports) = (10, 0);
    for _ in 0..10 {
        town.clocks_ahead[server] = Duration::ZERO;
        go_to(town, ada, x_m).unwrap();
        town.clocks_ahead[server] = Duration::from_secs(12);
        if go_to(town, ada, 100 - x_m).is_ok() {
            (x_m, teleports) = (100 - x_m, teleports + 1);
        }
    }
    // She has saved up four at most, and these 4 s earn her one more at most.
    assert!(teleports <= 5, "{teleports}");
}

#[test]
fn moves_that_a_stall_has_held_up_are_no_teleports() {
    for (stall_s, last) in [(12, Ok(())), (0, Err(Refusal::OverLimit))] {
        let town = &mut town();
        let ada = log_in(town);
        town.run(600);
        town.now = town.now + Duration::from_secs(stall_s);
        // Twelve seconds of walking, in strides too long to be merged.
        for x_m in (12..=120).step_by(2) {
            town.submit(ada, ADA, move_to(Place::new(x_m * 1000, 10_000, 0)));
        }
        town.run(200);
        assert_eq!(town.answers(ada).pop().unwrap().map(drop), last, "{stall_s} s");
    }
}

#[test]
fn a_session_ends_once_clocks_that_were_behind_show_that_its_token_had_expired() {
    let town = &mut town();
    log_in(town);
    town.run(200);
    town.farewells.clear();
    town.clocks_ahead = [Duration::from_secs(3 * 3600); 2];
    let has_expired = |town: &Town| {
        let mut closes = town.farewells.iter().filter_map(|it| it.last_notice()?.close);
        closes.any(|it| it.reason() == Reason::TokenExpired)
    };
    for is_over in [false, true] {
        town.run(400);
        assert_eq!(has_expired(town), is_over);
    }
}

#[test]
fn a_walker_is_not_refused_when_all_clocks_step_back() {
    let town = &mut town();
    town.clocks_ahead = [Duration::from_secs(9); 2];
    let ada = log_in(town);
    town.run(600);
    go_to(town, ada, 11).unwrap();
    town.clocks_ahead = [Duration::ZERO; 2];
    let steps = Vec::from_iter((0..15).map(|step| go_to(town, ada, 10 + step % 2)));
    assert!(steps.iter().all(Result::is_ok), "{steps:?}");
}

#[test]
fn nor_is_one_that_may_not_teleport_however_far_they_step_back() {
    for step_s in [15, 3600] {
        let town = &mut town();
        town.clocks_ahead = [Duration::from_secs(step_s); 2];
        let ada = log_in(town);
        let game = town.invite(Grant::new("game", Role::Service));
        let movement = Some(Movement { forbids_teleports: true, ..Movement::NONE });
        let rules = RulesPatch { movement, ..RulesPatch::default() };
        town.submit(game, ADA, Edit::Update(ExtrasPatch { rules, ..Default::default() }.into()));
        town.run(600);
        assert!(matches!(town.answers(game)[..], [Ok(_)]));
        go_to(town, ada, 11).unwrap();
        town.clocks_ahead = [Duration::ZERO; 2];
        let steps = Vec::from_iter((0..60).map(|step| go_to(town, ada, 10 + step % 2)));
        assert!(steps.iter().all(Result::is_ok), "{step_s} s: {steps:?}");
        assert_eq!(go_to(town, ada, 70), Err(Refusal::TooFast));
    }
}
