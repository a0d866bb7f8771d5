//! Records of a game's rules, and of calls and messages.

use super::tale::{Tale, put, update};
use super::*;
use crate::wire::{Area, Ban, Call, Called, Failure, Hello, Movement, Parcel, Refusal, Reserved};
use crate::wire::{Rule, Rules, Say, SetRule, Talk, TalkOutcome, rule, say, send::To, talk};

/// The service gives `id` its rules, and then Ada makes a change.
#[track_caller]
fn expect_ruled(broken: &[Promise], (id, rules): (u64, &Rules), change: &Change, outcome: i64) {
    let mut tale = Tale::of_ada();
    tale.changes.push((2000, 1, Change { rules: Some(rules.clone()), ..update(id) }, 2));
    tale.changes.push((3000, 0, change.clone(), outcome));
    judge_rules(broken, tale.into_record());
}

/// These records have too few frames to keep the other promises.
#[track_caller]
fn judge_rules(broken: &[Promise], record: Record) {
    let report = check(&record, Scope { safety_only: false, witnesses: 0 });
    let mut found = report.broken_promises();
    found.retain(|it| {
        matches!(it, WrongAnswer | WrongClose | Exceeded | WrongTalk | Refused | Lingered)
    });
    assert_eq!(found, broken, "{report}");
}

fn owned_by(account: &str) -> Rules {
    Rules { owner: Some(account.into()), ..Rules::default() }
}

fn ruling(request: u64, at_ms: u64, kind: rule::Kind) -> Vec<(u64, Entry)> {
    let set = SetRule { request, rule: Some(Rule { kind: Some(kind) }), ..SetRule::default() };
    let scans = vec![Scanned { request, ..Scanned::default() }];
    vec![
        (at_ms, Entry::Scheduled(wire::encode(Kind::SetRule(set)))),
        (at_ms + 10, received(Notice { scans, ..Notice::default() }, &[])),
    ]
}

fn session(account: Option<&str>, mut entries: Vec<(u64, Entry)>) -> Log {
    let hello = Hello { features: wire::TALK, ..Hello::default() };
    entries.push((0, Entry::Sent(wire::encode(Kind::Hello(hello)))));
    Log { account: account.map(Into::into), ..log(0, 0, 0..9000, entries) }
}

#[test]
fn a_change_is_refused_exactly_when_its_objects_rules_say() {
    let reserved = Some(Reserved { size: true, ..Reserved::default() });
    let movement = Some(Movement { top_speed_mm_per_s: Some(0), forbids_teleports: false });
    for (id, allowing, forbidding, refusal) in [
        (LAMP, owned_by("ada"), owned_by("bob"), Refusal::Forbidden),
        (LAMP, owned_by("ada"), Rules { reserved, ..owned_by("ada") }, Refusal::Reserved),
        (AVATAR, Rules::default(), Rules { movement, ..Rules::default() }, Refusal::TooFast),
    ] {
        let (change, refusal) = (put(Verb::Update, id, 5000), -(refusal as i64));
        expect_ruled(&[], (id, &allowing), &change, 3);
        expect_ruled(&[], (id, &forbidding), &change, refusal);
        expect_ruled(&[Exceeded], (id, &forbidding), &change, 3);
        expect_ruled(&[WrongAnswer], (id, &allowing), &change, refusal);
    }
}

#[test]
fn a_parcel_binds_once_it_is_acknowledged_and_not_before_it_is_set() {
    let refusal = -(Refusal::OnParcel as i64);
    for (set_ms, outcome, broken) in [
        (2989, 3, &[Exceeded][..]),
        (2990, 3, &[]),
        (3010, refusal, &[]),
        (3011, refusal, &[WrongAnswer]),
    ] {
        let mut tale = Tale::of_ada();
        tale.changes.push((2000, 1, Change { rules: Some(owned_by("ada")), ..update(LAMP) }, 2));
        tale.changes.push((3000, 0, put(Verb::Update, LAMP, 5000), outcome));
        let area = Some(Area { max_x: 5000, ..Area::default() });
        let parcel = Parcel { area, accounts: vec!["bob".into()], is_freed: false, layer: None };
        let mut record = tale.into_record();
        record.sessions.push(session(None, ruling(1, set_ms, rule::Kind::Parcel(parcel))));
        judge_rules(broken, record);
    }
}

#[test]
fn a_ban_takes_hold_soon_hits_nobody_else_and_is_not_forgotten() {
    let visit = |account, at_ms, is_let_in| {
        let close = Some(Close { reason: Reason::Banned.into(), ..Close::default() });
        let word = match is_let_in {
            true => connections::welcome(wire::MIN_WINDOW),
            false => received(Notice { close, ..Notice::default() }, &[]),
        };
        session(Some(account), vec![(at_ms, connections::greeted("ws://a")), (at_ms, word)])
    };
    let expect = |broken: &[Promise], mut sessions: Vec<Log>| {
        let ban = Ban { account: "eve".into(), until_s: u64::MAX, reason: String::new() };
        sessions.push(session(None, ruling(1, 1000, rule::Kind::Ban(ban))));
        judge_rules(broken, record(sessions));
    };
    expect(
        &[],
        vec![visit("eve", 3010, true), visit("eve", 4000, false), visit("ada", 7000, true)],
    );
    expect(&[Lingered], vec![visit("eve", 3011, true)]);
    expect(&[WrongClose], vec![visit("ada", 2000, false)]);
    expect(&[Exceeded, Lingered], vec![visit("eve", 2000, false), visit("eve", 5000, true)]);
}

fn said(kind: say::Kind) -> (u64, Entry) {
    (1000, Entry::Sent(wire::encode(Kind::Say(Say { kind: Some(kind) }))))
}

fn heard(kind: talk::Kind) -> (u64, Entry) {
    (2000, received(Notice { talk: Some(Talk { kind: Some(kind) }), ..Notice::default() }, &[]))
}

fn outcome(request: u64, failure: Failure, payload: &'static str) -> (u64, Entry) {
    let (failure, payload) = (failure.into(), payload.into());
    heard(talk::Kind::Outcome(TalkOutcome { request, failure, payload }))
}

#[test]
fn a_call_arrives_once_under_its_callers_name_and_its_outcome_is_true() {
    let expect = |broken: &[Promise], callers: &[&str], failure, reply| {
        let call = said(say::Kind::Call(Call { request: 1, payload: "hat".into() }));
        let called = |&account: &&str| {
            let (account, payload) = (account.into(), "hat".into());
            heard(talk::Kind::Called(Called { account, payload, ..Called::default() }))
        };
        let ada = session(Some("ada"), vec![call, outcome(1, failure, reply)]);
        judge_rules(broken, record(vec![ada, session(None, callers.iter().map(called).collect())]));
    };
    expect(&[], &["ada"], Failure::Delivered, "tah");
    expect(&[], &["ada"], Failure::Interrupted, "");
    expect(&[WrongTalk], &["ada"], Failure::Delivered, "no");
    expect(&[WrongTalk], &["ada"], Failure::NoListener, "");
    expect(&[WrongTalk], &["bob"], Failure::Delivered, "tah");
    expect(&[WrongTalk], &["ada", "ada"], Failure::Delivered, "tah");
}

#[test]
fn messages_reach_only_their_player_and_in_order() {
    let expect = |broken: &[Promise], reader, texts: [&'static str; 2]| {
        let send = |(request, text): (u64, &'static str)| {
            let (payload, to) = (text.into(), Some(To::Account("ada".into())));
            [
                said(say::Kind::Send(wire::Send { request, payload, to })),
                outcome(request, Failure::Delivered, ""),
            ]
        };
        let shop = session(None, [(1, "one"), (2, "two")].into_iter().flat_map(send).collect());
        let inbox = texts.map(|text| heard(talk::Kind::Message(text.into())));
        judge_rules(broken, record(vec![shop, session(Some(reader), inbox.into())]));
    };
    expect(&[], "ada", ["one", "two"]);
    expect(&[WrongTalk], "ada", ["two", "one"]);
    expect(&[WrongTalk], "bob", ["one", "two"]);
}
