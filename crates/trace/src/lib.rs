//! A server's short record of where its time went: its slow steps, and when its last steps and
//! commits happened. docs/operating/monitoring.md describes it as the admin port gives it.
//!
//! The record names no object and no client, so it costs the same however many there are, and is the
//! same for all of them. Whoever knows when a change was sent can follow it through the records of
//! the servers on its way.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod recent;
mod slow_step;

use meridian_world::{Moment, RegionId, Stamp};
use serde::{Deserialize, Serialize};

pub use self::{
    recent::Recent,
    slow_step::{SlowStep, Task, Thread},
};

/// A part of one server's record. Its times are microseconds since 1970, by that server's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// When it was read.
    pub now: Moment,
    /// The rounds of work, on any thread, that took longer than a step should.
    pub slow_steps: Vec<SlowStep>,
    /// The front's steps, slow or not.
    pub steps: Vec<Step>,
    /// The times that the views took in the feeds.
    #[serde(default)]
    pub feedings: Vec<Feeding>,
    /// The entries that were committed in the regions that this server owned.
    pub commits: Vec<Commit>,
}

/// One step of the front.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// It read what clients had sent by then.
    pub began: Moment,
    /// It had passed their changes on by then.
    pub forwarded: Moment,
}

/// One time that the views took in the feeds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feeding {
    /// They had done so by then.
    pub fed: Moment,
    /// Each region whose feed brought anything since the time before, and the newest stamp in that.
    pub feeds: Vec<(RegionId, Stamp)>,
}

/// One entry of a region's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The region.
    pub region: RegionId,
    /// A feed that has reached this stamp has brought the entry's changes.
    pub stamp: Stamp,
    /// The entry has the changes that had reached the owner by then.
    pub proposed: Moment,
    /// When a majority had saved it.
    pub committed: Moment,
}
