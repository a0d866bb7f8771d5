//! Versions leap in a forced recovery, which must still lose nothing.

use super::tale::{Tale, put, sent, update};
use super::*;

const LEAP: u64 = 3 << 32;

/// The lamp is moved. A recovery makes it leap, which the viewer is sent. Then it is moved again.
fn recovery() -> Tale {
    let mut tale = Tale::new();
    tale.faults.push(described_fault_at(2500, "recovery"));
    tale.changes.push((2000, 1, put(Verb::Update, LAMP, 20_000), 2));
    tale.worked_out.push((LEAP + 2, update(LAMP)));
    tale.changes.push((4000, 1, put(Verb::Update, LAMP, 30_000), LEAP as i64 + 3));
    let told = [(2100, 2), (3000, LEAP + 2), (4100, LEAP + 3)];
    tale.frames.extend(told.map(|(at_ms, version)| sent(at_ms, 1, &[(LAMP, version)], &[])));
    tale
}

#[test]
fn a_leap_is_no_change() {
    recovery().expect(&[], |_| {});
}

#[test]
fn no_version_from_before_a_leap_follows_it() {
    recovery().expect(&[Order], |tale| tale.frames.push(sent(3100, 1, &[(LAMP, 2)], &[])));
}

#[test]
fn a_recovery_that_undoes_a_change_is_noticed() {
    recovery().expect(&[Lost, TwoOwners, Replayed, WrongState, Diverged], |tale| {
        tale.changes[3].3 = LEAP as i64 + 2;
        tale.worked_out.clear();
        tale.frames.truncate(3);
    });
}
