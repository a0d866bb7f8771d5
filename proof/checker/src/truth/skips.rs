//! The versions that an id's creations skipped.
//!
//! An id of which its home has no record starts above every version that the home has forgotten.
//! That is so at its first creation, and once it has been deleted for longer than the retry limit.
//! But in a world that is younger than that limit, no home has forgotten anything.
//! The rest of the checker counts versions with these gaps closed, and allows no others.

use super::ledger::{Answer, Submission, Verb};
use crate::{
    Run,
    spans::{RETRY_LIMIT, time},
};

#[derive(Default)]
pub(crate) struct Skips {
    /// The version before each gap, and the one after it, as the servers count.
    gaps: Vec<[u64; 2]>,
    /// Unanswered changes leave open where a gap is, or how wide.
    pub is_in_doubt: bool,
}

impl Skips {
    /// `stored` is the version that was read back.
    pub(super) fn find(changes: &[Submission], stored: Option<u64>, run: &Run) -> Self {
        let [start, end] = [run.timed_from, run.end].map(time);
        let is_creation =
            |it: &Submission| matches!(it.verb, Verb::Create | Verb::Login) || it.is_lone_access();
        let mut known: Vec<_> =
            changes.iter().filter_map(|it| Some((it.version()?, Some(it)))).collect();
        known.sort_by_key(|(version, _)| *version);
        known.extend(stored.map(|version| (version, None)));

        let (mut skips, mut last, mut previous) = (Self::default(), 0, None::<&Submission>);
        for (version, change) in known {
            let at = change.map_or(end, |it| it.answered);
            if version.saturating_sub(last) > 1
                && run.founded_at.is_none_or(|founded| at - time(founded) >= RETRY_LIMIT)
                && previous.is_none_or(|it| at - it.scheduled >= RETRY_LIMIT)
            {
                let open = || changes.iter().filter(|it| it.is_open() && it.scheduled <= at);
                let is_created = change.is_some_and(is_creation);
                if open().next().is_none() {
                    // An object that nobody deleted must have been an avatar, whose expiry took a version.
                    let expiry = u64::from(previous.is_some_and(|it| it.verb != Verb::Delete));
                    skips.gaps.extend(is_created.then_some([last + expiry, version]));
                } else if version - last > 2 * open().count() as u64 + 2
                    && (is_created || open().any(is_creation))
                    && at - start >= RETRY_LIMIT
                {
                    skips.gaps.push([last, version]);
                    skips.is_in_doubt = true;
                }
            }
            (last, previous) = (version, change);
        }
        skips
    }

    /// What `version` is with the gaps closed. One that was skipped becomes the absence before it.
    #[inline]
    pub fn close(&self, version: u64) -> u64 {
        let skipped = |&[before, after]: &[u64; 2]| version.min(after - 1).saturating_sub(before);
        version - self.gaps.iter().map(skipped).sum::<u64>()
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
