//! Whole groups under test: stories, random faults, the real disk, and a model of rejoining.

mod cluster;
mod faults;
mod ledger;
mod stories;
