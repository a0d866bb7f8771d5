//! Replays the snapshots and log entries that regions stored in formats 1 to 12. **Never edit it.**
//!
//! A server replays its log at every start, and each entry must do what it did when clients were told of it,
//! mistakes included. So this is `meridian-region` as it was in format 12, without all that leaves the state alone:
//! nothing is answered, passed on or published. Where a function says that it publishes, only its handoffs remain.
//! To learn how a region works, read `meridian-region`. Its `upgrade` module takes a [`Region`] over from here.
//!
//! The types of `meridian-world` are shared, and so is what their methods do. The tests replay the entries in
//! `recorded/`, each with its region's snapshot before and after. If a change to `meridian-world` fails them, copy
//! the old type or method into this crate. That is the only reason to touch it.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![allow(missing_docs, reason = "its fields are public only to be converted")]

mod absence;
mod absence_check;
mod anchor;
mod arrival;
mod attaching;
mod batch_reader;
mod bit_table;
mod cargo;
mod census;
mod command;
mod commit;
mod doubtful;
mod emitted;
mod encoding;
mod exchange;
mod excursion;
mod expiry;
mod forest;
mod format;
mod format1;
mod format2;
mod format3;
mod format4;
mod format7;
mod gait;
mod group;
mod handoff;
mod hold;
mod holder_check;
mod horizon;
mod inheritance;
mod line;
mod marks;
mod merged;
mod outbox;
mod packing;
mod passage;
mod pauses;
mod permit;
mod placement;
mod plan;
mod proviso;
mod receipts;
mod recent_events;
mod record;
mod region;
mod repeals;
mod request;
mod rights;
mod rulebook;
mod ruling;
mod salvage;
mod saved;
mod serving;
mod short_move;
mod stranding;
mod tally;
#[cfg(test)]
mod tests;
mod toll;
mod trespass;
mod whereabouts;

pub use self::{
    absence::Absence,
    arrival::Duplicates,
    doubtful::Doubtful,
    exchange::Exchange,
    group::Group,
    handoff::{Handoff, Note},
    marks::Marks,
    outbox::Outbox,
    record::{Body, Links, Login, Record},
    region::Region,
    salvage::Gaps,
};
use self::{
    absence_check::{AbsenceCheck, Absentee},
    census::Affected,
    command::{Batch, Command},
    emitted::{Emitted, Origin},
    encoding::append,
    expiry::Roll,
    gait::Pace,
    handoff::Shipment,
    holder_check::HolderCheck,
    horizon::{COLLECTION_INTERVAL, RETRY_LIMIT},
    line::Line,
    merged::Replaced,
    receipts::MAX_PLAYER_RECEIPTS,
    request::{Asker, Lead, Operation, Player, Request, Submission, WriterId},
    rulebook::{RulingCopy, RulingStep},
    tally::Tally,
};
