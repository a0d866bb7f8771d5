//! Telling a parent that an [absent](crate::absence) child won't come back.
//!
//! A child that is away on an excursion is in no region's table. So wherever the child is found, its
//! excursion is over, and a parent that still keeps an absence for it may forget that. The region that
//! gives the child its new parent says so at once. That word may be lost, so a parent's region also
//! looks for its absent children now and then. A lost check only makes an absence last longer.

use meridian_world::{ObjectId, RegionId};
use serde::{Deserialize, Serialize};

use crate::{
    absence::Ticket,
    commit::{Before, Commit},
};

/// Either object may be on the move.
const HOPS: u8 = 16;

/// One departure of one child from one parent, which has yet to hear how that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Absentee {
    pub parent: ObjectId,
    pub ticket: Ticket,
    /// Where the parent was found to lack that word.
    pub region: RegionId,
}

/// The question whether a child's excursion is over, or the answer that it is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AbsenceCheck {
    pub parent: ObjectId,
    pub ticket: Ticket,
    pub is_over: bool,
    pub hops_left: u8,
}

impl AbsenceCheck {
    pub(crate) fn question(parent: ObjectId, ticket: Ticket) -> Self {
        Self { parent, ticket, is_over: false, hops_left: HOPS }
    }

    pub(crate) fn answer(parent: ObjectId, ticket: Ticket) -> Self {
        Self { is_over: true, ..Self::question(parent, ticket) }
    }

    /// Starts a check on each absent child of this region's objects.
    pub(crate) fn start_all(commit: &mut Commit) {
        let records = commit.forest.iter();
        let mut all = Vec::from_iter(
            records.flat_map(|(id, it)| it.absences().map(move |(ticket, _)| (id, *ticket))),
        );
        // Replicas' tables differ in order, and what they publish must not.
        all.sort_unstable();
        all.into_iter().for_each(|(parent, ticket)| Self::question(parent, ticket).step(commit));
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit) {
        let Self { parent, ticket, is_over, .. } = self;
        if commit.whereto(if is_over { parent } else { ticket.child }).is_some() {
            return;
        }
        if !is_over {
            Self::answer(parent, ticket).step(commit);
        } else if commit.forest.has(parent) {
            self.end_absence(commit);
        }
    }

    fn end_absence(&self, commit: &mut Commit) {
        let Self { parent, ticket, .. } = *self;
        if commit.forest[parent].absence(ticket).is_some() {
            // Its group's bounds may shrink.
            let before =
                commit.forest[parent].has_load().then(|| Before::of(commit.forest, parent));
            commit.forest[parent].links_mut().absences.remove(&ticket);
            before.into_iter().for_each(|before| commit.publish_groups(before));
        }
    }
}
