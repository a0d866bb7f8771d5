//! A device that sleeps, and a connection that is silent for minutes.

use std::time::Duration;

use meridian_client::{Config, Event};

use crate::stage::*;

const THIRTEEN_MINUTES: Duration = Duration::from_secs(13 * 60);

#[test]
fn a_change_that_is_made_on_waking_waits_for_a_fresh_timestamp() {
    let mut stage = Stage::connected();
    stage.walk(1);
    stage.inbox("a");
    stage.now = stage.now + THIRTEEN_MINUTES;
    // These have lain in the socket since the sleep began.
    stage.say("a", timestamp("old"));
    stage.say("a", answers([1]));
    stage.walk(1);
    assert!(stage.events().iter().any(|it| matches!(it, Event::Answered { sequence: 1, .. })));
    stage.wait(1);
    stage.greet("b");
    assert_eq!(stage.submits("b"), [r#"[2] at "b""#]);
}

#[test]
fn so_does_one_that_is_made_late_in_a_long_silence() {
    let mut stage = Stage::with(Config { patience: Duration::MAX, ..Config::new(["a", "b"]) });
    stage.welcome("a");
    stage.wait(THIRTEEN_MINUTES.as_millis() as u64);
    stage.walk(1);
    let url = stage.open().pop().unwrap().to_owned();
    stage.greet(&url);
    assert_eq!(stage.submits(&url), [format!("[1] at {url:?}")]);
}

#[test]
fn a_greeting_from_before_a_sleep_is_not_taken() {
    let mut stage = Stage::new(&["a"]);
    stage.open();
    stage.now = stage.now + THIRTEEN_MINUTES;
    let greeting = Some(Default::default());
    stage.say("a", meridian_protocol::wire::Notice { greeting, ..timestamp("old") });
    stage.walk(1);
    stage.wait(1000);
    stage.greet("a");
    assert_eq!(stage.submits("a"), [r#"[1] at "a""#]);
}

#[test]
fn a_sleep_uses_up_no_patience() {
    let mut stage = Stage::connected();
    stage.wait(2000);
    stage.now = stage.now + Duration::from_secs(35);
    stage.wait(10_000);
    assert_eq!(stage.session.end(), None);
}
