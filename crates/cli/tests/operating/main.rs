//! An operator's stories, with real processes.

mod backup;
mod full_disk;
mod lifetime;
mod monitoring;
mod stage;
mod up;
