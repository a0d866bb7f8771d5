//! Holds what clients sent and saw to Meridian's promises.
//!
//! Clients write a [`History`] through a [`Recorder`]. docs/history.md gives the format.

mod fingerprint;
mod history;
mod recorder;
mod run;

pub use history::{History, HistoryError};
pub use recorder::{ChangeLog, Recorder, SightLog};
pub use run::{Excuse, Fault, Run, Scope};
