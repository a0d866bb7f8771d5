//! The truth about one id: every version of it, worked out from what writers sent and were told.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::report::{Promise, Report};
use super::transcript::{Submission, Transcript};
use crate::eye::Settings;
use crate::record::SECOND;
use crate::wire::{Change, change::Verb};
use crate::world::{State, new_term};

/// For this long, servers must remember how they answered a change, and that an id was deleted.
pub(super) const RETRY_LIMIT_US: u64 = 600 * SECOND;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Content {
    Absent,
    Live(State),
    /// It rests on a change whose answer never came.
    Unknown,
}

#[derive(Clone)]
pub(super) struct Version {
    pub content: Content,
    pub settings: Arc<Settings>,
    /// The session that made it. A change of access or of rules counts as made by the one before it.
    pub author: Option<usize>,
    /// When it, or any later one, was first scheduled.
    pub since_us: u64,
    /// When the deadlines for it, or for any later one, started to run.
    pub owed_us: u64,
    /// When it, or any later one, was first acknowledged.
    pub acknowledged_us: u64,
}

impl Version {
    pub fn state(&self) -> Option<&State> {
        if let Content::Live(state) = &self.content { Some(state) } else { None }
    }
}

/// All that the record says of one id.
#[derive(Default)]
pub(super) struct Claims<'a> {
    /// Each with its version and its session.
    pub accepted: Vec<(u64, &'a Transcript<'a>, &'a Submission)>,
    /// Changes that may or may not have taken effect, each with the earliest moment that it could.
    pub doubtful: Vec<(u64, Change)>,
}

pub(super) struct History {
    pub id: u64,
    /// Indexed by version, from the absence at 0.
    pub versions: Vec<Version>,
    /// Each version's `since_us` and `owed_us`, packed, since searching them is most of a check.
    times_us: Vec<[u64; 2]>,
    /// The versions that ended control unasked, each with the holder that must have gone.
    pub lapses: Vec<(u64, u64)>,
    /// The changes that an unknown version may come from.
    suspects: Vec<Change>,
    /// How many more versions the doubtful changes can explain.
    doubts_left: u64,
    first_doubt_us: u64,
}

impl History {
    /// `stored` is the id's version in the settled world. Before `skips_from_us`, the world is too
    /// young to have forgotten any id, so no creation may skip versions.
    pub fn new(
        id: u64,
        mut claims: Claims,
        stored: Option<u64>,
        skips_from_us: u64,
        report: &Report,
    ) -> Self {
        let origin = Version {
            content: Content::Absent,
            settings: Arc::default(),
            author: None,
            since_us: 0,
            owed_us: 0,
            acknowledged_us: 0,
        };
        let mut history = Self {
            id,
            versions: vec![origin],
            times_us: Vec::new(),
            lapses: Vec::new(),
            doubts_left: claims.doubtful.len() as u64,
            first_doubt_us: claims.doubtful.iter().map(|it| it.0).min().unwrap_or(0),
            suspects: claims.doubtful.into_iter().map(|it| it.1).collect(),
        };
        claims.accepted.sort_by_key(|claim| claim.0);
        let mut holder = None;
        for (version, transcript, submission) in claims.accepted {
            let (session, is_own_avatar) = (transcript.session, id == transcript.log.avatar);
            let change = &submission.question;
            let at_us = submission.answered_us;
            if version <= history.latest() {
                let evidence = || format!("version {version} of {id} was acknowledged twice");
                report.broken(Promise::TwoOwners, at_us, evidence);
                continue;
            }
            if matches!(change.verb(), Verb::Create | Verb::Login) && at_us >= skips_from_us {
                history.skip_to(version - 1, submission, report);
            }
            if !history.fill_to(version - 1, at_us, report) {
                break;
            }
            if change.verb() == Verb::Login {
                holder = Some(session);
            } else if is_own_avatar && holder != Some(session) {
                let evidence =
                    || format!("superseded session {session} made version {version} of {id}");
                report.broken(Promise::WrongAnswer, at_us, evidence);
            }
            history.accept(transcript, submission, report);
        }
        let last = stored.unwrap_or(history.latest() + history.doubts_left);
        history.fill_to(last, history.versions[history.latest() as usize].since_us, report);
        history.carry_times_back();
        history.times_us = history.versions.iter().map(|it| [it.since_us, it.owed_us]).collect();
        history
    }

    /// A creation may skip versions if it is the id's first, or comes after the retry limit.
    fn skip_to(&mut self, version: u64, creation: &Submission, report: &Report) {
        let last = &self.versions[self.latest() as usize];
        if self.latest() > 0 && creation.answered_us < last.since_us + RETRY_LIMIT_US {
            return;
        }
        self.fill_to(version.min(self.latest() + self.doubts_left), creation.answered_us, report);
        let last = &self.versions[self.latest() as usize];
        if last.state().is_none() {
            let skipped = Version { author: None, acknowledged_us: u64::MAX, ..last.clone() };
            let count = (version - self.latest()).min(1 << 20) as usize;
            self.versions.extend(std::iter::repeat_n(skipped, count));
        }
    }

    /// Accounts for the versions that nobody was told of. False if they are too many to go on.
    fn fill_to(&mut self, version: u64, at_us: u64, report: &Report) -> bool {
        if version > self.latest() {
            self.end_control();
        }
        let (first, missing) = (self.latest() + 1, version.saturating_sub(self.latest()));
        if missing > self.doubts_left {
            report.broken(Promise::Replayed, at_us, || {
                format!("no change accounts for versions {first} to {version} of {}", self.id)
            });
        }
        self.doubts_left = self.doubts_left.saturating_sub(missing);
        let since_us = self.first_doubt_us.max(self.versions[first as usize - 1].since_us);
        let settings = self.versions[first as usize - 1].settings.clone();
        let unknown = || Version {
            content: Content::Unknown,
            settings: settings.clone(),
            author: None,
            since_us,
            owed_us: since_us,
            acknowledged_us: u64::MAX,
        };
        self.versions.extend(std::iter::repeat_with(unknown).take(missing.min(1 << 20) as usize));
        self.latest() >= version
    }

    /// If the latest version has a holder, adds the one that the holder's going would make.
    fn end_control(&mut self) {
        let (last, version) = (&self.versions[self.latest() as usize], self.latest() + 1);
        let Some((state, holder)) = last.state().and_then(|it| Some((it, it.holder()?))) else {
            return;
        };
        let control = state.control.and_then(|it| new_term(None, it.is_claimable, version));
        let content = Content::Live(State { version, control, ..state.clone() });
        let (owed_us, acknowledged_us) = (u64::MAX, u64::MAX);
        self.versions.push(Version { content, owed_us, acknowledged_us, ..last.clone() });
        self.lapses.push((version, holder));
    }

    fn accept(&mut self, transcript: &Transcript, submission: &Submission, report: &Report) {
        let (change, before) = (&submission.question, self.latest());
        let Version { content: previous, settings, author, .. } = &self.versions[before as usize];
        let content = match (change.verb(), previous) {
            (Verb::Delete | Verb::DeleteWithChildren, _) => Content::Absent,
            (Verb::Create | Verb::Login, _) => {
                Content::Live(State::default().after(change, before + 1))
            }
            (Verb::Update, Content::Live(state)) => Content::Live(state.after(change, before + 1)),
            (Verb::Update, Content::Absent) if change.access.is_some() => Content::Absent,
            _ => {
                self.suspects.push(change.clone());
                Content::Unknown
            }
        };
        let is_impossible = matches!(
            (change.verb(), previous),
            (Verb::Create, Content::Live(_)) | (Verb::Update | Verb::Delete, Content::Absent)
        ) && change.access.is_none();
        if matches!(previous, Content::Live(state) if !state.admits(change)) {
            let evidence = || format!("{change:?} was accepted in another term: {previous:?}");
            report.broken(Promise::TwoOwners, submission.answered_us, evidence);
        }
        if is_impossible || change.expected_version.is_some_and(|expected| expected != before) {
            report.broken(Promise::WrongAnswer, submission.answered_us, || {
                format!("{change:?} was accepted after version {before}, {previous:?}")
            });
        }
        let (since_us, acknowledged_us) = (submission.scheduled_us, submission.answered_us);
        let is_decree = change.access.is_some() || change.rules.is_some();
        let changed = settings.after(change, transcript.log.token_layers.as_deref());
        self.versions.push(Version {
            content,
            settings: changed.map_or_else(|| settings.clone(), Arc::new),
            author: if is_decree { *author } else { Some(transcript.session) },
            since_us,
            owed_us: submission.owed_us,
            acknowledged_us,
        });
    }

    /// Rivals' changes needn't be accepted in the order that they were scheduled.
    fn carry_times_back(&mut self) {
        let [mut since_us, mut owed_us, mut acknowledged_us] = [u64::MAX; 3];
        for version in self.versions.iter_mut().rev() {
            since_us = since_us.min(version.since_us);
            owed_us = owed_us.min(version.owed_us);
            acknowledged_us = acknowledged_us.min(version.acknowledged_us);
            (version.since_us, version.owed_us, version.acknowledged_us) =
                (since_us, owed_us, acknowledged_us);
        }
    }

    pub fn latest(&self) -> u64 {
        self.versions.len() as u64 - 1
    }

    pub fn get(&self, version: u64) -> Option<&Version> {
        self.versions.get(version as usize)
    }

    pub fn span(&self, versions: RangeInclusive<u64>) -> &[Version] {
        let last = self.latest().min(*versions.end());
        self.versions.get(*versions.start() as usize..=last as usize).unwrap_or_default()
    }

    /// The truth at a moment: the last accepted change that had been scheduled by then.
    pub fn true_at(&self, at_us: u64) -> u64 {
        self.times_us.partition_point(|it| it[0] <= at_us) as u64 - 1
    }

    /// The newest version whose deadlines had started to run by a moment.
    pub fn owed_at(&self, at_us: u64) -> u64 {
        self.times_us.partition_point(|it| it[1] <= at_us) as u64 - 1
    }

    /// The highest version that anyone had been told of before a moment.
    pub fn acknowledged_before(&self, at_us: u64) -> u64 {
        self.versions.partition_point(|it| it.acknowledged_us < at_us).saturating_sub(1) as u64
    }

    /// Checks a state that a client was given at `at_us`. A service's reads have no `viewer`.
    pub fn verify(&self, state: &State, viewer: Option<u64>, at_us: u64, report: &Report) {
        let id = self.id;
        let Some(version) = self.get(state.version) else {
            let evidence =
                || format!("{id} was sent as {state:?}, but ended at version {}", self.latest());
            return report.broken(Promise::Lost, at_us, evidence);
        };
        let is_right = match &version.content {
            Content::Absent => false,
            Content::Live(accepted) => match viewer {
                Some(viewer) => *accepted.as_told_to(viewer) == *state,
                None => accepted == state,
            },
            Content::Unknown => {
                report.tally("states only partly known", 1);
                let fits = |it: &Change| {
                    let outfit = state.outfit.clone();
                    it.verb() != Verb::Delete
                        && State { outfit, ..state.after(it, state.version) } == *state
                };
                self.suspects.iter().any(fits)
            }
        };
        if !is_right || at_us < version.since_us {
            let evidence = || format!("{id} was sent as {state:?}, but was {:?}", version.content);
            report.broken(Promise::WrongState, at_us, evidence);
        }
    }
}
