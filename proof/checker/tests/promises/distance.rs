//! The longer deadlines of clients that are far away. Each story passes on its deadline, and fails
//! a millisecond later.

use meridian_checker::Promise::{self, *};
use meridian_world::Version;

use crate::story::*;

const CART: u64 = 2;
const GUEST: u64 = 3;

/// With these sessions' round trips, a cart stands in view, or just beyond it.
fn street(round_trips_ms: &[(u64, u64)], cart_x_mm: u32) -> Story {
    let mut story = Story::new();
    story.round_trips_ms.extend(round_trips_ms.iter().copied());
    story.write(500, CART, create(cart_x_mm));
    story
}

/// The frame that first shows what happened at `at_ms` may come `deadline_ms` later, and no more.
#[track_caller]
fn check_deadline(story: Story, at_ms: u64, deadline_ms: u64, broken: &[Promise]) {
    let mut story = story.serve();
    let mut delay_until = |shown_ms: u64| {
        let later = story.frames.iter_mut().filter(|frame| frame.at_ms > at_ms);
        later.for_each(|frame| frame.at_ms = frame.at_ms.max(shown_ms));
        story.check(if shown_ms > at_ms + deadline_ms { broken } else { &[] });
    };
    delay_until(at_ms + deadline_ms);
    delay_until(at_ms + deadline_ms + 1);
}

#[test]
fn half_the_excess_is_added_for_the_viewer_and_half_for_the_writer() {
    for (viewer_ms, writer_ms, deadline_ms) in
        [(120, 120, 250), (200, 0, 290), (0, 200, 290), (200, 300, 380)]
    {
        for (from_mm, to_mm, broken) in [
            (200_000, 140_000, &[Late][..]),
            (130_000, 140_000, &[Stale]),
            (140_000, 200_000, &[Leaked, Stale]),
        ] {
            let mut story = street(&[(AVATAR, viewer_ms), (CART, writer_ms)], from_mm);
            story.write(5000, CART, move_to(to_mm));
            check_deadline(story, 5000, deadline_ms, broken);
        }
    }
}

#[test]
fn a_viewer_gets_both_halves_for_its_own_move_and_nothing_for_an_idle_writer() {
    for (viewer_ms, writer_ms, deadline_ms) in [(120, 0, 250), (200, 0, 330), (0, 200, 250)] {
        let mut story = street(&[(AVATAR, viewer_ms), (CART, writer_ms)], 400_000);
        story.write(5000, AVATAR, move_to(390_000));
        check_deadline(story, 5000, deadline_ms, &[Late, Stale]);
    }
}

#[test]
fn a_login_and_its_changes_count_from_three_round_trips_after_it() {
    for (round_trip_ms, deadline_ms) in [(40, 370), (200, 890)] {
        let mut story = street(&[(GUEST, round_trip_ms)], 400_000);
        story.write(5000, GUEST, login(110_000));
        story.write(5020, GUEST, move_to(111_000));
        check_deadline(story, 5000, deadline_ms, &[Late]);
    }
    let mut story = street(&[(GUEST, 40)], 400_000);
    story.write(5000, GUEST, login(300_000));
    story.write(5200, GUEST, move_to(111_000));
    check_deadline(story, 5200, 250, &[Late]);
}

#[test]
fn a_login_fills_its_set_in_a_second_and_five_times_the_excess() {
    for (round_trip_ms, deadline_ms) in [(120, 1000), (200, 1400)] {
        check_deadline(street(&[(AVATAR, round_trip_ms)], 140_000), 1000, deadline_ms, &[Late]);
    }
}

#[test]
fn a_connection_that_opens_sooner_than_allowed_breaks_nothing() {
    let mut story = street(&[(GUEST, 200)], 400_000);
    story.write(5000, GUEST, login(110_000));
    story.serve().check(&[]);
}

#[test]
fn lags_leave_out_the_opening_of_a_connection_but_not_the_excess() {
    let lag_ms = |edit, id| {
        let mut story = street(&[(id, 140)], 400_000);
        story.write(5000, id, edit);
        let shown = |id, now_ms| if id != AVATAR && now_ms < 5500 { 4000 } else { now_ms - 50 };
        story.run.timed_from = ms(3000);
        meridian_checker::check(&story.serve_as_of(shown).history()).unwrap().sight_lag_ms.max
    };
    assert_eq!(lag_ms(login(110_000), GUEST).floor(), 80.0);
    assert_eq!(lag_ms(move_to(110_000), CART).floor(), 500.0);
}

#[test]
fn an_answer_gets_the_whole_excess_and_the_opening() {
    for (edit, id, version, patience_ms) in
        [(move_to(410_000), CART, 2, 1080), (login(300_000), GUEST, 1, 1680)]
    {
        for (late_ms, broken) in [(0, &[][..]), (1, &[Refused])] {
            let mut story = street(&[(id, 200)], 400_000);
            let answer = (5000 + patience_ms + late_ms, Ok(Version(version)));
            story.write(5000, id, edit.clone()).answer = Some(answer);
            story.serve().check(broken);
        }
    }
}

#[test]
fn a_slow_answer_is_a_pause_once_it_has_had_time_to_be_asked_for_again() {
    for (answered_ms, pause_ms) in [(5370, 0.0), (5371, 371.0), (8200, 3200.0)] {
        let mut story = street(&[(CART, 120)], 400_000);
        story.write(5000, CART, move_to(410_000)).answer = Some((answered_ms, Ok(Version(2))));
        story.run.faults.push(meridian_checker::Fault { at: ms(5000), what: "kill".into() });
        assert_eq!(story.serve().check(&[]).longest_pause_ms, pause_ms);
    }
}

#[test]
fn an_avatar_is_its_old_sessions_until_a_distant_login_counts_as_scheduled() {
    const NEW_SESSION: u64 = 9;
    for (shown_ms, broken) in [(5890, &[][..]), (5891, &[Leaked, Stale])] {
        let mut story = street(&[(NEW_SESSION, 200)], 400_000);
        story.write(2000, GUEST, login(300_000));
        story.write(5020, GUEST, move_to(110_000));
        let takeover = story.write(5840, GUEST, login(300_000));
        (takeover.session, takeover.at_ms) = (NEW_SESSION, 5000);
        let mut story = story.serve();
        story.frame(5900).at_ms = shown_ms;
        story.check(broken);
    }
}
