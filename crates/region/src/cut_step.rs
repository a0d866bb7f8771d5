//! The life of a region's [marks](crate::cut). It is all in the log, so a new owner has the same marks as the last.

use std::time::Duration;

use meridian_world::{CutId, timing};
use serde::{Deserialize, Serialize};

use crate::{Effects, commit::Commit, cut::Mark};

/// Each may come to hold a copy of every object. One more displaces the one that was renewed longest ago.
const MAX_KEPT: usize = 4;

/// What an owner has its region do about one cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CutStep {
    /// Keep the present state, if the very next entry seals it.
    Mark,
    /// The cut has been taken, by regions that are all in this epoch.
    Seal(u64),
    /// Keep the mark for another [`CUT_KEPT_FOR`](timing::CUT_KEPT_FOR).
    Renew,
    /// Drop it.
    Release,
}

impl CutStep {
    pub(crate) fn take(self, cut: CutId, commit: &mut Commit<impl Effects>) {
        let marks = commit.forest.marks_mut();
        let old = marks.iter().position(|it| it.cut() == cut).map(|at| marks.remove(at));
        let kept = match self {
            Self::Mark => {
                let mark = commit.exchange.is_sure_of_its_records().then(|| Mark::new(cut, commit));
                return commit.forest.marks_mut().extend(mark);
            }
            Self::Seal(epoch) => old.filter(|_| epoch == commit.exchange.inbox().epoch()),
            Self::Renew => old.filter(|it| it.kept_for.is_some()),
            Self::Release => None,
        };
        if let Some(mut mark) = kept {
            mark.kept_for = Some(timing::CUT_KEPT_FOR);
            marks.push(mark);
            marks.drain(..marks.len().saturating_sub(MAX_KEPT));
        }
    }
}

/// Any entry but a seal begins with this. So it drops a mark that has not been sealed.
pub(crate) fn age(marks: &mut Vec<Mark>, elapsed_ms: u32) {
    marks.retain_mut(|mark| {
        let elapsed = Duration::from_millis(elapsed_ms.into());
        mark.kept_for = mark.kept_for.and_then(|left| left.checked_sub(elapsed));
        mark.kept_for.is_some()
    });
}
