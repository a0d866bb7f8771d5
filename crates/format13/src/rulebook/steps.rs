//! What a commit does at each step of a ruling's way.

use std::sync::Arc;

use meridian_world::Ruling;

use super::{RulingCopy, RulingStep};
use crate::{WriterId, commit::Commit, passage};

/// Takes a `step` that may bring word of the world's first parcel.
pub(crate) fn heeding_first_parcel<'a, T>(
    commit: &mut Commit<'a>,
    step: impl FnOnce(&mut Commit<'a>) -> T,
) -> T {
    let had_parcels = commit.rulebook.parcels().are_in_use();
    let outcome = step(commit);
    if !had_parcels {
        let (forest, site) = commit.site();
        passage::begin_missing(forest, site);
    }
    outcome
}

pub(crate) fn take(commit: &mut Commit, writer: WriterId, step: &RulingStep) {
    let Commit { rulebook, land, stamp: now, .. } = commit;
    match step {
        RulingStep::Announce => rulebook.expect_parcels(),
        &RulingStep::Decide(request, ref ruling, unless_after) => {
            rulebook.decide((writer, request), ruling, unless_after, land, *now);
        }
        RulingStep::Settle(subject, stamp) => rulebook.settle(subject, *stamp),
    }
}

pub(crate) fn keep(commit: &mut Commit, copy: &RulingCopy) {
    let Commit { rulebook, here, land, stamp: now, .. } = commit;
    if let Ruling::Parcel(_) = copy.ruling {
        rulebook.expect_parcels();
    }
    if copy.ruling.is_kept_by(*here, land) {
        rulebook.keep(copy, *now);
    }
}

/// A copy has come here on its round, which ends at its arbiter.
pub(crate) fn continue_round(commit: &mut Commit, copy: Arc<RulingCopy>) {
    if copy.ruling.arbiter(&commit.land) == commit.here {
        commit.rulebook.settle(&(&copy.ruling).into(), copy.stamp);
    } else {
        commit.rulebook.keep(&copy, commit.stamp);
    }
}
