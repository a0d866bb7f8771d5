//! The promises of normal operation, and the figures.

use std::ops::Range;

use meridian_checker::{Excuse, Fault, Promise::*, Scope};
use meridian_world::{
    Edit, ExtrasPatch, Object, ObjectId, Offset, Patch, Refusal, RegionId, Version,
};

use crate::story::*;

const CART: u64 = 2;

/// A cart comes into view at 3 s, moves at 5 s and goes out of view at 7 s.
fn street() -> Story {
    let mut story = Story::new();
    story.write(500, CART, create(200_000));
    story.write(3000, CART, move_to(140_000));
    story.write(5000, CART, move_to(130_000));
    story.write(7000, CART, move_to(200_000));
    story
}

/// The cart stays as it was shown before `span_ms`.
fn frozen(span_ms: Range<u64>) -> impl Fn(u64, u64) -> u64 {
    move |id, now_ms| {
        if id == CART && span_ms.contains(&now_ms) { span_ms.start - 50 } else { now_ms - 50 }
    }
}

#[test]
fn the_figures_run_from_the_scheduled_time() {
    let mut story = street();
    story.write(9000, AVATAR, move_to(220_000));
    let report = story.serve_as_of(frozen(3000..3200)).check(&[]);
    assert_eq!(
        (report.sight_lag_ms.p50, report.sight_lag_ms.max, report.sight_lag_ms.samples),
        (100.0, 200.0, 3)
    );
    assert_eq!(report.uncrowded_sight_lag_ms, report.sight_lag_ms);
    assert_eq!((report.teleport_lag_ms.max, report.login_ms.max), (100.0, 100.0));
    assert_eq!((report.state_age_ms.max, report.state_age_ms.samples), (100.0, 2));
    assert_eq!(report.ack_ms.max, 30.0);
}

#[test]
fn the_deadline_is_250_ms_for_entering_changing_and_leaving() {
    for (at_ms, promise) in [(3000, &[Late][..]), (5000, &[Stale]), (7000, &[Leaked, Stale])] {
        let mut story = street().serve_as_of(frozen(at_ms..at_ms + 200));
        story.frame(at_ms + 200).at_ms += 50;
        story.check(&[]);
        story.frame(at_ms + 250).at_ms += 1;
        story.check(promise);
    }
}

#[test]
fn a_deleted_object_that_lingers_has_leaked() {
    let mut story = street();
    story.write(9000, CART, move_to(110_000));
    story.write(11_000, CART, Edit::Delete);
    story.serve_as_of(frozen(11_000..11_300)).check(&[Leaked]);
}

#[test]
fn a_flicker_within_one_frame_is_late() {
    let mut story = street().serve();
    story.frame(4000).events =
        vec![Event::Leave(ObjectId(CART)), Event::Enter(story.version(CART, 2))];
    story.check(&[Flicker, Late]);
}

#[test]
fn a_login_has_one_second() {
    let shown_from = |first_ms| {
        street().serve_as_of(move |_, now_ms| if now_ms < first_ms { 0 } else { now_ms - 50 })
    };
    assert_eq!(shown_from(2000).check(&[]).login_ms.max.floor(), 1000.0);
    shown_from(2100).check(&[Late]);
}

#[test]
fn a_miss_that_rests_on_the_pairing_is_grazing_until_it_lasts_500_ms() {
    // The cart keeps just within sight of a walking viewer, whose previous place doesn't see it.
    let convoy = |hidden_until_ms| {
        let mut story = Story::new();
        story.write(500, CART, create(151_000));
        for step in 1..=20 {
            let (at_ms, x_mm) = (2900 + 100 * u64::from(step), 100_000 + 2000 * step);
            story.write(at_ms, AVATAR, move_to(x_mm));
            story.write(at_ms, CART, move_to(x_mm + 49_000));
        }
        story.serve_as_of(
            move |id, now_ms| if id == CART && now_ms < hidden_until_ms { 0 } else { now_ms - 50 },
        )
    };
    assert_eq!(convoy(3700).check(&[]).grazing_misses, 1);
    assert_eq!(convoy(3800).check(&[Late]).grazing_misses, 0);
}

#[test]
fn a_fault_excuses_five_seconds_and_the_pause_is_measured() {
    let stalled_until = |end_ms| {
        let mut story = Story::new();
        story.write(3000, CART, create(140_000));
        story.run.faults.push(Fault { at: ms(2900), what: "kill server 1".into() });
        story.serve_as_of(frozen(2900..end_ms))
    };
    assert_eq!(stalled_until(7900).check(&[]).longest_pause_ms, 5000.0);
    stalled_until(8000).check(&[Late]);
}

#[test]
fn an_excuse_covers_only_its_scope() {
    for (scope, broken) in [
        (Scope::Everything, &[][..]),
        (Scope::Objects(vec![ObjectId(AVATAR)]), &[]),
        (Scope::Objects(vec![ObjectId(CART)]), &[]),
        (Scope::Regions(vec![RegionId(0)]), &[]),
        (Scope::Objects(vec![ObjectId(9)]), &[Late]),
        (Scope::Regions(vec![RegionId(1)]), &[Late]),
    ] {
        let mut story = street().serve_as_of(frozen(3000..4000));
        story.run.excuses.push(Excuse { from: ms(2000), until: ms(3000), scope });
        story.check(broken);
    }
}

#[test]
fn recovery_runs_from_the_end_of_an_overload_to_the_end_of_the_last_miss() {
    let stalled_until = |end_ms| {
        let mut story = street().serve_as_of(frozen(4500..end_ms));
        story.run.excuses.push(Excuse { from: ms(4500), until: ms(6000), scope: Scope::Overload });
        story
    };
    assert_eq!(stalled_until(5800).check(&[]).overload.recovery_ms, 0.0);
    assert_eq!(stalled_until(6500).check(&[]).overload.recovery_ms, 500.0);
    assert_eq!(stalled_until(12_000).check(&[Leaked, Stale]).overload.recovery_ms, 6000.0);
}

#[test]
fn a_near_object_that_keeps_moving_is_behind_but_has_not_paused() {
    let overloaded = |shown_ms: &dyn Fn(u64, u64) -> u64| {
        let mut story = Story::new();
        story.write(500, CART, create(110_000));
        for step in 1..=12 {
            story.write(1000 + 1000 * u64::from(step), CART, move_to(110_000 + step));
        }
        story.run.excuses.push(Excuse {
            from: ms(3000),
            until: ms(13_000),
            scope: Scope::Overload,
        });
        story.serve_as_of(shown_ms).check(&[]).overload
    };
    let at_half_speed = overloaded(&|_, now_ms| match now_ms {
        3000..13_000 => 3000 + (now_ms - 3000) / 2,
        _ => now_ms - 50,
    });
    assert_eq!((at_half_speed.nearest_pause_ms, at_half_speed.nearest_age_ms), (2000.0, 5000.0));
    assert_eq!(at_half_speed.complaint(), None);
    let stopped = overloaded(&frozen(4000..9500));
    assert_eq!(stopped.nearest_pause_ms, 5500.0);
    assert!(stopped.complaint().is_some());
}

#[test]
fn the_warm_up_is_not_timed() {
    let mut story = street().serve_as_of(frozen(3000..4000));
    story.run.timed_from = ms(4000);
    assert_eq!(story.check(&[]).sight_lag_ms.max, 100.0);
}

#[test]
fn a_legal_change_or_login_that_is_not_accepted_is_refused() {
    for outcome in [Some(Err(Refusal::Unavailable)), None] {
        let mut story = street();
        story.submit(9000, CART, move_to(210_000), outcome);
        story.serve().check(&[Refused]);
    }
    let mut story = street().serve();
    story.turned_away.push((7, 9000));
    story.check(&[Refused]);
}

#[test]
fn an_answer_that_takes_over_a_second_was_left_unanswered() {
    for (answered_ms, broken) in [(10_000, &[][..]), (10_001, &[Refused])] {
        let mut story = street();
        story.write(9000, CART, move_to(210_000)).answer = Some((answered_ms, Ok(Version(5))));
        story.serve().check(broken);
    }
}

#[test]
fn a_stored_change_is_owed_on_time_though_its_writer_did_not_wait() {
    let mut story = street();
    story.write(9000, CART, move_to(110_000)).answer = None;
    story.quits.push((CART, 9010));
    let mut story = story.serve_as_of(frozen(9000..16_000));
    story.check(&[Late]);
    story.run.faults.push(Fault { at: ms(9005), what: "pause server 1".into() });
    story.check(&[]);
}

#[test]
fn a_leave_shows_a_deletion_that_is_only_scheduled_even_during_a_fault() {
    let mut story = street();
    story.write(9000, CART, move_to(110_000));
    story.write(11_000, CART, Edit::Delete).answer = Some((11_240, Ok(Version(6))));
    let mut story = story.serve();
    story.frame(11_200).events =
        vec![Event::Enter(story.version(CART, 5)), Event::Leave(ObjectId(CART))];
    story.check(&[Order]);
    story.run.faults.push(Fault { at: ms(10_000), what: "kill server 1".into() });
    story.check(&[Order]);
}

#[test]
fn a_lowered_budget_stretches_freshness_but_not_membership() {
    let halved = |span_ms| Story { budget: 100_000, ..street().serve_as_of(frozen(span_ms)) };
    halved(5000..5500).check(&[]);
    halved(5000..5600).check(&[Stale]);
    halved(3000..3300).check(&[Late]);
}

/// `count` fans change ten times a second from 3 s to 7 s. The `rank`th nearest object, counting
/// the viewer's avatar, changes once at 5 s and is shown `delay_ms` later.
fn concert(count: u32, rank: u32, delay_ms: u64) -> Story {
    staged_concert(count, rank, delay_ms, |_| {})
}

/// The same, with more in it.
fn staged_concert(count: u32, rank: u32, delay_ms: u64, stage: impl FnOnce(&mut Story)) -> Story {
    let mut story = Story::new();
    (2..count + 2).for_each(|fan| _ = story.write(500, fan.into(), create(100_000 + 2 * fan)));
    stage(&mut story);
    for fan in 2..count + 2 {
        let (id, x_mm) = (u64::from(fan), 100_000 + 2 * fan);
        let times_ms = if fan == rank { 5000..5001 } else { 3000..7000 };
        for at_ms in times_ms.step_by(100) {
            story.write(at_ms, id, move_to(x_mm + (at_ms / 100 % 2) as u32));
        }
    }
    story.serve_as_of(move |id, now_ms| {
        if id == rank.into() && now_ms < 5000 + delay_ms { 1000 } else { now_ms - 50 }
    })
}

#[test]
fn a_crowded_viewer_is_owed_its_nearest_200_promptly_and_the_rest_in_two_seconds() {
    let report = concert(1502, 201, 2000).check(&[]);
    assert_eq!((report.crowded_witnesses, report.uncrowded_sight_lag_ms.samples), (1, 0));
    concert(1502, 201, 2100).check(&[Stale]);
    concert(1502, 200, 300).check(&[Stale]);
    concert(1500, 201, 300).check(&[Stale]);
}

#[test]
fn a_distant_viewer_in_a_crowd_is_owed_what_comes_near_with_only_its_own_half_of_the_excess() {
    for (shown_ms, broken) in [(5290, &[][..]), (5291, &[Stale])] {
        let mut story = concert(1502, 201, 300);
        story.round_trips_ms.insert(AVATAR, 200);
        // Its change at 5 s now takes it from the 201st place to the second.
        let nearer = Object { pose: at_x(100_001), ..story.version(201, 2) };
        let entry = story.entries.iter_mut().rfind(|it| it.change.id == nearer.id).unwrap();
        entry.change.edit = move_to(100_001);
        story.stored.iter_mut().find(|(_, it)| it.id == nearer.id).unwrap().1 = nearer.clone();
        let frame = story.frame(5300);
        frame.at_ms = shown_ms;
        frame.events.retain(|event| !matches!(event, Event::Update(it) if it.id == nearer.id));
        frame.events.push(Event::Update(nearer));
        story.check(broken);
    }
}

#[test]
fn with_less_detail_the_nearest_50_are_owed_promptly_and_the_rest_in_750_ms() {
    for (count, rank, delay_ms, wishes, broken) in [
        (300, 51, 700, &[(1000, true)][..], &[][..]),
        (300, 51, 800, &[(1000, true)], &[Stale]),
        (300, 50, 300, &[(1000, true)], &[Stale]),
        (300, 51, 300, &[(1000, true), (4000, false)], &[Stale]),
        (300, 51, 300, &[(6000, true)], &[Stale]),
        (1502, 51, 2000, &[(1000, true)], &[]),
        (1502, 50, 300, &[(1000, true)], &[Stale]),
    ] {
        Story { less_detail: wishes.into(), ..concert(count, rank, delay_ms) }.check(broken);
    }
}

fn feature(is_featured: bool) -> Edit {
    Edit::Update(ExtrasPatch { is_featured: Some(is_featured), ..ExtrasPatch::default() }.into())
}

#[test]
fn the_nearest_64_featured_objects_are_owed_promptly_in_any_crowd() {
    for (first, is_kept, broken) in [(937, true, &[Stale][..]), (936, true, &[]), (937, false, &[])]
    {
        let stage = |story: &mut Story| {
            (first..=1010).for_each(|id| _ = story.write(600, id, feature(true)));
            story.write(700, 1000, feature(is_kept));
        };
        staged_concert(1502, 1000, 300, stage).check(broken);
    }
}

#[test]
fn and_so_is_what_one_of_them_hangs_from() {
    for (is_featured, broken) in [(true, &[Stale][..]), (false, &[])] {
        let stage = |story: &mut Story| {
            story.write(500, 5000, create(102_000));
            story.write(
                600,
                5000,
                Edit::Update(Patch::attach_at(
                    ObjectId(1000),
                    Offset::new(0, 0, 0),
                    Default::default(),
                )),
            );
            story.write(700, 5000, feature(is_featured));
        };
        staged_concert(1502, 1000, 300, stage).check(broken);
    }
}

#[test]
fn a_larger_crowd_earns_a_second_for_each_7500() {
    concert(18_000, 9000, 2300).check(&[]);
    concert(18_000, 9000, 2500).check(&[Stale]);
}

/// The cart is in the first region. One machine fails at 2 s, and the change is refused at `answered_ms`.
#[test]
fn a_change_is_unavailable_only_once_a_split_or_its_own_regions_stop_has_lasted_five_seconds() {
    for (stopped, is_split, answered_ms, broken) in [
        (None, false, 7100, &[Refused][..]),
        (None, true, 7100, &[]),
        (None, true, 6900, &[Refused]),
        (Some(0), false, 7100, &[]),
        (Some(0), false, 6900, &[Refused]),
        (Some(1), false, 7100, &[Refused]),
    ] {
        let (mut story, from, until) = (street(), ms(2000), ms(9000));
        let entry = story.submit(6500, CART, move_to(1), None);
        (entry.session, entry.answer) = (9, Some((answered_ms, Err(Refusal::Unavailable))));
        story.run.faults.push(Fault { at: from, what: "cut server 1".into() });
        story.run.splits.extend(is_split.then_some((from, until)));
        let scope = stopped.map(|it| Scope::Regions(vec![RegionId(it)]));
        story.run.excuses.extend(scope.map(|scope| Excuse { from, until, scope }));
        story.serve().check(broken);
    }
}
