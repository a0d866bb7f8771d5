//! Scripts: what every avatar and object does during a run.
//!
//! A [`Script`] is read from a folder (docs/scripts.md), and a [`Schedule`] turns it into changes
//! in order of time. Nothing here knows how a change reaches a server.

mod changes;
mod folder;
mod schedule;
mod script;

pub use changes::{Changes, Timed};
pub use folder::ScriptError;
pub use schedule::Schedule;
pub use script::{Key, Kind, Script, Step, Track};
