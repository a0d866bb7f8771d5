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

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod clearance;
mod config;
mod digest;
mod early_turns;
mod earshot;
mod event_log;
mod export;
mod extra_frame;
mod filling;
mod frame;
mod groups;
mod hearing;
mod held;
mod inspection;
mod key_set;
mod last_states;
mod life;
mod loads;
mod objects;
mod parting_log;
mod portions;
mod property_changes;
mod radix;
mod ration;
mod readings;
mod records;
mod respawns;
mod resumption;
mod seating;
mod sent_versions;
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
pub use meridian_feed::{Observation, Source};
pub use meridian_index::{Edge, Key, prefetch};
pub use readings::Reading;
pub use resumption::Bookmark;
pub use turn::{Done, Scratch};
pub use view::View;
pub use viewer::Viewer;

/// Counts calls of [`View::step`], from 1. A change belongs to the step that comes after it.
pub type Step = u64;
/// The same, without those that have [put turns off](View::put_turns_off).
type Beats = u64;

const UNPOISONED: &str = "no holder panics";
