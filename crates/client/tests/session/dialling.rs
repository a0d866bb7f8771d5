//! Finding a server, at the start and after a failure.

use meridian_client::{CloseReason, Error, Event, Status};
use meridian_protocol::wire::{self, Notice, Part, request::Kind};

use crate::stage::*;

#[test]
fn three_servers_are_dialled_at_once_and_the_first_to_greet_wins() {
    let mut stage = Stage::new(&["a", "b", "c", "d"]);
    assert_eq!(stage.open(), ["a", "b", "c"]);
    stage.greet("c");
    assert_eq!(stage.open(), ["c"]);
    stage.say("a", welcome());
    assert_eq!((stage.inbox("a"), stage.events()), (vec![], vec![]));
}

#[test]
fn a_connection_that_breaks_is_replaced_by_one_and_by_a_race_only_if_that_is_not_greeted() {
    let mut stage = Stage::new(&["a", "b", "c", "d", "e", "f"]);
    stage.welcome("a");
    stage.hang_up("a");
    assert_eq!(stage.open(), ["b"]);
    stage.hang_up("b");
    stage.wait(699);
    assert_eq!(stage.open(), ["c"]);
    stage.wait(1);
    assert_eq!(stage.open(), ["c", "d", "e"]);
}

#[test]
fn servers_on_different_hosts_are_dialled_first() {
    let urls = ["ws://a:1", "ws://a:2", "wss://a/3", "ws://a:4", "ws://[::1]", "ws://[::1]:2"];
    let mut stage = Stage::new(&[&urls[..], &["ws://[::2]"]].concat());
    assert_eq!(stage.open(), ["ws://a:1", "ws://[::1]", "ws://[::2]"]);
}

#[test]
fn two_racks_are_dialled_whether_they_are_listed_in_turn_or_one_after_the_other() {
    let mut together = Stage::new(&["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"]);
    assert_eq!(together.open(), ["a1", "a2", "b2"]);
    let mut in_turn = Stage::new(&["a1", "b1", "c1", "a2", "b2", "c2"]);
    assert_eq!(in_turn.open(), ["a1", "b1", "a2"]);
}

#[test]
fn a_first_address_that_is_dead_costs_no_time() {
    let mut stage = Stage::new(&["silent", "refusing", "slow", "spare"]);
    stage.hang_up("refusing");
    assert_eq!(stage.open(), ["silent", "slow", "spare"]);
    stage.welcome("spare");
    assert_eq!(stage.events(), [Event::Status(Status::Connected { url: "spare".to_owned() })]);
}

#[test]
fn slow_attempts_get_another_rival_each_second_and_may_still_win() {
    let mut stage = Stage::new(&["a", "b", "c", "d", "e"]);
    stage.wait(999);
    assert_eq!(stage.open(), ["a", "b", "c"]);
    stage.wait(1);
    assert_eq!(stage.open(), ["a", "b", "c", "d"]);
    stage.wait(2999);
    stage.welcome("a");
    assert_eq!(stage.open(), ["a"]);
}

#[test]
fn a_lone_address_is_dialled_again_each_second_since_it_may_be_a_load_balancer() {
    let mut stage = Stage::new(&["balancer"]);
    stage.wait(500);
    for attempts in [1, 2, 3, 4, 4, 5] {
        assert_eq!(stage.open().len(), attempts);
        stage.wait(1000);
    }
    stage.welcome("balancer");
    assert_eq!(stage.open(), ["balancer"]);
}

#[test]
fn behind_a_load_balancer_a_lost_server_is_replaced_at_the_same_address() {
    let mut stage = Stage::new(&["balancer"]);
    stage.greet("balancer");
    stage.say("balancer", Notice { servers: vec!["balancer".to_owned()], ..welcome() });
    stage.show("balancer", floor(b"floor"), &[2, 1]);
    stage.hang_up("balancer");
    assert!(stage.open().is_empty(), "an address that has failed gets a rest");
    stage.wait(150);
    assert_eq!(stage.open(), ["balancer"]);
    stage.greet("balancer");
    let watch = stage.watch("balancer");
    assert_eq!((&watch.floor[..], watch.held_ids), (&b"floor"[..], vec![1, 2]));
}

#[test]
fn a_first_message_that_is_no_greeting_fails_only_that_attempt() {
    let mut stage = Stage::new(&["a", "b"]);
    stage.say("a", close(CloseReason::Unavailable, 0));
    assert_eq!(stage.open(), ["b"]);
    assert_eq!(stage.session.end(), None);
}

#[test]
fn a_refused_login_troubles_no_server_for_as_long_as_it_is_asked_to_wait() {
    for servers in [&["a"][..], &["a", "b", "c"]] {
        let mut stage = Stage::new(servers);
        stage.greet("a");
        stage.say("a", close(CloseReason::Busy, 2000));
        stage.wait(1999);
        assert!(stage.open().is_empty());
        stage.wait(1001);
        assert!(!stage.open().is_empty());
        stage.wait(700);
        assert!(servers.iter().all(|url| stage.open().contains(url)));
    }
}

#[test]
fn a_silent_server_is_kept_if_it_speaks_before_another_does() {
    let mut stage = Stage::connected();
    stage.wait(1499);
    assert_eq!(stage.open(), ["a"]);
    stage.wait(1);
    assert_eq!(stage.open(), ["a", "b", "c"]);
    stage.say("a", Notice::default());
    assert_eq!(stage.open(), ["a"]);
    let statuses = [Status::Lost, Status::Connected { url: "a".to_owned() }];
    assert_eq!(stage.events(), statuses.map(Event::Status));
}

#[test]
fn servers_named_by_a_notice_are_tried_when_the_first_is_lost() {
    let mut stage = Stage::new(&["a"]);
    stage.welcome("a");
    stage.say("a", Notice { servers: vec!["z".to_owned()], ..Notice::default() });
    stage.hang_up("a");
    assert_eq!(stage.open(), ["z"]);
}

#[test]
fn a_cluster_that_stays_unreachable_ends_the_session() {
    let mut stage = Stage::new(&["a", "b"]);
    stage.wait(29_000);
    assert_eq!(stage.session.end(), None);
    stage.wait(2000);
    assert!(matches!(stage.events()[..], [Event::Ended(Error::Unreachable { .. })]));
    assert!(stage.open().is_empty());
}

#[test]
fn a_message_that_takes_longer_than_the_silence_gets_through_in_parts() {
    let mut stage = Stage::connected();
    let part = |part: Part| Notice { part: part.into(), ..Notice::default() };
    for byte in 0..10 {
        stage.wait(1499);
        // The message is an empty notice, and a frame of nine bytes.
        stage.show("a", part(if byte < 9 { Part::MoreFollow } else { Part::Last }), &[byte]);
        assert_eq!(stage.open(), ["a"]);
    }
    assert_eq!(stage.session.set().0, Vec::from_iter(1..10));
}

#[test]
fn each_connection_that_never_answers_its_hello_gives_the_next_twice_as_long() {
    let mut stage = Stage::new(&["a", "b"]);
    for (url, waited_ms) in [("a", 1500), ("b", 3000), ("a", 6000)] {
        stage.greet(url);
        stage.wait(waited_ms - 1);
        assert_eq!(stage.open(), [url]);
        stage.wait(1);
        assert_eq!(stage.open().len(), 2);
    }
    stage.greet("b");
    stage.wait(11_000);
    stage.say("b", welcome());
    stage.wait(1500);
    assert_eq!(stage.open().len(), 2, "the extra time is not kept");
}

#[test]
fn a_server_that_stalls_after_its_welcome_is_left_as_soon_as_ever() {
    let mut stage = Stage::new(&["a", "b"]);
    for url in ["a", "b", "a", "b"] {
        stage.welcome(url);
        stage.wait(1500);
        assert_eq!(stage.open().len(), 2);
    }
}

#[test]
fn a_link_on_which_a_greeting_takes_ten_seconds_is_waited_for_in_the_end() {
    let mut stage = Stage::new(&["a"]);
    let mut ages_ms = Vec::new();
    while ages_ms.iter().all(|&it| it < 10_000) {
        stage.wait(100);
        assert!(stage.open().len() <= 5);
        assert_eq!(stage.session.end(), None);
        ages_ms.resize(stage.ends.len(), 0);
        for (age_ms, end) in ages_ms.iter_mut().zip(&stage.ends) {
            *age_ms += if end.is_open { 100 } else { 0 };
        }
    }
}

/// A session whose server `a` has the id 7, and has been silent for long enough that `b` was asked about it.
fn asking() -> Stage {
    let mut stage = Stage::new(&["a", "b"]);
    stage.greet("a");
    let mut notice = welcome();
    notice.welcome.as_mut().unwrap().server = Some(7);
    stage.say("a", notice);
    stage.wait(290);
    assert_eq!(stage.open(), ["a"]);
    stage.wait(10);
    stage.say("b", Notice { greeting: Some(<_>::default()), ..Notice::default() });
    assert_eq!(stage.inbox("b"), [Kind::AskAfter(wire::AskAfter { server: 7 })]);
    stage
}

#[test]
fn a_client_leaves_a_silent_server_early_only_when_a_spare_says_that_it_is_gone() {
    let mut stage = asking();
    stage.wait(1000);
    assert_eq!(stage.open(), ["a", "b"]);
    assert_eq!(stage.session.url(), Some("a"));
    stage.welcome("b");
    assert_eq!(stage.open(), ["b"]);
}

#[test]
fn a_needless_spare_is_closed_and_the_next_waits_longer() {
    let mut stage = asking();
    stage.say("a", Notice::default());
    stage.wait(590);
    assert_eq!(stage.open(), ["a"]);
    stage.wait(10);
    assert_eq!(stage.open(), ["a", "b"]);
}

#[test]
fn no_spare_is_dialled_while_the_server_says_that_it_is_behind() {
    let mut stage = asking();
    stage.say("a", Notice { max_silence_ms: 1600, ..Notice::default() });
    stage.wait(1590);
    assert_eq!(stage.open(), ["a"]);
}

#[test]
fn a_transfer_gives_way_to_a_spare_if_the_old_server_falls_silent() {
    let mut stage = asking();
    stage.say("a", transfer("c", "key"));
    stage.welcome("c");
    stage.wait(600);
    assert_eq!(stage.open(), ["a", "b"]);
}
