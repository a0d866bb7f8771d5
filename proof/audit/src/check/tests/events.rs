//! The lamp emits two events.

use super::tale::{Frame, Tale, put, sent};
use super::*;

fn emit(payload: &'static str) -> Change {
    Change { data: Some(payload.into()), radius_mm: Some(10_000), ..Change::new(Verb::Emit, LAMP) }
}

fn chat() -> Tale {
    let mut tale = Tale::new();
    tale.changes.extend([(2000, 1, emit("one"), 1), (2001, 1, emit("two"), 1)]);
    tale.frames
        .push(Frame { events: vec![(LAMP, "one"), (LAMP, "two")], ..sent(2250, 1, &[], &[]) });
    tale
}

#[test]
fn an_event_comes_once_and_in_order() {
    chat().expect(&[], |_| {});
    chat().expect(&[WrongEvent], |it| it.frames[2].events.push((LAMP, "two")));
    chat().expect(&[WrongEvent], |it| it.frames[2].events.reverse());
}

#[test]
fn an_event_was_emitted_by_that_object_and_is_within_its_radius() {
    chat().expect(&[WrongEvent], |it| it.frames[2].events.push((LAMP, "three")));
    chat().expect(&[WrongEvent, MissedEvent], |it| it.frames[2].events[1].0 = AVATAR);
    chat().expect(&[WrongEvent], |it| it.changes[3].2.radius_mm = Some(9999));
    chat().expect(&[WrongEvent, Refused], |it| it.changes[3].3 = -9);
}

#[test]
fn an_event_takes_no_version() {
    chat().expect(&[WrongAnswer, WrongEvent], |it| it.changes[3].3 = 2);
}

#[test]
fn an_event_is_not_missed_or_late_unless_it_is_counted_as_dropped() {
    chat().expect(&[MissedEvent], |it| it.frames[2].at_ms = 2251);
    chat().expect(&[MissedEvent], |it| it.frames[2].events.truncate(1));
    chat().expect(&[], |it| (it.frames[2].events, it.frames[2].dropped) = (vec![], 2));
}

#[test]
fn last_words_come_in_the_frame_of_the_leave_and_no_later() {
    for (leave_ms, broken) in [(2250, &[][..]), (2100, &[WrongEvent])] {
        chat().expect(broken, |it| {
            it.changes.push((2002, 1, Change::new(Verb::Delete, LAMP), 2));
            let index = 2 + usize::from(leave_ms != 2250);
            it.frames.push(sent(leave_ms, 1, &[], &[]));
            it.frames[index].leaves.push(LAMP);
        });
    }
}

#[test]
fn a_latecomer_gets_no_event() {
    chat().expect(&[Leaked], |it| {
        it.changes[0].2 = put(Verb::Login, AVATAR, 100_000);
        it.changes.push((2300, 0, put(Verb::Update, AVATAR, 0), 2));
        let events = it.frames[2].events.clone();
        it.frames.splice(1.., [Frame { events, ..sent(2400, 2, &[(AVATAR, 2), (LAMP, 1)], &[]) }]);
    });
}
