//! What a commit does at each step of a ruling's way.

use std::sync::Arc;

use meridian_world::{RegionId, Ruling};

use super::{RulingCopy, RulingStep};
use crate::{Answer, Command, Effects, WriterId, commit::Commit, passage};

/// Takes a `step` that may bring word of the world's first parcel.
pub fn heeding_first_parcel<'a, E: Effects, T>(
    commit: &mut Commit<'a, E>,
    step: impl FnOnce(&mut Commit<'a, E>) -> T,
) -> T {
    let had_parcels = commit.rulebook.parcels().are_in_use();
    let outcome = step(commit);
    if !had_parcels {
        let (forest, site) = commit.site();
        passage::begin_missing(forest, site);
    }
    outcome
}

pub fn take(commit: &mut Commit<impl Effects>, writer: WriterId, step: &RulingStep) -> Answer {
    let Commit { rulebook, land, stamp: now, .. } = commit;
    match step {
        RulingStep::Announce => rulebook.expect_parcels(),
        &RulingStep::Decide(request, ref ruling, unless_after) => {
            let decision = rulebook.decide((writer, request), ruling, unless_after, land, *now);
            return Answer::Decided(decision);
        }
        RulingStep::Settle(subject, stamp) => rulebook.settle(subject, *stamp),
    }
    Answer::Ruled(true)
}

pub fn keep(commit: &mut Commit<impl Effects>, copy: &RulingCopy) -> Answer {
    let Commit { rulebook, here, land, .. } = commit;
    if let Ruling::Parcel(_) = copy.ruling {
        rulebook.expect_parcels();
    }
    if !copy.ruling.is_kept_by(*here, land) {
        Answer::Ruled(true)
    } else {
        obey(commit, copy).map_or(Answer::Unavailable, Answer::Ruled)
    }
}

fn obey(commit: &mut Commit<impl Effects>, copy: &RulingCopy) -> Option<bool> {
    let stands = commit.rulebook.keep(copy, commit.stamp)?;
    if stands {
        commit.exchange.note_obeyed(copy.ruling.arbiter(&commit.land), commit.stamp);
    }
    Some(stands)
}

/// Starts the arbiter's unsettled rulings on a round of their keepers.
pub fn begin_rounds(commit: &mut Commit<impl Effects>) {
    for copy in commit.rulebook.reissue_unsettled(commit.stamp) {
        pass_on(commit, copy, None);
    }
}

/// A copy has come here on its round, which ends at its arbiter.
pub fn continue_round(commit: &mut Commit<impl Effects>, copy: Arc<RulingCopy>) {
    if copy.ruling.arbiter(&commit.land) == commit.here {
        commit.rulebook.settle(&(&copy.ruling).into(), copy.stamp);
    } else if obey(commit, &copy).is_some() {
        pass_on(commit, copy, Some(commit.here));
    }
}

fn pass_on(commit: &mut Commit<impl Effects>, copy: Arc<RulingCopy>, after: Option<RegionId>) {
    let next = copy.ruling.other_keepers(&commit.land).find(|&it| Some(it) > after);
    let next = next.unwrap_or(copy.ruling.arbiter(&commit.land));
    commit.effects.passed_on(next, Command::PassRuling(copy));
}
