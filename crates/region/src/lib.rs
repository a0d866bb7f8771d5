//! One region's state machine. Every replica applies the same entries and ends up the same.
//!
//! Each id that is in use has one *record*, which lives in exactly one region: the one under the
//! object, or the id's home from its deletion until the retry limit has passed. A change is made
//! wherever the record is, and if the record then belongs elsewhere it is handed off. So creation,
//! login, crossing a border and deletion are one mechanism, and the receipts that recognise a retry
//! are always where the retry will arrive.
//!
//! To follow one change, read these modules in order:
//!
//! 1. `serving` finds the record, and recognises a retry.
//! 2. `attaching` brings two groups together, if the change names a parent in another region.
//!    An object that hangs from something already goes without its group, by an `excursion`.
//! 3. `plan` works out what the change would do, and alters nothing.
//! 4. `permit` allows the plan or refuses it, by `rights` if a player asks. Only a permit makes a change.
//!    The game's own rules are judged there too: speeds by `toll`, and parcels by `trespass`.
//! 5. `commit` publishes what was done, and hands off whatever now belongs elsewhere.
//!
//! The state has two main parts. The `forest` has the records that are here, and the `exchange` has
//! all dealings with other regions. The `rulebook` has parcels and bans, and the `journal` lists edits.
//! A region that an earlier release stored is replayed by `meridian-format13`, and taken over by `upgrade`.
//! This crate knows nothing of Raft, servers' sockets or viewers.
//!
//! # Rules
//!
//! - **A group of attached objects is owned as one thing**, so a border can't split a bus from its riders.
//!   The region under the root hands the group off whole, and publishes it whole. An object that is attached
//!   to a parent in another region travels there with the request, and its old parent keeps room for it until
//!   the outcome is known. (`excursion.rs`; `journal/attachments.md`)
//! - **A player causes only what it could do directly.** A change can reach other objects through a group, so
//!   its whole effect is judged at the commit. For example, a player who holds a public cup can't take it
//!   onto a private layer. (`rights.rs`; `journal/rights.md`)
//! - **A game's rules are judged at the commit too.** An object's own rules are in its record, each region
//!   keeps the parcels within 500 m of it, and three regions keep the bans. One region decides each parcel
//!   and ban, and the other keepers copy it. (`rulebook.rs`; `journal/a-games-rules.md`)
//! - **What a player holds or drives remembers where it was last clear**, and goes back there if it is left
//!   on another's parcel. (`passage.rs`)
//! - **A pinned avatar is never seen in public**, whoever moves it or its vehicle. (`pins.rs`, `locks.rs`)
//! - **A private property is no part of an object's state.** It is kept beside the object, and its change
//!   takes no version, so no frame can betray it. (`saved.rs`; `journal/private-properties.md`)
//! - **An outfit is a value of its avatar**, so garments have no records or handoffs of their own.
//!   (`journal/outfits.md`)
//! - **An import undoes nothing that came after it read the world.** Each of its changes has a *proviso*,
//!   which the region judges. (`proviso.rs`)
//! - **A find misses nothing that moves.** It is opened in every region before any is walked, and an open
//!   find notes what leaves. (`finding.rs`; `journal/instances.md`)
//! - **No rule has to report its edits to the journal.** The table notes each record's state before a step
//!   first touches it, and the entries are the differences. (`touched.rs`, `journal.rs`; `journal/edits.md`)
//! - **A snapshot doesn't stop its region.** Records are encoded a part at a time, and one that is about to
//!   change is encoded first. (`snapshot.rs`)
//! - **Regions that were put back to different moments find that out.** Two regions compare a *tally* of
//!   their handoffs whenever either has a new owner. If one has forgotten what the other remembers, all
//!   regions stop until recovery is forced. (`tally.rs`;
//!   `journal/bugs/l20-regions-restored-to-different-moments.md`)
//! - **After a forced recovery, the regions compare their records.** The recovered region may have forgotten
//!   a handoff. So each home takes a *census* of its ids, and no handoff that began before the recovery ends
//!   after it. (`census.rs`; `journal/forced-recovery.md`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod absence;
mod absence_check;
mod anchor;
mod answer;
mod appraisal;
mod arrival;
mod attaching;
mod batch_reader;
mod bit_table;
#[cfg(feature = "planted-bugs")]
mod bug;
mod cargo;
mod census;
mod command;
mod commit;
mod cost;
mod cut;
mod cut_step;
mod deal_check;
mod deal_step;
mod dealings;
mod doubtful;
mod effects;
mod effort;
mod emitted;
mod encoding;
mod exchange;
mod excursion;
mod expiry;
mod finding;
mod forest;
mod format;
mod freight;
mod gait;
mod group;
mod handoff;
mod hold;
mod holder_check;
mod horizon;
mod id_order;
mod id_table;
mod inheritance;
mod journal;
mod keeper;
mod lanes;
mod leap;
mod line;
mod locks;
mod merged;
mod outbox;
mod outcomes;
mod packing;
mod paged_list;
mod pages;
mod passage;
mod permit;
mod pins;
mod placement;
mod plan;
mod pledge;
mod proviso;
mod put_back;
mod receipts;
mod recent_events;
mod record;
mod record_notes;
mod record_table;
mod region;
mod repeals;
mod request;
mod restoration;
mod rights;
mod rollback;
mod rulebook;
mod salvage;
mod saved;
mod scan;
mod serving;
mod share;
mod short_move;
mod snapshot;
mod stints;
mod stretch;
mod survey;
mod takeover;
mod tally;
mod toll;
mod touched;
mod trespass;
mod upgrade;
mod volume;
mod whereabouts;

pub use absence::AbsentChildren;
pub use absence_check::{AbsenceCheck, Absentee};
pub use answer::{Answer, Contents, Dossier, Found};
pub use appraisal::{Appraisal, NewlyReaches};
#[cfg(feature = "planted-bugs")]
pub use bug::Bug;
pub use census::Affected;
pub use command::{Batch, Command, Entry};
pub use cost::Cost;
pub use cut_step::CutStep;
pub use deal_check::DealCheck;
pub use deal_step::{DealAnswer, DealStep};
pub use effects::{Departure, Effects, Emitter, InGroup, PlainStep, Transition, Unheard};
pub use emitted::{Emitted, Origin, Rider, Tie};
pub use encoding::append;
pub use expiry::{Attendance, Roll};
pub use finding::{FindAnswer, FindStep, Finding};
pub use gait::Pace;
pub use handoff::Shipment;
pub use holder_check::HolderCheck;
pub use horizon::{COLLECTION_INTERVAL, RETRY_LIMIT};
pub use id_table::IdTable;
pub use keeper::{Retrieval, keeper_of};
pub use line::Line;
pub use merged::{Merged, Replaced};
pub use meridian_format13::Marks;
pub use outbox::Admission;
pub use pages::{Cursor, Page, object_bytes};
pub use pledge::PledgeEvent;
pub use receipts::MAX_PLAYER_RECEIPTS;
pub use region::Region;
pub use request::{Asker, Lead, Operation, Player, Request, Submission, WriterId};
pub use restoration::Restoration;
pub use rulebook::{BanPage, Decision, RulingCopy, RulingStep, RulingSubject};
pub use salvage::Gaps;
pub use share::Share;
pub use stints::{Stint, Stints, Trail};
pub use stretch::Stretch;
pub use survey::{Findings, Survey, Trace};
pub use takeover::{Takeover, WaitingTakeover};
pub use tally::Tally;
pub use volume::Volume;
