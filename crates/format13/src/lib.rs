//! Replays the snapshots and log entries that regions stored in format 13. **Never edit it.**
//!
//! A server replays its log at every start, and each entry must do what it did when clients were told of it,
//! mistakes included. So this is `meridian-region` as it was in release 0.3.0, without all that leaves the state alone:
//! nothing is answered, passed on or published. Where a function says that it publishes, only its handoffs remain.
//! It takes earlier formats over from `meridian-old-formats`, and `meridian-region` takes a [`Region`] over from here.
//!
//! The types of `meridian-world` are shared, and so is what their methods do. The tests replay the entries in
//! `recorded/`, each with its region's snapshot before and after. If a change to `meridian-world` fails them, copy
//! the old type or method into this crate. That is the only reason to touch it.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![allow(missing_docs, reason = "its types and fields are public only to be converted")]

pub mod absence;
pub mod absence_check;
pub mod anchor;
pub mod answer;
pub mod arrival;
pub mod attaching;
pub mod batch_reader;
pub mod bit_table;
pub mod cargo;
pub mod census;
pub mod command;
pub mod commit;
pub mod deal_check;
pub mod deal_step;
pub mod dealings;
pub mod doubtful;
pub mod emitted;
pub mod encoding;
pub mod exchange;
pub mod excursion;
pub mod expiry;
pub mod forest;
pub mod format;
pub mod gait;
pub mod group;
pub mod handoff;
pub mod hold;
pub mod holder_check;
pub mod horizon;
pub mod inheritance;
pub mod journal;
pub mod line;
pub mod locks;
pub mod merged;
pub mod outbox;
pub mod outcomes;
pub mod packing;
pub mod passage;
pub mod pauses;
pub mod permit;
pub mod pins;
pub mod placement;
pub mod plan;
pub mod pledge;
pub mod proviso;
pub mod reads;
pub mod receipts;
pub mod recent_events;
pub mod record;
pub mod record_table;
pub mod region;
pub mod repeals;
pub mod request;
pub mod rights;
pub mod rulebook;
pub mod salvage;
pub mod saved;
pub mod serving;
pub mod short_move;
pub mod tally;
#[cfg(test)]
mod tests;
pub mod toll;
pub mod touched;
pub mod trespass;
pub mod upgrade;
pub mod whereabouts;

use self::{
    absence_check::{AbsenceCheck, Absentee},
    answer::Answer,
    census::Affected,
    command::{Batch, Command, Entry},
    deal_check::DealCheck,
    deal_step::{DealAnswer, DealStep},
    emitted::Emitted,
    encoding::append,
    expiry::Roll,
    gait::Pace,
    handoff::Shipment,
    holder_check::HolderCheck,
    horizon::{COLLECTION_INTERVAL, RETRY_LIMIT},
    line::Line,
    merged::Replaced,
    outbox::Admission,
    pauses::Pauses,
    reads::{Cursor, CutStep, FindStep},
    receipts::MAX_PLAYER_RECEIPTS,
    request::{Asker, Lead, Operation, Player, Request, Submission, WriterId},
    rulebook::{RulingCopy, RulingStep},
    tally::Tally,
};
pub use self::{region::Region, salvage::Gaps};
pub use meridian_old_formats::Marks;
