//! Changes, reads and their answers, on one connection and across several.

use meridian_client::{CloseReason, Error, Event};
use meridian_protocol::wire::{self, Notice, request::Kind};
use meridian_world::{Change, Data, Edit, ObjectId, Pose, Refusal, RegionId};

use crate::stage::*;

#[test]
fn the_hello_the_watch_and_the_changes_all_follow_the_greeting_at_once() {
    let mut stage = Stage::new(&["a"]);
    stage.walk(2);
    assert_eq!(stage.inbox("a"), []);
    let hello = stage.greet("a");
    assert_eq!((hello.avatar, hello.near.unwrap().x, &hello.ticket[..]), (7, 2, &b"a"[..]));
    assert_eq!(stage.watch("a"), wire::Watch::default());
    assert_eq!(stage.submits("a"), [r#"[1, 2] at "a""#]);
}

#[test]
fn a_session_keeps_its_first_ticket_until_a_welcome_replaces_it() {
    let mut stage = Stage::new(&["a", "b", "c"]);
    stage.greet("a");
    stage.hang_up("a");
    assert_eq!(stage.welcome("b").ticket, b"a", "server a may have made changes under it");
    stage.hang_up("b");
    assert_eq!(stage.greet("c").ticket, b"ticket");
}

#[test]
fn a_change_keeps_its_timestamp_when_it_is_resent_and_new_ones_go_apart() {
    let mut stage = Stage::connected();
    stage.walk(2);
    stage.walk(1);
    stage.say("a", timestamp("later"));
    stage.walk(2);
    assert_eq!(stage.submits("a"), [r#"[1, 2] at "a""#, r#"[3] at """#, r#"[4, 5] at "later""#]);

    stage.say("a", answers([2]));
    stage.hang_up("a");
    stage.walk(1);
    stage.greet("b");
    let expected = [r#"[1, 3] at "a" resent"#, r#"[4, 5] at "later" resent"#, r#"[6] at "b""#];
    assert_eq!(stage.submits("b"), expected);

    stage.hang_up("b");
    stage.greet("c");
    assert_eq!(stage.submits("c")[1..], [expected[1], r#"[6] at "b" resent"#]);
}

#[test]
fn a_change_that_waited_for_the_window_takes_the_timestamp_of_when_it_was_sent() {
    let mut stage = Stage::connected();
    stage.walk(WINDOW + 1);
    stage.inbox("a");
    stage.say("a", timestamp("later"));
    stage.say("a", answers([1]));
    assert_eq!(stage.submits("a"), [r#"[301] at "later""#]);
}

#[test]
fn until_the_welcome_the_window_is_the_least_that_any_server_has() {
    let mut stage = Stage::new(&["a"]);
    stage.walk(1100);
    stage.greet("a");
    assert_eq!(stage.sequences("a"), Vec::from_iter(1..=1024));
}

#[test]
fn a_ping_is_answered_at_once() {
    let mut stage = Stage::connected();
    stage.say("a", Notice { ping: 9, ..Notice::default() });
    assert_eq!(stage.inbox("a"), [Kind::Pong(wire::Pong { ping: 9 })]);
}

#[test]
fn a_new_token_goes_to_this_server_and_to_the_next() {
    let mut stage = Stage::connected();
    stage.session.set_token("newer".to_owned());
    assert_eq!(stage.inbox("a"), [Kind::Renew(wire::Renew { token: "newer".to_owned() })]);
    assert_eq!(stage.open(), ["a"]);
    stage.hang_up("a");
    assert_eq!(stage.greet("b").token, "newer");
}

#[test]
fn the_set_is_renumbered_before_the_first_frame_of_a_new_view() {
    let mut stage = Stage::connected();
    stage.show("a", floor(b"old view"), &[9, 5]);
    stage.show("a", Notice { renumber: true, ..floor(b"new view") }, &[1]);
    assert_eq!(stage.session.set().0, [5, 9, 1]);
    assert_eq!((stage.inbox("a"), stage.events()), (vec![], vec![]));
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
    stage.walk(2000);
    assert_eq!(stage.session.submit(step_to(1)), Err(Error::Full));
}

#[test]
fn unanswered_reads_and_scans_are_asked_again_of_the_next_server() {
    let mut stage = Stage::connected();
    let request = stage.session.read(ObjectId(1)).unwrap();
    stage.session.read(ObjectId(2)).unwrap();
    stage.session.scan(RegionId(3)).unwrap();
    let refusal = wire::Refusal::UnknownId.into();
    let readings =
        vec![wire::Reading { request, refusal, object: None, revoked: None, saved: Vec::new() }];
    stage.say("a", Notice { readings, ..Notice::default() });
    assert_eq!(
        stage.events(),
        [Event::Read {
            request,
            result: Err(Refusal::UnknownId),
            revoked: None,
            saved: Vec::new()
        }]
    );

    stage.hang_up("a");
    stage.welcome("b");
    let asked = stage.inbox("b");
    assert!(matches!(asked[1..], [Kind::Read(wire::Read { id: 2, .. }), Kind::Scan(_)]));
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
fn an_answer_to_nothing_is_an_error_and_not_hidden() {
    let mut stage = Stage::connected();
    stage.walk(1);
    stage.say("a", answers([1, 1]));
    assert!(matches!(stage.session.end(), Some(Error::Malformed(_))));
}

#[test]
fn what_the_wire_would_bend_or_a_server_would_end_the_session_for_is_refused() {
    let mut stage = Stage::new(&["a"]);
    let (off_land, on_land) = (RegionId(4), RegionId(3));
    let request = stage.session.scan(off_land).unwrap();
    stage.session.scan(on_land).unwrap();
    stage.welcome("a");
    assert!(stage.events().contains(&Event::Scanned { request, result: Err(Refusal::OffLand) }));
    assert!(matches!(stage.inbox("a")[1..], [Kind::Scan(wire::Scan { region: 3, .. })]));
    assert_eq!(stage.session.scan(off_land), Err(Refusal::OffLand.into()));

    let edit = Edit::Create(Pose::default(), Data::default().with_parent(Some(ObjectId(0))));
    let orphan = Change { id: ObjectId(1), edit, expected: None };
    assert_eq!(stage.session.submit(orphan), Err(Refusal::BadId.into()));
}

#[test]
fn a_session_whose_renewal_was_never_read_goes_on_with_its_new_token() {
    let mut stage = Stage::connected();
    stage.session.set_token("new".to_owned());
    stage.say("a", close(CloseReason::TokenExpired, 0));
    assert_eq!(stage.greet("b").token, "new");
    stage.say("b", close(CloseReason::TokenExpired, 0));
    assert!(stage.session.end().is_some());
}

#[test]
fn private_properties_are_told_only_if_they_are_newer_and_differ() {
    let mut stage = Stage::connected();
    stage.events();
    for (version, revision, gold) in [(5, 2, 10), (5, 1, 20), (4, 9, 30), (6, 2, 10), (6, 3, 40)] {
        let properties = vec![wire::Property { number: 0, value: vec![gold] }];
        let told = wire::PrivateProperties { id: AVATAR.0, properties, version, revision };
        stage.say("a", Notice { private_properties: Some(told), ..Notice::default() });
    }
    let purse = |gold| Event::PrivateProperties([(0, [gold])].into_iter().collect());
    assert_eq!(stage.events(), [10, 40].map(purse));
}
