//! Following a Redirect, with a transfer and without.

use meridian_client::{CloseReason, Config, Event, Status};
use meridian_protocol::wire::{self, Notice, request::Kind};

use crate::stage::*;

/// A session on `a` that holds object 1, and has sent `d` its Hello for a transfer.
fn transferring() -> Stage {
    let mut stage = Stage::connected();
    stage.show("a", floor(b"early"), &[1]);
    stage.say("a", transfer("d", "key"));
    assert_eq!(stage.welcome("d").transfer, b"key");
    stage
}

/// The session is still served by `a`, and has noticed nothing.
#[track_caller]
fn check_stayed(mut stage: Stage) {
    assert_eq!(stage.open(), ["a"]);
    stage.walk(1);
    stage.show("a", floor(b"late"), &[2]);
    assert_eq!(stage.sequences("a"), [1]);
    assert_eq!(stage.session.set().0.last(), Some(&2));
    assert_eq!(stage.events(), []);
}

/// The session finds `b` in the usual way, with only what `a` had shown it. These are open `at_once`.
#[track_caller]
fn check_starts_again(mut stage: Stage, at_once: &[&str]) {
    assert_eq!(stage.open(), at_once);
    stage.wait(700);
    assert_eq!(stage.open(), ["b", "c", "a"]);
    assert_eq!(stage.greet("b").transfer, b"");
    let watch = stage.watch("b");
    assert_eq!((&watch.floor[..], watch.held_ids), (&b"early"[..], vec![1]));
}

#[test]
fn a_move_uses_the_old_server_until_a_new_one_greets() {
    let mut stage = Stage::connected();
    stage.walk(2);
    stage.show("a", floor(b"early"), &[1]);
    stage.say("a", redirect(&["d", "e"]));
    assert_eq!(stage.open(), ["a", "d", "e"]);

    stage.walk(1);
    stage.say("a", answers([2]));
    stage.show("a", floor(b"late"), &[2]);
    assert_eq!(stage.sequences("a"), [1, 2, 3]);

    assert_eq!(stage.greet("e").ticket, b"ticket");
    stage.show("a", floor(b"unread"), &[3]);
    assert_eq!(stage.open(), ["e"]);
    let watch = stage.watch("e");
    assert_eq!((&watch.floor[..], watch.held_ids), (&b"late"[..], vec![1, 2]));
    assert_eq!(stage.sequences("e"), [1, 3]);
    assert_eq!(stage.session.set().0, [1, 2]);
}

#[test]
fn a_move_whose_server_refuses_or_never_greets_leaves_the_session_where_it_was() {
    for notice in [redirect(&["d"]), transfer("d", "key")] {
        for is_refused in [true, false] {
            let mut stage = Stage::connected();
            stage.say("a", notice.clone());
            if is_refused {
                stage.hang_up("d");
            }
            stage.wait_hearing("a", 4000);
            assert_eq!(stage.ends.len(), 4, "nothing more was dialled");
            check_stayed(stage);
        }
    }
}

#[test]
fn a_redirect_with_another_transfer_replaces_the_move_and_a_repeat_does_not() {
    let mut stage = Stage::connected();
    for (notice, open) in [
        (redirect(&["d"]), "d"),
        (redirect(&["e"]), "d"),
        (transfer("f", "first"), "f"),
        (transfer("g", "first"), "f"),
        (transfer("h", "second"), "h"),
        (redirect(&["i"]), "i"),
    ] {
        stage.say("a", notice);
        assert_eq!(stage.open(), ["a", open]);
    }
    assert_eq!(stage.greet("i").transfer, b"");
}

#[test]
fn behind_a_load_balancer_a_server_that_is_leaving_is_left_at_the_same_address() {
    let mut stage = Stage::new(&["balancer"]);
    stage.welcome("balancer");
    stage.say("balancer", redirect(&["balancer"]));
    assert_eq!(stage.open(), ["balancer", "balancer"]);
    stage.welcome("balancer");
    assert_eq!(Vec::from_iter(stage.ends.iter().map(|end| end.is_open)), [false, true]);
}

#[test]
fn a_transfer_reads_the_new_connection_only_after_the_last_message_of_the_old() {
    let mut stage = transferring();
    stage.session.set_budget(5000);
    stage.session.set_spends_budget(true);
    stage.walk(3);
    stage.show("d", floor(b"third"), &[3]);
    stage.show("a", answers([2]), &[9]);
    assert_eq!(stage.session.set().0, [1, 9]);
    assert_eq!((stage.sequences("a"), stage.inbox("d")), (vec![1, 2, 3], vec![]));

    stage.events();
    stage.show("a", moved(), &[8]);
    stage.show("d", floor(b"fourth"), &[4]);
    assert_eq!(stage.open(), ["d"]);
    assert_eq!(stage.session.set().0, [1, 9, 8, 3, 4], "in order, and never renumbered");
    assert_eq!(stage.events(), [Event::Status(Status::Connected { url: "d".to_owned() })]);
    let budget = Kind::SetBudget(wire::SetBudget {
        bytes_per_s: 5000,
        spend_all: true,
        ..Default::default()
    });
    assert_eq!(stage.end("d").inbox.remove(0), budget, "and no Watch");
    assert_eq!(
        stage.submits("d"),
        [r#"[1, 3] at "d" resent"#],
        "it had read that Greeting by then"
    );
}

#[test]
fn a_transfer_may_be_moved_before_it_is_welcomed() {
    let mut stage = Stage::connected();
    stage.say("a", transfer("d", "key"));
    stage.greet("d");
    stage.say("a", moved());
    stage.show("d", welcome(), &[1]);
    assert_eq!(stage.open(), ["d"]);
    assert_eq!(stage.session.set().0, [1]);
}

#[test]
fn a_transfer_that_is_turned_away_or_breaks_changes_nothing() {
    let mut stage = transferring();
    stage.say("d", close(CloseReason::BadTicket, 0));
    stage.hang_up("d");
    check_stayed(stage);
}

#[test]
fn a_transfer_that_takes_four_seconds_is_given_up() {
    let mut stage = transferring();
    stage.wait_hearing("a", 3999);
    assert_eq!(stage.open(), ["a", "d"]);
    stage.wait(1);
    check_stayed(stage);
}

#[test]
fn a_token_that_is_renewed_during_a_transfer_is_sent_on_both_connections() {
    let mut stage = transferring();
    stage.session.set_token("newer".to_owned());
    stage.say("a", moved());
    let renew = [Kind::Renew(wire::Renew { token: "newer".to_owned() })];
    assert_eq!([stage.inbox("a"), stage.inbox("d")], [renew.clone(), renew]);
    assert_eq!(stage.events(), [Event::Status(Status::Connected { url: "d".to_owned() })]);
    stage.say("d", close(CloseReason::TokenExpired, 0));
    assert_eq!(stage.greet("a").token, "newer", "its Hello had the old one");
}

#[test]
fn a_session_that_has_moved_to_a_connection_that_broke_finds_a_server() {
    let mut stage = transferring();
    stage.show("d", floor(b"unread"), &[3]);
    stage.hang_up("d");
    stage.say("a", moved());
    check_starts_again(stage, &["b"]);
}

#[test]
fn if_the_old_connection_breaks_first_the_new_one_is_never_read() {
    let mut stage = transferring();
    stage.show("d", floor(b"unread"), &[3]);
    stage.hang_up("a");
    check_starts_again(stage, &["b"]);
}

#[test]
fn if_the_old_connection_falls_silent_first_the_new_one_is_never_read() {
    let mut stage = transferring();
    stage.show("d", floor(b"unread"), &[3]);
    stage.wait(1500);
    assert_eq!(stage.open(), ["a", "b", "c"]);
    stage.hang_up("a");
    check_starts_again(stage, &["b", "c"]);
}

#[test]
fn a_close_that_was_kept_aside_is_obeyed_after_the_frames_before_it() {
    let mut stage = transferring();
    stage.show("d", floor(b"last"), &[3]);
    stage.say("d", close(CloseReason::Unavailable, 0));
    stage.say("a", moved());
    assert_eq!(stage.open(), ["a"]);
    stage.wait(700);
    assert_eq!(stage.open(), ["a", "b", "c"]);
    stage.greet("b");
    let watch = stage.watch("b");
    assert_eq!((&watch.floor[..], watch.held_ids), (&b"last"[..], vec![1, 3]));
}

#[test]
fn a_redirect_that_was_kept_aside_starts_the_next_move() {
    let mut stage = transferring();
    stage.say("d", transfer("e", "next"));
    stage.show("d", Notice::default(), &[3]);
    stage.say("a", moved());
    assert_eq!(stage.open(), ["d", "e"]);
    assert_eq!(stage.session.set().0, [1, 3]);
}

#[test]
fn a_client_that_stays_ignores_transfers_but_leaves_a_server_that_is_going() {
    let mut stage = Stage::with(Config { follows_view: false, ..Config::new(["a"]) });
    stage.welcome("a");
    stage.say("a", transfer("d", "key"));
    assert_eq!(stage.open(), ["a"]);
    stage.say("a", redirect(&["e"]));
    assert_eq!(stage.open(), ["a", "e"]);
    let mut last_offer = transfer("f", "key");
    last_offer.redirect.as_mut().unwrap().leaving = true;
    stage.say("a", last_offer);
    assert_eq!(stage.open(), ["a", "f"]);
}
