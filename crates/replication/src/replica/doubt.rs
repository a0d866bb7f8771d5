//! Noticing that the best log may come from a test, and not from the world.
//!
//! If copies of a stopped world's disks are run in its place, each has a longer log than the true
//! disks, and has not forked from them. One that is left among them would win the next survey.
//!
//! But a test begins with a restart of the group, and every server that votes from then on has saved
//! its term. One that lacks it has an old or empty disk. Two are more than one lying disk can
//! explain: either both are old, or this log is the stranger. Nothing here can tell which, so the
//! group doesn't restart, and every copy stays as it is, until an operator says.

use meridian_world::{RegionId, ServerId};

use super::Replica;
use crate::{Obstacle, context::Context, survey::Survey};

/// This server's copy of a region has been through a restart that two of those who saved it don't have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForgottenRestart {
    /// Which region.
    pub region: RegionId,
    /// Those two.
    pub servers: [ServerId; 2],
}

impl Replica {
    /// What the `survey` has against this log, if it is the best of all that must be heard.
    pub(super) fn find_forgotten_restart(&self, survey: &Survey) -> Option<ForgottenRestart> {
        if survey.has_leader() || !matches!(survey.obstacle(), None | Some(Obstacle::Emptied(_))) {
            return None;
        }
        let restarts = self.log().past_at(self.applied()).restarts;
        let forgetful = restarts.iter().filter_map(|&(server, term)| {
            let report = survey.report_of(server).filter(|report| report.term < term)?;
            // One that has left the group may have been wiped long ago.
            (report.has_copy || survey.members().contains(&server)).then_some(report)
        });
        // Empty disks alone offer no other past to choose.
        let old = forgetful.clone().find(|report| report.has_copy)?;
        let other = forgetful.clone().find(|report| *report != old)?;
        let mut servers = [old, other].map(|report| report.replica.server());
        servers.sort_unstable();
        Some(ForgottenRestart { region: self.region, servers })
    }

    /// A report may have been on its way since before the restart. So this asks again under a new id,
    /// and believes only the answers.
    pub(super) fn confirm_doubt(&mut self, cx: &mut Context, doubt: ForgottenRestart) {
        if !self.search.is_second_look {
            self.retire(cx, self.raft.term);
            self.search.is_second_look = true;
        } else if !self.survey(cx).unprompted.iter().any(|it| doubt.servers.contains(it)) {
            cx.forgotten_restart.get_or_insert(doubt);
        }
    }
}
