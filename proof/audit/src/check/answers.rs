//! Whether a session's changes, reads and Close were answered rightly, and in time.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::history::{Content, History, RETRY_LIMIT_US, Version};
use super::report::{Promise, Report};
use super::rules::Rulebook;
use super::transcript::{Exchange, Submission, Transcript};
use super::truth::Truth;
use crate::eye::CAMERA_LAYER;
use crate::record::{Ending, MS, SECOND};
use crate::wire::{Change, Object, Reading, Refusal, change::Verb, close::Reason, control_change};
use crate::world::State;

/// The promises give no time after which a request is "left unanswered". This is eight times what
/// a change has to reach its viewers.
const ANSWER_US: u64 = 2 * SECOND;
const CLOSE_US: u64 = 2 * SECOND;

pub(super) struct Answers<'a> {
    pub transcript: &'a Transcript<'a>,
    pub truth: &'a Truth,
    pub rulebook: &'a Rulebook<'a>,
    pub report: &'a Report,
    /// Its refusals on account of groups have been judged already.
    pub is_builder: bool,
}

impl Answers<'_> {
    pub fn check(&self) {
        let Transcript { session, log, changes, reads, scans, .. } = self.transcript;
        self.check_changes();
        self.check_reads();
        self.check_scans();
        self.check_close();
        for ruling in self.transcript.rulings.values() {
            self.check_service(ruling, ruling.answer);
        }
        if log.ending == Ending::Stuck {
            let evidence = || format!("session {session} gave up waiting for answers");
            self.report.broken(Promise::Unrecovered, log.ended_us, evidence);
        }
        let accepted = changes.iter().filter(|it| it.outcome().is_some()).count();
        let doubtful = changes.iter().filter(|it| it.is_doubtful()).count();
        self.report.tally("changes accepted", accepted);
        self.report.tally("changes in doubt", doubtful);
        self.report.tally("changes refused", changes.len() - accepted - doubtful);
        let made = |test: fn(&Change) -> bool| {
            changes.iter().filter(|it| it.outcome().is_some() && test(&it.question)).count()
        };
        self.report.tally("events emitted", made(|it| it.verb() == Verb::Emit));
        self.report.tally("changes to properties", made(|it| !it.properties.is_empty()));
        self.report.tally("changes of access", made(|it| it.access.is_some()));
        self.report.tally("changes of threshold", made(|it| it.threshold.is_some()));
        self.report.tally("changes under control", made(Change::names_term));
        self.report.tally("cameras", made(|it| it.layer == Some(CAMERA_LAYER)));
        self.report.tally("areas subscribed to", made(|it| it.area.is_some()));
        self.report.tally("reads", reads.len());
        self.report.tally("scans", scans.len());
        self.report.tally("sessions", 1);
    }

    fn check_changes(&self) {
        let Transcript { session, log, changes, .. } = self.transcript;
        // A change is decided after the session's earlier ones to that id, and before its later ones.
        let mut own_next = HashMap::default();
        let ceiling = |it: &Submission| {
            let next = own_next.entry(it.question.id).or_insert(u64::MAX);
            std::mem::replace(next, it.version().unwrap_or(*next)) - 1
        };
        let ceilings: Vec<_> = changes.iter().rev().map(ceiling).collect();
        let mut own_last = HashMap::default();
        for (submission, ceiling) in changes.iter().zip(ceilings.into_iter().rev()) {
            let Submission { question: change, scheduled_us, answered_us, .. } = submission;
            let history = &self.truth.histories[&change.id];
            let last = own_last.entry(change.id).or_insert(0);
            let floor = history.acknowledged_before(*scheduled_us).max(*last);
            let is_forbidden = log.token_layers.is_some()
                && log.account.is_none()
                && change.id != log.avatar
                && !change.names_term();
            let check_rules = |possible| {
                log.account.as_deref().is_some_and(|account| {
                    let player = (account, log.avatar);
                    self.rulebook.check_answer(player, submission, possible, self.report)
                })
            };
            let flaw =
                is_forbidden.then_some(Refusal::Forbidden).or(self.truth.world.flaw_in(change));
            let refusal = submission.answer.and_then(|it| Refusal::try_from(-it as i32).ok());
            self.check_service(submission, refusal);
            let (promise, is_right) = match (submission.outcome(), refusal) {
                (_, Some(Refusal::Forgotten)) => {
                    (Promise::WrongAnswer, answered_us - scheduled_us >= RETRY_LIMIT_US)
                }
                _ if submission.is_doubtful() => continue,
                // Only the object's region knows whether the player has been given it.
                (_, Some(Refusal::Unavailable))
                    if is_forbidden && change.verb() != Verb::Create =>
                {
                    continue;
                }
                _ if flaw.is_some() => (Promise::WrongAnswer, refusal == flaw),
                (Some(version), _) if change.verb() == Verb::Emit => {
                    *last = version;
                    let is_allowed = history.get(version).is_some_and(|it| match &it.content {
                        Content::Live(state) => state.admits(change),
                        other => *other == Content::Unknown,
                    });
                    (Promise::WrongAnswer, is_allowed && (floor..=ceiling).contains(&version))
                }
                (Some(version), _) => {
                    *last = version;
                    check_rules(version - 1..=version - 1);
                    (Promise::Replayed, version > floor)
                }
                (None, refusal) => {
                    let possible = floor..=ceiling.min(history.true_at(*answered_us));
                    if check_rules(possible.clone()) {
                        continue;
                    }
                    (Promise::WrongAnswer, self.is_deserved(submission, refusal, history, possible))
                }
            };
            if !is_right {
                self.report.broken(promise, *answered_us, || {
                    let answer = submission.answer.unwrap_or_default();
                    format!("session {session} got {answer}, after version {floor}, for {change:?}")
                });
            }
        }
    }

    /// Whether the refusal is right at any of the versions that the change may have met.
    fn is_deserved(
        &self,
        submission: &Submission,
        refusal: Option<Refusal>,
        history: &History,
        possible: RangeInclusive<u64>,
    ) -> bool {
        let change = &submission.question;
        let met = |test: &dyn Fn(&Version) -> bool| history.span(possible.clone()).iter().any(test);
        match (refusal, change.verb()) {
            (Some(Refusal::Unavailable), _) => true,
            (Some(Refusal::UnknownId), Verb::Update | Verb::Delete | Verb::Emit) => {
                change.access.is_none() && met(&|it| it.state().is_none())
            }
            // A player may also have lost sight of what it claims, which is not judged.
            (Some(Refusal::NotInControl), _) if change.names_term() => {
                change.control.is_some_and(|it| it.verb() == control_change::Verb::Claim)
                    || met(&|it| it.state().is_none_or(|it| !it.admits(change)))
                    || self.report.leaps.are_possible(submission.answered_us)
            }
            (Some(refusal), _) if refusal.is_about_groups() && self.is_builder => true,
            (Some(Refusal::UnknownParent), _) => change.parent.is_some_and(|parent| {
                self.may_be_absent(parent, submission.scheduled_us, submission.answered_us)
            }),
            (Some(Refusal::DuplicateId), Verb::Create) => met(&|it| it.content != Content::Absent),
            (Some(Refusal::Superseded), _) => met(&|it| it.author != Some(self.transcript.session)),
            (Some(Refusal::WrongVersion), _) => change.expected_version.is_some_and(|expected| {
                possible.clone().any(|version| version != expected)
                    || self.report.leaps.are_possible(submission.answered_us)
            }),
            _ => false,
        }
    }

    fn may_be_absent(&self, id: u64, from_us: u64, until_us: u64) -> bool {
        self.truth.histories.get(&id).is_none_or(|it| {
            let possible = it.span(it.acknowledged_before(from_us)..=it.true_at(until_us));
            possible.iter().any(|it| it.state().is_none())
        })
    }

    /// Whether a request was answered soon, and not with a plea of failure.
    fn check_service<Q: std::fmt::Debug, A>(
        &self,
        exchange: &Exchange<Q, A>,
        refusal: Option<Refusal>,
    ) {
        let Exchange { question, scheduled_us, owed_us, answered_us, .. } = exchange;
        let waited_us = answered_us - scheduled_us;
        if *answered_us > owed_us + self.transcript.log.excess_us() / 2 + ANSWER_US
            || matches!(refusal, Some(Refusal::Unavailable | Refusal::Forgotten))
        {
            self.report.broken(Promise::Refused, *answered_us, || {
                let (session, waited_ms) = (self.transcript.session, waited_us / MS);
                format!("session {session} waited {waited_ms} ms (refusal: {refusal:?}) for {question:?}")
            });
        }
    }

    fn check_reads(&self) {
        for read in self.transcript.reads.values() {
            self.check_service(read, read.answer.as_ref().map(|it| it.refusal()));
            let Some(reading) = &read.answer else { continue };
            let (id, log) = (read.question, self.transcript.log);
            if log.token_layers.is_some() && id != log.avatar {
                self.check_discretion(read, reading);
                if reading.refusal() == Refusal::Forbidden {
                    continue;
                }
            }
            let is_right = match (reading.refusal(), &reading.object) {
                (Refusal::None, Some(object)) => {
                    self.check_fresh(object, read);
                    object.id == id
                }
                (Refusal::UnknownId, None) => {
                    self.may_be_absent(id, read.scheduled_us, read.answered_us)
                }
                (refusal, _) => refusal == Refusal::Unavailable,
            };
            if !is_right {
                let evidence = || format!("a read of {id}, which was live, got {reading:?}");
                self.report.broken(Promise::StaleRead, read.answered_us, evidence);
            }
        }
    }

    /// A player reads nothing on a hidden layer, nobody's settings, and not whether an id is unused.
    fn check_discretion(&self, read: &Exchange<u64, Reading>, reading: &Reading) {
        let Transcript { session, log, eyes, .. } = self.transcript;
        let earlier = &eyes[..eyes.partition_point(|it| it.0 < read.scheduled_us)];
        let is_discreet = match (&reading.object, self.truth.histories.get(&log.avatar)) {
            (Some(object), Some(avatar)) => {
                let since = earlier.last().map_or(0, |it| it.1)..=avatar.true_at(read.answered_us);
                avatar.span(since).iter().any(|it| it.settings.allows(object.layer))
                    && object.threshold.is_empty()
                    && object.layers.is_empty()
            }
            (Some(_), None) => false,
            (None, _) => {
                reading.refusal() != Refusal::UnknownId
                    || self.truth.histories.contains_key(&read.question)
            }
        };
        self.report.tally("reads by players", 1);
        if !is_discreet {
            let evidence = || format!("session {session} (avatar {}) read {reading:?}", log.avatar);
            self.report.broken(Promise::Hidden, read.answered_us, evidence);
        }
    }

    fn check_scans(&self) {
        for scan in self.transcript.scans.values() {
            self.check_service(scan, scan.answer.as_ref().map(|it| it.refusal()));
            let Some(scanned) = &scan.answer else { continue };
            scanned.owned.iter().for_each(|object| self.check_fresh(object, scan));
            for object in &scanned.departed {
                self.truth.verify(object.id, &object.into(), None, scan.answered_us, self.report);
            }
        }
    }

    fn check_fresh<Q, A>(&self, object: &Object, exchange: &Exchange<Q, A>) {
        let Object { id, version, .. } = *object;
        let log = self.transcript.log;
        let player = log.token_layers.as_ref().map(|_| log.avatar);
        self.truth.verify(id, &State::from(object), player, exchange.answered_us, self.report);
        let Some(history) = self.truth.histories.get(&id) else { return };
        if player.is_none_or(|it| it == id)
            && let Some(Version { settings, content: Content::Live(_), .. }) = history.get(version)
            && !(settings.are_spelled(&object.threshold, &object.layers)
                && settings.area == object.area)
        {
            let evidence = || format!("{id} has {settings:?}, but was read as {object:?}");
            self.report.broken(Promise::WrongState, exchange.answered_us, evidence);
        }
        let acknowledged = history.acknowledged_before(exchange.scheduled_us);
        if version < acknowledged {
            let evidence =
                || format!("{id} was read at {version} after {acknowledged} was acknowledged");
            self.report.broken(Promise::StaleRead, exchange.answered_us, evidence);
        }
    }

    /// A viewer is closed when its avatar is deleted or taken over, soon, and for nothing else.
    fn check_close(&self) {
        let Transcript { session, log, close, .. } = self.transcript;
        let closed_us = close.as_ref().map_or(log.ended_us, |it| it.0);
        let evidence =
            || format!("session {session}, of avatar {}, ended with {close:?}", log.avatar);
        let Some(login) = self.transcript.login().and_then(Submission::version) else {
            // The rulebook judges a ban.
            if close
                .as_ref()
                .is_some_and(|it| it.1.reason() != Reason::Banned || log.account.is_none())
            {
                let promise = if log.avatar == 0 { Promise::WrongClose } else { Promise::Refused };
                self.report.broken(promise, closed_us, evidence);
            }
            return;
        };
        let history = &self.truth.histories[&log.avatar];
        let since_login = history.span(login..=history.true_at(closed_us));
        let is_taken = |it: &Version| it.author != Some(*session);
        let is_deserved = close.as_ref().is_none_or(|(_, close)| match close.reason() {
            Reason::Superseded => since_login.iter().any(is_taken),
            Reason::BadTicket => log.lied_us().is_some(),
            Reason::AvatarGone => since_login.iter().any(|it| it.state().is_none()),
            _ => false,
        });
        if !is_deserved {
            self.report.broken(Promise::WrongClose, closed_us, evidence);
        }
        if log.lied_us().is_some() {
            self.report.tally("false Watches", 1);
            if close.is_none() {
                self.report.broken(Promise::FalseWatch, closed_us, evidence);
            }
        }
        let end = since_login.iter().find(|it| is_taken(it) || it.content == Content::Absent);
        if end.is_some_and(|it| {
            closed_us.saturating_sub(it.acknowledged_us) > CLOSE_US + log.excess_us() / 2
        }) {
            self.report.broken(Promise::Lingered, closed_us, evidence);
        }
    }
}

/// The avatar of a client that vanished goes within a quarter more than its grace.
pub(super) fn check_expiries(transcripts: &[Transcript], truth: &Truth, report: &Report) {
    for log in transcripts.iter().map(|it| it.log).filter(|log| log.ending == Ending::Vanished) {
        let due_us = log.ended_us + truth.world.grace_us * 5 / 4 + 250 * MS + log.excess_us() / 2;
        let reads = transcripts.iter().flat_map(|it| it.reads.values());
        for read in reads.filter(|it| it.question == log.avatar && it.scheduled_us > due_us) {
            let is_there = read.answer.as_ref().is_some_and(|it| it.object.is_some());
            if is_there && report.is_undisturbed(log.ended_us, read.scheduled_us) {
                let evidence = || format!("avatar {} has outlived its grace", log.avatar);
                report.broken(Promise::Lingered, read.scheduled_us, evidence);
            }
        }
    }
}
