//! The lamp hangs from a cart that is too far away to be seen by itself.

use super::tale::{Tale, put, sent, update};
use super::*;
use crate::wire::{Offset, Refusal, Rotation};

const CART: u64 = 3;

/// The cart is at 60 m and faces the viewer, so the lamp is that much nearer.
fn cart(ahead_mm: i32) -> Tale {
    let mut tale = Tale::new();
    let (rotation, offset) = (Some(facing_back()), Some(Offset { x: ahead_mm, y: 0, z: 0 }));
    tale.changes.insert(1, (900, 1, Change { rotation, ..put(Verb::Create, CART, 60_000) }, 1));
    tale.changes[2].2 =
        Change { place: None, parent: Some(CART), offset, ..put(Verb::Create, LAMP, 0) };
    tale.frames[1].states.push((CART, 1));
    tale
}

fn facing_back() -> Rotation {
    Rotation { yaw: 32_768, pitch: 0, roll: 0 }
}

#[test]
fn a_child_is_judged_by_its_exact_place_in_the_world() {
    cart(10_001).expect(&[], |_| {});
    cart(10_001).expect(&[Diverged, Late], |it| it.frames.truncate(1));
    cart(10_000).expect(&[], |it| it.frames.truncate(1));
    cart(10_000).expect(&[WrongState, Diverged, Leaked], |_| {});
}

#[test]
fn a_set_never_has_a_child_without_its_parent() {
    cart(20_000).expect(&[Orphan], |it| {
        it.frames[1].states.pop();
        it.frames.push(sent(1101, 1, &[(CART, 1)], &[]));
    });
    cart(20_000).expect(&[Orphan], |it| {
        it.frames.extend([sent(2000, 1, &[], &[CART]), sent(2001, 1, &[(CART, 1)], &[])]);
    });
}

#[test]
fn a_child_leaves_when_its_root_takes_it_out_of_sight_and_not_before() {
    for (x, broken) in [(70_000, &[][..]), (69_999, &[Flicker, Diverged, Late])] {
        cart(20_000).expect(broken, |it| {
            it.changes.push((2000, 1, put(Verb::Update, CART, x), 2));
            it.frames.push(sent(2100, 1, &[], &[LAMP, CART]));
        });
    }
}

#[test]
fn a_parent_has_250_ms_from_when_its_last_child_goes_out_of_sight() {
    for (leaves_ms, broken) in [(2240, &[][..]), (2400, &[Leaked, Stale])] {
        cart(20_000).expect(broken, |it| {
            it.changes.push((2000, 1, put(Verb::Update, CART, 70_000), 2));
            it.frames.extend([sent(2200, 1, &[], &[LAMP]), sent(leaves_ms, 1, &[], &[CART])]);
        });
    }
}

#[test]
fn neither_a_change_of_parent_nor_a_parents_deletion_is_a_cause_for_a_leave() {
    let by_request = (2000, 1, Change { parent: Some(0), ..update(LAMP) }, 2);
    let by_deletion = (2000, 1, Change::new(Verb::Delete, CART), 2);
    for change in [by_request, by_deletion] {
        cart(20_000).expect(&[Flicker, Late], |it| {
            let (parent, rotation) = (Some(0), Some(facing_back()));
            it.changes.push(change.clone());
            it.worked_out.push((2, Change { parent, rotation, ..put(Verb::Update, LAMP, 40_000) }));
            it.frames.extend([sent(2100, 1, &[], &[LAMP, CART]), sent(2400, 1, &[(LAMP, 2)], &[])]);
        });
    }
}

#[test]
fn a_child_leaves_only_three_seconds_after_it_has_come_off_in_a_failure_that_may_concern_it() {
    let outage = |from_ms: i64| Fault { end_us: fault_at(5300).start_us, ..fault_at(from_ms) };
    let elsewhere = |it| Fault { victims: vec!["one that it has never used".into()], ..it };
    for (fault, deleted_ms, is_together, broken) in [
        (outage(1500), Some(2000), true, &[][..]),
        (outage(1500), Some(2000), false, &[]),
        (fault_at(1500), Some(2000), true, &[]),
        (outage(1500), Some(2200), true, &[Flicker]),
        (outage(1500), None, true, &[Flicker]),
        (elsewhere(fault_at(1500)), Some(2000), true, &[Flicker]),
        (elsewhere(outage(1500)), Some(2000), true, &[Flicker]),
    ] {
        cart(20_000).expect(broken, |it| {
            let (parent, rotation) = (Some(0), Some(facing_back()));
            it.faults.push(fault);
            it.frames.extend(match is_together {
                true => vec![sent(5100, 1, &[], &[CART, LAMP])],
                false => vec![sent(5100, 1, &[], &[LAMP]), sent(5101, 1, &[], &[CART])],
            });
            if let Some(at_ms) = deleted_ms {
                it.changes.push((at_ms, 1, Change::new(Verb::Delete, CART), 2));
                it.worked_out
                    .push((2, Change { parent, rotation, ..put(Verb::Update, LAMP, 40_000) }));
                it.frames.push(sent(5400, 1, &[(LAMP, 2)], &[]));
            } else {
                it.frames.push(sent(5400, 1, &[(LAMP, 1), (CART, 1)], &[]));
            }
        });
    }
}

#[test]
fn a_lost_child_may_leave_with_a_parent_that_has_gone_out_of_sight() {
    cart(20_000).expect(&[], |it| {
        let (parent, rotation) = (Some(0), Some(facing_back()));
        it.faults.push(Fault { end_us: fault_at(5300).start_us, ..fault_at(1500) });
        it.changes.push((
            1950,
            1,
            Change { parent, rotation, ..put(Verb::Update, LAMP, 40_000) },
            2,
        ));
        it.changes.push((
            2000,
            1,
            Change { size_mm: Some(1), ..Change::new(Verb::Update, CART) },
            2,
        ));
        it.frames.extend([sent(5100, 1, &[], &[CART, LAMP]), sent(5400, 1, &[(LAMP, 2)], &[])]);
    });
}

#[test]
fn no_child_keeps_a_deleted_parent_beyond_its_deadline() {
    cart(20_000).expect(&[Leaked, Stale], |it| {
        let (parent, rotation) = (Some(0), Some(facing_back()));
        it.changes.push((2000, 1, Change::new(Verb::Delete, CART), 2));
        it.worked_out.push((2, Change { parent, rotation, ..put(Verb::Update, LAMP, 40_000) }));
        it.frames.push(sent(2400, 1, &[(LAMP, 2)], &[CART]));
    });
}

#[test]
fn a_group_shares_its_roots_layer() {
    cart(20_000).expect(&[Diverged, Hidden, Leaked], |it| it.changes[1].2.layer = Some(7));
}

#[test]
fn a_child_that_is_detached_stays_exactly_where_it_is() {
    let by_request = (2000, 1, Change { parent: Some(0), ..update(LAMP) }, 2);
    let by_deletion = (2000, 1, Change::new(Verb::Delete, CART), 2);
    for change in [by_request, by_deletion] {
        for (x, broken) in [(40_000, &[][..]), (40_001, &[Lost, WrongState])] {
            cart(20_000).expect(broken, |it| {
                let (parent, rotation) = (Some(0), Some(facing_back()));
                it.changes.push(change.clone());
                it.worked_out.push((2, Change { parent, rotation, ..put(Verb::Update, LAMP, x) }));
                it.frames.push(sent(2100, 1, &[(LAMP, 2)], &[CART]));
            });
        }
    }
}

#[test]
fn a_cycle_is_refused_as_one() {
    for (refusal, broken) in [(Refusal::Cycle, &[][..]), (Refusal::GroupTooLarge, &[WrongAnswer])] {
        cart(20_000).expect(broken, |it| {
            it.changes.push((
                2000,
                1,
                Change { parent: Some(LAMP), ..update(CART) },
                -(refusal as i64),
            ));
        });
    }
}

#[test]
fn a_rider_sees_from_where_it_is_carried() {
    for (leaves, broken) in [(&[LAMP][..], &[][..]), (&[], &[Diverged, Leaked])] {
        Tale::new().expect(broken, |it| {
            let board =
                Change { parent: Some(CART), offset: Some(Offset::default()), ..update(AVATAR) };
            it.changes.push((1000, 1, put(Verb::Create, CART, 0), 1));
            it.changes.extend([(2000, 0, board, 2), (3000, 1, put(Verb::Update, CART, 60_000), 2)]);
            it.frames[1].states.push((CART, 1));
            it.frames
                .extend([sent(2100, 2, &[(AVATAR, 2)], &[]), sent(3100, 2, &[(CART, 2)], leaves)]);
        });
    }
}
