//! Stories of a session, whose servers are played by the test.

mod stage;

use meridian_client::{CloseReason, Error, Event, Status};
use meridian_protocol::wire::{self, Notice, request::Kind};
use meridian_world::{ObjectId, Refusal, RegionId};

use crate::stage::*;

#[test]
fn changes_wait_for_the_welcome_and_follow_the_watch() {
    let mut stage = Stage::new(&["a"]);
    stage.walk(2);
    let hello = stage.welcome("a");
    assert_eq!((hello.avatar, hello.near.unwrap().x, hello.next_sequence), (7, 2, 1));
    assert!(matches!(stage.inbox("a")[..], [Kind::Watch(_), Kind::Submit(_)]));
}

#[test]
fn a_refusal_is_reported_and_never_retried() {
    let mut stage = Stage::connected();
    stage.session.submit(step_to(u32::MAX)).unwrap();
    let mut notice = Notice::default();
    notice.push_answer(1, Err(Refusal::OffLand));
    stage.say("a", notice);
    let refused = Event::Answered { sequence: 1, id: AVATAR, outcome: Err(Refusal::OffLand) };
    assert_eq!(stage.events(), [refused]);

    stage.hang_up("a");
    assert_eq!(stage.welcome("b").near.unwrap().x, 0, "a place off the land chooses no server");
    assert_eq!(stage.sequences("b"), []);
}

#[test]
fn a_move_uses_the_old_server_until_the_new_one_welcomes() {
    let mut stage = Stage::connected();
    stage.walk(2);
    stage.show("a", floor(b"early"), &[1]);
    stage.say("a", redirect("d"));
    let hello = stage.accept("d");
    assert_eq!(hello.ticket, b"ticket");
    assert_eq!(hello.next_sequence, 3);

    stage.walk(1);
    stage.say("a", answers([2]));
    stage.show("a", floor(b"late"), &[2]);
    assert_eq!(stage.sequences("a"), [1, 2, 3]);

    stage.say("d", welcome());
    stage.show("a", floor(b"unread"), &[3]);
    assert_eq!(stage.open(), ["d"]);
    let Kind::Watch(watch) = stage.end("d").inbox.remove(0) else { panic!("no Watch") };
    assert_eq!((&watch.floor[..], watch.held_ids), (&b"late"[..], vec![1, 2]));
    assert_eq!(watch.next_sequence, 4);
    assert_eq!(stage.sequences("d"), [1, 3]);
    assert_eq!(stage.session.set().0, [1, 2]);
}

#[test]
fn a_move_that_fails_leaves_the_session_where_it_was() {
    let mut stage = Stage::connected();
    stage.say("a", redirect("d"));
    stage.hang_up("d");
    stage.wait(1000);
    assert_eq!(stage.open(), ["a"]);
    assert_eq!(stage.events(), []);
}

#[test]
fn a_newer_redirect_replaces_an_older_one_and_a_repeat_does_not() {
    let mut stage = Stage::connected();
    for url in ["d", "e", "e"] {
        stage.say("a", redirect(url));
    }
    assert_eq!(stage.open(), ["a", "e"]);
    assert_eq!(stage.ends.len(), 3);
}

#[test]
fn the_window_holds_changes_back_until_answers_are_read() {
    let mut stage = Stage::connected();
    stage.walk(WINDOW + 5);
    assert_eq!(stage.sequences("a"), Vec::from_iter(1..=300));
    stage.say("a", answers([9, 4]));
    assert_eq!(stage.sequences("a"), [301, 302]);
}

#[test]
fn a_client_with_nothing_to_say_still_reports_many_answers_read() {
    let mut stage = Stage::connected();
    stage.walk(WINDOW);
    stage.inbox("a");
    stage.say("a", answers(1..=3));
    assert_eq!(stage.inbox("a"), []);
    stage.say("a", answers(4..=300));
    let report = wire::Submit { answers_read: 300, ..Default::default() };
    assert_eq!(stage.inbox("a"), [Kind::Submit(report)]);
}

#[test]
fn a_full_queue_refuses_more() {
    let mut stage = Stage::new(&["a"]);
    stage.walk(1000);
    assert_eq!(stage.session.submit(step_to(1)), Err(Error::Full));
}

#[test]
fn unanswered_reads_and_scans_are_asked_again_of_the_next_server() {
    let mut stage = Stage::connected();
    let request = stage.session.read(ObjectId(1)).unwrap();
    stage.session.read(ObjectId(2)).unwrap();
    stage.session.scan(RegionId(3)).unwrap();
    let refusal = wire::Refusal::UnknownId.into();
    let readings = vec![wire::Reading { request, refusal, object: None }];
    stage.say("a", Notice { readings, ..Notice::default() });
    assert_eq!(stage.events(), [Event::Read { request, result: Err(Refusal::UnknownId) }]);

    stage.hang_up("a");
    stage.welcome("b");
    let asked = stage.inbox("b");
    assert!(matches!(asked[1..], [Kind::Read(wire::Read { id: 2, .. }), Kind::Scan(_)]));
}

#[test]
fn a_silent_server_is_kept_if_it_speaks_before_another_does() {
    let mut stage = Stage::connected();
    stage.wait(1499);
    assert_eq!(stage.open(), ["a"]);
    stage.wait(1);
    assert_eq!(stage.open(), ["a", "b"]);
    stage.say("a", Notice::default());
    assert_eq!(stage.open(), ["a"]);
    let statuses = [Status::Lost, Status::Connected { url: "a".to_owned() }];
    assert_eq!(stage.events(), statuses.map(Event::Status));
}

#[test]
fn a_slow_attempt_gets_a_rival_and_may_still_win() {
    let mut stage = Stage::new(&["a", "b"]);
    stage.wait(500);
    assert_eq!(stage.open(), ["a", "b"]);
    stage.welcome("a");
    assert_eq!(stage.open(), ["a"]);
}

#[test]
fn a_redirect_to_the_server_that_just_failed_is_not_followed() {
    let mut stage = Stage::connected();
    stage.hang_up("a");
    for detours in 0..3 {
        assert_eq!(stage.open(), ["b"]);
        assert_eq!(stage.accept("b").detours, detours);
        stage.say("b", redirect("a"));
        stage.wait(100);
    }
    assert_eq!(stage.welcome("b").detours, 3);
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
fn a_busy_server_is_left_alone_for_as_long_as_it_asks() {
    let mut stage = Stage::new(&["a"]);
    stage.accept("a");
    stage.say("a", close(CloseReason::Busy, 2000));
    stage.wait(1999);
    assert!(stage.open().is_empty());
    stage.wait(1100);
    assert_eq!(stage.open(), ["a"]);
}

#[test]
fn a_refused_login_waits_its_turn_and_troubles_no_other_server() {
    let mut stage = Stage::new(&["a", "b", "c"]);
    stage.accept("a");
    stage.say("a", close(CloseReason::Busy, 2000));
    stage.wait(1999);
    assert!(stage.open().is_empty());
    stage.wait(1100);
    assert_eq!(stage.open(), ["a"]);
    stage.wait(2000);
    assert!(stage.open().len() > 1, "a server that has since died must not be waited for");
}

#[test]
fn a_final_close_ends_the_session_after_its_answers() {
    let mut stage = Stage::connected();
    stage.walk(1);
    stage.say("a", Notice { close: close(CloseReason::Superseded, 0).close, ..answers([1]) });
    let error = Error::Closed { reason: CloseReason::Superseded, message: "why".to_owned() };
    assert!(
        matches!(&stage.events()[..], [Event::Answered { .. }, Event::Ended(it)] if *it == error)
    );
    assert_eq!(stage.session.submit(step_to(1)), Err(error));
    assert!(stage.open().is_empty() && stage.session.next_timeout().is_none());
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
fn an_answer_to_nothing_is_an_error_and_not_hidden() {
    let mut stage = Stage::connected();
    stage.walk(1);
    stage.say("a", answers([1, 1]));
    assert!(matches!(stage.session.end(), Some(Error::Malformed(_))));
}

#[test]
fn a_message_that_takes_longer_than_the_silence_gets_through_in_the_end() {
    let mut stage = Stage::new(&["a", "b"]);
    for (url, waited_ms) in [("a", 1500), ("b", 3000), ("a", 6000)] {
        stage.welcome(url);
        stage.wait(waited_ms - 1);
        assert_eq!(stage.open(), [url]);
        stage.wait(1);
        assert_eq!(stage.open().len(), 2);
    }
    stage.welcome("b");
    stage.wait(11_000);
    stage.show("b", floor(b"at last"), &[1]);
    stage.wait(1500);
    stage.welcome("a");
    stage.wait(1500);
    assert_eq!(stage.open(), ["a", "b"], "the extra time is not kept");
}
