//! Whole groups under test: stories, random faults, the real disk, and models of rejoining and moving.

#[allow(clippy::disallowed_methods, reason = "a real disk")]
mod bit_flips;
mod cluster;
#[allow(clippy::disallowed_methods, reason = "a real disk")]
mod damage;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a real disk")]
mod disk;
mod domains;
mod faults;
mod forks;
mod fuzz;
mod hung_disks;
mod impossible;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a real disk")]
mod large_snapshots;
#[allow(clippy::disallowed_methods, reason = "a real disk")]
mod last_write;
mod leases;
mod ledger;
mod log;
mod map;
mod messages;
mod model;
mod moves;
mod old_folders;
mod orderings;
mod probes;
mod room;
mod seats;
mod slow_servers;
mod stories;
mod tested_folders;
mod tree;
mod wider_faults;
