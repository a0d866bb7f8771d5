//! Regions as they were stored in format 1, and the rules by which its log entries were applied.
//!
//! An entry's changes were acknowledged under the rules of its day, so it must be replayed under
//! those. Nothing here may ever change, and the rest of the crate is then free to. A region stays
//! in this form until its first entry of a later format, which is the same point in the log for
//! every replica. Nobody hears of these entries: an owner starts with an entry of its own.
//!
//! The types that come from `meridian_world` are shared. Copy one here before changing its encoding.

mod change;
mod command;
mod record;
mod region;
#[cfg(test)]
mod tests;

pub(crate) use self::{
    record::{Gait, Receipts, Record},
    region::{Handoff, Hint, Outbox, Region, Whereabouts},
};
