//! Scripts: what every avatar and object does during a run.
//!
//! A [`Script`] is read from a folder (docs/testing/scripts.md) or generated from a [`Recipe`]
//! (docs/testing/workloads.md), and a [`Schedule`] turns it into changes in order of time. Nothing here
//! knows how a change reaches a server.

mod actions;
mod builtin;
mod changes;
mod folder;
mod links;
mod person;
mod rights;
mod schedule;
mod script;
mod statistics;
mod terms;
mod wobble;

pub use actions::{Act, Action};
pub use builtin::{Motion, Recipe, RecipeError, Workload};
pub use changes::{Changes, Timed};
pub use folder::ScriptError;
pub use links::{Latency, Links};
pub use rights::Right;
pub use schedule::Schedule;
pub use script::{Key, Kind, Script, Step, Track};
pub use statistics::Statistics;
pub use terms::Terms;
pub use wobble::Wobble;
