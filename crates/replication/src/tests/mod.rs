//! Whole groups under test: stories, random faults, the real disk, and a model of rejoining.

mod cluster;
mod disk;
mod faults;
mod fuzz;
mod ledger;
mod model;
mod stories;
