//! An operator's stories, with real processes.

mod backup;
mod lifetime;
mod stage;
mod up;
