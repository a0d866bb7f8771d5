//! Viewers, their budgets, and the frames that keep their sets exact.
//!
//! A mirror puts objects into a [`View`] as its [`Scene`](meridian_feed::Scene). Then at each
//! [`View::step`] some viewers are due, and [`View::write_frames`] tells each how its set has changed.
//!
//! Enters and leaves always go at once. An update is encoded once for a whole district, and from
//! there on is only copied. A viewer that can't be sent every update is owed them: one bit an
//! object, so a slow client costs no more memory than a quick one.
//!
//! `turn.rs` has the order of the work. `seating` says who shares it, `ration` how much each may have, and `updates` how that is sent.
//!
//! # Rules
//!
//! - **An object leaves a set only on evidence**, which is a deletion or a state that is out of sight. A
//!   mirror that merely lacks the object asks for it by id. (`admission.rs`)
//! - **A child is placed only when it names its parent, and the parent lists it.** A region tells of a
//!   group's changes in one page, so two states that agree were once true together. (`groups.rs`;
//!   `journal/parents-and-children.md`)
//! - **A parent that has parted with a held child waits for that child's news.** Otherwise the client would
//!   draw the child where it has never been. If a fault keeps the news away for 3 s, the child is *lost*, and
//!   leaves without evidence. (`admission/former_parents.rs`, `admission/lost_children.rs`)
//! - **An emitter that has gone is shown as it was, for its event's sake.** A child stays on such an older state of
//!   its parent only if a commit proves that it hung there. (`prelude.rs`; `journal/replayed-moments.md`)
//! - **A new life is no move.** Each state comes with the version of its object's creation, and a viewer that
//!   holds an earlier life gets a leave and an enter. (`life.rs`; `journal/respawns.md`)
//! - **A shared encoding remembers nothing from a layer that its viewer could not see.** A predictor begins
//!   again on a new layer. (`clearance.rs`)
//! - **Featured objects count among a rationed viewer's nearest.** A viewer that asks for less detail is
//!   rationed too, and is sent the rest twice a second. (`journal/less-detail.md`)
//! - **A new view brings the whole set up to date in its first frame.** Its distant objects may have used up their time
//!   already. Viewers that arrive together share that work. (`states.rs`; `journal/reopening-a-fan.md`)
//! - **A heavy set enters in portions**, the nearest first. (`portions.rs`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod clearance;
mod config;
mod departures;
mod digest;
mod early_turns;
mod earshot;
mod event_log;
mod export;
mod extra_frame;
mod filling;
mod former_states;
mod frame;
mod groups;
mod handover;
mod hearing;
mod held;
mod inspection;
mod key_set;
mod landings;
mod life;
mod loads;
mod objects;
mod portions;
mod prelude;
mod property_changes;
mod ration;
mod readings;
mod rebinds;
mod records;
mod respawns;
mod resumption;
mod seating;
mod sent_versions;
mod states;
mod step_times;
mod turn;
mod updates;
mod view;
mod viewer;

pub use config::{Bug, Config};
pub use digest::DigestKey;
pub use frame::FIRST_ENTERS;
pub use frame::Written;
pub use hearing::Heard;
pub use held::{HeldObjects, HeldSet, Known, Standpoint};
pub use inspection::Prospect;
pub use life::Life;
pub use meridian_feed::{Milestone, Milestones, Observation, Source};
pub use meridian_index::{Edge, Key, prefetch};
pub use readings::Reading;
pub use resumption::Bookmark;
pub use turn::{Done, Scratch};
pub use view::View;
pub use viewer::Viewer;

/// Counts calls of [`View::step`], from 1. A change belongs to the step that comes after it.
pub type Step = u64;

const UNPOISONED: &str = "no holder panics";
