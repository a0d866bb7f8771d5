//! What forced recoveries did to one id: they lost it, or brought an earlier version back.
//!
//! Either counts as one more version here, so that the id still has one chain of versions, and all
//! its answers and events can be judged as in any other run.

use std::collections::BTreeSet;

use super::{
    ledger::{Answer, Sessions, Submission},
    reports::{Origin, Reported, Versions},
    skips::is_lost,
};
use crate::spans::{DEADLINE, NEVER, Span, Time};

/// A recovery raises only the upper half of a version.
fn epoch(version: u64) -> u64 {
    version >> 32
}

pub(super) fn has_leapt(commits: &Versions) -> bool {
    let mut epochs = commits.keys().copied().map(epoch);
    epochs.next() < epochs.next_back()
}

#[derive(Default)]
pub(super) struct Rollbacks {
    /// The versions at which a census restored its record.
    pub restored: BTreeSet<u64>,
    /// When a census found no record of it, in order.
    pub lost_at: Vec<Time>,
    /// The first version that has two contents. A recovery commits all that the surviving log has,
    /// which may be other than what the missing servers committed.
    pub forked_from: Option<u64>,
}

impl Rollbacks {
    pub const NONE: Self =
        Self { restored: BTreeSet::new(), lost_at: Vec::new(), forked_from: None };

    /// `commits` with each restoration marked, and with a version that has no object for each loss.
    pub fn woven_into(&self, commits: &Versions) -> Versions {
        let mut woven = commits.clone();
        date_in_order(&mut woven);
        // A record that no change has reached is no earlier version, but a new beginning.
        for &version in self.restored.iter().filter(|&&it| it as u32 > 0) {
            // One that was away from its parent is first reported once it is back, or has been detached.
            let first = woven.range_mut(version..=version + 1).next();
            first.into_iter().for_each(|(_, it)| it.origin = Origin::Restoration);
        }
        let commits = Vec::from_iter(woven.iter());
        let epochs = Vec::from_iter(commits.chunk_by(|one, next| epoch(*one.0) == epoch(*next.0)));
        let losses = Vec::from_iter(epochs.iter().enumerate().filter_map(|(index, own)| {
            // A record that no change has reached has nothing to lose.
            let (_, first) = own.iter().find(|(version, _)| **version as u32 > 0)?;
            let (&version, _) = own[own.len() - 1];
            let at = self.loss_between(first, epochs.get(index + 1).map(|next| next[0].1))?;
            let (committed, origin) = (Some(at), Origin::Loss);
            Some((
                version + 1,
                Reported {
                    committed,
                    origin,
                    stuck_since: None,
                    revived_at: None,
                    body: None,
                    settings: None,
                },
            ))
        }));
        woven.extend(losses);
        date_in_order(&mut woven);
        woven
    }

    /// When the id was lost, in order. One that is used again at once has no `lost` line.
    pub fn losses(&self, commits: &Versions) -> Vec<Time> {
        let woven = self.woven_into(commits).into_values();
        woven.filter(|it| it.origin == Origin::Loss).filter_map(|it| it.committed).collect()
    }

    pub fn note_fork(&mut self, version: u64) {
        self.forked_from = Some(self.forked_from.map_or(version, |it| it.min(version)));
    }

    /// When the id was lost, if it was, between its `first` commits in one epoch and in the `next`.
    fn loss_between(&self, first: &Reported, next: Option<&Reported>) -> Option<Time> {
        let until = next.and_then(|it| it.committed).unwrap_or(NEVER);
        let found = self.lost_at.iter().find(|&&at| first.committed < Some(at) && at <= until);
        // The very entry that ends the census may use the id again.
        let is_used_again = next.is_some_and(|it| it.origin != Origin::Restoration);
        found.copied().or(is_used_again.then_some(until))
    }
}

/// A server that returns may learn that a lost entry was committed, long after its successors were.
fn date_in_order(commits: &mut Versions) {
    let mut next = NEVER;
    for report in commits.values_mut().rev() {
        next = next.min(report.committed.unwrap_or(NEVER));
        report.committed = Some(next);
    }
}

/// A change that was made before a restoration, and answered after it, is told a version that has
/// leapt with its record. That doesn't say where among the `commits` it belongs.
pub(super) fn blur_leapt_answers(changes: &mut [Submission], commits: &Versions, forced: &Span) {
    for change in changes.iter_mut().filter(|it| it.scheduled <= forced.end) {
        if let Answer::Accepted(version) = change.answer
            && commits.range(version..).next().is_some_and(|it| it.1.origin == Origin::Restoration)
        {
            change.answer = Answer::Leapt;
        }
    }
}

/// A change that was under way during the recoveries may have been made in a part of a log that was lost,
/// whatever its retry was answered.
pub(super) fn may_have_lost_an_attempt(change: &Submission, forced: &Span) -> bool {
    change.scheduled <= forced.end && change.answered >= forced.start
}

/// Whether no `forced` recovery can have undone, by the time `until`, what was acknowledged after being `asked` for then.
pub(super) fn outlasts(asked: Time, until: Time, forced: Option<&Span>) -> bool {
    forced.is_none_or(|it| asked > it.end || until < it.start)
}

/// The first attempts at such `changes`, and at those that were refused before a recovery revived one of the `commits`.
pub(super) fn lost_attempts(
    changes: &[Submission],
    commits: &Versions,
    forced: &Span,
) -> Vec<Submission> {
    let revived_at = commits.values().filter_map(|it| it.revived_at).max();
    let may_be_revived = |it: &Submission| {
        matches!(it.answer, Answer::Refused(_))
            && it.verb.takes_a_version()
            && Some(it.answered) < revived_at
    };
    let attempt = |change: &Submission| {
        let mut attempt = change.clone();
        let refused_at = matches!(change.answer, Answer::Refused(_)).then_some(change.answered);
        (attempt.answer, attempt.answered) = (Answer::Undone { refused_at }, NEVER);
        attempt
    };
    let is_in_doubt = |it: &&Submission| may_have_lost_an_attempt(it, forced) || may_be_revived(it);
    changes.iter().filter(is_in_doubt).map(attempt).collect()
}

/// The copies that a server may still hold of those `changes` that a recovery has undone. With its
/// receipt gone, each may be made once more, as if it had been sent then and never answered.
pub(super) fn stale_copies(
    changes: &[Submission],
    commits: &Versions,
    sessions: &Sessions,
) -> Vec<Submission> {
    // One that was answered in time was sent only once, unless it followed a late one onto a dead connection.
    let is_late = |it: &&Submission| it.answered - it.scheduled > DEADLINE;
    let is_under_way = |it: &Submission, (writer, at)| {
        it.writer == writer && (it.scheduled..it.answered).contains(&at)
    };
    let late = Vec::from_iter(changes.iter().filter(is_late));
    let was_resent = |it: &&Submission| {
        is_late(it)
            || late.iter().any(|first| is_under_way(first, (it.writer, it.scheduled)))
                && sessions.disconnections.iter().any(|&loss| is_under_way(it, loss))
    };
    let copy = |change: &Submission| {
        let Answer::Accepted(made) = change.answer else { return None };
        let mut later = commits.range(made + 1..);
        let (_, rollback) = later.find(|&(&version, it)| match it.origin {
            Origin::Usual => false,
            Origin::Restoration => (version as u32) < made as u32,
            Origin::Loss => true,
        })?;
        let mut copy = change.clone();
        (copy.scheduled, copy.answer, copy.answered) = (rollback.committed?, Answer::None, NEVER);
        Some(copy)
    };
    changes.iter().filter(was_resent).filter_map(copy).collect()
}

/// A name for what the term that began at version `term` is called, if it leaps with the `restoration`.
/// It is none that a version has, since the number itself may be that of the restoration.
pub(super) fn leapt_term(term: u64, restoration: u64) -> u64 {
    1 << 63 | epoch(restoration) << 32 | u64::from(term as u32)
}

/// Whether `term` is such a name, with or without the gaps in its versions closed.
pub(super) fn is_leapt_term(term: u64) -> bool {
    term >= 1 << 62
}

/// Gives those names to the terms that `changes` name, and that have leapt. A change that expects the
/// number which a loss takes here expects a version that never was.
pub(super) fn rename_versions(changes: &mut [Submission], commits: &Versions) {
    let rename = |term| match commits.range(term..).next() {
        Some((&version, it)) if it.origin == Origin::Restoration && epoch(term) > 0 => {
            leapt_term(term, version)
        }
        _ => term,
    };
    // A service's move is the same one, whatever it is called since a restoration.
    let first_name = |moved: u64| {
        let is_it = |&(&version, it): &(&u64, &Reported)| {
            version as u32 == moved as u32 && it.origin == Origin::Usual
        };
        let has_leapt = rename(moved) != moved;
        commits.range(..moved).rfind(is_it).filter(|_| has_leapt).map_or(moved, |it| *it.0)
    };
    for rights in changes.iter_mut().flat_map(|it| &mut it.rights) {
        rights.rules.acknowledged_move = rights.rules.acknowledged_move.map(first_name);
        rights.renumber_term(rename);
    }
    let expectations = changes.iter_mut().flat_map(|it| &mut it.expected);
    expectations.filter(|it| is_lost(commits, **it)).for_each(|it| *it = u64::MAX);
}
