//! What the report says about missed deadlines, beyond counting them.

use meridian_checker::{Fault, MissedShare, Promise::*};
use meridian_world::{ObjectId, RegionId, Version};

use crate::story::*;

const CART: u64 = 2;

#[test]
fn a_miss_names_the_change_that_it_waited_for_and_is_a_share_of_the_deadlines_checked() {
    let mut story = Story::new();
    story.write(500, CART, create(300_000));
    story.write(5000, CART, move_to(140_000));
    for (at_ms, x_mm) in [(7000, 141_000), (8000, 142_000), (9000, 143_000), (10_000, 144_000)] {
        story.write(at_ms, CART, move_to(x_mm));
    }
    let shown = |_, now_ms| match now_ms {
        5000..5400 => 4000,
        9000..9300 => 8900,
        _ => now_ms - 50,
    };
    let report = story.serve_as_of(shown).check(&[Late, Stale]);
    // The avatar itself and the cart had to enter, and the cart had four new states.
    assert_eq!(report.missed_share, MissedShare { visibility: 0.5, states: 0.25 });
    let [late, stale] = &report.worst_misses[..] else { panic!("{:?}", report.worst_misses) };
    assert_eq!((late.promise, late.overdue_from, late.until), (Late, ms(5250), ms(5400)));
    assert_eq!((late.change.id, late.change.region), (ObjectId(CART), RegionId(1)));
    assert_eq!((stale.change.scheduled, stale.change.answered), (ms(9000), Some(ms(9030))));
}

#[test]
fn a_miss_that_begins_long_after_the_verdict_changed_waits_for_a_recent_change() {
    let mut story = Story::new();
    story.write(500, CART, create(130_000));
    story.write(5000, CART, move_to(140_000));
    story.write(9000, CART, move_to(141_000));
    let mut story = story.serve();
    let cart = story.version(CART, 3);
    story.frame(9300).events.push(Event::Leave(cart.id));
    story.frame(9400).events.push(Event::Enter(cart));
    let report = story.check(&[Flicker, Late]);
    assert_eq!(report.worst_misses[0].change.scheduled, ms(9000));
}

/// The avatar and a cart walk 1 m each 100 ms, 49.5 m apart. With the cart's places one change
/// ahead of the avatar's it is out of sight, and that is how they are served.
fn skewed_misses(avatar_round_trip_ms: u64, cart_round_trip_ms: u64) -> u64 {
    let mut story = Story::new();
    story.round_trips_ms.extend([(AVATAR, avatar_round_trip_ms), (CART, cart_round_trip_ms)]);
    story.write(500, CART, create(149_500));
    for step in 1..=20 {
        story.write(5000 + 100 * step, AVATAR, move_to(100_000 + 1000 * step as u32));
        story.write(5000 + 100 * step, CART, move_to(149_500 + 1000 * step as u32));
    }
    let shown = |id, now_ms| if id == AVATAR { now_ms - 100 } else { now_ms };
    story.serve_as_of(shown).check(&[Late]).skewed_misses
}

#[test]
fn a_long_miss_is_skewed_only_if_a_distant_writer_explains_it() {
    assert_eq!(skewed_misses(200, 0), 1);
    assert_eq!(skewed_misses(120, 0), 0);
    assert_eq!(skewed_misses(200, 200), 0);
    assert_eq!(skewed_misses(0, 200), 0);
}

#[test]
fn a_stray_miss_after_a_lull_lengthens_the_pause_but_not_the_faults_own_trouble() {
    let mut story = Story::new();
    story.write(500, CART, create(400_000));
    for (version, (at_ms, answered_ms)) in (2..).zip([(5000, 5600), (5700, 6200), (9500, 9900)]) {
        story.write(at_ms, CART, move_to(410_000)).answer =
            Some((answered_ms, Ok(Version(version))));
    }
    story
        .run
        .faults
        .extend([5000, 12_000].map(|at_ms| Fault { at: ms(at_ms), what: "kill".into() }));
    let report = story.serve().check(&[]);
    assert_eq!((report.longest_pause_ms, report.fault_trouble_ms), (4900.0, vec![1200.0, 0.0]));
}
