//! The versions that an id's creations skipped.
//!
//! An id of which its home has no record starts above every version that the home has forgotten.
//! That is so at its first creation, and once it has been deleted for longer than the retry limit.
//! But in a world that is younger than that limit, no home has forgotten anything.
//! The rest of the checker counts versions with these gaps closed, and allows no others.

use super::{
    ledger::{Answer, Submission, Verb},
    reports::{Origin, Versions},
};
use crate::{
    Run,
    spans::{Time, time},
};

#[derive(Default)]
pub(crate) struct Skips {
    /// The version before each gap, and the one after it, as the servers count.
    gaps: Vec<[u64; 2]>,
    /// Unanswered changes leave open where a gap is, or how wide.
    pub is_in_doubt: bool,
}

impl Skips {
    pub(super) fn of(gaps: Vec<[u64; 2]>) -> Self {
        Self { gaps, is_in_doubt: false }
    }

    /// `stored` is the version that was read back.
    pub(super) fn find(changes: &[Submission], stored: Option<u64>, run: &Run) -> Self {
        let [start, end] = [run.timed_from, run.end].map(time);
        let mut known: Vec<_> =
            changes.iter().filter_map(|it| Some((it.version()?, Some(it)))).collect();
        known.sort_by_key(|(version, _)| *version);
        known.extend(stored.map(|version| (version, None)));

        let (mut skips, mut last, mut previous) = (Self::default(), 0, None::<&Submission>);
        for (version, change) in known {
            let at = change.map_or(end, |it| it.answered);
            if version.saturating_sub(last) > 1
                && run.founded_at.is_none_or(|founded| at - time(founded) >= run.retry_limit())
                && previous.is_none_or(|it| at - it.scheduled >= run.retry_limit())
            {
                let open = || changes.iter().filter(|it| it.is_open() && it.scheduled <= at);
                let is_created = change.is_some_and(is_creation);
                if open().next().is_none() {
                    // An object that nobody deleted must have been an avatar, whose expiry took a version.
                    let expiry = u64::from(previous.is_some_and(|it| it.verb != Verb::Delete));
                    skips.gaps.extend(is_created.then_some([last + expiry, version]));
                } else if version - last > 2 * open().count() as u64 + 2
                    && (is_created || open().any(is_creation))
                    && at - start >= run.retry_limit()
                {
                    skips.gaps.push([last, version]);
                    skips.is_in_doubt = true;
                }
            }
            (last, previous) = (version, change);
        }
        skips
    }

    /// The same, from a report of every commit. A region reports only the last of the versions that
    /// one entry makes, so the changes must tell the rest.
    pub(super) fn find_among_commits(
        changes: &[Submission],
        lost_attempts: &[Submission],
        commits: &Versions,
        run: &Run,
    ) -> Self {
        let (mut skips, mut last) = (Self::default(), (0, false));
        let made = || changes.iter().filter_map(|it| Some((it.version()?, it)));
        for (&version, report) in commits {
            let (before, was_present) =
                std::mem::replace(&mut last, (version, report.body.is_some()));
            if report.origin == Origin::Restoration {
                skips.gaps.push([before, version]);
                continue;
            } else if was_present || version == before + 1 {
                continue;
            }
            let at = report.committed.unwrap_or_default();
            if !is_lost(commits, before) && !may_skip(changes, before, at, run) {
                continue;
            }
            let first = made().filter(|(it, _)| *it > before).min_by_key(|(it, _)| *it);
            let may_be_lost = commits.range(version..).any(|(_, it)| it.origin != Origin::Usual);
            let tried = || changes.iter().chain(lost_attempts.iter().filter(|_| may_be_lost));
            let open = || tried().filter(|it| it.is_open() && it.scheduled <= at);
            // A grant makes no object, so it may have followed a login that was never answered.
            let may_follow = |it: &Submission| {
                it.needs_no_login() && report.body.is_some() && open().any(is_creation)
            };
            // A saved place or a grant takes a version, which goes unreported if it shares the login's entry.
            // It is then answered after that commit.
            let may_share_an_entry = |login: &Submission| {
                let may_be_first = |it: &Submission| {
                    (it.writer != login.writer || it.sequence < login.sequence) && it.answered >= at
                };
                login.verb == Verb::Login
                    && open().any(|it| {
                        it.answer == Answer::Leapt && it.needs_no_login() && may_be_first(it)
                    })
            };
            match first.filter(|(it, _)| *it <= version) {
                Some((first, change))
                    if is_creation(change)
                        && !may_follow(change)
                        && !may_share_an_entry(change) =>
                {
                    skips.gaps.push([before, first])
                }
                answered => {
                    // Where it is in doubt, the gap is the narrowest that it can be.
                    let (last, open) = (answered.map_or(version, |it| it.0), open().count() as u64);
                    let earlier = if answered.is_some() { open } else { open.saturating_sub(1) };
                    skips.gaps.push([before, last.saturating_sub(earlier).max(before + 1)]);
                    skips.is_in_doubt |= open > 1 || answered.is_some();
                }
            }
        }
        skips
    }

    /// What `version` is with the gaps closed. One that was skipped becomes the absence before it.
    #[inline]
    pub fn close(&self, version: u64) -> u64 {
        let skipped = |&[before, after]: &[u64; 2]| version.min(after - 1).saturating_sub(before);
        version - self.gaps.iter().map(skipped).sum::<u64>()
    }

    /// The reverse of [`Self::close`].
    pub(super) fn open(&self, version: u64) -> u64 {
        let cross = |it, &[before, after]: &[u64; 2]| {
            if it > before { it + after - before - 1 } else { it }
        };
        self.gaps.iter().fold(version, cross)
    }

    /// Closes the gaps in the versions that `changes` made or expected.
    pub(super) fn apply(&self, changes: &mut [Submission]) {
        let is_skipped = |it| self.gaps.iter().any(|&[before, after]| before < it && it < after);
        for change in changes.iter_mut().filter(|_| !self.gaps.is_empty()) {
            if let Answer::Accepted(version) = &mut change.answer {
                *version = self.close(*version);
            }
            let renumber = |it| if is_skipped(it) { u64::MAX } else { self.close(it) };
            change.expected = change.expected.map(renumber);
            change.rights.iter_mut().for_each(|rights| rights.renumber_term(renumber));
        }
    }
}

fn is_creation(change: &Submission) -> bool {
    matches!(change.verb, Verb::Create | Verb::Login) || change.needs_no_login()
}

/// Whether an id that had no object at version `before` may have been forgotten `at` some time.
pub(super) fn may_skip(changes: &[Submission], before: u64, at: Time, run: &Run) -> bool {
    let earlier = changes.iter().filter(|it| it.version().is_some_and(|it| it <= before));
    let mut times = earlier.map(|it| it.scheduled);
    times.all(|it| at - it >= run.retry_limit())
}

/// Whether a forced recovery lost the id at `version`, which forgets it too.
pub(super) fn is_lost(commits: &Versions, version: u64) -> bool {
    commits.get(&version).is_some_and(|it| it.origin == Origin::Loss)
}

/// `commits` without the versions that no change made. The record of a forgotten id gets one, with no
/// object, when it sets out for the region of its parent.
pub(super) fn without_placeholders(
    commits: &Versions,
    changes: &[Submission],
    lost_attempts: &[Submission],
    run: &Run,
) -> Versions {
    let (mut kept, mut last) = (Versions::new(), (0, false));
    for (&version, report) in commits {
        let (before, was_present) = last;
        let is_made = |it: &Submission| it.version().is_some_and(|it| before < it && it <= version);
        let due =
            || changes.iter().filter(|it| report.committed.is_some_and(|at| it.scheduled <= at));
        // A grant or a revocation makes such a version too, and its answer may have been lost.
        let is_access = || {
            due().any(|it| it.is_open() && it.needs_no_login())
                && due().all(|it| it.more().hanging.named().is_none())
                || version as u32 > 0 && lost_attempts.iter().any(Submission::needs_no_login)
        };
        let is_placeholder = !was_present
            && report.body.is_none()
            && report.origin == Origin::Usual
            && (is_lost(commits, before)
                || report.committed.is_some_and(|at| may_skip(changes, before, at, run)))
            && !changes.iter().any(is_made)
            && !is_access();
        if !is_placeholder {
            last = (version, report.body.is_some());
            kept.insert(version, report.clone());
        }
    }
    kept
}

/// An entry that makes an object and deletes it again reports just what a placeholder does, and one that
/// then makes it once more reports just what a skip does. These are the commits that were taken for
/// either, though unanswered changes may have done that: the version before each, and its time.
pub(super) fn unseen_lives<'a>(
    commits: &'a Versions,
    kept: &'a Versions,
    skips: &Skips,
    changes: &[Submission],
) -> impl Iterator<Item = (u64, Time)> {
    let dropped = commits.iter().filter(|(version, _)| !kept.contains_key(version));
    let expected_nothing =
        |made| changes.iter().any(|it| it.version() == Some(made) && it.expected == Some(0));
    let wide_gaps = skips
        .gaps
        .iter()
        .filter(move |&&[before, after]| after - before > 2 && !expected_nothing(after));
    let after_gaps = wide_gaps.filter_map(|[_, after]| kept.range(after..).next());
    dropped.chain(after_gaps).filter_map(|(version, report)| {
        let at = report.committed?;
        let open = || changes.iter().filter(|it| it.is_open() && it.scheduled <= at);
        let before = kept.range(..version).next_back().map_or(0, |(&before, _)| before);
        let may_be_deleted = |creation: &Submission| {
            let may_follow =
                |it: &Submission| it.writer != creation.writer || it.sequence > creation.sequence;
            open().any(|it| it.verb == Verb::Delete && may_follow(it))
        };
        open().any(|it| is_creation(it) && may_be_deleted(it)).then_some((before, at))
    })
}

/// An id that has been forgotten is at version 0 again, so a creation that expects that may be made.
pub(super) fn waive_expecting_nothing(changes: &mut [Submission], commits: &Versions, run: &Run) {
    for at in 0..changes.len() {
        let change = &changes[at];
        if change.expected == Some(0)
            && is_creation(change)
            && change.version().is_some_and(|it| {
                let last = commits.range(..it).next_back().map_or(0, |(&last, _)| last);
                is_lost(commits, last) || may_skip(changes, it - 1, change.answered, run)
            })
        {
            changes[at].expected = None;
        }
    }
}
