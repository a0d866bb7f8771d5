//! Telling a parent that an [absent](crate::absence) child won't come back.
//!
//! A child that is away on an excursion is in no region's table. So wherever the child is found, its
//! excursion is over, and a parent that still keeps an absence for it may forget that. The region that
//! gives the child its new parent says so at once. That word may be lost, so a parent's region also
//! looks for its absent children now and then. A lost check only makes an absence last longer.

use meridian_world::{ObjectId, RegionId};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Effects,
    absence::Ticket,
    commit::{Before, Commit},
    record_notes::Sweep,
};

/// Either object may be on the move.
const HOPS: u8 = 16;

/// One departure of one child from one parent, which has yet to hear how that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Absentee {
    pub(crate) parent: ObjectId,
    pub(crate) ticket: Ticket,
    /// Where the parent was found to lack that word.
    pub(crate) region: RegionId,
}

impl Absentee {
    /// The object that has set out.
    pub fn child(self) -> ObjectId {
        self.ticket.child
    }

    /// The command that tells the parent that the excursion is over, after the region to send it to. That is true
    /// once any region's log has served a read of the child which was sent after the child had set out.
    pub fn word(self) -> (RegionId, Command) {
        (self.region, Command::CheckAbsence(AbsenceCheck::answer(self.parent, self.ticket)))
    }
}

/// The question whether a child's excursion is over, or the answer that it is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AbsenceCheck {
    parent: ObjectId,
    ticket: Ticket,
    is_over: bool,
    hops_left: u8,
}

impl AbsenceCheck {
    pub(crate) fn question(parent: ObjectId, ticket: Ticket) -> Self {
        Self { parent, ticket, is_over: false, hops_left: HOPS }
    }

    pub(crate) fn answer(parent: ObjectId, ticket: Ticket) -> Self {
        Self { is_over: true, ..Self::question(parent, ticket) }
    }

    /// Starts a check on each absent child of this region's objects.
    pub(crate) fn start_all(commit: &mut Commit<impl Effects>) {
        let records = commit.forest.table().sweep(Sweep::LooseEnds);
        let mut all = Vec::from_iter(
            records.flat_map(|(id, it)| it.absences().map(move |(ticket, _)| (id, *ticket))),
        );
        // Replicas' tables differ in order, and what they publish must not.
        all.sort_unstable();
        all.into_iter().for_each(|(parent, ticket)| Self::question(parent, ticket).step(commit));
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit<impl Effects>) {
        let Self { parent, ticket, is_over, .. } = self;
        if let Some(next) = commit.whereto(if is_over { parent } else { ticket.child }) {
            self.pass_on(next, commit.effects);
        } else if !is_over {
            Self::answer(parent, ticket).step(commit);
        } else if commit.forest.has(parent) {
            self.end_absence(commit);
        }
    }

    fn end_absence(&self, commit: &mut Commit<impl Effects>) {
        let Self { parent, ticket, .. } = *self;
        if commit.forest[parent].absence(ticket).is_some() {
            // Its group's bounds may shrink.
            let before =
                commit.forest[parent].has_load().then(|| Before::of(commit.forest, parent));
            commit.forest[parent].links_mut().absences.remove(&ticket);
            before.into_iter().for_each(|before| commit.publish_groups(before));
        }
    }

    pub(crate) fn pass_on(self, next: RegionId, effects: &mut impl Effects) {
        if let Some(hops_left) = self.hops_left.checked_sub(1) {
            effects.passed_on(next, Command::CheckAbsence(Self { hops_left, ..self }));
        }
    }
}
