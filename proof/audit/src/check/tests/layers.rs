//! Layers, thresholds, cameras, subscriptions, control and properties.

use super::tale::{Frame, Tale, put, sent, update};
use super::*;
use crate::eye::CAMERA_LAYER;
use crate::wire::control_change::Verb::{Set, Use};
use crate::wire::{Access, Area, ControlChange, Property, Refusal, access, control_change};

const OTHER: u64 = 3;

fn hidden_lamp() -> Tale {
    let mut tale = Tale::new();
    tale.changes[1].2.layer = Some(7);
    tale.frames.pop();
    tale
}

fn access(verb: access::Verb) -> Change {
    Change { access: Some(Access { verb: verb.into(), layer: 7 }), ..update(AVATAR) }
}

/// The player's token has layer 7, which is revoked at 2 s. It logs in again at 3 s.
fn revocation() -> Tale {
    let mut tale = hidden_lamp();
    (tale.token_layers, tale.revoked) = (Some(vec![7]), vec![7]);
    tale.changes.push((2000, 1, access(access::Verb::Revoke), 2));
    tale.changes.push((3000, 0, put(Verb::Login, AVATAR, 0), 3));
    tale.frames[0].settings = Some(("", vec![7]));
    tale.frames.extend([
        sent(1100, 1, &[(LAMP, 1)], &[]),
        Frame { settings: Some(("", vec![])), ..sent(2100, 2, &[(AVATAR, 2)], &[LAMP]) },
        sent(3100, 3, &[(AVATAR, 3)], &[]),
    ]);
    tale
}

#[test]
fn nothing_on_a_hidden_layer_is_sent() {
    hidden_lamp().expect(&[], |_| {});
    hidden_lamp().expect(&[Hidden, Leaked], |it| {
        it.frames.extend([sent(1100, 1, &[(LAMP, 1)], &[]), sent(1101, 1, &[], &[LAMP])]);
    });
}

#[test]
fn a_revocation_shows_in_time_is_stored_and_outlasts_a_login() {
    revocation().expect(&[], |_| {});
    revocation().expect(&[Leaked, Stale], |it| it.frames[2].at_ms = 2251);
    revocation().expect(&[Lost], |it| it.revoked.clear());
    revocation().expect(&[WrongState, Diverged, Hidden, Leaked], |it| {
        it.frames[3].settings = Some(("", vec![7]));
        it.frames[3].states.push((LAMP, 1));
    });
}

#[test]
fn a_player_reads_nothing_hidden_and_cannot_tell_an_unused_id() {
    let refused = |refusal: Refusal| Reading { refusal: refusal.into(), ..Reading::default() };
    let lamp = Reading { object: revocation().object(LAMP, 1), ..Reading::default() };
    revocation().expect(&[], |it| it.readings.push((1500, LAMP, lamp.clone())));
    revocation().expect(&[Hidden], |it| it.readings.push((2500, LAMP, lamp)));
    revocation().expect(&[], |it| it.readings.push((2500, 9, refused(Refusal::Forbidden))));
    revocation().expect(&[Hidden], |it| it.readings.push((2500, 9, refused(Refusal::UnknownId))));
    revocation().expect(&[WrongAnswer], |it| it.changes.push((4000, 0, update(9), -5)));
}

#[test]
fn a_set_is_exact_for_the_viewers_own_threshold() {
    for (threshold, leaves, told, broken) in [
        ("0.1", &[LAMP][..], "0.1", &[][..]),
        ("0.1", &[LAMP], "0.2", &[WrongState]),
        ("0.1", &[], "0.1", &[Diverged, Leaked]),
        ("0.0999", &[LAMP], "0.0999", &[Flicker, Diverged, Late]),
    ] {
        Tale::new().expect(broken, |it| {
            it.changes.push((
                2000,
                0,
                Change { threshold: Some(threshold.into()), ..update(AVATAR) },
                2,
            ));
            it.frames.push(Frame {
                settings: Some((told, vec![])),
                ..sent(2100, 2, &[(AVATAR, 2)], leaves)
            });
        });
    }
}

#[test]
fn a_subscriber_gets_all_that_is_over_its_area_but_cameras() {
    for (max_x, layer, is_sent, broken) in [
        (200_000, 7, true, &[][..]),
        (200_000, 7, false, &[Diverged, Late]),
        (199_999, 7, true, &[WrongState, Diverged, Leaked]),
        (200_000, CAMERA_LAYER, true, &[Diverged, Hidden, Leaked]),
    ] {
        Tale::new().expect(broken, |it| {
            it.changes[0].2.layer = Some(CAMERA_LAYER);
            it.changes[0].2.area = Some(Area { max_x, ..Area::default() });
            it.changes[1].2 = Change { layer: Some(layer), ..put(Verb::Create, LAMP, 200_000) };
            it.frames.truncate(1 + usize::from(is_sent));
        });
    }
}

#[test]
fn properties_and_the_mark_of_an_avatar_are_part_of_the_state() {
    let with_property = || {
        let mut tale = Tale::new();
        tale.changes[1].2.properties = vec![Property { number: 5, value: "lit".into() }];
        tale
    };
    with_property().expect(&[], |_| {});
    with_property().expect(&[WrongState, Diverged], |it| {
        it.frames[1].forge = Some(|it| it.properties = Default::default())
    });
    Tale::new()
        .expect(&[WrongState, Diverged], |it| it.frames[1].forge = Some(|it| it.is_avatar = true));
}

fn control(verb: control_change::Verb, avatar: Option<u64>, term: u64) -> Option<ControlChange> {
    Some(ControlChange { verb: verb.into(), avatar, is_claimable: false, term })
}

/// The lamp is out of sight, and is another avatar's to control.
fn controlled_lamp() -> Tale {
    let mut tale = hidden_lamp();
    tale.changes[1].2.control = control(Set, Some(OTHER), 0);
    tale.changes.insert(1, (500, 1, put(Verb::Create, OTHER, 100_000), 1));
    tale
}

#[test]
fn a_change_is_made_only_in_the_term_that_it_names() {
    let not_in_control = -(Refusal::NotInControl as i64);
    for (term, outcome, broken) in [
        (2, 3, &[][..]),
        (1, not_in_control, &[]),
        (1, 3, &[TwoOwners]),
        (2, not_in_control, &[WrongAnswer]),
    ] {
        controlled_lamp().expect(broken, |it| {
            it.changes.push((
                2000,
                1,
                Change { control: control(Set, Some(OTHER), 0), ..update(LAMP) },
                2,
            ));
            it.changes.push((
                3000,
                1,
                Change { control: control(Use, Some(OTHER), term), ..update(LAMP) },
                outcome,
            ));
        });
    }
}

#[test]
fn control_ends_by_itself_only_once_its_holder_has_gone() {
    let lapse = |it: &mut Tale| {
        it.worked_out.push((2, Change { control: control(Set, None, 0), ..update(LAMP) }))
    };
    controlled_lamp().expect(&[TwoOwners], lapse);
    controlled_lamp().expect(&[], |it| {
        lapse(it);
        it.changes.push((2000, 1, Change::new(Verb::Delete, OTHER), 2));
    });
}

#[test]
fn a_viewer_is_not_told_who_else_has_control() {
    let seen = |it: &mut Tale| {
        it.changes[2].2.layer = None;
        it.frames.push(sent(1100, 1, &[(LAMP, 1)], &[]));
    };
    controlled_lamp().expect(&[WrongState, Diverged], seen);
    controlled_lamp().expect(&[], |it| {
        seen(it);
        it.frames[1].forge = Some(|it| *it = it.as_told_to(AVATAR).into_owned());
    });
}

#[test]
fn merged_moves_each_get_their_own_version() {
    for (outcomes, broken) in
        [([2, 3], &[][..]), ([3, 3], &[TwoOwners, Replayed]), ([3, 2], &[Replayed])]
    {
        hidden_lamp().expect(broken, |it| {
            it.changes.extend(
                outcomes.map(|outcome| (2000, 1, put(Verb::Update, LAMP, 20_000), outcome)),
            );
        });
    }
}

#[test]
fn a_set_may_be_filled_by_several_frames_but_nearest_first() {
    for (first, second, broken) in [(LAMP, OTHER, &[][..]), (OTHER, LAMP, &[Late])] {
        Tale::new().expect(broken, |it| {
            it.changes[0].0 = 2000;
            it.changes.push((1000, 1, put(Verb::Create, OTHER, 20_000), 1));
            it.frames = vec![
                sent(2400, 1, &[(AVATAR, 1), (first, 1)], &[]),
                sent(2401, 1, &[(second, 1)], &[]),
            ];
        });
    }
}
