//! One session's requests, each beside its answer.

use std::collections::BTreeMap;

use prost::Message;

use super::groups::Groups;
use super::history::RETRY_LIMIT_US;
use super::report::{Promise, Report};
use super::rules::Ruling;
use crate::record::{Entry, Log};
use crate::sight::eye_version;
use crate::wire::{self, Change, Close, Notice, Reading, Refusal, Request, Scanned};
use crate::wire::{change::Verb, request::Kind};
use crate::world::World;

/// Something asked, and the first answer to it.
#[derive(Clone)]
pub(super) struct Exchange<Q, A> {
    pub question: Q,
    pub scheduled_us: u64,
    /// When deadlines start to run. That is later for a client whose connection was still opening,
    /// and by half the excess of one that is far away.
    pub owed_us: u64,
    /// The session's end, if there was no answer.
    pub answered_us: u64,
    pub answer: Option<A>,
}

pub(super) type Submission = Exchange<Change, i64>;

impl<Q, A> Exchange<Q, A> {
    fn new(question: Q, scheduled_us: u64, log: &Log) -> Self {
        // A viewer's first request is its login, and is made as the session starts.
        let opened_us = log.entries.iter().find(|it| matches!(it.1, Entry::Scheduled(_)));
        let opened_us = opened_us.map_or(0, |login| login.0 + 3 * log.round_trip_us());
        let owed_us = scheduled_us.max(opened_us) + log.excess_us() / 2;
        Self { question, scheduled_us, owed_us, answered_us: log.ended_us, answer: None }
    }

    fn hear(&mut self, answer: A, at_us: u64) {
        if self.answer.is_none() {
            (self.answer, self.answered_us) = (Some(answer), at_us);
        }
    }
}

impl Submission {
    /// The version that it made.
    pub fn version(&self) -> Option<u64> {
        self.outcome().filter(|_| self.question.verb() != Verb::Emit)
    }

    /// The version in its acknowledgement.
    pub fn outcome(&self) -> Option<u64> {
        self.answer.filter(|&outcome| outcome > 0).map(i64::unsigned_abs)
    }

    /// Why it certainly took no effect.
    pub fn refusal(&self) -> Option<Refusal> {
        let code = self.answer.filter(|&outcome| outcome <= 0 && !self.is_doubtful())?;
        Some(Refusal::try_from(-code as i32).unwrap_or_default())
    }

    /// Whether the client can't know if it took effect.
    pub fn is_doubtful(&self) -> bool {
        self.answer.is_none_or(|outcome| outcome == -(Refusal::Forgotten as i64))
    }
}

pub(super) struct Transcript<'a> {
    /// Its index in the record.
    pub session: usize,
    pub log: &'a Log,
    pub changes: Vec<Submission>,
    /// What its deletions did to other objects.
    pub effects: Vec<Submission>,
    /// For a player, when each frame came, and the version of the avatar that it named.
    pub eyes: Vec<(u64, u64)>,
    /// By request number. The question is an id.
    pub reads: BTreeMap<u64, Exchange<u64, Reading>>,
    /// By request number. The question is a region.
    pub scans: BTreeMap<u64, Exchange<u32, Scanned>>,
    /// Parcels and bans, by request number.
    pub rulings: BTreeMap<u64, Ruling>,
    pub close: Option<(u64, Close)>,
}

impl<'a> Transcript<'a> {
    pub fn new(session: usize, log: &'a Log, report: &Report) -> Self {
        let mut transcript = Self {
            session,
            log,
            changes: Vec::new(),
            effects: Vec::new(),
            eyes: Vec::new(),
            reads: BTreeMap::new(),
            scans: BTreeMap::new(),
            rulings: BTreeMap::new(),
            close: None,
        };
        for &(at_us, ref entry) in &log.entries {
            match entry {
                Entry::Scheduled(request) => transcript.schedule(at_us, request, report),
                Entry::Greeted { message, .. }
                | Entry::Transferred { message, .. }
                | Entry::Received(message) => match wire::split(message.clone()) {
                    Ok((mut notice, frame)) => {
                        report.leaps.undo_in_notice(&mut notice, at_us);
                        if log.token_layers.is_some() && !frame.is_empty() {
                            let eye = eye_version(&frame).map(|it| report.leaps.count(it, at_us));
                            transcript.eyes.extend(eye.map(|it| (at_us, it)));
                        }
                        transcript.hear(at_us, notice, report);
                    }
                    Err(error) => report.broken(Promise::Stream, at_us, || error.to_string()),
                },
                _ => {}
            }
        }
        transcript
    }

    pub fn with_groups(mut self, world: World, report: &Report) -> Self {
        if self.is_builder() {
            self.effects = Groups::replay(world, &mut self.changes, report);
        }
        self
    }

    /// Whether it is a service that makes groups.
    pub fn is_builder(&self) -> bool {
        self.log.avatar == 0 && self.changes.iter().any(|it| it.question.parent.is_some())
    }

    /// Players and subscribers are so few that all are witnesses.
    pub fn is_rare(&self) -> bool {
        self.log.token_layers.is_some() || self.login().is_some_and(|it| it.question.area.is_some())
    }

    /// Its login, which each viewer's session starts with.
    pub fn login(&self) -> Option<&Submission> {
        self.changes.first().filter(|first| first.question.verb() == Verb::Login)
    }

    fn schedule(&mut self, at_us: u64, request: &[u8], report: &Report) {
        let log = self.log;
        match Request::decode(request).unwrap_or_default().kind {
            Some(Kind::Submit(mut submit)) => {
                submit.changes.iter_mut().for_each(|it| report.leaps.undo_in_change(it, at_us));
                let changes = submit.changes.into_iter();
                self.changes.extend(changes.map(|change| Exchange::new(change, at_us, log)));
            }
            Some(Kind::Read(read)) => {
                self.reads.insert(read.request, Exchange::new(read.id, at_us, log));
            }
            Some(Kind::Scan(scan)) => {
                self.scans.insert(scan.request, Exchange::new(scan.region, at_us, log));
            }
            Some(Kind::SetRule(set)) => {
                let ruling = set.rule.and_then(|it| it.kind);
                self.rulings.extend(ruling.map(|it| (set.request, Exchange::new(it, at_us, log))));
            }
            _ => {}
        }
    }

    fn hear(&mut self, at_us: u64, notice: Notice, report: &Report) {
        let session = self.session;
        for (&sequence, &outcome) in notice.answered.iter().zip(&notice.outcomes) {
            let Some(change) = self.changes.get_mut((sequence as usize).wrapping_sub(1)) else {
                let evidence = || format!("session {session} never sent a change {sequence}");
                report.broken(Promise::WrongAnswer, at_us, evidence);
                continue;
            };
            if let Some(first) = change.answer {
                report.tally("answers given twice", 1);
                let may_be_forgotten = outcome == -(Refusal::Forgotten as i64)
                    && at_us - change.scheduled_us >= RETRY_LIMIT_US;
                if first != outcome && !change.is_doubtful() && !may_be_forgotten {
                    report.broken(Promise::Replayed, at_us, || {
                        format!(
                            "session {session} was answered {first}, then {outcome}, to {:?}",
                            change.question
                        )
                    });
                }
            }
            change.hear(outcome, at_us);
        }
        for reading in notice.readings {
            self.reads.entry(reading.request).and_modify(|read| read.hear(reading, at_us));
        }
        for scanned in notice.scans {
            self.rulings.entry(scanned.request).and_modify(|it| it.hear(scanned.refusal(), at_us));
            self.scans.entry(scanned.request).and_modify(|scan| scan.hear(scanned, at_us));
        }
        if !notice.stopped_regions.is_empty() {
            report.tally("notices of stopped regions", 1);
            let evidence =
                || format!("session {session} heard {:?} called stopped", notice.stopped_regions);
            report.broken(Promise::Refused, at_us, evidence);
        }
        if notice.throttled == Some(true) {
            report.tally("throttlings", 1);
        }
        if let Some(close) = notice.close.filter(Close::is_final) {
            self.close = Some((at_us, close));
        }
    }
}
