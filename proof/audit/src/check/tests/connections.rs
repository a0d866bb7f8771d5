//! The same story, with the viewer changing its connection.

use bytes::Bytes;

use super::*;
use crate::wire::{Greeting, MIN_WINDOW, PROTOCOL, Redirect, Welcome};

fn greeting() -> Bytes {
    let greeting = Some(Greeting { protocol: PROTOCOL, ticket: "ticket".into() });
    let notice = Notice { greeting, timestamp: "now".into(), ..Notice::default() };
    notice.encode_length_delimited_to_vec().into()
}

pub(super) fn greeted(url: &str) -> Entry {
    Entry::Greeted { url: url.into(), message: greeting() }
}

pub(super) fn welcome(window: u32) -> Entry {
    let world = Some(wire::World::default());
    let welcome = Some(Welcome { ticket: "ticket".into(), world, window, ..Welcome::default() });
    received(Notice { welcome, ..Notice::default() }, &[])
}

fn redirect(transfer: &'static str) -> Entry {
    let redirect =
        Some(Redirect { urls: vec!["ws://b".into()], transfer: transfer.into(), leaving: false });
    received(Notice { redirect, ..Notice::default() }, &[])
}

fn lost(url: &str) -> Entry {
    Entry::Lost { url: url.into(), why: "broke".into() }
}

/// It takes a millisecond for each step, and the new connection first speaks at `welcome_ms`.
fn transfer(at_ms: u64, welcome_ms: u64) -> Vec<(u64, Entry)> {
    vec![
        (at_ms - 2, redirect("transfer")),
        (at_ms - 1, received(Notice { moved: true, ..Notice::default() }, &[])),
        (at_ms, Entry::Transferred { url: "ws://b".into(), message: greeting() }),
        (welcome_ms, welcome(MIN_WINDOW)),
    ]
}

#[test]
fn handles_outlast_a_transfer_but_not_a_watch() {
    expect(&[], |it| it.extras = transfer(1510, 1511));
    expect(&[Stream, Protocol], |it| {
        it.extras = vec![(1510, greeted("ws://b")), (1511, welcome(MIN_WINDOW))];
    });
}

#[test]
fn a_transfer_has_no_gap() {
    for (welcome_ms, broken) in [(5449, &[][..]), (5450, &[Silent])] {
        expect(broken, |it| (it.extras, it.silence_ms) = (transfer(5100, welcome_ms), 5100..5500));
    }
}

#[test]
fn a_connection_keeps_to_the_order_of_the_protocol() {
    let start = |window| vec![(5010, greeted("ws://a")), (5012, welcome(window))];
    expect(&[], |it| it.extras = start(MIN_WINDOW));
    expect(&[Protocol], |it| it.extras = start(MIN_WINDOW - 1));
    expect(&[Protocol], |it| {
        it.extras = start(MIN_WINDOW);
        it.extras.push((5011, answer(1, 1)));
    });
    expect(&[Protocol], |it| {
        it.extras = vec![(5010, Entry::Greeted { url: "ws://a".into(), message: vec![0].into() })];
    });
    expect(&[Protocol], |it| it.extras = transfer(5100, 5101).split_off(1));
    expect(&[Protocol], |it| {
        it.extras = vec![(5010, received(Notice::default(), &[1, 0, 0, 0, 0, 0]))]
    });
}

#[test]
fn only_a_fault_of_its_own_server_may_cost_a_client_its_connection() {
    for (fault, broken) in [
        (None, &[Disconnected][..]),
        (Some((4900, "a kill of ws://b")), &[Disconnected]),
        (Some((4900, "a kill of ws://a")), &[]),
        (Some((-2000, "a cut around ws://a")), &[]),
        (Some((5100, "a kill of ws://a")), &[Disconnected]),
        (Some((4900, "a blackout")), &[]),
        (Some((-2000, "a blackout")), &[Disconnected]),
        (Some((4900, "drain ws://a")), &[]),
    ] {
        for entry in [lost("ws://a"), redirect("")] {
            expect(broken, |it| {
                it.extras = vec![(4810, greeted("ws://a")), (4811, welcome(MIN_WINDOW))];
                it.extras.push((5010, entry));
                it.faults.extend(fault.map(|(at_ms, what)| described_fault_at(at_ms, what)));
            });
        }
    }
}

#[test]
fn a_busy_server_must_name_a_time_to_retry() {
    for (retry_after_ms, broken) in [(2000, &[][..]), (0, &[Protocol])] {
        let close = Some(Close { reason: Reason::Busy.into(), retry_after_ms, ..Close::default() });
        let busy = received(Notice { close, ..Notice::default() }, &[]);
        expect(broken, |it| it.extras = vec![(5010, busy)]);
    }
}

#[test]
fn a_drain_excuses_no_lateness() {
    expect(&[Late], |it| {
        (it.told[0].0, it.faults) = (1251, vec![described_fault_at(1000, "drain ws://a")]);
    });
}

#[test]
fn a_false_watch_must_be_refused_and_a_true_one_must_not() {
    let lie = |it: &mut Story| it.extras = vec![(5000, Entry::Lied("OneMore".into()))];
    expect(&[FalseWatch], lie);
    expect(&[WrongClose], |it| it.close = Some(Reason::BadTicket));
    expect(&[], |it| {
        lie(it);
        it.close = Some(Reason::BadTicket);
    });
    expect(&[FalseWatch], |it| {
        lie(it);
        it.told.push((5100, Told::Move));
        it.close = Some(Reason::BadTicket);
    });
}

#[test]
fn only_a_server_that_is_drained_says_that_it_is_leaving() {
    for (what, broken) in [("drain ws://a", &[][..]), ("drain ws://b", &[Disconnected])] {
        expect(broken, |it| {
            let redirect =
                Some(Redirect { urls: vec![], transfer: "transfer".into(), leaving: true });
            it.extras = vec![(4810, greeted("ws://a")), (4811, welcome(MIN_WINDOW))];
            it.extras.push((5010, received(Notice { redirect, ..Notice::default() }, &[])));
            it.faults.push(described_fault_at(4900, what));
        });
    }
}

#[test]
fn a_server_may_ask_for_more_patience_but_that_excuses_no_silence() {
    let ask = |max_silence_ms| {
        vec![(5010, received(Notice { max_silence_ms, ..Notice::default() }, &[]))]
    };
    expect(&[], |it| it.extras = ask(3000));
    expect(&[Protocol], |it| it.extras = ask(1499));
    expect(&[Silent], |it| (it.extras, it.silence_ms) = (ask(3000), 5100..5500));
}
