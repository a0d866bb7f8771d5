//! What a commit does at each step of a ruling's way.

use std::sync::Arc;

use crate::ruling::Ruling;

use super::{RulingCopy, RulingStep};
use crate::{WriterId, commit::Commit, passage};

/// Takes a `step` that may bring word of the world's first parcel.
pub(crate) fn heeding_first_parcel(commit: &mut Commit, step: impl FnOnce(&mut Commit)) {
    let had_parcels = commit.rulebook.parcels().are_in_use();
    step(commit);
    if !had_parcels {
        let (forest, site) = commit.site();
        passage::begin_missing(forest, site);
    }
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

pub(crate) fn keep(commit: &mut Commit, writer: WriterId, copy: &RulingCopy) {
    let Commit { rulebook, here, land, stamp: now, rules, .. } = commit;
    if let Ruling::Parcel(_) = copy.ruling {
        rulebook.expect_parcels();
    }
    if !copy.ruling.is_kept_by(*here, land) {
        return;
    }
    if rules.are_since_12() {
        rulebook.keep(copy, *now);
    } else {
        rulebook.take_before_12(writer, copy, *now);
    }
}

/// Starts the arbiter's unsettled rulings on a round of their keepers.
pub(crate) fn begin_rounds(commit: &mut Commit) {
    commit.rulebook.reissue_unsettled(commit.stamp);
}

/// A copy has come here on its round, which ends at its arbiter.
pub(crate) fn continue_round(commit: &mut Commit, copy: Arc<RulingCopy>) {
    if copy.ruling.arbiter(&commit.land) == commit.here {
        commit.rulebook.settle(&(&copy.ruling).into(), copy.stamp);
    } else {
        commit.rulebook.keep(&copy, commit.stamp);
    }
}
