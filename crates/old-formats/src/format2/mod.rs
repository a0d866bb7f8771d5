//! Regions as they were stored in format 2, and the rules by which its log entries were applied.
//!
//! As with [format 1](crate::format1), an entry must be replayed under the rules of its day, so
//! nothing here may ever change, mistakes included. Nobody hears of these entries. To learn how a
//! region works today, read `meridian-region`.
//!
//! Receipts, pointers, revocations, the horizon and the types of `meridian_world` are shared with
//! formats 3 to 12. The test of this module replays entries that the last release of format 2 recorded.
//! If a change to a shared type fails that test, copy the type here first.

mod census;
mod command;
mod groups;
mod handoff;
mod record;
mod region;
#[cfg(test)]
mod tests;
mod upgrade;

pub(crate) use self::{
    census::{Census, News},
    record::{Gait, Record},
    region::Region,
};
