//! How much of a private object's past a viewer may know.
//!
//! What viewers share has a memory: a predictor has learnt a speed, and a record carries the fields that have changed
//! of late. No such memory reaches across a change of its object's layer. So a public object's is for everyone,
//! and a private object's is for those who have had their layers since before it began.

use crate::Step;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clearance {
    /// It has had its layers since this step.
    Since(Step),
    /// It is sent a private vehicle only because it rides on that.
    Passenger,
}

impl Default for Clearance {
    /// That of a viewer which has no private layer, or is a subscriber and sees them all.
    fn default() -> Self {
        Self::Since(0)
    }
}

impl Clearance {
    /// Whether it may know all that has happened from step `start` on.
    #[inline]
    pub fn covers(self, start: Step) -> bool {
        matches!(self, Self::Since(granted) if granted < start.max(1))
    }
}
