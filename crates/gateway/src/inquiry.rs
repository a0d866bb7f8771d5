//! The search for absent children, on behalf of a change whose outcome depends on them.
//!
//! A region asks after its absent children by itself. But its questions and their answers only follow pointers, which
//! may lead through a stopped region that has neither object, and it can't tell why they go unanswered. So once children are
//! [overdue](meridian_region::Answer::ChildrenOverdue), the change's track looks for each in turn, as for any other object.
//!
//! If a region's log serves a read of a child, its excursion is over, and the gateway tells the parent's region so.
//! If the search ends in vain at a stopped region, the change is sent again, since the word may have come meanwhile. It is
//! vetoed only once every child that is still overdue has been sought in vain.

use meridian_region::{Absentee, Command};
use meridian_world::{ObjectId, RegionId};

/// One track's searches for absent children, until it has no operations left.
#[derive(Debug)]
pub(crate) struct Inquiry {
    /// The child that is sought, or last was.
    absentee: Absentee,
    dead_ends: Vec<DeadEnd>,
}

/// How a search has ended in vain.
#[derive(Clone, Copy, Debug)]
struct DeadEnd {
    absentee: Absentee,
    stopped: RegionId,
    /// That of the track's last change just then. A later change needs a search of its own.
    last_sequence: u64,
}

impl Inquiry {
    /// It remembers the dead ends of the track's `last` inquiry.
    pub fn new(absentee: Absentee, last: Option<Box<Self>>) -> Self {
        let mut dead_ends = last.map(|it| it.dead_ends).unwrap_or_default();
        dead_ends.retain(|it| it.absentee != absentee);
        Self { absentee, dead_ends }
    }

    pub fn child(&self) -> ObjectId {
        self.absentee.child()
    }

    /// What to tell the parent's region, once a read of the child has been served.
    pub fn word(&self) -> (RegionId, Command) {
        self.absentee.word()
    }

    pub fn give_up(&mut self, stopped: RegionId, last_sequence: u64) {
        self.dead_ends.push(DeadEnd { absentee: self.absentee, stopped, last_sequence });
    }

    /// The stopped region that was found to keep this `absentee` from the change with this `sequence`.
    pub fn obstacle(&self, absentee: Absentee, sequence: u64) -> Option<RegionId> {
        let dead_end = self.dead_ends.iter().find(|it| it.absentee == absentee)?;
        (sequence <= dead_end.last_sequence).then_some(dead_end.stopped)
    }
}
