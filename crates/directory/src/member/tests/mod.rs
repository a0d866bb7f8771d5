//! Servers and their directory in virtual time, with old ledgers, woken processes and repeated orders.

mod cluster;
mod drills;
mod etcd;
mod faults;
mod memory;
mod names;
mod operators;
mod orders;
mod phases;
mod sizes;
mod store;
