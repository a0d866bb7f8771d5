//! Whole groups under test: stories, random faults, the real disk, and models of rejoining and moving.

mod cluster;
#[allow(clippy::disallowed_methods, reason = "a real disk")]
mod damage;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a real disk")]
mod disk;
mod faults;
mod fuzz;
mod ledger;
mod log;
mod messages;
mod model;
mod moves;
mod orderings;
mod stories;
