//! An operator's stories, with real processes.

mod backup;
mod lifetime;
mod monitoring;
mod stage;
mod up;
