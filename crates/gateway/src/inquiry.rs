//! The search for an absent child, on behalf of a change that needs word of it.
//!
//! A region asks after its absent children by itself. But its questions and their answers only follow pointers, which
//! may lead through a stopped region that has neither object, and it can't tell why they go unanswered. So once a child is
//! [overdue](meridian_region::Answer::ChildOverdue), the change's track looks for the child as for any other object.
//!
//! If a region's log serves a read of the child, the excursion is over, and the gateway tells the parent's region so.
//! If the search ends in vain at a stopped region, the change is sent again, since the word may have come meanwhile. It is
//! vetoed only if the same child is still overdue then.

use meridian_region::{Absentee, Command};
use meridian_world::{ObjectId, RegionId};

#[derive(Debug)]
pub(crate) struct Inquiry {
    absentee: Absentee,
    /// The region that has the track's own object.
    pub origin: RegionId,
    dead_end: Option<DeadEnd>,
}

/// How a search has ended in vain.
#[derive(Clone, Copy, Debug)]
struct DeadEnd {
    stopped: RegionId,
    /// That of the track's last change just then. A later change needs a search of its own.
    last_sequence: u64,
}

impl Inquiry {
    pub fn new(absentee: Absentee, origin: RegionId) -> Self {
        Self { absentee, origin, dead_end: None }
    }

    pub fn child(&self) -> ObjectId {
        self.absentee.child()
    }

    /// What to tell the parent's region, once a read of the child has been served.
    pub fn word(&self) -> (RegionId, Command) {
        self.absentee.word()
    }

    pub fn give_up(&mut self, stopped: RegionId, last_sequence: u64) {
        self.dead_end = Some(DeadEnd { stopped, last_sequence });
    }

    /// The stopped region that was found to keep this `absentee` from the change with this `sequence`.
    pub fn obstacle(&self, absentee: Absentee, sequence: u64) -> Option<RegionId> {
        let dead_end = self.dead_end.filter(|_| absentee == self.absentee)?;
        (sequence <= dead_end.last_sequence).then_some(dead_end.stopped)
    }
}
