//! What is still open on a connection when the session leaves it. The TypeScript SDK has the same stories.

use meridian_client::{CloseReason, Event, Failure};
use meridian_protocol::wire::{self, Notice, request::Kind, say, talk};

use crate::stage::*;

fn talk(kind: talk::Kind) -> Notice {
    Notice { talk: Some(Box::new(wire::Talk { kind: Some(kind) })), ..Notice::default() }
}

fn outcome(request: u64) -> Notice {
    talk(talk::Kind::Outcome(wire::TalkOutcome { request, ..<_>::default() }))
}

fn said(stage: &mut Stage, url: &str) -> String {
    let describe = |kind| {
        let Kind::Say(wire::Say { kind }) = kind else { return None };
        Some(match kind? {
            say::Kind::Call(it) => format!("call {}", it.request),
            say::Kind::Send(it) => format!("send {}", it.request),
            say::Kind::Offer(wire::Offer { last_call: Some(it), .. }) => format!("last call {it}"),
            say::Kind::Offer(it) => format!("offer {}", it.takes_calls),
            say::Kind::Reply(it) => format!("reply {}", it.call),
        })
    };
    Vec::from_iter(stage.inbox(url).into_iter().filter_map(describe)).join(", ")
}

#[test]
fn a_service_answers_a_call_where_it_came_after_a_move_or_a_transfer() {
    for is_transfer in [false, true] {
        let mut stage = Stage::connected();
        stage.session.set_takes_calls(true);
        stage.inbox("a");
        stage.say("a", talk(talk::Kind::Called(wire::Called { call: 5, ..<_>::default() })));
        stage.say("a", if is_transfer { transfer("d", "key") } else { redirect(&["d"]) });
        stage.welcome("d");
        if is_transfer {
            stage.say("a", moved());
        }
        for _ in 0..3 {
            assert_eq!(["a", "d"].map(|it| said(&mut stage, it)), ["offer false", "offer true"]);
            stage.wait(1000);
            stage.say("d", talk(talk::Kind::Probe(true)));
        }
        stage.session.reply(5, Some(b"")).unwrap();
        stage.wait(10);
        assert_eq!(said(&mut stage, "a"), "offer false, reply 5");
        assert_eq!(stage.open(), ["d"]);
    }
}

#[test]
fn a_call_on_a_connection_that_was_left_holds_the_next_until_that_answers_breaks_or_falls_silent() {
    let fates: [(fn(&mut Stage), _); 3] = [
        (|stage| stage.say("a", outcome(1)), Ok(Vec::new())),
        (|stage| stage.hang_up("a"), Err(Failure::Interrupted)),
        (|stage| stage.wait(500), Err(Failure::Interrupted)),
    ];
    for (befall, result) in fates {
        let mut stage = Stage::connected();
        stage.session.call(b"").unwrap();
        stage.say("a", redirect(&["d"]));
        stage.welcome("d");
        stage.session.call(b"").unwrap();
        stage.wait_hearing("d", 1000);
        assert_eq!(said(&mut stage, "d"), "");
        stage.events();
        befall(&mut stage);
        assert_eq!(stage.events(), [Event::Talked { request: 1, result }]);
        assert_eq!(said(&mut stage, "d"), "call 2");
        assert_eq!(stage.open(), ["d"]);
    }
}

#[test]
fn a_transfer_from_a_server_that_is_leaving_waits_for_the_calls_in_flight_and_no_others() {
    let (mut stage, mut last_offer) = (Stage::connected(), transfer("d", "key"));
    last_offer.redirect.as_mut().unwrap().leaving = true;
    for _ in 0..2 {
        stage.session.call(b"").unwrap();
        stage.say("a", last_offer.clone());
    }
    assert_eq!(said(&mut stage, "a"), "call 1");
    assert_eq!(stage.open(), ["a"]);
    stage.say("a", outcome(1));
    stage.welcome("d");
    stage.say("a", moved());
    assert_eq!(said(&mut stage, "d"), "call 2");
}

#[test]
fn a_service_that_stops_names_the_last_call_that_it_has_read() {
    let mut stage = Stage::connected();
    stage.session.set_takes_calls(true);
    stage.say("a", talk(talk::Kind::Called(wire::Called { call: 5, ..<_>::default() })));
    stage.session.stop();
    assert_eq!(said(&mut stage, "a"), "offer true, last call 5");
}

#[test]
fn calls_and_messages_of_an_outage_wait_for_a_welcome_so_being_turned_away_fails_none() {
    let mut stage = Stage::connected();
    stage.hang_up("a");
    stage.session.call(b"").unwrap();
    stage.session.send_message(AVATAR.into(), b"").unwrap();
    stage.wait(100);
    stage.greet("b");
    assert_eq!(said(&mut stage, "b"), "");
    stage.say("b", close(CloseReason::Unavailable, 0));
    stage.wait(1000);
    stage.welcome("c");
    assert_eq!(said(&mut stage, "c"), "call 1, send 2");
    assert!(!stage.events().iter().any(|it| matches!(it, Event::Talked { .. })));
}

#[test]
fn a_move_holds_a_call_behind_a_slow_one_for_only_five_seconds() {
    let mut last_offer = transfer("d", "key");
    last_offer.redirect.as_mut().unwrap().leaving = true;
    for (notice, url) in [(last_offer, "a"), (redirect(&["d"]), "d")] {
        let mut stage = Stage::connected();
        stage.session.call(b"join").unwrap();
        stage.inbox("a");
        stage.say("a", notice);
        if url == "d" {
            stage.welcome("d");
        }
        stage.session.call(b"cancel").unwrap();
        let each_second = [(); 5].map(|()| {
            stage.wait_hearing(url, 1000);
            stage.say("a", Notice::default());
            said(&mut stage, url)
        });
        assert_eq!(each_second, ["", "", "", "", "call 2"]);
    }
}
